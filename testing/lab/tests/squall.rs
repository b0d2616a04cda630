//! A short storm on all 37 processes: every kind of load, fault and reorganization.

use std::fs;
use std::process::Command;

use serde_json::Value;
use veilpay_checker::{Gap, History, check};
use veilpay_scenario::Scenario;

#[test]
fn a_short_storm_breaks_no_promise() {
    let mut dir = tempfile::tempdir().unwrap();
    let (report, history) = (dir.path().join("report.json"), dir.path().join("history"));
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/squall.toml");
    let mut bench = Command::new(env!("CARGO_BIN_EXE_veilpay-lab"));
    bench.args(["bench", "--scenario", scenario]).arg("--report").arg(&report).arg("--history").arg(&history);
    let output = bench.output().unwrap();
    // A busy machine can make a stamp late, which is exit code 3. No other gap passes below.
    let has_passed = matches!(output.status.code(), Some(0 | 3));
    dir.disable_cleanup(!has_passed);
    let said = [output.stderr, output.stdout].concat();
    assert!(has_passed, "{}see {}", String::from_utf8_lossy(&said), history.display());

    let report: Value = serde_json::from_slice(&fs::read(report).unwrap()).unwrap();
    assert_eq!(report["wait_s"]["payslip"]["count"], 144);
    assert_eq!(report["wait_s"]["cold_payslip"]["count"], 3);
    assert_eq!(report["wait_s"]["funded"]["count"], 48);
    // Each of the twelve runs of the firms that are short of quota ends with at least one such payment.
    assert!(report["best_effort_operations"].as_u64().unwrap() >= 12 * 27, "{report:#}");
    let planned: Scenario = fs::read_to_string(scenario).unwrap().parse().unwrap();
    let faults: usize = planned.faults.iter().map(|fault| fault.nodes.len()).sum();
    assert_eq!(report["faults"].as_array().unwrap().len(), faults + planned.reorg_schedule().len());

    // A first draw is not due in a block before its cover is proved. So when an advance is due, only a deposit is too.
    let waits = fs::read_to_string(history.join("bench.waits.jsonl")).unwrap();
    let waits: Vec<Value> = waits.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(waits.iter().any(|wait| wait["class"] == "credit"));
    let due_times_s = |class: &'static str| {
        waits.iter().filter(move |wait| wait["class"] == class).map(|wait| wait["due_s"].as_f64().unwrap())
    };
    for due_s in due_times_s("credit").filter(|&due_s| due_s != planned.chains[0].at_s) {
        let count = due_times_s("inclusion").filter(|&it| it == due_s).count();
        assert_eq!(count, 1, "so many transactions were due in a block at {due_s} s");
    }

    // A calm, or a checker that looked at nothing, would have passed so far.
    let verdict = check(&History::load(&history).unwrap());
    assert!(verdict.is_clean_but_for(&[Gap::LateStamp]) && verdict.delayed == 0, "{verdict}");
    assert!(verdict.checked.plaintexts > 144 && verdict.checked.shares > 9 * 144, "{verdict}");
    assert!(verdict.checked.direct_requests >= 144, "every payslip should be read directly: {verdict}");
    assert!(verdict.dissent.keys().eq(&[0, 7, 12, 15]), "exactly the liars should dissent: {verdict}");
}
