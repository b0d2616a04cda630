//! Drops repeats: thirteen key nodes are pushed each vote, and three gateways may be pushed each share.

use std::hash::Hash;

use alloy_primitives::map::HashSet;

const GENERATION: usize = 1 << 14;

/// Remembers the last one or two generations. What it forgets is only recorded twice.
pub struct Seen<T> {
    young: HashSet<T>,
    old: HashSet<T>,
}

impl<T> Default for Seen<T> {
    fn default() -> Self {
        Self { young: HashSet::default(), old: HashSet::default() }
    }
}

impl<T: Hash + Eq> Seen<T> {
    pub fn is_new(&mut self, item: T) -> bool {
        if self.young.len() >= GENERATION {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        !self.old.contains(&item) && self.young.insert(item)
    }
}
