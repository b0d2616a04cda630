use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hash::Hash;

/// Weighted fair queuing: a queue for each key, served so that all keys get the same cost through. A long queue,
/// or one of costly items, delays only itself.
#[derive(Debug)]
pub struct FairQueue<K, T> {
    /// Items with their costs. None is empty.
    queues: HashMap<K, VecDeque<(T, u64)>>,
    /// Each key, by the virtual time at which its first item is due, and then by when it got that turn.
    turns: BTreeMap<(u64, u64), K>,
    virtual_time: u64,
    turns_given: u64,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        Self { queues: HashMap::new(), turns: BTreeMap::new(), virtual_time: 0, turns_given: 0 }
    }
}

impl<K: Hash + Eq + Copy, T> FairQueue<K, T> {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn len_of(&self, key: K) -> usize {
        self.queues.get(&key).map_or(0, VecDeque::len)
    }

    pub fn push(&mut self, key: K, item: T, cost: u64) {
        let queue = self.queues.entry(key).or_default();
        queue.push_back((item, cost));
        if queue.len() == 1 {
            self.give_turn(key, cost);
        }
    }

    pub fn peek(&self) -> Option<&(T, u64)> {
        self.queues[self.turns.first_key_value()?.1].front()
    }

    pub fn pop(&mut self) -> Option<(T, u64)> {
        let ((due, _), key) = self.turns.pop_first()?;
        let Entry::Occupied(mut queue) = self.queues.entry(key) else {
            unreachable!("a key has a turn only while it has a queue");
        };
        let item = queue.get_mut().pop_front();
        self.virtual_time = due;
        match queue.get().front() {
            Some(&(_, cost)) => self.give_turn(key, cost),
            None => drop(queue.remove()),
        }
        item
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&T) -> bool) {
        self.queues.retain(|_, queue| {
            queue.retain(|(item, _)| keep(item));
            !queue.is_empty()
        });
        self.turns.retain(|_, key| self.queues.contains_key(key));
    }

    fn give_turn(&mut self, key: K, cost: u64) {
        self.turns_given += 1;
        self.turns.insert((self.virtual_time + cost, self.turns_given), key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_get_the_same_cost_through_whenever_they_came_and_however_they_cut_it() {
        let mut queue = FairQueue::default();
        (0..100).for_each(|_| queue.push("wide", "wide", 256));
        (0..10).for_each(|_| _ = queue.pop());
        (0..1000).for_each(|_| queue.push("narrow", "narrow", 4));
        let served: Vec<_> = (0..130).filter_map(|_| queue.pop()).collect();
        let cost_of = |key| served.iter().filter(|(item, _)| *item == key).map(|(_, cost)| cost).sum::<u64>();
        assert_eq!((cost_of("wide"), cost_of("narrow")), (512, 512));
    }
}
