//! The tasks that are in memory and still to be done.
//!
//! A node is one task. It leaves the graph when its ciphertexts exist, and is ready when it needs no other. Whatever
//! concerns only some of its steps, such as a repeat or a copy from a peer, first [splits](Graph::split) it.

use alloy_primitives::map::HashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use veilpay_protocol::{Address, Computation, Handle, Operation, ProgramId};

use crate::{
    Costs, HandleMap, Home, JobId,
    plan::{Shape, Steps},
    policy::CostClass,
    slab::{self, Slab},
};

/// Why an operation is wanted, from the least urgent reason to the most. It only ever rises, and what an
/// operation needs has at least its priority, unless that is [`Self::Unread`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    BestEffort,
    /// A quota paid for it, and nobody waits.
    Covered,
    /// Needed only by a [`Self::Total`] that is [parked](Node::is_parked). It is much work, for one reader.
    LongTotal,
    /// Marked, and needed only by a total: the payslip of a worker who does not look.
    Unread,
    /// The same as [`Self::Secondary`], but asked for [late](crate::Policy::late_after_s). Readers of the past can ask for
    /// any amount of this, and all of it is older than the statements of the rush.
    Late,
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
    pub const ALL: [Self; 9] = [
        Self::BestEffort,
        Self::Covered,
        Self::LongTotal,
        Self::Unread,
        Self::Late,
        Self::Secondary,
        Self::Total,
        Self::Requested,
        Self::Awaited,
    ];

    /// What a node gets if this is the priority of one that needs it.
    fn passed_to(self, node: &Node) -> Self {
        if self == Self::Total && node.if_mark_requested.is_some() { Self::Unread } else { self }
    }

    /// Statements and totals wait in one line. They differ only in their lanes.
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

/// Names a node or an expected handle.
pub type NodeId = slab::Id;

pub type Edges = SmallVec<[NodeId; 2]>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Node {
    pub steps: Steps,
    pub shape: Shape,
    pub home: Home,
    pub sponsor: Address,
    pub priority: Priority,
    /// The place in line of its last step. Covered work is in the order in which the ledger covered it.
    pub position: u64,
    /// The block that covered it.
    pub covered_in: u64,
    /// How much work had been handed out by then. It counts before `position`, and is more for a late payslip.
    pub due_us: u64,
    /// The same figure when it was last paid for, before it became a payslip's.
    pub paid_us: u64,
    pub work_us: u64,
    /// The longest path of unfinished operations that led through it when it was added.
    pub depth: u32,
    /// The same in time, without the node itself. No number of slots does such a path any faster.
    pub path_us: u32,
    /// The priority that a request for one of its results gives it.
    pub if_requested: Priority,
    /// The same for its last result, if that is marked.
    pub if_mark_requested: Option<Priority>,
    /// A request names its last result.
    pub requested: bool,
    /// It is put off as a [straggler's](crate::Engine::demand_for_stragglers) work.
    pub is_for_stragglers: bool,
    /// It was emitted more than once, so its place in a manifest may be later than that of what needs it.
    pub is_repeated: bool,
    #[serde(skip)]
    pub entries: SmallVec<[Entry; 1]>,
    /// All that it still waits for.
    #[serde(skip)]
    pub needs: Edges,
    /// May still name nodes that are gone, or no longer depend on this one.
    #[serde(skip)]
    pub dependents: Edges,
    pub job: Option<JobId>,
}

impl Node {
    /// Best-effort work that needs nothing, and that nothing waits for.
    pub fn new(steps: Steps, shape: Shape, home: Home, sponsor: Address, costs: &Costs) -> Self {
        Self {
            work_us: work_us(&steps, costs),
            steps,
            shape,
            home,
            sponsor,
            priority: Priority::BestEffort,
            position: 0,
            covered_in: 0,
            due_us: 0,
            paid_us: 0,
            depth: 0,
            path_us: 0,
            if_requested: Priority::Requested,
            if_mark_requested: None,
            requested: false,
            is_for_stragglers: false,
            is_repeated: false,
            entries: SmallVec::new(),
            needs: Edges::new(),
            dependents: Edges::new(),
            job: None,
        }
    }

    pub fn last(&self) -> Handle {
        self.steps[self.steps.len() - 1].result
    }

    pub fn results(&self) -> impl Iterator<Item = Handle> {
        self.steps.iter().map(|step| step.result)
    }

    /// What its steps use and do not make.
    pub fn operands(&self) -> impl Iterator<Item = Handle> {
        let used = self.steps.iter().flat_map(|step| step.operation.operands());
        used.filter(|&operand| self.results().all(|result| result != operand))
    }

    /// Idle slots cannot do work that waits behind a long chain. So no quota bounds how much of it gets ready at once.
    pub fn is_parked(&self, long_chain_ms: u64) -> bool {
        u64::from(self.path_us) + self.before_last_us() >= long_chain_ms * 1000
    }

    /// About how long its last step waits for the others.
    pub fn before_last_us(&self) -> u64 {
        self.work_us - self.work_us / self.steps.len() as u64
    }

    /// A whole table's rows wait for such a node.
    pub fn is_verdict(&self) -> bool {
        matches!(self.steps[0].operation, Operation::Verdict(_))
    }

    pub fn is_put_off(&self) -> bool {
        self.due_us > self.paid_us
    }

    pub fn is_listed_in(&self, covered_block: u64) -> bool {
        self.entries.contains(&Entry::Covered(covered_block))
    }
}

fn work_us(steps: &[Computation], costs: &Costs) -> u64 {
    steps.iter().map(|step| costs.work_us(&step.operation)).sum()
}

/// Roughly what a node of these steps takes, with its entries in the queue and the manifest. An input also holds its proof.
pub fn node_bytes(steps: &[Computation]) -> u64 {
    let proof = |step: &Computation| match &step.operation {
        Operation::Input(input) => input.bytes.len(),
        Operation::Verdict(batch) => batch.bytes.len(),
        Operation::BatchedInput(_, ciphertext) => ciphertext.len(),
        _ => 0,
    };
    250 + steps.iter().map(|step| 200 + proof(step) as u64).sum::<u64>()
}

/// A handle that this operator lacks, and that it means to copy from a peer. It is of a block that was skipped, or of
/// recorded best-effort work, so computing it could take any amount of work that nobody waits or paid for.
pub struct Expected {
    pub home: Home,
    pub cost: CostClass,
    pub dependents: Edges,
    id: NodeId,
}

#[derive(Default)]
pub struct Graph {
    nodes: Slab<Node>,
    makers: HandleMap<NodeId>,
    expected: HashMap<Handle, Expected>,
    expected_by_id: HashMap<NodeId, Handle>,
    bytes: u64,
    /// By priority.
    work_us: [u64; Priority::ALL.len()],
    best_effort_steps: usize,
}

impl Graph {
    pub fn covered_len(&self) -> usize {
        self.makers.len() - self.best_effort_steps
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The work that is left at this priority and above.
    pub fn work_us(&self, least: Priority) -> u64 {
        self.work_us[least as usize..].iter().sum()
    }

    pub fn get(&self, id: NodeId) -> Option<&Node> {
        self.nodes.get(id)
    }

    pub fn get_mut(&mut self, id: NodeId) -> Option<&mut Node> {
        self.nodes.get_mut(id)
    }

    /// The node that has this handle among its results.
    pub fn maker(&self, handle: Handle) -> Option<(NodeId, &Node)> {
        self.makers.get(handle).map(|&id| (id, self.get(id).expect("a node's results go with it")))
    }

    pub fn is_pending(&self, handle: Handle) -> bool {
        self.makers.contains(handle) || self.expected.contains_key(&handle)
    }

    pub fn cost(&self, handle: Handle) -> Option<CostClass> {
        let step = self.maker(handle).and_then(|(_, node)| node.steps.iter().find(|it| it.result == handle));
        step.map(|it| CostClass::of(&it.operation)).or_else(|| Some(self.expected.get(&handle)?.cost))
    }

    /// The nodes behind these edges. Behind an expected handle is the node that makes it, if there is one.
    pub fn behind<'a>(&'a self, edges: &'a [NodeId]) -> impl Iterator<Item = (NodeId, &'a Node)> {
        edges.iter().filter_map(|id| {
            self.get(*id).map(|node| (*id, node)).or_else(|| self.maker(*self.expected_by_id.get(id)?))
        })
    }

    /// The nodes that were waiting for this one's results when they were added.
    pub fn dependents(&self, id: NodeId) -> impl Iterator<Item = &Node> {
        let results = self.get(id).into_iter().flat_map(Node::results);
        let of_expected = results.filter_map(|it| self.expected.get(&it)).map(|it| &it.dependents);
        self.get(id)
            .map(|node| &node.dependents)
            .into_iter()
            .chain(of_expected)
            .flatten()
            .filter_map(|&it| self.get(it))
    }

    /// The node, if a job could start with it now.
    pub fn ready(&self, id: NodeId) -> Option<&Node> {
        self.get(id).filter(|node| node.needs.is_empty() && node.job.is_none())
    }

    /// Those of `edges` that lead to an operand of these steps.
    pub fn needed_by(&self, steps: &[Computation], edges: &[NodeId]) -> Edges {
        let operands = steps.iter().flat_map(|step| step.operation.operands());
        let all = operands.flat_map(|it| [self.makers.get(it).copied(), self.expectation(it)]).flatten();
        all.filter(|id| edges.contains(id)).collect()
    }

    pub fn insert(&mut self, mut node: Node) -> NodeId {
        self.bytes += node_bytes(&node.steps);
        self.work_us[node.priority as usize] += node.work_us;
        self.best_effort_steps += node.steps.len() * usize::from(node.priority == Priority::BestEffort);
        let (mut needs, id) = (std::mem::take(&mut node.needs), self.nodes.insert(node));
        self.link(id, &mut needs);
        let node = self.nodes.get_mut(id).expect("it was just put there");
        node.needs = needs;
        for step in node.steps.iter() {
            let previous = self.makers.insert(step.result, id);
            debug_assert!(previous.is_none(), "{} was added twice", step.result);
        }
        id
    }

    /// Gives a node of one step another way to the same bytes.
    pub fn rewrite(&mut self, id: NodeId, step: Computation, mut needs: Edges) {
        self.link(id, &mut needs);
        if let Some(node) = self.get_mut(id) {
            (node.steps, node.needs) = ([step].into(), needs);
        }
    }

    pub fn remove(&mut self, id: NodeId) -> Option<Box<Node>> {
        self.take(id).inspect(|node| self.release(id, &node.dependents))
    }

    /// Takes a node out. What was waiting for it expects its results instead.
    pub fn replace_by_expectations(&mut self, id: NodeId) -> Option<Box<Node>> {
        let node = self.take(id)?;
        for &dependent in &node.dependents {
            let Some(user) = self.get(dependent).filter(|it| it.needs.contains(&id)) else { continue };
            let used: Vec<_> =
                user.operands().filter(|&it| node.results().any(|result| result == it)).collect();
            used.iter().for_each(|&handle| self.expect(handle, node.home, CostClass::Add));
            let edges = used.into_iter().filter_map(|handle| self.expectation(handle)).collect();
            self.redirect(dependent, id, edges);
        }
        Some(node)
    }

    /// Replaces a node by pieces that begin at its first step and at each of `cuts`. Each needs only what it uses, and is
    /// needed only by what uses it.
    pub fn split(&mut self, id: NodeId, cuts: impl Iterator<Item = usize>, costs: &Costs) -> Vec<NodeId> {
        let Some(mut whole) = self.take(id) else { return Vec::new() };
        let (mut edges, dependents) =
            (std::mem::take(&mut whole.needs), std::mem::take(&mut whole.dependents));
        let (outside, mut start, mut path_us) = (edges.len(), 0, whole.path_us);
        for end in cuts.chain([whole.steps.len()]) {
            let (steps, after) = (&whole.steps[start..end], whole.steps.len() - end);
            let piece = Node {
                steps: steps.into(),
                work_us: work_us(steps, costs),
                position: whole.position - after as u64,
                depth: whole.depth.saturating_sub(after as u32),
                path_us,
                if_mark_requested: whole.if_mark_requested.filter(|_| after == 0),
                requested: whole.requested && after == 0,
                needs: self.needed_by(steps, &edges),
                ..(*whole).clone()
            };
            (start, path_us) = (end, path_us.saturating_add(piece.work_us as u32));
            edges.push(self.insert(piece));
        }
        let pieces = edges[outside..].to_vec();
        for dependent in dependents {
            let Some(node) = self.get(dependent).filter(|node| node.needs.contains(&id)) else { continue };
            self.redirect(dependent, id, self.needed_by(&node.steps, &pieces));
        }
        pieces
    }

    pub fn expect(&mut self, handle: Handle, home: Home, cost: CostClass) {
        let id = self.nodes.unused_id();
        let expected =
            self.expected.entry(handle).or_insert(Expected { home, cost, dependents: Edges::new(), id });
        self.expected_by_id.insert(expected.id, handle);
        if home < expected.home {
            (expected.home, expected.cost) = (home, cost);
        }
    }

    /// Makes a node wait for a handle, wherever that comes from.
    pub fn wait_for(&mut self, id: NodeId, handle: Handle) {
        self.expect(handle, Home::UNREAD, CostClass::Add);
        let mut edge = Edges::from_iter(self.expectation(handle));
        self.link(id, &mut edge);
        self.add_needs(id, edge);
    }

    /// The edge by which to wait for an expected handle.
    pub fn expectation(&self, handle: Handle) -> Option<NodeId> {
        self.expected.get(&handle).map(|expected| expected.id)
    }

    pub fn is_expected(&self, handle: Handle) -> bool {
        self.expected.contains_key(&handle)
    }

    /// Whatever comes to use the handle later must expect it anew.
    pub fn unexpect_if_unused(&mut self, handle: Handle) {
        if self.expected.get(&handle).is_some_and(|expected| expected.dependents.is_empty()) {
            self.take_expected(handle);
        }
    }

    /// The same once all that waited for it has left the graph.
    pub fn unexpect_if_abandoned(&mut self, handle: Handle) {
        if let Some(Expected { dependents, .. }) = self.expected.get_mut(&handle) {
            dependents.truncate(
                dependents.iter().rposition(|&it| self.nodes.get(it).is_some()).map_or(0, |at| at + 1),
            );
        }
        self.unexpect_if_unused(handle);
    }

    pub fn home_of_expected(&self, handle: Handle) -> Option<Home> {
        self.expected.get(&handle).map(|expected| expected.home)
    }

    pub fn take_expected(&mut self, handle: Handle) -> Option<Expected> {
        let expected = self.is_expected(handle).then(|| self.expected.remove(&handle))??;
        self.expected_by_id.remove(&expected.id);
        self.release(expected.id, &expected.dependents);
        Some(expected)
    }

    /// Gives one node a higher priority.
    pub fn raise(&mut self, id: NodeId, priority: Priority) -> Option<&mut Node> {
        let node = self.nodes.get_mut(id).filter(|node| node.priority < priority)?;
        self.best_effort_steps -= node.steps.len() * usize::from(node.priority == Priority::BestEffort);
        self.work_us[node.priority as usize] -= node.work_us;
        self.work_us[priority as usize] += node.work_us;
        node.priority = priority;
        Some(node)
    }

    /// Raises a covered node and all that it needs, and returns those that were lower. A walk ends where an
    /// earlier one of this priority began, so however often a chain is requested, each link is walked once.
    pub fn raise_with_needs(&mut self, id: NodeId, priority: Priority) -> Vec<NodeId> {
        let (mut raised, mut stack) = (Vec::new(), vec![(id, priority)]);
        while let Some((id, priority)) = stack.pop() {
            if self.get(id).is_some_and(|node| node.priority > Priority::BestEffort)
                && self.raise(id, priority).is_some()
            {
                stack.extend(
                    self.get(id)
                        .into_iter()
                        .flat_map(|node| self.behind(&node.needs))
                        .map(|(id, need)| (id, priority.passed_to(need))),
                );
                raised.push(id);
            }
        }
        raised
    }

    fn take(&mut self, id: NodeId) -> Option<Box<Node>> {
        let node = self.nodes.remove(id)?;
        node.steps.iter().for_each(|step| _ = self.makers.remove(step.result));
        self.bytes -= node_bytes(&node.steps);
        self.work_us[node.priority as usize] -= node.work_us;
        self.best_effort_steps -= node.steps.len() * usize::from(node.priority == Priority::BestEffort);
        Some(node)
    }

    fn link(&mut self, id: NodeId, needs: &mut Edges) {
        needs.sort_unstable();
        needs.dedup();
        for need in needs.iter() {
            match self.nodes.get_mut(*need) {
                Some(node) => node.dependents.push(id),
                None => {
                    _ = self.expected.entry(self.expected_by_id[need]).and_modify(|it| it.dependents.push(id))
                }
            }
        }
    }

    fn redirect(&mut self, dependent: NodeId, from: NodeId, mut to: Edges) {
        self.link(dependent, &mut to);
        self.release(from, &[dependent]);
        self.add_needs(dependent, to);
    }

    fn release(&mut self, id: NodeId, dependents: &[NodeId]) {
        for dependent in dependents {
            if let Some(node) = self.nodes.get_mut(*dependent) {
                node.needs.retain(|need| *need != id);
            }
        }
    }

    fn add_needs(&mut self, id: NodeId, needs: Edges) {
        if let Some(node) = self.nodes.get_mut(id) {
            node.needs.extend(needs);
        }
    }
}
