//! An operator follows the ledger, does the math, and attests the results.
//!
//! The decisions are made in `veilpay-scheduler`; this crate is the IO around them.
//!
//! ```text
//! ledger -> coordinator <-> workers (threads, or processes over NATS)
//!             |    |
//!           store  subscriptions -> streams -> gateways, key nodes
//!             ^
//!   adopter, catch_up <- peers -> recorder -> ledger
//! ```

mod adopter;
mod api;
mod catch_up;
mod checkpoints;
mod command;
mod coordinator;
mod intake;
mod memo;
mod newest_first;
mod read_ahead;
mod recall;
mod recorder;
mod repair;
mod settings;
mod status;
mod store;
mod streams;
mod succession;
#[cfg(all(test, target_os = "linux"))]
mod tests;
mod voter;
mod workers;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context as _, Result, bail};
use axum::{Router, http::StatusCode, routing::get};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::{SetOnce, mpsc, oneshot},
};
use veilpay_chain::{Rpc, Tag, wait_until_verified};
use veilpay_node::{BadConfig, Context, Peer, process::start_again};
use veilpay_protocol::{Digest, Handle, Network, PerClass, abi::Committees};
pub use veilpay_scheduler::Stage;
use veilpay_scheduler::{Counters, Recording, Subscriptions};

use crate::{
    command::Command,
    coordinator::Coordinator,
    memo::Memo,
    store::{Bucket, Integrity, Purpose, Store},
};
pub use crate::{
    settings::{BucketSettings, NatsSettings, PadMode, Settings},
    status::Status,
    store::WindowStatus,
    workers::{WorkerArgs, run_worker},
};

const QUEUED_COMMANDS: usize = 64;
const RESTART_PAUSE: Duration = Duration::from_secs(5);
const KEY_POLL: Duration = Duration::from_millis(200);

/// What the operator's tasks share.
struct Operator {
    ctx: Context,
    index: usize,
    rpc: Rpc,
    /// By operator index, this one included.
    peers: Vec<Peer>,
    store: Store,
    subscriptions: PerClass<Mutex<Subscriptions>>,
    digests: Memo<Handle, Digest>,
    recording: Mutex<Recording>,
    /// The block that peers had settled when this process started.
    surveyed: AtomicU64,
    /// The block that its own disk had settled, if it then skipped ahead.
    skipped_after: SetOnce<u64>,
    /// What was copied newest first, of which the scheduler counts nothing.
    copied: Mutex<Counters>,
    /// How often a load balancer has asked whether this process leads.
    leader_checks: AtomicU64,
    status: Mutex<Status>,
    commands: mpsc::Sender<Command>,
    /// For a read of the store that the operator cannot go on without.
    failures: mpsc::Sender<io::Error>,
}

impl Operator {
    /// Operators may share an endpoint, so none takes its word for what a handle means.
    fn scope(&self) -> veilpay_chain::Scope {
        veilpay_chain::Scope::Derived { chain_id: self.ctx.network.chain_id }
    }

    /// `None` if the coordinator has stopped.
    async fn ask<T>(&self, command: fn(oneshot::Sender<T>) -> Command) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        _ = self.commands.send(command(reply)).await;
        answer.await.ok()
    }
}

/// Runs an operator until `ctx` is shut down. If it finds its store damaged, it replaces the process with a new one,
/// which discards the store and catches up as after the loss of a disk.
///
/// A disk that is full or unreadable may recover, so after such an error it waits, and starts again in the same way.
pub async fn run(ctx: Context) -> Result<()> {
    let Err(error) = run_once(ctx.clone()).await else { return Ok(()) };
    // Whoever starts it on a port that is taken needs to hear so at once.
    let may_pass = |error: &io::Error| error.kind() != io::ErrorKind::AddrInUse;
    let is_of_the_machine =
        error.chain().any(|cause| cause.downcast_ref().is_some_and(may_pass) || cause.is::<fjall::Error>());
    if !is_of_the_machine || error.is::<BadConfig>() || is_stopping(&ctx) {
        return Err(error);
    }
    tracing::error!("starting again in {RESTART_PAUSE:?}: {error:#}");
    let paused = ctx.shutdown.run_until_cancelled(tokio::time::sleep(RESTART_PAUSE)).await;
    paused.map_or(Ok(()), |()| Err(start_again()).context("cannot restart"))
}

fn is_stopping(ctx: &Context) -> bool {
    ctx.shutdown.is_cancelled() || ctx.alarm().is_some()
}

async fn run_once(ctx: Context) -> Result<()> {
    store::check_folders(&ctx.data_dir)?;
    let integrity = Integrity::new(&ctx.data_dir.join("store"));
    let is_rebuilt = integrity.discard_if_marked().context("cannot delete the damaged store")?;
    let restart = {
        let (ctx, integrity) = (ctx.clone(), integrity.clone());
        move || {
            // A disk that damages a new store too would have it restart without a pause.
            if integrity.is_worth_restarting() && !is_rebuilt && !is_stopping(&ctx) {
                tracing::error!(error = %start_again(), "cannot restart");
            }
        }
    };
    integrity.condemn_on_panic(restart.clone());
    let outcome = run_on_store(ctx, &integrity).await;
    if integrity.is_damaged() {
        restart();
        bail!(io::Error::other("the store is damaged; check the disk"));
    }
    outcome
}

async fn run_on_store(mut ctx: Context, integrity: &Integrity) -> Result<()> {
    let told_to_stop = ctx.shutdown.clone();
    ctx.shutdown = told_to_stop.child_token();
    let hangups = signal(SignalKind::hangup())?;
    let settings = Settings::read(&ctx)?;
    let address = ctx.identity.address();
    let index = ctx
        .network
        .operator_index(address)
        .with_context(|| format!("{address} is not an operator"))
        .context(BadConfig)?;
    let rpc = Rpc::new(&ctx.ledger_url).context(BadConfig)?;
    let bucket = settings.bucket.as_ref().map(Bucket::new).transpose()?;
    let opening = open_store(integrity.clone(), &ctx.network, rpc.clone(), bucket);
    let Some(store) = told_to_stop.run_until_cancelled(opening).await else { return Ok(()) };
    let store = store.context("cannot open the store")?;
    let (commands, inbox) = mpsc::channel(QUEUED_COMMANDS);
    let (failures, mut failure) = mpsc::channel(1);
    let operator = Arc::new(Operator {
        index,
        rpc,
        peers: ctx.operators(),
        subscriptions: PerClass::new(|class| Mutex::new(Subscriptions::new(class, settings.slots as u64))),
        digests: Memo::new(api::DIGEST_LIFETIME, api::KEPT_DIGESTS, |_| 1),
        recording: Mutex::new(Recording::new(&ctx.network, index, None)),
        surveyed: AtomicU64::new(0),
        skipped_after: SetOnce::new(),
        copied: Mutex::default(),
        leader_checks: AtomicU64::new(0),
        status: Mutex::new(Status::new(index, &settings)),
        store,
        commands,
        failures,
        ctx: ctx.clone(),
    });
    tracing::info!(index, mode = ?settings.mode, slots = settings.slots, "operator starting");

    let writer = tokio::task::spawn_blocking({
        let (store, stop_all) = (operator.store.clone(), ctx.shutdown.clone().drop_guard());
        move || {
            // However the writer ends, nothing more can be saved.
            let _stop_all = stop_all;
            store.run()
        }
    });
    let check = tokio::task::spawn_blocking({
        let operator = operator.clone();
        move || operator.store.check_tables().map_err(|error| operator.failures.try_send(error))
    });
    let capacity = settings.capacity(settings.slots);
    let outcome = tokio::select! {
        served = ctx.serve(api::router(operator.clone(), settings.slots).merge(leader_route(operator.clone()))) => served,
        ended = coordinate(operator.clone(), settings, inbox) => ended,
        () = integrity.damaged() => Ok(()),
        Some(error) = failure.recv() => Err(error).context("cannot read the store"),
        never = recorder::run(&operator) => match never {},
        Err(error) = repair::run(&operator) => Err(error).context("cannot repair the store"),
        Err(error) = recall::run(&operator, Purpose::Operand) => Err(error).context("cannot read the store"),
        Err(error) = recall::run(&operator, Purpose::Vote) => Err(error).context("cannot read the store"),
        Err(error) = newest_first::run(&operator, capacity) => Err(error).context("cannot write to the store"),
        never = adopter::run(&operator) => match never {},
        never = catch_up::read_history(&operator) => match never {},
        () = reload_on(hangups, &operator) => Ok(()),
    };
    ctx.shutdown.cancel();
    operator.store.close();
    let advice = "cannot write to the store; is the disk full? If not, start on an empty data folder";
    let outcome = writer.await?.context(advice).and(outcome);
    // Damage may be the cause, and would then stop every start before the check could find it.
    if let Err(error) = &outcome
        && !integrity.is_damaged()
        && ctx.alarm().is_none()
    {
        tracing::error!("stopping once the store is checked: {error:#}");
        told_to_stop.run_until_cancelled(check).await;
    }
    outcome
}

/// For a load balancer. Only the leader can act on what key nodes ask to have first. One that is cut off from NATS
/// cannot hear that it has been replaced, so it also needs workers.
fn leader_route(operator: Arc<Operator>) -> Router {
    let is_at_work = |status: &Status| !status.is_standby && status.workers > 0;
    let leads = async move || {
        operator.leader_checks.fetch_add(1, Relaxed);
        match operator.ctx.is_serving() && is_at_work(&operator.status.lock()) {
            true => StatusCode::OK,
            false => StatusCode::SERVICE_UNAVAILABLE,
        }
    };
    Router::new().route("/v1/leader", get(leads))
}

async fn open_store(
    integrity: Integrity,
    network: &Network,
    rpc: Rpc,
    bucket: Option<Bucket>,
) -> Result<Store> {
    let (since, network) = (network.contracts.founding.unwrap_or_default().since, network.label());
    let runtime = tokio::runtime::Handle::current();
    // The move's thread may outlive the runtime, so it waits for a task, which then fails, and uses no timer itself.
    let hash_of = move |block| {
        let rpc = rpc.clone();
        let ask = async move { catch_up::until_answered(|| rpc.final_header(block)).await.hash };
        Ok(futures::executor::block_on(runtime.spawn(ask))?)
    };
    let open = move || {
        store::migrate(&integrity, &network, since, hash_of)
            .and_then(|()| Store::open_with(&integrity, &network, bucket))
    };
    tokio::task::spawn_blocking(open).await?
}

/// The coordinator reads the store and walks large graphs, so it has a thread of its own.
async fn coordinate(
    operator: Arc<Operator>,
    settings: Settings,
    inbox: mpsc::Receiver<Command>,
) -> Result<()> {
    wait_until_verified(&operator.rpc, || operator.ctx.sitting()).await?;
    let public_keys = await_key(&operator).await;
    let coordinator = Coordinator::new(operator, settings, public_keys, inbox).await?;
    let runtime = tokio::runtime::Handle::current();
    tokio::task::spawn_blocking(move || runtime.block_on(coordinator.run())).await?
}

/// Inputs are checked against the network key, so it must be final before the first verdict.
async fn await_key(operator: &Operator) -> Bytes {
    let contract = operator.ctx.network.contracts.committees;
    loop {
        match operator.rpc.call(contract, &Committees::publicKeysCall {}, Tag::Finalized).await {
            Ok(keys) if !keys.is_empty() => return keys.0,
            _ => tokio::time::sleep(KEY_POLL).await,
        }
    }
}

async fn reload_on(mut hangups: tokio::signal::unix::Signal, operator: &Operator) {
    while hangups.recv().await.is_some() {
        match Settings::read(&operator.ctx) {
            Ok(settings) => _ = operator.commands.send(Command::Recalibrate(settings)).await,
            Err(error) => tracing::warn!("keeping the old pad: {error:#}"),
        }
    }
}
