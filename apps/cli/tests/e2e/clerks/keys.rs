//! A second approver, a change of key, a lost key, and contract wallets.

use std::{fs, sync::Arc};

use alloy_primitives::hex;
use veilpay_chain::{Sender, Tx};
use veilpay_node::identity_file;
use veilpay_protocol::Address;

use super::{Desk, assert_shows};

impl Desk {
    pub(super) async fn consent(&self, party: &str, officers: &str) -> String {
        format!("--consent {}", self.text(party, &format!("payroll consent {officers}")).await.trim())
    }

    /// The employer proposes, the approver approves, and the employer sends.
    pub(super) async fn both(&self, arguments: &str) {
        let line = format!("payroll {arguments} --proposal job.json");
        self.run("boss", &line).await.failed(5, "waits for");
        self.run("cfo", &line).await.succeeded();
        self.run("boss", &line).await.succeeded();
    }

    pub(super) async fn wallet_of(&self, party: &str) -> Address {
        let code = hex::decode(include_str!("../../../../../contracts/artifacts/Wallet.bin")).unwrap();
        let boss =
            Sender::new(self.net.watcher(), Arc::new(identity_file::read(&self.dir().join("boss")).unwrap()));
        let creation =
            boss.send(Tx::create([&code[..], &self.party(party).into_word()[..]].concat())).await.unwrap();
        boss.address().create(creation.finalized().await.unwrap().nonce)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_approver_signs_only_what_its_own_file_says() {
    let (desk, [ann, bob]) = Desk::quick_and_staffed().await;
    let [boss, cfo, heir, auditor] = ["boss", "cfo", "heir", "auditor"].map(|name| desk.party(name));
    let officers = format!("--employer {boss} --approver {cfo}");
    desk.boss(&format!("officers {officers}")).await.failed(3, "payroll consent");
    let appoint = format!("officers {officers} {}", desk.consent("cfo", &officers).await);
    desk.boss(&appoint).await.succeeded();
    desk.boss(&appoint).await.succeeded();

    desk.boss("pay pay.csv --period 2027-01").await.failed(3, "--proposal");
    desk.boss("pay pay.csv --period 2027-01 --proposal staff.csv").await.failed(3, "is no proposal");
    desk.write("greedy.csv", format!("address,bonus\n{ann},100\n{bob},0.01\n"));
    desk.boss("pay greedy.csv --period 2027-01 --proposal job.json").await.failed(5, "waits for");
    for approved in ["pay.csv --period 2027-01", "greedy.csv --period 2027-02"] {
        desk.run("cfo", &format!("payroll pay {approved} --proposal job.json"))
            .await
            .failed(3, "not for this file");
    }
    // A countersignature does not carry over to another file, and a cancelled one is void.
    let honest = "payroll pay pay.csv --period 2027-01 --proposal honest.json";
    desk.run("boss", honest).await.failed(5, "waits for");
    // An approver without a file of its own signs what it was shown, and nothing else.
    let shown = desk.run("cfo", "payroll approve honest.json").await.json();
    assert!(shown["words"].as_str().unwrap().starts_with("Pay $8,100.00 to 2 workers"), "{shown}");
    assert_shows(&shown, &[("/rows/0/name", "Ann Müller"), ("/rows/0/amounts/0/1", "5100.00")]);
    desk.run("boss", honest).await.failed(5, "waits for");
    let sign = format!("--sign {}", shown["id"].as_str().unwrap());
    desk.run("cfo", &format!("payroll approve job.json {sign}")).await.failed(3, "nothing was signed");
    desk.run("cfo", &format!("payroll approve honest.json {sign}")).await.succeeded();
    let read = |name| {
        serde_json::from_slice::<serde_json::Value>(&fs::read(desk.dir().join(name)).unwrap()).unwrap()
    };
    let mut forged = read("job.json");
    forged["countersignature"] = read("honest.json")["countersignature"].clone();
    desk.write("job.json", forged.to_string());
    desk.boss("pay greedy.csv --period 2027-01 --proposal job.json").await.failed(4, "lacks the signature");
    desk.boss("cancel honest.json").await.succeeded();
    desk.run("boss", honest).await.failed(4, "cancelled");
    desk.run("cfo", "payroll approve honest.json").await.failed(4, "was cancelled");
    assert_eq!(desk.treasury().await, "100000.00");

    desk.both("pay pay.csv --period 2027-01").await;
    desk.boss("cancel job.json").await.failed(4, "too late");
    fs::remove_file(desk.dir().join("job.json")).unwrap();
    desk.both(&format!("grant-auditor {auditor} --period 2027-01")).await;
    assert_eq!(desk.run("auditor", "payroll totals").await.json()["amounts"]["gross"], "8100.00");

    // The firm goes to another key, which finds its names, terms and books.
    let officers = format!("--employer {heir}");
    let hand_over = format!("officers {officers} {}", desk.consent("heir", &officers).await);
    desk.both(&hand_over).await;
    desk.boss(&format!("{hand_over} --proposal job.json")).await.succeeded();
    desk.boss("pay pay.csv --period 2027-02").await.failed(4, "the employer is");
    desk.net.fund(&[heir]).await.unwrap();
    desk.run("heir", &format!("payroll officers {officers} --proposal job.json")).await.succeeded();
    assert_eq!(desk.run("heir", "payroll totals").await.json()["amounts"]["gross"], "8100.00");
    let count = async || {
        desk.net
            .rpc()
            .request::<String>("eth_getTransactionCount", serde_json::json!([heir, "latest"]))
            .await
            .unwrap()
    };
    let (dry_run, before) = ("payroll pay pay.csv --period 2027-02 --dry-run", count().await);
    desk.run("heir", dry_run).await.failed(3, "could not be checked");
    assert_eq!(count().await, before);
    desk.run("heir", "payroll pay pay.csv --period 2027-02").await.succeeded();
    assert_shows(
        &desk.run("heir", "payroll statements").await.json(),
        &[("/0/name", "Ann Müller"), ("/0/gross", "10200.00")],
    );
    let january = desk.run("heir", "payroll register --period 2027-01").await.json();
    assert_shows(&january, &[("/0/gross", "5100.00"), ("/1/gross", "3000.00")]);
    assert_eq!(desk.run("heir", "payroll pay pay.csv --period 2027-01").await.json()["before"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_who_loses_its_key_keeps_its_history_and_its_debt() {
    let (desk, [ann, _]) = Desk::quick_and_staffed().await;
    let spare = desk.party("spare");
    desk.boss("pay pay.csv --period 2027-01").await.succeeded();
    desk.run("ann", "advance 300 --payer boss").await.succeeded();
    desk.run("boss", &format!("recovery use {ann}")).await.failed(4, "does not act for");
    desk.run("ann", &format!("recovery set {spare} --payer boss")).await.succeeded();
    desk.run("spare", &format!("recovery use {ann} --payer boss")).await.succeeded();

    assert_eq!(desk.boss(&format!("staff --search {spare}")).await.json()[0]["name"], "Ann Müller");
    desk.run("ann", "advance 1 --payer boss").await.failed(4, "acts for");
    assert_eq!(desk.run("spare", "advance").await.json()["headroom"], "700.00");
    assert_eq!(desk.run("spare", "payslip --payer boss").await.json()["amounts"]["net"], "3060.00");
    desk.boss("pay pay.csv --period 2027-02").await.succeeded();
    let february =
        [("/names/worker", "Ann Müller"), ("/amounts/repaid", "300.00"), ("/year_to_date/gross", "10200.00")];
    assert_shows(&desk.run("spare", "payslip").await.json(), &february);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_contract_wallet_can_be_the_employer_and_a_worker() {
    let desk = Desk::quick().await;
    let (firms, anns) = (desk.wallet_of("owner").await, desk.wallet_of("ann").await);
    desk.net.fund(&[desk.party("owner"), desk.party("ann"), desk.party("thief")]).await.unwrap();
    let officers = format!("--employer {firms}");
    let consent = desk.consent("owner", &format!("{officers} --wallet {firms}")).await;
    desk.boss(&format!("officers {officers} {consent}")).await.succeeded();

    let owner =
        async |arguments: &str| desk.run("owner", &format!("payroll {arguments} --wallet {firms}")).await;
    desk.write("staff.csv", format!("address,salary,limit\n{anns},5000,1000\n"));
    desk.write("pay.csv", format!("address,bonus\n{anns},\n"));
    owner("hire staff.csv").await.failed(3, "not a wallet");
    owner("hire staff.csv --yes").await.succeeded();
    owner("fund 5000").await.succeeded();
    desk.run("thief", &format!("advance 300 --wallet {anns}")).await.failed(4, "lacks the signature");
    desk.run("ann", &format!("advance 300 --wallet {anns}")).await.succeeded();
    owner("pay pay.csv --period 2027-01").await.succeeded();
    assert_eq!(
        desk.run("ann", &format!("payslip --wallet {anns}")).await.json()["amounts"]["net"],
        "2700.00"
    );
}
