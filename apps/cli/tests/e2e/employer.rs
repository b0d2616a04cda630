//! A firm on the command line, with each party's own key file, whose clerk says yes to every review.

use std::fs;

use alloy_primitives::keccak256;
use tempfile::TempDir;
use veilpay_chain::Tag;
use veilpay_localnet::{Ledger, NodeId, Options};
use veilpay_node::identity_file;
use veilpay_protocol::Address;

use crate::{
    proxy::Handling,
    repeats::{route, run_on},
    support::{
        command::{Ran, veilpay, with_yes},
        network::{TestNet, eventually},
    },
};

pub const CREATE: &str = "payroll create --year 2027 --federal 22 --state 5 --social 6.2 --retirement 4";

/// A firm that `boss` created, which withholds 37.2% in all.
pub struct Office {
    pub net: TestNet,
    pub dir: TempDir,
    pub payroll: String,
}

impl Office {
    pub async fn open() -> Self {
        Self::on(Self::network().await).await
    }

    pub async fn network() -> TestNet {
        TestNet::start(Options { ledger: Ledger::Bundled { nodes: 1, control: true }, ..Options::small() })
            .await
    }

    pub async fn on(net: TestNet) -> Self {
        let mut office = Self::without_a_firm(net).await;
        let create = format!("{CREATE} --json --key boss --network {}", office.net.network_file().display());
        office.payroll = veilpay(office.dir.path(), &create).await.json()["payroll"].as_str().unwrap().into();
        office
    }

    pub async fn without_a_firm(net: TestNet) -> Self {
        let office = Self { net, dir: tempfile::tempdir().unwrap(), payroll: Address::ZERO.to_string() };
        office.net.fund(&[office.party("boss")]).await.unwrap();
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

    /// In `hire.csv` each worker earns $1,000 and may draw $100. `all.csv` gives each a bonus of $1.
    pub fn list_staff(&self, count: u8) {
        for (name, columns, cells) in [("hire.csv", "salary,limit", "1000,100"), ("all.csv", "bonus", "1")] {
            let rows: String = (1..=count).map(|it| format!("{},{cells}\n", Self::worker(it))).collect();
            self.write(name, format!("address,{columns}\n{rows}"));
        }
    }

    pub fn worker(number: u8) -> Address {
        Address::from_word(keccak256([number]))
    }

    /// Hires those, and deposits $100,000.
    pub async fn hire_many(&self, count: u8) {
        self.list_staff(count);
        assert_eq!(self.run("boss", "payroll hire hire.csv").await.json()["now"], count);
        self.run("boss", "payroll fund 100000").await.succeeded();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_employer_is_not_denied_its_own_treasury_while_no_operator_answers() {
    let office = Office::open().await;
    office.hire_many(1).await;
    office.run("boss", "payroll pay all.csv --run 1 --period 2027-01").await.succeeded();
    let head = async || office.net.rpc().header(Tag::Latest).await.unwrap().number;
    let paid_at = head().await;
    let is_old = async || (head().await > paid_at + 16).then_some(());
    eventually("the pay is 16 blocks old", is_old).await;
    route(&office, "no-logs.toml", |method, _| match method {
        "eth_getLogs" => Handling::ForwardThenFail(-32005, "too many logs"),
        _ => Handling::Forward,
    })
    .await;
    let ran = run_on(&office, "no-logs.toml", "boss", "payroll treasury").await;
    assert_eq!(ran.json()["treasury"], "98999.00");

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
async fn a_file_with_one_bad_line_pays_nobody() {
    let office = Office::open().await;
    let [ann, bob] = ["ann", "bob"].map(|name| office.party(name));
    office.write("staff.csv", format!("address,salary\n{ann},5000\n"));
    office.run("boss", "payroll hire staff.csv").await.succeeded();

    office.run("boss", "payroll fund 100000").await.succeeded();
    office.write("large.csv", format!("address,bonus\n{ann},1\n{bob},50000000\n"));
    office
        .run("boss", "payroll pay large.csv --run 1 --period 2027-01")
        .await
        .failed(3, "line 3: the bonus $50,000,000.00");
    office.write("stranger.csv", format!("address,bonus\n{ann},1\n{bob},1\n"));
    office
        .run("boss", "payroll pay stranger.csv --run 1 --period 2027-01")
        .await
        .failed(3, &format!("line 3: {bob}"));
    assert_eq!(office.run("boss", "payroll show").await.json()["latest_run"], 0);
    assert_eq!(office.run("boss", &format!("payroll dismiss {bob}")).await.code, 4);
}
