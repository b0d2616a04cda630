//! Takes in the chain. This is the only place where an operator handles a reorganization.

use std::{io, sync::Arc};

use alloy_primitives::map::{HashMap, HashSet};
use veilpay_protocol::{Address, BatchId, Block, ChainUpdate, Computation, Event, Tier};

use super::{Engine, admit::Origin, demand::walk_shares, paging::PAGES_PER_BLOCK};
use crate::{
    Archive, Home, Plan, Record,
    blocks::OpenBatch,
    graph::{Entry, NodeId},
    plan::{Item, covered},
};

/// What a dropped transaction computed is kept this many blocks past finality, in case it is sent again.
const KEEP_ABANDONED_BLOCKS: u64 = 8;

/// What is left to take in of a block.
#[must_use]
pub struct Admission<'a> {
    block: &'a Block,
    items: std::vec::IntoIter<Item>,
    /// Kept here between slices, so that no best-effort work spends them.
    walk_shares: HashMap<Address, usize>,
}

impl<A: Archive> Engine<A> {
    pub fn apply(&mut self, update: &ChainUpdate) -> io::Result<()> {
        match update {
            ChainUpdate::Commit(block) => {
                let all = self.commit(block, self.plan(block)?)?;
                self.admit_slice(all, usize::MAX).map(drop)
            }
            ChainUpdate::Revert(block) => self.revert(block),
            ChainUpdate::Finalize(block) => self.finalize(block.number),
        }
    }

    /// Begins a commit, for a caller that has planned the block on another thread. [`Self::admit_slice`] does the rest.
    ///
    /// Best-effort programs cost nothing here. They stay in their block until it is final.
    pub fn commit<'a>(&mut self, block: &'a Arc<Block>, plan: Plan) -> io::Result<Admission<'a>> {
        self.head = block.number;
        self.blocks.commit(block);
        self.queue.advance(&self.graph, block.number);
        records(block, Tier::BestEffort)
            .for_each(|(recorded, record)| self.backlog.on_record(recorded, record));
        for (recorded, _) in records(block, Tier::Covered) {
            self.blocks.open.entry(recorded).and_modify(|open| open.was_recorded = true);
        }

        if let Some(history) = &mut self.history {
            for tier in [Tier::Covered, Tier::BestEffort] {
                for (of, record) in records(block, tier) {
                    if history.is_to_come(of) || tier == Tier::Covered && history.blocks.contains(&of) {
                        history.records.insert(BatchId::new(of, tier), record);
                    }
                }
            }
        }
        for (program, sponsor) in self.paid.take_inherited() {
            self.promote(&[program], sponsor)?;
        }
        self.begin_covered(block, plan)
    }

    /// Takes in about this many more operations, and returns what is left. Until nothing is, the engine may only be
    /// resized, be told of demand, and hand out and end jobs. So a large block need not stop the slots.
    pub fn admit_slice<'a>(
        &mut self,
        mut rest: Admission<'a>,
        mut operations: usize,
    ) -> io::Result<Option<Admission<'a>>> {
        self.walk_shares = rest.walk_shares;
        while operations > 0
            && let Some(item) = rest.items.next()
        {
            let steps = if let Item::Task { task, .. } = &item { task.steps.len() } else { 1 };
            operations = operations.saturating_sub(steps);
            self.admit_item(rest.block, item)?;
        }
        if rest.items.len() > 0 {
            return Ok(Some(Admission { walk_shares: std::mem::take(&mut self.walk_shares), ..rest }));
        }
        let early_demand = self.early_demand.take().unwrap_or_default();
        covered(rest.block).try_for_each(|program| self.take_marks(&program.awaited))?;
        self.take_demand(rest.block);
        self.demand(&early_demand);
        self.turn_pages(PAGES_PER_BLOCK)?;
        Ok(None)
    }

    pub(super) fn plan(&self, block: &Block) -> io::Result<Plan> {
        Plan::new(block, self.capacity.costs, &self.policy, &self.archive)
    }

    pub(super) fn take_covered(&mut self, block: &Block, plan: Plan) -> io::Result<()> {
        let all = self.begin_covered(block, plan)?;
        self.admit_slice(all, usize::MAX).map(drop)
    }

    fn begin_covered<'a>(&mut self, block: &'a Block, plan: Plan) -> io::Result<Admission<'a>> {
        self.early_demand = Some(Vec::new());
        Ok(Admission { block, items: self.open(block, plan)?.into_iter(), walk_shares: walk_shares(block) })
    }

    /// Admits a block's covered operations.
    pub(super) fn open_batch(&mut self, block: &Block, plan: Plan) -> io::Result<()> {
        self.open(block, plan)?.into_iter().try_for_each(|item| self.admit_item(block, item))
    }

    /// Opens the block's covered batch, and returns what is to be admitted for it. What it pays for goes ahead even if
    /// the batch itself has nothing to compute.
    fn open(&mut self, block: &Block, Plan { mut items, handles }: Plan) -> io::Result<Vec<Item>> {
        if handles.is_empty() || self.archive.is_packed(block.id(), Tier::Covered)? {
            items.retain(|item| matches!(item, Item::PayFor { .. }));
        }
        if handles.is_empty() {
            return Ok(items);
        }
        let open = OpenBatch {
            block: block.id(),
            handles,
            missing: 0,
            partial_sums: Vec::new(),
            was_recorded: false,
        };
        self.blocks.open.insert(block.number, open);
        Ok(items)
    }

    fn admit_item(&mut self, block: &Block, item: Item) -> io::Result<()> {
        match item {
            Item::PayFor { programs, sponsor } => self.promote(&programs, sponsor)?,
            Item::Task { task, sponsor, is_beside_mark } => {
                let (home, entry) = (block.id().into(), Some(Entry::Covered(block.number)));
                let origin = Origin { home, sponsor, tier: Tier::Covered, is_beside_mark, entry };
                let missing = self.admit_task(task, origin)?;
                self.blocks.open.get_mut(&block.number).expect("its batch was opened").missing += missing;
            }
        }
        Ok(())
    }

    /// Whatever depends on a block's handles is in that block or a newer one, so nothing is left dangling.
    /// Finished ciphertexts stay for a while: the same transactions usually come back, and then cost nothing.
    fn revert(&mut self, block: &Block) -> io::Result<()> {
        self.recall_block(block.number)?;
        records(block, Tier::BestEffort)
            .for_each(|(recorded, _)| self.backlog.on_record_reverted(recorded, block.number));
        // Without its checkpoint a batch cannot be copied, so what was left to be adopted is computed after all.
        for (recorded, _) in records(block, Tier::Covered) {
            let Some(open) = self.blocks.open.get_mut(&recorded) else { continue };
            open.was_recorded = false;
            self.offer_batch(recorded);
        }
        if let Some(history) = &mut self.history {
            history.records.retain(|_, record| record.holder != block.number);
        }
        // A node has an entry for each repeat of it in the window, so to visit it for each repeat would be quadratic.
        let mut visited = HashSet::<NodeId>::default();
        for computation in block.computations() {
            let Some((id, _)) = self.graph.maker(computation.result).filter(|(id, _)| visited.insert(*id))
            else {
                continue;
            };
            let node = self.graph.get_mut(id).expect("it was just there");
            node.entries.retain(|entry| *entry != Entry::Covered(block.number));
            if node.home.number == block.number {
                self.queue.refund(node);
                self.cancel(id);
            }
        }
        for Computation { result, .. } in block.computations() {
            if self.graph.home_of_expected(*result) == Some(block.id().into()) {
                self.graph.take_expected(*result);
            }
        }
        self.last_job_before_revert = self.next_job;
        // The block may have held a checkpoint, without which work that was to be copied is paid for instead.
        self.promoted.clear();
        self.paid.revert(block.number);
        if let Some(open) = self.blocks.revert(block.number) {
            self.discard(&open.partial_sums);
        }
        Ok(())
    }

    fn finalize(&mut self, number: u64) -> io::Result<()> {
        for block in self.blocks.finalize(number) {
            self.backlog.defer(&mut self.archive, &block);
            self.complete_if_done(block.number);
        }
        self.backlog.advance(&mut self.archive, self.blocks.finalized)?;
        self.paid.finalize(&mut self.archive, number);
        // What only an abandoned block seems to emit may be of a skipped one too, and in use.
        for home in self.archive.homes().into_iter().filter(|_| self.history.is_none()) {
            let is_old = home == Home::UNREAD || home.number + KEEP_ABANDONED_BLOCKS <= self.blocks.finalized;
            if is_old && !self.is_live(home) {
                self.archive.discard(home);
            }
        }
        Ok(())
    }
}

fn records(block: &Block, tier: Tier) -> impl Iterator<Item = (u64, Record)> {
    block.events.iter().filter_map(move |event| match *event {
        Event::Recorded { batch, root } if batch.tier() == tier => {
            Some((batch.block(), Record { holder: block.number, root }))
        }
        _ => None,
    })
}
