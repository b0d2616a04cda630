//! An account's entry: who controls it, who may take over, and which keys read for it.
//!
//! Grants and money name the account, so a change of key moves nothing. Each change publishes the whole entry. A
//! follower therefore keeps only its [hash](Entry::hash), and a reader shows the entry with its permit.
//!
//! No contract or node uses this format yet. `vectors/accounts.json` fixes it.

use alloy_primitives::{Address, B256, keccak256};
use alloy_sol_types::SolValue;
use serde::{Deserialize, Serialize};

use crate::bounded::at_most;

/// The most readers in an entry.
pub const MAX_READERS: usize = 16;
/// An entry allows reads until this many blocks after the one that replaced it. So a key's removal takes effect then,
/// and key nodes that are a little apart give one answer. It never allows what was granted from that block on.
pub const REMOVAL_BLOCKS: u64 = 40;

/// What the ledger holds about one account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The key or wallet that moves the account's money and changes this entry. It reads everything too.
    pub controller: Address,
    /// It may make itself the controller. Zero for none.
    pub spare: Address,
    /// In the order in which they were named.
    #[serde(deserialize_with = "at_most::<MAX_READERS, _, _>")]
    pub readers: Vec<Reader>,
}

/// A key that reads for an account, and can do nothing else. One that reads in two apps has two of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Reader {
    /// A plain key.
    pub key: Address,
    /// The contract whose grants it may use. Zero for all.
    pub app: Address,
    /// The Unix second from which it no longer reads. Zero for never.
    pub expires_at: u64,
    /// The ledger's restore mark when it was named. A restore may lose a removal, so it puts every reader to sleep.
    pub restore_mark: u64,
}

/// All that a read depends on, besides an entry that is or was the account's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Moment {
    /// The block at which it is judged.
    pub block: u64,
    /// The block, no later than that, which last replaced the entry. `None` if it is the account's present one.
    pub replaced_in: Option<u64>,
    /// The block of the grant that the read rests on.
    pub granted_in: u64,
    /// Unix seconds. A key node takes the later of its clock and that block's time.
    pub time: u64,
    /// The ledger's restore mark at that block.
    pub restore_mark: u64,
}

impl Entry {
    /// What holds for an account that has no entry.
    pub fn implied(account: Address) -> Self {
        Self { controller: account, spare: Address::ZERO, readers: Vec::new() }
    }

    /// `keccak256(abi.encode(entry))`.
    pub fn hash(&self) -> B256 {
        let fields = |it: &Reader| (it.key, it.app, it.expires_at, it.restore_mark);
        keccak256((self.controller, self.spare, Vec::from_iter(self.readers.iter().map(fields))).abi_encode())
    }

    /// Whether `key` may read what `app` has granted to the account.
    pub fn lets_read(&self, key: Address, app: Address, at: Moment) -> bool {
        !key.is_zero()
            && at
                .replaced_in
                .is_none_or(|block| at.granted_in < block && at.block < block.saturating_add(REMOVAL_BLOCKS))
            && (key == self.controller || self.readers.iter().any(|it| it.key == key && it.reads(app, at)))
    }
}

impl Reader {
    fn reads(&self, app: Address, at: Moment) -> bool {
        (self.app.is_zero() || self.app == app)
            && (self.expires_at == 0 || at.time < self.expires_at)
            && self.restore_mark == at.restore_mark
    }
}
