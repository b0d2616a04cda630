//! The blocks that still need something: to be finished, to become final, or to be cleared away.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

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

pub struct Blocks {
    pub open: BTreeMap<u64, OpenBlock>,
    pub finalized: u64,
    /// Of any fork, and of earlier processes too.
    drafts: BTreeSet<Home>,
}

impl Blocks {
    pub fn new(archive: &impl Archive) -> Self {
        Self { open: BTreeMap::new(), finalized: 0, drafts: archive.drafts().into_iter().collect() }
    }

    /// Call it before any row is given this block for its home.
    pub fn draft(&mut self, archive: &mut impl Archive, block: &Block) {
        let handles: Vec<_> = block.computations().map(|computation| computation.result).collect();
        if !handles.is_empty() && self.drafts.insert(block.id().into()) {
            archive.put_draft(block.id().into(), handles);
        }
    }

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

    /// Drops the drafts of final blocks, and the ciphertexts of handles that only long-abandoned blocks emitted.
    pub fn reclaim(&mut self, archive: &mut impl Archive) -> io::Result<()> {
        let decided = self.drafts.iter().take_while(|block| block.number <= self.finalized);
        for block in decided.copied().collect::<Vec<_>>() {
            if !self.is_canonical(archive, block)? {
                if block.number + KEEP_ABANDONED_BLOCKS > self.finalized {
                    continue;
                }
                for handle in archive.draft(block)?.unwrap_or_default() {
                    if archive.row(handle)?.is_some_and(|row| row.home == block) {
                        archive.remove_row(handle);
                    }
                }
            }
            archive.remove_draft(block);
            self.drafts.remove(&block);
        }
        Ok(())
    }
}
