//! Shows whether an operator's return grows with history.
//!
//! Three of four operators compute a history, unpadded and as fast as they go. The fourth is silent throughout, so
//! every vote of the others is needed. Then firms from all over that history pay again at payday's rate and with
//! payday's pad, and one of the three is wiped.

use std::{
    fs,
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::{TryFutureExt, future::try_join_all};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde_json::json;
use tokio::time::{sleep, sleep_until};
use veilpay_chain::{Scope, Sender, Tag, follow};
use veilpay_client::Client;
use veilpay_localnet::{Localnet, NodeId, Options, Plan};
use veilpay_node::Peer;
use veilpay_protocol::{
    ChainUpdate, Handle,
    wire::{AskVotes, MAX_ASK},
};
use veilpay_scenario::{Pad, PadMode};

use super::{
    OPERATOR, POLL, check_gross,
    firms::{self, BATCH, Employer, OPERATIONS_PER_FIRM, OPERATIONS_PER_PAYMENT, OPERATIONS_PER_RUN, Payday},
    status, usage,
};
use crate::commit;

/// The first peer that the wiped operator turns to.
const SILENT: NodeId = NodeId::operator(1);
const PAD: Pad = Pad { mode: PadMode::Wait, slots: 96, add_ms: 5.0, mul_ms: 25.0, input_ms: 50.0 };
/// With no pad to wait for, each slot takes a core.
const UNPADDED_SLOTS: usize = 8;
const OPERATIONS_PER_S: u64 = 5625;
const BEFORE_WIPE_S: u64 = 20;
const AFTER_WIPE_S: u64 = 60;
const FIRMS_AT_ONCE: usize = 8;
/// The operator gives strangers little of its time, so its votes are polled seldom.
const VOTE_POLL: Duration = Duration::from_millis(250);

#[derive(Debug, clap::Args)]
pub struct WipeArgs {
    /// The length of the history. Each takes about 2 KB of disk, under TMPDIR
    #[arg(long, default_value_t = 10_000_000)]
    operations: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Where to write the report
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
}

pub async fn run(args: &WipeArgs) -> Result<()> {
    let dir = tempfile::tempdir()?;
    let pad = Pad { slots: UNPADDED_SLOTS, add_ms: 0.0, mul_ms: 0.0, input_ms: 0.0, ..PAD };
    let net = Plan::new(&dir, Options { block_ms: 1000, pad, ..Options::small() })?.start().await?;
    net.pause(SILENT)?;
    let client = Client::connect(net.network().clone()).await?;

    let firms = args.operations.div_ceil(OPERATIONS_PER_FIRM) as usize;
    let history = firms::found(&net, &client, firms, 2, args.seed).await?;
    let again = second_runs(&client, &history, args.seed)?;
    let employers: Vec<_> = again.iter().map(|payday| payday.employer.clone()).collect();
    let operations = make_history(&net, history).await?;
    for operator in (0..net.network().operators.len()).map(NodeId::operator).filter(|&it| it != SILENT) {
        // Only a restart changes the number of slots.
        net.terminate(operator).await;
        net.set_pad(operator.index, PAD)?;
        net.start(operator)?;
        net.wait_ready(operator).await?;
    }

    let wipe = async {
        sleep(Duration::from_secs(BEFORE_WIPE_S)).await;
        let (wiped, head) = (Instant::now(), net.rpc().header(Tag::Head).await?.number);
        net.kill(OPERATOR);
        // Deleting a long history takes seconds, which are no part of the return.
        let lost = dir.path().join("lost");
        fs::rename(net.plan().node(OPERATOR).data_dir(), &lost)?;
        tokio::task::spawn_blocking(|| fs::remove_dir_all(lost));
        net.start(OPERATOR)?;
        let ready = async { net.wait_ready(OPERATOR).await.map(|()| wiped.elapsed()) };
        let ready = ready.and_then(async |ready| {
            while status(&net).await?["stage"] != "complete" {
                sleep(POLL).await;
            }
            Ok((ready, wiped.elapsed()))
        });
        tokio::try_join!(ready, watch_votes(&net, head, wiped))
    };
    let ((), ((ready, complete), votes)) = tokio::try_join!(pay_at_paydays_rate(&net, again), wipe)?;
    let (first, last) = votes.first().zip(votes.last()).context("no payment came after the wipe")?;
    let done = status(&net).await?;
    let peak_rss_mb = usage(&net, OPERATOR).peak_rss_mb.round();
    try_join_all(employers.iter().take(3).map(|employer| check_gross(&client, employer))).await?;
    net.kill(SILENT);
    net.stop().await;

    let seconds = |duration: Duration| (duration.as_secs_f64() * 10.0).round() / 10.0;
    let report = json!({
        "commit": commit::current(), "seed": args.seed, "operations": operations,
        "ready_s": seconds(ready), "votes_on_new_work_s": seconds(first.voted),
        "longest_vote_wait_s": votes.iter().map(Voted::wait).max().map(seconds),
        "last_vote_wait_s": seconds(last.wait()),
        "complete_s": seconds(complete), "peak_rss_mb": peak_rss_mb,
        "adopted": done["adopted"], "evaluated": done["evaluated"],
    });
    veilpay_node::process::print(format!("{report:#}"))?;
    Ok(fs::write(&args.report, format!("{report:#}\n"))?)
}

/// Of firms drawn from the whole history, enough to last until after the wipe.
fn second_runs(client: &Client, history: &[Payday], seed: u64) -> Result<Vec<Payday>> {
    let firms = ((BEFORE_WIPE_S + AFTER_WIPE_S) * OPERATIONS_PER_S).div_ceil(OPERATIONS_PER_RUN) as usize;
    ensure!(
        firms <= history.len(),
        "the history must have {} operations",
        firms as u64 * OPERATIONS_PER_FIRM
    );
    let drawn = history.choose_multiple(&mut ChaCha8Rng::seed_from_u64(seed), firms);
    let pay = |mut employer: Employer| {
        let transactions = employer.pay_run(client, 1, &mut rand::thread_rng())?;
        Ok(Payday { employer, transactions })
    };
    let employers: Vec<_> = drawn.map(|payday| payday.employer.clone()).collect();
    tokio::task::block_in_place(|| employers.into_par_iter().map(pay).collect())
}

/// Returns the number of operations, once all are recorded.
async fn make_history(net: &Localnet, paydays: Vec<Payday>) -> Result<u64> {
    let (done, total) = (AtomicU64::new(0), paydays.len() as u64 * OPERATIONS_PER_FIRM);
    let count = async {
        while done.load(Relaxed) < total {
            sleep(POLL).await;
            let status = status(net).await?;
            let now = ["evaluated", "adopted"].iter().filter_map(|&key| status[key].as_u64()).sum();
            if done.swap(now, Relaxed) / 1_000_000 < now / 1_000_000 {
                eprintln!("{now} operations");
            }
        }
        Ok(())
    };
    tokio::try_join!(firms::offer(net, paydays, &done), count)?;
    let head = status(net).await?["head"].as_u64();
    while status(net).await?["recorded_through"].as_u64() < head {
        sleep(POLL).await;
    }
    Ok(done.into_inner())
}

/// Several firms pay at a time, so that each block has operands from as many places in the history.
async fn pay_at_paydays_rate(net: &Localnet, paydays: Vec<Payday>) -> Result<()> {
    let between = Duration::from_secs(BATCH as u64 * OPERATIONS_PER_PAYMENT) / OPERATIONS_PER_S as u32;
    let (mut due, mut pending) = (tokio::time::Instant::now(), Vec::new());
    for firms in paydays.chunks(FIRMS_AT_ONCE) {
        let senders: Vec<_> =
            firms.iter().map(|it| Sender::new(net.watcher(), it.employer.identity.clone())).collect();
        for batch in 0..firms[0].transactions.len() {
            for (payday, sender) in firms.iter().zip(&senders) {
                sleep_until(due).await;
                pending.push(sender.send(payday.transactions[batch].clone()).await?);
                due += between;
            }
        }
    }
    try_join_all(pending.into_iter().map(async |transaction| transaction.included().await)).await?;
    Ok(())
}

/// A block's net pays, in time since the wipe.
struct Voted {
    included: Duration,
    /// When the wiped operator had a vote on every one.
    voted: Duration,
}

impl Voted {
    fn wait(&self) -> Duration {
        self.voted - self.included
    }
}

/// Follows the blocks that come after `head`, for as long as payments do.
async fn watch_votes(net: &Localnet, head: u64, wiped: Instant) -> Result<Vec<Voted>> {
    let finalized = net.rpc().header(Tag::Finalized).await?.id();
    let mut updates = follow(net.rpc().clone(), net.network(), Scope::All, Some(finalized));
    let (blocks, mut unvoted) = tokio::sync::mpsc::unbounded_channel();
    let read = async move {
        while wiped.elapsed().as_secs() < AFTER_WIPE_S {
            if let ChainUpdate::Commit(block) = updates.recv().await.context("the ledger has gone")??
                && block.number > head
            {
                let net_pays = block.programs().flat_map(|program| program.awaited.iter().copied());
                blocks.send((wiped.elapsed(), net_pays.take(MAX_ASK).collect::<Vec<Handle>>()))?;
            }
        }
        anyhow::Ok(())
    };
    let ask = async {
        let (operator, mut voted) = (Peer::new(net.plan().node(OPERATOR).direct_url()), Vec::new());
        while let Some((included, handles)) = unvoted.recv().await {
            let call = AskVotes(handles);
            while !call.0.is_empty() {
                ensure!(net.exit_status(OPERATOR).is_none(), "the operator has ended");
                let reply = operator.call(&call, Duration::from_secs(60)).await;
                if reply.is_ok_and(|signed| signed.votes.len() == call.0.len()) {
                    voted.push(Voted { included, voted: wiped.elapsed() });
                    break;
                }
                sleep(VOTE_POLL).await;
            }
        }
        Ok(voted)
    };
    Ok(tokio::try_join!(read, ask)?.1)
}
