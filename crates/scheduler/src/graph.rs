//! The operations that are still to be done.
//!
//! A node leaves the graph when its ciphertext exists. So an operand that is not here is finished, and an
//! operation is ready when none of its operands is here. There are no counters to keep right when a block is
//! reverted, a job is retried or a result arrives from a peer.

use alloy_primitives::map::{HashMap, HashSet};
use smallvec::SmallVec;
use veilpay_protocol::{Address, Handle, Operation};

use crate::Home;

/// A place in line: earlier is more urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// In the ledger's time.
    pub due_s: u64,
    /// In ledger order.
    pub position: u64,
}

pub struct Node {
    pub operation: Operation,
    pub home: Home,
    pub tenant: Address,
    pub rank: Rank,
    pub work_us: u64,
    /// The longest path of unfinished operations that led here when the node was added.
    pub depth: u32,
    /// A request names this handle, so key nodes wait for the vote.
    pub requested: bool,
    /// A request names this handle or one that needs it.
    pub demanded: bool,
    /// That request has waited long enough for the lane.
    pub overdue: bool,
    /// The manifest entries that wait for the digest, as block and index.
    pub entries: SmallVec<[(u64, usize); 1]>,
    /// May still name nodes that are gone, or no longer depend on this one.
    pub dependents: SmallVec<[Handle; 1]>,
}

impl Node {
    /// Roughly, with its entries in the queue and the manifest. An input also holds its proof.
    fn bytes(&self) -> u64 {
        450 + if let Operation::Input(input) = &self.operation { input.bytes.len() as u64 } else { 0 }
    }
}

#[derive(Default)]
pub struct Graph {
    nodes: HashMap<Handle, Box<Node>>,
    /// Kept apart from the nodes, because a job outlives a reorganization that removes and restores them.
    running: HashSet<Handle>,
    bytes: u64,
    work_us: u64,
    demanded_us: u64,
}

impl Graph {
    pub fn len(&self) -> usize {
        self.nodes.len()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// All the work that is left.
    pub fn work_us(&self) -> u64 {
        self.work_us
    }

    /// The work that requests are waiting for.
    pub fn demanded_us(&self) -> u64 {
        self.demanded_us
    }

    pub fn get(&self, handle: Handle) -> Option<&Node> {
        self.nodes.get(&handle).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, handle: Handle) -> Option<&mut Node> {
        self.nodes.get_mut(&handle).map(Box::as_mut)
    }

    pub fn depth(&self, handle: Handle) -> u32 {
        self.get(handle).map_or(0, |node| node.depth)
    }

    pub fn is_running(&self, handle: Handle) -> bool {
        self.running.contains(&handle)
    }

    pub fn set_running(&mut self, handle: Handle, running: bool) {
        if running {
            self.running.insert(handle);
        } else {
            self.running.remove(&handle);
        }
    }

    /// The node, if a job could start with it now.
    pub fn ready(&self, handle: Handle) -> Option<&Node> {
        self.ready_after(handle, |_| false)
    }

    /// The node, if a job could go on to it after the steps that it already `has`.
    pub fn ready_after(&self, handle: Handle, has: impl Fn(Handle) -> bool) -> Option<&Node> {
        let node = self.get(handle)?;
        let at_hand = |operand| !self.nodes.contains_key(&operand) || has(operand);
        (node.operation.operands().all(at_hand) && !self.is_running(handle)).then_some(node)
    }

    pub fn insert(&mut self, handle: Handle, node: Node) {
        self.link(handle, &node.operation);
        self.bytes += node.bytes();
        self.work_us += node.work_us;
        if node.demanded {
            self.demanded_us += node.work_us;
        }
        let previous = self.nodes.insert(handle, Box::new(node));
        debug_assert!(previous.is_none(), "{handle} was added twice");
    }

    /// Gives a node another way to the same bytes.
    pub fn rewrite(&mut self, handle: Handle, operation: Operation) {
        self.link(handle, &operation);
        if let Some(node) = self.get_mut(handle) {
            node.operation = operation;
        }
    }

    pub fn remove(&mut self, handle: Handle) -> Option<Box<Node>> {
        let node = self.nodes.remove(&handle)?;
        self.bytes -= node.bytes();
        self.work_us -= node.work_us;
        if node.demanded {
            self.demanded_us -= node.work_us;
        }
        Some(node)
    }

    /// Marks `handles` and all that they need as demanded, and returns the nodes that were not before.
    pub fn demand(&mut self, handles: &[Handle]) -> Vec<Handle> {
        let mut added_us = 0;
        let added = self.spread(handles, |node| {
            let is_new = !std::mem::replace(&mut node.demanded, true);
            added_us += if is_new { node.work_us } else { 0 };
            is_new
        });
        self.demanded_us += added_us;
        added
    }

    /// Makes `handles` and all that they need due by `due_s`, and returns the nodes that were due later.
    pub fn hasten(&mut self, handles: &[Handle], due_s: u64) -> Vec<Handle> {
        self.spread(handles, |node| {
            let was_later = node.rank.due_s > due_s;
            node.rank.due_s = node.rank.due_s.min(due_s);
            was_later
        })
    }

    /// Goes from nodes to their operands for as long as `change` changes something.
    fn spread(&mut self, from: &[Handle], mut change: impl FnMut(&mut Node) -> bool) -> Vec<Handle> {
        let (mut changed, mut stack) = (Vec::new(), from.to_vec());
        while let Some(handle) = stack.pop() {
            if let Some(node) = self.get_mut(handle)
                && change(node)
            {
                stack.extend(node.operation.operands());
                changed.push(handle);
            }
        }
        changed
    }

    fn link(&mut self, handle: Handle, operation: &Operation) {
        for operand in operation.operands() {
            if let Some(node) = self.get_mut(operand) {
                node.dependents.push(handle);
            }
        }
    }
}
