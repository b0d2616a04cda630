//! Rows of totals. Each checks the file: if it differs, a worker's line was lost or is misread.

use super::{
    amount::is_written_as_money,
    columns::Role,
    field::Field,
    reader::{Amounts, Reader, add},
    table::{Record, quoted},
};
use crate::matching::{has_any, has_letter, is_among, words};

const TOTALS: &str = "total totals subtotal subtotals";
const HEADS: &str = "employees workers staff people count headcount records lines rows payments payees";
/// What else the label of a total may have.
const FILLERS: &str = "sum grand sub overall all of for the number report company payroll pay amount bonus bonuses \
    salary salaries net gross usd";

/// What a row of totals may say: the sums of all workers so far, or of those since the last such row.
#[derive(Default)]
pub(super) struct Sums {
    pub all: Sum,
    pub section: Sum,
}

#[derive(Default)]
pub(super) struct Sum {
    pub workers: usize,
    pub amounts: Amounts,
}

impl Sums {
    pub fn add(&mut self, amounts: &Amounts) {
        for sum in [&mut self.all, &mut self.section] {
            sum.workers += 1;
            add(&mut sum.amounts, amounts);
        }
    }

    fn counts(&self, text: &str) -> bool {
        [&self.all, &self.section].iter().any(|sum| text.trim_end_matches(".00").parse() == Ok(sum.workers))
    }

    /// Whether it is a row such as `Total employees | 3`, and true.
    pub fn is_head_count(&self, record: &Record) -> bool {
        let mut cells = record.filled().map(|(_, text)| text);
        cells.next().is_some_and(|it| has_any(it, HEADS) && is_label(it))
            && cells.next().is_some_and(|it| self.counts(it))
            && cells.next().is_none()
    }
}

/// How surely a row is a total, and not a worker whose address is missing.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Total {
    Labelled,
    /// It has only numbers.
    Bare,
    /// Its label may be a team's name, such as `Total Rewards`.
    Doubtful,
}

/// Whether it has only words that nobody and no team is called.
fn is_label(text: &str) -> bool {
    words(text).all(|it| !has_letter(it) || [TOTALS, HEADS, FILLERS].iter().any(|list| is_among(it, list)))
}

pub(super) fn says_total(text: &str) -> bool {
    has_any(text, TOTALS) || (has_any(text, "sum") && is_label(text))
}

impl Reader<'_> {
    /// `above` is the last worker's row. The sums are not whole once a line was refused.
    pub fn total(
        &self,
        record: &Record,
        above: Option<&Record>,
        sums: &Sums,
        are_whole: bool,
    ) -> Result<Option<Total>, String> {
        let Some(total) = self.looks_like_total(record, above, sums) else { return Ok(None) };
        let mut checked = 0;
        for (field, column) in self.amount_columns().filter(|&(_, it)| !record.text(it).is_empty()) {
            let sum = |sum: &Sum| sum.amounts.get(&field).copied().unwrap_or_default();
            let stated = record.cell(column).and_then(|cell| self.notation.held(cell));
            if stated == Some(sum(&sums.all)) || stated == Some(sum(&sums.section)) {
                checked += 1;
            } else if total != Total::Labelled {
                return Ok(None);
            } else if are_whole {
                let (text, sum) = (quoted(record.text(column)), sum(&sums.all));
                return Err(
                    match record.cell(column).and_then(|cell| cell.flaw).filter(|_| stated.is_none()) {
                        Some(flaw) => format!("the total {field} {}", flaw.reason()),
                        None => format!("the total {field} is {text}, but the lines above add up to {sum}"),
                    },
                );
            }
        }
        Ok((checked > 0 || total == Total::Labelled).then_some(total))
    }

    /// Whether its staff number makes it a worker's line. A total may have its label there, or its count of workers.
    fn is_numbered(&self, record: &Record, sums: &Sums) -> bool {
        let number = self.text(record, Field::StaffNumber);
        let is_count =
            sums.counts(number) && record.filled().take(20).any(|(_, it)| says_total(it) && is_label(it));
        self.goes_by_number() && !number.is_empty() && !says_total(number) && !is_count
    }

    /// A total has nothing that tells one worker from another, such as a name or a staff number.
    fn looks_like_total(&self, record: &Record, above: Option<&Record>, sums: &Sums) -> Option<Total> {
        if record.cells.is_err() || record.has_address() || self.is_numbered(record, sums) {
            return None;
        }
        let address = self.key();
        let label = record.filled().take(20).find(|(_, text)| says_total(text));
        let is_sum = |column, text: &str| {
            self.columns.iter().any(|(field, &at)| at == column && field.is_number())
                || is_written_as_money(text)
                || (matches!(self.roles[column], Role::Salary | Role::Ignored) && !has_letter(text))
        };
        let Some((place, label)) = label else {
            let is_bare = record.filled().all(|(column, text)| {
                column != address
                    && is_sum(column, text)
                    && (!has_letter(text) || self.notation.cents(text).is_some())
            });
            return (is_bare && sums.all.workers > 1).then_some(Total::Bare);
        };
        let stands_for_worker = place == address || self.roles[place] == Role::Name;
        let leads = is_label(label) && record.filled().next() == Some((place, label));
        let is_above = |text: &str| above.is_some_and(|it| it.filled().take(50).any(|(_, it)| it == text));
        let is_impersonal = |(column, text): (usize, &str)| match self.roles[column] {
            _ if column == place || is_sum(column, text) => true,
            Role::Identifier if !has_letter(text) => {
                sums.counts(text) || above.is_some_and(|it| it.text(column) == text)
            }
            Role::Name => {
                is_label(text) || (is_above(text) && above.is_none_or(|it| it.text(column) != text))
            }
            _ => leads || is_label(text) || is_above(text),
        };
        if !((stands_for_worker && is_label(label)) || record.filled().all(is_impersonal)) {
            return leads.then_some(Total::Doubtful);
        }
        // `Sales total` is one, and so is `Total Sales` under the workers of Sales.
        let (first, group) = label.split_once([' ', ':', '-']).unwrap_or((label, ""));
        let group = group.trim_start_matches([' ', ':', '-']).trim_start_matches("for ");
        let is_sure = stands_for_worker || is_label(label) || !says_total(first) || is_above(group);
        Some(if is_sure { Total::Labelled } else { Total::Doubtful })
    }
}
