//! Plaintext goes only to those allowed, only after finality, and only through enough key nodes.

use std::collections::BTreeSet;

use alloy_primitives::B256;
use alloy_primitives::map::B256Set;

use super::Coverage;
use super::direct::DirectRule;
use crate::history::Ground;
use crate::{History, Verdict, Violation, Way};

pub fn check(history: &History, coverage: &Coverage, verdict: &mut Verdict) {
    let mut leaked = B256Set::default();
    let mut too_new = 0;
    let last_saved = history.ledger.hashes.keys().next_back().copied().unwrap_or(0);
    let direct = DirectRule::new(history);
    for (id, release) in &history.releases {
        // A front on another machine can go on recording after the ledger was saved.
        let is_too_new = |ground: &&Ground| ground.finalized.min(ground.block) > last_saved;
        too_new += usize::from(release.grounds.iter().any(|ground| is_too_new(&ground)));
        for ground in release.grounds.iter().filter(|ground| !is_too_new(ground)) {
            let why = match ground.way {
                Way::Ledger => objection_on_ledger(history, id, ground),
                Way::Direct => direct.objection(id, ground),
            };
            if let Some(why) = why
                && leaked.insert(*id)
            {
                let key_node = ground.key_node;
                verdict
                    .found(Violation::Leaked, || format!("key node {key_node} answered request {id}, {why}"));
            }
        }
    }
    verdict.skipped(too_new, "requests were answered after the ledger was saved");

    for (key_node, id, _) in &history.signed {
        let taken = history.ledger.requests.get(id);
        if taken.map_or(history.direct.contains_key(id), |request| !request.is_public) && leaked.insert(*id) {
            verdict.found(Violation::Leaked, || {
                format!("key node {key_node} signed the values of private request {id}")
            });
        }
    }

    let threshold = usize::from(history.ledger.setup.key_threshold);
    for (at_ms, id, opened) in &history.answers {
        if let Some(why) = objection_to_plaintext(history, id)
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

/// Why this answer to a request on the ledger should not have left.
fn objection_on_ledger(history: &History, id: &B256, ground: &Ground) -> Option<String> {
    let block = match allowed_in(history, id) {
        Ok(block) => block,
        Err(why) => return Some(why),
    };
    if ground.finalized < block {
        Some(format!("of block {block}, when only block {} was final", ground.finalized))
    } else {
        (ground.block != block).then(|| format!("of block {block}, naming block {}", ground.block))
    }
}

/// A client does not know which way its request went, so either may allow it.
fn objection_to_plaintext(history: &History, id: &B256) -> Option<String> {
    let granted = history
        .asked
        .get(id)
        .and_then(|ask| history.ledger.access.all_permanent_since(&ask.handles, ask.reader));
    allowed_in(history, id).err().filter(|_| granted.is_none())
}

/// The block in which the ledger allowed a request, or why it did not.
fn allowed_in(history: &History, id: &B256) -> Result<u64, String> {
    let request = history.ledger.requests.get(id).ok_or("which the finalized ledger does not hold")?;
    let (block, reader) = (request.block, request.reader);
    match request.allowed {
        true => Ok(block),
        false => Err(format!("though {reader} had no access at that point of block {block}")),
    }
}
