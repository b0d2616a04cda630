//! A run on many machines, each of which is an address of the loopback. Needs the `veilpay` binary to be built.
#![cfg(target_os = "linux")]

mod funding;

use std::{fs, path::Path, time::Duration};

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::Value;
use tokio::process::{Child, Command};
use veilpay_localnet::Ports;

const SCENARIO: &str = r#"
name = "spread"
seed = 1
seconds = 5
spares = 1
ledger = { block_ms = 200, nodes = 3 }
pad = { mode = "wait", slots = 4, add_ms = 1, mul_ms = 2, input_ms = 3 }
firms = { count = 3, workers = 7, zipf = 1, same_salary = true }
pay = { runs = 2, batch = 2, starts = [1], firm_workers_per_s = 10, payslip_share = 1, statement_share = 1 }
chain = [{ at_s = 1, depth = 5, count = 3 }]
flood = [{ at_s = 0, for_s = 3, per_s = 7, zipf = 0.5, forbidden_share = 0 }]
reorg = [{ at_s = 1, depth = 6, fate = "drop" }]
fault = [
    { at_s = 0, role = "operator", nodes = [3], kind = "lie" },
    { at_s = 1, for_s = 1, role = "gateway", nodes = [0], kind = "cut" },
    { at_s = 3, for_s = 1, role = "ledger", nodes = [0], kind = "kill" },
]
"#;

const LAYOUT: &str = r#"
operators = 4
key_nodes = 4
gateways = 2
record_one_in = 1
fault = [{ at_s = 2, for_s = 0.5, role = "operator", nodes = [3], kind = "wipe" }]
machines = [
    { count = 3, cores = 1, runs = ["load"] },
    { count = 3, cores = 1, runs = ["ledger"] },
    { count = 2, cores = 1, runs = ["operator", "key", "gateway"] },
]
"#;

/// Reads stop for good, and then a crowd comes.
const COLLAPSE: &str = r#"
name = "collapse"
seed = 1
seconds = 2
drain_s = 3
ledger = { block_ms = 200 }
pad = { mode = "wait", slots = 4, add_ms = 1, mul_ms = 2, input_ms = 3 }
firms = { count = 2, workers = 6, zipf = 1, same_salary = true }
pay = { runs = 1, batch = 2, starts = [1], firm_workers_per_s = 10, payslip_share = 1 }
flood = [
    { at_s = 0, for_s = 4, per_s = 10, zipf = 0.5, forbidden_share = 0 },
    { at_s = 4, for_s = 3, per_s = 1000, zipf = 0.5, forbidden_share = 0 },
]
fault = [{ at_s = 4, role = "key", nodes = [0], kind = "pause" }]
"#;

const COLLAPSE_LAYOUT: &str = r#"
operators = 1
key_nodes = 1
gateways = 4
own_connections = true
machines = [
    { count = 2, cores = 1, runs = ["load"] },
    { count = 2, cores = 1, runs = ["ledger", "mirror", "operator", "key", "gateway"] },
]
"#;

fn lab(dir: &Path, args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_veilpay-lab"));
    command.current_dir(dir).args(args.split_whitespace()).kill_on_drop(true);
    command
}

/// Starts a machine for each entry of `open_files`, which may limit its own.
async fn start(
    dir: &Path,
    ports: &mut Ports,
    [scenario, layout]: [&str; 2],
    open_files: &[Option<u64>],
) -> Vec<Child> {
    fs::write(dir.join("scenario.toml"), scenario).unwrap();
    fs::write(dir.join("layout.toml"), layout).unwrap();
    let hosts: Vec<_> = (0..open_files.len()).map(|machine| format!("127.0.1.{}", 10 + machine)).collect();
    let (list, port) = (hosts.join(","), ports.take().unwrap().port());
    let plan = format!(
        "spread plan plan --scenario scenario.toml --layout layout.toml --hosts {list} --first-port {port}"
    );
    assert!(lab(dir, &plan).status().await.unwrap().success());
    let start = |(at, host)| {
        let run = format!("spread run plan --host {host} --dir {at} --logs {at}/logs");
        let machine = lab(dir, &run).spawn().unwrap();
        if let limit @ Some(_) = open_files[at] {
            let pid = Pid::from_raw(machine.id().unwrap() as i32);
            prlimit(pid, Resource::Nofile, Rlimit { current: limit, maximum: limit }).unwrap();
        }
        machine
    };
    hosts.iter().enumerate().map(start).collect()
}

fn read(file: &Path) -> Value {
    serde_json::from_slice(&fs::read(file).unwrap()).unwrap()
}

/// A busy machine can make a stamp late, which is exit code 3. No other gap passes.
async fn assert_clean(mut command: Command, report: &Path) -> Value {
    assert!(matches!(command.status().await.unwrap().code(), Some(0 | 3)));
    let report = read(report);
    assert!(
        report["not_checked"].as_object().unwrap().keys().all(|gap| gap == "late_stamp"),
        "{}",
        report["notes"]
    );
    report
}

#[tokio::test(flavor = "multi_thread")]
async fn machines_that_each_play_their_part_give_one_clean_report_even_once_the_lead_is_gone() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, mut ports) = (folder.path(), Ports::new("spread"));
    let mut machines = start(dir, &mut ports, [SCENARIO, LAYOUT], &[None; 8]).await;

    let report =
        assert_clean(lab(dir, "spread status plan --wait-s 900"), &dir.join("0/logs/report.json")).await;
    let counts = ["payslip", "cold_payslip", "statement", "firm_total", "funded", "chain_sum", "flood"];
    assert_eq!(counts.map(|class| &report["wait_s"][class]["count"]), [14, 1, 14, 6, 6, 3, 21]);
    // The first flood requests can only be for what set-up made.
    assert!((1..=21).contains(&report["wait_s"]["old_value"]["count"].as_u64().unwrap()));
    let (operations, reads) = funding::counts(&report, 3, 2, 8);
    assert_eq!(report["operations"], 14 * 27 + 3 * 6 + operations);
    assert_eq!(report["checked"]["plaintexts"], 14 * 14 + 6 * 7 + 3 + 21 + reads);
    assert!(report["checked"]["shares"].as_u64() >= Some(3 * 262), "{}", report["checked"]);
    assert!(report["gas_per_payment"].as_f64() > Some(200_000.0));
    // A payment's logs have 27 handles, which no compression can shorten.
    assert!(report["bytes_per_payment"].as_f64() > Some(27.0 * 25.0), "{}", report["bytes_per_payment"]);
    // The run may end before the liar has lost its seat. Any other's loss is an error in the report.
    assert!(report["seats_swapped"].as_u64().is_some_and(|count| count <= 1));
    assert!(report["operator"]["count"] == 3 && report["operator"]["owed_pad_s"].as_f64() > Some(0.0));

    let mut faults: Vec<_> = report["faults"].as_array().unwrap().iter().collect();
    faults.sort_by_key(|fault| fault["kind"].as_str());
    assert_eq!(faults.len(), 5, "{faults:?}");
    for (fault, (name, at_s)) in
        faults.iter().zip([("drop", 1.0), ("cut", 1.0), ("kill", 3.0), ("lie", 0.0), ("wipe", 2.0)])
    {
        assert!([&fault["kind"], &fault["fate"]].iter().any(|it| **it == name), "{fault}");
        assert!(fault["at_s"].as_f64() > Some(at_s - 0.05), "{fault}");
    }
    assert_eq!(report["returns"][0]["node"], "operator-03");
    for role in ["ledger", "witness", "operator", "faulty_operator", "spare", "key", "gateway", "clients"] {
        assert!(report["resources"][role]["memory_mb"]["peak"].as_f64() > Some(0.0), "{role}");
    }
    assert!(dir.join("0/logs/report.svg").exists());

    let is_copied = |file: fs::DirEntry| {
        let copy = fs::read(dir.join("1/records").join(file.file_name()));
        file.file_name() == "ledger.history" || copy.ok() == fs::read(file.path()).ok()
    };
    while !fs::read_dir(dir.join("0/records")).unwrap().flatten().all(is_copied) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    machines[0].kill().await.unwrap();
    let again =
        assert_clean(lab(dir, "spread check plan --dir 1 --report again.json"), &dir.join("again.json"))
            .await;
    assert_eq!(
        [&again["wait_s"], &again["checked"]["plaintexts"]],
        [&report["wait_s"], &report["checked"]["plaintexts"]]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_whose_late_readers_take_every_file_still_counts_every_wait_and_checks_every_answer() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, mut ports) = (folder.path(), Ports::new("collapse"));
    let _machines =
        start(dir, &mut ports, [COLLAPSE, COLLAPSE_LAYOUT], &[Some(128), Some(128), None, None]).await;
    assert_eq!(lab(dir, "spread status plan --wait-s 900").status().await.unwrap().code(), Some(1));

    let report = read(&dir.join("0/logs/report.json"));
    let errors = report["errors"].as_array().unwrap().iter().map(|error| error.as_str().unwrap());
    assert_eq!(
        errors.filter(|error| error.contains("ran out of open files")).count(),
        2,
        "{}",
        report["errors"]
    );
    let flood = &report["wait_s"]["flood"];
    assert!(flood["count"] == 3_040 && flood["p50"] == 1e9, "{flood}");
    assert!(report["violations"]["unanswered"].as_u64() > Some(1_520));

    let waits =
        ["bench", "machine-127.0.1.11"].map(|shard| dir.join(format!("0/records/{shard}.waits.jsonl")));
    let waits = waits.map(|file| fs::read_to_string(file).unwrap()).concat();
    let waits = waits.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let answered = waits.filter(|wait| wait["class"] == "flood" && !wait["ended_s"].is_null()).count() as u64;
    assert!(report["checked"]["plaintexts"].as_u64() >= Some(answered.max(1)), "{}", report["checked"]);
}
