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
use smallvec::SmallVec;
use veilpay_protocol::{Handle, Operation};

use crate::graph::{Graph, Node};

const SHORTEST_STRETCH: usize = 16;
/// Nothing is handed out during a walk, so only this much of a chain's end is looked at.
pub const MAX_CHAIN_LINKS: usize = 100_000;

/// The longest path of unfinished operations that leads to a handle, from first to last.
pub struct Chain {
    pub links: Vec<Handle>,
    pub serial_us: u64,
}

/// `result = base + term`, or `base - term`.
#[derive(Clone, Copy)]
struct Link {
    result: Handle,
    base: Handle,
    term: Handle,
    subtracts: bool,
}

/// Partial sums have no limbs, which no handle on the ledger can say of itself.
pub fn is_partial_sum(handle: Handle) -> bool {
    handle.limbs() == 0
}

impl Chain {
    /// Only links of blocks after `oldest` count.
    pub fn to(graph: &Graph, last: Handle, oldest: u64) -> Self {
        let deeper = |node: &Node| node.operation.operands().max_by_key(|&operand| graph.depth(operand));
        let (mut links, mut serial_us, mut next) = (Vec::new(), 0, Some(last));
        // Partial sums belong to the covered batch of the link that they lead to.
        let link = |handle| {
            Some((
                handle,
                graph.get(handle).filter(|it| it.home.number > oldest && it.is_listed_in(it.home.number))?,
            ))
        };
        while let Some((handle, node)) = next.and_then(link).filter(|_| links.len() < MAX_CHAIN_LINKS) {
            links.push(handle);
            serial_us += node.work_us;
            // A newer block may repeat what this link waits to copy. A shortcut would outlive that block's nodes.
            next =
                deeper(node).filter(|&it| graph.get(it).is_some_and(|it| it.home.number <= node.home.number));
        }
        links.reverse();
        Self { links, serial_us }
    }

    /// Cuts the chain into stretches, and returns the nodes that it added or rewrote.
    pub fn shorten(&self, graph: &mut Graph) -> Vec<Handle> {
        // A stretch and the joining of all stretches are both serial, and the root balances them.
        let length = self.links.len().isqrt().max(SHORTEST_STRETCH);
        let (mut changed, mut stretch) = (Vec::new(), Vec::<Link>::new());
        for pair in self.links.windows(2) {
            let start = stretch.first().map_or(pair[0], |first| first.base);
            match Link::of(graph, pair[1], pair[0], graph.depth(start)) {
                Some(link) => stretch.push(link),
                None => stretch.clear(),
            }
            if stretch.len() == length {
                bypass(graph, &stretch, &mut changed);
                stretch.clear();
            }
        }
        changed
    }
}

impl Link {
    /// A term deeper than the stretch's start may wait for the chain itself, and then nothing is gained.
    fn of(graph: &Graph, result: Handle, base: Handle, start_depth: u32) -> Option<Self> {
        let (term, subtracts) = match graph.get(result)?.operation {
            Operation::Add(a, b) => (if a == base { b } else { a }, false),
            Operation::Sub(a, b) if a == base => (b, true),
            _ => return None,
        };
        let untouched = !graph.is_running(result) && ![result, base, term].into_iter().any(is_partial_sum);
        (untouched && graph.depth(term) < start_depth).then_some(Self { result, base, term, subtracts })
    }
}

fn bypass(graph: &mut Graph, stretch: &[Link], changed: &mut Vec<Handle>) {
    let [first, .., last] = stretch else { return };
    let Some(&Node {
        home, sponsor, priority, position, covered_in, due_us, paid_us, work_us, path_us, ..
    }) = graph.get(last.result)
    else {
        return;
    };
    let combine = |a, b, subtracts| if subtracts { Operation::Sub(a, b) } else { Operation::Add(a, b) };

    // Signs are taken relative to the first term's, which saves a negation.
    let mut sum = first.term;
    for link in &stretch[1..] {
        let operation = combine(sum, link.term, link.subtracts != first.subtracts);
        sum = name(last.result, &operation);
        let (entries, dependents) = (SmallVec::new(), SmallVec::new());
        let node = Node {
            operation,
            home,
            sponsor,
            priority,
            position,
            covered_in,
            due_us,
            paid_us,
            work_us,
            depth: 0,
            path_us,
            if_requested: priority,
            requested: false,
            entries,
            dependents,
        };
        graph.insert(sum, node);
        changed.push(sum);
    }
    graph.rewrite(last.result, combine(first.base, sum, first.subtracts));
    changed.push(last.result);
}

/// The name fixes the bytes, as a handle does, so even a result from before a restart is safe to use.
fn name(owner: Handle, operation: &Operation) -> Handle {
    let (code, lhs, rhs) = operation.words();
    let mut word = keccak256([owner.0.as_slice(), &[code], lhs.as_slice(), rhs.as_slice()].concat());
    word[25..].fill(0);
    Handle(word)
}
