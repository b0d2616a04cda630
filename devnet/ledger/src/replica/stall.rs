//! Notices that a leader has stopped sealing, or cannot be called. Raft would not: a replica whose disk hangs, or
//! whose port is shut or slow, still sends heartbeats.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep};

use super::Replica;
use super::peer::{Peer, QUICK, Request};
use super::state_machine::Raft;

/// Lateness is counted in checks, so that time in which the whole process stood still is not held against it.
const CHECK_EVERY: Duration = Duration::from_millis(100);
const PATIENCE_CHECKS: u32 = 20;
const CHECKS_BETWEEN_PINGS: u32 = 10;
const PATIENCE_PINGS: u32 = 3;
/// What a follower knows of the head can be two answers old, so much slower ones make it mark its replies stale.
const ANSWER_WITHIN: Duration = Duration::from_millis(500);

impl Replica {
    /// Runs while this replica leads. It hands over only to a follower that has had the whole log all through the
    /// wait. Then nothing but this replica is holding up the block, so slow disks all round cause no elections.
    pub(super) async fn watch_for_stalls(
        &self,
        raft: &Raft,
        interval: Duration,
    ) -> anyhow::Result<Infallible> {
        let sequence = || self.inbox.chain().view().head().stamp.sequence;
        let (mut head, mut due, mut late, mut late_alone) = (sequence(), Instant::now(), 0, 0);
        loop {
            self.is_stalled.store(late >= PATIENCE_CHECKS, Relaxed);
            sleep(CHECK_EVERY).await;
            // No successor could do better while the witnesses are away.
            if head != sequence() || self.inbox.chain().view().holds_back_too_much() {
                (head, due, late, late_alone) = (sequence(), Instant::now() + interval, 0, 0);
            } else if Instant::now() >= due {
                let successor = self.best_follower_with_whole_log(raft);
                late = late.saturating_add(1);
                late_alone = if successor.is_some() { late_alone + 1 } else { 0 };
                if let Some(seat) = successor.filter(|_| late_alone == PATIENCE_CHECKS) {
                    tracing::warn!(seat, "cannot seal a block, so handing over to another replica");
                    raft.trigger().transfer_leader(seat).await?;
                    late_alone = 0;
                }
            }
        }
    }

    /// Runs while this replica leads. It hands over only if those who cannot call it are a majority. Fewer may be
    /// at fault themselves, and could not elect a successor without calling it.
    pub(super) async fn watch_own_port(&self, raft: &Raft) -> anyhow::Result<Infallible> {
        let mut missed = 0;
        loop {
            let answers = join_all(self.peers.0.iter().map(|peer| self.can_be_called_by(peer))).await;
            let unanswered = answers.iter().filter(|answer| matches!(answer, Ok(false))).count() as u64;
            missed = if unanswered > self.count() / 2 { PATIENCE_PINGS.min(missed + 1) } else { 0 };
            for _ in 0..CHECKS_BETWEEN_PINGS {
                if missed == PATIENCE_PINGS
                    && let Some(seat) = self.best_follower_with_whole_log(raft)
                {
                    tracing::error!(
                        seat,
                        "the others' calls are not answered in time, so handing over; check the way to this one's port"
                    );
                    raft.trigger().transfer_leader(seat).await?;
                    missed = 0;
                }
                sleep(CHECK_EVERY).await;
            }
        }
    }

    /// Only the caller knows whether an answer arrives. The call may take several times as long as one the other
    /// way, since a successor would do no better where links or machines are slow all round.
    async fn can_be_called_by(&self, peer: &Peer) -> anyhow::Result<bool> {
        let pinged_at = Instant::now();
        peer.call::<()>(&Request::Ping, QUICK).await?;
        let patience = ANSWER_WITHIN.max(4 * pinged_at.elapsed());
        peer.call(&Request::PingBack(self.seat, patience), patience + QUICK).await
    }

    /// The one that answered last, since the other may have died.
    fn best_follower_with_whole_log(&self, raft: &Raft) -> Option<u64> {
        let (metrics, last) = (raft.metrics().borrow_watched().clone(), self.store.last_log_id());
        let (matched, answered_at) = metrics.replication.zip(metrics.heartbeat)?;
        let seats = self.peers.0.iter().map(|peer| peer.seat);
        seats
            .filter(|seat| matched.get(seat) == Some(&Some(last)))
            .max_by_key(|seat| answered_at.get(seat).copied())
    }
}
