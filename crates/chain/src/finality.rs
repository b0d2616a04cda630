//! Which block is final at a given height: the only way from a number to a block.
//!
//! Behind a load balancer every call, even each call of a batch, may reach a different backend. All are honest,
//! but one may have stopped on a fork that was abandoned since. So "height n is final" from one call says nothing
//! about the "block n" of another. Each answer here rests on a single call, or on parent hashes.

use std::collections::HashMap;
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;

use alloy_primitives::B256;
use lru::LruCache;
use tokio::sync::Mutex;
use veilpay_protocol::BlockId;

use crate::RpcError;

/// The longest fork that a ledger is assumed ever to abandon, unless its backends can vouch for old blocks.
pub const MAX_FORK_BLOCKS: u64 = 256;
const REMEMBERED_HASHES: NonZeroUsize = NonZeroUsize::new(4_096).unwrap();

/// A block's place in its chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    /// The block.
    pub id: BlockId,
    /// The hash of the one before it.
    pub parent: B256,
}

/// The calls that [`FinalHashes`] makes. No two need reach the same backend.
pub trait Backends {
    /// The block at this height, if the backend that answers holds it final, and [`RpcError::Missing`] if it does
    /// not. `None` if this ledger has no such call.
    fn final_hash(&self, number: u64) -> impl Future<Output = Result<Option<B256>, RpcError>>;
    /// The finalized block of whichever backend answers, which may be old.
    fn finalized(&self) -> impl Future<Output = Result<BlockId, RpcError>>;
    /// Whatever is at these heights, with gaps, and from any fork.
    fn at_heights(&self, numbers: RangeInclusive<u64>) -> impl Future<Output = Result<Vec<Link>, RpcError>>;
    /// The block with this hash, on any fork.
    fn by_hash(&self, hash: B256) -> impl Future<Output = Result<Link, RpcError>>;
}

/// Finds the hashes of final blocks, at a cost that does not grow with their age.
#[derive(Debug)]
pub struct FinalHashes {
    max_fork_blocks: u64,
    /// Held during a walk, so that a follower which wants many neighbours at once walks only once.
    walked: Mutex<LruCache<u64, B256>>,
}

impl FinalHashes {
    /// For a ledger that never abandons a fork of more than `max_fork_blocks`.
    pub fn new(max_fork_blocks: u64) -> Self {
        Self { max_fork_blocks, walked: Mutex::new(LruCache::new(REMEMBERED_HASHES)) }
    }

    /// Fails with [`RpcError::Missing`] if no backend that it reached holds this height final.
    pub async fn get(&self, backends: &impl Backends, number: u64) -> Result<B256, RpcError> {
        if let Some(hash) = backends.final_hash(number).await? {
            return Ok(hash);
        }
        let mut walked = self.walked.lock().await;
        if let Some(&hash) = walked.get(&number) {
            return Ok(hash);
        }
        let finalized = backends.finalized().await?;
        if number > finalized.number {
            return Err(RpcError::Missing);
        }
        // Twice as far as is needed, so that one walk also serves the blocks that a follower wants next.
        let top = finalized.number.min(number.saturating_add(2 * self.max_fork_blocks));
        let links = backends.at_heights(number + 1..=top).await?;
        let (mut at, last_final) = if top == finalized.number {
            (finalized, top)
        } else {
            // Whichever fork this block is on, it has left that fork by the time the walk is down to `last_final`.
            let start = links.iter().find(|link| link.id.number == top).ok_or(RpcError::Missing)?;
            (start.id, top - self.max_fork_blocks)
        };
        let parents: HashMap<_, _> = links.into_iter().map(|link| (link.id.hash, link.parent)).collect();
        loop {
            if at.number <= last_final {
                walked.put(at.number, at.hash);
            }
            if at.number == number {
                return Ok(at.hash);
            }
            let hash = match parents.get(&at.hash) {
                Some(&parent) => parent,
                None => backends.by_hash(at.hash).await?.parent,
            };
            at = BlockId { number: at.number - 1, hash };
        }
    }
}
