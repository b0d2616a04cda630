//! Sums an awaited chain in parallel.
//!
//! Addition is associative to the bit. So in a chain `x[i] = x[i-1] + t[i]`, a later link is also an earlier
//! one plus the sum of the terms between them, and those partial sums do not wait for each other:
//!
//! ```text
//! before   x0 -> x1 -> x2 -> x3 -> x4 -> x5 -> x6
//! after    x0 -> x3 = x0 + (t1 + t2 + t3) -> x6 = x3 + (t4 + t5 + t6)
//! ```
//!
//! This only rewrites the graph. The partial sums are ordinary nodes that pay their pad, and the skipped links
//! stay where they were, to be filled in later, every stretch at once.

use alloy_primitives::keccak256;
use veilpay_protocol::{Computation, Handle, Operation};

use crate::{
    Home,
    graph::{Graph, Node, NodeId},
};

const SHORTEST_STRETCH: usize = 16;
/// Nothing is handed out during a walk, so only this much of a chain's end is looked at.
pub const MAX_CHAIN_LINKS: usize = 100_000;

/// The longest path of unfinished nodes that leads to one, from first to last.
pub struct Chain {
    nodes: Vec<NodeId>,
    pub links: usize,
    pub serial_us: u64,
}

/// Consecutive nodes that only add terms to `base`, or subtract them.
pub struct Stretch {
    pub nodes: Vec<NodeId>,
    base: Handle,
    /// Each with whether it is subtracted.
    terms: Vec<(Handle, bool)>,
}

/// Partial sums have no limbs, which no handle on the ledger can say of itself.
pub fn is_partial_sum(handle: Handle) -> bool {
    handle.limbs() == 0
}

impl Chain {
    /// Only links of blocks after `oldest` count.
    pub fn to(graph: &Graph, last: NodeId, oldest: u64) -> Self {
        let (mut chain, mut next) =
            (Self { nodes: Vec::new(), links: 0, serial_us: 0 }, Some(last).zip(graph.get(last)));
        // Partial sums belong to the covered batch of the link that they lead to.
        while let Some((id, node)) =
            next.filter(|(_, it)| it.home.number > oldest && it.is_listed_in(it.home.number))
            && chain.links < MAX_CHAIN_LINKS
        {
            chain.nodes.push(id);
            chain.links += node.steps.len();
            chain.serial_us += node.work_us;
            // A newer block may repeat what this link waits to copy. A shortcut would outlive that block's nodes.
            next = graph
                .behind(&node.needs)
                .max_by_key(|(_, it)| it.depth)
                .filter(|(_, it)| it.home.number <= node.home.number);
        }
        chain.nodes.reverse();
        chain
    }

    pub fn stretches(&self, graph: &Graph) -> Vec<Stretch> {
        // A stretch and the joining of all stretches are both serial, and the root balances them.
        let length = self.links.isqrt().max(SHORTEST_STRETCH);
        let (mut stretches, mut begun) = (Vec::new(), None);
        for pair in self.nodes.windows(2) {
            let Some((before, node)) = graph.get(pair[0]).zip(graph.get(pair[1])) else { continue };
            let new =
                || (before.depth, Stretch { nodes: Vec::new(), base: before.last(), terms: Vec::new() });
            let (start_depth, mut stretch) = begun.take().unwrap_or_else(new);
            let Some(terms) = terms_of(graph, node, before.last(), start_depth) else { continue };
            stretch.nodes.push(pair[1]);
            stretch.terms.extend(terms);
            if stretch.terms.len() >= length {
                stretches.push(stretch);
            } else {
                begun = Some((start_depth, stretch));
            }
        }
        stretches
    }
}

/// A term as deep as the stretch's start may wait for the chain itself, and then nothing is gained.
fn terms_of(graph: &Graph, node: &Node, mut base: Handle, start_depth: u32) -> Option<Vec<(Handle, bool)>> {
    let term_of = |step: &Computation| {
        let base = std::mem::replace(&mut base, step.result);
        let (term, subtracts) = match step.operation {
            Operation::Add(a, b) | Operation::Add(b, a) if a == base => (b, false),
            Operation::Sub(a, b) if a == base => (b, true),
            _ => return None,
        };
        let is_untouched = node.job.is_none() && ![step.result, base, term].into_iter().any(is_partial_sum);
        (is_untouched && graph.maker(term).is_none_or(|(_, it)| it.depth < start_depth))
            .then_some((term, subtracts))
    };
    node.steps.iter().map(term_of).collect()
}

impl Stretch {
    /// The partial sums of its terms, and then the step that gets the stretch's `last` result from them.
    pub fn bypass(&self, last: Handle, home: Home) -> (Vec<Computation>, Computation) {
        let combine = |a, b, subtracts| if subtracts { Operation::Sub(a, b) } else { Operation::Add(a, b) };
        // Signs are taken relative to the first term's, which saves a negation.
        let (mut sum, first_subtracts) = self.terms[0];
        let add = |&(term, subtracts): &(Handle, bool)| {
            let operation = combine(sum, term, subtracts != first_subtracts);
            sum = name(last, home, &operation);
            Computation { result: sum, operation }
        };
        let sums = self.terms[1..].iter().map(add).collect();
        (sums, Computation { result: last, operation: combine(self.base, sum, first_subtracts) })
    }
}

/// The name fixes the bytes, as a handle does, so even a result from before a restart is safe to use.
/// Two blocks may compute one link, and each discards its own partial sums.
fn name(owner: Handle, home: Home, operation: &Operation) -> Handle {
    let (code, lhs, rhs) = operation.words();
    let mut word =
        keccak256([owner.0.as_slice(), &home.to_bytes(), &[code], lhs.as_slice(), rhs.as_slice()].concat());
    word[25..].fill(0);
    Handle(word)
}
