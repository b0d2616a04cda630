//! The blocks that permits may name. Nobody knew a block's hash before its time, so a permit that names one is no older.

use std::collections::BTreeMap;

use veilpay_protocol::permit::NAMED_BLOCK_LIFETIME_S;
use veilpay_protocol::{B256, BlockId};

/// A cache. A block need not be final: one that is reverted was as new.
#[derive(Debug, Default)]
pub struct RecentBlocks {
    /// Each with its timestamp.
    by_number: BTreeMap<u64, (B256, u64)>,
    /// All lower blocks are too old, so the ledger is asked about no block twice.
    first_number: u64,
}

impl RecentBlocks {
    pub fn learn(&mut self, block: BlockId, timestamp: u64) {
        self.by_number.insert(block.number, (block.hash, timestamp));
    }

    /// Drops those that are too old for a final block with this timestamp.
    pub fn pass_time(&mut self, timestamp: u64) {
        while let Some(oldest) = self.by_number.first_entry().filter(|it| !counts(it.get().1, timestamp)) {
            self.first_number = self.first_number.max(oldest.remove_entry().0 + 1);
        }
    }

    /// Whether a permit that names it may read what was granted at this timestamp. `None` if the ledger has to be asked.
    pub fn has(&self, block: BlockId, timestamp: u64) -> Option<bool> {
        let known = self.by_number.get(&block.number);
        let has = known.map(|&(hash, made_at)| hash == block.hash && counts(made_at, timestamp));
        has.or((block.number < self.first_number).then_some(false))
    }
}

fn counts(made_at: u64, timestamp: u64) -> bool {
    timestamp < made_at.saturating_add(NAMED_BLOCK_LIFETIME_S)
}
