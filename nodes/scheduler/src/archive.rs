//! What an operator keeps on disk: ciphertexts, complete batches, and a few tables.
//!
//! A ciphertext is **loose** until a batch that lists it is complete, and **packed** from then on.

use std::{collections::BTreeSet, io, marker::PhantomData};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use veilpay_protocol::{
    Address, B256, BatchId, BlockId, Digest, Handle, Program, ProgramId, Tier, Vote, wire,
};

/// The block that a restart resumes after.
pub const SETTLED: Table<(), BlockId> = Table::new(2);
/// The newest final block that has been taken in. The store may hold results of any up to it.
pub const LAST_FINAL: Table<(), BlockId> = Table::new(8);
/// By block, the best-effort batches that are unfinished or not yet recorded for good.
pub(crate) const BACKLOG: Table<u64, StoredBatch> = Table::new(5);
/// For those with programs of a second executor, how many come before these.
pub(crate) const FIRST_EXECUTORS: Table<u64, u32> = Table::new(10);
/// The programs of the unfinished ones.
pub(crate) const PROGRAMS: Table<ProgramId, Program> = Table::new(6);
/// Those of them that covered work of a final block has paid for, and its sponsor.
pub(crate) const PAID_FOR: Table<ProgramId, Address> = Table::new(7);
/// By page, the covered tasks for which memory had no room. Only the process that wrote one reads it.
pub(crate) const SHELF: Table<u64, Bytes> = Table::new(9);

/// A handle's ciphertext. It is the same whichever job, worker or peer it came from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Computed {
    pub handle: Handle,
    pub ciphertext: Bytes,
}

impl Computed {
    pub fn vote(&self) -> Vote {
        Vote { handle: self.handle, digest: Digest::of(&self.ciphertext) }
    }
}

/// What an operator lacks of a batch whose checkpoint is on the ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    pub batch: BatchId,
    pub root: B256,
    pub missing: Vec<Handle>,
}

/// The first block that emits a handle. If that block is abandoned, so is the handle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Home {
    pub number: u64,
    /// Enough of the block's hash to tell it from its rivals, since every loose value carries one.
    hash: [u8; 8],
}

impl Home {
    /// Of an operand that was fetched before its block was read. Any block that emits it takes it over.
    pub(crate) const UNREAD: Self = Self { number: u64::MAX, hash: [0; 8] };

    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.number) << 64 | u128::from(u64::from_be_bytes(self.hash))).to_be_bytes()
    }

    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        let word = u128::from_be_bytes(bytes);
        Self { number: (word >> 64) as u64, hash: (word as u64).to_be_bytes() }
    }
}

impl From<BlockId> for Home {
    fn from(block: BlockId) -> Self {
        Self { number: block.number, hash: std::array::from_fn(|index| block.hash[index]) }
    }
}

/// All that is known of a computed handle.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub place: Place,
    /// An input whose proof failed.
    pub rejected: bool,
    pub ciphertext: Bytes,
}

/// What keeps a value in the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Loose(Home),
    /// The first batch that it was packed with.
    Packed(BatchId),
}

/// Where an operand is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Here,
    /// It has left the disk. It is being brought back, and will then be [adopted](crate::Engine::adopt).
    Coming,
    Absent,
}

/// The distinct handles of a final batch, in the order of its manifest.
pub struct Listing {
    pub block: BlockId,
    pub tier: Tier,
    pub handles: Vec<Handle>,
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
    pub fn id(&self) -> BatchId {
        BatchId::new(self.block.number, self.tier)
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

/// What the disk keeps of a best-effort batch.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoredBatch {
    pub block: BlockId,
    /// Both fall to zero when the batch is packed, and its programs are deleted.
    pub programs: u32,
    pub operations: u64,
    /// The root of its checkpoint, once that is in a final block.
    pub recorded_root: Option<B256>,
}

/// Reads see all earlier writes. A crash may lose any loose value. It may also lose the newest packs and the newest
/// writes to tables, but the tables never keep a write without all earlier writes and packs.
///
/// An old packed value may leave the disk. No read waits for it, so it looks absent to all but [`Self::ask_back`].
pub trait Archive {
    /// Whether it is known to have lost nothing else. Until then, what it holds is right, but may not be all.
    fn is_whole(&self) -> bool {
        true
    }

    fn row(&self, handle: Handle) -> io::Result<Option<Row>>;

    /// The ciphertexts of these handles. Those that have left the disk are [coming](Presence::Coming) from then on.
    fn values(&self, handles: &[Handle]) -> io::Result<Vec<Option<Bytes>>> {
        handles.iter().map(|&handle| Ok(self.row(handle)?.map(|row| row.ciphertext))).collect()
    }

    /// The same for one handle, without its ciphertext.
    fn ask_back(&self, handle: Handle) -> io::Result<Presence> {
        Ok(if self.row(handle)?.is_some() { Presence::Here } else { Presence::Absent })
    }

    /// Adds a loose value, or gives one another home. This and the next five do not wait for the disk.
    fn put(&mut self, home: Home, rejected: bool, value: &Computed);
    /// `None` unless the value is loose.
    fn home(&self, handle: Handle) -> Option<Home>;
    /// The homes of all loose values.
    fn homes(&self) -> BTreeSet<Home>;
    /// Forgets the loose values of this home.
    fn discard(&mut self, home: Home);
    /// Has a batch packed, all of whose values are here. It does no harm if that was done before.
    fn pack(&mut self, listing: Listing);
    /// The batches whose packing has ended since the last call.
    fn take_packed(&mut self) -> Vec<CompleteBatch>;

    fn is_packed(&self, block: BlockId, tier: Tier) -> io::Result<bool>;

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
