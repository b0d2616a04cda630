//! The cells of a worker's line that give its fields. Each is plainly what it seems, or it is named.

use std::collections::BTreeMap;

use alloy_primitives::{Address, keccak256};

use super::{
    amount::Notation,
    columns::Role,
    contents::Problem,
    export::unguarded,
    field::{Field, Form, Kind, NAMES},
    header::Header,
    layout::Layout,
    table::{Flaw, Record, Table, is_control, quoted},
};
use crate::{AMOUNT_LIMBS, Cents, staff::number_key};

/// The length of the longest staff number.
pub const MAX_NUMBER_BYTES: usize = 36;

/// A field whose cell is empty is left out.
pub(super) type Amounts = BTreeMap<Field, Cents>;

pub(super) fn add(sums: &mut Amounts, amounts: &Amounts) {
    for (&field, cents) in amounts {
        sums.entry(field).or_default().0 += cents.0;
    }
}

/// Why a cell cannot be taken as it is.
pub(super) enum Objection {
    Wrong(String),
    Doubt(String),
}

/// How the rows of one table are read.
pub(super) struct Reader<'a> {
    pub header: &'a Record,
    pub form: Form,
    pub layout: &'a Layout,
    pub columns: BTreeMap<Field, usize>,
    /// Of each column, also of those that are used.
    pub roles: Vec<Role>,
    pub names: Vec<Vec<usize>>,
    pub notation: Notation,
    /// In text, an unquoted `1,500.00` shows only by its extra cell. A workbook's rows end at their last value.
    pub is_text: bool,
}

impl<'a> Reader<'a> {
    pub fn new(table: &'a Table, form: Form, layout: &'a Layout) -> Result<Self, Problem> {
        let (_, header, body) = table.parts();
        let named = Header::new(header, layout);
        let (columns, names) = (named.columns(body, form)?, named.name_columns());
        let amounts = columns.iter().filter(|(field, _)| form.is_amount(**field));
        let amounts = amounts.flat_map(|(_, &column)| body.iter().map(move |record| record.text(column)));
        let notation = Notation::of(table.separator, amounts);
        let width = body.iter().chain([header]).map(Record::width).max().unwrap_or(0);
        let mut roles = Role::each(header, width, form.kind, |column| named.is_ignored(column));
        columns.values().for_each(|&column| roles[column] = Role::Field);
        columns.get(&Field::StaffNumber).into_iter().for_each(|&column| roles[column] = Role::Identifier);
        names.iter().flatten().for_each(|&column| roles[column] = Role::Name);
        Ok(Self { header, form, layout, columns, roles, names, notation, is_text: table.separator.is_some() })
    }

    /// The column of the addresses, or else of the staff numbers.
    pub fn key(&self) -> usize {
        self.columns.get(&Field::Address).map_or_else(|| self.columns[&Field::StaffNumber], |&it| it)
    }

    /// Whether a staff number is enough for a worker's line. Only files that hire have lines with and without an address.
    pub fn goes_by_number(&self) -> bool {
        self.columns.contains_key(&Field::StaffNumber)
            && (matches!(self.form.kind, Kind::Hires | Kind::Roster)
                || !self.columns.contains_key(&Field::Address))
    }

    pub fn text<'r>(&self, record: &'r Record, field: Field) -> &'r str {
        self.columns.get(&field).map_or("", |&column| record.text(column))
    }

    pub fn number(&self, record: &Record) -> Result<String, String> {
        let text = self.text(record, Field::StaffNumber);
        match unguarded(&Vec::from_iter(text.split_whitespace()).join(" ")) {
            number if number.len() <= MAX_NUMBER_BYTES => Ok(number),
            _ => Err(format!("the staff number {} is over {MAX_NUMBER_BYTES} bytes long", quoted(text))),
        }
    }

    /// For a line with only a staff number it gives a stand-in, which no firm has hired.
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
                || field == Field::StaffNumber
                || NAMES.contains(&field)
                || (!self.form.is_amount(Field::Salary)
                    && !record.text(column).contains(|it: char| it.is_alphanumeric() && it != '0'));
            match record.cell(column).and_then(|cell| cell.flaw) {
                Some(Flaw::InHiddenColumn) if is_needless => {}
                Some(flaw) => return Err(format!("the {field} {}", flaw.reason())),
                None => {}
            }
        }
        let text = self.text(record, Field::Address);
        if text.is_empty() {
            return match self.number(record)? {
                _ if !self.goes_by_number() => Err("the address is missing".into()),
                number if number.is_empty() => Err("the staff number is missing".into()),
                number => Ok(Address::from_word(keccak256(number_key(&number)))),
            };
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
    let digits = address.as_bytes().get(2..).unwrap_or_default();
    digits.iter().any(u8::is_ascii_lowercase) && digits.iter().any(u8::is_ascii_uppercase)
}
