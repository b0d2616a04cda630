//! What a review can find, how grave each thing is, and the words for it.

use std::fmt;

use alloy_primitives::Address;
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
    /// Its number in the file, from 1.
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
    /// The reference differs only in capitals or in a leading zero from one that the firm has `used`.
    OtherSpelling { used: String },
    /// Workers who may have had this pay at another address.
    MaybePaidAtOtherAddress { lines: Vec<Line> },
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
            | Self::MaybeMisread { .. }
            | Self::OtherPeriodInTitle { .. }
            | Self::UnusualAmount { .. } => Severity::Doubt,
            Self::ZeroSalary { .. }
            | Self::NewSalary { .. }
            | Self::UnusedColumns { .. }
            | Self::NewLimit { .. }
            | Self::NewName { .. }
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
            | Self::PaydayInLaterYear { lines, .. }
            | Self::MaybePaidAtOtherAddress { lines }
            | Self::ZeroSalary { lines } => lines
                .iter()
                .map(|Line { line, worker, remark }| format!("line {line}: {worker} {remark}"))
                .collect(),
            Self::MaybeMisread { lines }
            | Self::OtherPeriodInTitle { lines }
            | Self::UnreadColumns { lines, .. }
            | Self::TextOutsideTable { lines }
            | Self::UnreadText { lines } => {
                lines.iter().map(|Problem { line, reason }| format!("line {line}: {reason}")).collect()
            }
            Self::StaffLeftOut { workers } | Self::UnpaidBefore { workers, .. } => {
                workers.iter().map(Address::to_string).collect()
            }
            Self::YearNotStarted { .. }
            | Self::DaysSkipped { .. }
            | Self::NotOpened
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

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let period_of = |run: &u32, name: &Option<PeriodName>| match name {
            Some(name) => format!("The period \"{name}\", which run {run} began,"),
            None => format!("The period that run {run} began"),
        };
        match self {
            Self::Nobody { .. } => {
                write!(
                    f,
                    "Nobody could ever open a payslip for these addresses. Correct or remove their lines."
                )
            }
            Self::NotEmployed { .. } => {
                write!(f, "Only staff can be paid. These were mistyped, dismissed or never hired.")
            }
            Self::PaidForTheseDays { run, name, .. } => write!(
                f,
                "{} has paid these workers a salary for some of the same days. Nobody is paid twice for a day, so \
                 correct the period or remove their lines.",
                period_of(run, name)
            ),
            Self::YearNotStarted { period, year } => write!(
                f,
                "The firm is still in tax year {year}, where pay for {period} does not belong. Correct the period, \
                 or start the new tax year first."
            ),
            Self::TreasuryShort { total, treasury } => write!(
                f,
                "This pays {total}, and the treasury holds {treasury} that is free. Correct the file, or first deposit the \
                 missing {}.",
                Micros(Micros::from(*total).0 - treasury.0)
            ),
            Self::OtherSalary { .. } => {
                write!(f, "A pay file changes no salary. Change these salaries first, or correct the file.")
            }
            Self::PayInUnusedColumns { .. } => write!(
                f,
                "These workers would get $0.00, since only the salary and the bonus are paid. Put what they have \
                 earned in the column \"bonus\", or remove their lines."
            ),
            Self::MaybePaidForTheseDays { run, name, .. } => write!(
                f,
                "{} has paid these workers, and the ledger does not show for which days. If those were the same \
                 days, this pays them a second salary.",
                period_of(run, name)
            ),
            Self::MaybePaidByOldFirm { .. } => write!(
                f,
                "Another program has used the old firm since the move. If it paid these workers for the same days, this \
                 pays them twice. Every run asks, until `veilpay payroll correct-move --paid-until DATE` gives the last \
                 day that was paid there."
            ),
            Self::OtherTaxYear { period, year } => {
                write!(f, "Pay for {period} will be booked in tax year {year}, for good.")
            }
            Self::UnusualLength { period, previous } => write!(
                f,
                "This pays for {} days. The period before, {previous}, had {}. Regular pay is a whole salary either way.",
                period.days(),
                previous.days()
            ),
            Self::UnreadColumns { .. } => write!(
                f,
                "These columns are not read, and may change what is owed. Say which field each holds, or to ignore it."
            ),
            Self::TextOutsideTable { .. } => {
                write!(f, "This text outside the table is not read, and changes nothing.")
            }
            Self::PaydayInLaterYear { year, .. } => write!(
                f,
                "Wages count in the year in which they are paid, and the firm is still in tax year {year}. Start the \
                 new tax year first, or correct the date."
            ),
            Self::OtherSpelling { used } => write!(
                f,
                "The firm has used the reference {used:?}, and the ledger takes this one for the same. To repeat that \
                 pay, spell it so. For new pay, give another reference."
            ),
            Self::MaybePaidAtOtherAddress { .. } => write!(
                f,
                "These may be people who have had this pay at another address. If they are, remove their lines."
            ),
            Self::IgnoredColumns { columns } => {
                write!(f, "Ignored, as a clerk has said: {}.", listed(columns))
            }
            Self::UnpaidBefore { period, workers } => {
                write!(f, "Still no pay for {period}: {} of the staff.", workers.len())
            }
            Self::StaffLeftOut { workers } => write!(
                f,
                "Left out: {} of the staff, who are not in the file and have no pay for this period.",
                workers.len()
            ),
            Self::ZeroPay { .. } => {
                write!(f, "These workers get $0.00, and then count as paid for this period.")
            }
            Self::DaysSkipped { period, previous } => write!(
                f,
                "The period before ended on {}, and this one begins only on {}.",
                previous.last, period.first
            ),
            Self::OtherPeriod { .. } => write!(f, "The file names another period."),
            Self::OtherName { .. } => write!(
                f,
                "These lines have one worker's name and another's address, and all goes by the address. Were only \
                 some of the columns sorted?"
            ),
            Self::WrongName { .. } => write!(
                f,
                "These addresses belong to other workers than their lines name. Correct the address or the name."
            ),
            Self::NeverHired { .. } => {
                write!(f, "Only staff can be dismissed. These were mistyped, or belong to another firm.")
            }
            Self::PaidOtherSalary { .. } => write!(
                f,
                "These workers have had their pay for this period, with another salary. Reverse that payment first, or correct \
                 the file."
            ),
            Self::HiredUnderOtherName { .. } => {
                write!(f, "These addresses work here already, so nobody is hired for their lines.")
            }
            Self::Namesake { .. } => {
                write!(f, "The firm has these names already, at other addresses. Are these other people?")
            }
            Self::NearlyHired { .. } => write!(
                f,
                "The firm has hired these people before, and one address of each pair is mistyped. If that is the first, \
                 its worker can take it over with all its pay, so pay none of those days again."
            ),
            Self::SalariesSwapped { .. } => {
                write!(f, "These workers only trade their salaries. Were only some of the columns sorted?")
            }
            Self::UnusualCut { .. } => write!(f, "These salaries are cut to less than a fifth."),
            Self::Leavers { .. } => write!(f, "These workers will be dismissed."),
            Self::NewLimit { .. } => write!(f, "These credit limits change."),
            Self::NewName { .. } => write!(f, "These names change."),
            Self::NoChecksum { .. } => write!(
                f,
                "These addresses lack the mix of capitals that is a checksum, so a wrong character would not show. \
                 With more than two, the pay is lost. Copy each address from its wallet, with its capitals."
            ),
            Self::MaybeMisread { .. } => write!(f, "The file may not mean what was read of it."),
            Self::OtherPeriodInTitle { .. } => write!(f, "The file's title names another period."),
            Self::NewSalary { .. } => write!(f, "These salaries change."),
            Self::MadeUpAddress { .. } => write!(f, "These addresses look made up."),
            Self::MaybeNoWallet { .. } => {
                write!(f, "Nobody can open the payslips of a contract that is not a wallet.")
            }
            Self::NotOpened => {
                write!(f, "The salaries and the treasury could not be opened, so no amount was checked.")
            }
            Self::UnusualAmount { .. } => write!(f, "These amounts are unusually large."),
            Self::ZeroSalary { .. } => write!(f, "These workers will be paid only their bonuses."),
            Self::UnreadText { .. } => write!(f, "The file also says this, which changes nothing."),
            Self::SkippedLines { numbers } => {
                let numbers: Vec<_> = numbers.iter().map(u64::to_string).collect();
                write!(f, "Passed over as a title, a total or a leaver: line {}.", numbers.join(", line "))
            }
            Self::UnusedColumns { columns } => write!(f, "Columns that are not used: {}.", listed(columns)),
        }
    }
}

fn listed(columns: &[String]) -> String {
    Vec::from_iter(columns.iter().map(|name| format!("{name:?}"))).join(", ")
}
