//! A rate, with a burst.

/// It may be overdrawn, so that nothing is too large ever to pass, and a cost can be charged once it is known.
#[derive(Clone, Copy)]
pub struct Bucket {
    per_s: u64,
    /// Both in thousandths, of which a millisecond earns a whole number.
    burst: i64,
    level: i64,
    refilled_at_ms: u64,
}

impl Bucket {
    pub fn new(per_s: u64, burst: u64) -> Self {
        let burst = thousandths(burst);
        Self { per_s, burst, level: burst, refilled_at_ms: 0 }
    }

    pub fn has_any(&mut self, now_ms: u64) -> bool {
        let earned = now_ms.saturating_sub(self.refilled_at_ms).saturating_mul(self.per_s);
        self.level = self.burst.min(self.level.saturating_add_unsigned(earned));
        self.refilled_at_ms = now_ms;
        self.level > 0
    }

    pub fn spend(&mut self, amount: u64) {
        self.level -= thousandths(amount);
    }
}

fn thousandths(amount: u64) -> i64 {
    i64::try_from(amount).unwrap_or(i64::MAX).saturating_mul(1_000)
}
