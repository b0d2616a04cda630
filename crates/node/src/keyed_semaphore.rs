//! The one way in which network addresses, or any other keys, take turns at something that they share.

use std::{
    collections::HashMap,
    hash::Hash,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// So many permits for each key. Put before a shared queue, it bounds how many of one key's calls stand ahead of
/// another key's. Keys never wait for each other here, and only those in use take memory.
pub struct KeyedSemaphore<K> {
    permits: usize,
    semaphores: Mutex<HashMap<K, Weak<Semaphore>>>,
}

impl<K: Eq + Hash> KeyedSemaphore<K> {
    /// Each key has this many permits.
    pub fn new(permits: usize) -> Self {
        Self { permits, semaphores: Mutex::default() }
    }

    /// Waits behind the key's earlier callers.
    pub async fn acquire(&self, key: K) -> OwnedSemaphorePermit {
        self.of(key).acquire_owned().await.expect("it is never closed")
    }

    /// The key's own semaphore, for a caller that takes many turns.
    pub fn of(&self, key: K) -> Arc<Semaphore> {
        let mut semaphores = self.semaphores.lock();
        if semaphores.len() == semaphores.capacity() {
            semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
            let in_use = semaphores.len();
            semaphores.reserve(in_use);
        }
        let known = semaphores.entry(key).or_default();
        let semaphore = known.upgrade().unwrap_or_else(|| Arc::new(Semaphore::new(self.permits)));
        *known = Arc::downgrade(&semaphore);
        semaphore
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_stranger_who_holds_the_turns_of_many_flows_holds_none_of_another_address() {
        let turns = KeyedSemaphore::new(8);
        let take = |address: u8, flow: usize| turns.acquire((address, flow)).now_or_never();
        let held: Vec<_> = (0..300 * 8).map(|at| take(0, at % 300)).collect();
        let waiting = (1..=100).filter(|&address| take(address, 0).is_none()).count();
        assert_eq!(waiting, 0, "so many of 100 other addresses wait");

        (300..100_000).for_each(|flow| drop(take(0, flow)));
        assert!(turns.semaphores.lock().len() < 2_000, "queues that nobody uses are kept");
        assert!(take(0, 0).is_none());
        drop(held);
        assert!(take(0, 0).is_some());
    }
}
