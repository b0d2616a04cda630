use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::hash::Hash;

/// A queue for each key, served in turn, so that a long one delays only itself.
#[derive(Debug)]
pub struct FairQueue<K, T> {
    /// None is empty.
    lanes: HashMap<K, VecDeque<T>>,
    turns: VecDeque<K>,
    len: usize,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        Self { lanes: HashMap::new(), turns: VecDeque::new(), len: 0 }
    }
}

impl<K: Hash + Eq + Copy, T> FairQueue<K, T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn len_of(&self, key: K) -> usize {
        self.lanes.get(&key).map_or(0, VecDeque::len)
    }

    pub fn push(&mut self, key: K, item: T) {
        let lane = self.lanes.entry(key).or_default();
        if lane.is_empty() {
            self.turns.push_back(key);
        }
        lane.push_back(item);
        self.len += 1;
    }

    pub fn peek(&self) -> Option<&T> {
        self.lanes.get(self.turns.front()?)?.front()
    }

    pub fn pop(&mut self) -> Option<T> {
        let Entry::Occupied(mut lane) = self.lanes.entry(self.turns.pop_front()?) else {
            unreachable!("a key has a turn only while it has a lane");
        };
        let item = lane.get_mut().pop_front();
        if lane.get().is_empty() {
            lane.remove();
        } else {
            self.turns.push_back(*lane.key());
        }
        self.len -= 1;
        item
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&T) -> bool) {
        self.lanes.retain(|_, lane| {
            lane.retain(&mut keep);
            !lane.is_empty()
        });
        self.turns.retain(|key| self.lanes.contains_key(key));
        self.len = self.lanes.values().map(VecDeque::len).sum();
    }
}
