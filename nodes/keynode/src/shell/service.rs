//! Drives the [`KeyNode`]: feeds it the chain, carries out its actions, and sends what it has for each stream.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context as _, Result};
use metrics::{counter, gauge};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tracing::{debug, warn};
use veilpay_chain::{GasLimiter, Header, Rpc, RpcError, Scope, Tag, follow};
use veilpay_node::{Context, Outbox, Peer, READY_FOR};
use veilpay_protocol::abi::Executor::Access;
use veilpay_protocol::checkpoint::InclusionProof;
use veilpay_protocol::stream::{Shares, WantResults};
use veilpay_protocol::wire::AskProofs;
use veilpay_protocol::{B256, BatchId, Block, BlockId, ChainUpdate, Class, Grantor, Handle, PerClass};

use super::disk::{Disk, save_newest};
use super::workers::Workers;
use super::{CALL_TIMEOUT, LEDGER_RETRY};
use crate::{AccessCheck, Action, Bounds, Caller, KeyNode, Load, Sealer, SubscriberId, WantChecker};

/// What comes in between two polls goes out in one message.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How often a node that gets no blocks looks whether it has fallen behind, or lost its operators.
const LAG_INTERVAL: Duration = Duration::from_millis(100);
const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// Reads of the ledger that one reply of an operator may cause.
const MAX_ROOTS_PER_REPLY: usize = 64;
/// Old blocks are read at once only up to this much gas in each class, apart from what the follower reads.
const LOADING_MGAS: u32 = 300;
/// A path of 32 hashes, a digest and a batch fit in this.
const MAX_PROOF_BYTES: usize = 1_200;

pub struct Service {
    pub ctx: Context,
    bounds: Bounds,
    pub state: Mutex<State>,
    pub sealer: Arc<Sealer>,
    pub checker: WantChecker,
    pub operators: Vec<Peer>,
    rpc: Rpc,
    /// Each has its own limit on calls in flight, so that nobody's checks wait behind another's.
    checkers: Mutex<BTreeMap<(Caller, Class), Rpc>>,
    /// The block of the last access check, which the next is likely to name too.
    checked_at: Mutex<Option<Arc<Header>>>,
    loads: PerClass<GasLimiter>,
    disk: Arc<Disk>,
    started: Instant,
}

/// The machine, and the streams that it knows to be open.
pub struct State {
    pub node: KeyNode,
    pub subscribers: BTreeMap<SubscriberId, Outbox<Shares>>,
    pub operators: BTreeMap<(Class, usize), Outbox<WantResults>>,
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
    ) -> Self {
        let node = KeyNode::new(&ctx.network, index, bounds, finalized.id(), finalized.timestamp);
        Self {
            state: Mutex::new(State { node, subscribers: BTreeMap::new(), operators: BTreeMap::new() }),
            sealer: sealer.into(),
            checker: WantChecker::new(ctx.network.clone()),
            operators: ctx.operators(),
            started: Instant::now(),
            ctx,
            bounds,
            rpc,
            checkers: Mutex::default(),
            checked_at: Mutex::default(),
            loads: PerClass::new(|_| GasLimiter::new(LOADING_MGAS)),
            disk,
        }
    }

    pub fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    /// The operators to which its stream for payslips is open.
    pub fn operators_up(&self) -> usize {
        self.state.lock().operators.keys().filter(|(class, _)| *class == Class::Awaited).count()
    }

    /// Runs until it is dropped, or the ledger breaks finality.
    pub async fn run(self: Arc<Self>, start: BlockId) -> Result<()> {
        self.publish_metrics();
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().act());
        let (finalized, disk) = (watch::Sender::new(start), self.disk.clone());
        tokio::spawn(save_newest(finalized.subscribe(), SAVE_INTERVAL, move |block| {
            disk.set_finalized(block)
        }));
        self.follow_chain(start, &finalized).await
    }

    async fn follow_chain(&self, start: BlockId, finalized: &watch::Sender<BlockId>) -> Result<()> {
        let mut updates = follow(self.rpc.clone(), &self.ctx.network, Scope::All, Some(start));
        let (mut updated_at, mut ticks) = (Instant::now(), interval(LAG_INTERVAL));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                update = updates.recv() => {
                    let update = update.context("the chain follower stopped")?;
                    self.take_in(&update.map_err(|violation| self.ctx.halt(violation))?, finalized);
                    self.ctx.note_update(updates.is_progressing());
                    updated_at = Instant::now();
                }
                _ = ticks.tick() => {
                    let is_cut_off = self.operators_up() < self.ctx.network.operators.threshold;
                    self.ctx.set_lacking(is_cut_off.then_some("streams to a quorum of operators"));
                }
            }
            self.ctx.set_serving(updates.caught_up() || (self.ctx.is_serving() && updates.keeps_up()));
            // No block may come to say that a request has expired. A clock that is wrong does no harm while they do.
            if self.ctx.is_serving() && updated_at.elapsed() >= READY_FOR {
                self.state.lock().node.pass_time(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
            }
        }
    }

    fn take_in(&self, update: &ChainUpdate, finalized: &watch::Sender<BlockId>) {
        self.state.lock().node.on_chain(update);
        if let &ChainUpdate::Finalize(block) = update {
            self.publish_metrics();
            finalized.send_replace(block);
        }
    }

    async fn act(self: Arc<Self>) -> std::convert::Infallible {
        let mut calls = JoinSet::new();
        let workers = Workers::start(&self.sealer, self.bounds.cores.map_or(1, u16::from));
        let mut ticks = interval(POLL_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let mut jobs = PerClass::<Vec<_>>::default();
            for action in self.turn(&workers) {
                match action {
                    Action::Seal(job) => jobs[job.ticket.class].push(job),
                    call => drop(calls.spawn(self.clone().perform(call))),
                }
            }
            Class::ALL.into_iter().for_each(|class| workers.seal(class, std::mem::take(&mut jobs[class])));
            while calls.try_join_next().is_some() {}
        }
    }

    fn turn(&self, workers: &Workers) -> Vec<Action> {
        let State { node, subscribers, operators } = &mut *self.state.lock();
        let now_ms = self.now_ms();
        workers.take_sealed().for_each(|(ticket, answer)| node.on_sealed(ticket, answer));
        let actions = node.poll(now_ms);
        if self.ctx.is_serving() {
            subscribers.iter().for_each(|(&id, outbox)| outbox.fill(|| node.next_push(id, now_ms)));
        }
        for (&(class, operator), outbox) in operators.iter() {
            outbox.fill(|| node.next_message(operator, class, now_ms));
        }
        actions
    }

    async fn perform(self: Arc<Self>, action: Action) {
        match action {
            Action::CheckAccess(check) => {
                let verdicts = or_pause(self.check_access(&check).await).await;
                self.state.lock().node.on_access(&check, verdicts);
            }
            Action::AskRoots(query) => {
                let roots =
                    self.rpc.recorded_roots(self.ctx.network.contracts.checkpoints, &query.batches).await;
                self.state.lock().node.on_roots(&query, &roots.unwrap_or_default());
            }
            Action::Load(load) => {
                let loaded = or_pause(self.load(load).await).await;
                self.state.lock().node.on_loaded(load, loaded.as_ref().map(|(block, size)| (block, *size)));
            }
            Action::AskProofs { operator, class, handles } => {
                let reply = self.fetch_proofs(operator, handles).await;
                let (proofs, roots) =
                    reply.inspect_err(|error| debug!(operator, %error, "no proofs")).unwrap_or_default();
                self.state.lock().node.on_proofs(operator, class, &proofs, &roots, self.now_ms());
            }
            Action::Keep(evidence) => {
                warn!(operator = evidence.operator, handle = %evidence.handle, "an operator signed a wrong digest");
                _ = tokio::task::spawn_blocking(move || self.disk.keep(evidence)).await;
            }
            Action::Seal(_) => unreachable!("sealing is for the workers"),
        }
    }

    async fn check_access(&self, check: &AccessCheck) -> Result<Vec<Option<Vec<Grantor>>>, RpcError> {
        counter!("veilpay_keynode_access_checks_total").increment(check.requests().count() as u64);
        let decryption = self.ctx.network.contracts.decryption;
        let at = self.header_of(check.block).await?;
        let own = || self.rpc.with_own_limit();
        let rpc = self.checkers.lock().entry((check.caller, check.class)).or_insert_with(own).clone();
        let reply = rpc.may_read(decryption, check.reads(), &at).await?;
        let mut is_proven: Vec<bool> = reply.iter().map(|access| access.isPermanent).collect();
        let look_ups: Vec<_> = check.shared().map(|(_, id, _)| id).collect();
        if !look_ups.is_empty() {
            let mut taken_in = rpc.requested_at(decryption, look_ups, &at).await?.into_iter();
            for (place, _, block) in check.shared().filter(|&(place, ..)| place < reply.len()) {
                // Zero stands for a request that no block holds.
                is_proven[place] = taken_in.next() == Some(block) && block != 0 && reply[place].isPublic;
            }
        }
        let verdict = |(access, is_proven): (Access, bool)| {
            (access.isAllowed && is_proven).then(|| access.grantors.into_iter().map(Grantor::from).collect())
        };
        Ok(reply.into_iter().zip(is_proven).map(verdict).collect())
    }

    async fn header_of(&self, block: BlockId) -> Result<Arc<Header>, RpcError> {
        if let Some(known) = self.checked_at.lock().clone().filter(|known| known.id() == block) {
            return Ok(known);
        }
        let header = Arc::new(self.rpc.header(Tag::Hash(block.hash)).await?);
        Ok(self.checked_at.lock().insert(header).clone())
    }

    async fn load(&self, load: Load) -> Result<(Block, usize), RpcError> {
        let header = self.rpc.final_header(load.block).await?;
        let _room = self.loads[load.class].admit(&header).await;
        self.rpc.decode_block(header, self.ctx.network.contracts, Scope::All).await
    }

    /// The proofs that the operator has, and the ledger's roots for their batches.
    async fn fetch_proofs(
        &self,
        operator: usize,
        handles: Vec<Handle>,
    ) -> Result<(Vec<(Handle, InclusionProof)>, BTreeMap<BatchId, B256>)> {
        let operator = self.operators[operator].with_max_reply_bytes(handles.len() * MAX_PROOF_BYTES);
        let call = AskProofs(handles);
        let reply = operator.call(&call, CALL_TIMEOUT).await?;
        let proofs: Vec<_> =
            call.0.into_iter().zip(reply).filter_map(|(handle, proof)| Some((handle, proof?))).collect();
        let batches: BTreeSet<_> = proofs.iter().map(|(_, proof)| proof.batch).collect();
        let batches = batches.into_iter().take(MAX_ROOTS_PER_REPLY).collect();
        Ok((proofs, self.rpc.recorded_roots(self.ctx.network.contracts.checkpoints, &batches).await?))
    }

    fn publish_metrics(&self) {
        let stats = self.state.lock().node.stats();
        gauge!("veilpay_keynode_finalized").set(stats.finalized as f64);
        gauge!("veilpay_keynode_operators_up").set(self.operators_up() as f64);
        gauge!("veilpay_keynode_parked_requests").set(stats.waiting_requests as f64);
        gauge!("veilpay_keynode_waiting_handles").set(stats.waiting_handles as f64);
        gauge!("veilpay_keynode_held_answers").set(stats.held_answers as f64);
        counter!("veilpay_keynode_asked_total").absolute(stats.asked);
        counter!("veilpay_keynode_sealed_total").absolute(stats.sealed);
        counter!("veilpay_keynode_released_total").absolute(stats.released);
        counter!("veilpay_keynode_proved_total").absolute(stats.proved);
        counter!("veilpay_keynode_shed_total").absolute(stats.shed);
        counter!("veilpay_keynode_loaded_blocks_total").absolute(stats.loaded);
        for (operator, &count) in stats.wrong_votes.iter().enumerate() {
            counter!("veilpay_keynode_wrong_votes_total", "operator" => operator.to_string()).absolute(count);
        }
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
