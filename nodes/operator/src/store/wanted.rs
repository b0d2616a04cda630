//! The values that someone waits for, and that only the bucket has. [A task](crate::recall) brings them back.

use std::{
    collections::{HashSet, VecDeque},
    num::NonZeroUsize,
};

use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::Notify;
use veilpay_protocol::Handle;

use super::Record;

/// About 30 MB.
const RECALLED_VALUES: NonZeroUsize = NonZeroUsize::new(1 << 16).unwrap();

/// Each has a line of its own, so that no reader stands in the way of a salary.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Operand,
    Vote,
}

#[derive(Default)]
pub struct Wanted {
    line: Mutex<(VecDeque<Handle>, HashSet<Handle>)>,
    has_grown: Notify,
}

impl Wanted {
    pub fn push(&self, handle: Handle) {
        let (line, listed) = &mut *self.line.lock();
        if listed.insert(handle) {
            line.push_back(handle);
            self.has_grown.notify_one();
        }
    }

    /// Waits for the next, and takes up to so many. Each is listed until it is [released](Self::release).
    pub async fn take(&self, most: usize) -> Vec<Handle> {
        loop {
            {
                let (line, _) = &mut *self.line.lock();
                if !line.is_empty() {
                    let taken = line.drain(..most.min(line.len())).collect();
                    self.has_grown.notify_one();
                    return taken;
                }
            }
            self.has_grown.notified().await;
        }
    }

    /// Call it before those who wait are told, so that one who comes too late for that has it sought anew.
    pub fn release(&self, handle: Handle) {
        self.line.lock().1.remove(&handle);
    }

    /// Drops those in the line that fail the test, once it is longer than `bound`.
    pub fn shorten(&self, bound: usize, is_wanted: impl Fn(Handle) -> bool) {
        let (line, listed) = &mut *self.line.lock();
        if line.len() > bound {
            line.retain(|&handle| is_wanted(handle) || !listed.remove(&handle));
        }
    }
}

/// The operands that came back last. Those that a peer gave are in no file.
pub struct Recalled(Mutex<LruCache<Handle, Record>>);

impl Default for Recalled {
    fn default() -> Self {
        let mut values = LruCache::unbounded();
        values.resize(RECALLED_VALUES);
        Self(values.into())
    }
}

impl Recalled {
    pub fn get(&self, handle: Handle) -> Option<Record> {
        self.0.lock().get(&handle).cloned()
    }

    pub fn put(&self, record: &Record) {
        // Its bytes may be a slice of a whole chunk, or of a whole reply.
        let own = Record { ciphertext: record.ciphertext.to_vec().into(), ..*record };
        self.0.lock().put(record.handle, own);
    }
}
