//! An advance beside a pay and a recovery, and the batches of those who may owe one.

use std::sync::{Arc, OnceLock};

use alloy_sol_types::SolEvent;
use serde_json::{Value, json};
use tokio::task::block_in_place;
use veilpay_payroll_client::abi::Contract;

use super::{Desk, assert_shows, figures::overtaken};
use crate::{
    employer::Office,
    proxy::Handling,
    repeats::{calls, route, run_on},
    support::network::eventually,
};

#[tokio::test(flavor = "multi_thread")]
async fn an_advance_is_drawn_although_a_pay_overtakes_it_and_not_again_after_a_recovery() {
    let (desk, [ann, _]) = Desk::staffed().await;
    let spare = desk.party("spare");
    desk.net.fund(&[ann, spare]).await.unwrap();
    desk.run("ann", "advance 10").await.succeeded();
    let office = Office::from(desk);

    let (is_asking, is_paid) = (Arc::new(OnceLock::new()), Arc::new(OnceLock::new()));
    let (asking, paid) = (is_asking.clone(), is_paid.clone());
    route(&office, "slow.toml", move |_, params| {
        if calls::<Contract::requestAdvanceCall>(params) {
            asking.get_or_init(|| ());
            block_in_place(|| paid.wait());
        }
        Handling::Forward
    })
    .await;
    let rent = "advance 200 --reference rent";
    let (drawn, pay) = tokio::join!(run_on(&office, "slow.toml", "ann", rent), async {
        eventually("the request is on its way", async || is_asking.get().copied()).await;
        let pay = office.run("boss", "payroll pay pay.csv --period 2027-01").await;
        is_paid.get_or_init(|| ());
        pay
    });
    pay.succeeded();
    assert_shows(&drawn.json(), &[("/when", "now"), ("/headroom", "800.00")]);

    office.run("ann", &format!("recovery set {spare}")).await.succeeded();
    office.run("spare", &format!("recovery use {ann}")).await.succeeded();
    assert_shows(&office.run("spare", rent).await.json(), &[("/when", "before"), ("/headroom", "800.00")]);

    let raise = format!("payroll limit {ann} 1200");
    let beside =
        overtaken::<Contract::settleAdvanceCall>(&office, "spare", "advance 50", office.run("boss", &raise));
    assert_shows(&beside.await.json(), &[("/when", "now"), ("/headroom", "950.00")]);
}

/// `Batches.t.sol` shows that 32 of them can take more than 2^24 gas, and 25 cannot.
#[tokio::test(flavor = "multi_thread")]
async fn no_step_has_more_than_25_workers_who_may_owe_an_advance() {
    let desk = Desk::open().await;
    let file = |header: &str, cells: &str| {
        (0..26)
            .fold(header.to_owned(), |file, it| format!("{file}\n{},{cells}", desk.party(&format!("w{it}"))))
    };
    desk.write("staff.csv", file("address,salary,limit", "4000,500"));
    desk.write("terms.csv", file("address,salary,limit", "4100,600"));
    desk.write("pay.csv", file("address,bonus", "0"));
    desk.boss("fund 200000").await.succeeded();
    desk.boss("hire staff.csv --yes").await.succeeded();
    let steps = async || {
        let topics = [Contract::StepDone::SIGNATURE_HASH];
        let filter = json!([{ "fromBlock": "0x0", "address": desk.payroll, "topics": topics }]);
        desk.net.rpc().request::<Vec<Value>>("eth_getLogs", filter).await.unwrap().len()
    };
    for line in ["terms terms.csv --yes", "pay pay.csv --period 2027-01 --yes"] {
        let before = steps().await;
        desk.boss(line).await.succeeded();
        assert_eq!(steps().await, before + 2, "{line}");
    }
}
