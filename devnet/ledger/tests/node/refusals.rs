//! What one leader said about a transaction holds under the next.

use alloy_consensus::TxEip1559;
use alloy_primitives::{B256, Bytes, U256};
use serde_json::{Value, json};

use crate::harness::*;
use crate::network::*;

const POOR: Wallet = Wallet(WALLETS);
const ETHER: u64 = 1_000_000_000_000_000_000;

fn transfer(from: Wallet, nonce: u64, to: Wallet, wei: u64) -> Bytes {
    from.sign(TxEip1559 { to: to.address().into(), value: U256::from(wei), ..count(nonce) })
}

async fn has_copies(network: &Network, hash: B256) {
    for client in &network.clients {
        let copy = async || client.call::<Option<Value>>("eth_getTransactionByHash", json!([hash])).await;
        eventually("each replica to have a copy", copy).await;
    }
}

#[tokio::test]
async fn a_transaction_that_was_dropped_and_refused_does_not_land_after_a_failover() {
    let mut network = Network::new().await;
    let [leader, follower, _] = network.seats().await;
    let client = network.clients[follower].clone();
    let fund =
        async |nonce| client.included(client.send(transfer(Wallet(0), nonce, POOR, 3 * ETHER)).await).await;
    fund(0).await;
    // It is admitted, and then dropped, because the one before it spends the money.
    let doomed = transfer(POOR, 1, Wallet(1), 2 * ETHER);
    let doomed_hash = client.send(doomed.clone()).await;
    has_copies(&network, doomed_hash).await;
    client.included(client.send(transfer(POOR, 0, Wallet(1), 2 * ETHER)).await).await;
    let refusal = client.error("eth_sendRawTransaction", json!([doomed])).await;
    assert!(refusal["message"].as_str().unwrap().contains("insufficient funds"), "{refusal}");
    fund(1).await;

    network.kill(leader);
    client.reach("finalized", client.height("latest").await + DEPTH).await;
    assert_eq!(client.receipt(doomed_hash).await, None);
    client.included(client.send(POOR.count(1)).await).await;
}

#[tokio::test]
async fn the_next_leader_runs_the_transaction_that_took_a_dropped_ones_nonce() {
    let mut network = Network::new().await;
    network.stop_the_clock().await;
    let [leader, follower, _] = network.seats().await;
    let client = network.clients[follower].clone();
    // The leader runs both at once, in a block that it never seals, and drops the second: it overdraws.
    let most = U256::from(0xc000_0000_0000_0000_0000_u128);
    let spend = |nonce| Wallet(0).sign(TxEip1559 { to: POOR.address().into(), value: most, ..count(nonce) });
    let doomed_hash = client.send(spend(1)).await;
    has_copies(&network, doomed_hash).await;
    client.send(spend(0)).await;
    eventually("it to be dropped", async || (client.nonce(Wallet(0), "pending").await == 1).then_some(()))
        .await;

    let accepted = client.send(Wallet(0).count(1)).await;
    has_copies(&network, accepted).await;
    network.kill(leader);
    client.included(accepted).await;
}

#[tokio::test]
async fn a_transaction_is_not_refused_while_the_next_leader_might_run_it() {
    let mut network = Network::new().await;
    network.stop_the_clock().await;
    let client = &network.clients[0];
    let replaced = Wallet(0).count(1);
    client.send(replaced.clone()).await;
    // A replica that misses this copy keeps the first until the next block.
    client.send(Wallet(0).sign(TxEip1559 { max_fee_per_gas: 4_000, ..count(1) })).await;
    assert_eq!(client.error("eth_sendRawTransaction", json!([replaced])).await["code"], -32603);
}

#[tokio::test]
async fn a_transaction_that_waits_through_many_blocks_outlives_the_leader() {
    let mut network = Network::new().await;
    let [leader, follower, _] = network.seats().await;
    let client = network.clients[follower].clone();
    let waiting = client.send(Wallet(0).count(1)).await;
    has_copies(&network, waiting).await;
    client.reach("finalized", client.height("latest").await + DEPTH).await;

    network.kill(leader);
    let fill_gap =
        async || client.try_call::<B256>("eth_sendRawTransaction", json!([Wallet(0).count(0)])).await.ok();
    eventually("a new leader", fill_gap).await;
    client.included(waiting).await;
}

#[tokio::test]
async fn a_lone_node_does_not_refuse_a_transaction_that_it_still_holds() {
    let site = Site::new();
    let (_ledger, client) = site.start(20).await;
    let fund =
        async |nonce| client.included(client.send(transfer(Wallet(0), nonce, POOR, 3 * ETHER)).await).await;
    fund(0).await;
    // It waits behind a gap, while an earlier one spends the money.
    let waiting = transfer(POOR, 2, Wallet(1), 2 * ETHER);
    let hash = client.send(waiting.clone()).await;
    client.included(client.send(transfer(POOR, 0, Wallet(1), 2 * ETHER)).await).await;
    let resent = client.try_call::<B256>("eth_sendRawTransaction", json!([waiting])).await;

    fund(1).await;
    client.included(client.send(POOR.count(1)).await).await;
    client.reach("finalized", client.height("latest").await + DEPTH).await;
    let has_landed = client.receipt(hash).await.is_some();
    assert!(resent.is_ok() || !has_landed, "it was refused, and then it ran: {resent:?}");
}
