//! Opened figures, and where the contract's lists have each (`Types.sol`).

use std::ops::{Add, Sub};

use alloy_primitives::Address;
use jiff::civil::Date;
use serde::Serialize;
use ts_rs::TS;
use veilpay_payroll_rules::{Cents, Hex, Micros};

use crate::{Amounts, Names, PayPeriod, abi::Rates};

/// The split of one payment, or of a sum of payments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, TS)]
#[allow(missing_docs)]
pub struct Lines {
    pub gross: Micros,
    pub federal: Micros,
    pub state: Micros,
    pub social: Micros,
    pub retirement: Micros,
    pub garnishment: Micros,
    pub deductions: Micros,
    pub reimbursement: Micros,
    /// Advances that were repaid. It is zero in all that an employer or an outsider sees.
    pub repaid: Micros,
    pub net: Micros,
}

impl Add for Lines {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.plus(1, other)
    }
}

impl Sub for Lines {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.plus(-1, other)
    }
}

impl Lines {
    fn plus(self, sign: i128, other: Self) -> Self {
        let [gross, federal, state, social, retirement, garnishment, deductions, reimbursement, repaid, net] =
            std::array::from_fn(|i| Micros(self.named()[i].1.0 + sign * other.named()[i].1.0));
        Self {
            gross,
            federal,
            state,
            social,
            retirement,
            garnishment,
            deductions,
            reimbursement,
            repaid,
            net,
        }
    }

    /// Each with the name of its field, in the order of a payslip.
    pub fn named(&self) -> [(&'static str, Micros); 10] {
        [
            ("gross", self.gross),
            ("federal", self.federal),
            ("state", self.state),
            ("social", self.social),
            ("retirement", self.retirement),
            ("garnishment", self.garnishment),
            ("deductions", self.deductions),
            ("reimbursement", self.reimbursement),
            ("repaid", self.repaid),
            ("net", self.net),
        ]
    }

    /// From the six amounts, and the three extras or none.
    pub(crate) fn new(amounts: &[i128], extras: &[i128]) -> Self {
        let [gross, federal, state, social, retirement, net] = std::array::from_fn(|i| Micros(amounts[i]));
        let [garnishment, deductions, reimbursement] =
            std::array::from_fn(|i| Micros(extras.get(i).copied().unwrap_or(0)));
        let withheld = amounts[1..5].iter().sum::<i128>() + garnishment.0 + deductions.0;
        let repaid = Micros(gross.0 - withheld + reimbursement.0 - net.0);
        Self {
            gross,
            federal,
            state,
            social,
            retirement,
            garnishment,
            deductions,
            reimbursement,
            repaid,
            net,
        }
    }

    /// From the gross and the four withholdings, with the net that they leave before any repayment.
    pub(crate) fn before_repayment(amounts: &[i128], extras: &[i128]) -> Self {
        let lines = Self::new(&[amounts, &[0]].concat(), extras);
        Self { net: lines.repaid, repaid: Micros(0), ..lines }
    }

    /// What the contract makes of these inputs, before any repayment.
    pub(crate) fn of(amounts: &Amounts, salary: Cents, rates: &Rates) -> Self {
        let micros = |cents: Cents| Micros::from(cents).0;
        match *amounts {
            Amounts::Bonus(bonus) => {
                let factors = [10_000, rates.federal, rates.state, rates.social, rates.retirement];
                Self::before_repayment(
                    &factors.map(|it| i128::from((salary + bonus).0) * i128::from(it)),
                    &[],
                )
            }
            Amounts::Items(it) => Self::before_repayment(
                &[it.gross(), it.federal, it.state, it.social, it.retirement].map(micros),
                &[it.garnishment, it.deductions, it.reimbursement].map(micros),
            ),
        }
    }
}

/// One payment, or its reversal, as its worker sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, TS)]
pub struct Payslip {
    /// The firm's and the worker's.
    pub names: Names,
    /// What it was for.
    pub period: PayPeriod,
    /// The day on which it counts as paid, if the employer gave one.
    #[ts(as = "Option<String>")]
    pub pay_date: Option<Date>,
    /// The tax year.
    pub year: u16,
    /// The firm has not funded it yet, and may still reverse it.
    pub is_due: bool,
    /// These lines were taken back, and not paid.
    pub is_reversal: bool,
    /// The payment.
    pub lines: Lines,
    /// How much of the gross is a bonus.
    pub bonus: Micros,
    /// The year up to it, without what was reversed since. Ordinary pay counts in the order of its days.
    pub to_date: Lines,
    /// The year's bonuses up to it.
    pub bonus_to_date: Micros,
    /// All net pay up to it, without advances.
    pub balance: Micros,
    /// The year lacks pay from before the firm moved, which went to a former key or is pruned.
    pub lacks_pay_before_move: bool,
    /// What the employer wrote.
    pub note: String,
}

/// A run's books.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, TS)]
pub struct Totals {
    /// What it was for.
    pub period: PayPeriod,
    /// The day on which it counts as paid, if the employer gave one.
    #[ts(as = "Option<String>")]
    pub pay_date: Option<Date>,
    /// The payments that these figures cover.
    pub payments: u32,
    /// The run has changed since these figures were read, or an auditor's copy was made.
    pub is_outdated: bool,
    /// The firm has not funded it yet.
    pub is_due: bool,
    /// The sums of its payments.
    pub lines: Lines,
    /// As it stood after them.
    pub treasury: Micros,
    /// An earlier run has changed since, as by a reversal, and that treasury does not show it.
    pub treasury_lacks_a_correction: bool,
}

/// One worker's payment, as its employer sees it. It shows no advance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, TS)]
#[allow(missing_docs)]
pub struct RegisterLine {
    #[ts(as = "Hex")]
    pub worker: Address,
    pub name: String,
    /// Its staff number, or nothing.
    pub number: String,
    pub run: u32,
    /// With the run, it makes a [`PaymentId`](crate::PaymentId).
    pub index: u16,
    /// What the pay file said.
    pub amounts: Amounts,
    pub lines: Lines,
    /// The operators rejected its batch's proof, and took those amounts for zero. It can only be reversed.
    pub is_lost: bool,
}

/// One worker's year before any repayment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, TS)]
#[allow(missing_docs)]
pub struct YearLine {
    #[ts(as = "Hex")]
    pub worker: Address,
    pub name: String,
    /// Its staff number, or nothing.
    pub number: String,
    pub lines: Lines,
    pub lacks: Option<Lack>,
}

/// What a year's lines lack of the pay from before the firm moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Lack {
    /// Only the gross and the three taxes are whole, since the rates leave the retirement savings open.
    Savings,
    /// All of it, which only a former key can read.
    Everything,
}

/// A worker's year, as a tax authority was granted it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, TS)]
#[allow(missing_docs)]
pub struct Taxes {
    pub gross: Micros,
    pub federal: Micros,
    pub state: Micros,
    pub social: Micros,
    /// In which it was granted.
    pub block: u64,
    /// The run of the first payment or reversal that has changed the year since.
    pub outdated_by: Option<u32>,
    /// It includes pay that the firm has not funded yet, and may still reverse.
    pub is_due: bool,
}
