//! The final blocks that an operator skipped to reach the head, and how far it has come with them.
//!
//! They are read in order, a page at a time, so memory holds no more of a long history than of a short one.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
};

use veilpay_protocol::{Address, B256, BatchId, Block, BlockId, Handle, ProgramId, Tier};

use crate::Record;

/// No further block is read while the page has this many operations.
const PAGE_OPERATIONS: usize = 1 << 16;
const BLOCKS_AT_ONCE: usize = 8;

/// A skipped block, with the checkpoints that a final block has of its batches.
#[derive(Clone)]
pub struct OldBlock {
    pub(crate) block: Arc<Block>,
    pub(crate) covered_root: Option<B256>,
    pub(crate) best_effort_root: Option<B256>,
}

impl OldBlock {
    /// `final_roots` must be as of the last skipped block, or a later one.
    pub fn new(block: Arc<Block>, final_roots: &BTreeMap<BatchId, B256>) -> Self {
        let root = |tier| final_roots.get(&BatchId::new(block.number, tier)).copied();
        Self { covered_root: root(Tier::Covered), best_effort_root: root(Tier::BestEffort), block }
    }
}

/// A block of the page.
pub struct Pending {
    pub block: Arc<Block>,
    /// Its covered handles that had no ciphertext when it was read. Those that have come since may still be here.
    pub missing: Vec<Handle>,
}

pub struct History {
    pub blocks: RangeInclusive<u64>,
    /// The block to read next in order.
    pub next: u64,
    /// The last block to leave the page. A restart need not look at it, or at any before it.
    pub done: Option<BlockId>,
    /// The blocks that have been read, and whose covered batches are not saved yet.
    pub page: VecDeque<Pending>,
    /// This many at the front of the page have their operations in the engine.
    pub started: usize,
    page_operations: usize,
    /// By block, the unread best-effort programs that covered work builds on, and who paid for them.
    needed: BTreeMap<u64, BTreeMap<ProgramId, Address>>,
    /// Blocks whose best-effort programs were taken ahead of their turn.
    read_early: BTreeSet<u64>,
    /// The checkpoints of skipped batches, until those are in the engine's hands.
    pub records: BTreeMap<BatchId, Record>,
}

impl History {
    pub fn new(blocks: RangeInclusive<u64>) -> Self {
        let (page, needed, read_early, records) = Default::default();
        let next = *blocks.start();
        Self { blocks, next, done: None, page, started: 0, page_operations: 0, needed, read_early, records }
    }

    /// Whether nothing is known yet of this block's best-effort programs.
    pub fn is_unread(&self, block: u64) -> bool {
        (self.next..=*self.blocks.end()).contains(&block) && !self.read_early.contains(&block)
    }

    /// Whether every covered batch is saved, and every best-effort one is in the backlog.
    pub fn is_read(&self) -> bool {
        self.next > *self.blocks.end() && self.page.is_empty()
    }

    pub fn need(&mut self, program: ProgramId, sponsor: Address) {
        self.needed.entry(program.block).or_default().insert(program, sponsor);
    }

    /// Those that covered work waits for, or else the next in order if there is room.
    pub fn wanted(&self, has_room: bool) -> Vec<u64> {
        if !self.needed.is_empty() {
            return self.needed.keys().copied().take(BLOCKS_AT_ONCE).collect();
        }
        let has_room = has_room && !self.is_page_full();
        (self.next..=*self.blocks.end()).take(if has_room { BLOCKS_AT_ONCE } else { 0 }).collect()
    }

    /// Whether this block goes into the page. One that was wanted out of turn does not enter a full page even if it is
    /// the next, since anyone's program can have any block wanted. It is read again in its turn.
    pub fn is_for_page(&self, block: u64) -> bool {
        let is_next = block == self.next && self.blocks.contains(&block);
        is_next && !(self.is_page_full() && self.needed.contains_key(&block))
    }

    fn is_page_full(&self) -> bool {
        self.page_operations >= PAGE_OPERATIONS
    }

    /// Notes that an unread block has been read, and returns what was needed of it.
    pub fn read(&mut self, block: u64) -> BTreeMap<ProgramId, Address> {
        self.read_early.insert(block);
        self.needed.remove(&block).unwrap_or_default()
    }

    /// Adds block [`Self::next`] to the page.
    pub fn push(&mut self, pending: Pending) {
        self.read_early.remove(&self.next);
        self.next += 1;
        self.page_operations += size(&pending.block);
        self.page.push_back(pending);
    }

    /// Lets go of the started blocks at the front that are saved.
    pub fn pop_while(&mut self, is_saved: impl Fn(u64) -> bool) {
        while self.started > 0
            && let Some(Pending { block, .. }) = self.page.pop_front_if(|it| is_saved(it.block.number))
        {
            self.started -= 1;
            self.page_operations -= size(&block);
            self.done = Some(block.id());
        }
    }

    pub fn covered_root(&self, block: u64) -> Option<B256> {
        self.records.get(&BatchId::new(block, Tier::Covered)).map(|record| record.root)
    }
}

fn size(block: &Block) -> usize {
    1 + block.events.len() + block.computations().count()
}
