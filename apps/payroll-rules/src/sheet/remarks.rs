//! The rows above the header and below the last worker, and the words outside the cells. Each is harmless, or it is named.

use super::{
    Field, Time,
    answers::says_to_wait,
    header::ROWS_SEARCHED,
    prose::has_stray_number,
    role::Role,
    rows::Reader,
    statements::{is_foreign_title, is_harmless_remark, is_title_against},
    table::{Aside, Flaw, Record, Stands, clipped, quoted},
    totals::{Sums, says_total},
    units::{CURRENCY, has_other_currency, title_says_other_unit},
    unused::{COUNTS_ANYWAY, Objection},
    vocabulary::without_names,
    words::{
        has_any, has_digit, has_letter, has_only, is_among, is_date, is_written_as_money, is_year,
        says_other_time, says_running_sum, words,
    },
};

/// A row that begins with one of these is about the file, and not about a worker.
const ABOUT_THE_FILE: &str = "by printed prepared approved generated created exported checked reviewed signed \
    signature page date note notes report confidential source run";
/// Above the header of an amount, these leave its meaning as it is.
const PLAIN: &str = "employee employees worker staff wallet eth ethereum full first last personal details info \
    information pay payment payments payroll earnings compensation terms amount amounts current this period per \
    monthly month weekly biweekly semi bi new regular base other and credit advance gross income in us usd dollars";
/// These do so in itemised pay.
const WITHHELD: &str =
    "net tax taxes withheld withholding withholdings deduction deductions federal state social security";
/// These do not, even in a row that looks like a title.
const NOT_DUE: &str = "prior previous target budget budgeted proposed requested max maximum";

/// All that a row shows, as one text.
pub(super) fn sentence(record: &Record) -> String {
    joined(record, " ")
}

fn joined(record: &Record, between: &str) -> String {
    Vec::from_iter(record.filled().take(20).map(|(_, text)| clipped(text, 300))).join(between)
}

fn says_not_due(text: &str) -> bool {
    let mut pairs = words(text).zip(words(text).skip(1));
    has_any(text, NOT_DUE)
        || pairs.any(|(it, time)| is_among(it, "last next") && is_among(time, "year quarter month period"))
}

/// The version in `Export v2.10` is none.
fn has_money(cell: &str) -> bool {
    let is_version = |it: &str| {
        it.strip_prefix(['v', 'V']).is_some_and(|it| it.starts_with(|it: char| it.is_ascii_digit()))
    };
    is_written_as_money(&Vec::from_iter(clipped(cell, 300).split(' ').filter(|it| !is_version(it))).join(" "))
}

impl Reader<'_> {
    /// Where the closing remarks begin, such as `Printed on…`. They follow a gap or a total, since a lone cell right
    /// under the workers may be the name of one whose address is missing.
    pub fn footer(&self, body: &[Record]) -> usize {
        const MAX_REMARKS: usize = 1000;
        let is_total = |it: &Record| it.filled().take(20).any(|(_, text)| says_total(text));
        let is_remark = |it: &Record| {
            let Some((_, first)) = it.filled().next() else { return false };
            let has_amount = || self.amount_columns().any(|(_, column)| self.is_amount(it, column));
            let is_prose = self.is_one_phrase(it) || first.ends_with(':') || has_any(first, ABOUT_THE_FILE);
            is_prose && !it.has_address() && !has_amount() && self.notation.cents(first).is_none()
        };
        let remarks = body.iter().skip(1).rev().take(MAX_REMARKS).take_while(|it| is_remark(it)).count();
        let is_apart = |&next: &usize| {
            body[next].line > body[next - 1].last_line(self.is_text) + 1 || is_total(&body[next - 1])
        };
        (body.len() - remarks..body.len()).find(is_apart).unwrap_or(body.len())
    }

    /// What may be wrong with passing over a title or a closing remark. `sums` are those of the whole file.
    pub fn judge_remark(&self, record: &Record, sums: &Sums) -> Option<Objection> {
        if !self.form.has_amounts() {
            return None;
        }
        let text = sentence(record);
        let is_sum = |column| {
            let cents =
                self.notation.cents(record.text(column).rsplit([':', ' ']).next().unwrap_or_default());
            says_total(&text) && sums.all.amounts.values().any(|&sum| Some(sum) == cents)
        };
        let is_money = |(column, cell): (usize, &str)| {
            let is_among_amounts = self.amount_columns().any(|(_, it)| it == column);
            (has_money(cell) || (is_among_amounts && self.is_amount(record, column))) && !is_sum(column)
        };
        let is_known = |cents| sums.all.amounts.values().any(|&sum| sum == cents);
        // A letterhead is full of numbers, and a closing remark is not.
        let has_number = || {
            record.line > self.header.line
                && !has_any(&text, "by page")
                && has_stray_number(&text, "", is_known)
        };
        if (record.filled().any(is_money) || has_number()) && !sums.is_head_count(record) {
            let reason = "has an amount, but is no worker's line, so it counts for nothing";
            return Some(Objection::Doubt(format!("{} {reason}", quoted(&text))));
        }
        let unread =
            || Objection::Doubt(format!("{} is not understood, so it changes nothing", quoted(&text)));
        // A footnote is about some of the lines, so it is judged like their notes.
        let is_footnote_against =
            record.line > self.header.line && text.starts_with("* ") && !is_harmless_remark(&text);
        self.judge_words(&joined(record, " | "), quoted(&text))
            .or_else(|| (is_footnote_against || is_foreign_title(&text)).then(unread))
    }

    /// What the words of a title say against the amounts. `place` names it in a message.
    pub fn judge_words(&self, title: &str, place: String) -> Option<Objection> {
        let text = self.form.has_amounts().then(|| without_names(title))?;
        let doubt = |what| Some(Objection::Doubt(format!("{place} changes nothing: {what}")));
        if title_says_other_unit(title) {
            doubt("the amounts count as dollars")
        } else if says_to_wait(title) || is_title_against(title) {
            doubt("every line counts")
        } else if says_running_sum(&text) {
            doubt("each amount counts in full for one period")
        } else {
            let time = Time::in_title(&text).filter(|_| self.columns.contains_key(&Field::Salary))?;
            Some(Objection::Claim(place, time))
        }
    }

    /// A comment on a worker's line is a remark, and anything else counts like a title. Another sheet may be about anything,
    /// so there only what is said of all amounts counts.
    pub fn judge_aside(&self, aside: &Aside, is_on_worker: bool) -> Option<Objection> {
        let (text, place) = (&*aside.text, aside.place());
        let is_of_all = || {
            ((has_any(text, CURRENCY) || has_any(text, "amounts figures")) && title_says_other_unit(text))
                || (has_any(text, "all") && has_any(text, "salaries bonuses"))
                || text.starts_with("DRAFT")
        };
        let has_amount = || has_money(text) || has_stray_number(text, "", |_| false);
        match aside.stands {
            _ if !self.form.has_amounts() => None,
            Stands::OnOtherSheet => is_of_all().then(|| self.judge_words(text, place))?,
            Stands::InComment if is_on_worker && (!is_harmless_remark(text) || has_amount()) => {
                Some(Objection::Doubt(format!("{place} {COUNTS_ANYWAY}")))
            }
            Stands::InBox | Stands::InMargin if has_money(text) && !says_total(text) => {
                Some(Objection::Doubt(format!("{place} has an amount, which counts for nothing")))
            }
            Stands::InComment | Stands::InBox | Stands::InMargin => self.judge_words(text, place),
        }
    }

    /// The header of an amount counts as a title if its column was chosen.
    pub fn judge_chosen_headers(&self) -> impl Iterator<Item = Objection> {
        let chosen = self.amount_columns().filter(|(field, _)| self.layout.columns.contains_key(field));
        chosen
            .map(|(_, it)| self.header.text(it))
            .filter_map(|it| self.judge_words(it, format!("the header {}", quoted(it))))
    }

    /// Such as `Currency: EUR` in the header's row, with nothing under it.
    pub fn titles_beside_header(&self, body: &[Record]) -> Vec<&str> {
        let is_title = |&(column, text): &(usize, &str)| {
            (text.starts_with('(') || text.contains(": ") || has_any(text, "amounts figures salaries draft"))
                && body.iter().take(ROWS_SEARCHED).all(|it| it.text(column).is_empty())
        };
        self.header
            .filled()
            .map(|(column, it)| (column, clipped(it, 300)))
            .filter(is_title)
            .map(|(_, it)| it)
            .collect()
    }

    /// A row right above the header may be its upper half, such as `Annual` above `Salary`.
    pub fn judge_upper_header(&self, record: &Record) -> Option<Objection> {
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
            let heading = heading
                .filter(|&(it, text)| !(it == place && is_at_margin) && (is_merged || says_not_due(text)));
            let upper = heading.map_or(record.text(column), |(_, text)| text);
            let lower = self.header.text(column);
            let is_days = is_date(upper) || crate::dates::names_days(upper);
            let is_other = has_other_currency(upper)
                || upper.contains('%')
                || says_running_sum(upper)
                || (field != Field::Bonus && says_other_time(upper));
            let is_harmless = if is_title {
                !says_not_due(upper)
            } else {
                !is_other && !says_not_due(upper) && (is_days || words(upper).all(is_plain))
            };
            if is_harmless || self.layout.columns.contains_key(&field) {
                return None;
            }
            let reason = format!(
                "{} stands above {}, so that column may not be the {field} for one period. Rename it, or say which \
                 column holds the {field}",
                quoted(upper),
                quoted(lower)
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
        let (text, before) = (record.text(column), column.checked_sub(1).map_or("", |it| record.text(it)));
        let is_labelled = matches!(Role::of(before), Role::Label | Role::Place | Role::Date(_));
        let ends_date = is_year(text)
            && has_letter(before)
            && (self.continues_phrase(record, column) || (has_digit(before) && is_date(before)));
        let names_year = || {
            is_year(text)
                && (0..column)
                    .rev()
                    .take(20)
                    .map(|it| record.text(it))
                    .find(|it| !it.is_empty())
                    .and_then(|it| words(it).next_back())
                    .is_some_and(|it| is_among(it, "year fy"))
        };
        self.notation.cents(text).is_some()
            && (is_written_as_money(text) || !(is_labelled || ends_date || names_year()))
    }
}
