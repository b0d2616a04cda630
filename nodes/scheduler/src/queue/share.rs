//! A claim to a part of the slots' time.

/// Credit that grows with all work that is handed out, and that work which goes out of turn uses up.
pub struct Share {
    percent: u64,
    /// How much it can save up, and how much it has saved.
    burst_us: i64,
    credit_us: i64,
}

impl Share {
    pub fn new(percent: u64, burst_us: u64) -> Self {
        let burst_us = if percent == 0 { 0 } else { burst_us as i64 };
        Self { percent, burst_us, credit_us: burst_us }
    }

    /// It stays as full as it was, and keeps its debt. Only work earns credit, however often workers come and go.
    pub fn resize(&mut self, burst_us: u64) {
        let before_us = std::mem::replace(&mut self.burst_us, burst_us as i64);
        if self.has_credit() {
            self.credit_us =
                (i128::from(self.credit_us) * i128::from(burst_us) / i128::from(before_us)) as i64;
        }
    }

    pub fn has_credit(&self) -> bool {
        self.credit_us > 0
    }

    /// Accounts for a job, which went out of turn on this share if `is_own`.
    pub fn account(&mut self, work_us: u64, is_own: bool) {
        let earned_us = (work_us * self.percent / 100) as i64;
        let spent_us = if is_own { work_us as i64 } else { 0 };
        self.credit_us = (self.credit_us + earned_us - spent_us).min(self.burst_us);
    }
}
