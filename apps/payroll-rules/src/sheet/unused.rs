//! The columns of a file that nothing is paid from. Each of their cells is harmless, or the review is told of it.

use super::{
    Field, Problem, Time,
    amount::Notation,
    answers::{Question, is_yes, says_to_wait},
    header::simplified,
    peers::{Answer, Peers},
    prose::{has_stray_number, is_numbered},
    rows::Amounts,
    table::{Cell, Flaw, Record, begins_as_address, clipped, quoted},
    words::{
        has_any, has_digit, has_only, is_among, is_date, is_number, is_wordlike_code, is_written_as_money,
        is_year, names_dollars, says_dollars, says_other_unit, words,
    },
};

/// A header that ends in one of these words announces numbers that are no money.
const IDENTIFIERS: &str = "id no nr num number code ref reference";
/// These do so unless the header also has a quantity, as `Commission Call Center` does.
const LABELS: &str = "zip postcode ssn tin ein iban dept department center centre grade badge initials";
/// Under these, a phone number or `1 Mill Lane` is in its place, but a lone 50 may be an allowance or a tax.
const PLACES: &str =
    "phone mobile tel telephone fax address street city email team division location office title position";
/// These do so only as the whole header, since `Hours this month` is none.
const WHOLE_LABELS: &str = "employee worker run batch page";
const QUANTITIES: [&str; 9] =
    ["salary", "limit", "bonus", "hours", "commission", "overtime", "amount", "total", "allowance"];
/// Dates under these are not those of the pay.
const OTHER_TIMES: &str = "birth hire hired joined joining probation notice review anniversary vesting leave";
/// Longer cells are remarks.
const MAX_ANSWER_BYTES: usize = 24;
const MAX_DATE_COLUMNS: usize = 8;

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

/// What a date in a worker's line is the date of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Dated {
    /// The days that are paid for, or one end of them.
    Period,
    /// Of the period, or of the employment.
    Start,
    End,
    Payday,
    /// A column `Date`, which is the payday if all lines have the same.
    Unnamed,
    /// A month, which may be given by its number.
    Month,
    Year,
}

/// What a header announces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Salary,
    Quantity,
    /// Such as `Employee ID` or `File #`.
    Label,
    /// Such as `Phone` or `Home address`.
    Place,
    Name,
    Date(Dated),
    Currency,
    /// A yes or a no, such as `Approved`.
    Approval,
    /// Addresses that are not meant to be paid, such as `Old wallet`.
    OtherParty,
    Unknown,
}

impl Role {
    pub fn of(header: &str) -> Self {
        let (header, lower) = (clipped(header, 100), simplified(header));
        let last = words(header).next_back().unwrap_or_default();
        let is_quantity = QUANTITIES.iter().any(|it| lower.contains(it)) || has_any(header, "rate");
        let has_days = ["period", "month", "week"].iter().any(|it| lower.contains(it));
        match &*lower {
            _ if Field::Salary.is_called(&lower) => Self::Salary,
            "ccy" | "cur" | "curr" | "währung" | "devise" | "moneda" => Self::Currency,
            _ if is_among(
                &lower,
                "currency currencycode paycurrency paymentcurrency payoutcurrency salarycurrency bonuscurrency",
            ) =>
            {
                Self::Currency
            }
            _ if is_among(last, IDENTIFIERS) || ["#", "Id", "eID"].iter().any(|it| header.ends_with(it)) => {
                Self::Label
            }
            "paydate" | "paymentdate" | "payrolldate" | "checkdate" | "chequedate" | "payday" | "paidon"
            | "datepaid" => Self::Date(Dated::Payday),
            "date" => Self::Date(Dated::Unnamed),
            "month" | "paymonth" | "payrollmonth" => Self::Date(Dated::Month),
            "year" | "taxyear" | "payyear" => Self::Date(Dated::Year),
            "start" | "startdate" | "begindate" | "from" | "fromdate" | "datefrom" => {
                Self::Date(Dated::Start)
            }
            "end" | "enddate" | "to" | "todate" | "dateto" | "through" | "until" => Self::Date(Dated::End),
            _ if has_days
                && !has_any(header, OTHER_TIMES)
                && (!is_quantity || is_among(last, "period month week")) =>
            {
                Self::Date(Dated::Period)
            }
            _ if is_quantity => Self::Quantity,
            _ if has_any(
                header,
                "token contract manager approver old previous recovery backup sender employer firm",
            ) && has_any(header, "address wallet") =>
            {
                Self::OtherParty
            }
            _ if is_among(last, LABELS) || is_among(&lower, WHOLE_LABELS) => Self::Label,
            _ if is_among(last, PLACES) || lower.starts_with("address") => Self::Place,
            _ if is_among(
                lower.trim_end_matches('?'),
                "approved approve approval pay topay payable include included eligible active",
            ) =>
            {
                Self::Approval
            }
            _ => Self::Unknown,
        }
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
}

impl Watch {
    /// One for each column of a table, and none for those that `is_used`.
    pub fn each(header: &Record, roles: &[Role], is_used: impl Fn(usize) -> bool) -> Vec<Option<Self>> {
        let mut dates = 0;
        let mut watch = |position: usize| {
            let text = clipped(header.text(position), 100);
            let mut role = roles[position];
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
                question: Question::of(text).or((role == Role::Approval).then_some(Question::Go)),
                may_name_currency: ["currency", "ccy"].iter().any(|it| simplified(text).contains(it)),
                is_of_other_times: words(text).next_back().is_some_and(|it| is_among(it, "shift role job"))
                    || has_any(text, OTHER_TIMES)
                    || has_any(text, "bonus commission"),
                is_numbered: is_numbered(text),
                names_time: has_any(text, "frequency freq per")
                    && has_only(text, "pay payment salary frequency freq per"),
                peers: Peers::new(
                    words(text).next_back().is_some_and(|it| is_among(it, "by manager approver")),
                ),
                answered: Vec::new(),
                has_yes: false,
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
        let time = self.time_in(text, on);
        let answer = self.answer(text, on, time);
        if self.role == Role::Unknown && !self.is_of_other_times {
            self.peers.compare(line, text);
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
            _ if self.names_time && on.has_salary => {
                doubt("changes nothing: the whole salary is paid in each period")
            }
            _ if matches!(answer, Some(Answer::Code)) => None,
            Role::Unknown | Role::Quantity if text.starts_with(|it: char| it.is_ascii_digit()) => None,
            Role::Unknown | Role::Quantity if on.has_amounts && says_other_unit(text) => {
                doubt("changes nothing: the amounts count as dollars")
            }
            Role::Unknown | Role::Quantity if says_to_wait(text) => {
                doubt("does not keep the line from counting")
            }
            _ => None,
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
        (is_short && on.has_amounts && matches!(self.role, Role::Unknown | Role::Quantity)).then_some(())?;
        Some(match () {
            _ if is_among(text, "salary salaried") => return None,
            _ if names_dollars(text) || (time.is_some() && words(text).nth(1).is_none()) => Answer::Agrees,
            _ if text.len() == 3
                && text.bytes().all(|it| it.is_ascii_alphabetic())
                && (says_other_unit(text) || is_wordlike_code(text)) =>
            {
                Answer::Code
            }
            _ => Answer::Unknown,
        })
    }

    /// The first of the workers' `lines` that lacks the approval which others have.
    pub fn unanswered(&self, mut lines: impl Iterator<Item = u64>) -> Option<Problem> {
        self.has_yes.then_some(())?;
        let line = lines.find(|line| self.answered.binary_search(line).is_err())?;
        let reason =
            format!("an empty cell under {} does not keep a line from counting", quoted(&self.column.name));
        Some(Problem { line, reason })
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
            Role::Unknown if !self.is_numbered && !is_number(text) => {
                has_stray_number(text, &self.column.name, |cents| on.amounts.values().any(|&it| it == cents))
            }
            _ => is_number(text),
        }
    }
}
