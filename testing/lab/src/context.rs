//! What every part of the load shares: the people, the clock, the ways into the network, and the records.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{runtime::Handle, time::sleep};
use tokio_util::{sync::CancellationToken, task::TaskTracker};
use veilpay_adversary::{DirectProbe, RigAsks};
use veilpay_chain::{Pending, Rpc, Sender, Status, Tag, Tx, Watcher};
use veilpay_checker::Recorder;
use veilpay_client::{Client, Threads, Verifiers};
use veilpay_node::usage::Usage;
use veilpay_protocol::{Identity, Network};

use crate::{
    clock::Clock,
    flood_runtime::FloodRuntime,
    measure::{Class, Delays, GasMeter, Job, Offered, Plaintexts, Waits, on_runtime},
    population::Population,
};

const RESEND_PAUSE: Duration = Duration::from_millis(200);
const REFRESH_EVERY: Duration = Duration::from_secs(600);
const ERRORS_KEPT: usize = 20;

/// Whether people share their connections to the gateways.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Sockets {
    Shared,
    Own,
}

impl Sockets {
    fn client_like(self, client: &Client) -> Client {
        match self {
            Self::Shared => client.separate(),
            Self::Own => client.with_own_connections(),
        }
    }
}

pub struct LoadContext {
    pub population: Arc<Population>,
    pub network: Arc<Network>,
    /// For encrypting. People read through clients of their own; see [`LoadContext::person`].
    pub client: Client,
    /// Each has its own limit on calls to the ledger. With one for all, an employer would wait behind thousands of
    /// strangers who check their denials.
    pub employers_client: Client,
    strangers_client: Client,
    /// People have devices of their own. With one queue for all, a payslip would be verified after a whole flood,
    /// or after other people's statements.
    pub bulk_verifiers: Arc<Verifiers>,
    pub recorder: Recorder,
    /// When answers stop counting.
    pub deadline_s: f64,
    pub waits: Waits,
    pub plaintexts: Plaintexts,
    pub gas: GasMeter,
    pub funding_reads: AtomicU64,
    pub reads_given_up: AtomicU64,
    /// Only the lead of a network that the benchmark has started runs it, since that takes a gateway's key.
    pub probe: DirectProbe,
    /// What the flood's strangers have asked of key nodes.
    pub asks: RigAsks,
    pub delays: Delays,
    /// The longest that a cold reader took to find a final payslip on the ledger, since this was last taken.
    pub cold_arrival_s: Mutex<f64>,
    runtime: Handle,
    flood: FloodRuntime,
    sockets: Sockets,
    watcher: Watcher,
    clock: OnceLock<Clock>,
    load: TaskTracker,
    load_ended: CancellationToken,
    services_ended: CancellationToken,
    errors: Mutex<Vec<String>>,
    /// The most by which the benchmark itself was late for a due time.
    lateness_s: Mutex<f64>,
}

impl LoadContext {
    pub async fn connect(
        population: Population,
        network: Arc<Network>,
        sockets: Sockets,
        recorder: Recorder,
    ) -> Result<Arc<Self>> {
        let watcher = Watcher::start(Rpc::new(&network.ledger)?).await.context("cannot reach the ledger")?;
        // For a payslip and a statement.
        let requests = 2 * population.workers.len() * population.scenario.pay.runs / population.shard.count;
        let connect = || Client::connect(network.clone());
        let (client, employers_client, strangers_client) = tokio::try_join!(connect(), connect(), connect())?;
        Ok(Arc::new(Self {
            deadline_s: population.scenario.last_due_s() + population.scenario.drain_s,
            population: Arc::new(population),
            client,
            employers_client,
            strangers_client,
            bulk_verifiers: Arc::default(),
            runtime: Handle::current(),
            flood: FloodRuntime::start(network.clone()).await?,
            network,
            recorder,
            waits: Waits::default(),
            plaintexts: Plaintexts::default(),
            gas: GasMeter::expecting(requests),
            funding_reads: AtomicU64::default(),
            reads_given_up: AtomicU64::default(),
            probe: DirectProbe::default(),
            asks: RigAsks::default(),
            delays: Delays::default(),
            cold_arrival_s: Mutex::default(),
            sockets,
            watcher,
            clock: OnceLock::new(),
            load: TaskTracker::new(),
            load_ended: CancellationToken::new(),
            services_ended: CancellationToken::new(),
            errors: Mutex::default(),
            lateness_s: Mutex::default(),
        }))
    }

    /// The client of someone who has just arrived.
    pub fn new_client(&self) -> Client {
        self.sockets.client_like(&self.client)
    }

    /// The same, for use only [in the flood](Self::spawn_in_flood).
    pub fn new_flood_client(&self) -> Client {
        self.sockets.client_like(&self.flood.client)
    }

    pub fn new_strangers_client(&self) -> Client {
        self.sockets.client_like(&self.strangers_client)
    }

    pub fn rpc(&self) -> &Rpc {
        self.watcher.rpc()
    }

    pub fn start(self: &Arc<Self>, clock: Clock) {
        self.clock.set(clock).expect("the clock starts once");
        let bulk_verifiers = self.bulk_verifiers.clone();
        self.time_queue("clients", on_runtime(self.runtime.clone()));
        self.time_queue("flood", on_runtime(self.flood.handle.clone()));
        self.time_queue("verifiers", |job| Verifiers::global().run(job));
        self.time_queue("bulk_verifiers", move |job| bulk_verifiers.run(job));
        self.spawn_service(self.clone().keep_final_block_fresh());
    }

    /// A permit names the final block that its client knows, which must be under two hours old. People who have just
    /// arrived know a recent one.
    async fn keep_final_block_fresh(self: Arc<Self>) -> Result<()> {
        let clients = [&self.client, &self.employers_client, &self.strangers_client, &self.flood.client];
        loop {
            sleep(REFRESH_EVERY).await;
            join_all(clients.map(|client| client.rpc().header(Tag::Finalized))).await;
        }
    }

    /// Samples how long work waits in one of the benchmark's own queues, for as long as there is load.
    pub fn time_queue(self: &Arc<Self>, name: &'static str, enqueue: impl Fn(Job) + Send + 'static) {
        let ctx = self.clone();
        tokio::spawn(self.load_ended.clone().run_until_cancelled_owned(async move {
            ctx.clock().until(0.0).await;
            ctx.delays.sample(name, enqueue).await;
        }));
    }

    pub fn clock(&self) -> &Clock {
        self.clock.get().expect("no load is played before the clock starts")
    }

    pub fn now_s(&self) -> f64 {
        self.clock().now_s()
    }

    pub async fn until(&self, due_s: f64) {
        self.clock().until(due_s).await;
        let mut lateness_s = self.lateness_s.lock();
        *lateness_s = lateness_s.max(self.now_s() - due_s);
    }

    /// Runs a piece of the load beside all others, so that nothing that is due waits for something earlier.
    pub fn spawn(self: &Arc<Self>, task: impl Future<Output = Result<()>> + Send + 'static) {
        self.spawn_on(&self.runtime, task);
    }

    /// The same, on the [flood's threads](FloodRuntime).
    pub fn spawn_in_flood(self: &Arc<Self>, task: impl Future<Output = Result<()>> + Send + 'static) {
        self.spawn_on(&self.flood.handle, task);
    }

    fn spawn_on(self: &Arc<Self>, runtime: &Handle, task: impl Future<Output = Result<()>> + Send + 'static) {
        // Each poll locks its token, so one for all would be every thread's lock.
        self.load.spawn_on(self.clone().supervise(self.load_ended.child_token(), Box::pin(task)), runtime);
    }

    /// Runs something that the end of the load does not wait for. It lasts until [`Self::end_services`].
    pub fn spawn_service(self: &Arc<Self>, task: impl Future<Output = Result<()>> + Send + 'static) {
        tokio::spawn(self.clone().supervise(self.services_ended.clone(), Box::pin(task)));
    }

    pub fn end_services(&self) {
        self.services_ended.cancel();
    }

    async fn supervise(self: Arc<Self>, end: CancellationToken, task: impl Future<Output = Result<()>>) {
        if let Some(Err(error)) = end.run_until_cancelled(task).await {
            self.note_error(&error);
        }
    }

    /// Makes the run fail, once it has ended.
    pub fn note_error(&self, error: &anyhow::Error) {
        let mut errors = self.errors.lock();
        if errors.len() < ERRORS_KEPT {
            tracing::error!("{error:#}");
            errors.push(format!("{error:#}"));
        }
    }

    pub fn is_closed(&self) -> bool {
        self.load_ended.is_cancelled()
    }

    pub fn is_load_over(&self) -> bool {
        self.load.is_empty()
    }

    /// Ends all load, whether or not it has its answers.
    pub async fn end_load(&self) {
        self.load_ended.cancel();
        self.load.close();
        self.load.wait().await;
    }

    /// What was measured of the load. `cpu_s` is what it cost.
    pub fn offered(&self, cpu_s: f64) -> Offered {
        Offered {
            plaintexts: self.plaintexts.counts(),
            funding_reads: self.funding_reads.load(Relaxed),
            reads_given_up: self.reads_given_up.load(Relaxed),
            cpu_s,
            peak_rss_mb: Usage::own().peak_rss_mb,
            lateness_s: *self.lateness_s.lock(),
            delays_s: self.delays.percentiles(),
            rig_asks: self.asks.count(),
            errors: self.errors.lock().clone(),
            ..Offered::default()
        }
    }

    pub fn sender(&self, account: &Arc<Identity>) -> Sender {
        Sender::new(&self.watcher, account.clone())
    }

    /// Tries until the transaction is sent, as someone would whose ledger is away.
    pub async fn send(&self, account: &Arc<Identity>, tx: Tx) -> Pending {
        let sender = self.sender(account);
        loop {
            match sender.send(tx.clone()).await {
                Ok(pending) => return pending,
                Err(error) => tracing::debug!(%error, "cannot send a transaction; trying again"),
            }
            sleep(RESEND_PAUSE).await;
        }
    }

    /// Sends a transaction that the scenario schedules, and times it from then until it is first in a block.
    pub async fn send_due(self: &Arc<Self>, account: &Arc<Identity>, tx: Tx, due_s: f64) -> Pending {
        let inclusion = self.waits.begin(Class::Inclusion, due_s);
        let pending = self.send(account, tx).await;
        let (ctx, mut watched) = (self.clone(), pending.clone());
        self.spawn(async move {
            let mut status = Some(watched.status());
            while status == Some(Status::Waiting) {
                status = watched.changed().await;
            }
            if matches!(status, Some(Status::Included(_) | Status::Final(_) | Status::Dropped)) {
                ctx.waits.end(inclusion, ctx.now_s());
            }
            Ok(())
        });
        pending
    }
}
