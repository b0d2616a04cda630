//! A Bloom filter of every storage slot in the index.
//!
//! Most reads are of slots that were never written. The tree can say so only after searching its memtable
//! and a filter in each level, which takes longer as it grows. This takes one word of memory to say it.

use std::hash::BuildHasher;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use alloy_primitives::map::DefaultHashBuilder;

/// 128 MiB in all, or 21 bits for each of 50 million slots. Beyond that it slowly helps less.
const PAGES: usize = 1 << 12;
const WORDS_PER_PAGE: usize = 1 << 12;
const BITS_PER_KEY: u32 = 4;

pub struct KnownSlots {
    /// Allocated on first use, so that a small chain starts at once and stays small.
    pages: Vec<OnceLock<Box<[AtomicU64]>>>,
    hasher: DefaultHashBuilder,
}

impl KnownSlots {
    pub fn new() -> Self {
        let pages = (0..PAGES).map(|_| OnceLock::new()).collect();
        Self { pages, hasher: DefaultHashBuilder::default() }
    }

    pub fn insert(&self, key: &[u8]) {
        let (word, bits) = self.place(key);
        word.fetch_or(bits, Ordering::Release);
    }

    pub fn may_contain(&self, key: &[u8]) -> bool {
        let (word, bits) = self.place(key);
        word.load(Ordering::Acquire) & bits == bits
    }

    fn place(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let hash = self.hasher.hash_one(key);
        let bits = (0..BITS_PER_KEY).fold(0, |bits, i| bits | 1 << (hash >> (32 + 6 * i) & 63));
        let blank = || (0..WORDS_PER_PAGE).map(|_| AtomicU64::new(0)).collect();
        let page = self.pages[hash as usize % PAGES].get_or_init(blank);
        (&page[hash as usize / PAGES % WORDS_PER_PAGE], bits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_rules_out_only_absent_keys() {
        let known = KnownSlots::new();
        let passing =
            |keys: std::ops::Range<u32>| keys.filter(|key| known.may_contain(&key.to_be_bytes())).count();
        (0..10_000u32).for_each(|key| known.insert(&key.to_be_bytes()));
        assert_eq!(passing(0..10_000), 10_000);
        assert!(passing(10_000..20_000) < 100);
    }
}
