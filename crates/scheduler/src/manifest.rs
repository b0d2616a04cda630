//! A batch's handles with their digests, from when the first is listed until the batch is complete.

use std::io;

use veilpay_protocol::{B256, BatchId, BlockId, Digest, Handle, Tier, Vote, checkpoint::Tree};

use crate::{Archive, MANIFESTS, ROOTS};

/// A manifest, or one program's part of it, whose digests come in any order.
#[derive(Default)]
pub struct PartialManifest {
    pub votes: Vec<Vote>,
    missing: usize,
}

impl PartialManifest {
    pub fn push(&mut self, handle: Handle, digest: Option<Digest>) {
        self.missing += usize::from(digest.is_none());
        self.votes.push(Vote { handle, digest: digest.unwrap_or(Digest(B256::ZERO)) });
    }

    pub fn fill(&mut self, index: u32, digest: Digest) {
        self.votes[index as usize].digest = digest;
        self.missing -= 1;
    }

    pub fn next_index(&self) -> u32 {
        self.votes.len() as u32
    }

    pub fn is_complete(&self) -> bool {
        self.missing == 0
    }

    pub fn handles(&self) -> impl Iterator<Item = Handle> {
        self.votes.iter().map(|vote| vote.handle)
    }
}

/// A checkpoint on the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    /// The block that holds it.
    pub holder: u64,
    pub root: B256,
}

/// A finalized batch whose every handle is computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CompleteBatch {
    pub block: BlockId,
    pub tier: Tier,
    pub root: B256,
    /// For a best-effort batch, its checkpoint if the others got there first.
    pub record: Option<Record>,
}

impl CompleteBatch {
    pub(crate) fn save(archive: &mut impl Archive, block: BlockId, tier: Tier, manifest: Vec<Vote>) -> Self {
        let tree = Tree::new(&manifest);
        let batch = Self { block, tier, root: tree.root(), record: None };
        for (index, page) in (0..).zip(tree.pages(&manifest)) {
            MANIFESTS.put(archive, (batch.id(), index), &page);
        }
        ROOTS.put(archive, batch.id(), &batch.root);
        batch
    }

    pub fn id(&self) -> BatchId {
        BatchId::new(self.block.number, self.tier)
    }
}

/// All pages of a batch's manifest, if the batch is complete.
pub fn whole_manifest(archive: &impl Archive, batch: BatchId) -> io::Result<Option<Vec<Vote>>> {
    let (mut manifest, mut index) = (Vec::new(), 0);
    while let Some(page) = MANIFESTS.get(archive, (batch, index))? {
        manifest.extend(page.votes);
        if page.is_last {
            return Ok(Some(manifest));
        }
        index += 1;
    }
    Ok(None)
}
