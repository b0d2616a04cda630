//! Which ready operation goes next.
//!
//! Every operation stands in the main line, by rank. Those that a small tenant's request has waited on for a
//! few blocks also stand in the lane, smallest tenant first. The lane goes first for as long as it has credit,
//! which it earns as a share of all work that is handed out; so however it is abused, the main line keeps the rest.
//!
//! An entry that no longer holds is skipped when it comes up, or pruned with all others once the lines have doubled.

use std::{cmp::Reverse, collections::BinaryHeap};

use veilpay_protocol::Handle;

use crate::{
    Capacity, Policy,
    graph::{Graph, Node, Rank},
    tenants::Tenants,
};

/// The lane can save up this much time of all slots, to absorb a few small tenants arriving at once.
const LANE_BURST_US: u64 = 2_000_000;
const LEAST_ENTRIES_TO_PRUNE: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Line {
    Lane,
    Main,
}

pub struct Queue {
    main: BinaryHeap<Reverse<(Rank, Handle)>>,
    lane: BinaryHeap<Reverse<(u64, Rank, Handle)>>,
    /// The number of entries at which those that no longer hold are removed.
    prune_at: usize,
    lane_credit_us: i64,
    policy: Policy,
    slots: u64,
    /// The largest load that counts as small.
    small_us: u64,
    pub tenants: Tenants,
}

impl Queue {
    pub fn new(policy: Policy, capacity: Capacity) -> Self {
        let (main, lane, tenants) = Default::default();
        Self {
            main,
            lane,
            prune_at: LEAST_ENTRIES_TO_PRUNE,
            lane_credit_us: 0,
            policy,
            slots: capacity.slots,
            small_us: 0,
            tenants,
        }
    }

    pub fn resize(&mut self, capacity: Capacity) {
        self.slots = capacity.slots;
    }

    /// Decides anew who is small, once a block's operations are charged.
    pub fn reassess(&mut self) {
        let always_us = self.slots * self.policy.small_tenant_ms * 1000;
        self.small_us = self.tenants.smallest_us(self.policy.small_tenants_percent).max(always_us);
    }

    /// Puts the node in line if it is ready.
    pub fn offer(&mut self, graph: &Graph, handle: Handle) {
        if let Some(node) = graph.ready(handle) {
            self.main.push(Reverse((node.rank, handle)));
            self.offer_to_lane(node, handle);
        }
        if self.main.len() + self.lane.len() >= self.prune_at {
            self.prune(graph);
        }
    }

    pub fn offer_to_lane(&mut self, node: &Node, handle: Handle) {
        self.lane.extend(self.lane_load_us(node).map(|load_us| Reverse((load_us, node.rank, handle))));
    }

    /// The line that the next job should come from.
    pub fn turn(&mut self, graph: &Graph) -> Line {
        if self.lane_head(graph).is_some() && self.lane_credit_us >= 0 { Line::Lane } else { Line::Main }
    }

    pub fn pop(&mut self, graph: &Graph, line: Line) -> Option<Handle> {
        match line {
            Line::Lane => self.lane_head(graph).inspect(|_| _ = self.lane.pop()),
            Line::Main => std::iter::from_fn(|| self.main.pop())
                .find(|Reverse((rank, handle))| holds(graph, *rank, *handle))
                .map(|Reverse((_, handle))| handle),
        }
    }

    /// Accounts for a job that was handed out.
    pub fn spend(&mut self, line: Line, work_us: u64) {
        let earned = work_us * self.policy.lane_percent / 100;
        let spent = if line == Line::Lane { work_us } else { 0 };
        let most = self.slots * LANE_BURST_US;
        self.lane_credit_us = (self.lane_credit_us + earned as i64 - spent as i64).min(most as i64);
    }

    /// An operator that is catching up, or has no workers, only adopts. Then no entry ever comes up.
    fn prune(&mut self, graph: &Graph) {
        self.main.retain(|&Reverse((rank, handle))| holds(graph, rank, handle));
        self.lane.retain(|&Reverse((_, _, handle))| graph.ready(handle).is_some());
        self.prune_at = (2 * (self.main.len() + self.lane.len())).max(LEAST_ENTRIES_TO_PRUNE);
    }

    /// A large tenant looks small in its first block, so an entry goes by its tenant's load now.
    fn lane_head(&mut self, graph: &Graph) -> Option<Handle> {
        loop {
            let &Reverse((queued_us, rank, handle)) = self.lane.peek()?;
            let load_us = graph.ready(handle).and_then(|node| self.lane_load_us(node));
            if load_us.is_some_and(|load_us| load_us <= queued_us) {
                return Some(handle);
            }
            self.lane.pop();
            self.lane.extend(load_us.map(|load_us| Reverse((load_us, rank, handle))));
        }
    }

    fn lane_load_us(&self, node: &Node) -> Option<u64> {
        node.overdue.then(|| self.tenants.load_us(node.tenant)).filter(|&load_us| load_us <= self.small_us)
    }
}

/// A node that was hastened has another entry, with its new rank.
fn holds(graph: &Graph, rank: Rank, handle: Handle) -> bool {
    graph.ready(handle).is_some_and(|node| node.rank == rank)
}

#[cfg(test)]
mod tests {
    use alloy_primitives::keccak256;
    use smallvec::SmallVec;
    use veilpay_protocol::{Address, B256, BlockId, Operation};

    use super::*;
    use crate::Costs;

    fn add(queue: &mut Queue, graph: &mut Graph, position: u64) -> Handle {
        let handle = Handle(keccak256(position.to_be_bytes()));
        let node = Node {
            operation: Operation::Constant(position),
            home: BlockId { number: 1, hash: B256::ZERO }.into(),
            tenant: Address::ZERO,
            rank: Rank { due_s: 0, position },
            work_us: 1,
            depth: 1,
            requested: true,
            demanded: true,
            overdue: true,
            entries: SmallVec::new(),
            dependents: SmallVec::new(),
        };
        graph.insert(handle, node);
        queue.offer(graph, handle);
        handle
    }

    #[test]
    fn the_lines_do_not_grow_with_history_while_everything_is_adopted() {
        let mut queue = Queue::new(Policy::default(), Capacity { slots: 1, costs: Costs::default() });
        let mut graph = Graph::default();
        let undone = add(&mut queue, &mut graph, 0);
        for position in 1..100_000 {
            let adopted = add(&mut queue, &mut graph, position);
            graph.remove(adopted);
        }
        let entries = queue.main.len() + queue.lane.len();
        assert!(entries < 10_000, "{entries} entries for one operation");
        assert_eq!(queue.pop(&graph, Line::Lane), Some(undone));
        assert_eq!(queue.pop(&graph, Line::Main), Some(undone));
    }
}
