//! Every kind of attack, on a small network that the benchmark did not start. Needs the `veilpay` binary to be built.

use std::{fs, process::Stdio};

use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};
use veilpay_localnet::{Options, Plan, Registrar};
use veilpay_node::identity_file;
use veilpay_scenario::{Pad, Scenario};

const SCENARIO: &str = r#"
name = "attacks"
seed = 1
seconds = 1
ledger = { block_ms = 200 }
pad = { mode = "wait", slots = 4, add_ms = 1, mul_ms = 5, input_ms = 10 }
firms = { count = 1, workers = 2, zipf = 1, same_salary = false }
pay = { runs = 1, batch = 2, starts = [1], firm_workers_per_s = 10, payslip_share = 1 }
attack = [
    { at_s = 0, for_s = 2, kind = "junk", per_s = 110, accounts = 3, quota_s = 0.55 },
    { at_s = 0, for_s = 0.6, kind = "chain", per_s = 600, accounts = 2 },
    { at_s = 0, for_s = 1, kind = "reader", per_s = 3, accounts = 2 },
    { at_s = 1, for_s = 1, kind = "stuffing", per_s = 2, accounts = 1 },
]
"#;

#[tokio::test(flavor = "multi_thread")]
async fn every_attack_reaches_the_ledger_is_checked_and_stays_out_of_the_honest_figures() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    let pad = SCENARIO.parse::<Scenario>().unwrap().pad;
    let unpadded = Pad { add_ms: 0.0, mul_ms: 0.0, input_ms: 0.0, ..pad };
    let registrar =
        Registrar::Account(identity_file::read_or_create(&dir.join("registrar.key")).unwrap().address());
    let net = Plan::new(dir.join("net"), Options { pad, registrar, ..Options::small() })
        .unwrap()
        .start()
        .await
        .unwrap();
    identity_file::write(&dir.join("funder.key"), net.plan().funder()).unwrap();
    fs::write(dir.join("scenario.toml"), SCENARIO).unwrap();

    let args = "bench --scenario scenario.toml --report report.json --network net/network.toml --funder funder.key \
                --registrar registrar.key --junk-input-bytes 100";
    let mut command = Command::new(env!("CARGO_BIN_EXE_veilpay-lab"));
    command.current_dir(dir).args(args.split(' ')).stderr(Stdio::piped()).kill_on_drop(true);
    let mut bench = command.spawn().unwrap();
    let mut lines = BufReader::new(bench.stderr.take().unwrap()).lines();
    while let Some(line) = lines.next_line().await.unwrap() {
        eprintln!("{line}");
        if line.contains("waiting for the pad to be turned off") {
            (0..4).for_each(|operator| net.set_pad(operator, unpadded).unwrap());
        }
    }
    assert!(bench.wait().await.unwrap().success());

    let report: Value = serde_json::from_slice(&fs::read(dir.join("report.json")).unwrap()).unwrap();
    let attacks = report["attacks"].as_array().unwrap();
    let each = |path| {
        attacks.iter().map(|attack| attack.pointer(path).unwrap().as_u64().unwrap()).collect::<Vec<_>>()
    };
    for path in ["/scheduled", "/sent", "/served"] {
        assert_eq!(each(path), [220, 360, 3, 2], "{path}");
    }
    // Four sums with their negations. Each chain has 60 links in its first block, and then 100 to ask for.
    assert_eq!(each("/handles_requested"), [4 * 2, 2 * (60 + 100 + 100), 3 * 32, 0]);
    assert_eq!(each("/gas")[2..], [0, 2_000_000_000]);
    assert_eq!(report["attack"]["operations"], 2 * 220 + 4 + 360, "as counted on the finalized ledger");

    assert_eq!(
        report["attack"]["covered_pad_s"], 0.55,
        "three accounts share one quota, and set-up took none of it"
    );

    // A batch's verdict takes three operations. A small firm's funding takes four, and reads a check.
    assert_eq!([&report["operations"], &report["best_effort_operations"]], [2 * 27 + 7, 0]);
    assert_eq!([&report["funding"]["operations"], &report["funding"]["reads"]], [7, 1]);
    assert_eq!(report["wait_s"]["funded"]["count"], 1);
    assert_eq!(report["wait_s"]["payslip"]["count"], 2);
    // The first worker starts cold, and opens the other 13 amounts too, as `veilpay payslip` does.
    assert_eq!(report["wait_s"]["cold_payslip"]["count"], 1);
    assert_eq!(
        report["checked"]["plaintexts"],
        2 + 13 + 7 + 1 + each("/handles_requested").iter().sum::<u64>()
    );
    let seconds = |key: &str| report["operator"][key].as_f64().unwrap();
    assert!(seconds("owed_pad_s") > 2.0 * 0.056 && seconds("pad_s") >= seconds("owed_pad_s"), "{report:#}");
}
