//! Which of an operator's processes hands out the jobs. There is no IO or clock here.
//!
//! Every process on the operator's NATS server hears every result. One **leads**, and says so with heartbeats. The others
//! are **standbys**, of which one takes over when the heartbeats stop. A result is a pure function of its handle, so two
//! leaders only waste slots, and no consensus is needed.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::roster::HEARTBEAT_EVERY;

/// Time enough, too, for the dead leader's last jobs to end, so that none is done twice.
const TAKE_OVER_AFTER: Duration = Duration::from_millis(1500);
/// A new process works at once, but claims nothing until it would have heard a leader, who knows more results.
const CLAIM_AFTER: Duration = Duration::from_secs(1);

/// The greater one wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    takeovers: u64,
    process: u64,
}

pub struct Lead {
    own: Claim,
    leads: bool,
    has_claimed: bool,
    /// For how long workers have been heard, and no leader. So it does not grow while this process is paused or cut off.
    silence: Duration,
    worker_heard_at: Option<Instant>,
}

impl Lead {
    pub fn new(process: u64) -> Self {
        Self {
            own: Claim { takeovers: 0, process },
            leads: true,
            has_claimed: false,
            silence: Duration::ZERO,
            worker_heard_at: None,
        }
    }

    pub fn leads(&self) -> bool {
        self.leads
    }

    /// What to publish. Ask only while this process follows the ledger and can save results.
    pub fn claim(&mut self) -> Option<Claim> {
        self.has_claimed |= self.leads && self.silence >= CLAIM_AFTER;
        self.has_claimed.then_some(self.own)
    }

    pub fn on_claim(&mut self, claim: Claim) {
        if claim.process != self.own.process && (!self.has_claimed || claim > self.own) {
            (self.leads, self.has_claimed, self.silence) = (false, false, Duration::ZERO);
            self.own.takeovers = self.own.takeovers.max(claim.takeovers);
        }
    }

    pub fn on_worker(&mut self, now: Instant) {
        let before = self.worker_heard_at.replace(now).unwrap_or(now);
        self.silence += (now - before).min(HEARTBEAT_EVERY);
        if !self.leads && self.silence >= TAKE_OVER_AFTER {
            (self.leads, self.own.takeovers) = (true, self.own.takeovers + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For two seconds, those that are `connected` hear the workers and each other. Returns who leads then.
    fn play(all: &mut [Lead], connected: &[usize], now: &mut Instant) -> Vec<bool> {
        for _ in 0..8 {
            *now += HEARTBEAT_EVERY;
            connected.iter().for_each(|&it| all[it].on_worker(*now));
            for claim in Vec::from_iter(connected.iter().filter_map(|&it| all[it].claim())) {
                connected.iter().for_each(|&it| all[it].on_claim(claim));
            }
        }
        all.iter().map(Lead::leads).collect()
    }

    #[test]
    fn whoever_was_away_yields_to_whoever_was_at_work() {
        for ids in [[1, 2], [2, 1]] {
            let (all, now) = (&mut ids.map(Lead::new), &mut Instant::now());
            play(all, &[0], now);
            assert_eq!(play(all, &[0, 1], now), [true, false], "a newcomer took the lead");
            play(all, &[0], now);
            assert_eq!(play(all, &[0, 1], now), [true, false], "a standby that was cut off took the lead");
            assert_eq!(play(all, &[1], now), [true, true]);
            assert_eq!(play(all, &[0, 1], now), [false, true], "a leader that was cut off kept the lead");
        }
    }

    #[test]
    fn of_two_standbys_that_take_over_at_once_one_remains() {
        let (all, now) = (&mut [3, 1, 2].map(Lead::new), &mut Instant::now());
        assert_eq!(play(all, &[0, 1, 2], now), [true, false, false]);
        assert_eq!(play(all, &[1, 2], now)[1..], [false, true]);
    }
}
