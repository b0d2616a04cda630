//! What makes Raft safe on a disk that may be empty or old.
//!
//! Raft needs a voter to remember its vote and the entries that it acknowledged, and a rewound disk does not
//! know what it forgot. But every vote was given to a candidate that stored it first, and every entry came
//! from a leader that has it. So at **every** start a replica asks all the others, and then behaves as if it
//! had the highest vote and the longest log among them. Viewstamped Replication recovers in the same way.
//!
//! All must answer. If one is down, it may be the only other holder of a committed block.
//!
//! The longest log may end in an entry that was never committed, and vanish with its disk. So a replica whose
//! log falls short goes on asking, which is as safe as starting again.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use alloy_primitives::B256;
use anyhow::{anyhow, bail, ensure};
use futures::future::try_join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::storage::RaftLogStorage;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use veilpay_node::{Alarm, BadConfig};

use super::Replica;
use super::peer::{Peer, QUICK, Request};
use super::state_machine::Raft;
use super::types::{LogId, Mark, Snapshot, Vote};
use crate::restore::remove_lost_file;
use crate::store::StoreError;

const RETRY_PAUSE: Duration = Duration::from_millis(50);
const ASK_AGAIN_EVERY: Duration = Duration::from_millis(500);

/// How far one log goes, or the furthest of several.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Logs {
    last: LogId,
    /// Clients may have seen its blocks.
    last_applied: LogId,
    /// The last block in the block log, which outlives the engine's files.
    written: Mark,
}

impl Logs {
    fn furthest(self, other: Self) -> Self {
        Self {
            last: self.last.max(other.last),
            last_applied: self.last_applied.max(other.last_applied),
            written: self.written.max(other.written),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Status {
    seat: u64,
    replicas: u64,
    vote: Vote,
    logs: Logs,
    genesis: Option<B256>,
    /// The newest block that is final both here and at the asker.
    common_final: (u64, Option<B256>),
}

impl Replica {
    pub(super) fn status(&self, askers_finalized: u64) -> anyhow::Result<Status> {
        ensure!(!self.awaits_a_restore.load(Relaxed), "it was restored, and waits for seat 0");
        let view = self.inbox.chain().view();
        let number = askers_finalized.min(view.finalized());
        // The log first: the vote that is read after it is at least that of the log's last leader.
        let logs = self.own_log();
        Ok(Status {
            seat: self.seat,
            replicas: self.count(),
            vote: self.store.state().vote,
            logs,
            genesis: view.hash_of(0)?,
            common_final: (number, view.hash_of(number)?),
        })
    }

    fn own_log(&self) -> Logs {
        let (view, snapshot) = (self.inbox.chain().view(), self.store.state().snapshot);
        let last_applied = self.store.entry_with(view.head().hash);
        // If it lacks blocks that are in no block log, another must be elected and apply their entries before it can
        // start. Only then may the others pass over its last entries, and only those that may not be committed.
        let is_stuck = self.heard_of.lock().is_some() && self.reach.known().sequence < snapshot.head_sequence;
        let last = if is_stuck { self.store.last_surely_committed() } else { self.store.last_log_id() };
        // Damage may have ended the log before the snapshot, where the engine will resume it.
        let last = last.max(snapshot.last_applied);
        Logs { last, last_applied, written: Mark::of(view.last_written()) }
    }

    /// Only seat 0 appends the blocks that follow a restore. Another replica that is restored waits until one with more
    /// blocks answers. It gives no status meanwhile, or empty replicas would go on from its copy and void nothing.
    pub(super) async fn await_the_restore(&self) -> anyhow::Result<()> {
        let own = self.own_log().written;
        for (attempts, peer) in self.peers.0.iter().cycle().enumerate() {
            if !self.awaits_a_restore.load(Relaxed) {
                break;
            }
            let status: anyhow::Result<Status> = peer.call(&Request::Status(0), QUICK).await;
            if status.is_ok_and(|status| status.logs.written.sequence > own.sequence) {
                remove_lost_file(&self.folder)?;
                self.awaits_a_restore.store(false, Relaxed);
            } else if attempts % 200 == 40 {
                tracing::error!(
                    "this folder is restored; restore the same backup for seat 0, and start that"
                );
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    /// Adopts the highest vote, and returns how far the logs go. This replica must help to elect nobody
    /// whose log is shorter than the longest, and that includes itself.
    pub(super) async fn rejoin(&self) -> anyhow::Result<Logs> {
        let (logs, votes) = self.hear_from_all().await?;
        self.reach.hear_of(logs.written);
        for vote in votes {
            if vote.leader_id > self.store.state().vote.leader_id {
                // Not as an accepted leader's, or a former leader would resume its term with half its log.
                self.store.clone().save_vote(&Vote { committed: false, ..vote }).await?;
            }
        }
        Ok(logs)
    }

    /// No entry will bring the blocks that only some replicas have, so it fetches them. The new log begins after them.
    pub(super) async fn start_over_if_all_entries_are_lost(&self, logs: Logs) -> anyhow::Result<()> {
        let sequence = logs.written.sequence;
        if logs.last.index > 0 || sequence == 0 {
            return Ok(());
        }
        self.recover_through(sequence).await;
        self.inbox.chain().when(|view| view.last_written().stamp.sequence >= sequence).await;
        let snapshot = Snapshot::starting_after(sequence);
        let vote = Vote::new(snapshot.last_applied.leader_id.term + 1, 0);
        if vote.leader_id > self.store.state().vote.leader_id {
            self.store.clone().save_vote(&vote).await?;
        }
        Ok(self.store.save_snapshot(snapshot).await?)
    }

    /// Stops waiting for entries that no replica has any more. But if their blocks were on a chain, more than
    /// one disk was lost, and it is better to halt than to replace them.
    pub(super) async fn keep_asking(&self, raft: &Raft) -> anyhow::Result<()> {
        loop {
            sleep(ASK_AGAIN_EVERY).await;
            if !self.may_elect(Some(self.store.last_log_id())) {
                let (now, _) = self.hear_from_all().await?;
                if let Some(Logs { last, last_applied, .. }) = &mut *self.heard_of.lock() {
                    *last = now.last.min(*last).max(*last_applied);
                }
                self.campaign_if_eligible(raft);
            }
        }
    }

    /// A copy from before several replicas lost their entries may have a later term where others are now committed.
    /// The engine would crash at such an entry, or acknowledge it without keeping it.
    pub(super) fn check_history(&self, leader: &Vote, offered: &LogId) -> anyhow::Result<()> {
        let committed = self.engine()?.metrics().borrow_watched().local_committed;
        let is_current = leader.leader_id >= self.store.state().vote.leader_id;
        if is_current && committed.is_some_and(|it| offered.index <= it.index && *offered > it) {
            let seat = leader.leader_id.node_id;
            tracing::error!(
                seat,
                "its entries contradict committed ones; start that replica on an empty folder"
            );
            bail!("its entries contradict committed ones");
        }
        Ok(())
    }

    pub(super) fn may_elect(&self, last_log_id: Option<LogId>) -> bool {
        self.heard_of.lock().is_some_and(|logs| last_log_id >= Some(logs.last))
    }

    pub(super) fn campaign_if_eligible(&self, raft: &Raft) {
        let (switches, is_eligible) = (raft.runtime_config(), self.may_elect(Some(self.store.last_log_id())));
        let is_eligible = is_eligible && !self.store.election_pause.is_on();
        // Touching the switch wakes the engine, whose report would bring us here again.
        if switches.is_elect_enabled() != is_eligible {
            switches.elect(is_eligible);
        }
    }

    async fn hear_from_all(&self) -> anyhow::Result<(Logs, Vec<Vote>)> {
        let statuses = self.agree_with_all().await?;
        let logs = statuses.iter().map(|status| status.logs).fold(self.own_log(), Logs::furthest);
        Ok((logs, statuses.iter().map(|status| status.vote).collect()))
    }

    /// A replica that differs from all the others in the same way is the odd one, and ends until a person comes.
    /// Any other may be sound, so it waits as it does for one that is down.
    async fn agree_with_all(&self) -> anyhow::Result<Vec<Status>> {
        let mut attempts = 0u64;
        loop {
            let heard = try_join_all(self.peers.0.iter().map(|peer| self.hear_from(peer))).await?;
            let is_odd = heard.iter().all(|it| it.as_ref().is_err_and(|why| why.is::<Alarm>()))
                || heard.iter().all(|it| it.as_ref().is_err_and(|why| why.is::<BadConfig>()));
            match heard.into_iter().collect::<anyhow::Result<_>>() {
                Err(why) if !is_odd && attempts.is_multiple_of(20) => {
                    tracing::error!("waiting until the replicas agree: {}", why.root_cause());
                }
                Err(_) if !is_odd => {}
                outcome => return outcome,
            }
            attempts += 1;
            sleep(ASK_AGAIN_EVERY).await;
        }
    }

    /// The peer's status, or how it differs from this replica.
    async fn hear_from(&self, peer: &Peer) -> Result<anyhow::Result<Status>, StoreError> {
        let (view, url) = (self.inbox.chain().view(), &peer.url);
        let mut attempts = 0u64;
        let status: Status = loop {
            match peer.call(&Request::Status(view.finalized()), QUICK).await {
                Ok(status) => break status,
                Err(error) if attempts % 200 == 20 => tracing::warn!("waiting for a replica: {error:#}"),
                Err(_) => {}
            }
            attempts += 1;
            sleep(RETRY_PAUSE).await;
        };
        let (number, hash) = status.common_final;
        Ok(if status.seat != peer.seat {
            // That says only who answers at the URL now, and may pass with no change here.
            Err(anyhow!("{url} is answered by seat {}, and not by seat {}", status.seat, peer.seat))
        } else if status.replicas != self.count() {
            Err(anyhow!("{url} has another list of replicas").context(BadConfig))
        } else if status.genesis != view.hash_of(0)? {
            let why =
                anyhow!("{url} is on another chain: its chain id, finality depth or genesis accounts differ");
            Err(why.context(BadConfig))
        } else if hash != view.hash_of(number)? {
            Err(Alarm(format!("{url} and this replica differ on finalized block {number}")).into())
        } else {
            Ok(status)
        })
    }
}
