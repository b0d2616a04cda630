//! Drops repeats: thirteen key nodes are pushed each vote, and three gateways may ask for each share.

use std::hash::{BuildHasher, Hash, RandomState};
use std::marker::PhantomData;

use alloy_primitives::map::HashSet;

const GENERATION: usize = 1 << 14;

/// Remembers the last one or two generations. What it forgets is only recorded twice.
///
/// It keeps 64-bit hashes under a random key, which fit in a core's cache. One item in 10^14 is taken for another.
pub struct Seen<T> {
    young: HashSet<u64>,
    old: HashSet<u64>,
    key: RandomState,
    item: PhantomData<T>,
}

impl<T> Default for Seen<T> {
    fn default() -> Self {
        Self {
            young: HashSet::default(),
            old: HashSet::default(),
            key: RandomState::new(),
            item: PhantomData,
        }
    }
}

impl<T: Hash> Seen<T> {
    pub fn is_new(&mut self, item: T) -> bool {
        if self.young.len() >= GENERATION {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        let hash = self.key.hash_one(item);
        !self.old.contains(&hash) && self.young.insert(hash)
    }
}
