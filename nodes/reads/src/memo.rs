//! Remembers what is slow to work out, and cheaper for several keys at once.

use std::hash::Hash;

use foldhash::HashMap;
use parking_lot::Mutex;

use crate::Generations;

/// A cache, which any number of threads may share.
#[derive(Debug)]
pub struct Memo<K, V>(Mutex<Generations<K, V>>);

impl<K: Hash + Eq + Copy, V: Clone> Memo<K, V> {
    pub fn new(capacity: usize) -> Self {
        Self(Mutex::new(Generations::new(capacity)))
    }

    /// Each key's value. `work_out` is given each unknown key once, outside the lock. Only what it finds is kept.
    pub fn get_all(&self, keys: &[K], work_out: impl FnOnce(&[K]) -> Vec<Option<V>>) -> Vec<Option<V>> {
        let mut values: Vec<_> = {
            let known = self.0.lock();
            keys.iter().map(|key| known.get(key).cloned()).collect()
        };
        let (mut unknown, mut places) = (Vec::new(), HashMap::default());
        for (key, _) in keys.iter().zip(&values).filter(|(_, value)| value.is_none()) {
            places.entry(key).or_insert_with(|| {
                unknown.push(*key);
                unknown.len() - 1
            });
        }
        if unknown.is_empty() {
            return values;
        }
        let found = work_out(&unknown);
        for (key, value) in keys.iter().zip(&mut values).filter(|(_, value)| value.is_none()) {
            value.clone_from(&found[places[key]]);
        }
        let mut known = self.0.lock();
        for (key, value) in unknown.into_iter().zip(found) {
            value.into_iter().for_each(|value| _ = known.insert(key, value));
        }
        values
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_key_is_worked_out_once_unless_nothing_was_found() {
        let memo = Memo::new(100);
        let get = |keys: &[u8], unknown: &[u8]| {
            memo.get_all(keys, |asked| {
                assert_eq!(asked, unknown);
                asked.iter().map(|key| key.checked_sub(1)).collect()
            })
        };
        assert_eq!(get(&[3, 0, 3, 5], &[3, 0, 5]), [Some(2), None, Some(2), Some(4)]);
        assert_eq!(get(&[5, 7, 0, 3], &[7, 0]), [Some(4), Some(6), None, Some(2)]);
    }
}
