//! What a gateway's tasks share, and the way from the pool's actions to those who carry them out.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, UNIX_EPOCH};

use metrics::{counter, gauge};
use parking_lot::Mutex;

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
use veilpay_chain::{Rpc, Tables};
use veilpay_node::{Context, KeyedSemaphore, Outbox, Peer};
use veilpay_protocol::Class;
use veilpay_protocol::stream::WantResults;
use veilpay_reads::{KEPT_TABLES_BYTES, Marks};

use crate::callers::Callers;
use crate::gate::Gate;
use crate::permits::Permits;
use crate::pool::{Action, POLL_MS, PerLane, Status};
use crate::{RequestPool, Settings};

const METRICS_INTERVAL: Duration = Duration::from_secs(1);
/// Fewer than a poll can screen and send on. So when polls grow long, the backlog forms at the gate. A call costs nothing
/// there, and of a reader's three calls only one is worked on.
const OPENINGS_PER_POLL: usize = 256;
/// The longest reply to any call that a gateway makes to a node, but for values and shares. An honest one has a few
/// kilobytes at most.
pub const MAX_REPLY_BYTES: usize = 16 << 10;

/// The same peer, but one that cannot make this gateway hold a long reply.
pub fn brief(peer: &Peer) -> Peer {
    peer.with_max_reply_bytes(MAX_REPLY_BYTES)
}

pub struct Gateway {
    pub ctx: Context,
    pub rpc: Rpc,
    pub tables: Tables,
    pub operators: Vec<Peer>,
    pub key_nodes: Vec<Peer>,
    /// The key nodes again, with a connection for each lane.
    pub lanes: PerLane<Vec<Peer>>,
    state: Mutex<State>,
    pub gate: Gate,
    /// Copies of a call cost their caller next to nothing, and all wake at once. So an address has one at work at a time.
    pub copies: KeyedSemaphore<std::net::IpAddr>,
    pub marks: Marks,
    pub permits: Permits,
    /// The ledger has blocks whose marks it has yet to read.
    pub is_behind: AtomicBool,
    /// A bit for each key node whose URL has led to another node, or another version.
    pub warned_of: AtomicU64,
    pub callers: Callers,
    /// Those that need IO. The pool bounds how many are under way.
    actions: mpsc::UnboundedSender<Action>,
    started: Instant,
}

struct State {
    pool: RequestPool,
    /// How often it has been used.
    version: u64,
    busy: Duration,
    operators: BTreeMap<(Class, usize), Outbox<WantResults>>,
}

impl Gateway {
    /// Its gate has so many `turns`.
    pub fn new(
        ctx: Context,
        rpc: Rpc,
        settings: Settings,
        turns: usize,
    ) -> (Self, mpsc::UnboundedReceiver<Action>) {
        let (actions, to_carry_out) = mpsc::unbounded_channel();
        let pool = RequestPool::new(&ctx.network, settings);

        let started = Instant::now();
        let gateway = Self {
            // With one caller for each read of a full pool, this leaves the server room for payslips.
            gate: Gate::new(turns, ctx.config().limits.requests / 4, started),
            copies: KeyedSemaphore::new(1),
            marks: pool.marks(),
            permits: Permits::default(),
            is_behind: AtomicBool::new(false),
            warned_of: AtomicU64::new(0),
            callers: Callers::default(),
            operators: ctx.operators().iter().map(brief).collect(),
            key_nodes: ctx.key_nodes().iter().map(brief).collect(),
            lanes: PerLane::new(|_| ctx.key_nodes()),
            state: Mutex::new(State { pool, version: 0, busy: Duration::ZERO, operators: BTreeMap::new() }),
            actions,
            started,
            tables: Tables::new(rpc.clone(), &ctx.network, KEPT_TABLES_BYTES),
            ctx,
            rpc,
        };
        (gateway, to_carry_out)
    }

    /// They run until the set is dropped.
    pub fn spawn_tasks(self: &Arc<Self>) -> JoinSet<Infallible> {
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().follow_seats());
        tasks.spawn(self.clone().poll_forever());
        tasks.spawn(self.clone().publish_forever());
        for class in Class::ALL {
            for operator in 0..self.operators.len() {
                tasks.spawn(self.clone().follow_operator(operator, class));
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

    pub fn status(&self) -> Status {
        self.pool(|pool, now_ms| pool.status(self.ctx.is_ready(), now_ms))
    }

    /// A stream to an operator has opened, or ended.
    pub fn set_stream(&self, operator: usize, class: Class, outbox: Option<Outbox<WantResults>>) {
        self.with_state(|State { pool, operators, .. }, _| {
            pool.on_stream(operator, class, outbox.is_some());
            match outbox {
                Some(outbox) => operators.insert((class, operator), outbox),
                None => operators.remove(&(class, operator)),
            }
        });
    }

    fn with_state<T>(&self, act: impl FnOnce(&mut State, u64) -> T) -> T {
        let (mut state, mut woken, locked) = (self.state.lock(), Vec::new(), Instant::now());
        let result = act(&mut state, self.now_ms());
        state.version += 1;
        for action in state.pool.take_actions() {
            match action {
                Action::Notify(key) => {
                    woken.extend(
                        state.pool.progress(key).and_then(|it| self.callers.notify(key, state.version, it)),
                    );
                }
                Action::Refuse(key, problem) => self.callers.refuse(key, problem),
                // Nobody listens only while the gateway shuts down.
                action => _ = self.actions.send(action),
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
        let polled = counter!("veilpay_gateway_polls_total");
        loop {
            polls.tick().await;
            polled.increment(1);
            self.with_state(|State { pool, operators, .. }, now_ms| {
                pool.pass_time(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
                let closed = self.callers.hand_to(pool, now_ms);
                pool.poll(now_ms);
                for (&(class, operator), outbox) in operators.iter() {
                    outbox.fill(|| pool.next_message(operator, class, now_ms));
                }
                closed
            });
            self.gate.allow(OPENINGS_PER_POLL);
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
