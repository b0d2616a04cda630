//! One final block's best-effort programs, and how far each has come.

use std::io;

use alloy_primitives::map::HashSet;
use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};
use veilpay_protocol::{B256, BatchId, BlockId, Handle, ProgramId, Tier};

use crate::{
    Archive, CompleteBatch, Home, ROOTS, Record,
    archive::{BACKLOG, PROGRAMS, RESULTS},
    manifest::Leaves,
};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoredBatch {
    pub block: BlockId,
    /// Both fall to zero when the batch is complete, and its programs are deleted.
    pub programs: u32,
    pub operations: u64,
    /// The root of its checkpoint, once that is in a final block.
    pub recorded_root: Option<B256>,
}

pub struct Batch {
    pub stored: StoredBatch,
    pub record: Option<Record>,
    /// Covered work waits for one of its programs.
    pub is_needed: bool,
    started: FixedBitSet,
    unfinished: u32,
}

impl Batch {
    pub fn new(stored: StoredBatch) -> Self {
        let record = stored.recorded_root.map(Record::long_final);
        Self { stored, record, is_needed: false, started: FixedBitSet::new(), unfinished: stored.programs }
    }

    pub fn home(&self) -> Home {
        self.stored.block.into()
    }

    pub fn is_started(&self, index: u32) -> bool {
        index >= self.stored.programs || self.started.contains(index as usize)
    }

    pub fn start(&mut self, index: u32) {
        self.started.grow_and_insert(index as usize);
    }

    /// Returns whether that was the last program.
    pub fn finish_one(&mut self) -> bool {
        self.unfinished -= 1;
        self.is_complete()
    }

    pub fn is_complete(&self) -> bool {
        self.unfinished == 0
    }

    /// Joins the programs' results into the manifest, and deletes them.
    pub fn hand_over(&mut self, archive: &mut impl Archive) -> io::Result<CompleteBatch> {
        let (block, tier, record) = (self.stored.block, Tier::BestEffort, self.record);
        if self.stored.programs == 0 {
            let root = ROOTS.require(archive, BatchId::new(block.number, tier))?;
            return Ok(CompleteBatch { block, tier, root, record });
        }
        let ids = (0..self.stored.programs).map(|index| ProgramId { block: block.number, index });
        let (mut manifest, mut listed) = (Leaves::default(), HashSet::<Handle>::default());
        for id in ids.clone() {
            let Leaves { votes, repeats } = RESULTS.require(archive, id)?;
            manifest.repeats.extend(repeats.into_iter().filter(|handle| !listed.contains(handle)));
            manifest.votes.extend(votes.into_iter().filter(|vote| listed.insert(vote.handle)));
        }
        let complete = CompleteBatch::save(archive, block, tier, manifest)?;
        // In this order, a crash leaves no batch that lacks a program.
        (self.stored.programs, self.stored.operations, self.started) = (0, 0, FixedBitSet::new());
        BACKLOG.put(archive, block.number, &self.stored);
        for id in ids {
            PROGRAMS.remove(archive, id);
            RESULTS.remove(archive, id);
        }
        Ok(CompleteBatch { record, ..complete })
    }
}
