//! A contract wallet or a spare guards an officer against a lost key.

use std::{fs, sync::Arc};

use alloy_sol_types::{SolCall, sol};
use veilpay_chain::{Sender, Tx};
use veilpay_node::identity_file;
use veilpay_protocol::Address;
use veilpay_token::abi::Token::depositCall;

use super::{Desk, assert_shows, figures::overtaken};
use crate::{employer::Office, support::command::veilpay};

sol!(function recover(address owner););

/// An officer's wallet, and the party that signs for it.
#[derive(Clone, Copy)]
struct Signer(&'static str, Address);

impl Desk {
    async fn by(&self, Signer(party, wallet): Signer, line: &str) -> crate::support::command::Ran {
        self.run(party, &format!("payroll {line} --wallet {wallet}")).await
    }

    async fn by_both(&self, [employer, approver]: [Signer; 2], line: &str) {
        let line = format!("{line} --proposal job.json");
        self.by(employer, &line).await.failed(5, "waits for");
        self.by(approver, &line).await.succeeded();
        self.by(employer, &line).await.succeeded();
    }

    async fn appointment_of(&self, both: [Signer; 2]) -> String {
        let officers = format!("--employer {} --approver {}", both[0].1, both[1].1);
        let mut line = format!("officers {officers}");
        for Signer(party, wallet) in both {
            line += &format!(" {}", self.consent(party, &format!("{officers} --wallet {wallet}")).await);
        }
        line
    }

    /// The key is gone for good, and the wallet's guardian names another.
    async fn lose(&self, Signer(lost, wallet): Signer, next: &'static str) -> Signer {
        fs::remove_file(self.dir().join(lost)).unwrap();
        let guardian = Arc::new(identity_file::read(&self.dir().join("boss")).unwrap());
        let call = Tx::raw(wallet, recoverCall { owner: self.party(next) }.abi_encode());
        Sender::new(self.net.watcher(), guardian).send(call).await.unwrap().finalized().await.unwrap();
        Signer(next, wallet)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_firm_and_its_money_go_on_when_the_wallets_of_both_officers_lose_their_only_signers() {
    let (desk, address) = Desk::backed().await;
    for party in ["owner", "cfo", "next-owner", "next-cfo"].map(|name| desk.party(name)) {
        let fund = format!("fund {party} --dollars 20000 --key funder.key --network network.toml");
        veilpay(desk.net.plan().dir(), &fund).await.succeeded();
    }
    let old = [Signer("owner", desk.wallet_of("owner").await), Signer("cfo", desk.wallet_of("cfo").await)];
    desk.boss("hire staff.csv").await.succeeded();
    desk.boss(&desk.appointment_of(old).await).await.succeeded();
    desk.by(old[0], "fund 19000 --reference first").await.succeeded();
    desk.by_both(old, "pay pay.csv --period 2027-01").await;
    let token =
        async |Signer(party, wallet), line| desk.run(party, &format!("token {line} --wallet {wallet}")).await;
    let withheld = token(old[0], "balance").await.json()["balance"].clone();
    assert_ne!(withheld, "0.00");
    token(old[0], "deposit 25 --reference own").await.succeeded();
    desk.by_both(old, "pay pay.csv --period 2027-02 --hold").await;

    let new @ [employer, approver] =
        [desk.lose(old[0], "next-owner").await, desk.lose(old[1], "next-cfo").await];
    desk.by(employer, "treasury").await.failed(4, "payroll reader");
    desk.by(employer, "reader").await.succeeded();
    let line = desk.line(employer.0, &format!("token balance --json --wallet {}", employer.1));
    let without_firm = line.replace(&format!("--payroll {}", desk.payroll), &format!("--token {address}"));
    assert_ne!(veilpay(desk.dir(), &without_firm).await.json()["balance"], "0.00");
    let out = token(employer, "withdraw 25 --reference out").await.json();
    assert_eq!(out["to"].as_str().unwrap().parse(), Ok(employer.1));
    assert_eq!(token(employer, "balance").await.json()["balance"], withheld);
    desk.by(approver, "release").await.succeeded();
    assert_shows(&desk.by(employer, "register --period 2027-01").await.json(), &[("/0/gross", "5100.00")]);
    assert_eq!(desk.by(employer, "fund 19000 --reference first").await.json()["when"], "before");
    desk.by_both(new, &format!("dismiss {}", desk.party("ann"))).await;
    desk.by_both(new, &format!("withdraw 2800 --reference all --to {}", desk.party("bank"))).await;
    assert_eq!(desk.by(employer, "treasury").await.json()["treasury"], "0.00");
    assert_eq!(desk.tokens("bank").await["balance"], "2800.00");
    assert_eq!(desk.tokens("irs").await["balance"], "3240.00");

    // Neither signer's command has seen the other's deposit.
    let office = Office::from(desk);
    let fund = |dollars, wallet| format!("payroll fund {dollars} --reference more --wallet {wallet}");
    let (slow, quick) = (fund(5, employer.1), fund(7, approver.1));
    let late = overtaken::<depositCall>(&office, employer.0, &slow, office.run(approver.0, &quick)).await;
    late.failed(3, "another amount");
    let treasury = office.run(employer.0, &format!("payroll treasury --wallet {}", employer.1)).await;
    assert_eq!(treasury.json()["treasury"], "7.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_spares_of_both_officers_take_over_the_firm_and_the_employers_tokens() {
    let (mut desk, token) = Desk::backed().await;
    let [boss, cfo, heir, deputy] = ["boss", "cfo", "heir", "deputy"].map(|name| desk.party(name));
    let fund = format!("fund {cfo} {heir} {deputy} --key funder.key --network network.toml");
    veilpay(desk.net.plan().dir(), &fund).await.succeeded();
    desk.payroll = desk.create(&format!("--token {token} --spare {heir} --reference spares")).await;
    desk.boss("fund 5000").await.succeeded();
    desk.boss("withdraw 700 --reference profit").await.succeeded();
    let officers = format!("--employer {boss} --approver {cfo}");
    let consent = desk.consent("cfo", &officers).await;
    desk.boss(&format!("officers {officers} {consent}")).await.succeeded();
    desk.run("cfo", &format!("payroll spare {deputy}")).await.failed(5, "--agree");
    desk.run("deputy", "payroll take-over").await.failed(4, "has named");
    desk.boss(&format!("spare {deputy} --agree")).await.succeeded();

    for spare in ["heir", "deputy", "heir"] {
        desk.run(spare, "payroll take-over").await.succeeded();
    }
    desk.boss("treasury").await.failed(4, "employer");
    let line = "payroll withdraw 4300 --reference all --proposal job.json";
    desk.run("heir", line).await.failed(5, "waits for");
    desk.run("deputy", line).await.succeeded();
    desk.run("heir", line).await.succeeded();
    assert_eq!(desk.tokens("heir").await["balance"], "5000.00");
}
