//! The cells of a worker's line that give its fields. Each is plainly what it seems, or it is named.

use alloy_primitives::Address;

use super::{
    Field,
    field::NAMES,
    rows::{Amounts, Reader},
    table::{Flaw, Record, is_control, quoted},
    units::says_other_unit,
};
use crate::AMOUNT_LIMBS;

impl<'a> Reader<'a> {
    pub fn worker(&self, record: &Record) -> Result<Address, String> {
        let (cells, width) = (record.cells.as_ref().map_err(|&reason| reason)?.len(), self.header.width());
        if record.is_hidden {
            return Err(
                "the row is hidden or filtered out. Show all rows, and delete those that are not meant"
                    .into(),
            );
        }
        if self.is_text && cells != width {
            return Err(format!("it has {cells} cells, and the header has {width}"));
        }
        if self
            .names
            .iter()
            .flatten()
            .any(|&it| record.cell(it).is_some_and(|it| it.flaw == Some(Flaw::Struck)))
        {
            return Err(format!("the name {}", Flaw::Struck.reason()));
        }
        for (&field, &column) in &self.columns {
            // Clerks hide the long addresses, and columns of zeros.
            let is_needless = field == Field::Address
                || NAMES.contains(&field)
                || (!self.form.is_amount(Field::Salary)
                    && !record.text(column).contains(|it: char| it.is_alphanumeric() && it != '0'));
            match record.cell(column).and_then(|cell| cell.flaw) {
                Some(Flaw::InHiddenColumn) if is_needless => {}
                Some(flaw) => return Err(format!("the {field} {}", flaw.reason())),
                None => {}
            }
        }
        let text = record.text(self.columns[&Field::Address]);
        if text.is_empty() {
            return Err("the address is missing".into());
        }
        let address = text.parse::<Address>().ok().filter(|_| text.starts_with("0x"));
        let address = address.ok_or_else(|| format!("{} is not an address", quoted(text)))?;
        if is_mixed_case(text) && address.to_checksum(None) != text {
            return Err(format!("{text} fails its checksum, so it was probably mistyped"));
        }
        Ok(address)
    }

    /// Why a cell that is used may not mean what it shows.
    pub fn doubt_fields(&self, record: &Record) -> Option<String> {
        self.columns.iter().find_map(|(&field, &column)| match record.cell(column)? {
            cell if cell.may_look_otherwise => Some(format!(
                "a conditional format may strike the {field} through or show it otherwise, but it counts"
            )),
            cell if cell.has_other_dollar => Some(format!(
                "the {field} has the format of another country's $, but it counts as US dollars"
            )),
            cell if field == Field::Note && says_other_unit(&cell.text) => {
                Some(format!("the note {} changes nothing: the amounts count as dollars", quoted(&cell.text)))
            }
            _ => None,
        })
    }

    pub fn amount_columns(&self) -> impl Iterator<Item = (Field, usize)> {
        self.columns
            .iter()
            .map(|(&field, &column)| (field, column))
            .filter(|(field, _)| self.form.is_amount(*field))
    }

    pub fn texts(&self, record: &'a Record) -> Result<Vec<(Field, &'a str)>, String> {
        let text = |&field: &Field| {
            let cell = record.cell(*self.columns.get(&field)?).filter(|it| !it.text.is_empty())?;
            let why = match &*cell.text {
                text if text.contains(char::REPLACEMENT_CHARACTER) => {
                    "has lost letters. Save the file as .xlsx or as CSV in UTF-8, or say which encoding it has"
                }
                text if text.contains(is_control) => "holds a control character",
                _ if field == Field::Bonus && !self.notation.shows_what_it_holds(cell) => {
                    "is not the number that its cell holds. Give the cell a plain format"
                }
                text => return Some(Ok((field, text))),
            };
            Some(Err(format!("the {field} {} {why}", quoted(&cell.text))))
        };
        self.form.texts.iter().filter_map(text).collect()
    }

    pub fn amounts(&self, record: &Record) -> Result<Amounts, String> {
        let read = |(field, cell)| {
            let cents = self.notation.read_cell(cell).map_err(|why| format!("the {field} {why}"))?;
            Ok((field, cents.within(AMOUNT_LIMBS).map_err(|error| format!("the {field} {error}"))?))
        };
        let cells = self.amount_columns().filter_map(|(field, column)| Some((field, record.cell(column)?)));
        cells.filter(|(_, cell)| !cell.text.is_empty()).map(read).collect()
    }
}

/// Only then do the letters of an address carry a checksum (EIP-55).
pub(super) fn is_mixed_case(address: &str) -> bool {
    let digits = &address.as_bytes()[2..];
    digits.iter().any(u8::is_ascii_lowercase) && digits.iter().any(u8::is_ascii_uppercase)
}
