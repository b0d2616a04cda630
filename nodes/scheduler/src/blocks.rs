//! The blocks that still need something: to become final, to have their covered work done, or to be cleared away.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use veilpay_protocol::{Block, BlockId, Event, Handle, Program, ProgramId, Tier};

use crate::{Archive, Home, archive::DRAFTS, manifest::PartialManifest};

/// What a dropped transaction computed is kept this many blocks past finality, in case it is sent again.
const KEEP_ABANDONED_BLOCKS: u64 = 8;

/// A canonical block's covered operations, until they are final and computed.
pub struct OpenBatch {
    pub block: BlockId,
    pub manifest: PartialManifest,
    /// Made for this batch's chains, and discarded with it.
    pub partial_sums: Vec<Handle>,
    /// The committee has completed it, so peers have its ciphertexts.
    pub was_recorded: bool,
}

struct Unfinalized {
    block: Arc<Block>,
    /// Where its best-effort programs are among its events.
    best_effort: Vec<usize>,
    is_drafted_in_full: bool,
}

pub struct Blocks {
    pub open: BTreeMap<u64, OpenBatch>,
    pub finalized: u64,
    unfinalized: BTreeMap<u64, Unfinalized>,
    /// Of any fork, and of earlier processes too.
    drafts: BTreeSet<Home>,
}

impl Blocks {
    pub fn new(archive: &impl Archive, finalized: u64) -> io::Result<Self> {
        let drafts = DRAFTS.keys(archive)?.into_iter().collect();
        Ok(Self { open: BTreeMap::new(), finalized, unfinalized: BTreeMap::new(), drafts })
    }

    /// Call it before any row is given this block for its home.
    pub fn commit(&mut self, archive: &mut impl Archive, block: &Arc<Block>) {
        let handles: Vec<_> = block.batch(Tier::Covered).map(|computation| computation.result).collect();
        if !handles.is_empty() && self.drafts.insert(block.id().into()) {
            DRAFTS.put(archive, block.id().into(), &handles);
        }
        let is_best_effort = |event: &Event| matches!(event, Event::Program(it) if it.id.is_some());
        let best_effort = (0..block.events.len()).filter(|&at| is_best_effort(&block.events[at])).collect();
        let entry = Unfinalized { block: block.clone(), best_effort, is_drafted_in_full: false };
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
    pub fn promote(&mut self, archive: &mut impl Archive, id: ProgramId) -> Option<(Home, Program)> {
        let entry = self.unfinalized.get_mut(&id.block)?;
        let home = entry.block.id().into();
        if !std::mem::replace(&mut entry.is_drafted_in_full, true) {
            self.drafts.insert(home);
            DRAFTS.put(archive, home, &entry.block.computations().map(|it| it.result).collect());
        }
        match &entry.block.events[*entry.best_effort.get(id.index as usize)?] {
            Event::Program(program) => Some((home, program.clone())),
            _ => None,
        }
    }

    /// A row's home is stale if its block was reverted, whether or not this process saw that happen. An abandoned
    /// block keeps its draft for as long as any row names it, and a final block has none.
    pub fn is_canonical(&self, home: Home) -> bool {
        match self.unfinalized.get(&home.number) {
            Some(entry) => Home::from(entry.block.id()) == home,
            None => home.number <= self.finalized && !self.drafts.contains(&home),
        }
    }

    /// Takes the block's covered batch out if it is final and complete.
    pub fn close(&mut self, block: u64) -> Option<OpenBatch> {
        let done = block <= self.finalized && self.open.get(&block)?.manifest.is_complete();
        done.then(|| self.open.remove(&block)).flatten()
    }

    pub fn drop_draft(&mut self, archive: &mut impl Archive, block: Home) {
        if self.drafts.remove(&block) {
            DRAFTS.remove(archive, block);
        }
    }

    /// Drops the ciphertexts of handles that only long-abandoned blocks emitted.
    pub fn reclaim(&mut self, archive: &mut impl Archive) -> io::Result<()> {
        while let Some(&block) = self.drafts.first()
            && block.number + KEEP_ABANDONED_BLOCKS <= self.finalized
        {
            for handle in DRAFTS.require(archive, block)? {
                if archive.row(handle)?.is_some_and(|row| row.home == block) {
                    archive.remove_row(handle);
                }
            }
            self.drop_draft(archive, block);
        }
        Ok(())
    }
}
