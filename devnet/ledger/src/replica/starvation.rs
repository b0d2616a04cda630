//! Notices that a leader seals late for want of processor time, which a follower does not lack.
//!
//! Such a leader never [stalls](super::stall), and answers every heartbeat. The kernel's own count of how long threads
//! have waited for a core tells it from slow disks and links, and from a load that any replica would buckle under.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ffi::OsString;
use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout_at};

use super::Replica;
use super::peer::{QUICK, Request};
use super::state_machine::Raft;

/// Waiting and lateness are judged over this time.
const WINDOW: Duration = Duration::from_secs(10);
/// A block that comes no later than this after its interval is on time.
const SLACK: Duration = Duration::from_millis(250);
/// It hands over only if blocks were late by this much in one window, in all.
const MOST_LATENESS: Duration = Duration::from_secs(2);
/// Its threads must also have waited for this share of the time in which they could have run.
const STARVED_PERCENT: u8 = 33;
/// A replica that has handed over is judged for so long by what it found then. If the leader's own work is the cause,
/// each tries once, and the last keeps the lead.
const REMEMBERED_FOR: Duration = Duration::from_secs(600);

/// By thread, the nanoseconds that it has run, and those that it has waited for a core.
type Times = BTreeMap<OsString, (u64, u64)>;

/// Empty where the system does not say.
fn thread_times() -> Times {
    let of = |thread: fs::DirEntry| {
        let stat = fs::read_to_string(thread.path().join("schedstat")).ok()?;
        let mut figures = stat.split_whitespace().map(str::parse);
        Some((thread.file_name(), (figures.next()?.ok()?, figures.next()?.ok()?)))
    };
    fs::read_dir("/proc/self/task").into_iter().flatten().flatten().filter_map(of).collect()
}

fn waiting_percent(before: &Times, after: &Times) -> u8 {
    let (mut ran, mut waited) = (0, 0);
    for (thread, (now_ran, now_waited)) in after {
        let (had_run, had_waited) = before.get(thread).copied().unwrap_or_default();
        (ran, waited) =
            (ran + now_ran.saturating_sub(had_run), waited + now_waited.saturating_sub(had_waited));
    }
    (100 * waited / (ran + waited).max(1)) as u8
}

/// Whether a follower is so much better off that it should lead. Both are compared by waiting for each second of work.
fn should_hand_over(lateness: Duration, own_percent: u8, followers_percent: u8) -> bool {
    let [own, its] = [own_percent, followers_percent].map(u32::from);
    lateness >= MOST_LATENESS
        && own_percent >= STARVED_PERCENT
        && 2 * its * (100 - own) < own * (100 - its.min(100))
}

impl Replica {
    /// Runs in every replica.
    pub(super) async fn measure_waiting(&self) -> anyhow::Result<()> {
        let mut before = spawn_blocking(thread_times).await?;
        loop {
            sleep(WINDOW).await;
            let after = spawn_blocking(thread_times).await?;
            self.waiting_percent.store(waiting_percent(&before, &after), Relaxed);
            before = after;
        }
    }

    /// What it tells a leader that looks for a successor.
    pub(super) fn expected_waiting_percent(&self) -> u8 {
        let as_leader = self.starved.lock().filter(|(at, _)| at.elapsed() < REMEMBERED_FOR);
        self.waiting_percent.load(Relaxed).max(as_leader.map_or(0, |(_, percent)| percent))
    }

    /// Runs while this replica leads.
    pub(super) async fn watch_for_starvation(
        &self,
        raft: &Raft,
        interval: Duration,
    ) -> anyhow::Result<Infallible> {
        loop {
            let lateness = self.lateness_of_a_window(interval).await;
            let own = self.waiting_percent.load(Relaxed);
            for peer in self.peers.0.iter().filter(|_| should_hand_over(lateness, own, 0)) {
                let Ok(its) = peer.call(&Request::Waiting, QUICK).await else { continue };
                let metrics = raft.metrics().borrow_watched().clone();
                let matched = metrics.replication.and_then(|all| *all.get(&peer.seat)?);
                // One block may be on its way.
                let keeps_up = matched.is_some_and(|it| Some(it.index + 1) >= metrics.last_log_index);
                if keeps_up && should_hand_over(lateness, own, its) {
                    tracing::warn!(
                        seat = peer.seat,
                        own,
                        its,
                        "blocks are late for want of processor time, so handing over"
                    );
                    *self.starved.lock() = Some((Instant::now(), own));
                    raft.trigger().transfer_leader(peer.seat).await?;
                    break;
                }
            }
        }
    }

    async fn lateness_of_a_window(&self, interval: Duration) -> Duration {
        let (chain, mut lateness) = (self.inbox.chain(), Duration::ZERO);
        let end = Instant::now() + WINDOW;
        while Instant::now() < end {
            let (head, since) = (chain.view().head().stamp.sequence, Instant::now());
            _ = timeout_at(end, chain.when(|view| view.head().stamp.sequence != head)).await;
            // No successor could do better while the witnesses are away.
            if !chain.view().holds_back_too_much() {
                lateness += since.elapsed().saturating_sub(interval + SLACK);
            }
        }
        lateness
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_hands_over_only_if_it_is_late_and_starved_and_a_follower_is_much_better_off() {
        let late = Duration::from_secs(3);
        assert!(should_hand_over(late, 60, 10) && should_hand_over(late, 95, 80));
        assert!(!should_hand_over(Duration::from_secs(1), 90, 0), "its blocks are on time");
        assert!(!should_hand_over(late, 20, 0), "it is late for another reason");
        assert!(!should_hand_over(late, 60, 50) && !should_hand_over(late, 60, 255), "so is the follower");
    }

    #[test]
    fn waiting_is_counted_over_the_threads_that_live_and_only_since_the_last_look() {
        let times = |threads: &[(&str, u64, u64)]| -> Times {
            threads.iter().map(|&(name, ran, waited)| (name.into(), (ran, waited))).collect()
        };
        let before = times(&[("1", 900, 0), ("ended", 5, 5_000)]);
        assert_eq!(waiting_percent(&before, &times(&[("1", 920, 50), ("new", 5, 25)])), 75);
        assert_eq!(waiting_percent(&Times::new(), &Times::new()), 0);
    }
}
