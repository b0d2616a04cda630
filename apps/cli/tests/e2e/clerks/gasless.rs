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
async fn after_payday() -> (Desk, Address) {
    let (desk, token) = Desk::backed().await;
    for line in ["fund 15000", "hire staff.csv", "pay pay.csv --period 2027-01"] {
        desk.boss(line).await.succeeded();
    }
    (desk, token)
}

/// The first call that `who` signs. It changes nothing, so only its nonce stops a copy.
fn signed_sum_up(desk: &Desk, who: &str, account: Address) -> Bytes {
    let key = identity_file::read(&desk.dir().join(who)).unwrap();
    let call = Bytes::from(Contract::sumUpCall { account, latest: Vec::new() }.abi_encode());
    let signed =
        PayrollCall { signer: key.address(), call: call.clone(), nonce: U256::ZERO, expiresAt: u64::MAX };
    let (chain_id, firm) = (desk.net.network().chain_id, desk.payroll.parse().unwrap());
    let domain =
        eip712_domain! { name: "Veilpay", version: "1", chain_id: chain_id, verifying_contract: firm, };
    let signature = key.sign(signed.eip712_signing_hash(&domain)).0.into();
    Contract::relayCall { signer: signed.signer, call, expiresAt: u64::MAX, signature }.abi_encode().into()
}

/// The relayer's status and answer.
async fn post(desk: &Desk, data: Bytes) -> (u16, String) {
    let url = format!("{}/v1/relay", desk.net.network().registrar_url.as_ref().unwrap());
    let order = json!({ "to": desk.payroll, "data": data });
    let reply = veilpay_node::http::client().post(&url).json(&order).send().await.unwrap();
    (reply.status().as_u16(), reply.text().await.unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn spends_take_turns_with_any_clock_and_a_spare_key_gets_what_is_left() {
    let (desk, token) = after_payday().await;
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

    // What the old key gets later moves only on the word that it is lost, and never against its own.
    let gift = async |name| desk.run("bob", &format!("token send 7 --to {ann} --reference {name}")).await;
    let fetch = format!("recovery use {ann} --keys-are-lost");
    gift("first").await.succeeded();
    let repeat = desk.run("spare", &format!("recovery use {ann}")).await.succeeded();
    assert!(repeat.contains("may still hold tokens"));
    assert_shows(&desk.tokens("spare").await, &[("/balance", "0.00")]);
    desk.run("spare", &fetch).await.succeeded();
    desk.run("spare", "token withdraw 7 --reference gift").await.succeeded();
    gift("second").await.succeeded();
    desk.run("ann", "recovery set --without-tokens --payer boss").await.succeeded();
    assert!(desk.run("spare", &fetch).await.succeeded().contains("Nothing was fetched from"));
    assert_shows(&desk.tokens("ann").await, &[("/balance", "7.00")]);

    // The spare is lost in turn.
    let heir = desk.party("heir");
    desk.run("bob", &format!("token send 50 --to {spare} --reference gift")).await.succeeded();
    desk.run("spare", &format!("recovery set {heir}")).await.failed(3, "--with-tokens");
    desk.run("spare", &format!("recovery set {heir} --with-tokens")).await.succeeded();
    desk.run("heir", &format!("recovery use {ann}")).await.succeeded();
    let repeat = desk.line("heir", "token withdraw 30 --reference late");
    let without_firm = repeat.replace(&format!("--payroll {}", desk.payroll), &format!("--token {token}"));
    assert_ne!(repeat, without_firm);
    veilpay(desk.dir(), &without_firm).await.failed(3, &format!("earlier key {ann}"));
    assert_shows(&desk.tokens("heir").await, &[("/balance", "50.00")]);

    // A contract wallet takes over, and gets the tokens.
    let wallet = desk.wallet_of("signer").await;
    desk.run("heir", &format!("recovery set {wallet} --with-tokens")).await.succeeded();
    desk.run("signer", &format!("recovery use {ann} --wallet {wallet}")).await.succeeded();
    assert_eq!(
        desk.run("signer", &format!("token balance --wallet {wallet}")).await.json()["balance"],
        "50.00"
    );

    // Past a helper, who hands nothing on, the references of the empty former keys still count.
    let line = format!("recovery set {} --without-tokens --wallet {wallet}", desk.party("last"));
    desk.run("signer", &line).await.succeeded();
    let takeover = format!("recovery use {ann}");
    desk.net.fund(&[desk.party("last")]).await.unwrap();
    for twin in join_all([(); 2].map(|()| desk.run("last", &takeover))).await {
        twin.succeeded();
    }
    desk.run("last", "token withdraw 3300 --reference all").await.failed(3, &format!("earlier key {spare}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_of_a_call_that_arrive_together_cost_one_transaction_and_one_of_the_workers_calls() {
    let (desk, _) = after_payday().await;
    let [ann, firm] = [desk.party("ann"), desk.payroll.parse().unwrap()];
    let data = signed_sum_up(&desk, "ann", ann);
    // More than the 40 that a worker has in a day.
    let replies = join_all((0..60).map(|_| post(&desk, data.clone()))).await;
    let mut sent = Vec::from_iter(replies.into_iter().filter(|it| it.0 == 200));
    assert_eq!(sent.len(), 1);

    let rpc = desk.net.rpc();
    let hash = serde_json::from_str::<Value>(&sent.remove(0).1).unwrap()["hash"].clone();
    let found: Value = rpc.request("eth_getTransactionByHash", json!([hash])).await.unwrap();
    let next: Value =
        rpc.request("eth_getTransactionCount", json!([found["from"], "pending"])).await.unwrap();
    let number = |it: &Value| it.as_str().unwrap().parse::<U256>().unwrap();
    assert_eq!((number(&next), &found["to"]), (number(&found["nonce"]) + U256::ONE, &json!(firm)));
    assert_eq!(desk.run("ann", "collect").await.json()["collected"], "3060.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn relaying_outlasts_a_new_sponsor_and_a_restart_and_serves_no_employer() {
    let (desk, _) = after_payday().await;
    assert_eq!(post(&desk, signed_sum_up(&desk, "boss", desk.party("ann"))).await.0, 403);

    desk.boss(&format!("sponsor {}", desk.party("heir"))).await.succeeded();
    assert_eq!(desk.run("bob", "collect").await.json()["collected"], "1800.00");

    // From here on the relayer starts anew before each call.
    let (listener, file) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), desk.net.network_file());
    let (front, own) = (
        format!("http://{}", listener.local_addr().unwrap()),
        desk.net.network().registrar_url.clone().unwrap(),
    );
    desk.write("front.toml", fs::read_to_string(file).unwrap().replace(&own, &front));
    let (url, firm, desk) = (format!("{own}/v1/relay"), desk.payroll.clone(), Arc::new(desk));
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
