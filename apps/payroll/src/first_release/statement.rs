//! What readers are shown, as text or as JSON.
//!
//! Nothing is rounded. A worker sees one payslip and the employer only totals, so no rule of rounding could
//! make both add up. The pages show the same digits, and `vectors/payroll.json` holds both to that.

use std::fmt;

use alloy_primitives::Address;
use jiff::Timestamp;
use serde::{Serialize, Serializer};

use crate::{Micros, Rate};

const LABELS: [&str; 6] = ["Gross", "Federal tax", "State tax", "Social security", "Retirement", "Net"];

/// How one payment, or a sum of payments, divides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "its fields are named as they are printed")]
pub struct Split {
    pub gross: Micros,
    pub federal: Micros,
    pub state: Micros,
    pub social: Micros,
    pub retirement: Micros,
    pub net: Micros,
}

impl Split {
    pub(crate) fn new(values: [i128; 6]) -> Self {
        let [gross, federal, state, social, retirement, net] = values.map(Micros);
        Self { gross, federal, state, social, retirement, net }
    }

    /// The advances that were repaid: what is missing from the net after the withholdings.
    pub fn repaid(&self) -> Micros {
        Micros(self.gross.0 - self.column()[1..].iter().map(|part| part.0).sum::<i128>())
    }

    fn column(&self) -> [Micros; 6] {
        [self.gross, self.federal, self.state, self.social, self.retirement, self.net]
    }

    fn lines(&self) -> [(&'static str, Micros); 7] {
        [
            ("gross", self.gross),
            ("federal", self.federal),
            ("state", self.state),
            ("social", self.social),
            ("retirement", self.retirement),
            ("repaid", self.repaid()),
            ("net", self.net),
        ]
    }

    /// A run's totals do not say what was repaid, and a zero would claim that nothing was.
    fn serialize_as_total<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.lines().into_iter().filter(|(name, _)| *name != "repaid"))
    }
}

/// With the advances repaid, or the lines would not add up to the net.
impl Serialize for Split {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.lines())
    }
}

/// One payment, as its worker sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "its fields are named as they are printed")]
pub struct Payslip {
    pub run: u32,
    pub amounts: Split,
    pub year_to_date: Split,
    pub bonus_to_date: Micros,
    /// All net pay and advances up to and including this payment, and instalments that a dismissal handed back.
    pub balance: Micros,
}

/// A run's sums, as the employer or an auditor sees them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "its fields are named as they are printed")]
pub struct Totals {
    pub run: u32,
    pub workers_paid: u32,
    /// Those of the run's file whom these totals do not cover.
    pub workers_unpaid: u32,
    /// Those of them who were paid after an auditor's copy was made.
    pub workers_paid_since: u32,
    /// Its net includes what was handed out early, as advances.
    #[serde(serialize_with = "Split::serialize_as_total")]
    pub amounts: Split,
    /// After the run's latest batch.
    pub treasury: Micros,
    /// With later deposits and payments. Only the employer may read it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub treasury_now: Option<Micros>,
}

/// One worker's year, as a tax authority sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "its fields are named as they are printed")]
pub struct Taxes {
    pub worker: Address,
    pub year: u16,
    /// When the employer granted these figures. They do not follow later pay.
    pub as_of: Timestamp,
    /// The first run that changed the worker's year after that, if any did.
    pub outdated_by_run: Option<u32>,
    /// It includes pay that is not paid for good. A firm of the first release has none.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_due: bool,
    pub gross: Micros,
    pub federal: Micros,
    pub state: Micros,
    pub social: Micros,
}

/// What is public about a firm, in the final state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "its fields are named as they are printed")]
pub struct Summary {
    pub payroll: Address,
    pub employer: Address,
    pub year: u16,
    pub federal: Rate,
    pub state: Rate,
    pub social: Rate,
    pub retirement: Rate,
    pub latest_run: u32,
    pub paid_in_latest_run: u32,
    pub unpaid_in_latest_run: u32,
    pub is_latest_run_abandoned: bool,
    /// The latest run in the newest block, if that differs. A reorganization may yet undo it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub not_final: Option<LatestRun>,
}

/// How far a firm's latest run has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "its fields are named as they are printed")]
pub struct LatestRun {
    pub latest_run: u32,
    pub paid_in_latest_run: u32,
    pub unpaid_in_latest_run: u32,
    pub is_latest_run_abandoned: bool,
}

/// The mark on sums that include held or unfunded pay.
pub const DUE: &str = "DUE: some of these payments are not paid yet, and may still be reversed.";

/// One line of a statement's table.
pub fn write_row(
    f: &mut fmt::Formatter<'_>,
    label: &str,
    cells: impl IntoIterator<Item: fmt::Display>,
) -> fmt::Result {
    write!(f, "{label:<18}")?;
    cells.into_iter().try_for_each(|cell| write!(f, "{cell:>22}"))?;
    writeln!(f)
}

fn write_splits(f: &mut fmt::Formatter<'_>, splits: &[Split]) -> fmt::Result {
    for (row, label) in LABELS.into_iter().enumerate() {
        if row == LABELS.len() - 1 && splits.iter().any(|split| split.repaid().0 != 0) {
            write_row(f, "Advances repaid", splits.iter().map(Split::repaid))?;
        }
        write_row(f, label, splits.iter().map(|split| split.column()[row]))?;
    }
    Ok(())
}

/// Unexplained, `$957.055` looks like a mistake, or like thousands.
fn note_fractions(f: &mut fmt::Formatter<'_>, splits: &[Split]) -> fmt::Result {
    if splits.iter().flat_map(|split| split.column()).all(Micros::is_whole_cents) {
        return Ok(());
    }
    writeln!(f, "Amounts are exact: fractions of a cent are not rounded.")
}

impl fmt::Display for Payslip {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_row(f, "Payslip", [format!("Run {}", self.run), "Year to date".into()])?;
        write_splits(f, &[self.amounts, self.year_to_date])?;
        write_row(f, "Bonuses", [String::new(), self.bonus_to_date.to_string()])?;
        write_row(f, "Received, all time", [String::new(), self.balance.to_string()])?;
        note_fractions(f, &[self.amounts, self.year_to_date])
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_row(f, "Totals", [format!("Run {}", self.run)])?;
        write_row(f, "Workers paid", [self.workers_paid])?;
        if self.workers_unpaid != 0 {
            write_row(f, "Workers NOT paid", [self.workers_unpaid])?;
        }
        write_splits(f, &[self.amounts])?;
        write_row(f, "Treasury after it", [self.treasury])?;
        self.treasury_now.map_or(Ok(()), |now| write_row(f, "Treasury now", [now]))?;
        if self.workers_paid_since != 0 {
            writeln!(
                f,
                "OUT OF DATE: the run has paid {} more since this copy was granted. Ask the employer for a new grant.",
                self.workers_paid_since
            )?;
        }
        writeln!(f, "The net includes any part of this pay that was handed out early, as an advance.")?;
        note_fractions(f, &[self.amounts])
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { payroll, employer, year, federal, state, social, retirement, .. } = self;
        writeln!(f, "Payroll     {payroll}\nEmployer    {employer}\nYear        {year}")?;
        writeln!(
            f,
            "Withholds   federal {federal}%, state {state}%, social {social}%, retirement {retirement}%"
        )?;
        let Self { latest_run, paid_in_latest_run, unpaid_in_latest_run, is_latest_run_abandoned, .. } =
            *self;
        let run = LatestRun { latest_run, paid_in_latest_run, unpaid_in_latest_run, is_latest_run_abandoned };
        writeln!(f, "Latest run  {run}")?;
        self.not_final.map_or(Ok(()), |run| writeln!(f, "Not final   {run}. The ledger may yet drop this."))
    }
}

impl fmt::Display for LatestRun {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (run, paid) = (self.latest_run, self.paid_in_latest_run);
        match self.unpaid_in_latest_run {
            _ if paid == 0 => write!(f, "none yet"),
            0 => write!(f, "{run}, with {paid} paid"),
            unpaid => {
                let state = if self.is_latest_run_abandoned { "abandoned" } else { "UNFINISHED" };
                write!(f, "{run}, {state}, with {paid} paid and {unpaid} not")
            }
        }
    }
}

impl fmt::Display for Taxes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} in {}, as of {}", self.worker, self.year, self.as_of.strftime("%F %R UTC"))?;
        if let Some(run) = self.outdated_by_run {
            writeln!(
                f,
                "OUT OF DATE: the year's pay has changed from run {run} on. Ask the employer for a new grant."
            )?;
        }
        if self.is_due {
            writeln!(f, "{DUE}")?;
        }
        let amounts = [self.gross, self.federal, self.state, self.social];
        LABELS.into_iter().zip(amounts).try_for_each(|(label, amount)| write_row(f, label, [amount]))
    }
}
