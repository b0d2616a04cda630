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

#[derive(Default)]
pub struct BlockBudget {
    total: Cost,
    by_sender: AddressMap<Cost>,
}

impl BlockBudget {
    pub fn admits(&self, tx: &Transaction, until_tick: Duration) -> bool {
        let used = self.by_sender.get(&tx.sender).copied().unwrap_or_default();
        let gas_to_leave = (used.gas + tx.gas_limit()).min(RESERVED_GAS);
        self.total.gas + tx.gas_limit() + gas_to_leave <= BLOCK_GAS
            && used.gas + tx.gas_limit() <= SENDER_GAS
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
    fn only_a_sender_that_has_had_little_time_may_run_into_the_tick() {
        let (mut budget, busy) = (BlockBudget::default(), unsigned(1, 0, 30_000_000, 1));
        budget.charge(busy.sender, Cost { time: AMPLE_TIME, ..Cost::default() });
        assert!(budget.admits(&busy, SECOND) && !budget.admits(&busy, SECOND / 10));
        assert!(budget.admits(&unsigned(2, 0, 30_000_000, 1), Duration::ZERO));
    }
}
