//! Moves covered work between the graph and the [shelf](crate::shelf), so that a backlog which nobody waits for does not
//! keep new blocks out.
//!
//! While memory is nearly full, a hand goes round the open batches and shelves what it finds. A page comes back when
//! something urgent needs it, and otherwise in the ledger's order, into a window that has room of its own. Nothing in
//! that window waits for the shelf, so it always drains, and its work ages like any other.
//!
//! A task in the graph waits for a shelved handle as for an [expected](crate::graph::Expected) one.

use std::{collections::VecDeque, io};

use alloy_primitives::map::HashSet;
use veilpay_protocol::Handle;

use super::Engine;
use crate::{
    Archive,
    graph::{Edges, Entry, Node, NodeId, Priority},
    policy::CostClass,
    shelf::PageId,
    shortcut::is_partial_sum,
};

/// In sixteenths of the memory for undone work: where shelving begins, and where the window may grow beyond its own.
const SHELVE_FROM: u64 = 13;
const PLENTY_BELOW: u64 = 8;
/// The window has one operation for so many bytes of that memory, which comes to a sixteenth at most.
const BYTES_PER_WINDOW_OPERATION: u64 = 16 * 450;

/// Nothing is handed out while pages move. So between blocks few do, and after one about as many as the largest has.
pub(super) const PAGES_PER_CALL: usize = 4;
pub(super) const PAGES_PER_BLOCK: usize = 1024;

#[derive(Default)]
pub(super) struct Pager {
    hand: PageId,
    /// No page before this one is shelved.
    window_end: PageId,
    /// The node of each operation that has come back in order, from the oldest that is undone.
    window: VecDeque<NodeId>,
}

impl<A: Archive> Engine<A> {
    /// Moves at most so many pages.
    pub(super) fn turn_pages(&mut self, most: usize) -> io::Result<()> {
        self.shelf.delete_stale(&mut self.archive);
        let sixteenth = self.policy.max_backlog_bytes / 16;
        for _ in 0..most {
            // Skipped blocks come out of order, and a block that is being taken in has yet to get its marks.
            let may_shelve = self.history.is_none() && self.early_demand.is_none();
            let has_shelved =
                may_shelve && self.backlog_bytes() > SHELVE_FROM * sixteenth && self.move_hand();
            let wanted = self.shelf.next_wanted().filter(|_| !self.is_full());
            wanted.map_or(Ok(()), |page| self.recall(page))?;
            let oldest = self.next_for_window(self.backlog_bytes() < PLENTY_BELOW * sixteenth);
            oldest.map_or(Ok(()), |page| self.recall(page))?;
            if !has_shelved && wanted.or(oldest).is_none() {
                break;
            }
        }
        Ok(())
    }

    /// Brings back the handle's task, if it is shelved, because it is about to change.
    pub(super) fn recall_maker(&mut self, handle: Handle) -> io::Result<()> {
        self.shelf.page_of(handle).map_or(Ok(()), |page| self.recall(page))
    }

    /// Brings back all of the newest block, which is about to be reverted.
    pub(super) fn recall_block(&mut self, block: u64) -> io::Result<()> {
        self.pager.window_end = self.pager.window_end.min(PageId::first_of(block));
        while let Some(page) = self.shelf.first_from(PageId::first_of(block)) {
            self.recall(page)?;
        }
        Ok(())
    }

    /// The edge by which to wait for a handle that is expected or shelved.
    pub(super) fn expectation(&mut self, handle: Handle) -> Option<NodeId> {
        if let Some(page) = self.shelf.page_of(handle) {
            self.graph.expect(handle, self.blocks.open[&page.block()].block.into(), CostClass::Add);
        }
        self.graph.expectation(handle)
    }

    fn next_for_window(&mut self, has_plenty: bool) -> Option<PageId> {
        let Pager { window, window_end, .. } = &mut self.pager;
        while window.pop_front_if(|oldest| self.graph.get(*oldest).is_none()).is_some() {}
        let has_room = window.len() as u64 <= self.policy.max_backlog_bytes / BYTES_PER_WINDOW_OPERATION;
        let oldest = self.shelf.first_from(PageId::default()).filter(|_| has_room || has_plenty);
        oldest.inspect(|page| *window_end = page.next())
    }

    /// Returns whether there was a batch to look at.
    fn move_hand(&mut self) -> bool {
        let Pager { hand, window_end, .. } = self.pager;
        let batch_from = |page: PageId| {
            let (&block, open) = self.blocks.open.range(page.block()..).next()?;
            Some((page.max(PageId::first_of(block)), open))
        };
        let Some((page, open)) = batch_from(hand.max(window_end)).or_else(|| batch_from(window_end)) else {
            return false;
        };
        let handles = open.handles.chunks(self.policy.operations_per_page).nth(page.index());
        self.pager.hand = if handles.is_some() { page.next() } else { PageId::first_of(page.block() + 1) };
        if let Some(handles) = handles.filter(|_| !self.shelf.holds(page)) {
            self.shelve(page, handles.to_vec());
        }
        true
    }

    /// A task with results in two pages is cut between them.
    fn shelve(&mut self, page: PageId, handles: Vec<Handle>) {
        let (mut nodes, of_page) = (Vec::new(), HashSet::<Handle>::from_iter(handles.iter().copied()));
        for handle in handles.into_iter().rev() {
            let may_go = |(_, node): &(_, &Node)| self.may_shelve(node, page);
            let Some((id, node)) = self.graph.maker(handle).filter(may_go) else { continue };
            let is_here = |at: usize| of_page.contains(&node.steps[at].result);
            let cuts: Vec<_> = (1..node.steps.len()).filter(|&at| is_here(at - 1) != is_here(at)).collect();
            if !cuts.is_empty() {
                self.split(id, cuts.into_iter());
            }
            let (id, _) = self.graph.maker(handle).expect("it was just there");
            nodes.extend(self.graph.replace_by_expectations(id).map(|node| *node));
        }
        if nodes.is_empty() {
            return;
        }
        nodes.reverse();
        self.shelf.put(&mut self.archive, page, &nodes);
        let shelved = nodes.iter().flat_map(Node::operands).filter(|&it| self.shelf.page_of(it).is_some());
        shelved.for_each(|operand| self.graph.unexpect_if_abandoned(operand));
    }

    /// Only its own block's batch may wait for it, and nothing may be about to bring its results.
    fn may_shelve(&self, node: &Node, page: PageId) -> bool {
        node.priority == Priority::Covered
            && node.job.is_none()
            && !node.is_repeated
            && node.entries[..] == [Entry::Covered(page.block())]
            && node.results().all(|it| self.graph.home_of_expected(it).is_none_or(|home| home == node.home))
            && !node.operands().any(is_partial_sum)
    }

    fn recall(&mut self, page: PageId) -> io::Result<()> {
        let (nodes, demand) = self.shelf.take(&mut self.archive, page)?;
        // A later operation may repeat an operand that is at hand.
        let is_undone = |&it: &Handle| self.graph.maker(it).is_some() || self.shelf.page_of(it).is_some();
        let undone: Vec<_> = nodes.iter().flat_map(Node::operands).filter(is_undone).collect();
        let values = self.archive.values(&undone)?;
        let at_hand: HashSet<_> =
            undone.into_iter().zip(values).filter_map(|(it, value)| value.and(Some(it))).collect();

        let mut recalled = Vec::new();
        for node in nodes {
            let (mut needs, steps) = (Edges::new(), node.steps.len());
            for operand in node.operands().filter(|it| !at_hand.contains(it)) {
                needs.extend(self.graph.maker(operand).map(|(id, _)| id));
                needs.extend(self.expectation(operand));
            }
            let id =
                self.graph.insert(Node { needs, entries: [Entry::Covered(page.block())].into(), ..node });
            self.queue.offer(&self.graph, id);
            if page < self.pager.window_end {
                self.pager.window.extend(std::iter::repeat_n(id, steps));
            }
            recalled.push(id);
        }
        recalled.into_iter().rev().for_each(|id| self.inherit_urgency(id));
        demand.into_iter().for_each(|(handle, askers)| self.demand_of(askers, &[handle]));
        Ok(())
    }
}
