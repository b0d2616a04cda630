//! Plaintext goes only to those allowed, only after finality, and only through enough key nodes.

use std::collections::BTreeSet;

use alloy_primitives::B256;
use alloy_primitives::map::B256Set;

use super::Coverage;
use crate::{History, Verdict, Violation};

pub fn check(history: &History, coverage: &Coverage, verdict: &mut Verdict) {
    let mut leaked = B256Set::default();
    let mut too_new = 0;
    let last_saved = history.ledger.hashes.keys().next_back().copied().unwrap_or(0);
    for (id, release) in &history.releases {
        let Some((finalized, key_node)) = release.earliest else { continue };
        if finalized > last_saved && !history.ledger.requests.contains_key(id) {
            // A front on another machine can go on recording after the ledger was saved.
            too_new += 1;
        } else if let Some(why) = objection(history, id, finalized) {
            leaked.insert(*id);
            verdict.found(Violation::Leaked, || format!("key node {key_node} answered request {id}, {why}"));
        }
    }
    verdict.skipped(too_new, "requests were answered after the ledger was saved");

    for (key_node, id, _) in &history.signed {
        if history.ledger.requests.get(id).is_some_and(|request| !request.is_public) && leaked.insert(*id) {
            verdict.found(Violation::Leaked, || {
                format!("key node {key_node} signed the values of private request {id}")
            });
        }
    }

    let threshold = usize::from(history.ledger.setup.key_threshold);
    for (at_ms, id, opened) in &history.answers {
        if let Some(why) = objection(history, id, u64::MAX)
            && leaked.insert(*id)
        {
            verdict.found(Violation::Leaked, || format!("a client got plaintext for request {id}, {why}"));
        }
        let combined =
            opened.iter().map(|opened| opened.key_nodes.iter().collect::<BTreeSet<_>>().len()).min();
        let sent =
            history.releases.get(id).map_or(0, |shares| shares.usable.count_by(at_ms + coverage.slack_ms));
        let took_part = (sent + coverage.unwatched_key_nodes).min(combined.unwrap_or(threshold));
        if took_part < threshold {
            verdict.found(Violation::UnderQuorum, || {
                format!("request {id} was opened with {took_part} key nodes")
            });
        }
    }
}

/// Why nothing could be released for a request while the ledger was final up to this height.
fn objection(history: &History, id: &B256, finalized: u64) -> Option<String> {
    let Some(request) = history.ledger.requests.get(id) else {
        return Some("which the finalized ledger does not hold".into());
    };
    let (block, reader) = (request.block, request.reader);
    if !request.allowed {
        Some(format!("though {reader} had no access at that point of block {block}"))
    } else if finalized < block {
        Some(format!("of block {block}, when only block {finalized} was final"))
    } else {
        None
    }
}
