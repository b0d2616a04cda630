//! What an operator keeps on disk: finished ciphertexts, and the tables of everything else.

use std::{collections::BTreeMap, io, marker::PhantomData};

use alloy_primitives::map::HashMap;
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use veilpay_protocol::{B256, BatchId, BlockId, Handle, Program, ProgramId, checkpoint::ManifestPage, wire};

use crate::{backlog::StoredBatch, manifest::Leaves};

/// The root of each finalized batch whose every handle is computed.
pub const ROOTS: Table<BatchId, B256> = Table::new(0);
/// The leaves under each of those roots, by page.
pub const MANIFESTS: Table<(BatchId, u32), ManifestPage> = Table::new(1);
/// The block that a restart resumes after.
pub const SETTLED: Table<(), BlockId> = Table::new(2);
/// For a handle that several blocks emit: the first complete batch that lists it outside its row's `listed_in`.
pub(crate) const REPEATS: Table<Handle, BatchId> = Table::new(3);
/// The handles of each block that is not known to be final. Should the block be abandoned, perhaps while the
/// operator is down, nothing else can say which rows it left.
pub(crate) const DRAFTS: Table<Home, Vec<Handle>> = Table::new(4);
/// By block, the best-effort batches that are unfinished or not yet recorded for good.
pub(crate) const BACKLOG: Table<u64, StoredBatch> = Table::new(5);
/// The programs of the unfinished ones, and the results of those programs that are done.
pub(crate) const PROGRAMS: Table<ProgramId, Program> = Table::new(6);
pub(crate) const RESULTS: Table<ProgramId, Leaves> = Table::new(7);
/// The batch in `REPEATS` may go unrecorded for long. So each later one keeps its repeats here until its record is
/// final, and they then point to it. Once a handle does, no batch need keep it.
pub(crate) const UNRECORDED_REPEATS: Table<BatchId, Vec<Handle>> = Table::new(8);
pub(crate) const RECORDED_REPEATS: Table<Handle, BatchId> = Table::new(9);

/// The first block that emits a handle. If that block is abandoned, so is the handle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Home {
    pub number: u64,
    /// Enough of the block's hash to tell it from its rivals, since every row carries one.
    hash: [u8; 8],
}

impl Home {
    /// Of an operand that was fetched before its block was read. Any block that emits it takes it over.
    pub(crate) const UNREAD: Self = Self { number: u64::MAX, hash: [0; 8] };
}

impl From<BlockId> for Home {
    fn from(block: BlockId) -> Self {
        Self { number: block.number, hash: std::array::from_fn(|index| block.hash[index]) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub home: Home,
    /// Where to look first for its proof: the number of its first home. It never changes, so each batch of another
    /// block knows at once that it has to note the handle in `REPEATS`.
    pub listed_in: u64,
    /// An input whose proof failed.
    pub rejected: bool,
    pub ciphertext: Bytes,
}

/// Reads see all earlier writes. A crash may lose the newest writes, but never one without all after it.
pub trait Archive {
    /// Whether it is known to have lost nothing else. Until then, what it holds is right, but may not be all.
    fn is_whole(&self) -> bool {
        true
    }

    fn row(&self, handle: Handle) -> io::Result<Option<Row>>;
    fn put_row(&mut self, handle: Handle, row: Row);
    fn remove_row(&mut self, handle: Handle);

    /// The entries of all the [`Table`]s.
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>>;
    /// `None` removes the entry.
    fn set(&mut self, key: Vec<u8>, value: Option<Bytes>);
    /// Called only before the first write.
    fn keys(&self, prefix: &[u8]) -> io::Result<Vec<Vec<u8>>>;
}

/// A typed map inside an [`Archive`].
pub struct Table<K, V> {
    prefix: u8,
    types: PhantomData<fn(K) -> V>,
}

impl<K: Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> Table<K, V> {
    const fn new(prefix: u8) -> Self {
        Self { prefix, types: PhantomData }
    }

    pub fn get(&self, archive: &impl Archive, key: K) -> io::Result<Option<V>> {
        archive.get(&self.key(key))?.map(|bytes| wire::decode(&bytes).map_err(io::Error::other)).transpose()
    }

    /// Whether this key of an [`Archive`] is one of the table's.
    pub fn owns(&self, key: &[u8]) -> bool {
        key.first() == Some(&self.prefix)
    }

    /// For an entry that other entries say is there.
    pub(crate) fn require(&self, archive: &impl Archive, key: K) -> io::Result<V> {
        self.get(archive, key)?.ok_or_else(|| lost(std::any::type_name::<V>()))
    }

    pub fn put(&self, archive: &mut impl Archive, key: K, value: &V) {
        archive.set(self.key(key), Some(wire::encode(value).into()));
    }

    pub(crate) fn remove(&self, archive: &mut impl Archive, key: K) {
        archive.set(self.key(key), None);
    }

    pub(crate) fn keys(&self, archive: &impl Archive) -> io::Result<Vec<K>> {
        let keys = archive.keys(&[self.prefix])?;
        keys.iter().map(|key| wire::decode(&key[1..]).map_err(io::Error::other)).collect()
    }

    fn key(&self, key: K) -> Vec<u8> {
        wire::encode(&(self.prefix, key))
    }
}

pub(crate) fn lost(what: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("the store has lost {what}; start on an empty data folder"))
}

/// An archive for tests and simulations.
#[derive(Clone, Debug, Default)]
pub struct MemoryArchive {
    pub rows: HashMap<Handle, Row>,
    entries: BTreeMap<Vec<u8>, Bytes>,
}

impl MemoryArchive {
    /// Entries that are kept only while a block is undecided or work is undone.
    pub fn temporary_entries(&self) -> usize {
        self.entries.range(vec![DRAFTS.prefix]..vec![RECORDED_REPEATS.prefix]).count()
    }
}

impl Archive for MemoryArchive {
    fn row(&self, handle: Handle) -> io::Result<Option<Row>> {
        Ok(self.rows.get(&handle).cloned())
    }

    fn put_row(&mut self, handle: Handle, row: Row) {
        self.rows.insert(handle, row);
    }

    fn remove_row(&mut self, handle: Handle) {
        self.rows.remove(&handle);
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
