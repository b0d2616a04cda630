//! The benchmark against a network that it did not start. Needs the `veilpay` binary to be built.

mod funding;

use std::{fs, path::Path, process::Stdio, time::SystemTime};

use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};
use veilpay_localnet::{Ledger, Options, Plan};
use veilpay_node::identity_file;

const SCENARIO: &str = r#"
name = "elsewhere"
seed = 1
seconds = 3
ledger = { block_ms = 200 }
pad = { mode = "cpu", slots = 2, add_ms = 0, mul_ms = 0, input_ms = 0 }
firms = { count = 3, workers = 7, zipf = 1, same_salary = true }
pay = { runs = 2, batch = 2, starts = [1], firm_workers_per_s = 10, payslip_share = 1, statement_share = 1 }
flood = [{ at_s = 0, for_s = 3, per_s = 7, zipf = 0.5, forbidden_share = 0 }]
reorg = [{ at_s = 2, depth = 6, fate = "drop" }]
"#;

fn lab(dir: &Path, args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_veilpay-lab"));
    command.current_dir(dir).args(args.split_whitespace()).kill_on_drop(true);
    command
}

/// Returns once the process waits for its start file.
async fn ready(dir: &Path, args: &str) -> Child {
    let shared = "--scenario scenario.toml --network net/network.toml --funder funder.key --start-file go";
    let mut child = lab(dir, &format!("{args} {shared}")).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    let mut said = String::new();
    while !said.contains("ready") {
        said += &lines.next_line().await.unwrap().unwrap_or_else(|| panic!("it ended early: {said}"));
    }
    tokio::spawn(async move { tokio::io::copy(lines.get_mut(), &mut tokio::io::stderr()).await });
    child
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_starts_at_a_given_time_leaves_a_history_that_gives_a_clean_report() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    let options = Options { ledger: Ledger::Bundled { nodes: 1, control: true }, ..Options::small() };
    let net = Plan::new(dir.join("net"), options).unwrap().start().await.unwrap();
    identity_file::write(&dir.join("funder.key"), net.plan().funder()).unwrap();
    fs::write(dir.join("scenario.toml"), SCENARIO).unwrap();

    let control = net.plan().control_url().unwrap();
    let args = format!("bench --report early.json --history history --control {control}");
    let mut bench = ready(dir, &args).await;
    let start_unix_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 2;
    fs::write(dir.join("go.new"), start_unix_s.to_string()).unwrap();
    fs::rename(dir.join("go.new"), dir.join("go")).unwrap();

    assert!(bench.wait().await.unwrap().success());
    assert!(lab(dir, "check history --report merged.json").status().await.unwrap().success());

    let report: Value = serde_json::from_slice(&fs::read(dir.join("merged.json")).unwrap()).unwrap();
    let counts = ["payslip", "statement", "firm_total", "funded", "flood"]
        .map(|class| &report["wait_s"][class]["count"]);
    assert_eq!(counts, [14, 14, 6, 6, 21]);
    // The first flood requests can only be for what set-up made.
    assert!((1..=21).contains(&report["wait_s"]["old_value"]["count"].as_u64().unwrap()));
    let faults = report["faults"].as_array().unwrap();
    assert!(faults.len() == 1 && faults[0]["fate"] == "drop" && faults[0]["at_s"].as_f64() >= Some(2.0));
    let measured: Value = serde_json::from_slice(&fs::read(dir.join("history/bench.json")).unwrap()).unwrap();
    let gas = |part: &str| measured["offered"]["gas"][part].as_f64().unwrap();
    assert_eq!(gas("payments"), 14.0);
    assert_eq!(gas("requests"), 0.0, "payslips and statements skip the ledger");
    assert!(gas("pay_transactions") > 14.0 * 200_000.0, "a payment alone takes more");
    assert!(gas("funding_transactions") > 3.0 * 100_000.0, "each firm funds at least once");
    let all_gas = gas("pay_transactions") + gas("funding_transactions") + gas("funding_requests");
    assert_eq!(report["gas_per_payment"], (all_gas / 14.0).round());
    assert!(report["gas_per_hire"].as_f64() > Some(200_000.0));
    let (operations, reads) = funding::counts(&report, 3, 2, 8);
    assert_eq!(report["operations"], 14 * 27 + operations);
    assert_eq!(report["checked"]["plaintexts"], 14 * 14 + 6 * 7 + 21 + reads);
    assert_eq!(report["operator"]["count"], 4);
    assert!(dir.join("merged.svg").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn firms_that_pay_in_a_token_fund_their_runs_and_their_advances() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    let net = Plan::new(dir.join("net"), Options::small()).unwrap().start().await.unwrap();
    identity_file::write(&dir.join("funder.key"), net.plan().funder()).unwrap();
    let calm = SCENARIO.split("reorg").next().unwrap().replace("same_salary", "token = true, same_salary");
    let credit = "credit = [{ at_s = 0, for_s = 2, per_s = 1, over_limit_share = 0 }]";
    fs::write(dir.join("scenario.toml"), calm + credit).unwrap();

    let args =
        "bench --scenario scenario.toml --network net/network.toml --funder funder.key --report out.json";
    let output = lab(dir, args).output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stderr, output.stdout].concat()));
    let report: Value = serde_json::from_slice(&fs::read(dir.join("out.json")).unwrap()).unwrap();
    assert_eq!(["payslip", "funded", "credit"].map(|class| &report["wait_s"][class]["count"]), [14, 6, 2]);
    let funding_gas = 14.0 * report["funding"]["gas_per_payment"].as_f64().unwrap();
    assert!(funding_gas > 3.0 * 600_000.0, "each firm credits its payees at least once");
}

#[tokio::test]
async fn an_impossible_scenario_is_refused_before_anything_starts() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("scenario.toml"), SCENARIO.replace("depth = 6", "depth = 7")).unwrap();
    let output =
        lab(folder.path(), "bench --scenario scenario.toml --report out.json").output().await.unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("`reorg[0].depth` is 7"));
}
