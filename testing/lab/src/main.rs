//! The payday benchmark. `scenarios/README.md` says what it measures, and `docs/benchmark.md` how.
//!
//! The [`population`] is shared out among one or more load [`generator`]s. Each has [`setup`] hire its firms' staff, and
//! plays its part of the [`load`]. Its [`indexer`] reads the ledger meanwhile, and keeps the reference [`model`].
//! The first is the lead, in [`bench`]. It also gives out [`quotas`], runs each [`attack`], and measures the [`target`].
//! What is [`measure`]d is saved with the history, from which the [`report`] is made.
//! A [`spread`] run has many machines, which see each other's [`records`]. Its [`layout`] says what machines there are,
//! and its [`plan`] who runs where. On one machine, `regions` makes such machines out of network namespaces.

mod apps;
mod args;
mod attack;
mod bench;
mod clock;
mod commit;
mod context;
mod costs;
mod fixtures;
mod flood_runtime;
mod generator;
mod indexer;
mod layout;
mod load;
mod measure;
mod milestone;
mod model;
mod open_files;
mod plan;
mod population;
mod progress;
mod prover;
mod quotas;
mod records;
#[cfg(target_os = "linux")]
mod regions;
mod report;
mod setup;
mod soak;
mod spread;
mod start;
mod target;
mod token;

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use tempfile::TempDir;
use tokio_util::sync::CancellationToken;
use veilpay_adversary::FrontArgs;
use veilpay_node::process;

use crate::args::{BenchArgs, CheckArgs};
use crate::costs::CostsArgs;
use crate::report::Outcome;
use crate::soak::{SoakArgs, wipe::WipeArgs, years::YearsArgs};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Veilpay's payday benchmark and promise checker.
#[derive(Debug, Parser)]
#[command(
    version,
    after_help = "Exit codes: 0 all is well, 1 a violation or an incomplete run, 2 it could not run, \
                  3 no violation but not everything could be checked, 4 a spread run is still going."
)]
enum Command {
    /// Play a scenario, check every answer, and write the report
    Bench(BenchArgs),
    /// Check a saved history, and write its report again
    Check(CheckArgs),
    /// Play a scenario on many machines
    #[command(subcommand)]
    Spread(spread::Command),
    /// Measure each role's processor time for a payslip, a statement and an old value
    Costs(CostsArgs),
    /// Stand before one node, record what leaves it, and make it misbehave
    Front(FrontArgs),
    /// Put a whole payday through the ledger and one unpadded operator, to see whether cost grows with history
    Soak(SoakArgs),
    /// Wipe an operator under payday's load after a long history, and time its return
    Wipe(WipeArgs),
    /// Play a year of paydays with history in buckets, and report each role's disk, memory and start-up
    Years(YearsArgs),
}

#[tokio::main]
async fn main() -> ExitCode {
    veilpay_node::init_logs("error");
    process::raise_open_file_limit();
    let ended = run(Command::parse()).await;
    veilpay_node::flush_logs();
    match ended {
        Ok(outcome) => ExitCode::from(outcome as u8),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

async fn run(command: Command) -> Result<Outcome> {
    match command {
        Command::Bench(args) => bench(&args).await,
        Command::Check(CheckArgs { history, report: Some(file), figures_only: true }) => {
            process::print(report::write_unchecked(&history, &file)?)?;
            Ok(Outcome::Inconclusive)
        }
        Command::Check(args) => report::conclude(&args.history, args.report.as_deref()),
        Command::Spread(command) => spread::run(command, on_signal()?).await,
        Command::Costs(args) => until_interrupted(costs::run(&args)).await,
        Command::Soak(args) => until_interrupted(soak::run(&args)).await,
        Command::Wipe(args) => until_interrupted(soak::wipe::run(&args)).await,
        Command::Years(args) => until_interrupted(soak::years::run(&args)).await,
        Command::Front(args) => {
            veilpay_adversary::run_front(args, on_signal()?).await.map(|()| Outcome::Passed)
        }
    }
}

async fn bench(args: &BenchArgs) -> Result<Outcome> {
    let scenario = args.scenario.read()?;
    let scratch = TempDir::with_prefix("veilpay-history-")?;
    let history = args.history.as_deref().unwrap_or(scratch.path());
    // Leaving by this way, and not by the signal's default, deletes the nodes' data.
    let interrupted = on_signal()?;
    let played = interrupted
        .run_until_cancelled(bench::run(&args.target, scenario, history))
        .await
        .context("interrupted")?;
    let outcome = played.and_then(|()| report::conclude(history, Some(&args.report)));
    if args.history.is_none() && !matches!(outcome, Ok(Outcome::Passed)) {
        eprintln!("the history and the nodes' logs are in {}", scratch.keep().display());
    }
    outcome
}

async fn until_interrupted(work: impl Future<Output = Result<()>>) -> Result<Outcome> {
    on_signal()?.run_until_cancelled(work).await.context("interrupted")?.map(|()| Outcome::Passed)
}

fn on_signal() -> Result<CancellationToken> {
    let token = CancellationToken::new();
    process::cancel_on_signal(token.clone())?;
    Ok(token)
}
