//! The words for each finding.

use std::fmt;

use super::{Finding, days::MAX_ARREARS_DAYS};
use crate::{Micros, PeriodName};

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
            Self::PayDateOutsideYear { date, year } => write!(
                f,
                "Pay that is paid on {date} counts in {}, and the firm is in tax year {year}. Correct the date{}.",
                date.year(),
                if i32::from(date.year()) > (*year).into() {
                    ", or start the new tax year first"
                } else {
                    ""
                }
            ),
            Self::UnusualPayDate { date, period } => {
                write!(
                    f,
                    "The pay date {date} is not within {MAX_ARREARS_DAYS} days after {period}, or among those days."
                )
            }
            Self::OtherPayDate { date, .. } => {
                write!(f, "The file has another pay date than the run's, {date}.")
            }
            Self::ChangedSince { period, workers: 0, .. } => {
                write!(f, "Everyone gets the same as for {period}.")
            }
            Self::ChangedSince { period, before, after, workers, lines } => write!(
                f,
                "This pays {after}, against {before} for {period}. It differs for {workers} of the workers{}.",
                if lines.len() < *workers { ", and most for these" } else { "" }
            ),
            Self::OtherSpelling { used } => write!(
                f,
                "The firm has used the reference {used:?}, and the ledger takes this one for the same. To repeat that \
                 pay, spell it so. For new pay, give another reference."
            ),
            Self::UnknownSpelling { .. } => write!(
                f,
                "An earlier release used this reference, or one that differs only in capitals or leading zeros. If you \
                 mean that pay, these workers have had it, so remove their lines. For new pay, give another reference."
            ),
            Self::MaybePaidAtOtherAddress { .. } => write!(
                f,
                "These may be people who have had this pay at another address. If they are, remove their lines."
            ),
            Self::PaidAtOtherAddress { .. } => write!(
                f,
                "These workers have had this pay at an earlier address. Nobody is paid twice for a day, so remove their lines."
            ),
            Self::WrongNumber { .. } => write!(
                f,
                "These staff numbers are not those of their addresses. Correct the number or the address."
            ),
            Self::NewAddress { .. } => write!(
                f,
                "All later pay of these staff numbers goes to a new address. Ask each worker yourself: that is how pay \
                 is stolen."
            ),
            Self::GetLinks { workers } => {
                write!(
                    f,
                    "No address: {workers} of the new workers. Each gets a link, with which it claims its pay."
                )
            }
            Self::OtherNumber { .. } => write!(f, "These staff numbers change."),
            Self::NewNumber { .. } => write!(f, "These workers get a staff number."),
            Self::RaisesDue { .. } => {
                write!(f, "These salaries change first, and the figures above have the new ones.")
            }
            Self::RaiseWithinPeriod { .. } => write!(
                f,
                "These workers get their old salary for the whole period, and the new one from the next. Add what they \
                 are owed to their bonus."
            ),
            Self::EarlierSalary { .. } => write!(
                f,
                "These workers get the salary that they had when this period began, and not their present one."
            ),
            Self::RaiseLost { .. } => write!(
                f,
                "These raises would never be paid, since only one can wait. Give a later one once the first is paid."
            ),
            Self::Backdated { .. } => {
                write!(f, "These salaries change now, and nothing is made up for the days that were paid.")
            }
            Self::LeavesLater { .. } => write!(
                f,
                "These workers stay until they are paid up to their last day. Give the roster again after that."
            ),
            Self::NotInRoster { workers } => {
                write!(f, "Not in the file, and left as they are: {} of the staff.", workers.len())
            }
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
