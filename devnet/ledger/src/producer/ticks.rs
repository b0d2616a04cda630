//! When blocks are due: on a fixed grid, so that lateness never accumulates.

use std::time::{Duration, Instant};

pub struct Ticks {
    interval: Duration,
    due: Instant,
    last_bid_ended: Instant,
}

impl Ticks {
    /// The first tick is due at once.
    pub fn new(interval: Duration, now: Instant) -> Self {
        Self { interval, due: now, last_bid_ended: now }
    }

    pub fn due(&self) -> Instant {
        self.due
    }

    /// Until when a tick may be held for transactions that are waiting to run. Missing the block would
    /// cost them a whole interval.
    pub fn grace_ends(&self) -> Instant {
        self.due.max(self.last_bid_ended) + self.interval / 10
    }

    /// The grace does not begin before now, or one bid that runs past it could leave no turns in any block.
    pub fn bid_ended(&mut self, now: Instant) {
        self.last_bid_ended = now;
    }

    /// Whether more than six tenths of the interval are left. At one block a second, a transaction that
    /// starts then and runs as long as any may still leaves time for those that arrived meanwhile.
    pub fn is_early(&self, now: Instant) -> bool {
        now + self.interval * 6 / 10 < self.due
    }

    /// Moves to the next point on the grid. Points that were missed are skipped, never made up for.
    pub fn advance(&mut self, now: Instant) {
        let into_interval = now.saturating_duration_since(self.due).as_nanos() % self.interval.as_nanos();
        self.due = now.max(self.due) + self.interval - Duration::from_nanos(into_interval as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn late_blocks_do_not_shift_the_grid() {
        let start = Instant::now();
        let mut ticks = Ticks::new(SECOND, start);
        for _ in 0..100 {
            ticks.advance(ticks.due() + Duration::from_millis(70));
        }
        assert_eq!(ticks.due(), start + 100 * SECOND);
    }

    #[test]
    fn a_long_pause_is_not_followed_by_a_burst() {
        let start = Instant::now();
        let mut ticks = Ticks::new(SECOND, start);
        ticks.advance(start + Duration::from_millis(30_400));
        assert_eq!(ticks.due(), start + 31 * SECOND);
    }
}
