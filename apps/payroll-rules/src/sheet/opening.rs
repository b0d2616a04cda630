//! Makes one kind of table of text and of workbooks.

use std::collections::BTreeMap;

use serde::Serialize;
use ts_rs::TS;

use super::{
    contents::Problem,
    field::Field,
    header::{self, Header},
    layout::Layout,
    table::{Aside, MAX_CELLS, MAX_ROWS, Record, Stands, Tab, Table, quoted},
    text, workbook,
};

/// The largest file that is read.
pub const MAX_BYTES: usize = 32 << 20;

/// What there is to choose from in a file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, TS)]
pub struct Outline {
    /// Those of a workbook that list workers.
    pub sheets: Vec<String>,
    /// The name of each column.
    pub header: Vec<String>,
    /// Whether it is text in another encoding than it was read in.
    pub has_lost_letters: bool,
    /// The column of each field that was found, from 0.
    pub columns: BTreeMap<Field, usize>,
}

impl Layout {
    /// As much as can be told, even of a file that is refused.
    pub fn outline(&self, file: &[u8]) -> Outline {
        let mut outline = Outline::default();
        if let Ok(table) = self.table(file, &mut outline.sheets) {
            let (_, header, body) = table.parts();
            let named = Header::new(header, self);
            let found = |field| Some((field, named.column_of(field, body)?));
            let mut texts = table.records.iter().flat_map(Record::texts);
            outline.has_lost_letters =
                table.separator.is_some() && texts.any(|it| it.contains(char::REPLACEMENT_CHARACTER));
            outline.header = header.texts().map(String::from).collect();
            outline.columns = Field::all().filter_map(found).collect();
        }
        outline
    }

    pub(super) fn open(&self, file: &[u8]) -> Result<Table, Problem> {
        self.table(file, &mut Vec::new()).map_err(|reason| Problem { line: 1, reason })
    }

    fn table(&self, file: &[u8], sheets: &mut Vec<String>) -> Result<Table, String> {
        let (mut tab, mut asides) = (None, Vec::new());
        let (records, separator) = match file {
            _ if file.len() > MAX_BYTES => {
                return Err(format!("the file is larger than {} MiB", MAX_BYTES >> 20));
            }
            [b'P', b'K', 3, 4, ..] => {
                let sheet = self.chosen_sheet(file, sheets)?;
                (tab, asides) = (Some(sheet.name), sheet.asides);
                (sheet.records, None)
            }
            [0xd0, 0xcf, 0x11, 0xe0, ..] => {
                return Err(
                    "this workbook is an old .xls, or has a password. Save it as plain .xlsx or CSV".into()
                );
            }
            _ => {
                let text = text::decode(file, self.encoding.as_deref())?;
                if text.starts_with("%PDF") || text.lines().next().is_some_and(|line| line.contains('\0')) {
                    return Err(
                        "this is neither text nor a workbook. Save it as .xlsx, or as CSV in UTF-8".into()
                    );
                }
                if text.matches(|it| it == '\n' || text::SEPARATORS.contains(&it)).count() > MAX_CELLS
                    || text.lines().filter(|line| !line.is_empty()).count() > MAX_ROWS
                {
                    return Err(
                        "the file has too many cells. Save only the rows and columns that are needed".into(),
                    );
                }
                let likeness = |separator: &char| {
                    let top: Vec<_> = text::records(&text, *separator).take(header::ROWS_SEARCHED).collect();
                    header::find(&top, self).map(|(_, likeness)| likeness)
                };
                // Of equals the last wins, and that is to be the comma.
                let separator = text::SEPARATORS.into_iter().rev().max_by_key(likeness).unwrap_or(',');
                (text::records(&text, separator).collect(), Some(separator))
            }
        };
        let (header, _) = header::find(&records, self)
            .ok_or("there is no header. The first line must have one column named \"address\"")?;
        Ok(Table { records, header, separator, tab, asides })
    }

    fn chosen_sheet(&self, file: &[u8], names: &mut Vec<String>) -> Result<Tab, String> {
        let sheets = workbook::sheets(file).map_err(|error| error.to_string())?;
        let (mut sheets, others): (Vec<_>, Vec<_>) =
            sheets.into_iter().partition(|it| header::lists_workers(&it.records, self));
        names.extend(sheets.iter().map(|it| it.name.clone()));
        sheets.retain(|it| self.sheet.as_ref().is_none_or(|chosen| chosen.eq_ignore_ascii_case(&it.name)));
        let aside = |other: &Tab| {
            let text = format!("{}: {}", other.name, other.records.first()?.sentence(" "));
            Some(Aside { line: 1, text, stands: Stands::OnOtherSheet })
        };
        match <[_; 1]>::try_from(sheets) {
            Ok([mut sheet]) => {
                sheet.asides.extend(others.iter().filter(|_| self.sheet.is_none()).filter_map(aside));
                Ok(sheet)
            }
            Err(_) if names.is_empty() => {
                Err("no sheet of the workbook has a worker's address or staff number".into())
            }
            Err(_) => {
                let names: Vec<_> = names.iter().take(30).map(|name| quoted(name)).collect();
                Err(format!("say which sheet is meant. These list workers: {}", names.join(", ")))
            }
        }
    }
}
