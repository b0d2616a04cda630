//! A rate, with a burst.

use std::hash::Hash;
use std::num::NonZeroUsize;

use lru::LruCache;

/// It starts full, and may be overdrawn. So nothing is too large ever to pass, and a cost can be charged once it
/// is known.
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    per_s: u64,
    /// Both in thousandths, of which a millisecond earns a whole number.
    burst: i64,
    level: i64,
    refilled_at_ms: u64,
}

impl TokenBucket {
    /// A full bucket that holds `burst` tokens, and gains `per_s` a second.
    pub fn new(per_s: u64, burst: u64) -> Self {
        let burst = thousandths(burst.max(1));
        Self { per_s: per_s.max(1), burst, level: burst, refilled_at_ms: 0 }
    }

    /// Whether it holds a whole token.
    pub fn has_any(&mut self, now_ms: u64) -> bool {
        self.wait_ms(now_ms) == 0
    }

    /// How long until it holds a whole token.
    pub fn wait_ms(&mut self, now_ms: u64) -> u64 {
        let earned = now_ms.saturating_sub(self.refilled_at_ms).saturating_mul(self.per_s);
        self.level = self.burst.min(self.level.saturating_add_unsigned(earned));
        self.refilled_at_ms = self.refilled_at_ms.max(now_ms);
        thousandths(1).saturating_sub(self.level).max(0).unsigned_abs().div_ceil(self.per_s)
    }

    /// Spends `amount` if it holds anything, and otherwise says how long to wait.
    pub fn take(&mut self, amount: u64, now_ms: u64) -> Result<(), u64> {
        match self.wait_ms(now_ms) {
            0 => self.spend(amount),
            wait_ms => return Err(wait_ms),
        }
        Ok(())
    }

    /// Takes tokens out, even if that leaves a debt.
    pub fn spend(&mut self, amount: u64) {
        self.level = self.level.saturating_sub(thousandths(amount));
    }

    /// Puts tokens back, as far as they fit.
    pub fn refund(&mut self, amount: u64) {
        self.level = self.burst.min(self.level.saturating_add(thousandths(amount)));
    }
}

fn thousandths(amount: u64) -> i64 {
    i64::try_from(amount).unwrap_or(i64::MAX).saturating_mul(1_000)
}

/// A bucket for each key. Beyond its capacity it forgets the key that was used longest ago.
#[derive(Debug)]
pub struct TokenBuckets<K: Hash + Eq> {
    full: TokenBucket,
    buckets: LruCache<K, TokenBucket>,
}

impl<K: Hash + Eq> TokenBuckets<K> {
    /// Gives up to `capacity` keys a copy of `each`.
    pub fn new(each: TokenBucket, capacity: NonZeroUsize) -> Self {
        Self { full: each, buckets: LruCache::new(capacity) }
    }

    /// It adds no key, so it is safe to ask about one that is only claimed.
    pub fn wait_ms(&mut self, key: &K, now_ms: u64) -> u64 {
        self.buckets.get_mut(key).map_or(0, |bucket| bucket.wait_ms(now_ms))
    }

    /// Takes tokens from this key's bucket, even if that leaves a debt.
    pub fn spend(&mut self, key: K, amount: u64, now_ms: u64) {
        let bucket = self.buckets.get_or_insert_mut(key, || self.full);
        bucket.wait_ms(now_ms);
        bucket.spend(amount);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_gives_its_burst_and_then_its_rate_and_saves_up_no_more_than_its_burst() {
        let mut bucket = TokenBucket::new(10, 20);
        let mut take_all = |now_ms| {
            let mut taken = 0;
            while bucket.has_any(now_ms) {
                bucket.spend(1);
                taken += 1;
            }
            taken
        };
        assert_eq!([0, 99, 100, 600, 60_000].map(&mut take_all), [20, 0, 1, 5, 20]);
    }

    #[test]
    fn the_wait_after_an_overdraft_is_just_long_enough() {
        let mut bucket = TokenBucket::new(7, 1);
        bucket.spend(100);
        let wait_ms = bucket.wait_ms(0);
        assert!(!bucket.has_any(wait_ms - 1) && bucket.has_any(wait_ms));
    }

    #[test]
    fn keys_have_buckets_of_their_own_and_asking_about_a_key_pushes_out_no_other() {
        let mut buckets = TokenBuckets::new(TokenBucket::new(1, 1), NonZeroUsize::MIN);
        buckets.spend("spender", 5, 9_000);
        assert_eq!([buckets.wait_ms(&"other", 9_000), buckets.wait_ms(&"spender", 9_000)], [0, 5_000]);
    }
}
