//! Decides what to download, and turns what arrives into commits, reverts and finalizations.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use alloy_primitives::B256;
use veilpay_protocol::{Block, BlockId, ChainUpdate};

/// Final blocks that are downloaded at once while catching up.
const CATCH_UP_WINDOW: u64 = 32;

/// Anything that knows its place in a chain.
pub trait Linked {
    /// Its number and hash.
    fn id(&self) -> BlockId;
    /// The hash of the block before it.
    fn parent(&self) -> B256;
}

impl Linked for Block {
    fn id(&self) -> BlockId {
        Block::id(self)
    }

    fn parent(&self) -> B256 {
        self.parent
    }
}

/// Where the ledger says that it stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tips {
    /// Its newest block.
    pub head: BlockId,
    /// Its newest block that can no longer be replaced.
    pub finalized: BlockId,
}

/// A download. Neither kind names a block that a reorganization could swap, so late answers do no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Want {
    /// The block with this hash.
    Hash(B256),
    /// The final block at this height, as [`FinalHashes`](crate::FinalHashes) finds it.
    Final(u64),
}

/// Why following cannot go on. A node halts on it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum FollowError {
    #[error("the ledger rewrote finalized block {}: it was {} and is now {found}", ours.number, ours.hash)]
    FinalityViolated { ours: BlockId, found: B256 },
}

/// One consumer's view of the chain. Tell it the ledger's tips, give it what it [wants](Self::wanted), in any
/// order and as often as you like, and pass on the updates that it returns.
///
/// Every block is committed before it is finalized, and is finalized once, in order.
#[derive(Debug)]
pub struct Follower<B = Block> {
    finalized: BlockId,
    /// The blocks above `finalized` that the consumer has, oldest first.
    committed: VecDeque<Arc<B>>,
    ledger: Tips,
    /// Downloads that wait for the blocks before them.
    by_hash: HashMap<B256, Arc<B>>,
    by_final_height: BTreeMap<u64, Arc<B>>,
}

/// What following parent hashes back from the ledger's head leads to.
enum Trail<B> {
    /// The committed block at this height, through these new blocks, newest first.
    Joins {
        height: u64,
        branch: Vec<Arc<B>>,
    },
    Lacks(B256),
    /// A block other than our finalized one. Either the endpoint is on a stale fork, or finality is broken.
    PassesFinality,
}

impl<B: Linked> Follower<B> {
    /// Starts after a block that is final.
    pub fn new(after: BlockId) -> Self {
        Self {
            finalized: after,
            committed: VecDeque::new(),
            ledger: Tips { head: after, finalized: after },
            by_hash: HashMap::new(),
            by_final_height: BTreeMap::new(),
        }
    }

    /// The newest block that it has committed.
    pub fn head(&self) -> BlockId {
        self.committed.back().map_or(self.finalized, |block| block.id())
    }

    /// The newest block that it has finalized.
    pub fn finalized(&self) -> BlockId {
        self.finalized
    }

    /// Whether the consumer's chain is exactly the ledger's, as last reported.
    pub fn is_at_head(&self) -> bool {
        self.head() == self.ledger.head
    }

    /// Finalizes at once whatever is already committed: that never waits for a download.
    pub fn on_tips(&mut self, tips: Tips) -> Result<Vec<ChainUpdate<B>>, FollowError> {
        self.ledger = tips;
        self.advance()
    }

    /// Takes a download that was [`wanted`](Self::wanted), and gives the updates that follow, in order.
    pub fn on_block(&mut self, want: Want, block: Arc<B>) -> Result<Vec<ChainUpdate<B>>, FollowError> {
        match want {
            Want::Hash(_) => self.by_hash.insert(block.id().hash, block),
            Want::Final(_) => self.by_final_height.insert(block.id().number, block),
        };
        self.advance()
    }

    /// What is missing now, including downloads that are under way.
    pub fn wanted(&self) -> Vec<Want> {
        let last_final = if self.ledger.finalized.number > self.head().number {
            self.finalized.number + CATCH_UP_WINDOW
        } else {
            match self.trail() {
                Trail::Joins { .. } => return Vec::new(),
                Trail::Lacks(hash) => return vec![Want::Hash(hash)],
                // Only a block that the endpoint holds final can tell a stale fork from a broken promise.
                Trail::PassesFinality => self.finalized.number + 1,
            }
        };
        let heights = self.finalized.number + 1..=last_final.min(self.ledger.finalized.number);
        heights.filter(|height| !self.by_final_height.contains_key(height)).map(Want::Final).collect()
    }

    /// Whether this ancestor of a wanted block will be wanted in its turn. Asking spares a deep reorganization
    /// from being downloaded one block after another.
    pub fn lacks(&self, block: BlockId) -> bool {
        block.number > self.finalized.number.max(self.ledger.finalized.number)
            && self.hash_at(block.number) != Some(block.hash)
            && !self.by_hash.contains_key(&block.hash)
    }

    /// Whether a block that the ledger has announced is worth downloading before the tips have come to it.
    pub fn expects(&self, block: BlockId) -> bool {
        block.number <= self.head().number + CATCH_UP_WINDOW && self.lacks(block)
    }

    /// The block with this hash, if it is here and not finalized yet. A follower that falls behind comes to want by their
    /// heights the blocks that it has fetched by their hashes, and must not fall further by fetching them again.
    pub fn held(&self, hash: B256) -> Option<Arc<B>> {
        let mut by_height = self.committed.iter().chain(self.by_final_height.values());
        self.by_hash.get(&hash).or_else(|| by_height.find(|block| block.id().hash == hash)).cloned()
    }

    fn advance(&mut self) -> Result<Vec<ChainUpdate<B>>, FollowError> {
        let mut updates = Vec::new();
        self.take_final_blocks(&mut updates)?;
        self.take_new_branch(&mut updates);
        let claimed = self.ledger.finalized;
        if claimed.number == self.finalized.number && claimed != self.finalized {
            return Err(FollowError::FinalityViolated { ours: self.finalized, found: claimed.hash });
        }
        if self.hash_at(claimed.number) == Some(claimed.hash) {
            self.finalize_through(claimed.number, &mut updates);
        }
        let floor = self.finalized.number;
        self.by_hash.retain(|_, block| block.id().number > floor);
        self.by_final_height.retain(|&height, _| height > floor);
        Ok(updates)
    }

    fn take_final_blocks(&mut self, updates: &mut Vec<ChainUpdate<B>>) -> Result<(), FollowError> {
        while let Some(block) = self.by_final_height.remove(&(self.finalized.number + 1)) {
            if block.parent() != self.finalized.hash {
                return Err(FollowError::FinalityViolated { ours: self.finalized, found: block.parent() });
            }
            let id = block.id();
            if self.hash_at(id.number) != Some(id.hash) {
                self.revert_above(self.finalized.number, updates);
                self.commit(block, updates);
            }
            self.finalize_through(id.number, updates);
        }
        Ok(())
    }

    /// Reverts only once the whole replacement is here, so that a consumer is never left on a stump.
    fn take_new_branch(&mut self, updates: &mut Vec<ChainUpdate<B>>) {
        match self.trail() {
            // An endpoint whose head is one of our blocks is merely behind.
            Trail::Joins { branch, .. } if branch.is_empty() => {}
            Trail::Joins { height, branch } => {
                self.revert_above(height, updates);
                branch.into_iter().rev().for_each(|block| self.commit(block, updates));
            }
            // The head moved on during a download. What extends our chain need not wait for it.
            Trail::Lacks(_) => {
                while let Some(child) = self
                    .by_hash
                    .values()
                    .filter(|block| block.parent() == self.head().hash)
                    .min_by_key(|block| block.id().hash)
                {
                    self.commit(child.clone(), updates);
                }
            }
            Trail::PassesFinality => {}
        }
    }

    fn trail(&self) -> Trail<B> {
        let (mut at, mut branch) = (self.ledger.head, Vec::new());
        while self.hash_at(at.number) != Some(at.hash) {
            if at.number <= self.finalized.number {
                return Trail::PassesFinality;
            }
            let Some(block) = self.by_hash.get(&at.hash) else { return Trail::Lacks(at.hash) };
            at = BlockId { number: at.number - 1, hash: block.parent() };
            branch.push(block.clone());
        }
        Trail::Joins { height: at.number, branch }
    }

    fn hash_at(&self, height: u64) -> Option<B256> {
        match height.checked_sub(self.finalized.number)? {
            0 => Some(self.finalized.hash),
            depth => Some(self.committed.get(usize::try_from(depth - 1).ok()?)?.id().hash),
        }
    }

    fn commit(&mut self, block: Arc<B>, updates: &mut Vec<ChainUpdate<B>>) {
        self.by_hash.remove(&block.id().hash);
        self.committed.push_back(block.clone());
        updates.push(ChainUpdate::Commit(block));
    }

    fn revert_above(&mut self, height: u64, updates: &mut Vec<ChainUpdate<B>>) {
        while let Some(block) = self.committed.pop_back_if(|block| block.id().number > height) {
            updates.push(ChainUpdate::Revert(block));
        }
    }

    fn finalize_through(&mut self, height: u64, updates: &mut Vec<ChainUpdate<B>>) {
        while let Some(block) = self.committed.pop_front_if(|block| block.id().number <= height) {
            self.finalized = block.id();
            updates.push(ChainUpdate::Finalize(self.finalized));
        }
    }
}
