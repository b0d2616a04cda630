//! The standard methods.

use std::net::SocketAddr;

use alloy_consensus::proofs::{calculate_receipt_root, calculate_transaction_root};
use alloy_consensus::{ReceiptEnvelope, TxEip1559, TxEip2930, TxLegacy};
use alloy_eips::Decodable2718;
use alloy_primitives::{Bytes, TxKind, U64, U256, bytes};
use alloy_rpc_types_eth::{Block, Log, TransactionReceipt};
use clap::Parser;
use serde_json::{Value, json};
use veilpay_ledger::Args;

use crate::harness::*;

#[tokio::test]
async fn all_three_transaction_types_run_and_the_header_commits_to_them() {
    let site = Site::new();
    let (_ledger, client) = site.start(50).await;
    let (to, gas_price, gas_limit) = (COUNTER.into(), 1_000, 100_000);
    let legacy = TxLegacy { chain_id: Some(CHAIN_ID), gas_price, gas_limit, to, ..Default::default() };
    let listed = TxEip2930 { chain_id: CHAIN_ID, nonce: 1, gas_price, gas_limit, to, ..Default::default() };
    let reverting = TxEip1559 { input: bytes!("01"), ..count(2) };
    let mut hashes = Vec::new();
    for raw in [Wallet(0).sign(reverting), Wallet(0).sign(listed), Wallet(0).sign(legacy)] {
        hashes.push(client.send(raw).await);
    }

    for (hash, succeeded) in hashes.into_iter().zip([false, true, true]) {
        let receipt = client.included(hash).await;
        assert_eq!((receipt.status(), receipt.from), (succeeded, Wallet(0).address()));
        let block: Block = client.call("eth_getBlockByHash", json!([receipt.block_hash, true])).await;
        assert_eq!(block.header.inner.hash_slow(), block.header.hash);
        let transactions: Vec<_> = block.transactions.txns().map(|tx| tx.inner.inner().clone()).collect();
        assert_eq!(calculate_transaction_root(&transactions), block.header.transactions_root);

        let raw: Vec<Bytes> = client.call("debug_getRawReceipts", json!([block.header.hash])).await;
        let receipts: Vec<_> =
            raw.iter().map(|raw| ReceiptEnvelope::decode_2718_exact(raw).unwrap()).collect();
        assert_eq!(calculate_receipt_root(&receipts), block.header.receipts_root);
        let all: Vec<TransactionReceipt> =
            client.call("eth_getBlockReceipts", json!([block.header.hash])).await;
        assert!(all.contains(&receipt));
    }
    assert_eq!(client.counter("latest").await, 2);
}

#[tokio::test]
async fn a_transaction_behind_a_gap_waits_and_a_resend_runs_once() {
    let site = Site::new();
    let (_ledger, client) = site.start(10).await;
    let late = client.send(Wallet(0).count(1)).await;
    client.reach("latest", client.height("latest").await + 3).await;
    assert_eq!(client.nonce(Wallet(0), "pending").await, 0);
    let pending: Value = client.call("eth_getTransactionByHash", json!([late])).await;
    assert_eq!((&pending["nonce"], &pending["blockHash"]), (&json!("0x1"), &Value::Null));
    let listed: Value = client.call("txpool_contentFrom", json!([Wallet(0).address()])).await;
    assert_eq!(listed, json!({ "pending": {}, "queued": { "1": pending } }));

    client.send(Wallet(0).count(0)).await;
    assert_eq!(client.nonce(Wallet(0), "pending").await, 2);
    client.included(late).await;
    client.send(Wallet(0).count(1)).await;
    client.reach("latest", client.height("latest").await + 3).await;
    assert_eq!(client.counter("latest").await, 2);
}

#[tokio::test]
async fn finalized_state_trails_the_head_by_the_depth() {
    let site = Site::new();
    let (_ledger, client) = site.start(30).await;
    let number = client.included(client.send(Wallet(0).count(0)).await).await.block_number.unwrap();
    let ask =
        |method: &str, params: Value| json!({"jsonrpc": "2.0", "id": 0, "method": method, "params": params});
    let peek = ask("eth_call", json!([{"to": COUNTER}, "finalized"]));
    eventually("finality", async || {
        let before = client.height("finalized").await;
        let next_count: U256 =
            serde_json::from_value(client.post(&peek).await.unwrap()["result"].take()).unwrap();
        let after = client.height("finalized").await;
        assert!(after == 0 || after + DEPTH <= client.height("latest").await);
        assert!(if next_count == U256::ONE { before < number } else { after >= number });
        (before >= number).then_some(())
    })
    .await;
}

#[tokio::test]
async fn calls_report_revert_data_and_estimates_are_enough() {
    let site = Site::new();
    let (_ledger, client) = site.start(10).await;
    for method in ["eth_call", "eth_estimateGas"] {
        let error = client.error(method, json!([{"to": COUNTER, "data": "0x01"}])).await;
        assert_eq!((&error["code"], &error["data"]), (&json!(3), &json!("0xaa")));
    }
    // Init code that calls the counter, and fails unless that call succeeds.
    let input: Bytes =
        [&bytes!("5f5f5f5f5f73")[..], &COUNTER[..], &bytes!("5af1602057fe5b00")[..]].concat().into();
    let gas_limit: u64 = client.call::<U64>("eth_estimateGas", json!([{"data": input}])).await.to();
    let create = TxEip1559 { to: TxKind::Create, input, gas_limit, ..count(0) };
    let receipt = client.included(client.send(Wallet(0).sign(create)).await).await;
    assert!(receipt.status() && gas_limit < receipt.gas_used * 105 / 100);
    assert_eq!(receipt.contract_address, Some(Wallet(0).address().create(0)));
}

#[tokio::test]
async fn one_transaction_may_use_hundreds_of_millions_of_gas() {
    let site = Site::new();
    let (_ledger, client) = site.start(10).await;
    // Init code that writes 10,000 fresh slots, each by way of transient storage.
    let input = bytes!("6127105b805f5d5f5c81555f19018060035700");
    let create = TxEip1559 { to: TxKind::Create, input, gas_limit: 400_000_000, ..count(0) };
    let receipt = client.included(client.send(Wallet(0).sign(create)).await).await;
    assert!(receipt.status() && receipt.gas_used > 200_000_000);
    let slot: U256 =
        client.call("eth_getStorageAt", json!([receipt.contract_address, "0x7", "latest"])).await;
    assert_eq!(slot, U256::from(7));
}

#[tokio::test]
async fn old_blocks_are_searched_and_served_from_disk() {
    let site = Site::new();
    let (_ledger, client) = site.start(5).await;
    let mut receipts = Vec::new();
    for nonce in 0..6 {
        receipts
            .push(client.included(client.send(Wallet(nonce % 2).count(u64::from(nonce / 2))).await).await);
    }
    let last = U64::from(receipts[5].block_number.unwrap());
    let balance = json!([COUNTER, last]);
    eventually("indexing", async || client.try_call::<U256>("eth_getBalance", balance.clone()).await.err())
        .await;

    let filter =
        json!({"fromBlock": "earliest", "address": COUNTER, "topics": [Wallet(1).address().into_word()]});
    let logs: Vec<Log> = client.call("eth_getLogs", json!([filter])).await;
    let expected: Vec<_> =
        receipts.iter().skip(1).step_by(2).map(|receipt| receipt.logs()[0].clone()).collect();
    assert_eq!(logs, expected);
    assert_eq!(client.receipt(receipts[0].transaction_hash).await.as_ref(), Some(&receipts[0]));
    assert_eq!(client.counter("latest").await, 6);
    client.error("eth_getLogs", json!([{"fromBlock": "0x0", "toBlock": "0xffffff"}])).await;
    client.error("debug_getRawReceipts", json!(["0xffffff"])).await;
}

#[tokio::test]
async fn a_compressed_batch_says_the_same_as_a_plain_one() {
    let site = Site::new();
    let (_ledger, client) = site.start(50).await;
    for nonce in (1..40).rev() {
        client.send(Wallet(0).count(nonce)).await;
    }
    let first = client.included(client.send(Wallet(0).count(0)).await).await.block_number.unwrap();
    client.reach("latest", first + 3).await;
    let ask = |id: u64| json!({"id": id, "method": "debug_getRawReceipts", "params": [U64::from(id)]});
    let batch = Value::from_iter((first..=first + 3).chain([u64::MAX]).map(ask));

    let request = client.http.post(&client.url).header("accept-encoding", "gzip, zstd").json(&batch);
    let response = request.header("origin", "http://example.org").send().await.unwrap();
    assert_eq!(response.headers()["content-encoding"], "zstd");
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    let text = zstd::decode_all(&response.bytes().await.unwrap()[..]).unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&text).unwrap(), client.post(&batch).await.unwrap());
}

#[tokio::test]
async fn gas_is_estimated_for_the_next_block_so_a_write_of_its_number_does_not_run_out() {
    let site = Site::new();
    let (_ledger, client) = site.start(200).await;
    // Creates a contract that stores the block's number, which is nearly free if that is there already.
    let input = bytes!("63435f55005f526004601cf3");
    let created = client.send(Wallet(0).sign(TxEip1559 { to: TxKind::Create, input, ..count(0) })).await;
    let to = client.included(created).await.contract_address.unwrap();

    for nonce in 1..=6 {
        let call = json!([{"from": Wallet(0).address(), "to": to}]);
        let gas_limit = client.call::<U64>("eth_estimateGas", call).await.to();
        let sent = client.send(Wallet(0).sign(TxEip1559 { to: to.into(), gas_limit, ..count(nonce) })).await;
        assert!(client.included(sent).await.status(), "call {nonce} ran out of its {gas_limit} gas");
    }
}

#[tokio::test]
async fn nobody_can_order_a_reorganization_unless_a_control_port_is_asked_for_on_loopback() {
    assert_eq!(Args::parse_from(["ledger", "--data", "folder"]).control, None);

    let site = Site::new();
    let with_control = |addr: SocketAddr| Args { control: Some(addr), ..site.args("ledger", 50) };
    let on_any_address = veilpay_ledger::start(with_control(([0, 0, 0, 0], 0).into())).await;
    assert!(on_any_address.is_err_and(|error| format!("{error:#}").contains("loopback")));

    let control = free_addr();
    let (_ledger, client) = start(with_control(control)).await;
    client.included(client.send(Wallet(0).sign(count(0))).await).await;
    let order =
        async |client: Client| client.try_call::<Value>("ledger_reorg", json!([1, "replay", 0])).await;
    assert_eq!(order(client).await.unwrap_err()["code"], -32601, "the public port knows the method");
    order(Client::new(control)).await.unwrap();
}

#[tokio::test]
async fn what_the_node_would_not_carry_out_is_refused() {
    let site = Site::new();
    let (_ledger, client) = site.start(20).await;
    let (call, overrides) = (json!({"to": COUNTER}), json!({COUNTER.to_string(): {"balance": "0x1"}}));
    for method in ["eth_call", "eth_estimateGas"] {
        assert_eq!(client.error(method, json!([call, "latest", overrides])).await["code"], -32602);
        client.call::<Value>(method, json!([call, "latest", {}, null])).await;
    }
    let creation = |bytes| {
        let input = vec![0; bytes].into();
        Wallet(0).sign(TxEip1559 { to: None.into(), input, gas_limit: 9_000_000, ..count(0) })
    };
    let refusal = client.error("eth_sendRawTransaction", json!([creation(49_153)])).await;
    assert!(refusal["message"].as_str().unwrap().contains("max initcode size"), "{refusal}");
    client.included(client.send(creation(49_152)).await).await;
}
