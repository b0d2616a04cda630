//! The scheduler's archive on disk. `docs/operators.md` shows the files.
//!
//! A new value is [`loose`]. Once its batch is complete it is [`packed`], and never moves again. The [`tables`] hold
//! the little else that a restart needs. Everything here can be rebuilt, so a crash need only leave a consistent past:
//! packs are synced first, then the tables that speak of them, and only then are their loose copies deleted.

mod catalog;
mod index;
mod integrity;
mod loose;
mod migration;
mod packed;
mod record;
mod run;
mod segments;
mod tables;
#[cfg(test)]
mod tests;
mod upkeep;
mod watchdog;

use std::{
    collections::BTreeSet,
    fs, io,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::anyhow;
use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use veilpay_node::{
    BadConfig,
    folder::{check_is_own, is_of_a_database},
};
use veilpay_protocol::{BatchId, BlockId, Handle, Tier, checkpoint::PAGE_ENTRIES};
use veilpay_scheduler::{Archive, CompleteBatch, Computed, Home, Listing, Place, Row};

use self::{
    index::Prefer,
    loose::Loose,
    packed::Packed,
    segments::Chunk,
    tables::Tables,
    watchdog::{FOR_ACCESS, FOR_SYNC, Watchdog},
};
pub use self::{integrity::Integrity, migration::migrate, packed::Damaged, record::Record};

/// Bounds the work that a crash can undo.
const WRITE_EVERY: Duration = Duration::from_millis(100);
const SYNC_EVERY: Duration = Duration::from_secs(5);
/// Beyond this the disk is not keeping up, and nothing more should be taken in.
const MAX_UNWRITTEN_BYTES: usize = 128 << 20;
const TABLE_BYTES_WORTH_A_SYNC: usize = 8 << 20;

#[derive(Clone)]
pub struct Store(Arc<Inner>);

struct Inner {
    loose: Loose,
    packed: Packed,
    tables: Tables,
    to_pack: (Sender<Listing>, Receiver<Listing>),
    newly_packed: Mutex<Vec<CompleteBatch>>,
    watchdog: Watchdog,
}

fn refusal(reason: &str) -> anyhow::Error {
    anyhow!("{reason}; start on an empty data folder").context(BadConfig)
}

/// Any of these is deleted if it seems to be damaged, or has been moved.
pub fn check_folders(data: &std::path::Path) -> anyhow::Result<()> {
    for tables in ["store", "old-store", "spent-store"] {
        check_is_own(&data.join(tables), is_of_a_database)?;
    }
    check_is_own(&data.join("values"), |name| {
        ["catalog", "cut", "index", "loose", "segments", "suspect"].contains(&name)
    })
}

impl Store {
    /// `network` names the network whose results it holds. Nothing is written, and a read may wait, until it [runs](Self::run).
    pub fn open(integrity: &Integrity, network: &str) -> anyhow::Result<Self> {
        let mut tables = Tables::open(integrity, network)?;
        let folder = integrity.folder().with_file_name("values");
        let packed = Packed::open(&folder, network, integrity.clone())?;
        let loose = Loose::open(&folder.join("loose"), packed.catalog.seed)?;
        record::sync_folder(&folder)?;
        if tables
            .packs()?
            .is_some_and(|(seed, packs)| seed != packed.catalog.seed || packs > packed.catalog.len())
        {
            tracing::error!("packs are lost, so the ledger will be read again to find which; check the disk");
            tables = tables.start_anew(network)?;
        }
        let (to_pack, newly_packed) = (crossbeam_channel::unbounded(), Mutex::default());
        Ok(Self(Arc::new(Inner {
            loose,
            packed,
            tables,
            to_pack,
            newly_packed,
            watchdog: Watchdog::default(),
        })))
    }

    /// Writes, packs and checks, until [`Self::close`] or the first error. It blocks.
    pub fn run(&self) -> io::Result<()> {
        let Inner { loose, packed, watchdog, .. } = &*self.0;
        let write = || loop {
            packed.pause(WRITE_EVERY).and_then(|()| watchdog.during(FOR_ACCESS, || loose.write()))?;
        };
        let duties: [(_, &(dyn Fn() -> io::Result<std::convert::Infallible> + Sync)); _] = [
            ("store-write", &write),
            ("store-pack", &|| self.pack_and_sync()),
            ("store-index", &|| packed.keep_index()),
            ("store-scrub", &|| packed.scrub()),
        ];
        let errors = Mutex::new(Vec::new());
        let fail = |error: io::Error| {
            errors.lock().extend(Some(error).filter(|it| it.kind() != io::ErrorKind::Interrupted));
            self.close();
        };
        std::thread::scope(|scope| {
            for (name, duty) in duties {
                let thread = std::thread::Builder::new().name(name.into());
                _ = thread.spawn_scoped(scope, || duty().map_err(fail)).map_err(fail);
            }
        });
        errors.into_inner().into_iter().next().map_or_else(|| loose.write().and_then(|()| self.sync()), Err)
    }

    pub fn close(&self) {
        self.0.packed.close();
    }

    /// Reads all tables, and so finds them whole or damaged. It blocks, but holds up no other reader or writer.
    pub fn check_tables(&self) -> io::Result<()> {
        self.0.tables.check()
    }

    pub fn is_congested(&self) -> bool {
        self.0.loose.unwritten_bytes() + self.0.tables.unwritten_bytes() > MAX_UNWRITTEN_BYTES
    }

    /// Whether a use of it has been waiting for long, as on a disk that hangs, or for a repair.
    pub fn is_stalled(&self, now: Instant) -> bool {
        self.0.watchdog.is_overdue(now)
    }

    /// For proofs, manifests and repairs.
    pub fn packs(&self) -> &Packed {
        &self.0.packed
    }

    pub fn value(&self, handle: Handle) -> io::Result<Option<Bytes>> {
        Ok(self.values(&[handle])?.pop().flatten())
    }

    /// A value is packed before its loose copy is removed, so in this order none is missed.
    fn records(&self, handles: &[Handle]) -> io::Result<Vec<Option<Record>>> {
        // What is asked for together was mostly made together.
        let mut last: Option<Chunk> = None;
        let or_packed = |(loose, &handle): (Option<(Home, Record)>, _)| {
            if let Some(record) = loose.map(|(_, it)| it).or_else(|| last.as_ref()?.get(handle).cloned()) {
                return Ok(Some(record));
            }
            let found = self.0.packed.chunk(handle, Prefer::Newest)?;
            Ok(found.and_then(|(_, chunk)| last.insert(chunk).get(handle).cloned()))
        };
        let read = || self.0.loose.read(handles)?.into_iter().zip(handles).map(or_packed).collect();
        self.0.watchdog.during(FOR_ACCESS, read)
    }

    fn pack_and_sync(&self) -> io::Result<std::convert::Infallible> {
        let mut synced_at = Instant::now();
        loop {
            self.0.packed.pause(Duration::ZERO)?;
            if let Ok(listing) = self.0.to_pack.1.recv_timeout(WRITE_EVERY) {
                let batch = self.0.watchdog.during(FOR_SYNC, || self.pack_now(&listing))?;
                self.0.newly_packed.lock().push(batch);
            }
            if synced_at.elapsed() >= SYNC_EVERY
                || self.0.tables.unwritten_bytes() >= TABLE_BYTES_WORTH_A_SYNC
            {
                self.0.watchdog.during(FOR_SYNC, || self.sync())?;
                synced_at = Instant::now();
            }
        }
    }

    fn pack_now(&self, Listing { block, tier, handles }: &Listing) -> io::Result<CompleteBatch> {
        if let Some(packed) = self.0.packed.of_block(*block, *tier)? {
            return Ok(packed);
        }
        let mut packer = self.0.packed.packer(*block, *tier, handles.len());
        for page in handles.chunks(PAGE_ENTRIES) {
            let records = self.records(page)?.into_iter().collect::<Option<Vec<_>>>();
            packer.add(
                &records
                    .ok_or_else(|| io::Error::other(format!("a value of block {} is lost", block.number)))?,
            );
        }
        let batch = self.0.packed.add(packer)?;
        handles.iter().for_each(|&handle| self.0.loose.remove(handle));
        Ok(batch)
    }

    fn sync(&self) -> io::Result<()> {
        let Inner { loose, packed, tables, .. } = &*self.0;
        let unused = loose.take_unused();
        packed.sync()?;
        tables.commit((packed.catalog.seed, packed.catalog.len()))?;
        unused.into_iter().for_each(|file| _ = fs::remove_file(file));
        loose.compact()
    }
}

impl Archive for Store {
    fn is_whole(&self) -> bool {
        self.0.tables.is_whole()
    }

    fn row(&self, handle: Handle) -> io::Result<Option<Row>> {
        let row = |place, Record { rejected, ciphertext, .. }| Row { place, rejected, ciphertext };
        let loose =
            self.0.loose.read(&[handle])?.pop().flatten().map(|(home, it)| row(Place::Loose(home), it));
        let found = self.0.packed.chunk(handle, Prefer::Oldest)?;
        Ok(found
            .and_then(|(batch, chunk)| Some(row(Place::Packed(batch), chunk.get(handle)?.clone())))
            .or(loose))
    }

    fn values(&self, handles: &[Handle]) -> io::Result<Vec<Option<Bytes>>> {
        Ok(self.records(handles)?.into_iter().map(|record| Some(record?.ciphertext)).collect())
    }

    fn put(&mut self, home: Home, rejected: bool, value: &Computed) {
        self.0.loose.put(home, &Record { handle: value.handle, rejected, ciphertext: &value.ciphertext[..] });
    }

    fn home(&self, handle: Handle) -> Option<Home> {
        self.0.loose.home(handle)
    }

    fn homes(&self) -> BTreeSet<Home> {
        self.0.loose.homes()
    }

    fn discard(&mut self, home: Home) {
        self.0.loose.discard(home);
    }

    fn pack(&mut self, listing: Listing) {
        _ = self.0.to_pack.0.send(listing);
    }

    fn take_packed(&mut self) -> Vec<CompleteBatch> {
        std::mem::take(&mut self.0.newly_packed.lock())
    }

    fn is_packed(&self, block: BlockId, tier: Tier) -> io::Result<bool> {
        Ok(self
            .0
            .packed
            .complete(BatchId::new(block.number, tier))?
            .is_some_and(|batch| batch.block == block))
    }

    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.0.tables.get(key)
    }

    fn set(&mut self, key: Vec<u8>, value: Option<Bytes>) {
        self.0.tables.set(key, value);
    }

    fn keys(&self, prefix: &[u8]) -> io::Result<Vec<Vec<u8>>> {
        self.0.tables.keys(prefix)
    }
}
