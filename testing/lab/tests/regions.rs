//! A small network across three regions, which are namespaces of this machine. Needs the `veilpay` binary to be built.
#![cfg(target_os = "linux")]

use std::{
    fs,
    path::Path,
    process::{Command, Output},
};

use serde_json::Value;
use veilpay_localnet::Ports;

const SCENARIO: &str = r#"
name = "far"
seed = 1
seconds = 4
spares = 1
ledger = { block_ms = 250, nodes = 3 }
regions = { round_trip_ms = [30, 60, 90], loss = 0.01, mbit_s = 100 }
pad = { mode = "wait", slots = 4, add_ms = 1, mul_ms = 2, input_ms = 3 }
firms = { count = 3, workers = 9, zipf = 0, same_salary = true }
pay = { runs = 1, batch = 2, starts = [1], firm_workers_per_s = 10, payslip_share = 1 }
flood = [{ at_s = 0, for_s = 4, per_s = 6, zipf = 0.5, forbidden_share = 0 }]
fault = [
    { at_s = 0, role = "operator", nodes = [3], kind = "lie" },
    { at_s = 1, for_s = 1, role = "gateway", nodes = [0], kind = "cut" },
    { at_s = 2, for_s = 1, role = "ledger", nodes = [0], kind = "kill" },
]
"#;

const LAYOUT: &str = r#"
operators = 4
key_nodes = 4
record_one_in = 1
machines = [
    { count = 3, cores = 1, runs = ["load", "ledger"] },
    { count = 3, cores = 1, runs = ["operator", "key", "gateway"] },
    { count = 1, cores = 1, runs = ["faulty_operator"] },
    { count = 1, cores = 1, runs = ["spare"] },
]
"#;

const BENCH: &str =
    "bench --scenario scenario.toml --layout layout.toml --report report.json --history history";

/// `through` is a program that gives or takes rights, with its arguments.
fn lab(dir: &Path, through: &[&str], args: &str) -> Command {
    fs::write(dir.join("scenario.toml"), SCENARIO).unwrap();
    fs::write(dir.join("layout.toml"), LAYOUT).unwrap();
    let mut words = through.iter().copied().chain([env!("CARGO_BIN_EXE_veilpay-lab")]).chain(args.split(' '));
    let mut command = Command::new(words.next().unwrap());
    command.args(words).current_dir(dir);
    command
}

fn said(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stderr[..], &output.stdout].concat()).into()
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

#[test]
fn payday_crosses_three_regions_with_a_liar_and_a_lost_leader() {
    let mut dir = tempfile::tempdir().unwrap();
    let as_root: &[_] = if is_root() { &[] } else { &["unshare", "--map-root-user", "--net"] };
    let output = lab(dir.path(), as_root, BENCH).output().unwrap();
    // A busy machine can make a stamp late, which is exit code 3. No other gap passes below.
    let has_passed = matches!(output.status.code(), Some(0 | 3));
    dir.disable_cleanup(!has_passed);
    assert!(has_passed, "{}see {}", said(&output), dir.path().display());

    let report: Value = serde_json::from_slice(&fs::read(dir.path().join("report.json")).unwrap()).unwrap();
    assert!(report["not_checked"].as_object().unwrap().keys().all(|gap| gap == "late_stamp"), "{report:#}");
    assert_eq!(["payslip", "funded", "flood"].map(|class| &report["wait_s"][class]["count"]), [9, 3, 24]);
    assert!(report["checked"]["shares"].as_u64() >= Some(3 * (9 + 24)), "{}", report["checked"]);
    assert_eq!(report["faults"].as_array().unwrap().len(), 3);
    assert!(said(&output).contains("operators that voted against accepted digests: 3 "), "{}", said(&output));
    assert_eq!(report["machines"], 1);
    // The run may end before the liar has lost its seat. Any other's loss is an error in the report.
    assert!(report["seats_swapped"].as_u64().is_some_and(|count| count <= 1));

    let links = report["regions"]["links"].as_array().unwrap();
    for (pair, planned_ms) in [30.0, 60.0, 90.0].into_iter().enumerate() {
        assert!(links[pair]["round_trip_ms"]["p50"].as_f64() >= Some(planned_ms), "{links:?}");
    }
    // The load was between machines, so some of it crossed: no region has three of the four key nodes.
    assert!(report["wait_s"]["flood"]["p50"].as_f64() >= Some(0.03), "{}", report["wait_s"]);
}

#[test]
fn without_the_rights_for_namespaces_it_says_so_and_plays_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let unprivileged: &[_] = if is_root() { &["setpriv", "--bounding-set", "-sys_admin"] } else { &[] };
    let output = lab(dir.path(), unprivileged, BENCH).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(said(&output).contains("needs the right to make network namespaces"), "{}", said(&output));
    assert!(!dir.path().join("report.json").exists());
}

#[test]
fn machines_that_share_a_lan_refuse_to_play_regions() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::new("regions"));
    let hosts: Vec<_> = (10..18).map(|machine| format!("127.0.2.{machine}")).collect();
    let (list, port) = (hosts.join(","), ports.take().unwrap().port());
    let plan = format!(
        "spread plan plan --scenario scenario.toml --layout layout.toml --hosts {list} --first-port {port}"
    );
    let planned = said(&lab(dir.path(), &[], &plan).output().unwrap());
    assert!(planned.contains("127.0.2.11        1 cores  region 1  clients-01 ledger-01"), "{planned}");

    let start = |host| {
        lab(dir.path(), &[], &format!("spread run plan --host {host} --dir {host} --logs logs")).spawn()
    };
    let machines: Vec<_> = hosts[..3].iter().map(|host| start(host).unwrap()).collect();
    let failure = dir.path().join("127.0.2.10/records/bench.failed.milestone");
    while !failure.exists() {
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    for mut machine in machines {
        machine.kill().and_then(|()| machine.wait()).unwrap();
    }
    let reason = fs::read_to_string(failure).unwrap();
    assert!(reason.contains("regions 0 and 1 must be 30 ms apart"), "{reason}");
}
