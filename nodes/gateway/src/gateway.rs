//! What a gateway's tasks share, and the way from the pool's actions to those who carry them out.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use metrics::{counter, gauge};
use parking_lot::Mutex;
use tokio::runtime;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
use veilpay_chain::Rpc;
use veilpay_node::{Context, KeyedSemaphore, Outbox, Peer, PeerError, StreamEvent};
use veilpay_protocol::gateway::{DecryptCall, DecryptUpdate, Problem, ProblemKind};
use veilpay_protocol::stream::WantShares;
use veilpay_protocol::{Class, RequestId};
use veilpay_reads::Marks;

use crate::callers::{Callers, News};
use crate::gate::{Caller, Full, Gate, Turn};
use crate::pool::{
    Action, Batch, Call, Cursor, Fetch, Lane, POLL_MS, Screening, Signature, Status, queued_ms, too_many,
};
use crate::{RequestPool, Settings};

const METRICS_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A key node that takes longer is not far, but stuck.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// The part of a core that one key node's stream may take, beside what its answers earn.
const KEY_NODE_PERCENT: u32 = 15;
/// About twice what it costs. An honest key node's stream is thus never slowed, however much is read.
const EARNED_BY_A_LIMB: Duration = Duration::from_nanos(400);
/// Fewer than a poll can screen and send on. So when polls grow long, the backlog forms at the gate. A call costs nothing
/// there, and of a reader's three calls only one is worked on.
const OPENINGS_PER_POLL: usize = 160;
/// A caller whose block may be unread is sent away for no longer, so that it is back by finality.
const MAYBE_PAYSLIP_AWAY_MS: u64 = 3_000;

/// The longest reply to any call that a gateway makes to a node. An honest one has a few kilobytes at most.
pub const MAX_REPLY_BYTES: usize = 16 << 10;

/// The same peer, but one that cannot make this gateway hold a long reply.
pub fn brief(peer: &Peer) -> Peer {
    peer.with_max_reply_bytes(MAX_REPLY_BYTES)
}

/// The pool's actions that need the ledger.
pub enum LedgerAction {
    Screen(Screening),
    Fetch(Fetch),
    Submit(Batch),
}

pub struct Gateway {
    pub ctx: Context,
    pub rpc: Rpc,
    pub operators: Vec<Peer>,
    pub key_nodes: Vec<Peer>,
    state: Mutex<State>,
    pub gate: Gate,
    /// Copies of a call cost their caller next to nothing, and all wake at once. So an address has one at work at a time.
    copies: KeyedSemaphore<IpAddr>,
    marks: Marks,
    /// The ledger has blocks whose marks it has yet to read.
    pub is_behind: AtomicBool,
    pub callers: Callers,
    /// The pool bounds how many of these are under way.
    for_ledger: mpsc::UnboundedSender<LedgerAction>,
    started: Instant,
}

struct State {
    pool: RequestPool,
    /// How often it has been used.
    version: u64,
    busy: Duration,
    key_nodes: BTreeMap<(Lane, usize), Outbox<WantShares>>,
}

fn is_awaited(news: &watch::Receiver<News>) -> bool {
    matches!(&*news.borrow(), News::Open(_, progress) if progress.class == Some(Class::Awaited))
}

/// One caller's hold on a request. Dropping the last closes the request.
pub struct Subscription {
    gateway: Arc<Gateway>,
    id: RequestId,
    values: usize,
    cursor: Cursor,
    /// The caller's address, if the request had another caller when it came.
    copied_by: Option<IpAddr>,
    /// How long it waited for its turn, if it is a first call.
    gated_ms: u64,
    /// It is only ever taken to be dropped.
    news: Option<watch::Receiver<News>>,
}

impl Gateway {
    pub fn new(ctx: Context, rpc: Rpc, settings: Settings) -> (Self, mpsc::UnboundedReceiver<LedgerAction>) {
        let (for_ledger, actions) = mpsc::unbounded_channel();
        let pool = RequestPool::new(&ctx.network, settings);
        let turns = runtime::Handle::current().metrics().num_workers();
        let started = Instant::now();
        let gateway = Self {
            // With one caller for each request of a full pool, this leaves the server room for payslips.
            gate: Gate::new(turns, ctx.config().limits.requests / 4, started),
            copies: KeyedSemaphore::new(1),
            marks: pool.marks(),
            is_behind: AtomicBool::new(false),
            callers: Callers::default(),
            operators: ctx.operators().iter().map(brief).collect(),
            key_nodes: ctx.key_nodes().iter().map(brief).collect(),
            state: Mutex::new(State { pool, version: 0, busy: Duration::ZERO, key_nodes: BTreeMap::new() }),
            for_ledger,
            started,
            ctx,
            rpc,
        };
        (gateway, actions)
    }

    /// They run until the set is dropped.
    pub fn spawn_tasks(self: &Arc<Self>) -> JoinSet<Infallible> {
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().poll_forever());
        tasks.spawn(self.clone().publish_forever());
        for lane in Lane::ALL {
            for key_node in 0..self.key_nodes.len() {
                tasks.spawn(self.clone().follow_key_node(key_node, lane));
            }
        }
        for key_node in 0..self.key_nodes.len() {
            tasks.spawn(self.clone().time_round_trips(key_node));
        }
        tasks
    }

    pub fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    /// Uses the pool, and then starts whatever it wants done.
    pub fn pool<T>(&self, act: impl FnOnce(&mut RequestPool, u64) -> T) -> T {
        self.with_state(|state, now_ms| act(&mut state.pool, now_ms))
    }

    pub async fn subscribe(
        self: &Arc<Self>,
        call: DecryptCall,
        caller: IpAddr,
    ) -> Result<Subscription, Problem> {
        if !self.ctx.is_serving() {
            return Err(Problem::new(ProblemKind::Unavailable, "catching up with the ledger"));
        }
        let came_ms = self.now_ms();
        let turn = self.turn_for(&call, caller).await?;
        let gated_ms = if call.hedge == 0 && turn.is_some() { self.now_ms() - came_ms } else { 0 };
        match self.open(call, caller, gated_ms) {
            Err(problem) if turn.is_none() => Err(self.refuse(problem, caller).await),
            opened => opened.inspect(|_| turn.into_iter().for_each(Turn::opened)),
        }
    }

    /// For a call that has had no turn. Anyone can name a payslip, or send nonsense, and one who was refused at once
    /// could come back at once.
    pub async fn refuse(&self, problem: Problem, caller: IpAddr) -> Problem {
        let caller = Caller { queued_ms: self.now_ms(), address: caller, is_spare: false };
        _ = self.gate.call_turn(caller, || false).await;
        problem
    }

    fn open(
        self: &Arc<Self>,
        call: DecryptCall,
        caller: IpAddr,
        gated_ms: u64,
    ) -> Result<Subscription, Problem> {
        let values = call.request.handles.len();
        let call = Call::new(&self.ctx.network, call)?;
        // It only saves work, and waiting for the pool would cost more.
        let precheck = self.state.try_lock().map(|mut state| state.pool.precheck(&call, self.now_ms()));
        if precheck.transpose()? != Some(Signature::Known) {
            call.verify(&self.ctx.network)?;
        }
        let id = call.id;
        let (news, is_copy) = self.callers.join(call, veilpay_node::caller_at(caller));
        let copied_by = is_copy.then_some(caller);
        Ok(Subscription {
            gateway: self.clone(),
            id,
            values,
            cursor: Cursor::default(),
            copied_by,
            gated_ms,
            news: Some(news),
        })
    }

    pub fn status(&self) -> Status {
        self.pool(|pool, now_ms| pool.status(self.ctx.is_ready(), now_ms))
    }

    async fn turn_for(&self, call: &DecryptCall, address: IpAddr) -> Result<Option<Turn>, Problem> {
        let (handles, hedge) = (&call.request.handles, Call::bounded_hedge(&self.ctx.network, call.hedge));
        let (queued_ms, is_spare) = (queued_ms(self.now_ms(), hedge), hedge > 0 && handles.len() > 1);
        let turn = self
            .gate
            .call_turn(Caller { queued_ms, address, is_spare }, || self.marks.await_reads_of(handles));
        turn.await.map_err(|Full { oldest_ms }| {
            counter!("veilpay_gateway_turned_away_total").increment(1);
            let may_be_payslip = self.is_behind.load(Relaxed) || self.gate.refuses_at_once();
            let longest_ms = if may_be_payslip { MAYBE_PAYSLIP_AWAY_MS } else { u64::MAX };
            too_many(self.now_ms().saturating_sub(oldest_ms).min(longest_ms))
        })
    }

    fn with_state<T>(&self, act: impl FnOnce(&mut State, u64) -> T) -> T {
        let (mut state, mut woken, locked) = (self.state.lock(), Vec::new(), Instant::now());
        let result = act(&mut state, self.now_ms());
        state.version += 1;
        for action in state.pool.take_actions() {
            // Nobody listens to the ledger's actions only while the gateway shuts down.
            match action {
                Action::Notify(id) => {
                    woken.extend(
                        state.pool.progress(id).and_then(|it| self.callers.notify(state.version, it)),
                    );
                }
                Action::Refuse(id, problem) => self.callers.refuse(id, problem),
                Action::Screen(screening) => _ = self.for_ledger.send(LedgerAction::Screen(screening)),
                Action::Fetch(fetch) => _ = self.for_ledger.send(LedgerAction::Fetch(fetch)),
                Action::Submit(batch) => _ = self.for_ledger.send(LedgerAction::Submit(batch)),
            }
        }
        state.busy += locked.elapsed();
        // Waking another thread is slow.
        drop(state);
        woken.into_iter().for_each(|wake| wake());
        result
    }

    async fn poll_forever(self: Arc<Self>) -> Infallible {
        let mut polls = interval(Duration::from_millis(POLL_MS));
        polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut is_odd, polled) = (false, counter!("veilpay_gateway_polls_total"));
        loop {
            polls.tick().await;
            polled.increment(1);
            is_odd = !is_odd;
            self.with_state(|State { pool, key_nodes, .. }, now_ms| {
                let closed = self.callers.hand_to(pool, now_ms);
                pool.poll(now_ms);
                // A message costs both ends more than a want does, and old values come one by one.
                for (&(lane, key_node), outbox) in key_nodes.iter() {
                    if is_odd || lane != Lane::Narrow || pool.is_backed_up(key_node, lane) {
                        outbox.fill(|| pool.next_message(key_node, lane));
                    }
                }
                closed
            });
            self.gate.allow(OPENINGS_PER_POLL);
        }
    }

    async fn follow_key_node(self: Arc<Self>, key_node: usize, lane: Lane) -> Infallible {
        let on_event = |event: StreamEvent<WantShares>| {
            self.with_state(|State { pool, key_nodes, .. }, now_ms| {
                match event {
                    StreamEvent::Pushed(push) => {
                        return EARNED_BY_A_LIMB * pool.on_push(key_node, lane, push, now_ms) as u32;
                    }
                    StreamEvent::Opened(outbox) => key_nodes.insert((lane, key_node), outbox),
                    StreamEvent::Closed => key_nodes.remove(&(lane, key_node)),
                };
                pool.on_stream(key_node, lane, key_nodes.contains_key(&(lane, key_node)));
                Duration::ZERO
            })
        };
        self.key_nodes[key_node].stay_subscribed(lane.class(), KEY_NODE_PERCENT, on_event).await
    }

    /// A stream cannot tell distance from a queue, since all that it carries waits its turn.
    async fn time_round_trips(self: Arc<Self>, key_node: usize) -> Infallible {
        let (mut probes, mut last_ms) = (interval(PROBE_INTERVAL), None);
        probes.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            probes.tick().await;
            let sent_ms = self.now_ms();
            let reply = self.key_nodes[key_node].get("/healthz", PROBE_TIMEOUT).await;
            let has_replied = matches!(reply, Ok(_) | Err(PeerError::Refused { .. } | PeerError::Unnamed));
            let took_ms = has_replied.then(|| self.now_ms() - sent_ms);
            // One slow reply may only have met a pause, at either end.
            let before_ms = std::mem::replace(&mut last_ms, took_ms).unwrap_or(u64::MAX);
            self.pool(|pool, _| pool.on_round_trip(key_node, took_ms.unwrap_or(0).min(before_ms)));
        }
    }

    async fn publish_forever(self: Arc<Self>) -> Infallible {
        loop {
            let status = self.status();
            let is_cut_off = status.key_nodes_up < self.ctx.network.key_nodes.threshold;
            self.ctx.set_lacking(is_cut_off.then_some("streams to enough key nodes"));
            gauge!("veilpay_gateway_finalized").set(status.finalized as f64);
            gauge!("veilpay_gateway_open_requests").set(status.open_requests as f64);
            gauge!("veilpay_gateway_waiting_callers").set(self.gate.waiting() as f64);
            gauge!("veilpay_gateway_key_nodes_up").set(status.key_nodes_up as f64);
            for index in 0..self.key_nodes.len() {
                gauge!("veilpay_gateway_key_node_reached", "key_node" => index.to_string())
                    .set(f64::from(status.key_nodes_reached.contains(&index)));
            }
            counter!("veilpay_gateway_served_total").absolute(status.served);
            counter!("veilpay_gateway_denied_total").absolute(status.denied);
            counter!("veilpay_gateway_rate_limited_total").absolute(status.rate_limited);
            self.with_state(|state, _| {
                counter!("veilpay_gateway_pool_microseconds_total").absolute(state.busy.as_micros() as u64);
                state.pool.publish_load();
            });
            sleep(METRICS_INTERVAL).await;
        }
    }
}

impl Subscription {
    pub fn id(&self) -> RequestId {
        self.id
    }

    pub fn is_payslip(&self) -> bool {
        self.news.as_ref().is_some_and(is_awaited)
    }

    /// Whether the request had another caller when this one came.
    pub fn is_copy(&self) -> bool {
        self.copied_by.is_some()
    }

    /// The next update says again all that has been said.
    pub fn rewind(&mut self) {
        self.cursor = Cursor::default();
        self.news.iter_mut().for_each(watch::Receiver::mark_changed);
    }

    /// Waits for news. `None` once every key node's answer has been given.
    pub async fn next(&mut self) -> Option<Result<DecryptUpdate, Problem>> {
        let news = self.news.as_mut().filter(|_| !self.cursor.is_complete())?;
        loop {
            news.changed().await.ok()?;
            if matches!(*news.borrow(), News::None) {
                continue;
            }
            let mut _only_copy = None;
            if let Some(address) = self.copied_by {
                _only_copy = Some(self.gateway.copies.acquire(veilpay_node::caller_at(address)).await);
                tokio::task::yield_now().await;
            }
            let _turn =
                if is_awaited(news) { None } else { Some(self.gateway.gate.reply_turn(self.values).await) };
            let progress = match news.borrow_and_update().clone() {
                News::None => continue,
                News::Open(_, progress) => progress,
                News::Refused(problem) => return Some(Err(problem)),
            };
            if let Some(update) = progress.next_update(&mut self.cursor) {
                return Some(Ok(update));
            }
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        drop(self.news.take());
        self.gateway.gate.on_ended(self.gated_ms, self.cursor.is_served());
        self.gateway.callers.hang_up(self.id);
    }
}
