//! Checkpoints: the ledger's record of a finalized batch's ciphertexts.
//!
//! A checkpoint is the Merkle root over the batch's manifest: its distinct handles with their digests, in
//! order of first emission. Pairs are hashed in sorted order, so a proof needs no index.

use std::fmt;

use alloy_primitives::B256;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use utoipa::ToSchema;

use crate::{Digest, Handle, Identity, MAX_LIMBS, Network, Signature, Tier, Vote, abi::typed, schema};

const LEAF: u8 = 0;
const BRANCH: u8 = 1;
/// No batch has more entries than a path of this many siblings can tell apart.
pub const MAX_PATH: usize = 32;
const PAGE_HEIGHT: usize = 12;
/// The entries on each page of a manifest but its last.
pub const PAGE_ENTRIES: usize = 1 << PAGE_HEIGHT;

/// Names a batch: one block's operations of one tier. Each batch has its own checkpoint, so that covered work is
/// recorded without waiting for best-effort work. The number is twice the block's, plus one for best effort.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchId(pub u64);

impl BatchId {
    /// That of one tier of a block.
    pub const fn new(block: u64, tier: Tier) -> Self {
        Self(block << 1 | matches!(tier, Tier::BestEffort) as u64)
    }

    /// Its block's height.
    pub fn block(self) -> u64 {
        self.0 >> 1
    }

    /// Which of that block's two batches it is.
    pub fn tier(self) -> Tier {
        if self.0 & 1 == 0 { Tier::Covered } else { Tier::BestEffort }
    }
}

impl fmt::Display for BatchId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.tier() {
            Tier::Covered => write!(f, "block {}", self.block()),
            Tier::BestEffort => write!(f, "block {} (best effort)", self.block()),
        }
    }
}

/// A manifest's Merkle tree, with every level kept so that proofs cost no hashing.
pub struct Tree {
    levels: Vec<Vec<B256>>,
}

impl Tree {
    /// The tree whose leaves are these votes, in this order.
    pub fn new(manifest: &[Vote]) -> Self {
        Self::above(manifest.iter().map(|vote| leaf(vote.handle, vote.digest)).collect())
    }

    /// The top of a tree, from the roots of its subtrees. All but the last must have the same power of two of entries.
    pub fn above(mut level: Vec<B256>) -> Self {
        let mut levels = Vec::new();
        while level.len() > 1 {
            let above = level
                .chunks(2)
                .map(|pair| pair.get(1).map_or(pair[0], |&right| branch(pair[0], right)))
                .collect();
            levels.push(std::mem::replace(&mut level, above));
        }
        levels.push(level);
        Self { levels }
    }

    /// Level by level, from the lowest.
    pub fn nodes(&self) -> impl Iterator<Item = &B256> {
        self.levels.iter().flatten()
    }

    /// Zero for an empty manifest, which is never recorded.
    pub fn root(&self) -> B256 {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or_default()
    }

    /// The siblings from the manifest's entry at `index` up to the root.
    pub fn path(&self, index: usize) -> Vec<B256> {
        self.path_from(0, index)
    }

    /// Cuts the manifest that this tree was made of into pages.
    pub fn pages(&self, manifest: &[Vote]) -> impl Iterator<Item = ManifestPage> {
        manifest.chunks(PAGE_ENTRIES).enumerate().map(|(index, votes)| ManifestPage {
            votes: votes.to_vec(),
            path: self.path_from(PAGE_HEIGHT, index),
            is_last: (index + 1) * PAGE_ENTRIES >= manifest.len(),
        })
    }

    fn path_from(&self, height: usize, index: usize) -> Vec<B256> {
        self.levels
            .iter()
            .skip(height)
            .enumerate()
            .filter_map(|(above, level)| level.get((index >> above) ^ 1))
            .copied()
            .collect()
    }
}

/// The root that `path` leads to from `entry`.
pub(crate) fn root_above(Vote { handle, digest }: Vote, path: &[B256]) -> B256 {
    path.iter().fold(leaf(handle, digest), |below, &sibling| branch(below, sibling))
}

pub(crate) fn leaf(handle: Handle, digest: Digest) -> B256 {
    hash(LEAF, handle.0, digest.0)
}

fn branch(a: B256, b: B256) -> B256 {
    hash(BRANCH, a.min(b), a.max(b))
}

fn hash(kind: u8, left: B256, right: B256) -> B256 {
    B256::new(Sha256::new_with_prefix([kind]).chain_update(left).chain_update(right).finalize().into())
}

/// A run of a manifest's entries. It is a whole subtree, so it can be checked without the rest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestPage {
    /// Its entries, in the manifest's order.
    pub votes: Vec<Vote>,
    /// The siblings from the subtree up to the root.
    pub path: Vec<B256>,
    /// The root does not vouch for this, nor for which page it is.
    pub is_last: bool,
}

impl ManifestPage {
    /// The hash of its subtree, if the page lies under `root`.
    pub fn check(&self, root: B256) -> Option<B256> {
        let subtree = Tree::new(&self.votes).root();
        (self.path.iter().fold(subtree, |below, &sibling| branch(below, sibling)) == root).then_some(subtree)
    }
}

/// Shows that a handle has `digest` in the checkpoint of `batch`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct InclusionProof {
    /// Block n's batches are 2n and 2n + 1.
    #[schema(value_type = u64)]
    pub batch: BatchId,
    /// Of the accepted ciphertext.
    #[schema(value_type = schema::Word)]
    pub digest: Digest,
    /// The siblings on the way from its leaf to the root.
    #[schema(value_type = Vec<schema::Word>)]
    pub path: Vec<B256>,
}

impl InclusionProof {
    /// The root that the ledger must have recorded for the proof to hold.
    pub fn root(&self, handle: Handle) -> B256 {
        root_above(Vote { handle, digest: self.digest }, &self.path)
    }
}

/// A ciphertext, and its way up to the root of a checkpoint. Clones share their bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvedValue {
    /// The batch whose checkpoint it is.
    pub batch: BatchId,
    /// The siblings, end to end.
    pub path: Bytes,
    /// Its bytes.
    pub ciphertext: Bytes,
}

impl ProvedValue {
    /// What the largest one takes on the wire.
    pub const MAX_BYTES: usize = 32 * MAX_PATH + 64 * MAX_LIMBS as usize + 16;

    /// The proof's digest is left out, since it follows from the bytes.
    pub fn new(proof: &InclusionProof, ciphertext: Bytes) -> Self {
        Self { batch: proof.batch, path: proof.path.concat().into(), ciphertext }
    }

    /// About what it takes on the wire.
    pub fn size_bytes(&self) -> usize {
        self.path.len() + self.ciphertext.len() + 16
    }

    /// The root that the ledger must have recorded if this is the value of `handle`. `None` if it is malformed.
    pub fn root(&self, handle: Handle) -> Option<B256> {
        (self.size_bytes() <= Self::MAX_BYTES)
            .then(|| climb(leaf(handle, Digest::of(&self.ciphertext)), &self.path))?
    }
}

/// The root above `bottom`, whose siblings lie end to end in `path`. `None` if that is no path.
pub(crate) fn climb(bottom: B256, path: &[u8]) -> Option<B256> {
    let (siblings, []) = path.as_chunks() else { return None };
    (siblings.len() <= MAX_PATH)
        .then(|| siblings.iter().fold(bottom, |below, sibling| branch(below, sibling.into())))
}

/// One operator's signature on a finalized batch's root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    /// The batch that it is about.
    pub batch: BatchId,
    /// Of the batch's block. A height alone would also name the block that takes its place in a restored ledger.
    pub block_hash: B256,
    /// Of the batch's manifest.
    pub root: B256,
    /// The operator's.
    pub signature: Signature,
}

impl Endorsement {
    /// Endorses `root` for this batch of the block with this hash.
    pub fn sign(
        network: &Network,
        operator: &Identity,
        batch: BatchId,
        block_hash: B256,
        root: B256,
    ) -> Self {
        Self {
            batch,
            block_hash,
            root,
            signature: operator.sign(signing_hash(network, batch, block_hash, root)),
        }
    }

    /// The index of the operator that signed, if one did.
    pub fn endorser(&self, network: &Network) -> Option<usize> {
        let hash = signing_hash(network, self.batch, self.block_hash, self.root);
        network.operator_index(self.signature.signer(hash)?)
    }
}

fn signing_hash(network: &Network, batch: BatchId, block_hash: B256, root: B256) -> B256 {
    let message = typed::Checkpoint { batch: batch.0, blockHash: block_hash, root };
    network.signing_hash(network.contracts.checkpoints, &message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_page_is_checked_on_its_own() {
        for size in [1, PAGE_ENTRIES, PAGE_ENTRIES + 1, 2 * PAGE_ENTRIES, 4 * PAGE_ENTRIES + 3] {
            let vote = |n: usize| Vote { handle: Handle(B256::ZERO), digest: Digest::of(&n.to_be_bytes()) };
            let manifest: Vec<_> = (0..size).map(vote).collect();
            let (tree, mut joined) = (Tree::new(&manifest), Vec::new());
            for mut page in tree.pages(&manifest) {
                joined.extend_from_slice(&page.votes);
                assert_eq!(page.is_last, joined.len() == size);
                assert!(page.check(tree.root()).is_some());
                page.votes[0].digest = Digest::of(b"other");
                assert!(page.check(tree.root()).is_none());
            }
            assert_eq!(joined, manifest);
        }
    }

    #[test]
    fn every_entry_proves_its_own_digest_and_no_other() {
        for size in 1..=33 {
            let manifest: Vec<_> = (0..size)
                .map(|n| Vote { handle: Handle(B256::repeat_byte(n)), digest: Digest::of(&[n]) })
                .collect();
            let tree = Tree::new(&manifest);
            for (index, vote) in manifest.iter().enumerate() {
                let proof = InclusionProof { batch: BatchId(2), digest: vote.digest, path: tree.path(index) };
                assert_eq!(proof.root(vote.handle), tree.root());
                assert_ne!(
                    InclusionProof { digest: Digest::of(b"other"), ..proof }.root(vote.handle),
                    tree.root()
                );
            }
        }
    }
}
