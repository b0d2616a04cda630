//! Checks the index a range of keys at a time, so that a start need not wait for all of it.
//!
//! No row is believed unchecked. A read first has its range checked, unless that has been done, which takes some
//! hundredths of a second. The other ranges are checked in the background.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::StoreError;

/// A range is cut into parts of this size once it has twice as many.
pub const RANGE_ROWS: u64 = 16_384;

/// By the first key of each range. A range ends where the next begins.
pub type Ranges = BTreeMap<Vec<u8>, Digest>;
/// Reads the rows from one key up to another, or to the end.
pub type Scan = Arc<dyn Fn(&[u8], Option<&[u8]>) -> Result<Digest, StoreError> + Send + Sync>;

/// Of a set of rows, in any order.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub sum: u64,
    pub rows: u64,
}

impl Digest {
    pub fn of_all(ranges: &Ranges) -> Self {
        ranges.values().fold(Self::default(), Self::and)
    }

    pub fn and(self, other: &Self) -> Self {
        Self { sum: self.sum.wrapping_add(other.sum), rows: self.rows.wrapping_add(other.rows) }
    }

    pub fn put(&mut self, key: &[u8], old: Option<&[u8]>, new: &[u8]) {
        let hash = |value| xxh3_64_with_seed(value, xxh3_64(key));
        self.sum = self.sum.wrapping_sub(old.map_or(0, hash)).wrapping_add(hash(new));
        self.rows += u64::from(old.is_none());
    }
}

struct Range {
    first_key: Vec<u8>,
    expected: Digest,
    /// Until the range is checked. It reads the index as that was opened, and keeps those rows from being compacted.
    scan: Mutex<Option<Scan>>,
}

/// The default is for an index that needs no check.
#[derive(Default)]
pub struct Checker {
    ranges: Vec<Range>,
    unchecked: AtomicUsize,
    /// A file that has the next start rebuild the index.
    marker: PathBuf,
    pub found_damage: CancellationToken,
}

impl Checker {
    pub fn new(ranges: &Ranges, scan: Scan, marker: PathBuf) -> Self {
        let range = |(key, digest): (&Vec<u8>, &Digest)| Range {
            first_key: key.clone(),
            expected: *digest,
            scan: Mutex::new(Some(scan.clone())),
        };
        Self {
            unchecked: ranges.len().into(),
            ranges: ranges.iter().map(range).collect(),
            marker,
            ..Self::default()
        }
    }

    pub fn unchecked(&self) -> usize {
        self.unchecked.load(Ordering::Acquire)
    }

    pub fn check_range_of(&self, key: &[u8]) -> Result<(), StoreError> {
        if self.unchecked() == 0 {
            return Ok(());
        }
        self.check(self.ranges.partition_point(|range| *range.first_key <= *key) - 1)
    }

    /// Checks each `step`th range from the `first` on.
    pub fn check_every(&self, first: usize, step: usize, stop: &CancellationToken) -> Result<(), StoreError> {
        let check = |at| if stop.is_cancelled() { Err(StoreError::Stopped) } else { self.check(at) };
        (first..self.ranges.len()).step_by(step).try_for_each(check)
    }

    fn check(&self, at: usize) -> Result<(), StoreError> {
        let (range, end) = (&self.ranges[at], self.ranges.get(at + 1).map(|next| &*next.first_key));
        let mut pending = range.scan.lock();
        let Some(scan) = &*pending else { return Ok(()) };
        // On a thread of its own, since a transaction is charged for the time of the thread that runs it.
        let found = thread::scope(|scope| {
            let scanner = thread::Builder::new().spawn_scoped(scope, || scan(&range.first_key, end))?;
            scanner.join().unwrap_or(Err(StoreError::IndexDamaged))
        });
        match found {
            Ok(found) if found == range.expected => {
                *pending = None;
                self.unchecked.fetch_sub(1, Ordering::Release);
                Ok(())
            }
            Err(error) if !error.is_damage() => Err(error),
            _ => {
                File::create(&self.marker)?;
                self.found_damage.cancel();
                Err(StoreError::IndexDamaged)
            }
        }
    }
}
