//! The blocks that still need something: to be finished, to become final, or to be cleared away.

use std::{collections::BTreeMap, io, sync::Arc};

use veilpay_protocol::{B256, Block, BlockId, Digest, Handle, Vote, checkpoint::Tree};

use crate::{Archive, Home, Seal};

/// What a dropped transaction computed is kept this many blocks past finality, in case it is sent again.
const KEEP_ABANDONED_BLOCKS: u64 = 8;

/// A canonical block with operations, until it is sealed.
pub struct OpenBlock {
    pub id: BlockId,
    pub manifest: Vec<Vote>,
    /// Entries of the manifest that have no digest yet.
    pub missing: usize,
    /// Made for this block's chains, and discarded with it.
    pub partial_sums: Vec<Handle>,
}

impl OpenBlock {
    pub fn new(id: BlockId) -> Self {
        Self { id, manifest: Vec::new(), missing: 0, partial_sums: Vec::new() }
    }

    /// Adds an entry to the manifest, and returns its index.
    pub fn list(&mut self, handle: Handle, digest: Option<Digest>) -> usize {
        self.missing += usize::from(digest.is_none());
        self.manifest.push(Vote { handle, digest: digest.unwrap_or(Digest(B256::ZERO)) });
        self.manifest.len() - 1
    }

    pub fn seal(&self) -> Seal {
        Seal { block: self.id, root: Tree::new(&self.manifest).root() }
    }
}

#[derive(Default)]
pub struct Blocks {
    pub open: BTreeMap<u64, OpenBlock>,
    pub abandoned: Vec<Arc<Block>>,
    pub finalized: u64,
}

impl Blocks {
    /// A row's home is stale if its block was reverted, whether or not this process saw that happen.
    pub fn is_canonical(&self, archive: &impl Archive, home: Home) -> io::Result<bool> {
        let id = match self.open.get(&home.number) {
            Some(open) => Some(open.id),
            None => archive.seal(home.number)?.map(|seal| seal.block),
        };
        Ok(id.map(Home::from) == Some(home))
    }

    pub fn fill(&mut self, block: u64, index: usize, digest: Digest) {
        let open = self.open.get_mut(&block).expect("a block stays open while an entry is missing");
        open.manifest[index].digest = digest;
        open.missing -= 1;
    }

    /// Takes the block out if it is final and complete.
    pub fn close(&mut self, block: u64) -> Option<OpenBlock> {
        let done = block <= self.finalized && self.open.get(&block)?.missing == 0;
        done.then(|| self.open.remove(&block)).flatten()
    }

    /// Removes the ciphertexts of handles that only long-abandoned blocks emitted.
    pub fn reclaim(&mut self, archive: &mut impl Archive) -> io::Result<()> {
        let finalized = self.finalized;
        for block in self.abandoned.extract_if(.., |block| block.number + KEEP_ABANDONED_BLOCKS <= finalized)
        {
            for computation in block.computations() {
                if archive.row(computation.result)?.is_some_and(|row| row.home == block.id().into()) {
                    archive.remove_row(computation.result);
                }
            }
        }
        Ok(())
    }
}
