//! Finds a file's header, and in it the column of each field.

use std::{cmp::Reverse, collections::BTreeMap};

use super::{
    contents::Problem,
    field::{Field, Form},
    layout::Layout,
    table::{Record, begins_as_address, clipped, quoted},
};
use crate::matching::{has_digit, has_letter, is_among};

/// A header is looked for in so many rows, and so many rows show what a column holds.
pub(super) const ROWS_SEARCHED: usize = 50;
const COLUMNS_NAMED: usize = 30;
/// These may hold names, or staff numbers. So nobody is named after them, but the review looks at them.
const PEOPLE: &str = "employee worker payee recipient person staff staffmember staffname workername payeename \
    recipientname legalname empname";

/// `Credit limit (USD)` becomes `creditlimit`. Any other unit stays, such as `%` or `€`.
pub(super) fn simplified(header: &str) -> String {
    let is_filler = |it: &char| {
        it.is_whitespace() || matches!(it, '_' | '-' | '.' | ':' | '*' | '(' | ')' | '[' | ']' | '$')
    };
    let mut letters = clipped(header, 100).to_lowercase();
    letters.retain(|it| !is_filler(&it));
    letters.truncate(letters.trim_end_matches("inusd").trim_end_matches("usd").len());
    letters
}

/// A row, taken as the header.
pub(super) struct Header<'a> {
    record: &'a Record,
    layout: &'a Layout,
    simplified: Vec<String>,
}

impl<'a> Header<'a> {
    pub fn new(record: &'a Record, layout: &'a Layout) -> Self {
        Self { record, layout, simplified: record.texts().map(simplified).collect() }
    }

    fn matching(&self, test: impl Fn(usize) -> bool) -> Vec<usize> {
        (0..self.simplified.len()).filter(|&column| test(column)).collect()
    }

    /// The columns that are called like a field, or as its user says.
    pub fn named(&self, field: Field) -> Vec<usize> {
        let Some(name) = self.layout.columns.get(&field).map(|name| name.trim().to_lowercase()) else {
            return self.matching(|column| field.is_called(&self.simplified[column]));
        };
        let text = |column| clipped(self.record.text(column), name.len() + 1).to_lowercase();
        let place = name.strip_prefix('#').and_then(|it| it.parse().ok());
        match self.matching(|column| !name.is_empty() && text(column) == name) {
            none if none.is_empty() => self.matching(|column| Some(column + 1) == place),
            named => named,
        }
    }

    /// Among several, a column of mere words gives way, such as a home `Address` or a `State`. Then a field's own
    /// name goes before any synonym.
    fn candidates(&self, field: Field, body: &[Record]) -> Vec<usize> {
        let is_misfit = |text: &str| match field {
            Field::Address => !begins_as_address(text),
            _ => field.is_number() && has_letter(text) && !has_digit(text),
        };
        let top = Vec::from_iter(body.iter().take(ROWS_SEARCHED));
        let workers = preferring(top, |it| it.texts().any(begins_as_address));
        let fits = |&column: &usize| {
            let mut cells = workers.iter().map(|it| it.text(column)).filter(|it| !it.is_empty()).peekable();
            (cells.peek().is_none() && field != Field::Address) || !cells.all(is_misfit)
        };
        let is_own = |&column: &usize| self.record.text(column).eq_ignore_ascii_case(field.name());
        preferring(preferring(self.named(field), fits), is_own)
    }

    pub fn column_of(&self, field: Field, body: &[Record]) -> Option<usize> {
        <[usize; 1]>::try_from(self.candidates(field, body)).ok().map(|[column]| column)
    }

    /// For each way in which a line names its worker, the columns that together do so.
    pub fn name_columns(&self) -> Vec<Vec<usize>> {
        let mut whole = self.named(Field::Name);
        let is_chosen = self.layout.columns.contains_key(&Field::Name);
        if !is_chosen {
            whole.extend(self.matching(|column| is_among(&self.simplified[column], PEOPLE)));
        }
        let parts = [Field::FirstName, Field::LastName].map(|field| self.named(field).first().copied());
        whole.retain(|&column| !self.is_ignored(column));
        let parts = parts.map(|it| it.filter(|&column| !self.is_ignored(column)));
        let parts =
            Some(Vec::from_iter(parts.into_iter().flatten())).filter(|it| !it.is_empty() && !is_chosen);
        whole.into_iter().take(3).map(|column| vec![column]).chain(parts).collect()
    }

    /// Whether its user has said to ignore a column, by its header, its place, or the field that it is called like.
    pub fn is_ignored(&self, column: usize) -> bool {
        let header = self.simplified.get(column).map_or("", String::as_str);
        let is_meant = |name: &String| {
            *name == format!("#{}", column + 1) || (!header.is_empty() && simplified(name) == header)
        };
        self.layout.ignore.iter().any(is_meant)
            || self.layout.columns.iter().any(|(field, chosen)| chosen.is_empty() && field.is_called(header))
    }

    /// Where each field is.
    pub fn columns(&self, body: &[Record], form: Form) -> Result<BTreeMap<Field, usize>, Problem> {
        let problem = |reason| Problem { line: self.record.line, reason };
        self.record.cells.as_ref().map_err(|&reason| problem(reason.into()))?;
        let mut columns = BTreeMap::new();
        let number = self.column_of(Field::StaffNumber, body).filter(|&it| !self.is_ignored(it));
        let may_lack_address = number.is_some() && form.texts.contains(&Field::StaffNumber);
        let has_addresses = |&column: &usize| body.iter().any(|it| begins_as_address(it.text(column)));
        for field in form.fields() {
            let chosen = self.layout.columns.get(&field).filter(|name| !name.is_empty());
            let candidates = self.candidates(field, body);
            let is_left_out = match field {
                // A column of that name may hold home addresses.
                Field::Address => may_lack_address && !candidates.iter().any(has_addresses),
                Field::StaffNumber => number.is_none(),
                _ => false,
            };
            match candidates[..] {
                _ if is_left_out && chosen.is_none() => {}
                [column] if columns.values().any(|&other| other == column) => {
                    return Err(problem(format!(
                        "the column {} is used twice",
                        quoted(self.record.text(column))
                    )));
                }
                [column] if self.is_ignored(column) => {
                    return Err(problem(format!(
                        "the column {} holds the {field}, and so is not ignored. If it does not, say which column \
                         does, or that none does",
                        quoted(self.record.text(column))
                    )));
                }
                [column] => _ = columns.insert(field, column),
                [] if !form.needs(field) && chosen.is_none() => {}
                _ => {
                    let found: Vec<_> = self.record.texts().take(COLUMNS_NAMED).map(quoted).collect();
                    return Err(problem(format!(
                        "the header must have one column named {:?}, and has {}. Rename a column, or say which one \
                         holds the {field}",
                        chosen.map_or(field.name(), String::as_str),
                        found.join(", "),
                    )));
                }
            }
        }
        Ok(columns)
    }
}

fn preferring<T: Copy>(all: Vec<T>, is_better: impl Fn(&T) -> bool) -> Vec<T> {
    let better: Vec<_> = all.iter().copied().filter(is_better).collect();
    if better.is_empty() { all } else { better }
}

/// Whether these rows have an address, or a column for staff numbers.
pub(super) fn lists_workers(records: &[Record], layout: &Layout) -> bool {
    let has_numbers = |it: &Record| !Header::new(it, layout).named(Field::StaffNumber).is_empty();
    records.iter().any(Record::has_address) || records.iter().take(ROWS_SEARCHED).any(has_numbers)
}

/// The row that is most like a header, and how much so. It names the most fields, and a worker follows it.
pub(super) fn find(records: &[Record], layout: &Layout) -> Option<(usize, impl Ord + use<>)> {
    let likeness = |(index, record): (usize, &Record)| {
        let header = Header::new(record, layout);
        let named = Field::all().filter(|&field| !header.named(field).is_empty()).count();
        let leads = record.cells.is_ok() && records.get(index + 1).is_some_and(Record::has_address);
        (index, (named, leads, record.filled().count(), Reverse(index)))
    };
    let rows = records.iter().take(ROWS_SEARCHED).enumerate();
    rows.filter(|(_, record)| !record.has_address()).map(likeness).max_by_key(|(_, likeness)| *likeness)
}
