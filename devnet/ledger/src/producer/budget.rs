//! How much of the open block one transaction may have. Nobody can take so much that a latecomer finds
//! it full, or run so late that it is not sealed on time.

use std::time::Duration;

use alloy_primitives::Address;
use alloy_primitives::map::AddressMap;

use crate::limits::{BLOCK_BYTES, BLOCK_GAS, Cost, first_try_time};
use crate::transaction::Transaction;

/// Large transactions and busy senders must leave this much. It holds eight pay runs of the largest size.
const RESERVED_GAS: u64 = BLOCK_GAS / 4;
/// A sender's transactions run one after another, so it could hardly use more.
const SENDER_GAS: u64 = 1_500_000_000;
/// A sender stops once it has used this fraction of the bytes that are left. Every follower downloads them.
const BYTES_SHARE: usize = 14;
/// A sender that has had this much time in a block may not keep that block waiting.
const AMPLE_TIME: Duration = Duration::from_millis(100);
/// A block holds no more than the replicas have shown that they can take in this time. Otherwise one that is late makes
/// the next larger, and that one later still.
const PUBLISH_WITHIN: Duration = Duration::from_secs(2);
/// So small a block is late for other reasons than its size.
const LEAST_ROOM_BYTES: usize = 1 << 20;

pub struct BlockBudget {
    total: Cost,
    by_sender: AddressMap<Cost>,
    room_bytes: usize,
}

impl Default for BlockBudget {
    fn default() -> Self {
        Self { total: Cost::default(), by_sender: AddressMap::default(), room_bytes: BLOCK_BYTES }
    }
}

impl BlockBudget {
    /// For the next block, or for this one if it is filled anew.
    pub fn renewed(&self) -> Self {
        Self { room_bytes: self.room_bytes, ..Self::default() }
    }

    /// The block before this one had so many bytes, and took so long to publish.
    pub fn on_published(&mut self, bytes: usize, took: Duration) {
        let shown_bytes = (bytes as f64 * PUBLISH_WITHIN.div_duration_f64(took)) as usize;
        if shown_bytes > self.room_bytes || (took > PUBLISH_WITHIN && bytes >= LEAST_ROOM_BYTES) {
            self.room_bytes = shown_bytes.clamp(LEAST_ROOM_BYTES, BLOCK_BYTES);
        }
    }

    /// Whether it took in far too much while the block before it was late. One transaction may always overshoot.
    pub fn is_overfull(&self) -> bool {
        self.total.bytes > 2 * self.room_bytes
    }

    pub fn admits(&self, tx: &Transaction, until_tick: Duration) -> bool {
        let used = self.by_sender.get(&tx.sender).copied().unwrap_or_default();
        let gas_to_leave = (used.gas + tx.gas_limit()).min(RESERVED_GAS);
        self.total.gas + tx.gas_limit() + gas_to_leave <= BLOCK_GAS
            && used.gas + tx.gas_limit() <= SENDER_GAS
            && self.total.bytes < self.room_bytes
            && self.total.bytes + used.bytes * BYTES_SHARE < BLOCK_BYTES
            && (used.time < AMPLE_TIME || first_try_time(tx.gas_limit()) <= until_tick)
    }

    /// Whether a sender may have needed a tip to get in. Time is short if it was used, and senders are still in line.
    pub fn is_crowded(&self, has_line: bool) -> bool {
        self.total.gas > BLOCK_GAS - RESERVED_GAS
            || self.total.bytes > BLOCK_BYTES / 4 * 3
            || (has_line && self.total.time >= AMPLE_TIME)
    }

    pub fn charge(&mut self, sender: Address, cost: Cost) {
        self.total += cost;
        *self.by_sender.entry(sender).or_default() += cost;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::MAX_TRANSACTION_GAS;
    use crate::transaction::unsigned;

    const SECOND: Duration = Duration::from_secs(1);
    const LARGEST_PAY_RUN_GAS: u64 = 231_000_000;

    /// Lets `senders` accounts, from 1 up, run transactions of this cost for as long as there is room.
    fn stuffed(senders: u8, cost: Cost) -> BlockBudget {
        let mut budget = BlockBudget::default();
        for sender in 1..=senders {
            let tx = unsigned(sender, 0, cost.gas, 1);
            while budget.admits(&tx, SECOND) {
                budget.charge(tx.sender, cost);
            }
        }
        budget
    }

    #[test]
    fn the_largest_pay_run_fits_after_one_sender_has_taken_all_that_it_may() {
        for gas in [21_000, 10_000_000, 500_000_000, MAX_TRANSACTION_GAS] {
            for bytes in [0, 1 << 10, 8 << 20] {
                let budget = stuffed(1, Cost { gas, bytes, ..Cost::default() });
                assert!(budget.total.gas > 0 && budget.total.bytes <= 8 << 20);
                assert!(budget.admits(&unsigned(0, 0, LARGEST_PAY_RUN_GAS, 1), SECOND), "{gas}, {bytes}");
            }
        }
    }

    #[test]
    fn the_largest_pay_run_fits_after_any_number_of_senders_with_much_larger_transactions() {
        for gas in [500_000_000, 666_666_666, MAX_TRANSACTION_GAS] {
            let budget = stuffed(200, Cost { gas, ..Cost::default() });
            assert!(budget.admits(&unsigned(0, 0, LARGEST_PAY_RUN_GAS, 1), SECOND), "{gas}");
        }
    }

    #[test]
    fn a_late_block_makes_the_next_smaller_until_the_link_has_recovered() {
        let fill = |budget: &BlockBudget| {
            let (mut budget, cost) = (budget.renewed(), Cost { bytes: 256 << 10, ..Cost::default() });
            for sender in (1..=255).cycle().take(1_000) {
                let tx = unsigned(sender, 0, 21_000, 1);
                if budget.admits(&tx, SECOND) {
                    budget.charge(tx.sender, cost);
                }
            }
            budget
        };
        let mut budget = fill(&BlockBudget::default());
        let whole = budget.total.bytes;
        budget.on_published(1_000, 60 * SECOND);
        assert!(!budget.is_overfull(), "a small block that was late says nothing of the link");
        budget.on_published(20 << 20, 10 * SECOND);
        assert!(budget.is_overfull() && fill(&budget).total.bytes == 4 << 20);
        budget.on_published(0, SECOND / 100);
        assert_eq!(fill(&budget).total.bytes, 4 << 20, "nor does an empty one");
        budget.on_published(4 << 20, SECOND / 20);
        assert_eq!(fill(&budget).total.bytes, whole);
    }

    #[test]
    fn only_a_sender_that_has_had_little_time_may_run_into_the_tick() {
        let (mut budget, busy) = (BlockBudget::default(), unsigned(1, 0, 30_000_000, 1));
        budget.charge(busy.sender, Cost { time: AMPLE_TIME, ..Cost::default() });
        assert!(budget.admits(&busy, SECOND) && !budget.admits(&busy, SECOND / 10));
        assert!(budget.admits(&unsigned(2, 0, 30_000_000, 1), Duration::ZERO));
    }
}
