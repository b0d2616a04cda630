//! Decides how long one request stays with a gateway. No IO, and no clock of its own.
//!
//! A gateway's "still computing" cannot be checked, so no stage earns it more than a fixed stay. Moving on costs
//! little, because every gateway serves the same request from the same block.

use std::time::Duration;

use veilpay_protocol::gateway::Stage;

use crate::Waiting;
use crate::gateways::Blame;

/// Between two calls when the first came back early with nothing, so that no gateway can make us spin.
const IDLE_PAUSE: Duration = Duration::from_millis(50);
/// After every gateway in turn has failed.
const ROUND_PAUSE: Duration = Duration::from_millis(250);
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// How much longer than its long poll a gateway first has for a call.
pub const FIRST_GRACE: Duration = Duration::from_secs(2);
const MAX_GRACE: Duration = Duration::from_secs(16);

/// What came of one call, short of plaintext.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Outcome {
    /// `is_idle`: it came back early, and brought no share.
    Stage {
        stage: Stage,
        is_idle: bool,
    },
    /// More bad answers than all the key nodes that can be bad could account for, or an impossible error.
    Tampered,
    /// A denial that the ledger does not confirm. The gateway may only be a block behind.
    Unconfirmed,
    RateLimited {
        retry_after: Duration,
    },
    Unreachable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Step {
    pub leave: bool,
    pub blame: Option<Blame>,
    pub pause: Duration,
}

#[derive(Debug)]
pub(crate) struct Route {
    gateways: usize,
    patience: Duration,
    waiting: Option<Waiting>,
    departures: usize,
    /// Calls in a row that gave no stage, and the longest wait that a rate limit among them named.
    refusals: usize,
    retry_after: Option<Duration>,
    grace: Duration,
}

impl Route {
    pub fn new(gateways: usize, patience: Duration) -> Self {
        Self {
            gateways,
            patience,
            waiting: None,
            departures: 0,
            refusals: 0,
            retry_after: None,
            grace: FIRST_GRACE,
        }
    }

    pub fn waiting(&self) -> Waiting {
        self.waiting.unwrap_or(Waiting::Gateway)
    }

    /// How much longer than its long poll a call may take. It grows, in case every gateway is merely slow.
    pub fn grace(&self) -> Duration {
        self.grace
    }

    /// `stayed`: the time since the request first went to its present gateway.
    pub fn step(&mut self, outcome: Outcome, stayed: Duration) -> Step {
        let blame = match outcome {
            Outcome::Stage { stage, is_idle } => return self.on_stage(stage, is_idle, stayed),
            Outcome::Tampered => Some(Blame::Lied),
            Outcome::Unconfirmed => Some(Blame::Slow),
            Outcome::Unreachable => Some(Blame::Unreachable),
            Outcome::RateLimited { retry_after } => {
                self.retry_after = self.retry_after.max(Some(retry_after));
                None
            }
        };
        self.departures += 1;
        self.refusals += 1;
        let is_round_over = self.refusals.is_multiple_of(self.gateways);
        // One dead gateway must not hide what the others said.
        if is_round_over || self.waiting.is_none_or(|waiting| waiting == Waiting::Gateway) {
            self.waiting =
                Some(if self.retry_after.is_some() { Waiting::RateLimit } else { Waiting::Gateway });
        }
        let mut pause = Duration::ZERO;
        if is_round_over {
            self.grace = (self.grace * 2).min(MAX_GRACE);
            pause = self.retry_after.take().unwrap_or_default().clamp(ROUND_PAUSE, MAX_PAUSE);
        }
        Step { leave: true, blame, pause }
    }

    fn on_stage(&mut self, stage: Stage, is_idle: bool, stayed: Duration) -> Step {
        (self.refusals, self.retry_after) = (0, None);
        // Getting into a block is all up to the gateway, and quick. If none manages it, the ledger is the cause.
        let is_unsent = stage == Stage::Queued && self.waiting.is_none_or(|before| !has_had_a_block(before));
        let allowed =
            if is_unsent && self.departures < self.gateways { self.patience / 4 } else { self.patience };
        self.waiting = Some(match stage {
            Stage::Queued => Waiting::Inclusion,
            Stage::NotFinal => Waiting::Finality,
            Stage::Computing => Waiting::Computation,
            Stage::TooFewKeyNodes | Stage::Ready => Waiting::KeyNodes,
        });
        let leave = stayed >= allowed;
        self.departures += usize::from(leave);
        Step {
            leave,
            blame: leave.then_some(Blame::Slow),
            pause: if is_idle { IDLE_PAUSE } else { Duration::ZERO },
        }
    }
}

fn has_had_a_block(waiting: Waiting) -> bool {
    matches!(waiting, Waiting::Finality | Waiting::Computation | Waiting::KeyNodes)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_secs(10);
    const SOON: Duration = Duration::from_secs(3);

    fn at(stage: Stage) -> Outcome {
        Outcome::Stage { stage, is_idle: false }
    }

    #[test]
    fn no_stage_holds_a_request_for_ever() {
        for stage in [Stage::Queued, Stage::NotFinal, Stage::Computing, Stage::TooFewKeyNodes, Stage::Ready] {
            assert!(Route::new(3, PATIENCE).step(at(stage), PATIENCE).leave);
        }
    }

    #[test]
    fn a_gateway_that_does_not_submit_is_left_early_but_one_that_waits_for_finality_is_not() {
        assert!(Route::new(3, PATIENCE).step(at(Stage::Queued), SOON).leave);
        assert!(!Route::new(3, PATIENCE).step(at(Stage::NotFinal), SOON).leave);
    }

    #[test]
    fn once_no_gateway_could_submit_the_request_stops_hurrying() {
        let mut route = Route::new(3, PATIENCE);
        let left: Vec<bool> = (0..4).map(|_| route.step(at(Stage::Queued), SOON).leave).collect();
        assert_eq!(left, [true, true, true, false]);
    }

    #[test]
    fn one_dead_gateway_does_not_hide_the_stage_but_all_of_them_do() {
        let mut route = Route::new(2, PATIENCE);
        route.step(at(Stage::TooFewKeyNodes), PATIENCE);
        assert_eq!(route.step(Outcome::Unreachable, SOON).pause, Duration::ZERO);
        assert_eq!(route.waiting(), Waiting::KeyNodes);
        assert_eq!(route.step(Outcome::Unreachable, SOON).pause, ROUND_PAUSE);
        assert_eq!(route.waiting(), Waiting::Gateway);
        assert!(route.grace() > FIRST_GRACE);
    }

    #[test]
    fn a_rate_limit_is_told_apart_and_cannot_put_us_to_sleep() {
        let mut route = Route::new(2, PATIENCE);
        route.step(Outcome::RateLimited { retry_after: Duration::MAX }, SOON);
        assert_eq!(route.step(Outcome::Unreachable, SOON).pause, MAX_PAUSE);
        assert_eq!(route.waiting(), Waiting::RateLimit);
    }
}
