//! Measures a ledger alone, with first payments of the shipped payroll. `docs/ledger.md` says how to run it.
//!
//! Inputs are noise of the real size, which a ledger cannot tell from ciphertexts. No operator runs.

mod firms;
mod followers;
mod load;
mod nodes;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::Parser;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use tokio_util::sync::CancellationToken;
use veilpay_chain::{Rpc, Sender, Watcher};
use veilpay_node::{identity_file, process};
use veilpay_protocol::Identity;

use followers::Followers;
use nodes::Nodes;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about)]
struct Args {
    /// Where to write the report
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Payments to offer each second. The default leaves a hundredth to spare over a national payday's peak
    #[arg(long, default_value_t = 6_060)]
    rate: usize,
    /// For how long. Each payment leaves about 6 KB on each node's disk
    #[arg(long, default_value_t = 300)]
    seconds: usize,
    /// Send the same payments as fast as the ledger takes them
    #[arg(long)]
    flat_out: bool,
    /// Have one firm pay everyone
    #[arg(long)]
    one_firm: bool,
    /// How many nodes to start from $VEILPAY_BIN: one, or three replicas
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    /// How many mirrors to start. The followers then read from those
    #[arg(long, default_value_t = 0)]
    mirrors: usize,
    /// Each downloads every block's receipts
    #[arg(long, default_value_t = 36)]
    followers: usize,
    /// What every payment tips for a unit of gas
    #[arg(long, default_value_t = 1)]
    tip_wei: u128,
    /// Decides the firms' sizes, and the order in which they pay [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// Measure this ledger, and start none
    #[arg(long, value_name = "URL", requires = "funder")]
    ledger: Option<String>,
    /// The key of an account on it that pays for everything
    #[arg(long, value_name = "FILE")]
    funder: Option<PathBuf>,
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    veilpay_node::init_logs("error");
    process::raise_open_file_limit();
    // Leaving by this way, and not by the signal's default, deletes the nodes' data.
    let interrupted = CancellationToken::new();
    process::cancel_on_signal(interrupted.clone())?;
    let ended = interrupted.run_until_cancelled(run(Args::parse())).await;
    veilpay_node::flush_logs();
    ended.context("interrupted")?.map(|()| ExitCode::SUCCESS)
}

async fn run(args: Args) -> Result<()> {
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let funder = match &args.funder {
        Some(file) => identity_file::read(file)?,
        None => Identity::generate(&mut rng),
    };
    let nodes = match &args.ledger {
        Some(urls) => Nodes::elsewhere(urls)?,
        None => Nodes::start(args.nodes, args.mirrors, funder.address()).await?,
    };
    let mut watchers = Vec::new();
    for url in &nodes.urls {
        watchers.push(Watcher::start(Rpc::new(url)?).await?);
    }
    let funder = Sender::new(&watchers[0], Arc::new(funder));
    let workers = args.rate * args.seconds;
    let sizes = if args.one_firm { vec![workers] } else { firms::uneven_sizes(workers, &mut rng) };
    eprintln!("hiring {workers} workers at {} firms", sizes.len());
    let batches = firms::set_up(&funder, &watchers, &sizes, &mut rng).await?;

    eprintln!("paying");
    let followers = Followers::start(funder.rpc(), nodes.urls_to_follow(), args.followers).await?;
    let before = nodes.usage().await;
    nodes.reset_peak_memory();
    let pace = (!args.flat_out).then_some(args.rate as f64);
    let outcome = load::pay(batches, pace, args.tip_wei, &followers).await?;
    let (after, payments) = (nodes.usage().await, outcome.payments as f64);
    let used = || before.iter().zip(&after);
    let report = json!({
        "payments_per_s": outcome.payments_per_s.round(),
        "inclusion_p50_s": percentile(&outcome.waits_s, 0.5),
        "inclusion_p99_s": percentile(&outcome.waits_s, 0.99),
        "inclusion_max_s": percentile(&outcome.waits_s, 1.0),
        "peak_rss_mb": before.iter().chain(&after).map(|usage| usage.peak_rss_mb).max(),
        "peak_rss_while_paying_mb": after.iter().map(|usage| usage.peak_rss_mb).max(),
        "longest_block_gap_s": percentile(&followers.block_gaps_s(), 1.0),
        "follower_lag_p99_s": percentile(&followers.lags_s(), 0.99),
        "cpu_us_per_payment": used().map(|(old, new)| ((new.cpu_s - old.cpu_s) * 1e6 / payments).round()).collect::<Vec<_>>(),
        "sent_bytes_per_payment": used().map(|(old, new)| ((new.sent_bytes - old.sent_bytes) / payments).round()).collect::<Vec<_>>(),
        "gas_per_payment": outcome.gas / outcome.payments as u64,
        "payments": outcome.payments,
        "offered_per_s": pace,
        "firms": sizes.len(),
        "largest_firm": sizes.iter().max(),
        "nodes": nodes.urls.len(),
        "mirrors": args.mirrors,
        "followers": args.followers,
        "tip_wei": args.tip_wei,
        "cores": std::thread::available_parallelism()?,
        "seed": seed,
    });
    println!("{report:#}");
    Ok(args.report.iter().try_for_each(|file| std::fs::write(file, format!("{report:#}\n")))?)
}

/// To the millisecond.
fn percentile(seconds: &[f64], share: f64) -> Option<f64> {
    let mut sorted = seconds.to_vec();
    sorted.sort_by(f64::total_cmp);
    let rank = (sorted.len() as f64 * share).ceil() as usize;
    sorted.get(rank.checked_sub(1)?).map(|value| (value * 1e3).round() / 1e3)
}
