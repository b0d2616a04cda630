//! What a review can find, and how grave each thing is.

use alloy_primitives::Address;
use jiff::civil::Date;
use serde::Serialize;
use strum::{IntoStaticStr, VariantNames};
use ts_rs::TS;

use crate::{Cents, Micros, Period, PeriodName, sheet::Problem};

/// How grave a finding is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Shown, and nothing is asked.
    Note,
    /// May be meant, so it needs a yes.
    Doubt,
    /// Surely wrong. No yes overrides it.
    Refusal,
}

/// A line of the file that a finding is about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Line {
    /// Its number in the file, from 1. Zero for a worker who has no line.
    pub line: u64,
    /// The worker's address.
    pub worker: Address,
    /// Completes a sentence that begins with the worker.
    pub remark: String,
}

/// One thing that a clerk should know of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, IntoStaticStr, VariantNames)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs, reason = "a finding is described as a whole")]
pub enum Finding {
    /// Addresses for which nobody has a key.
    Nobody { lines: Vec<Line> },
    /// Lines of people who do not work here.
    NotEmployed { lines: Vec<Line> },
    /// Workers whom the period that began with `run` paid for some of these days.
    PaidForTheseDays { run: u32, name: Option<PeriodName>, lines: Vec<Line> },
    /// The period lies after the firm's tax year.
    YearNotStarted { period: Period, year: u16 },
    /// The run costs more than the firm has. The treasury is only books, so a firm may mean to deposit afterwards.
    TreasuryShort { total: Cents, treasury: Micros },
    /// A pay file gives salaries that are not the ones that would be paid.
    OtherSalary { lines: Vec<Line> },
    /// Lines that would pay nothing, although they have amounts in ignored columns.
    PayInUnusedColumns { lines: Vec<Line> },
    /// Workers whom the period that began with `run` paid, for days that its name does not give.
    MaybePaidForTheseDays { run: u32, name: Option<PeriodName>, lines: Vec<Line> },
    /// Workers who were paid by the firm that this one moved from, which has been in use since.
    MaybePaidByOldFirm { lines: Vec<Line> },
    /// The period lies outside the tax year that it would be booked in, as late pay does.
    OtherTaxYear { period: Period, year: u16 },
    /// The period has far more or fewer days than the last one.
    UnusualLength { period: Period, previous: Period },
    /// Nobody was paid for the days between the last period and this one.
    DaysSkipped { period: Period, previous: Period },
    /// The file names another period than the one that is to be paid.
    OtherPeriod { lines: Vec<Line> },
    /// Lines that have the name of another worker than their address's.
    OtherName { lines: Vec<Line> },
    /// Addresses that no key is likely to have, such as `0x00…01`.
    MadeUpAddress { lines: Vec<Line> },
    /// Contracts, which can open a payslip only if they are wallets.
    MaybeNoWallet { lines: Vec<Line> },
    /// The salaries and the treasury could not be opened, so no amount was checked.
    NotOpened,
    /// Columns with content that was not read, and that nobody has said to ignore. Each has its first cell.
    UnreadColumns { columns: Vec<String>, lines: Vec<Problem> },
    /// Comments, text boxes, other sheets and closing remarks.
    TextOutsideTable { lines: Vec<Problem> },
    /// Lines whose pay date lies after the firm's tax year.
    PaydayInLaterYear { year: u16, lines: Vec<Line> },
    /// The run's pay date lies in another year than the firm's tax year.
    PayDateOutsideYear { date: Date, year: u16 },
    /// It lies before the period, or long after it.
    UnusualPayDate { date: Date, period: Period },
    /// Lines with another pay date than the run's.
    OtherPayDate { date: Date, lines: Vec<Line> },
    /// So many `workers` get other pay than for the last `period`. The lines are the largest changes.
    ChangedSince { period: Period, before: Micros, after: Micros, workers: usize, lines: Vec<Line> },
    /// The reference differs only in capitals or in a leading zero from one that the firm has `used`.
    OtherSpelling { used: String },
    /// Workers whom an earlier release paid under this reference, or under another spelling of it.
    UnknownSpelling { lines: Vec<Line> },
    /// Workers who may have had this pay at another address.
    MaybePaidAtOtherAddress { lines: Vec<Line> },
    /// Workers whose staff number has had this pay at another address.
    PaidAtOtherAddress { lines: Vec<Line> },
    /// Lines whose staff number is not their address's.
    WrongNumber { lines: Vec<Line> },
    /// Addresses that get the staff number of an earlier one.
    NewAddress { lines: Vec<Line> },
    /// So many new workers have no address.
    GetLinks { workers: usize },
    /// Workers whose staff number changes.
    OtherNumber { lines: Vec<Line> },
    /// Workers who get their first staff number.
    NewNumber { lines: Vec<Line> },
    /// Raises that this period is the first to pay.
    RaisesDue { lines: Vec<Line> },
    /// Raises from a day after the period's first.
    RaiseWithinPeriod { lines: Vec<Line> },
    /// Salaries that a raise has replaced since this period began.
    EarlierSalary { lines: Vec<Line> },
    /// Raises that wait, and that other terms would end.
    RaiseLost { lines: Vec<Line> },
    /// New salaries from a day that was paid already.
    Backdated { lines: Vec<Line> },
    /// Leavers who are not yet paid up to their last day.
    LeavesLater { lines: Vec<Line> },
    /// Staff whom a roster does not list.
    NotInRoster { workers: Vec<Address> },
    /// Staff who are not in the file, and have no pay for these days.
    StaffLeftOut { workers: Vec<Address> },
    /// Staff whom the period before has missed.
    UnpaidBefore { period: Period, workers: Vec<Address> },
    /// Payments of nothing.
    ZeroPay { lines: Vec<Line> },
    /// Amounts far above the worker's salary, or the others' in the file.
    UnusualAmount { lines: Vec<Line> },
    /// New workers who will be paid only their bonuses.
    ZeroSalary { lines: Vec<Line> },
    /// The salaries that a file changes.
    NewSalary { lines: Vec<Line> },
    /// Lines with a name that is not their address's, where a yes cannot settle that.
    WrongName { lines: Vec<Line> },
    /// Dismissals of people who never worked here.
    NeverHired { lines: Vec<Line> },
    /// A pay file gives other salaries than its workers have had for the period.
    PaidOtherSalary { lines: Vec<Line> },
    /// Lines of a hire file whose addresses work here under a similar name.
    HiredUnderOtherName { lines: Vec<Line> },
    /// New addresses with the name of somebody who was hired before.
    Namesake { lines: Vec<Line> },
    /// New addresses within two digits of one that was hired before.
    NearlyHired { lines: Vec<Line> },
    /// The new salaries are the old ones in another order.
    SalariesSwapped { lines: Vec<Line> },
    /// New salaries far below the present ones.
    UnusualCut { lines: Vec<Line> },
    /// Those who would be dismissed.
    Leavers { lines: Vec<Line> },
    /// The credit limits that a file changes.
    NewLimit { lines: Vec<Line> },
    /// The names that a file changes.
    NewName { lines: Vec<Line> },
    /// New addresses in which a wrong character would not show.
    NoChecksum { lines: Vec<Line> },
    /// Cells that speak against what was read, such as a title that names another currency.
    MaybeMisread { lines: Vec<Problem> },
    /// The titles name another period than the one that is to be paid.
    OtherPeriodInTitle { lines: Vec<Problem> },
    /// Columns that a clerk has said to ignore.
    IgnoredColumns { columns: Vec<String> },
    /// Columns that only describe the workers.
    UnusedColumns { columns: Vec<String> },
    /// Titles, and the cells of ignored columns, as they stand in the file.
    UnreadText { lines: Vec<Problem> },
    /// Titles, totals and the like.
    SkippedLines { numbers: Vec<u64> },
}

impl Finding {
    /// The names of all kinds.
    pub const KINDS: &[&str] = <Self as VariantNames>::VARIANTS;

    /// The name of its kind, as in JSON.
    pub fn kind(&self) -> &'static str {
        self.into()
    }

    /// How grave it is.
    pub fn severity(&self) -> Severity {
        match self {
            Self::Nobody { .. }
            | Self::NotEmployed { .. }
            | Self::PaidForTheseDays { .. }
            | Self::YearNotStarted { .. }
            | Self::OtherSalary { .. }
            | Self::WrongName { .. }
            | Self::NeverHired { .. }
            | Self::PaidOtherSalary { .. }
            | Self::UnreadColumns { .. }
            | Self::OtherSpelling { .. }
            | Self::UnknownSpelling { .. }
            | Self::PaidAtOtherAddress { .. }
            | Self::WrongNumber { .. }
            | Self::PayDateOutsideYear { .. }
            | Self::PaydayInLaterYear { .. }
            | Self::PayInUnusedColumns { .. } => Severity::Refusal,
            Self::TreasuryShort { .. }
            | Self::MaybePaidForTheseDays { .. }
            | Self::MaybePaidByOldFirm { .. }
            | Self::OtherTaxYear { .. }
            | Self::UnusualLength { .. }
            | Self::TextOutsideTable { .. }
            | Self::MaybePaidAtOtherAddress { .. }
            | Self::StaffLeftOut { .. }
            | Self::ZeroPay { .. }
            | Self::DaysSkipped { .. }
            | Self::OtherPeriod { .. }
            | Self::OtherName { .. }
            | Self::MadeUpAddress { .. }
            | Self::MaybeNoWallet { .. }
            | Self::NotOpened
            | Self::HiredUnderOtherName { .. }
            | Self::Namesake { .. }
            | Self::NearlyHired { .. }
            | Self::SalariesSwapped { .. }
            | Self::UnusualCut { .. }
            | Self::Leavers { .. }
            | Self::NoChecksum { .. }
            | Self::NewAddress { .. }
            | Self::OtherNumber { .. }
            | Self::RaiseWithinPeriod { .. }
            | Self::RaiseLost { .. }
            | Self::Backdated { .. }
            | Self::UnusualPayDate { .. }
            | Self::OtherPayDate { .. }
            | Self::MaybeMisread { .. }
            | Self::OtherPeriodInTitle { .. }
            | Self::UnusualAmount { .. } => Severity::Doubt,
            Self::ZeroSalary { .. }
            | Self::GetLinks { .. }
            | Self::NewSalary { .. }
            | Self::UnusedColumns { .. }
            | Self::NewLimit { .. }
            | Self::NewName { .. }
            | Self::NewNumber { .. }
            | Self::RaisesDue { .. }
            | Self::EarlierSalary { .. }
            | Self::ChangedSince { .. }
            | Self::LeavesLater { .. }
            | Self::NotInRoster { .. }
            | Self::IgnoredColumns { .. }
            | Self::UnreadText { .. }
            | Self::UnpaidBefore { .. }
            | Self::SkippedLines { .. } => Severity::Note,
        }
    }

    /// A line of text for everyone whom it is about, since each is somebody's money.
    pub fn details(&self) -> Vec<String> {
        match self {
            Self::Nobody { lines }
            | Self::NotEmployed { lines }
            | Self::PaidForTheseDays { lines, .. }
            | Self::OtherSalary { lines }
            | Self::PayInUnusedColumns { lines }
            | Self::MaybePaidForTheseDays { lines, .. }
            | Self::MaybePaidByOldFirm { lines }
            | Self::ZeroPay { lines }
            | Self::OtherPeriod { lines }
            | Self::OtherName { lines }
            | Self::NewSalary { lines }
            | Self::MadeUpAddress { lines }
            | Self::MaybeNoWallet { lines }
            | Self::UnusualAmount { lines }
            | Self::WrongName { lines }
            | Self::NeverHired { lines }
            | Self::PaidOtherSalary { lines }
            | Self::HiredUnderOtherName { lines }
            | Self::Namesake { lines }
            | Self::NearlyHired { lines }
            | Self::SalariesSwapped { lines }
            | Self::UnusualCut { lines }
            | Self::Leavers { lines }
            | Self::NewLimit { lines }
            | Self::NewName { lines }
            | Self::NoChecksum { lines }
            | Self::UnknownSpelling { lines }
            | Self::PaidAtOtherAddress { lines }
            | Self::WrongNumber { lines }
            | Self::NewAddress { lines }
            | Self::OtherNumber { lines }
            | Self::NewNumber { lines }
            | Self::RaisesDue { lines }
            | Self::OtherPayDate { lines, .. }
            | Self::ChangedSince { lines, .. }
            | Self::RaiseWithinPeriod { lines }
            | Self::EarlierSalary { lines }
            | Self::RaiseLost { lines }
            | Self::Backdated { lines }
            | Self::LeavesLater { lines }
            | Self::PaydayInLaterYear { lines, .. }
            | Self::MaybePaidAtOtherAddress { lines }
            | Self::ZeroSalary { lines } => lines
                .iter()
                .map(|Line { line, worker, remark }| match line {
                    0 => format!("{worker} {remark}"),
                    _ => format!("line {line}: {worker} {remark}"),
                })
                .collect(),
            Self::MaybeMisread { lines }
            | Self::OtherPeriodInTitle { lines }
            | Self::UnreadColumns { lines, .. }
            | Self::TextOutsideTable { lines }
            | Self::UnreadText { lines } => {
                lines.iter().map(|Problem { line, reason }| format!("line {line}: {reason}")).collect()
            }
            Self::StaffLeftOut { workers }
            | Self::NotInRoster { workers }
            | Self::UnpaidBefore { workers, .. } => workers.iter().map(Address::to_string).collect(),
            Self::YearNotStarted { .. }
            | Self::DaysSkipped { .. }
            | Self::NotOpened
            | Self::GetLinks { .. }
            | Self::PayDateOutsideYear { .. }
            | Self::UnusualPayDate { .. }
            | Self::OtherSpelling { .. }
            | Self::TreasuryShort { .. }
            | Self::OtherTaxYear { .. }
            | Self::UnusualLength { .. }
            | Self::IgnoredColumns { .. }
            | Self::UnusedColumns { .. }
            | Self::SkippedLines { .. } => Vec::new(),
        }
    }
}
