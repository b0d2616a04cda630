//! Measures one operator at ten times payday's rush. `docs/operators.md` says what the figures mean.
//!
//! Each [`trial`] starts a [`site`], and has a [`feed`] add a made-up [`payroll`] to the ledger's blocks.

mod payroll;
mod readers;
mod site;
mod trial;

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use serde_json::{Value, json};
use veilpay_localnet::Options;
use veilpay_node::{CancellationToken, process};
use veilpay_operator_bench::feed;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PAYMENTS_PER_S: f64 = 5600.0;
const SLOTS_TO_KEEP_UP: f64 = 1680.0;
const SLOTS_WITH_BACKLOG: f64 = 960.0;

#[derive(Parser)]
#[command(about)]
struct Args {
    /// Where to write the figures, as JSON
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
    /// Multiplies the load and the slots, for a machine with fewer than 16 cores. Only a run at 1 can pass
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// The length of the rush, and of the reads, which must outlast a caller's savings. The other trials take a third of it. Only a run of 60 or more can pass
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u16).range(15..))]
    seconds: u16,
    /// Run these trials alone
    #[arg(long, value_delimiter = ',', default_value = "rush,backlog,failover,reads")]
    trials: Vec<Trial>,
    /// The slots are threads of the operator, as in a scenario's run, and not of NATS workers. A failover needs NATS
    #[arg(long, requires = "trials")]
    without_nats: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The program to measure [default: the `veilpay` beside this one]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Trial {
    Rush,
    Backlog,
    Failover,
    Reads,
}

impl Args {
    fn binary(&self) -> PathBuf {
        self.binary.clone().unwrap_or_else(|| Options::default().binary)
    }

    fn scaled(&self, count: f64) -> usize {
        (count * self.scale).ceil().max(1.0) as usize
    }

    fn payments_per_s(&self) -> usize {
        self.scaled(PAYMENTS_PER_S)
    }
}

/// Exits with 1 if a limit is missed, and with 2 if a result is wrong or a trial could not be run.
#[tokio::main]
async fn main() -> ExitCode {
    run(Args::parse()).await.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

async fn run(args: Args) -> Result<ExitCode> {
    let interrupted = CancellationToken::new();
    process::cancel_on_signal(interrupted.clone())?;
    let mut report = interrupted.run_until_cancelled(measure(&args)).await.context("interrupted")??;
    let limits = [
        ("scale", 1.0..=f64::MAX),
        ("seconds", 60.0..=f64::MAX),
        ("ops_per_s", 150_000.0..=f64::MAX),
        ("slots_busy", 0.99..=f64::MAX),
        ("overhead_us_per_op", 0.0..=60.0),
        ("disk_bytes_per_handle", 0.0..=400.0),
        ("peak_rss_mb", 0.0..=3000.0),
        ("failover_s", 0.0..=3.0),
        // Key nodes then have the bytes by the time that the block is final.
        ("slowest_read_p99_s", 0.0..=6.0),
    ];
    let missed =
        limits.iter().filter(|(key, limit)| !report[key].as_f64().is_some_and(|it| limit.contains(&it)));
    let missed: Vec<_> = missed.map(|(key, _)| key).collect();
    report["missed"] = json!(missed);
    println!("{report:#}");
    std::fs::write(&args.report, format!("{report:#}\n"))?;
    Ok(ExitCode::from(u8::from(!missed.is_empty())))
}

async fn measure(args: &Args) -> Result<Value> {
    let (seconds, cores) = (usize::from(args.seconds), std::thread::available_parallelism()?);
    let mut report =
        json!({ "pad": "wait", "scale": args.scale, "seconds": seconds, "seed": args.seed, "cores": cores });
    report["lanes"] = json!(veilpay_cipher::lanes());
    let mut peaks_mb = Vec::new();
    for trial in &args.trials {
        eprintln!("{trial:?}");
        match trial {
            Trial::Rush => {
                let rush = trial::payday(args, args.scaled(SLOTS_TO_KEEP_UP), seconds).await?;
                peaks_mb.push(rush.peak_rss_mb);
                report["ops_per_s"] = json!(rush.ops_per_s);
                report["overhead_us_per_op"] = json!(rush.overhead_us_per_op);
                report["disk_bytes_per_handle"] = json!(rush.disk_bytes_per_handle);
                report["rush"] = json!(rush);
            }
            Trial::Backlog => {
                let backlog = trial::payday(args, args.scaled(SLOTS_WITH_BACKLOG), seconds / 3).await?;
                peaks_mb.push(backlog.peak_rss_mb);
                (report["slots_busy"], report["backlog"]) = (json!(backlog.slots_busy), json!(backlog));
            }
            Trial::Failover => {
                let failover = trial::failover(args, args.scaled(SLOTS_TO_KEEP_UP), seconds / 3).await?;
                report["failover_s"] = json!(failover.failover_s);
                report["failover"] = json!(failover);
            }
            Trial::Reads => {
                let reads = trial::reads(args, args.scaled(SLOTS_WITH_BACKLOG), seconds).await?;
                report["slowest_read_p99_s"] = json!(reads.p99_s.values().copied().reduce(f32::max));
                report["reads"] = json!(reads);
            }
        }
    }
    report["peak_rss_mb"] = json!(peaks_mb.into_iter().reduce(f64::max));
    Ok(report)
}
