//! Shows what a year of paydays costs each role, when operators keep only a window on their disks.
//!
//! The same workers are paid again and again, unpadded, and some open each payslip. Every operator's vote is needed.
//! In the end they open their first payslips, which are in the buckets by then, and an operator loses its disk.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rayon::prelude::*;
use serde_json::{Value, json};
use tokio::time::sleep;
use veilpay_chain::Sender;
use veilpay_client::Client;
use veilpay_localnet::{Localnet, NodeId, Options, Plan};
use veilpay_payroll::{Keys, Native};
use veilpay_payroll_client::{Firm, Worker};

use super::{
    OPERATOR, POLL, READ_PATIENCE, check_gross,
    firms::{self, Employer, Payday, Reader, WORKERS_PER_FIRM},
    size_of, status, usage,
};
use crate::commit;

const ROLES: [(&str, NodeId); 4] = [
    ("ledger", NodeId::LEDGER),
    ("operator", OPERATOR),
    ("key_node", NodeId::key(0)),
    ("gateway", NodeId::gateway(0)),
];
const OLD_READS_AT_ONCE: usize = 4;
const DISK_POLL: Duration = Duration::from_millis(500);

#[derive(Debug, clap::Args)]
pub struct YearsArgs {
    #[arg(long, default_value_t = 26)]
    paydays: usize,
    /// Firms of 500 workers. A payment takes about 25 KB of disk in all, under TMPDIR
    #[arg(long, default_value_t = 30)]
    firms: usize,
    #[arg(long, default_value_t = 500)]
    payments_per_s: u32,
    /// Each operator's window. It should hold over two paydays, at 10 KB for each payment
    #[arg(long, default_value_t = 0.5)]
    window_gb: f64,
    /// Each operator's threads
    #[arg(long, default_value_t = 4)]
    slots: usize,
    /// Where to write the report
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
}

pub async fn run(args: &YearsArgs) -> Result<()> {
    ensure!(
        args.paydays > 1 && args.firms > 0 && args.payments_per_s > 0,
        "it takes two paydays, a firm and a rate"
    );
    let dir = tempfile::tempdir()?;
    let net = start(Plan::new(&dir, options(args))?, args.window_gb).await?;
    let client = Client::connect(net.network().clone()).await?;

    let mut hirings = firms::found(&net, &client, args.firms, args.paydays + 1, 0).await?;
    let of_first_run = |it: &mut Payday| {
        let transactions = it.transactions.split_off(it.transactions.len() - WORKERS_PER_FIRM / firms::BATCH);
        Payday { employer: it.employer.clone(), transactions }
    };
    let first: Vec<_> = hirings.iter_mut().map(of_first_run).collect();
    let (paid_first, mut paydays) = (Vec::from_iter(first.iter().map(|it| it.employer.clone())), first);
    try_join_all(hirings.iter().map(|hiring| send(&net, hiring))).await?;

    let (mut waits, mut roles, mut most_disk_bytes) = (Vec::new(), Vec::new(), 0);
    let between_firms = Duration::from_secs(WORKERS_PER_FIRM as u64) / args.payments_per_s;
    for run in 0..args.paydays {
        settle(&net).await?;
        let watch_disk = async {
            loop {
                // A file may go while it is counted.
                most_disk_bytes =
                    most_disk_bytes.max(size_of(&net.plan().node(OPERATOR).data_dir()).unwrap_or(0));
                sleep(DISK_POLL).await;
            }
        };
        let figures = tokio::select! {
            waits = pay(&net, &client, &paydays, run, between_firms) => percentiles(waits?),
            never = watch_disk => never,
        };
        eprintln!("payday {}: {figures}", run + 1);
        waits.push(figures);
        if run == 0 || run + 1 == args.paydays {
            settle(&net).await?;
            check_gross(&client, &paydays[0].employer).await?;
            roles.push(restart_each_role(&net).await?);
        }
        let firms = if run + 1 == args.paydays { 1 } else { args.firms };
        paydays = next_runs(&client, &paydays[..firms], run + 1)?;
    }

    let readers = paid_first.iter().flat_map(|firm| firm.readers.iter().map(move |reader| (firm, reader)));
    let old_reads = stream::iter(readers).map(async |(firm, reader)| {
        let asked = Instant::now();
        open_payslip(&client, firm, reader, 0).await.map(|()| asked.elapsed())
    });
    let old_waits = percentiles(old_reads.buffer_unordered(OLD_READS_AT_ONCE).try_collect().await?);
    let bucket = status(&net).await?["bucket"].take();
    let new_disk = wipe(&net, &client, &paydays, args.paydays).await?;
    net.stop().await;

    let report = json!({
        "commit": commit::current(), "paydays": args.paydays, "workers": args.firms * WORKERS_PER_FIRM,
        "payments_per_s": args.payments_per_s, "payslip_waits": waits,
        "after_first": roles[0], "after_last": roles[1],
        "operator_most_disk_mb": most_disk_bytes / 1_000_000, "bucket": bucket,
        "first_payslips_in_the_end": old_waits, "new_disk": new_disk,
    });
    veilpay_node::process::print(format!("{report:#}"))?;
    Ok(fs::write(&args.report, format!("{report:#}\n"))?)
}

fn options(args: &YearsArgs) -> Options {
    let mut options =
        Options { operators: 2, operator_quorum: 2, gateways: 1, block_ms: 250, ..Options::small() };
    options.pad.slots = args.slots;
    options
}

/// Each operator's bucket is a plain folder.
async fn start(plan: Plan, window_gb: f64) -> Result<Localnet> {
    let net = plan.start().await?;
    for id in (0..net.network().operators.len()).map(NodeId::operator) {
        let node = net.plan().node(id);
        net.terminate(id).await;
        fs::create_dir(node.dir.join("bucket"))?;
        let bucket = format!("\n[operator.bucket]\nwindow_gb = {window_gb:?}\nfolder = 'bucket'\n");
        fs::write(node.config_file(), fs::read_to_string(node.config_file())? + &bucket)?;
        net.start(id)?;
        net.wait_ready(id).await?;
    }
    Ok(net)
}

fn next_runs(client: &Client, last: &[Payday], run: usize) -> Result<Vec<Payday>> {
    let next = |last: &Payday| {
        let mut employer = last.employer.clone();
        Ok(Payday { transactions: employer.pay_run(client, run, &mut rand::thread_rng())?, employer })
    };
    tokio::task::block_in_place(|| last.par_iter().map(next).collect())
}

/// Returns once it is all final.
async fn send(net: &Localnet, Payday { employer, transactions }: &Payday) -> Result<()> {
    let (sender, mut pending) = (Sender::new(net.watcher(), employer.identity.clone()), Vec::new());
    for transaction in transactions {
        pending.push(sender.send(transaction.clone()).await?);
    }
    try_join_all(pending.iter().map(|it| it.finalized())).await?;
    Ok(())
}

/// Each reader's wait, from when its firm was due to pay.
async fn pay(
    net: &Localnet,
    client: &Client,
    paydays: &[Payday],
    run: usize,
    between_firms: Duration,
) -> Result<Vec<Duration>> {
    let start = Instant::now();
    let pay = async |(payday, place): (&Payday, u32)| {
        let due = start + between_firms * place;
        tokio::time::sleep_until(due.into()).await;
        send(net, payday).await?;
        let open =
            async |reader| open_payslip(client, &payday.employer, reader, run).await.map(|()| due.elapsed());
        try_join_all(payday.employer.readers.iter().map(open)).await
    };
    Ok(try_join_all(paydays.iter().zip(0..).map(pay)).await?.concat())
}

/// As `veilpay payslip` does, but on connections that are open.
async fn open_payslip(client: &Client, employer: &Employer, reader: &Reader, run: usize) -> Result<()> {
    let keys = Keys { own: reader.identity.clone(), wallet: None, payer: None };
    let firm = Firm::open(Native::new(client.clone(), keys, READ_PATIENCE), employer.payroll).await?;
    let worker = Worker::open(firm, reader.identity.address()).await?;
    let posting = worker.latest_in(&[run as u32 + 1]).await?.context("a final payment is not found")?;
    let slip = worker.payslip(&posting).await?;
    let (found, right) =
        ((slip.lines.gross.0, slip.to_date.gross.0), (reader.gross_micros, reader.to_date_micros));
    ensure!(found == right, "a payslip's gross and its sum are {found:?}, and should be {right:?}");
    Ok(())
}

/// Waits until all work so far is recorded.
async fn settle(net: &Localnet) -> Result<()> {
    let head = net.rpc().header(veilpay_chain::Tag::Head).await?.number;
    while status(net).await?["recorded_through"].as_u64() < Some(head) {
        sleep(POLL).await;
    }
    Ok(())
}

/// Kills one node of each role in turn, and times it until it is ready. Its peak is since its last start.
async fn restart_each_role(net: &Localnet) -> Result<Value> {
    let mut roles = BTreeMap::new();
    for (name, node) in ROLES {
        let usage = usage(net, node);
        net.kill(node);
        let (disk_bytes, killed) = (size_of(&net.plan().node(node).data_dir()).unwrap_or(0), Instant::now());
        net.start(node)?;
        net.wait_ready(node).await?;
        let figures = json!({
            "disk_mb": disk_bytes as f64 / 1e6, "rss_mb": usage.rss_mb.round(),
            "peak_rss_mb": usage.peak_rss_mb.round(), "start_s": seconds(killed.elapsed()),
        });
        roles.insert(name, figures);
    }
    Ok(json!(roles))
}

/// A firm pays as the operator starts, and no payslip opens without that operator's vote.
async fn wipe(net: &Localnet, client: &Client, paydays: &[Payday], run: usize) -> Result<Value> {
    net.wipe(OPERATOR)?;
    let wiped = Instant::now();
    net.start(OPERATOR)?;
    let waits = percentiles(pay(net, client, paydays, run, Duration::ZERO).await?);
    let mut most_disk_bytes = 0;
    while status(net).await?["stage"] != "complete" {
        most_disk_bytes = most_disk_bytes.max(size_of(&net.plan().node(OPERATOR).data_dir()).unwrap_or(0));
        sleep(DISK_POLL).await;
    }
    let (complete_s, done) = (seconds(wiped.elapsed()), status(net).await?);
    Ok(json!({
        "payslip_waits": waits, "complete_s": complete_s, "most_disk_mb": most_disk_bytes / 1_000_000,
        "peak_rss_mb": usage(net, OPERATOR).peak_rss_mb.round(), "adopted": done["adopted"], "evaluated": done["evaluated"],
    }))
}

fn percentiles(mut waits: Vec<Duration>) -> Value {
    waits.sort();
    let at = |percent: usize| seconds(waits[(waits.len() * percent).div_ceil(100) - 1]);
    json!({"count": waits.len(), "p50_s": at(50), "p99_s": at(99)})
}

fn seconds(duration: Duration) -> f64 {
    duration.as_millis() as f64 / 1e3
}
