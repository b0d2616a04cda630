//! A batch's handles with their digests, from when the first is listed until the batch is complete.

use std::io;

use serde::{Deserialize, Serialize};
use veilpay_protocol::{B256, BatchId, BlockId, Digest, Handle, Tier, Vote, checkpoint::Tree};

use crate::{
    Archive, Home, MANIFESTS, ROOTS,
    archive::{RECORDED_REPEATS, REPEATS, UNRECORDED_REPEATS},
};

/// What a manifest needs to know of a computed handle.
#[derive(Clone, Copy)]
pub struct Resolved {
    pub digest: Digest,
    /// As in its row.
    pub listed_in: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Leaves {
    pub votes: Vec<Vote>,
    /// The handles whose rows point to another block, and so would not lead a prover here.
    pub repeats: Vec<Handle>,
}

/// A manifest, or one program's part of it, whose digests come in any order.
pub struct PartialManifest {
    pub leaves: Leaves,
    block: u64,
    missing: usize,
}

impl PartialManifest {
    pub fn new(block: u64) -> Self {
        Self { leaves: Leaves::default(), block, missing: 0 }
    }

    pub fn push(&mut self, handle: Handle, resolved: Option<Resolved>) {
        let index = self.next_index();
        self.leaves.votes.push(Vote { handle, digest: Digest(B256::ZERO) });
        self.missing += 1;
        if let Some(resolved) = resolved {
            self.fill(index, resolved);
        }
    }

    pub fn fill(&mut self, index: u32, Resolved { digest, listed_in }: Resolved) {
        let vote = &mut self.leaves.votes[index as usize];
        vote.digest = digest;
        self.leaves.repeats.extend((listed_in != self.block).then_some(vote.handle));
        self.missing -= 1;
    }

    /// Drops the repeats that some recorded batch proves already, so that they are not looked up all at once later.
    pub fn forget_proved_repeats(&mut self, archive: &impl Archive) -> io::Result<()> {
        for handle in std::mem::take(&mut self.leaves.repeats) {
            self.leaves.repeats.extend(RECORDED_REPEATS.get(archive, handle)?.is_none().then_some(handle));
        }
        Ok(())
    }

    pub fn next_index(&self) -> u32 {
        self.leaves.votes.len() as u32
    }

    pub fn is_complete(&self) -> bool {
        self.missing == 0
    }

    pub fn handles(&self) -> impl Iterator<Item = Handle> {
        self.leaves.votes.iter().map(|vote| vote.handle)
    }
}

/// A checkpoint on the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    /// The block that holds it.
    pub holder: u64,
    pub root: B256,
}

impl Record {
    /// Which block holds a final record no longer matters.
    pub(crate) fn long_final(root: B256) -> Self {
        Self { holder: 0, root }
    }
}

/// A finalized batch whose every handle is computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CompleteBatch {
    pub block: BlockId,
    pub tier: Tier,
    pub root: B256,
    /// For a best-effort batch or a skipped one, its checkpoint if the others got there first.
    pub record: Option<Record>,
}

impl CompleteBatch {
    pub(crate) fn save(
        archive: &mut impl Archive,
        block: BlockId,
        tier: Tier,
        Leaves { votes, repeats }: Leaves,
    ) -> io::Result<Self> {
        let tree = Tree::new(&votes);
        let batch = Self { block, tier, root: tree.root(), record: None };
        for (index, page) in (0..).zip(tree.pages(&votes)) {
            MANIFESTS.put(archive, (batch.id(), index), &page);
        }
        let mut later = Vec::new();
        for handle in repeats {
            match REPEATS.get(archive, handle)? {
                None => REPEATS.put(archive, handle, &batch.id()),
                Some(first) if first == batch.id() => {}
                Some(_) => later.extend(RECORDED_REPEATS.get(archive, handle)?.is_none().then_some(handle)),
            }
        }
        if !later.is_empty() {
            UNRECORDED_REPEATS.put(archive, batch.id(), &later);
        }
        ROOTS.put(archive, batch.id(), &batch.root);
        Ok(batch)
    }

    pub fn id(&self) -> BatchId {
        BatchId::new(self.block.number, self.tier)
    }
}

/// Lets a complete batch whose record is final prove the handles that it repeats.
pub(crate) fn note_recorded(archive: &mut impl Archive, batch: BatchId) -> io::Result<()> {
    if let Some(repeats) = UNRECORDED_REPEATS.get(archive, batch)? {
        repeats.into_iter().for_each(|handle| RECORDED_REPEATS.put(archive, handle, &batch));
        UNRECORDED_REPEATS.remove(archive, batch);
    }
    Ok(())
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

/// The batches whose checkpoints may prove this handle. If any complete batch lists it, one of these does, and if any
/// such batch has a final record, one of these has.
pub fn batches_listing(archive: &impl Archive, handle: Handle) -> io::Result<Vec<BatchId>> {
    let Some(row) = archive.row(handle)? else { return Ok(Vec::new()) };
    let tiers =
        [Tier::Covered, Tier::BestEffort].into_iter().filter(|_| row.listed_in != Home::UNREAD.number);
    let first = REPEATS.get(archive, handle)?;
    let recorded = if first.is_some() { RECORDED_REPEATS.get(archive, handle)? } else { None };
    Ok(tiers.map(|tier| BatchId::new(row.listed_in, tier)).chain(first).chain(recorded).collect())
}
