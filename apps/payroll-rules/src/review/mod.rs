//! What a file will do, and what is or may be wrong with that, before anything is sent.

mod days;
mod finding;
mod hire;
mod names;
mod pay;
mod staff;

use std::fmt;

use alloy_primitives::{Address, address};
use serde::{Serialize, Serializer};
use ts_rs::TS;

pub use self::{
    finding::{Finding, Line, Severity},
    hire::{HireFacts, review_hire},
    names::Names,
    pay::{Employee, PayFacts, review_pay, review_unopened},
    staff::{is_unusual_raise, review_dismissals, review_terms},
};
use crate::{
    Cents, ChosenPeriod, Micros,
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
        year: u16,
        workers: usize,
        salaries: Cents,
        bonuses: Cents,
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
        Self { summary, findings }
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

    /// Adds a finding, if there is one.
    pub fn add(&mut self, finding: Option<Finding>) {
        self.findings.extend(finding);
        self.findings.sort_by_key(|finding| std::cmp::Reverse(finding.severity()));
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
    of_lines(rows.iter().filter_map(line).collect(), finding)
}

fn of_lines(lines: Vec<Line>, finding: impl FnOnce(Vec<Line>) -> Finding) -> Option<Finding> {
    (!lines.is_empty()).then(|| finding(lines))
}

fn nobody<T>(rows: &[&Row<T>], contracts: &[Address]) -> Option<Finding> {
    let remark = |row: &Row<T>| {
        let what = if contracts.contains(&row.worker) { "is a contract" } else { "belongs to nobody" };
        has_no_key(&row.worker, contracts).then(|| what.into())
    };
    about(rows, remark, |lines| Finding::Nobody { lines })
}

fn unused<'a>(columns: impl Iterator<Item = &'a Column>) -> Vec<Finding> {
    let (mut findings, mut names) = (Vec::new(), Vec::new());
    for Column { name, numbers, .. } in columns {
        match numbers.first().cloned() {
            Some((line, cell)) => {
                findings.push(Finding::UnusedNumbers {
                    column: name.clone(),
                    count: numbers.len(),
                    line,
                    cell,
                });
            }
            None => names.push(name.clone()),
        }
    }
    findings.extend((!names.is_empty()).then_some(Finding::UnusedColumns { columns: names }));
    findings
}

/// What the reader made nothing of, beside whole columns. `lines` are the doubts that only a review could raise.
fn passed_over<T>(
    Sheet { skipped, doubts, unread, timing, .. }: &Sheet<T>,
    mut lines: Vec<Problem>,
) -> impl Iterator<Item = Finding> {
    lines.extend(doubts.iter().cloned().chain(timing.doubts()));
    lines.sort_by_key(|it| it.line);
    let doubts = (!lines.is_empty()).then_some(Finding::MaybeMisread { lines });
    doubts
        .into_iter()
        .chain((!skipped.is_empty()).then(|| Finding::SkippedLines { numbers: skipped.clone() }))
        .chain((!unread.is_empty()).then(|| Finding::UnreadText { lines: unread.clone() }))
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
            finding.details().iter().try_for_each(|detail| write!(f, "\n            {detail}"))?;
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
            details: finding.details(),
            finding,
        });
        Whole { verdict: self.verdict(), summary: &self.summary, findings: findings.collect() }
            .serialize(serializer)
    }
}
