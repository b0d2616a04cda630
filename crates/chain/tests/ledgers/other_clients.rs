//! Chains and endpoints that differ from the bundled ledger in ways that they may.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use alloy_primitives::{Address, B256, Bytes, U64, U256, hex};
use axum::Json;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use veilpay_chain::{Rpc, Sender, Tag, Tx, Watcher, check_fitness};

use crate::anvil::{self, control};
use crate::harness::*;
use crate::proxy::{self, Handling};

#[tokio::test(flavor = "multi_thread")]
async fn a_block_with_an_op_stack_deposit_is_read_without_the_debug_methods() {
    let (_anvil, rpc, ..) = anvil::start_with(&["--optimism"]).await;
    let (source, party) = (B256::repeat_byte(1), Address::repeat_byte(2));
    let fields: [&dyn alloy_rlp::Encodable; 8] =
        [&source, &party, &party, &0u8, &0u8, &100_000u32, &0u8, &0u8];
    let mut deposit = vec![0x7e];
    alloy_rlp::encode_list::<_, dyn alloy_rlp::Encodable>(&fields, &mut deposit);
    let hash: B256 = rpc.request("eth_sendRawTransaction", json!([Bytes::from(deposit)])).await.unwrap();
    let receipt = eventually(async {
        loop {
            let ask = || rpc.request::<Value>("eth_getTransactionReceipt", json!([hash]));
            if let Ok(receipt) = veilpay_chain::until_found(ask).await {
                return receipt;
            }
        }
    });
    let block = serde_json::from_value(receipt.await["blockHash"].take()).unwrap();
    let endpoint = proxy::start(rpc.clone(), |method, _| match method {
        "debug_getRawReceipts" => Handling::Fail(-32601, "the method does not exist"),
        _ => Handling::Forward,
    });
    let receipts = endpoint.await.receipts(&rpc.header(Tag::Hash(block)).await.unwrap()).await.unwrap();
    assert!(receipts.iter().next().unwrap().unwrap().succeeded);
}

#[tokio::test(flavor = "multi_thread")]
async fn raw_receipts_in_another_encoding_give_way_to_the_standard_ones() {
    let bench = Bench::start().await;
    let endpoint = proxy::start(bench.rpc.clone(), |method, _| match method {
        "debug_getRawReceipts" => Handling::Answer(json!(["0x8302c0c0"])),
        _ => Handling::Forward,
    });
    deploy_echo(&Sender::new(&Watcher::start(endpoint.await).await.unwrap(), bench.identity.clone())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_batch_has_more_than_a_hundred_calls_and_the_answers_keep_their_order() {
    let longest = Arc::new(AtomicUsize::new(0));
    let seen = longest.clone();
    let echo = move |Json(calls): Json<Vec<Value>>| async move {
        seen.fetch_max(calls.len(), SeqCst);
        Json(
            calls
                .iter()
                .map(|call| json!({ "id": call["id"], "result": call["params"][0] }))
                .collect::<Value>(),
        )
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let rpc = Rpc::new(format!("http://{}", listener.local_addr().unwrap())).unwrap();
    tokio::spawn(
        axum::serve(listener, axum::Router::new().fallback(axum::routing::post(echo))).into_future(),
    );
    let answers = rpc.batch::<u32>("eth_call", (0..456).map(|it| json!([it])).collect()).await.unwrap();
    assert!(answers.into_iter().eq((0..456).map(Some)) && longest.load(SeqCst) == 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_account_that_was_given_code_can_still_use_up_a_nonce() {
    let (_anvil, rpc, sender, _) = anvil::start_with(&[]).await;
    let delegate = Address::repeat_byte(0x77);
    control(&rpc, "anvil_setCode", json!([delegate, "0x608060405200"])).await;
    control(&rpc, "anvil_setCode", json!([sender.address(), format!("0xef0100{}", hex::encode(delegate))]))
        .await;
    eventually(sender.send(Tx::filler(sender.address())).await.unwrap().included()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_whose_finality_takes_over_twelve_hours_is_refused_and_one_pause_does_not_count() {
    let (_anvil, rpc, ..) = anvil::start_with(&[]).await;
    // A block is final 40 blocks later.
    let mine = async |blocks: u64, seconds_each: u64| {
        control(&rpc, "anvil_setBlockTimestampInterval", json!([seconds_each])).await;
        control(&rpc, "anvil_mine", json!([U64::from(blocks)])).await;
    };
    control(&rpc, "evm_setIntervalMining", json!([0])).await;
    mine(100, 900).await;
    assert_eq!(rpc.finality_s().await.unwrap(), 10 * 3_600);
    mine(1, 1_000_000).await;
    check_fitness(&rpc).await.unwrap();
    mine(100, 1_170).await;
    assert!(check_fitness(&rpc).await.unwrap_err().to_string().contains("they take 13 hours"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_that_cannot_host_veilpay_is_told_from_one_that_is_only_busy() {
    let (bench, (_anvil, anvil, ..)) = tokio::join!(Bench::start(), anvil::start_with(&[]));
    check_fitness(&anvil).await.and(check_fitness(&bench.rpc).await).unwrap();
    let verdict = async |quirk: fn(&str, &Value) -> Option<Handling>| {
        let decide = move |method: &str, params: &Value| quirk(method, params).unwrap_or(Handling::Forward);
        check_fitness(&proxy::start(bench.rpc.clone(), decide).await).await.map_err(|why| why.to_string())
    };
    let arbitrum = verdict(|method, _| {
        (method == "eth_call").then(|| Handling::Answer(json!(B256::from(U256::from(U64::MAX)))))
    });
    assert!(arbitrum.await.unwrap_err().contains("`block.number`"));
    let while_sealing = verdict(|method, _| {
        static CALLS: AtomicUsize = AtomicUsize::new(0);
        (method == "eth_call" && CALLS.fetch_add(1, SeqCst) == 0)
            .then(|| Handling::Answer(json!(B256::repeat_byte(1))))
    });
    while_sealing.await.unwrap();
    let no_finality =
        verdict(|_, params| (params[0] == "finalized").then_some(Handling::Fail(-32602, "bad tag")));
    assert!(no_finality.await.unwrap_err().contains("`finalized`"));
    verdict(|method, _| (method == "eth_call").then_some(Handling::Fail(-32005, "limit exceeded")))
        .await
        .unwrap();
}
