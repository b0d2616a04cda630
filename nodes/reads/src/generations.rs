//! A map that forgets its oldest entries, and takes no memory for their order.

use std::collections::VecDeque;
use std::hash::Hash;

use foldhash::HashMap;

const GENERATIONS: usize = 4;

/// New entries go into the newest of a few flat tables. When that is full, the oldest is dropped whole.
#[derive(Debug)]
pub struct Generations<K, V> {
    newest_first: VecDeque<HashMap<K, V>>,
    per_generation: usize,
}

impl<K: Hash + Eq, V> Generations<K, V> {
    /// It holds at most `capacity` entries, and always the newest three quarters of that.
    pub fn new(capacity: usize) -> Self {
        Self { newest_first: [HashMap::default()].into(), per_generation: (capacity / GENERATIONS).max(1) }
    }

    /// Looking an entry up does not make it newer.
    pub fn get(&self, key: &K) -> Option<&V> {
        self.newest_first.iter().find_map(|table| table.get(key))
    }

    /// Nor does changing it.
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.newest_first.iter_mut().find_map(|table| table.get_mut(key))
    }

    /// In no order.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.newest_first.iter_mut().flat_map(|table| table.values_mut())
    }

    /// Takes an entry out before its time.
    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.newest_first.iter_mut().find_map(|table| table.remove(key))
    }

    /// The entry replaces any with the same key, and is the newest.
    pub fn insert(&mut self, key: K, value: V) -> &mut V {
        self.remove(&key);
        if self.newest_first[0].len() >= self.per_generation {
            self.age();
        }
        self.newest_first[0].entry(key).or_insert(value)
    }

    /// Begins a new generation. An entry outlives three of these.
    pub fn age(&mut self) {
        self.newest_first.truncate(GENERATIONS - 1);
        self.newest_first.push_front(HashMap::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_the_newest_three_quarters_and_never_more_than_its_capacity() {
        let mut map = Generations::new(100);
        for newest in 0..1_000_usize {
            map.insert(newest, ());
            let held = |from| (from..=newest).filter(|key| map.get(key).is_some()).count();
            assert!(held(0) <= 100);
            assert_eq!(held(newest.saturating_sub(74)), 75.min(newest + 1));
        }
    }
}
