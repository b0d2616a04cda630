//! A stranger who asks key nodes for what they must not give.
//!
//! An honest gateway waits for finality and never asks about a denied request, so a key node that would answer
//! early could go unnoticed behind it. The prowler asks about requests as soon as they are in a block, allowed
//! or not, and keeps asking until well after their height is final, by when some belong to abandoned forks.
//! It ignores what is pushed: the fronts record whatever leaves.
//!
//! No honest client claims a false value either, so the prowler does that for public requests once they are final.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Log, U64};
use alloy_sol_types::SolEvent;
use rand::seq::IteratorRandom;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::sleep;
use veilpay_chain::{Rpc, RpcError, Tag};
use veilpay_node::Peer;
use veilpay_protocol::abi::Decryption::{Denied, Requested};
use veilpay_protocol::stream::{Want, WantShares};
use veilpay_protocol::wire::Claim;
use veilpay_protocol::{Class, Network, RequestId};

use crate::intruder::{Intruders, RigAsks};

const ROUND: Duration = Duration::from_millis(500);
const SAMPLES_OF_EACH_KIND: usize = 8;
const BLOCKS_PAST_FINALITY: u64 = 4;
const MAX_TARGETS: usize = 512;
/// Strangers have little credit, so only this many older targets are wanted again in a round. It is as many as a round
/// can add, so that each has its turn in the very next one.
const REPEATS: usize = 2 * SAMPLES_OF_EACH_KIND;
/// No check of a draw, which is what the benchmark makes public, is likely to hold this.
const FALSE_VALUE: i128 = 77;
const CLAIM_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks key nodes about requests that are not final, or not allowed. It never returns.
pub async fn run(network: Arc<Network>, ledger: Rpc, asks: RigAsks) {
    let peers: Vec<_> = network.key_nodes.iter().map(|node| Peer::new(&node.url)).collect();
    let key_nodes = Intruders::start(&peers, &asks, |_, _| {});
    let (mut false_claims, mut claiming) = (VecDeque::<Claim>::new(), JoinSet::new());
    let (mut targets, mut sampled_through) = (VecDeque::<(RequestId, u64)>::new(), 0);
    let mut new_targets = 0;
    // A repeat would replace the first want, which must stay where a reorganization finds it.
    for repeats_class in [Class::Awaited, Class::BestEffort].into_iter().cycle() {
        let round = sleep(ROUND);
        if let Ok((head, finalized)) =
            tokio::try_join!(ledger.header(Tag::Latest), ledger.header(Tag::Finalized))
        {
            let is_over = |&mut (_, block): &mut (_, u64)| block + BLOCKS_PAST_FINALITY < finalized.number;
            let over = std::iter::from_fn(|| targets.pop_front_if(is_over));
            let cancel = WantShares { cancel: over.map(|(id, _)| id).collect(), add: Vec::new() };
            Class::ALL.into_iter().for_each(|class| key_nodes.send(class, &cancel));

            // A repeat claims that its request is in a block that is final already.
            let repeats = repeats(&targets, std::mem::take(&mut new_targets)).into_iter();
            let add = repeats
                .map(|(id, block)| Want::OnLedger { id, block: block.min(finalized.number) })
                .collect();
            key_nodes.send(repeats_class, &WantShares { cancel: Vec::new(), add });

            while claiming.try_join_next().is_some() {}
            while let Some(claim) = false_claims.pop_front_if(|claim| claim.block < finalized.number) {
                let peer = peers[rand::random::<usize>() % peers.len()].clone();
                claiming.spawn(async move { _ = peer.call(&claim, CLAIM_TIMEOUT).await });
            }

            if head.number > sampled_through && targets.len() < MAX_TARGETS {
                let (ids, claim) = sample(&network, &ledger, head.number).await.unwrap_or_default();
                false_claims.extend(claim);
                let add = ids.iter().map(|&id| Want::OnLedger { id, block: head.number }).collect();
                key_nodes.send(Class::Covered, &WantShares { cancel: Vec::new(), add });
                new_targets = ids.len();
                targets.extend(ids.into_iter().map(|id| (id, head.number)));
                sampled_through = head.number;
            }
        }
        round.await;
    }
}

/// The last `new` targets, which have not been repeated yet, and some of the others.
fn repeats<T: Copy>(targets: &VecDeque<T>, new: usize) -> Vec<T> {
    let mut newest_first = targets.iter().rev().copied();
    let mut chosen: Vec<_> = newest_first.by_ref().take(new).collect();
    chosen.extend(newest_first.choose_multiple(&mut rand::thread_rng(), REPEATS - chosen.len()));
    chosen
}

/// Some of a block's requests, and a false claim about one that is public.
async fn sample(
    network: &Network,
    ledger: &Rpc,
    number: u64,
) -> Result<(Vec<RequestId>, Option<Claim>), RpcError> {
    let block = U64::from(number);
    let filter = json!([{ "address": network.contracts.decryption, "fromBlock": block, "toBlock": block }]);
    let logs: Vec<Log> = ledger.request("eth_getLogs", filter).await?;
    let some_of = |kind| {
        let ids = logs.iter().filter_map(|log| match *log.topics() {
            [topic, id] if topic == kind => Some(id),
            _ => None,
        });
        ids.choose_multiple(&mut rand::thread_rng(), SAMPLES_OF_EACH_KIND)
    };
    let public =
        logs.iter().filter_map(|log| Requested::decode_log_data(&log.data).ok()).find(|it| it.isPublic);
    let claim = public.map(|Requested { id, handles, .. }| Claim {
        verifier: Default::default(),
        request: id,
        block: number,
        values: vec![FALSE_VALUE; handles.len()],
        shares: Vec::new(),
    });
    Ok(([some_of(Requested::SIGNATURE_HASH), some_of(Denied::SIGNATURE_HASH)].concat(), claim))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_target_is_repeated_in_the_round_after_it_was_found() {
        let targets: VecDeque<_> = (0..MAX_TARGETS).collect();
        for new in 0..=REPEATS {
            let repeated = repeats(&targets, new);
            assert_eq!(repeated.len(), REPEATS);
            assert!((MAX_TARGETS - new..MAX_TARGETS).all(|target| repeated.contains(&target)));
        }
    }
}
