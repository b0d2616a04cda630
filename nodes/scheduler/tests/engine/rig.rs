//! An engine on a toy ledger, with plain integers for ciphertexts.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use alloy_primitives::keccak256;
use veilpay_protocol::{
    Address, B256, BatchId, Block, ChainUpdate, Computation, Event, Handle, Operation, PermanentGrant,
    Program, ProgramId, Requested, Tier, table::RanTable,
};
use veilpay_scheduler::{
    Admission, Archive, Capacity, CatchUp, CompleteBatch, Computed, Costs, Engine, Job, MemoryArchive,
    OldBlock, Plan, Policy, Round, plain,
};

pub const PEERS: usize = 4;
const COSTS: Costs = Costs { add_us: 5000, mul_us: 25_000, input_us: 50_000 };

pub struct Rig {
    pub engine: Engine<MemoryArchive>,
    pub catch_up: CatchUp,
    pub chain: Vec<Arc<Block>>,
    pub finalized: usize,
    /// Of the operations that are emitted from now on.
    pub tier: Tier,
    slots: u64,
    policy: Policy,
    events: Vec<Event>,
    next_best_effort: u32,
    /// The best-effort program that last emitted each handle.
    origins: HashMap<Handle, ProgramId>,
    /// What each handle should hold.
    truth: HashMap<Handle, i64>,
    nonce: u64,
}

impl Rig {
    pub fn new(slots: u64) -> Self {
        Self::with_policy(slots, Policy::default())
    }

    pub fn with_policy(slots: u64, policy: Policy) -> Self {
        Self {
            engine: Engine::new(MemoryArchive::default(), 0, Capacity { slots, costs: COSTS }, policy)
                .unwrap(),
            catch_up: CatchUp::new(0, PEERS),
            chain: Vec::new(),
            tier: Tier::Covered,
            slots,
            policy,
            finalized: 0,
            events: Vec::new(),
            next_best_effort: 0,
            origins: HashMap::new(),
            truth: HashMap::new(),
            nonce: 0,
        }
    }

    /// Puts a program of one operation into the next block.
    pub fn emit(&mut self, sponsor: u8, operation: Operation) -> Handle {
        let builds_on = operation.operands().filter_map(|it| self.origins.get(&it).copied()).collect();
        self.run(sponsor, vec![operation], builds_on).computations[0].result
    }

    /// Puts a program into the next block.
    pub fn run(
        &mut self,
        sponsor: u8,
        operations: Vec<Operation>,
        builds_on: BTreeSet<ProgramId>,
    ) -> Program {
        let id = (self.tier == Tier::BestEffort)
            .then_some(ProgramId { block: self.chain.len() as u64 + 1, index: self.next_best_effort });
        self.next_best_effort += u32::from(id.is_some());
        let compute = |operation| {
            let result = plain::handle(&operation);
            self.truth.insert(result, plain::evaluate(&operation, &self.truth));
            self.origins.extend(id.map(|id| (result, id)));
            Computation { result, operation }
        };
        let sponsor = Address::repeat_byte(sponsor);
        let program = Program {
            app: sponsor,
            sponsor,
            id,
            builds_on: builds_on.into_iter().collect(),
            computations: operations.into_iter().map(compute).collect(),
            awaited: Vec::new(),
        };
        self.events.push(Event::Program(program.clone()));
        program
    }

    /// Puts a table of a second executor into the next block. It builds on that executor's programs alone.
    pub fn run_table(&mut self, mut table: RanTable) {
        let (block, program) = (self.chain.len() as u64 + 1, &mut table.program);
        let earlier =
            self.events.iter().filter(|it| matches!(it, Event::Table(ran) if ran.program.id.is_some()));
        let index = ProgramId::SECOND_EXECUTOR + earlier.count() as u32;
        program.id = (self.tier == Tier::BestEffort).then_some(ProgramId { block, index });
        let operands = program.computations.iter().flat_map(|it| it.operation.operands());
        let origins = operands.filter_map(|it| self.origins.get(&it).copied());
        program.builds_on =
            BTreeSet::from_iter(origins.filter(|id| id.is_of_second_executor())).into_iter().collect();
        for Computation { result, operation } in &program.computations {
            self.truth.insert(*result, plain::evaluate(operation, &self.truth));
            self.origins.extend(program.id.map(|id| (*result, id)));
        }
        self.events.push(Event::Table(table));
    }

    /// A handle that nothing has emitted before.
    pub fn fresh(&mut self, sponsor: u8) -> Handle {
        self.nonce += 1;
        self.emit(sponsor, Operation::Constant(self.nonce))
    }

    /// Emits operations of 30 ms in all for each of `count` results.
    pub fn products(&mut self, sponsor: u8, count: usize) -> Vec<Handle> {
        let product = |_| {
            let amount = self.fresh(sponsor);
            self.emit(sponsor, Operation::Mul(amount, 3))
        };
        (0..count).map(product).collect()
    }

    pub fn mark(&mut self, handle: Handle) {
        self.events.push(Event::Program(Program { awaited: vec![handle], ..Program::default() }));
    }

    /// Has the program that was emitted last mark `handle`.
    pub fn mark_in_last_program(&mut self, handle: Handle) {
        let Some(Event::Program(program)) = self.events.last_mut() else { panic!("no program came last") };
        program.awaited.push(handle);
    }

    pub fn grant(&mut self, handles: Vec<Handle>) {
        let (reader, grantor) = Default::default();
        self.events.push(Event::GrantedForever(PermanentGrant { reader, grantor, handles }));
    }

    pub fn record(&mut self, batch: BatchId, root: B256) {
        self.events.push(Event::Recorded { batch, root });
    }

    pub fn ciphertext(&self, handle: Handle) -> bytes::Bytes {
        plain::ciphertext(self.truth[&handle])
    }

    pub fn take_complete(&mut self) -> Vec<CompleteBatch> {
        let rounds =
            std::iter::from_fn(|| Some(self.engine.take_complete().unwrap()).filter(|it| !it.is_empty()));
        rounds.flatten().collect()
    }

    pub fn backlog(&self) -> usize {
        self.engine.backlog(Tier::Covered) + self.engine.backlog(Tier::BestEffort)
    }

    pub fn request(&mut self, handle: Handle) {
        let (id, reader, public_key) = Default::default();
        self.events.push(Event::Requested(Requested {
            grantors: Vec::new(),
            id,
            reader,
            public_key,
            is_public: false,
            fold: Default::default(),
            handles: vec![handle],
        }));
    }

    pub fn commit(&mut self) {
        let block = self.seal();
        self.apply(ChainUpdate::Commit(block));
    }

    /// The caller must admit the block's slices.
    pub fn begin_commit<'a>(&mut self, block: &'a Arc<Block>) -> Admission<'a> {
        let plan = Plan::new(block, COSTS, &self.policy, self.engine.archive()).unwrap();
        self.engine.commit(block, plan).unwrap()
    }

    /// Makes the next block, and does not tell the engine.
    pub fn seal(&mut self) -> Arc<Block> {
        self.nonce += 1;
        let (number, hash) = (self.chain.len() as u64 + 1, keccak256(self.nonce.to_be_bytes()));
        let events = std::mem::take(&mut self.events);
        self.next_best_effort = 0;
        self.chain.push(Arc::new(Block { number, hash, parent: B256::ZERO, timestamp: number, events }));
        self.chain[self.chain.len() - 1].clone()
    }

    pub fn revert(&mut self) {
        let block = self.chain.pop().unwrap();
        self.apply(ChainUpdate::Revert(block));
    }

    pub fn commit_empty(&mut self, blocks: usize) {
        (0..blocks).for_each(|_| self.commit());
    }

    pub fn finalize(&mut self) {
        self.finalize_through(self.chain.len());
    }

    pub fn finalize_through(&mut self, number: usize) {
        for position in self.finalized..number {
            self.apply(ChainUpdate::Finalize(self.chain[position].id()));
        }
        self.finalized = number;
    }

    pub fn resize(&mut self, slots: u64) {
        self.engine.resize(Capacity { slots, costs: COSTS });
    }

    /// A new engine on the same archive, which has seen only the finalized blocks.
    pub fn restart(&mut self) {
        let capacity = Capacity { slots: self.slots, costs: COSTS };
        self.engine =
            Engine::new(self.engine.archive().clone(), self.finalized as u64, capacity, self.policy).unwrap();
        self.chain.truncate(self.finalized);
    }

    /// A new engine on `archive`, which reads the whole chain again from after block `settled`.
    pub fn replay(&mut self, archive: MemoryArchive, settled: usize) {
        self.skip(archive, settled, settled);
    }

    /// The same, but the blocks through `start` are left for later.
    pub fn skip(&mut self, archive: MemoryArchive, settled: usize, start: usize) {
        let capacity = Capacity { slots: self.slots, costs: COSTS };
        self.engine = Engine::new(archive, settled as u64, capacity, self.policy).unwrap();
        self.catch_up = CatchUp::new(0, PEERS);
        if start > settled {
            self.engine
                .skip(settled as u64 + 1..=start as u64, &self.final_roots(&self.engine.unrecorded_batches()))
                .unwrap();
        }
        for position in start..self.chain.len() {
            self.apply(ChainUpdate::Commit(self.chain[position].clone()));
            if position < self.finalized {
                self.apply(ChainUpdate::Finalize(self.chain[position].id()));
            }
        }
    }

    /// Gives the engine the old blocks that it wants, and says which those were.
    pub fn read_history(&mut self) -> Vec<u64> {
        self.catch_up.advance(&mut self.engine, true).unwrap();
        let wanted = self.catch_up.wanted_blocks(&self.engine);
        wanted.iter().for_each(|&number| self.read_old_block(number));
        wanted
    }

    pub fn read_old_block(&mut self, number: u64) {
        let roots = self.final_roots(&[Tier::Covered, Tier::BestEffort].map(|it| BatchId::new(number, it)));
        self.engine.take_old_block(OldBlock::new(self.chain[number as usize - 1].clone(), &roots)).unwrap();
    }

    /// The operands that the engine would ask peers for, none of which replies.
    pub fn ask_for_operands(&mut self, now_ms: u64) -> Vec<Handle> {
        self.catch_up.advance(&mut self.engine, true).unwrap();
        let calls = self.catch_up.operand_calls(&mut self.engine, now_ms);
        calls
            .iter()
            .for_each(|&(peer, _)| self.catch_up.on_operands(&mut self.engine, peer, Default::default()));
        calls.into_iter().flat_map(|(_, call)| call.0).collect()
    }

    pub fn adopt(&mut self, handles: impl IntoIterator<Item = Handle>) {
        let copy = |handle| Computed { handle, ciphertext: self.ciphertext(handle) };
        self.engine.adopt(handles.into_iter().map(copy).collect());
    }

    /// One round with a peer that has everything.
    pub fn copy(&mut self) {
        let (_, searches) = self.catch_up.begin_round(&mut self.engine, std::iter::empty()).unwrap();
        for batch in searches.iter().filter_map(|search| Some(search.next_call()?.batch)) {
            let block = self.chain[batch.block() as usize - 1].clone();
            self.adopt(block.batch(batch.tier()).map(|it| it.result));
        }
        self.catch_up.end_round(searches, Round { adopted: 1, failed: false, took: Duration::ZERO });
    }

    pub fn fail_to_copy(&mut self) {
        for _ in 0..PEERS {
            self.catch_up.end_round(Vec::new(), Round { adopted: 0, failed: true, took: Duration::ZERO });
        }
    }

    fn final_roots(&self, batches: &[BatchId]) -> BTreeMap<BatchId, B256> {
        let events = self.chain[..self.finalized].iter().flat_map(|block| &block.events);
        let root = |event: &Event| match *event {
            Event::Recorded { batch, root } if batches.contains(&batch) => Some((batch, root)),
            _ => None,
        };
        events.filter_map(root).collect()
    }

    pub fn next_job(&mut self) -> Option<Job> {
        plain::next_job(&mut self.engine)
    }

    pub fn finish(&mut self, job: Job) {
        self.engine.finish(job.id, plain::work(&job));
    }

    /// Fills the slots and empties them again until `done`, and returns how long that would take in seconds.
    pub fn work_until(&mut self, done: impl Fn(&Self) -> bool) -> f64 {
        let (mut elapsed_us, mut idle_rounds) = (0, 0);
        while !done(self) {
            let jobs: Vec<_> = (0..self.slots).map_while(|_| self.next_job()).collect();
            // Each call reads only so much of the backlog, and after a restart all that it read may be done.
            idle_rounds = if jobs.is_empty() { idle_rounds + 1 } else { 0 };
            let may_be_reading = self.engine.backlog(Tier::BestEffort) > 0 && idle_rounds < 10;
            assert!(idle_rounds == 0 || may_be_reading || done(self), "the engine is stuck");
            elapsed_us += jobs.iter().map(Job::pad_us).max().unwrap_or(0);
            jobs.into_iter().for_each(|job| self.finish(job));
        }
        elapsed_us as f64 / 1e6
    }

    pub fn drain(&mut self) {
        self.work_until(|rig| rig.backlog() == 0);
    }

    /// Whether the archive holds the handle. It must then hold the right value.
    pub fn has(&self, handle: Handle) -> bool {
        let row = self.engine.archive().row(handle).unwrap();
        row.inspect(|row| assert_eq!(row.ciphertext, self.ciphertext(handle))).is_some()
    }

    fn apply(&mut self, update: ChainUpdate) {
        self.engine.apply(&update).unwrap();
    }
}
