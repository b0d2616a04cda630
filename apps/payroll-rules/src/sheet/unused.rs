//! The columns of a file that nothing is paid from, and whether money may be hiding in them.

use serde::{Deserialize, Serialize};

use super::amount::Notation;

/// A header that ends in one of these words announces numbers that are no money.
const LABELS: [&str; 24] = [
    "#",
    "id",
    "no",
    "nr",
    "num",
    "number",
    "code",
    "ref",
    "reference",
    "zip",
    "postcode",
    "phone",
    "ssn",
    "date",
    "year",
    "month",
    "period",
    "dept",
    "department",
    "center",
    "centre",
    "grade",
    "badge",
    "employee",
];

/// A header that has one of these in it announces amounts.
const QUANTITIES: [&str; 9] =
    ["salary", "limit", "bonus", "hours", "rate", "commission", "overtime", "amount", "total"];

/// A column that is not used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// Its header, or its position if that is empty.
    pub name: String,
    /// Each line on which it holds a number other than zero, with that cell.
    pub numbers: Vec<(u64, String)>,
}

impl Column {
    pub(crate) fn new(position: usize, header: &str) -> Self {
        let name = if header.is_empty() { format!("column {}", position + 1) } else { header.to_owned() };
        Self { name, numbers: Vec::new() }
    }

    pub(super) fn note(&mut self, line: u64, cell: &str, notation: Notation) {
        // A review compares salaries, and does not know the file's notation.
        let salary = (notation == Notation::Comma && self.is_salary()).then(|| notation.read(cell).ok());
        let cell = &salary.flatten().map_or_else(|| cell.to_owned(), |cents| cents.to_string());
        let may_be_money = is_number(cell) && (!is_label(&self.name) || is_written_as_money(cell));
        if may_be_money || (self.is_salary() && !cell.is_empty()) {
            self.numbers.push((line, cell.to_owned()));
        }
    }

    /// A pay file's salaries are compared with the real ones, so even a zero counts.
    pub(crate) fn is_salary(&self) -> bool {
        self.name.eq_ignore_ascii_case("salary")
    }

    pub(crate) fn on(&self, line: u64) -> Option<&str> {
        let index = self.numbers.binary_search_by_key(&line, |(line, _)| *line).ok()?;
        Some(&self.numbers[index].1)
    }
}

/// Whether a header is one such as `Employee ID` or `File #`.
pub(crate) fn is_label(header: &str) -> bool {
    let lower = header.to_lowercase().replace('#', " #");
    let last = lower.rsplit(|it: char| !it.is_alphanumeric() && it != '#').find(|word| !word.is_empty());
    last.is_some_and(|word| LABELS.contains(&word)) || header.ends_with("Id") || header.ends_with("eID")
}

/// Whether a header is one such as `Regular hours`.
pub(crate) fn is_quantity(header: &str) -> bool {
    let lower = header.to_lowercase();
    QUANTITIES.iter().any(|word| lower.contains(word))
}

/// Such as `160`, `(1.250,50 €)`, `USD 800` or `25/hr`, and not a date, an address or a sentence.
fn is_number(cell: &str) -> bool {
    const UNIT_LETTERS: usize = 7;
    let digits = cell.trim_matches(|it: char| !it.is_ascii_digit());
    let is_one_number =
        digits.chars().all(|it| it.is_ascii_digit() || it.is_whitespace() || ".,':".contains(it));
    let before = cell.split(|it: char| it.is_ascii_digit()).next().unwrap_or_default();
    let letters = |text: &str| text.chars().filter(|it| it.is_alphabetic()).count();
    let has_only_a_unit = (letters(before) == 0 || ["USD", "EUR", "GBP"].contains(&before.trim()))
        && letters(cell) <= UNIT_LETTERS;
    digits.contains(|it| matches!(it, '1'..='9'))
        && ((is_one_number && has_only_a_unit) || cell.contains('$'))
}

fn is_written_as_money(cell: &str) -> bool {
    cell.contains('$') || cell.split_once('.').is_some_and(|(_, cents)| cents.len() == 2)
}
