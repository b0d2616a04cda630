//! What people wait for, and the priority that each covered operation has because of it.

use alloy_primitives::map::HashSet;
use veilpay_protocol::{Address, Block, Handle, Operation, Program};

use super::{Engine, follow::covered};
use crate::{
    Archive,
    graph::{Node, Priority},
    shortcut::{Chain, MAX_CHAIN_LINKS, is_partial_sum},
};

/// Beyond this many of one sponsor, its further long chains are left serial.
const MAX_LONG_CHAINS: usize = 256;
/// A handle with a longer path of unfinished operations than this counts as a sum over many programs.
const LEAST_DEPTH_OF_TOTAL: u32 = 16;

impl<A: Archive> Engine<A> {
    /// Says that people wait for these handles. Those that are covered and not computed yet go ahead. Any other is passed
    /// over, so its demand must be given again with its block, or when it is [promoted](Self::take_promoted).
    pub fn demand(&mut self, handles: &[Handle]) {
        for &handle in handles {
            let Some(node) = self.graph.get_mut(handle) else { continue };
            if node.priority > Priority::BestEffort && !std::mem::replace(&mut node.requested, true) {
                let priority = node.if_requested;
                // Shortcuts come first, so that the links which they skip are not raised.
                self.consider_shortcut(handle);
                self.raise(handle, priority);
            }
        }
    }

    /// A program that marks a result says that its other results are less urgent. What is parked behind a long chain
    /// is no payslip, marked or not, and ranks with other long sums.
    pub(super) fn take_marks(&mut self, program: &Program) {
        if program.awaited.is_empty() {
            return;
        }
        for computation in &program.computations {
            let Some(node) = self.graph.get_mut(computation.result) else { continue };
            if node.if_requested == Priority::Requested {
                node.if_requested =
                    if node.depth > LEAST_DEPTH_OF_TOTAL { Priority::Total } else { Priority::Secondary };
            }
        }
        for &handle in &program.awaited {
            let Some(node) = self.graph.get_mut(handle) else { continue };
            let is_parked = node.is_parked(self.policy.long_chain_ms);
            let priority = if is_parked { Priority::Requested } else { Priority::Awaited };
            node.if_requested = priority;
            if node.requested {
                self.raise(handle, priority);
            }
        }
    }

    /// The [`Node::path_us`] of a new operation. Its operands' figures include links that have been finished since, so
    /// along a running balance they only grow. The link that would park the next one therefore looks at what is left.
    pub(super) fn path_to(&mut self, operation: &Operation, sponsor: Address) -> u32 {
        let unfinished = operation.operands().filter_map(|operand| self.graph.get(operand));
        let path_us = unfinished.map(|it| it.path_us.saturating_add(it.work_us as u32)).max().unwrap_or(0);
        let room_us = (self.policy.long_chain_ms * 1000).checked_sub(path_us.into());
        if !room_us.is_some_and(|room_us| (1..=self.capacity.costs.work_us(operation)).contains(&room_us)) {
            return path_us;
        }
        let (mut left_us, mut seen) = (0, HashSet::<Handle>::default());
        let mut stack: Vec<_> = operation.operands().collect();
        while let Some(handle) = stack.pop() {
            let Some(node) = self.graph.get(handle).filter(|_| seen.insert(handle)) else { continue };
            left_us += node.work_us;
            if left_us >= path_us.into() {
                return path_us;
            }
            if let Some(share) = self.walk_shares.get_mut(&sponsor).filter(|share| **share > 0) {
                *share -= 1;
                self.walk_limit += 1;
            } else if self.counters.walked_links >= self.walk_limit {
                return path_us;
            }
            self.counters.walked_links += 1;
            stack.extend(node.operation.operands());
        }
        left_us as u32
    }

    /// A walk of [`Self::path_to`] cannot wait for a later block, so each sponsor has a share that no other can spend.
    /// Call it just before the block's covered work is admitted, so that no best-effort work spends it either.
    pub(super) fn share_walks(&mut self, block: &Block) {
        let sponsors: HashSet<_> = covered(block).map(|program| program.sponsor).collect();
        self.walk_shares = sponsors.iter().map(|&it| (it, MAX_CHAIN_LINKS / sponsors.len())).collect();
    }

    pub(super) fn take_demand(&mut self, block: &Block) {
        self.walk_limit = self.counters.walked_links + MAX_CHAIN_LINKS as u64;
        self.reconsider_shortcuts();
        let requested: Vec<_> = block.requests().flat_map(|request| &request.handles).copied().collect();
        self.demand(&requested);
    }

    /// Work that has just been paid for may lie beneath a request already, whose walk could not raise it then.
    pub(super) fn inherit_urgency(&mut self, handle: Handle) {
        if let Some(priority) = self.graph.dependents(handle).map(|node| node.priority).max() {
            self.raise(handle, priority);
        }
    }

    /// Raises a handle and all that it needs.
    fn raise(&mut self, handle: Handle, priority: Priority) {
        let mut all = self.graph.raise_with_operands(handle, priority);
        all.sort_by_cached_key(|&raised| self.graph.get(raised).map(|node| node.position));
        for raised in all {
            self.counters.raised += 1;
            self.queue.charge(&mut self.graph, raised);
            self.queue.offer(&self.graph, raised);
        }
    }

    fn reconsider_shortcuts(&mut self) {
        // Sponsors take turns, since a block has only so much time for walks.
        let mut turns = Vec::new();
        for (sponsor, chains) in std::mem::take(&mut self.long_chains) {
            let unfinished = chains.into_iter().filter(|&(handle, _)| self.graph.get(handle).is_some());
            turns.extend(unfinished.enumerate().map(|(turn, (handle, us))| (turn, us, sponsor, handle)));
        }
        turns.sort_unstable();
        for (_, serial_us, sponsor, handle) in turns {
            // Chains only get shorter, so the old length says whether another walk can be worth it.
            if self.shortcut_pays(handle, serial_us) {
                self.consider_shortcut(handle);
            } else {
                self.long_chains.entry(sponsor).or_default().push((handle, serial_us));
            }
        }
    }

    /// A shortcut doubles a chain's work, so it pays only when the chain's length is what holds it back, and
    /// not a lack of slots. Work of a lower priority does not compete for them.
    fn shortcut_pays(&self, handle: Handle, serial_us: u64) -> bool {
        let priority = self.graph.get(handle).map_or(Priority::Covered, |node| node.if_requested);
        let parallel_us = (self.graph.work_us(priority) + serial_us) / self.capacity.slots.max(1);
        parallel_us * self.policy.least_speedup < serial_us
    }

    fn consider_shortcut(&mut self, handle: Handle) {
        // A large firm's totals would take every slot from newer statements. Left serial, each takes one.
        let is_eligible =
            |node: &&Node| node.priority > Priority::BestEffort && node.if_requested > Priority::Total;
        let Some(node) = self.graph.get(handle).filter(is_eligible) else { return };
        let long_us = self.policy.long_chain_ms * 1000;
        let estimate_us = u64::from(node.depth) * node.work_us;
        let sponsor = node.sponsor;
        if estimate_us < long_us || self.long_chains.get(&sponsor).map_or(0, Vec::len) >= MAX_LONG_CHAINS {
            return;
        }
        if self.counters.walked_links >= self.walk_limit {
            return self.long_chains.entry(sponsor).or_default().push((handle, estimate_us));
        }
        // A skipped block can take over links that were shortened once, and no partial sum may be made twice.
        let chain = Chain::to(&self.graph, handle, self.skipped_through());
        self.counters.walked_links += chain.links.len() as u64;
        if chain.serial_us < long_us {
            return;
        }
        if !self.shortcut_pays(handle, chain.serial_us) {
            return self.long_chains.entry(sponsor).or_default().push((handle, chain.serial_us));
        }
        for changed in chain.shorten(&mut self.graph) {
            if let Some(node) = self.graph.get(changed).filter(|_| is_partial_sum(changed)) {
                let open =
                    self.blocks.open.get_mut(&node.home.number).expect("an unfinished link's batch is open");
                open.partial_sums.push(changed);
            }
            self.queue.offer(&self.graph, changed);
        }
    }
}
