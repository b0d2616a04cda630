//! Commands that must refuse, or do just what they say.

use std::fs;

use alloy_primitives::U256;
use veilpay_chain::Tx;

use super::{CREATE, Desk, assert_shows};
use crate::support::command::{build_library, command, veilpay};

#[tokio::test(flavor = "multi_thread")]
async fn options_that_mean_nothing_and_addresses_without_a_key_are_refused() {
    let (desk, token) = Desk::backed().await;
    let (file, ann) = (desk.net.network_file(), desk.party("ann"));
    fs::write(&file, format!("token = \"{token}\"\n{}", fs::read_to_string(&file).unwrap())).unwrap();
    for line in ["fund 10000", "hire staff.csv"] {
        desk.boss(line).await.succeeded();
    }
    for figure in [5_000, 12_000] {
        desk.boss(&format!("fund {figure} --restart")).await.failed(3, "`withdraw` takes from it");
    }

    let mistyped = "0xF7cf94B1dFEF3f4DC2009E518A718ad9bC00791E";
    for verb in ["grant-auditor --period 2027-01", "sponsor", "revoke"] {
        desk.boss(&format!("{verb} {mistyped}")).await.failed(2, "checksum");
    }

    let (asset, other_firm) = (desk.tokens("boss").await["asset"].clone(), desk.create("").await);
    let committees = desk.net.network().contracts.committees;
    for nobody in [committees.to_string(), token.to_string(), asset.as_str().unwrap().into(), other_firm] {
        desk.write("nobody.csv", format!("address,salary\n{nobody},4000\n"));
        desk.boss("hire nobody.csv --yes").await.failed(3, "Nobody could ever");
        desk.run("ann", &format!("recovery set {nobody}")).await.failed(4, "has no key");
    }
    desk.run("ann", &format!("recovery set {ann}")).await.failed(3, "another key");
    assert_eq!(desk.treasury().await, "10000.00");

    let second = format!("{} --key boss --network {}", CREATE.replace("Acme", "Zenith"), file.display());
    veilpay(desk.dir(), &second).await.failed(3, "is called \"Acme\"");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_with_too_little_gas_is_relayed() {
    let (desk, _) = Desk::backed().await;
    for line in ["fund 10000", "hire staff.csv", "pay pay.csv --period 2027-01"] {
        desk.boss(line).await.succeeded();
    }
    let [ann, spare] = ["ann", "spare"].map(|name| desk.party(name));
    desk.net.funder().send(Tx::transfer(ann, U256::from(1))).await.unwrap().finalized().await.unwrap();
    for line in
        ["collect", "advance 100", "token withdraw 100 --reference cash", &format!("recovery set {spare}")]
    {
        desk.run("ann", line).await.succeeded();
    }
    desk.run("spare", &format!("recovery use {ann}")).await.succeeded();
    assert_shows(&desk.run("spare", "payslip").await.json(), &[("/year_to_date/net", "3060.00")]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_with_other_words_is_never_taken_for_done() {
    let (desk, [ann, _]) = Desk::quick_and_staffed().await;
    desk.boss("pay pay.csv --period 2027-01 --hold").await.succeeded();
    desk.boss(&format!("reverse {ann}")).await.succeeded();
    desk.boss("pay pay.csv --period 2027-01 --hold").await.succeeded();
    desk.boss(&format!("reverse {ann}")).await.failed(3, "--payment 2");
    assert_eq!(desk.treasury().await, "91900.00");
    desk.boss(&format!("reverse {ann} --payment 2")).await.succeeded();
    assert_eq!(desk.treasury().await, "97000.00");
    desk.boss("release").await.succeeded();

    desk.boss("pay pay.csv --period 2027-01 --off-cycle allowance --yes").await.succeeded();
    desk.boss("pay pay.csv --period 2027-02 --off-cycle allowance --yes")
        .await
        .failed(3, "was used for 2027-01-01");

    desk.boss(&format!("reverse {ann}")).await.failed(3, "for another period was reversed");

    desk.boss("fund 2500 --reference quarter").await.succeeded();
    let (adopt, irs) = (format!("use-token --yes --token {}", desk.give_dollars().await), desk.party("irs"));
    desk.boss(&adopt).await.succeeded();
    desk.boss(&format!("{adopt} --federal-to {irs}")).await.succeeded();
    desk.boss(&adopt).await.succeeded();
    desk.boss("fund 2500 --reference quarter").await.failed(3, "before the firm had a token");
    assert_shows(&desk.boss("show").await.json(), &[("/payees/0", &format!("{irs:#x}"))]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clerk_whose_clock_is_two_hours_slow_pays() {
    let (desk, _) = Desk::quick_and_staffed().await;
    let mut pay = command(desk.dir(), &desk.line("boss", "payroll pay pay.csv --period 2027-01"));
    pay.env("LD_PRELOAD", build_library("tests/e2e/slow_clock.c", desk.dir()));
    let ran = tokio::process::Command::from(pay).output().await.unwrap();
    assert!(ran.status.success(), "{ran:?}");
}
