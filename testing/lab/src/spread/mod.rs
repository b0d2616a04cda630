//! A benchmark on many machines.
//!
//! Each [`machine`] of the plan runs one process of this program, which starts its [`nodes`], plays their faults and its
//! shard of the load, and serves its records.

mod machine;
mod nodes;
mod probes;
mod status;

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use veilpay_checker::Recorder;
use veilpay_node::{CancellationToken, network_file};

use self::machine::Machine;
use crate::{
    args::ScenarioArgs,
    layout::Layout,
    plan::{self, Plan},
    records::LEDGER_WRITER,
    report::{self, Outcome},
};

pub const RECORDS_DIR: &str = "records";
const NETWORK_FILE: &str = "network.toml";

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Decide who runs where, and make a folder with the plan and throwaway keys. Copy it to every machine
    Plan(PlanArgs),
    /// Play this machine's part. It then keeps its nodes and records up until it is stopped
    Run(RunArgs),
    /// Show how far each machine has come. Once the run is checked, exit with its code
    Status(StatusArgs),
    /// If the lead is lost: on the second load machine, save the ledger and check the records that it has copied
    Check(CheckArgs),
}

#[derive(Debug, Args)]
pub struct PlanArgs {
    /// The folder to make
    plan: PathBuf,
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// A file like those in scenarios/layouts
    #[arg(long, value_name = "FILE")]
    layout: PathBuf,
    /// The machines' names or addresses on a private network, in the layout's order
    #[arg(long, required = true, num_args = 1.., value_delimiter = ',')]
    hosts: Vec<String>,
    /// Each machine uses this port, and three more for each of its processes
    #[arg(long, default_value_t = 7000)]
    first_port: u16,
}

#[derive(Debug, Args)]
pub struct RunArgs {
    /// The plan's folder
    plan: PathBuf,
    /// This machine's name in the plan
    #[arg(long)]
    host: String,
    /// A new folder, for the nodes' data and the records
    #[arg(long)]
    dir: PathBuf,
    /// The folder for the nodes' logs. The lead writes report.json and report.svg there
    #[arg(long, value_name = "DIR")]
    logs: PathBuf,
}

#[derive(Debug, Args)]
pub struct StatusArgs {
    /// The plan's folder
    plan: PathBuf,
    /// First wait up to so long for the run to end
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    wait_s: u64,
}

#[derive(Debug, Args)]
pub struct CheckArgs {
    /// The plan's folder
    plan: PathBuf,
    /// What this machine's `run` was given
    #[arg(long)]
    dir: PathBuf,
    /// Where to write the report. The plot goes beside it
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
}

pub async fn run(command: Command, stop: CancellationToken) -> Result<Outcome> {
    let outcome = match command {
        Command::Plan(args) => return plan(&args),
        Command::Run(args) => return play(&args, &stop).await,
        Command::Status(args) => {
            stop.run_until_cancelled(status::show(&Plan::read(&args.plan)?, Duration::from_secs(args.wait_s)))
                .await
        }
        Command::Check(args) => stop.run_until_cancelled(check(args)).await,
    };
    outcome.context("interrupted")?
}

fn plan(args: &PlanArgs) -> Result<Outcome> {
    let layout = Layout::read(&args.layout)?;
    let plan = Plan::new(args.scenario.read()?, &layout, &args.hosts, args.first_port)?.save(&args.plan)?;
    for plan::Machine { host, cores, region } in &plan.machines {
        let names: Vec<_> = plan.processes_on(host).map(plan::Process::name).collect();
        let region = region.map(|region| format!("region {region}  ")).unwrap_or_default();
        veilpay_node::process::print(format!("{host:<16}{cores:>3} cores  {region}{}", names.join(" ")))?;
    }
    veilpay_node::process::print(format!("{} machines, {} cores", plan.machines.len(), plan.cores()))?;
    Ok(Outcome::Passed)
}

async fn play(args: &RunArgs, stop: &CancellationToken) -> Result<Outcome> {
    let machine = Machine::open(Plan::read(&args.plan)?, args).await?;
    let outcome = stop.run_until_cancelled(machine.run()).await.context("interrupted")?;
    match &outcome {
        Ok(()) => eprintln!("this machine's part is over; stop it once the report is written"),
        Err(error) => eprintln!("this machine cannot go on: {error:#}"),
    }
    stop.cancelled().await;
    outcome.map(|()| Outcome::Passed)
}

async fn check(args: CheckArgs) -> Result<Outcome> {
    let (plan, history) = (Plan::read(&args.plan)?, args.dir.join(RECORDS_DIR));
    let network = Arc::new(network_file::read(&args.dir.join(NETWORK_FILE))?);
    // If an earlier try has left one, and it stays, the next line fails.
    let _ = fs::remove_file(history.join(LEDGER_WRITER).with_extension("history"));
    let recorder = Recorder::create(&history, LEDGER_WRITER)?;
    plan.witness(network, recorder)?.finish().await?;
    tokio::task::spawn_blocking(move || report::conclude(&history, Some(&args.report))).await?
}
