//! Everyone is paid once, the books add up, and each command tells the truth about what it did.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use alloy_sol_types::SolCall;
use veilpay_chain::Tag;
use veilpay_localnet::NodeId;
use veilpay_payroll::contract::Payroll;
use veilpay_protocol::Address;

use crate::{
    employer::Office,
    proxy::Handling,
    repeats::{route, run_on},
    support::network::eventually,
};

#[tokio::test(flavor = "multi_thread")]
async fn an_employer_is_not_denied_its_own_treasury_while_no_operator_answers() {
    let office = Office::open().await;
    office.hire_many(1).await;
    office.run("boss", "payroll pay all.csv --run 1 --period 2027-01").await.succeeded();
    let head = async || office.net.rpc().header(Tag::Latest).await.unwrap().number;
    let paid_at = head().await;
    let is_old = async || (head().await > paid_at + 16).then_some(());
    eventually("the pay is 16 blocks old", is_old).await;
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "-1001.00");

    for operator in 0..office.net.network().operators.len() {
        office.net.kill(NodeId::operator(operator));
    }
    let ran = [
        office.run("boss", "payroll treasury --timeout 10").await,
        office.run("boss", "payroll totals --timeout 10").await,
    ];
    assert!(ran.iter().all(|ran| [0, 5, 6].contains(&ran.code)), "{ran:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_treasury_opens_without_a_search_and_is_read_again_if_a_reorganization_replaces_it() {
    let office = Office::open().await;
    office.hire_many(1).await;
    office.run("boss", "payroll pay all.csv --run 1 --period 2027-01").await.succeeded();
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
    let office = Office::open().await;
    office.hire_many(25).await;
    office.run("boss", "payroll pay all.csv --run 1 --period 2027-01").await.succeeded();
    let taxman = office.party("taxman");
    let [first, last] = [1, 25].map(Address::with_last_byte);
    office.write("last.csv", format!("address,bonus\n{last},\n"));

    // The grant takes several transactions. The last worker is paid again just before the last is sent.
    let (has_asked, is_paid) = (Arc::new(AtomicBool::new(false)), Arc::new(OnceLock::<()>::new()));
    let (asked, paid) = (has_asked.clone(), is_paid.clone());
    let grant = alloy_primitives::hex::encode_prefixed(Payroll::grantTaxAuthorityCall::SELECTOR);
    let list_of_last = format!("{:064x}{:064x}", 1, 25);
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
        let ran = office.run("boss", "payroll pay last.csv --run 2 --period 2027-02").await;
        is_paid.set(()).unwrap();
        ran.succeeded();
    };
    let command = format!("payroll grant-tax {taxman} all.csv");
    let (granted, ()) = tokio::join!(run_on(&office, "slow.toml", "boss", &command), pay);
    granted.failed(4, "some workers may be done");
    office.run("taxman", &format!("payroll taxes {first}")).await.succeeded();

    office.run("boss", &command).await.succeeded();
    office.run("taxman", &format!("payroll taxes {last}")).await.succeeded();
}
