//! The final blocks that an operator skipped to reach the head, and how far it has come with them.
//!
//! They are read in order, a page at a time, so memory holds no more of a long history than of a short one.
//!
//! When they are computed again, no block may stay in the page waiting for best-effort work, which can take any time.
//! Such a block is **passed**: its other operations are done, and it is forgotten. A second reading completes it.
//! A block that the ledger cannot give is passed too, so that all later ones are copied meanwhile.
//!
//! The newest may have no checkpoint yet, and people may wait for their work. Those are **hurried**: they are read before
//! all others, and their covered work is taken in like that of a new block. The page later only steps over them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use alloy_primitives::map::HashSet;
use veilpay_protocol::{Address, B256, BatchId, Block, BlockId, Handle, ProgramId, Tier};

use crate::{Record, graph::Graph};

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
    /// Once the block is passed, only those that are computed now.
    pub missing: Vec<Handle>,
}

pub struct History {
    pub blocks: RangeInclusive<u64>,
    /// The block to read next in order.
    pub next: u64,
    /// The hurried blocks that have been read. All skipped blocks after them are still to be hurried.
    pub hurried: Range<u64>,
    /// A restart need not look at this block, or at any before it.
    pub done: Option<BlockId>,
    /// The blocks that have been read, and whose covered batches are not saved yet.
    pub page: VecDeque<Pending>,
    /// This many at the front of the page have their operations in the engine.
    pub started: usize,
    page_operations: usize,
    /// The handles of started blocks that are being computed from nothing but ciphertexts at hand, and each other.
    pub unhindered: HashSet<Handle>,
    /// From the first to the last of the passed blocks that have not been read again.
    passed: Option<RangeInclusive<u64>>,
    is_second_reading: bool,
    /// By block, the unread best-effort programs that covered work builds on, and who paid for them.
    needed: BTreeMap<u64, BTreeMap<ProgramId, Address>>,
    /// Blocks whose best-effort programs were taken ahead of their turn.
    read_early: BTreeSet<u64>,
    /// Unread blocks that the ledger could not give. None is wanted out of its turn.
    missed: BTreeSet<u64>,
    /// The checkpoints of skipped batches, until those are in the engine's hands.
    pub records: BTreeMap<BatchId, Record>,
}

impl Pending {
    pub fn has_all(&mut self, graph: &Graph) -> bool {
        while self.missing.pop_if(|handle| !graph.is_pending(*handle)).is_some() {}
        self.missing.is_empty()
    }
}

impl History {
    pub fn new(blocks: RangeInclusive<u64>) -> Self {
        Self {
            next: *blocks.start(),
            hurried: blocks.end() + 1..blocks.end() + 1,
            blocks,
            done: None,
            page: VecDeque::new(),
            started: 0,
            page_operations: 0,
            unhindered: HashSet::default(),
            passed: None,
            is_second_reading: false,
            needed: BTreeMap::new(),
            read_early: BTreeSet::new(),
            missed: BTreeSet::new(),
            records: BTreeMap::new(),
        }
    }

    /// Whether nothing is known yet of this block's best-effort programs.
    pub fn is_unread(&self, block: u64) -> bool {
        self.is_to_come(block) && !self.read_early.contains(&block)
    }

    /// Whether this block has yet to be read in its turn for the first time.
    pub fn is_to_come(&self, block: u64) -> bool {
        (self.next..=*self.blocks.end()).contains(&block) || self.missed.contains(&block)
    }

    /// The first such block.
    pub fn first_to_come(&self) -> Option<u64> {
        let first = self.missed.first().map_or(self.next, |&missed| missed.min(self.next));
        self.blocks.contains(&first).then_some(first)
    }

    /// Goes on without a block that the ledger cannot give, once all before it have left the page.
    pub fn miss(&mut self, block: u64) {
        let is_next = block == self.next && block < self.hurried.start && self.page.is_empty();
        if self.is_unread(block) && (is_next || self.needed.contains_key(&block)) {
            self.missed.insert(block);
        }
        if is_next {
            self.read_early.remove(&block);
            self.next += 1;
            self.leave_for_later(block);
        }
    }

    fn leave_for_later(&mut self, block: u64) {
        self.passed = Some(self.passed.as_ref().map_or(block, |it| *it.start())..=block);
    }

    /// Whether every covered batch is saved, and every best-effort one is in the backlog.
    pub fn is_read(&self) -> bool {
        self.next > *self.blocks.end() && self.page.is_empty() && self.passed.is_none()
    }

    /// Whether a block that is about to start must be passed if it would wait. One without a checkpoint is waited for,
    /// since the checkpoint may need this operator. But none can wait for what an earlier block has left undone.
    pub fn may_pass(&self, block: u64, is_copied: bool) -> bool {
        !self.is_second_reading && (self.passed.is_some() || !is_copied && self.covered_root(block).is_some())
    }

    /// Passes the block that was started last. It leaves the page once `doing` is computed.
    pub fn pass(&mut self, doing: Vec<Handle>) {
        let Pending { block, missing } = &mut self.page[self.started - 1];
        *missing = doing;
        let number = block.number;
        self.leave_for_later(number);
    }

    /// Whether this is the block that the second reading wants next. If so, it moves on.
    pub fn read_again(&mut self, block: u64) -> bool {
        let Some(passed) = self.passed.take_if(|it| self.is_second_reading && *it.start() == block) else {
            return false;
        };
        self.passed = Some(block + 1..=*passed.end()).filter(|rest| !rest.is_empty());
        true
    }

    pub fn need(&mut self, program: ProgramId, sponsor: Address) {
        self.needed.entry(program.block).or_default().insert(program, sponsor);
    }

    /// Whether this is the block to hurry next. If so, it moves on.
    pub fn hurry(&mut self, block: u64) -> bool {
        let is_next = block == self.hurried.end && self.blocks.contains(&block);
        self.hurried.end += u64::from(is_next);
        is_next
    }

    /// Those that covered work waits for, or else the next to hurry, or else the next in order if there is room.
    pub fn wanted(&self, may_hurry: bool, has_room: bool) -> Vec<u64> {
        let needed = self.needed.keys().copied().filter(|block| !self.missed.contains(block));
        let needed: Vec<_> = needed.take(BLOCKS_AT_ONCE).collect();
        if !needed.is_empty() {
            return needed;
        }
        if may_hurry && self.blocks.contains(&self.hurried.end) {
            return (self.hurried.end..=*self.blocks.end()).take(BLOCKS_AT_ONCE).collect();
        }
        let has_room = has_room && !self.is_page_full();
        let again = self.passed.clone().filter(|_| self.is_second_reading);
        again
            .unwrap_or(self.next..=self.hurried.end - 1)
            .take(if has_room { BLOCKS_AT_ONCE } else { 0 })
            .collect()
    }

    /// Whether this block goes into the page. One that was wanted out of turn does not enter a full page even if it is
    /// the next, since anyone's program can have any block wanted. It is read again in its turn.
    pub fn is_for_page(&self, block: u64) -> bool {
        let is_next = block == self.next && block < self.hurried.end;
        let is_out_of_turn = self.needed.contains_key(&block) || block >= self.hurried.start;
        // `done` follows the page, so no block may get ahead of those that are to be read again.
        let is_too_soon = self.is_second_reading && self.passed.is_some();
        is_next && !is_too_soon && !(self.is_page_full() && is_out_of_turn)
    }

    fn is_page_full(&self) -> bool {
        self.page_operations >= PAGE_OPERATIONS
    }

    /// Notes that an unread block has been read, and returns what was needed of it.
    pub fn read(&mut self, block: u64) -> BTreeMap<ProgramId, Address> {
        self.missed.remove(&block);
        self.read_early.extend((block >= self.next).then_some(block));
        self.needed.remove(&block).unwrap_or_default()
    }

    /// Adds block [`Self::next`] to the page, or one that is read again.
    pub fn push(&mut self, pending: Pending) {
        if pending.block.number == self.next {
            self.read_early.remove(&self.next);
            self.next += 1;
        }
        self.page_operations += size(&pending.block);
        self.page.push_back(pending);
    }

    /// Lets go of the started blocks at the front that need nothing more for now.
    pub fn pop_while(&mut self, mut is_over: impl FnMut(&mut Pending) -> bool) {
        while self.started > 0
            && let Some(Pending { block, .. }) = self.page.pop_front_if(&mut is_over)
        {
            self.started -= 1;
            self.page_operations -= size(&block);
            block.batch(Tier::Covered).for_each(|it| _ = self.unhindered.remove(&it.result));
            if self.passed.as_ref().is_none_or(|passed| block.number < *passed.start()) {
                self.done = Some(block.id());
            }
        }
        // It must not wait for blocks that are still to be hurried, since they may wait for the memory that it frees.
        self.is_second_reading |= self.next >= self.hurried.end && self.page.is_empty();
    }

    pub fn covered_root(&self, block: u64) -> Option<B256> {
        self.records.get(&BatchId::new(block, Tier::Covered)).map(|record| record.root)
    }
}

fn size(block: &Block) -> usize {
    1 + block.events.len() + block.computations().count()
}
