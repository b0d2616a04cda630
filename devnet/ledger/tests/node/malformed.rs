//! Bad input gets a clear error, and the node goes on.

use alloy_consensus::{TxEip1559, TxEip7702, TxLegacy};
use alloy_primitives::{B256, U256, bytes};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::*;

#[tokio::test]
async fn invalid_transactions_are_refused_with_their_reason() {
    let site = Site::new();
    let (_ledger, client) = site.start(10).await;
    let wallet = Wallet(0);
    client.included(client.send(wallet.count(0)).await).await;
    let cases = [
        (bytes!("02c0"), "malformed"),
        ([&wallet.count(1)[..], &[0]].concat().into(), "malformed"),
        (wallet.sign(TxEip7702 { chain_id: CHAIN_ID, ..Default::default() }), "not supported"),
        (wallet.sign(TxLegacy::default()), "invalid chain id"),
        (wallet.sign(TxEip1559 { chain_id: 1, ..count(1) }), "invalid chain id"),
        (wallet.sign(TxEip1559 { gas_limit: 20_999, ..count(1) }), "intrinsic gas too low"),
        (wallet.sign(TxEip1559 { gas_limit: u64::MAX, ..count(1) }), "exceeds block gas limit"),
        (wallet.sign(TxEip1559 { max_fee_per_gas: 999, ..count(1) }), "less than block base fee"),
        (wallet.sign(TxEip1559 { max_priority_fee_per_gas: 2_001, ..count(1) }), "higher than max fee"),
        (wallet.sign(TxEip1559 { value: U256::MAX, ..count(1) }), "insufficient funds"),
        (wallet.sign(TxEip1559 { input: vec![0; 5 << 20].into(), ..count(1) }), "oversized"),
        (wallet.sign(TxEip1559 { gas_limit: 99_999, ..count(0) }), "nonce too low"),
        (Wallet(WALLETS).count(0), "insufficient funds"),
    ];
    for (raw, reason) in cases {
        let error = client.error("eth_sendRawTransaction", json!([raw])).await;
        assert!(error["message"].as_str().unwrap().contains(reason), "expected {reason}, got {error}");
    }
    client.send(wallet.count(u64::MAX)).await;
    client.included(client.send(wallet.count(1)).await).await;
}

#[tokio::test]
async fn broken_requests_get_standard_errors() {
    let site = Site::new();
    let (ledger, client) = site.start(10).await;
    let too_many = format!("[{}1]", "1,".repeat(1_000));
    let cases = [
        ("", -32700),
        (r#"{"method""#, -32700),
        ("7", -32600),
        ("[]", -32600),
        (&too_many, -32600),
        (r#"{"id":1,"method":"ledger_reorg","params":[1,"drop",0]}"#, -32601),
        (r#"{"id":1,"method":"eth_getBalance","params":["nobody"]}"#, -32602),
    ];
    for (body, code) in cases {
        let response = client.http.post(&client.url).body(body.to_owned()).send().await.unwrap();
        assert_eq!(response.json::<Value>().await.unwrap()["error"]["code"], code, "{body:.60}");
    }

    let mut stream = tokio::net::TcpStream::connect(ledger.addr()).await.unwrap();
    stream.write_all(b"POST / HTTP/1.1\r\nhost: x\r\ncontent-length: 99999999999\r\n\r\n").await.unwrap();
    let mut status = [0; 12];
    stream.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 413");
}

#[tokio::test]
async fn no_mix_of_parameters_or_bytes_causes_an_internal_error() {
    let site = Site::new();
    let (_ledger, client) = site.start(10).await;
    let hash = client.included(client.send(Wallet(0).count(0)).await).await.transaction_hash;
    let methods = "feeHistory getBalance getTransactionCount getCode getStorageAt call estimateGas getLogs \
        getBlockByNumber getBlockReceipts getTransactionByHash getTransactionByBlockNumberAndIndex \
        getTransactionReceipt sendRawTransaction";
    let methods: Vec<_> = methods.split_whitespace().map(|name| format!("eth_{name}")).collect();
    let max = "0xffffffffffffffff";
    let values = json!([
        null, true, 0, -1, "", "0x", "0x0", "0x1", max, "pending", "finalized", "earliest", [], [50], {}, hash,
        COUNTER, B256::ZERO, U256::MAX, {"blockHash": hash}, {"fromBlock": max}, {"fromBlock": "0x0", "toBlock": max},
        {"to": COUNTER, "gas": "0x0"}, {"to": COUNTER, "gas": max, "value": U256::MAX}, {"data": "0xfe"},
        {"from": COUNTER, "nonce": max}, {"data": "0x5f1951"},
    ]);
    let values = values.as_array().unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..30 {
        let mut call = |_| {
            let params: Vec<_> = (0..rng.gen_range(0..4)).map(|_| values.choose(&mut rng)).collect();
            json!({"id": params, "method": methods.choose(&mut rng), "params": params})
        };
        let replies = client.post(&(0..1_000).map(&mut call).collect()).await.unwrap();
        for reply in replies.as_array().unwrap() {
            assert_ne!(reply["error"]["code"], -32603, "{reply}");
        }
    }
    client.included(client.send(Wallet(0).count(1)).await).await;
}

#[tokio::test]
async fn revert_data_counts_toward_the_size_of_a_batchs_reply() {
    let site = Site::new();
    let (_ledger, client) = site.start(10).await;
    // PUSH3 2^20, PUSH0, REVERT: a megabyte of error for six bytes, from a caller with no account.
    let call = json!({"id": 0, "method": "eth_call", "params": [{"data": "0x621000005ffd"}]});
    let reply = client.post(&vec![call; 200].into()).await.unwrap();
    assert_eq!(reply["error"]["code"], -32005);
}
