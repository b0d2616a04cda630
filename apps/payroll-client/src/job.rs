//! What an employer can ask for.

use std::{collections::BTreeMap, fmt};

use alloy_primitives::{Address, Bytes};
use jiff::{ToSpan, civil::Date};
use serde::{Deserialize, Serialize};
use ts_rs::TS;
use veilpay_payroll_rules::{
    AMOUNT_LIMBS, AmountError, Cents, Hex, Micros, Period, PeriodName, Roster,
    sheet::{Amounts, Items, NewLink, NewTerms, Newcomer, Pay, Row},
};

use crate::{Backing, Error, Waiting, abi};

const DAY_ZERO: Date = jiff::civil::date(1970, 1, 1);
/// An itemised bonus is sent raised by this, since an input cannot be negative.
const BONUS_OFFSET: i64 = 1 << 31;

/// One thing to approve, however many transactions it takes. Whatever part of it is done already is left out.
///
/// Anyone may send its steps in any order. So a job does one kind of thing, and each step is about other workers or runs.
#[derive(Clone, Debug, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Job {
    /// Gives the firm the name that later hires see.
    Name(String),
    /// Adds to the treasury of a firm without a token, once for each reference.
    Deposit {
        /// The amount.
        cents: Cents,
        /// May be empty for the first deposit of an amount.
        reference: String,
        /// It replaces the treasury instead.
        is_whole: bool,
    },
    /// Books what the firm that this one moves from held or lacked, once.
    Carry {
        /// It replaces the treasury. A move that is finished has none.
        treasury: Option<Cents>,
        /// It is deducted.
        deficit: Cents,
    },
    /// Takes money from a backed firm's treasury. The next funding pays it out.
    Withdraw(Withdrawal),
    /// Has a firm that only keeps books pay in a token from now on. Its treasury starts at zero.
    AdoptToken(Backing),
    /// Hires those who do not work here. The others must have the terms of their rows, and get its name if they have none.
    Hire {
        /// The file.
        rows: Vec<Row<Newcomer>>,
        /// Dismissed workers may be among them.
        takes_back: bool,
    },
    /// Changes salaries, limits, names and staff numbers.
    SetTerms(Vec<Row<NewTerms>>),
    /// Ends pay and credit.
    Dismiss(#[ts(as = "Vec<Hex>")] Vec<Address>),
    /// Does those three under one approval.
    Roster(Roster),
    /// Replaces the links of workers who have not claimed theirs.
    NewLinks(Vec<Row<NewLink>>),
    /// Pays those who have no pay for the period.
    Pay(Payday),
    /// Takes back a payment that is still due.
    Reverse {
        /// Who got it.
        #[ts(as = "Hex")]
        worker: Address,
        /// The very one. Its period may have been paid anew since somebody looked.
        payment: PaymentId,
        /// What the worker is told.
        note: String,
    },
    /// Lets an auditor read the books of these runs, as they now stand.
    GrantAuditor {
        /// Who may read.
        #[ts(as = "Hex")]
        auditor: Address,
        /// Their numbers.
        runs: Vec<u32>,
    },
    /// Approves the same for a run from before the firm moved. It is granted in the old firm, once this job is final.
    GrantEarlierRun {
        /// Who may read.
        #[ts(as = "Hex")]
        auditor: Address,
        /// Its number there.
        run: u32,
    },
    /// Lets a tax authority read these workers' gross pay and taxes for a year, as they now stand.
    GrantTaxes {
        /// Who may read.
        #[ts(as = "Hex")]
        authority: Address,
        /// The tax year.
        year: u16,
        /// Each must have been paid in it. What a predecessor paid is granted there, once this job is final.
        #[ts(as = "Vec<Hex>")]
        workers: Vec<Address>,
    },
    /// Changes the firm's keys.
    Officers {
        /// Approves every job.
        #[ts(as = "Hex")]
        employer: Address,
        /// Must approve it too.
        #[ts(as = "Option<Hex>")]
        approver: Option<Address>,
        /// Is granted all of the firm's figures from now on.
        #[ts(as = "Hex")]
        reader: Address,
        /// Signatures of [`consent`](crate::Employer::consent), from those two whose keys the host lacks.
        #[ts(as = "BTreeMap<Hex, Hex>")]
        consents: BTreeMap<Address, Bytes>,
    },
    /// Any other call of the firm.
    Call(#[ts(as = "Hex")] Bytes),
}

/// It happens once for each reference.
#[derive(Clone, Debug, Serialize, Deserialize, TS)]
#[allow(missing_docs)]
pub struct Withdrawal {
    pub amount: Micros,
    #[ts(as = "Hex")]
    pub to: Address,
    pub reference: String,
    /// The one that waits, and that this calls off.
    pub replaces: Option<Waiting>,
}

/// One of a worker's payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct PaymentId {
    /// The contract's number for its run.
    pub run: u32,
    /// Its place among the worker's payments in that run's year.
    pub index: u16,
}

/// A pay file, and what it is for.
#[derive(Clone, Debug, Serialize, Deserialize, TS)]
pub struct Payday {
    /// The only name that a payday has.
    pub period: PayPeriod,
    /// The day on which it counts as paid. It must lie in the firm's tax year, whichever days the period has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[ts(as = "Option<String>", optional)]
    pub pay_date: Option<Date>,
    /// The employer's own number for it.
    pub label: u32,
    /// Its payments stay due until an officer releases them.
    pub is_held: bool,
    /// The file.
    pub rows: Vec<Row<Pay>>,
}

/// What a payment is for. It is public.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct PayPeriod {
    /// Ordinary pay happens once for each worker and day.
    pub dates: Period,
    /// Pay with a reference happens once for that instead, and includes no salary.
    pub off_cycle: Option<PeriodName>,
}

pub(crate) const ITEMISED_INPUTS: usize = 9;

/// A payment, as the contract takes it.
pub(crate) trait Inputs {
    fn is_itemised(&self) -> bool;

    /// Each with its width, in the contract's order.
    fn inputs(&self) -> Result<Vec<(u64, u8)>, AmountError>;

    fn from_inputs(values: &[i128]) -> Self;
}

impl Inputs for Amounts {
    fn is_itemised(&self) -> bool {
        matches!(self, Self::Items(_))
    }

    fn inputs(&self) -> Result<Vec<(u64, u8)>, AmountError> {
        let cents = match *self {
            Self::Bonus(bonus) => vec![bonus],
            Self::Items(it) => {
                let bonus = Cents((i64::from(it.bonus_cents) + BONUS_OFFSET) as u64);
                let extras = [it.garnishment, it.deductions, it.reimbursement, bonus];
                [&[it.net, it.federal, it.state, it.social, it.retirement][..], &extras].concat()
            }
        };
        cents.into_iter().map(amount).collect()
    }

    fn from_inputs(values: &[i128]) -> Self {
        let Ok(values) = <[_; ITEMISED_INPUTS]>::try_from(values) else {
            return Self::Bonus(Cents(values[0] as u64));
        };
        let [net, federal, state, social, retirement, garnishment, deductions, reimbursement, bonus] =
            values.map(|cents| Cents(cents as u64));
        let bonus_cents = (bonus.0 as i64 - BONUS_OFFSET) as i32;
        Self::Items(Items {
            net,
            federal,
            state,
            social,
            retirement,
            garnishment,
            deductions,
            reimbursement,
            bonus_cents,
        })
    }
}

/// An amount of one worker, with its width.
pub(crate) fn amount(cents: Cents) -> Result<(u64, u8), AmountError> {
    Ok((cents.within(AMOUNT_LIMBS)?.0, AMOUNT_LIMBS))
}

impl Payday {
    /// Its pay date as the contract takes it.
    pub(crate) fn pay_day(&self) -> Result<u16, Error> {
        match self.pay_date.map(PayPeriod::day).transpose()? {
            Some(0) => Err(Error::PeriodOutOfRange),
            day => Ok(day.unwrap_or(0)),
        }
    }
}

impl abi::Run {
    /// `None` if the employer gave none.
    pub fn pay_date(&self) -> Option<Date> {
        (self.payDate != 0).then(|| PayPeriod::date(self.payDate))
    }
}

impl fmt::Display for PayPeriod {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.dates.fmt(f)?;
        self.off_cycle.map_or(Ok(()), |name| write!(f, ", off-cycle \"{name}\""))
    }
}

impl PayPeriod {
    /// Whether the contract takes the two for one. A reference stands for its payments whatever their days.
    pub fn is_same(&self, other: &Self) -> bool {
        self.off_cycle == other.off_cycle && (self.off_cycle.is_some() || self.dates == other.dates)
    }

    /// A day as the contract counts it.
    pub fn day(date: Date) -> Result<u16, Error> {
        u16::try_from((date - DAY_ZERO).get_days())
            .ok()
            .filter(|&day| day != u16::MAX)
            .ok_or(Error::PeriodOutOfRange)
    }

    pub(crate) fn date(day: u16) -> Date {
        DAY_ZERO + i32::from(day).days()
    }

    pub(crate) fn encode(&self) -> Result<abi::Period, Error> {
        let (first, last) = (Self::day(self.dates.first)?, Self::day(self.dates.last)?);
        Ok(abi::Period { first, last, offCycle: self.off_cycle.map(|name| name.0).unwrap_or_default() })
    }

    /// What a run is for.
    pub fn of(run: &abi::Run) -> Self {
        let [first, last] = [run.first, run.last].map(Self::date);
        Self {
            dates: Period { first, last },
            off_cycle: (!run.offCycle.is_zero()).then_some(PeriodName(run.offCycle)),
        }
    }
}
