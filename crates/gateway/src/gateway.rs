//! What a gateway's tasks share, and the way from the pool's actions to those who carry them out.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use metrics::{counter, gauge};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
use veilpay_chain::Rpc;
use veilpay_node::{Context, Outbox, Peer, StreamEvent};
use veilpay_protocol::gateway::{DecryptUpdate, Problem, ProblemKind};
use veilpay_protocol::stream::WantShares;
use veilpay_protocol::{Class, RequestId};

use crate::ledger::LedgerAction;
use crate::pool::{Action, Call, Cursor, POLL_MS, Signature, Status};
use crate::{RequestPool, Settings};

const METRICS_INTERVAL: Duration = Duration::from_secs(1);
/// The part of a core that one key node's stream may take. An honest one needs a third of it at its peak.
const KEY_NODE_PERCENT: u32 = 15;

pub struct Gateway {
    pub ctx: Context,
    pub rpc: Rpc,
    pub operators: Vec<Peer>,
    pub key_nodes: Vec<Peer>,
    state: Mutex<State>,
    /// The pool bounds how many of these are under way.
    for_ledger: mpsc::UnboundedSender<LedgerAction>,
    started: Instant,
}

struct State {
    pool: RequestPool,
    /// Wakes the callers of each open request, and at last tells them why it was refused.
    callers: HashMap<RequestId, watch::Sender<Option<Problem>>>,
    key_nodes: BTreeMap<(Class, usize), Outbox<WantShares>>,
}

/// One caller's hold on a request. Dropping the last closes the request.
pub struct Subscription {
    gateway: Arc<Gateway>,
    id: RequestId,
    cursor: Cursor,
    /// It is only ever taken to be dropped under the gateway's lock.
    news: Option<watch::Receiver<Option<Problem>>>,
}

impl Gateway {
    pub fn new(ctx: Context, rpc: Rpc, settings: Settings) -> (Self, mpsc::UnboundedReceiver<LedgerAction>) {
        let (for_ledger, actions) = mpsc::unbounded_channel();
        let pool = RequestPool::new(&ctx.network, settings);
        let gateway = Self {
            operators: ctx.operators(),
            key_nodes: ctx.key_nodes(),
            state: Mutex::new(State { pool, callers: HashMap::default(), key_nodes: BTreeMap::new() }),
            for_ledger,
            started: Instant::now(),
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
        for class in Class::ALL {
            for key_node in 0..self.key_nodes.len() {
                tasks.spawn(self.clone().follow_key_node(key_node, class));
            }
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

    pub fn subscribe(self: &Arc<Self>, call: Call) -> Result<Subscription, Problem> {
        if !self.ctx.is_ready() {
            return Err(Problem::new(ProblemKind::Unavailable, "catching up with the ledger"));
        }
        if self.pool(|pool, now_ms| pool.precheck(&call, now_ms))? == Signature::Unchecked {
            call.verify(&self.ctx.network)?;
        }
        let id = call.id;
        let news = self.with_state(|State { pool, callers, .. }, now_ms| {
            let was_open = callers.contains_key(&id);
            let mut news = callers.entry(id).or_default().subscribe();
            // A reader who comes back finds the answers that have gathered.
            if was_open {
                news.mark_changed();
            }
            pool.open(call, now_ms);
            news
        });
        Ok(Subscription { gateway: self.clone(), id, cursor: Cursor::default(), news: Some(news) })
    }

    pub fn status(&self) -> Status {
        self.pool(|pool, now_ms| pool.status(self.ctx.is_ready(), now_ms))
    }

    fn with_state<T>(&self, act: impl FnOnce(&mut State, u64) -> T) -> T {
        let state = &mut *self.state.lock();
        let result = act(state, self.now_ms());
        for action in state.pool.take_actions() {
            // Nobody listens to the ledger's actions only while the gateway shuts down.
            match action {
                Action::Notify(id) => _ = state.callers.get(&id).map(|callers| callers.send_replace(None)),
                Action::Refuse(id, problem) => {
                    state.callers.remove(&id).map(|callers| callers.send_replace(Some(problem)));
                }
                Action::Screen(screening) => _ = self.for_ledger.send(LedgerAction::Screen(screening)),
                Action::Submit(batch) => _ = self.for_ledger.send(LedgerAction::Submit(batch)),
            }
        }
        result
    }

    async fn poll_forever(self: Arc<Self>) -> Infallible {
        let mut polls = interval(Duration::from_millis(POLL_MS));
        polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            polls.tick().await;
            self.with_state(|State { pool, key_nodes, .. }, now_ms| {
                pool.poll(now_ms);
                for (&(class, key_node), outbox) in key_nodes.iter() {
                    outbox.fill(|| pool.next_message(key_node, class));
                }
            });
        }
    }

    async fn follow_key_node(self: Arc<Self>, key_node: usize, class: Class) -> Infallible {
        let on_event = |event: StreamEvent<WantShares>| {
            self.with_state(|State { pool, key_nodes, .. }, now_ms| match event {
                StreamEvent::Opened(outbox) => {
                    key_nodes.insert((class, key_node), outbox);
                    pool.on_stream(key_node, class, true);
                }
                StreamEvent::Pushed(push) => pool.on_push(key_node, class, push, now_ms),
                StreamEvent::Closed => {
                    key_nodes.remove(&(class, key_node));
                    pool.on_stream(key_node, class, false);
                }
            });
        };
        self.key_nodes[key_node].stay_subscribed(class, KEY_NODE_PERCENT, on_event).await
    }

    async fn publish_forever(self: Arc<Self>) -> Infallible {
        loop {
            let status = self.status();
            gauge!("veilpay_gateway_finalized").set(status.finalized as f64);
            gauge!("veilpay_gateway_open_requests").set(status.open_requests as f64);
            gauge!("veilpay_gateway_key_nodes_up").set(status.key_nodes_up as f64);
            counter!("veilpay_gateway_served_total").absolute(status.served);
            counter!("veilpay_gateway_denied_total").absolute(status.denied);
            counter!("veilpay_gateway_rate_limited_total").absolute(status.rate_limited);
            sleep(METRICS_INTERVAL).await;
        }
    }
}

impl Subscription {
    /// Waits for news. `None` once every key node's answer has been given.
    pub async fn next(&mut self) -> Option<Result<DecryptUpdate, Problem>> {
        let news = self.news.as_mut().filter(|_| !self.cursor.is_complete())?;
        loop {
            news.changed().await.ok()?;
            let state = self.gateway.state.lock();
            // Under the lock, so that a request which was refused and opened again is not taken for this one.
            if let Some(problem) = news.borrow_and_update().clone() {
                return Some(Err(problem));
            }
            if let Some(update) = state.pool.next_update(self.id, &mut self.cursor) {
                return Some(Ok(update));
            }
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.gateway.with_state(|State { pool, callers, .. }, _| {
            drop(self.news.take());
            if callers.get(&self.id).is_some_and(watch::Sender::is_closed) {
                callers.remove(&self.id);
                pool.close(self.id);
            }
        });
    }
}
