//! Works at the head while older blocks are still unread, and takes those in behind.
//!
//! An operand that the engine knows nothing of must come from an unread block. It is marked as expected, and what uses
//! it waits until it is fetched, copied with its batch, or computed again. Whichever comes first gives the same bytes.

use std::{collections::BTreeMap, io, ops::RangeInclusive};

use veilpay_protocol::{B256, BatchId, Block, BlockId, Handle, Tier};

use super::{Engine, GAPS_AT_ONCE, admit::Origin};
use crate::{
    Archive, Gap, Home, OldBlock, Presence, Record, Recording,
    history::{History, Pending},
};

/// Nothing is handed out while old blocks are started, so each call starts about this many operations at most.
const OPERATIONS_PER_ADVANCE: usize = 4096;
/// Each batch in the backlog takes some memory, so reading waits for copying once this many can be copied.
const MAX_BATCHES_TO_COPY: usize = 64;

impl<A: Archive> Engine<A> {
    /// The batches on disk whose checkpoints, if they have any, may be in blocks that are about to be skipped.
    pub fn unrecorded_batches(&self) -> Vec<BatchId> {
        self.backlog.unrecorded().map(|block| BatchId::new(block, Tier::BestEffort)).collect()
    }

    /// Leaves these final blocks for later, before any block is applied. Feed it the chain from after the last of them.
    ///
    /// `roots` holds the checkpoints of [`Self::unrecorded_batches`], as of that block or a later final one.
    pub fn skip(&mut self, blocks: RangeInclusive<u64>, roots: &BTreeMap<BatchId, B256>) -> io::Result<()> {
        self.blocks.finalized = *blocks.end();
        self.backlog.set_first_unread(Some(*blocks.start()));
        for (batch, &root) in roots {
            self.backlog.on_record(batch.block(), Record::long_final(root));
        }
        self.history = Some(History::new(blocks));
        self.backlog.advance(&mut self.archive, self.blocks.finalized)
    }

    /// Call it after [`Self::skip`]. The skipped blocks after `settled` are then [hurried](crate::history).
    pub fn hurry_after(&mut self, settled: u64) {
        if let Some(history) = &mut self.history {
            let first = (settled + 1).clamp(history.next, history.hurried.start);
            history.hurried = first..first;
        }
    }

    /// The block that a restart can resume after. `None` says only that none is newer than this process began with.
    pub fn resumable(&self, recording: &Recording) -> Option<BlockId> {
        let unread = self.history.as_ref().filter(|history| !history.is_read());
        let block = unread.map_or(recording.settled(), |history| history.done);
        block.filter(|block| {
            self.is_saved_through(block.number) && recording.is_recorded_through(block.number)
        })
    }

    /// Takes in one of the blocks that were wanted. Any other is ignored.
    pub fn take_old_block(&mut self, old: OldBlock) -> io::Result<()> {
        let may_hurry = self.may_hurry();
        let (OldBlock { block, .. }, Some(history)) = (&old, &mut self.history) else { return Ok(()) };
        let (number, home) = (block.number, Home::from(block.id()));
        // Anyone's program can have any block wanted, so its coming does not mean that there is room for its work.
        let is_to_hurry = may_hurry && history.hurry(number);
        let (is_for_page, mut needed) = (history.is_for_page(number), BTreeMap::new());
        let is_packed = self.archive.is_packed(block.id(), Tier::Covered)?;
        let is_to_complete = history.read_again(number) && !is_packed;
        if history.is_unread(number) {
            needed = history.read(number);
            let seen_later = history.records.remove(&BatchId::new(number, Tier::BestEffort));
            let record = old.best_effort_root.map(Record::long_final).or(seen_later);
            self.backlog.defer_old(&mut self.archive, block, record);
        }
        let is_hurried = history.hurried.contains(&number);
        if is_to_hurry || !is_hurried && (is_for_page || is_to_complete) {
            let batch = BatchId::new(number, Tier::Covered);
            history.records.extend(old.covered_root.map(|root| (batch, Record::long_final(root))));
        }
        if is_to_hurry {
            self.take_covered(block, self.plan(block)?)?;
            self.newly_promoted.extend(block.batch(Tier::Covered).map(|computation| computation.result));
            self.complete_if_done(number);
        }
        if is_for_page || is_to_complete {
            let mut missing = Vec::new();
            for program in block
                .programs()
                .filter(|program| !is_hurried && !is_packed && program.tier() == Tier::Covered)
            {
                missing.extend(self.expect(home, program)?);
            }
            let history = self.history.as_mut().expect("it has unread blocks");
            history.push(Pending { block: block.clone(), missing });
        }
        self.backlog.set_first_unread(self.history.as_ref().and_then(History::first_to_come));
        needed.into_iter().try_for_each(|(program, sponsor)| self.promote(&[program], sponsor))
    }

    /// The ledger cannot give this wanted block. It is wanted again after all the others, unless it is to be hurried.
    pub fn miss_old_block(&mut self, number: u64) {
        if let Some(history) = &mut self.history {
            history.miss(number);
            self.backlog.set_first_unread(history.first_to_come());
        }
    }

    pub(crate) fn wanted_blocks(&self, must_recompute: bool, is_held_back: bool) -> Vec<u64> {
        let Some(history) = &self.history else { return Vec::new() };
        let has_room = || self.backlog.uncopied(..history.next).nth(MAX_BATCHES_TO_COPY).is_none();
        history.wanted(self.may_hurry(), must_recompute || !is_held_back && has_room())
    }

    /// Newer work may fill the memory while it waits for the hurried blocks, so one of them can always be in it.
    fn may_hurry(&self) -> bool {
        let is_none_open =
            |history: &History| self.blocks.open.range(history.hurried.clone()).next().is_none();
        self.graph.bytes() < self.policy.max_backlog_bytes || self.history.as_ref().is_some_and(is_none_open)
    }

    /// The hurried batches that are recorded and not complete, with their roots.
    pub(super) fn adoptable_hurried(&self) -> impl Iterator<Item = (BatchId, B256)> {
        self.history.iter().flat_map(|history| {
            let open = self.blocks.open.range(history.hurried.clone());
            open.filter_map(|(&block, _)| {
                Some((BatchId::new(block, Tier::Covered), history.covered_root(block)?))
            })
        })
    }

    fn is_saved_through(&self, block: u64) -> bool {
        self.blocks.open.range(..=block).next().is_none()
            && self.blocks.packing.range(..=block).next().is_none()
    }

    /// The oldest covered batches of the page that lack something.
    pub(crate) fn history_gaps(&self) -> Vec<Gap> {
        let Some(history) = &self.history else { return Vec::new() };
        let gaps = history.page.iter().filter_map(|Pending { block, missing }| {
            let root = history.covered_root(block.number)?;
            let missing: Vec<_> = missing.iter().copied().filter(|&it| self.graph.is_pending(it)).collect();
            (!missing.is_empty()).then(|| Gap {
                batch: BatchId::new(block.number, Tier::Covered),
                root,
                missing,
            })
        });
        gaps.take(GAPS_AT_ONCE).collect()
    }

    /// Starts the page's blocks in order. One that has been copied is complete at once, and any other is computed.
    pub(crate) fn advance_history(&mut self, must_recompute: bool) -> io::Result<()> {
        let mut operations = 0;
        while operations < OPERATIONS_PER_ADVANCE
            && let Some(history) = &mut self.history
            && let Some(pending) = history.page.get_mut(history.started)
        {
            let (block, is_copied) = (pending.block.clone(), pending.has_all(&self.graph));
            if !is_copied && !must_recompute && history.covered_root(block.number).is_some() {
                break;
            }
            history.started += 1;
            operations += block.batch(Tier::Covered).count();
            if history.hurried.contains(&block.number) {
                continue;
            }
            if !(history.may_pass(block.number, is_copied) && self.pass_if_hindered(&block)?) {
                self.open_batch(&block, self.plan(&block)?)?;
                self.complete_if_done(block.number);
            }
        }
        let is_all_saved = self.is_saved_through(self.skipped_through());
        let Some(history) = &mut self.history else { return Ok(()) };
        let (open, packing, hurried) = (&self.blocks.open, &self.blocks.packing, history.hurried.clone());
        history.pop_while(|pending| {
            let block = pending.block.number;
            let is_saved = !open.contains_key(&block) && !packing.contains_key(&block);
            // A hurried block may wait for the second reading, which begins only when the page is empty.
            hurried.contains(&block) || is_saved && pending.has_all(&self.graph)
        });
        if history.is_read() && is_all_saved && !self.backlog.has_unfinished(history.blocks.clone()) {
            self.history = None;
        }
        Ok(())
    }

    /// Passes a block if any of its covered operations would wait for more than the page's own work, and then admits
    /// only the others. Returns whether it did.
    fn pass_if_hindered(&mut self, block: &Block) -> io::Result<bool> {
        let unhindered = &mut self.history.as_mut().expect("it has a page").unhindered;
        // One that has left the disk waits for no work. To pass its block would leave all later ones half done, and loose.
        let is_at_hand = |handle| {
            io::Result::Ok(match self.archive.ask_back(handle)? {
                Presence::Here => !self.graph.is_pending(handle) || self.graph.is_expected(handle),
                Presence::Coming => true,
                Presence::Absent => false,
            })
        };
        let (mut doing, mut left) = (Vec::new(), Vec::new());
        for program in block.programs().filter(|program| program.tier() == Tier::Covered) {
            for computation in &program.computations {
                let mut is_unhindered = true;
                for operand in computation.operation.operands() {
                    is_unhindered &= unhindered.contains(&operand) || is_at_hand(operand)?;
                }
                if is_unhindered {
                    unhindered.insert(computation.result);
                    doing.push((computation, program.sponsor));
                } else if !is_at_hand(computation.result)? {
                    left.push(computation.result);
                }
            }
        }
        if left.is_empty() {
            return Ok(false);
        }
        left.into_iter().for_each(|handle| self.graph.unexpect_if_unused(handle));
        for &(computation, sponsor) in &doing {
            self.admit(
                computation,
                Origin {
                    home: block.id().into(),
                    sponsor,
                    tier: Tier::Covered,
                    is_beside_mark: false,
                    entry: None,
                },
            )?;
        }
        let doing = doing.into_iter().map(|(computation, _)| computation.result).collect();
        self.history.as_mut().expect("it has a page").pass(doing);
        Ok(true)
    }

    /// Whether a covered batch up to this block is recorded, and not complete here. Skipped blocks do not count.
    pub(crate) fn lacks_recorded_work(&self, through: u64) -> bool {
        self.blocks.open.range(..=through).any(|(_, open)| open.was_recorded && open.missing > 0)
    }

    /// The same for best-effort batches, and for all work of the skipped blocks.
    pub(crate) fn lacks_history(&self, through: u64) -> bool {
        self.history.is_some() || self.backlog.uncopied(..=through).next().is_some()
    }

    /// The operands that have come to be expected since this was last called.
    pub(crate) fn take_lacking(&mut self) -> Vec<(Handle, Tier)> {
        std::mem::take(&mut self.lacking)
    }

    pub(crate) fn is_expected(&self, handle: Handle) -> bool {
        self.graph.is_expected(handle)
    }

    /// Whether this block was skipped, and is not hurried.
    pub(super) fn is_in_page(&self, block: u64) -> bool {
        self.history.as_ref().is_some_and(|it| it.blocks.contains(&block) && !it.hurried.contains(&block))
    }

    pub(super) fn was_skipped(&self, block: u64) -> bool {
        self.history.as_ref().is_some_and(|history| history.blocks.contains(&block))
    }

    /// The last block that was skipped, for as long as any of their work is undone.
    pub(super) fn skipped_through(&self) -> u64 {
        self.history.as_ref().map_or(0, |history| *history.blocks.end())
    }
}
