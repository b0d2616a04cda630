//! The scheduler's archive on disk. `docs/store.md` shows the files.
//!
//! A new value is [`loose`]. Once its batch is complete it is [`packed`], and never changes again. With a
//! [`bucket`], only a [`window`] of the packs stays on the disk. The [`tables`] hold
//! the little else that a restart needs. Everything here can be rebuilt, so a crash need only leave a consistent past:
//! packs are synced first, then the tables that speak of them, and only then are their loose copies deleted.

mod bucket;
mod catalog;
mod health;
mod index;
mod integrity;
mod kept;
mod loose;
mod migration;
mod pack;
mod packed;
mod reader;
mod record;
mod run;
mod segments;
mod tables;
#[cfg(test)]
mod tests;
mod upkeep;
mod wanted;
mod watchdog;
mod window;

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
use veilpay_scheduler::{Archive, CompleteBatch, Computed, Home, Listing, Place, Presence, Row};

pub use self::{
    bucket::Bucket,
    health::Damaged,
    integrity::Integrity,
    migration::migrate,
    packed::Found,
    reader::Reader,
    record::Record,
    wanted::Purpose,
    window::{Window, WindowStatus},
};
use self::{
    catalog::Catalog,
    index::Prefer,
    loose::Loose,
    pack::Packer,
    packed::{Located, Packed},
    record::{away, is_away},
    tables::Tables,
    wanted::{Recalled, Wanted},
    watchdog::{FOR_ACCESS, FOR_SYNC, Watchdog},
};

/// Bounds the work that a crash can undo.
const WRITE_EVERY: Duration = Duration::from_millis(100);
const SYNC_EVERY: Duration = Duration::from_secs(5);
/// Beyond this the disk is not keeping up, and nothing more should be taken in.
const MAX_UNWRITTEN_BYTES: usize = 128 << 20;
const TABLE_BYTES_WORTH_A_SYNC: usize = 8 << 20;
/// After a rush, batches are completed several times as fast as one thread packs them.
const PACKS_AT_ONCE: usize = 4;

#[derive(Clone)]
pub struct Store(Arc<Inner>);

struct Inner {
    loose: Loose,
    packed: Packed,
    tables: Tables,
    to_pack: (Sender<Listing>, Receiver<Listing>),
    newly_packed: Mutex<Vec<CompleteBatch>>,
    /// Held to add a pack, and to sync.
    packing: Mutex<()>,
    /// By [`Purpose`].
    wanted: [Wanted; 2],
    recalled: Recalled,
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
        ["catalog", "cut", "drop", "index", "kept", "loose", "moved", "segments", "suspect", "used"]
            .contains(&name)
    })
}

impl Store {
    /// `network` names the network whose results it holds. Nothing is written, and a read may wait, until it [runs](Self::run).
    pub fn open(integrity: &Integrity, network: &str) -> anyhow::Result<Self> {
        Self::open_with(integrity, network, None)
    }

    pub fn open_with(integrity: &Integrity, network: &str, bucket: Option<Bucket>) -> anyhow::Result<Self> {
        let mut tables = Tables::open(integrity, network)?;
        let folder = integrity.folder().with_file_name("values");
        if Catalog::will_drop_packs(&folder) {
            tables = tables.start_anew(network)?;
        }
        let packed = Packed::open(&folder, network, integrity.clone(), bucket)?;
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
            packing: Mutex::default(),
            wanted: Default::default(),
            recalled: Recalled::default(),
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
            ("store-window", &|| packed.keep_window()),
            ("store-uses", &|| packed.keep_logging_uses()),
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

    pub fn window(&self) -> Option<&Window> {
        self.0.packed.window.as_ref()
    }

    pub fn wanted(&self, purpose: Purpose) -> &Wanted {
        &self.0.wanted[purpose as usize]
    }

    /// Takes back an operand that was away.
    pub fn put_recalled(&self, record: &Record) {
        self.0.recalled.put(record);
    }

    /// One that is away is brought back for the streams that wait for a vote on it.
    pub fn value(&self, handle: Handle) -> io::Result<Option<Bytes>> {
        let found = self.records_for(&[handle], Purpose::Vote)?.pop();
        Ok(found.and_then(Found::here).map(|record| record.ciphertext))
    }

    fn records_for(&self, handles: &[Handle], purpose: Purpose) -> io::Result<Vec<Found<Record>>> {
        let records = self.records(handles, purpose == Purpose::Operand)?;
        let away = records.iter().zip(handles).filter(|(found, _)| matches!(found, Found::Away));
        away.for_each(|(_, &handle)| self.wanted(purpose).push(handle));
        Ok(records)
    }

    /// A value is packed before its loose copy is removed, so in this order none is missed.
    fn records(&self, handles: &[Handle], are_operands: bool) -> io::Result<Vec<Found<Record>>> {
        // What is asked for together was mostly made together.
        let mut last: Option<Located> = None;
        let or_packed = |(loose, &handle): (Option<(Home, Record)>, _)| {
            if let Some(record) =
                loose.map(|(_, it)| it).or_else(|| last.as_ref()?.chunk.get(handle).cloned())
            {
                return Ok(Found::Here(record));
            }
            Ok(match self.0.packed.chunk(handle, Prefer::Newest)? {
                Found::Here(located) => {
                    if are_operands {
                        self.0.packed.note_use(&located);
                    }
                    last.insert(located).chunk.get(handle).cloned().map_or(Found::Absent, Found::Here)
                }
                Found::Away => self.0.recalled.get(handle).map_or(Found::Away, Found::Here),
                Found::Absent => Found::Absent,
            })
        };
        let read = || self.0.loose.read(handles)?.into_iter().zip(handles).map(or_packed).collect();
        self.0.watchdog.during(FOR_ACCESS, read)
    }

    fn pack_and_sync(&self) -> io::Result<std::convert::Infallible> {
        let (mut synced_at, mut put_off) = (Instant::now(), Vec::new());
        loop {
            self.0.packed.pause(Duration::ZERO)?;
            let first = self.0.to_pack.1.recv_timeout(WRITE_EVERY);
            let listings =
                Vec::from_iter(first.into_iter().chain(self.0.to_pack.1.try_iter()).take(PACKS_AT_ONCE));
            for (packed, listing) in self.pack_all(&listings).into_iter().zip(listings) {
                match packed {
                    Err(error) if is_away(&error) => put_off.push(listing),
                    batch => self.0.newly_packed.lock().push(batch?),
                }
            }
            if synced_at.elapsed() >= SYNC_EVERY
                || self.0.tables.unwritten_bytes() >= TABLE_BYTES_WORTH_A_SYNC
            {
                self.0.watchdog.during(FOR_SYNC, || self.sync())?;
                synced_at = Instant::now();
                put_off.drain(..).for_each(|listing| _ = self.0.to_pack.0.send(listing));
            }
        }
    }

    /// Each large one gets a thread.
    fn pack_all(&self, listings: &[Listing]) -> Vec<io::Result<CompleteBatch>> {
        let pack = |listing| self.0.watchdog.during(FOR_SYNC, || self.pack_now(listing));
        std::thread::scope(|scope| {
            let thread = || std::thread::Builder::new().name("store-pack".into());
            let large = listings.iter().map(|it| (it.handles.len() > PAGE_ENTRIES).then_some(it));
            let threads = Vec::from_iter(large.map(|it| {
                let listing = it?;
                thread().spawn_scoped(scope, move || pack(listing)).ok()
            }));
            let ends = threads.into_iter().zip(listings).map(|(thread, listing)| match thread {
                Some(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
                None => pack(listing),
            });
            ends.collect()
        })
    }

    /// It fails as [away] if the batch repeats a value that has left the disk since it was planned.
    fn pack_now(&self, Listing { block, tier, handles }: &Listing) -> io::Result<CompleteBatch> {
        if let Some(packed) = self.0.packed.of_block(*block, *tier)? {
            return Ok(packed);
        }
        let mut packer = self.0.packed.packer(*block, *tier, handles.len());
        for page in handles.chunks(PAGE_ENTRIES) {
            let record = |found| match found {
                Found::Here(record) => Ok(record),
                Found::Away => self.gather(*block, handles).and(Err(away())),
                Found::Absent => Err(io::Error::other(format!("a value of block {} is lost", block.number))),
            };
            packer.add(&self.records(page, false)?.into_iter().map(record).collect::<io::Result<Vec<_>>>()?);
        }
        self.add(packer, *block, *tier, handles)
    }

    /// A pack gets its place only here, so that others need not wait while it is built.
    fn add(
        &self,
        packer: Packer,
        block: BlockId,
        tier: Tier,
        handles: &[Handle],
    ) -> io::Result<CompleteBatch> {
        let batch = {
            let _alone = self.0.packing.lock();
            self.0.packed.of_block(block, tier)?.map_or_else(|| self.0.packed.add(packer), Ok)?
        };
        handles.iter().for_each(|&handle| self.0.loose.remove(handle));
        Ok(batch)
    }

    /// Has those of a batch's values brought back that are away, and holds on to the others meanwhile.
    fn gather(&self, block: BlockId, handles: &[Handle]) -> io::Result<()> {
        let packed = Vec::from_iter(handles.iter().copied().filter(|&it| self.0.loose.home(it).is_none()));
        for page in packed.chunks(PAGE_ENTRIES) {
            let here = self.records_for(page, Purpose::Operand)?.into_iter().filter_map(Found::here);
            here.for_each(|record| self.0.loose.put(block.into(), &record));
        }
        Ok(())
    }

    /// Packs a final block's covered batch, of which the scheduler knows nothing yet. `records` are in the manifest's
    /// order. Returns whether each is new here.
    pub fn pack_copy(&self, block: BlockId, records: &[Record]) -> io::Result<Vec<bool>> {
        let (handles, mut are_new) = (Vec::from_iter(records.iter().map(|it| it.handle)), Vec::new());
        for page in handles.chunks(PAGE_ENTRIES) {
            are_new.extend(self.records(page, false)?.iter().map(|it| matches!(it, Found::Absent)));
        }
        let mut packer = self.0.packed.packer(block, Tier::Covered, records.len());
        packer.add(records);
        self.add(packer, block, Tier::Covered, &handles).map(|_| are_new)
    }

    fn sync(&self) -> io::Result<()> {
        let Inner { loose, packed, tables, .. } = &*self.0;
        let (_alone, unused) = (self.0.packing.lock(), loose.take_unused());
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
        let found = self.0.packed.chunk(handle, Prefer::Oldest)?.here();
        Ok(found
            .and_then(|it| Some(row(Place::Packed(it.pack.batch), it.chunk.get(handle)?.clone())))
            .or(loose))
    }

    fn values(&self, handles: &[Handle]) -> io::Result<Vec<Option<Bytes>>> {
        let records = self.records_for(handles, Purpose::Operand)?;
        Ok(records.into_iter().map(|record| Some(record.here()?.ciphertext)).collect())
    }

    fn ask_back(&self, handle: Handle) -> io::Result<Presence> {
        Ok(match self.records_for(&[handle], Purpose::Operand)?.pop() {
            Some(Found::Here(_)) => Presence::Here,
            Some(Found::Away) => Presence::Coming,
            _ => Presence::Absent,
        })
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
