//! The scenario's clock, which reads 0 when set-up is over.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tokio::time::Instant;

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start: Instant,
    start_unix_s: f64,
}

pub fn unix_s() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}

impl Clock {
    /// A time in the past is kept, so that a process that joins late is late, and its waits show it.
    pub fn starting_at(start_unix_s: f64) -> Self {
        let ahead_s = start_unix_s - unix_s();
        let gap = Duration::from_secs_f64(ahead_s.abs());
        let now = Instant::now();
        let start = if ahead_s >= 0.0 { now + gap } else { now.checked_sub(gap).unwrap_or(now) };
        Self { start, start_unix_s }
    }

    pub fn start_unix_s(&self) -> f64 {
        self.start_unix_s
    }

    pub fn instant(&self, at_s: f64) -> Instant {
        self.start + Duration::from_secs_f64(at_s.max(0.0))
    }

    /// Negative before the start.
    pub fn reading_s(&self, instant: Instant) -> f64 {
        instant.duration_since(self.start).as_secs_f64() - self.start.duration_since(instant).as_secs_f64()
    }

    pub fn now_s(&self) -> f64 {
        self.reading_s(Instant::now())
    }

    pub async fn until(&self, at_s: f64) {
        // The timer rounds up to a millisecond, which a stream of thousands a second cannot pay each time.
        if self.now_s() < at_s {
            tokio::time::sleep_until(self.instant(at_s)).await;
        }
    }
}
