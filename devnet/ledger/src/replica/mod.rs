//! Replication, by Raft as `openraft` implements it.
//!
//! The leader executes transactions and proposes each block with its results. A block is on no replica's
//! chain until a majority has it on disk, so a change of leader never replaces one.

mod copies;
mod depot;
mod election_pause;
mod forward;
mod lead;
mod log_files;
mod log_store;
mod parts;
mod peer;
mod reach;
mod rejoin;
mod seeding;
mod serve;
mod stall;
mod starvation;
mod state_machine;
mod transfer;
mod types;

use std::fs;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use anyhow::{Context, anyhow, ensure};
use futures::{StreamExt, stream};
use openraft::async_runtime::WatchReceiver;
use openraft::{Config, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use veilpay_node::BadConfig;

pub use log_store::LogWriter;
pub use serve::routes;
pub use transfer::{common_ancestor, records};

use crate::Args;
use crate::lanes::Lanes;
use crate::parts::Parts;
use crate::producer::Inbox;
use crate::restore::LOST_FILE;
use crate::secret::read_secret;
use crate::store::{LOG_FILE, LogEndFile};
use crate::view::View;
use copies::Copies;
use log_store::LogStore;
use peer::{Peer, Peers, Request};
use reach::Reach;
use rejoin::Logs;
use state_machine::{Proposed, Raft, StateMachine};
use types::Types;

/// The engine's folder within the data folder.
const FOLDER: &str = "raft";
const HEARTBEAT_MS: u64 = 100;
/// A follower waits for the longest of these, which is the leader's lease, and then for a random one.
const ELECTION_TIMEOUT_MS: (u64, u64) = (500, 1_000);
/// The log keeps at least this many entries. A replica that is further behind copies blocks.
const ENTRIES_KEPT: u64 = 16;
/// Older ones go so many at a time. Each holds a block in memory, and each purge takes two synced writes.
const ENTRIES_PURGED: u64 = 8;
const CHECK_LEVEL_EVERY: Duration = Duration::from_millis(200);
/// Across regions one takes up to 0.4 s and a block's transfer. One at a time, a healthy replica would look stale.
const LEVEL_CHECKS_AT_ONCE: usize = 5;
/// A replica that takes longer than this to reach the leader's head is behind again by then.
const LEVEL_WITHIN: Duration = Duration::from_secs(2);
/// Far longer than an election takes.
const CALL_FOR_HELP_AFTER: Duration = Duration::from_secs(10);

pub struct Replica {
    seat: u64,
    peers: Peers,
    secret: B256,
    inbox: Arc<Inbox>,
    copies: Arc<Copies>,
    lanes: Arc<Lanes>,
    store: LogStore,
    reach: Arc<Reach>,
    proposed: Proposed,
    /// It starts only after [`Self::rejoin`].
    engine: OnceLock<Raft>,
    /// What that found. A candidate's log must go as far.
    heard_of: Mutex<Option<Logs>>,
    /// When this replica last had all that was committed.
    level_at: Mutex<Instant>,
    /// Whether this replica's block was long overdue, when it last led.
    is_stalled: AtomicBool,
    /// Of the time in which its threads could have run lately, how much they waited for a core.
    waiting_percent: AtomicU8,
    /// When it last handed over for that, and the figure then.
    starved: Mutex<Option<(tokio::time::Instant, u8)>>,
    /// Whether witnesses have shown, to this process or to a leader that it has followed, that the chain is no old copy.
    is_current: AtomicBool,
    /// See [`Self::await_the_restore`].
    awaits_a_restore: AtomicBool,
    folder: PathBuf,
    lender: seeding::Lender,
    depot: depot::Depot,
    fetching: tokio::sync::Mutex<()>,
    shutdown: CancellationToken,
}

/// A replica's folder that ran alone would fork the chain, and a lone node's blocks were agreed on by nobody.
pub fn check_folder(args: &Args) -> anyhow::Result<()> {
    let folder = args.data.join(FOLDER);
    let refuse = |reason: &str| Err(anyhow!("{reason}").context(BadConfig));
    veilpay_node::folder::check_is_own(&folder, log_files::is_own)?;
    let is_restored =
        args.data.join(LOST_FILE).try_exists()? && !LogEndFile::in_folder(&args.data).exists()?;
    match (args.replicas.is_empty(), folder.try_exists()?) {
        (true, true) => refuse("it is a replica's folder, and cannot run alone"),
        (false, false) if args.data.join(LOG_FILE).try_exists()? && !is_restored => refuse(&format!(
            "it is a lone node's folder, and cannot join replicas; \
             if it is a replica's that has lost {FOLDER}/, make that folder again, empty"
        )),
        // It is made before the block log, so that no crash leaves what looks like a lone node's folder.
        (false, false) => {
            fs::create_dir_all(folder)?;
            Ok(fs::File::open(&args.data)?.sync_all()?)
        }
        _ => Ok(()),
    }
}

/// Whether a replica has ever opened its engine's files in this data folder.
pub fn has_run(data: &Path) -> std::io::Result<bool> {
    Ok(fs::read_dir(data.join(FOLDER))?.next().is_some())
}

/// The engine's folder, and the sequence of a block that it knows the block log to have had, or zero.
pub fn written_sequence(data: &Path) -> (PathBuf, u64) {
    let folder = data.join(FOLDER);
    let state = log_files::stored_state(&folder);
    (folder, state.map_or(0, |state| state.snapshot.head_sequence))
}

/// A replica's seat and secret, or `None` for a lone node.
pub fn check_options(args: &Args) -> anyhow::Result<Option<(u64, B256)>> {
    if args.replicas.is_empty() {
        return Ok(None);
    }
    let (seat, secret) =
        args.seat.zip(args.secret_file.as_deref()).context("a replica needs a seat and a secret")?;
    ensure!(args.replicas.len() >= 3, "it takes three replicas to survive the loss of one");
    ensure!(seat < args.replicas.len() as u64, "the seat is not in the list of replicas");
    for url in &args.replicas {
        ensure!(matches!(url.scheme(), "http" | "https"), "{url} is not an HTTP URL");
        veilpay_node::cleartext::check(url, "the replicas' secret")?;
    }
    Ok(Some((seat, read_secret(secret)?)))
}

impl Replica {
    pub fn open(
        args: &Args,
        seat: u64,
        secret: B256,
        node: &Parts,
    ) -> anyhow::Result<(Arc<Self>, LogWriter)> {
        let (inbox, lanes, shutdown) = (node.inbox.clone(), node.lanes.clone(), node.shutdown.clone());
        let genesis = inbox.chain().view().hash_of(0)?.context("the chain has no block 0")?;
        let (store, writer) =
            LogStore::open(&args.data.join(FOLDER), genesis).context("opening the consensus log")?;
        let reach = Arc::new(Reach::new(inbox.chain().clone(), store.clone()));
        let others = (0..).zip(&args.replicas).filter(|(other, _)| *other != seat);
        let peers = others.map(|(seat, url)| Peer::new(seat, url, secret, reach.clone()));
        let peers = Peers(peers.collect::<Result<_, _>>()?);
        let (proposed, engine, heard_of, is_stalled, is_current, lender, fetching) = Default::default();
        let level_at = Mutex::new(Instant::now());
        let replica = Self {
            seat,
            peers,
            secret,
            copies: Arc::new(Copies::new(inbox.clone())),
            inbox,
            lanes,
            store,
            reach,
            proposed,
            engine,
            heard_of,
            level_at,
            is_stalled,
            waiting_percent: AtomicU8::new(0),
            starved: Mutex::default(),
            is_current,
            awaits_a_restore: args.data.join(LOST_FILE).try_exists()?.into(),
            folder: args.data.clone(),
            lender,
            depot: Default::default(),
            fetching,
            shutdown,
        };
        Ok((Arc::new(replica), writer))
    }

    pub async fn run(self: Arc<Self>, node: Arc<Parts>, interval: Duration) -> anyhow::Result<()> {
        self.await_the_restore().await?;
        let logs = self.rejoin().await?;
        *self.heard_of.lock() = Some(logs);
        if self.inbox.chain().view().head().number() == 0 && self.reach.known().sequence > 0 {
            seeding::seed(self.inbox.chain(), &self.folder, &self.peers.0, &self.shutdown).await?;
        }
        // The engine takes it for granted that the block log has all that its snapshot covers.
        self.recover_through(self.store.state().snapshot.head_sequence).await;
        self.start_over_if_all_entries_are_lost(logs).await?;
        let machine = StateMachine::new(
            self.inbox.clone(),
            self.copies.clone(),
            self.store.clone(),
            self.reach.clone(),
            self.proposed.clone(),
            self.count(),
        );
        let raft = Raft::new(self.seat, Arc::new(config()?), self.peers.clone(), self.store.clone(), machine)
            .await?;
        let raft = self.engine.get_or_init(|| raft);

        let watch_engine = async {
            let mut metrics = raft.metrics();
            loop {
                metrics.borrow_watched().running_state.clone()?;
                self.campaign_if_eligible(raft);
                metrics.changed().await.context("the consensus engine has stopped")?;
            }
        };
        tokio::select! {
            ended = watch_engine => ended,
            ended = self.store.election_pause.watch(|| self.campaign_if_eligible(raft)) => ended,
            ended = self.keep_asking(raft) => ended,
            ended = self.fetch_forgotten_blocks() => ended,
            ended = self.lender.drop_when_idle() => ended,
            ended = self.depot.drop_when_idle() => ended,
            ended = self.lead(&node, interval) => ended,
            ended = self.measure_waiting() => ended,
            ended = self.keep_level(&node) => ended,
        }
    }

    /// Runs from the start, since a replica may wait for the others before its engine does.
    pub async fn report_standstills(self: Arc<Self>) -> anyhow::Result<()> {
        let sequence = || self.inbox.chain().view().head().stamp.sequence;
        loop {
            let before = sequence();
            sleep(CALL_FOR_HELP_AFTER).await;
            if sequence() == before && self.out_of_touch_for() >= CALL_FOR_HELP_AFTER {
                tracing::error!(
                    "no block has come from a leader for {} s; start every replica that is down, \
                     and see that each can call the others and get an answer within a second",
                    self.out_of_touch_for().as_secs()
                );
            }
        }
    }

    pub async fn stop(&self) {
        if let Ok(raft) = self.engine() {
            raft.shutdown().await.ok();
        }
    }

    /// Opens the node to clients once it shows all that any replica showed before, and keeps checking.
    async fn keep_level(&self, node: &Parts) -> anyhow::Result<()> {
        let check = async |asked_at: Instant| {
            let ((sequence, floor), _) = self.ask_leader(Request::Head, || self.head_here()).await.ok()?;
            (sequence > 0).then_some(())?;
            let is_level = |view: &View| view.head().stamp.sequence >= sequence && view.finalized() >= floor;
            self.inbox.chain().when(is_level).await;
            Some(asked_at)
        };
        let times = stream::unfold(Duration::ZERO, async |pause| {
            sleep(pause).await;
            Some((Instant::now(), CHECK_LEVEL_EVERY))
        });
        let mut checks = pin!(times.map(check).buffered(LEVEL_CHECKS_AT_ONCE));
        while let Some(outcome) = checks.next().await {
            let Some(asked_at) = outcome else { continue };
            *self.level_at.lock() = asked_at;
            if asked_at.elapsed() < LEVEL_WITHIN && !node.is_ready() {
                self.is_current.store(true, Relaxed);
                node.witnesses.note_in(&self.folder).await?;
                node.mark_ready();
            }
        }
        Ok(())
    }

    /// No node has called a higher block final before this call.
    pub async fn highest_final(&self) -> anyhow::Result<u64> {
        let ((_, floor), _) = self.ask_leader(Request::Head, || self.head_here()).await?;
        Ok(floor)
    }

    /// The sequence and floor of a head that includes all that was committed before the call. A leader
    /// that has stalled gives none, so that no replica claims to be in touch with a chain that has stopped.
    async fn head_here(&self) -> anyhow::Result<(u64, u64)> {
        ensure!(!self.is_stalled.load(Relaxed), "blocks have stopped");
        ensure!(self.is_current.load(Relaxed), "the witnesses have not answered");
        self.confirm_leadership().await?;
        let view = self.inbox.chain().view();
        Ok((view.head().stamp.sequence, view.head().stamp.floor))
    }

    /// For how long the chain may have been moving on, or to another fork, without this replica.
    pub fn out_of_touch_for(&self) -> Duration {
        self.level_at.lock().elapsed()
    }

    pub fn has_joined(&self) -> bool {
        self.engine.get().is_some()
    }

    pub fn term(&self) -> u64 {
        self.store.state().vote.leader_id.term
    }

    pub fn logged_height(&self) -> u64 {
        self.store.height()
    }

    pub fn log_entries(&self) -> usize {
        self.store.len()
    }

    fn engine(&self) -> anyhow::Result<&Raft> {
        self.engine.get().context("waiting to hear from every replica")
    }

    fn count(&self) -> u64 {
        self.peers.0.len() as u64 + 1
    }
}

fn config() -> anyhow::Result<Config> {
    let config = Config {
        heartbeat_interval: HEARTBEAT_MS,
        election_timeout_min: ELECTION_TIMEOUT_MS.0,
        election_timeout_max: ELECTION_TIMEOUT_MS.1,
        // A replica that comes back must not depose a healthy leader.
        enable_pre_vote: Some(true),
        // These three go with `rejoin`.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(ENTRIES_PURGED),
        max_in_snapshot_log_to_keep: ENTRIES_KEPT,
        max_payload_entries: 4,
        backoff: Some("50ms 100ms 200ms 200ms 200ms".into()),
        ..Config::default()
    };
    Ok(config.validate()?)
}
