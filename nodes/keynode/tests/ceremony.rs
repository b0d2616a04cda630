//! Key generation and recovery, with real key nodes, contracts and ledger in this process.

#[allow(dead_code)]
#[path = "../../../crates/chain/tests/ledgers/proxy.rs"]
mod proxy;

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use alloy_primitives::{Bytes, hex};
use alloy_sol_types::{SolCall, SolValue};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio::task::{JoinHandle, block_in_place};
use veilpay_chain::{Rpc, Sender, Tag, Tx, Watcher};
use veilpay_ledger::{Args, Fate, Ledger};
use veilpay_localnet::changes::{KEY_NODE, approve};
use veilpay_localnet::deployment::{CommitteeFile, deploy, first_dealing_key};
use veilpay_node::{BadConfig, Context, NodeConfig, identity_file, network_file};
use veilpay_protocol::abi::Committees::{
    Ceremony, Change, cardOfCall, ceremonyOfCall, dealCall, dealingOfCall, endorsementOfCall, publicKeysCall,
};
use veilpay_protocol::{B256, BlockId, Digest, GatewayInfo, Identity, KeyNodeInfo, Network, OperatorInfo};

const KEY_NODES: usize = 4;
const BLOCK: Duration = Duration::from_millis(100);
const NOWHERE: &str = "http://127.0.0.1:1";

struct Site {
    dir: TempDir,
    ledger: Ledger,
    watcher: Watcher,
    network: Network,
}

struct Running {
    ctx: Context,
    task: JoinHandle<anyhow::Result<()>>,
}

fn identity(index: usize) -> Identity {
    Identity::from_secret(&[index as u8 + 1; 32]).unwrap()
}

async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(180), poll).await.expect(what);
}

impl Site {
    async fn new() -> Self {
        let (dir, outsider) = (tempfile::tempdir().unwrap(), identity(KEY_NODES));
        let fund = (0..=KEY_NODES).map(|index| identity(index).address()).collect();
        let ledger =
            Args { block_ms: BLOCK.as_millis() as u64, fund, ..Args::local(dir.path().join("ledger")) };
        let ledger = veilpay_ledger::start(ledger).await.unwrap();
        ledger.ready().await.unwrap();
        let watcher = Watcher::start(Rpc::new(ledger.url()).unwrap()).await.unwrap();

        let key_node = |node: Identity| KeyNodeInfo {
            address: node.address(),
            sealing_key: first_dealing_key(&node),
            url: NOWHERE.into(),
        };
        let committee = CommitteeFile {
            change_delay_s: 0,
            registrar: None,
            registrar_url: None,
            operator_quorum: 1,
            key_threshold: 3,
            operators: vec![OperatorInfo { address: outsider.address(), url: NOWHERE.into() }],
            key_nodes: (0..KEY_NODES).map(identity).map(key_node).collect(),
            gateways: vec![GatewayInfo { address: outsider.address(), url: NOWHERE.into() }],
        };
        let deployment = deploy(&Sender::new(&watcher, Arc::new(outsider)), &committee).await.unwrap();
        let site = Self { network: committee.on(&ledger.url(), deployment), dir, ledger, watcher };

        let network = site.dir.path().join("network.toml");
        network_file::write(&network, &site.network).unwrap();
        for index in 0..KEY_NODES {
            fs::create_dir_all(site.folder(index).join("data")).unwrap();
            identity_file::write(&site.folder(index).join("identity.key"), &identity(index)).unwrap();
        }
        site
    }

    fn folder(&self, index: usize) -> PathBuf {
        self.dir.path().join(format!("key-{index}"))
    }

    fn start(&self, index: usize) -> Running {
        self.start_with(index, |config| config)
    }

    fn start_with(&self, index: usize, adjust: impl FnOnce(NodeConfig) -> NodeConfig) -> Running {
        let config = NodeConfig::new(self.dir.path().join("network.toml"), ([127, 0, 0, 1], 0).into());
        let config = adjust(NodeConfig { ledger: Some(self.network.ledger.clone()), ..config });
        config.write(&self.folder(index).join("node.toml")).unwrap();
        let ctx = Context::load(&self.folder(index).join("node.toml"), "keynode").unwrap();
        Running { task: tokio::spawn(veilpay_keynode::run(ctx.clone())), ctx }
    }

    fn start_all(&self) -> Vec<Running> {
        (0..KEY_NODES).map(|index| self.start(index)).collect()
    }

    async fn wipe(&self, index: usize, node: Running) {
        node.ctx.shutdown.cancel();
        node.task.await.unwrap().unwrap();
        // Renamed, since a last write may still be on its way.
        fs::rename(self.folder(index).join("data"), self.folder(index).join("lost")).unwrap();
    }

    async fn deal_garbage(&self) {
        let garbage = Tx::call(
            self.network.contracts.committees,
            &dealCall { serial: 0, dealing: vec![7; 32 * 3 + 1_904 * KEY_NODES].into() },
        );
        let cheat = Sender::new(&self.watcher, Arc::new(identity(3)));
        cheat.send(garbage).await.unwrap().finalized().await.unwrap();
    }

    async fn ceremony(&self) -> Ceremony {
        let call = ceremonyOfCall { serial: 0 };
        self.watcher.rpc().call(self.network.contracts.committees, &call, Tag::Latest).await.unwrap()
    }

    async fn dealings(&self) -> usize {
        self.ceremony().await.dealers.len()
    }

    /// The public keys, which are empty unless active and final.
    async fn outcome(&self) -> Bytes {
        self.watcher
            .rpc()
            .call(self.network.contracts.committees, &publicKeysCall, Tag::Finalized)
            .await
            .unwrap()
    }
}

async fn all_ready(nodes: &[Running]) {
    eventually("every key node is ready", async || nodes.iter().all(|node| node.ctx.is_ready())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_key_node_can_lose_its_disk_at_once_and_the_key_stays() {
    let site = Site::new().await;
    let nodes = site.start_all();
    all_ready(&nodes).await;
    let before = site.outcome().await;
    assert_eq!(before.len(), 32 * (1 + KEY_NODES));

    for (index, node) in nodes.into_iter().enumerate() {
        site.wipe(index, node).await;
    }
    all_ready(&site.start_all()).await;
    assert_eq!(site.outcome().await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_key_outlives_a_ledger_that_has_pruned_the_blocks_of_its_dealings() {
    let mut site = Site::new().await;
    let nodes = site.start_all();
    all_ready(&nodes).await;
    for (index, node) in nodes.into_iter().enumerate() {
        site.wipe(index, node).await;
    }

    let (rpc, mut pruned) = (site.watcher.rpc().clone(), Vec::new());
    for number in site.network.deployed_at..rpc.header(Tag::Finalized).await.unwrap().number {
        let block = rpc.final_header(number).await.unwrap();
        pruned.extend((!block.transactions.is_empty()).then(|| block.hash.to_string()));
    }
    let pruning = proxy::start(rpc, move |_, params| match pruned.iter().any(|hash| params[0] == *hash) {
        true => proxy::Handling::Answer(Value::Null),
        false => proxy::Handling::Forward,
    });
    site.network.ledger = pruning.await.url().to_string();
    network_file::write(&site.dir.path().join("network.toml"), &site.network).unwrap();
    all_ready(&site.start_all()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_node_gets_to_the_dealings_although_each_call_takes_five_blocks() {
    let mut site = Site::new().await;
    let mut nodes = site.start_all();
    all_ready(&nodes).await;
    site.wipe(0, nodes.remove(0)).await;

    let dealing_of = hex::encode_prefixed(dealingOfCall::SELECTOR);
    let (calls, mut heard) = tokio::sync::mpsc::unbounded_channel();
    let slow = proxy::start(site.watcher.rpc().clone(), move |method, params| {
        if method == "eth_call" {
            let _ = calls.send(params[0]["data"].as_str().unwrap().starts_with(&dealing_of));
            tokio::task::block_in_place(|| std::thread::sleep(5 * BLOCK));
        }
        proxy::Handling::Forward
    });
    site.network.ledger = slow.await.url().to_string();
    network_file::write(&site.dir.path().join("network.toml"), &site.network).unwrap();
    let _node = site.start(0);

    for _ in 0..16 {
        if heard.recv().await.unwrap() {
            return;
        }
    }
    panic!("it keeps starting over");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_node_gets_ready_although_the_head_moves_on_before_each_block_arrives() {
    let mut site = Site::new().await;
    let nodes: Vec<Running> = (1..KEY_NODES).map(|index| site.start(index)).collect();
    all_ready(&nodes).await;

    // However this test is held up, the node gets no block until it has been told of a head that is three further.
    let (reads, mut read) = tokio::sync::mpsc::unbounded_channel();
    let (rpc, named) = (site.watcher.rpc().clone(), Mutex::new(Vec::new()));
    let slow = proxy::start(rpc.clone(), move |method, params| {
        let height = |tag| block_in_place(|| Handle::current().block_on(rpc.header(tag))).unwrap().number;
        if method == "eth_getBlockByNumber" && params[0] == "latest" {
            let head = height(Tag::Latest);
            named.lock().unwrap().push(head);
        } else if method == "eth_getBlockByHash" && reads.send(()).is_ok() {
            let asked = height(Tag::Hash(serde_json::from_value(params[0].clone()).unwrap()));
            // The last answers may still be on their way.
            let has_heard =
                || named.lock().unwrap().iter().nth_back(2).is_some_and(|head| *head >= asked + 3);
            while !has_heard() && !reads.is_closed() {
                block_in_place(|| std::thread::sleep(BLOCK / 4));
            }
        }
        proxy::Handling::Forward
    });
    site.network.ledger = slow.await.url().to_string();
    let node = site.start(0);
    read.recv().await.unwrap();
    assert!(!node.ctx.is_serving(), "it serves before it has a block");
    all_ready(&[node]).await;
    drop(read);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backend_that_is_still_before_the_dealings_raises_no_alarm_over_the_active_key() {
    let mut site = Site::new().await;
    site.deal_garbage().await;
    let rpc = site.watcher.rpc().clone();
    let old: Value = rpc.request("eth_getBlockByNumber", json!(["finalized", false])).await.unwrap();
    let mut nodes = site.start_all();
    all_ready(&nodes).await;
    site.wipe(0, nodes.remove(0)).await;

    // The stale backend takes over once the node has read the key, and until it has read a dealing.
    let [keys, dealing] = [ceremonyOfCall::SELECTOR, dealingOfCall::SELECTOR].map(hex::encode_prefixed);
    let is_stale = AtomicBool::new(false);
    let balancer = proxy::start(rpc, move |_, params| {
        let calls =
            |selector: &str| params[0]["data"].as_str().is_some_and(|data| data.starts_with(selector));
        if calls(&keys) {
            is_stale.store(true, SeqCst);
        } else if calls(&dealing) {
            is_stale.store(false, SeqCst);
            if params[1] == "finalized" || params[1]["blockHash"] == old["hash"] {
                return proxy::Handling::Answer(json!(Bytes::from(Bytes::new().abi_encode())));
            }
        } else if params[0] == "finalized" && is_stale.load(SeqCst) {
            return proxy::Handling::Answer(old.clone());
        }
        proxy::Handling::Forward
    });
    site.network.ledger = balancer.await.url().to_string();
    network_file::write(&site.dir.path().join("network.toml"), &site.network).unwrap();
    let node = site.start(0);
    eventually("it is ready or halts", async || node.ctx.is_ready() || node.task.is_finished()).await;
    assert!(!node.task.is_finished(), "{:?}", node.ctx.alarm());
}

/// The ledger stands still for the node, so it cannot hide a start that is a moment early by catching up.
#[tokio::test(flavor = "multi_thread")]
async fn a_key_node_that_is_two_blocks_from_the_head_does_not_serve_yet() {
    let mut site = Site::new().await;
    let mut nodes = site.start_all();
    all_ready(&nodes).await;
    site.wipe(0, nodes.remove(0)).await;

    let rpc = site.watcher.rpc().clone();
    let finalized = rpc.header(Tag::Finalized).await.unwrap().number;
    let after = move |blocks: u64| json!([format!("{:#x}", finalized + blocks), false]);
    let withheld: Value = rpc.request("eth_getBlockByNumber", after(3)).await.unwrap();
    let (polls, mut polled) = tokio::sync::mpsc::unbounded_channel();
    let is_stuck = AtomicBool::new(false);
    let still = proxy::start(rpc, move |_, params| match params[0].as_str() {
        _ if polls.is_closed() => proxy::Handling::Forward,
        Some("latest") => proxy::Handling::ForwardAs(after(4)),
        // Finality moves once, so that the node takes in the blocks before the one that is withheld.
        Some("finalized") if is_stuck.load(SeqCst) => {
            let _ = polls.send(());
            proxy::Handling::ForwardAs(after(2))
        }
        Some("finalized") => proxy::Handling::ForwardAs(after(0)),
        _ if params[0] == withheld["hash"] => {
            is_stuck.store(true, SeqCst);
            proxy::Handling::Answer(Value::Null)
        }
        _ => proxy::Handling::Forward,
    });
    site.network.ledger = still.await.url().to_string();
    network_file::write(&site.dir.path().join("network.toml"), &site.network).unwrap();
    let node = site.start(0);

    for _ in 0..10 {
        polled.recv().await.unwrap();
        assert!(!node.ctx.is_serving(), "it serves too soon");
    }
    drop(polled);
    all_ready(&[node]).await;
}

/// So a dealer that is killed for good at any moment leaves no ceremony whose proof cannot be finished.
#[tokio::test(flavor = "multi_thread")]
async fn whoever_has_dealt_has_signed_its_part_of_the_proof() {
    let mut site = Site::new().await;
    let failures = std::sync::atomic::AtomicUsize::new(0);
    let failing = proxy::start(site.watcher.rpc().clone(), move |_, params| {
        let is_signing = params.to_string().contains(&hex::encode_prefixed(endorsementOfCall::SELECTOR));
        match is_signing && failures.fetch_add(1, SeqCst) < 3 * KEY_NODES {
            true => proxy::Handling::Fail(-32603, "internal error"),
            false => proxy::Handling::Forward,
        }
    });
    site.network.ledger = failing.await.url().to_string();
    let nodes = site.start_all();
    all_ready(&nodes).await;
    let members = Vec::from_iter((0..KEY_NODES).map(|index| identity(index).address()));
    let refresh = Change { role: KEY_NODE, members: members.clone(), threshold: 3, ..Change::default() };
    for index in 0..3 {
        approve(&Sender::new(&site.watcher, Arc::new(identity(index))), &site.network, &refresh)
            .await
            .unwrap();
    }
    let (rpc, contract) = (site.watcher.rpc(), site.network.contracts.committees);
    let enough_have_dealt = async || {
        let dealers = rpc.call(contract, &ceremonyOfCall { serial: 1 }, Tag::Head).await.unwrap().dealers;
        for &seat in &dealers {
            let call =
                endorsementOfCall { serial: 1, keyNode: members[usize::from(seat)], isOfOutcome: false };
            assert!(!rpc.call(contract, &call, Tag::Head).await.unwrap().is_empty(), "{seat} has not signed");
        }
        dealers.len() >= 3
    };
    eventually("a threshold has dealt", enough_have_dealt).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_dealing_is_passed_over() {
    let site = Site::new().await;
    site.deal_garbage().await;
    all_ready(&site.start_all()).await;
    assert_eq!(site.ceremony().await.dealers[0], 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_key_is_made_without_an_absent_key_node_which_later_finds_its_share() {
    let site = Site::new().await;
    let nodes: Vec<Running> = (1..KEY_NODES).map(|index| site.start(index)).collect();
    all_ready(&nodes).await;
    all_ready(&[site.start(0)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_committee_that_is_changed_before_there_is_a_key_makes_it_without_those_who_left() {
    let site = Site::new().await;
    let members = vec![identity(3).address(), identity(2).address()];
    let change = Change { role: KEY_NODE, members, threshold: 2, ..Change::default() };
    for index in 0..3 {
        approve(&Sender::new(&site.watcher, Arc::new(identity(index))), &site.network, &change)
            .await
            .unwrap();
    }
    let _nodes = [site.start(2), site.start(3)];
    eventually("the two make a key", async || site.outcome().await.len() == 32 * 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ceremony_survives_dropped_dealings_and_a_dealer_that_loses_its_disk() {
    let site = Site::new().await;
    let mut nodes: Vec<Running> = (0..KEY_NODES - 2).map(|index| site.start(index)).collect();
    eventually("a dealing is in a block", async || site.dealings().await > 0).await;
    site.ledger.reorg(6, Fate::Drop, 1).await.unwrap();
    eventually("two dealings are in blocks", async || site.dealings().await == 2).await;
    assert!(nodes.iter().all(|node| !node.ctx.is_ready()));

    site.wipe(0, nodes.remove(0)).await;
    nodes.extend([site.start(0), site.start(KEY_NODES - 1)]);
    all_ready(&nodes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_halts_if_the_ledger_no_longer_has_the_block_that_it_saw_finalized() {
    let site = Site::new().await;
    let seen = BlockId { number: 1, hash: B256::repeat_byte(1) };
    let file = (seen, Digest::of(&serde_json::to_vec(&seen).unwrap()));
    fs::write(site.folder(0).join("data/finalized.json"), serde_json::to_vec(&file).unwrap()).unwrap();

    let nodes = site.start_all();
    eventually("the node stops", async || nodes[0].task.is_finished()).await;
    assert!(nodes[0].ctx.alarm().unwrap().0.contains("rewrote finalized block 1"));
    all_ready(&nodes[1..]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_in_the_block_that_a_node_saw_finalized_raises_no_alarm() {
    let site = Site::new().await;
    let mut nodes = site.start_all();
    let (data, mark) = (site.folder(0).join("data"), site.folder(0).join("lost/finalized.json"));
    eventually("the node notes a final block", async || data.join("finalized.json").exists()).await;
    site.wipe(0, nodes.remove(0)).await;

    let mut bytes = fs::read(mark).unwrap();
    let hash = bytes.windows(2).position(|pair| pair == b"0x").unwrap() + 2;
    *bytes[hash..].iter_mut().find(|byte| byte.is_ascii_digit()).unwrap() ^= 1;
    fs::create_dir(&data).unwrap();
    fs::write(data.join("finalized.json"), bytes).unwrap();

    let node = site.start(0);
    eventually("the node is ready or stops", async || node.ctx.is_ready() || node.task.is_finished()).await;
    assert!(node.ctx.alarm().is_none(), "it blames the ledger for its own disk");
    assert!(node.ctx.is_ready());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_newcomer_without_a_backup_registers_no_key_until_its_owner_declines_one() {
    let (site, index) = (Site::new().await, KEY_NODES);
    fs::create_dir_all(site.folder(index)).unwrap();
    identity_file::write(&site.folder(index).join("identity.key"), &identity(index)).unwrap();
    let refusal = site.start(index).task.await.unwrap().unwrap_err();
    assert!(refusal.is::<BadConfig>() && format!("{refusal:#}").contains("set `backup`"), "{refusal:#}");

    let _node = site.start_with(index, |config| NodeConfig { decline_backup: true, ..config });
    let (committees, account) = (site.network.contracts.committees, identity(index).address());
    eventually("it registers the key of its identity", async || {
        let card = site.watcher.rpc().call(committees, &cardOfCall { account }, Tag::Latest).await;
        card.unwrap().dealingKey == first_dealing_key(&identity(index))
    })
    .await;
}
