//! Rate limits.

use std::collections::HashMap;
use std::hash::Hash;

/// So much a second, with room to save up `burst_ms` worth.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    pub per_s: u64,
    pub burst_ms: u64,
}

/// A token bucket, kept as the time until which its rate is already spent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bucket {
    spent_until_ns: u64,
}

const NS_PER_MS: u64 = 1_000_000;

impl Bucket {
    /// Takes `amount` unless the burst is used up, and otherwise says in how many milliseconds to ask again.
    /// The last taker may overdraw, so that no amount is too large ever to pass.
    pub fn take(&mut self, rate: Rate, amount: u64, now_ms: u64) -> Result<(), u64> {
        let ahead_ms = (self.spent_until_ns / NS_PER_MS).saturating_sub(now_ms);
        if ahead_ms >= rate.burst_ms {
            return Err(ahead_ms - rate.burst_ms + 1);
        }
        let cost_ns = amount.saturating_mul(1000 * NS_PER_MS) / rate.per_s;
        self.spent_until_ns = self.spent_until_ns.max(now_ms * NS_PER_MS).saturating_add(cost_ns);
        Ok(())
    }
}

/// A bucket for each key. Full ones are forgotten, so there are only as many as there were recent takers.
#[derive(Debug)]
pub struct Buckets<K>(HashMap<K, Bucket>);

impl<K> Default for Buckets<K> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<K: Hash + Eq> Buckets<K> {
    pub fn take(&mut self, key: K, rate: Rate, amount: u64, now_ms: u64) -> Result<(), u64> {
        self.0.entry(key).or_default().take(rate, amount, now_ms)
    }

    pub fn forget_full(&mut self, now_ms: u64) {
        self.0.retain(|_, bucket| bucket.spent_until_ns > now_ms * NS_PER_MS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: Rate = Rate { per_s: 10, burst_ms: 2000 };

    #[test]
    fn a_bucket_gives_its_burst_and_then_its_rate() {
        let mut bucket = Bucket::default();
        let mut drain = |now_ms| (0..100).take_while(|_| bucket.take(RATE, 1, now_ms).is_ok()).count();
        assert_eq!([drain(5000), drain(5000), drain(6000), drain(60_000)], [20, 0, 10, 20]);
    }

    #[test]
    fn the_wait_that_a_refusal_names_is_just_long_enough() {
        let mut bucket = Bucket::default();
        bucket.take(RATE, 50, 0).unwrap();
        let wait_ms = bucket.take(RATE, 1, 0).unwrap_err();
        assert!(bucket.take(RATE, 1, wait_ms - 1).is_err());
        assert!(bucket.take(RATE, 1, wait_ms).is_ok());
    }
}
