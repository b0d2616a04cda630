//! The commands of employers, auditors and workers, each party with its own key file.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
};

use alloy_primitives::Log;
use alloy_sol_types::SolEvent;
use serde_json::{Value, json};
use tempfile::TempDir;
use veilpay_chain::Rpc;
use veilpay_client::Client;
use veilpay_localnet::{Ledger, Options};
use veilpay_node::identity_file;
use veilpay_payroll::contract::{self, Payroll};
use veilpay_protocol::{Address, B256, Handle};

use crate::support::{
    command::{Ran, command, veilpay, with_yes},
    network::TestNet,
};

/// A firm that `boss` created, which withholds 37.2% in all.
pub struct Office {
    pub net: TestNet,
    pub dir: TempDir,
    pub payroll: String,
}

impl Office {
    pub async fn open() -> Self {
        let ledger = Ledger::Bundled { nodes: 1, control: true };
        Self::on(TestNet::start(Options { ledger, ..Options::small() }).await).await
    }

    pub async fn on(net: TestNet) -> Self {
        let mut office = Self { net, dir: tempfile::tempdir().unwrap(), payroll: String::new() };
        office.net.fund(&[office.party("boss")]).await.unwrap();
        let create = format!(
            "payroll create --first-release --year 2027 --federal 22 --state 5 --social 6.2 --retirement 4 \
             --json --key boss --network {}",
            office.net.network_file().display()
        );
        office.payroll = veilpay(office.dir.path(), &create).await.json()["payroll"].as_str().unwrap().into();
        office
    }

    pub fn party(&self, name: &str) -> Address {
        identity_file::read_or_create(&self.dir.path().join(name)).unwrap().address()
    }

    pub fn write(&self, name: &str, text: String) {
        fs::write(self.dir.path().join(name), text).unwrap();
    }

    pub fn line(&self, party: &str, arguments: &str) -> String {
        let network = self.net.network_file();
        format!("{arguments} --key {party} --payroll {} --network {}", self.payroll, network.display())
    }

    pub async fn run(&self, party: &str, arguments: &str) -> Ran {
        veilpay(self.dir.path(), &self.line(party, &with_yes(&format!("{arguments} --json")))).await
    }

    /// Hires workers at $1,000 a run, and writes `all.csv`, which gives each a bonus of $1.
    pub async fn hire_many(&self, count: u16) {
        let workers =
            (1..=count).map(|number| Address::from_word(B256::left_padding_from(&number.to_be_bytes())));
        let rows: String = workers.map(|worker| format!("{worker},1000,100,1\n")).collect();
        self.write("all.csv", format!("address,salary,limit,bonus\n{rows}"));
        assert_eq!(self.run("boss", "payroll hire all.csv --batch 200").await.json()["now"], count);
    }

    /// Opens the taxes that were disclosed to `party`, limb by limb. With a byte
    /// in every limb but the last, the limbs follow from the value alone.
    async fn assert_sees_values_only(&self, party: &str) {
        let reader = identity_file::read(&self.dir.path().join(party)).unwrap();
        let client = Client::connect(self.net.network().clone()).await.unwrap();
        let topics = json!([Payroll::TaxAuthorityGranted::SIGNATURE_HASH, reader.address().into_word()]);
        let filter = json!([{ "address": self.payroll, "fromBlock": "0x0", "topics": topics }]);
        let logs: Vec<Log> = client.rpc().request("eth_getLogs", filter).await.unwrap();
        let grants = contract::events::<Payroll::TaxAuthorityGranted>(self.payroll.parse().unwrap(), &logs);
        let figures: Vec<Handle> = grants.flat_map(|grant| grant.figures).map(Handle).collect();
        for opened in client.decrypt(&reader, &figures).unfolded().await.unwrap().values {
            let (_, lower) = opened.limbs.as_ref().unwrap().split_last().unwrap();
            assert!(lower.iter().all(|limb| (0..256).contains(limb)), "{opened:?}");
        }
    }

    /// Replaces all the blocks that are not final.
    async fn reorganize(&self, fate: &str) {
        let control = Rpc::new(self.net.plan().control_url().unwrap()).unwrap();
        control.request::<Value>("ledger_reorg", json!([6, fate, 1])).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_party_sees_its_own_part_of_a_payday_and_no_more() {
    let office = Office::open().await;
    let [ann, bob, auditor, taxman] = ["ann", "bob", "auditor", "taxman"].map(|name| office.party(name));
    office.write("staff.csv", format!("address,salary,limit\n{ann},5000,800\n{bob},3000.01,\n"));
    office.write("pay.csv", format!("address,bonus\n{ann},250\n{bob},\n"));
    office.run("boss", "payroll fund 20000").await.succeeded();
    office.run("boss", "payroll hire staff.csv").await.succeeded();
    office.run("ann", "payroll pay pay.csv --run 1 --period 2027-01").await.failed(4, "the employer is");
    office.run("boss", "payroll pay pay.csv --run 1 --period 2027-01").await.succeeded();

    assert_eq!(office.run("bob", "payslip").await.json()["amounts"]["net"], "1884.00628");
    let mut totals = office.run("boss", "payroll totals").await.json();
    assert_eq!((&totals["amounts"]["gross"], &totals["treasury"]), (&json!("8250.01"), &json!("11749.99")));
    let ran = veilpay(office.dir.path(), &office.line("bob", "payslip")).await;
    assert!(ran.stderr.contains("Net pay for run 1: $1,884.00628"), "{ran:?}");
    let text = ran.succeeded();
    assert!(text.contains("$1,884.00628") && text.contains("not rounded"), "{text}");
    office.run("ann", "payroll totals").await.failed(4, "access list");

    office.run("bob", "advance 1").await.failed(4, "no credit");
    office.run("ann", "advance 1").await.failed(4, "cannot pay for gas");
    office.net.fund(&[ann]).await.unwrap();
    for command in ["payslip", "advance"] {
        let told = veilpay(office.dir.path(), &office.line("ann", command)).await.stderr;
        assert!(told.contains(&format!("the payroll of {}", office.party("boss"))), "{told}");
    }
    office.run("ann", "advance 800.01").await.failed(4, "more than the $800.00");
    assert_eq!(
        office.run("ann", "advance 300").await.json(),
        json!({ "employer": office.party("boss"), "drawn": "300.00", "when": "now", "headroom": "500.00" })
    );
    office.run("boss", "payroll pay pay.csv --run 2 --period 2027-02 --again").await.succeeded();
    let second = office.run("ann", "payslip").await.json();
    assert_eq!((&second["amounts"]["net"], &second["balance"]), (&json!("2997.00"), &json!("6594.00")));
    assert_eq!(office.run("ann", "payslip --run 1").await.json()["amounts"]["net"], "3297.00");
    assert_eq!(office.run("ann", "advance").await.json()["headroom"], "800.00");

    office.run("boss", &format!("payroll grant-auditor {auditor} --run 1")).await.succeeded();
    totals.as_object_mut().unwrap().remove("treasury_now");
    assert_eq!(office.run("auditor", "payroll totals --run 1").await.json(), totals);
    office.run("auditor", "payroll totals --run 2").await.failed(4, "grant-auditor`): the access list");
    office.run("boss", &format!("payroll revoke {auditor}")).await.succeeded();
    office.run("auditor", "payroll totals --run 1").await.failed(4, "access list");

    office.run("boss", &format!("payroll grant-tax {taxman} pay.csv")).await.succeeded();
    assert_eq!(office.run("taxman", &format!("payroll taxes {ann}")).await.json()["federal"], "2310.00");

    // Ann leaves with an advance, and comes back in a new year once that is written off.
    office.run("ann", "advance 700").await.succeeded();
    office.run("boss", &format!("payroll debt {ann}")).await.failed(4, "not a dismissed worker");
    office.run("boss", &format!("payroll dismiss {ann}")).await.succeeded();
    let debt = office.run("boss", &format!("payroll debt {ann}")).await.json();
    assert_eq!((&debt["owed"], &debt["treasury"]), (&json!("700.00"), &json!("2799.98")));
    office.write("back.csv", format!("address,salary,limit,bonus\n{ann},100,60,\n"));
    office.run("boss", "payroll year 2028").await.succeeded();
    office.run("boss", "payroll hire back.csv --rehire").await.failed(3, "left a debt");
    office.run("boss", &format!("payroll close-debt {ann}")).await.succeeded();
    office.run("boss", "payroll hire back.csv --rehire").await.succeeded();
    office.run("boss", "payroll pay back.csv --run 3 --period 2027-03").await.succeeded();
    let third = office.run("boss", "payroll totals").await.json();
    assert_eq!((&third["amounts"]["net"], &third["treasury"]), (&json!("62.80"), &json!("2699.98")));

    // Another authority asks for the year that has ended.
    office.run("boss", &format!("payroll grant-tax {auditor} pay.csv")).await.failed(4, "not paid in 2028");
    office.run("boss", &format!("payroll grant-tax {auditor} pay.csv --year 2027")).await.succeeded();
    let taxes = office.run("auditor", &format!("payroll taxes {ann} --year 2027")).await.json();
    assert_eq!((&taxes["year"], &taxes["federal"]), (&json!(2027), &json!("2310.00")));
    office.run("auditor", &format!("payroll taxes {ann}")).await.failed(4, "this worker's 2028");
    office.assert_sees_values_only("auditor").await;

    office.run("ann", "advance 50").await.succeeded();
    office.run("boss", &format!("payroll close-debt {ann}")).await.failed(4, "not a dismissed worker");
    office.run("boss", &format!("payroll dismiss {ann}")).await.succeeded();
    for _ in 0..2 {
        office.run("boss", &format!("payroll close-debt {ann}")).await.succeeded();
    }
    office.run("boss", &format!("payroll debt {ann}")).await.failed(4, "not a dismissed worker");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_with_one_bad_line_pays_nobody() {
    let office = Office::open().await;
    let [ann, bob] = ["ann", "bob"].map(|name| office.party(name));
    office.write("staff.csv", format!("address,salary\n{ann},5000\n"));
    office.run("boss", "payroll hire staff.csv").await.succeeded();

    office.write("large.csv", format!("address,bonus\n{ann},1\n{bob},50000000\n"));
    office
        .run("boss", "payroll pay large.csv --run 1 --period 2027-01 --batch 1")
        .await
        .failed(3, "line 3: the bonus $50,000,000.00");
    office.write("stranger.csv", format!("address,bonus\n{ann},1\n{bob},1\n"));
    office
        .run("boss", "payroll pay stranger.csv --run 1 --period 2027-01 --batch 1")
        .await
        .failed(3, &format!("line 3: {bob}"));
    assert_eq!(office.run("boss", "payroll show").await.json()["paid_in_latest_run"], 0);
    office.run("boss", &format!("payroll dismiss {bob}")).await.failed(4, "does not work for this firm");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_is_killed_and_reorganized_pays_everyone_once() {
    let office = Office::open().await;
    office.hire_many(60).await;
    let pay = office.line("boss", "payroll pay all.csv --run 1 --period 2027-01 --batch 1 --yes");
    let start = || {
        let mut child =
            command(office.dir.path(), &pay).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let progress = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
        (child, progress)
    };

    // Its last batches are in blocks when it dies, and then those blocks are gone.
    let (mut first, mut progress) = start();
    assert!(progress.any(|line| line.starts_with("32 of 60")));
    first.kill().unwrap();
    first.wait().unwrap();
    office.reorganize("drop").await;

    let (mut second, mut progress) = start();
    for fate in ["drop", "shuffle", "replay"] {
        progress.nth(4).unwrap();
        office.reorganize(fate).await;
    }
    let last_words = progress.last();
    assert!(second.wait().unwrap().success(), "{last_words:?}");

    let again = office.run("boss", "payroll pay all.csv --run 1 --period 2027-01").await.json();
    assert_eq!(again, json!({ "now": 0, "before": 60 }));
    let totals = office.run("boss", "payroll totals").await.json();
    assert_eq!((&totals["workers_paid"], &totals["treasury"]), (&json!(60), &json!("-60060.00")));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_gas_formulas_cover_the_largest_batch_and_the_smallest() {
    let office = Office::open().await;
    office.hire_many(201).await;
    assert_eq!(
        office.run("boss", "payroll pay all.csv --run 1 --period 2027-01 --batch 200").await.json()["now"],
        201
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_debt_that_is_larger_than_the_pay_is_repaid_in_instalments() {
    let office = Office::open().await;
    let ann = office.party("ann");
    office.net.fund(&[ann]).await.unwrap();
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    office.write("greedy.csv", format!("address,salary,limit\n{ann},420,263.77\n"));
    boss("hire greedy.csv").await.failed(3, "line 2: the limit $263.77 is more than the $263.76");
    office.write("staff.csv", format!("address,salary,limit,bonus\n{ann},4200,2000,\n"));
    boss("hire staff.csv").await.succeeded();
    office.write("staff.csv", format!("address,bonus\n{ann},\n"));
    office.run("ann", "advance 2000").await.succeeded();

    for change in [format!("salary {ann} 420"), format!("limit {ann} 3000")] {
        boss(&change).await.failed(3, "is more than the");
    }
    boss("rates --federal 60 --state 0 --social 0 --retirement 0").await.failed(3, &format!("{ann}"));
    boss(&format!("limit {ann} 200")).await.succeeded();
    assert!(boss(&format!("salary {ann} 420")).await.succeeded().contains("repays 13%"));
    boss("pay staff.csv --run 1 --period 2027-01").await.succeeded();
    assert_eq!(office.run("ann", "payslip").await.json()["amounts"]["net"], "3.76");
    boss(&format!("dismiss {ann}")).await.succeeded();
    let debt = boss(&format!("debt {ann}")).await.json();
    assert_eq!((&debt["owed"], &debt["treasury"]), (&json!("2000.00"), &json!("-2420.00")));

    // Her first pay is whole again, and the advance stays with her.
    boss(&format!("close-debt {ann}")).await.succeeded();
    office.write("back.csv", format!("address,salary\n{ann},420\n"));
    boss("hire back.csv --rehire").await.succeeded();
    boss("pay staff.csv --run 2 --period 2027-02 --again").await.succeeded();
    assert_eq!(office.run("ann", "payslip").await.json()["balance"], "2527.52");
}
