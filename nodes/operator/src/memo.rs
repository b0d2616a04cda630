//! Remembers for a while what was worked out for one key node, since the others are about to ask the same.

use std::{
    collections::HashMap,
    hash::Hash,
    io,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

pub struct Memo<K, V> {
    /// The store can change, as when it adopts other bytes, and the memo is not told.
    lifetime: Duration,
    max_weight: usize,
    weigh: fn(&V) -> usize,
    kept: Mutex<Kept<K, V>>,
}

/// All of it is dropped at once, when it is old or full.
struct Kept<K, V> {
    values: HashMap<K, V>,
    weight: usize,
    since: Instant,
}

impl<K, V> Kept<K, V> {
    fn new(since: Instant) -> Self {
        Self { values: HashMap::new(), weight: 0, since }
    }
}

impl<K: Hash + Eq, V: Clone> Memo<K, V> {
    pub fn new(lifetime: Duration, max_weight: usize, weigh: fn(&V) -> usize) -> Self {
        Self { lifetime, max_weight, weigh, kept: Mutex::new(Kept::new(Instant::now())) }
    }

    /// `None` is not remembered: what is missing now may be there in a moment.
    pub fn get(
        &self,
        key: K,
        now: Instant,
        make: impl FnOnce() -> io::Result<Option<V>>,
    ) -> io::Result<Option<V>> {
        let kept = self.kept.lock();
        if now < kept.since + self.lifetime
            && let Some(value) = kept.values.get(&key)
        {
            return Ok(Some(value.clone()));
        }
        drop(kept);
        let Some(value) = make()? else { return Ok(None) };
        let (weight, mut kept) = ((self.weigh)(&value), self.kept.lock());
        if now >= kept.since + self.lifetime || kept.weight + weight > self.max_weight {
            *kept = Kept::new(now);
        }
        kept.weight += weight;
        kept.values.insert(key, value.clone());
        Ok(Some(value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFETIME: Duration = Duration::from_secs(4);

    #[test]
    fn a_value_is_made_again_only_if_it_was_missing_or_the_memo_is_old_or_full() {
        let (memo, now) = (Memo::new(LIFETIME, 10, |&value: &usize| value), Instant::now());
        let get = |key, now, made| memo.get(key, now, || Ok(made)).unwrap();
        assert_eq!(
            [get('a', now, None), get('a', now, Some(1)), get('a', now, Some(2))],
            [None, Some(1), Some(1)]
        );
        let later = now + LIFETIME;
        assert_eq!([get('a', later, Some(3)), get('a', later, Some(4))], [Some(3); 2]);
        get('b', later, Some(8));
        assert_eq!(get('a', later, Some(2)), Some(2));
    }
}
