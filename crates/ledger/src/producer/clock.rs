//! The time for new blocks.
//!
//! A timestamp can never be taken back, and requests expire by it. So when the machine's clock leaps forward, blocks
//! keep to the time that has really passed, until the leap has lasted long enough to be a correction.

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
}

pub struct Clock {
    believed: Reading,
    /// The uptime at which the leap was first seen.
    doubted_since: Option<Duration>,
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
        let expected = self.believed.unix + reading.uptime.saturating_sub(self.believed.uptime);
        let leap = reading.unix.saturating_sub(expected);
        if leap > SMALL_STEP {
            let since = *self.doubted_since.get_or_insert_with(|| {
                tracing::error!(
                    "this machine's clock has leapt {} s ahead. If it is wrong, put it right within an hour. \
                     Blocks will follow it then, or after a restart",
                    leap.as_secs()
                );
                reading.uptime
            });
            if reading.uptime < since + BELIEVED_AFTER {
                return expected;
            }
        }
        *self = Self { believed: reading, doubted_since: None };
        reading.unix
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leap_is_followed_only_once_it_has_lasted() {
        let reading =
            |unix, uptime| Reading { unix: Duration::from_secs(unix), uptime: Duration::from_secs(uptime) };
        let mut clock = Clock { believed: reading(1_000, 0), doubted_since: None };
        let mut at = |unix, uptime| clock.judge(reading(unix, uptime)).as_secs();
        assert_eq!([at(1_011, 1), at(90_000, 2), at(1_013, 3)], [1_011, 1_012, 1_013]);
        assert_eq!([at(90_000, 10), at(93_599, 3_609), at(93_600, 3_610)], [1_020, 4_619, 93_600]);
    }
}
