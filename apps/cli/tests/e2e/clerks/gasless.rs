//! Whatever the employer and the relayer go through, a worker without gas gets at its money.

use std::{fs, sync::Arc};

use alloy_primitives::{Bytes, U256};
use alloy_sol_types::{SolCall, SolStruct, eip712_domain, sol};
use axum::{Json, Router, routing};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use veilpay_node::identity_file;
use veilpay_payroll_client::abi::Contract;
use veilpay_protocol::Address;

use super::{Desk, assert_shows};
use crate::support::command::{build_library, command, veilpay};

sol! {
    struct PayrollCall { address signer; bytes call; uint256 nonce; uint64 expiresAt; }
}

/// Ann has $3,060 of pay to collect, and Bob $1,800.
async fn after_payday() -> Desk {
    let (desk, _) = Desk::backed().await;
    for line in ["fund 15000", "hire staff.csv", "pay pay.csv --period 2027-01"] {
        desk.boss(line).await.succeeded();
    }
    desk
}

#[tokio::test(flavor = "multi_thread")]
async fn spends_take_turns_with_any_clock_and_a_spare_key_gets_what_is_left() {
    let desk = after_payday().await;
    let [ann, shop, spare] = ["ann", "shop", "spare"].map(|name| desk.party(name));
    desk.run("ann", "advance 300").await.succeeded();
    let slip = desk.line("ann", "token balance").replace(&desk.payroll, &shop.to_string());
    veilpay(desk.dir(), &slip).await.failed(3, &shop.to_string());
    // The advance would do for these. Were the pay left alone, the ledger would show that.
    let send = async |turn| desk.run("ann", &format!("token send 10 --to {shop} --reference {turn}")).await;
    for ran in join_all([0, 1, 2].map(send)).await {
        ran.succeeded();
    }
    assert_shows(&desk.tokens("ann").await, &[("/balance", "3330.00"), ("/uncollected", "0.00")]);

    let mut late = command(desk.dir(), &desk.line("ann", "token withdraw 30 --reference late"));
    late.env("LD_PRELOAD", build_library("tests/e2e/slow_clock.c", desk.dir()));
    let ran = tokio::process::Command::from(late).output().await.unwrap();
    assert!(ran.status.success(), "{ran:?}");

    desk.run("ann", &format!("recovery set {spare}")).await.succeeded();
    desk.run("spare", &format!("recovery use {ann}")).await.succeeded();
    desk.run("spare", "token withdraw 30 --reference late").await.failed(3, "earlier key");
    desk.run("spare", "token withdraw 3300 --reference all").await.succeeded();
    assert_shows(&desk.tokens("spare").await, &[("/balance", "0.00"), ("/plain", "3300.00")]);
    assert_shows(&desk.tokens("ann").await, &[("/balance", "0.00")]);
}

#[tokio::test(flavor = "multi_thread")]
async fn relaying_outlasts_a_new_sponsor_and_a_restart_and_serves_no_employer() {
    let desk = after_payday().await;
    let (ann, firm) = (desk.party("ann"), desk.payroll.parse::<Address>().unwrap());
    let url = format!("{}/v1/relay", desk.net.network().registrar_url.as_ref().unwrap());
    let post = async |data: Vec<u8>| {
        let order = json!({ "to": firm, "data": Bytes::from(data) });
        veilpay_node::http::client().post(&url).json(&order).send().await.unwrap().status()
    };
    let boss = identity_file::read(&desk.dir().join("boss")).unwrap();
    let call = Bytes::from(Contract::sumUpCall { account: ann, latest: Vec::new() }.abi_encode());
    let signed =
        PayrollCall { signer: boss.address(), call: call.clone(), nonce: U256::ZERO, expiresAt: u64::MAX };
    let chain_id = desk.net.network().chain_id;
    let domain =
        eip712_domain! { name: "Veilpay", version: "1", chain_id: chain_id, verifying_contract: firm, };
    let signature = boss.sign(signed.eip712_signing_hash(&domain)).0.into();
    let relayed = Contract::relayCall { signer: signed.signer, call, expiresAt: u64::MAX, signature };
    assert_eq!(post(relayed.abi_encode()).await, 403);

    desk.boss(&format!("sponsor {}", desk.party("heir"))).await.succeeded();
    assert_eq!(desk.run("bob", "collect").await.json()["collected"], "1800.00");

    // From here on the relayer starts anew before each call.
    let (listener, file) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), desk.net.network_file());
    let (front, own) = (
        format!("http://{}", listener.local_addr().unwrap()),
        desk.net.network().registrar_url.clone().unwrap(),
    );
    desk.write("front.toml", fs::read_to_string(file).unwrap().replace(&own, &front));
    let desk = Arc::new(desk);
    let shared = desk.clone();
    let relay = async move |Json(call): Json<Value>| {
        shared.net.restart_registrar().await.unwrap();
        let reply = veilpay_node::http::client().post(&url).json(&call).send().await.unwrap();
        (reply.status(), reply.text().await.unwrap())
    };
    let serve = axum::serve(listener, Router::new().route("/v1/relay", routing::post(relay)));
    let line = format!("advance 300 --key ann --payroll {firm} --network front.toml --json");
    tokio::select! {
        ran = veilpay(desk.dir(), &line) => assert_eq!(ran.json()["headroom"], "700.00"),
        _ = serve => unreachable!(),
    }
}
