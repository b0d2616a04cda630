//! The files that hold packs, one after another.
//!
//! A pack is a complete batch: its values in the manifest's order, in chunks that each have a checksum, and then the
//! levels of its Merkle tree above the chunks. So a value takes one read, and its path to the checkpoint one small read
//! for each level. Digests are not stored, since hashing a chunk takes no longer than reading it.
//!
//! ```text
//! pack     chunk, chunk, ..., the offset of each manifest page's first chunk, tree, checksum
//! chunk    length (u32), number (u32), up to 16 records, zeros up to a multiple of 16 bytes, checksum
//! ```
//!
//! A pack's bytes follow from its batch and its place. A damaged one can therefore be written again where it is.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    num::NonZeroUsize,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::{Buf, BufMut, Bytes};
use lru::LruCache;
use parking_lot::Mutex;
use veilpay_protocol::{
    B256, Digest, Handle, Vote,
    checkpoint::{InclusionProof, ManifestPage, PAGE_ENTRIES, Tree},
};

use super::{
    catalog::Pack,
    record::{
        CHECKSUM_BYTES, Record, append_checksum, damage, has_checksum, numbered_files, open_to_write,
        read_at, sync_folder,
    },
};

const SEGMENT_BYTES: u64 = if cfg!(test) { 1 << 20 } else { 1 << 30 };
const OPEN_SEGMENTS: NonZeroUsize = NonZeroUsize::new(256).unwrap();
const CHUNK_VALUES: usize = 16;
const CHUNKS_PER_PAGE: usize = PAGE_ENTRIES / CHUNK_VALUES;
/// Chunks begin at multiples of this, so that 32 bits can name any.
const ALIGNMENT: usize = 16;
/// Enough for a chunk of values with five limbs.
const FIRST_READ_BYTES: usize = 5696;

/// Where a chunk begins within its pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChunkAt(pub u32);

pub struct Chunk {
    pub at: ChunkAt,
    pub records: Vec<Record>,
    number: usize,
    length: usize,
}

impl Chunk {
    pub fn get(&self, handle: Handle) -> Option<&Record> {
        self.records.iter().find(|record| record.handle == handle)
    }
}

/// Builds one pack in memory.
pub struct Packer {
    pack: Pack,
    salt: u64,
    bytes: Vec<u8>,
    chunk_roots: Vec<B256>,
    pages: Vec<ChunkAt>,
    pub places: Vec<(Handle, ChunkAt)>,
}

impl Packer {
    /// Every call but the last must bring a whole number of manifest pages.
    pub fn add(&mut self, records: &[Record]) {
        for records in records.chunks(CHUNK_VALUES) {
            let (start, number, out) = (self.bytes.len(), self.chunk_roots.len(), &mut self.bytes);
            let at = ChunkAt((start / ALIGNMENT) as u32);
            out.put_u32_le(0);
            out.put_u32_le(number as u32);
            records.iter().for_each(|record| record.write(out));
            let end = (out.len() + CHECKSUM_BYTES).next_multiple_of(ALIGNMENT);
            out.resize(end - CHECKSUM_BYTES, 0);
            (&mut out[start..]).put_u32_le((end - start) as u32);
            append_checksum(out, start, self.salt ^ u64::from(at.0));
            self.pages.extend((number % CHUNKS_PER_PAGE == 0).then_some(at));
            self.chunk_roots.push(Tree::new(&votes_on(records)).root());
            self.places.extend(records.iter().map(|record| (record.handle, at)));
        }
    }

    pub fn finish(mut self) -> (Pack, Vec<u8>) {
        let (start, tree) = (self.bytes.len(), Tree::above(self.chunk_roots));
        self.pages.iter().for_each(|at| self.bytes.put_u32_le(at.0));
        tree.nodes().for_each(|node| self.bytes.put_slice(node.as_slice()));
        append_checksum(&mut self.bytes, start, self.salt);
        (Pack { root: tree.root(), chunk_bytes: start as u64, ..self.pack }, self.bytes)
    }
}

impl Pack {
    fn chunks(&self) -> usize {
        (self.values as usize).div_ceil(CHUNK_VALUES)
    }

    fn pages(&self) -> usize {
        (self.values as usize).div_ceil(PAGE_ENTRIES)
    }

    /// The width of each stored level of the tree, from the chunks' up to the root's.
    fn levels(&self) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(self.chunks()), |&width| (width > 1).then(|| width.div_ceil(2)))
    }

    fn tree_offset(&self) -> usize {
        self.chunk_bytes as usize + size_of::<ChunkAt>() * self.pages()
    }

    pub fn len(&self) -> usize {
        self.tree_offset() + size_of::<B256>() * self.levels().sum::<usize>() + CHECKSUM_BYTES
    }

    /// The segment and the offset of the next pack.
    pub fn next_place(&self) -> (u32, u64) {
        let end = self.offset + self.len() as u64;
        if end < SEGMENT_BYTES { (self.segment, end) } else { (self.segment + 1, 0) }
    }
}

pub struct Segments {
    folder: PathBuf,
    seed: u64,
    open: Mutex<LruCache<u32, Arc<File>>>,
    unsynced: Mutex<BTreeMap<u32, Arc<File>>>,
}

impl Segments {
    /// Segments beyond that of the `last` pack are deleted.
    pub fn open(folder: &Path, seed: u64, last: Option<Pack>) -> io::Result<Self> {
        for ([number], path) in numbered_files(folder)? {
            if last.is_none_or(|last| number > last.segment.into()) {
                fs::remove_file(path)?;
            }
        }
        Ok(Self {
            folder: folder.into(),
            seed,
            open: LruCache::new(OPEN_SEGMENTS).into(),
            unsynced: Mutex::default(),
        })
    }

    /// The root and the length in `pack` are not looked at.
    pub fn packer(&self, pack: Pack) -> Packer {
        let (bytes, places) =
            (Vec::with_capacity(pack.chunks() * FIRST_READ_BYTES), Vec::with_capacity(pack.values as usize));
        Packer { pack, salt: self.salt(&pack), bytes, places, chunk_roots: Vec::new(), pages: Vec::new() }
    }

    pub fn write(&self, pack: &Pack, bytes: &[u8]) -> io::Result<()> {
        let file = self.file(pack.segment)?;
        file.write_all_at(bytes, pack.offset)?;
        self.unsynced.lock().insert(pack.segment, file);
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        let unsynced = std::mem::take(&mut *self.unsynced.lock());
        unsynced.values().try_for_each(|file| file.sync_data())
    }

    pub fn chunk(&self, pack: &Pack, at: ChunkAt) -> io::Result<Chunk> {
        let start = at.0 as usize * ALIGNMENT;
        let room = (pack.chunk_bytes as usize).checked_sub(start).ok_or_else(|| damaged(pack))?;
        let mut bytes = self.read(pack, start, FIRST_READ_BYTES.min(room))?;
        let length = bytes.first_chunk().map_or(0, |&length| u32::from_le_bytes(length) as usize);
        if (bytes.len() + 1..=room).contains(&length) {
            bytes = self.read(pack, start, length)?;
        }
        self.decode(pack, at, &bytes).ok_or_else(|| damaged(pack))
    }

    /// `chunk` must hold the handle.
    pub fn prove(&self, pack: &Pack, chunk: &Chunk, handle: Handle) -> io::Result<InclusionProof> {
        let votes = votes_on(&chunk.records);
        let index = votes.iter().position(|vote| vote.handle == handle).ok_or_else(|| damaged(pack))?;
        let path = [Tree::new(&votes).path(index), self.path(pack, 0, chunk.number)?].concat();
        let proof = InclusionProof { batch: pack.batch, digest: votes[index].digest, path };
        if proof.root(handle) == pack.root { Ok(proof) } else { Err(damaged(pack)) }
    }

    pub fn manifest_page(&self, pack: &Pack, number: usize) -> io::Result<Option<ManifestPage>> {
        if number >= pack.pages() {
            return Ok(None);
        }
        let offset = pack.chunk_bytes as usize + size_of::<ChunkAt>() * number;
        let (mut at, mut votes) =
            (ChunkAt(self.read(pack, offset, size_of::<ChunkAt>())?.get_u32_le()), Vec::new());
        for _ in (number * CHUNKS_PER_PAGE..pack.chunks()).take(CHUNKS_PER_PAGE) {
            let chunk = self.chunk(pack, at)?;
            votes.extend(votes_on(&chunk.records));
            at.0 += (chunk.length / ALIGNMENT) as u32;
        }
        let path = self.path(pack, CHUNKS_PER_PAGE.ilog2() as usize, number * CHUNKS_PER_PAGE)?;
        let page = ManifestPage { votes, path, is_last: number + 1 == pack.pages() };
        page.check(pack.root).map(|_| Some(page)).ok_or_else(|| damaged(pack))
    }

    /// Reads and checks the whole pack.
    pub fn scan(&self, pack: &Pack) -> io::Result<Vec<Chunk>> {
        let bytes = self.read(pack, 0, pack.len())?;
        let chunks = self.intact_chunks(pack, &bytes);
        let is_whole = chunks.len() == pack.chunks()
            && has_checksum(&bytes[pack.chunk_bytes as usize..], self.salt(pack));
        if is_whole { Ok(chunks) } else { Err(damaged(pack)) }
    }

    /// What can still be read of a damaged pack.
    pub fn salvage(&self, pack: &Pack) -> Vec<Record> {
        const PIECE_BYTES: usize = 4096;
        let piece = |start| {
            let length = PIECE_BYTES.min(pack.chunk_bytes as usize - start);
            self.read(pack, start, length).unwrap_or_else(|_| vec![0; length].into())
        };
        let bytes = Vec::from_iter((0..pack.chunk_bytes as usize).step_by(PIECE_BYTES).map(piece)).concat();
        self.intact_chunks(pack, &bytes.into()).into_iter().flat_map(|chunk| chunk.records).collect()
    }

    fn intact_chunks(&self, pack: &Pack, bytes: &Bytes) -> Vec<Chunk> {
        let (mut chunks, mut start) = (Vec::new(), 0);
        while start < pack.chunk_bytes as usize {
            let chunk = self.decode(pack, ChunkAt((start / ALIGNMENT) as u32), &bytes.slice(start..));
            start += chunk.as_ref().map_or(ALIGNMENT, |chunk| chunk.length);
            chunks.extend(chunk);
        }
        chunks
    }

    fn decode(&self, pack: &Pack, at: ChunkAt, bytes: &Bytes) -> Option<Chunk> {
        let mut rest = bytes.clone();
        let (length, number) = (rest.try_get_u32_le().ok()? as usize, rest.try_get_u32_le().ok()? as usize);
        let values = (pack.values as usize).checked_sub(number * CHUNK_VALUES)?.min(CHUNK_VALUES);
        has_checksum(bytes.get(..length)?, self.salt(pack) ^ u64::from(at.0)).then_some(())?;
        let records = (0..values).map(|_| Record::take(&mut rest)).collect::<Option<_>>()?;
        Some(Chunk { at, records, number, length })
    }

    /// The siblings on the way up from this chunk, but for the lowest `skipped` levels.
    fn path(&self, pack: &Pack, skipped: usize, chunk: usize) -> io::Result<Vec<B256>> {
        let (mut path, mut level) = (Vec::new(), pack.tree_offset());
        for (height, width) in pack.levels().enumerate() {
            let sibling = (chunk >> height) ^ 1;
            if height >= skipped && sibling < width {
                path.push(B256::from_slice(&self.read(
                    pack,
                    level + size_of::<B256>() * sibling,
                    size_of::<B256>(),
                )?));
            }
            level += size_of::<B256>() * width;
        }
        Ok(path)
    }

    fn read(&self, pack: &Pack, start: usize, length: usize) -> io::Result<Bytes> {
        read_at(&*self.file(pack.segment)?, pack.offset + start as u64, length)
    }

    /// A segment that is lost comes back empty, and its packs are then found to be damaged.
    fn file(&self, segment: u32) -> io::Result<Arc<File>> {
        if let Some(file) = self.open.lock().get(&segment) {
            return Ok(file.clone());
        }
        let file = Arc::new(open_to_write(&self.folder.join(segment.to_string()))?);
        if file.metadata()?.len() == 0 {
            sync_folder(&self.folder)?;
        }
        self.open.lock().put(segment, file.clone());
        Ok(file)
    }

    fn salt(&self, pack: &Pack) -> u64 {
        self.seed ^ pack.batch.0.rotate_left(32)
    }
}

fn votes_on(records: &[Record]) -> Vec<Vote> {
    records
        .iter()
        .map(|record| Vote { handle: record.handle, digest: Digest::of(&record.ciphertext) })
        .collect()
}

fn damaged(pack: &Pack) -> io::Error {
    damage(format!("the pack of {} does not hold what was written", pack.batch))
}
