//! Finds out which of the attackers' operations an operator has computed, by asking for its vote on each.

use std::time::Duration;

use alloy_primitives::map::HashMap;
use futures::{StreamExt, future::join_all, stream};
use tokio::time::timeout;
use veilpay_node::Peer;
use veilpay_protocol::{
    Handle,
    wire::{AskVotes, MAX_ASK},
};

use crate::{
    indexer::ChainIndexer,
    measure::{Cost, Operations, Probe},
};

const CALLS_AT_ONCE: usize = 2;
const CALL_TIMEOUT: Duration = Duration::from_secs(20);
const PATIENCE: Duration = Duration::from_secs(60);

/// For each probe, the attackers' operations whose results its operator holds. `notes` names any operator that
/// did not answer for all of them.
pub async fn census(indexer: &ChainIndexer, probes: &[Probe], notes: &mut Vec<String>) -> Vec<Operations> {
    let operations = indexer.attack_counter.lock().listed();
    let replies = join_all(probes.iter().map(|probe| computed_by(probe, &operations))).await;
    for (probe, _) in probes.iter().zip(&replies).filter(|(_, (_, is_whole))| !is_whole) {
        notes.push(format!("operator {} did not tell all that it computed for attackers", probe.index));
    }
    replies.into_iter().map(|(computed, _)| computed).collect()
}

async fn computed_by(probe: &Probe, operations: &[(Handle, Cost)]) -> (Operations, bool) {
    let ask = async |(part, caller): (&[(Handle, Cost)], &Peer)| {
        let handles = part.iter().map(|&(handle, _)| handle).collect();
        let signed = caller.call(&AskVotes(handles), CALL_TIMEOUT).await.ok()?;
        let mut costs: HashMap<_, _> = part.iter().copied().collect();
        Some(signed.votes.iter().filter_map(|vote| costs.remove(&vote.handle)).collect::<Vec<_>>())
    };
    let mut replies = stream::iter(operations.chunks(MAX_ASK).zip(probe.callers.iter().cycle()))
        .map(ask)
        .buffer_unordered(CALLS_AT_ONCE);
    let (mut computed, mut answered) = (Operations::default(), 0);
    let count = async {
        while let Some(reply) = replies.next().await {
            answered += usize::from(reply.is_some());
            reply.into_iter().flatten().for_each(|cost| computed.add(cost));
        }
    };
    let _ = timeout(PATIENCE, count).await;
    (computed, answered == operations.len().div_ceil(MAX_ASK))
}
