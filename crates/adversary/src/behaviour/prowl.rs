//! A stranger who asks key nodes for what they must not give.
//!
//! An honest gateway waits for finality and never asks about a denied request, so a key node that would answer
//! early could go unnoticed behind it. The prowler asks about requests as soon as they are in a block, allowed
//! or not, and keeps asking until well after their height is final, by when some belong to abandoned forks.
//! It ignores the replies: the fronts record whatever leaves.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Log, U64};
use alloy_sol_types::SolEvent;
use futures::future::join_all;
use rand::seq::IteratorRandom;
use serde_json::json;
use tokio::time::sleep;
use veilpay_chain::{Rpc, RpcError, Tag};
use veilpay_node::Peer;
use veilpay_protocol::abi::Decryption::{Denied, Requested};
use veilpay_protocol::wire::AskShares;
use veilpay_protocol::{Network, RequestId};

const ROUND: Duration = Duration::from_millis(500);
const SAMPLES_OF_EACH_KIND: usize = 8;
const BLOCKS_PAST_FINALITY: u64 = 4;
const MAX_TARGETS: usize = 512;

pub async fn run(network: Arc<Network>, ledger: Rpc) {
    let key_nodes: Vec<_> = network.key_nodes.iter().map(|node| Peer::new(&node.url)).collect();
    let (mut targets, mut sampled_through) = (VecDeque::<(RequestId, u64)>::new(), 0);
    loop {
        let round = sleep(ROUND);
        if let Ok((head, finalized)) =
            tokio::try_join!(ledger.header(Tag::Latest), ledger.header(Tag::Finalized))
        {
            if head.number > sampled_through {
                let ids = sample(&network, &ledger, head.number).await.unwrap_or_default();
                targets.extend(ids.into_iter().map(|id| (id, head.number)));
                sampled_through = head.number;
            }
            targets.retain(|&(_, block)| block + BLOCKS_PAST_FINALITY >= finalized.number);
            targets.drain(..targets.len().saturating_sub(MAX_TARGETS));

            // It claims that every one of them is in a block that is final already.
            let requests = targets.iter().map(|&(id, block)| (id, block.min(finalized.number))).collect();
            let ask = AskShares { requests, wait_ms: 0 };
            join_all(key_nodes.iter().map(|node| node.call(&ask, ROUND))).await;
        }
        round.await;
    }
}

async fn sample(network: &Network, ledger: &Rpc, block: u64) -> Result<Vec<RequestId>, RpcError> {
    let block = U64::from(block);
    let filter = json!([{ "address": network.contracts.decryption, "fromBlock": block, "toBlock": block }]);
    let logs: Vec<Log> = ledger.request("eth_getLogs", filter).await?;
    let some_of = |kind| {
        let ids = logs.iter().filter_map(|log| match *log.topics() {
            [topic, id] if topic == kind => Some(id),
            _ => None,
        });
        ids.choose_multiple(&mut rand::thread_rng(), SAMPLES_OF_EACH_KIND)
    };
    Ok([some_of(Requested::SIGNATURE_HASH), some_of(Denied::SIGNATURE_HASH)].concat())
}
