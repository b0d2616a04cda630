//! A firm whose pay is money.

use alloy_primitives::B256;
use alloy_sol_types::SolEvent;
use futures::future::join_all;
use serde_json::json;
use veilpay_chain::Tag;
use veilpay_client::Client;
use veilpay_localnet::Registrar;
use veilpay_payroll_client::{TxLog, abi::Contract::FundingRequested};
use veilpay_protocol::{Address, Handle, Identity};
use veilpay_token::abi::Token::totalSupplyCall;

use super::{Desk, assert_shows};
use crate::support::command::veilpay;

impl Desk {
    /// The boss has $20,000 of test dollars, and federal tax goes to `irs`. Gives the token too.
    pub(super) async fn backed() -> (Self, Address) {
        let mut desk = Self::with(Registrar::OnRequest).await;
        let [ann, bob, irs] = ["ann", "bob", "irs"].map(|name| desk.party(name));
        let token = desk.give_dollars().await;
        desk.payroll = desk.create(&format!("--token {token} --federal-to {irs}")).await;
        desk.write("staff.csv", format!("address,salary,limit\n{ann},5000,1000\n{bob},3000,\n"));
        desk.write("pay.csv", format!("address,bonus\n{ann},100\n{bob},\n"));
        (desk, token)
    }

    pub(super) async fn give_dollars(&self) -> Address {
        let boss = self.party("boss");
        let fund = format!("fund {boss} --dollars 20000 --key funder.key --network network.toml --json");
        veilpay(self.net.plan().dir(), &fund).await.json()["token"].as_str().unwrap().parse().unwrap()
    }

    pub(super) async fn tokens(&self, party: &str) -> serde_json::Value {
        self.run(party, "token balance").await.json()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_is_paid_sends_a_part_and_withdraws_the_rest_and_every_dollar_has_an_owner() {
    let (desk, token) = Desk::backed().await;
    let [bob, court] = ["bob", "court"].map(|name| desk.party(name));
    desk.boss("fund 10000").await.succeeded();
    desk.boss("hire staff.csv").await.succeeded();
    // Neither worker ever has gas.
    desk.run("ann", "advance 300").await.succeeded();
    assert_eq!(desk.tokens("ann").await["balance"], "300.00");
    assert_shows(
        &desk.boss("treasury").await.json(),
        &[("/treasury", "10000.00"), ("/set_aside", "1000.00")],
    );

    // One funding covers two regular runs and an itemised one.
    desk.boss(&format!("payees --garnishment-to {court}")).await.succeeded();
    desk.write("extra.csv", format!("address,bonus\n{bob},10\n"));
    desk.write("items.csv", format!("address,net,federal,garnishment\n{bob},70,20,10\n"));
    for file in ["pay.csv", "extra.csv --off-cycle a", "items.csv --off-cycle b"] {
        desk.boss(&format!("pay {file} --period 2027-01 --hold")).await.succeeded();
    }
    assert_eq!(desk.run("ann", "collect").await.json()["collected"], "0.00");
    desk.boss("withdraw 1 --reference early").await.failed(4, "released first");
    desk.boss("release").await.succeeded();
    assert_shows(&desk.tokens("ann").await, &[("/balance", "300.00"), ("/uncollected", "2760.00")]);

    let worker = async {
        desk.run("ann", &format!("token send 1000 --to {bob} --reference rent")).await.succeeded();
        desk.run("ann", "token withdraw 2060.01 --reference cash").await.failed(4, "it is $2,060.00");
        desk.run("ann", "token withdraw 2060 --reference cash").await.succeeded();
    };
    let employer = async {
        assert_eq!(desk.run("bob", "collect").await.json()["collected"], "1876.00");
        desk.boss("withdraw 790.01 --reference rest")
            .await
            .failed(4, "which is $1,790.00, with $1,000.00 set aside");
        for when in ["now", "before"] {
            assert_eq!(desk.boss("withdraw 790 --reference rest").await.json()["when"], when);
        }
        desk.boss(&format!("withdraw 790 --to {bob} --reference rest"))
            .await
            .failed(4, "A withdrawal to another address needs a new one");
    };
    tokio::join!(worker, employer);
    let held = join_all(["ann", "bob", "irs", "court", "boss"].map(|party| desk.tokens(party))).await;
    assert_eq!(
        Vec::from_iter(held.iter().map(|it| &it["balance"])),
        ["0.00", "2876.00", "1642.00", "10.00", "2412.00"]
    );
    assert_shows(&held[0], &[("/plain", "2060.00"), ("/uncollected", "0.00")]);
    // Those, and Ann's reserve.
    assert_eq!(desk.net.rpc().call(token, &totalSupplyCall, Tag::Finalized).await.unwrap(), 7_940_000_000);

    let filter = json!([{ "fromBlock": "0x0", "address": desk.payroll, "topics": [FundingRequested::SIGNATURE_HASH] }]);
    let logs: Vec<TxLog> = desk.net.rpc().request("eth_getLogs", filter).await.unwrap();
    let checks: Vec<B256> =
        logs.iter().flat_map(|it| FundingRequested::decode_log_data(&it.log).unwrap().checks).collect();
    let client = Client::connect(desk.net.network().clone()).await.unwrap();
    let stranger = Identity::from_secret(&[7; 32]).unwrap();
    let published =
        client.decrypt(&stranger, &Vec::from_iter(checks.into_iter().map(Handle))).unfolded().await.unwrap();
    let limbs = published.values.into_iter().flat_map(|it| it.limbs.unwrap());
    assert_eq!(Vec::from_iter(limbs), [0; 3], "each funding has one check, of one limb");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_command_pays_or_lends_money_that_a_firm_does_not_hold() {
    let (desk, token) = Desk::backed().await;
    desk.boss("fund 20000.01").await.failed(4, "it is $20,000.00");
    desk.boss("fund 1000000 --restart").await.failed(3, "your own money");
    desk.boss(&format!("payees --state-to {token}")).await.failed(4, "could never spend");
    desk.boss("hire staff.csv").await.succeeded();
    desk.run("ann", "advance 1").await.failed(4, "not yet funded");

    desk.boss("fund 5000").await.succeeded();
    desk.boss("fund 5000").await.failed(3, "--reference");
    assert_eq!(desk.run("ann", "advance").await.json()["headroom"], "1000.00");
    for option in ["--dry-run", ""] {
        desk.boss(&format!("pay pay.csv --period 2027-01 --yes {option}"))
            .await
            .failed(4, "no payment was sent");
    }
    desk.boss("pay pay.csv --period 2027-01 --yes --hold").await.succeeded();
    desk.boss("release").await.failed(4, "lacks $4,100.00");
    assert_eq!(desk.run("bob", "payslip").await.json()["is_due"], true);
    assert_eq!(desk.tokens("bob").await["uncollected"], "0.00");

    // This way the ledger does not show how much the firm got.
    desk.run("boss", "token deposit 15000 --reference all").await.succeeded();
    desk.run("boss", &format!("token send 4100 --to {} --reference pay", desk.payroll)).await.succeeded();
    desk.boss("release").await.succeeded();
    assert_eq!(desk.tokens("bob").await["uncollected"], "1800.00");
    assert_eq!(desk.treasury().await, "1000.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_firm_that_kept_books_takes_a_token_and_only_later_pay_is_money() {
    let (desk, _) = Desk::staffed().await;
    let token = desk.give_dollars().await;
    let adopt = format!("use-token --token {token}");
    // Until then, the firm could not get it out again.
    for verb in ["deposit", "send", "withdraw"] {
        let line = format!("token {verb} 1 --token {token} --to {} --reference lost", desk.payroll);
        desk.run("boss", &line).await.failed(3, "would be lost");
    }
    desk.boss(&format!("{adopt} --yes --state-to {:#042x}", 0xdead)).await.failed(2, "nobody has its key");
    desk.run("ann", "advance 300 --payer boss").await.succeeded();
    desk.boss(&format!("{adopt} --yes")).await.failed(4, "1 of the staff owe");
    desk.boss("pay pay.csv --period 2027-01").await.succeeded();
    desk.boss("use-token --yes").await.failed(3, "give --token");
    desk.boss(&adopt).await.failed(3, "start at zero");
    desk.boss(&format!("{adopt} --yes")).await.succeeded();
    assert_eq!(desk.treasury().await, "0.00");
    desk.run("ann", "advance 1").await.failed(4, "not yet funded");

    desk.boss("fund 9100").await.succeeded();
    desk.boss(&format!("{adopt} --yes")).await.succeeded();
    assert_eq!(desk.tokens("ann").await["uncollected"], "0.00");
    desk.boss("pay pay.csv --period 2027-02 --yes").await.succeeded();
    assert_eq!(desk.tokens("ann").await["uncollected"], "3060.00");
    assert_eq!(desk.run("ann", "collect --payer boss").await.json()["collected"], "3060.00");
    assert_shows(&desk.run("ann", "payslip").await.json(), &[("/year_to_date/gross", "10200.00")]);
}
