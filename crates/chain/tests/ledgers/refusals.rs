//! Endpoints refuse in their own words. For a read, only a revert is a verdict.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use alloy_primitives::{Address, Bytes, U256};
use alloy_sol_types::{SolValue, sol};
use veilpay_chain::{Sender, Tag, Tx, Watcher};

use crate::harness::*;
use crate::proxy::{self, Handling};

sol! {
    function nothing();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_is_repeated_whatever_a_backend_calls_a_block_that_it_lacks() {
    let bench = Bench::start().await;
    for (code, words) in
        [(-32000, "Block not found"), (-32000, "missing trie node"), (-39001, "no such thing")]
    {
        let behind = || {
            let calls = AtomicUsize::new(0);
            proxy::start(bench.rpc.clone(), move |method, _| match method {
                "eth_call" if calls.fetch_add(1, SeqCst) < 3 => Handling::Fail(code, words),
                _ => Handling::Forward,
            })
        };
        behind().await.call(Address::ZERO, &nothingCall {}, Tag::Head).await.unwrap();
        behind().await.call_each(Address::ZERO, &[nothingCall {}, nothingCall {}], Tag::Head).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_optional_method_is_done_without_however_it_is_refused() {
    let bench = Bench::start().await;
    let length = (0..).find(|&it| veilpay_cipher::input_width(it).is_some()).unwrap();
    let with_input = || Tx::raw(Address::repeat_byte(7), Bytes::from(U256::from(length).abi_encode()));
    let sender = async |code, is_refused: fn(&str) -> bool| {
        let decide = move |method: &str, _: &_| {
            if is_refused(method) { Handling::Fail(code, "no") } else { Handling::Forward }
        };
        let watcher = Watcher::start(proxy::start(bench.rpc.clone(), decide).await).await.unwrap();
        Sender::new(&watcher, bench.identity.clone())
    };
    for code in [-32001, -32000, -32600] {
        let sender = sender(code, |method| !method.starts_with("eth_") || method == "eth_simulateV1").await;
        let (rpc, sent) = (sender.rpc(), sender.send(with_input()).await.unwrap());
        let block = eventually(sent.finalized()).await.unwrap().block;
        let header = rpc.final_header(block.number).await.unwrap();
        assert!(header.hash == block.hash && rpc.receipts(&header).await.is_ok(), "{code}");
    }
    // Neither an endpoint that is busy nor one without the state has said that it cannot simulate.
    assert!(sender(-32005, |method| method == "eth_simulateV1").await.send(with_input()).await.is_err());
    let is_of_state = |method: &str| ["eth_simulateV1", "eth_getTransactionCount"].contains(&method);
    assert!(sender(-32001, is_of_state).await.send(with_input()).await.is_err());
}
