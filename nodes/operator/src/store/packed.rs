//! All complete batches: a [`Catalog`] of packs, the [`Segments`] that hold them, and an [`Index`] of their handles.
//!
//! A reader that meets [damage](super::health) waits until it is repaired. So damage costs time, and no caller can mistake it for a
//! value that does not exist. No reader waits for a segment that has left the [`Window`]: it is told that it is away.

use std::{io, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tokio::sync::Notify;
use veilpay_protocol::{
    BatchId, BlockId, Handle, Tier,
    checkpoint::{InclusionProof, ManifestPage},
};
use veilpay_scheduler::CompleteBatch;

use super::{
    Integrity,
    bucket::{Bucket, Fetches, Moved},
    catalog::{Catalog, Pack},
    health::Health,
    index::{Incomplete, Index, Prefer},
    pack::{Chunk, ChunkAt, PackReader, Packer},
    record::{Record, away, read_at},
    run::Entry,
    segments::{SEGMENT_BYTES, Segments},
    window::{LEAST_SEGMENTS, MOVED, Window},
};

const WAIT_FOR_INDEX: Duration = Duration::from_millis(10);
const WAIT_FOR_BUCKET: Duration = Duration::from_secs(1);
/// Any number of packs may repeat one handle. After so many that have left the disk, it counts as away.
const MOST_MOVED_REPEATS: usize = 256;

pub struct Packed {
    pub(super) catalog: Catalog,
    pub(super) index: Index,
    pub(super) segments: Segments,
    pub(super) window: Option<Window>,
    pub(super) integrity: Integrity,
    pub(super) health: Mutex<Health>,
    pub(super) changed: Condvar,
    pub(super) damage_found: Notify,
}

pub enum Found<T> {
    Here(T),
    /// The index lists it, in a segment that is in the bucket.
    Away,
    Absent,
}

impl<T> Found<T> {
    pub fn here(self) -> Option<T> {
        if let Self::Here(found) = self { Some(found) } else { None }
    }
}

pub struct Located {
    pub pack: Pack,
    pub chunk: Chunk,
}

impl Located {
    fn offset(&self) -> u64 {
        self.pack.offset + self.chunk.at.offset() as u64
    }
}

impl Packed {
    pub(super) fn open(
        folder: &Path,
        network: &str,
        integrity: Integrity,
        bucket: Option<Bucket>,
    ) -> anyhow::Result<Self> {
        let catalog = Catalog::open(folder, network)?;
        let has_moved = || folder.join(MOVED).read_dir().is_ok_and(|mut files| files.next().is_some());
        if bucket.is_none() && has_moved() {
            let advice = "a part of this store is in a bucket; put [operator.bucket] back into node.toml";
            return Err(anyhow::anyhow!(advice).context(veilpay_node::BadConfig));
        }
        let index = Index::open(&folder.join("index"), catalog.seed, catalog.len())?;
        let segments = Segments::open(&folder.join("segments"), catalog.last())?;
        let window = bucket.map(|it| Window::open(folder, catalog.seed, catalog.last(), it)).transpose()?;
        let (health, changed, damage_found) = Default::default();
        Ok(Self { catalog, index, segments, window, integrity, health, changed, damage_found })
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

    /// A chunk on the disk that holds the handle.
    pub(super) fn chunk(&self, handle: Handle, prefer: Prefer) -> io::Result<Found<Located>> {
        let mut moved = 0;
        let found = self.find(handle.0.as_slice(), prefer, |entry, pack| {
            let chunk = self.read_unless_moved(entry.pack, &pack, |it| it.chunk(entry.chunk))?;
            let Some(chunk) = chunk.ok().or_else(|| self.kept_chunk(&pack, entry.chunk)) else {
                moved += 1;
                return Ok((moved >= MOST_MOVED_REPEATS).then_some(Found::Away));
            };
            Ok(chunk.get(handle).is_some().then_some(Found::Here(Located { pack, chunk })))
        })?;
        Ok(found.unwrap_or(if moved > 0 { Found::Away } else { Found::Absent }))
    }

    fn kept_chunk(&self, pack: &Pack, at: ChunkAt) -> Option<Chunk> {
        let file = self.window.as_ref()?.kept.file(pack.segment).ok()?;
        self.reader(pack, &|offset, length| read_at(&file, offset, length)).chunk(at).ok()
    }

    /// The first chunk that holds the handle, wherever that is.
    pub(super) fn fetch_chunk(
        &self,
        handle: Handle,
        prefer: Prefer,
        fetches: &Fetches,
    ) -> io::Result<Option<Located>> {
        self.find(handle.0.as_slice(), prefer, |entry, pack| {
            let chunk = self.read(entry.pack, &pack, fetches, |it| it.chunk(entry.chunk))?;
            Ok(chunk.get(handle).is_some().then_some(Located { pack, chunk }))
        })
    }

    /// An operand was read from it.
    pub(super) fn note_use(&self, used: &Located) {
        if let Some(window) = &self.window {
            window.kept.note_use(used.pack.segment, used.offset(), used.chunk.bytes.len());
        }
    }

    /// The same for one that came from the bucket.
    pub(super) fn keep(&self, used: &Located) -> io::Result<()> {
        let Some((window, moved)) = self.window.as_ref().zip(self.moved(used.pack.segment)) else {
            return Ok(());
        };
        window.kept.add(used.pack.segment, moved.len(), used.offset(), &used.chunk.bytes)
    }

    pub(super) fn proved(
        &self,
        handle: Handle,
        is_unsettled: impl Fn(BatchId) -> bool,
        fetches: &Fetches,
    ) -> io::Result<Option<(InclusionProof, Bytes)>> {
        let prove = |entry: Entry, pack: Pack| {
            self.read(entry.pack, &pack, fetches, |reader| {
                let chunk = reader.chunk(entry.chunk)?;
                let proved = |it: &Record| Ok((reader.prove(&chunk, handle)?, it.ciphertext.clone()));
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

    pub(super) fn manifest_page(
        &self,
        batch: BatchId,
        page: u32,
        fetches: &Fetches,
    ) -> io::Result<Option<ManifestPage>> {
        let Some((number, pack)) = self.batch(batch)? else { return Ok(None) };
        self.read(number, &pack, fetches, |it| it.manifest_page(page as usize))
    }

    /// Begins a pack, which has no place yet.
    pub(super) fn packer(&self, block: BlockId, tier: Tier, values: usize) -> Packer {
        let pack = Pack {
            batch: BatchId::new(block.number, tier),
            block_hash: block.hash,
            values: values as u32,
            newest_block: block.number,
            ..Pack::NOTHING
        };
        Packer::new(pack, self.catalog.seed)
    }

    pub(super) fn segment_bytes(&self) -> u64 {
        self.window
            .as_ref()
            .map_or(SEGMENT_BYTES, |it| SEGMENT_BYTES.min(it.bucket.window_bytes / LEAST_SEGMENTS))
    }

    pub(super) fn moved(&self, segment: u32) -> Option<Arc<Moved>> {
        self.window.as_ref()?.moved(segment)
    }

    /// Only one thread at a time may add packs and sync them.
    pub(super) fn add(&self, packer: Packer) -> io::Result<CompleteBatch> {
        let number = self.catalog.len();
        let mut entries: Vec<_> =
            packer.places.iter().map(|(it, chunk)| self.entry(it.0.as_slice(), number, *chunk)).collect();
        let (mut pack, bytes) = packer.finish();
        if let Some(last) = self.catalog.last() {
            let end = last.offset + last.len() as u64;
            let has_room = end < self.segment_bytes() && self.moved(last.segment).is_none();
            (pack.segment, pack.offset) = if has_room { (last.segment, end) } else { (last.segment + 1, 0) };
            pack.newest_block = pack.newest_block.max(last.newest_block);
        }
        entries.push(self.own_entry(number, &pack));
        self.segments.write(&pack, &bytes)?;
        self.catalog.push(pack);
        self.index.add(entries);
        Ok(pack.complete())
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        self.segments.sync()?;
        self.catalog.sync()?;
        // A full segment can leave the disk only once files of the index cover it.
        let in_memory = self.index.view().packs_in_memory();
        let holds_one_back = self.window.is_some()
            && !in_memory.is_empty()
            && self.pack(in_memory.start)?.segment < self.pack(in_memory.end - 1)?.segment;
        self.index.flush_if_full(holds_one_back)
    }

    /// Reads and checks a whole pack, from the bucket if need be. Returns its length, and its entries of the index.
    pub(super) fn scan(&self, number: u32) -> io::Result<(usize, Vec<Entry>)> {
        let pack = self.pack(number)?;
        let chunks = loop {
            if pack.is_dropped() {
                break Vec::new();
            }
            let (window, moved) = match self.read_unless_moved(number, &pack, |it| it.scan())? {
                Ok(chunks) => break chunks,
                Err(moved) => moved,
            };
            match self.reader(&pack, &|offset, length| window.bucket.read(&moved, offset, length)).scan() {
                Ok(chunks) => break chunks,
                Err(error) => moved.note_damage(&error),
            }
            self.pause(WAIT_FOR_BUCKET)?;
        };
        let places = chunks.iter().flat_map(|chunk| chunk.records.iter().map(|it| (it.handle, chunk.at)));
        let entries = places.map(|(handle, chunk)| self.entry(handle.0.as_slice(), number, chunk));
        Ok((pack.len(), entries.chain([self.own_entry(number, &pack)]).collect()))
    }

    fn find<T>(
        &self,
        name: &[u8],
        prefer: Prefer,
        mut pick: impl FnMut(Entry, Pack) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let key = self.index.key(name);
        loop {
            let unless_dropped = |entry: Entry| {
                let pack = self.pack(entry.pack)?;
                if pack.is_dropped() { Ok(None) } else { pick(entry, pack) }
            };
            match self.index.find(&self.index.view(), key, prefer, unless_dropped)? {
                Ok(found) => return Ok(found),
                Err(Incomplete) => self.pause(WAIT_FOR_INDEX)?,
            }
        }
    }

    /// From the disk, or else from what `fetches` has of the bucket.
    fn read<T>(
        &self,
        number: u32,
        pack: &Pack,
        fetches: &Fetches,
        read: impl Fn(&PackReader) -> io::Result<T>,
    ) -> io::Result<T> {
        self.read_unless_moved(number, pack, &read)?.or_else(|(window, moved)| {
            let fetched = |offset, length| window.bucket.try_read(&moved, offset, length, fetches);
            read(&self.reader(pack, &fetched))
                .inspect_err(|error| moved.note_damage(error))
                .map_err(|_| away())
        })
    }

    fn read_unless_moved<T>(
        &self,
        number: u32,
        pack: &Pack,
        read: impl Fn(&PackReader) -> io::Result<T>,
    ) -> io::Result<Result<T, (&Window, Arc<Moved>)>> {
        let moved = || self.window.as_ref().zip(self.moved(pack.segment)).map(Err);
        self.once_repaired(number, || match moved() {
            Some(moved) => Ok(moved),
            // It may have left in between.
            None => self.on_disk(pack, &read).map(Ok).or_else(|error| moved().ok_or(error)),
        })
    }

    pub(super) fn on_disk<T>(&self, pack: &Pack, read: impl FnOnce(&PackReader) -> T) -> T {
        read(
            &self
                .reader(pack, &|offset, length| read_at(&*self.segments.file(pack.segment)?, offset, length)),
        )
    }

    fn reader<'a>(
        &self,
        pack: &'a Pack,
        segment: &'a dyn Fn(u64, usize) -> io::Result<Bytes>,
    ) -> PackReader<'a> {
        PackReader { pack, seed: self.catalog.seed, segment }
    }

    fn entry(&self, name: &[u8], pack: u32, chunk: ChunkAt) -> Entry {
        Entry { key: self.index.key(name), pack, chunk }
    }

    /// The one by which a pack is found from its batch.
    fn own_entry(&self, number: u32, pack: &Pack) -> Entry {
        self.entry(&pack.batch.0.to_le_bytes(), number, ChunkAt(0))
    }
}
