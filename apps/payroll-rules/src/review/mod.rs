//! What a file will do, and what is or may be wrong with that, before anything is sent.

mod changes;
mod days;
mod finding;
mod hire;
mod names;
mod numbers;
mod pay;
mod pay_date;
mod roster;
mod staff;
mod wallets;
mod wording;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use alloy_primitives::{Address, address};
use jiff::civil::Date;
use serde::{Serialize, Serializer};
use ts_rs::TS;

pub use self::{
    changes::changes_since,
    finding::{Finding, Line, Severity},
    hire::{HireFacts, review_hire},
    names::Names,
    numbers::{earlier_salaries, lost_raises, new_numbers, paid_elsewhere, raises_in, wrong_numbers},
    pay::{Employee, PayFacts, review_pay, review_unopened},
    roster::{Hired, Roster, RosterFacts, RosterOptions, plan_roster},
    staff::{is_unusual_raise, review_dismissals, review_terms},
    wallets::{Member, second_wallets},
};
use crate::{
    Cents, ChosenPeriod, Micros, Period, Staff,
    sheet::{Column, Problem, Row, Sheet},
};

/// Where people send what nobody is to have.
const BURN_ADDRESSES: [Address; 3] =
    [Address::ZERO, address!("0x000000000000000000000000000000000000dEaD"), Address::repeat_byte(0xff)];
/// A year's salary in place of a month's is 12 times too much, and cents in place of dollars 100 times.
const TIMES_THE_MEDIAN: u64 = 10;

/// The review of one file.
#[derive(Clone, Debug, PartialEq, Eq, TS)]
#[ts(as = "Whole<'static>")]
pub struct Review {
    /// What would be sent.
    pub summary: Summary,
    /// The gravest come first.
    pub findings: Vec<Finding>,
    /// What stands for an address in the details, by its text with the checksum.
    labels: BTreeMap<String, String>,
}

/// What would be sent. Workers who are already hired or paid do not count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, TS)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[allow(missing_docs, reason = "its fields are named as they are printed")]
#[ts(rename = "ReviewSummary")]
pub enum Summary {
    /// A pay run.
    Pay {
        period: Option<ChosenPeriod>,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[ts(optional, as = "Option<String>")]
        pay_date: Option<Date>,
        year: u16,
        workers: usize,
        salaries: Cents,
        /// Of itemised pay, only what its lines call a bonus.
        bonuses: Cents,
        /// The rest of itemised pay, with its reimbursements.
        itemised: Cents,
        total: Cents,
        treasury: Micros,
    },
    /// A pay run whose salaries and treasury could not be opened.
    Unopened { period: Option<ChosenPeriod>, year: u16, workers: usize, bonuses: Cents },
    /// New terms.
    Raises { workers: usize, before: Cents, after: Cents },
    /// Dismissals, in a firm of `staff` workers.
    Dismiss { workers: usize, staff: usize },
    /// Hires.
    Hire { workers: usize, salaries: Cents, limits: Cents },
    /// A roster, with all the firm's salaries but for the raises that wait.
    Roster { workers: usize, hires: usize, changes: usize, leavers: usize, before: Cents, after: Cents },
}

/// Whether a file may be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// It may be sent without a question.
    Clean,
    /// It may be sent once the clerk accepts the findings.
    NeedsYes,
    /// It must be corrected first.
    Refused,
}

impl Review {
    fn new(summary: Summary, mut findings: Vec<Finding>) -> Self {
        findings.sort_by_key(|finding| std::cmp::Reverse(finding.severity()));
        Self { summary, findings, labels: BTreeMap::new() }
    }

    /// The same review, which calls workers by their staff numbers.
    pub fn labelled(mut self, staff: &Staff) -> Self {
        self.labels.extend(staff.labels().map(|(worker, label)| (worker.to_string(), label)));
        self
    }

    /// The same for new workers whose lines have no address.
    fn with_numbers_of<T>(mut self, sheet: &Sheet<T>) -> Self {
        let alone = sheet.lines.iter().filter(|it| it.value.lacks_address);
        self.labels.extend(alone.map(|it| (it.worker.to_string(), it.value.number.clone())));
        self
    }

    /// [Those of a finding](Finding::details), as the clerk is shown them.
    pub fn details(&self, finding: &Finding) -> Vec<String> {
        let label = |word: &str| self.labels.get(word).map_or(word, String::as_str).to_owned();
        finding.details().iter().map(|it| Vec::from_iter(it.split(' ').map(label)).join(" ")).collect()
    }

    /// Adds a doubt about the rows whose addresses are among `contracts`, in a firm that can hire contract wallets.
    pub fn doubt_contracts<T>(&mut self, rows: &[Row<T>], contracts: &[Address]) {
        if matches!(self.summary, Summary::Hire { workers: 0, .. }) {
            return;
        }
        let remark = |row: &Row<T>| contracts.contains(&row.worker).then(|| "is a contract".into());
        self.add(about(&Vec::from_iter(rows), remark, |lines| Finding::MaybeNoWallet { lines }));
    }

    /// Adds a doubt about rows whose workers may have been paid by the firm that this one moved from.
    pub fn doubt_old_firm<T>(&mut self, rows: &[&Row<T>]) {
        let remark = |_: &Row<T>| Some("was paid by the old firm".into());
        self.add(about(rows, remark, |lines| Finding::MaybePaidByOldFirm { lines }));
    }

    /// Adds findings, if there are any.
    pub fn add(&mut self, findings: impl IntoIterator<Item = Finding>) {
        self.findings.extend(findings);
        self.findings.sort_by_key(|finding| std::cmp::Reverse(finding.severity()));
    }

    /// Whether salaries must be changed before its file is paid.
    pub fn has_due_raises(&self) -> bool {
        self.findings.iter().any(|it| matches!(it, Finding::RaisesDue { .. }))
    }

    /// How many it pays, and how much.
    pub fn cost(&self) -> Option<(usize, Cents)> {
        match self.summary {
            Summary::Pay { workers, total, .. } => Some((workers, total)),
            _ => None,
        }
    }

    /// The kinds of Check that it has, each once.
    pub fn checks(&self) -> BTreeSet<&'static str> {
        self.findings.iter().filter(|it| it.severity() == Severity::Doubt).map(Finding::kind).collect()
    }

    /// Follows from the gravest finding.
    pub fn verdict(&self) -> Verdict {
        match self.findings.iter().map(Finding::severity).max() {
            None | Some(Severity::Note) => Verdict::Clean,
            Some(Severity::Doubt) => Verdict::NeedsYes,
            Some(Severity::Refusal) => Verdict::Refused,
        }
    }
}

/// Whether an account with this code has no key. One that delegates, as EIP-7702 allows, still has its own.
pub fn is_contract(code: &[u8]) -> bool {
    !code.is_empty() && !code.starts_with(&[0xef, 0x01, 0x00])
}

fn has_no_key(account: &Address, contracts: &[Address]) -> bool {
    BURN_ADDRESSES.contains(account) || contracts.contains(account)
}

/// A finding about the rows for which `remark` has something to say, if there are any.
fn about<T>(
    rows: &[&Row<T>],
    remark: impl Fn(&Row<T>) -> Option<String>,
    finding: impl FnOnce(Vec<Line>) -> Finding,
) -> Option<Finding> {
    let line = |row: &&Row<T>| Some(Line { line: row.line, worker: row.worker, remark: remark(row)? });
    some(rows.iter().filter_map(line).collect(), finding)
}

fn some<T>(items: Vec<T>, finding: impl FnOnce(Vec<T>) -> Finding) -> Option<Finding> {
    (!items.is_empty()).then(|| finding(items))
}

fn nobody<T>(rows: &[&Row<T>], contracts: &[Address]) -> Option<Finding> {
    let remark = |row: &Row<T>| {
        let what = if contracts.contains(&row.worker) { "is a contract" } else { "belongs to nobody" };
        has_no_key(&row.worker, contracts).then(|| what.into())
    };
    about(rows, remark, |lines| Finding::Nobody { lines })
}

/// The columns that stop a file, even one of which nothing is left to do.
fn unread<T>(sheet: &Sheet<T>) -> Option<Finding> {
    let columns = Vec::from_iter(sheet.unread.iter().filter(|it| it.ignored_by.is_none()));
    let first = |Column { name, cells, .. }: &&Column| Problem {
        line: cells[0].0,
        reason: format!("the column {name:?} has {:?}", cells[0].1),
    };
    (!columns.is_empty()).then(|| Finding::UnreadColumns {
        columns: columns.iter().map(|it| it.name.clone()).collect(),
        lines: columns.iter().map(first).collect(),
    })
}

/// All else that the reader made nothing of.
fn passed_over<T>(Sheet { unread, skipped, margins, .. }: &Sheet<T>) -> Vec<Finding> {
    // Until a firm has paid, it is taken to pay by the month.
    let usual = margins.period.map_or(30, Period::days);
    let last = margins.period.map(|_| format!(", and the last had {usual} days")).unwrap_or_default();
    let claims = margins.claims.iter().filter(|(.., days)| !Period::are_alike(*days, usual));
    let mut doubts = margins.doubts.clone();
    doubts.extend(claims.map(|(line, place, _)| Problem {
        line: *line,
        reason: format!("{place} changes nothing: the whole salary is paid in each period{last}"),
    }));
    doubts.sort_by_key(|it| it.line);

    let ignored = Vec::from_iter(unread.iter().filter(|it| it.ignored_by.is_some()));
    let mut quotes = Vec::from_iter(
        margins.titles.iter().map(|(line, text)| Problem { line: *line, reason: format!("{text:?}") }),
    );
    for Column { name, cells, more, .. } in &ignored {
        let quote = |(line, text): &(u64, String)| Problem {
            line: *line,
            reason: format!("{text:?} under {name:?}"),
        };
        quotes.extend(cells.iter().map(quote));
        if let (Some(last), 1..) = (quotes.last_mut(), more) {
            last.reason += &format!(", and {more} more below it");
        }
    }
    let findings = [
        some(doubts, |lines| Finding::MaybeMisread { lines }),
        some(margins.outside.clone(), |lines| Finding::TextOutsideTable { lines }),
        some(ignored.iter().map(|it| it.name.clone()).collect(), |columns| Finding::IgnoredColumns {
            columns,
        }),
        some(margins.descriptive.clone(), |columns| Finding::UnusedColumns { columns }),
        some(skipped.clone(), |numbers| Finding::SkippedLines { numbers }),
        some(quotes, |lines| Finding::UnreadText { lines }),
    ];
    findings.into_iter().flatten().collect()
}

/// The middle one of the amounts that are not zero, or the lower of two.
fn median(amounts: impl Iterator<Item = Cents>) -> Cents {
    let mut amounts: Vec<_> = amounts.filter(|amount| amount.0 != 0).collect();
    amounts.sort_unstable();
    amounts.get(amounts.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Self::Pay { period, year, workers, .. } | Self::Unopened { period, year, workers, .. } = self {
            match period {
                Some(ChosenPeriod { dates: Some(dates), .. }) => write!(f, "Period    {dates}")?,
                Some(ChosenPeriod { name, .. }) => write!(f, "Period    {name}")?,
                None => write!(f, "Period    unnamed")?,
            }
            if let Self::Pay { pay_date: Some(date), .. } = self {
                write!(f, "\nPay date  {date}")?;
            }
            writeln!(f, ", in tax year {year}\nTo pay    {workers} of the file's workers")?;
        }
        match *self {
            Self::Unopened { bonuses, .. } => write!(f, "Gross     their salaries, and {bonuses} of bonuses"),
            Self::Pay { salaries, bonuses, total, treasury, .. } => {
                match salaries {
                    // Itemised and off-cycle pay include none.
                    Cents(0) => writeln!(f, "Total     {total}")?,
                    _ => writeln!(f, "Gross     {total}: {salaries} of salary and {bonuses} of bonuses")?,
                }
                let left = Micros(treasury.0 - Micros::from(total).0);
                write!(f, "Treasury  {treasury} is free before, and {left} after")
            }
            Self::Raises { workers, before, after } => write!(
                f,
                "To change {workers} workers\nSalaries  {before} before, {after} after, for each period"
            ),
            Self::Roster { hires, changes, leavers, before, after, .. } => write!(
                f,
                "Staff     {hires} to hire, {changes} to change, {leavers} to dismiss\nSalaries  {before} before, {after} \
                 after, for each period"
            ),
            Self::Dismiss { workers, staff } => {
                write!(f, "To leave  the file names {workers} workers, and the firm has {staff}")
            }
            Self::Hire { workers, salaries, limits } => write!(
                f,
                "To hire   {workers} of the file's workers\nSalaries  {salaries} for each period\nLimits    {limits}"
            ),
        }
    }
}

impl fmt::Display for Review {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.summary.fmt(f)?;
        for finding in &self.findings {
            let label = match finding.severity() {
                Severity::Note => "Note",
                Severity::Doubt => "Check",
                Severity::Refusal => "Wrong",
            };
            write!(f, "\n{label:<10}{finding}")?;
            self.details(finding).iter().try_for_each(|detail| write!(f, "\n            {detail}"))?;
        }
        Ok(())
    }
}

#[derive(Serialize, TS)]
#[ts(rename = "Finding")]
struct Worded<'a> {
    severity: Severity,
    message: String,
    details: Vec<String>,
    #[serde(flatten)]
    #[ts(skip)]
    finding: &'a Finding,
}

#[derive(Serialize, TS)]
struct Whole<'a> {
    verdict: Verdict,
    summary: &'a Summary,
    findings: Vec<Worded<'a>>,
}

/// With the verdict and each finding's words, so that no reader has to know the rules.
impl Serialize for Review {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let findings = self.findings.iter().map(|finding| Worded {
            severity: finding.severity(),
            message: finding.to_string(),
            details: self.details(finding),
            finding,
        });
        Whole { verdict: self.verdict(), summary: &self.summary, findings: findings.collect() }
            .serialize(serializer)
    }
}
