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
    for (violation, text) in &history.findings {
        verdict.found(*violation, || text.clone());
    }
    if history.ledger.hashes.is_empty() {
        verdict.found(Violation::Lost, || "the history does not hold the finalized ledger".into());
        return verdict;
    }
    verdict.checked = Checked {
        blocks: history.ledger.hashes.len() as u64,
        handles: history.ledger.handles.len() as u64,
        checkpoints: history.ledger.roots.len() as u64,
        requests: history.asked.len() as u64,
        direct_requests: history.direct.len() as u64,
        shares: history.share_count,
        ..Checked::default()
    };
    verdict.skipped(history.torn_files, Gap::TornFile);
    let coverage = Coverage::of(history, &mut verdict);
    durability::check(history, &mut verdict);
    acceptance::check(history, &coverage, &mut verdict);
    plaintext::check(history, &mut verdict);
    release::check(history, &coverage, &mut verdict);
    service::check(history, &mut verdict);
    verdict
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
    fn of(history: &History, verdict: &mut Verdict) -> Self {
        let setup = &history.ledger.setup;
        let unwatched = |node: fn(u8) -> Watched, count: u8| {
            (0..count).filter(|&index| !history.watched.contains(&node(index))).count()
        };
        let unwatched_operators = unwatched(Watched::Operator, setup.operators.len() as u8);
        let unwatched_key_nodes = unwatched(Watched::KeyNode, setup.key_nodes.len() as u8);
        verdict.skipped(unwatched_operators, Gap::UnwatchedOperator);
        verdict.skipped(unwatched_key_nodes, Gap::UnwatchedKeyNode);
        Self { unwatched_operators, unwatched_key_nodes, slack_ms: 2 * history.clock_error_ms }
    }
}
