//! Proofs of handles against their batches' checkpoints.

use std::{collections::HashMap, io, sync::Arc, time::Instant};

use veilpay_protocol::{
    BatchId, Digest, Handle, Tier, Vote,
    checkpoint::{InclusionProof, Tree},
};
use veilpay_scheduler::{Archive, whole_manifest};

use crate::{memo::Memo, store::Store};

/// A call ends after this many blocks, or once it has hashed this many leaves. The caller asks again for the
/// rest, and others have their turn in between.
const MAX_BLOCKS: usize = 64;
const MAX_HASHED_LEAVES: usize = 1 << 14;
/// About 40 MB.
const KEPT_LEAVES: usize = 1 << 18;

struct IndexedTree {
    tree: Tree,
    leaves: HashMap<Handle, (usize, Digest)>,
}

impl IndexedTree {
    fn new(manifest: &[Vote]) -> Self {
        let leaves = manifest.iter().enumerate().map(|(index, vote)| (vote.handle, (index, vote.digest)));
        Self { tree: Tree::new(manifest), leaves: leaves.collect() }
    }
}

pub struct Prover {
    trees: Memo<BatchId, Arc<IndexedTree>>,
}

impl Prover {
    pub fn new() -> Self {
        Self { trees: Memo::new(KEPT_LEAVES, |tree| tree.leaves.len()) }
    }

    pub fn prove(&self, store: &Store, handles: &[Handle]) -> io::Result<Vec<Option<InclusionProof>>> {
        let mut blocks: Vec<(u64, Vec<usize>)> = Vec::new();
        for (at, &handle) in handles.iter().enumerate() {
            let Some(row) = store.row(handle)? else { continue };
            match blocks.iter().position(|&(block, _)| block == row.home.number) {
                Some(known) => blocks[known].1.push(at),
                None if blocks.len() < MAX_BLOCKS => blocks.push((row.home.number, vec![at])),
                None => {}
            }
        }
        let (mut proofs, mut hashed_leaves, now) = (vec![None; handles.len()], 0, Instant::now());
        for (block, mut unproved) in blocks {
            if hashed_leaves >= MAX_HASHED_LEAVES {
                break;
            }
            for batch in [Tier::Covered, Tier::BestEffort].map(|tier| BatchId::new(block, tier)) {
                if unproved.is_empty() {
                    break;
                }
                let build = || {
                    let manifest = whole_manifest(store, batch)?;
                    hashed_leaves += manifest.as_ref().map_or(0, Vec::len);
                    Ok(manifest.map(|manifest| Arc::new(IndexedTree::new(&manifest))))
                };
                let Some(indexed) = self.trees.get(batch, now, build)? else { continue };
                unproved.retain(|&at| {
                    let proof =
                        |&(index, digest)| InclusionProof { batch, digest, path: indexed.tree.path(index) };
                    proofs[at] = indexed.leaves.get(&handles[at]).map(proof);
                    proofs[at].is_none()
                });
            }
        }
        Ok(proofs)
    }
}
