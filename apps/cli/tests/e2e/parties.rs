//! Independent parties deploy a network over TLS, by the steps of docs/deploying.md.

use std::{
    fmt::Write,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use alloy_primitives::U256;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use serde_json::{Value, json};
use tokio::sync::Notify;
use veilpay_chain::{Rpc, Sender, Tag, Tx};
use veilpay_localnet::{
    Ledger, NodeId, Options, Plan, Ports, Process, ProcessGroup, Registrar, deployment::CommitteeFile,
};
use veilpay_node::{http, identity_file, network_file};
use veilpay_protocol::{Address, B256, Network};

use crate::{
    proxy::{self, Handling},
    support::{
        command::{command, veilpay},
        network::{PATIENCE, TestNet, eventually},
    },
};

/// Each role's subcommand, its list in the committee file, and how many parties run it.
const ROLES: [(&str, &str, usize); 3] =
    [("operator", "operators", 4), ("keynode", "key_nodes", 4), ("gateway", "gateways", 1)];

/// A party's folder, into which no other party looks.
struct Party {
    role: &'static str,
    dir: PathBuf,
    listen: SocketAddr,
}

impl Party {
    fn has_backup(&self) -> bool {
        ["keynode-0", "keynode-1"].iter().any(|name| self.dir.ends_with(name))
    }

    /// Makes a key and a certificate, and returns the party's lines of the committee file.
    async fn prepare(&self, authority: &CertifiedIssuer<'_, KeyPair>) -> String {
        fs::create_dir(&self.dir).unwrap();
        let key = KeyPair::generate().unwrap();
        let certificate = CertificateParams::new(["127.0.0.1".into()]).unwrap().signed_by(&key, authority);
        fs::write(self.dir.join("tls.key"), key.serialize_pem()).unwrap();
        fs::write(self.dir.join("tls.pem"), certificate.unwrap().pem()).unwrap();
        fs::write(self.dir.join("ca.pem"), authority.pem()).unwrap();

        let unasked = veilpay(&self.dir, "keygen identity.key --json").await.json();
        assert!(unasked.get("sealing_key").is_none(), "a founder has to choose: {unasked}");
        let mut public = veilpay(&self.dir, "keygen identity.key --decline-backup --json").await.json();
        if self.has_backup() {
            fs::create_dir(self.dir.join("backup")).unwrap();
            let apart = veilpay(&self.dir, "keygen identity.key --backup backup --json").await.json();
            assert_ne!(std::mem::replace(&mut public, apart)["sealing_key"], public["sealing_key"]);
        }
        let mut entry = format!("url = \"https://{}\"\naddress = {}\n", self.listen, public["address"]);
        if self.role == "keynode" {
            writeln!(entry, "sealing_key = {}", public["sealing_key"]).unwrap();
        }
        entry
    }

    /// Starts from the network file, its own key and its own ledger endpoint.
    fn start(&self, group: &ProcessGroup, network_file: &Path, ledger: SocketAddr) -> Process {
        fs::copy(network_file, self.dir.join("network.toml")).unwrap();
        let config = format!(
            r#"
            network = "network.toml"
            identity = "identity.key"
            data = "data"
            listen = "{}"
            ledger = "http://localhost:{}"
            ca = "ca.pem"
            tls = {{ certificate = "tls.pem", key = "tls.key" }}
            "#,
            self.listen,
            ledger.port(),
        );
        let config = config + if self.has_backup() { "backup = 'backup'" } else { "" };
        fs::write(self.dir.join("node.toml"), config).unwrap();
        let mut node = command(&self.dir, self.role);
        // A shell may name an authority for its other commands, which must not displace the node's own.
        if self.role == "gateway" {
            fs::write(self.dir.join("other.pem"), authority("Another authority").pem()).unwrap();
            node.env("VEILPAY_CA", "other.pem");
        }
        group.spawn(&mut node, &self.dir.join("node.log")).unwrap()
    }
}

fn authority(name: &str) -> CertifiedIssuer<'static, KeyPair> {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.distinguished_name.push(DnType::CommonName, name);
    CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn parties_that_share_only_public_halves_run_a_payday_over_tls() {
    let root = tempfile::tempdir().unwrap();
    let (root, mut ports, group) = (root.path(), Ports::new(root.path()), ProcessGroup::new().unwrap());
    let authority = authority("Test authority");
    fs::write(root.join("ca.pem"), authority.pem()).unwrap();

    let deployer = veilpay(root, "keygen deployer.key --json").await.json();
    let (deployer, ledger) = (deployer["address"].as_str().unwrap(), ports.take().unwrap());
    veilpay(root, "keygen witness-secret").await.succeeded();
    let [a, b, c] = [(); 3].map(|()| ports.take().unwrap());
    let _witnesses = [a, b, c].map(|listen| {
        let line =
            format!("ledger witness --data witness-{listen} --listen {listen} --secret-file witness-secret");
        group.spawn(&mut command(root, &line), &root.join(format!("witness-{listen}.log"))).unwrap()
    });
    let run_ledger = format!(
        "ledger --data ledger --listen {ledger} --block-ms 200 --fund {deployer} \
         --witnesses http://{a},http://{b},http://{c} --witness-secret-file witness-secret"
    );
    let _ledger = group.spawn(&mut command(root, &run_ledger), &root.join("ledger.log")).unwrap();
    let rpc = Rpc::new(format!("http://{ledger}")).unwrap();
    eventually("the ledger is up", async || rpc.chain_id().await.ok()).await;

    let registrar = &veilpay(root, "keygen registrar.key --json").await.json()["address"];
    let mut committee = format!("operator_quorum = 3\nkey_threshold = 3\nregistrar = {registrar}\n");
    let mut parties = Vec::new();
    for (role, list, count) in ROLES {
        for index in 0..count {
            let party =
                Party { role, dir: root.join(format!("{role}-{index}")), listen: ports.take().unwrap() };
            write!(committee, "[[{list}]]\n{}", party.prepare(&authority).await).unwrap();
            parties.push(party);
        }
    }

    let deploy = format!("deploy --committee committee.toml --ledger http://{ledger} --key deployer.key");
    fs::write(root.join("committee.toml"), committee.replace("quorum = 3", "quorum = 2")).unwrap();
    veilpay(root, &deploy).await.failed(3, "2 of 4 operators is unsafe");
    fs::write(root.join("committee.toml"), committee).unwrap();
    veilpay(root, &deploy).await.succeeded();
    veilpay(root, &deploy).await.failed(3, "network.toml exists");
    veilpay(root, "fund --network network.toml --key deployer.key").await.succeeded();

    let network = root.join("network.toml");
    let nodes: Vec<_> = parties.iter().map(|party| party.start(&group, &network, ledger)).collect();
    let status = "status --network network.toml";
    eventually("the network works", async || {
        (veilpay(root, &format!("{status} --ca ca.pem")).await.code == 0).then_some(())
    })
    .await;
    veilpay(root, status).await.failed(6, "too few nodes");
    for party in &parties {
        let plain = http::client().get(format!("http://{}/healthz", party.listen)).send().await;
        assert!(plain.is_err(), "{} answers without TLS", party.dir.display());
    }

    replace_the_registrar(root, &group, &mut ports).await;
    pay_one_worker(root).await;

    for (node, party) in nodes.into_iter().zip(&parties) {
        let status = node.terminate(PATIENCE).await;
        assert!(status.is_some_and(|status| status.success()), "{}: {status:?}", party.dir.display());
    }
}

/// The deployer's key takes over. Each key's process is ready while that key is the registrar's.
async fn replace_the_registrar(root: &Path, group: &ProcessGroup, ports: &mut Ports) {
    let run = async |line: &str| veilpay(root, &format!("{line} --network network.toml --json")).await;
    let no_ledger = format!("ledger = 'http://{}'", ports.take().unwrap());
    let mut start = |key: &str, more: &str| {
        let listen = ports.take().unwrap();
        let name = format!("registrar-{}", listen.port());
        let config = format!(
            "network = 'network.toml'\nidentity = '{key}'\ndata = '{name}'\nlisten = '{listen}'\n{more}"
        );
        fs::write(root.join(format!("{name}.toml")), config).unwrap();
        let mut process = command(root, &format!("registrar --config {name}.toml"));
        (group.spawn(&mut process, &root.join(format!("{name}.log"))).unwrap(), listen)
    };
    let says = async |(_, listen): &(Process, SocketAddr), words: &str| {
        eventually(&format!("a registrar says: {words}"), async || {
            let answer = http::client().get(format!("http://{listen}/readyz")).send().await.ok()?;
            (answer.text().await.ok()?.trim_end() == words).then_some(())
        })
        .await
    };
    let (first, next) = (start("registrar.key", ""), start("deployer.key", ""));
    let unnamed = "not ready: it is waiting for the key nodes to name its key";
    says(&start("keynode-0/identity.key", &no_ledger), "not ready").await;
    tokio::join!(says(&first, "ready"), says(&next, unnamed));

    let contract = network_file::read(&root.join("network.toml")).unwrap().contracts.executor;
    let key = identity_file::read(&root.join("deployer.key")).unwrap().address();
    let nominate =
        async |key, node| run(&format!("quota registrar {key} --key keynode-{node}/identity.key")).await;
    let is_named =
        async |node| nominate(key, node).await.json()["registrar"].as_str().unwrap().parse() == Ok(key);
    nominate(contract, 0).await.failed(3, "the contract that names the registrar");
    let by_the_first = format!("quota set {key} --capacity 9 --refill 0 --key registrar.key");
    let (set, by_one, by_two) = tokio::join!(run(&by_the_first), is_named(0), is_named(1));
    set.succeeded();
    assert!(!by_one && !by_two);
    assert_eq!(tokio::join!(is_named(2), is_named(3)), (true, true));
    run(&by_the_first).await.failed(4, "the registrar is");
    tokio::join!(says(&first, unnamed), says(&next, "ready"));
}

/// The deployer is the employer too. The worker has a key, and no gas.
async fn pay_one_worker(root: &Path) {
    let run = async |arguments: &str| {
        veilpay(root, &format!("{arguments} --network network.toml --ca ca.pem --json")).await.json()
    };
    let worker = veilpay(root, "keygen worker.key --json").await.json();
    let sheet = format!("address,salary,bonus\n{},1000,200\n", worker["address"]);
    fs::write(root.join("staff.csv"), sheet).unwrap();

    let rates = "--federal 20 --state 5 --social 0 --retirement 0";
    let firm = run(&format!("payroll create --books-only --year 2030 {rates} --key deployer.key")).await;
    let (payroll, employer) = (firm["payroll"].as_str().unwrap(), firm["employer"].as_str().unwrap());
    veilpay(root, &format!("quota request {payroll} --network network.toml"))
        .await
        .failed(4, "not grant on request");
    run(&format!("quota set {employer} --capacity 1 --refill 0 --key deployer.key")).await;
    let at_firm = format!("--payroll {payroll}");
    run(&format!("payroll fund 5000 {at_firm} --key deployer.key")).await;
    run(&format!("payroll hire staff.csv --ignore bonus --yes {at_firm} --key deployer.key")).await;
    run(&format!("payroll pay staff.csv --run 1 --period 2030-01 --yes {at_firm} --key deployer.key")).await;
    assert_eq!(run(&format!("payslip {at_firm} --key worker.key")).await["amounts"]["net"], "900.00");
    let left = run(&format!("quota show {payroll}")).await["quota"]["available_ms"].as_u64().unwrap();
    assert!(left <= 1000 - 50 - 280, "the salary and the payment were not charged: {left}");
}

/// Writes `faulty.toml`, a network file whose ledger fails `method` once a transaction has been sent.
async fn fail_after_sending(net: &TestNet, method: &'static str) {
    let has_sent = AtomicBool::new(false);
    let ledger = proxy::start(net.rpc().clone(), move |called, _| {
        let has_sent = has_sent.fetch_or(called == "eth_sendRawTransaction", SeqCst);
        match has_sent && called == method {
            true => Handling::ForwardThenFail(-32603, "internal error"),
            false => Handling::Forward,
        }
    });
    let network = Network { ledger: ledger.await.url().to_string(), ..Network::clone(net.network()) };
    network_file::write(&net.plan().dir().join("faulty.toml"), &network).unwrap();
}

pub fn write_committee(net: &TestNet) {
    let Network { operators, key_nodes, gateways, .. } = Network::clone(net.network());
    let committee = CommitteeFile {
        change_delay_s: 0,
        operator_quorum: operators.threshold,
        key_threshold: key_nodes.threshold,
        registrar: None,
        registrar_url: None,
        operators: operators.members,
        key_nodes: key_nodes.members,
        gateways,
    };
    fs::write(net.plan().dir().join("committee.toml"), toml::to_string(&committee).unwrap()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_deployment_on_a_new_ledger_is_another_network() {
    let net = TestNet::start(Options::small()).await;
    let (dir, mut checkpoints) = (net.plan().dir(), Vec::new());
    write_committee(&net);
    for out in ["first.toml", "second.toml"] {
        net.wipe(NodeId::LEDGER).unwrap();
        fs::remove_dir_all(net.plan().witness_dir()).unwrap();
        net.start(NodeId::LEDGER).unwrap();
        net.wait_ready(NodeId::LEDGER).await.unwrap();
        let deploy = format!("deploy --committee committee.toml --key funder.key --out {out}");
        veilpay(dir, &format!("{deploy} --ledger {}", net.rpc().url())).await.succeeded();
        checkpoints.push(network_file::read(&dir.join(out)).unwrap().contracts.checkpoints);
    }
    assert_ne!(checkpoints[0], checkpoints[1], "the first network's signatures hold in the second");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deployment_that_never_becomes_final_ends_by_its_time_out() {
    let net = TestNet::start(Options::small()).await;
    let dir = net.plan().dir();
    write_committee(&net);
    let swallowing = proxy::start(net.rpc().clone(), |method, _| match method {
        "eth_sendRawTransaction" => Handling::Answer(json!(B256::ZERO)),
        _ => Handling::Forward,
    })
    .await;
    let deploy = "deploy --committee committee.toml --out new.toml";
    let stuck = format!("{deploy} --key funder.key --ledger {} --timeout 2", swallowing.url());
    let ran = tokio::time::timeout(Duration::from_secs(90), veilpay(dir, &stuck)).await;
    ran.expect("it is stuck").failed(8, "No network file was written");
    assert!(!dir.join("new.toml").exists());

    // As if the ledger's clock had been wrong at its first start.
    let mut head: Value = net.rpc().request("eth_getBlockByNumber", json!(["latest", false])).await.unwrap();
    head["timestamp"] = json!(format!("{:#x}", u32::MAX));
    let ahead = proxy::start(net.rpc().clone(), move |method, _| match method {
        "eth_getBlockByNumber" => Handling::Answer(head.clone()),
        _ => Handling::Forward,
    });
    let too_soon = format!("{deploy} --key funder.key --ledger {} --timeout 2", ahead.await.url());
    veilpay(dir, &too_soon).await.failed(3, "ahead of this machine's clock");

    let deploy = format!("{deploy} --ledger {}", net.rpc().url());
    veilpay(dir, "keygen poor.key").await.succeeded();
    veilpay(dir, &format!("{deploy} --key poor.key")).await.failed(4, "insufficient funds");
    veilpay(dir, &format!("{deploy} --key funder.key")).await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deployment_whose_factory_loses_its_nonce_does_not_pass_for_done() {
    let ledger = Ledger::Bundled { nodes: 1, control: true };
    let net = TestNet::start(Options { ledger, ..Options::small() }).await;
    let (dir, control) = (net.plan().dir(), Rpc::new(net.plan().control_url().unwrap()).unwrap());
    write_committee(&net);
    // On a slow machine the factory may be final before it can be dropped. The scene is then set anew.
    for attempt in 0..20 {
        let key = format!("deployer-{attempt}.key");
        let deployer = Arc::new(identity_file::read_or_create(&dir.join(&key)).unwrap());
        let fund = format!("fund {} --key funder.key --network network.toml", deployer.address());
        veilpay(dir, &fund).await.succeeded();

        // Only the factory gets through, until its nonce is taken.
        let (has_factory, is_open) = (Arc::new(Notify::new()), Arc::new(AtomicBool::new(false)));
        let gate = proxy::start(net.rpc().clone(), {
            let (first, has_factory, is_open) = (OnceLock::new(), has_factory.clone(), is_open.clone());
            let is_shut = AtomicBool::new(false);
            move |method, params| {
                if method != "eth_sendRawTransaction" || is_open.load(SeqCst) {
                    return Handling::Forward;
                }
                // The factory may be signed anew. The first creation is far longer.
                let size = params.to_string().len();
                if size < 2 * first.get_or_init(|| size) && !is_shut.load(SeqCst) {
                    return Handling::Forward;
                }
                is_shut.store(true, SeqCst);
                has_factory.notify_one();
                Handling::Answer(json!(B256::ZERO))
            }
        })
        .await;
        let out = format!("new-{attempt}.toml");
        let deploy =
            format!("deploy --committee committee.toml --out {out} --key {key} --ledger {}", gate.url());
        let displace = async {
            has_factory.notified().await;
            control.request::<Value>("ledger_reorg", json!([6, "drop", 1])).await.unwrap();
            let is_dropped = net.rpc().nonce(deployer.address(), Tag::Latest).await.unwrap() == 0;
            if is_dropped {
                let other = Sender::new(net.watcher(), deployer.clone());
                let transfer = Tx::transfer(Address::repeat_byte(1), U256::ONE);
                other.send(transfer).await.unwrap().finalized().await.unwrap();
            }
            is_open.store(true, SeqCst);
            is_dropped
        };
        let both = async { tokio::join!(veilpay(dir, &deploy), displace) };
        let (ran, is_dropped) = tokio::time::timeout(PATIENCE, both).await.unwrap();
        if is_dropped {
            ran.failed(8, "the factory's nonce");
            return assert!(!dir.join(out).exists());
        }
    }
    panic!("the factory was always final too soon");
}

#[tokio::test]
async fn a_local_network_gives_up_on_a_ledger_that_takes_no_transaction() {
    let net = TestNet::start(Options::small()).await;
    let has_sent = Arc::new(Notify::new());
    let swallowing = proxy::start(net.rpc().clone(), {
        let has_sent = has_sent.clone();
        move |method, _| match method {
            "eth_sendRawTransaction" => {
                has_sent.notify_one();
                Handling::Answer(json!(B256::ZERO))
            }
            _ => Handling::Forward,
        }
    })
    .await;
    let ledger = Ledger::External { url: swallowing.url().to_string(), funder: net.plan().funder().clone() };
    let dir = tempfile::tempdir().unwrap();
    let plan = Plan::new(dir.path(), Options { ledger, ..Options::small() }).unwrap();
    let an_hour_passes = async {
        has_sent.notified().await;
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(3600)).await;
        tokio::time::resume();
        tokio::time::sleep(Duration::from_secs(30)).await;
    };
    tokio::select! {
        biased;
        started = plan.start() => assert!(started.is_err()),
        () = an_hour_passes => panic!("it is stuck"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn funding_that_stops_half_way_says_whether_it_was_refused_and_leaves_nothing_on_its_way() {
    let net = TestNet::start(Options::small()).await;
    let dir = net.plan().dir();
    let fund = async |arguments: String| veilpay(dir, &format!("fund {arguments}")).await;
    let poor = veilpay(dir, "keygen poor.key --address").await.succeeded();
    fund(format!("{poor} --ether 1.5 --key funder.key --network network.toml")).await.succeeded();

    let [ann, bob] = [1, 2].map(Address::repeat_byte);
    let both = format!("{ann} {bob} --ether 1 --key poor.key");
    fund(format!("{both} --network network.toml")).await.failed(4, &format!("cannot fund {bob}"));
    assert_eq!(net.rpc().balance(ann, Tag::Finalized).await.unwrap(), 10u64.pow(18));

    // The money for the second transfer is missing, so the ledger is asked for the balance once more.
    fail_after_sending(&net, "eth_getBalance").await;
    let both = format!("{ann} {bob} --ether 1.4 --key poor.key");
    fund(format!("{both} --network faulty.toml")).await.failed(8, "nobody is funded twice");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quota_command_that_cannot_read_the_ledger_after_its_change_says_that_it_took_effect() {
    let net = TestNet::start(Options { registrar: Registrar::OnRequest, ..Options::small() }).await;
    let ann = Address::repeat_byte(1);
    for change in [format!("set {ann} --capacity 1 --refill 0"), format!("sponsor {ann}")] {
        fail_after_sending(&net, "eth_call").await;
        let line = format!("quota {change} --key registrar/identity.key --network faulty.toml");
        veilpay(net.plan().dir(), &line).await.failed(8, "has taken effect");
    }
}
