//! The time for new blocks.
//!
//! A timestamp can never be taken back, and requests expire by it. So when the machine's clock leaps forward, blocks
//! keep to the time that has really passed, until the leap has lasted long enough to be a correction. A leap back
//! only holds timestamps still, so it is followed at once. But it is doubted too, or its correction would be a leap.

use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};

/// A step of up to this much is followed at once. Requests are valid for far longer.
const SMALL_STEP: Duration = Duration::from_secs(60);
const BELIEVED_AFTER: Duration = Duration::from_secs(3_600);

/// It cannot be set, and it counts the time for which the machine sleeps.
#[cfg(target_os = "linux")]
const UPTIME: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const UPTIME: ClockId = ClockId::Monotonic;

/// What the machine's two clocks say at one moment.
#[derive(Clone, Copy)]
struct Reading {
    unix: Duration,
    uptime: Duration,
}

impl Reading {
    fn now() -> Self {
        let unix = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Self { unix, uptime: clock_gettime(UPTIME).try_into().unwrap_or_default() }
    }

    /// What the clock would say then, if nobody set it.
    fn unix_at(self, uptime: Duration) -> Duration {
        self.unix + uptime.saturating_sub(self.uptime)
    }

    fn agrees_with(self, later: Self) -> bool {
        self.unix_at(later.uptime).abs_diff(later.unix) <= SMALL_STEP
    }
}

pub struct Clock {
    believed: Reading,
    /// The first reading after the last leap.
    doubted_since: Option<Reading>,
}

impl Clock {
    /// The first reading is believed, since a wrong one looks like a long outage.
    pub fn start() -> Self {
        Self { believed: Reading::now(), doubted_since: None }
    }

    /// Since the Unix epoch.
    pub fn now(&mut self) -> Duration {
        self.judge(Reading::now())
    }

    fn judge(&mut self, reading: Reading) -> Duration {
        if !self.believed.agrees_with(reading) {
            let expected = self.believed.unix_at(reading.uptime);
            let since = self.doubted_since.filter(|since| since.agrees_with(reading)).unwrap_or_else(|| {
                tracing::error!(
                    "this machine's clock has leapt by {} s. If it is wrong, put it right within an hour. \
                     It will be believed then, or after a restart",
                    reading.unix.abs_diff(expected).as_secs()
                );
                reading
            });
            self.doubted_since = Some(since);
            if reading.uptime < since.uptime + BELIEVED_AFTER {
                return expected.min(reading.unix);
            }
        }
        *self = Self { believed: reading, doubted_since: None };
        reading.unix
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Says what time a block has, given the machine's clock and its uptime.
    fn clock_that_started_at(unix: u64) -> impl FnMut(u64, u64) -> u64 {
        let reading =
            |unix, uptime| Reading { unix: Duration::from_secs(unix), uptime: Duration::from_secs(uptime) };
        let mut clock = Clock { believed: reading(unix, 0), doubted_since: None };
        move |unix, uptime| clock.judge(reading(unix, uptime)).as_secs()
    }

    #[test]
    fn a_leap_is_followed_only_once_it_has_lasted() {
        let mut at = clock_that_started_at(1_000);
        assert_eq!([at(1_011, 1), at(90_000, 2), at(1_013, 3)], [1_011, 1_012, 1_013]);
        assert_eq!([at(90_000, 10), at(93_599, 3_609), at(93_600, 3_610)], [1_020, 4_619, 93_600]);
    }

    #[test]
    fn a_clock_that_falls_back_and_is_put_right_is_followed_at_once() {
        let mut at = clock_that_started_at(90_000);
        assert_eq!([at(1_001, 1), at(90_002, 2)], [1_001, 90_002]);
    }

    #[test]
    fn a_second_leap_is_not_believed_because_the_first_has_lasted() {
        let mut at = clock_that_started_at(1_000);
        assert_eq!([at(1_100, 0), at(90_000, 3_600), at(4_701, 3_601)], [1_000, 4_600, 4_601]);
    }
}
