//! What a release stored opens whole, and goes on working. See testing/frozen.

mod anvil;
mod earlier_upgrades;
mod lost_references;
mod releasing;
mod second_executor;
mod second_release;
mod stores;
mod third_release;

use std::{fs, path::Path, process::Command, sync::Arc};

use alloy_primitives::I256;
use alloy_sol_types::sol;
use futures::{StreamExt, stream};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Map, Value};
use veilpay_chain::{Rpc, SendError, Sender, Tag, Tx, Watcher};
use veilpay_client::Client;
use veilpay_localnet::{NodeId, Options, Plan, Registrar, Role};
use veilpay_node::{identity_file, network_file};
use veilpay_payroll_client::{Founding, Network};
use veilpay_protocol::{Address, Contracts, Handle, Identity};

use crate::{
    support::{
        command::{BINARY, Ran, command, veilpay},
        network::{PATIENCE, checkout},
    },
    tally::Tally,
};

const READS_AT_ONCE: usize = 8;

sol! {
    interface Jar {
        function deposit(bytes input) external;
        function balanceOf(address saver) external view returns (bytes32);
    }
}

/// Of the first release's networks.
#[derive(Deserialize)]
pub struct Expected {
    firms: Firms,
    apps: Apps,
    reads: Vec<Read>,
    /// After the next pay of one firm, and the rest of the other's unfinished run.
    sequel: Vec<Read>,
}

#[derive(Deserialize)]
struct Firms {
    boss: Address,
    baker: Address,
}

#[derive(Deserialize)]
struct Apps {
    jar: App,
    revealed: App,
    open: App,
}

#[derive(Deserialize)]
struct App {
    address: Address,
    sum: i128,
}

#[derive(Deserialize)]
struct Read {
    command: String,
    exit: i32,
    figures: Map<String, Value>,
}

/// A frozen network in a new folder, where it gets new ports. It is stopped when this is dropped.
pub struct Thawed<E = Expected> {
    dir: tempfile::TempDir,
    expected: E,
}

impl<E: DeserializeOwned> Thawed<E> {
    fn of_release(release: &str, name: &str) -> Self {
        let (frozen, dir) =
            (checkout().join("testing/frozen").join(release).join(name), tempfile::tempdir().unwrap());
        let tar =
            Command::new("tar").arg("-xf").arg(frozen.with_extension("tar.xz")).current_dir(&dir).status();
        assert!(tar.unwrap().success());
        Self {
            dir,
            expected: serde_json::from_slice(&fs::read(frozen.with_extension("json")).unwrap()).unwrap(),
        }
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    fn key(&self, party: &str) -> Identity {
        identity_file::read(&self.dir().join(party).with_extension("key")).unwrap()
    }

    pub async fn up(&self, options: &str) -> Client {
        let summary = veilpay(self.dir(), &format!("up {options} --json")).await.json();
        assert_eq!(summary["started_without"], Value::Null);
        Client::connect(network_file::read(&self.dir().join(".veilpay/network.toml")).unwrap()).await.unwrap()
    }

    async fn run(&self, Read { command, exit, figures }: &Read) {
        let ran = veilpay(self.dir(), &format!("{command} --json")).await;
        assert_eq!(ran.code, *exit, "{command}: {ran:#?}");
        let shown: Value = serde_json::from_str(&ran.stdout).unwrap_or_default();
        figures.iter().for_each(|(name, figure)| assert_eq!(shown[name], *figure, "{name} of {command}"));
    }

    /// Has the registry of these contracts make a firm, and `payroll show` look at it.
    async fn show_new_firm(&self, rpc: &Rpc, contracts: Contracts) -> Result<Ran, SendError> {
        let watcher = Watcher::start(rpc.clone()).await.unwrap();
        let ed = Sender::new(&watcher, Arc::new(self.key("ed")));
        let founding = Founding {
            rates: Default::default(),
            year: 2027,
            reader: ed.address(),
            predecessor: None,
            backing: None,
            reference: String::new(),
        };
        let Contracts { executor, decryption, app_registry, releases, .. } = contracts;
        let network =
            Network { chain_id: 0, executor, second_executor: None, decryption, app_registry, releases };
        let (firm, creation) = founding.creation(&network, ed.address());
        ed.send(Tx::raw(app_registry, creation)).await?.finalized().await?;
        Ok(veilpay(self.dir(), &format!("payroll show --payroll {firm} --key ed.key --json")).await)
    }

    async fn compare(&self, reads: &[Read]) {
        assert!(!reads.is_empty());
        stream::iter(reads).for_each_concurrent(READS_AT_ONCE, |read| self.run(read)).await;
    }
}

impl Thawed {
    pub fn unpack(name: &str) -> Self {
        Self::of_release("b170554", name)
    }

    async fn savings(&self, client: &Client) -> i128 {
        let ann = self.key("ann");
        let call = Jar::balanceOfCall { saver: ann.address() };
        let balance = client.rpc().call(self.expected.apps.jar.address, &call, Tag::Latest).await.unwrap();
        client.decrypt(&ann, &[Handle(balance)]).timeout(PATIENCE).await.unwrap().values[0].value
    }

    pub async fn assert_every_figure(&self, client: &Client) {
        self.compare(&self.expected.reads).await;
        let Apps { jar, revealed, .. } = &self.expected.apps;
        assert_eq!(self.savings(client).await, jar.sum);
        let total = client.rpc().call(revealed.address, &Tally::totalCall {}, Tag::Latest).await.unwrap();
        assert_eq!(total, I256::unchecked_from(revealed.sum));
        let sealed =
            client.rpc().call(revealed.address, &Tally::sealedTotalCall {}, Tag::Latest).await.unwrap();
        let opened = client.decrypt_public(&[Handle(sealed)]).timeout(PATIENCE).await.unwrap();
        assert_eq!(opened.decrypted.values[0].value, revealed.sum);
    }

    pub async fn assert_that_life_goes_on(&self, client: &Client) {
        let Firms { boss, baker } = self.expected.firms;
        let pay = async |run: String| veilpay(self.dir(), &format!("payroll pay {run}")).await.succeeded();
        tokio::join!(
            pay(format!("boss-run-5.csv --run 5 --period 2025-03 --payroll {boss} --key boss.key")),
            pay(format!("baker-run-2.csv --run 2 --payroll {baker} --key baker.key")),
            self.use_the_apps(client),
            self.assert_only_the_new_registry_makes_new_firms(client),
        );
        self.compare(&self.expected.sequel).await;
        let run = async |party: &str, line: &str| {
            veilpay(self.dir(), &format!("{line} --key {party}.key --json")).await
        };
        run("ann", &format!("advance 99.99 --payroll {boss}")).await.failed(4, "veilpay payroll move");
        let moved =
            run("boss", &format!("payroll move --paid-until 2025-03-31 --payroll {boss}")).await.json();
        let advance =
            run("ann", &format!("advance 99.99 --payroll {}", moved["payroll"].as_str().unwrap())).await;
        assert_eq!(advance.json()["headroom"], "400.01");
        let create = "payroll create --year 2025 --federal 10 --state 0 --social 7.65 --retirement 0 --key baker.key --json";
        assert_eq!(veilpay(self.dir(), create).await.json()["payroll"], format!("{baker:#x}"));
    }

    /// A firm from the founding registry would believe the founding key nodes for ever.
    async fn assert_only_the_new_registry_makes_new_firms(&self, client: &Client) {
        let (present, rpc) = (client.network().contracts, client.rpc());
        let refused = self.show_new_firm(rpc, present.for_founding_apps().unwrap()).await;
        assert!(matches!(refused, Err(SendError::Reverted(_))), "{refused:?}");
        assert_eq!(self.show_new_firm(rpc, present).await.unwrap().json()["year"], 2027);
    }

    async fn use_the_apps(&self, client: &Client) {
        let Apps { jar, open, .. } = &self.expected.apps;
        let watcher = Watcher::start(client.rpc().clone()).await.unwrap();
        let [ann, di] = ["ann", "di"].map(|party| Sender::new(&watcher, Arc::new(self.key(party))));
        let transact = async |party: &Sender, tx| party.send(tx).await.unwrap().finalized().await.unwrap();

        let input = client.encrypt(766, 4, jar.address, ann.address()).await.unwrap().bytes;
        transact(&ann, Tx::call(jar.address, &Jar::depositCall { input })).await;
        assert_eq!(self.savings(client).await, jar.sum + 766);

        let input = client.encrypt(9, 4, open.address, di.address()).await.unwrap().bytes;
        transact(&di, Tx::call(open.address, &Tally::contributeCall { input })).await;
        transact(&di, Tx::call(open.address, &Tally::closeCall {})).await;
        let sealed = client.rpc().call(open.address, &Tally::sealedTotalCall {}, Tag::Latest).await.unwrap();
        let mut attested =
            client.decrypt_public(&[Handle(sealed)]).for_app(open.address).timeout(PATIENCE).await.unwrap();
        let (total_, signatures) = (I256::unchecked_from(open.sum + 9), attested.signatures.remove(0));
        transact(&di, Tx::call(open.address, &Tally::revealCall { total_, signatures })).await;
    }
}

impl<E> Drop for Thawed<E> {
    fn drop(&mut self) {
        _ = command(self.dir.path(), "down").output();
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the nodes' logs are in {}", self.dir.path().display());
        }
    }
}

async fn assert_opens_whole(thawed: &Thawed, options: &str, operators_without_a_store: &[usize]) {
    let last = stores::old_final_block(&thawed.dir().join(".veilpay"));
    let client = thawed.up(options).await;
    thawed.assert_every_figure(&client).await;
    assert_eq!(stores::operators_that_worked(&client).await, operators_without_a_store);
    stores::assert_all_history(&client, last).await;
    thawed.assert_that_life_goes_on(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_released_network_of_full_size_opens_whole() {
    assert_opens_whole(&Thawed::unpack("one-ledger"), "", &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_released_network_with_three_ledger_nodes_opens_whole_and_only_a_lost_store_is_filled_again() {
    let thawed = Thawed::unpack("three-ledgers");
    let folder = thawed.dir().join(".veilpay");
    fs::remove_dir_all(folder.join("operator-02/data/store")).unwrap();
    assert_opens_whole(&thawed, "", &[2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_released_network_gets_its_token_though_its_operators_start_late() {
    let thawed = Thawed::unpack("one-ledger");
    let binary = thawed.dir().join("late-operators");
    fs::write(&binary, format!("#!/bin/sh\n[ \"$1\" != operator ] || sleep 5\nexec '{BINARY}' \"$@\"\n"))
        .unwrap();
    assert!(Command::new("chmod").arg("+x").arg(&binary).status().unwrap().success());
    let registrar = Registrar::OnRequest;
    let options = Options { binary, registrar, block_ms: 100, test_dollars: true, ..Options::default() };
    let net = Plan::new(thawed.dir().join(".veilpay"), options).unwrap().start().await.unwrap();
    assert!(net.runs_own_code().await.unwrap());
    let client = Client::connect(net.network().as_ref().clone()).await.unwrap();
    veilpay_token::Token::open(&client, net.network().token.unwrap()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_that_is_restored_to_before_its_upgrade_is_upgraded_again() {
    let thawed = Thawed::unpack("three-ledgers");
    let (dir, folder) = (thawed.dir(), thawed.dir().join(".veilpay"));
    let copy = |to| {
        let copied = Command::new("cp").args(["-r", ".veilpay/ledger-00/data", to]).current_dir(dir).status();
        assert!(copied.unwrap().success());
    };
    let restore = async |from, reached: u64| {
        veilpay(dir, "down").await.succeeded();
        fs::read_dir(&folder).unwrap().for_each(|it| _ = fs::remove_dir_all(it.unwrap().path().join("data")));
        let line = format!("ledger restore --from {from} --data .veilpay/ledger-00/data --reached {reached}");
        veilpay(dir, &line).await.succeeded();
    };
    copy("before");
    let first = thawed.up("--block-ms 200 --pad-scale 0").await;
    let (lost, head) = (first.network().contracts, first.rpc().header(Tag::Head).await.unwrap().number);
    veilpay(dir, "down").await.succeeded();
    copy("after");
    fs::copy(folder.join("network.toml"), folder.join("first.toml")).unwrap();
    restore("before", head).await;
    let client = thawed.up("").await;
    // A restore revokes the grants that some other figures need.
    thawed.compare(&thawed.expected.reads[..2]).await;
    assert_eq!(thawed.savings(&client).await, thawed.expected.apps.jar.sum);

    let upgrade = async |file: &str| {
        veilpay(
            dir,
            &format!("network upgrade --network .veilpay/{file} --out new.toml --key .veilpay/funder.key"),
        )
        .await
    };
    upgrade("network.toml").await.failed(3, "of this release already");
    // The first upgrade's file leads to the one that the ledger has now.
    upgrade("first.toml").await.succeeded();
    assert_eq!(network_file::read(&dir.join("new.toml")).unwrap().contracts, client.network().contracts);

    restore("after", head + 1_000).await;
    assert_eq!(thawed.up("").await.network().contracts, lost, "it is upgraded twice");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_released_network_opens_whole_after_all_33_seats_were_replaced() {
    let thawed = Thawed::unpack("one-ledger");
    let last = stores::old_final_block(&thawed.dir().join(".veilpay"));
    let options = Options {
        binary: BINARY.into(),
        registrar: Registrar::OnRequest,
        block_ms: 300,
        ..Options::default()
    };
    let mut plan = Plan::new(thawed.dir().join(".veilpay"), options).unwrap();
    plan.is_lasting = true;
    let [operators, key_nodes] = [Role::Operator, Role::Key].map(|role| {
        let founders: Vec<NodeId> = plan.nodes_of(role).map(|node| node.id).collect();
        Vec::from_iter(founders.into_iter().map(|founder| (founder, plan.add_newcomer(role).unwrap())))
    });
    let net = plan.start().await.unwrap();
    assert!(net.absent().is_empty(), "{:?}", net.absent());
    for pairs in operators.chunks(6).chain(key_nodes.chunks(4)) {
        net.replace(pairs).await.unwrap();
    }
    net.stop().await;
    drop(net);

    let client = thawed.up("").await;
    let (sitting, founders) = (client.network(), client.network().as_deployed());
    assert!(founders.operators.iter().all(|node| sitting.operator_index(node.address).is_none()));
    assert!(founders.key_nodes.iter().all(|node| sitting.key_node_index(node.address).is_none()));
    thawed.assert_every_figure(&client).await;
    stores::operators_that_worked(&client).await;
    stores::assert_all_history(&client, last).await;
    let for_an_old_app =
        client.decrypt_public(&[Handle(Default::default())]).for_app(thawed.expected.apps.open.address);
    assert!(matches!(for_an_old_app.await, Err(veilpay_client::Error::FoundersLeft)));
}

#[tokio::test(flavor = "multi_thread")]
async fn each_released_replica_has_the_whole_chain_by_itself() {
    let check = async |seat| {
        let thawed = Thawed::unpack("three-ledgers");
        stores::assert_replica_has_the_chain(seat, &thawed.dir().join(".veilpay")).await;
    };
    tokio::join!(check(0), check(1), check(2));
}
