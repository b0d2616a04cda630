//! Drives the [`KeyNode`]: feeds it the chain and the operators' votes, and carries out its actions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use futures::{StreamExt, future::join_all, stream};
use metrics::{counter, gauge};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tracing::{debug, warn};
use veilpay_chain::{Header, Rpc, Scope, Tag, follow};
use veilpay_node::process::give_way;
use veilpay_node::{Context, Peer};
use veilpay_protocol::abi::Checkpoints::rootOfCall;
use veilpay_protocol::abi::{Decryption::mayReadCall, Executor::Access};
use veilpay_protocol::wire::{AskCiphertexts, AskFeed, AskProofs, AskVotes, Demand};
use veilpay_protocol::{BlockId, ChainUpdate, Grantor, Handle, Network, SignedVotes};

use super::CALL_TIMEOUT;
use super::disk::Disk;
use super::waiters::Waiters;
use crate::{AccessCheck, Action, Bounds, CheckedVotes, Job, KeyNode, Sealer};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Lets votes gather between polls of a busy feed.
const FEED_GAP: Duration = Duration::from_millis(40);
const FEED_RETRY: Duration = Duration::from_millis(500);
/// A feed rests this many times as long as its signatures took to check, which keeps a spammer off the CPU.
const FEED_REST_FACTOR: u32 = 4;
/// A node this many finalized blocks behind stops answering, so that callers turn to others.
const MAX_LAG_BLOCKS: u64 = 32;
const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// Reads of the ledger that one reply of an operator may cause.
const MAX_ROOTS_PER_REPLY: usize = 64;
const MAX_SEALING_THREADS: usize = 4;
const SEALING_NICENESS: i32 = 5;
/// Nobody waits for an operator to take in demand, and calls to a silent one should not pile up.
const DEMAND_TIMEOUT: Duration = Duration::from_secs(2);
/// At the start, a node reads this many blocks from before its finalized one, or as many as it can in time.
const RECALLED_BLOCKS: u64 = 64;
const RECALLED_AT_ONCE: usize = 8;
const RECALL_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Service {
    pub node: Mutex<KeyNode>,
    pub sealer: Sealer,
    pub waiters: Arc<Waiters>,
    ctx: Context,
    rpc: Rpc,
    operators: Vec<Peer>,
    disk: Arc<Disk>,
    /// Payslips have threads of their own, so that they pass all else even when the machine is short of cores.
    awaited_workers: rayon::ThreadPool,
    other_workers: rayon::ThreadPool,
    started: Instant,
}

impl Service {
    pub fn new(
        ctx: Context,
        rpc: Rpc,
        index: usize,
        bounds: Bounds,
        sealer: Sealer,
        disk: Arc<Disk>,
        finalized: &Header,
    ) -> Result<Self> {
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_SEALING_THREADS);
        let workers =
            || rayon::ThreadPoolBuilder::new().num_threads(threads).thread_name(|i| format!("seal-{i}"));
        Ok(Self {
            node: Mutex::new(KeyNode::new(&ctx.network, index, bounds, finalized.id(), finalized.timestamp)),
            sealer,
            waiters: Arc::default(),
            operators: ctx.operators(),
            awaited_workers: workers().build()?,
            other_workers: workers().start_handler(|_| give_way(SEALING_NICENESS)).build()?,
            started: Instant::now(),
            ctx,
            rpc,
            disk,
        })
    }

    pub fn network(&self) -> &Network {
        &self.ctx.network
    }

    pub fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    /// Runs until it is dropped, or the ledger breaks finality.
    pub async fn run(self: Arc<Self>, start: BlockId) -> Result<()> {
        self.publish_metrics();
        let mut tasks = JoinSet::new();
        for operator in 0..self.operators.len() {
            tasks.spawn(self.clone().read_feed(operator));
        }
        tasks.spawn(self.clone().act());
        _ = timeout(RECALL_TIMEOUT, self.recall(start.number)).await;
        self.follow_chain(start).await
    }

    /// After an outage, gateways bring a backlog at once. Only these blocks say which of it is payslips.
    async fn recall(&self, newest: u64) {
        let oldest = (newest + 1).saturating_sub(RECALLED_BLOCKS).max(self.network().deployed_at);
        let read = |number| self.rpc.final_block(number, self.network().contracts, Scope::All);
        let mut blocks = stream::iter((oldest..=newest).rev()).map(read).buffered(RECALLED_AT_ONCE);
        while let Some(Ok(block)) = blocks.next().await {
            self.node.lock().recall(&block);
        }
    }

    async fn follow_chain(&self, start: BlockId) -> Result<()> {
        let mut updates = follow(self.rpc.clone(), &self.ctx.network, Scope::All, Some(start));
        let mut saved_at = Instant::now();
        while let Some(update) = updates.recv().await {
            let update = update.map_err(|violation| self.ctx.halt(violation))?;
            let ledger_finalized = updates.ledger_tips().map_or(0, |tips| tips.finalized.number);
            let lag_blocks = {
                let mut node = self.node.lock();
                node.on_ledger_finalized(ledger_finalized);
                node.on_chain(&update, self.now_ms());
                ledger_finalized.saturating_sub(node.finalized())
            };
            self.ctx.set_ready(updates.caught_up() || (self.ctx.is_ready() && lag_blocks <= MAX_LAG_BLOCKS));
            if let ChainUpdate::Finalize(block) = update {
                self.waiters.wake_all();
                self.publish_metrics();
                if saved_at.elapsed() >= SAVE_INTERVAL {
                    saved_at = Instant::now();
                    let disk = self.disk.clone();
                    tokio::task::spawn_blocking(move || disk.set_finalized(block));
                }
            }
        }
        bail!("the chain follower stopped")
    }

    async fn read_feed(self: Arc<Self>, operator: usize) {
        let mut cursor = None;
        loop {
            let Ok(feed) = self.operators[operator].call(&AskFeed { cursor }, CALL_TIMEOUT).await else {
                sleep(FEED_RETRY).await;
                continue;
            };
            cursor = Some(feed.cursor);
            let mut worked = Duration::ZERO;
            for batch in feed.batches {
                let before = Instant::now();
                let Ok(votes) = self.check(operator, batch) else { break };
                worked += before.elapsed();
                self.node.lock().on_votes(&votes, self.now_ms());
                tokio::task::yield_now().await;
            }
            sleep((worked * FEED_REST_FACTOR).clamp(FEED_GAP, CALL_TIMEOUT)).await;
        }
    }

    async fn act(self: Arc<Self>) {
        let mut calls = JoinSet::new();
        let mut ticks = interval(POLL_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let actions = self.node.lock().poll(self.now_ms());
            for action in actions {
                match action {
                    Action::Prepare(job) => self.clone().prepare(job),
                    Action::Wake(ids) => self.waiters.wake(&ids),
                    call => drop(calls.spawn(self.clone().perform(call))),
                }
            }
            while let Some(finished) = calls.try_join_next() {
                if let Ok(Err(error)) = finished {
                    debug!(%error, "a call failed");
                }
            }
        }
    }

    fn prepare(self: Arc<Self>, job: Job) {
        let (workers, service) =
            (if job.ticket.is_awaited() { &self.awaited_workers } else { &self.other_workers }, self.clone());
        workers.spawn_fifo(move || {
            let (ticket, answer) = (job.ticket, service.sealer.answer(job, &mut rand::thread_rng()));
            service.node.lock().on_prepared(ticket, answer);
        });
    }

    async fn perform(self: Arc<Self>, action: Action) -> Result<()> {
        match action {
            Action::AskVotes { operator, handles } => {
                counter!("veilpay_keynode_pulled_handles_total").increment(handles.len() as u64);
                let batch = self.operators[operator].call(&AskVotes(handles), CALL_TIMEOUT).await?;
                let votes = self.check(operator, batch)?;
                self.node.lock().on_pulled_votes(&votes, self.now_ms());
            }
            Action::AskProofs { operator, handles } => self.fetch_proofs(operator, handles).await?,
            Action::Fetch(fetch) => {
                let call = AskCiphertexts(fetch.handles.clone());
                let reply = self.operators[fetch.operator].call(&call, CALL_TIMEOUT).await?;
                self.node.lock().on_ciphertexts(&fetch, reply, self.now_ms());
            }
            Action::Reload { block } => {
                let contracts = self.ctx.network.contracts;
                let block = self.rpc.final_block(block, contracts, Scope::WithoutPrograms).await?;
                self.node.lock().on_reloaded(&block);
                self.waiters.wake_all();
            }
            Action::Demand(handles) => {
                let call = Demand(handles);
                join_all(self.operators.iter().map(|operator| operator.call(&call, DEMAND_TIMEOUT))).await;
            }
            Action::CheckAccess(check) => self.check_access(check).await?,
            Action::Wake(ids) => self.waiters.wake(&ids),
            Action::Prepare(job) => self.prepare(job),
            Action::Keep(evidence) => {
                warn!(operator = evidence.operator, handle = %evidence.handle, "an operator signed a wrong digest");
                tokio::task::spawn_blocking(move || self.disk.keep(evidence)).await?;
            }
        }
        Ok(())
    }

    async fn check_access(&self, check: AccessCheck) -> Result<()> {
        let call = mayReadCall { reads: check.reads() };
        counter!("veilpay_keynode_access_checks_total").increment(call.reads.len() as u64);
        // By hash, so that no backend of the endpoint can answer from another block at that height.
        let reply =
            self.rpc.call(self.network().contracts.decryption, &call, Tag::Hash(check.block.hash)).await?;
        let verdict = |access: Access| {
            (access.isAllowed && access.isPermanent)
                .then(|| access.grantors.into_iter().map(Grantor::from).collect())
        };
        let verdicts = reply.into_iter().map(verdict).collect();
        self.node.lock().on_access(&check, verdicts, self.now_ms());
        Ok(())
    }

    async fn fetch_proofs(&self, operator: usize, handles: Vec<Handle>) -> Result<()> {
        let call = AskProofs(handles);
        let reply = self.operators[operator].call(&call, CALL_TIMEOUT).await?;
        let proofs: Vec<_> =
            call.0.into_iter().zip(reply).filter_map(|(handle, proof)| Some((handle, proof?))).collect();
        let batches: BTreeSet<_> = proofs.iter().map(|(_, proof)| proof.batch).collect();
        let calls: Vec<_> =
            batches.iter().take(MAX_ROOTS_PER_REPLY).map(|batch| rootOfCall { batch: batch.0 }).collect();
        // The record need not be final: a reorganization can drop it, but not unsign its quorum.
        let roots = self.rpc.call_each(self.ctx.network.contracts.checkpoints, &calls, Tag::Latest).await?;
        let roots: BTreeMap<_, _> = batches.into_iter().zip(roots).collect();
        self.node.lock().on_proofs(operator, &proofs, &roots, self.now_ms());
        Ok(())
    }

    fn check(&self, operator: usize, batch: SignedVotes) -> Result<CheckedVotes> {
        CheckedVotes::check(&self.ctx.network, operator, batch).ok_or_else(|| {
            counter!("veilpay_keynode_bad_batches_total", "operator" => operator.to_string()).increment(1);
            anyhow!("operator {operator} sent votes that are not its own, or too many")
        })
    }

    fn publish_metrics(&self) {
        let stats = self.node.lock().stats();
        gauge!("veilpay_keynode_finalized").set(stats.finalized as f64);
        gauge!("veilpay_keynode_parked_requests").set(stats.waiting_requests as f64);
        gauge!("veilpay_keynode_waiting_handles").set(stats.waiting_handles as f64);
        gauge!("veilpay_keynode_held_answers").set(stats.held_answers as f64);
        counter!("veilpay_keynode_prepared_total").absolute(stats.prepared);
        counter!("veilpay_keynode_shed_total").absolute(stats.shed);
        counter!("veilpay_keynode_reloaded_blocks_total").absolute(stats.reloaded);
        for (operator, &count) in stats.wrong_votes.iter().enumerate() {
            counter!("veilpay_keynode_wrong_votes_total", "operator" => operator.to_string()).absolute(count);
        }
    }
}
