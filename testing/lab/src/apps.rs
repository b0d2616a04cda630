//! The contracts that the load runs on: each firm's payroll, and one workbench for all the rest.

use alloy_primitives::{Address, B256, Log, hex};
use alloy_sol_types::{SolEvent, SolValue};
use veilpay_chain::Tx;
use veilpay_payroll::contract::{self, Payroll};
use veilpay_protocol::{Contracts, Handle};

use crate::{
    model::{Entry, Payslip},
    population::{Population, Rates},
};

/// Any year will do: a scenario never starts another.
const YEAR: u16 = 2027;

alloy_sol_types::sol!(Workbench, "../../contracts/artifacts/Workbench.abi.json");

pub struct Apps {
    pub workbench: Address,
    /// By firm.
    pub payrolls: Vec<Address>,
}

pub fn deploy_workbench(decryption: Address) -> Tx {
    let code = hex::decode(include_str!("../../../contracts/artifacts/Workbench.bin"));
    Tx::create([code.expect("the artifact is hex"), decryption.abi_encode()].concat())
}

pub fn deploy_payroll(on: &Contracts, employer: Address, rates: Rates, salt: B256) -> (Address, Tx) {
    let [federal, state, social, retirement] = rates;
    contract::deploy(on, employer, contract::Rates { federal, state, social, retirement }, YEAR, salt)
}

/// The contract numbers runs from 1, and the schedule from 0.
pub fn run_number(run: usize) -> u32 {
    run as u32 + 1
}

pub fn event<E: SolEvent>(log: &Log) -> Option<E> {
    (log.topics().first() == Some(&E::SIGNATURE_HASH)).then(|| E::decode_log_data(&log.data).ok())?
}

/// What a log of this firm's payroll means for the model.
pub fn payroll_entry(population: &Population, firm: usize, log: &Log) -> Option<Entry> {
    let run_of = |number: u32| number.wrapping_sub(1) as usize;
    if let Some(Payroll::Paid { run, worker, payslip, .. }) = event(log) {
        let payslip = Box::new(Payslip {
            amounts: payslip.amounts.handles(),
            balance: Handle(payslip.balance),
            year_to_date: payslip.yearToDate.handles(),
            bonus_to_date: Handle(payslip.bonusToDate),
        });
        Some(Entry::Paid { worker: population.worker_at(worker)?, run: run_of(run), payslip })
    } else if let Some(Payroll::BatchPaid { run, workersPaid, totals, treasury, .. }) = event(log) {
        let (run, workers_paid) = (run_of(run), workersPaid as usize);
        Some(Entry::BatchPaid {
            firm,
            run,
            workers_paid,
            totals: Box::new(totals.handles()),
            treasury: Handle(treasury),
        })
    } else {
        let Payroll::AdvanceSettled { worker, draw, .. } = event(log)?;
        Some(Entry::AdvanceSettled { worker: population.worker_at(worker)?, draw: Handle(draw) })
    }
}

/// The list in which the payroll granted an entry's amounts.
pub fn granted_list(entry: &Entry) -> Option<Vec<Handle>> {
    match entry {
        Entry::Paid { payslip: slip, .. } => {
            Some([&slip.amounts[..], &[slip.balance], &slip.year_to_date, &[slip.bonus_to_date]].concat())
        }
        Entry::BatchPaid { totals, treasury, .. } => Some([&totals[..], &[*treasury]].concat()),
        Entry::AdvanceSettled { .. } => None,
    }
}
