//! Feeds the [`Machines`] the chain, and makes the calls that they ask for.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::{from_fn, once};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context as _, Result};
use metrics::{counter, histogram};
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::{OnceCell, watch};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tracing::{debug, warn};
use veilpay_chain::{Answered, AskedAt, GasLimiter, Header, Rpc, RpcError, Scope, Tag, follow};
use veilpay_node::{Context, Peer, READY_FOR};
use veilpay_protocol::abi::Executor::Access;
use veilpay_protocol::checkpoint::InclusionProof;
use veilpay_protocol::wire::AskProofs;
use veilpay_protocol::{B256, BatchId, BlockId, ChainUpdate, Class, Grantor, Handle, PerClass};

use super::disk::{Disk, save_newest};
use super::machines::{Machines, Serving};
use super::roll::RollCall;
use super::telemetry::publish_metrics;
use super::{CALL_TIMEOUT, LEDGER_RETRY};
use crate::{AccessCheck, Action, Caller, Load, Sealer, Stats, WantChecker};

/// The machine takes updates only once in a poll, so a node that catches up gives it several.
const UPDATES_AT_ONCE: usize = 16;
/// How often a node that gets no blocks looks whether it has fallen behind, or lost its operators.
const LAG_INTERVAL: Duration = Duration::from_millis(100);
const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// Reads of the ledger that one reply of an operator may cause.
const MAX_ROOTS_PER_REPLY: usize = 64;
/// Old blocks are read at once only up to this much gas in each class, apart from what the follower reads.
const LOADING_MGAS: u32 = 300;
/// A path of 32 hashes, a digest and a batch fit in this.
const MAX_PROOF_BYTES: usize = 1_200;

/// For each request, its handles' grantors if it is allowed.
type Verdicts = Answered<Option<Vec<Grantor>>>;

pub struct Service {
    pub ctx: Context,
    pub machines: Machines,
    pub roll_call: Arc<RollCall>,
    pub sealer: Arc<Sealer>,
    pub checker: WantChecker,
    pub operators: Vec<Peer>,
    rpc: Rpc,
    /// Each has its own limit on calls in flight, so that nobody's checks wait behind another's.
    checkers: Mutex<BTreeMap<(Caller, Class), Rpc>>,
    /// The block of the last access check, which the next is likely to name too.
    checked_at: Mutex<Option<Arc<Header>>>,
    /// Of its endpoint.
    tells_twins_apart: OnceCell<bool>,
    loads: PerClass<GasLimiter>,
    disk: Arc<Disk>,
}

impl Service {
    pub fn new(ctx: Context, rpc: Rpc, sealer: Arc<Sealer>, disk: Arc<Disk>, machines: Machines) -> Self {
        Self {
            machines,
            roll_call: Arc::new(RollCall::new(&ctx.network, &disk)),
            sealer,
            checker: WantChecker::new(ctx.network.clone()),
            operators: ctx.operators(),
            ctx,
            rpc,
            checkers: Mutex::default(),
            checked_at: Mutex::default(),
            tells_twins_apart: OnceCell::new(),
            loads: PerClass::new(|_| GasLimiter::new(LOADING_MGAS)),
            disk,
        }
    }

    /// The machines' figures. The roll learns from them who has lied.
    pub async fn stats(&self) -> Stats {
        let stats = self.machines.stats().await;
        self.roll_call.roll.lock().on_wrong_votes(&stats.wrong_votes);
        stats
    }

    /// Runs until it is dropped, or the ledger breaks finality.
    pub async fn run(self: Arc<Self>, start: BlockId, calls: UnboundedReceiver<Action>) -> Result<()> {
        let (finalized, disk) = (watch::Sender::new(start), self.disk.clone());
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().make_calls(calls));
        tasks.spawn(self.clone().report(finalized.subscribe()));
        tasks.spawn(self.roll_call.clone().run(disk.clone()));
        tokio::spawn(save_newest(finalized.subscribe(), SAVE_INTERVAL, move |block| {
            disk.set_finalized(block)
        }));
        self.follow_chain(start, &finalized).await
    }

    async fn report(self: Arc<Self>, mut finalized: watch::Receiver<BlockId>) {
        finalized.mark_changed();
        while finalized.changed().await.is_ok() {
            publish_metrics(&self.machines, self.stats().await, self.roll_call.operators_up()).await;
        }
    }

    async fn follow_chain(&self, start: BlockId, finalized: &watch::Sender<BlockId>) -> Result<()> {
        let mut updates = follow(self.rpc.clone(), &self.ctx.network, Scope::All, Some(start));
        let (mut updated_at, mut ticks) = (Instant::now(), interval(LAG_INTERVAL));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                first = updates.recv() => {
                    let first = first.context("the chain follower stopped")?;
                    let all = once(first).chain(from_fn(|| updates.try_recv())).take(UPDATES_AT_ONCE);
                    let all = all.collect::<Result<_, _>>().map_err(|violation| self.ctx.halt(violation))?;
                    self.take_in(all, finalized).await;
                    self.ctx.note_update(updates.is_progressing());
                    updated_at = Instant::now();
                }
                _ = ticks.tick() => {
                    let is_cut_off = self.roll_call.operators_up() < self.ctx.network.operators.threshold;
                    self.ctx.set_lacking(is_cut_off.then_some("streams to a quorum of operators"));
                }
            }
            self.ctx.set_serving(updates.has_reached_the_head());
            // No block may come to say that a request has expired. A clock that is wrong does no harm while they do.
            if self.ctx.is_serving() && updated_at.elapsed() >= READY_FOR {
                let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
                self.machines.serving.tell("blocks", move |it, _| it.requests.pass_time(now));
            }
        }
    }

    async fn take_in(&self, updates: Vec<ChainUpdate>, finalized: &watch::Sender<BlockId>) {
        updates.iter().for_each(|update| self.roll_call.roll.lock().on_chain(update));
        let newest_final = updates.iter().rev().find_map(|update| match update {
            ChainUpdate::Finalize(block) => Some(*block),
            _ => None,
        });
        let take_in = move |it: &mut Serving, _| {
            updates.iter().for_each(|update| it.requests.on_chain(update));
            // Freeing a block is slow too, so it is left to the caller.
            updates
        };
        self.machines.serving.ask("blocks", take_in).await;
        if let Some(block) = newest_final {
            finalized.send_replace(block);
        }
    }

    async fn make_calls(self: Arc<Self>, mut calls: UnboundedReceiver<Action>) {
        let mut under_way = JoinSet::new();
        while let Some(call) = calls.recv().await {
            under_way.spawn(self.clone().perform(call));
            while under_way.try_join_next().is_some() {}
        }
    }

    async fn perform(self: Arc<Self>, action: Action) {
        match action {
            Action::CheckAccess(check) => {
                let asked_at = Instant::now();
                let verdicts = or_pause(self.check_access(&check).await).await;
                histogram!("veilpay_keynode_access_check_seconds").record(asked_at.elapsed());
                self.machines.serving.tell("ledger", move |it, _| match verdicts {
                    Some(Answered { block, answers }) => {
                        it.requests.on_access_at(block, &check, Some(answers))
                    }
                    None => it.requests.on_access(&check, None),
                });
            }
            Action::AskRoots(query) => {
                let roots =
                    self.rpc.recorded_roots(self.ctx.network.contracts.checkpoints, &query.batches).await;
                self.machines
                    .serving
                    .tell("ledger", move |it, _| it.requests.on_roots(&query, &roots.unwrap_or_default()));
            }
            Action::Load(load) => {
                if or_pause(self.load(load).await).await != Some(true) {
                    self.machines.serving.tell("ledger", move |it, _| it.requests.on_loaded(load, None));
                }
            }
            Action::AskProofs { operator, class, handles } => {
                let reply = self.fetch_proofs(operator, handles).await;
                let (proofs, roots) =
                    reply.inspect_err(|error| debug!(operator, %error, "no proofs")).unwrap_or_default();
                self.machines.fetching[class].tell("proofs", move |it, now_ms| {
                    it.fetcher.on_proofs(operator, &proofs, &roots, now_ms)
                });
            }
            Action::Keep(evidence) => {
                warn!(operator = evidence.operator, handle = %evidence.handle, "an operator signed a wrong digest");
                _ = tokio::task::spawn_blocking(move || self.disk.keep(evidence)).await;
            }
            Action::Seal(_) => unreachable!("sealing is for the workers"),
        }
    }

    /// All that is checked here holds for good, so any later final block may say it. One has to, if this node is further
    /// behind than the bundled ledger keeps state.
    async fn check_access(&self, check: &AccessCheck) -> Result<Verdicts, RpcError> {
        counter!("veilpay_keynode_access_checks_total").increment(check.requests().count() as u64);
        let block = self.header_of(check.block).await?;
        if self.tells_twins_apart().await {
            return self.verdicts(check, AskedAt::BlockOrFinalSince(&block)).await;
        }
        let (Answered { block, answers }, later) = tokio::try_join!(
            self.verdicts(check, AskedAt::Block(&block)),
            self.verdicts(check, AskedAt::FinalSince(&block))
        )?;
        let answers = answers.into_iter().zip(later.answers).map(|(verdict, later)| later.and(verdict));
        Ok(Answered { block, answers: answers.collect() })
    }

    async fn verdicts(&self, check: &AccessCheck, at: AskedAt<'_>) -> Result<Verdicts, RpcError> {
        let decryption = self.ctx.network.contracts.decryption;
        let own = || self.rpc.with_own_limit();
        let rpc = self.checkers.lock().entry((check.caller, check.class)).or_insert_with(own).clone();
        let Answered { block, answers: reply } = rpc.may_read(decryption, check.reads(), at).await?;
        let mut is_proven: Vec<bool> = reply.iter().map(|access| access.isPermanent).collect();
        let look_ups: Vec<_> = check.shared().map(|(_, id, _)| id).collect();
        if !look_ups.is_empty() {
            let mut taken_in = rpc.requested_at(decryption, look_ups, at).await?.into_iter();
            for (place, _, block) in check.shared().filter(|&(place, ..)| place < reply.len()) {
                // Zero stands for a request that no block holds.
                is_proven[place] = taken_in.next() == Some(block) && block != 0 && reply[place].isPublic;
            }
        }
        let verdict = |(access, is_proven): (Access, bool)| {
            (access.isAllowed && is_proven).then(|| access.grantors.into_iter().map(Grantor::from).collect())
        };
        Ok(Answered { block, answers: reply.into_iter().zip(is_proven).map(verdict).collect() })
    }

    /// An endpoint that could not be reached is asked again next time.
    async fn tells_twins_apart(&self) -> bool {
        let ask = async || match self.rpc.tells_twins_apart().await {
            Err(error) if !error.is_an_answer() => Err(error),
            answer => Ok(answer.unwrap_or(false)),
        };
        self.tells_twins_apart.get_or_try_init(ask).await == Ok(&true)
    }

    async fn header_of(&self, block: BlockId) -> Result<Arc<Header>, RpcError> {
        if let Some(known) = self.checked_at.lock().clone().filter(|known| known.id() == block) {
            return Ok(known);
        }
        let header = Arc::new(self.rpc.header(Tag::Hash(block.hash)).await?);
        Ok(self.checked_at.lock().insert(header).clone())
    }

    /// Returns whether the machine was given the block. After a restart all gateways ask for the same ones.
    async fn load(&self, load: Load) -> Result<bool, RpcError> {
        let header = self.rpc.final_header(load.block).await?;
        let _room = self.loads[load.class].admit(&header).await;
        if !self.machines.serving.ask("ledger", move |it, _| it.requests.needs(load)).await {
            return Ok(false);
        }
        let (block, size_bytes) =
            self.rpc.decode_block(header, self.ctx.network.contracts, Scope::All).await?;
        let take_in = move |it: &mut Serving, _| {
            it.requests.on_loaded(load, Some((&block, size_bytes)));
            block
        };
        self.machines.serving.ask("ledger", take_in).await;
        Ok(true)
    }

    /// The proofs that the operator has, and the ledger's roots for their batches.
    async fn fetch_proofs(
        &self,
        operator: usize,
        handles: Vec<Handle>,
    ) -> Result<(Vec<(Handle, InclusionProof)>, BTreeMap<BatchId, B256>)> {
        let operator = self.operators[operator].with_max_reply_bytes(handles.len() * MAX_PROOF_BYTES);
        let call = AskProofs(handles);
        let reply = operator.call_without_deadline(&call, CALL_TIMEOUT).await?;
        let proofs: Vec<_> =
            call.0.into_iter().zip(reply).filter_map(|(handle, proof)| Some((handle, proof?))).collect();
        let batches: BTreeSet<_> = proofs.iter().map(|(_, proof)| proof.batch).collect();
        let batches = batches.into_iter().take(MAX_ROOTS_PER_REPLY).collect();
        Ok((proofs, self.rpc.recorded_roots(self.ctx.network.contracts.checkpoints, &batches).await?))
    }
}

/// The machine asks again as soon as it hears of a failure, so it hears a moment later.
async fn or_pause<T>(outcome: Result<T, RpcError>) -> Option<T> {
    if let Err(error) = &outcome {
        debug!(%error, "the ledger gave no answer");
        sleep(LEDGER_RETRY).await;
    }
    outcome.ok()
}
