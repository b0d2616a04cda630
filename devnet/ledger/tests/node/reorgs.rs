//! Reorganizations. A finality depth of 64 keeps a test's transactions replaceable on a slow machine.

use alloy_consensus::TxEip1559;
use alloy_primitives::{B256, TxKind, U64, bytes};
use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio_tungstenite::connect_async;
use tokio_tungstenite::tungstenite::Message;
use veilpay_ledger::{Args, Fate, Ledger, Reorg};

use crate::harness::*;

async fn start_deep(site: &Site) -> (Ledger, Client) {
    start(Args { finality_depth: 64, ..site.args("ledger", 300) }).await
}

/// Sends five transactions from each wallet, and waits until all are in blocks.
async fn fill(client: &Client) -> Vec<B256> {
    let mut hashes = Vec::new();
    for wallet in (0..WALLETS).map(Wallet) {
        for nonce in 0..5 {
            hashes.push(client.send(wallet.count(nonce)).await);
        }
    }
    for hash in &hashes {
        client.included(*hash).await;
    }
    hashes
}

/// Replaces every block with transactions. Block 1 has none, and may stay if a tick falls in between.
async fn reorg_all(ledger: &Ledger, client: &Client, fate: Fate) -> Reorg {
    let reorg = ledger.reorg(client.height("latest").await, fate, 7).await.unwrap();
    assert!(reorg.first <= 2);
    assert_eq!(reorg.replaced.len(), reorg.replacements.len());
    for ((number, old), new) in (reorg.first..).zip(&reorg.replaced).zip(&reorg.replacements) {
        assert_eq!(client.block(U64::from(number)).await.header.hash, *new);
        assert_eq!(client.call::<Value>("eth_getBlockByHash", json!([old, false])).await, Value::Null);
    }
    reorg
}

async fn places(client: &Client, hashes: &[B256]) -> Vec<(Option<u64>, Option<u64>)> {
    let mut places = Vec::new();
    for hash in hashes {
        let receipt = client.receipt(*hash).await.unwrap();
        places.push((receipt.block_number, receipt.transaction_index));
    }
    places
}

#[tokio::test]
async fn a_replay_keeps_every_transaction_in_its_place() {
    let site = Site::new();
    let (ledger, client) = start_deep(&site).await;
    let hashes = fill(&client).await;
    let before = places(&client, &hashes).await;
    let reorg = reorg_all(&ledger, &client, Fate::Replay).await;
    assert!(reorg.dropped.is_empty() && reorg.requeued.is_empty());
    assert_eq!(places(&client, &hashes).await, before);
    assert_eq!(client.counter("latest").await, 20);
}

#[tokio::test]
async fn a_replayed_transaction_that_reads_a_block_hash_sees_the_new_fork() {
    let site = Site::new();
    let (ledger, client) = start_deep(&site).await;
    client.reach("latest", 3).await;
    // log1(0, 0, blockhash(number - 1))
    let input = bytes!("60014303405f5fa1");
    let hash = client.send(Wallet(0).sign(TxEip1559 { to: TxKind::Create, input, ..count(0) })).await;
    client.included(hash).await;
    reorg_all(&ledger, &client, Fate::Replay).await;
    let receipt = client.included(hash).await;
    let block = client.block(U64::from(receipt.block_number.unwrap())).await;
    assert_eq!(receipt.logs()[0].topics(), [block.header.parent_hash]);
}

#[tokio::test]
async fn a_shuffle_reorders_transactions_but_not_those_of_one_sender() {
    let site = Site::new();
    let (ledger, client) = start_deep(&site).await;
    let hashes = fill(&client).await;
    let before = places(&client, &hashes).await;
    reorg_all(&ledger, &client, Fate::Shuffle).await;
    let after = places(&client, &hashes).await;
    assert_ne!(after, before);
    assert!(after.chunks(5).all(|of_one_sender| of_one_sender.is_sorted()));
    assert_eq!(client.counter("latest").await, 20);
}

#[tokio::test]
async fn blocks_are_sealed_while_a_large_fork_is_built_and_it_still_replaces_the_newest() {
    let site = Site::new();
    let (ledger, client) = site.start(100).await;
    client.reach("finalized", 1).await;
    // Each uses up half a block's gas, so there is one in every block for as long as the test lasts.
    for nonce in 0..300 {
        let tx =
            TxEip1559 { to: TxKind::Create, input: bytes!("fe"), gas_limit: 1_000_000_000, ..count(nonce) };
        client.send(Wallet(0).sign(tx)).await;
    }
    eventually("full blocks", async || (client.nonce(Wallet(0), "finalized").await > 0).then_some(())).await;

    let ordered_at = client.height("latest").await;
    let reorg = ledger.reorg(DEPTH, Fate::Shuffle, 7).await.unwrap();
    assert!(reorg.first >= ordered_at && reorg.dropped.is_empty() && reorg.requeued.is_empty());
    assert_eq!([reorg.replaced.len(), reorg.replacements.len()], [DEPTH as usize; 2]);
    client.reach("finalized", reorg.first + DEPTH).await;
    for (number, hash) in (reorg.first..).zip(reorg.replacements) {
        let block = client.block(U64::from(number)).await;
        assert_eq!((block.header.hash, block.transactions.len()), (hash, 1));
    }
}

#[tokio::test]
async fn dropped_transactions_are_undone_and_return_only_if_sent_again() {
    let site = Site::new();
    let (ledger, client) = start_deep(&site).await;
    let mut hashes = fill(&client).await;
    hashes.push(client.send(Wallet(0).count(9)).await);
    let mut dropped = reorg_all(&ledger, &client, Fate::Drop).await.dropped;
    dropped.sort();
    hashes.sort();
    assert_eq!(dropped, hashes);

    client.reach("latest", client.height("latest").await + 2).await;
    for hash in hashes {
        assert_eq!(client.call::<Value>("eth_getTransactionByHash", json!([hash])).await, Value::Null);
    }
    assert_eq!((client.counter("latest").await, client.nonce(Wallet(0), "pending").await), (0, 0));
    client.included(client.send(Wallet(0).count(0)).await).await;
    assert_eq!(client.counter("latest").await, 1);
}

#[tokio::test]
async fn a_transaction_in_the_open_block_survives_a_reorganization() {
    let site = Site::new();
    let (ledger, client) = site.start(30).await;
    for nonce in 0..20 {
        let hash = client.send(Wallet(0).count(nonce)).await;
        ledger.reorg(1, Fate::Replay, 0).await.unwrap();
        client.included(hash).await;
    }
    assert_eq!(client.counter("latest").await, 20);
}

#[tokio::test]
async fn the_control_port_replaces_six_blocks_but_never_a_final_one() {
    let site = Site::new();
    let (ledger, client) = start(Args { control: Some(free_addr()), ..site.args("ledger", 10) }).await;
    let control = Client { url: ledger.control_url().unwrap(), ..client.clone() };
    client.reach("finalized", 1).await;
    for depth in [0, DEPTH + 1] {
        control.error("ledger_reorg", json!([depth, "drop", 0])).await;
    }
    for seed in -10..10 {
        let finalized = client.block("finalized").await.header;
        let reorg: Reorg = control.call("ledger_reorg", json!([DEPTH, "shuffle", seed])).await;
        assert!(reorg.first > finalized.number && client.height("finalized").await >= finalized.number);
    }
    let exposed = Args { control: Some("0.0.0.0:0".parse().unwrap()), ..site.args("other", 10) };
    assert!(veilpay_ledger::start(exposed).await.is_err());
}

#[tokio::test]
async fn subscribers_hear_of_new_heads_and_of_removed_logs() {
    let site = Site::new();
    let (ledger, client) = start_deep(&site).await;
    let (mut socket, _) = connect_async(format!("ws://{}", ledger.addr())).await.unwrap();
    let subscribe = |params: Value| json!({"id": 1, "method": "eth_subscribe", "params": params});
    let batch = json!([subscribe(json!(["newHeads"])), subscribe(json!(["logs", {"address": COUNTER}]))]);
    socket.send(Message::text(batch.to_string())).await.unwrap();
    let mut next_where = async |wanted: &dyn Fn(&Value) -> bool| loop {
        let text = socket.next().await.unwrap().unwrap().into_text().unwrap();
        let event = serde_json::from_str::<Value>(&text).unwrap()["params"]["result"].clone();
        if wanted(&event) {
            return event;
        }
    };
    next_where(&|_| true).await;

    let hash = client.send(Wallet(0).count(0)).await;
    let added = next_where(&|event| event["transactionHash"] == json!(hash)).await;
    let reorg = reorg_all(&ledger, &client, Fate::Drop).await;
    let removed = next_where(&|event| event["transactionHash"] == json!(hash)).await;
    assert_eq!((&added["removed"], &removed["removed"]), (&json!(false), &json!(true)));
    for replacement in reorg.replacements {
        assert_eq!(next_where(&|_| true).await["hash"], json!(replacement));
    }
}
