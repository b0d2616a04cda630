//! Which ready operation goes next.
//!
//! Every covered operation stands in the main line, by rank. Those that a small sponsor's request has waited on for
//! a few blocks also stand in the lane, smallest sponsor first. The lane passes work of its own priority for as long
//! as it has credit, which it earns as a share of all work that is handed out; so however it is abused, the main line
//! keeps the rest. Best-effort operations have a line of their own, which gets the idle slots and a small share.
//!
//! An entry that no longer holds is skipped when it comes up, or pruned with all others once the lines have doubled.

use std::{cmp::Reverse, collections::BinaryHeap};

use veilpay_protocol::Handle;

use crate::{
    Capacity, Policy,
    graph::{Graph, Node, Priority, Rank},
    share::Share,
    sponsors::Sponsors,
};

/// The lane can save up this much time of all slots, to absorb a few small sponsors arriving at once.
const LANE_BURST_US: u64 = 2_000_000;
/// Best effort saves up next to nothing, or it would take its savings at the start of a rush.
const BEST_EFFORT_BURST_US: u64 = 10_000;
/// What reading an operation that is known already counts as. At 2% of 96 slots, that allows 10,000 a second.
const REPEAT_US: u64 = 200;
const LEAST_ENTRIES_TO_PRUNE: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Line {
    Lane(Priority),
    Main,
    BestEffort,
}

/// Goes by priority, and then by the sponsor's load.
type LaneEntry = (Priority, Reverse<(u64, Rank, Handle)>);
type ByRank = BinaryHeap<Reverse<(Rank, Handle)>>;

struct Shares {
    awaited_lane: Share,
    requested_lane: Share,
    best_effort: Share,
    repeats: Share,
}

impl Shares {
    fn new(policy: &Policy, slots: u64) -> Self {
        Self {
            awaited_lane: Share::new(policy.lane_percent, slots * LANE_BURST_US),
            requested_lane: Share::new(policy.unmarked_lane_percent, slots * LANE_BURST_US / 10),
            best_effort: Share::new(policy.best_effort_percent, BEST_EFFORT_BURST_US),
            repeats: Share::new(policy.best_effort_percent.max(1), BEST_EFFORT_BURST_US),
        }
    }
}

pub struct Queue {
    main: ByRank,
    lane: BinaryHeap<LaneEntry>,
    best_effort: ByRank,
    /// The number of entries at which those that no longer hold are removed.
    prune_at: usize,
    shares: Shares,
    policy: Policy,
    slots: u64,
    /// The largest load that counts as small.
    small_us: u64,
    pub sponsors: Sponsors,
}

impl Queue {
    pub fn new(policy: Policy, capacity: Capacity) -> Self {
        let (main, lane, best_effort, sponsors) = Default::default();
        Self {
            main,
            lane,
            best_effort,
            prune_at: LEAST_ENTRIES_TO_PRUNE,
            shares: Shares::new(&policy, capacity.slots),
            policy,
            slots: capacity.slots,
            small_us: 0,
            sponsors,
        }
    }

    pub fn resize(&mut self, capacity: Capacity) {
        (self.slots, self.shares) = (capacity.slots, Shares::new(&self.policy, capacity.slots));
    }

    /// Decides anew who is small, once a block's operations are charged.
    pub fn reassess(&mut self) {
        let always_us = self.slots * self.policy.small_sponsor_ms * 1000;
        self.small_us = self.sponsors.smallest_us(self.policy.small_sponsors_percent).max(always_us);
    }

    /// Puts the node in line if it is ready.
    pub fn offer(&mut self, graph: &Graph, handle: Handle) {
        if let Some(node) = graph.ready(handle) {
            let line =
                if node.priority == Priority::BestEffort { &mut self.best_effort } else { &mut self.main };
            line.push(Reverse((node.rank, handle)));
            self.offer_to_lane(node, handle);
        }
        if self.entries() >= self.prune_at {
            self.prune(graph);
        }
    }

    pub fn offer_to_lane(&mut self, node: &Node, handle: Handle) {
        let load_us = self.lane_load_us(node);
        self.lane.extend(load_us.map(|load_us| (node.priority, Reverse((load_us, node.rank, handle)))));
    }

    /// The lines that the next job should come from, in order of preference.
    pub fn turns(&mut self, graph: &Graph) -> [Line; 2] {
        let main = head(&mut self.main, graph).and_then(|handle| graph.get(handle)).map(|node| node.priority);
        let lane = self.lane_head(graph).map(|(priority, _)| priority).filter(|&priority| {
            let share = if priority == Priority::Awaited {
                &self.shares.awaited_lane
            } else {
                &self.shares.requested_lane
            };
            Some(priority) >= main && share.has_credit()
        });
        let covered = lane.map_or(Line::Main, Line::Lane);
        if self.shares.best_effort.has_credit() {
            [Line::BestEffort, covered]
        } else {
            [covered, Line::BestEffort]
        }
    }

    pub fn has_covered(&mut self, graph: &Graph) -> bool {
        head(&mut self.main, graph).is_some()
    }

    pub fn has_best_effort(&mut self, graph: &Graph) -> bool {
        head(&mut self.best_effort, graph).is_some()
    }

    pub fn pop(&mut self, graph: &Graph, line: Line) -> Option<Handle> {
        match line {
            Line::Lane(_) => self.lane_head(graph).map(|(_, handle)| handle).inspect(|_| _ = self.lane.pop()),
            Line::Main => head(&mut self.main, graph).inspect(|_| _ = self.main.pop()),
            Line::BestEffort => head(&mut self.best_effort, graph).inspect(|_| _ = self.best_effort.pop()),
        }
    }

    /// Accounts for a job that was handed out.
    pub fn spend(&mut self, line: Line, work_us: u64) {
        let Shares { awaited_lane, requested_lane, best_effort, repeats } = &mut self.shares;
        repeats.account(work_us, false);
        awaited_lane.account(work_us, line == Line::Lane(Priority::Awaited));
        requested_lane.account(work_us, line == Line::Lane(Priority::Requested));
        // Without credit, best effort has taken a slot that was idle anyway.
        best_effort.account(work_us, line == Line::BestEffort && best_effort.has_credit());
    }

    pub fn may_read_repeats(&self) -> bool {
        self.shares.repeats.has_credit()
    }

    pub fn spend_on_repeats(&mut self, operations: u64) {
        self.shares.repeats.account(operations * REPEAT_US, true);
    }

    fn entries(&self) -> usize {
        self.main.len() + self.lane.len() + self.best_effort.len()
    }

    /// An operator that is catching up, or has no workers, only adopts. Then no entry ever comes up.
    fn prune(&mut self, graph: &Graph) {
        for line in [&mut self.main, &mut self.best_effort] {
            line.retain(|&Reverse((rank, handle))| holds(graph, rank, handle));
        }
        self.lane.retain(|&(_, Reverse((_, _, handle)))| graph.ready(handle).is_some());
        self.prune_at = (2 * self.entries()).max(LEAST_ENTRIES_TO_PRUNE);
    }

    /// A large sponsor looks small in its first block, so an entry goes by its sponsor's load now.
    fn lane_head(&mut self, graph: &Graph) -> Option<(Priority, Handle)> {
        loop {
            let &(priority, Reverse((queued_us, rank, handle))) = self.lane.peek()?;
            let load_us = graph.ready(handle).and_then(|node| self.lane_load_us(node));
            if load_us.is_some_and(|load_us| load_us <= queued_us) {
                return Some((priority, handle));
            }
            self.lane.pop();
            self.lane.extend(load_us.map(|load_us| (priority, Reverse((load_us, rank, handle)))));
        }
    }

    fn lane_load_us(&self, node: &Node) -> Option<u64> {
        node.overdue.then(|| self.sponsors.load_us(node.sponsor)).filter(|&load_us| load_us <= self.small_us)
    }
}

fn head(line: &mut ByRank, graph: &Graph) -> Option<Handle> {
    loop {
        let &Reverse((rank, handle)) = line.peek()?;
        if holds(graph, rank, handle) {
            return Some(handle);
        }
        line.pop();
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
            sponsor: Address::ZERO,
            priority: Priority::Requested,
            covered_at_s: 0,
            rank: Rank { due_s: 0, position },
            work_us: 1,
            depth: 1,
            requested: true,
            marked: false,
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
        let entries = queue.entries();
        assert!(entries < 10_000, "{entries} entries for one operation");
        assert_eq!(queue.pop(&graph, Line::Lane(Priority::Requested)), Some(undone));
        assert_eq!(queue.pop(&graph, Line::Main), Some(undone));
    }
}
