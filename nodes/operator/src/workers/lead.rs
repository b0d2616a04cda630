//! Which of an operator's processes hands out the jobs. There is no IO or clock here.
//!
//! Every process on the operator's NATS server hears every result. One **leads**, and says so with heartbeats. The others
//! are **standbys**, of which one takes over when the heartbeats stop, or show that the leader is cut off. A result is a
//! pure function of its handle, so two leaders only waste slots, and no consensus is needed.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::roster::HEARTBEAT_EVERY;

/// Time enough, too, for the dead leader's last jobs to end, so that none is done twice.
const TAKE_OVER_AFTER: Duration = Duration::from_millis(1500);
/// A new process works at once, but claims nothing until it would have heard a leader, who knows more results.
const CLAIM_AFTER: Duration = Duration::from_secs(1);
/// A leader is taken to be cut off once a standby has had this many blocks, or checks, since its last.
const MOST_MISSED: u64 = 8;

/// Counts that grow for as long as a process reaches the ledger, and callers can reach it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Progress {
    /// The highest that it has taken in.
    pub blocks: u64,
    /// By the load balancer.
    pub checks: u64,
}

/// The greater one wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    takeovers: u64,
    process: u64,
    progress: Progress,
}

pub struct Lead {
    own: Claim,
    leads: bool,
    has_claimed: bool,
    /// For how long workers have been heard since this process was last fit to lead.
    unfit_for: Duration,
    /// The other's last counts, and for each this process's own when that last changed.
    rival: Progress,
    own_then: Progress,
    /// For how long workers have been heard, and no leader. So it does not grow while this process is paused or cut off.
    silence: Duration,
    worker_heard_at: Option<Instant>,
}

impl Lead {
    pub fn new(process: u64) -> Self {
        Self {
            own: Claim { takeovers: 0, process, progress: Progress::default() },
            leads: true,
            has_claimed: false,
            unfit_for: Duration::ZERO,
            rival: Progress::default(),
            own_then: Progress::default(),
            silence: Duration::ZERO,
            worker_heard_at: None,
        }
    }

    pub fn leads(&self) -> bool {
        self.leads
    }

    /// What to publish. Ask only while this process follows the ledger and can save results.
    pub fn claim(&mut self, progress: Progress) -> Option<Claim> {
        (self.own.progress, self.unfit_for) = (progress, Duration::ZERO);
        self.has_claimed |= self.leads && self.silence >= CLAIM_AFTER;
        self.has_claimed.then_some(self.own)
    }

    pub fn on_claim(&mut self, claim: Claim) {
        if claim.process == self.own.process {
            return;
        }
        let is_fit = self.unfit_for < TAKE_OVER_AFTER;
        let outruns_it = self.outruns(claim.progress) && is_fit;
        if self.leads && is_fit && claim < self.own && (self.has_claimed || outruns_it) {
            return;
        }
        if self.leads || !outruns_it {
            self.silence = Duration::ZERO;
        }
        (self.leads, self.has_claimed) = (false, false);
        self.own.takeovers = self.own.takeovers.max(claim.takeovers);
    }

    /// Whether one of the other's counts stands still while this process's grows. One that only lags is not outrun, or
    /// the lead would pass to and fro under load. Nor has it missed the blocks that this process reads to catch up with it.
    fn outruns(&mut self, rival: Progress) -> bool {
        let (own, before) = (self.own.progress, std::mem::replace(&mut self.rival, rival));
        if rival.blocks != before.blocks {
            self.own_then.blocks = own.blocks;
        }
        if rival.checks != before.checks {
            self.own_then.checks = own.checks;
        }
        let missed_blocks = own.blocks.saturating_sub(self.own_then.blocks.max(rival.blocks));
        missed_blocks.max(own.checks - self.own_then.checks) >= MOST_MISSED
    }

    pub fn on_worker(&mut self, now: Instant) {
        let before = self.worker_heard_at.replace(now).unwrap_or(now);
        let passed = (now - before).min(HEARTBEAT_EVERY);
        (self.silence, self.unfit_for) = (self.silence + passed, self.unfit_for + passed);
        if !self.leads && self.silence >= TAKE_OVER_AFTER {
            // The claim holds before it is published, or a leader that wakes just now would get the lead back.
            (self.leads, self.has_claimed, self.own.takeovers) = (true, true, self.own.takeovers + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For two seconds, those that are `connected` hear the workers and each other. Returns who leads then.
    fn play(all: &mut [Lead], connected: &[usize], now: &mut Instant) -> Vec<bool> {
        play_with(all, connected, now, |_, progress| Some(progress))
    }

    /// `advance` gives a process's next counts, or `None` if it is not fit.
    fn play_with(
        all: &mut [Lead],
        connected: &[usize],
        now: &mut Instant,
        advance: impl Fn(usize, Progress) -> Option<Progress>,
    ) -> Vec<bool> {
        for _ in 0..8 {
            *now += HEARTBEAT_EVERY;
            connected.iter().for_each(|&it| all[it].on_worker(*now));
            let claim = |&it: &usize| advance(it, all[it].own.progress).and_then(|next| all[it].claim(next));
            for claim in Vec::from_iter(connected.iter().filter_map(claim)) {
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
    fn a_leader_yields_if_its_blocks_or_its_checks_stop_but_not_if_they_are_only_fewer() {
        for (blocks, checks, keeps) in [(1, 1, true), (0, 1, false), (1, 0, false)] {
            let (all, now) = (&mut [2, 1].map(Lead::new), &mut Instant::now());
            assert_eq!(play(all, &[0, 1], now), [true, false]);
            let advance = |process: usize, it: Progress| {
                let (blocks, checks) = [(blocks, checks), (4, 4)][process];
                Some(Progress { blocks: it.blocks + blocks, checks: it.checks + checks })
            };
            play_with(all, &[0, 1], now, advance);
            for _ in 0..4 {
                assert_eq!(play_with(all, &[0, 1], now, advance), [keeps, !keeps]);
            }
        }
    }

    #[test]
    fn a_newcomer_does_not_take_the_lead_by_catching_up_between_two_slow_blocks() {
        for ids in [[1, 2], [2, 1]] {
            let (all, now) = (&mut ids.map(Lead::new), &mut Instant::now());
            let advance = |process: usize, it: Progress| {
                Some(Progress { blocks: [100, (it.blocks + 40).min(100)][process], ..it })
            };
            play_with(all, &[0], now, advance);
            for _ in 0..4 {
                assert_eq!(play_with(all, &[0, 1], now, advance), [true, false]);
            }
        }
    }

    #[test]
    fn a_leader_that_is_not_fit_yields_even_to_a_newcomer() {
        let (all, now) = (&mut [2, 1].map(Lead::new), &mut Instant::now());
        play(all, &[0], now);
        assert_eq!(play_with(all, &[0, 1], now, |process, it| (process == 1).then_some(it)), [false, true]);
    }

    #[test]
    fn a_standby_that_has_just_taken_over_keeps_the_lead_from_a_leader_that_wakes() {
        let (all, now) = (&mut [2, 1].map(Lead::new), &mut Instant::now());
        assert_eq!(play(all, &[0, 1], now), [true, false]);
        let [sleeper, standby] = all;
        while !standby.leads() {
            assert_eq!(standby.claim(Progress::default()), None);
            *now += HEARTBEAT_EVERY;
            standby.on_worker(*now);
        }
        standby.on_claim(sleeper.claim(Progress::default()).unwrap());
        assert!(standby.leads());
    }

    #[test]
    fn of_two_standbys_that_take_over_at_once_one_remains() {
        let (all, now) = (&mut [3, 1, 2].map(Lead::new), &mut Instant::now());
        assert_eq!(play(all, &[0, 1, 2], now), [true, false, false]);
        assert_eq!(play(all, &[1, 2], now)[1..], [false, true]);
    }
}
