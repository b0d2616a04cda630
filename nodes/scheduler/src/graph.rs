//! The operations that are in memory and still to be done.
//!
//! A node leaves the graph when its ciphertext exists. So an operand that is not here is finished, and an
//! operation is ready when none of its operands is here. There are no counters to keep right when a block is
//! reverted, a job is retried or a result arrives from a peer.

use alloy_primitives::map::{HashMap, HashSet};
use smallvec::SmallVec;
use veilpay_protocol::{Address, Handle, Operation, ProgramId};

use crate::{Home, policy::CostClass};

/// Why an operation is wanted, from the least urgent reason to the most. It only ever rises, and what an
/// operation needs has at least its priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    BestEffort,
    /// A quota paid for it, and nobody waits.
    Covered,
    /// Requested, of a program that marked another of its results: the rest of a statement.
    Secondary,
    /// The same, but a sum over many programs: a firm's totals.
    Total,
    /// Requested, of a program that marked nothing: an advance, or a long sum.
    Requested,
    /// Both marked and requested: a payslip that a worker is waiting for.
    Awaited,
}

impl Priority {
    pub const ALL: [Self; 6] =
        [Self::BestEffort, Self::Covered, Self::Secondary, Self::Total, Self::Requested, Self::Awaited];

    /// Statements and totals wait in one line. They differ only in that totals have a lane.
    pub fn rank(self) -> Self {
        if self == Self::Total { Self::Secondary } else { self }
    }
}

/// What is not complete until a node is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    /// A block's covered batch.
    Covered(u64),
    BestEffort(ProgramId),
}

pub struct Node {
    pub operation: Operation,
    pub home: Home,
    pub sponsor: Address,
    pub priority: Priority,
    /// Its place in line. Covered work is in the order in which the ledger covered it.
    pub position: u64,
    /// The block that covered it.
    pub covered_in: u64,
    /// How much work had been handed out by then. It counts before `position`, and is more for a late payslip.
    pub due_us: u64,
    /// The same figure when it was last paid for, before it became a payslip's.
    pub paid_us: u64,
    pub work_us: u64,
    /// The longest path of unfinished operations that led here when the node was added.
    pub depth: u32,
    /// The same in time, without the node itself. No number of slots does such a path any faster.
    pub path_us: u32,
    /// The priority that a request for this very handle gives it.
    pub if_requested: Priority,
    /// A request names this very handle.
    pub requested: bool,
    pub entries: SmallVec<[Entry; 1]>,
    /// May still name nodes that are gone, or no longer depend on this one.
    pub dependents: SmallVec<[Handle; 1]>,
}

impl Node {
    /// Idle slots cannot do work that waits behind a long chain. So no quota bounds how much of it gets ready at once.
    pub fn is_parked(&self, long_chain_ms: u64) -> bool {
        u64::from(self.path_us) >= long_chain_ms * 1000
    }

    pub fn is_put_off(&self) -> bool {
        self.due_us > self.paid_us
    }

    pub fn is_listed_in(&self, covered_block: u64) -> bool {
        self.entries.contains(&Entry::Covered(covered_block))
    }
}

/// Roughly what a node takes, with its entries in the queue and the manifest. An input also holds its proof.
/// From 400 to 570 bytes were measured, the most for late payslips just after the tables have doubled.
pub fn node_bytes(operation: &Operation) -> u64 {
    450 + if let Operation::Input(input) = operation { input.bytes.len() as u64 } else { 0 }
}

/// A handle that this operator lacks, and that it means to copy from a peer. It is of a block that was skipped, or of
/// recorded best-effort work, so computing it could take any amount of work that nobody waits or paid for.
pub struct Expected {
    pub home: Home,
    pub cost: CostClass,
    pub dependents: Vec<Handle>,
}

#[derive(Default)]
pub struct Graph {
    nodes: HashMap<Handle, Box<Node>>,
    expected: HashMap<Handle, Expected>,
    /// Kept apart from the nodes, because a job outlives a reorganization that removes and restores them.
    running: HashSet<Handle>,
    bytes: u64,
    /// By priority.
    work_us: [u64; Priority::ALL.len()],
    best_effort_nodes: usize,
}

impl Graph {
    pub fn covered_len(&self) -> usize {
        self.nodes.len() - self.best_effort_nodes
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The work that is left at this priority and above.
    pub fn work_us(&self, least: Priority) -> u64 {
        self.work_us[least as usize..].iter().sum()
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

    pub fn is_pending(&self, handle: Handle) -> bool {
        self.nodes.contains_key(&handle) || self.expected.contains_key(&handle)
    }

    pub fn cost(&self, handle: Handle) -> Option<CostClass> {
        let of_node = self.get(handle).map(|node| CostClass::of(&node.operation));
        of_node.or_else(|| Some(self.expected.get(&handle)?.cost))
    }

    /// The nodes that were waiting for this handle when they were added.
    pub fn dependents(&self, handle: Handle) -> impl Iterator<Item = &Node> {
        let of_node = self.get(handle).into_iter().flat_map(|node| &node.dependents);
        let of_expected = self.expected.get(&handle).into_iter().flat_map(|expected| &expected.dependents);
        of_node.chain(of_expected).filter_map(|&dependent| self.get(dependent))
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
        let at_hand = |operand| !self.is_pending(operand) || has(operand);
        (node.operation.operands().all(at_hand) && !self.is_running(handle)).then_some(node)
    }

    pub fn insert(&mut self, handle: Handle, node: Node) {
        self.link(handle, &node.operation);
        self.bytes += node_bytes(&node.operation);
        self.work_us[node.priority as usize] += node.work_us;
        self.best_effort_nodes += usize::from(node.priority == Priority::BestEffort);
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
        self.bytes -= node_bytes(&node.operation);
        self.work_us[node.priority as usize] -= node.work_us;
        self.best_effort_nodes -= usize::from(node.priority == Priority::BestEffort);
        Some(node)
    }

    pub fn expect(&mut self, handle: Handle, home: Home, cost: CostClass) {
        let expected = self.expected.entry(handle).or_insert(Expected { home, cost, dependents: Vec::new() });
        if home < expected.home {
            (expected.home, expected.cost) = (home, cost);
        }
    }

    pub fn is_expected(&self, handle: Handle) -> bool {
        self.expected.contains_key(&handle)
    }

    /// Whatever comes to use the handle later must expect it anew.
    pub fn unexpect_if_unused(&mut self, handle: Handle) {
        if self.expected.get(&handle).is_some_and(|expected| expected.dependents.is_empty()) {
            self.expected.remove(&handle);
        }
    }

    pub fn take_expected(&mut self, handle: Handle) -> Option<Expected> {
        self.expected.remove(&handle)
    }

    /// Gives one node a higher priority.
    pub fn raise(&mut self, handle: Handle, priority: Priority) -> Option<&mut Node> {
        let node = self.nodes.get_mut(&handle).filter(|node| node.priority < priority)?;
        self.best_effort_nodes -= usize::from(node.priority == Priority::BestEffort);
        self.work_us[node.priority as usize] -= node.work_us;
        self.work_us[priority as usize] += node.work_us;
        node.priority = priority;
        Some(node)
    }

    /// Raises a covered node and all that it needs, and returns those that were lower. A walk ends where an
    /// earlier one of this priority began, so however often a chain is requested, each link is walked once.
    pub fn raise_with_operands(&mut self, handle: Handle, priority: Priority) -> Vec<Handle> {
        let (mut raised, mut stack) = (Vec::new(), vec![handle]);
        while let Some(handle) = stack.pop() {
            if self.get(handle).is_some_and(|node| node.priority > Priority::BestEffort)
                && let Some(node) = self.raise(handle, priority)
            {
                stack.extend(node.operation.operands());
                raised.push(handle);
            }
        }
        raised
    }

    fn link(&mut self, handle: Handle, operation: &Operation) {
        for operand in operation.operands() {
            if let Some(node) = self.get_mut(operand) {
                node.dependents.push(handle);
            }
            if let Some(expected) = self.expected.get_mut(&operand) {
                expected.dependents.push(handle);
            }
        }
    }
}
