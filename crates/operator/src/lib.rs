//! An operator follows the ledger, does the math, and attests the results.
//!
//! The decisions are made in `veilpay-scheduler`; this crate is the IO around them.
//!
//! ```text
//! ledger -> coordinator <-> workers (threads, or processes over NATS)
//!             |    |
//!           store  subscriptions -> streams -> key nodes
//!             ^
//!   adopter, catch_up <- peers -> recorder -> ledger
//! ```

mod adopter;
mod api;
mod catch_up;
mod checkpoints;
mod coordinator;
mod memo;
mod proofs;
mod recorder;
mod settings;
mod status;
mod store;
mod streams;
mod workers;

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::{mpsc, oneshot},
};
use veilpay_chain::{Rpc, Tag, wait_until_verified};
use veilpay_node::{BadConfig, Context, Peer};
use veilpay_protocol::{Digest, Handle, PerClass, abi::KeyGeneration};
pub use veilpay_scheduler::Stage;
use veilpay_scheduler::{Recording, Subscriptions};

use crate::{
    coordinator::{Command, Coordinator},
    memo::Memo,
    store::Store,
};
pub use crate::{
    settings::{NatsSettings, PadMode, Settings},
    status::Status,
    workers::{WorkerArgs, run_worker},
};

const QUEUED_COMMANDS: usize = 64;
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
    status: Mutex<Status>,
    commands: mpsc::Sender<Command>,
}

impl Operator {
    /// `None` if the coordinator has stopped.
    async fn ask<T>(&self, command: fn(oneshot::Sender<T>) -> Command) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        _ = self.commands.send(command(reply)).await;
        answer.await.ok()
    }
}

/// Runs an operator until `ctx` is shut down.
pub async fn run(ctx: Context) -> Result<()> {
    let hangups = signal(SignalKind::hangup())?;
    let settings = Settings::read(&ctx)?;
    let address = ctx.identity.address();
    let index = ctx
        .network
        .operator_index(address)
        .with_context(|| format!("{address} is not an operator"))
        .context(BadConfig)?;
    let store = Store::open(&ctx.data_dir.join("store")).context("cannot open the store")?;
    let (commands, inbox) = mpsc::channel(QUEUED_COMMANDS);
    let operator = Arc::new(Operator {
        index,
        rpc: Rpc::new(&ctx.ledger_url).context(BadConfig)?,
        peers: ctx.operators(),
        subscriptions: PerClass::new(|class| Mutex::new(Subscriptions::new(&ctx.network, class))),
        digests: Memo::new(api::DIGEST_LIFETIME, api::KEPT_DIGESTS, |_| 1),
        recording: Mutex::new(Recording::new(&ctx.network, index, None)),
        status: Mutex::new(Status::new(index, &settings)),
        store,
        commands,
        ctx: ctx.clone(),
    });
    tracing::info!(index, mode = ?settings.mode, slots = settings.slots, "operator starting");

    let writer = tokio::task::spawn_blocking({
        let (store, stop_all) = (operator.store.clone(), ctx.shutdown.clone().drop_guard());
        move || {
            // However the writer ends, nothing more can be saved.
            let _stop_all = stop_all;
            store.write_behind()
        }
    });
    let outcome = tokio::select! {
        served = ctx.serve(api::router(operator.clone())) => served,
        ended = coordinate(operator.clone(), settings, inbox) => ended,
        never = recorder::run(&operator) => match never {},
        never = adopter::run(&operator) => match never {},
        never = catch_up::read_history(&operator) => match never {},
        () = reload_on(hangups, &operator) => Ok(()),
    };
    ctx.shutdown.cancel();
    operator.store.close();
    writer.await?.context("cannot write to the store; is the disk full?")?;
    outcome
}

/// The coordinator reads the store and walks large graphs, so it has a thread of its own.
async fn coordinate(
    operator: Arc<Operator>,
    settings: Settings,
    inbox: mpsc::Receiver<Command>,
) -> Result<()> {
    wait_until_verified(&operator.rpc, &operator.ctx.network).await?;
    let public_keys = await_key(&operator).await;
    let coordinator = Coordinator::new(operator, settings, public_keys, inbox).await?;
    let runtime = tokio::runtime::Handle::current();
    tokio::task::spawn_blocking(move || runtime.block_on(coordinator.run())).await?
}

/// Inputs are checked against the network key, so it must be final before the first verdict.
async fn await_key(operator: &Operator) -> Bytes {
    let contract = operator.ctx.network.contracts.key_generation;
    loop {
        match operator.rpc.call(contract, &KeyGeneration::publicKeysCall {}, Tag::Finalized).await {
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
