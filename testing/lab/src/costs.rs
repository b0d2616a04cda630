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
    measure::{Class, FAULTY_OPERATOR, Measurements},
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

/// Microseconds for each read and role, one figure for each repeat.
type Costs = BTreeMap<Read, BTreeMap<String, Vec<f64>>>;

/// What one run took.
struct Spent {
    scenario: Scenario,
    cpu_s: BTreeMap<String, f64>,
    requests: BTreeMap<Class, usize>,
}

pub async fn run(args: &CostsArgs) -> Result<()> {
    let (whole, mut costs) = (args.scenario.read()?, Costs::new());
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
            for (role, cost_us) in
                difference_us(&before, last.insert(play(network, with).await?), read.class())
            {
                costs.entry(read).or_default().entry(role).or_default().push(cost_us);
            }
        }
    }
    ensure!(!costs.is_empty(), "the scenario has none of these reads");
    veilpay_node::process::print(table(&costs))?;
    let report = serde_json::json!({
        "scenario": whole.name, "seed": whole.seed, "commit": commit::current(),
        "lanes": veilpay_cipher::lanes(), "tls": args.tls, "cost_us": costs,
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

/// In Markdown, with a row for each role, and every repeat in its cell.
fn table(costs: &Costs) -> String {
    let mut rows = BTreeMap::<&str, String>::new();
    for (role, costs_us) in costs.values().flatten() {
        let repeats: Vec<_> = costs_us.iter().map(f64::to_string).collect();
        *rows.entry(role).or_default() += &format!(" {} |", repeats.join(", "));
    }
    let heads: String = costs.keys().map(|read| format!(" {read:?} |")).collect();
    let rows: String = rows.iter().map(|(role, cells)| format!("| {role} |{cells}\n")).collect();
    format!("| Microseconds |{heads}\n|{}\n{rows}", "---|".repeat(1 + costs.len()))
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

fn difference_us(before: &Spent, after: &Spent, class: Class) -> Vec<(String, f64)> {
    let reads = after.requests.get(&class).copied().unwrap_or(1) as f64;
    let each = |(role, cpu_s): (&String, &f64)| {
        (role.clone(), ((cpu_s - before.cpu_s.get(role).unwrap_or(&0.0)) * 1e6 / reads).round())
    };
    after.cpu_s.iter().map(each).collect()
}
