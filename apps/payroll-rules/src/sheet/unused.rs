//! The columns of a file that nothing is paid from, and whether money may be hiding in them.

use serde::{Deserialize, Serialize};

use super::{amount::Notation, field::NAMES, header::simplified};
use crate::Period;

/// A header that ends in one of these words announces numbers that are no money.
const LABELS: [&str; 19] = [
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
    "dept",
    "department",
    "center",
    "centre",
    "grade",
    "badge",
];
/// These do so only as the whole header, since `Hours this month` is none.
const WHOLE_LABELS: [&str; 6] = ["date", "year", "tax year", "month", "period", "employee"];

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
    /// Each line on which it names a period.
    #[serde(default)]
    pub periods: Vec<(u64, Period)>,
    /// If it holds names or parts of them, each line's.
    #[serde(default)]
    pub names: Option<Vec<(u64, String)>>,
}

impl Column {
    pub(crate) fn new(position: usize, header: &str) -> Self {
        let name = if header.is_empty() { format!("column {}", position + 1) } else { header.to_owned() };
        let header = simplified(header);
        let has_names =
            NAMES.iter().any(|it| it.is_called(&header)) || ["employee", "worker"].contains(&&*header);
        Self { name, numbers: Vec::new(), periods: Vec::new(), names: has_names.then(Vec::new) }
    }

    pub(super) fn note(&mut self, line: u64, cell: &str, notation: Notation) {
        if let Some(names) = &mut self.names {
            names.push((line, cell.to_owned()));
        }
        // A review compares salaries, and does not know the file's notation.
        let salary = (notation == Notation::Comma && self.is_salary()).then(|| notation.read(cell).ok());
        let cell = &salary.flatten().map_or_else(|| cell.to_owned(), |cents| cents.to_string());
        let may_be_money = cell.contains(|it| matches!(it, '1'..='9'))
            && match is_label(&self.name) {
                true => is_written_as_money(cell),
                false => is_quantity(&self.name) || is_number(cell),
            };
        let names_periods =
            ["period", "month", "week"].iter().any(|it| self.name.to_lowercase().contains(it));
        if let Some(period) = cell.parse().ok().filter(|_| names_periods && !is_written_as_money(cell)) {
            self.periods.push((line, period));
        } else if may_be_money || (self.is_salary() && !cell.is_empty()) {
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
    last.is_some_and(|word| LABELS.contains(&word))
        || WHOLE_LABELS.contains(&lower.as_str())
        || header.ends_with("Id")
        || header.ends_with("eID")
}

/// Whether a header is one such as `Regular hours`.
pub(crate) fn is_quantity(header: &str) -> bool {
    let lower = header.to_lowercase();
    QUANTITIES.iter().any(|word| lower.contains(word))
}

/// Such as `160`, `(1.250,50 €)`, `CHF 800` or `40 x 25`, and not a date, an address or a sentence.
fn is_number(cell: &str) -> bool {
    let before = cell.split(|it: char| it.is_ascii_digit()).next().unwrap_or_default();
    let letters = before.chars().filter(|it| it.is_alphabetic()).count();
    let is_other = is_date(cell) || cell.starts_with("0x") || (cell.contains('@') && !cell.contains(' '));
    cell.contains('$') || ([0, 3].contains(&letters) && !is_other)
}

fn is_date(cell: &str) -> bool {
    let forms = ["%d.%m.%Y", "%d %b %Y", "%d %B %Y", "%b %d, %Y", "%b %d %Y"];
    // `1.02.500` could be thousands, as India groups them.
    let has_year = cell.bytes().rev().take_while(u8::is_ascii_digit).count() == 4;
    cell.trim_start_matches('-').matches(['-', '/']).count() >= 2
        || has_year && forms.iter().any(|form| jiff::civil::Date::strptime(form, cell).is_ok())
}

fn is_written_as_money(cell: &str) -> bool {
    cell.contains('$') || cell.split_once('.').is_some_and(|(_, cents)| cents.len() == 2 && is_number(cell))
}
