//! Decides when one request calls each gateway. No IO, and no clock of its own.
//!
//! A gateway's "still computing" cannot be checked, so nothing that a gateway says earns it time. The next one is
//! called after a fixed head start, and the earlier calls stay open.

use std::time::Duration;

use veilpay_protocol::gateway::{STANDBY_STEP_MS, Stage};

use crate::Waiting;

const HEAD_START: Duration = Duration::from_millis(STANDBY_STEP_MS);
/// Between two calls when the first came back early with nothing, so that no gateway can make us spin.
const IDLE_PAUSE: Duration = Duration::from_millis(50);
/// After a failure. It doubles with each in a row.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const MAX_PAUSE: Duration = Duration::from_secs(2);

/// What came of one call, short of plaintext.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Outcome {
    /// `is_idle`: it came back early, and brought no share.
    Stage {
        stage: Stage,
        is_idle: bool,
    },
    RateLimited {
        retry_after: Duration,
    },
    Failed,
}

/// Gateways are named by their rank, in the order in which they are first called. Times count from the start.
#[derive(Debug)]
pub(crate) struct Hedge {
    gateways: Vec<Gateway>,
    /// How many have been called.
    started: usize,
}

#[derive(Debug)]
struct Gateway {
    /// None while a call is open.
    due: Option<Duration>,
    last: Option<Outcome>,
    failures: u32,
}

impl Hedge {
    pub fn new(gateways: usize) -> Self {
        let gateway = |rank| Gateway { due: Some(HEAD_START * rank), last: None, failures: 0 };
        Self { gateways: (0..gateways as u32).map(gateway).collect(), started: 0 }
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.gateways.iter().filter_map(|gateway| gateway.due).min()
    }

    /// A gateway to call now, and for how many others it stands by.
    pub fn next_call(&mut self, now: Duration) -> Option<(usize, u8)> {
        let rank = self.gateways.iter().position(|gateway| gateway.due.is_some_and(|due| due <= now))?;
        self.gateways[rank].due = None;
        if rank == self.started {
            self.started += 1;
            self.schedule_rest(now + HEAD_START);
        }
        let ahead = if self.gateways[rank].failures > 0 { self.started } else { rank };
        let standby = self.gateways[..ahead].iter().filter(|gateway| gateway.failures == 0).count();
        Some((rank, standby as u8))
    }

    pub fn on_outcome(&mut self, rank: usize, outcome: Outcome, now: Duration) {
        let gateway = &mut self.gateways[rank];
        let backoff = FIRST_PAUSE.saturating_mul(1 << gateway.failures.min(8));
        let (failures, pause) = match outcome {
            Outcome::Stage { is_idle, .. } => (0, if is_idle { IDLE_PAUSE } else { Duration::ZERO }),
            Outcome::RateLimited { retry_after } => (gateway.failures + 1, backoff.max(retry_after)),
            Outcome::Failed => (gateway.failures + 1, backoff),
        };
        *gateway = Gateway { due: Some(now + pause.min(MAX_PAUSE)), last: Some(outcome), failures };
        if failures == 1 {
            self.schedule_rest(now);
        }
    }

    /// The word of the first gateway that has given a stage. One that is dead must not hide what the others say.
    pub fn waiting(&self) -> Waiting {
        let waiting = |gateway: &Gateway| match gateway.last? {
            Outcome::Stage { stage: Stage::Queued, .. } => Some(Waiting::Inclusion),
            Outcome::Stage { stage: Stage::NotFinal, .. } => Some(Waiting::Finality),
            Outcome::Stage { stage: Stage::Computing, .. } => Some(Waiting::Computation),
            Outcome::Stage { stage: Stage::TooFewKeyNodes | Stage::Ready, .. } => Some(Waiting::KeyNodes),
            Outcome::RateLimited { .. } | Outcome::Failed => None,
        };
        let is_limiting = |gateway: &Gateway| matches!(gateway.last, Some(Outcome::RateLimited { .. }));
        let otherwise =
            if self.gateways.iter().any(is_limiting) { Waiting::RateLimit } else { Waiting::Gateway };
        self.gateways.iter().find_map(waiting).unwrap_or(otherwise)
    }

    fn schedule_rest(&mut self, first: Duration) {
        for (turn, gateway) in (0..).zip(&mut self.gateways[self.started..]) {
            gateway.due = Some(first + HEAD_START * turn);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn at(stage: Stage) -> Outcome {
        Outcome::Stage { stage, is_idle: false }
    }

    #[test]
    fn whatever_the_first_two_gateways_say_the_third_is_called_within_two_head_starts() {
        for stage in [Stage::Queued, Stage::NotFinal, Stage::Computing, Stage::TooFewKeyNodes, Stage::Ready] {
            let (mut hedge, mut first_calls) = (Hedge::new(3), Vec::new());
            for now_ms in 0..1000 {
                while let Some((rank, standby)) = hedge.next_call(MS * now_ms) {
                    if rank == first_calls.len() {
                        first_calls.push((now_ms, standby));
                    }
                    hedge.on_outcome(rank, Outcome::Stage { stage, is_idle: true }, MS * now_ms);
                }
            }
            assert_eq!(first_calls, [(0, 0), (300, 1), (600, 2)]);
        }
    }

    #[test]
    fn the_next_gateway_takes_a_failed_ones_place_at_once_and_that_one_comes_back_last() {
        let mut hedge = Hedge::new(2);
        assert_eq!([hedge.next_call(MS), hedge.next_call(MS)], [Some((0, 0)), None]);
        hedge.on_outcome(0, Outcome::Failed, MS);
        assert_eq!([hedge.next_call(MS), hedge.next_call(MS)], [Some((1, 0)), None]);
        assert_eq!(hedge.next_call(MS + FIRST_PAUSE), Some((0, 1)));
    }

    #[test]
    fn one_dead_gateway_does_not_hide_the_stage_but_all_of_them_do() {
        let mut hedge = Hedge::new(2);
        hedge.on_outcome(0, Outcome::Failed, MS);
        hedge.on_outcome(1, at(Stage::Computing), MS);
        assert_eq!(hedge.waiting(), Waiting::Computation);
        hedge.on_outcome(1, Outcome::Failed, MS);
        assert_eq!(hedge.waiting(), Waiting::Gateway);
    }

    #[test]
    fn a_rate_limit_is_told_apart_and_cannot_put_us_to_sleep() {
        let mut hedge = Hedge::new(1);
        hedge.next_call(Duration::ZERO);
        hedge.on_outcome(0, Outcome::RateLimited { retry_after: Duration::MAX }, Duration::ZERO);
        assert_eq!((hedge.next_due(), hedge.waiting()), (Some(MAX_PAUSE), Waiting::RateLimit));
    }
}
