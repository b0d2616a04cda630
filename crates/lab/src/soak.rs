//! Shows whether cost grows with history: a whole payday's operations through the ledger and a committee of one
//! operator, unpadded and as fast as they go, each worker a new one.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use alloy_primitives::{Address, Bytes};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::Rng;
use rayon::prelude::*;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::sleep,
};
use veilpay_chain::{Sender, Tx};
use veilpay_client::Client;
use veilpay_localnet::{Localnet, NodeId, Options, Plan};
use veilpay_node::{Peer, usage::Usage};
use veilpay_payroll::{
    Firm,
    contract::{self, AMOUNT_LIMBS, FUNDING_LIMBS, Hire, Rates},
};
use veilpay_protocol::Identity;

use crate::commit;

const OPERATOR: NodeId = NodeId::operator(0);
const WORKERS_PER_FIRM: usize = 500;
const BATCH: usize = 100;
const OPERATIONS_PER_PAYMENT: u64 = 27;
const FIRMS_AT_ONCE: usize = 8;
/// The load waits while this many of its operations are not computed, so that memory shows history, not a queue.
const MAX_AHEAD: u64 = 200_000;
const SALARY_CENTS: u64 = 412_300;
const POLL: Duration = Duration::from_millis(50);

#[derive(Debug, clap::Args)]
pub struct SoakArgs {
    /// Firms of 500 workers. The default makes 40.5 million operations
    #[arg(long, default_value_t = 3000)]
    firms: usize,
    /// The operator's threads
    #[arg(long, default_value_t = 16)]
    slots: usize,
    /// Where to write the report
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
}

/// One firm's whole life, proved ahead.
struct Payday {
    employer: Arc<Identity>,
    payroll: Address,
    transactions: Vec<Tx>,
    gross_micros: i128,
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

    eprintln!("proving {} bonuses", args.firms * WORKERS_PER_FIRM);
    let prove_all = || (0..args.firms).into_par_iter().map(|_| prove(&client)).collect::<Result<Vec<_>>>();
    let paydays = tokio::task::block_in_place(prove_all)?;
    net.fund(&paydays.iter().map(|payday| payday.employer.address()).collect::<Vec<_>>()).await?;
    let samples: Vec<_> = [0, args.firms / 2, args.firms - 1]
        .map(|index| (paydays[index].employer.clone(), paydays[index].payroll, paydays[index].gross_micros))
        .into();

    let (total, evaluated) =
        ((args.firms * WORKERS_PER_FIRM) as u64 * OPERATIONS_PER_PAYMENT, AtomicU64::new(0));
    let ((), tenths) = tokio::try_join!(offer(&net, paydays, &evaluated), watch(&net, total, &evaluated))?;
    let done = status(&net).await?;
    while status(&net).await?["recorded_through"].as_u64() < done["head"].as_u64() {
        sleep(POLL).await;
    }
    let operations = done["evaluated"].as_f64().context("the status has no count")?;
    let received = received_bytes.load(Relaxed) as f64 / operations;
    let (ledger, operator) =
        (restart(&net, NodeId::LEDGER, operations).await?, restart(&net, OPERATOR, operations).await?);

    for (employer, payroll, gross_micros) in samples {
        let firm = Firm::open(&client, net.watcher(), payroll).await?;
        let gross = firm.totals(&employer, None).await?.amounts.gross;
        ensure!(gross.0 == gross_micros, "a firm's gross is {} and should be {gross_micros}", gross.0);
    }
    net.stop().await;
    let report = json!({
        "commit": commit::current(), "operations": operations, "slots": args.slots, "tenths": tenths,
        "ledger": ledger, "operator": operator, "ledger_to_operator_bytes_per_op": received,
    });
    println!("{report:#}");
    Ok(fs::write(&args.report, format!("{report:#}\n"))?)
}

fn prove(client: &Client) -> Result<Payday> {
    let mut rng = rand::thread_rng();
    let employer = Arc::new(Identity::generate(&mut rng));
    let (sender, contracts) = (employer.address(), &client.network().contracts);
    let rates = Rates { federal: 1800, state: 520, social: 765, retirement: 400 };
    let (payroll, create) = contract::deploy(contracts, sender, rates, 2027, Default::default());
    let input =
        |cents, limbs| -> Result<Bytes> { Ok(client.encrypt_blocking(cents, limbs, payroll, sender)?.bytes) };
    let mut transactions =
        vec![create, contract::fund(payroll, Default::default(), input(1 << 40, FUNDING_LIMBS)?)];
    let (salary, mut gross_micros) = (input(SALARY_CENTS, AMOUNT_LIMBS)?, 0);
    for _ in 0..WORKERS_PER_FIRM / BATCH {
        let workers: Vec<_> = (0..BATCH).map(|_| Address::new(rng.r#gen())).collect();
        let hires =
            workers.iter().map(|&worker| Hire { worker, salary: salary.clone(), limit: Bytes::new() });
        transactions.push(contract::hire(payroll, 0, hires.collect()));
        let mut payments = Vec::new();
        for worker in workers {
            let bonus_cents = rng.gen_range(0..100_000);
            gross_micros += i128::from(SALARY_CENTS + bonus_cents) * 10_000;
            payments.push((worker, input(bonus_cents, AMOUNT_LIMBS)?));
        }
        transactions.push(contract::pay(payroll, 1, payments));
    }
    Ok(Payday { employer, payroll, transactions, gross_micros })
}

async fn offer(net: &Localnet, paydays: Vec<Payday>, evaluated: &AtomicU64) -> Result<()> {
    let send = async |(index, payday): (usize, Payday)| {
        while (index * WORKERS_PER_FIRM) as u64 * OPERATIONS_PER_PAYMENT > evaluated.load(Relaxed) + MAX_AHEAD
        {
            sleep(POLL).await;
        }
        let (sender, mut pending) = (Sender::new(net.watcher(), payday.employer), Vec::new());
        for transaction in payday.transactions {
            pending.push(sender.send(transaction).await?);
        }
        for transaction in pending {
            transaction.included().await?;
        }
        Ok(())
    };
    stream::iter(paydays).enumerate().map(send).buffer_unordered(FIRMS_AT_ONCE).try_collect().await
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
        false => Ok(path.metadata()?.len()),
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
