//! The scenario's own payroll arithmetic, kept beside the finalized ledger.
//!
//! The checker's reference run shows that the network computed what the contracts asked for. This model
//! shows that the contracts asked for the right thing: each payment and each advance once, and no more
//! credit than the limit. It takes only the order of things from the ledger, never an amount.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use veilpay_checker::{Record, Violation};
use veilpay_protocol::{B256, Handle};

use crate::population::{Population, Rates};

const MICROS_PER_CENT: i128 = 10_000;

/// Gross, federal, state, social, retirement and net.
pub type Split<T> = [T; 6];
pub const NET: usize = 5;
// Where a payslip has its other handles.
const BALANCE: usize = 6;
const YEAR_TO_DATE: usize = 7;
const BONUS_TO_DATE: usize = 13;
const BONUS: usize = 14;

/// A payroll contract's word that something happened.
#[derive(Clone, Debug, PartialEq)]
pub enum Entry {
    Paid {
        worker: usize,
        run: usize,
        payslip: Box<Payslip>,
    },
    Booked {
        firm: usize,
        run: usize,
        payments: usize,
        totals: Box<Split<Handle>>,
        treasury: Handle,
    },
    /// Also the deposit of set-up, after which nothing is due either.
    Funded {
        firm: usize,
        treasury: Handle,
    },
    AdvanceSettled {
        worker: usize,
        draw: Handle,
    },
}

/// The list that a worker is granted for a regular payment.
#[derive(Clone, Debug, PartialEq)]
pub struct Payslip(pub [Handle; BONUS + 1]);

impl Entry {
    pub fn firm(&self, population: &Population) -> usize {
        match *self {
            Self::Paid { worker, .. } | Self::AdvanceSettled { worker, .. } => {
                population.workers[worker].firm
            }
            Self::Booked { firm, .. } | Self::Funded { firm, .. } => firm,
        }
    }
}

impl Payslip {
    /// The 13 amounts other than the net pay.
    pub fn rest_of_statement(&self) -> Vec<Handle> {
        [&self.0[..NET], &self.0[YEAR_TO_DATE..BONUS_TO_DATE], &[self.0[BALANCE], self.0[BONUS_TO_DATE]]]
            .concat()
    }
}

#[derive(Default)]
struct Account {
    owed_cents: u64,
    balance: i128,
    year_to_date: Split<i128>,
    bonus_cents: u64,
}

pub struct ReferenceModel {
    population: Arc<Population>,
    accounts: HashMap<usize, Box<Account>>,
    treasuries: Vec<i128>,
    /// The handle of each, while no payment is due.
    settled: Vec<Option<Handle>>,
    totals: HashMap<(usize, usize), Split<i128>>,
    paid: HashSet<(usize, usize)>,
    /// The cents of each draw that was sent and has not settled.
    draws: HashMap<Handle, u64>,
}

fn split(cents: u64, rates: Rates, owed_cents: u64) -> Split<i128> {
    let gross = i128::from(cents) * MICROS_PER_CENT;
    let [federal, state, social, retirement] = rates.map(|rate| i128::from(cents) * i128::from(rate));
    let net = gross - federal - state - social - retirement - i128::from(owed_cents) * MICROS_PER_CENT;
    [gross, federal, state, social, retirement, net]
}

fn add(sum: &mut Split<i128>, amounts: Split<i128>) {
    sum.iter_mut().zip(amounts).for_each(|(sum, amount)| *sum += amount);
}

fn expected(handle: Handle, value: i128, what: &str) -> Record {
    Record::Expected { handle: B256::from(handle), value, what: what.into() }
}

fn each_expected(handles: &[Handle], values: Split<i128>, what: &str) -> impl Iterator<Item = Record> {
    handles.iter().zip(values).map(move |(&handle, value)| expected(handle, value, what))
}

pub fn miscounted(text: String) -> Record {
    Record::Finding { violation: Violation::Miscounted, text }
}

impl ReferenceModel {
    pub fn new(population: Arc<Population>) -> Self {
        Self {
            accounts: HashMap::new(),
            treasuries: population
                .firms
                .iter()
                .map(|firm| i128::from(firm.funding_cents) * MICROS_PER_CENT)
                .collect(),
            settled: vec![None; population.firms.len()],
            totals: HashMap::new(),
            paid: HashSet::new(),
            draws: HashMap::new(),
            population,
        }
    }

    /// Notes what a draw holds, before it is sent.
    pub fn drawing(&mut self, draw: Handle, cents: u64) {
        self.draws.insert(draw, cents);
    }

    /// A firm's final treasury, if no payment is due and it holds so much.
    pub fn settled_at(&self, firm: usize, micros: i128) -> Option<Handle> {
        self.settled[firm].filter(|_| self.treasuries[firm] == micros)
    }

    /// Takes the next finalized entry, and says what its handles must hold and what is amiss.
    pub fn enter(&mut self, entry: &Entry) -> Vec<Record> {
        match *entry {
            Entry::Paid { worker, run, ref payslip } => self.pay(worker, run, payslip),
            Entry::AdvanceSettled { worker, draw } => self.settle(worker, draw).into_iter().collect(),
            Entry::Funded { firm, treasury } => {
                self.settled[firm] = Some(treasury);
                vec![expected(treasury, self.treasuries[firm], "a treasury after its funding")]
            }
            Entry::Booked { firm, run, ref totals, treasury, .. } => {
                self.settled[firm] = None;
                let sums = self.totals.get(&(firm, run)).copied().unwrap_or_default();
                let treasury = expected(treasury, self.treasuries[firm], "a treasury");
                each_expected(&**totals, sums, "a run's total").chain([treasury]).collect()
            }
        }
    }

    /// Each worker of this shard's firms, and each run, whose payment is not in the model.
    pub fn unpaid(&self) -> impl Iterator<Item = (usize, usize)> {
        let runs = self.population.scenario.pay.runs;
        let staff = self.population.own_firms().flat_map(|firm| self.population.firms[firm].workers.clone());
        let all = staff.flat_map(move |worker| (0..runs).map(move |run| (worker, run)));
        all.filter(|payment| !self.paid.contains(payment))
    }

    fn pay(&mut self, worker: usize, run: usize, payslip: &Payslip) -> Vec<Record> {
        if run >= self.population.scenario.pay.runs || !self.paid.insert((worker, run)) {
            return vec![miscounted(format!("worker {worker} was paid once too often, in run {run}"))];
        }
        let (terms, account) = (&self.population.workers[worker], self.accounts.entry(worker).or_default());
        let bonus_cents = self.population.bonus_cents(worker, run);
        let owed_cents = std::mem::take(&mut account.owed_cents);
        let (cents, rates) = (terms.salary_cents + bonus_cents, self.population.firms[terms.firm].rates);
        let amounts = split(cents, rates, owed_cents);
        account.balance += amounts[NET];
        account.bonus_cents += bonus_cents;
        add(&mut account.year_to_date, amounts);
        add(self.totals.entry((terms.firm, run)).or_default(), split(cents, rates, 0));
        self.treasuries[terms.firm] -= amounts[0];
        each_expected(&payslip.0, amounts, "a payslip")
            .chain(each_expected(&payslip.0[YEAR_TO_DATE..], account.year_to_date, "a year to date"))
            .chain([expected(payslip.0[BALANCE], account.balance, "a balance")])
            .chain([expected(payslip.0[BONUS_TO_DATE], account.bonus_cents.into(), "a year's bonuses")])
            .chain([expected(payslip.0[BONUS], bonus_cents.into(), "a bonus")])
            .collect()
    }

    fn settle(&mut self, worker: usize, draw: Handle) -> Option<Record> {
        let Some(cents) = self.draws.remove(&draw) else {
            return Some(miscounted(format!("the advance {draw} of worker {worker} settled once too often")));
        };
        let account = self.accounts.entry(worker).or_default();
        account.owed_cents += cents;
        let (owed, limit) = (account.owed_cents, self.population.workers[worker].limit_cents.unwrap_or(0));
        (owed > limit)
            .then(|| miscounted(format!("worker {worker} owes {owed} cents, with a limit of {limit}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::population::tests::storm;

    fn handle(byte: u8) -> Handle {
        Handle(B256::repeat_byte(byte))
    }

    fn paid(worker: usize, run: usize) -> Entry {
        let payslip = Payslip(std::array::from_fn(|place| handle(place as u8)));
        Entry::Paid { worker, run, payslip: Box::new(payslip) }
    }

    fn advance(model: &mut ReferenceModel, worker: usize, draw: u8, cents: u64) -> Vec<Record> {
        model.drawing(handle(draw), cents);
        model.enter(&Entry::AdvanceSettled { worker, draw: handle(draw) })
    }

    fn net(records: &[Record]) -> i128 {
        let Record::Expected { value, .. } = records[NET] else { panic!("{records:?}") };
        value
    }

    fn is_miscount(records: &[Record]) -> bool {
        matches!(records, [Record::Finding { violation: Violation::Miscounted, .. }])
    }

    #[test]
    fn net_pay_is_gross_less_withholdings_and_advances() {
        let amounts = split(100_000, [2000, 500, 765, 300], 5000);
        assert_eq!(amounts.map(|micros| micros / 10_000), [100_000, 20_000, 5000, 7650, 3000, 59_350]);
    }

    #[test]
    fn an_advance_is_repaid_from_the_next_pay_only() {
        let population = Arc::new(storm(|_| ()));
        let worker = population.borrowers[0];
        let (mut plain, mut indebted) =
            (ReferenceModel::new(population.clone()), ReferenceModel::new(population));
        assert_eq!(advance(&mut indebted, worker, 20, 300), []);
        let mut less = |run| net(&plain.enter(&paid(worker, run))) - net(&indebted.enter(&paid(worker, run)));
        assert_eq!([less(0), less(1)], [3_000_000, 0]);
    }

    #[test]
    fn paying_twice_or_not_at_all_shows() {
        let mut model = ReferenceModel::new(Arc::new(storm(|_| ())));
        assert!(!is_miscount(&model.enter(&paid(3, 1))));
        assert!(is_miscount(&model.enter(&paid(3, 1))));
        assert_eq!(model.unpaid().count(), 2 * 2000 - 1);
    }

    #[test]
    fn settling_twice_or_over_the_limit_shows() {
        let population = Arc::new(storm(|_| ()));
        let worker = population.borrowers[0];
        let limit_cents = population.workers[worker].limit_cents.unwrap();
        let mut model = ReferenceModel::new(population);
        assert_eq!(advance(&mut model, worker, 20, limit_cents), []);
        assert!(is_miscount(&model.enter(&Entry::AdvanceSettled { worker, draw: handle(20) })));
        assert!(is_miscount(&advance(&mut model, worker, 21, 1)));
    }
}
