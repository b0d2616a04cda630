//! What people wait for, and the priority that each covered operation has because of it.

use std::io;

use alloy_primitives::map::{HashMap, HashSet};
use veilpay_protocol::{Address, Block, Handle};

use super::Engine;
use crate::{
    Archive,
    graph::{Edges, Node, NodeId, Priority},
    plan::{MAX_TASK_STEPS, Shape, covered},
    queue::Askers,
    shortcut::{Chain, MAX_CHAIN_LINKS, Stretch},
};

/// Beyond this many of one sponsor, its further long chains are left serial.
const MAX_LONG_CHAINS: usize = 256;

/// A walk of [`Engine::path_to`] cannot wait for a later block, so each sponsor has a share that no other can spend.
pub(super) fn walk_shares(block: &Block) -> HashMap<Address, usize> {
    let sponsors: HashSet<_> = covered(block).map(|program| program.sponsor).collect();
    sponsors.iter().map(|&it| (it, MAX_CHAIN_LINKS / sponsors.len())).collect()
}

impl<A: Archive> Engine<A> {
    /// Says that people wait for these handles. Those that are covered and not computed yet go ahead. Any other is passed
    /// over, so its demand must be given again with its block, or when it is [promoted](Self::take_promoted).
    pub fn demand(&mut self, handles: &[Handle]) {
        self.demand_of(Askers::Readers, handles);
    }

    /// The same for what gateways want beyond their allowance for old marks. These may be payslips that were served
    /// long ago, so they join the others at a pace. Give it again after their block has been taken in.
    pub fn demand_for_stragglers(&mut self, handles: &[Handle]) {
        self.demand_of(Askers::Stragglers, handles);
    }

    pub(super) fn demand_of(&mut self, askers: Askers, handles: &[Handle]) {
        for &handle in handles {
            self.shelf.want(handle, Some(askers));
            if let Some(early) = &mut self.early_demand
                && self.graph.maker(handle).is_some_and(|(_, node)| node.home.number == self.head)
            {
                early.extend((askers == Askers::Readers).then_some(handle));
                continue;
            }
            let Some(id) = self.expose(handle, None) else { continue };
            let Some(node) = self.graph.get_mut(id).filter(|node| node.priority > Priority::BestEffort)
            else {
                continue;
            };
            let is_last = handle == node.last();
            let priority = match node.if_mark_requested.filter(|_| is_last).unwrap_or(node.if_requested) {
                Priority::Secondary if self.queue.is_late(node) => Priority::Late,
                priority => priority,
            };
            if is_last && !std::mem::replace(&mut node.requested, true) {
                // Shortcuts come first, so that the links which they skip are not raised.
                self.consider_shortcut(handle);
            }
            match self.graph.maker(handle) {
                Some((id, node)) if node.priority < priority => self.raise(id, priority, askers),
                Some((id, _)) if askers == Askers::Readers && priority == Priority::Awaited => {
                    self.queue.reclaim(&mut self.graph, id);
                }
                _ => {}
            }
        }
    }

    /// What is parked behind a long chain is no payslip, marked or not, and ranks with other long sums.
    pub(super) fn take_marks(&mut self, marks: &[Handle]) -> io::Result<()> {
        for &handle in marks {
            self.recall_maker(handle)?;
            let ending_in_it =
                self.graph.maker(handle).filter(|(_, node)| node.last() == handle).map(|(id, _)| id);
            let Some(id) = ending_in_it.or_else(|| self.isolate(handle)) else { continue };
            let node = self.graph.get_mut(id).expect("it was just there");
            let is_parked = node.is_parked(self.policy.long_chain_ms);
            let priority = *node.if_mark_requested.insert(if is_parked {
                Priority::Requested
            } else {
                Priority::Awaited
            });
            if node.requested {
                self.raise(id, priority, Askers::Readers);
            }
        }
        Ok(())
    }

    /// The [`Node::path_us`] of a new node. The figures of what it needs include links that have been finished since, so
    /// along a running balance they only grow. The link that would park the next one therefore looks at what is left.
    pub(super) fn path_to(&mut self, needs: &[NodeId], work_us: u64, sponsor: Address) -> u32 {
        let paths_us = self.graph.behind(needs).map(|(_, it)| it.path_us.saturating_add(it.work_us as u32));
        let path_us = paths_us.max().unwrap_or(0);
        let room_us = (self.policy.long_chain_ms * 1000).checked_sub(path_us.into());
        if !room_us.is_some_and(|room_us| (1..=work_us).contains(&room_us)) {
            return path_us;
        }
        let (mut left_us, mut seen) = (0, HashSet::<NodeId>::default());
        let mut stack: Vec<_> = self.graph.behind(needs).collect();
        while let Some((id, node)) = stack.pop() {
            if !seen.insert(id) {
                continue;
            }
            left_us += node.work_us;
            if left_us >= path_us.into() {
                return path_us;
            }
            let links = node.steps.len();
            if let Some(share) = self.walk_shares.get_mut(&sponsor).filter(|share| **share >= links) {
                *share -= links;
                self.walk_limit += links as u64;
            } else if self.counters.walked_links + links as u64 > self.walk_limit {
                return path_us;
            }
            self.counters.walked_links += links as u64;
            stack.extend(self.graph.behind(&node.needs));
        }
        left_us as u32
    }

    pub(super) fn take_demand(&mut self, block: &Block) {
        self.walk_limit = self.counters.walked_links + MAX_CHAIN_LINKS as u64;
        self.reconsider_shortcuts();
        let requested: Vec<_> = block.requests().flat_map(|request| &request.handles).copied().collect();
        self.demand(&requested);
    }

    /// Work that has just been paid for may lie beneath a request already, whose walk could not raise it then.
    pub(super) fn inherit_urgency(&mut self, id: NodeId) {
        if let Some(priority) = self.graph.dependents(id).map(|node| node.priority).max() {
            self.raise(id, priority, Askers::Readers);
        }
    }

    /// Raises a node and all that it needs.
    fn raise(&mut self, id: NodeId, priority: Priority, askers: Askers) {
        let mut all = self.graph.raise_with_needs(id, priority);
        all.sort_by_cached_key(|&raised| self.graph.get(raised).map(|node| node.position));
        for &raised in &all {
            self.counters.raised += self.graph.get(raised).map_or(0, |node| node.steps.len() as u64);
            self.queue.charge(&mut self.graph, raised, askers);
            if let Some(node) = self.graph.get(raised).filter(|_| self.shelf.operations() > 0) {
                node.operands().for_each(|operand| self.shelf.want(operand, None));
            }
        }
        all.into_iter().for_each(|raised| self.queue.offer(&self.graph, raised));
    }

    fn reconsider_shortcuts(&mut self) {
        // Sponsors take turns, since a block has only so much time for walks.
        let mut turns = Vec::new();
        for (sponsor, chains) in std::mem::take(&mut self.long_chains) {
            let unfinished = chains.into_iter().filter(|&(handle, _)| self.graph.maker(handle).is_some());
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
        let if_requested = |(_, node): (_, &Node)| node.if_mark_requested.unwrap_or(node.if_requested);
        let priority = self.graph.maker(handle).map_or(Priority::Covered, if_requested);
        let priority = if priority == Priority::Total { Priority::Unread } else { priority.rank() };
        let parallel_us = (self.graph.work_us(priority) + serial_us) / self.capacity.slots.max(1);
        parallel_us * self.policy.least_speedup < serial_us
    }

    fn consider_shortcut(&mut self, handle: Handle) {
        let is_eligible = |node: &Node| node.priority > Priority::BestEffort;
        let Some((id, node)) = self.graph.maker(handle).filter(|(_, node)| is_eligible(node)) else { return };
        let is_total = node.if_mark_requested.is_none() && node.if_requested <= Priority::Total;
        let long_us = 1000 * if is_total { self.policy.long_total_ms } else { self.policy.long_chain_ms };
        let estimate_us = u64::from(node.depth) * node.work_us / node.steps.len() as u64;
        let sponsor = node.sponsor;
        if estimate_us < long_us || self.long_chains.get(&sponsor).map_or(0, Vec::len) >= MAX_LONG_CHAINS {
            return;
        }
        if self.counters.walked_links >= self.walk_limit {
            return self.long_chains.entry(sponsor).or_default().push((handle, estimate_us));
        }
        // A skipped block can take over links that were shortened once, and no partial sum may be made twice.
        let chain = Chain::to(&self.graph, id, self.skipped_through());
        self.counters.walked_links += chain.links as u64;
        if chain.serial_us < long_us {
            return;
        }
        if !self.shortcut_pays(handle, chain.serial_us) {
            return self.long_chains.entry(sponsor).or_default().push((handle, chain.serial_us));
        }
        chain.stretches(&self.graph).into_iter().for_each(|stretch| self.bypass(stretch));
    }

    fn bypass(&mut self, stretch: Stretch) {
        let nodes = || stretch.nodes.iter().filter_map(|&id| Some((id, self.graph.get(id)?)));
        let Some((mut join, last)) = nodes().next_back().map(|(id, node)| (id, node.clone())) else { return };
        let mut edges: Edges = nodes().flat_map(|(_, node)| node.needs.iter().copied()).collect();
        let (sums, joining) = stretch.bypass(last.last(), last.home);
        if sums.iter().any(|sum| self.orphans.contains_key(&sum.result) || self.graph.is_pending(sum.result))
        {
            return;
        }
        if last.steps.len() > 1 {
            join = self.split(join, [last.steps.len() - 1].into_iter())[1];
        }
        let Node { home, sponsor, priority, position, covered_in, due_us, paid_us, path_us, .. } = last;
        for steps in sums.chunks(MAX_TASK_STEPS) {
            let (new, needs) = (
                Node::new(steps.into(), Shape::Chain, home, sponsor, &self.capacity.costs),
                self.graph.needed_by(steps, &edges),
            );
            edges.push(self.graph.insert(Node {
                priority,
                position,
                covered_in,
                due_us,
                paid_us,
                path_us,
                needs,
                ..new
            }));
            self.queue.offer(&self.graph, edges[edges.len() - 1]);
        }
        let needs = self.graph.needed_by(std::slice::from_ref(&joining), &edges);
        self.graph.rewrite(join, joining, needs);
        let open = self.blocks.open.get_mut(&home.number).expect("an unfinished link's batch is open");
        open.partial_sums.extend(sums.iter().map(|sum| sum.result));
    }
}
