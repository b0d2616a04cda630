//! Keeps a leader from replacing blocks that the engine has forgotten.
//!
//! Raft's leader has every committed entry only while at most one replica has lost entries. But block logs outlive
//! the engine's files. So each follower says how far it knows the chain to go, and a leader that falls short of that
//! counts no acknowledgment, and so commits nothing, until it has fetched those blocks.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::log_store::LogStore;
use crate::chain::Chain;

pub struct Reach {
    chain: Chain,
    store: LogStore,
    heard_of: AtomicU64,
    /// That of the block which the entry that is being applied follows.
    awaited: AtomicU64,
}

impl Reach {
    pub fn new(chain: Chain, store: LogStore) -> Self {
        Self { chain, store, heard_of: AtomicU64::new(0), awaited: AtomicU64::new(0) }
    }

    pub fn hear_of(&self, sequence: u64) {
        self.heard_of.fetch_max(sequence, Relaxed);
    }

    /// The highest sequence that is known to have been on any replica's chain.
    pub fn known(&self) -> u64 {
        self.heard_of.load(Relaxed).max(self.head())
    }

    /// Whether another replica has had a block that neither this chain nor the engine's log reaches.
    pub fn falls_short(&self) -> bool {
        // In this order, since a block gets onto the chain before its entry is deleted.
        self.heard_of.load(Relaxed) > self.store.sequence().max(self.head())
    }

    /// A leader may have blocks that no entry brings. This has them fetched, and returns once they are here.
    pub async fn wait_for(&self, sequence: u64) {
        self.awaited.store(sequence, Relaxed);
        self.chain.when(|view| view.head().stamp.sequence >= sequence).await;
    }

    pub fn awaited(&self) -> u64 {
        self.awaited.load(Relaxed)
    }

    fn head(&self) -> u64 {
        self.chain.view().head().stamp.sequence
    }
}
