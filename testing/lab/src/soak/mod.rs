//! Shows whether cost grows with history: a whole payday's operations through the ledger and a committee of one
//! operator, unpadded and as fast as they go, each worker a new one.

mod firms;
pub mod wipe;
pub mod years;

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::sleep,
};
use veilpay_client::Client;
use veilpay_localnet::{Localnet, NodeId, Options, Plan};
use veilpay_node::{Peer, usage::Usage};
use veilpay_payroll::{Keys, Native};
use veilpay_payroll_client::Firm;

use self::firms::{Employer, OPERATIONS_PER_FIRM, offer};
use crate::commit;

const OPERATOR: NodeId = NodeId::operator(0);
const READ_PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(50);

#[derive(Debug, clap::Args)]
pub struct SoakArgs {
    /// Firms of 500 workers. The default makes 42 million operations, salaries included
    #[arg(long, default_value_t = 3000)]
    firms: usize,
    /// The operator's threads
    #[arg(long, default_value_t = 16)]
    slots: usize,
    /// Where to write the report
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
}

pub async fn run(args: &SoakArgs) -> Result<()> {
    let dir = tempfile::tempdir()?;
    let mut options = Options { operators: 1, operator_quorum: 1, block_ms: 250, ..Options::small() };
    options.pad.slots = args.slots;
    let mut plan = Plan::new(&dir, options)?;
    let (relay, received_bytes) = count_replies(plan.node(NodeId::LEDGER).listen).await?;
    plan.node_mut(OPERATOR).ledger_url = Some(relay);
    let net = plan.start().await?;
    let client = Client::connect(net.network().clone()).await?;

    let paydays = firms::found(&net, &client, args.firms, 1, 0).await?;
    let samples = [0, args.firms / 2, args.firms - 1].map(|index| paydays[index].employer.clone());

    let (total, evaluated) = (args.firms as u64 * OPERATIONS_PER_FIRM, AtomicU64::new(0));
    let ((), tenths) = tokio::try_join!(offer(&net, paydays, &evaluated), watch(&net, total, &evaluated))?;
    let done = status(&net).await?;
    while status(&net).await?["recorded_through"].as_u64() < done["head"].as_u64() {
        sleep(POLL).await;
    }
    let operations = done["evaluated"].as_f64().context("the status has no count")?;
    let received = received_bytes.load(Relaxed) as f64 / operations;
    let (ledger, operator) =
        (restart(&net, NodeId::LEDGER, operations).await?, restart(&net, OPERATOR, operations).await?);

    for employer in samples {
        check_gross(&client, &employer).await?;
    }
    net.stop().await;
    let report = json!({
        "commit": commit::current(), "operations": operations, "slots": args.slots, "tenths": tenths,
        "ledger": ledger, "operator": operator, "ledger_to_operator_bytes_per_op": received,
    });
    veilpay_node::process::print(format!("{report:#}"))?;
    Ok(fs::write(&args.report, format!("{report:#}\n"))?)
}

async fn check_gross(client: &Client, employer: &Employer) -> Result<()> {
    let keys = Keys { own: employer.identity.clone(), wallet: None, payer: None };
    let firm = Firm::open(Native::new(client.clone(), keys, READ_PATIENCE), employer.payroll).await?;
    let latest = firm.summary().await?.runs.to();
    let totals = veilpay_payroll_client::Employer::new(firm).totals(latest).await?;
    let (gross, right) = (totals.lines.gross.0, employer.gross_micros);
    ensure!(gross == right, "a firm's gross is {gross} and should be {right}");
    Ok(())
}

/// The speed of each tenth, and its CPU time, which other load on the machine disturbs less.
async fn watch(net: &Localnet, total: u64, evaluated: &AtomicU64) -> Result<Vec<Value>> {
    let read = || (Instant::now(), evaluated.load(Relaxed), usage(net, NodeId::LEDGER), usage(net, OPERATOR));
    let mut tenths = Vec::new();
    for tenth in 1..=10 {
        let before = read();
        while evaluated.load(Relaxed) < total * tenth / 10 {
            sleep(POLL).await;
            evaluated.store(status(net).await?["evaluated"].as_u64().unwrap_or(0), Relaxed);
        }
        let after = read();
        let operations = (after.1 - before.1) as f64;
        let cpu_us = |before: Usage, after: Usage| (1e6 * (after.cpu_s - before.cpu_s) / operations).round();
        let figures = json!({
            "ops_per_s": (operations / (after.0 - before.0).as_secs_f64()).round(),
            "ledger_cpu_us_per_op": cpu_us(before.2, after.2), "ledger_peak_rss_mb": after.2.peak_rss_mb.round(),
            "operator_cpu_us_per_op": cpu_us(before.3, after.3), "operator_peak_rss_mb": after.3.peak_rss_mb.round(),
        });
        eprintln!("tenth {tenth}: {figures}");
        tenths.push(figures);
    }
    Ok(tenths)
}

/// Kills the node, and times it until it is ready again.
async fn restart(net: &Localnet, node: NodeId, operations: f64) -> Result<Value> {
    let peak_rss_mb = usage(net, node).peak_rss_mb.round();
    net.kill(node);
    let (disk_bytes, killed) = (size_of(&net.plan().node(node).data_dir())?, Instant::now());
    net.start(node)?;
    net.wait_ready(node).await?;
    let restart_s = killed.elapsed().as_secs_f64();
    Ok(
        json!({"peak_rss_mb": peak_rss_mb, "restart_s": restart_s, "disk_bytes_per_op": disk_bytes as f64 / operations}),
    )
}

fn usage(net: &Localnet, node: NodeId) -> Usage {
    net.pid(node).and_then(Usage::of).unwrap_or_default()
}

async fn status(net: &Localnet) -> Result<Value> {
    let body =
        Peer::new(net.plan().node(OPERATOR).direct_url()).get("/v1/status", Duration::from_secs(60)).await?;
    Ok(serde_json::from_slice(&body)?)
}

fn size_of(path: &Path) -> Result<u64> {
    match path.is_dir() {
        true => fs::read_dir(path)?.map(|entry| size_of(&entry?.path())).sum(),
        false => Ok(path.metadata()?.blocks() * 512),
    }
}

/// A relay to `server`, and the count of the bytes that the server sends through it.
async fn count_replies(server: std::net::SocketAddr) -> Result<(String, Arc<AtomicU64>)> {
    let (listener, count) = (TcpListener::bind("127.0.0.1:0").await?, Arc::<AtomicU64>::default());
    let answer = (format!("http://{}", listener.local_addr()?), count.clone());
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = listener.accept().await {
            let count = count.clone();
            tokio::spawn(async move {
                let mut server = TcpStream::connect(server).await?;
                caller.set_nodelay(true).and(server.set_nodelay(true))?;
                let ((mut calls, mut to_caller), (mut replies, mut to_server)) =
                    (caller.split(), server.split());
                let reply = async {
                    let mut buffer = vec![0; 1 << 16];
                    while let length @ 1.. = replies.read(&mut buffer).await? {
                        count.fetch_add(length as u64, Relaxed);
                        to_caller.write_all(&buffer[..length]).await?;
                    }
                    Ok(0)
                };
                tokio::select! {
                    ended = tokio::io::copy(&mut calls, &mut to_server) => ended,
                    ended = reply => ended,
                }
            });
        }
    });
    Ok(answer)
}
