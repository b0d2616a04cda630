//! Notices that a leader has stopped sealing, or cannot be called. Raft would not: a replica whose disk hangs, or
//! whose port is shut, still sends heartbeats.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep};

use super::Replica;
use super::types::Raft;

/// Lateness is counted in checks, so that time in which the whole process stood still is not held against it.
const CHECK_EVERY: Duration = Duration::from_millis(100);
const PATIENCE_CHECKS: u32 = 20;
/// Longer than a follower waits for the answer to one call before it makes the next.
const UNCALLED_CHECKS: u32 = 40;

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
        let mut uncalled = 0;
        loop {
            self.is_stalled.store(late >= PATIENCE_CHECKS, Relaxed);
            sleep(CHECK_EVERY).await;
            uncalled =
                if self.was_called.swap(false, Relaxed) { 0 } else { UNCALLED_CHECKS.min(uncalled + 1) };
            if uncalled == UNCALLED_CHECKS
                && let Some(seat) = self.best_follower_with_whole_log(raft)
            {
                tracing::error!(
                    seat,
                    "no replica's calls arrive, so handing over; check the way to this one's port"
                );
                raft.trigger().transfer_leader(seat).await?;
                uncalled = 0;
            }
            if head != sequence() {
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
