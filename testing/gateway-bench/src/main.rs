//! Measures one gateway at its share of a national payday. `docs/gateways.md` says what the figures mean.
//!
//! The [`site`] has a real gateway and ledger. The [`payments`] are made up, the [`peers`] only sign votes, and the
//! [`readers`] check only that each answer is their own.

mod ledger;
mod payments;
mod peers;
mod readers;
mod site;

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Parser;
use serde::Serialize;
use serde_json::json;
use tokio::{runtime::Runtime, task::block_in_place};
use veilpay_node::{CancellationToken, process, usage::Usage};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The defaults are the peak of `national`, with a sixth of its reads.
#[derive(Clone, Parser, Serialize)]
#[command(about)]
struct Args {
    /// Where to write the figures, as JSON
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    report: PathBuf,
    /// For how long reads begin
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// In each block of one second
    #[arg(long, default_value_t = 6000)]
    payments: u32,
    /// Of each block's payments, those whose net pay is asked of this gateway first
    #[arg(long, default_value_t = 680)]
    payslips: u32,
    /// The same for the other 13 amounts
    #[arg(long, default_value_t = 250)]
    statements: u32,
    /// How long after finality operators finish a statement
    #[arg(long, default_value_t = 2)]
    statement_lag_s: u64,
    /// A second
    #[arg(long, default_value_t = 2500)]
    old_values: u32,
    /// A second: single values that are final and in no checkpoint, and so go by votes
    #[arg(long, default_value_t = 830)]
    recent_values: u32,
    /// A second: the same, but one vote short of a quorum. Their readers wait to the end, and are not counted
    #[arg(long, default_value_t = 0)]
    stuck_values: u32,
    /// Callers who each keep a connection for a read that never ends, and come back when it is closed
    #[arg(long, default_value_t = 0)]
    crowd: u32,
    /// Gives every call a TLS connection of its own
    #[arg(long)]
    tls: bool,
    /// The gateway's `io_threads`
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Keeps the gateway on these cores, as `taskset` lists them
    #[arg(long, value_name = "LIST")]
    cores: Option<String>,
    /// The program to measure [default: the `veilpay` beside this one]
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    binary: Option<PathBuf>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let (args, interrupted) = (Args::parse(), CancellationToken::new());
    process::raise_open_file_limit();
    process::cancel_on_signal(interrupted.clone())?;
    interrupted.run_until_cancelled(measure(&args, &interrupted)).await.context("interrupted")?
}

async fn measure(args: &Args, interrupted: &CancellationToken) -> Result<()> {
    let site = site::Site::start(args).await?;
    eprintln!("the gateway is process {}", site.gateway.pid());
    site.chain.pay(args).await;
    let usage = || Usage::of(site.gateway.pid()).context("the gateway has ended");
    let (before, own_before) = (usage()?, Usage::own());
    // A crowd of readers must not slow the stand-ins, or those would be the limit.
    let reads = block_in_place(|| {
        let threads = Runtime::new()?;
        threads
            .block_on(interrupted.run_until_cancelled(readers::play(args, &site)))
            .context("interrupted")?
    })?;
    let report = json!({
        "load": args,
        "reads": reads,
        "gateway_cpu_s": usage()?.cpu_s - before.cpu_s,
        "gateway_us_per_read": (1e6 * (usage()?.cpu_s - before.cpu_s)) as u64 / reads["opened"].as_u64().unwrap_or(0).max(1),
        "gateway_peak_rss_mb": usage()?.peak_rss_mb,
        "gateway_counters": site.counters().await?,
        "asks": site.peers.asks(),
        "own_cpu_s": Usage::own().cpu_s - own_before.cpu_s,
    });
    println!("{report:#}");
    Ok(std::fs::write(&args.report, format!("{report:#}\n"))?)
}
