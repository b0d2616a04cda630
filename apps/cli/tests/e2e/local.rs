//! `veilpay up`, `status`, `down` and `demo`.

use std::{
    fs,
    net::TcpListener,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use alloy_primitives::{Address, U256};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::time::{sleep, timeout};
use veilpay_chain::{Rpc, Tag};
use veilpay_localnet::{NodeId, Options, Plan, Role};
use veilpay_node::{NodeConfig, http, identity_file, network_file};

use crate::support::{
    command::{BINARY, build_library, command, processes_in, veilpay},
    network::{PATIENCE, TestNet, eventually, full_size},
};

const SMALL: &str = "--operators 4 --key-nodes 4 --gateways 1 --block-ms 200 --pad-scale 0";

/// Stops the network in its folder even if the test fails.
struct DownAtTheEnd<'a>(&'a Path);

impl Drop for DownAtTheEnd<'_> {
    fn drop(&mut self) {
        let _ = command(self.0, "down").output();
    }
}

async fn until_no_process_is_left(dir: &Path) {
    eventually("every process has ended", async || processes_in(dir).is_empty().then_some(())).await;
}

/// Leaves a network that is down in `dir`, and returns its own folder.
async fn up_and_down(dir: &Path, options: &str) -> PathBuf {
    veilpay(dir, &format!("up {SMALL} {options}")).await.succeeded();
    veilpay(dir, "down").await.succeeded();
    dir.join(".veilpay")
}

async fn page(summary: &Value, path: &str) -> String {
    let response = http::client().get(format!("{}{path}", summary["pages"].as_str().unwrap())).send().await;
    response.unwrap().error_for_status().unwrap().text().await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_keeps_its_data_across_down_and_up() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, _down) = (dir.path(), DownAtTheEnd(dir.path()));
    fs::create_dir(dir.join("pages")).unwrap();
    fs::write(dir.join("pages/index.html"), "front page").unwrap();
    veilpay(dir, "status").await.failed(6, "run `veilpay up`");

    let first = veilpay(dir, &format!("up --sample --pages pages --json {SMALL}")).await.json();
    let payroll = first["payroll"].as_str().unwrap();
    assert_eq!(page(&first, "/").await, "front page");
    assert!(page(&first, "/network.json").await.contains("operator_quorum"));
    assert!(page(&first, "/sample.json").await.contains(payroll));
    assert_eq!(veilpay(dir, "up --json").await.json(), first, "a second `up` starts nothing");
    assert_eq!(veilpay(dir, "status --json").await.json()["operators"]["ready"], 4);
    let as_sample = |who: &str| format!("--payroll {payroll} --key .veilpay/sample/{who}.key --json");
    let payslip = veilpay(dir, &format!("payslip {}", as_sample("ada"))).await.figures();

    let ann = veilpay(dir, "keygen ann.key --address").await.succeeded();
    veilpay(dir, &format!("fund {ann} --max-fee-gwei 0")).await.failed(5, "the cap is 0");
    assert_eq!(veilpay(dir, &format!("fund {ann}")).await.succeeded(), format!("Funded {ann}"));
    assert!(veilpay(dir, "fund").await.succeeded().starts_with("No address was given"));

    assert_eq!(veilpay(dir, "down --json").await.json()["was_running"], true);
    until_no_process_is_left(dir).await;
    veilpay(dir, "status").await.failed(6, "not running");
    assert_eq!(veilpay(dir, "down --json").await.json()["was_running"], false);
    veilpay(dir, "up --operators 7").await.failed(1, "committees cannot change");
    veilpay(dir, "up --no-registrar").await.failed(1, "another registrar");

    let second = veilpay(dir, "up --json --block-ms 200 --pad-scale 0").await.json();
    assert_eq!(second["payroll"], payroll);
    assert_eq!(veilpay(dir, &format!("payslip {}", as_sample("ada"))).await.figures(), payslip);
    let pay =
        format!("payroll pay .veilpay/sample/pay.csv --run 2 --period 2027-02 {}", as_sample("employer"));
    let paid = veilpay(dir, &pay).await;
    assert_eq!((paid.code, paid.stderr.as_str()), (0, ""), "the sample firm has a quota");
    let next = veilpay(dir, &format!("payslip {}", as_sample("ada"))).await.figures();
    assert_eq!(
        (&next["amounts"]["gross"], &next["year_to_date"]["gross"]),
        (&"4550.00".into(), &"9100.00".into())
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_releases_commands_give_the_same_figures_and_pay_money() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, _down) = (dir.path(), DownAtTheEnd(dir.path()));
    veilpay(dir, &format!("up {SMALL}")).await.succeeded();
    let boss = veilpay(dir, "keygen boss.key --address").await.succeeded();
    let ann = veilpay(dir, "keygen ann.key --address").await.succeeded();
    let ann = ann.trim();
    fs::write(dir.join("staff.csv"), format!("address,salary,limit\n{ann},4200.00,500\n")).unwrap();
    fs::write(dir.join("january.csv"), format!("address,bonus\n{ann},150.00\n")).unwrap();
    veilpay(dir, &format!("fund {boss}")).await.succeeded();
    let create = "payroll create --year 2027 --federal 22 --state 5 --social 6.2 --retirement 4";
    let firm = veilpay(dir, &format!("{create} --key boss.key --json")).await.json();
    let run = async |who: &str, line: &str| {
        let firm = firm["payroll"].as_str().unwrap();
        veilpay(dir, &format!("{line} --payroll {firm} --key {who}.key --json")).await.json()
    };
    for line in ["fund 100000", "hire staff.csv", "pay january.csv --run 1 --period 2027-01"] {
        run("boss", &format!("payroll {line}")).await;
    }
    assert_eq!(run("boss", "payroll totals").await["treasury"], "95650.00");

    let worker = async {
        run("ann", "token withdraw 2731.80 --reference cash").await;
        assert_eq!(run("ann", "token balance").await["plain"], "2731.80");
    };
    let employer = async {
        for (asked, treasury) in
            [("withdraw 94950", "700.00"), ("fund 200", "900.00"), ("withdraw 94950", "900.00")]
        {
            run("boss", &format!("payroll {asked} --reference once")).await;
            assert_eq!(run("boss", "payroll treasury").await["treasury"], treasury);
        }
    };
    tokio::join!(worker, employer);
    // What was withdrawn, and what was withheld.
    assert_eq!(run("boss", "token balance").await["balance"], "96568.20");
}

#[tokio::test(flavor = "multi_thread")]
async fn fund_is_refused_if_the_payer_is_too_poor() {
    let net = TestNet::start(Options::small()).await;
    veilpay(net.plan().dir(), "keygen poor.key").await.succeeded();
    let line = format!("fund {} --key poor.key --network network.toml", Address::repeat_byte(1));
    veilpay(net.plan().dir(), &line).await.failed(4, "insufficient funds");
}

#[tokio::test(flavor = "multi_thread")]
async fn fund_sends_only_what_is_missing() {
    let net = TestNet::start(Options::small()).await;
    let [ann, bob] = [1, 2].map(Address::repeat_byte);
    let balances_after = async |accounts: String, ether: u8| {
        let line = format!("fund {accounts} --ether {ether} --key funder.key --network network.toml");
        veilpay(net.plan().dir(), &line).await.succeeded();
        let balance = async |account| net.rpc().balance(account, Tag::Latest).await.unwrap();
        [balance(ann).await, balance(bob).await, balance(net.funder().address()).await]
    };
    let ether = |count: u64| U256::from(count * 10u64.pow(18));

    assert_eq!(balances_after(format!("{ann}"), 1).await[..2], [1, 0].map(ether));
    let funded = balances_after(format!("{ann} {bob} {bob}"), 3).await;
    assert_eq!(funded[..2], [3, 3].map(ether));
    for wanted in [3, 2] {
        assert_eq!(balances_after(format!("{ann} {bob}"), wanted).await, funded);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_node_outlives_a_supervisor_that_is_killed() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, _down) = (dir.path(), DownAtTheEnd(dir.path()));
    veilpay(dir, &format!("up {SMALL}")).await.succeeded();
    let pid = |text: &str| Pid::from_raw(text.parse().unwrap()).unwrap();
    let supervisor = pid(&fs::read_to_string(dir.join(".veilpay/up.pid")).unwrap());
    let nodes = processes_in(&dir.join(".veilpay"));
    assert_eq!(nodes.len(), 11);

    kill_process(pid(&nodes[0]), Signal::STOP).unwrap();
    kill_process(supervisor, Signal::KILL).unwrap();
    until_no_process_is_left(dir).await;

    veilpay(dir, &format!("up {SMALL}")).await.succeeded();
    veilpay(dir, "status").await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_is_not_started_on_a_ledger_that_lacks_its_contracts() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, _down) = (dir.path(), DownAtTheEnd(dir.path()));
    let net = up_and_down(dir, "").await;
    fs::remove_dir_all(net.join("ledger-00/data")).unwrap();
    veilpay(dir, "up").await.failed(1, "it is an old copy");
    fs::remove_dir_all(net.join("witness").canonicalize().unwrap()).unwrap();
    veilpay(dir, "up").await.failed(1, "deployed on another ledger");
    until_no_process_is_left(dir).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unsafe_thresholds_are_refused_before_anything_starts() {
    let dir = tempfile::tempdir().unwrap();
    veilpay(dir.path(), "up --operator-quorum 13").await.failed(3, "13 of 20 operators is unsafe");
    veilpay(dir.path(), "up --key-threshold 14").await.failed(3, "14 of 13 key nodes is unsafe");
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_demo_shows_a_payday_and_leaves_nothing_behind() {
    let dir = tempfile::tempdir().unwrap();
    let mut demo = tokio::process::Command::from(command(dir.path(), &format!("demo --workers 2 {SMALL}")));
    let ran = demo.env("TMPDIR", dir.path()).output().await.unwrap();
    let shown = String::from_utf8(ran.stderr).unwrap();
    assert!(ran.status.success(), "{shown}");
    for expected in ["With Ada's key", "$2,857.40", "Totals", "Drew $250.00", "Refused"] {
        assert!(shown.contains(expected), "no {expected} in {shown}");
    }
    until_no_process_is_left(dir.path()).await;
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_node_that_dies_at_the_start_is_reported_and_not_waited_for() {
    let dir = tempfile::tempdir().unwrap();
    let plan = Plan::new(&dir, Options { binary: BINARY.into(), ..full_size() }).unwrap();
    let _squatter = TcpListener::bind(plan.node(NodeId::key(12)).listen).unwrap();
    let started = timeout(PATIENCE, plan.start()).await.expect("the start hung");
    let error = format!("{:#}", started.err().expect("the network started without a key node"));
    assert!(error.contains("cannot listen"), "{error}");
}

/// Returns once the sample firm's first pay is in a block that is not final.
async fn until_the_pay_is_in_a_block(folder: &Path) {
    while !folder.join("sample/pay.csv").exists() {
        sleep(Duration::from_millis(20)).await;
    }
    let rpc = Rpc::new(network_file::read(&folder.join("network.toml")).unwrap().ledger).unwrap();
    let employer = identity_file::read(&folder.join("sample/employer.key")).unwrap().address();
    let before = rpc.nonce(employer, Tag::Finalized).await.unwrap();
    while rpc.nonce(employer, Tag::Latest).await.unwrap() == before {
        sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_sample_is_finished_by_the_next_up() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, _down) = (dir.path(), DownAtTheEnd(dir.path()));
    let up = format!("up --sample --json {}", SMALL.replace("--block-ms 200", "--block-ms 500"));
    let mut first = command(dir, &up).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    timeout(PATIENCE, until_the_pay_is_in_a_block(&dir.join(".veilpay"))).await.unwrap();
    kill_process(Pid::from_child(&first), Signal::INT).unwrap();
    assert!(!first.wait().unwrap().success(), "the interruption came too late");

    let summary = veilpay(dir, &up).await.json();
    let firm = format!("--payroll {} --json", summary["payroll"].as_str().unwrap());
    let totals =
        veilpay(dir, &format!("payroll totals {firm} --key .veilpay/sample/employer.key")).await.json();
    assert_eq!((&totals["run"], &totals["treasury"]), (&1.into(), &"974125.00".into()), "{totals}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plain_up_keeps_the_shape_of_a_network_and_a_further_gateway_gets_gas() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, _down) = (dir.path(), DownAtTheEnd(dir.path()));
    let file = up_and_down(dir, "--ledger-nodes 3").await.join("network.toml");
    for (options, gateways) in [("", 1), ("--gateways 2", 2)] {
        veilpay(dir, &format!("up {options}")).await.succeeded();
        let network = network_file::read(&file).unwrap();
        assert_eq!((network.ledger.split(',').count(), network.gateways.len()), (3, gateways));
        let rpc = Rpc::new(&network.ledger).unwrap();
        for gateway in &network.gateways {
            let has_gas =
                async || rpc.balance(gateway.address, Tag::Latest).await.ok().filter(|wei| !wei.is_zero());
            eventually("every gateway has gas", has_gas).await;
        }
        veilpay(dir, "down").await.succeeded();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn up_keeps_settings_and_pace_that_it_is_not_told_to_change() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, _down) = (dir.path(), DownAtTheEnd(dir.path()));
    let net = up_and_down(dir, "").await;
    let file = |node: &str| net.join(node).join("node.toml");
    let read = |node: &str| fs::read_to_string(file(node)).unwrap();
    let edits = [
        ("gateway-00", "[gateway]", "[gateway]\ngas_per_s = 12345678"),
        ("key-00", "[keynode]", "[keynode]\ngrants = 2000000"),
        ("key-01", "idle_ms = 60000", "idle_ms = 70000"),
        ("operator-00", "mode = \"cpu\"", "mode = \"wait\""),
    ];
    for (node, old, new) in edits {
        fs::write(file(node), read(node).replace(old, new)).unwrap();
    }

    let changed = "--block-ms 300 --pad-scale 0.5";
    for (options, block_ms, add_ms) in [("", 200, "0.0"), (changed, 300, "2.5"), ("", 300, "2.5")] {
        veilpay(dir, &format!("up {options}")).await.succeeded();
        for (node, _, new) in edits {
            assert!(read(node).contains(new.lines().last().unwrap()), "{node} lost its edit: {}", read(node));
        }
        assert!(read("operator-00").contains(&format!("add_ms = {add_ms}")), "{}", read("operator-00"));
        let ledger = processes_in(&net.join("ledger-00")).remove(0);
        let arguments = fs::read_to_string(format!("/proc/{ledger}/cmdline")).unwrap();
        assert!(arguments.contains(&format!("--block-ms\0{block_ms}\0")), "{arguments}");
        veilpay(dir, "down").await.succeeded();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn up_starts_a_network_whose_first_replica_has_lost_its_folder() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, _down) = (dir.path(), DownAtTheEnd(dir.path()));
    let net = up_and_down(dir, "--ledger-nodes 3").await;
    fs::remove_dir_all(net.join("ledger-00")).unwrap();
    fs::remove_file(net.join("ledger-secret.key")).unwrap();
    veilpay(dir, "up").await.failed(1, "ledger-secret.key; restore it");
    veilpay(dir, "keygen .veilpay/ledger-secret.key").await.succeeded();
    veilpay(dir, "up --block-ms 200").await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_is_missing_or_wrong_stops_up_before_it_changes_anything() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, _down) = (dir.path(), DownAtTheEnd(dir.path()));
    let net = up_and_down(dir, "").await;
    let before = fs::read(net.join("network.toml")).unwrap();
    // Each committee can do without one.
    ["key-01", "operator-02"]
        .iter()
        .for_each(|it| fs::remove_file(net.join(it).join("identity.key")).unwrap());
    let members = ["key-02", "operator-03", "gateway-00", "registrar"].map(|it| format!("{it}/identity.key"));
    for name in members.iter().map(String::as_str).chain(["funder.key"]) {
        let (key, backup) = (net.join(name), dir.join("backup.key"));
        fs::rename(&key, &backup).unwrap();
        veilpay(dir, "up --json").await.failed(1, &format!("{name}; restore it"));
        assert!(!key.exists(), "{name} was made anew");
        veilpay(dir, &format!("keygen .veilpay/{name}")).await.succeeded();
        veilpay(dir, "up")
            .await
            .failed(1, if name == "funder.key" { "ledger-00" } else { "is not the key of" });
        assert_eq!(fs::read(net.join("network.toml")).unwrap(), before);
        fs::rename(&backup, &key).unwrap();
    }
    let said = veilpay(dir, "up --block-ms 200 --pad-scale 0").await.succeeded();
    assert!(said.contains("started without operator-02, key-01"), "{said}");
    veilpay(dir, "status").await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn up_needs_no_key_of_those_who_left_and_goes_on_without_a_member_that_does_not_get_ready() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, _down) = (dir.path(), DownAtTheEnd(dir.path()));
    let folder = dir.join(".veilpay");
    let options = Options { binary: BINARY.into(), gateways: 1, ..Options::small() };
    let mut plan = Plan::new(&folder, options).unwrap();
    plan.is_lasting = true;
    let [passing, newcomer, unseated] = [(); 3].map(|()| plan.add_newcomer(Role::Key).unwrap());
    let net = plan.start().await.unwrap();
    for pair in [(NodeId::key(3), passing), (passing, newcomer)] {
        net.replace(&[pair]).await.unwrap();
    }
    net.stop().await;
    drop(net);
    fs::remove_file(folder.join("key-03/identity.key")).unwrap();
    fs::remove_dir_all(folder.join(passing.to_string())).unwrap();
    let keys = ["key-01", "key-05"].map(|it| (folder.join(it).join("identity.key"), dir.join(it)));
    keys.iter().for_each(|(key, away)| fs::rename(key, away).unwrap());
    veilpay(dir, "up").await.failed(1, "key-05/identity.key; restore it");
    keys.iter().for_each(|(key, away)| fs::rename(away, key).unwrap());
    let (silent, file) = (TcpListener::bind("127.0.0.1:0").unwrap(), folder.join("key-00/node.toml"));
    let ledger = Some(format!("http://{}", silent.local_addr().unwrap()));
    NodeConfig { ledger, ..NodeConfig::read(&file).unwrap() }.write(&file).unwrap();

    let summary = veilpay(dir, "up --block-ms 200 --json").await.json();
    assert_eq!(summary["started_without"], serde_json::json!(["key-00"]));
    assert_eq!(processes_in(&folder.join(unseated.to_string())).len(), 1, "a proof may yet seat it");
    veilpay(dir, "status").await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_network_file_is_never_written_in_place_and_its_loss_deploys_nothing_anew() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, _down) = (dir.path(), DownAtTheEnd(dir.path()));
    let (file, link) = (up_and_down(dir, "").await.join("network.toml"), dir.join("link.toml"));
    let before = fs::read_to_string(&file).unwrap();
    // What is written into the file shows through the link, and a failure would have torn it.
    fs::hard_link(&file, &link).unwrap();
    veilpay(dir, "up --block-ms 200 --gateways 2").await.succeeded();
    veilpay(dir, "down").await.succeeded();
    assert_ne!(fs::read_to_string(&file).unwrap(), before);
    assert_eq!(fs::read_to_string(&link).unwrap(), before);

    fs::remove_file(&file).unwrap();
    veilpay(dir, &format!("up {SMALL}")).await.failed(3, "network.toml is missing");
    assert!(!file.exists());
}

#[test]
fn a_key_that_cannot_be_written_leaves_no_file() {
    let dir = tempfile::tempdir().unwrap();
    let without_room = format!("trap '' XFSZ; ulimit -f 0; exec {BINARY} keygen ann.key");
    let ran =
        std::process::Command::new("sh").args(["-c", &without_room]).current_dir(&dir).output().unwrap();
    assert!(String::from_utf8_lossy(&ran.stderr).contains("cannot create the key file"), "{ran:?}");
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
}

/// Runs a command in an empty folder, in which it must make the file `name` and nothing else.
///
/// The shim of `testing/powercut/` notes what a disk is obliged to hold: each file's bytes and each folder's names, as last synced.
fn assert_file_survives_a_power_cut(arguments: &str, name: &str) {
    let dir = tempfile::tempdir().unwrap();
    let root = dir.path().canonicalize().unwrap();
    for folder in ["disk", "shadow/synced", "shadow/dirs", "shadow/live"] {
        fs::create_dir_all(root.join(folder)).unwrap();
    }
    let (disk, shim) = (root.join("disk"), build_library("../../testing/powercut/shim.c", &root));
    let ran = command(&disk, arguments).env("LD_PRELOAD", shim).env("POWERCUT", &root).output().unwrap();
    assert!(ran.status.success(), "{ran:?}");

    let (file, inode) = (disk.join(name), |path: &Path| fs::metadata(path).unwrap().ino());
    let synced = |kind, path| fs::read_to_string(root.join(format!("shadow/{kind}/{}", inode(path)))).ok();
    assert_eq!(synced("synced", &file), Some(fs::read_to_string(&file).unwrap()), "its bytes");
    assert_eq!(synced("dirs", &disk), Some(format!("f {} {name}\n", inode(&file))), "its name");
}

#[test]
fn a_key_that_keygen_has_made_survives_a_power_cut() {
    assert_file_survives_a_power_cut("keygen ann.key", "ann.key");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_file_that_deploy_has_made_survives_a_power_cut() {
    let (net, dir) = (TestNet::start(Options::small()).await, tempfile::tempdir().unwrap());
    let (key, committee) = (dir.path().join("deployer.key"), dir.path().join("committee.toml"));
    net.fund(&[identity_file::read_or_create(&key).unwrap().address()]).await.unwrap();
    let mut members = toml::Table::try_from(&**net.network()).unwrap();
    members.retain(|field, _| !["chain_id", "ledger", "deployed_at", "contracts"].contains(&field));
    fs::write(&committee, members.to_string()).unwrap();
    let (committee, ledger, key) = (committee.display(), &net.network().ledger, key.display());
    let deploy = format!("deploy --committee {committee} --ledger {ledger} --key {key}");
    assert_file_survives_a_power_cut(&deploy, "network.toml");
}

/// A service manager is told to restart a node after any other code, and so would do it for ever.
#[tokio::test(flavor = "multi_thread")]
async fn a_mistake_in_a_nodes_configuration_ends_it_with_code_3() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, _down) = (dir.path(), DownAtTheEnd(dir.path()));
    let net = up_and_down(dir, "").await;
    for (role, node) in [
        ("operator", "operator-00"),
        ("keynode", "key-00"),
        ("gateway", "gateway-00"),
        ("registrar", "registrar"),
    ] {
        let right: toml::Table =
            fs::read_to_string(net.join(node).join("node.toml")).unwrap().parse().unwrap();
        let mut mistakes = vec![
            (format!("{role}.slotz = 96"), "slotz"),
            ("ledger = 'no such URL'".into(), "no such URL"),
            ("tls = { certificate = 'absent.pem', key = 'absent.pem' }".into(), "absent.pem"),
        ];
        mistakes.extend((role == "operator").then(|| ("operator.slots = 0".into(), "slots must be")));
        // Only the ledger knows the registrar's key.
        let has_seat = ["operator", "keynode"].contains(&role);
        mistakes.extend(has_seat.then(|| ("identity = '../funder.key'".into(), " is not ")));
        for (mistake, reason) in mistakes {
            let mut config = right.clone();
            config.extend(mistake.parse::<toml::Table>().unwrap());
            fs::write(net.join(node).join("wrong.toml"), config.to_string()).unwrap();
            let line = format!("{role} --config .veilpay/{node}/wrong.toml");
            timeout(PATIENCE, veilpay(dir, &line)).await.unwrap().failed(3, reason);
        }
        let line = format!("{role} --config .veilpay/{node}/node.toml --ca absent.pem");
        timeout(PATIENCE, veilpay(dir, &line)).await.unwrap().failed(3, "absent.pem");
    }
}

#[tokio::test]
async fn a_mistake_in_a_ledgers_options_ends_it_with_code_3() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    fs::write(dir.join("short"), "{").unwrap();
    fs::write(dir.join("secret"), "what only the replicas know").unwrap();
    let refuses = async |options: &str, reason| {
        let line = format!("ledger --data data --witness-beside witness --listen 127.0.0.1:0 {options}");
        timeout(PATIENCE, veilpay(dir, &line)).await.unwrap().failed(3, reason);
    };
    let replicas = "--replicas http://127.0.0.1:1,http://127.0.0.1:2,http://127.0.0.1:3";
    refuses("--control 192.0.2.1:1", "loopback").await;
    refuses("--genesis absent", "reading absent").await;
    refuses("--genesis short", "parsing short").await;
    refuses(&format!("{replicas} --seat 0 --secret-file short"), "at least 16 bytes").await;
    refuses(&format!("{replicas} --seat 5 --secret-file secret"), "seat is not in the list").await;
    assert!(!dir.join("data").exists(), "a start that was refused has claimed the folder");

    // This one gets as far as making its chain.
    refuses("--tls-certificate absent.pem --tls-key absent.pem", "absent.pem").await;
    refuses("--chain-id 5", "holds another chain").await;
    refuses(&format!("{replicas} --seat 0 --secret-file secret"), "lone node's folder").await;
    let folder = fs::File::open(dir.join("data")).unwrap();
    folder.lock().unwrap();
    refuses("", "another process is using").await;
}

#[tokio::test]
async fn a_node_whose_port_is_taken_ends_only_with_code_3() {
    let dir = tempfile::tempdir().unwrap();
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let line =
        format!("ledger --data data --witness-beside witness --listen {}", taken.local_addr().unwrap());
    let ran = timeout(PATIENCE, veilpay(dir.path(), &line)).await.unwrap();
    assert!(ran.code == 3, "it ended with code {}: {}", ran.code, ran.stderr);
}

#[tokio::test]
async fn a_ledger_node_that_cannot_open_its_folder_ends_only_with_code_3() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("data"), "").unwrap();
    let line = "ledger --data data --witness-beside witness --listen 127.0.0.1:0";
    let ran = timeout(PATIENCE, veilpay(dir.path(), line)).await.unwrap();
    assert!(ran.code == 3, "it ended with code {}: {}", ran.code, ran.stderr);
}

#[tokio::test(flavor = "multi_thread")]
async fn up_and_down_say_what_is_true_of_a_network_that_is_dead_paused_or_an_old_copy() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, _down) = (dir.path(), DownAtTheEnd(dir.path()));
    let net = up_and_down(dir, "").await;
    let (file, token) = (net.join("network.toml"), Some(Address::repeat_byte(7)));
    network_file::write(&file, &veilpay_protocol::Network { token, ..network_file::read(&file).unwrap() })
        .unwrap();
    let (data, old) = (net.join("ledger-00/data"), dir.join("old"));
    assert!(std::process::Command::new("cp").arg("-r").args([&data, &old]).status().unwrap().success());
    veilpay(dir, "up").await.succeeded();
    assert_eq!(network_file::read(&file).unwrap().token, token);

    let signal =
        |pid: &str, signal| kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap(), signal).unwrap();
    signal(&processes_in(&net.join("ledger-00"))[0], Signal::KILL);
    veilpay(dir, "up").await.failed(6, "ledger     down");
    signal(&fs::read_to_string(net.join("up.pid")).unwrap(), Signal::STOP);
    timeout(PATIENCE, veilpay(dir, "down")).await.expect("it still waits").succeeded();
    until_no_process_is_left(dir).await;

    fs::remove_dir_all(&data).and_then(|()| fs::rename(old, &data)).unwrap();
    veilpay(dir, "up").await.failed(1, "it is an old copy");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_only_has_the_name_of_the_stores_is_refused_and_kept() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let node = net.plan().node(NodeId::operator(0));
    for folder in ["values", "store"].map(|name| node.data_dir().join(name)) {
        net.wipe(node.id).unwrap();
        fs::create_dir_all(&folder).and_then(|()| fs::write(folder.join("register.csv"), "mine")).unwrap();
        net.start(node.id).unwrap();
        assert_eq!(eventually("it has ended", async || net.exit_status(node.id)).await.code(), Some(3));
        assert!(folder.join("register.csv").exists());
    }
}
