//! What each role spends on one read. A process cannot say which work its time went to, so the scenario is played
//! several times, with one more kind of read each time, and the differences are divided by the reads that were added.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use tempfile::TempDir;
use veilpay_node::{TlsFiles, tls};
use veilpay_scenario::{PadMode, Scenario};

use crate::{
    args::{NetworkArgs, ScenarioArgs},
    bench, commit,
    measure::{CLIENTS, Class, FAULTY_OPERATOR, Measurements},
    report::{self, Outcome},
};

#[derive(Debug, Args)]
pub struct CostsArgs {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// Where to write the figures
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
    /// Measure only these
    #[arg(long, value_enum, value_delimiter = ',', default_value = "payslip,statement,old-value")]
    reads: Vec<Read>,
    /// How often to measure each. The spread shows how much of a figure is noise
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    repeats: u8,
    // Off by default. Gain: the figures include what people on devices of their own cost a gateway. Why off: scenarios
    // let people share sockets, and a proxy may end TLS. Turn on: to size a gateway that ends TLS itself. See
    // journal/what-a-read-costs.md.
    /// Have every reader open a TLS connection of its own
    #[arg(long)]
    tls: bool,
}

/// In the order in which they are added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Read {
    /// One reader in fifty starts cold, and opens the other amounts too.
    Payslip,
    /// The 13 amounts beside the net pay.
    Statement,
    /// One allowed request of the flood, with its share of the strangers'.
    OldValue,
}

impl Read {
    fn class(self) -> Class {
        match self {
            Self::Payslip => Class::Payslip,
            Self::Statement => Class::Statement,
            Self::OldValue => Class::Flood,
        }
    }
}

/// The most that a read should cost each role, in microseconds and in the order of [`Read`].
const GOALS_US: [(&str, [f64; 3]); 5] = [
    ("one key node", [200.0, 650.0, 140.0]),
    ("all gateways", [250.0, 350.0, 200.0]),
    ("all operators", [300.0, 600.0, 60.0]),
    (CLIENTS, [650.0, 2_300.0, 650.0]),
    ("fronts", [700.0, 1_500.0, 700.0]),
];

/// Microseconds for each role, one figure for each repeat.
type Column = BTreeMap<String, Vec<f64>>;

#[derive(Default)]
struct Costs {
    reads: BTreeMap<Read, Column>,
    /// All that a run without reads took, idling included, for each payment. No difference shows that part.
    unread_payment: Column,
}

/// What one run took.
struct Spent {
    scenario: Scenario,
    cpu_s: BTreeMap<String, f64>,
    requests: BTreeMap<Class, usize>,
}

pub async fn run(args: &CostsArgs) -> Result<()> {
    let (whole, mut costs) = (args.scenario.read()?, Costs::default());
    let folder = TempDir::with_prefix("veilpay-certificate-")?;
    let gateway_tls = args.tls.then(|| trusted_certificate(folder.path())).transpose()?;
    let network = &NetworkArgs { gateway_tls, ..NetworkArgs::default() };
    for _ in 0..args.repeats {
        let mut last: Option<Spent> = None;
        for &read in &args.reads {
            let [without, with] = [keeping(&whole, |kept| kept < read), keeping(&whole, |kept| kept <= read)];
            if without == with {
                continue;
            }
            let before = match last.take().filter(|last| last.scenario == without) {
                Some(played) => played,
                None => play(network, without).await?,
            };
            if before.scenario == keeping(&whole, |_| false) {
                let payments = whole.firms.workers * whole.pay.runs;
                add_to(&mut costs.unread_payment, &BTreeMap::new(), &before.cpu_s, payments);
            }
            let after = last.insert(play(network, with).await?);
            let reads = after.requests.get(&read.class()).copied().unwrap_or(1);
            add_to(costs.reads.entry(read).or_default(), &before.cpu_s, &after.cpu_s, reads);
        }
    }
    ensure!(!costs.reads.is_empty(), "the scenario has none of these reads");
    veilpay_node::process::print(table(&costs))?;
    let report = serde_json::json!({
        "scenario": whole.name, "seed": whole.seed, "commit": commit::current(),
        "lanes": veilpay_cipher::lanes(), "tls": args.tls, "cost_us": costs.reads,
        "unread_payment_us": costs.unread_payment,
    });
    fs::write(&args.report, format!("{report:#}\n"))
        .with_context(|| format!("cannot write {}", args.report.display()))
}

/// A new one for the loopback, which every client of this process trusts.
fn trusted_certificate(folder: &Path) -> Result<TlsFiles> {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let certificate = rcgen::CertificateParams::new(["127.0.0.1".to_owned()])?.self_signed(&key)?;
    let files = TlsFiles { certificate: folder.join("certificate.pem"), key: folder.join("key.pem") };
    fs::write(&files.certificate, certificate.pem())?;
    fs::write(&files.key, key.serialize_pem())?;
    tls::trust(&files.certificate).map(|()| files)
}

/// In Markdown, with a row for each role, and every repeat in its cell. One that misses its goal is bold.
fn table(costs: &Costs) -> String {
    let reads = costs.reads.iter().map(|(&read, column)| (Some(read), column));
    let unread = Some((None, &costs.unread_payment)).filter(|(_, column)| !column.is_empty());
    let (mut heads, mut rule, mut rows) = (String::new(), String::new(), BTreeMap::<&str, String>::new());
    for (read, column) in reads.chain(unread) {
        heads += &read.map_or(" A payment, unread |".into(), |read| format!(" {read:?} (goal) |"));
        rule += "---|";
        for (role, costs_us) in column {
            let goals_us = GOALS_US.iter().find(|(name, _)| name == role);
            let goal_us = read.zip(goals_us).map(|(read, (_, goals_us))| goals_us[read as usize]);
            *rows.entry(role).or_default() += &format!(" {} |", cell(costs_us, goal_us));
        }
    }
    let rows: String = rows.iter().map(|(role, cells)| format!("| {role} |{cells}\n")).collect();
    format!("| Microseconds |{heads}\n|---|{rule}\n{rows}")
}

fn cell(costs_us: &[f64], goal_us: Option<f64>) -> String {
    let show = |&cost_us: &f64| match goal_us {
        Some(goal_us) if cost_us > goal_us => format!("**{cost_us}**"),
        _ => cost_us.to_string(),
    };
    let repeats: Vec<_> = costs_us.iter().map(show).collect();
    repeats.join(", ") + &goal_us.map_or(String::new(), |goal_us| format!(" ({goal_us})"))
}

/// The pad waits, since its noise alone would be larger than the cost of a read.
fn keeping(whole: &Scenario, keeps: impl Fn(Read) -> bool) -> Scenario {
    let mut scenario = whole.clone();
    scenario.pad.mode = PadMode::Wait;
    scenario.pay.payslip_share *= f64::from(keeps(Read::Payslip));
    scenario.pay.statement_share *= f64::from(keeps(Read::Statement));
    scenario.floods.retain(|_| keeps(Read::OldValue));
    scenario
}

async fn play(network: &NetworkArgs, scenario: Scenario) -> Result<Spent> {
    let history = TempDir::with_prefix("veilpay-history-")?;
    bench::run(network, scenario.clone(), history.path()).await?;
    ensure!(report::conclude(history.path(), None)? != Outcome::Failed, "a run has failed");
    let measured = Measurements::load(history.path())?.context("the run left no measurements")?;
    let (mut cpu_s, mut requests) = (BTreeMap::new(), BTreeMap::new());
    for (role, (count, total_s)) in report::cpu_s(&measured) {
        let (name, share) = match role.as_str() {
            "key" => ("one key node".into(), 1.0 / count as f64),
            "operator" | FAULTY_OPERATOR => ("all operators".into(), 1.0),
            "gateway" => ("all gateways".into(), 1.0),
            _ => (role, 1.0),
        };
        *cpu_s.entry(name).or_default() += total_s * share;
    }
    measured.offered.waits.iter().for_each(|wait| *requests.entry(wait.class).or_default() += 1);
    Ok(Spent { scenario, cpu_s, requests })
}

/// Adds what each role spent more, for each of so many things.
fn add_to(
    column: &mut Column,
    before_s: &BTreeMap<String, f64>,
    after_s: &BTreeMap<String, f64>,
    count: usize,
) {
    for (role, cpu_s) in after_s {
        let more_s = cpu_s - before_s.get(role).unwrap_or(&0.0);
        column.entry(role.clone()).or_default().push((more_s * 1e6 / count as f64).round());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_costs_the_difference_between_two_runs_and_a_miss_is_marked() {
        let spent =
            |fronts_s, ledger_s| BTreeMap::from([("fronts".into(), fronts_s), ("ledger".into(), ledger_s)]);
        let mut costs = Costs::default();
        for fronts_s in [3.0, 4.0] {
            add_to(
                costs.reads.entry(Read::Statement).or_default(),
                &spent(2.0, 1.0),
                &spent(fronts_s, 1.5),
                1000,
            );
        }
        let rows = "| fronts | 1000, **2000** (1500) |\n| ledger | 500, 500 |\n";
        assert_eq!(table(&costs), format!("| Microseconds | Statement (goal) |\n|---|---|\n{rows}"));
    }
}
