//! The scheduler's archive, in `fjall`.
//!
//! A batch can stall for half a second, so writes gather in memory, where reads find them, and a thread of
//! its own commits them. Everything here can be rebuilt, so a crash need only leave a consistent past.

use std::{
    io,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::map::HashMap;
use anyhow::ensure;
use bytes::Bytes;
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode,
    config::{CompressionPolicy, PartitioningPolicy},
};
use parking_lot::Mutex;
use veilpay_node::folder::create_whole;
use veilpay_protocol::{Handle, wire};
use veilpay_scheduler::{Archive, Row};

const COMMIT_EVERY: Duration = Duration::from_millis(100);
/// Bounds the work that a power cut can undo.
const SYNC_EVERY: Duration = Duration::from_secs(5);
/// Beyond this the disk is not keeping up, and nothing more should be taken in.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;
/// What an entry takes in memory beside its value.
const ENTRY_BYTES: usize = 128;
/// The kernel caches the same files, so a miss here seldom reaches the disk.
const CACHE_BYTES: u64 = 64 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;
/// Raise it with any change to what a row or a table holds.
const FORMAT: u8 = 4;
/// No table has this prefix.
const FORMAT_KEY: [u8; 1] = [u8::MAX];

#[derive(Clone)]
pub struct Store(Arc<Inner>);

struct Inner {
    database: Database,
    rows: Keyspace,
    tables: Keyspace,
    unwritten: Mutex<Unwritten>,
}

#[derive(Default)]
struct Unwritten {
    gathering: Batch,
    committing: Arc<Batch>,
    closed: bool,
}

/// `None` removes a row or an entry.
#[derive(Default)]
struct Batch {
    rows: HashMap<Handle, Option<Row>>,
    entries: HashMap<Vec<u8>, Option<Bytes>>,
    bytes: usize,
}

impl Store {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        create_whole(path, |draft| Self::with_cache(draft, CACHE_BYTES).map(drop))?;
        Self::with_cache(path, CACHE_BYTES)
    }

    fn with_cache(path: &Path, cache_bytes: u64) -> anyhow::Result<Self> {
        let database = Database::builder(path)
            .cache_size(cache_bytes)
            // The first thread leaves compactions to the others, and spins for as long as they all are busy.
            .worker_threads(3)
            .journal_compression(CompressionType::None)
            .open()?;
        let options = || {
            // Keys are random and values do not compress, so compaction should move only the keys.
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
        let (rows, tables) = (database.keyspace("rows", options)?, database.keyspace("tables", options)?);
        match tables.get(FORMAT_KEY)? {
            None if rows.is_empty()? => tables.insert(FORMAT_KEY, [FORMAT])?,
            format => ensure!(
                format.as_deref() == Some(&[FORMAT]),
                "it was written by another version; start on an empty data folder, and it is rebuilt from peers"
            ),
        }
        Ok(Self(Arc::new(Inner { database, rows, tables, unwritten: Mutex::default() })))
    }

    pub fn is_congested(&self) -> bool {
        self.0.unwritten.lock().gathering.bytes > MAX_UNWRITTEN_BYTES
    }

    /// Commits what gathers, until [`Self::close`] or the first error. It blocks.
    pub fn write_behind(&self) -> fjall::Result<()> {
        let mut synced_at = Instant::now();
        loop {
            std::thread::sleep(COMMIT_EVERY);
            let (batch, committed, closed) = {
                let mut unwritten = self.0.unwritten.lock();
                let batch = Arc::new(std::mem::take(&mut unwritten.gathering));
                (batch.clone(), std::mem::replace(&mut unwritten.committing, batch), unwritten.closed)
            };
            drop(committed);
            self.commit(&batch)?;
            if closed || synced_at.elapsed() >= SYNC_EVERY {
                self.0.database.persist(PersistMode::SyncData)?;
                synced_at = Instant::now();
            }
            if closed {
                return Ok(());
            }
        }
    }

    pub fn close(&self) {
        self.0.unwritten.lock().closed = true;
    }

    fn commit(&self, batch: &Batch) -> fjall::Result<()> {
        let Inner { database, rows, tables, .. } = &*self.0;
        let mut writes = database.batch();
        for (handle, row) in &batch.rows {
            match row {
                Some(row) => writes.insert(rows, handle.0.as_slice(), wire::encode(row)),
                None => writes.remove(rows, handle.0.as_slice()),
            }
        }
        for (key, value) in &batch.entries {
            match value {
                Some(value) => writes.insert(tables, &key[..], &value[..]),
                None => writes.remove(tables, &key[..]),
            }
        }
        writes.commit()
    }

    fn unwritten<T>(&self, find: impl Fn(&Batch) -> Option<T>) -> Option<T> {
        let unwritten = self.0.unwritten.lock();
        find(&unwritten.gathering).or_else(|| find(&unwritten.committing))
    }
}

impl Archive for Store {
    fn row(&self, handle: Handle) -> io::Result<Option<Row>> {
        if let Some(row) = self.unwritten(|batch| batch.rows.get(&handle).cloned()) {
            return Ok(row);
        }
        let value = self.0.rows.get(handle.0).map_err(io::Error::other)?;
        value.map(|bytes| wire::decode(&bytes).map_err(io::Error::other)).transpose()
    }

    fn put_row(&mut self, handle: Handle, row: Row) {
        let batch = &mut self.0.unwritten.lock().gathering;
        batch.bytes += ENTRY_BYTES + row.ciphertext.len();
        batch.rows.insert(handle, Some(row));
    }

    fn remove_row(&mut self, handle: Handle) {
        self.0.unwritten.lock().gathering.rows.insert(handle, None);
    }

    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        match self.unwritten(|batch| batch.entries.get(key).cloned()) {
            Some(value) => Ok(value),
            None => Ok(self.0.tables.get(key).map_err(io::Error::other)?.map(Bytes::from_owner)),
        }
    }

    fn set(&mut self, key: Vec<u8>, value: Option<Bytes>) {
        let batch = &mut self.0.unwritten.lock().gathering;
        batch.bytes += ENTRY_BYTES + value.as_ref().map_or(0, Bytes::len);
        batch.entries.insert(key, value);
    }

    fn keys(&self, prefix: &[u8]) -> io::Result<Vec<Vec<u8>>> {
        self.0
            .tables
            .prefix(prefix)
            .map(|entry| Ok(entry.key().map_err(io::Error::other)?.to_vec()))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use veilpay_protocol::{B256, BlockId};

    use super::*;

    /// It runs itself again with no room for any file, so that its first write is met with a signal.
    #[test]
    fn a_store_whose_creation_was_killed_opens() {
        if let Some(path) = std::env::var_os("DOOMED_STORE") {
            return drop(Store::open(path.as_ref()));
        }
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("store");
        let mut shell = std::process::Command::new("sh");
        shell.args(["-c", r#"ulimit -c 0; ulimit -f 0; exec "$0" whose_creation_was_killed"#]);
        let ending = shell.arg(std::env::current_exe().unwrap()).env("DOOMED_STORE", &path).output().unwrap();
        assert_eq!(ending.status.code(), None, "it was not killed");
        Store::open(&path).unwrap();
    }

    /// The cache is small here, so that a short history outgrows it as a long one outgrows the real one.
    #[test]
    #[cfg(target_os = "linux")]
    fn a_look_up_reads_only_a_few_pages_of_a_long_history() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::with_cache(folder.path(), 64 << 10).unwrap();
        let handle = |serial: u64| Handle(alloy_primitives::keccak256(serial.to_be_bytes()));
        let home = BlockId { number: 7, hash: B256::ZERO }.into();
        let row = Row { home, listed_in: 7, rejected: false, ciphertext: vec![1; 320].into() };
        for first in (0..200_000).step_by(20_000) {
            let rows = (first..first + 20_000).map(|serial| (handle(serial), Some(row.clone()))).collect();
            store.commit(&Batch { rows, ..Batch::default() }).unwrap();
            store.0.rows.rotate_memtable_and_wait().unwrap();
        }
        while store.0.database.active_compactions() > 0 {
            std::thread::sleep(COMMIT_EVERY);
        }

        let bytes_read = || -> u64 {
            let io = std::fs::read_to_string("/proc/thread-self/io").unwrap();
            io.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
        };
        let before = bytes_read();
        for serial in 199_500..200_500 {
            assert_eq!(store.row(handle(serial)).unwrap().is_some(), serial < 200_000);
        }
        let each = (bytes_read() - before) / 1000;
        assert!(each < 32 << 10, "each look-up read {each} bytes");
    }

    #[test]
    fn writes_are_read_at_once_and_after_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let block = BlockId { number: 7, hash: B256::repeat_byte(7) };
        let row = Row { home: block.into(), listed_in: 7, rejected: false, ciphertext: vec![1; 320].into() };
        let (kept, removed) = (Handle(B256::repeat_byte(1)), Handle(B256::repeat_byte(2)));
        let value = Bytes::from(vec![2; 1000]);
        let holds_the_writes = |store: &Store| {
            assert_eq!(store.row(kept).unwrap().as_ref(), Some(&row));
            assert_eq!(store.row(removed).unwrap(), None);
            assert_eq!(store.get(b"a kept").unwrap().as_ref(), Some(&value));
            assert_eq!(store.get(b"a removed").unwrap(), None);
        };

        let mut store = Store::open(folder.path()).unwrap();
        store.close();
        store.put_row(removed, row.clone());
        store.set(b"a removed".into(), Some(value.clone()));
        store.write_behind().unwrap();
        store.put_row(kept, row.clone());
        store.remove_row(removed);
        store.set(b"a removed".into(), None);
        store.set(b"a kept".into(), Some(value.clone()));
        store.set(b"b".into(), Some(value.clone()));
        holds_the_writes(&store);

        store.write_behind().unwrap();
        drop(store);
        let store = Store::open(folder.path()).unwrap();
        holds_the_writes(&store);
        assert_eq!(store.keys(b"a").unwrap(), [b"a kept"]);
    }

    #[test]
    fn a_store_of_another_version_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        Store::open(folder.path()).unwrap().0.tables.insert(FORMAT_KEY, [FORMAT + 1]).unwrap();
        let error = Store::open(folder.path()).err().unwrap();
        assert!(error.to_string().contains("empty data folder"), "{error}");
    }
}
