use std::{fs, path::PathBuf, process::Command};

use proptest::prelude::*;
use veilpay_scenario::{Role, Scenario, Stream, firm_sizes};

const STORM: &str = include_str!("../../../scenarios/storm.toml");

fn folder() -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn error_after(old: &str, new: &str) -> String {
    assert!(STORM.contains(old));
    STORM.replacen(old, new, 1).parse::<Scenario>().unwrap_err().to_string()
}

#[test]
fn every_shipped_scenario_has_the_schedule_of_ideal_py_to_the_bit() {
    // Times travel as their bits, so that no decimal parser stands between the two.
    let script = "import ideal, json, struct, sys, tomllib\n\
        due = ideal.pay_transactions(tomllib.load(open(sys.argv[1], 'rb')))\n\
        print(json.dumps([(struct.unpack('Q', struct.pack('d', at))[0], n) for at, n in due]))";
    let files = fs::read_dir(folder()).unwrap().map(|entry| entry.unwrap().path());
    let files: Vec<_> = files.filter(|path| path.extension().is_some_and(|end| end == "toml")).collect();
    assert!(files.len() >= 9);
    for file in files {
        let scenario: Scenario = fs::read_to_string(&file).unwrap().parse().unwrap();
        let mut python = Command::new("python3");
        let output = python.args(["-B", "-c", script]).arg(&file).current_dir(folder()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let theirs: Vec<(u64, usize)> = serde_json::from_slice(&output.stdout).unwrap();
        let ours =
            scenario.pay_transactions().into_iter().map(|pay| (pay.due_s.to_bits(), pay.workers.len()));
        assert!(ours.eq(theirs), "{} differs", file.display());
    }
}

#[test]
fn an_unknown_field_is_named() {
    assert!(error_after("batch = 20", "batch = 20\nbatches = 3").contains("unknown field `batches`"));
}

#[test]
fn an_impossible_value_is_named_with_what_would_do() {
    assert_eq!(error_after("batch = 20", "batch = 201"), "`pay.batch` is 201, but must be between 1 and 200");
    for (old, new, field) in [
        ("workers = 2000", "workers = 119", "`firms.workers`"),
        ("starts = [1, 1, 1, 0]", "starts = [0, 0]", "`pay.starts`"),
        ("seconds = 180", "seconds = nan", "`seconds`"),
        ("forbidden_share = 0.2", "forbidden_share = 1.2", "`flood[0].forbidden_share`"),
        ("depth = 6", "depth = 7", "`reorg[0].depth`"),
        ("every_s = 23", "every_s = 0", "`reorg[1].every_s`"),
        ("nodes = [0, 7, 12]", "nodes = [0, 20]", "`fault[0].nodes`"),
        (
            "role = \"ledger\"\nnodes = [0]\nkind = \"kill\"",
            "role = \"ledger\"\nnodes = [0]\nkind = \"lie\"",
            "kind",
        ),
    ] {
        let error = error_after(old, new);
        assert!(error.contains(field), "{error}");
    }
}

#[test]
fn impossible_attacks_replacements_and_ledgers_are_named() {
    let attack = "[[attack]]\nat_s = 1\nfor_s = 1\nkind = 'junk'\nper_s = 1";
    let fault = "[[fault]]\nat_s = 1\nnodes = [2]";
    for (table, error) in [
        (format!("{attack}\naccounts = 0"), "`attack[0].accounts`"),
        (format!("{attack}\naccounts = 1\nquota_s = -1"), "`attack[0].quota_s`"),
        ("[[replace]]\nat_s = 1\nrole = 'gateway'\nnodes = [0]".into(), "`replace[0].role`"),
        ("[[replace]]\nat_s = 1\nrole = 'operator'\nnodes = []".into(), "`replace[0].nodes`"),
        ("[[replace]]\nat_s = 1\nrole = 'key'\nnodes = [13]".into(), "`replace[0].nodes`"),
        (format!("{fault}\nrole = 'key'\nkind = 'stall'"), "only gateways stall"),
        (format!("{fault}\nrole = 'gateway'\nkind = 'pester'"), "only operators and key nodes pester"),
    ] {
        let refusal = format!("{STORM}\n{table}").parse::<Scenario>().unwrap_err().to_string();
        assert!(refusal.contains(error), "{refusal}");
    }
    assert!(error_after("[ledger]", "[ledger]\nnodes = 2").contains("must be 1 or 3"));
    assert!(error_after("[pay]", "[pay]\nstatement_share = 2").contains("`pay.statement_share`"));
    assert!(error_after("[[flood]]", "[[flood]]\nvia = 'post'").contains("unknown variant `post`"));
}

#[test]
fn impossible_regions_and_spares_are_named() {
    let far = fs::read_to_string(folder().join("national-far.toml")).unwrap();
    for (old, new, error) in [
        ("spares = 3", "spares = 7", "`spares` is 7, but must be at most 6"),
        ("[90, 145, 240]", "[90, 145]", "expected three round trips"),
        ("[90, 145, 240]", "[90, 145, 240, 9]", "expected three round trips"),
        ("[90, 145, 240]", "[90, -1, 240]", "`regions.round_trip_ms`"),
        ("loss = 0.001", "loss = 1", "`regions.loss`"),
        ("mbit_s = 1000", "mbit_s = 0", "`regions.mbit_s`"),
        ("nodes = [0]", "nodes = [20]", "`fault[3].nodes`"),
    ] {
        let refusal = far.replacen(old, new, 1).parse::<Scenario>().unwrap_err().to_string();
        assert!(refusal.contains(error), "{refusal}");
    }
}

#[test]
fn a_ledger_that_loses_its_disk_has_three_nodes() {
    let small = fs::read_to_string(folder().join("payday-small.toml")).unwrap();
    let with = |kind, node| {
        format!("{small}\n[[fault]]\nat_s = 1\nrole = 'ledger'\nnodes = [{node}]\nkind = '{kind}'")
    };
    let nodes = |text: String| text.parse::<Scenario>().ok().map(|scenario| scenario.ledger_nodes());
    assert_eq!(nodes(with("kill", 0)), Some(1));
    assert_eq!(nodes(with("kill", 2)), None);
    assert_eq!(nodes(with("wipe", 2)), Some(3));
    assert_eq!(nodes(with("wipe", 0).replace("[ledger]", "[ledger]\nnodes = 1")), None);
}

#[test]
fn reorganizations_repeat_until_the_load_ends() {
    let storm: Scenario = STORM.parse().unwrap();
    let deep: Vec<f64> = storm.reorg_schedule().iter().filter(|r| r.depth == 6).map(|r| r.at_s).collect();
    assert_eq!(deep, [12.0, 49.0, 86.0, 123.0, 160.0]);
}

#[test]
fn a_quorum_is_lost_only_by_faults_that_never_heal() {
    let mut storm: Scenario = STORM.parse().unwrap();
    assert!(storm.quorum_at_end());
    assert_eq!(storm.faultless(Role::Operator), [19]);
    storm.faults.iter_mut().find(|fault| fault.nodes == [1, 2, 3, 4, 5]).unwrap().for_s = None;
    assert!(!storm.quorum_at_end());
    assert!(storm.has_quorum_at_end(Role::Operator));
    assert!(storm.can_accept_at_end(), "handles need no key nodes");
}

#[test]
fn a_stream_is_spread_evenly_over_its_time() {
    let stream = Stream { at_s: 5.0, for_s: 30.0, per_s: 0.1 };
    assert_eq!(stream.due_times_s().collect::<Vec<_>>(), [5.0, 15.0, 25.0]);
    assert_eq!(Stream { per_s: 0.0, ..stream }.due_times_s().count(), 0);
}

proptest! {
    #[test]
    fn every_worker_is_in_one_firm(count in 1usize..300, spare in 0usize..100_000, zipf in 0.0..4.0) {
        let sizes = firm_sizes(count, count + spare, zipf);
        prop_assert_eq!(sizes.iter().sum::<usize>(), count + spare);
        prop_assert!(sizes.iter().all(|&size| size >= 1));
    }

    #[test]
    fn damaged_files_never_panic(at in 0..STORM.len(), text in "[ -~\n]{0,6}") {
        let _ = format!("{}{text}{}", &STORM[..at], &STORM[at + 1..]).parse::<Scenario>();
    }
}
