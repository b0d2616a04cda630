//! Shows that the store has stopped making progress. A disk that hangs gives no error, and holds only its caller.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// For a read or a write, with any repair that it waits for.
pub const FOR_ACCESS: Duration = Duration::from_secs(10);
/// A sync also waits for whatever else was written to that disk.
pub const FOR_SYNC: Duration = Duration::from_secs(30);

/// Holds a deadline for each thread that is using the disk.
#[derive(Default)]
pub struct Watchdog(Mutex<Vec<Instant>>);

impl Watchdog {
    pub fn during<T>(&self, patience: Duration, work: impl FnOnce() -> T) -> T {
        let deadline = Instant::now() + patience;
        self.0.lock().push(deadline);
        let outcome = work();
        let mut deadlines = self.0.lock();
        let own = deadlines.iter().position(|&it| it == deadline).expect("it was added above");
        deadlines.swap_remove(own);
        outcome
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        self.0.lock().iter().any(|&deadline| deadline < now)
    }
}
