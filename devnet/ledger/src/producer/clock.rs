//! The time for new blocks.
//!
//! A timestamp can never be taken back, and requests expire by it. So when the machine's clock leaps forward, blocks
//! keep to the time that has really passed, until the leap has lasted long enough to be a correction. A leap back
//! only holds timestamps still, so it is followed at once. But it is doubted too, or its correction would be a leap.
//!
//! A node notes what it believes, so that it also sees a leap across a restart. But uptime begins again when the
//! machine does. Only other clocks can show that one is wrong from then on, or for good: the other replicas', or for a
//! lone node the key nodes'. Those may share its machine and its leaps, so they only ever hold the time back.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// In the data folder.
pub const CLOCK_FILE: &str = "clock";
/// A step of up to this much is followed at once. Requests are valid for far longer.
const SMALL_STEP: Duration = Duration::from_secs(60);
const BELIEVED_AFTER: Duration = Duration::from_secs(3_600);

/// It cannot be set, and it counts the time for which the machine sleeps.
#[cfg(target_os = "linux")]
const UPTIME: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const UPTIME: ClockId = ClockId::Monotonic;

/// What the machine's two clocks say at one moment.
#[derive(Clone, Copy, Serialize, Deserialize)]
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
        self.unix.saturating_add(uptime.saturating_sub(self.uptime))
    }

    /// It differs for each start of each machine, since uptimes can be compared only within one.
    fn checksum(self) -> Option<u64> {
        let boot = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
        Some(xxh3_64(&postcard::to_stdvec(&(self, boot)).ok()?))
    }

    fn agrees_with(self, later: Self) -> bool {
        self.unix_at(later.uptime).abs_diff(later.unix) <= SMALL_STEP
    }
}

pub struct Clock {
    believed: Reading,
    /// The first reading after the last leap.
    doubted_since: Option<Reading>,
    /// What each other replica last said that the time was, by its seat.
    others: BTreeMap<u64, Reading>,
    is_outvoted: bool,
    /// The latest that it can be, by the key nodes.
    limit: Option<Reading>,
    is_over_the_limit: bool,
}

impl Clock {
    /// The first reading is believed, since a wrong one looks like a long outage.
    pub fn start() -> Self {
        Self::believing(Reading::now())
    }

    fn believing(believed: Reading) -> Self {
        Self {
            believed,
            doubted_since: None,
            others: BTreeMap::new(),
            is_outvoted: false,
            limit: None,
            is_over_the_limit: false,
        }
    }

    /// Since the Unix epoch.
    pub fn now(&mut self) -> Duration {
        let reading = Reading::now();
        let unix = self.judge(reading);
        let unix = self.put_to_the_vote(Reading { unix, ..reading });
        self.keep_to_the_limit(Reading { unix, ..reading })
    }

    pub fn limit(&mut self, unix: Duration) {
        self.limit = Some(Reading { unix, ..Reading::now() });
    }

    pub fn is_unchecked_since(&mut self, unix: Duration) -> bool {
        self.limit.is_none() && self.own_time() > unix + SMALL_STEP
    }

    /// For [`Self::recall`] in the next process.
    pub fn note(&mut self) -> Option<Vec<u8>> {
        self.own_time();
        postcard::to_stdvec(&(self.believed, self.believed.checksum()?, self.doubted_since)).ok()
    }

    pub fn recall(&mut self, note: &[u8]) {
        if let Ok(((noted, checksum), doubt)) = postcard::take_from_bytes::<(Reading, u64)>(note)
            && noted.checksum() == Some(checksum)
            && noted.uptime <= self.believed.uptime
        {
            self.believed = noted;
            // It counts only if it agrees with the clock, so it needs no checksum.
            self.doubted_since = postcard::from_bytes(doubt).unwrap_or(None);
        }
    }

    /// By this machine alone, which is what the others are told.
    pub fn own_time(&mut self) -> Duration {
        self.judge(Reading::now())
    }

    pub fn hear(&mut self, seat: u64, unix: Duration) {
        self.others.insert(seat, Reading { unix, ..Reading::now() });
    }

    fn put_to_the_vote(&mut self, own: Reading) -> Duration {
        let mut times: Vec<_> = self.others.values().chain([&own]).map(|it| it.unix_at(own.uptime)).collect();
        times.sort_unstable();
        let median = times[(times.len() - 1) / 2];
        let off_by = median.abs_diff(own.unix);
        let was_outvoted = std::mem::replace(&mut self.is_outvoted, off_by > SMALL_STEP);
        if self.is_outvoted && !was_outvoted {
            tracing::error!(
                "this machine's clock is {} s from the other replicas', so blocks follow theirs. Put it right",
                off_by.as_secs()
            );
        }
        if self.is_outvoted { median } else { own.unix }
    }

    fn keep_to_the_limit(&mut self, own: Reading) -> Duration {
        let limit = self.limit.map_or(own.unix, |limit| limit.unix_at(own.uptime));
        let ahead_by = own.unix.saturating_sub(limit);
        let was_over = std::mem::replace(&mut self.is_over_the_limit, ahead_by > SMALL_STEP);
        if self.is_over_the_limit && !was_over {
            tracing::error!(
                "this machine's clock is {} s ahead of the key nodes', so blocks follow theirs. Put it right",
                ahead_by.as_secs()
            );
        }
        if self.is_over_the_limit { limit } else { own.unix }
    }

    fn judge(&mut self, reading: Reading) -> Duration {
        if !self.believed.agrees_with(reading) {
            let expected = self.believed.unix_at(reading.uptime);
            let since = self.doubted_since.filter(|since| since.agrees_with(reading)).unwrap_or_else(|| {
                tracing::error!(
                    "this machine's clock has leapt by {} s. If it is wrong, put it right within an hour. \
                     It will be believed then. If it is right, delete the file `{CLOCK_FILE}` while the node is stopped",
                    reading.unix.abs_diff(expected).as_secs()
                );
                reading
            });
            self.doubted_since = Some(since);
            if reading.uptime < since.uptime + BELIEVED_AFTER {
                return expected.min(reading.unix);
            }
        }
        (self.believed, self.doubted_since) = (reading, None);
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
        let mut clock = Clock::believing(reading(unix, 0));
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
    fn one_wrong_clock_of_three_is_outvoted_whichever_it_is() {
        let at =
            |unix, uptime| Reading { unix: Duration::from_secs(unix), uptime: Duration::from_secs(uptime) };
        for wrong in [0, 900_000] {
            for [own, one, other] in [[wrong, 9_000, 9_000], [9_000, wrong, 9_000], [9_000, 9_000, wrong]] {
                let mut clock = Clock::believing(at(own, 0));
                clock.others = [(1, at(one, 0)), (2, at(other, 0))].into();
                assert_eq!(clock.put_to_the_vote(at(own + 7_200, 7_200)).as_secs(), 16_200);
            }
        }
    }

    #[test]
    fn a_note_that_is_damaged_or_from_another_boot_is_not_believed() {
        let wrong = Reading { unix: Duration::ZERO, uptime: Duration::ZERO };
        let mut clock = Clock::start();
        clock.recall(&postcard::to_stdvec(&(wrong, clock.believed.checksum().unwrap_or(0))).unwrap());
        assert!(clock.believed.agrees_with(Reading::now()));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_restart_does_not_begin_the_hour_of_doubt_anew() {
        let mut before = Clock::believing(Reading { unix: Duration::ZERO, uptime: Duration::ZERO });
        let (note, mut after) = (before.note().unwrap(), Clock::start());
        after.recall(&note);
        after.own_time();
        assert_eq!(after.doubted_since.unwrap().uptime, before.doubted_since.unwrap().uptime);
    }

    #[test]
    fn a_second_leap_is_not_believed_because_the_first_has_lasted() {
        let mut at = clock_that_started_at(1_000);
        assert_eq!([at(1_100, 0), at(90_000, 3_600), at(4_701, 3_601)], [1_000, 4_600, 4_601]);
    }
}
