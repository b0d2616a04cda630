//! An engine on a toy ledger, with plain integers for ciphertexts.

use std::{collections::HashMap, sync::Arc};

use alloy_primitives::keccak256;
use veilpay_protocol::{
    Address, B256, Block, ChainUpdate, Computation, Event, Handle, Operation, Program, Requested,
};
use veilpay_scheduler::{Archive, Capacity, Costs, Engine, Job, MemoryArchive, Policy, plain};

const COSTS: Costs = Costs { add_us: 5000, mul_us: 25_000, input_us: 50_000 };

pub struct Rig {
    pub engine: Engine<MemoryArchive>,
    pub chain: Vec<Arc<Block>>,
    slots: u64,
    finalized: usize,
    events: Vec<Event>,
    /// What each handle should hold.
    truth: HashMap<Handle, i64>,
    nonce: u64,
}

impl Rig {
    pub fn new(slots: u64) -> Self {
        let engine =
            Engine::new(MemoryArchive::default(), Capacity { slots, costs: COSTS }, Policy::default());
        Self {
            engine,
            chain: Vec::new(),
            slots,
            finalized: 0,
            events: Vec::new(),
            truth: HashMap::new(),
            nonce: 0,
        }
    }

    /// Puts an operation into the next block.
    pub fn emit(&mut self, tenant: u8, operation: Operation) -> Handle {
        let (result, tenant) = (plain::handle(&operation), Address::repeat_byte(tenant));
        self.truth.insert(result, plain::evaluate(&operation, &self.truth));
        self.events.push(Event::Program(Program {
            sponsor: tenant,
            computations: vec![Computation { result, operation }],
            ..Program::default()
        }));
        result
    }

    /// A handle that nothing has emitted before.
    pub fn fresh(&mut self, tenant: u8) -> Handle {
        self.nonce += 1;
        self.emit(tenant, Operation::Constant(self.nonce))
    }

    pub fn request(&mut self, handle: Handle) {
        let (id, reader, public_key) = Default::default();
        self.events.push(Event::Requested(Requested {
            id,
            reader,
            public_key,
            is_public: false,
            handles: vec![handle],
        }));
    }

    pub fn commit(&mut self) {
        self.nonce += 1;
        let (number, hash) = (self.chain.len() as u64 + 1, keccak256(self.nonce.to_be_bytes()));
        let events = std::mem::take(&mut self.events);
        self.chain.push(Arc::new(Block { number, hash, parent: B256::ZERO, timestamp: number, events }));
        self.apply(ChainUpdate::Commit(self.chain[self.chain.len() - 1].clone()));
    }

    pub fn revert(&mut self) {
        let block = self.chain.pop().unwrap();
        self.apply(ChainUpdate::Revert(block));
    }

    pub fn commit_empty(&mut self, blocks: usize) {
        (0..blocks).for_each(|_| self.commit());
    }

    pub fn finalize(&mut self) {
        for position in self.finalized..self.chain.len() {
            self.apply(ChainUpdate::Finalize(self.chain[position].id()));
        }
        self.finalized = self.chain.len();
    }

    /// A new engine on the same archive, which has seen only the finalized blocks.
    pub fn restart(&mut self) {
        let capacity = Capacity { slots: self.slots, costs: COSTS };
        self.engine = Engine::new(self.engine.archive().clone(), capacity, Policy::default());
        self.chain.truncate(self.finalized);
    }

    pub fn next_job(&mut self) -> Option<Job> {
        self.engine.next_job().unwrap()
    }

    pub fn finish(&mut self, job: Job) {
        self.engine.finish(job.id, plain::work(&job));
    }

    /// Fills the slots and empties them again until `done`, and returns how long that would take in seconds.
    pub fn work_until(&mut self, done: impl Fn(&Self) -> bool) -> f64 {
        let mut elapsed_us = 0;
        while !done(self) {
            let jobs: Vec<_> = (0..self.slots).map_while(|_| self.next_job()).collect();
            elapsed_us += jobs.iter().map(Job::pad_us).max().expect("the engine is stuck");
            jobs.into_iter().for_each(|job| self.finish(job));
        }
        elapsed_us as f64 / 1e6
    }

    pub fn drain(&mut self) {
        self.work_until(|rig| rig.engine.backlog() == 0);
    }

    /// Whether the archive holds the handle. It must then hold the right value.
    pub fn has(&self, handle: Handle) -> bool {
        let row = self.engine.archive().row(handle).unwrap();
        row.inspect(|row| assert_eq!(row.ciphertext, plain::ciphertext(self.truth[&handle]))).is_some()
    }

    fn apply(&mut self, update: ChainUpdate) {
        self.engine.apply(&update).unwrap();
    }
}
