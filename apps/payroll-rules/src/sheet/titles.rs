//! The text around the table.
//!
//! Titles pass, since most files have one, unless they have an amount or one of the few words below. Any other text
//! outside the table, such as a comment or a closing remark, may be about a worker, and so is put to the clerk.

use std::{collections::HashSet, sync::LazyLock};

use iso_currency::Currency;

use super::{
    amount::{has_other_currency, is_written_as_money, says_dollars},
    contents::{Margins, Problem},
    field::Field,
    reader::{Objection, Reader},
    table::{Flaw, Record, Stands, Table, clipped, quoted},
    times::days_in,
    totals::{Sums, says_total},
};
use crate::{
    dates::names_days,
    matching::{has_any, has_digit, has_letter, has_only, is_among, words},
    period::year,
};

const SCALES: &str = "cents hundreds thousands millions 000s percent";
/// What ISO 4217 lacks.
const LONE_UNITS: &str =
    "sterling renminbi yuan crowns tausend milliers lakhs tl rs rm k 000 x100 x1000 points shares";
const BEFORE_UNIT: &str = "in en em amounts figures values salaries salary wages pay bonuses bonus";
const NOT_DUE: &str = "draft proposed hold void ytd qtd cumulative";
/// These count above the header of an amount, even in a row that looks like a title.
const OTHER_SUMS: &str = "prior previous last next target budget budgeted proposed requested max maximum";
/// A closing line that begins with one of these is about the file, and not about a worker.
const ABOUT_THE_FILE: [&str; 16] = [
    "printed",
    "generated",
    "exported",
    "created",
    "prepared by",
    "approved by",
    "checked by",
    "reviewed by",
    "signed",
    "signature",
    "page",
    "date",
    "source",
    "confidential",
    "report generated",
    "end of report",
];
/// Right above the header of an amount, only these leave its meaning as it is.
const PLAIN: &str = "employee employees worker staff wallet eth ethereum full first last personal details info \
    information pay payment payments payroll earnings compensation terms amount amounts values current this period per \
    monthly month weekly biweekly semi bi new regular base other and credit advance gross income in us usd dollars";
/// These do so in itemised pay.
const WITHHELD: &str =
    "net tax taxes withheld withholding withholdings deduction deductions federal state social security";
const LAST_LATIN: char = '\u{24f}';
const MAX_REMARKS: usize = 1000;

/// The last word and the last two of each other currency's name, such as `forint` and `korean won`.
static CURRENCIES: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let names = (0..1000)
        .filter_map(Currency::from_numeric)
        .filter(|it| *it != Currency::USD && !it.is_fund() && !it.is_special())
        .map(|it| it.name().to_lowercase());
    let ends = |name: String| [pairs(&name).pop(), words(&name).last().map(String::from)];
    names.flat_map(ends).flatten().filter(|it| !is_among(it, "dollar gold")).collect()
});

fn pairs(text: &str) -> Vec<String> {
    words(text).zip(words(text).skip(1)).map(|(one, next)| format!("{one} {next}")).collect()
}

/// The version in `Export v2.10` is none.
fn has_money(cell: &str) -> bool {
    let is_version = |it: &str| {
        it.strip_prefix(['v', 'V']).is_some_and(|it| it.starts_with(|it: char| it.is_ascii_digit()))
    };
    is_written_as_money(&Vec::from_iter(clipped(cell, 300).split(' ').filter(|it| !is_version(it))).join(" "))
}

/// A unit that could be any word or acronym counts alone, in brackets, or after a word for the pay.
fn ends_in_unit(text: &str) -> bool {
    let all = Vec::from_iter(words(text));
    let (before, last) = match all[..] {
        [] => return false,
        [last] => (None, last),
        [.., before, last] => (Some(before), last),
    };
    let is_in_place =
        text.contains(&format!("({last})")) || before.is_none_or(|it| is_among(it, BEFORE_UNIT));
    let name = last.to_lowercase();
    is_in_place
        && (is_among(last, LONE_UNITS)
            || CURRENCIES.contains(name.strip_suffix('s').unwrap_or(&name))
            || Currency::from_code(last).is_some_and(|it| it != Currency::USD))
}

/// After `Currency` or `Amounts in`, any word counts but dollars.
fn names_other_unit(text: &str) -> bool {
    let is_of_amounts = has_any(text, "amounts figures values salaries bonuses");
    let announces = |word| is_among(word, "currency") || (is_of_amounts && is_among(word, "in"));
    let is_other_code = |it: &str| {
        it.split_once(')').is_some_and(|(it, _)| {
            it.len() == 3 && it.bytes().all(|it| it.is_ascii_uppercase()) && it != "USD"
        })
    };
    has_other_currency(text)
        || pairs(&text.to_lowercase().replace(" $", " dollar")).iter().any(|it| CURRENCIES.contains(it))
        || has_any(text, SCALES)
        || ends_in_unit(text)
        || text.split('(').skip(1).any(is_other_code)
        || words(text).zip(words(text).skip(1)).any(|(one, next)| {
            (announces(one) && !says_dollars(next))
                || (is_among(next, "dollars")
                    && !says_dollars(one)
                    && !announces(one)
                    && !is_among(one, "in"))
        })
}

fn is_about_the_file(text: &str) -> bool {
    let text = text.to_ascii_lowercase();
    let begins = |it: &&str| text.strip_prefix(it).is_some_and(|rest| !rest.starts_with(char::is_alphabetic));
    ABOUT_THE_FILE.iter().any(begins)
}

impl Reader<'_> {
    /// Where the closing remarks begin, such as `Printed on…`. They follow a gap or a total, since a lone cell right
    /// under the workers may be the name of one whose address is missing.
    pub fn footer(&self, body: &[Record]) -> usize {
        let is_total = |it: &Record| it.filled().take(20).any(|(_, text)| says_total(text));
        let is_remark = |it: &Record| {
            let Some((_, first)) = it.filled().next() else { return false };
            let has_amount = || self.amount_columns().any(|(_, column)| self.is_amount(it, column));
            let is_prose =
                self.is_one_phrase(it) || first.ends_with(':') || is_about_the_file(clipped(first, 30));
            let number = self.text(it, Field::StaffNumber);
            let is_numbered = self.goes_by_number() && has_digit(number) && !number.contains(' ');
            is_prose
                && !is_numbered
                && !it.has_address()
                && !has_amount()
                && self.notation.cents(first).is_none()
        };
        let remarks = body.iter().skip(1).rev().take(MAX_REMARKS).take_while(|it| is_remark(it)).count();
        let is_apart = |&next: &usize| {
            body[next].line > body[next - 1].last_line(self.is_text) + 1 || is_total(&body[next - 1])
        };
        (body.len() - remarks..body.len()).find(is_apart).unwrap_or(body.len())
    }

    /// Accounts for all text outside the workers' lines, and gives what is surely wrong. `bare_headers` have nothing
    /// under them, like `Currency: EUR` beside the header. `sums` are those of the whole file.
    pub fn read_margins<'t>(
        &self,
        table: &Table,
        below: &[Record],
        bare_headers: impl Iterator<Item = &'t str>,
        sums: &Sums,
        margins: &mut Margins,
    ) -> Vec<Problem> {
        let (mut wrong, mut top) = (Vec::new(), self.header.line);
        for record in table.parts().0.iter().rev().chain(below).filter(|it| !it.is_hidden) {
            let (line, text) = (record.line, record.sentence(" "));
            let is_stacked = record.last_line(self.is_text) + 1 == top;
            top = if is_stacked { line } else { 0 };
            if line > self.header.line && !is_about_the_file(&text) && !sums.is_head_count(record) {
                margins
                    .outside
                    .push(Problem { line, reason: format!("the remark {:?}", clipped(&text, 300)) });
                continue;
            }
            let objection = is_stacked.then(|| self.judge_upper_header(record)).flatten();
            match objection.or_else(|| self.judge_amounts(record, sums)) {
                Some(Objection::Wrong(reason)) => wrong.push(Problem { line, reason }),
                Some(Objection::Doubt(reason)) => margins.doubts.push(Problem { line, reason }),
                None => self.read_title(line, &text, quoted(&text), margins),
            }
            margins.titles.push((line, text));
        }
        let chosen = self.amount_columns().filter(|(field, _)| self.layout.columns.contains_key(field));
        let chosen = chosen.map(|(_, column)| clipped(self.header.text(column), 300));
        let is_title = |text: &&str| {
            text.starts_with('(') || text.contains(": ") || has_any(text, "amounts figures salaries draft")
        };
        let beside = Vec::from_iter(bare_headers.filter(is_title).take(MAX_REMARKS));
        margins.titles.extend(beside.iter().map(|&it| (self.header.line, it.into())));
        for text in chosen.chain(beside) {
            self.read_title(self.header.line, text, format!("the header {}", quoted(text)), margins);
        }
        for aside in &table.asides {
            if aside.stands == Stands::InMargin && !has_money(&aside.text) {
                self.read_title(aside.line, &aside.text, aside.place(), margins);
                margins.titles.push((aside.line, aside.text.clone()));
            } else {
                margins.outside.push(Problem { line: aside.line, reason: aside.place() });
            }
        }
        if let Some(tab) = table.tab.as_deref().map(|it| clipped(it, 100)) {
            self.read_title(1, tab, format!("the sheet's name {}", quoted(tab)), margins);
            margins.tab = Some(tab.into());
        }
        margins.titles.sort();
        margins.outside.sort_by_key(|it| it.line);
        wrong
    }

    /// Notes what a title says against the amounts. `place` names it in a message.
    pub fn read_title(&self, line: u64, title: &str, place: String, margins: &mut Margins) {
        if !self.form.has_amounts() || margins.doubts.len() + margins.claims.len() > MAX_REMARKS {
            return;
        }
        let doubt = |what| Problem { line, reason: format!("{place} changes nothing: {what}") };
        if names_other_unit(title) {
            margins.doubts.push(doubt("the amounts count as dollars"));
        } else if has_any(title, NOT_DUE)
            || ["to date", "not pay"].iter().any(|it| title.to_ascii_lowercase().contains(it))
        {
            margins.doubts.push(doubt("every line counts in full"));
        } else if title.contains(|it: char| it.is_alphabetic() && it > LAST_LATIN) {
            margins.doubts.push(doubt("it is not understood"));
        } else if let Some(days) = days_in(title).filter(|_| self.columns.contains_key(&Field::Salary)) {
            margins.claims.push((line, place, days));
        }
    }

    fn judge_amounts(&self, record: &Record, sums: &Sums) -> Option<Objection> {
        let text = record.sentence(" ");
        let is_sum = |column| {
            let cents =
                self.notation.cents(record.text(column).rsplit([':', ' ']).next().unwrap_or_default());
            says_total(&text) && sums.all.amounts.values().any(|&sum| Some(sum) == cents)
        };
        let is_money = |(column, cell): (usize, &str)| {
            let is_among_amounts = self.amount_columns().any(|(_, it)| it == column);
            (has_money(cell) || (is_among_amounts && self.is_amount(record, column))) && !is_sum(column)
        };
        let reason = "has an amount, but is no worker's line, so it counts for nothing";
        (self.form.has_amounts() && record.filled().any(is_money) && !sums.is_head_count(record))
            .then(|| Objection::Doubt(format!("{} {reason}", quoted(&text))))
    }

    /// A row right above the header may be its upper half, such as `Annual` above `Salary`.
    fn judge_upper_header(&self, record: &Record) -> Option<Objection> {
        let (place, first) = record.filled().next()?;
        let is_at_margin = self.header.filled().next().is_some_and(|(margin, _)| place <= margin);
        let is_whole = self.header.filled().count() > 2
            && self.header.filled().all(|(it, _)| !record.text(it).is_empty());
        let is_title = is_at_margin
            && (self.is_one_phrase(record) || !(is_whole || has_only(first, PLAIN)) || first.ends_with(':'));
        let is_plain =
            |word| is_among(word, PLAIN) || (self.form.is_amount(Field::Net) && is_among(word, WITHHELD));
        let judge = |(field, column): (Field, usize)| {
            // A heading over several columns stands in the first of them.
            let heading = record.filled().take_while(|&(it, _)| it <= column).last();
            let is_merged = record.cell(column).is_some_and(|it| it.flaw == Some(Flaw::Covered));
            let heading = heading.filter(|&(it, text)| {
                !(it == place && is_at_margin) && (is_merged || has_any(text, OTHER_SUMS))
            });
            let upper = clipped(heading.map_or(record.text(column), |(_, text)| text), 300);
            let is_other = has_other_currency(upper)
                || upper.contains('%')
                || has_any(upper, "ytd qtd cumulative")
                || (field != Field::Bonus && days_in(upper).is_some_and(|it| !(7..=200).contains(&it)));
            let is_harmless = !has_any(upper, OTHER_SUMS)
                && (is_title || (!is_other && (names_days(upper) || words(upper).all(is_plain))));
            if is_harmless || self.layout.columns.contains_key(&field) {
                return None;
            }
            let reason = format!(
                "{} stands above {}, so that column may not be the {field} for one period. Rename it, or say which \
                 column holds the {field}",
                quoted(upper),
                quoted(self.header.text(column))
            );
            Some(if is_other { Objection::Wrong(reason) } else { Objection::Doubt(reason) })
        };
        self.amount_columns().filter_map(judge).min_by_key(|it| matches!(it, Objection::Doubt(_)))
    }

    /// One cell, or a sentence that its own commas have parted.
    fn is_one_phrase(&self, record: &Record) -> bool {
        record.filled().skip(1).all(|(column, _)| self.continues_phrase(record, column))
    }

    fn continues_phrase(&self, record: &Record, column: usize) -> bool {
        let is_spaced = |it: &Record, column| it.cell(column).is_some_and(|cell| cell.follows_space);
        column > 0
            && !record.text(column - 1).is_empty()
            && is_spaced(record, column)
            && !is_spaced(self.header, 1)
    }

    /// The numbers in `Page | 2` and `January 31, 2027` are none.
    fn is_amount(&self, record: &Record, column: usize) -> bool {
        let text = record.text(column);
        let before = (0..column)
            .rev()
            .take(20)
            .map(|it| record.text(it))
            .find(|it| !it.is_empty())
            .unwrap_or_default();
        let is_labelled = words(before)
            .last()
            .is_some_and(|it| is_among(it, "page run batch id no number year fy period month week"));
        let ends_date = year(text).is_some()
            && has_letter(before)
            && (self.continues_phrase(record, column) || words(before).any(names_days));
        self.notation.cents(text).is_some() && (is_written_as_money(text) || !(is_labelled || ends_date))
    }
}
