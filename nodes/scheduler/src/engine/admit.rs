//! Puts operations into the graph.

use std::io;

use veilpay_protocol::{Address, Computation, Handle, Tier, table::FOOTER};

use super::Engine;
use crate::{
    Archive, Computed, Home,
    graph::{Edges, Entry, Node, NodeId, Priority},
    plan::{Shape, Task},
    policy::CostClass,
};

/// A handle with a longer path of unfinished operations than this counts as a sum over many programs. So does any
/// of a table's footer.
const LEAST_DEPTH_OF_TOTAL: u32 = 16;

/// A verdict stands ahead of its place by this much work for each slot. Otherwise a long line runs out of rows, and
/// then hands out all its verdicts at once, whose arithmetic takes seconds while the slots stand idle.
const VERDICT_LEAD_US: u64 = 2_000_000;

/// Where an operation comes from, and whether it is paid for.
#[derive(Clone, Copy)]
pub struct Origin {
    pub home: Home,
    pub sponsor: Address,
    pub tier: Tier,
    /// A program that marks a result says that its other results are less urgent.
    pub is_beside_mark: bool,
    pub entry: Option<Entry>,
}

impl<A: Archive> Engine<A> {
    /// Returns how many of its steps are still to be done. If they all seem new, the disk is not asked about them.
    pub(super) fn admit_task(&mut self, task: Task, origin: Origin) -> io::Result<usize> {
        task.steps.iter().try_for_each(|step| self.recall_maker(step.result))?;
        let is_known = |it| {
            self.graph.is_pending(it) || self.orphans.contains_key(&it) || self.archive.home(it).is_some()
        };
        let steps = task.steps.len();
        if self.is_in_page(origin.home.number) || task.steps.iter().any(|step| is_known(step.result)) {
            return task.steps.iter().map(|step| self.admit(step, origin).map(usize::from)).sum();
        }
        self.insert(task, origin).map(|()| steps)
    }

    /// Puts one operation into the graph, unless it was computed before. Returns whether it is still to be done.
    pub(super) fn admit(&mut self, step: &Computation, origin: Origin) -> io::Result<bool> {
        if self.claim(step, origin.home)? {
            return Ok(false);
        }
        let Some(id) = self.isolate(step.result) else {
            return self.insert(Task::single(step), origin).map(|()| true);
        };
        let node = self.graph.get_mut(id).expect("it was just isolated");
        node.entries.extend(origin.entry);
        node.is_repeated = true;
        let is_promoted = origin.tier == Tier::Covered && node.priority == Priority::BestEffort;
        if origin.home.number < node.home.number {
            // The node now outlives the block that brought it, and so any shortcut made for that block.
            node.home = origin.home;
            let needs = self.needs_of(&Task::single(step), origin)?;
            self.graph.rewrite(id, step.clone(), needs.into_iter().map(|(need, _)| need).collect());
            self.queue.offer(&self.graph, id);
        }
        if is_promoted && self.history.is_some() {
            let expected = step.operation.operands().filter(|&operand| self.graph.is_expected(operand));
            self.lacking.extend(expected.map(|operand| (operand, origin.tier)));
        }
        self.cover(id, origin);
        if origin.tier == Tier::Covered && origin.entry.is_some() {
            self.queue.pay_again(&mut self.graph, id);
        }
        Ok(true)
    }

    /// Whether the handle is computed. If so, its value will live at least as long as `home`.
    pub(super) fn claim(&mut self, step: &Computation, home: Home) -> io::Result<bool> {
        self.recall_maker(step.result)?;
        let (handle, own) = (step.result, self.archive.home(step.result));
        if own.is_some_and(|own| own == home || own.number <= home.number && self.is_live(own)) {
            return Ok(true);
        }
        let Some(ciphertext) = self.archive.values(&[handle])?.pop().flatten() else { return Ok(false) };
        if own.is_some() {
            // A fetched operand came without its operation.
            let rejected = CostClass::of(&step.operation).is_rejected(&ciphertext);
            self.archive.put(home, rejected, &Computed { handle, ciphertext });
        }
        Ok(true)
    }

    /// The node that makes this handle and no other, if it is still to be made.
    pub(super) fn isolate(&mut self, handle: Handle) -> Option<NodeId> {
        let (id, node) = self.graph.maker(handle)?;
        let (steps, at) = (node.steps.len(), node.steps.iter().position(|step| step.result == handle)?);
        Some(if steps == 1 { id } else { self.split(id, 1..steps)[at] })
    }

    pub(super) fn split(&mut self, id: NodeId, cuts: impl Iterator<Item = usize>) -> Vec<NodeId> {
        let pieces = self.graph.split(id, cuts, &self.capacity.costs);
        pieces.iter().for_each(|&piece| self.queue.offer(&self.graph, piece));
        pieces
    }

    /// Splits the handle's task if its other steps could make whoever wants this one wait long.
    pub(super) fn expose(&mut self, handle: Handle, to: Option<Address>) -> Option<NodeId> {
        let (id, node) = self.graph.maker(handle)?;
        let holds_up = match node.shape {
            Shape::Chain => node.last() != handle,
            Shape::Bundle => {
                to.is_some_and(|it| it != node.sponsor) || node.is_parked(self.policy.long_chain_ms)
            }
        };
        if holds_up { self.isolate(handle) } else { Some(id) }
    }

    fn insert(&mut self, task: Task, origin: Origin) -> io::Result<()> {
        let needs = self.needs_of(&task, origin)?;
        // Steps that come before the link of a chain would lengthen the chain.
        let waiting = needs
            .iter()
            .filter_map(|&(id, step)| Some((self.graph.get(id)?.path_us, step)))
            .filter(|it| it.0 > 0);
        if let Some((_, link @ 1..)) =
            waiting.max_by_key(|&(path_us, step)| (path_us, std::cmp::Reverse(step)))
        {
            let (before, rest) = task.steps.split_at(link);
            return [before, rest]
                .into_iter()
                .try_for_each(|it| self.insert(Task::new(it.into(), task.shape, task.depth), origin));
        }
        let needs: Edges = needs.into_iter().map(|(need, _)| need).collect();
        let node = Node::new(task.steps, task.shape, origin.home, origin.sponsor, &self.capacity.costs);
        self.next_position += node.steps.len() as u64;
        let node = Node {
            position: self.next_position,
            depth: self
                .graph
                .behind(&needs)
                .map(|(_, it)| it.depth)
                .max()
                .unwrap_or(0)
                .saturating_add(task.depth),
            path_us: self.path_to(&needs, node.work_us, origin.sponsor),
            job: self.orphans.remove(&node.last()),
            entries: origin.entry.into_iter().collect(),
            needs,
            ..node
        };
        let id = self.graph.insert(node);
        match origin.tier {
            Tier::Covered => self.cover(id, origin),
            Tier::BestEffort => self.queue.offer(&self.graph, id),
        }
        Ok(())
    }

    fn cover(&mut self, id: NodeId, origin: Origin) {
        let Some(node) = self.graph.get_mut(id).filter(|_| origin.tier == Tier::Covered) else { return };
        if origin.is_beside_mark && node.if_requested == Priority::Requested {
            node.if_requested = match node.depth {
                ..=LEAST_DEPTH_OF_TOTAL if node.last().row() != Some(FOOTER) => Priority::Secondary,
                _ if node.is_parked(self.policy.long_chain_ms) => Priority::LongTotal,
                _ => Priority::Total,
            };
        }
        if let Some(node) = self.graph.raise(id, Priority::Covered) {
            self.next_position += node.steps.len() as u64;
            (node.sponsor, node.covered_in, node.position) = (origin.sponsor, self.head, self.next_position);
            let lead_us = if node.is_verdict() { VERDICT_LEAD_US * self.capacity.slots } else { 0 };
            (node.due_us, node.paid_us) = (self.queue.now_us().saturating_sub(lead_us), self.queue.now_us());
            self.inherit_urgency(id);
            self.queue.offer(&self.graph, id);
        }
    }

    /// What a task must wait for, each with the first step that does.
    fn needs_of(&mut self, task: &Task, origin: Origin) -> io::Result<Vec<(NodeId, usize)>> {
        // A newer block may repeat an old operation, and would take it away again if it were reverted.
        let is_in_doubt = |&operand: &Handle| match self.graph.maker(operand) {
            Some((_, maker)) => maker.home.number > origin.home.number,
            None if let Some(page) = self.shelf.page_of(operand) => page.block() > origin.home.number,
            None => self.history.is_some() && self.archive.home(operand).is_none(),
        };
        let may_doubt = self.history.is_some() || origin.home.number < self.head;
        let doubted: Vec<_> =
            task.operands.iter().map(|it| it.0).filter(|it| may_doubt && is_in_doubt(it)).collect();
        let mut at_hand = Vec::new();
        for (value, operand) in self.archive.values(&doubted)?.into_iter().zip(doubted) {
            if value.is_some() {
                at_hand.push(operand);
            } else if self.history.is_some() {
                self.graph.expect(operand, Home::UNREAD, CostClass::Add);
                self.lacking.push((operand, origin.tier));
            }
        }
        loop {
            let mut needs = Vec::new();
            for &(operand, step) in task.operands.iter().filter(|it| !at_hand.contains(&it.0)) {
                needs.extend(self.expose(operand, Some(origin.sponsor)).map(|id| (id, step)));
            }
            // Exposing one operand may have split the maker of another.
            if needs.iter().all(|&(id, _)| self.graph.get(id).is_some()) {
                let lacking = task.operands.iter().filter(|it| !at_hand.contains(&it.0));
                needs.extend(lacking.filter_map(|&(it, step)| Some((self.expectation(it)?, step))));
                return Ok(needs);
            }
        }
    }
}
