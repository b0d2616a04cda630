//! Keeps a leader from replacing blocks that the engine has forgotten.
//!
//! Raft's leader has every committed entry only while at most one replica has lost entries. But block logs outlive
//! the engine's files. So each follower says how far it knows the chain to go, and a leader that falls short of that
//! counts no acknowledgment, and so commits nothing, until it has fetched those blocks.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;

use super::log_store::LogStore;
use super::types::{Mark, Proposal};
use crate::chain::Chain;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(20);

pub struct Reach {
    chain: Chain,
    store: LogStore,
    heard_of: Mutex<Mark>,
    /// The sequence that the chain must reach before the next entry is applied.
    awaited: AtomicU64,
}

impl Reach {
    pub fn new(chain: Chain, store: LogStore) -> Self {
        Self { chain, store, heard_of: Mutex::default(), awaited: AtomicU64::new(0) }
    }

    pub fn hear_of(&self, block: Mark) {
        let mut heard_of = self.heard_of.lock();
        *heard_of = block.max(*heard_of);
    }

    /// The latest block that is known to have been on any replica's chain.
    pub fn known(&self) -> Mark {
        self.head().max(*self.heard_of.lock())
    }

    /// Whether another replica has had a block that neither this chain nor the engine's log reaches.
    pub fn falls_short(&self) -> bool {
        let heard_of = *self.heard_of.lock();
        // In this order, since a block gets onto the chain before its entry is deleted.
        !self.store.has_block(heard_of.hash) && heard_of.sequence > self.head().sequence
    }

    /// A leader may have blocks that no entry brings. This has them fetched, and returns once they are here.
    pub async fn wait_for(&self, proposal: &Proposal) {
        loop {
            // Some block is known to have had its place. Unless the entries show that to be its own, this chain must
            // get that block first, so that the proposal does nothing. Entries that come later may still show it.
            let known = self.known();
            let may_be_stale =
                known.sequence > proposal.after_sequence && !self.store.leads_to(proposal, known.hash);
            let sequence = proposal.after_sequence + u64::from(may_be_stale);
            self.awaited.store(sequence, Relaxed);
            let arrived = self.chain.when(|view| view.head().stamp.sequence >= sequence);
            if timeout(LOOK_AGAIN_AFTER, arrived).await.is_ok() {
                return;
            }
        }
    }

    pub fn awaited(&self) -> u64 {
        self.awaited.load(Relaxed)
    }

    fn head(&self) -> Mark {
        Mark::of(self.chain.view().head())
    }
}
