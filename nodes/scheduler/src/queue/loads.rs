//! How much work each sponsor has brought lately.
//!
//! An operation counts once, however often it is requested.

use alloy_primitives::map::HashMap;
use veilpay_protocol::Address;

/// A load halves this often.
const HALF_LIFE_BLOCKS: u64 = 120;

#[derive(Default)]
pub struct Loads {
    load_us: HashMap<Address, u64>,
    era: u64,
}

impl Loads {
    pub fn load_us(&self, sponsor: Address) -> u64 {
        self.load_us.get(&sponsor).copied().unwrap_or(0)
    }

    pub fn total_us(&self) -> u64 {
        self.load_us.values().sum()
    }

    pub fn charge(&mut self, sponsor: Address, work_us: u64) {
        *self.load_us.entry(sponsor).or_default() += work_us;
    }

    pub fn refund(&mut self, sponsor: Address, work_us: u64) {
        if let Some(load_us) = self.load_us.get_mut(&sponsor) {
            *load_us = load_us.saturating_sub(work_us);
        }
    }

    /// The load up to which the lightest sponsors together have brought `percent` of all recent work.
    pub fn lightest_us(&self, percent: u64) -> u64 {
        if percent >= 100 {
            return u64::MAX;
        }
        let mut loads: Vec<u64> = self.load_us.values().copied().collect();
        loads.sort_unstable();
        let mut left_us = loads.iter().sum::<u64>() / 100 * percent;
        let fits = |load_us: &u64| left_us.checked_sub(*load_us).map(|rest_us| left_us = rest_us).is_some();
        loads.into_iter().take_while(fits).last().unwrap_or(0)
    }

    pub fn advance(&mut self, head: u64) {
        let halvings = (head / HALF_LIFE_BLOCKS).saturating_sub(self.era);
        if halvings > 0 {
            self.era += halvings;
            self.load_us.retain(|_, load_us| {
                *load_us >>= halvings.min(63);
                *load_us >= 1000
            });
        }
    }
}
