//! Reads the ledger once for the whole run: people see their payments in it, the model follows its final
//! blocks, and the counter counts its operations.

mod counter;
mod sightings;

use std::{collections::VecDeque, sync::Arc};

use alloy_primitives::{Address, Log, map::AddressMap};
use alloy_sol_types::SolEvent;
use anyhow::Result;
use parking_lot::Mutex;
use tokio::time::Instant;
use veilpay_chain::{LogBlock, RawLog, Rpc, Start, follow_logs};
use veilpay_checker::Recorder;
use veilpay_protocol::{ChainUpdate, Contracts, Event, Handle, abi::Executor};

use self::{counter::BlockSummary, sightings::Changes};
pub use self::{
    counter::{Cost, OperationCounter, Operations},
    sightings::{Sightings, Subject, Watch},
};
use crate::{
    apps::{self, Apps, Workbench},
    model::{Entry, NET, ReferenceModel},
    population::Population,
};

pub struct ChainIndexer {
    pub sightings: Sightings,
    /// The operations of the payrolls and the workbench.
    pub counter: Mutex<OperationCounter>,
    pub attack_counter: Mutex<OperationCounter>,
    pub model: Mutex<ReferenceModel>,
    population: Arc<Population>,
    contracts: Contracts,
    workbench: Address,
    firm_of: AddressMap<usize>,
}

/// What must be undone if a block is reverted, or entered in the model if it is finalized.
#[derive(Default)]
struct NotFinal {
    changes: Changes,
    entries: Vec<Entry>,
}

impl ChainIndexer {
    pub fn new(population: Arc<Population>, contracts: Contracts, apps: &Apps) -> Self {
        Self {
            sightings: Sightings::default(),
            counter: Mutex::default(),
            attack_counter: Mutex::new(OperationCounter::listing()),
            model: Mutex::new(ReferenceModel::new(population.clone())),
            population,
            contracts,
            workbench: apps.workbench,
            firm_of: apps.payrolls.iter().copied().zip(0..).collect(),
        }
    }

    /// Ends only if the ledger breaks its word.
    pub async fn follow(&self, rpc: Rpc, from_block: u64, recorder: &Recorder) -> Result<()> {
        let is_no_grant = |log: &RawLog<'_>| {
            let grants = [Executor::Granted::SIGNATURE_HASH, Executor::GrantedForever::SIGNATURE_HASH];
            !log.topics().first().is_some_and(|topic| grants.contains(topic))
        };
        let mut updates = follow_logs(rpc, is_no_grant, Start::At(from_block));
        let mut not_final = VecDeque::new();
        while let Some(update) = updates.recv().await {
            match update? {
                ChainUpdate::Commit(block) => not_final.push_back(self.commit(&block)?),
                ChainUpdate::Revert(_) => {
                    self.sightings.revert(not_final.pop_back().unwrap_or_default().changes);
                    self.counter.lock().revert();
                    self.attack_counter.lock().revert();
                }
                ChainUpdate::Finalize(_) => {
                    let NotFinal { changes, entries } = not_final.pop_front().unwrap_or_default();
                    self.sightings.finalize(changes, Instant::now());
                    for entry in &entries {
                        self.model.lock().enter(entry).into_iter().for_each(|record| recorder.record(record));
                    }
                    self.counter.lock().finalize();
                    self.attack_counter.lock().finalize();
                }
            }
        }
        Ok(())
    }

    fn commit(&self, block: &LogBlock) -> Result<NotFinal> {
        let mut summary = BlockSummary::new(block.header.number, Instant::now());
        let mut attack_summary = BlockSummary::new(block.header.number, Instant::now());
        let mut seen = NotFinal::default();
        for log in block.logs.iter().map(|log| &log.log) {
            let (mut sighting, mut grant) = (None, None);
            match Event::decode(&self.contracts, log.address, log.topics(), &log.data.data)? {
                Some(Event::Program(program)) => {
                    let is_honest = program.app == self.workbench || self.firm_of.contains_key(&program.app);
                    if is_honest { &mut summary } else { &mut attack_summary }.push(&program);
                }
                Some(Event::Recorded { batch, .. }) => summary.recorded.push(batch),
                Some(Event::Requested(request)) => {
                    summary.has_requests |= !self.population.is_attacker(request.reader);
                    sighting = Some((Subject::Request(request.id), request.handles));
                }
                Some(_) => {}
                None if log.address == self.workbench => sighting = workbench_sighting(log),
                None => {
                    let firm = self.firm_of.get(&log.address);
                    let entry = firm.and_then(|&firm| apps::payroll_entry(&self.population, firm, log));
                    sighting = entry.as_ref().and_then(|entry| self.payroll_sighting(entry));
                    grant = entry.as_ref().and_then(apps::granted_list);
                    if let Some(Entry::Paid { worker, run, ref payslip }) = entry {
                        let statement = Subject::Statement { worker, run };
                        self.sightings.see(
                            statement,
                            payslip.rest_of_statement(),
                            grant.clone(),
                            &mut seen.changes,
                        );
                    }
                    seen.entries.extend(entry);
                }
            }
            if let Some((subject, handles)) = sighting {
                self.sightings.see(subject, handles, grant, &mut seen.changes);
            }
        }
        attack_summary.recorded.clone_from(&summary.recorded);
        self.attack_counter.lock().commit(attack_summary);
        self.counter.lock().commit(summary);
        Ok(seen)
    }

    fn payroll_sighting(&self, entry: &Entry) -> Option<(Subject, Vec<Handle>)> {
        match *entry {
            Entry::Paid { worker, run, ref payslip } => {
                Some((Subject::Payslip { worker, run }, vec![payslip.amounts[NET]]))
            }
            Entry::BatchPaid { firm, run, workers_paid, ref totals, treasury } => {
                let is_complete = workers_paid >= self.population.firms[firm].workers.len();
                is_complete.then(|| (Subject::Totals { firm, run }, [&totals[..], &[treasury]].concat()))
            }
            Entry::AdvanceSettled { .. } => None,
        }
    }
}

fn workbench_sighting(log: &Log) -> Option<(Subject, Vec<Handle>)> {
    let chain = || apps::event::<Workbench::ChainSummed>(log).map(|e| (Subject::ChainSum(e.chain), e.sum));
    let account =
        apps::event::<Workbench::AccountChanged>(log).map(|e| (Subject::Account(e.account), e.balance));
    account.or_else(chain).map(|(subject, handle)| (subject, vec![Handle(handle)]))
}
