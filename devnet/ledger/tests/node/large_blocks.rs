//! A large block is stored in chunks, which are read one at a time.

use std::os::unix::fs::FileExt;

use alloy_consensus::TxEip1559;
use alloy_primitives::{B256, Bytes, U64};
use rand::RngCore;
use serde_json::{Value, json};

use crate::harness::*;

#[tokio::test]
async fn its_parts_read_the_same_from_disk_and_damage_to_one_spares_the_others() {
    let site = Site::new();
    let (ledger, client) = site.start(1_000).await;
    let mut sent = Vec::new();
    // No two fit into one chunk. The first nonces come last, so that all run at once.
    for (nonce, wallet) in (0..8).rev().flat_map(|nonce| (0..WALLETS).map(move |it| (nonce, Wallet(it)))) {
        let mut input = vec![0; 100_000];
        rand::thread_rng().fill_bytes(&mut input);
        let tx = TxEip1559 { input: input.clone().into(), gas_limit: 5_000_000, ..count(nonce) };
        sent.push((client.send(wallet.sign(tx)).await, wallet, input));
    }
    let mut calls =
        vec![("eth_getLogs", json!([{"fromBlock": "0x0", "address": [COUNTER, Wallet(0).address()]}]))];
    let mut heights = Vec::new();
    for (hash, wallet, _) in &sent {
        let receipt = client.included(*hash).await;
        let (block, position) = (receipt.block_hash, receipt.transaction_index.map(U64::from));
        calls.extend([
            ("eth_getTransactionReceipt", json!([hash])),
            ("eth_getTransactionByBlockHashAndIndex", json!([block, position])),
            (
                "eth_getLogs",
                json!([{"blockHash": block, "address": COUNTER, "topics": [wallet.address().into_word()]}]),
            ),
        ]);
        heights.push(receipt.block_number.unwrap());
    }
    let largest = U64::from(
        *heights.iter().max_by_key(|it| heights.iter().filter(|other| other == it).count()).unwrap(),
    );
    calls.extend(["eth_getBlockReceipts", "debug_getRawReceipts"].map(|method| (method, json!([largest]))));
    calls.extend([false, true].map(|full| ("eth_getBlockByNumber", json!([largest, full]))));
    calls.push(("eth_getTransactionByBlockNumberAndIndex", json!([largest, "0x99"])));
    let calls = calls
        .into_iter()
        .map(|(method, params)| json!({"id": 0, "method": method, "params": params}))
        .collect();
    let from_memory = client.post(&calls).await.unwrap();
    assert!(from_memory.as_array().unwrap().iter().all(|answer| answer.get("error").is_none()));
    let (block, raw): (_, Vec<Bytes>) =
        (client.block(largest).await, client.call("debug_getRawReceipts", json!([largest])).await);
    assert_eq!(alloy_consensus::proofs::ordered_trie_root_encoded(&raw), block.header.receipts_root);

    ledger.stop().await.unwrap();
    std::fs::remove_dir_all(site.path("ledger/index")).unwrap();
    let (_ledger, client) = site.start(10).await;
    let last = heights.iter().max().copied();
    eventually("the index", async || (client.metric("indexed").await > last).then_some(())).await;
    assert!(client.post(&calls).await.unwrap() == from_memory);
    assert_eq!(client.counter("latest").await, sent.len() as u64);

    let hashes: Vec<B256> = block.transactions.hashes().collect();
    let (_, wallet, input) = sent.iter().find(|(hash, ..)| *hash == hashes[0]).unwrap();
    let path = site.path("ledger/blocks.log");
    let at =
        std::fs::read(&path).unwrap().windows(16).position(|bytes| bytes == &input[50_000..50_016]).unwrap();
    std::fs::File::options().write(true).open(path).unwrap().write_all_at(&[0; 16], at as u64).unwrap();
    let logs_of =
        |wallet: Wallet| json!([{"blockHash": block.header.hash, "topics": [wallet.address().into_word()]}]);
    client.call::<Value>("eth_getLogs", logs_of(Wallet((wallet.0 + 1) % WALLETS))).await;
    assert!(client.receipt(hashes[1]).await.is_some());
    client.error("eth_getLogs", logs_of(*wallet)).await;
    client.error("eth_getTransactionReceipt", json!([hashes[0]])).await;
    assert_eq!(client.metric("log_damaged").await, Some(1));
}
