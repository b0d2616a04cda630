//! What a second approver must not sign, and what no officer may be told of a proposal.

use std::fs;

use serde_json::{Value, json};
use veilpay_payroll_client::abi::Contract;

use super::{Desk, attacks::assert_void};
use crate::{employer::Office, repeats::held_up};

impl Desk {
    pub(super) async fn appoint_cfo(&self) {
        let officers = format!("--employer {} --approver {}", self.party("boss"), self.party("cfo"));
        self.net.fund(&[self.party("cfo")]).await.unwrap();
        self.boss(&format!("officers {officers} {}", self.consent("cfo", &officers).await)).await.succeeded();
    }

    /// What a dishonest employer could seal.
    async fn resealed(&self, file: &Value, field: &str, value: Value) -> Value {
        let (employer, file) = (self.client().await, serde_json::from_value(file.clone()).unwrap());
        let mut sealed = json!(employer.open_proposal(&file, None).await.unwrap().0);
        sealed[field] = value;
        let file = employer.seal_proposal(&serde_json::from_value(sealed).unwrap(), &Value::Null).await;
        json!(file.unwrap())["sealed"].clone()
    }

    fn proposal(&self) -> Value {
        serde_json::from_slice(&fs::read(self.dir().join("job.json")).unwrap()).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_approver_checks_all_that_a_proposal_says() {
    let (desk, [ann, bob]) = Desk::quick_and_staffed().await;
    desk.boss(&format!("dismiss {bob}")).await.succeeded();
    desk.appoint_cfo().await;
    desk.boss("hire staff.csv --rehire --proposal job.json").await.failed(5, "waits for");
    desk.run("cfo", "payroll hire staff.csv --proposal job.json").await.failed(3, "was dismissed");

    // None of these changes the steps of a raise.
    let raise = format!("payroll salary {ann} 5500 --proposal job.json");
    desk.run("boss", &raise).await.failed(5, "waits for");
    let honest = desk.proposal();
    let edits = [
        ("expires_at", json!(honest["expires_at"].as_u64().unwrap() + 3_600), "over four days"),
        ("secret", json!(format!("0x{}", "11".repeat(16))), "not for this file"),
        ("firm_name", json!("Zenith"), "not for this file"),
        ("note", json!("harmless"), "unknown field"),
    ];
    for (field, value, reason) in edits {
        let mut edited = honest.clone();
        if ["secret", "firm_name"].contains(&field) {
            edited["sealed"] = desk.resealed(&honest, field, value).await;
        } else {
            edited[field] = value;
        }
        desk.write("job.json", edited.to_string());
        desk.run("cfo", &raise).await.failed(3, reason);
    }

    desk.write("job.json", honest.to_string());
    let other = Desk { payroll: desk.create("--reference other").await, ..desk };
    other.boss("cancel job.json").await.failed(3, "is for the firm");
}

#[tokio::test(flavor = "multi_thread")]
async fn under_an_approver_no_spent_or_held_up_approval_is_taken_for_the_last_word() {
    let (desk, [_, bob]) = Desk::quick_and_staffed().await;
    let [boss, cfo, heir] = ["boss", "cfo", "heir"].map(|name| desk.party(name));
    desk.boss(&format!("dismiss {bob}")).await.succeeded();
    desk.appoint_cfo().await;
    let grant = format!("grant-auditor {heir} --period 2027-01");
    desk.write("pay.csv", format!("address,bonus\n{},0\n", desk.party("ann")));
    desk.both("pay pay.csv --period 2027-01").await;
    // Each asks for a new approval, although the file still holds the last.
    let sponsor = format!("sponsor {heir}");
    for line in [&grant, &grant, &sponsor] {
        desk.both(line).await;
    }
    // A sponsor is done while it is named, and takes a new approval once another has been.
    desk.boss(&format!("{sponsor} --proposal job.json")).await.succeeded();
    let another = format!("payroll sponsor {cfo} --proposal another.json");
    desk.run("boss", &another).await.failed(5, "waits for");
    desk.run("cfo", &another).await.succeeded();
    desk.run("boss", &another).await.succeeded();
    desk.both(&sponsor).await;

    let hand_over =
        format!("officers --employer {heir} {}", desk.consent("heir", &format!("--employer {heir}")).await);
    let office = Office::from(desk);
    let opposites = [
        (hand_over, format!("officers --employer {boss} --approver {cfo}")),
        ("hire staff.csv --rehire".into(), format!("dismiss {bob}")),
    ];
    for (change, opposite) in opposites {
        let change = format!("payroll {change} --proposal job.json");
        office.run("boss", &change).await.failed(5, "waits for");
        office.run("cfo", &change).await.succeeded();
        let held = held_up::<Contract::executeCall>(&office, "boss", &change).await;
        office.run("boss", &format!("payroll {opposite} --proposal other.json")).await.succeeded();
        assert_void::<Contract::StaleTerms>(&office, held).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn contract_wallets_do_all_that_officers_do() {
    let (desk, _) = Desk::backed().await;
    let cfo = desk.party("cfo");
    let (firms, cfos) = (desk.wallet_of("boss").await, desk.wallet_of("cfo").await);
    let fund = format!("fund {cfo} --dollars 500 --key funder.key --network network.toml");
    crate::support::command::veilpay(desk.net.plan().dir(), &fund).await.succeeded();
    desk.boss("fund 1000").await.succeeded();

    let officers = format!("--employer {firms} --approver {cfos}");
    let own = desk.consent("boss", &format!("{officers} --wallet {firms}")).await;
    let others = desk.consent("cfo", &format!("{officers} --wallet {cfos}")).await;
    desk.boss(&format!("officers {officers} {own} {others}")).await.succeeded();
    let employer = async |line: &str| desk.boss(&format!("{line} --wallet {firms}")).await;
    let approver = async |line: &str| desk.run("cfo", &format!("payroll {line} --wallet {cfos}")).await;
    approver("fund 500 --reference more").await.succeeded();
    for file in ["cancelled", "sent"] {
        let withdraw = format!("withdraw 300 --reference out --proposal {file}");
        employer(&withdraw).await.failed(5, "waits for");
        approver(&withdraw).await.succeeded();
        approver("cancel cancelled").await.succeeded();
        assert_eq!(employer(&withdraw).await.code == 0, file == "sent");
    }
    assert_eq!(employer("treasury").await.json()["treasury"], "1200.00");
    assert_eq!(
        desk.run("boss", &format!("token balance --wallet {firms}")).await.json()["balance"],
        "300.00"
    );
}
