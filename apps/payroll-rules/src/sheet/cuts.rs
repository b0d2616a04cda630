//! Amounts that an unquoted comma may have cut in two.
//!
//! A line that leaves its last cell out has the right number of cells even with `1,250.50` in it. Such a line has
//! two readings, as has a sound `900,500`. The columns, and what the other lines have in them, tell which is meant.

use std::collections::HashMap;

use super::{
    amount::{Notation, without_dollars},
    columns::Role,
    field::Field,
    header::simplified,
    reader::{Objection, Reader},
    table::{Record, clipped},
};
use crate::matching::{has_digit, has_letter};

/// A column of amounts, and the one after it.
pub(super) struct Seam<'a> {
    field: Field,
    column: usize,
    next: Next,
    /// The median of the amounts, in dollars.
    usual: u64,
    /// Whether some line writes a round amount with its cents.
    writes_cents: bool,
    /// How often the next column has each text that could be the end of an amount.
    tails: HashMap<&'a str, usize>,
}

/// What belongs in the column after an amount.
#[derive(Clone, Copy, PartialEq)]
enum Next {
    Amount,
    Label,
    Words,
}

/// A number, in the two cells that it would have become.
struct Halves<'a> {
    head: &'a str,
    group: &'a str,
    has_cents: bool,
    is_thousands: bool,
}

impl<'a> Halves<'a> {
    fn at(record: &'a Record, column: usize) -> Option<Self> {
        let (head, tail) = (record.cell(column)?, record.cell(column + 1)?);
        if !(head.precedes_comma && tail.follows_comma) {
            return None;
        }
        let head = without_dollars(head.text.trim_start_matches(['-', '(']));
        let tail = without_dollars(&tail.text).trim_end_matches(')');
        let (group, cents) = tail.split_once('.').map_or((tail, None), |(group, cents)| (group, Some(cents)));
        let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
        let is_thousands = head.len() <= 3 && !head.starts_with('0') && group.len() == 3;
        let is_decimals = group.len() <= 2 && group != "0" && cents.is_none();
        let joins = is_digits(head) && is_digits(group) && record.text(column + 1).starts_with(group);
        (joins && cents.is_none_or(is_digits) && (is_thousands || is_decimals)).then_some(Self {
            head,
            group,
            has_cents: cents.is_some(),
            is_thousands,
        })
    }
}

impl<'a> Seam<'a> {
    pub fn all(reader: &Reader, body: &'a [Record]) -> Vec<Self> {
        // A cut moves all later cells, so there is none before an address that is in its place.
        let address = reader.columns.get(&Field::Address).copied().filter(|_| !reader.goes_by_number());
        let is_workers = |it: &&Record| match address {
            Some(column) => it.text(column).starts_with("0x"),
            None => !reader.text(it, Field::StaffNumber).is_empty() || it.has_address(),
        };
        // Nor has a line left its last cell out if that is one which it must have.
        let last = reader.header.width() - 1;
        if reader.form.required.is_some_and(|it| it != Field::Bonus && reader.columns[&it] == last) {
            return Vec::new();
        }
        let is_figure = |column| {
            let header = simplified(reader.header.text(column));
            Field::all().any(|it| it.is_number() && it.is_called(&header))
        };
        let seam = |(&field, &column): (&Field, &usize)| {
            let (mut amounts, mut tails, mut writes_cents) = (Vec::new(), HashMap::new(), false);
            let (mut has_words, mut has_numbers) = (false, false);
            for record in body.iter().filter(is_workers) {
                let (amount, next) = (record.text(column), record.text(column + 1));
                amounts.extend(Notation::Point.cents(amount).map(|it| it.0 / 100).filter(|&it| it != 0));
                writes_cents |= amount.ends_with(".00") && amount != "0.00";
                if next.len() == 3 {
                    *tails.entry(next).or_default() += 1;
                }
                if Halves::at(record, column).is_none() {
                    has_words |= has_letter(next);
                    has_numbers |= has_digit(next) && !has_letter(next);
                }
            }
            let next = match reader.roles[column + 1] {
                _ if reader.columns.iter().any(|(it, &at)| at == column + 1 && it.is_number()) => {
                    Next::Amount
                }
                Role::Salary => Next::Amount,
                Role::Ignored | Role::Unknown | Role::Exported | Role::Bonus
                    if has_numbers || is_figure(column + 1) =>
                {
                    Next::Amount
                }
                Role::Identifier | Role::Date(_) if has_numbers || !has_words => Next::Label,
                _ => Next::Words,
            };
            amounts.sort_unstable();
            let usual = amounts.get(amounts.len() / 2).copied().unwrap_or(0);
            Self { field, column, next, usual, writes_cents, tails }
        };
        let is_money = |field: Field| reader.form.is_amount(field) || field == Field::Bonus;
        reader
            .columns
            .iter()
            .filter(|&(&field, &at)| is_money(field) && address < Some(at) && at < last)
            .map(seam)
            .collect()
    }

    pub fn judge(&self, record: &Record) -> Option<Objection> {
        let Halves { head, group, has_cents, is_thousands } = Halves::at(record, self.column)?;
        // Nobody earns $12, though a bonus may be that.
        let is_wage = matches!(self.field, Field::Salary | Field::Gross | Field::Net);
        let is_tiny = is_thousands && head.len() <= if is_wage { 2 } else { 1 };
        let is_out_of_place = match self.next {
            Next::Amount => group.starts_with('0'),
            Next::Label => has_cents || group == "000",
            Next::Words => true,
        };
        // From 32 times the head on, the whole is nearer to the others than the head is.
        let is_unlike_others = self.writes_cents || head.parse().is_ok_and(|it: u64| self.usual / 32 > it);
        let is_known_tail = !has_cents && self.tails.get(group).is_some_and(|&count| count > 1);
        let reason = || {
            let (field, head, tail) = (self.field, record.text(self.column), record.text(self.column + 1));
            let [head, tail] = [head, tail].map(|it| clipped(it, 30));
            format!(
                "the {field} may be {head},{tail}, cut in two at its comma. Write it without the comma, or write \
                 {head}.00 if that is meant"
            )
        };
        if is_out_of_place || (is_tiny && !(is_known_tail && self.next == Next::Label && head.len() > 1)) {
            return Some(Objection::Wrong(reason()));
        }
        (is_thousands && is_unlike_others && !is_known_tail).then(|| Objection::Doubt(reason()))
    }
}
