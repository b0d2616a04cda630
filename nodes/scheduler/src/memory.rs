//! An archive for tests and simulations.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use alloy_primitives::map::HashMap;
use bytes::Bytes;
use veilpay_protocol::{
    B256, BatchId, BlockId, Digest, Handle, Tier, Vote,
    checkpoint::{InclusionProof, ManifestPage, Tree},
};

use crate::{Archive, CompleteBatch, Computed, Home, Listing, Place, Presence, Row};

/// A clone is what a crash could leave.
#[derive(Default)]
pub struct MemoryArchive {
    pub rows: HashMap<Handle, Row>,
    /// Packed values that have left the disk. They are in no row until they are adopted.
    pub away: BTreeSet<Handle>,
    /// A batch is packed only after so many calls of [`Archive::take_packed`].
    pub packing_delay: usize,
    homes: BTreeSet<Home>,
    packs: BTreeMap<BatchId, Arc<(Vec<Vote>, Tree, BlockId)>>,
    to_pack: Vec<(usize, Listing)>,
    entries: BTreeMap<Vec<u8>, Bytes>,
}

impl Clone for MemoryArchive {
    fn clone(&self) -> Self {
        let (rows, homes, packs) = (self.rows.clone(), self.homes.clone(), self.packs.clone());
        let (away, entries) = (self.away.clone(), self.entries.clone());
        Self { rows, away, homes, packs, to_pack: Vec::new(), entries, ..*self }
    }
}

impl MemoryArchive {
    /// Entries that are kept only while work is undone or unrecorded.
    pub fn temporary_entries(&self) -> usize {
        self.entries.len()
    }

    /// Whether a batch has been handed over, and is not packed yet.
    pub fn is_packing(&self) -> bool {
        !self.to_pack.is_empty()
    }

    /// As a power cut may.
    pub fn lose_loose_values(&mut self, is_lost: impl Fn(Handle) -> bool) {
        self.rows.retain(|&handle, row| matches!(row.place, Place::Packed(_)) || !is_lost(handle));
    }

    pub fn root(&self, batch: BatchId) -> Option<B256> {
        self.packs.get(&batch).map(|pack| pack.1.root())
    }

    pub fn manifest_page(&self, batch: BatchId, page: usize) -> Option<ManifestPage> {
        self.packs.get(&batch).and_then(|pack| pack.1.pages(&pack.0).nth(page))
    }

    /// One for each packed batch that lists the handle.
    pub fn proofs(&self, handle: Handle) -> impl Iterator<Item = InclusionProof> {
        self.packs.iter().filter_map(move |(&batch, pack)| {
            let index = pack.0.iter().position(|vote| vote.handle == handle)?;
            Some(InclusionProof { batch, digest: pack.0[index].digest, path: pack.1.path(index) })
        })
    }

    fn pack_now(&mut self, Listing { block, tier, handles }: Listing) -> CompleteBatch {
        let batch = BatchId::new(block.number, tier);
        let vote = |handle| {
            let row =
                self.rows.get_mut(&handle).expect("a batch is packed only when all its values are there");
            if let Place::Loose(_) = row.place {
                row.place = Place::Packed(batch);
            }
            Vote { handle, digest: Digest::of(&row.ciphertext) }
        };
        let votes: Vec<_> = handles.into_iter().map(vote).collect();
        let tree = Tree::new(&votes);
        CompleteBatch {
            block,
            tier,
            root: self.packs.entry(batch).or_insert((votes, tree, block).into()).1.root(),
            record: None,
        }
    }
}

impl Archive for MemoryArchive {
    fn row(&self, handle: Handle) -> io::Result<Option<Row>> {
        Ok(self.rows.get(&handle).cloned())
    }

    fn ask_back(&self, handle: Handle) -> io::Result<Presence> {
        let elsewhere = if self.away.contains(&handle) { Presence::Coming } else { Presence::Absent };
        Ok(if self.rows.contains_key(&handle) { Presence::Here } else { elsewhere })
    }

    fn put(&mut self, home: Home, rejected: bool, Computed { handle, ciphertext }: &Computed) {
        let (handle, ciphertext) = (*handle, ciphertext.clone());
        if !matches!(self.rows.get(&handle), Some(Row { place: Place::Packed(_), .. })) {
            self.rows.insert(handle, Row { place: Place::Loose(home), rejected, ciphertext });
            self.homes.insert(home);
        }
    }

    fn home(&self, handle: Handle) -> Option<Home> {
        if let Place::Loose(home) = self.rows.get(&handle)?.place { Some(home) } else { None }
    }

    fn homes(&self) -> BTreeSet<Home> {
        self.homes.clone()
    }

    fn discard(&mut self, home: Home) {
        self.homes.remove(&home);
        self.rows.retain(|_, row| row.place != Place::Loose(home));
    }

    fn pack(&mut self, listing: Listing) {
        self.to_pack.push((0, listing));
    }

    fn take_packed(&mut self) -> Vec<CompleteBatch> {
        self.to_pack.iter_mut().for_each(|(calls, _)| *calls += 1);
        let due: Vec<_> = self.to_pack.extract_if(.., |(calls, _)| *calls > self.packing_delay).collect();
        due.into_iter().map(|(_, listing)| self.pack_now(listing)).collect()
    }

    fn is_packed(&self, block: BlockId, tier: Tier) -> io::Result<bool> {
        Ok(self.packs.get(&BatchId::new(block.number, tier)).is_some_and(|pack| pack.2 == block))
    }

    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.entries.get(key).cloned())
    }

    fn set(&mut self, key: Vec<u8>, value: Option<Bytes>) {
        match value {
            Some(value) => self.entries.insert(key, value),
            None => self.entries.remove(&key),
        };
    }

    fn keys(&self, prefix: &[u8]) -> io::Result<Vec<Vec<u8>>> {
        Ok(self.entries.keys().filter(|key| key.starts_with(prefix)).cloned().collect())
    }
}
