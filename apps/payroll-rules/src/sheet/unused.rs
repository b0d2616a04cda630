//! The columns of a file that nothing is paid from. Each of their cells is harmless, or the review is told of it.

use super::{
    OddDate, Problem, Time,
    amount::Notation,
    answers::{Question, is_no, is_yes, says_to_wait},
    header::simplified,
    peers::{Answer, Peers},
    prose::{has_stray_number, is_numbered},
    role::{
        Dated, OTHER_TIMES, Role, Speech, names_expiry, names_joining, names_leaving, names_others,
        without_occasion,
    },
    rows::Amounts,
    statements::{is_harmless_remark, is_harmless_status, is_label_against},
    table::{Cell, Flaw, Record, begins_as_address, clipped, quoted},
    units::{is_sure_code, is_unit, names_dollars, says_dollars, says_other_unit},
    vocabulary::{Sense, has_sense, sense},
    words::{
        has_any, has_digit, has_letter, has_only, is_among, is_date, is_number, is_written_as_money, is_year,
        words,
    },
};

pub(super) const COUNTS_ANYWAY: &str = "changes nothing: the line counts in full";
/// Longer cells are remarks.
const MAX_ANSWER_BYTES: usize = 24;
pub(super) const MAX_DATE_COLUMNS: usize = 8;

/// A column that is not used.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    /// Its header, or its position if that is empty.
    pub name: String,
    /// Each line on which it holds a number other than zero, with that cell.
    pub numbers: Vec<(u64, String)>,
    /// A pay file's salaries are compared with the real ones, so there even a zero counts.
    pub(crate) is_salary: bool,
}

impl Column {
    pub(crate) fn on(&self, line: u64) -> Option<&str> {
        let index = self.numbers.binary_search_by_key(&line, |(line, _)| *line).ok()?;
        Some(&self.numbers[index].1)
    }
}

/// Why a cell that is not used cannot be passed over.
pub(super) enum Objection {
    Wrong(String),
    Doubt(String),
    /// It says that salaries are for this time, which may be the firm's period.
    Claim(String, Time),
}

/// The worker's line that a cell is in.
pub(super) struct Line<'a> {
    pub number: u64,
    pub address: &'a str,
    pub has_amounts: bool,
    pub has_salary: bool,
    pub amounts: &'a Amounts,
    pub notation: Notation,
    /// Not once the file has more than anybody would read.
    pub wants_doubts: bool,
}

/// Looks at each cell of one column.
pub(super) struct Watch {
    pub column: Column,
    pub role: Role,
    /// Whether a plain number there says which worker or period is meant.
    pub numbers_label: bool,
    pub has_header: bool,
    question: Option<Question>,
    /// Such as `Local currency`, which may or may not be that of the amounts.
    may_name_currency: bool,
    /// Under `Shift` or `Review`, a `Day` or a `Yearly` says nothing of the salary.
    is_of_other_times: bool,
    /// Such as `Pay frequency`, under which every cell is a time.
    names_time: bool,
    is_numbered: bool,
    pub peers: Peers,
    /// The lines on which a column of approvals is filled in.
    answered: Vec<u64>,
    has_yes: bool,
    speech: Speech,
    /// No word of its header is known, or looks English.
    is_foreign: bool,
    names_leaving: bool,
    names_expiry: bool,
    names_joining: bool,
    /// Such as `ISO code`, under which a currency is no label.
    names_code: bool,
    /// Under an unknown header, the first cell that is no harmless remark, and the first `No`.
    odd: Option<(u64, String)>,
    no: Option<(u64, String)>,
}

impl Watch {
    /// One for each column of a table, and none for those that `is_used`.
    pub fn each(header: &Record, roles: &[Role], is_used: impl Fn(usize) -> bool) -> Vec<Option<Self>> {
        let mut dates = 0;
        let mut watch = |position: usize| {
            let text = clipped(header.text(position), 100);
            let (mut role, speech) = (roles[position], Speech::of(text));
            dates += usize::from(matches!(role, Role::Date(_)));
            if dates > MAX_DATE_COLUMNS && matches!(role, Role::Date(_)) {
                role = Role::Unknown;
            }
            let name = if text.is_empty() { format!("column {}", position + 1) } else { text.to_owned() };
            let is_period = matches!(role, Role::Date(_))
                && has_only(text, "pay payroll tax period year month week date");
            Self {
                column: Column { name, numbers: Vec::new(), is_salary: role == Role::Salary },
                role,
                numbers_label: Role::of(text) == Role::Label || is_period,
                has_header: !text.is_empty(),
                question: Question::of(without_occasion(text))
                    .or((role == Role::Approval).then_some(Question::Go)),
                may_name_currency: ["currency", "ccy"].iter().any(|it| simplified(text).contains(it)),
                is_of_other_times: words(text).next_back().is_some_and(|it| is_among(it, "shift role job"))
                    || has_any(text, OTHER_TIMES)
                    || has_any(text, "bonus commission"),
                is_numbered: is_numbered(text),
                names_time: (has_any(text, "frequency freq per") || simplified(text) == "salaryperiod")
                    && has_only(text, "pay payment salary frequency freq per period"),
                peers: Peers::new(names_others(text), speech == Speech::Remarks),
                answered: Vec::new(),
                has_yes: false,
                speech,
                is_foreign: role == Role::Unknown
                    && words(text).all(|it| sense(it).is_none() && !it.ends_with("ed"))
                    && !has_any(text, OTHER_TIMES),
                names_leaving: role == Role::Unknown && names_leaving(text),
                names_expiry: role == Role::Unknown && names_expiry(text),
                names_joining: role == Role::Unknown && names_joining(text),
                names_code: role == Role::Label && has_any(text, "code") && speech == Speech::Unknown,
                odd: None,
                no: None,
            }
        };
        (0..roles.len()).map(|position| (!is_used(position)).then(|| watch(position))).collect()
    }

    /// Keeps a cell that may be money, and objects to one that speaks against its line.
    pub fn see(&mut self, cell: &Cell, on: &Line) -> Option<Objection> {
        let (text, line) = (&*cell.text, on.number);
        if self.role == Role::Salary {
            // A review compares salaries, and knows neither the file's notation nor its formats.
            let salary = on.notation.held(cell).filter(|&it| Some(it) != Notation::Point.cents(text));
            self.column
                .numbers
                .push((line, salary.map_or_else(|| clipped(text, 60).into(), |it| it.to_string())));
            return None;
        }
        if self.question == Some(Question::Go) {
            self.has_yes |= self.role == Role::Approval || is_yes(text);
            self.answered.push(line);
        }
        let is_kept = self.may_be_money(cell, on);
        if is_kept {
            self.column.numbers.push((line, clipped(text, 60).into()));
        }
        if self.names_leaving && on.has_salary && on.wants_doubts && is_date(text) {
            let (text, header) = (quoted(text), quoted(&self.column.name));
            return Some(Objection::Doubt(format!("{text} under {header} {COUNTS_ANYWAY}")));
        }
        // A date or a code in digits has no word to judge, and a file may have millions.
        if self.question.is_none()
            && self.role == Role::Unknown
            && !self.names_time
            && has_digit(text)
            && !has_letter(text)
        {
            if !is_kept {
                self.peers.compare(line, text);
            }
            return None;
        }
        let time = self.time_in(text, on);
        let answer = self.answer(text, on, time);
        let has_words = matches!(self.role, Role::Unknown | Role::Quantity) && !is_kept;
        if has_words {
            self.peers.compare(line, text);
        }
        if has_words && on.has_amounts && self.speech == Speech::Unknown && self.question.is_none() {
            self.note_if_odd(line, text);
        }
        answer.into_iter().for_each(|answer| self.peers.see(line, text, answer));
        let place = || format!("{} under {}", quoted(text), quoted(&self.column.name));
        let has = |what: &str| format!("{} {what}", place());
        let doubt = |what| Some(Objection::Doubt(has(what)));
        match self.role {
            Role::Currency if on.has_amounts && !says_dollars(text) => {
                Some(Objection::Wrong(has("says that the amounts are not in dollars")))
            }
            Role::OtherParty => None,
            _ if !on.wants_doubts || (is_kept && on.has_amounts) => None,
            _ if text.len() == 42 && begins_as_address(text) && !text.eq_ignore_ascii_case(on.address) => {
                doubt("is a second address, which is not used")
            }
            _ if self.question.is_some_and(|it| {
                it.is_against(text, on.has_amounts && !on.has_salary) || says_to_wait(text)
            }) =>
            {
                doubt("does not keep the line from counting")
            }
            _ if self.may_name_currency && on.has_amounts && !has_digit(text) && !says_dollars(text) => {
                doubt("changes nothing: the amounts count as dollars")
            }
            _ if time.is_some() => time.map(|time| Objection::Claim(place(), time)),
            _ if self.names_time && on.has_salary && !crate::dates::names_days(text) => {
                doubt("changes nothing: the whole salary is paid in each period")
            }
            _ if matches!(answer, Some(Answer::Unit { .. })) && self.speech != Speech::Remarks => None,
            _ if has_words && on.has_amounts && says_other_unit(text) => {
                doubt("changes nothing: the amounts count as dollars")
            }
            _ if has_words && says_to_wait(text) => doubt("does not keep the line from counting"),
            _ if has_words && on.has_amounts && self.speaks_against(text, on) => doubt(COUNTS_ANYWAY),
            Role::Date(_) | Role::Label | Role::Place
                if on.has_amounts
                    && text.len() <= MAX_ANSWER_BYTES
                    && !has_digit(text)
                    && is_label_against(text)
                    && !is_among(text, "test") =>
            {
                doubt(COUNTS_ANYWAY)
            }
            Role::Name if on.has_amounts && has_aside_against(text) => doubt(COUNTS_ANYWAY),
            _ => None,
        }
    }

    fn speaks_against(&self, text: &str, on: &Line) -> bool {
        let explains_zero = || {
            on.amounts.values().all(|it| it.0 == 0)
                && has_only(
                    text,
                    "no not yet eligible for a bonus commission this month week period quarter time",
                )
        };
        match (self.speech, self.question) {
            (_, Some(Question::Go | Question::Stop | Question::MaybeStop)) => false,
            (_, Some(Question::Status)) if on.has_salary => {
                has_sense(text, Sense::Against) && !has_any(text, "pending awaiting")
            }
            (Speech::Remarks, _) => !is_harmless_remark(text) && !explains_zero(),
            (Speech::Statuses, _) => !is_harmless_status(text),
            (Speech::Labels | Speech::Unknown, _) => is_label_against(text),
        }
    }

    fn note_if_odd(&mut self, line: u64, text: &str) {
        self.has_yes |= is_yes(text);
        if self.no.is_none() && is_no(text) {
            self.no = Some((line, quoted(text)));
        }
        // A date, a code or a link is no remark.
        let is_worded =
            || has_letter(text) && (text.contains(' ') || !(has_digit(text) || text.contains(['@', '/'])));
        if self.odd.is_none() && (is_yes(text) || is_no(text) || (is_worded() && !is_harmless_remark(text))) {
            self.odd = Some((line, quoted(text)));
        }
    }

    /// A header that is not known may ask anything, so a line that it sets apart from the other `lines` is doubted.
    pub fn set_apart(&self, lines: usize) -> Option<Problem> {
        let odd = self.odd.as_ref().filter(|_| self.peers.is_sparse(lines));
        let (line, text) = self.no.as_ref().filter(|_| self.has_yes).or(odd)?;
        let reason = format!(
            "{text} under {} sets this line apart, but every line counts in full",
            quoted(&self.column.name)
        );
        Some(Problem { line: *line, reason })
    }

    /// Dates that only some of the `lines` have, under a header that is not known. They may be leavers' last days.
    pub fn odd_dates(&self, lines: usize) -> impl Iterator<Item = OddDate> {
        let is_odd = self.role == Role::Unknown
            && self.speech == Speech::Unknown
            && !(self.is_of_other_times || self.names_leaving)
            && words(&self.column.name).any(|it| matches!(sense(it), None | Some(Sense::Against)))
            && (self.peers.is_sparse(lines)
                || self.peers.samples().any(|(_, it)| has_only(it, "n a na none")));
        let dates = self.peers.samples().filter(move |(_, text)| is_odd && is_date(text));
        dates.cloned().map(|(line, text)| OddDate { line, header: self.column.name.clone(), text })
    }

    /// What all of several `lines` say is said of the file.
    pub fn refrain(&self, lines: usize) -> Option<(u64, String)> {
        self.peers.title(lines).filter(|_| self.role == Role::Unknown && !self.is_of_other_times)
    }

    /// Its words, unless the header shows that they only describe the workers.
    pub fn unread(&self) -> Option<Problem> {
        self.peers.digest(&self.column.name).filter(|_| self.speech != Speech::Labels)
    }

    /// What a cell's date is that of. Under a header of which no word is known, it is taken like a bare `Date`.
    pub fn dated(&self, text: &str) -> Option<Dated> {
        match self.role {
            Role::Date(dated) => Some(dated),
            _ if self.names_leaving || self.names_expiry => Some(Dated::Left),
            _ if self.names_joining => Some(Dated::Joined),
            _ if !self.is_foreign => None,
            _ if is_date(text) => Some(Dated::Unnamed),
            _ => is_month_and_year(text).then_some(Dated::Period),
        }
    }

    fn time_in(&self, text: &str, on: &Line) -> Option<Time> {
        let may_say = matches!(self.role, Role::Unknown | Role::Quantity | Role::Date(Dated::Period));
        (may_say && on.has_salary && !self.is_of_other_times).then_some(())?;
        Time::in_cell(text).or_else(|| self.names_time.then(|| Time::in_title(&format!("per {text}")))?)
    }

    fn answer(&self, text: &str, on: &Line, time: Option<Time>) -> Option<Answer> {
        if self.question == Some(Question::Go) {
            return Some(
                if is_yes(text) || words(text).next().is_some_and(|it| is_among(it, "ok approved")) {
                    Answer::Agrees
                } else {
                    Answer::Unknown
                },
            );
        }
        let is_short = text.len() <= MAX_ANSWER_BYTES;
        (is_short
            && on.has_amounts
            && (self.names_code || matches!(self.role, Role::Unknown | Role::Quantity)))
        .then_some(())?;
        Some(match () {
            _ if is_among(text, "salary salaried") => return None,
            _ if names_dollars(text) || (time.is_some() && words(text).nth(1).is_none()) => Answer::Agrees,
            _ if is_unit(text) && text != "K" => {
                Answer::Unit { is_sure: is_sure_code(text) || !has_letter(text) || text.contains([' ', '$']) }
            }
            _ => Answer::Unknown,
        })
    }

    /// The first of the workers' `lines` that lacks the approval which others have.
    pub fn unanswered(&self, mut lines: impl Iterator<Item = u64>) -> Option<Problem> {
        (self.has_yes && self.question == Some(Question::Go)).then_some(())?;
        let line = lines.find(|line| self.answered.binary_search(line).is_err())?;
        let reason =
            format!("an empty cell under {} does not keep a line from counting", quoted(&self.column.name));
        Some(Problem { line, reason })
    }

    /// Such as `5 year anniversary`, which begins like a number.
    fn is_sentence(&self, text: &str) -> bool {
        self.speech == Speech::Remarks
            && has_any(text, "year years month")
            && !is_written_as_money(text)
            && is_harmless_remark(text)
    }

    fn may_be_money(&self, cell: &Cell, on: &Line) -> bool {
        let text = clipped(&cell.text, 300);
        match self.role {
            // Nobody knows what these would show.
            Role::Quantity | Role::Unknown | Role::Date(Dated::Period)
                if cell.flaw == Some(Flaw::Uncalculated) =>
            {
                true
            }
            Role::Quantity if cell.flaw == Some(Flaw::Failed) => true,
            _ if !text.bytes().any(|byte| matches!(byte, b'1'..=b'9')) => false,
            Role::Date(_) if crate::dates::names_days(text) => is_written_as_money(text),
            // No year has more weeks, and a longer number of a period begins with its year.
            Role::Date(_) if self.numbers_label && !text.get(..4).is_some_and(is_year) => {
                is_written_as_money(text) || Notation::Point.cents(text).is_some_and(|it| it.0 > 5_300)
            }
            _ if self.numbers_label => is_written_as_money(text),
            Role::Place => {
                is_written_as_money(text) || Notation::Point.cents(text).is_some_and(|it| it.0 < 100_000_000)
            }
            Role::Quantity => !is_date(text),
            Role::Unknown if !self.is_numbered && (!is_number(text) || self.is_sentence(text)) => {
                has_stray_number(text, &self.column.name, |cents| on.amounts.values().any(|&it| it == cents))
            }
            _ => is_number(text),
        }
    }
}

/// Such as `Januar 2027`.
fn is_month_and_year(text: &str) -> bool {
    text.split_once(' ').is_some_and(|(month, year)| is_year(year) && crate::dates::is_month(month))
}

/// Such as `Ann Oak (do not pay)`.
fn has_aside_against(name: &str) -> bool {
    let aside = name.split_once(['(', '[', '*']).or_else(|| name.split_once(" - "));
    aside.is_some_and(|(_, it)| is_label_against(it) || has_any(it, "left leaving paid"))
}
