//! What people wait for, and how soon each covered operation is due because of it.
//!
//! A due time is counted from the block that covered the handle, not from when its request arrived. So operators
//! agree on the order even though they hear of requests at different times.

use veilpay_protocol::{Block, Handle};

use super::Engine;
use crate::{
    Archive,
    graph::Priority,
    shortcut::{Chain, MAX_CHAIN_LINKS, is_partial_sum},
};

/// Beyond this many, further long chains are left serial.
const MAX_LONG_CHAINS: usize = 256;
/// A handle with a longer path of unfinished operations than this counts as a sum over many things.
const LEAST_DEPTH_OF_SUM: u32 = 16;

impl<A: Archive> Engine<A> {
    /// Says that people wait for these handles. Those that are covered and not computed yet go ahead. One that is in
    /// no block yet is passed over, so its demand must be given again with its block.
    pub fn demand(&mut self, handles: &[Handle]) {
        let mut pending: Vec<_> =
            handles.iter().copied().filter(|&it| self.graph.get(it).is_some()).collect();
        // Shallow ones first, or a sum would be put back for its terms' work too.
        pending.sort_by_cached_key(|&handle| (self.graph.depth(handle), handle));
        let mut raised = Vec::new();
        for handle in pending {
            let Some(node) = self.graph.get_mut(handle) else { continue };
            if !std::mem::replace(&mut node.requested, true) {
                // Shortcuts come first, so that the links which they skip are not raised.
                self.consider_shortcut(handle);
                raised.extend(self.hasten(handle));
            }
        }
        self.demands.push_back((self.head + self.policy.lane_after_blocks, raised));
    }

    pub(super) fn take_demand(&mut self, block: &Block, marked: impl Iterator<Item = Handle>) {
        self.walk_limit = self.counters.walked_links + MAX_CHAIN_LINKS as u64;
        self.reconsider_shortcuts();
        for handle in marked {
            if let Some(node) = self.graph.get_mut(handle) {
                node.marked = true;
                self.hasten(handle);
            }
        }
        let requested: Vec<_> = block.requests().flat_map(|request| &request.handles).copied().collect();
        self.demand(&requested);
        self.escalate();
        self.open_lane();
    }

    /// Gives a handle, and all that it needs, the priority of its flags. Returns the nodes that were lower.
    ///
    /// Those that an earlier request raised as far keep their place, so a request never passes one that it builds on.
    fn hasten(&mut self, handle: Handle) -> Vec<Handle> {
        let Some(node) = self.graph.get(handle) else { return Vec::new() };
        let (priority, delay_s) = match (node.marked, node.requested) {
            (true, true) => (Priority::Awaited, 0),
            (false, true) => (Priority::Requested, self.policy.request_delay_s),
            (_, false) => (Priority::Marked, self.policy.ageing_s - self.policy.request_delay_s / 2),
        };
        let (mut due_s, is_sum) = (node.covered_at_s + delay_s, node.depth > LEAST_DEPTH_OF_SUM);
        let loads_us =
            |engine: &Self| [Priority::Marked, Priority::Requested].map(|it| engine.graph.work_us(it));
        let before_us = loads_us(self);
        let raised = self.graph.raise_with_operands(handle, priority);
        if priority == Priority::Requested {
            // The first leaves out marked work, which its own readers will most likely ask for.
            let [own_us, all_us] = std::array::from_fn(|at| loads_us(self)[at] - before_us[at]);
            // However costly, it stays well ahead of the work that nobody asked for.
            due_s += (self.policy.patience * if is_sum { all_us } else { own_us } / 1_000_000)
                .min(self.policy.request_delay_s);
            if is_sum && own_us <= self.capacity.slots * self.policy.escalate_up_to_ms * 1000 {
                self.escalations.push_back((self.head + self.policy.escalate_after_blocks, handle));
            }
        }
        self.make_due(&raised, due_s);
        raised
    }

    /// Work that has just been paid for may lie beneath a request already, whose walk could not raise it then.
    pub(super) fn inherit_urgency(&mut self, handle: Handle) {
        let waiting = self.graph.dependents(handle).filter(|node| node.priority > Priority::Covered);
        let urgency = waiting.map(|node| (node.priority, node.rank.due_s));
        if let Some((priority, due_s)) = urgency.reduce(|a, b| (a.0.max(b.0), a.1.min(b.1))) {
            let raised = self.graph.raise_with_operands(handle, priority);
            self.make_due(&raised, due_s);
        }
    }

    /// In a long rush payslips take every slot. A firm's totals are one wait for a whole run, so those that cost
    /// little are let through after a while, where a statement for each worker could not be.
    fn escalate(&mut self) {
        while let Some((_, sum)) = self.escalations.pop_front_if(|(from, _)| *from <= self.head) {
            let raised = self.graph.raise_with_operands(sum, Priority::Awaited);
            self.make_due(&raised, self.now_s);
        }
    }

    fn make_due(&mut self, raised: &[Handle], due_s: u64) {
        self.counters.raised += raised.len() as u64;
        for &handle in raised {
            if let Some(node) = self.graph.get_mut(handle).filter(|node| due_s < node.rank.due_s) {
                node.rank.due_s = due_s;
                self.queue.offer(&self.graph, handle);
            }
        }
    }

    fn open_lane(&mut self) {
        while let Some((_, overdue)) = self.demands.pop_front_if(|(from, _)| *from <= self.head) {
            for handle in overdue {
                let Some(node) = self.graph.get_mut(handle) else { continue };
                node.overdue = true;
                if let Some(node) = self.graph.ready(handle) {
                    self.queue.offer_to_lane(node, handle);
                }
            }
        }
    }

    fn reconsider_shortcuts(&mut self) {
        self.long_chains.retain(|&(handle, _)| self.graph.get(handle).is_some());
        for (handle, serial_us) in std::mem::take(&mut self.long_chains) {
            // Chains only get shorter, so the old length says whether another walk can be worth it.
            if self.shortcut_pays(serial_us) {
                self.consider_shortcut(handle);
            } else {
                self.long_chains.push((handle, serial_us));
            }
        }
    }

    /// A shortcut doubles a chain's work, so it pays only when the chain's length is what holds it back, and
    /// not a lack of slots.
    fn shortcut_pays(&self, serial_us: u64) -> bool {
        let parallel_us = (self.graph.work_us(Priority::Covered) + serial_us) / self.capacity.slots.max(1);
        parallel_us * self.policy.least_speedup < serial_us
    }

    fn consider_shortcut(&mut self, handle: Handle) {
        let Some(node) = self.graph.get(handle).filter(|node| node.priority > Priority::BestEffort) else {
            return;
        };
        let long_us = self.policy.long_chain_ms * 1000;
        let estimate_us = u64::from(node.depth) * node.work_us;
        if estimate_us < long_us || self.long_chains.len() >= MAX_LONG_CHAINS {
            return;
        }
        if self.counters.walked_links >= self.walk_limit {
            return self.long_chains.push((handle, estimate_us));
        }
        // A skipped block can take over links that were shortened once, and no partial sum may be made twice.
        let chain = Chain::to(&self.graph, handle, self.skipped_through());
        self.counters.walked_links += chain.links.len() as u64;
        if chain.serial_us < long_us {
            return;
        }
        if !self.shortcut_pays(chain.serial_us) {
            return self.long_chains.push((handle, chain.serial_us));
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
