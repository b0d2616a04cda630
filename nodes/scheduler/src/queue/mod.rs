//! Which ready operation goes next.
//!
//! Priorities are strict, and each is served in the ledger's order. That alone gives payslips their best p99, but makes
//! everyone else wait for a whole rush. So payslips, statements, totals and other requests each have a [`Lane`], through which a bounded share of
//! the slots' time goes out of turn. Best effort has a small share too, and covered work of great age passes everything.
//!
//! No bucket bounds how much work a sponsor saves up. So what was parked behind a long chain passes other work only by
//! a share, and payslips that are asked for late join their line at a [`Pace`].
//!
//! An entry that no longer holds is skipped when it comes up, or pruned with all others once they have doubled.

mod lane;
mod line;
mod loads;
mod pace;
mod share;

use std::{cmp::Reverse, collections::BTreeSet};

use smallvec::SmallVec;

use self::{lane::Lane, line::Line, pace::Pace, share::Share};
use crate::{
    Capacity, LanePolicy, Policy,
    graph::{Graph, Node, NodeId, Priority},
};

/// Best effort saves up next to nothing, or it would take its savings at the start of a rush.
const BEST_EFFORT_BURST_US: u64 = 10_000;
/// What reading an operation that is known already counts as. At 2% of 96 slots, that allows 10,000 a second.
const REPEAT_US: u64 = 200;
/// A long total passes statements once it has waited as long as for its lane, plus this many times as long as they have.
const LONG_TOTAL_PATIENCE: u64 = 3;
const LEAST_ENTRIES_TO_PRUNE: usize = 4096;
/// In nodes. It bounds the walk that each late payslip may cause.
const MAX_TAKEN_OVER: usize = 64;

/// Who is known to wait for some work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Askers {
    Readers,
    /// Only gateways that have used up their allowance for old marks.
    Stragglers,
}

/// Where a job's operations come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    Line(Priority),
    Lane(Priority),
    Parked(Priority),
    /// The same as `Parked`, on the share of work of great age.
    AgedParked(Priority),
    /// Late payslips of great age.
    AgedPutOff,
    /// What only totals need, in its turn.
    SmallestTotal,
}

impl Turn {
    pub const BEST_EFFORT: Self = Self::Line(Priority::BestEffort);

    pub fn priority(self) -> Priority {
        match self {
            Self::Line(it) | Self::Lane(it) | Self::Parked(it) | Self::AgedParked(it) => it,
            Self::AgedPutOff => Priority::Awaited,
            Self::SmallestTotal => Priority::Unread,
        }
    }
}

pub struct Queue {
    /// By priority.
    lines: [Line; Priority::ALL.len()],
    parked_lines: [Line; Priority::ALL.len()],
    /// Payslips that the pace has moved back in their line. They age from when they were covered, like all work.
    put_off: Line,
    lanes: [Lane; 6],
    /// What only totals need, by how much of it each sponsor has. It needs no credit.
    totals: Lane,
    pace: Pace,
    best_effort: Share,
    repeats: Share,
    parked: Share,
    aged_parked: Share,
    /// Entries that were made since the last pruning, and those that it left.
    offers: usize,
    kept: usize,
    ageing_blocks: u64,
    long_total_blocks: u64,
    long_chain_ms: u64,
    head: u64,
}

impl Queue {
    pub fn new(policy: Policy, capacity: Capacity) -> Self {
        // The narrow lanes come first, so that a wide one which spends its savings does not hold them up.
        let lanes = [
            (Priority::Requested, policy.requested_lane),
            (Priority::Secondary, policy.statement_lane),
            (Priority::Total, policy.total_lane),
            (Priority::Unread, policy.total_lane),
            (Priority::LongTotal, policy.long_total_lane),
            (Priority::Awaited, policy.awaited_lane),
        ];
        Self {
            lines: Priority::ALL.map(Line::new),
            parked_lines: Priority::ALL.map(Line::new),
            put_off: Line::new(Priority::Awaited),
            pace: Pace::new(policy, capacity.slots),
            lanes: lanes.map(|(priority, policy)| Lane::new(priority, policy, capacity.slots)),
            totals: Lane::new(
                Priority::Unread,
                LanePolicy { after_blocks: 0, percent: 100, savings_s: 0, lightest_percent: 100 },
                0,
            ),
            best_effort: Share::new(policy.best_effort_percent, BEST_EFFORT_BURST_US),
            repeats: Share::new(policy.best_effort_percent.max(1), BEST_EFFORT_BURST_US),
            parked: Share::new(policy.parked_percent, BEST_EFFORT_BURST_US),
            aged_parked: Share::new(policy.saved_percent, BEST_EFFORT_BURST_US),
            offers: 0,
            kept: 0,
            ageing_blocks: policy.ageing_blocks,
            long_total_blocks: policy.long_total_lane.after_blocks,
            long_chain_ms: policy.long_chain_ms,
            head: 0,
        }
    }

    pub fn resize(&mut self, capacity: Capacity) {
        self.pace.slots = capacity.slots;
        self.lanes.iter_mut().for_each(|lane| lane.resize(capacity.slots));
    }

    /// The [`Node::due_us`] of work that is covered now.
    pub fn now_us(&self) -> u64 {
        self.pace.now_us
    }

    pub fn is_late(&self, node: &Node) -> bool {
        node.paid_us < self.pace.in_time_us()
    }

    /// Moves on to a new head, before any of its operations is offered.
    pub fn advance(&mut self, graph: &Graph, head: u64) {
        self.head = head;
        self.pace.advance(graph.work_us(Priority::Awaited) > 0);
        self.lanes
            .iter_mut()
            .chain([&mut self.totals])
            .for_each(|lane| lane.advance(graph, head, self.pace.now_us));
        // If most workers read their statements, these wait for the rush anyway, and their lane would only delay payslips.
        let [_, statements, .., payslips] = &mut self.lanes;
        statements.is_shut = !statements.fits_beside(payslips.loads.total_us());
    }

    /// Counts a node that has just been given its priority toward its sponsor's load, and toward its pace.
    /// Its operands must have been counted before it.
    pub fn charge(&mut self, graph: &mut Graph, id: NodeId, askers: Askers) {
        let Some(node) = graph.get_mut(id) else { return };
        for lane in self.lanes_of(node.priority) {
            lane.loads.charge(node.sponsor, node.work_us);
        }
        match (node.priority, askers) {
            (Priority::Awaited, Askers::Readers) => self.pace(graph, id),
            (Priority::Awaited, Askers::Stragglers) => self.pace.admit_straggler(node),
            _ => {}
        }
    }

    /// Readers wait for this node, so what was put off as stragglers' work in or beneath it is now like any payslip's.
    pub fn reclaim(&mut self, graph: &mut Graph, id: NodeId) {
        let mut all =
            put_off_beneath(graph, id, usize::MAX, |node| node.is_for_stragglers).unwrap_or_default();
        all.extend(graph.get(id).is_some_and(|node| node.is_for_stragglers).then_some(id));
        for id in all {
            let node = graph.get_mut(id).expect("it was just there");
            (node.due_us, node.is_for_stragglers) = (node.paid_us, false);
            self.pace(graph, id);
            self.offer(graph, id);
        }
    }

    fn pace(&mut self, graph: &mut Graph, id: NodeId) {
        let mut due_us = operands_due_us(graph, id);
        if due_us > self.pace.now_us {
            self.reclaim(graph, id);
            self.take_over(graph, id);
            due_us = operands_due_us(graph, id);
        }
        self.pace.admit(graph.get_mut(id).expect("it was just there"), due_us);
    }

    /// A payslip need not wait at another sponsor's pace for a little work that they share. It can have it at its own.
    fn take_over(&mut self, graph: &mut Graph, id: NodeId) -> Option<()> {
        let (sponsor, now_us) = (graph.get(id)?.sponsor, self.pace.now_us);
        let all = put_off_beneath(graph, id, MAX_TAKEN_OVER, |node| node.due_us > now_us)?;
        let nodes = || all.iter().filter_map(|&id| graph.get(id));
        nodes().find(|node| node.sponsor != sponsor)?;
        let work_us = nodes().map(|node| node.work_us).sum();
        let due_us = self.pace.take_over(sponsor, work_us, operands_due_us(graph, id))?;
        for id in all {
            let node = graph.get_mut(id)?;
            node.due_us = if due_us > now_us { due_us.min(node.due_us) } else { node.paid_us };
            self.offer(graph, id);
        }
        Some(())
    }

    /// An operation that is paid for again is not late. Otherwise a sponsor could emit another's constant first, and so
    /// put off the payslips that use it.
    pub fn pay_again(&mut self, graph: &mut Graph, id: NodeId) {
        let (now_us, operands_due_us) = (self.pace.now_us, operands_due_us(graph, id));
        let Some(node) = graph.get_mut(id) else { return };
        if node.priority < Priority::Awaited {
            node.paid_us = now_us;
        } else if node.due_us > now_us && operands_due_us <= now_us {
            node.due_us = now_us;
            self.offer(graph, id);
        }
    }

    /// A reverted transaction is usually sent again, and must not count twice.
    pub fn refund(&mut self, node: &Node) {
        for lane in self.lanes_of(node.priority) {
            lane.loads.refund(node.sponsor, node.work_us);
        }
    }

    /// Puts the node in line if it is ready.
    pub fn offer(&mut self, graph: &Graph, id: NodeId) {
        let Some(node) = graph.ready(id) else { return };
        let is_parked = node.priority > Priority::BestEffort && node.is_parked(self.long_chain_ms);
        let lines = if is_parked { &mut self.parked_lines } else { &mut self.lines };
        lines[node.priority as usize].push(node, id);
        if node.is_put_off() && !is_parked {
            self.put_off.push_by_age(node, id);
        }
        let lanes = self.lanes.iter_mut().chain((!is_parked).then_some(&mut self.totals));
        lanes.filter(|lane| lane.priority == node.priority).for_each(|lane| lane.offer(node, id));
        self.offers += 1;
        if self.offers >= self.kept.max(LEAST_ENTRIES_TO_PRUNE) {
            self.prune(graph);
        }
    }

    pub fn is_best_efforts_turn(&self) -> bool {
        self.best_effort.has_credit()
    }

    /// Where the next covered job should come from.
    pub fn covered_turn(&mut self, graph: &Graph) -> Option<Turn> {
        let lines = self.lines[Priority::Covered as usize..].iter_mut().chain(&mut self.parked_lines);
        let heads: SmallVec<[&Node; 16]> = lines.filter_map(|line| Some(line.head(graph)?.1)).collect();
        let is_parked = |node: &Node| node.is_parked(self.long_chain_ms);
        let waited = |node: &Node| self.head.saturating_sub(node.covered_in);
        let statements = heads.iter().filter(|node| node.priority.rank() == Priority::Secondary);
        let overdue_after =
            statements.map(|node| self.long_total_blocks + LONG_TOTAL_PATIENCE * waited(node)).max();
        let most_urgent = heads.iter().max_by_key(|node| {
            let is_free = !is_parked(node) || self.parked.has_credit();
            let is_overdue =
                node.priority == Priority::LongTotal && overdue_after.is_some_and(|it| waited(node) >= it);
            let rank = if is_overdue { Priority::Secondary } else { node.priority.rank() };
            (is_free, rank, Reverse(node.position))
        })?;
        let in_turn = match (most_urgent.priority, is_parked(most_urgent)) {
            (priority, true) => Turn::Parked(priority),
            (Priority::Unread, false) => Turn::SmallestTotal,
            (priority, false) => Turn::Line(priority),
        };
        let put_off = self.put_off.head(graph).map(|(_, node)| node);
        let aged =
            heads.iter().chain(&put_off).filter(|node| node.covered_in + self.ageing_blocks < self.head);
        let passing = aged.filter(|node| !is_parked(node) || self.aged_parked.has_credit());
        if let Some(oldest) = passing.min_by_key(|node| node.position) {
            return Some(match oldest {
                _ if is_parked(oldest) => Turn::AgedParked(oldest.priority),
                _ if put_off.is_some_and(|it| it.position == oldest.position) => Turn::AgedPutOff,
                _ => Turn::Line(oldest.priority),
            });
        }
        let lane = self.lanes.iter_mut().find_map(|lane| lane.is_open(graph).then_some(lane.priority));
        Some(lane.map_or(in_turn, Turn::Lane))
    }

    pub fn has_best_effort(&mut self, graph: &Graph) -> bool {
        self.lines[Priority::BestEffort as usize].head(graph).is_some()
    }

    pub fn pop(&mut self, graph: &Graph, turn: Turn) -> Option<NodeId> {
        match turn {
            Turn::Line(priority) => self.lines[priority as usize].pop(graph),
            Turn::Parked(priority) | Turn::AgedParked(priority) => {
                self.parked_lines[priority as usize].pop(graph)
            }
            Turn::AgedPutOff => self.put_off.pop(graph),
            // A lane holds back what seems to be of a later block, as after a reorganization.
            Turn::SmallestTotal => {
                self.totals.line(graph).unwrap_or(&mut self.lines[Priority::Unread as usize]).pop(graph)
            }
            Turn::Lane(priority) => self.lanes_of(priority).next()?.line(graph)?.pop(graph),
        }
    }

    /// Accounts for a job that was handed out.
    pub fn spend(&mut self, turn: Turn, work_us: u64, is_parked: bool) {
        self.repeats.account(work_us, false);
        self.pace.now_us += work_us;
        self.aged_parked.account(work_us, matches!(turn, Turn::AgedParked(_)));
        // Without credit, these have taken a slot that was idle anyway.
        let takes_parked_share = is_parked && matches!(turn, Turn::Parked(_) | Turn::Lane(_));
        self.parked.account(work_us, takes_parked_share && self.parked.has_credit());
        self.best_effort.account(work_us, turn == Turn::BEST_EFFORT && self.best_effort.has_credit());
        for lane in &mut self.lanes {
            lane.share.account(work_us, turn == Turn::Lane(lane.priority));
        }
    }

    pub fn may_read_repeats(&self) -> bool {
        self.repeats.has_credit()
    }

    pub fn spend_on_repeats(&mut self, operations: u64) {
        self.repeats.account(operations * REPEAT_US, true);
    }

    fn lanes_of(&mut self, priority: Priority) -> impl Iterator<Item = &mut Lane> {
        self.lanes.iter_mut().chain([&mut self.totals]).filter(move |lane| lane.priority == priority)
    }

    fn entries(&self) -> usize {
        self.lines
            .iter()
            .chain(&self.parked_lines)
            .chain([&self.put_off])
            .map(Line::len)
            .chain(self.lanes.iter().chain([&self.totals]).map(Lane::len))
            .sum()
    }

    /// An operator that is catching up, or has no workers, only adopts. Then no entry ever comes up.
    fn prune(&mut self, graph: &Graph) {
        self.lines.iter_mut().chain(&mut self.parked_lines).for_each(|line| line.prune(graph));
        self.put_off.prune(graph);
        self.lanes.iter_mut().chain([&mut self.totals]).for_each(|lane| lane.prune(graph));
        (self.offers, self.kept) = (0, self.entries());
    }
}

/// The nodes that `id` reaches through ones that are put off, in the ledger's order. `None` if they are over `most`.
fn put_off_beneath(
    graph: &Graph,
    id: NodeId,
    most: usize,
    is_put_off: impl Fn(&Node) -> bool,
) -> Option<Vec<NodeId>> {
    let (mut found, mut stack) = (BTreeSet::new(), SmallVec::<[&Node; 4]>::from_iter(graph.get(id)));
    while let Some(node) = stack.pop() {
        let needs = graph
            .behind(&node.needs)
            .filter(|&(id, need)| is_put_off(need) && found.insert((need.position, id)));
        stack.extend(needs.map(|(_, need)| need));
        if found.len() > most {
            return None;
        }
    }
    Some(found.into_iter().map(|(_, id)| id).collect())
}

fn operands_due_us(graph: &Graph, id: NodeId) -> u64 {
    let needs = graph.get(id).into_iter().flat_map(|node| graph.behind(&node.needs));
    needs.map(|(_, need)| need.due_us).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use alloy_primitives::keccak256;
    use veilpay_protocol::{Address, B256, BlockId, Computation, Handle, Operation};

    use super::*;
    use crate::{Costs, plan::Shape};

    fn add(queue: &mut Queue, graph: &mut Graph, position: u64) -> NodeId {
        let step = Computation {
            result: Handle(keccak256(position.to_be_bytes())),
            operation: Operation::Constant(position),
        };
        let home = BlockId { number: 1, hash: B256::ZERO }.into();
        let id = graph.insert(Node {
            priority: Priority::Requested,
            position,
            // Half are old enough for the lane, and half still wait to enter it.
            covered_in: position % 2 * 100,
            ..Node::new([step].into(), Shape::Chain, home, Address::ZERO, &Costs::default())
        });
        queue.offer(graph, id);
        id
    }

    #[test]
    fn the_lines_do_not_grow_with_history_while_everything_is_adopted() {
        let mut queue = Queue::new(Policy::default(), Capacity { slots: 1, costs: Costs::default() });
        let mut graph = Graph::default();
        queue.advance(&graph, 100);
        let undone = add(&mut queue, &mut graph, 0);
        for position in 1..100_000 {
            let adopted = add(&mut queue, &mut graph, position);
            graph.remove(adopted);
        }
        let entries = queue.entries();
        assert!(entries < 10_000, "{entries} entries for one operation");
        assert_eq!(queue.pop(&graph, Turn::Lane(Priority::Requested)), Some(undone));
        assert_eq!(queue.pop(&graph, Turn::Line(Priority::Requested)), Some(undone));
    }
}
