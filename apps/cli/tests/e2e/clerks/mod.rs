//! A firm on the command line, as docs/command-line.md describes it. No command here gets a yes unless it says so.

mod advances;
mod attacks;
mod bureau;
mod debtors;
mod figures;
mod forecasts;
mod gasless;
mod guards;
mod history;
mod holds;
mod keys;
mod lookalikes;
mod lost_signers;
mod mishaps;
mod money;
mod months;
mod moved;
mod moving;
mod outsiders;
mod payees;
mod proposals;
mod pruned;
mod quotas;
mod recovered;
mod relayed;
mod release;
mod restoring;
mod reviews;
mod rosters;
mod second_thoughts;
mod side_by_side;
mod slips;
mod tampering;
mod typos;
mod wallets;

use std::{fs, path::Path};

use serde_json::Value;
use veilpay_localnet::{Ledger, Options, Registrar};
use veilpay_node::identity_file;
use veilpay_protocol::Address;

use crate::support::{
    command::{Ran, veilpay},
    network::{TestNet, quick},
};

const CREATE: &str =
    "payroll create --year 2027 --federal 20 --state 5 --social 10 --retirement 5 --name Acme";

/// A firm that `boss` created, which withholds 40%.
pub struct Desk {
    net: TestNet,
    dir: tempfile::TempDir,
    payroll: String,
}

impl Desk {
    async fn open() -> Self {
        Self::with(Options::small().registrar).await
    }

    async fn quick() -> Self {
        Self::on(quick()).await
    }

    async fn with(registrar: Registrar) -> Self {
        Self::on(Options { registrar, ..Options::small() }).await
    }

    async fn on(options: Options) -> Self {
        let net = TestNet::start(Options { ledger: Ledger::Bundled { nodes: 1, control: true }, ..options });
        let mut desk = Self { net: net.await, dir: tempfile::tempdir().unwrap(), payroll: String::new() };
        desk.net.fund(&[desk.party("boss")]).await.unwrap();
        desk.payroll = desk.create("").await;
        desk
    }

    pub async fn staffed() -> (Self, [Address; 2]) {
        Self::staff(Self::open().await).await
    }

    pub async fn quick_and_staffed() -> (Self, [Address; 2]) {
        Self::staff(Self::quick().await).await
    }

    /// With $100,000 in the treasury, Ann at $5,000 with a limit of $1,000, and Bob at $3,000.
    async fn staff(desk: Self) -> (Self, [Address; 2]) {
        let [ann, bob] = ["ann", "bob"].map(|name| desk.party(name));
        desk.write(
            "staff.csv",
            format!("name,address,salary,limit\nAnn Müller,{ann},5000,1000\n=Bob,{bob},3000,\n"),
        );
        desk.write("pay.csv", format!("address,bonus\n{ann},100\n{bob},\n"));
        desk.boss("fund 100000").await.succeeded();
        assert_eq!(desk.boss("hire staff.csv").await.json()["now"], 2);
        (desk, [ann, bob])
    }

    async fn create(&self, options: &str) -> String {
        let line =
            format!("{CREATE} {options} --json --key boss --network {}", self.net.network_file().display());
        veilpay(self.dir(), &line).await.json()["payroll"].as_str().unwrap().into()
    }

    fn dir(&self) -> &Path {
        self.dir.path()
    }

    fn party(&self, name: &str) -> Address {
        identity_file::read_or_create(&self.dir().join(name)).unwrap().address()
    }

    fn write(&self, name: &str, text: String) {
        fs::write(self.dir().join(name), text).unwrap();
    }

    fn line(&self, party: &str, arguments: &str) -> String {
        let network = self.net.network_file();
        format!("{arguments} --key {party} --payroll {} --network {}", self.payroll, network.display())
    }

    async fn text(&self, party: &str, arguments: &str) -> String {
        veilpay(self.dir(), &self.line(party, arguments)).await.succeeded()
    }

    async fn run(&self, party: &str, arguments: &str) -> Ran {
        veilpay(self.dir(), &self.line(party, &format!("{arguments} --json"))).await
    }

    async fn boss(&self, arguments: &str) -> Ran {
        self.run("boss", &format!("payroll {arguments}")).await
    }

    async fn treasury(&self) -> Value {
        self.boss("treasury").await.json()["treasury"].clone()
    }
}

/// Each figure is named by its path, such as `/amounts/net`.
#[track_caller]
fn assert_shows(shown: &Value, figures: &[(&str, &str)]) {
    for (path, figure) in figures {
        let found = shown.pointer(path).map(|it| it.as_str().map_or(it.to_string(), String::from));
        assert_eq!(found.as_deref(), Some(*figure), "{path} of {shown:#}");
    }
}
