//! One file for each family of promises.

mod acceptance;
mod direct;
mod durability;
mod plaintext;
mod release;
mod service;

use crate::{Checked, Gap, History, Verdict, Violation, Watched};

/// Holds a history against every promise.
pub fn check(history: &History) -> Verdict {
    let mut verdict = history.ledger.verdict.clone();
    let coverage = Coverage::of(history);
    if history.ledger.part.is_first() {
        check_the_whole(history, &coverage, &mut verdict);
    }
    if history.ledger.hashes.is_empty() {
        return verdict;
    }
    verdict.checked = Checked {
        handles: history.ledger.handles.len() as u64,
        requests: history.asked.len() as u64,
        direct_requests: history.direct.len() as u64,
        shares: history.share_count,
        ..verdict.checked
    };
    acceptance::check(history, &coverage, &mut verdict);
    plaintext::check(history, &mut verdict);
    release::check(history, &coverage, &mut verdict);
    service::check(history, &mut verdict);
    verdict
}

/// What concerns no handle or request, and so is judged in only one part of a history.
fn check_the_whole(history: &History, coverage: &Coverage, verdict: &mut Verdict) {
    for (violation, text) in &history.findings {
        verdict.found(*violation, || text.clone());
    }
    if history.ledger.hashes.is_empty() {
        return verdict.found(Violation::Lost, || "the history does not hold the finalized ledger".into());
    }
    verdict.checked.blocks = history.ledger.hashes.len() as u64;
    verdict.checked.checkpoints = history.ledger.roots.len() as u64;
    verdict.skipped(history.torn_files, Gap::TornFile);
    verdict.skipped(coverage.unwatched_operators, Gap::UnwatchedOperator);
    verdict.skipped(coverage.unwatched_key_nodes, Gap::UnwatchedKeyNode);
    durability::check(history, verdict);
}

/// How much of the nodes' traffic the history holds. A node that no front watched gets the benefit of the
/// doubt: it may have sent any vote or share that an honest outcome needs.
struct Coverage {
    unwatched_operators: usize,
    unwatched_key_nodes: usize,
    /// By this much two times in the history may be out of order.
    slack_ms: u64,
}

impl Coverage {
    fn of(history: &History) -> Self {
        let setup = &history.ledger.setup;
        let unwatched = |node: fn(u8) -> Watched, count: u8| {
            (0..count).filter(|&index| !history.watched.contains(&node(index))).count()
        };
        let unwatched_operators = unwatched(Watched::Operator, setup.operators.len() as u8);
        let unwatched_key_nodes = unwatched(Watched::KeyNode, setup.key_nodes.len() as u8);
        Self { unwatched_operators, unwatched_key_nodes, slack_ms: 2 * history.clock_error_ms }
    }
}
