//! Opening an old firm's books, and showing them to outsiders.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use alloy_sol_types::SolCall;
use serde_json::{Value, json};
use tokio::{runtime::Handle, task::block_in_place};
use veilpay_chain::{Rpc, Tag};
use veilpay_localnet::{Ledger, Options};
use veilpay_payroll::first_release::contract::Payroll;
use veilpay_protocol::B256;

use crate::{
    anvil::on_anvil,
    employer::Office,
    proxy::Handling,
    repeats::{calls, held_up, route, run_on},
    support::network::{TestNet, eventually},
};

#[tokio::test(flavor = "multi_thread")]
async fn the_treasury_opens_without_a_search_and_is_read_again_if_a_reorganization_replaces_it() {
    let office = Office::old_with_staff(1).await;
    office.as_released("boss", "payroll pay all.csv --run 1 --period 2027-01").await;
    route(&office, "no-logs.toml", |method, _| match method {
        "eth_getLogs" => Handling::ForwardThenFail(-32005, "too many logs"),
        _ => Handling::Forward,
    })
    .await;
    let ran = run_on(&office, "no-logs.toml", "boss", "payroll treasury --timeout 60").await;
    assert_eq!(ran.json()["treasury"], "-1001.00");

    // The first answer is a handle that is on the ledger no longer.
    let (payroll, call) = (office.payroll.parse().unwrap(), Payroll::treasuryCall {});
    let mut dropped = office.net.rpc().call(payroll, &call, Tag::Latest).await.unwrap();
    dropped[0] ^= 1;
    let (is_first, data) = (AtomicBool::new(true), alloy_primitives::hex::encode_prefixed(call.abi_encode()));
    route(&office, "reorg.toml", move |_, params| {
        match params[0]["data"] == data && is_first.swap(false, SeqCst) {
            true => Handling::Answer(dropped.to_string().into()),
            false => Handling::Forward,
        }
    })
    .await;
    assert_eq!(
        run_on(&office, "reorg.toml", "boss", "payroll treasury").await.json()["treasury"],
        "-1001.00"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_grant_to_a_tax_authority_that_fails_half_way_says_that_some_is_granted() {
    let office = Office::old_with_staff(9).await;
    office.as_released("boss", "payroll pay all.csv --run 1 --period 2027-01").await;
    let taxman = office.party("taxman");
    let [first, last] = [1, 9].map(Office::worker);
    office.write("last.csv", format!("address,bonus\n{last},\n"));

    // The grant takes several transactions. The last worker is paid again just before the last is sent.
    let (has_asked, is_paid) = (Arc::new(AtomicBool::new(false)), Arc::new(OnceLock::<()>::new()));
    let (asked, paid) = (has_asked.clone(), is_paid.clone());
    let grant = alloy_primitives::hex::encode_prefixed(Payroll::grantTaxAuthorityCall::SELECTOR);
    let list_of_last = format!("{:064x}{:x}", 1, last.into_word());
    route(&office, "slow.toml", move |method, params| {
        let call = params.to_string();
        if method == "eth_estimateGas" && call.contains(&grant) && call.contains(&list_of_last) {
            asked.store(true, SeqCst);
            tokio::task::block_in_place(|| paid.wait());
        }
        Handling::Forward
    })
    .await;
    let pay = async {
        eventually("the second grant is ready", async || has_asked.load(SeqCst).then_some(())).await;
        let call = Payroll::disclosedToCall { reader: taxman };
        let disclosed = || office.net.rpc().call(office.payroll.parse().unwrap(), &call, Tag::Latest);
        eventually("the first lands", async || (!disclosed().await.unwrap().is_zero()).then_some(())).await;
        office.as_released("boss", "payroll pay last.csv --run 2 --period 2027-02").await;
        is_paid.set(()).unwrap();
    };
    let command = format!("payroll grant-tax {taxman} all.csv");
    let (granted, ()) = tokio::join!(run_on(&office, "slow.toml", "boss", &command), pay);
    granted.failed(4, "some workers may be done");
    office.run("taxman", &format!("payroll taxes {first}")).await.succeeded();

    office.run("boss", &command).await.succeeded();
    office.run("taxman", &format!("payroll taxes {last}")).await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_grant_that_is_held_up_does_not_outlive_a_revocation() {
    let office = Office::old_with_staff(1).await;
    office.as_released("boss", "payroll pay all.csv --run 1 --period 2027-01").await;
    let auditor = office.party("auditor");
    let grant = format!("payroll grant-auditor {auditor} --run 1");
    let held = held_up::<Payroll::grantAuditorCall>(&office, "boss", &grant).await;
    office.run("boss", &format!("payroll revoke {auditor}")).await.succeeded();
    let release = office.net.rpc().request::<B256>("eth_sendRawTransaction", held);
    drop(release.await);
    // Whatever the employer sends next comes after the grant, if that can still land.
    office.run("boss", "payroll year 2028").await.succeeded();
    office.run("auditor", "payroll totals --run 1").await.failed(4, "access list");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_auditors_grant_is_not_denied_for_totals_that_a_reorganization_replaced() {
    let ledger = Ledger::Bundled { nodes: 1, control: true };
    let net = TestNet::start(Options { ledger, block_ms: 500, ..Options::small() }).await;
    let office = Office::of_first_release(net).await;
    office.list_staff(2);
    office.as_released("boss", "payroll hire hire.csv").await;
    office.as_released("boss", "payroll pay all.csv --run 1 --period 2027-01 --only 1").await;
    let dropped = held_up::<Payroll::payFromFileCall>(&office, "boss", "payroll pay all.csv --run 1").await;
    let kept = held_up::<Payroll::payFromFileCall>(&office, "boss", "payroll pay all.csv --run 1").await;
    let (rpc, control) =
        (office.net.rpc().clone(), Rpc::new(office.net.plan().control_url().unwrap()).unwrap());
    let is_first = AtomicBool::new(true);
    route(&office, "racing.toml", move |_, params| {
        if !calls::<Payroll::runOfCall>(params) || !is_first.swap(false, SeqCst) {
            return Handling::Forward;
        }
        let read = async || rpc.request::<Value>("eth_call", json!([params[0], "latest"])).await.unwrap();
        let read_and_replace = async {
            let half = read().await;
            let pay = async |batch: &Value| {
                drop(rpc.request::<B256>("eth_sendRawTransaction", batch.clone()).await);
                eventually("the run is paid", async || Some(read().await).filter(|it| *it != half)).await
            };
            let totals = pay(&dropped).await;
            // On a busy machine the first may be final by now, and stay.
            control.request::<Value>("ledger_reorg", json!([6, "drop", 1])).await.unwrap();
            pay(&kept).await;
            totals
        };
        Handling::Answer(block_in_place(|| Handle::current().block_on(read_and_replace)))
    })
    .await;
    let grant = format!("payroll grant-auditor {} --run 1", office.party("auditor"));
    run_on(&office, "racing.toml", "boss", &grant).await.succeeded();
    assert_eq!(office.run("auditor", "payroll totals --run 1").await.json()["amounts"]["gross"], "2002.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tax_grant_is_not_denied_for_a_pay_that_lands_after_it_was_prepared() {
    let office = Office::old_with_staff(1).await;
    office.as_released("boss", "payroll pay all.csv --run 1 --period 2027-01").await;
    let (has_asked, is_paid) = (Arc::new(AtomicBool::new(false)), Arc::new(OnceLock::<()>::new()));
    let (asked, paid) = (has_asked.clone(), is_paid.clone());
    route(&office, "slow.toml", move |method, params| {
        if method != "eth_call" || !calls::<Payroll::taxesOfCall>(params) {
            return Handling::Forward;
        }
        asked.store(true, SeqCst);
        block_in_place(|| paid.wait());
        Handling::ForwardAs(json!([params[0], "latest"]))
    })
    .await;
    let pay = async {
        eventually("the grant is prepared", async || has_asked.load(SeqCst).then_some(())).await;
        office.as_released("boss", "payroll pay all.csv --run 2 --period 2027-02").await;
        is_paid.set(()).unwrap();
    };
    let grant = format!("payroll grant-tax {} all.csv", office.party("taxman"));
    tokio::join!(run_on(&office, "slow.toml", "boss", &grant), pay).0.succeeded();
    let taxes = office.run("taxman", &format!("payroll taxes {}", Office::worker(1))).await;
    assert!(taxes.succeeded().contains("2002.00"));
}

#[tokio::test(flavor = "multi_thread")]
async fn show_tells_of_no_payment_that_may_yet_be_dropped() {
    on_anvil(Options::small(), &[], async |net| {
        let office = Office::of_first_release(net).await;
        office.list_staff(2);
        for line in ["payroll hire hire.csv", "payroll pay all.csv --run 1 --period 2027-01 --only 1"] {
            office.as_released("boss", line).await;
        }
        let held = held_up::<Payroll::payFromFileCall>(
            &office,
            "boss",
            "payroll pay all.csv --run 1 --period 2027-01",
        )
        .await;
        let calls = [
            ("evm_setIntervalMining", json!([0])),
            ("eth_sendRawTransaction", held),
            ("evm_mine", json!([])),
        ];
        for (method, params) in calls {
            office.net.rpc().request_optional::<Value>(method, params).await.unwrap();
        }
        let shown = office.run("boss", "payroll show").await.json();
        assert_eq!(shown["paid_in_latest_run"], 1, "a payment that is not final was shown");
        assert_eq!(shown["not_final"]["paid_in_latest_run"], 2);
    })
    .await;
}
