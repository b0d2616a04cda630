//! A firm's books in plain integers. They share no arithmetic with the client or the contracts.

use jiff::civil::Date;
use veilpay_payroll_client::{Amounts, Lines, PayPeriod, abi::Rates};
use veilpay_payroll_rules::Cents;

pub const PER_CENT: i128 = 10_000;
pub const GROSS: usize = 0;
const REIMBURSEMENT: usize = 7;
pub const REPAID: usize = 8;
pub const NET: usize = 9;
pub const BONUS: usize = 10;

/// A payslip's lines in micro-dollars, and then its bonus.
pub type Figures = [i128; 11];

#[derive(Clone, Debug)]
pub struct Payment {
    pub worker: usize,
    pub year: u16,
    pub period: PayPeriod,
    pub pay_date: Option<Date>,
    /// Zero for one from before a move.
    pub run: u32,
    pub figures: Figures,
    pub note: String,
    pub is_due: bool,
    pub is_reversed: bool,
}

#[derive(Debug)]
pub struct Person {
    /// The name of each key that it has had.
    pub keys: Vec<String>,
    pub number: String,
    pub salary: Cents,
    pub is_employed: bool,
    pub owed: i128,
    pub ever_drawn: i128,
}

pub fn figures(amounts: Amounts, salary: Cents, rates: &Rates, repaid: i128) -> Figures {
    let mut all = [0; 11];
    match amounts {
        Amounts::Bonus(bonus) => {
            let points = [10_000, rates.federal, rates.state, rates.social, rates.retirement];
            all[..5].copy_from_slice(&points.map(|it| i128::from(it) * i128::from(salary.0 + bonus.0)));
            all[BONUS] = i128::from(bonus.0) * PER_CENT;
        }
        Amounts::Items(it) => {
            let lines = [
                it.federal,
                it.state,
                it.social,
                it.retirement,
                it.garnishment,
                it.deductions,
                it.reimbursement,
            ];
            all[1..8].copy_from_slice(&lines.map(|it| i128::from(it.0) * PER_CENT));
            all[GROSS] = i128::from(it.net.0) * PER_CENT + withheld(&all);
            all[BONUS] = i128::from(it.bonus_cents) * PER_CENT;
        }
    }
    (all[REPAID], all[NET]) = (repaid, cost(&all) - withheld(&all) - repaid);
    all
}

fn withheld(figures: &Figures) -> i128 {
    figures[1..7].iter().sum()
}

/// What leaves the treasury.
pub fn cost(figures: &Figures) -> i128 {
    figures[GROSS] + figures[REIMBURSEMENT]
}

/// Of those that stand.
pub fn sum<'a>(payments: impl IntoIterator<Item = &'a Payment>) -> Figures {
    let standing = payments.into_iter().filter(|it| !it.is_reversed);
    standing.fold([0; 11], |sum, it| std::array::from_fn(|i| sum[i] + it.figures[i]))
}

pub fn for_worker(figures: Figures) -> [i128; 10] {
    std::array::from_fn(|i| figures[i])
}

/// Nobody else may learn of an advance.
pub fn for_others(mut figures: Figures) -> [i128; 10] {
    figures[NET] += std::mem::take(&mut figures[REPAID]);
    for_worker(figures)
}

pub fn shown(lines: Lines) -> [i128; 10] {
    lines.named().map(|(_, it)| it.0)
}
