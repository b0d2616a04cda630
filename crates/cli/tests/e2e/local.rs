//! `veilpay up`, `status`, `down` and `demo`.

use std::{fs, net::TcpListener, path::Path};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use veilpay_localnet::{NodeId, Options, Plan};
use veilpay_node::http;

use crate::support::{
    command::{BINARY, command, processes_in, veilpay},
    network::{PATIENCE, eventually, full_size},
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
    let payslip = veilpay(dir, &format!("payslip {}", as_sample("ada"))).await.json();

    let ann = veilpay(dir, "keygen ann.key --address").await.succeeded();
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
    assert_eq!(veilpay(dir, &format!("payslip {}", as_sample("ada"))).await.json(), payslip);
    let pay = format!("payroll pay .veilpay/sample/pay.csv --run 2 --again {}", as_sample("employer"));
    let paid = veilpay(dir, &pay).await;
    assert_eq!((paid.code, paid.stderr.as_str()), (0, ""), "the sample firm has a quota");
    let next = veilpay(dir, &format!("payslip {}", as_sample("ada"))).await.json();
    assert_eq!(
        (&next["amounts"]["gross"], &next["year_to_date"]["gross"]),
        (&"4550.00".into(), &"9100.00".into())
    );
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
    veilpay(dir, &format!("up {SMALL}")).await.succeeded();
    veilpay(dir, "down").await.succeeded();
    fs::remove_dir_all(dir.join(".veilpay/ledger-00/data")).unwrap();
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
    let started = tokio::time::timeout(PATIENCE, plan.start()).await.expect("the start hung");
    let error = format!("{:#}", started.err().expect("the network started without a key node"));
    assert!(error.contains("cannot listen"), "{error}");
}
