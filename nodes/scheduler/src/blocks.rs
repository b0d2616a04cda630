//! The blocks that still need something: to become final, to have their covered work done, or to be packed.

use std::{collections::BTreeMap, sync::Arc};

use veilpay_protocol::{Block, BlockId, Handle, Program, ProgramId};

use crate::Home;

/// A canonical block's covered operations, until they are final and computed.
pub struct OpenBatch {
    pub block: BlockId,
    /// In the order of its manifest.
    pub handles: Vec<Handle>,
    /// The operations that it still waits for.
    pub missing: usize,
    /// Made for this batch's chains, and discarded with it.
    pub partial_sums: Vec<Handle>,
    /// The committee has completed it, so peers have its ciphertexts.
    pub was_recorded: bool,
}

struct Unfinalized {
    block: Arc<Block>,
    /// Where its best-effort programs are among its events.
    best_effort: BTreeMap<ProgramId, usize>,
}

pub struct Blocks {
    pub open: BTreeMap<u64, OpenBatch>,
    pub finalized: u64,
    unfinalized: BTreeMap<u64, Unfinalized>,
    /// Those whose covered batches are final and computed, until the archive has packed them.
    pub packing: BTreeMap<u64, BlockId>,
}

impl Blocks {
    pub fn new(finalized: u64) -> Self {
        Self { open: BTreeMap::new(), finalized, unfinalized: BTreeMap::new(), packing: BTreeMap::new() }
    }

    pub fn commit(&mut self, block: &Arc<Block>) {
        let best_effort =
            block.events.iter().zip(0..).filter_map(|(it, at)| Some((it.program()?.id?, at))).collect();
        let entry = Unfinalized { block: block.clone(), best_effort };
        self.unfinalized.insert(block.number, entry);
    }

    pub fn revert(&mut self, block: u64) -> Option<OpenBatch> {
        self.unfinalized.remove(&block);
        self.open.remove(&block)
    }

    /// Returns the blocks that this made final.
    pub fn finalize(&mut self, number: u64) -> Vec<Arc<Block>> {
        self.finalized = self.finalized.max(number);
        self.unfinalized.extract_if(..=number, |_, _| true).map(|(_, entry)| entry.block).collect()
    }

    /// Whether any block that is not final has a best-effort program.
    pub fn holds_best_effort(&self) -> bool {
        self.unfinalized.values().any(|entry| !entry.best_effort.is_empty())
    }

    /// Takes out a best-effort program of a block that is not final, for its operations to be computed early.
    pub fn promote(&self, id: ProgramId) -> Option<(Home, Program)> {
        let entry = self.unfinalized.get(&id.block)?;
        let program = entry.block.events[*entry.best_effort.get(&id)?].program()?;
        Some((entry.block.id().into(), program.clone()))
    }

    /// Whether this block is on the chain, and is not final or has covered work that is not packed.
    pub fn holds(&self, home: Home) -> bool {
        let unfinalized = self.unfinalized.get(&home.number).map(|entry| entry.block.id());
        let open = self.open.get(&home.number).map(|open| open.block);
        unfinalized.or(open).or(self.packing.get(&home.number).copied()).map(Home::from) == Some(home)
    }

    /// Takes the block's covered batch out to be packed, if it is final and complete.
    pub fn close(&mut self, block: u64) -> Option<OpenBatch> {
        let done = block <= self.finalized && self.open.get(&block)?.missing == 0;
        done.then(|| self.open.remove(&block))?.inspect(|open| _ = self.packing.insert(block, open.block))
    }
}
