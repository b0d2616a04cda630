//! What a gateway's tasks share, and the way from the pool's actions to those who carry them out.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use metrics::{counter, gauge};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use veilpay_chain::Rpc;
use veilpay_node::{Context, Peer};
use veilpay_protocol::gateway::{DecryptReply, Problem};

use crate::ledger::LedgerAction;
use crate::pool::{Action, Call, PollId, Status, TICK_MS};
use crate::{RequestPool, Settings, key_nodes};

const METRICS_INTERVAL: Duration = Duration::from_secs(1);

type Reply = Result<DecryptReply, Problem>;

pub struct Gateway {
    pub ctx: Context,
    pub rpc: Rpc,
    pub operators: Vec<Peer>,
    pub key_nodes: Vec<Peer>,
    state: Mutex<State>,
    /// The pool bounds how many of these are under way.
    for_ledger: mpsc::UnboundedSender<LedgerAction>,
    called: Notify,
    started: Instant,
}

struct State {
    pool: RequestPool,
    callers: HashMap<PollId, oneshot::Sender<Reply>>,
}

impl Gateway {
    pub fn new(ctx: Context, rpc: Rpc, settings: Settings) -> (Self, mpsc::UnboundedReceiver<LedgerAction>) {
        let (for_ledger, actions) = mpsc::unbounded_channel();
        let gateway = Self {
            operators: ctx.operators(),
            key_nodes: ctx.key_nodes(),
            state: Mutex::new(State {
                pool: RequestPool::new(&ctx.network, settings),
                callers: HashMap::new(),
            }),
            for_ledger,
            called: Notify::new(),
            started: Instant::now(),
            ctx,
            rpc,
        };
        (gateway, actions)
    }

    /// They run until the set is dropped.
    pub fn spawn_tasks(self: &Arc<Self>) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().tick_forever());
        tasks.spawn(self.clone().publish_forever());
        for key_node in 0..self.key_nodes.len() as u8 {
            tasks.spawn(key_nodes::probe_forever(self.clone(), key_node));
        }
        tasks
    }

    pub fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    /// Uses the pool, and then starts whatever it wants done.
    pub fn pool<T>(self: &Arc<Self>, act: impl FnOnce(&mut RequestPool, u64) -> T) -> T {
        self.with_state(|state, now_ms| act(&mut state.pool, now_ms))
    }

    /// One long poll. Dropping it tells the pool that the caller has hung up.
    pub async fn poll(self: &Arc<Self>, call: Call) -> Reply {
        let (caller, reply) = oneshot::channel();
        let poll = self.with_state(|state, now_ms| {
            let poll = state.pool.call(call, now_ms);
            state.callers.insert(poll, caller);
            poll
        });
        self.called.notify_one();
        let guard = HangUp(self, poll);
        let reply = reply.await.expect("every poll gets a reply");
        std::mem::forget(guard);
        reply
    }

    pub fn status(&self) -> Status {
        self.state.lock().pool.status(self.ctx.is_ready(), self.now_ms())
    }

    fn with_state<T>(self: &Arc<Self>, act: impl FnOnce(&mut State, u64) -> T) -> T {
        let mut state = self.state.lock();
        let result = act(&mut state, self.now_ms());
        let (mut replies, mut asks) = (Vec::new(), Vec::new());
        for action in state.pool.take_actions() {
            let for_ledger = match action {
                Action::Reply(poll, reply) => {
                    replies.extend(state.callers.remove(&poll).map(|caller| (caller, reply)));
                    continue;
                }
                Action::Ask(ask) => {
                    asks.push(ask);
                    continue;
                }
                Action::Screen(screening) => LedgerAction::Screen(screening),
                Action::ReadPending => LedgerAction::ReadPending,
                Action::Submit(batch) => LedgerAction::Submit(batch),
            };
            // Nobody listens only while the gateway shuts down.
            let _ = self.for_ledger.send(for_ledger);
        }
        drop(state);
        replies.into_iter().for_each(|(caller, reply)| _ = caller.send(reply));
        asks.into_iter().for_each(|ask| drop(tokio::spawn(key_nodes::ask(self.clone(), ask))));
        result
    }

    async fn tick_forever(self: Arc<Self>) {
        loop {
            let is_idle = self.pool(|pool, now_ms| {
                pool.tick(now_ms);
                pool.is_idle()
            });
            if is_idle {
                self.called.notified().await;
            } else {
                sleep(Duration::from_millis(TICK_MS)).await;
            }
        }
    }

    async fn publish_forever(self: Arc<Self>) {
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

struct HangUp<'a>(&'a Arc<Gateway>, PollId);

impl Drop for HangUp<'_> {
    fn drop(&mut self) {
        self.0.with_state(|state, now_ms| {
            state.callers.remove(&self.1);
            state.pool.hang_up(self.1, now_ms);
        });
    }
}
