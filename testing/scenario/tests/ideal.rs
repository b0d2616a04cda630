use std::{fs, process::Command};

use serde_json::Value;
use veilpay_scenario::Scenario;

#[test]
fn the_ideal_waits_are_those_that_ideal_py_prints() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
    for name in ["rush", "rush-mixed", "payday-local", "payday-quarter", "overload"] {
        let file = format!("{folder}/{name}.toml");
        let output =
            Command::new("python3").args(["-B", "ideal.py", &file]).current_dir(folder).output().unwrap();
        let theirs: Value = serde_json::from_slice(&output.stdout).unwrap();
        let theirs = ["payslip_p99_s", "statement_p99_s"].map(|key| theirs[key].as_f64().unwrap_or(0.0));
        let ours = fs::read_to_string(file).unwrap().parse::<Scenario>().unwrap().ideal_waits();
        assert_eq!([ours.payslip_p99_s, ours.statement_p99_s], theirs, "{name}");
    }
}
