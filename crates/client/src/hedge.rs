//! Decides when one request calls each gateway. No IO, and no clock or randomness of its own. The TypeScript SDK has
//! the same type, and both replay `vectors/hedge.json`.
//!
//! A gateway's "still computing" cannot be checked, so nothing that a gateway says earns it time. The next one is
//! called after a fixed head start, and the earlier calls stay open. A call has no time-out of its own, so a long wait
//! ends with three gateways asked once. The head start counts from the moment at which an answer could exist, if the
//! reader knows that from the ledger.

use std::time::Duration;

use veilpay_protocol::gateway::{HEDGE_STEP_MS, Problem, ProblemKind, Stage};

use crate::Waiting;

const HEAD_START: Duration = Duration::from_millis(HEDGE_STEP_MS);
/// Between the first two calls to one gateway. Each further pause is half as long again, so after an outage a reader
/// is back within about half of its length.
const FIRST_PAUSE: Duration = Duration::from_millis(200);
const GROWTH: f64 = 1.5;
/// This also bounds what a gateway can ask for. One that lies then keeps a reader from nobody but itself.
const MAX_PAUSE: Duration = Duration::from_secs(30);
/// One more than may be bad. While so many have a call or have asked for patience, the network is more likely to be
/// slow, and each further gateway is called only after the longest pause.
const ENOUGH_GATEWAYS: usize = 3;

/// Gateways are named by their rank, in the order in which they are first called. Times count from the start.
#[derive(Debug)]
pub struct Hedge {
    gateways: Vec<Gateway>,
    /// How many have been called.
    started: usize,
    is_held: bool,
}

#[derive(Debug)]
struct Gateway {
    /// None while a call is open.
    due: Option<Duration>,
    called: Duration,
    pause: Duration,
    /// What it last said, unless its call has since failed.
    waiting: Option<Waiting>,
}

impl Hedge {
    /// For so many gateways, which it names by their rank in the order of calling.
    pub fn new(gateways: usize) -> Self {
        let gateway = |rank| Gateway {
            due: Some(HEAD_START * rank),
            called: Duration::ZERO,
            pause: FIRST_PAUSE,
            waiting: None,
        };
        Self { gateways: (0..gateways as u32).map(gateway).collect(), started: 0, is_held: false }
    }

    /// Until the release, a further gateway is called only when no call is open.
    pub fn hold(&mut self) {
        self.is_held = true;
    }

    /// The head start counts from now.
    pub fn release(&mut self, now: Duration) {
        self.is_held = false;
        self.schedule_rest(now + HEAD_START);
    }

    /// When [`next_call`](Self::next_call) will next give a gateway, as things stand.
    pub fn next_due(&self) -> Option<Duration> {
        self.callable().iter().filter_map(|gateway| gateway.due).min()
    }

    fn callable(&self) -> &[Gateway] {
        let is_waiting = self.is_held && self.gateways.iter().any(|gateway| gateway.due.is_none());
        if is_waiting { &self.gateways[..self.started] } else { &self.gateways }
    }

    /// A gateway to call now, and how many other calls are open.
    pub fn next_call(&mut self, now: Duration) -> Option<(usize, u8)> {
        let rank = self.callable().iter().position(|gateway| gateway.due.is_some_and(|due| due <= now))?;
        let open = self.gateways.iter().filter(|gateway| gateway.due.is_none()).count();
        (self.gateways[rank].due, self.gateways[rank].called) = (None, now);
        if rank == self.started {
            self.started += 1;
            self.schedule_rest(now + HEAD_START);
        }
        Some((rank, open as u8))
    }

    /// Notes what a gateway says that the request waits for. That changes no call's time.
    pub fn on_stage(&mut self, rank: usize, stage: Stage) {
        self.gateways[rank].waiting = Some(match stage {
            Stage::Queued => Waiting::Inclusion,
            Stage::NotFinal => Waiting::Finality,
            Stage::Computing => Waiting::Computation,
            Stage::TooFewKeyNodes | Stage::Ready => Waiting::KeyNodes,
        });
    }

    /// A call has ended without plaintext. `jitter` is a random number from 0 to 1, so that a crowd which was sent
    /// away together does not come back together.
    pub fn on_end(&mut self, rank: usize, problem: Option<&Problem>, now: Duration, jitter: f64) {
        let limit = problem.filter(|problem| problem.error == ProblemKind::RateLimited);
        self.gateways[rank].waiting = limit.map(|_| Waiting::RateLimit);
        let full = self.gateways.iter().filter(|it| it.waiting == Some(Waiting::RateLimit)).count();
        let gateway = &mut self.gateways[rank];
        let asked = Duration::from_millis(limit.and_then(|it| it.retry_after_ms).unwrap_or(0)).min(MAX_PAUSE);
        let pause = (gateway.called + gateway.pause).saturating_sub(now).max(asked).max(FIRST_PAUSE);
        // Refusing costs a gateway too. So a reader whom all keep away calls one in each longest pause, and not each.
        let is_crowded = limit.is_some() && asked.max(gateway.pause) == MAX_PAUSE && full >= ENOUGH_GATEWAYS;
        let pause = if is_crowded { pause * ENOUGH_GATEWAYS as u32 } else { pause };
        let is_first_end = gateway.pause == FIRST_PAUSE;
        gateway.due = Some(now + pause.mul_f64(1.0 + jitter * (GROWTH - 1.0)));
        gateway.pause = gateway.pause.mul_f64(GROWTH).min(MAX_PAUSE);
        if is_first_end {
            self.schedule_rest(now);
        }
    }

    /// The word of the first gateway that has given a stage. One that is dead must not hide what the others say.
    pub fn waiting(&self) -> Waiting {
        let words = self.gateways.iter().filter_map(|gateway| gateway.waiting);
        words.min_by_key(|&waiting| waiting == Waiting::RateLimit).unwrap_or(Waiting::Gateway)
    }

    fn schedule_rest(&mut self, mut first: Duration) {
        let is_busy = |it: &&Gateway| it.due.is_none() || it.waiting == Some(Waiting::RateLimit);
        if self.gateways.iter().filter(is_busy).count() >= ENOUGH_GATEWAYS {
            first += MAX_PAUSE;
        }
        for (turn, gateway) in (0..).zip(&mut self.gateways[self.started..]) {
            gateway.due = Some(first + HEAD_START * turn);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn limited(retry_after_ms: u64) -> Problem {
        Problem { retry_after_ms: Some(retry_after_ms), ..Problem::new(ProblemKind::RateLimited, "") }
    }

    #[test]
    fn whatever_the_first_two_gateways_say_the_third_is_called_within_two_head_starts_and_none_is_called_twice()
     {
        for stage in [Stage::Queued, Stage::NotFinal, Stage::Computing, Stage::TooFewKeyNodes, Stage::Ready] {
            let (mut hedge, mut calls) = (Hedge::new(3), Vec::new());
            for now_ms in 0..600_000 {
                while let Some((rank, others)) = hedge.next_call(MS * now_ms) {
                    calls.push((now_ms, others));
                    hedge.on_stage(rank, stage);
                }
            }
            assert_eq!(calls, [(0, 0), (300, 1), (600, 2)]);
        }
    }

    #[test]
    fn the_next_gateway_takes_a_failed_ones_place_at_once_and_that_one_comes_back_last() {
        let mut hedge = Hedge::new(2);
        assert_eq!([hedge.next_call(MS), hedge.next_call(MS)], [Some((0, 0)), None]);
        hedge.on_end(0, None, MS, 0.0);
        assert_eq!([hedge.next_call(MS), hedge.next_call(MS)], [Some((1, 0)), None]);
        assert_eq!(hedge.next_call(MS + FIRST_PAUSE), Some((0, 1)));
    }

    #[test]
    fn until_an_answer_can_exist_only_a_failure_brings_in_the_next_gateway() {
        let mut hedge = Hedge::new(3);
        hedge.hold();
        assert_eq!((hedge.next_call(MS), hedge.next_due()), (Some((0, 0)), None));
        hedge.on_end(0, Some(&limited(30_000)), MS, 0.0);
        assert_eq!([hedge.next_call(MS), hedge.next_call(6_000 * MS)], [Some((1, 0)), None]);
        hedge.release(6_000 * MS);
        assert_eq!([hedge.next_call(6_299 * MS), hedge.next_call(6_300 * MS)], [None, Some((2, 1))]);
    }

    #[test]
    fn one_dead_gateway_does_not_hide_the_stage_but_all_of_them_do() {
        let mut hedge = Hedge::new(2);
        hedge.on_end(0, None, MS, 0.0);
        hedge.on_stage(1, Stage::Computing);
        assert_eq!(hedge.waiting(), Waiting::Computation);
        hedge.on_end(1, None, MS, 0.0);
        assert_eq!(hedge.waiting(), Waiting::Gateway);
    }

    #[test]
    fn a_gateway_is_obeyed_when_it_says_when_to_come_back_but_keeps_a_reader_from_no_other_and_not_for_ever()
    {
        for (retry_after_ms, due) in [(7_000, 7_000 * MS), (u64::MAX, 30_000 * MS)] {
            let mut hedge = Hedge::new(2);
            hedge.next_call(Duration::ZERO);
            hedge.on_end(0, Some(&limited(retry_after_ms)), Duration::ZERO, 0.0);
            assert_eq!(hedge.next_call(Duration::ZERO), Some((1, 0)));
            assert_eq!((hedge.next_due(), hedge.waiting()), (Some(due), Waiting::RateLimit));
        }
    }

    #[test]
    fn a_reader_whom_all_three_gateways_keep_away_makes_one_call_in_each_longest_pause() {
        for retry_after_ms in [3_000, 30_000] {
            let (mut hedge, mut late_calls) = (Hedge::new(3), 0);
            while let Some(now) = hedge.next_due().filter(|&due| due < 1_200_000 * MS) {
                let (rank, _) = hedge.next_call(now).unwrap();
                hedge.on_end(rank, Some(&limited(retry_after_ms)), now, 0.0);
                late_calls += u32::from(now >= 300_000 * MS);
            }
            assert_eq!(late_calls, 30);
        }
    }

    #[test]
    fn rate_limits_cannot_put_us_to_sleep_while_one_gateway_asks_for_none() {
        for honest in 0..3 {
            let (mut hedge, mut calls) = (Hedge::new(3), Vec::new());
            for now_ms in 0..=2_000 {
                while let Some((rank, _)) = hedge.next_call(MS * now_ms) {
                    calls.extend((rank == honest).then_some(now_ms));
                    let problem = (rank != honest).then(|| limited(u64::MAX));
                    hedge.on_end(rank, problem.as_ref(), MS * now_ms, 0.0);
                }
            }
            assert_eq!(calls, [0, 200, 500, 950, 1_625]);
        }
    }

    #[test]
    fn a_gateway_that_keeps_failing_is_called_ever_more_rarely_whatever_it_says_and_a_crowd_spreads_out() {
        let gaps = |jitter| {
            let (mut hedge, mut now, mut gaps) = (Hedge::new(1), Duration::ZERO, Vec::new());
            while gaps.len() < 20 {
                hedge.next_call(now);
                hedge.on_stage(0, Stage::Computing);
                hedge.on_end(0, Some(&limited(1)), now, jitter);
                let due = hedge.next_due().unwrap();
                gaps.push(due - std::mem::replace(&mut now, due));
            }
            gaps
        };
        let (least, most) = (gaps(0.0), gaps(1.0));
        assert!(least.is_sorted() && least[0] == FIRST_PAUSE && least[19] == MAX_PAUSE, "{least:?}");
        assert!(least.iter().zip(most).all(|(least, most)| most > least.mul_f64(1.49)));
    }
}
