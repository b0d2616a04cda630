//! All complete batches: a [`Catalog`] of packs, the [`Segments`] that hold them, and an [`Index`] of their handles.
//!
//! A reader that meets damage waits until it is repaired. So damage costs time, and no caller can mistake it for a
//! value that does not exist.

use std::{collections::BTreeMap, io, path::Path, time::Duration};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tokio::sync::Notify;
use veilpay_protocol::{
    B256, BatchId, BlockId, Handle, Tier,
    checkpoint::{InclusionProof, ManifestPage},
};
use veilpay_scheduler::CompleteBatch;

use super::{
    Integrity,
    catalog::{Catalog, Pack, is_lost},
    index::{Incomplete, Index, Prefer},
    record::{Record, is_damage},
    run::Entry,
    segments::{Chunk, ChunkAt, Packer, Segments},
};

const WAIT_FOR_INDEX: Duration = Duration::from_millis(10);

pub struct Packed {
    pub(super) catalog: Catalog,
    pub(super) index: Index,
    segments: Segments,
    integrity: Integrity,
    health: Mutex<Health>,
    changed: Condvar,
    damage_found: Notify,
}

#[derive(Default)]
struct Health {
    damaged: BTreeMap<u32, Pack>,
    is_closed: bool,
    has_no_repairs: bool,
}

/// A pack that readers are waiting for.
#[derive(Clone, Copy)]
pub struct Damaged {
    number: u32,
    pack: Pack,
}

impl Damaged {
    pub fn batch(&self) -> CompleteBatch {
        self.pack.complete()
    }

    pub fn values(&self) -> usize {
        self.pack.values as usize
    }
}

impl Packed {
    pub(super) fn open(folder: &Path, network: &str, integrity: Integrity) -> anyhow::Result<Self> {
        let catalog = Catalog::open(folder, network)?;
        let index = Index::open(&folder.join("index"), catalog.seed, catalog.len())?;
        let segments = Segments::open(&folder.join("segments"), catalog.seed, catalog.last())?;
        let (health, changed, damage_found) = Default::default();
        Ok(Self { catalog, index, segments, integrity, health, changed, damage_found })
    }

    pub fn complete(&self, batch: BatchId) -> io::Result<Option<CompleteBatch>> {
        Ok(self.batch(batch)?.map(|(_, pack)| pack.complete()))
    }

    /// The same for a final block. A pack of another block at that height is of a history that is gone.
    pub(super) fn of_block(&self, block: BlockId, tier: Tier) -> io::Result<Option<CompleteBatch>> {
        match self.batch(BatchId::new(block.number, tier))? {
            Some((number, pack)) if pack.block_hash != block.hash => {
                Err(self.cut(number, format!("its block {} is not the ledger's", block.number)))
            }
            found => Ok(found.map(|(_, pack)| pack.complete())),
        }
    }

    /// A block that is newer than every pack is answered from memory.
    fn batch(&self, batch: BatchId) -> io::Result<Option<(u32, Pack)>> {
        if self.catalog.last().is_none_or(|last| last.newest_block < batch.block()) {
            return Ok(None);
        }
        self.find(&batch.0.to_le_bytes(), Prefer::Newest, |entry, pack| {
            Ok((pack.batch == batch).then_some((entry.pack, pack)))
        })
    }

    /// A chunk that holds the handle.
    pub(super) fn chunk(&self, handle: Handle, prefer: Prefer) -> io::Result<Option<(BatchId, Chunk)>> {
        self.find(handle.0.as_slice(), prefer, |entry, pack| {
            let chunk = self.once_repaired(entry.pack, || self.segments.chunk(&pack, entry.chunk))?;
            Ok(chunk.get(handle).is_some().then_some((pack.batch, chunk)))
        })
    }

    /// A batch that `is_unsettled` is used only if no other lists the handle, since its proof does not hold yet.
    pub fn proved(
        &self,
        handle: Handle,
        is_unsettled: impl Fn(BatchId) -> bool,
    ) -> io::Result<Option<(InclusionProof, Bytes)>> {
        let prove = |entry: Entry, pack: Pack| {
            self.once_repaired(entry.pack, || {
                let chunk = self.segments.chunk(&pack, entry.chunk)?;
                let proved =
                    |it: &Record| Ok((self.segments.prove(&pack, &chunk, handle)?, it.ciphertext.clone()));
                chunk.get(handle).map(proved).transpose()
            })
        };
        let mut unsettled = None;
        let settled = self.find(handle.0.as_slice(), Prefer::Newest, |entry, pack| {
            if !is_unsettled(pack.batch) {
                return prove(entry, pack);
            }
            unsettled = unsettled.into_iter().chain([(entry, pack)]).min_by_key(|(entry, _)| entry.pack);
            Ok(None)
        })?;
        unsettled.filter(|_| settled.is_none()).map_or(Ok(settled), |(entry, pack)| prove(entry, pack))
    }

    pub fn manifest_page(&self, batch: BatchId, page: u32) -> io::Result<Option<ManifestPage>> {
        let Some((number, pack)) = self.batch(batch)? else { return Ok(None) };
        self.once_repaired(number, || self.segments.manifest_page(&pack, page as usize))
    }

    /// Begins the next pack. Only one thread may make packs and sync them.
    pub(super) fn packer(&self, block: BlockId, tier: Tier, values: usize) -> Packer {
        let last = self.catalog.last();
        let (segment, offset) = last.map_or((0, 0), |last| last.next_place());
        self.segments.packer(Pack {
            batch: BatchId::new(block.number, tier),
            block_hash: block.hash,
            root: B256::ZERO,
            values: values as u32,
            segment,
            offset,
            chunk_bytes: 0,
            newest_block: last.map_or(0, |last| last.newest_block).max(block.number),
        })
    }

    pub(super) fn add(&self, packer: Packer) -> io::Result<CompleteBatch> {
        let number = self.catalog.len();
        let mut entries: Vec<_> =
            packer.places.iter().map(|(it, chunk)| self.entry(it.0.as_slice(), number, *chunk)).collect();
        let (pack, bytes) = packer.finish();
        entries.push(self.own_entry(number, &pack));
        self.segments.write(&pack, &bytes)?;
        self.catalog.push(pack);
        self.index.add(entries);
        Ok(pack.complete())
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        self.segments.sync()?;
        self.catalog.sync()?;
        self.index.flush_if_full()
    }

    /// Reads and checks a whole pack. Returns its length, and its entries of the index.
    pub(super) fn scan(&self, number: u32) -> io::Result<(usize, Vec<Entry>)> {
        let pack = self.pack(number)?;
        let chunks = self.once_repaired(number, || self.segments.scan(&pack))?;
        let places = chunks.iter().flat_map(|chunk| chunk.records.iter().map(|it| (it.handle, chunk.at)));
        let entries = places.map(|(handle, chunk)| self.entry(handle.0.as_slice(), number, chunk));
        Ok((pack.len(), entries.chain([self.own_entry(number, &pack)]).collect()))
    }

    pub fn next_damaged(&self) -> Option<Damaged> {
        self.health.lock().damaged.last_key_value().map(|(&number, &pack)| Damaged { number, pack })
    }

    /// Returns at once if damage was found since the last call. Only one task may wait.
    pub async fn damage_found(&self) {
        self.damage_found.notified().await;
    }

    pub fn salvage(&self, damaged: &Damaged) -> Vec<Record> {
        self.segments.salvage(&damaged.pack)
    }

    /// `records` are all of the batch, in the manifest's order.
    pub fn repair(&self, damaged: &Damaged, records: &[Record]) -> io::Result<()> {
        let mut packer = self.segments.packer(damaged.pack);
        packer.add(records);
        let (pack, bytes) = packer.finish();
        if pack != damaged.pack {
            return Err(self.give_up(damaged, "the ledger's block is not the one that was stored"));
        }
        self.segments.write(&pack, &bytes)?;
        self.health.lock().damaged.remove(&damaged.number);
        self.changed.notify_all();
        Ok(())
    }

    /// A lost file damages thousands of packs in a row. They go together, or each would cost a wait and a restart.
    pub fn give_up(&self, damaged: &Damaged, reason: &str) -> io::Error {
        let is_damaged = |&number: &u32| {
            self.catalog.get(number).and_then(|pack| self.segments.scan(&pack)).is_err_and(|it| is_lost(&it))
        };
        let first = (0..damaged.number).rev().take_while(is_damaged).last().unwrap_or(damaged.number);
        self.cut(first, format!("{} cannot be repaired: {reason}", damaged.pack.batch))
    }

    /// While a store is being moved, nothing repairs it. A pack that stays damaged is then given up, to be moved again.
    pub(super) fn forgo_repairs(&self) {
        self.health.lock().has_no_repairs = true;
    }

    /// Ends every wait with an error.
    pub(super) fn close(&self) {
        self.health.lock().is_closed = true;
        self.changed.notify_all();
    }

    /// Fails if the store is closed before the time is up.
    pub(super) fn pause(&self, time: Duration) -> io::Result<()> {
        let mut health = self.health.lock();
        self.changed.wait_while_for(&mut health, |health| !health.is_closed, time);
        if health.is_closed { Err(closed()) } else { Ok(()) }
    }

    fn find<T>(
        &self,
        name: &[u8],
        prefer: Prefer,
        mut pick: impl FnMut(Entry, Pack) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let key = self.index.key(name);
        loop {
            match self
                .index
                .find(&self.index.view(), key, prefer, |entry| pick(entry, self.pack(entry.pack)?))?
            {
                Ok(found) => return Ok(found),
                Err(Incomplete) => self.pause(WAIT_FOR_INDEX)?,
            }
        }
    }

    fn once_repaired<T>(&self, number: u32, read: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let error = match read() {
            Err(error) if is_damage(&error) => error,
            outcome => return outcome,
        };
        let pack = self.pack(number)?;
        if self.health.lock().has_no_repairs {
            return read().map_err(|error| self.give_up(&Damaged { number, pack }, &error.to_string()));
        }
        if self.health.lock().damaged.insert(number, pack).is_none() {
            tracing::error!(%error, "a pack is damaged, and is being repaired; check the disk");
            self.damage_found.notify_one();
        }
        self.changed
            .wait_while(&mut self.health.lock(), |it| it.damaged.contains_key(&number) && !it.is_closed);
        self.pause(Duration::ZERO).and_then(|()| read())
    }

    fn pack(&self, number: u32) -> io::Result<Pack> {
        self.catalog
            .get(number)
            .map_err(|error| if is_lost(&error) { self.cut(number, error) } else { error })
    }

    /// The last resort: the operator starts again without this pack and those after it, and catches up.
    fn cut(&self, number: u32, reason: impl std::fmt::Display) -> io::Error {
        self.catalog.cut_at_next_start(number).err().unwrap_or_else(|| self.integrity.condemn(reason))
    }

    fn entry(&self, name: &[u8], pack: u32, chunk: ChunkAt) -> Entry {
        Entry { key: self.index.key(name), pack, chunk }
    }

    /// The one by which a pack is found from its batch.
    fn own_entry(&self, number: u32, pack: &Pack) -> Entry {
        self.entry(&pack.batch.0.to_le_bytes(), number, ChunkAt(0))
    }
}

fn closed() -> io::Error {
    io::Error::new(io::ErrorKind::Interrupted, "the store is closed")
}
