//! Every allowed request is answered in time.

use alloy_primitives::map::B256Map;

use crate::history::Ask;
use crate::{History, Verdict, Violation};

pub fn check(history: &History, verdict: &mut Verdict) {
    let deadline_ms = history.ended.at_ms;
    let mut answered = B256Map::<u64>::default();
    for (at_ms, id, _) in history.answers.iter().filter(|(at_ms, ..)| *at_ms <= deadline_ms) {
        let last_ms = answered.entry(*id).or_default();
        *last_ms = (*at_ms).max(*last_ms);
    }

    for (id, ask) in &history.asked {
        let taken = history.ledger.requests.get(id);
        let granted = history.ledger.access.all_permanent_since(&ask.handles, ask.reader);
        let owed = granted.is_some() || taken.map_or(ask.entitled, |request| request.allowed);
        // What came before a request was made again does not settle it.
        let earlier = history.asked_before.get(id).map_or(&[][..], Vec::as_slice);
        let settles = |&at_ms: &u64| earlier.is_empty() || at_ms >= ask.at_ms;
        let refusals = history.refusals.get(id).map_or(&[][..], Vec::as_slice);
        // A client that is told no gives up, and thinks that it was right to. That is not for it to judge.
        let is_answered = answered.get(id).is_some_and(settles);
        let is_wrong = |(at_ms, _): &(u64, String)| match settles(at_ms) {
            true => !is_answered && had_final_access(history, ask),
            false => (earlier.iter().filter(|it| it.at_ms <= *at_ms).max_by_key(|it| it.at_ms))
                .is_some_and(|refused| had_final_access(history, refused)),
        };
        let is_waiting = owed && !is_answered && !history.withdrawn.get(id).is_some_and(settles);
        if !is_waiting && !refusals.iter().any(is_wrong) {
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
            let refusal = refusals.last().map_or("nothing", |(_, reason)| reason);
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
