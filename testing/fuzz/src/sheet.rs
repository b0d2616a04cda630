//! Hire files and pay files, as text and as workbooks.

use veilpay_payroll_rules::sheet::Layout;

use crate::{Target, json};

/// The bytes are tried as every kind of file.
pub const SHEET: Target = Target {
    run: is_read,
    seeds: || {
        let vectors = json(include_str!("../../../vectors/sheets.json"));
        let files = vectors.as_array().into_iter().flatten().filter_map(|vector| vector["lines"].as_array());
        let texts =
            files.map(|lines| Vec::from_iter(lines.iter().filter_map(|line| line.as_str())).join("\n"));
        let workbook = include_bytes!("../../../vectors/staff.xlsx").to_vec();
        texts.map(String::into_bytes).filter(|file| is_read(file)).chain([workbook]).collect()
    },
};

fn is_read(file: &[u8]) -> bool {
    let sheet = Layout::default().outline(file).sheets.into_iter().next();
    let layout = Layout { sheet, ..Layout::default() };
    layout.newcomers(file).is_ok()
        | layout.new_terms(file).is_ok()
        | layout.payments(file).is_ok()
        | layout.workers(file).is_ok()
}
