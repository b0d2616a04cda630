//! Slots whose pad only waits. Each stands for a core elsewhere, which takes its next job as soon as it is free.
//!
//! So a job's time in a slot is fixed when the job comes, and one thread ends all pads. If that thread wakes late, it
//! delays their results, but no slot stands idle for it. No two jobs share a moment of one slot, no job begins before it
//! has come, and none ends before its time.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Pads that end closer together than this are ended together, which saves waking every thread that their results pass.
const LEAST_SLEEP: Duration = Duration::from_millis(4);

/// The thread ends once this is dropped and all its pads have ended.
pub struct Timetable<Job>(Arc<(Mutex<Bookings<Job>>, Condvar)>);

/// There is no clock here.
struct Bookings<Job> {
    /// When each slot is free.
    free_at: BinaryHeap<Reverse<Instant>>,
    /// By their ends and serial numbers, each with the start of its pad.
    jobs: BTreeMap<(Instant, u64), (Instant, Job)>,
    serial: u64,
    is_closed: bool,
}

impl<Job> Bookings<Job> {
    fn new(slots: usize, now: Instant) -> Self {
        Self { free_at: vec![Reverse(now); slots].into(), jobs: BTreeMap::new(), serial: 0, is_closed: false }
    }

    /// Returns whether no other job ends sooner.
    fn book(&mut self, now: Instant, before_pad: Duration, pad: Duration, job: Job) -> bool {
        let mut slot = self.free_at.peek_mut().expect("there is a slot");
        let start = slot.0.max(now) + before_pad;
        (slot.0, self.serial) = (start + pad, self.serial + 1);
        self.jobs.insert((start + pad, self.serial), (start, job));
        self.jobs.first_key_value().is_some_and(|(&(_, serial), _)| serial == self.serial)
    }

    /// Each with how long it had its slot, and until when.
    fn take_ended(&mut self, now: Instant) -> Vec<(Job, Duration, Instant)> {
        let ended = self.jobs.extract_if(..=(now, u64::MAX), |_, _| true);
        ended.map(|((end, _), (start, job))| (job, end.min(now) - start, end)).collect()
    }
}

impl<Job: Send + 'static> Timetable<Job> {
    /// `on_end` is told how long each pad took, and when it ended.
    pub fn start(slots: usize, on_end: impl Fn(Job, Duration, Instant) + Send + 'static) -> io::Result<Self> {
        let shared = Arc::new((Mutex::new(Bookings::new(slots, Instant::now())), Condvar::new()));
        let timetable = Self(shared.clone());
        std::thread::Builder::new().name("timetable".into()).spawn(move || {
            let (mut bookings, changed) = (shared.0.lock(), &shared.1);
            loop {
                let ended = bookings.take_ended(Instant::now());
                match bookings.jobs.keys().next() {
                    _ if !ended.is_empty() => MutexGuard::unlocked(&mut bookings, || {
                        ended.into_iter().for_each(|(job, pad, at)| on_end(job, pad, at));
                        std::thread::sleep(LEAST_SLEEP);
                    }),
                    Some(&(end, _)) => _ = changed.wait_until(&mut bookings, end),
                    None if bookings.is_closed => return,
                    None => changed.wait(&mut bookings),
                }
            }
        })?;
        Ok(timetable)
    }

    /// The job gets the slot that is free first. It holds that for `before_pad`, and then for its pad.
    pub fn book(&self, before_pad: Duration, pad: Duration, job: Job) {
        if self.0.0.lock().book(Instant::now(), before_pad, pad, job) {
            self.0.1.notify_one();
        }
    }
}

impl<Job> Drop for Timetable<Job> {
    fn drop(&mut self) {
        self.0.0.lock().is_closed = true;
        self.0.1.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_share_no_slot_and_idle_time_is_not_saved_up() {
        let (zero, ms) = (Instant::now(), Duration::from_millis);
        let mut bookings = Bookings::new(2, zero);
        // When each comes, what it holds its slot for before its pad, and its pad.
        let jobs = [(0, 0, 30), (0, 0, 10), (0, 0, 10), (5, 3, 10), (100, 0, 10)];
        for (job, (came, before, pad)) in jobs.into_iter().enumerate() {
            bookings.book(zero + ms(came), ms(before), ms(pad), job);
        }
        let mut ended = |now| bookings.take_ended(zero + ms(now));
        let at = |job, pad, end| (job, ms(pad), zero + ms(end));
        assert_eq!(ended(9), []);
        assert_eq!(ended(32), [at(1, 10, 10), at(2, 10, 20), at(0, 30, 30)]);
        assert_eq!(ended(109), [at(3, 10, 33)]);
        assert_eq!(ended(110), [at(4, 10, 110)]);
    }
}
