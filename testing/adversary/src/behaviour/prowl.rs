//! A stranger who asks key nodes for what they must not give.
//!
//! An honest gateway waits for finality and never asks about a denied request, so a key node that would answer
//! early could go unnoticed behind it. The prowler asks about requests as soon as they are in a block, allowed
//! or not, and keeps asking until well after their height is final, by when some belong to abandoned forks.
//! It brings the true values, and ignores the replies: the fronts record whatever leaves.
//!
//! No honest client claims a false value either, so the prowler does that for public requests once they are final.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{B256, Bytes, U64};
use alloy_sol_types::{SolCall, SolEvent};
use rand::seq::IteratorRandom;
use serde::Deserialize;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::sleep;
use veilpay_chain::{Rpc, RpcError, Tag};
use veilpay_node::Peer;
use veilpay_protocol::abi::Decryption::{Denied, Requested, submitCall};
use veilpay_protocol::shares::{Claim, Warrant};
use veilpay_protocol::{ANYONE, Class, Network, Request};

use crate::evidence::{Evidence, Target};
use crate::intruder::{Intruders, RigAsks};

const ROUND: Duration = Duration::from_millis(500);
const SAMPLES_OF_EACH_KIND: usize = 8;
const BLOCKS_PAST_FINALITY: u64 = 4;
const MAX_TARGETS: usize = 512;
/// Strangers have a small allowance, so only this many targets are asked for again in a round. It is as many as a round
/// can add, so that each has its turn in the very next one.
const REPEATS: usize = 2 * SAMPLES_OF_EACH_KIND;
/// No check of a draw, which is what the benchmark makes public, is likely to hold this.
const FALSE_VALUE: i128 = 77;
const CLAIM_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks key nodes about requests that are not final, or not allowed. It never returns.
pub async fn run(network: Arc<Network>, ledger: Rpc, asks: RigAsks) {
    let (peers, evidence) = (Peer::key_nodes(&network), Evidence::start(&network));
    let key_nodes = Intruders::new(peers.clone(), &asks, |_, _| {});
    let (mut public, mut claiming) = (VecDeque::<(Request, Target, u64)>::new(), JoinSet::new());
    let (mut targets, mut sampled_through) = (VecDeque::<(Target, u64)>::new(), 0);
    let mut new_targets = 0;
    for repeats_class in [Class::Awaited, Class::BestEffort].into_iter().cycle() {
        let round = sleep(ROUND);
        if let Ok((head, finalized)) =
            tokio::try_join!(ledger.header(Tag::Latest), ledger.header(Tag::Finalized))
        {
            while targets
                .pop_front_if(|(_, block)| *block + BLOCKS_PAST_FINALITY < finalized.number)
                .is_some()
            {}

            // A repeat claims that its request is in a block that is final already.
            let repeats = repeats(&targets, std::mem::take(&mut new_targets));
            key_nodes.send(repeats_class, finalized.number, repeats.iter().map(|(target, _)| target.ask()));

            // These are about to be final, or to be replaced, while key nodes wait for their blocks.
            let next = finalized.number + 1;
            let held = targets.iter().filter(|(_, block)| *block == next);
            key_nodes.send(Class::Covered, next, held.map(|(target, _)| target.ask()));

            while claiming.try_join_next().is_some() {}
            while let Some((request, target, block)) =
                public.pop_front_if(|(.., block)| *block < finalized.number)
            {
                let (values, plaintexts) = (target.ask().values, vec![FALSE_VALUE; request.handles.len()]);
                let claim = Claim {
                    request,
                    block,
                    values,
                    plaintexts,
                    shares: Vec::new(),
                    verifier: Default::default(),
                };
                let peer = peers[rand::random::<usize>() % peers.len()].clone();
                claiming.spawn(async move { _ = peer.call(&claim, CLAIM_TIMEOUT).await });
            }

            if head.number > sampled_through && targets.len() < MAX_TARGETS {
                let requests = sample(&network, &ledger, head.number).await.unwrap_or_default();
                let target = |request: &Request| evidence.target(Warrant::Ledger(request.clone()));
                let shared = requests.iter().find(|request| request.reader == ANYONE);
                public.extend(shared.map(|request| (request.clone(), target(request), head.number)));
                new_targets = requests.len();
                targets.extend(requests.iter().map(|request| (target(request), head.number)));
                sampled_through = head.number;
            }
        }
        round.await;
    }
}

/// The last `new` targets, which have not been repeated yet, and some of the others.
fn repeats<T>(targets: &VecDeque<T>, new: usize) -> Vec<&T> {
    let mut newest_first = targets.iter().rev();
    let mut chosen: Vec<_> = newest_first.by_ref().take(new).collect();
    chosen.extend(newest_first.choose_multiple(&mut rand::thread_rng(), REPEATS - chosen.len()));
    chosen
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Log {
    topics: Vec<B256>,
    transaction_hash: B256,
}

#[derive(Deserialize)]
struct Transaction {
    input: Bytes,
}

/// Some of the requests that a block allowed, and some that it denied. Only their transactions show them whole.
pub(super) async fn sample(network: &Network, ledger: &Rpc, number: u64) -> Result<Vec<Request>, RpcError> {
    let block = U64::from(number);
    let filter = json!([{ "address": network.contracts.decryption, "fromBlock": block, "toBlock": block }]);
    let logs: Vec<Log> = ledger.request("eth_getLogs", filter).await?;
    let some_of = |kind| {
        let ids = logs.iter().filter_map(|log| match *log.topics {
            [topic, id] if topic == kind => Some((log.transaction_hash, id)),
            _ => None,
        });
        ids.choose_multiple(&mut rand::thread_rng(), SAMPLES_OF_EACH_KIND)
    };
    let mut chosen = [some_of(Requested::SIGNATURE_HASH), some_of(Denied::SIGNATURE_HASH)].concat();
    chosen.sort_unstable();
    let mut found = Vec::new();
    for together in chosen.chunk_by(|one, other| one.0 == other.0) {
        let sent: Transaction = ledger.request("eth_getTransactionByHash", json!([together[0].0])).await?;
        let requests = submitCall::abi_decode(&sent.input).map(|call| call.requests).unwrap_or_default();
        let is_chosen = |request: &Request| together.contains(&(together[0].0, request.id(network)));
        found.extend(requests.iter().map(Request::from).filter(is_chosen).take(together.len()));
    }
    Ok(found)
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
            assert!((MAX_TARGETS - new..MAX_TARGETS).all(|target| repeated.contains(&&target)));
        }
    }
}
