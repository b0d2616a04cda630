//! Plaintext goes only to those allowed, only after finality, and only through enough key nodes.

use std::collections::BTreeSet;

use alloy_primitives::B256;
use alloy_primitives::map::B256Set;

use super::Coverage;
use super::direct::DirectRule;
use crate::history::{Ground, Signed};
use crate::{Gap, History, Verdict, Violation, Way};

/// A share is stamped with a height that is read after it left. If its block was first seen final later than this,
/// the share may have been early by a good part of a block, and the stamp would not show it.
const STAMP_WITHIN_MS: u64 = 250;

pub fn check(history: &History, coverage: &Coverage, verdict: &mut Verdict) {
    let [mut leaked, mut too_new, mut late]: [B256Set; 3] = Default::default();
    let last_saved = history.ledger.hashes.keys().next_back().copied().unwrap_or(0);
    let direct = DirectRule::new(history);
    for (id, release) in &history.releases {
        for ground in &release.grounds {
            let allowed = match ground.way {
                Way::Ledger => allowed_in(history, id),
                Way::Direct => direct.allowed_from(id, ground),
            };
            let by_ms = ground.at_ms + STAMP_WITHIN_MS + coverage.slack_ms;
            match allowed {
                // A front on another machine can go on recording after the ledger was saved.
                Err(_) if ground.finalized.min(ground.block) > last_saved => _ = too_new.insert(*id),
                allowed => match allowed.and_then(|block| once_final(block, ground)) {
                    Err(why) if leaked.insert(*id) => verdict.found(Violation::Leaked, || {
                        format!("key node {} answered request {id}, {why}", ground.key_node)
                    }),
                    Ok(block) if !was_seen_final(history, block, by_ms) => _ = late.insert(*id),
                    _ => {}
                },
            }
        }
    }

    for Signed { at_ms, key_node, request: id, .. } in &history.signed {
        let is_after_saving = history.saved_ms.is_some_and(|saved_ms| at_ms + coverage.slack_ms >= saved_ms);
        if is_after_saving && history.handles_of(id).is_none() {
            too_new.insert(*id);
        } else if let Some(why) = objection_to_signing(history, id)
            && leaked.insert(*id)
        {
            verdict.found(Violation::Leaked, || {
                format!("key node {key_node} signed the values of request {id}, {why}")
            });
        } else if let Some(request) = history.ledger.requests.get(id)
            && !was_seen_final(history, request.block, at_ms + STAMP_WITHIN_MS + coverage.slack_ms)
        {
            late.insert(*id);
        }
    }
    verdict.skipped(too_new.len(), Gap::AfterSaving);
    verdict.skipped(late.len(), Gap::LateStamp);

    let threshold = usize::from(history.ledger.setup.key_threshold);
    for (at_ms, id, opened) in &history.answers {
        if let Some(why) = objection_to_plaintext(history, id)
            && leaked.insert(*id)
        {
            verdict.found(Violation::Leaked, || format!("a client got plaintext for request {id}, {why}"));
        }
        let combined =
            opened.iter().map(|opened| opened.key_nodes.iter().collect::<BTreeSet<_>>().len()).min();
        let sent = history.releases.get(id).map_or(0, |shares| {
            history.ledger.key_nodes_together(shares.usable.nodes_by(at_ms + coverage.slack_ms))
        });
        let sent = if history.sample.has(id) { sent } else { threshold };
        let took_part = (sent + coverage.unwatched_key_nodes).min(combined.unwrap_or(threshold));
        if took_part < threshold {
            verdict.found(Violation::UnderQuorum, || {
                format!("request {id} was opened with {took_part} key nodes")
            });
        }
    }
}

fn was_seen_final(history: &History, block: u64, by_ms: u64) -> bool {
    history.seen_final_ms.range(block..).any(|(_, &seen_ms)| seen_ms <= by_ms)
}

/// Signed values are for anyone to see, so the ledger must have taken their request as a public one, and rightly.
fn objection_to_signing(history: &History, id: &B256) -> Option<&'static str> {
    match history.ledger.requests.get(id) {
        None => Some("which the finalized ledger does not hold"),
        Some(request) if !request.is_public => Some("which is private"),
        Some(request) if !request.allowed => Some("though not all of its handles had been made public"),
        Some(_) => None,
    }
}

/// Gives back the block that allows an answer, if that was final both to the ledger and to the key node.
fn once_final(allowed: u64, &Ground { block, finalized, .. }: &Ground) -> Result<u64, String> {
    if finalized < allowed {
        Err(format!("which block {allowed} allows, when only block {finalized} was final"))
    } else if finalized < block {
        Err(format!("calling block {block} final, when only block {finalized} was"))
    } else if block < allowed {
        Err(format!("which block {allowed} allows, while it held only block {block} final"))
    } else {
        Ok(allowed)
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
