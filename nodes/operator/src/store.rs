//! The scheduler's archive, in `fjall`.
//!
//! A batch can stall for half a second, so writes gather in memory, where reads find them, and a thread of
//! its own commits them. Everything here can be rebuilt, so a crash need only leave a consistent past. Whether
//! the disk has kept even that is the matter of [`integrity`](crate::integrity).

use std::{
    fs::File,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::map::HashMap;
use anyhow::{anyhow, ensure};
use bytes::Bytes;
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode, Readable,
    config::{CompressionPolicy, PartitioningPolicy},
};
use parking_lot::Mutex;
use veilpay_node::{BadConfig, folder::create_whole};
use veilpay_protocol::{Handle, wire};
use veilpay_scheduler::{Archive, Row};

use crate::integrity::{Checksum, Integrity};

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
const FORMAT: u8 = 5;
/// No table has the prefix of these.
const FORMAT_KEY: [u8; 1] = [u8::MAX];
const NETWORK_KEY: [u8; 2] = [u8::MAX, 0];
/// Of all rows, and of all entries but these three.
const CHECKSUM_KEY: [u8; 2] = [u8::MAX, 1];

#[derive(Clone)]
pub struct Store(Arc<Inner>);

struct Inner {
    database: Database,
    rows: Keyspace,
    tables: Keyspace,
    integrity: Integrity,
    unwritten: Mutex<Unwritten>,
    /// No snapshot is taken during a commit: if a flush ends meanwhile, it would show half of that.
    commit_or_snapshot: Mutex<()>,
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
    /// `network` names the network whose results it holds. Nothing is known of its integrity before [`Self::check`].
    pub fn open(integrity: &Integrity, network: &str) -> anyhow::Result<Self> {
        create_whole(integrity.folder(), |draft| {
            let Inner { database, tables, .. } = &*Self::with_cache(&Integrity::new(draft), CACHE_BYTES)?.0;
            tables.insert(FORMAT_KEY, [FORMAT])?;
            tables.insert(NETWORK_KEY, network)?;
            tables.insert(CHECKSUM_KEY, Checksum::default().0.to_le_bytes())?;
            database.persist(PersistMode::SyncData)
        })?;
        integrity.check_lists_of_files()?;
        // `fjall` does not open without this empty file, which a person may have taken for a stale one.
        _ = File::create_new(integrity.folder().join("lock"));
        let store = Self::with_cache(integrity, CACHE_BYTES).map_err(|error| integrity.judge(error))?;
        let require =
            |key: &[u8]| store.get(key)?.ok_or_else(|| integrity.condemn("its first entries are gone"));
        let refusal = |reason| anyhow!("{reason}; start on an empty data folder").context(BadConfig);
        ensure!(*require(&FORMAT_KEY)? == [FORMAT], refusal("it was written by another version"));
        ensure!(require(&NETWORK_KEY)? == network, refusal("it belongs to another network"));
        Ok(store)
    }

    fn with_cache(integrity: &Integrity, cache_bytes: u64) -> fjall::Result<Self> {
        let database = Database::builder(integrity.folder())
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
        let (integrity, (unwritten, commit_or_snapshot)) = (integrity.clone(), Default::default());
        Ok(Self(Arc::new(Inner { database, rows, tables, integrity, unwritten, commit_or_snapshot })))
    }

    /// Reads everything, and so finds the store whole or damaged. It blocks, but holds up no other reader or writer.
    pub fn check(&self) -> io::Result<()> {
        let Inner { database, rows, tables, integrity, .. } = &*self.0;
        let snapshot = {
            let _alone = self.0.commit_or_snapshot.lock();
            database.snapshot()
        };
        let mut found = Checksum::default();
        let (judge, started) = (|error| integrity.judge(error), Instant::now());
        for keyspace in [rows, tables] {
            for entry in snapshot.iter(keyspace) {
                let key = entry.key().map_err(judge)?;
                // A look-up goes through filters and indexes, which a scan never reads.
                let value = snapshot.get(keyspace, &key).map_err(judge)?;
                if ![&FORMAT_KEY[..], &NETWORK_KEY, &CHECKSUM_KEY].contains(&&key[..]) {
                    found.replace(&key, None, value.as_deref());
                }
            }
        }
        if self.decode_checksum(snapshot.get(tables, CHECKSUM_KEY))? != found {
            return Err(integrity.condemn("it does not hold what was written to it"));
        }
        integrity.pass();
        tracing::info!(took = ?started.elapsed(), "the store is whole");
        Ok(())
    }

    fn decode_checksum(&self, saved: fjall::Result<Option<fjall::Slice>>) -> io::Result<Checksum> {
        let saved = saved.map_err(|error| self.0.integrity.judge(error))?;
        let sum = saved.and_then(|bytes| Some(u128::from_le_bytes(bytes[..].try_into().ok()?)));
        sum.map(Checksum).ok_or_else(|| self.0.integrity.condemn("its checksum is gone"))
    }

    fn read(&self, keyspace: &Keyspace, key: &[u8]) -> io::Result<Option<fjall::Slice>> {
        keyspace.get(key).map_err(|error| self.0.integrity.judge(error))
    }

    pub fn is_congested(&self) -> bool {
        self.0.unwritten.lock().gathering.bytes > MAX_UNWRITTEN_BYTES
    }

    /// Commits what gathers, until [`Self::close`] or the first error. It blocks.
    pub fn write_behind(&self) -> io::Result<()> {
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
                self.0.database.persist(PersistMode::SyncData).map_err(io::Error::other)?;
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

    fn commit(&self, batch: &Batch) -> io::Result<()> {
        if batch.rows.is_empty() && batch.entries.is_empty() {
            return Ok(());
        }
        let Inner { database, rows, tables, .. } = &*self.0;
        let (mut writes, mut checksum) = (database.batch(), self.decode_checksum(tables.get(CHECKSUM_KEY))?);
        let mut write = |keyspace, key: &[u8], value: Option<&[u8]>| {
            checksum.replace(key, self.read(keyspace, key)?.as_deref(), value);
            match value {
                Some(value) => writes.insert(keyspace, key, value),
                None => writes.remove(keyspace, key),
            }
            io::Result::Ok(())
        };
        for (handle, row) in &batch.rows {
            write(rows, handle.0.as_slice(), row.as_ref().map(wire::encode).as_deref())?;
        }
        for (key, value) in &batch.entries {
            write(tables, key, value.as_deref())?;
        }
        writes.insert(tables, CHECKSUM_KEY, checksum.0.to_le_bytes());
        let _alone = self.0.commit_or_snapshot.lock();
        writes.commit().map_err(io::Error::other)
    }

    fn unwritten<T>(&self, find: impl Fn(&Batch) -> Option<T>) -> Option<T> {
        let unwritten = self.0.unwritten.lock();
        find(&unwritten.gathering).or_else(|| find(&unwritten.committing))
    }
}

impl Archive for Store {
    fn is_whole(&self) -> bool {
        self.0.integrity.is_whole()
    }

    fn row(&self, handle: Handle) -> io::Result<Option<Row>> {
        if let Some(row) = self.unwritten(|batch| batch.rows.get(&handle).cloned()) {
            return Ok(row);
        }
        let value = self.read(&self.0.rows, handle.0.as_slice())?;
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
            None => Ok(self.read(&self.0.tables, key)?.map(Bytes::from_owner)),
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
            .map(|entry| Ok(entry.key().map_err(|error| self.0.integrity.judge(error))?.to_vec()))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, path::Path};

    use veilpay_protocol::{B256, BlockId};

    use super::*;

    impl Store {
        pub fn in_folder(path: &Path) -> anyhow::Result<Self> {
            Self::open(&Integrity::new(&path.join("store")), "a network")
        }

        /// Saves bytes that are no row. To read them fails, though the store holds what was written to it.
        pub fn put_unreadable_row(&self, handle: Handle) {
            let Inner { rows, tables, .. } = &*self.0;
            let mut checksum = self.decode_checksum(tables.get(CHECKSUM_KEY)).unwrap();
            checksum.replace(handle.0.as_slice(), None, Some(&[0xff]));
            rows.insert(handle.0.as_slice(), [0xff]).unwrap();
            tables.insert(CHECKSUM_KEY, checksum.0.to_le_bytes()).unwrap();
        }
    }

    /// It runs itself again with no room for any file, so that its first write is met with a signal.
    #[test]
    fn a_store_whose_creation_was_killed_opens() {
        if let Some(path) = std::env::var_os("DOOMED_STORE") {
            return drop(Store::in_folder(path.as_ref()));
        }
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path();
        let mut shell = std::process::Command::new("sh");
        shell.args(["-c", r#"ulimit -c 0; ulimit -f 0; exec "$0" whose_creation_was_killed"#]);
        let ending = shell.arg(std::env::current_exe().unwrap()).env("DOOMED_STORE", path).output().unwrap();
        assert_eq!(ending.status.code(), None, "it was not killed");
        Store::in_folder(path).unwrap();
    }

    /// The cache is small here, so that a short history outgrows it as a long one outgrows the real one.
    #[test]
    #[cfg(target_os = "linux")]
    fn a_look_up_reads_only_a_few_pages_of_a_long_history() {
        let folder = tempfile::tempdir().unwrap();
        let integrity = Store::in_folder(folder.path()).unwrap().0.integrity.clone();
        let store = Store::with_cache(&integrity, 64 << 10).unwrap();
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

        let mut store = Store::in_folder(folder.path()).unwrap();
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
        let store = Store::in_folder(folder.path()).unwrap();
        holds_the_writes(&store);
        assert_eq!(store.keys(b"a").unwrap(), [b"a kept"]);
        store.check().unwrap();
        assert!(store.is_whole());
    }

    /// The end of a flush lets a new snapshot see a batch that is only half written.
    #[test]
    fn a_store_that_is_checked_while_it_is_written_and_flushed_is_whole() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::in_folder(folder.path()).unwrap();
        let home = BlockId { number: 7, hash: B256::ZERO }.into();
        let handle = |serial: u64| Handle(alloy_primitives::keccak256(serial.to_be_bytes()));
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| {
                for listed_in in 0..300 {
                    let row = Row { home, listed_in, rejected: false, ciphertext: Bytes::new() };
                    let rows = (0..2000).map(|serial| (handle(serial), Some(row.clone()))).collect();
                    store.0.tables.rotate_memtable().unwrap();
                    store.commit(&Batch { rows, ..Batch::default() }).unwrap();
                }
            });
            while !writer.is_finished() {
                store.check().unwrap();
            }
        });
    }

    #[test]
    fn a_store_of_another_version_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        Store::in_folder(folder.path()).unwrap().0.tables.insert(FORMAT_KEY, [FORMAT + 1]).unwrap();
        let error = Store::in_folder(folder.path()).err().unwrap();
        assert!(error.is::<BadConfig>() && format!("{error:#}").contains("empty data folder"), "{error}");
    }

    #[test]
    fn a_store_of_another_network_is_refused_and_kept() {
        let folder = tempfile::tempdir().unwrap();
        let integrity = Store::in_folder(folder.path()).unwrap().0.integrity.clone();
        let error = Store::open(&integrity, "another network").err().unwrap();
        assert!(error.is::<BadConfig>() && format!("{error:#}").contains("another network"), "{error}");
        assert!(!integrity.is_marked());
    }

    /// Each write goes past the checksum, as the loss of a part of a journal does.
    #[test]
    fn one_entry_that_is_lost_outdated_or_back_from_the_dead_condemns_the_store() {
        let handle = Handle(B256::repeat_byte(1));
        let damages: [fn(&Inner) -> fjall::Result<()>; 5] = [
            |store| store.rows.remove(B256::repeat_byte(1).as_slice()),
            |store| store.tables.remove("kept"),
            |store| store.tables.insert("kept", "old"),
            |store| store.tables.insert("removed", "old"),
            |store| store.tables.remove(CHECKSUM_KEY),
        ];
        for damage in damages {
            let folder = tempfile::tempdir().unwrap();
            let mut store = Store::in_folder(folder.path()).unwrap();
            store.close();
            let home = BlockId { number: 7, hash: B256::ZERO }.into();
            store.put_row(
                handle,
                Row { home, listed_in: 7, rejected: false, ciphertext: vec![1; 320].into() },
            );
            ["kept", "removed"].into_iter().for_each(|key| store.set(key.into(), Some("old".into())));
            store.write_behind().unwrap();
            store.set("kept".into(), Some("new".into()));
            store.set("removed".into(), None);
            store.write_behind().unwrap();
            store.check().unwrap();

            damage(&store.0).unwrap();
            drop(store);
            let store = Store::in_folder(folder.path()).unwrap();
            assert!(!store.is_whole(), "it has not been checked");
            store.check().unwrap_err();
            let integrity = store.0.integrity.clone();
            drop(store);
            assert!(integrity.is_damaged() && integrity.discard_if_marked().unwrap());
            assert_eq!(Store::in_folder(folder.path()).unwrap().row(handle).unwrap(), None);
        }
    }

    #[test]
    fn a_store_that_has_lost_any_of_its_files_or_folders_is_whole_or_condemned() {
        fn paths(path: &Path) -> Vec<std::path::PathBuf> {
            let inside = fs::read_dir(path).into_iter().flatten().map(|it| it.unwrap().path());
            let mut found: Vec<_> = inside.flat_map(|it| paths(&it).into_iter().chain([it])).collect();
            found.sort();
            found
        }
        for lost in 0.. {
            let folder = tempfile::tempdir().unwrap();
            let mut store = Store::in_folder(folder.path()).unwrap();
            let (handle, home) = (Handle(B256::ZERO), BlockId { number: 7, hash: B256::ZERO }.into());
            store.close();
            store.put_row(
                handle,
                Row { home, listed_in: 7, rejected: false, ciphertext: vec![1; 320].into() },
            );
            store.write_behind().unwrap();
            drop(store);
            let integrity = Integrity::new(&folder.path().join("store"));
            let Some(lost) = paths(integrity.folder()).into_iter().nth(lost) else {
                return assert!(lost > 3);
            };
            fs::remove_dir_all(&lost).or_else(|_| fs::remove_file(&lost)).unwrap();
            match Store::open(&integrity, "a network").ok().filter(|store| store.check().is_ok()) {
                Some(store) => assert!(store.row(handle).unwrap().is_some(), "{lost:?}"),
                None => assert!(integrity.is_marked(), "{lost:?}"),
            }
        }
    }

    #[test]
    fn a_deleted_lock_file_costs_no_store() {
        let folder = tempfile::tempdir().unwrap();
        drop(Store::in_folder(folder.path()).unwrap());
        fs::remove_file(folder.path().join("store/lock")).unwrap();
        Store::in_folder(folder.path()).unwrap().check().unwrap();
    }

    /// One of these bits would have the database ask for 140 GB, and abort.
    #[test]
    fn a_flipped_bit_in_a_list_of_files_condemns_the_store() {
        let folder = tempfile::tempdir().unwrap();
        let integrity = Store::in_folder(folder.path()).unwrap().0.integrity.clone();
        let list = integrity.folder().join("keyspaces/1/v0");
        let intact = fs::read(&list).unwrap();
        for at in 0..intact.len() {
            let mut bytes = intact.clone();
            bytes[at] ^= 0x80;
            fs::write(&list, bytes).unwrap();
            let integrity = Integrity::new(integrity.folder());
            assert!(Store::open(&integrity, "a network").is_err() && integrity.is_damaged(), "byte {at}");
        }
    }

    #[test]
    fn a_read_that_the_disk_fails_costs_the_store_only_if_the_next_start_fails_too() {
        let folder = tempfile::tempdir().unwrap();
        let start = || Store::in_folder(folder.path()).unwrap();
        let fail = |store: Store| {
            let integrity = store.0.integrity.clone();
            integrity.judge(fjall::Error::Io(rustix::io::Errno::IO.into()));
            assert!(integrity.is_damaged() && integrity.is_worth_restarting());
            integrity.is_marked()
        };
        assert!(!fail(start()), "one error may pass");
        start().check().unwrap();
        assert!(!fail(start()), "the store has been found whole since");
        assert!(fail(start()));
    }

    #[test]
    fn a_machine_that_is_short_of_something_costs_no_store() {
        use rustix::io::Errno;
        let folder = tempfile::tempdir().unwrap();
        let integrity = Integrity::new(&folder.path().join("store"));
        for errno in [Errno::MFILE, Errno::NOMEM, Errno::NOSPC, Errno::ACCESS, Errno::ROFS] {
            integrity.judge(fjall::Error::Io(errno.into()));
            integrity.judge(fjall::Error::Storage(io::Error::from(errno).into()));
        }
        assert!(!integrity.is_damaged() && !integrity.is_marked());
    }
}
