//! The time for new blocks. A timestamp can never be taken back, so where clocks differ, the earlier one wins.

use std::time::{Duration, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// A step of up to this much is followed at once. Requests are valid for far longer.
pub const SMALL_STEP: Duration = Duration::from_secs(60);
const BELIEVED_AFTER: Duration = Duration::from_secs(3_600);

/// It cannot be set, and it counts the time for which the machine sleeps.
#[cfg(target_os = "linux")]
const UPTIME: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const UPTIME: ClockId = ClockId::Monotonic;

/// A Unix time, and this machine's uptime at that moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub unix: Duration,
    pub uptime: Duration,
}

impl Reading {
    pub fn now() -> Self {
        let uptime = clock_gettime(UPTIME).try_into().unwrap_or_default();
        Self { unix: UNIX_EPOCH.elapsed().unwrap_or_default(), uptime }
    }

    fn unix_at(self, uptime: Duration) -> Duration {
        self.unix.saturating_add(uptime.saturating_sub(self.uptime))
    }

    fn agrees_with(self, later: Self) -> bool {
        self.unix_at(later.uptime).abs_diff(later.unix) <= SMALL_STEP
    }
}

/// The ledger's time, from what each witness last said. `None` until most have.
pub fn median(said: &[Option<Reading>], uptime: Duration) -> Option<Duration> {
    let mut times = Vec::from_iter(said.iter().flatten().map(|reading| reading.unix_at(uptime)));
    times.sort_unstable();
    (2 * times.len() > said.len()).then(|| times[(times.len() - 1) / 2])
}

/// A witness's own clock. Witnesses may share a machine or a time server, and then leap together. So each keeps to
/// its uptime until a leap has lasted long enough to be a correction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clock {
    believed: Reading,
    /// The first reading after the last leap.
    doubted: Option<Reading>,
}

impl Clock {
    pub fn believing(believed: Reading) -> Self {
        Self { believed, doubted: None }
    }

    /// Changes only at a leap or a step, since it is kept on disk.
    pub fn tell(&mut self, now: Reading) -> Duration {
        let expected = self.believed.unix_at(now.uptime);
        if !self.believed.agrees_with(now) {
            let since = self.doubted.filter(|since| since.agrees_with(now)).unwrap_or(now);
            self.doubted = Some(since);
            if now.uptime < since.uptime + BELIEVED_AFTER {
                return expected.min(now.unix);
            }
        }
        if self.doubted.is_some() || expected.abs_diff(now.unix) > Duration::from_secs(1) {
            *self = Self::believing(now);
        }
        now.unix
    }

    pub fn is_in_doubt(&self) -> bool {
        self.doubted.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reading(unix: u64, uptime: u64) -> Reading {
        Reading { unix: Duration::from_secs(unix), uptime: Duration::from_secs(uptime) }
    }

    /// Says what time a witness tells, given its machine's clock and uptime. It restarts before each.
    fn clock_that_started_at(unix: u64) -> impl FnMut(u64, u64) -> u64 {
        let mut clock = Clock::believing(reading(unix, 0));
        move |unix, uptime| {
            clock = postcard::from_bytes(&postcard::to_stdvec(&clock).unwrap()).unwrap();
            clock.tell(reading(unix, uptime)).as_secs()
        }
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

    #[test]
    fn one_wrong_clock_of_three_is_outvoted_whichever_it_is() {
        let later = |said: [Option<u64>; 3]| {
            median(&said.map(|it| it.map(|unix| reading(unix, 0))), Duration::from_secs(7))
                .map(|it| it.as_secs())
        };
        for wrong in [0, 900_000] {
            for said in [[wrong, 9_000, 9_000], [9_000, wrong, 9_000], [9_000, 9_000, wrong]] {
                assert_eq!(later(said.map(Some)), Some(9_007));
            }
        }
        assert_eq!(later([Some(900_000), None, Some(9_000)]), Some(9_007));
        assert_eq!(later([Some(900_000), None, None]), None);
    }
}
