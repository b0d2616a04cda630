//! Reads the ledger once for the whole run. People see their payments in it, the flood learns what it can ask for, and
//! the reference model follows its final blocks. In the lead, it also counts the operations.

mod counter;
mod readable;
mod sightings;
mod zipf;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use alloy_primitives::{
    Address, Log,
    map::{AddressMap, B256Set},
};
use alloy_sol_types::SolEvent;
use anyhow::{Result, ensure};
use parking_lot::{Mutex, RwLock};
use tokio::{
    task::block_in_place,
    time::{Instant, sleep},
};
use veilpay_chain::{LogBlock, RawLog, Rpc, Start, TxLog, follow_logs};
use veilpay_payroll_client::abi::Contract;
use veilpay_protocol::{
    BatchId, ChainUpdate, Contracts, Event, Handle, Program,
    abi::Executor,
    table::{RanTable, TableGrants},
};

use self::{counter::BlockSummary, readable::Readable, sightings::Changes};
pub use self::{
    counter::OperationCounter,
    readable::Grant,
    sightings::{Sightings, Subject, Watch},
};
use crate::{
    apps::{self, Apps, Workbench},
    context::LoadContext,
    model::{Entry, NET, ReferenceModel},
    population::Population,
};

const POLL: Duration = Duration::from_millis(50);
const STANDSTILL: Duration = Duration::from_secs(300);
/// A payment's 27, and a salary.
const HANDLES_PER_PAYMENT: usize = 28;
/// At most: a funding's 19, and a firm's own 7.
const HANDLES_PER_RUN: usize = 26;

pub struct ChainIndexer {
    pub sightings: Sightings,
    /// The operations of the payrolls and the workbench.
    pub counter: Mutex<OperationCounter>,
    /// Those of them that prove a treasury, or carry a batch's verdict to that proof.
    pub funding_counter: Mutex<OperationCounter>,
    pub attack_counter: Mutex<OperationCounter>,
    pub model: Mutex<ReferenceModel>,
    pub readable: RwLock<Readable>,
    /// In the lead nothing else calls through it, so what it receives is one follower's traffic.
    pub rpc: Rpc,
    population: Arc<Population>,
    contracts: Contracts,
    workbench: Address,
    token: Option<Address>,
    firm_of: AddressMap<usize>,
}

/// What must be undone if a block is reverted, or taken in if it is finalized.
#[derive(Default)]
struct NotFinal {
    changes: Changes,
    entries: Vec<Entry>,
    grants: Vec<Grant>,
    recorded: Vec<BatchId>,
}

impl ChainIndexer {
    pub fn new(population: Arc<Population>, rpc: Rpc, contracts: Contracts, apps: &Apps) -> Self {
        let each_run =
            population.workers.len() * HANDLES_PER_PAYMENT + population.firms.len() * HANDLES_PER_RUN;
        let (shard, handles) = (population.shard, each_run * population.scenario.pay.runs);
        Self {
            sightings: Sightings::default(),
            counter: Mutex::new(OperationCounter::expecting(if shard.is_lead() { handles } else { 0 })),
            funding_counter: Mutex::default(),
            attack_counter: Mutex::new(OperationCounter::listing()),
            model: Mutex::new(ReferenceModel::new(population.clone())),
            readable: RwLock::new(Readable::expecting(handles / shard.count)),
            rpc,
            population,
            contracts,
            workbench: apps.workbench,
            token: apps.token,
            firm_of: apps.payrolls.iter().copied().zip(0..).collect(),
        }
    }

    /// Ends only if the ledger breaks its word.
    pub async fn follow(&self, ctx: &LoadContext, from_block: u64) -> Result<()> {
        let mut unneeded = Vec::new();
        if self.population.scenario.floods.is_empty() {
            unneeded.extend([Executor::Granted::SIGNATURE_HASH, Executor::GrantedForever::SIGNATURE_HASH]);
        }
        if !self.population.shard.is_lead() {
            unneeded.push(Executor::ProgramRan::SIGNATURE_HASH);
        }
        let is_needed =
            move |log: &RawLog<'_>| !log.topics().first().is_some_and(|topic| unneeded.contains(topic));
        let mut updates = follow_logs(self.rpc.clone(), is_needed, Start::At(from_block));
        let mut not_final = VecDeque::new();
        while let Some(update) = updates.recv().await {
            match update? {
                ChainUpdate::Commit(block) => {
                    not_final.push_back(block_in_place(|| self.commit(ctx, &block))?)
                }
                ChainUpdate::Revert(_) => self.revert(not_final.pop_back().unwrap_or_default()),
                ChainUpdate::Finalize(id) => block_in_place(|| {
                    self.finalize(ctx, id.number, not_final.pop_front().unwrap_or_default())
                }),
            }
        }
        Ok(())
    }

    /// The one that says how far the ledger is final comes last.
    pub fn counters(&self) -> [&Mutex<OperationCounter>; 3] {
        [&self.attack_counter, &self.funding_counter, &self.counter]
    }

    pub async fn finalized_through(&self, block: u64) {
        while self.counter.lock().finalized < block {
            sleep(POLL).await;
        }
    }

    /// Waits until `block` is final, and a checkpoint is recorded for every honest operation.
    pub async fn accepted_through(&self, block: u64) -> Result<()> {
        self.finalized_through(block).await;
        let (mut least, mut fell_at) = (usize::MAX, Instant::now());
        let backlog = || self.counter.lock().backlog();
        while let left @ 1.. = backlog() {
            if left < least {
                (least, fell_at) = (left, Instant::now());
            }
            ensure!(
                fell_at.elapsed() < STANDSTILL,
                "{left} operations have waited {STANDSTILL:?} for a checkpoint"
            );
            sleep(POLL).await;
        }
        Ok(())
    }

    fn commit(&self, ctx: &LoadContext, block: &LogBlock) -> Result<NotFinal> {
        let (number, mut seen) = (block.header.number, NotFinal::default());
        let [mut honest, mut funding, mut hostile] =
            [(); 3].map(|()| BlockSummary::new(number, Instant::now()));
        let is_funding = |it: &&TxLog| {
            let steps = [Contract::FundingRequested::SIGNATURE_HASH, Contract::Funded::SIGNATURE_HASH];
            it.log.topics().first().is_some_and(|topic| steps.contains(topic))
                && self.firm_of.contains_key(&it.log.address)
        };
        let fundings: B256Set = block.logs.iter().filter(is_funding).map(|it| it.transaction).collect();
        let is_payment = |it: &&TxLog| it.log.topics().first() == Some(&Contract::Batched::SIGNATURE_HASH);
        let batches: B256Set = block.logs.iter().filter(is_payment).map(|it| it.transaction).collect();
        let (mut last_table, has_floods) =
            (None::<Arc<TableGrants>>, !self.population.scenario.floods.is_empty());
        for TxLog { transaction, log } in &block.logs {
            if let Some(&firm) = self.firm_of.get(&log.address) {
                ctx.gas.seen_at_a_firm(*transaction);
                if let Some(entry) =
                    apps::payroll_entry(&self.population, firm, log, last_table.as_ref().map(|it| &it.table))
                {
                    self.see_payroll(entry, &mut seen);
                }
            } else if log.address == self.workbench
                && let Some((subject, handles)) = workbench_sighting(log)
            {
                self.sightings.see(subject, handles, None, &mut seen.changes);
            } else if self.contracts.executors().any(|it| it == log.address) {
                seen.grants.extend(Grant::all_in(log, number, &self.population).into_iter().flatten());
            } else if self.contracts.decryptions().any(|it| it == log.address)
                && let Some(id) = log.topics().get(1)
            {
                ctx.gas.seen_on_ledger(id, number);
            }
            let event = self.decode(log)?;
            if let Some(Event::Table(ran)) = &event {
                let grants = has_floods.then(|| Grant::all_of(&ran.grants, number, &self.population));
                seen.grants.extend(grants.into_iter().flatten());
                last_table = Some(ran.grants.clone());
            }
            if let Some(program) = event.as_ref().and_then(Event::program) {
                let is_honest = program.app == self.workbench
                    || Some(program.app) == self.token
                    || self.firm_of.contains_key(&program.app);
                if is_honest { &mut honest } else { &mut hostile }.push(program);
                match (fundings.contains(transaction), batches.contains(transaction), &event) {
                    (_, true, Some(Event::Table(_))) if is_honest => {
                        funding.push_some(program, apps::is_checking)
                    }
                    (true, ..) => funding.push(program),
                    _ => {}
                }
            }
            match event {
                Some(Event::Recorded { batch, .. }) => seen.recorded.push(batch),
                Some(Event::Requested(request)) => {
                    self.sightings.see(Subject::Request(request.id), request.handles, None, &mut seen.changes)
                }
                _ => {}
            }
        }
        self.readable.write().commit(&seen.recorded);
        for (counter, mut summary) in
            [(&self.attack_counter, hostile), (&self.funding_counter, funding), (&self.counter, honest)]
        {
            summary.recorded.clone_from(&seen.recorded);
            counter.lock().commit(summary);
        }
        Ok(seen)
    }

    /// Only the lead counts operations, so no other shard spells out a table's.
    fn decode(&self, log: &Log) -> Result<Option<Event>> {
        if !self.population.shard.is_lead()
            && self.contracts.executors().any(|it| it == log.address)
            && let Some(ran) = apps::event::<Executor::TableRan>(log)
        {
            let grants = Arc::new(TableGrants::from_abi(&ran)?);
            return Ok(Some(Event::Table(RanTable { grants, program: Program::default() })));
        }
        Ok(Event::decode(&self.contracts, log.address, log.topics(), &log.data.data)?)
    }

    fn revert(&self, block: NotFinal) {
        self.sightings.revert(block.changes);
        self.readable.write().revert(&block.recorded);
        self.counters().into_iter().for_each(|counter| counter.lock().revert());
    }

    fn finalize(&self, ctx: &LoadContext, number: u64, block: NotFinal) {
        self.sightings.finalize(block.changes, Instant::now());
        for entry in &block.entries {
            self.model.lock().enter(entry).into_iter().for_each(|record| ctx.recorder.record(record));
        }
        self.readable.write().finalize(
            number,
            block.grants,
            &mut self.population.rng(&format!("ranks/{number}")),
        );
        self.counters().into_iter().for_each(|counter| counter.lock().finalize());
    }

    fn see_payroll(&self, entry: Entry, seen: &mut NotFinal) {
        let population = &*self.population;
        let grant = apps::granted_list(&entry);
        if let Entry::Paid { worker, run, ref payslip } = entry
            && population.shard.plays_reader(worker)
            && population.opens_payslip(worker, run)
        {
            let statement = Subject::Statement { worker, run };
            [statement, Subject::Payslip { worker, run }]
                .into_iter()
                .for_each(|subject| self.sightings.keep(subject));
            self.sightings.see(statement, payslip.rest_of_statement(), grant.clone(), &mut seen.changes);
        }
        if let Some((subject, handles)) = self.payroll_sighting(&entry) {
            self.sightings.see(subject, handles, grant, &mut seen.changes);
        }
        if population.plays_firm(entry.firm(population)) {
            seen.entries.push(entry);
        }
    }

    fn payroll_sighting(&self, entry: &Entry) -> Option<(Subject, Vec<Handle>)> {
        match *entry {
            Entry::Paid { worker, run, ref payslip } => {
                Some((Subject::Payslip { worker, run }, vec![payslip.0[NET]]))
            }
            Entry::Booked { firm, run, payments, ref totals, treasury } => {
                let is_complete = payments >= self.population.firms[firm].workers.len();
                is_complete.then(|| (Subject::Totals { firm, run }, [&totals[..], &[treasury]].concat()))
            }
            Entry::Funded { .. } | Entry::AdvanceSettled { .. } => None,
        }
    }
}

fn workbench_sighting(log: &Log) -> Option<(Subject, Vec<Handle>)> {
    let chain = || apps::event::<Workbench::ChainSummed>(log).map(|e| (Subject::ChainSum(e.chain), e.sum));
    let account =
        apps::event::<Workbench::AccountChanged>(log).map(|e| (Subject::Account(e.account), e.balance));
    account.or_else(chain).map(|(subject, handle)| (subject, vec![Handle(handle)]))
}
