//! Hire files and pay files, as text and as workbooks.

#[path = "../../../apps/payroll-rules/tests/clerks/xlsx.rs"]
mod xlsx;

use alloy_primitives::Address;
use veilpay_payroll_rules::{Cents, Employee, PayFacts, choose_period, review_pay, sheet::Layout};

use crate::{Target, json};

const ANN: Address = Address::repeat_byte(1);

/// The bytes are tried as every kind of file.
pub const SHEET: Target = Target {
    run: is_read,
    seeds: || {
        let vectors = json(include_str!("../../../vectors/sheets.json"));
        let files = vectors.as_array().into_iter().flatten().filter_map(|vector| vector["lines"].as_array());
        let texts =
            files.map(|lines| Vec::from_iter(lines.iter().filter_map(|line| line.as_str())).join("\n"));
        let workbook = include_bytes!("../../../vectors/staff.xlsx").to_vec();
        let dated =
            format!("Jan 2027\nname,address,bonus,Period,Pay Date\nAnn,{ANN},1,Jan 1-15 2027,1/31/27");
        texts.chain([dated]).map(String::into_bytes).filter(|file| is_read(file)).chain([workbook]).collect()
    },
};

/// An archive's checksums would stop every change, so these bytes are a workbook's parts, with zeros between them.
pub const WORKBOOK: Target = Target {
    run: |bytes| {
        let text = String::from_utf8_lossy(bytes);
        let mut parts = text.splitn(3, '\0');
        let [sheet, styles, strings] = [(); 3].map(|()| parts.next().unwrap_or_default());
        is_read(&xlsx::workbook(1, sheet, styles, strings))
    },
    seeds: || {
        let cells = r#"<c r="B2"><f>1</f><v>1250.5</v></c><c t="s"><v>0</v></c><c s="1"><v>46400</v></c>"#;
        let rows =
            xlsx::row(&["address", "bonus", "name", "period"], "") + &xlsx::row(&[&ANN.to_string()], cells);
        let sheet = format!(r#"<col min="5" max="6" hidden="1"/>{rows}<mergeCell ref="D2:E3"/>"#);
        let seed =
            |code| format!("{sheet}\0{}\0<si><t>A_x000D_n</t></si>", xlsx::styles(1, code)).into_bytes();
        ["#,##0.00", "[$$-409]0.0#_);[Red]d-mmm-yy [h]:mm AM/PM;0%;@"].map(seed).into()
    },
};

fn is_read(file: &[u8]) -> bool {
    let sheet = Layout::default().outline(file).sheets.into_iter().next();
    let layout = Layout { sheet, ..Layout::default() };
    if let Ok(sheet) = layout.bonuses(file) {
        let facts = PayFacts {
            period: choose_period("2027-01", 2027, &[]).ok(),
            year: 2027,
            treasury: Cents(0).into(),
            staff: vec![Employee { worker: ANN, salary: Some(Cents(100)) }],
            already_paid: Vec::new(),
            earlier: Vec::new(),
            contracts: Vec::new(),
            includes_salary: true,
            names: [(ANN, "Ann Oak".into())].into(),
        };
        review_pay(&sheet, &facts).to_string();
    }
    layout.newcomers(file).is_ok()
        | layout.new_terms(file).is_ok()
        | layout.payments(file).is_ok()
        | layout.workers(file).is_ok()
}
