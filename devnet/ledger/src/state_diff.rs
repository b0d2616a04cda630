//! Accounts, and what a block did to them and to their storage.

use alloy_primitives::map::HashMap;
use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256};
use revm::state::{AccountInfo, EvmState};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub balance: U256,
    pub nonce: u64,
    pub code_hash: B256,
}

impl Account {
    pub const EMPTY: Self = Self { balance: U256::ZERO, nonce: 0, code_hash: KECCAK256_EMPTY };

    /// Contracts keep their nonces.
    pub fn raised_to(self, nonce_floor: u64) -> Self {
        if self.code_hash == KECCAK256_EMPTY {
            Self { nonce: self.nonce.max(nonce_floor), ..self }
        } else {
            self
        }
    }
}

/// The values that one block wrote.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StateDiff {
    pub accounts: HashMap<Address, Account>,
    pub storage: HashMap<(Address, U256), U256>,
    pub code: HashMap<B256, Bytes>,
}

impl StateDiff {
    pub fn nonces(&self) -> impl Iterator<Item = (Address, u64)> {
        self.accounts.iter().map(|(address, account)| (*address, account.nonce))
    }

    pub fn absorb(&mut self, changes: EvmState) {
        for (address, account) in changes.into_iter().filter(|(_, account)| account.is_touched()) {
            // Since Cancun only a contract made in the same transaction can be destroyed: it has no
            // older storage to clear.
            if account.is_selfdestructed() {
                self.accounts.insert(address, Account::EMPTY);
                continue;
            }
            let AccountInfo { balance, nonce, code_hash, ref code, .. } = account.info;
            self.accounts.insert(address, Account { balance, nonce, code_hash });
            if let Some(code) = code.as_ref().filter(|_| account.is_created()) {
                self.code.insert(code_hash, code.original_bytes());
            }
            let written = account.changed_storage_slots();
            self.storage.extend(written.map(|(slot, value)| ((address, *slot), value.present_value)));
        }
    }
}
