//! Takes in the chain. This is the only place where an operator handles a reorganization.

use std::{io, sync::Arc};

use alloy_primitives::map::HashSet;
use smallvec::SmallVec;
use veilpay_protocol::{Address, BatchId, Block, ChainUpdate, Computation, Event, Handle, Program, Tier};

use super::Engine;
use crate::{
    Archive, Computed, Home, Record,
    blocks::OpenBatch,
    graph::{Entry, Node, Priority},
    policy::CostClass,
};

/// What a dropped transaction computed is kept this many blocks past finality, in case it is sent again.
const KEEP_ABANDONED_BLOCKS: u64 = 8;

/// Where an operation comes from, and whether it is paid for.
#[derive(Clone, Copy)]
pub struct Origin {
    pub home: Home,
    pub sponsor: Address,
    pub tier: Tier,
}

impl<A: Archive> Engine<A> {
    pub fn apply(&mut self, update: &ChainUpdate) -> io::Result<()> {
        match update {
            ChainUpdate::Commit(block) => self.commit(block),
            ChainUpdate::Revert(block) => {
                self.revert(block);
                Ok(())
            }
            ChainUpdate::Finalize(block) => self.finalize(block.number),
        }
    }

    /// Best-effort programs cost nothing here. They stay in their block until it is final.
    fn commit(&mut self, block: &Arc<Block>) -> io::Result<()> {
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
                let first = if tier == Tier::Covered { *history.blocks.start() } else { history.next };
                let skipped =
                    records(block, tier).filter(|(of, _)| (first..=*history.blocks.end()).contains(of));
                history.records.extend(skipped.map(|(of, record)| (BatchId::new(of, tier), record)));
            }
        }
        self.take_covered(block)
    }

    pub(super) fn take_covered(&mut self, block: &Block) -> io::Result<()> {
        self.share_walks(block);
        self.open_batch(block, true)?;
        covered(block).for_each(|program| self.take_marks(program));
        self.take_demand(block);
        Ok(())
    }

    /// Admits a block's covered operations. Unless it `may_compute` any, it has no use for what they build on.
    pub(super) fn open_batch(&mut self, block: &Block, may_compute: bool) -> io::Result<()> {
        if block.batch(Tier::Covered).next().is_none() {
            return Ok(());
        }
        let (mut handles, mut missing, mut listed) = (Vec::new(), 0, HashSet::<Handle>::default());
        let is_packed = self.archive.is_packed(block.id(), Tier::Covered)?;
        for program in covered(block).filter(|_| !is_packed) {
            if may_compute {
                self.promote(&program.builds_on, program.sponsor)?;
            }
            let origin = Origin { home: block.id().into(), sponsor: program.sponsor, tier: Tier::Covered };
            for computation in program.computations.iter().filter(|it| listed.insert(it.result)) {
                missing +=
                    usize::from(self.admit(computation, origin, Some(Entry::Covered(block.number)))?);
                handles.push(computation.result);
                self.queue.pay_again(&mut self.graph, computation.result);
            }
        }
        let open =
            OpenBatch { block: block.id(), handles, missing, partial_sums: Vec::new(), was_recorded: false };
        self.blocks.open.insert(block.number, open);
        Ok(())
    }

    /// Puts an operation into the graph, unless it was computed before. Returns whether it is still to be done.
    pub(super) fn admit(
        &mut self,
        computation @ Computation { result: handle, operation }: &Computation,
        Origin { home, sponsor, tier }: Origin,
        entry: Option<Entry>,
    ) -> io::Result<bool> {
        let (handle, mut may_be_ready, mut is_promoted) = (*handle, true, false);
        if let Some(node) = self.graph.get_mut(handle) {
            node.entries.extend(entry);
            is_promoted = tier == Tier::Covered && node.priority == Priority::BestEffort;
            may_be_ready = home.number < node.home.number;
            if may_be_ready {
                // The node now outlives the block that brought it, and so any shortcut made for that block.
                node.home = home;
                self.expect_operands(operation, home, tier)?;
                self.graph.rewrite(handle, operation.clone());
            }
        } else if self.claim(computation, home)? {
            return Ok(false);
        } else {
            self.expect_operands(operation, home, tier)?;
            self.next_position += 1;
            let deepest = operation.operands().map(|operand| self.graph.depth(operand)).max();
            let node = Node {
                operation: operation.clone(),
                home,
                sponsor,
                priority: Priority::BestEffort,
                position: self.next_position,
                covered_in: 0,
                due_us: 0,
                paid_us: 0,
                work_us: self.capacity.costs.work_us(operation),
                depth: deepest.unwrap_or(0).saturating_add(1),
                path_us: self.path_to(operation, sponsor),
                if_requested: Priority::Requested,
                requested: false,
                entries: entry.into_iter().collect(),
                dependents: SmallVec::new(),
            };
            self.graph.insert(handle, node);
        }
        if tier == Tier::Covered
            && let Some(node) = self.graph.raise(handle, Priority::Covered)
        {
            self.next_position += 1;
            (node.sponsor, node.covered_in, node.position) = (sponsor, self.head, self.next_position);
            (node.due_us, node.paid_us) = (self.queue.now_us(), self.queue.now_us());
            may_be_ready = true;
            self.inherit_urgency(handle);
        }
        if is_promoted && self.history.is_some() {
            let expected = operation.operands().filter(|&operand| self.graph.is_expected(operand));
            self.lacking.extend(expected.map(|operand| (operand, tier)));
        }
        if may_be_ready {
            self.queue.offer(&self.graph, handle);
        }
        Ok(true)
    }

    /// Whether the handle is computed. If so, its value will live at least as long as `home`.
    pub(super) fn claim(&mut self, computation: &Computation, home: Home) -> io::Result<bool> {
        let (handle, own) = (computation.result, self.archive.home(computation.result));
        if own.is_some_and(|own| own == home || own.number <= home.number && self.is_live(own)) {
            return Ok(true);
        }
        let Some(ciphertext) = self.archive.values(&[handle])?.pop().flatten() else { return Ok(false) };
        if own.is_some() {
            // A fetched operand came without its operation.
            let rejected = CostClass::of(&computation.operation).is_rejected(&ciphertext);
            self.archive.put(home, rejected, Computed { handle, ciphertext });
        }
        Ok(true)
    }

    /// Whatever depends on a block's handles is in that block or a newer one, so nothing is left dangling.
    /// Finished ciphertexts stay for a while: the same transactions usually come back, and then cost nothing.
    fn revert(&mut self, block: &Block) {
        records(block, Tier::BestEffort)
            .for_each(|(recorded, _)| self.backlog.on_record_reverted(recorded, block.number));
        // Without its checkpoint a batch cannot be copied, so what was left to be adopted is computed after all.
        for (recorded, _) in records(block, Tier::Covered) {
            let Some(open) = self.blocks.open.get_mut(&recorded) else { continue };
            open.was_recorded = false;
            open.handles.iter().for_each(|&handle| self.queue.offer(&self.graph, handle));
        }
        if let Some(history) = &mut self.history {
            history.records.retain(|_, record| record.holder != block.number);
        }
        // A node has an entry for each repeat of it in the window, so to visit it for each repeat would be quadratic.
        let mut visited = HashSet::<Handle>::default();
        for computation in block.computations().filter(|it| visited.insert(it.result)) {
            let Some(node) = self.graph.get_mut(computation.result) else { continue };
            node.entries.retain(|entry| *entry != Entry::Covered(block.number));
            if node.home.number == block.number {
                self.queue.refund(node);
                self.graph.remove(computation.result);
            }
        }
        // The block may have held a checkpoint, without which work that was to be copied is paid for instead.
        self.promoted.clear();
        if let Some(open) = self.blocks.revert(block.number) {
            self.discard(&open.partial_sums);
        }
    }

    fn finalize(&mut self, number: u64) -> io::Result<()> {
        for block in self.blocks.finalize(number) {
            self.backlog.defer(&mut self.archive, &block);
            self.complete_if_done(block.number);
        }
        self.backlog.advance(&mut self.archive, self.blocks.finalized)?;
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

pub(super) fn covered(block: &Block) -> impl Iterator<Item = &Program> {
    block.programs().filter(|program| program.tier() == Tier::Covered)
}

fn records(block: &Block, tier: Tier) -> impl Iterator<Item = (u64, Record)> {
    block.events.iter().filter_map(move |event| match *event {
        Event::Recorded { batch, root } if batch.tier() == tier => {
            Some((batch.block(), Record { holder: block.number, root }))
        }
        _ => None,
    })
}
