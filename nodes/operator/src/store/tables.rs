//! The scheduler's tables, in `fjall`: where to resume, and the best-effort programs that wait.
//!
//! Writes gather in memory, where reads find them, until they are committed together. Whether the disk has kept them is
//! the matter of [`integrity`](super::integrity).

use std::{
    fs::File,
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use alloy_primitives::map::HashMap;
use anyhow::ensure;
use bytes::Bytes;
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode, Readable,
    config::{CompressionPolicy, PartitioningPolicy},
};
use parking_lot::Mutex;
use veilpay_node::folder::create_whole;
use veilpay_protocol::wire;

use super::{
    integrity::{Checksum, Integrity},
    refusal,
};

/// What an entry takes in memory beside its value.
const ENTRY_BYTES: usize = 128;
/// The kernel caches the same files, so a miss here seldom reaches the disk.
const CACHE_BYTES: u64 = 16 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;
/// Raise it with any change to what a table holds.
const FORMAT: u8 = 6;
/// No table has the prefix of these.
const FORMAT_KEY: [u8; 1] = [u8::MAX];
const NETWORK_KEY: [u8; 2] = [u8::MAX, 0];
/// Of all entries but these three.
const CHECKSUM_KEY: [u8; 2] = [u8::MAX, 1];
const PACKS_KEY: [u8; 2] = [u8::MAX, 2];

/// The seed of a catalog, and how many of its packs the tables rely on.
type Packs = (u64, u32);
/// `None` removes an entry.
type Batch = HashMap<Vec<u8>, Option<Bytes>>;

pub struct Tables {
    pub(super) database: Database,
    keyspace: Keyspace,
    integrity: Integrity,
    unwritten: Mutex<Unwritten>,
    unwritten_bytes: AtomicUsize,
    /// No snapshot is taken during a commit: if a flush ends meanwhile, it would show half of that.
    commit_or_snapshot: Mutex<()>,
}

#[derive(Default)]
struct Unwritten {
    gathering: Batch,
    committing: Arc<Batch>,
}

impl Tables {
    /// Nothing is known of their integrity before [`Self::check`].
    pub fn open(integrity: &Integrity, network: &str) -> anyhow::Result<Self> {
        let (tables, format) = Self::open_any(integrity, network)?;
        ensure!(format == FORMAT, refusal("it was written by another version"));
        Ok(tables)
    }

    /// Also returns their format.
    pub(super) fn open_any(integrity: &Integrity, network: &str) -> anyhow::Result<(Self, u8)> {
        create_whole(integrity.folder(), |draft| {
            let Self { database, keyspace, .. } = Self::unchecked(&Integrity::new(draft))?;
            keyspace.insert(FORMAT_KEY, [FORMAT])?;
            keyspace.insert(NETWORK_KEY, network)?;
            keyspace.insert(CHECKSUM_KEY, Checksum::default().0.to_le_bytes())?;
            database.persist(PersistMode::SyncData)
        })?;
        integrity.check_lists_of_files()?;
        // `fjall` does not open without this empty file, which a person may have taken for a stale one.
        _ = File::create_new(integrity.folder().join("lock"));
        let tables = Self::unchecked(integrity).map_err(|error| integrity.judge(error))?;
        let require =
            |key: &[u8]| tables.get(key)?.ok_or_else(|| integrity.condemn("its first entries are gone"));
        let format = require(&FORMAT_KEY)?.first().copied().unwrap_or(0);
        ensure!(require(&NETWORK_KEY)? == network, refusal("it belongs to another network"));
        Ok((tables, format))
    }

    fn unchecked(integrity: &Integrity) -> fjall::Result<Self> {
        let database = Database::builder(integrity.folder())
            .cache_size(CACHE_BYTES)
            // The first thread leaves compactions to the others, and spins for as long as they all are busy.
            .worker_threads(3)
            .journal_compression(CompressionType::None)
            .open()?;
        let options = || {
            // Values do not compress, so compaction should move only the keys.
            let values =
                KvSeparationOptions::default().separation_threshold(128).compression(CompressionType::None);
            KeyspaceCreateOptions::default()
                .with_kv_separation(Some(values))
                .data_block_compression_policy(CompressionPolicy::disabled())
                .max_memtable_size(MEMTABLE_BYTES)
                // In one piece these outgrow what the cache admits, and then each look-up reads them anew.
                .filter_block_partitioning_policy(PartitioningPolicy::all(true))
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
        };
        let (keyspace, integrity) = (database.keyspace("tables", options)?, integrity.clone());
        let (unwritten, unwritten_bytes, commit_or_snapshot) = Default::default();
        Ok(Self { database, keyspace, integrity, unwritten, unwritten_bytes, commit_or_snapshot })
    }

    /// Should a crash leave a part of the old ones, the next start finds them damaged.
    pub fn start_anew(self, network: &str) -> anyhow::Result<Self> {
        let integrity = self.integrity.clone();
        drop(self);
        std::fs::remove_dir_all(integrity.folder())?;
        Self::open(&integrity, network)
    }

    pub fn check(&self) -> io::Result<()> {
        self.check_with(None)
    }

    /// The checksum of an older format covers a second keyspace.
    pub(super) fn check_with(&self, second: Option<&Keyspace>) -> io::Result<()> {
        let snapshot = {
            let _alone = self.commit_or_snapshot.lock();
            self.database.snapshot()
        };
        let (mut found, judge) = (Checksum::default(), |error| self.integrity.judge(error));
        for keyspace in [&self.keyspace].into_iter().chain(second) {
            for entry in snapshot.iter(keyspace) {
                let key = entry.key().map_err(judge)?;
                // A look-up goes through filters and indexes, which a scan never reads.
                let value = snapshot.get(keyspace, &key).map_err(judge)?;
                if ![&FORMAT_KEY[..], &NETWORK_KEY, &CHECKSUM_KEY].contains(&&key[..]) {
                    found.replace(&key, None, value.as_deref());
                }
            }
        }
        if self.decode_checksum(snapshot.get(&self.keyspace, CHECKSUM_KEY))? != found {
            return Err(self.integrity.condemn("it does not hold what was written to it"));
        }
        self.integrity.pass();
        Ok(())
    }

    pub fn is_whole(&self) -> bool {
        self.integrity.is_whole()
    }

    pub fn packs(&self) -> io::Result<Option<Packs>> {
        self.get(&PACKS_KEY)?.map(|bytes| wire::decode(&bytes).map_err(io::Error::other)).transpose()
    }

    pub fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        let unwritten = {
            let Unwritten { gathering, committing } = &*self.unwritten.lock();
            gathering.get(key).or_else(|| committing.get(key)).cloned()
        };
        unwritten.map_or_else(|| Ok(self.read(key)?.map(Bytes::from_owner)), Ok)
    }

    pub fn set(&self, key: Vec<u8>, value: Option<Bytes>) {
        self.unwritten_bytes.fetch_add(ENTRY_BYTES + value.as_ref().map_or(0, Bytes::len), Relaxed);
        self.unwritten.lock().gathering.insert(key, value);
    }

    pub fn keys(&self, prefix: &[u8]) -> io::Result<Vec<Vec<u8>>> {
        let key =
            |entry: fjall::Guard| Ok(entry.key().map_err(|error| self.integrity.judge(error))?.to_vec());
        self.keyspace.prefix(prefix).map(key).collect()
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten_bytes.load(Relaxed)
    }

    /// Saves what has gathered, and syncs it.
    pub fn commit(&self, packs: Packs) -> io::Result<()> {
        let batch = {
            let mut unwritten = self.unwritten.lock();
            if unwritten.gathering.is_empty() {
                return Ok(());
            }
            unwritten.gathering.insert(PACKS_KEY.into(), Some(wire::encode(&packs).into()));
            unwritten.committing = Arc::new(std::mem::take(&mut unwritten.gathering));
            unwritten.committing.clone()
        };
        self.unwritten_bytes.store(0, Relaxed);
        self.write(&batch)?;
        self.unwritten.lock().committing = Arc::default();
        self.database.persist(PersistMode::SyncData).map_err(io::Error::other)
    }

    fn write(&self, batch: &Batch) -> io::Result<()> {
        let (mut writes, mut checksum) =
            (self.database.batch(), self.decode_checksum(self.keyspace.get(CHECKSUM_KEY))?);
        for (key, value) in batch {
            checksum.replace(key, self.read(key)?.as_deref(), value.as_deref());
            match value {
                Some(value) => writes.insert(&self.keyspace, &key[..], &value[..]),
                None => writes.remove(&self.keyspace, &key[..]),
            }
        }
        writes.insert(&self.keyspace, CHECKSUM_KEY, checksum.0.to_le_bytes());
        let _alone = self.commit_or_snapshot.lock();
        writes.commit().map_err(io::Error::other)
    }

    fn decode_checksum(&self, saved: fjall::Result<Option<fjall::Slice>>) -> io::Result<Checksum> {
        let saved = saved.map_err(|error| self.integrity.judge(error))?;
        let sum = saved.and_then(|bytes| Some(u128::from_le_bytes(bytes[..].try_into().ok()?)));
        sum.map(Checksum).ok_or_else(|| self.integrity.condemn("its checksum is gone"))
    }

    fn read(&self, key: &[u8]) -> io::Result<Option<fjall::Slice>> {
        self.keyspace.get(key).map_err(|error| self.integrity.judge(error))
    }
}

#[cfg(test)]
mod tests;
