//! A way past the queue for operations that have waited, lightest sponsor first.
//!
//! A lane runs on credit, which it earns as a share of all work that is handed out. So however it is abused, everyone
//! else keeps the rest; and it costs nothing while nobody has waited long enough.

use std::collections::BTreeSet;

use alloy_primitives::map::HashMap;
use veilpay_protocol::Address;

use super::{line::Line, loads::Loads, share::Share};
use crate::{
    LanePolicy,
    graph::{Graph, Node, NodeId, Priority},
};

pub struct Lane {
    pub priority: Priority,
    pub share: Share,
    /// Only work of this priority counts, so a large firm's advance is as light as a small firm's.
    pub loads: Loads,
    pub is_shut: bool,
    policy: LanePolicy,
    /// Operations that have not waited long enough yet.
    early: Line,
    lines: HashMap<Address, Line>,
    /// The sponsors of `lines`, each by a load that it has had in this block.
    sponsors: BTreeSet<(u64, Address)>,
    /// The largest load that is let through.
    limit_us: u64,
    head: u64,
    now_us: u64,
}

impl Lane {
    pub fn new(priority: Priority, policy: LanePolicy, slots: u64) -> Self {
        let (loads, lines, sponsors) = Default::default();
        let (share, early) = (Share::new(policy.percent, savings_us(policy, slots)), Line::new(priority));
        Self {
            priority,
            share,
            loads,
            is_shut: false,
            policy,
            early,
            lines,
            sponsors,
            limit_us: 0,
            head: 0,
            now_us: 0,
        }
    }

    pub fn resize(&mut self, slots: u64) {
        self.share.resize(savings_us(self.policy, slots));
    }

    pub fn len(&self) -> usize {
        self.lines.values().chain([&self.early]).map(Line::len).sum()
    }

    pub fn advance(&mut self, graph: &Graph, head: u64, now_us: u64) {
        (self.head, self.now_us) = (head, now_us);
        self.loads.advance(head);
        self.limit_us = self.loads.lightest_us(self.policy.lightest_percent);
        self.sponsors = self.lines.keys().map(|&sponsor| (self.loads.load_us(sponsor), sponsor)).collect();
        while let Some((id, node)) = self.early.head(graph).filter(|(_, node)| self.has_waited(node)) {
            self.early.pop(graph);
            self.offer(node, id);
        }
    }

    pub fn offer(&mut self, node: &Node, id: NodeId) {
        if !self.has_waited(node) {
            return self.early.push(node, id);
        }
        let line = self.lines.entry(node.sponsor).or_insert_with(|| {
            self.sponsors.insert((self.loads.load_us(node.sponsor), node.sponsor));
            Line::new(self.priority)
        });
        line.push(node, id);
    }

    /// Whether its own recent work would fit its share, beside so much other work.
    pub fn fits_beside(&self, other_us: u64) -> bool {
        let own_us = self.loads.total_us();
        own_us <= (own_us + other_us) / 100 * self.policy.percent
    }

    pub fn is_open(&mut self, graph: &Graph) -> bool {
        !self.is_shut && self.share.has_credit() && self.line(graph).is_some()
    }

    /// The line of the lightest sponsor that has an operation ready.
    pub fn line(&mut self, graph: &Graph) -> Option<&mut Line> {
        loop {
            let &(_, sponsor) = self.sponsors.first().filter(|(load_us, _)| *load_us <= self.limit_us)?;
            if self.lines.get_mut(&sponsor).is_some_and(|line| line.head(graph).is_some()) {
                return self.lines.get_mut(&sponsor);
            }
            self.sponsors.pop_first();
            self.lines.remove(&sponsor);
        }
    }

    pub fn prune(&mut self, graph: &Graph) {
        self.lines.values_mut().chain([&mut self.early]).for_each(|line| line.prune(graph));
        self.lines.retain(|_, line| line.len() > 0);
        self.sponsors.retain(|(_, sponsor)| self.lines.contains_key(sponsor));
    }

    /// Beside a few very large sponsors, one that has saved up much work can still be among the lightest.
    fn has_waited(&self, node: &Node) -> bool {
        node.covered_in + self.policy.after_blocks <= self.head && node.due_us <= self.now_us
    }
}

fn savings_us(policy: LanePolicy, slots: u64) -> u64 {
    slots * policy.savings_s * 1_000_000 * policy.percent / 100
}
