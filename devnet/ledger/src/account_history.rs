//! Accounts as they were after blocks whose state has been merged into the index.
//!
//! Wallets such as MetaMask ask for a nonce or a balance at a height that they have cached for 20 s. Storage is not
//! kept here, since a busy block changes a thousand times as much of it.

use std::collections::VecDeque;
use std::sync::Arc;

use alloy_primitives::Address;
use alloy_primitives::map::AddressMap;

use crate::state_diff::Account;

const MAX_BLOCKS: usize = 1_024;
/// About 100 MB.
const MAX_ACCOUNTS: usize = 1 << 19;

/// What one block overwrote.
pub struct Overwritten {
    pub accounts: AddressMap<Account>,
    pub nonce_floor: u64,
}

/// The newest first, which is for the last block in the index.
#[derive(Clone, Default)]
pub struct AccountHistory(Arc<VecDeque<Arc<Overwritten>>>);

impl AccountHistory {
    pub fn push(&mut self, newest: Overwritten) {
        let blocks = Arc::make_mut(&mut self.0);
        blocks.push_front(newest.into());
        let totals = blocks.iter().scan(0, |total, block| {
            *total += block.accounts.len();
            Some(*total)
        });
        let kept = totals.take(MAX_BLOCKS).take_while(|total| *total <= MAX_ACCOUNTS).count();
        blocks.truncate(kept);
    }

    /// For the block that is `depth` below the last in the index: the account, unless it is still the same in the
    /// index, and the floor for nonces. `None` if the history is not that long.
    pub fn account(&self, address: Address, depth: usize) -> Option<(Option<Account>, u64)> {
        let nonce_floor = self.0.get(depth.checked_sub(1)?)?.nonce_floor;
        Some((
            self.0.range(..depth).rev().find_map(|block| block.accounts.get(&address).copied()),
            nonce_floor,
        ))
    }
}
