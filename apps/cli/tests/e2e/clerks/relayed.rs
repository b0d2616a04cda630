//! A worker who has no gas.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::{Json, Router, http::StatusCode, routing::post};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use veilpay_localnet::Registrar;

use super::Desk;

#[tokio::test(flavor = "multi_thread")]
async fn an_advance_needs_no_gas_and_no_relayer_can_have_one_called_done_that_is_not() {
    let desk = Desk::with(Registrar::OnRequest).await;
    desk.write("staff.csv", format!("address,salary,limit\n{},5000,1000\n", desk.party("ann")));
    desk.boss("hire staff.csv").await.succeeded();
    assert_eq!(desk.run("ann", "advance 300").await.json()["headroom"], "700.00");
    // Both sign with one nonce. The relayer may turn one away as busy, but the firm must refuse neither.
    for ran in join_all([(); 2].map(|()| desk.run("ann", "advance 100 --reference a"))).await {
        assert!([0, 5, 8].contains(&ran.code), "{}", ran.stderr);
    }
    assert_eq!(desk.run("ann", "advance 100 --reference a").await.json()["headroom"], "600.00");

    let filter = json!([{ "fromBlock": "0x0", "address": desk.payroll }]);
    let logs: Value = desk.net.rpc().request("eth_getLogs", filter).await.unwrap();
    let lie = json!({ "hash": logs[0]["transactionHash"] }).to_string();
    let (file, url) = (desk.net.network_file(), desk.net.network().registrar_url.clone().unwrap());
    let network = fs::read_to_string(&file).unwrap();
    for (status, exit, words) in [
        (200, 8, "another transaction"),
        (403, 8, "does not pay"),
        (424, 8, "cannot send"),
        (429, 8, "busy"),
        (502, 8, "no answer"),
    ] {
        let (listener, reply) = (
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
            (StatusCode::from_u16(status).unwrap(), lie.clone()),
        );
        fs::write(&file, network.replace(&url, &format!("http://{}", listener.local_addr().unwrap())))
            .unwrap();
        tokio::spawn(
            axum::serve(listener, Router::new().route("/v1/relay", post(async |_: String| reply)))
                .into_future(),
        );
        desk.run("ann", "advance 1").await.failed(exit, words);
    }
}

/// From now on the desk's relayer sends every call, and then answers with `status`. Gives how many it has sent.
async fn relay_but_answer(desk: &Desk, status: StatusCode) -> Arc<AtomicUsize> {
    let (file, url) = (desk.net.network_file(), desk.net.network().registrar_url.clone().unwrap());
    let (listener, sent) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::<AtomicUsize>::default());
    let front = format!("http://{}", listener.local_addr().unwrap());
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(&url, &front)).unwrap();
    let count = sent.clone();
    let relay = async move |Json(call): Json<Value>| {
        let reply = veilpay_node::http::client().post(format!("{url}/v1/relay")).json(&call).send().await;
        count.fetch_add(reply.unwrap().status().is_success().into(), Relaxed);
        status
    };
    tokio::spawn(axum::serve(listener, Router::new().route("/v1/relay", post(relay))).into_future());
    sent
}

async fn desk_with_a_worker() -> Desk {
    let desk = Desk::with(Registrar::OnRequest).await;
    desk.write("staff.csv", format!("address,salary\n{},5000\n", desk.party("ann")));
    desk.boss("hire staff.csv").await.succeeded();
    desk
}

#[tokio::test(flavor = "multi_thread")]
async fn no_relayer_can_have_a_call_called_refused_that_it_has_sent() {
    let desk = desk_with_a_worker().await;
    let sent = relay_but_answer(&desk, StatusCode::FORBIDDEN).await;
    let ran = desk.run("ann", &format!("recovery set {}", desk.party("spare"))).await;
    assert_eq!(sent.load(Relaxed), 1);
    assert!([0, 8].contains(&ran.code), "the call took effect: {ran:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_relayer_can_have_a_worker_sign_one_call_again_and_again() {
    let desk = desk_with_a_worker().await;
    let sent = relay_but_answer(&desk, StatusCode::CONFLICT).await;
    let line = format!("recovery set {} --timeout 20", desk.party("spare"));
    let ran = tokio::time::timeout(Duration::from_secs(60), desk.run("ann", &line)).await;
    assert_eq!(sent.load(Relaxed), 1, "{ran:?}");
    assert!([0, 8].contains(&ran.unwrap().code));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_the_ledger_and_the_relayer_have_both_lost_is_posted_again() {
    let desk = desk_with_a_worker().await;
    let (file, url) = (desk.net.network_file(), desk.net.network().registrar_url.clone().unwrap());
    let (listener, posts) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::<AtomicUsize>::default());
    let front = format!("http://{}", listener.local_addr().unwrap());
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(&url, &front)).unwrap();
    let relay = async move |Json(call): Json<Value>| {
        if posts.fetch_add(1, Relaxed) == 0 {
            return json!({ "hash": alloy_primitives::B256::repeat_byte(1) }).to_string();
        }
        let reply = veilpay_node::http::client().post(format!("{url}/v1/relay")).json(&call).send().await;
        reply.unwrap().text().await.unwrap()
    };
    tokio::spawn(axum::serve(listener, Router::new().route("/v1/relay", post(relay))).into_future());
    desk.run("ann", &format!("recovery set {}", desk.party("spare"))).await.succeeded();
}
