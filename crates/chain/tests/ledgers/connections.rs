//! However many calls are made at once, a client needs few connections.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{ConnectInfo, Json};
use futures::future::join_all;
use parking_lot::Mutex;
use serde_json::{Value, json};
use veilpay_chain::{Rpc, RpcError, Sender, Watcher};

use crate::harness::{Bench, deploy_echo, eventually};

const NEVER: &str = "never answered";

type Callers = Arc<Mutex<HashSet<SocketAddr>>>;

/// A client of a proxy that swallows calls whose parameter is [`NEVER`], and every connection that the proxy saw.
async fn through_a_proxy(ledger: Rpc) -> (Rpc, Callers) {
    let (callers, http) = (Callers::default(), veilpay_transport::http::client());
    let seen = callers.clone();
    let serve = async move |ConnectInfo(caller): ConnectInfo<SocketAddr>, Json(call): Json<Value>| {
        seen.lock().insert(caller);
        if call["params"][0] == NEVER {
            std::future::pending::<()>().await;
        }
        http.post(ledger.url().clone()).json(&call).send().await.unwrap().bytes().await.unwrap()
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let rpc = Rpc::new(format!("http://{}", listener.local_addr().unwrap())).unwrap();
    let router = axum::Router::new().fallback(serve).into_make_service_with_connect_info::<SocketAddr>();
    tokio::spawn(axum::serve(listener, router).into_future());
    (rpc, callers)
}

#[tokio::test(flavor = "multi_thread")]
async fn bursts_of_calls_share_a_few_connections() {
    let bench = Bench::start().await;
    let (rpc, callers) = through_a_proxy(bench.rpc.clone()).await;
    for _ in 0..4 {
        assert!(join_all((0..400).map(|_| rpc.chain_id())).await.iter().all(Result::is_ok));
    }
    // About 64, but on a busy machine a late call is repeated on another.
    let opened = callers.lock().len();
    assert!(opened < 400, "1,600 calls opened {opened} connections");
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_that_never_end_hold_up_neither_a_send_nor_the_follower() {
    let bench = Bench::start().await;
    let (rpc, _) = through_a_proxy(bench.rpc.clone()).await;
    let patient = rpc.with_timeout(Duration::from_secs(600));
    // The follower needs the second of these itself, to find the transaction.
    let stuck = ["eth_getLogs", "debug_getRawReceipts"].repeat(70);
    let stuck = join_all(stuck.iter().map(|method| patient.request::<Value>(method, json!([NEVER]))));
    let send = async {
        let watcher = Watcher::start(rpc).await.unwrap();
        deploy_echo(&Sender::new(&watcher, bench.identity.clone())).await
    };
    tokio::select! {
        biased;
        _ = stuck => panic!("the proxy answered"),
        _ = eventually(send) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_that_wait_for_a_silent_endpoint_give_up_without_connecting() {
    let bench = Bench::start().await;
    let (rpc, callers) = through_a_proxy(bench.rpc.clone()).await;
    let rpc = rpc.with_timeout(Duration::from_millis(300));
    let outcomes = join_all((0..1_000).map(|_| rpc.request::<Value>("eth_call", json!([NEVER])))).await;
    assert!(outcomes.iter().all(|outcome| *outcome == Err(RpcError::TimedOut)));
    let opened = callers.lock().len();
    assert!(opened < 400, "1,000 calls opened {opened} connections");
}
