//! Takes in the chain. This is the only place where an operator handles a reorganization.

use std::{io, sync::Arc};

use alloy_primitives::map::HashSet;
use smallvec::SmallVec;
use veilpay_protocol::{
    Address, BatchId, Block, ChainUpdate, Computation, Digest, Event, Handle, Program, Tier,
};

use super::Engine;
use crate::{
    Archive, Home, Record, Row,
    blocks::OpenBatch,
    graph::{Entry, Node, Priority},
    manifest::{PartialManifest, Resolved},
    policy::CostClass,
};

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
        self.blocks.commit(&mut self.archive, block);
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
        let (mut manifest, mut listed) = (PartialManifest::new(block.number), HashSet::<Handle>::default());
        for program in covered(block) {
            if may_compute {
                self.promote(&program.builds_on, program.sponsor)?;
            }
            let origin = Origin { home: block.id().into(), sponsor: program.sponsor, tier: Tier::Covered };
            for computation in program.computations.iter().filter(|it| listed.insert(it.result)) {
                let entry = Entry::Covered { block: block.number, index: manifest.next_index() };
                manifest.push(computation.result, self.admit(computation, origin, Some(entry))?);
                self.queue.pay_again(&mut self.graph, computation.result);
            }
        }
        if !listed.is_empty() {
            let open =
                OpenBatch { block: block.id(), manifest, partial_sums: Vec::new(), was_recorded: false };
            self.blocks.open.insert(block.number, open);
        }
        Ok(())
    }

    /// Puts an operation into the graph, or returns its digest if it was computed before.
    pub(super) fn admit(
        &mut self,
        computation @ Computation { result: handle, operation }: &Computation,
        Origin { home, sponsor, tier }: Origin,
        entry: Option<Entry>,
    ) -> io::Result<Option<Resolved>> {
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
        } else if let Some(resolved) = self.claim_row(computation, home)? {
            return Ok(Some(resolved));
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
        Ok(None)
    }

    /// Returns a computed handle's digest, and sees to it that its row lives at least as long as `home`.
    pub(super) fn claim_row(
        &mut self,
        Computation { result: handle, operation }: &Computation,
        home: Home,
    ) -> io::Result<Option<Resolved>> {
        let Some(row) = self.archive.row(*handle)? else { return Ok(None) };
        let (digest, listed_in) = (Digest::of(&row.ciphertext), row.listed_in);
        if row.home != home && (home.number < row.home.number || !self.blocks.is_canonical(row.home)) {
            // A fetched operand came without its operation.
            let rejected = CostClass::of(operation).is_rejected(&row.ciphertext);
            self.archive.put_row(*handle, Row { home, rejected, ..row });
        }
        Ok(Some(Resolved { digest, listed_in }))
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
            open.manifest.handles().for_each(|handle| self.queue.offer(&self.graph, handle));
        }
        if let Some(history) = &mut self.history {
            history.records.retain(|_, record| record.holder != block.number);
        }
        // A node has an entry for each repeat of it in the window, so to visit it for each repeat would be quadratic.
        let mut visited = HashSet::<Handle>::default();
        for computation in block.computations().filter(|it| visited.insert(it.result)) {
            let Some(node) = self.graph.get_mut(computation.result) else { continue };
            node.entries
                .retain(|entry| !matches!(entry, Entry::Covered { block: of, .. } if *of == block.number));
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
            self.blocks.drop_draft(&mut self.archive, block.id().into());
            self.backlog.defer(&mut self.archive, &block);
            self.complete_if_done(block.number);
        }
        self.backlog.advance(&mut self.archive, self.blocks.finalized)?;
        // What only an abandoned block seems to emit may be of a skipped one too, and in use.
        if self.history.is_some() { Ok(()) } else { self.blocks.reclaim(&mut self.archive) }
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
