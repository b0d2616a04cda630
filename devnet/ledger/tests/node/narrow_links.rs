//! Links on which one block takes longer than any call may.

use alloy_consensus::TxEip1559;
use rand::RngCore;

use crate::harness::*;
use crate::link::Passage;
use crate::network::*;

const NARROW: Passage = Passage::BytesPerSecond(200_000);

/// Sends transactions of 100 KB that wait for the wallet's first, so that they all run at once.
async fn stuff(client: &Client, transactions: u64) {
    for nonce in 1..=transactions {
        let mut input = vec![0; 100_000];
        rand::thread_rng().fill_bytes(&mut input);
        let tx = TxEip1559 { input: input.into(), gas_limit: 5_000_000, ..count(nonce) };
        client.send(Wallet(0).sign(tx)).await;
    }
}

async fn has_run(client: &Client, transactions: u64) {
    let nonce = async || {
        client
            .try_call("eth_getTransactionCount", serde_json::json!([Wallet(0).address(), "finalized"]))
            .await
    };
    let has_all =
        async || (nonce().await.ok() == Some(alloy_primitives::U64::from(transactions + 1))).then_some(());
    eventually("every transaction to be final", has_all).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_block_crosses_a_narrow_link() {
    let network = Network::with_links().await;
    let [leader, followers @ ..] = network.seats().await;
    stuff(&network.clients[leader], 24).await;
    followers.into_iter().for_each(|follower| network.set_link(leader, follower, NARROW));
    network.clients[leader].send(Wallet(0).count(0)).await;
    has_run(&network.clients[leader], 24).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_catches_up_over_narrow_links() {
    // The first takes blocks, and the second a snapshot.
    futures::future::join(catch_up(36, false), catch_up(44, true)).await;
}

async fn catch_up(transactions: u64, is_empty: bool) {
    let mut network = Network::with_links().await;
    let [leader, other, late] = network.seats().await;
    if is_empty {
        network.wipe(late)
    } else {
        network.kill(late)
    }
    let client = network.clients[leader].clone();
    stuff(&client, transactions).await;
    client.send(Wallet(0).count(0)).await;
    has_run(&client, transactions).await;
    // Then the engine's log has let go of those blocks.
    client.reach("finalized", client.height("latest").await + 32).await;
    [leader, other].into_iter().for_each(|source| network.set_link(late, source, NARROW));
    network.start(late);
    has_run(&network.clients[late], transactions).await;
}
