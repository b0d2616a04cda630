//! Ciphertexts and sealed blocks, in `fjall`.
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
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode,
    config::{CompressionPolicy, PartitioningPolicy},
};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use veilpay_protocol::{BlockId, Handle, Vote, wire};
use veilpay_scheduler::{Archive, Home, Row, Seal};

const COMMIT_EVERY: Duration = Duration::from_millis(100);
/// Bounds the work that a power cut can undo.
const SYNC_EVERY: Duration = Duration::from_secs(5);
/// Beyond this the disk is not keeping up, and no more work should start.
const MAX_UNWRITTEN_ROWS: usize = 200_000;
const CACHE_BYTES: u64 = 128 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;
const SETTLED_KEY: &[u8] = b"settled";
/// Drafts share the manifests' keyspace, since each keyspace has a write buffer of its own.
const DRAFT_PREFIX: &[u8] = b"draft";

#[derive(Clone)]
pub struct Store(Arc<Inner>);

struct Inner {
    database: Database,
    rows: Keyspace,
    seals: Keyspace,
    manifests: Keyspace,
    drafts_at_start: Vec<Home>,
    unwritten: Mutex<Unwritten>,
}

#[derive(Default)]
struct Unwritten {
    gathering: Batch,
    committing: Arc<Batch>,
    closed: bool,
}

#[derive(Default)]
struct Batch {
    /// `None` removes the row.
    rows: HashMap<Handle, Option<Row>>,
    seals: HashMap<u64, (Seal, Vec<Vote>)>,
    /// `None` removes the draft.
    drafts: HashMap<Home, Option<Vec<Handle>>>,
    settled: Option<BlockId>,
}

impl Store {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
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
        let manifests = database.keyspace("manifests", options)?;
        let drafts = manifests
            .prefix(DRAFT_PREFIX)
            .map(|draft| Ok(wire::decode(&draft.key()?[DRAFT_PREFIX.len()..])?));
        Ok(Self(Arc::new(Inner {
            drafts_at_start: drafts.collect::<anyhow::Result<_>>()?,
            rows: database.keyspace("rows", options)?,
            manifests,
            seals: database.keyspace("seals", options)?,
            unwritten: Mutex::default(),
            database,
        })))
    }

    pub fn manifest(&self, block: u64) -> io::Result<Option<Vec<Vote>>> {
        match self.unwritten(|batch| batch.seals.get(&block).map(|(_, manifest)| manifest.clone())) {
            Some(manifest) => Ok(Some(manifest)),
            None => read(&self.0.manifests, &block.to_be_bytes()),
        }
    }

    /// The block that a restart resumes after.
    pub fn settled(&self) -> io::Result<Option<BlockId>> {
        read(&self.0.seals, SETTLED_KEY)
    }

    pub fn put_settled(&self, block: BlockId) {
        self.0.unwritten.lock().gathering.settled = Some(block);
    }

    pub fn is_congested(&self) -> bool {
        self.0.unwritten.lock().gathering.rows.len() > MAX_UNWRITTEN_ROWS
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
        let Inner { database, rows, seals, manifests, .. } = &*self.0;
        let mut writes = database.batch();
        for (handle, row) in &batch.rows {
            match row {
                Some(row) => writes.insert(rows, handle.0.as_slice(), wire::encode(row)),
                None => writes.remove(rows, handle.0.as_slice()),
            }
        }
        for (block, (seal, manifest)) in &batch.seals {
            writes.insert(seals, block.to_be_bytes(), wire::encode(seal));
            writes.insert(manifests, block.to_be_bytes(), wire::encode(manifest));
        }
        for (&block, handles) in &batch.drafts {
            match handles {
                Some(handles) => writes.insert(manifests, draft_key(block), wire::encode(handles)),
                None => writes.remove(manifests, draft_key(block)),
            }
        }
        if let Some(settled) = &batch.settled {
            writes.insert(seals, SETTLED_KEY, wire::encode(settled));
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
        self.unwritten(|batch| batch.rows.get(&handle).cloned())
            .map_or_else(|| read(&self.0.rows, handle.0.as_slice()), Ok)
    }

    fn seal(&self, block: u64) -> io::Result<Option<Seal>> {
        match self.unwritten(|batch| batch.seals.get(&block).map(|(seal, _)| *seal)) {
            Some(seal) => Ok(Some(seal)),
            None => read(&self.0.seals, &block.to_be_bytes()),
        }
    }

    fn put_row(&mut self, handle: Handle, row: Row) {
        self.0.unwritten.lock().gathering.rows.insert(handle, Some(row));
    }

    fn remove_row(&mut self, handle: Handle) {
        self.0.unwritten.lock().gathering.rows.insert(handle, None);
    }

    fn put_seal(&mut self, seal: Seal, manifest: Vec<Vote>) {
        self.0.unwritten.lock().gathering.seals.insert(seal.block.number, (seal, manifest));
    }

    fn put_draft(&mut self, block: Home, handles: Vec<Handle>) {
        self.0.unwritten.lock().gathering.drafts.insert(block, Some(handles));
    }

    fn draft(&self, block: Home) -> io::Result<Option<Vec<Handle>>> {
        self.unwritten(|batch| batch.drafts.get(&block).cloned())
            .map_or_else(|| read(&self.0.manifests, &draft_key(block)), Ok)
    }

    fn remove_draft(&mut self, block: Home) {
        self.0.unwritten.lock().gathering.drafts.insert(block, None);
    }

    fn drafts(&self) -> Vec<Home> {
        self.0.drafts_at_start.clone()
    }
}

fn draft_key(block: Home) -> Vec<u8> {
    [DRAFT_PREFIX, &wire::encode(&block)].concat()
}

fn read<T: DeserializeOwned>(keyspace: &Keyspace, key: &[u8]) -> io::Result<Option<T>> {
    let value = keyspace.get(key).map_err(io::Error::other)?;
    value.map(|bytes| wire::decode(&bytes).map_err(io::Error::other)).transpose()
}

#[cfg(test)]
mod tests {
    use veilpay_protocol::B256;

    use super::*;

    /// The cache is small here, so that a short history outgrows it as a long one outgrows the real one.
    #[test]
    #[cfg(target_os = "linux")]
    fn a_look_up_reads_only_a_few_pages_of_a_long_history() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::with_cache(folder.path(), 64 << 10).unwrap();
        let handle = |serial: u64| Handle(alloy_primitives::keccak256(serial.to_be_bytes()));
        let home = BlockId { number: 7, hash: B256::ZERO }.into();
        let row = Row { home, rejected: false, ciphertext: vec![1; 320].into() };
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
        let row = Row { home: block.into(), rejected: false, ciphertext: vec![1; 320].into() };
        let (kept, removed) = (Handle(B256::repeat_byte(1)), Handle(B256::repeat_byte(2)));
        let rival = Home::from(BlockId { number: 7, hash: B256::ZERO });
        let holds_the_writes = |store: &Store| {
            assert_eq!(store.row(kept).unwrap().as_ref(), Some(&row));
            assert_eq!(store.row(removed).unwrap(), None);
            assert_eq!(store.seal(7).unwrap().unwrap().block, block);
            assert_eq!(store.draft(rival).unwrap(), Some(vec![removed]));
            assert_eq!(store.draft(block.into()).unwrap(), None);
        };

        let mut store = Store::open(folder.path()).unwrap();
        store.close();
        store.put_row(removed, row.clone());
        store.put_draft(block.into(), vec![kept]);
        store.write_behind().unwrap();
        store.put_row(kept, row.clone());
        store.remove_row(removed);
        store.remove_draft(block.into());
        store.put_draft(rival, vec![removed]);
        store.put_seal(Seal { block, root: B256::ZERO }, Vec::new());
        store.put_settled(block);
        holds_the_writes(&store);

        store.write_behind().unwrap();
        drop(store);
        let store = Store::open(folder.path()).unwrap();
        holds_the_writes(&store);
        assert_eq!(store.settled().unwrap(), Some(block));
        assert_eq!(store.drafts(), [rival]);
    }
}
