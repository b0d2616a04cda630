use serde_json::{Value, json};
use veilpay_adversary::Injection;
use veilpay_scenario::{Attack, AttackKind, FaultKind};

use veilpay_scenario::Regions;

use super::*;
use crate::{
    measure::{
        AttackCounts, AttackOutcome, Attacked, Fates, Metric, Offered, Operations, RoundTrips, Sample,
        waits_file,
    },
    milestone::Milestone,
    records::Records,
};

/// Ten payments, of which one operator adopted one, and one payslip that never opened.
fn measured() -> Measurements {
    let work = OperatorWork { pad_s: 2.8, cpu_s: 2.827, ..OperatorWork::default() };
    let adopter = OperatorWork { adopted: 27, adopted_pad_s: 0.28, extra_adds: 16, ..work };
    let payslip = |ended_s| Wait { class: Class::Payslip, due_s: 1.0, ended_s };
    Measurements {
        ended_s: 140.0,
        operations: Operations { adds: 210, muls: 50, inputs: 10 },
        drained_at_s: Some(135.0),
        operators: vec![work, adopter],
        offered: Offered { waits: [Some(9.5), Some(9.0), None].map(payslip).into(), ..Offered::default() },
        ..Measurements::new(include_str!("../../../../scenarios/payday-small.toml").parse().unwrap())
    }
}

fn report(measured: &Measurements) -> Report {
    let mut verdict = Verdict::default();
    count_open_waits(measured, &mut verdict);
    Report::new(measured, &verdict)
}

fn as_json(measured: &Measurements) -> Value {
    serde_json::to_value(report(measured)).unwrap()
}

#[test]
fn the_report_has_every_key_that_the_readme_shows() {
    let readme = include_str!("../../../../scenarios/README.md");
    let example = readme.split("```jsonc").nth(1).unwrap().split("```").next().unwrap();
    let without_comments: String = example.lines().map(|line| line.split("//").next().unwrap()).collect();
    let example: BTreeMap<String, Value> = serde_json::from_str(&without_comments).unwrap();

    let mut measured = measured();
    let classes: Vec<&String> = example["wait_s"].as_object().unwrap().keys().collect();
    let classes: Vec<Class> = serde_json::from_value(json!(classes)).unwrap();
    measured.offered.waits.extend(classes.into_iter().map(|class| Wait { class, due_s: 0.0, ended_s: None }));
    let report = as_json(&measured);
    for (key, value) in &example {
        assert!(!report[key].is_null(), "{key}");
        for inner in value.as_object().into_iter().flat_map(|object| object.keys()) {
            assert!(!report[key][inner].is_null(), "{key}.{inner}");
        }
    }
}

#[test]
fn pad_is_owed_for_the_ledger_less_what_was_adopted_plus_extra_additions() {
    let report = as_json(&measured());
    assert_eq!(report["operator"]["owed_pad_s"], 2.7, "the mean of 2.8 and 2.8 - 0.28 + 0.08");
    assert_eq!(report["operator"]["overhead_us_per_op"], 100.0);
    assert_eq!(report["ops_per_s"], 2.0);
}

/// A chain of 100 links, of which so many were sent, and so many computed by each operator.
fn attacked(sent: u64, computed: u64) -> Measurements {
    let mut measured = measured();
    let attack =
        Attack { at_s: 0.0, for_s: 1.0, kind: AttackKind::Chain, per_s: 100.0, accounts: 1, quota_s: 0.0 };
    measured.scenario.attacks.push(attack);
    let counts = AttackCounts { schedule: Fates { sent, ..Fates::default() }, ..AttackCounts::default() };
    measured.attacked = Attacked {
        outcomes: vec![AttackOutcome { form: String::new(), counts, error: None }],
        operations: Operations { muls: sent, ..Operations::default() },
        best_effort: Operations { muls: sent - 3, ..Operations::default() },
        resolved_in_s: Some(1.0),
    };
    measured.operators.iter_mut().for_each(|work| work.for_attackers.muls = computed);
    measured
}

#[test]
fn of_the_attackers_operations_only_those_computed_are_owed_and_none_is_counted() {
    let report = as_json(&attacked(100, 4));
    assert_eq!(report["operator"]["owed_pad_s"], 2.8);
    assert_eq!((&report["operations"], &report["attack"]["operations"]), (&json!(270), &json!(100)));
    assert_eq!(
        (&report["attack"]["covered"], &report["attack"]["covered_pad_s"]),
        (&json!(3), &json!(0.075))
    );
}

#[test]
fn an_attack_that_fell_short_or_was_never_served_is_an_error() {
    let errors = |measured| attacks::errors(&measured).join("\n");
    assert_eq!(errors(attacked(90, 1)), "");
    assert!(errors(attacked(89, 1)).contains("sent 89 of 100"));
    assert!(errors(attacked(100, 0)).contains("no operator evaluated"));
    let mut unresolved = attacked(100, 1);
    unresolved.attacked.resolved_in_s = None;
    assert!(errors(unresolved).contains("ten minutes"));
}

#[test]
fn paying_less_pad_than_is_owed_is_an_error() {
    let mut measured = measured();
    assert!(report(&measured).errors.is_empty());
    measured.operators[0].pad_s = 2.5;
    assert_eq!(report(&measured).errors, ["operators paid 2.65 s of pad on average, but owed 2.7 s"]);
}

#[test]
fn operators_that_restarted_owe_the_pad_of_what_they_have_evaluated_since() {
    let mut measured = measured();
    measured.operators =
        vec![OperatorWork { pad_s: 0.5, owed_since_restart_s: Some(1.0), ..OperatorWork::default() }];
    assert_eq!(report(&measured).errors, ["operators paid 0.5 s of pad on average, but owed 1 s"]);
    measured.operators[0].pad_s = 1.02;
    let report = report(&measured);
    assert_eq!((report.errors.len(), report.operator.pad_over_owed), (0, Some(1.02)));
}

#[test]
fn no_pad_is_said_to_be_paid_if_no_operator_was_measured() {
    let mut measured = measured();
    measured.operators.clear();
    assert_eq!(report(&measured).operator.pad_over_owed, None);
}

#[test]
fn recovery_is_the_longest_wait_after_a_repair_of_a_request_due_before_it() {
    let mut measured = measured();
    assert_eq!(report(&measured).recovery_s, 0.0, "no fault ends");
    measured.scenario.faults[0].for_s = Some(5.0);
    assert_eq!(report(&measured).recovery_s, NEVER_S);
    measured.offered.waits[2].due_s = 5.5;
    assert_eq!(report(&measured).recovery_s, 4.5);
}

#[test]
fn a_pad_that_waits_is_not_taken_off_the_cpu_time() {
    let mut measured = measured();
    measured.scenario.pad.mode = PadMode::Wait;
    assert_eq!(report(&measured).operator.overhead_us_per_op, rounded(2.827e6 / 270.0));
}

#[test]
fn an_open_wait_is_unanswered_unless_the_faults_left_no_quorum() {
    let mut measured = measured();
    let report = as_json(&measured);
    assert_eq!(report["wait_s"], json!({"payslip": {"count": 3, "p50": 8.5, "p99": 1e9, "max": 1e9}}));
    assert_eq!((&report["violations"]["unanswered"], &report["delayed"]), (&json!(1), &json!(0)));

    measured.scenario.faults[0].nodes = (0..7).collect();
    let report = as_json(&measured);
    assert_eq!((&report["violations"]["unanswered"], &report["delayed"]), (&json!(0), &json!(1)));
}

#[test]
fn a_run_with_a_shard_missing_is_incomplete_and_keeps_the_waits_that_it_had_saved() {
    let folder = tempfile::tempdir().unwrap();
    let history = folder.path();
    Measurements { other_shards: vec!["a".into(), "b".into()], ..measured() }.save(history).unwrap();
    Records { dir: history.into(), writer: "a".into() }.note(Milestone::Played, &measured().offered).unwrap();
    let line = json!(measured().offered.waits[0]).to_string() + "\n";
    fs::write(waits_file(history, "a"), line.repeat(4)).unwrap();
    fs::write(waits_file(history, "b"), line.repeat(2) + &line[..9]).unwrap();
    let merged = Measurements::load(history).unwrap().unwrap().offered;
    assert_eq!(merged.waits.len(), 6);
    assert_eq!(merged.errors, ["b has not played all of its load"]);
}

#[test]
fn a_fault_that_no_machine_inflicted_is_an_error() {
    let errors = report(&Measurements { plays_faults: true, ..measured() }).errors;
    assert_eq!(errors, ["only 0 of 6 faults and reorganizations were inflicted"]);
}

#[test]
fn a_limit_is_missed_by_a_figure_that_is_too_high_or_absent() {
    let report = report(&measured());
    let missed =
        report.limits.iter().filter(|limit| !limit.held).map(|limit| (&*limit.figure, limit.measured));
    assert_eq!(
        missed.collect::<Vec<_>>(),
        [("wait_s.firm_total.p99", None), ("wait_s.payslip.p99", Some(NEVER_S))]
    );
    assert!(report.limits.len() == 4 && !report.limits_held);
}

#[test]
fn a_wiped_operators_time_counts_across_its_restart_and_its_return_is_timed() {
    use Metric::{CpuS, Head, Ready, RecordedThrough};
    let mut measured = measured();
    let seconds = [
        [10.0, 50.0, 1.0, 44.0],
        [12.0, 51.0, 1.0, 45.0],
        [1.0, 9.0, 0.0, 0.0],
        [3.0, 53.0, 1.0, 50.0],
        [4.0, 54.0, 1.0, 51.0],
    ];
    let sample = |(values, second): ([f64; 4], u8)| Sample {
        unix_s: second.into(),
        name: "operator-05".into(),
        role: "operator".into(),
        machine: String::new(),
        values: [CpuS, Head, Ready, RecordedThrough].into_iter().zip(values).collect(),
    };
    measured.samples = seconds.into_iter().zip(0..).map(sample).collect();
    let what = Injected::Fault { kind: FaultKind::Wipe, role: Role::Operator, node: 5 };
    measured.injections.push(Injection { what, at_unix_s: 1.2, healed_unix_s: Some(1.5) });
    assert_eq!(cpu_s(&measured)["operator"], (1, 6.0));
    let report = as_json(&measured);
    assert_eq!(report["resources"]["operator"]["cores"]["peak"], 1.667);
    assert_eq!(["ready_in_s", "history_in_s"].map(|key| &report["returns"][0][key]), [1.5, 2.5]);
}

#[test]
fn the_summary_ends_with_the_number() {
    let mut measured = measured();
    measured.offered.waits.pop();
    assert!(report(&measured).to_string().ends_with("\npayslip p99 8.50 s\n"));
}

#[test]
fn asks_are_counted_for_each_allowed_request_and_without_the_rigs_own() {
    let mut measured = measured();
    measured.offered.waits.push(Wait { class: Class::SmallFirmPayslip, due_s: 1.0, ended_s: None });
    (measured.asks, measured.offered.rig_asks) = (139, 100);
    assert_eq!(report(&measured).asks_per_request, 13.0);
}

#[test]
fn the_report_says_which_parts_of_the_benchmark_held_the_run_up() {
    let mut measured = measured();
    let delays = [("fronts", 0.01), ("verifiers", 2.0)];
    measured.offered.delays_s = delays.map(|(queue, s)| (queue.into(), Percentiles::of([s]).unwrap())).into();
    assert_eq!(report(&measured).harness.bottlenecks, ["verifiers"]);
    measured.offered.lateness_s = 1.0;
    assert!(report(&measured).to_string().contains("THE BENCHMARK WAS A BOTTLENECK: verifiers, load\n"));
}

#[test]
fn links_that_were_better_than_the_scenarios_are_an_error() {
    let mut measured = measured();
    measured.scenario.regions =
        Some(Regions { round_trip_ms: [90.0, 145.0, 240.0], loss: 0.01, mbit_s: 10.0 });
    let trips = |ms, lost: usize| RoundTrips { sent: 10_000, times_ms: vec![ms; 10_000 - lost] };
    measured.round_trips = [trips(91.0, 199), trips(146.0, 170), trips(241.0, 400)];
    assert_eq!(report(&measured).errors, [""; 0]);
    assert_eq!(as_json(&measured)["regions"]["links"][0]["loss"], 0.01);

    measured.round_trips = [trips(0.2, 199), trips(146.0, 0), trips(241.0, 10_000)];
    assert_eq!(
        report(&measured).errors,
        [
            "between regions 0 and 1, a round trip took only 0.2 ms",
            "between regions 0 and 2, only 0 of 10000 probes were lost, and not about 199",
            "between regions 1 and 2, no probe came back"
        ]
    );
}

#[test]
fn what_could_not_be_checked_does_not_pass() {
    let with = |gap| Verdict { not_checked: [(gap, 1)].into(), ..Verdict::default() };
    assert_eq!(Outcome::of(&Verdict::default(), &[]), Outcome::Passed);
    assert_eq!(Outcome::of(&with(Gap::UnwatchedOperator), &[]), Outcome::Passed);
    assert_eq!(Outcome::of(&with(Gap::UnopenedCheckpoint), &[]), Outcome::Inconclusive);
    assert_eq!(Outcome::of(&with(Gap::LateStamp), &[]), Outcome::Inconclusive);
    assert_eq!(Outcome::of(&with(Gap::LateStamp), &["a node died".into()]), Outcome::Failed);
}
