//! The report of `scenarios/README.md`, worked out from a saved history.

mod attacks;
mod by_time;
mod limits;
mod plot;
mod regions;
mod resources;
mod table;
mod time_spent;

use std::{collections::BTreeMap, fs, path::Path, time::Instant};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use veilpay_adversary::Injected;
use veilpay_checker::{Checked, Gap, Verdict, Violations};
use veilpay_scenario::{PadMode, Role};

pub use self::resources::cpu_s;
use crate::{
    measure::{
        Class, Measurements, NEVER_S, OperatorWork, Percentiles, Wait, busiest_rate_per_s, rates_per_s,
    },
    quotas,
};

/// Operators' counters are sums of rounded times.
const PAD_TOLERANCE: f64 = 1e-3;
/// The benchmark is a bottleneck once it adds half a block to the waits.
const OWN_DELAY_S: f64 = 0.5;

#[derive(Debug, Serialize)]
pub struct Report {
    scenario: String,
    seed: i64,
    commit: String,
    pad_mode: PadMode,
    machines: usize,
    cores: usize,
    operations: u64,
    /// Those of them that no quota covered.
    best_effort_operations: u64,
    /// Each firm's quota, over the work that it sends.
    quota_multiple: u64,
    ops_per_s: f64,
    decryptions_per_s: f64,
    /// The same for each five seconds of the clock.
    decryptions_per_s_by_time: Vec<u32>,
    wait_s: BTreeMap<Class, Percentiles>,
    by_time: by_time::ByTime,
    drain_s: f64,
    recovery_s: f64,
    asks_per_request: f64,
    gas_per_payment: f64,
    bytes_per_payment: f64,
    /// Spent in set-up, and so not counted for a payment.
    gas_per_hire: f64,
    gas_per_firm: f64,
    funding: Funding,
    checkpoint_lag_blocks: u64,
    seats_swapped: usize,
    committee_changes: usize,
    faults: Vec<Fault>,
    /// The links as they were measured.
    #[serde(skip_serializing_if = "Option::is_none")]
    regions: Option<regions::Distance>,
    returns: Vec<resources::Return>,
    attack: attacks::Total,
    attacks: Vec<attacks::Attack>,
    operator: Operator,
    violations: Violations,
    delayed: u64,
    errors: Vec<String>,
    limits: Vec<limits::Judged>,
    /// Whether the run held them all, with no violation or error, and without the benchmark being a bottleneck.
    limits_held: bool,
    checked: Checked,
    not_checked: BTreeMap<Gap, usize>,
    notes: Vec<String>,
    setup_s: f64,
    /// For gathering the records, saving the ledger and checking.
    check_s: f64,
    start_unix_s: f64,
    run_s: f64,
    /// Cores that each role kept busy on average, over all its processes.
    busy_cores: BTreeMap<String, f64>,
    node_peak_rss_mb: Option<f64>,
    /// The one that had it.
    largest_node: Option<String>,
    harness: Harness,
    time_spent: time_spent::TimeSpent,
    resources: resources::Resources,
}

/// Funding's part of the figures.
#[derive(Debug, Serialize)]
struct Funding {
    operations: u64,
    /// A treasury, and then the check of its proof.
    reads: u64,
    /// Those that a failed attempt left behind. Each is still owed its answer.
    reads_given_up: u64,
    gas_per_payment: f64,
}

/// A fault on one node, or a reorganization, with its times on the scenario's clock.
#[derive(Debug, Serialize)]
struct Fault {
    #[serde(flatten)]
    what: Injected,
    at_s: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    healed_s: Option<f64>,
}

#[derive(Debug, PartialEq, Serialize)]
struct Operator {
    /// How many operators the means are over.
    count: usize,
    owed_pad_s: f64,
    pad_s: f64,
    /// None if nothing was owed, or if no honest operator answered.
    pad_over_owed: Option<f64>,
    adopted: f64,
    extra_adds: f64,
    evaluated: f64,
    overhead_us_per_op: f64,
    peak_rss_mb: f64,
}

/// The cost of playing the clients, their verifying and decoding included.
#[derive(Debug, Serialize)]
struct Harness {
    cpu_s: f64,
    peak_rss_mb: f64,
    /// The most by which it was late for a due time. The waits include it.
    max_lateness_s: f64,
    /// How long work waited in each of its own queues. The waits include that too.
    delay_s: BTreeMap<String, Percentiles>,
    /// Those of its parts that were too slow for the run to say much about the network.
    bottlenecks: Vec<String>,
    /// What its probes, pesterers and strangers asked of key nodes, which `asks_per_request` leaves out.
    asks: u64,
}

/// How a run ended. The numbers are exit codes, beside 2 for a run that could not be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Passed = 0,
    Failed = 1,
    /// No promise was seen broken, but not all that was watched could be checked.
    Inconclusive = 3,
    Running = 4,
}

impl Outcome {
    fn of(verdict: &Verdict, errors: &[String]) -> Self {
        if verdict.violations.total() > 0 || !errors.is_empty() {
            Self::Failed
        } else if verdict.is_clean_but_for(&Gap::NO_FRONT) {
            Self::Passed
        } else {
            Self::Inconclusive
        }
    }
}

/// Checks a saved history, prints what it shows, and writes the report if asked.
pub fn conclude(history: &Path, report_file: Option<&Path>) -> Result<Outcome> {
    let began = Instant::now();
    let mut verdict = veilpay_checker::check_folder(history)?;
    let measured = Measurements::load(history)?;
    let Some(measured) = measured else {
        anyhow::ensure!(report_file.is_none(), "{} holds no measurements to report", history.display());
        veilpay_node::process::print(&verdict)?;
        return Ok(Outcome::of(&verdict, &[]));
    };
    count_open_waits(&measured, &mut verdict);
    let check_s = rounded(measured.saving_s + began.elapsed().as_secs_f64());
    let report = Report { check_s, ..Report::new(&measured, &verdict) };
    report_file.map_or(Ok(()), |file| report.write(&measured, file))?;
    veilpay_node::process::print(format!("{verdict}\n{report}"))?;
    Ok(Outcome::of(&verdict, &report.errors))
}

/// Writes a report of what has been measured so far. It has an error that says so.
pub fn write_unchecked(history: &Path, file: &Path) -> Result<Report> {
    let mut measured = Measurements::load(history)?.context("the clock has not started yet")?;
    measured.offered.errors.push("the history has not been checked".into());
    let report = Report::new(&measured, &Verdict::default());
    report.write(&measured, file).map(|()| report)
}

/// The checker sees only requests that were sent, and trusts a denial that the grants on the ledger bear
/// out. A worker whose payment never showed, or who was never granted its payslip, is still owed an answer.
fn count_open_waits(measured: &Measurements, verdict: &mut Verdict) {
    let is_open = |wait: &&Wait| wait.class.is_owed() && wait.ended_s.is_none();
    let open = measured.offered.waits.iter().filter(is_open).count() as u64;
    let count = match measured.scenario.quorum_at_end() {
        true => &mut verdict.violations.unanswered,
        false => &mut verdict.delayed,
    };
    *count = open.max(*count);
}

/// The longest that a request which was due before a repair still waited after it. Repairs count from when
/// the scenario has them, since on many machines the benchmark does not see them.
fn recovery_s(measured: &Measurements) -> f64 {
    let repairs_s = measured.scenario.faults.iter().filter_map(|fault| fault.until_s());
    let recovery_s = |repair_s: f64| {
        let waits = measured.offered.waits.iter();
        let due_before = waits.filter(move |wait| wait.class.is_request() && wait.due_s < repair_s);
        due_before.map(move |&wait| Wait { due_s: repair_s, ..wait }.length_s())
    };
    repairs_s.filter(|&repair_s| repair_s <= measured.ended_s).flat_map(recovery_s).fold(0.0, f64::max)
}

/// On many machines nobody sees all the faults, so one that no machine took for its own would go unnoticed.
fn missing_faults(
    Measurements { scenario, injections, ended_s, plays_faults, .. }: &Measurements,
) -> Option<String> {
    let faults = scenario.faults.iter().flat_map(|fault| fault.nodes.iter().map(|_| fault.at_s));
    let reorgs = scenario.reorg_schedule().into_iter().filter(|_| scenario.has_quorum_at_end(Role::Ledger));
    let (planned, done) = (
        faults
            .chain(reorgs.map(|reorg| reorg.at_s))
            .chain(scenario.replaces.iter().map(|it| it.at_s))
            .filter(|at_s| at_s + 1.0 < *ended_s)
            .count(),
        injections.len(),
    );
    (*plays_faults && done < planned)
        .then(|| format!("only {done} of {planned} faults and reorganizations were inflicted"))
}

fn asks_per_request(Measurements { asks, offered, .. }: &Measurements) -> f64 {
    let requests = offered.waits.iter().filter(|wait| wait.class.is_request()).count();
    asks.saturating_sub(offered.rig_asks) as f64 / (requests as u64 + offered.funding_reads).max(1) as f64
}

fn bottlenecks(measured: &Measurements) -> Vec<String> {
    let offered = &measured.offered;
    let delays_s = offered.delays_s.iter().map(|(queue, delay_s)| (queue.as_str(), delay_s.p99));
    let delays_s = delays_s.chain([("load", offered.lateness_s), ("links", regions::excess_s(measured))]);
    delays_s.filter(|&(_, delay_s)| delay_s > OWN_DELAY_S).map(|(part, _)| part.to_owned()).collect()
}

/// Milliseconds are as fine as anything here is measured.
fn rounded(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}

impl Report {
    fn new(measured: &Measurements, verdict: &Verdict) -> Self {
        let Measurements { scenario, offered, .. } = measured;
        let mut lengths_s = BTreeMap::<Class, Vec<f64>>::new();
        offered
            .waits
            .iter()
            .for_each(|wait| lengths_s.entry(wait.class).or_default().push(rounded(wait.length_s())));
        let operations = measured.operations.total();
        let busy = |(role, (_, cpu_s)): (String, (usize, f64))| (role, rounded(cpu_s / measured.ended_s));
        let on_clock = |unix_s: f64| rounded(unix_s - measured.start_unix_s);
        let faults = measured.injections.iter().map(|injection| Fault {
            what: injection.what,
            at_s: on_clock(injection.at_unix_s),
            healed_s: injection.healed_unix_s.map(on_clock),
        });
        let each = |total: u64, count: u64| (total as f64 / count.max(1) as f64).round();
        let operator = Operator::mean(measured);
        let errors = offered
            .errors
            .iter()
            .cloned()
            .chain(operator.unpaid_pad())
            .chain(attacks::errors(measured))
            .chain(missing_faults(measured))
            .chain(regions::errors(measured))
            .collect();
        let (largest_node, node_peak_rss_mb) = resources::largest_node(measured).unzip();
        let report = Self {
            regions: regions::distance(measured),
            returns: resources::returns(measured),
            limits: Vec::new(),
            limits_held: false,
            check_s: rounded(measured.saving_s),
            scenario: scenario.name.clone(),
            seed: scenario.seed,
            commit: measured.commit.clone(),
            pad_mode: scenario.pad.mode,
            machines: measured.machines,
            cores: measured.cores,
            operations,
            best_effort_operations: measured.best_effort.total(),
            quota_multiple: quotas::MULTIPLE,
            ops_per_s: rounded(operations as f64 / measured.drained_at_s.unwrap_or(NEVER_S).max(1e-3)),
            decryptions_per_s: rounded(busiest_rate_per_s(&offered.plaintexts)),
            decryptions_per_s_by_time: rates_per_s(&offered.plaintexts),
            wait_s: lengths_s
                .into_iter()
                .filter_map(|(class, all)| Some((class, Percentiles::of(all)?)))
                .collect(),
            by_time: by_time::ByTime::of(measured),
            drain_s: measured
                .drained_at_s
                .map_or(NEVER_S, |at_s| rounded((at_s - scenario.last_due_s()).max(0.0))),
            recovery_s: rounded(recovery_s(measured)),
            asks_per_request: rounded(asks_per_request(measured)),
            gas_per_payment: offered.gas.per_payment().round(),
            bytes_per_payment: each(measured.followed_bytes, offered.gas.payments),
            gas_per_hire: each(offered.gas.hiring, scenario.firms.workers as u64),
            gas_per_firm: each(offered.gas.founding, scenario.firms.count as u64),
            funding: Funding {
                operations: measured.funding_operations,
                reads: offered.funding_reads,
                reads_given_up: offered.reads_given_up,
                gas_per_payment: each(
                    offered.gas.funding_transactions + offered.gas.funding_requests as u64,
                    offered.gas.payments,
                ),
            },
            checkpoint_lag_blocks: measured.checkpoint_lag_blocks,
            seats_swapped: measured.seats_swapped,
            committee_changes: measured.injections.iter().filter(|it| it.is_committee_change()).count(),
            faults: faults.collect(),
            attack: attacks::total(measured),
            attacks: attacks::each(measured),
            operator,
            violations: verdict.violations,
            delayed: verdict.delayed,
            errors,
            checked: verdict.checked,
            not_checked: verdict.not_checked.clone(),
            notes: measured.notes.iter().cloned().chain(verdict.notes()).collect(),
            setup_s: rounded(measured.setup_s),
            start_unix_s: rounded(measured.start_unix_s),
            run_s: rounded(measured.ended_s),
            busy_cores: cpu_s(measured).into_iter().map(busy).collect(),
            node_peak_rss_mb,
            largest_node,
            time_spent: time_spent::TimeSpent::of(measured),
            resources: resources::Resources::of(measured),
            harness: Harness {
                cpu_s: rounded(offered.cpu_s),
                peak_rss_mb: rounded(offered.peak_rss_mb),
                max_lateness_s: rounded(offered.lateness_s),
                delay_s: offered.delays_s.clone(),
                bottlenecks: bottlenecks(measured),
                asks: offered.rig_asks,
            },
        };
        let limits = limits::judge(scenario, &serde_json::json!(report));
        let is_clean = report.violations.total() == 0
            && report.errors.is_empty()
            && report.harness.bottlenecks.is_empty();
        Self { limits_held: is_clean && limits.iter().all(|limit| limit.held), limits, ..report }
    }

    fn write(&self, measured: &Measurements, file: &Path) -> Result<()> {
        let write = || {
            file.parent().map_or(Ok(()), fs::create_dir_all)?;
            fs::write(file, serde_json::to_string_pretty(self)? + "\n")?;
            fs::write(file.with_extension("svg"), plot::draw(measured))
        };
        write().with_context(|| format!("cannot write {}", file.display()))
    }
}

impl Operator {
    fn unpaid_pad(&self) -> Option<String> {
        let Self { pad_s, owed_pad_s, .. } = self;
        (*pad_s < owed_pad_s * (1.0 - PAD_TOLERANCE))
            .then(|| format!("operators paid {pad_s} s of pad on average, but owed {owed_pad_s} s"))
    }

    fn mean(measured: &Measurements) -> Self {
        let (pad, all) = (measured.scenario.pad, &measured.operators);
        let mean = |of: &dyn Fn(&OperatorWork) -> f64| {
            rounded(all.iter().map(of).fold(0.0, |sum, each| sum + each) / all.len().max(1) as f64)
        };
        let ledger_pad_s = measured.operations.pad_s(&pad);
        let burned_s = |work: &OperatorWork| {
            if pad.mode == PadMode::Cpu && work.owed_since_restart_s.is_none() { work.pad_s } else { 0.0 }
        };
        let operations = measured.operations.total().max(1) as f64;
        let owed_pad_s = mean(&|work| {
            let for_the_run_s = ledger_pad_s + work.for_attackers.pad_s(&pad) - work.adopted_pad_s
                + work.extra_adds as f64 * pad.add_ms / 1e3;
            work.owed_since_restart_s.unwrap_or(for_the_run_s)
        });
        let pad_s = mean(&|work| work.pad_s);
        Self {
            count: all.len(),
            owed_pad_s,
            pad_s,
            pad_over_owed: (owed_pad_s > 0.0).then(|| rounded(pad_s / owed_pad_s)),
            adopted: mean(&|work| work.adopted as f64),
            extra_adds: mean(&|work| work.extra_adds as f64),
            evaluated: mean(&|work| work.evaluated as f64),
            overhead_us_per_op: mean(&|work| (work.cpu_s - burned_s(work)) * 1e6 / operations),
            peak_rss_mb: mean(&|work| work.peak_rss_mb),
        }
    }
}

#[cfg(test)]
mod tests;
