//! Every allowed request is answered in time.

use alloy_primitives::map::B256Set;

use crate::history::Ask;
use crate::{History, Verdict, Violation};

pub fn check(history: &History, verdict: &mut Verdict) {
    let deadline_ms = history.ended.at_ms;
    let in_time = history.answers.iter().filter(|(at_ms, ..)| *at_ms <= deadline_ms);
    let answered: B256Set = in_time.map(|(_, id, _)| *id).collect();

    for (id, ask) in &history.asked {
        let taken = history.ledger.requests.get(id);
        let granted = history.ledger.access.all_permanent_since(&ask.handles, ask.reader);
        let owed = granted.is_some() || taken.map_or(ask.entitled, |request| request.allowed);
        // A client that is told no gives up, and thinks that it was right to. That is not for it to judge.
        let wronged = history.refusals.contains_key(id) && had_final_access(history, ask);
        if answered.contains(id) || !(wronged || (owed && !history.withdrawn.contains(id))) {
            continue;
        }
        if !history.ended.can_answer {
            verdict.delayed += 1;
            continue;
        }
        verdict.found(Violation::Unanswered, || {
            let ledger = match (taken, granted) {
                (Some(request), _) => format!("is final in block {}", request.block),
                (None, Some(block)) => format!("has permanent grants since block {block}"),
                _ if history.ledger.denied.contains(id) => "was denied by the ledger".into(),
                _ => "never reached the finalized ledger".into(),
            };
            let shares = history.releases.get(id).map_or(0, |release| release.usable.nodes().len());
            let refusal = history.refusals.get(id).map_or("nothing", String::as_str);
            format!(
                "request {id} {ledger}; {shares} key nodes were seen to answer; the client was told {refusal}"
            )
        });
    }
}

/// Whether the reader's right to every handle was final before it asked, and was never taken away. No
/// reorganization and no race with a revocation can then explain a refusal.
fn had_final_access(history: &History, ask: &Ask) -> bool {
    let before = &history.finalized[..history.finalized.partition_point(|&(at_ms, ..)| at_ms < ask.at_ms)];
    let since = |&handle| history.ledger.access.readable_since(handle, ask.reader);
    before.last().is_some_and(|&(_, finalized, _)| {
        !ask.handles.is_empty()
            && ask.handles.iter().all(|handle| since(handle).is_some_and(|block| block <= finalized))
    })
}
