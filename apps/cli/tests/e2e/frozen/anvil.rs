//! `veilpay network upgrade`, on a chain that is not ours.

use std::{fs, sync::Arc};

use serde_json::{Value, json};
use veilpay_chain::{Rpc, Sender, Tag, Tx, Watcher};
use veilpay_cipher::{InputContext, InputKey, PublicKeys};
use veilpay_localnet::{Ports, ProcessGroup, upgrade::uncarried};
use veilpay_node::{CancellationToken, Server, network_file};
use veilpay_protocol::{Address, B256, abi::FoundingKeyGeneration::publicKeysCall};

use super::{Jar, Thawed, assert_opens_whole};
use crate::support::{
    command::veilpay,
    network::{eventually, tool},
};

const FILE: &str = ".veilpay/network.toml";
const UPGRADE: &str = "network upgrade --network .veilpay/network.toml --out new.toml --key ed.key --json";

struct Anvil {
    rpc: Rpc,
    /// The options with which `veilpay up` uses it.
    options: String,
    /// Bound to the URL that the file now gives every operator.
    operator: Server,
    _running: Box<dyn Send>,
}

async fn start_anvil(thawed: &Thawed) -> Anvil {
    let (group, mut ports) = (ProcessGroup::new().unwrap(), Ports::new(thawed.dir()));
    let (address, mut anvil) = (ports.take().unwrap(), tool("anvil"));
    anvil.args(["--block-time", "0.25", "--slots-in-an-epoch", "3", "--gas-limit", "2000000000", "--quiet"]);
    anvil.args(["--port", &address.port().to_string(), "--load-state"]).arg(thawed.dir().join("anvil.json"));
    let process = group.spawn(&mut anvil, &thawed.dir().join("anvil.log")).unwrap();
    let url = format!("http://{address}");
    eventually("anvil has the state of a final block", async || {
        Rpc::new(&url).unwrap().balance(Address::ZERO, Tag::Finalized).await.ok()
    })
    .await;

    let file = thawed.dir().join(FILE);
    let mut old: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
    let operator = Server::bind(ports.take().unwrap()).await.unwrap();
    for listed in old["operators"].as_array_mut().unwrap() {
        listed["url"] = format!("http://{}", operator.address()).into();
    }
    old["ledger"] = url.clone().into();
    fs::write(&file, old.to_string()).unwrap();
    let options = format!("--ledger {url} --funder .veilpay/funder.key");
    Anvil { rpc: Rpc::new(&url).unwrap(), options, operator, _running: Box::new((process, group, ports)) }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_released_network_on_anvil_is_upgraded_by_a_stranger_and_opens_whole() {
    let thawed = Thawed::unpack("anvil");
    let anvil = start_anvil(&thawed).await;
    veilpay(thawed.dir(), "status").await.failed(3, "veilpay network upgrade");
    let stop = CancellationToken::new();
    let refused = async {
        veilpay(thawed.dir(), UPGRADE).await.failed(4, "still run");
        stop.cancel();
    };
    tokio::join!(anvil.operator.run(axum::Router::new().fallback(async || "alive"), stop.clone()), refused);
    let first = veilpay(thawed.dir(), UPGRADE).await.json();
    assert_eq!(veilpay(thawed.dir(), UPGRADE).await.json(), first);
    let again = async |options| {
        veilpay(thawed.dir(), &format!("network upgrade --network {FILE} --key ed.key {options}")).await
    };
    again("--out new.toml --change-delay 77").await.failed(3, "with a delay of");
    again("--out second.toml").await.succeeded();
    fs::rename(thawed.dir().join("new.toml"), thawed.dir().join(FILE)).unwrap();
    assert_opens_whole(&thawed, &anvil.options, &[]).await;

    let deposit = format!("payroll fund 500 --payroll {} --key boss.key", thawed.expected.firms.boss);
    for command in ["status", &deposit] {
        let ran = veilpay(thawed.dir(), &format!("{command} --network second.toml")).await;
        ran.failed(6, "too few key nodes have started with this network file");
    }
}

/// Deposits 1,000 in the jar, in format 2, with each seed that can be guessed.
async fn plant_inputs(thawed: &Thawed, rpc: &Rpc) {
    let network = network_file::read_of_any_release(&thawed.dir().join(FILE)).unwrap();
    let founding = network.contracts.founding.unwrap();
    let keys = rpc.call(founding.key_generation, &publicKeysCall, Tag::Finalized).await.unwrap();
    let ann = Sender::new(&Watcher::start(rpc.clone()).await.unwrap(), Arc::new(thawed.key("ann")));
    let jar = thawed.expected.apps.jar.address;
    let [executor, app, sender] = [network.contracts.executor, jar, ann.address()].map(Address::into_array);
    let context = InputContext { chain_id: network.chain_id, executor, app, sender };
    for seed in [B256::ZERO, rpc.header(Tag::Latest).await.unwrap().hash] {
        let key = InputKey::new(&PublicKeys::from_bytes(&keys).unwrap()).with_seed(seed.0);
        let input = key.encrypt(1_000, 4, &context, &mut rand::thread_rng()).unwrap().into();
        ann.send(Tx::call(jar, &Jar::depositCall { input })).await.unwrap().finalized().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_outlasts_kills_and_reorganizations_and_makes_no_planted_input_valid() {
    let thawed = Thawed::unpack("anvil");
    let Anvil { rpc, options, operator, _running } = start_anvil(&thawed).await;
    drop(operator);
    plant_inputs(&thawed, &rpc).await;

    let (payer, out) = (thawed.key("ed").address(), thawed.dir().join("new.toml"));
    let nonce = async || rpc.nonce(payer, Tag::Latest).await.unwrap();
    // Once the factory, some contracts, the new file, and the carried checkpoints are there.
    for (transactions, needs_file) in [(1, false), (3, false), (0, true), (1, true)] {
        let before = nonce().await;
        let has_come_so_far =
            async || (nonce().await >= before + transactions && (out.exists() || !needs_file)).then_some(());
        tokio::select! {
            ran = veilpay(thawed.dir(), UPGRADE) => drop(ran.succeeded()),
            () = eventually("the upgrade gets on", has_come_so_far) => {}
        }
        rpc.request_optional::<Value>("anvil_reorg", json!([3, []])).await.unwrap();
    }
    veilpay(thawed.dir(), UPGRADE).await.succeeded();
    assert!(uncarried(&rpc, &network_file::read(&out).unwrap()).await.unwrap().is_empty());
    fs::rename(out, thawed.dir().join(FILE)).unwrap();
    thawed.assert_every_figure(&thawed.up(&options).await).await;

    veilpay(thawed.dir(), "down").await.succeeded();
    for operator in 0..4 {
        fs::remove_dir_all(thawed.dir().join(format!(".veilpay/operator-0{operator}/data"))).unwrap();
    }
    thawed.assert_every_figure(&thawed.up(&options).await).await;
}
