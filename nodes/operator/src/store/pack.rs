//! The bytes of one pack.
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

use std::io;

use bytes::{Buf, BufMut, Bytes};
use veilpay_protocol::{
    B256, Digest, Handle, Vote,
    checkpoint::{InclusionProof, ManifestPage, PAGE_ENTRIES, Tree},
};

use super::{
    catalog::Pack,
    record::{CHECKSUM_BYTES, Record, append_checksum, damage, has_checksum},
};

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
    pub bytes: Bytes,
    number: usize,
}

impl ChunkAt {
    pub fn offset(self) -> usize {
        self.0 as usize * ALIGNMENT
    }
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
    /// The root and the length in `pack` are not looked at.
    pub fn new(pack: Pack, seed: u64) -> Self {
        let (bytes, places) =
            (Vec::with_capacity(pack.chunks() * FIRST_READ_BYTES), Vec::with_capacity(pack.values as usize));
        Self { pack, salt: pack.salt(seed), bytes, places, chunk_roots: Vec::new(), pages: Vec::new() }
    }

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

    fn salt(&self, seed: u64) -> u64 {
        seed ^ self.batch.0.rotate_left(32)
    }
}

/// Reads one pack, wherever its segment is.
pub struct PackReader<'a> {
    pub pack: &'a Pack,
    pub seed: u64,
    /// Gives so many bytes from this offset of the segment.
    pub segment: &'a dyn Fn(u64, usize) -> io::Result<Bytes>,
}

impl PackReader<'_> {
    pub fn chunk(&self, at: ChunkAt) -> io::Result<Chunk> {
        let start = at.offset();
        let room = (self.pack.chunk_bytes as usize).checked_sub(start).ok_or_else(|| self.damaged())?;
        let mut bytes = self.read(start, FIRST_READ_BYTES.min(room))?;
        let length = bytes.first_chunk().map_or(0, |&length| u32::from_le_bytes(length) as usize);
        if (bytes.len() + 1..=room).contains(&length) {
            bytes = self.read(start, length)?;
        }
        self.decode(at, &bytes).ok_or_else(|| self.damaged())
    }

    /// `chunk` must hold the handle.
    pub fn prove(&self, chunk: &Chunk, handle: Handle) -> io::Result<InclusionProof> {
        let votes = votes_on(&chunk.records);
        let index = votes.iter().position(|vote| vote.handle == handle).ok_or_else(|| self.damaged())?;
        let path = [Tree::new(&votes).path(index), self.path(0, chunk.number)?].concat();
        let proof = InclusionProof { batch: self.pack.batch, digest: votes[index].digest, path };
        if proof.root(handle) == self.pack.root { Ok(proof) } else { Err(self.damaged()) }
    }

    pub fn manifest_page(&self, number: usize) -> io::Result<Option<ManifestPage>> {
        if number >= self.pack.pages() {
            return Ok(None);
        }
        let (first, is_last) = (number * CHUNKS_PER_PAGE, number + 1 == self.pack.pages());
        let offset = self.pack.chunk_bytes as usize + size_of::<ChunkAt>() * number;
        let (bounds, path) =
            (self.read(offset, 2 * size_of::<ChunkAt>()), self.path(CHUNKS_PER_PAGE.ilog2() as usize, first));
        let (mut bounds, end) = (bounds?, self.pack.chunk_bytes as usize);
        let (mut at, next) = (ChunkAt(bounds.get_u32_le()), ChunkAt(bounds.get_u32_le()));
        let length = if is_last { end } else { next.offset().min(end) }.checked_sub(at.offset());
        let (mut bytes, mut votes) =
            (self.read(at.offset(), length.ok_or_else(|| self.damaged())?)?, Vec::new());
        for _ in (first..self.pack.chunks()).take(CHUNKS_PER_PAGE) {
            let chunk = self.decode(at, &bytes).ok_or_else(|| self.damaged())?;
            votes.extend(votes_on(&chunk.records));
            at.0 += (chunk.bytes.len() / ALIGNMENT) as u32;
            bytes.advance(chunk.bytes.len());
        }
        let page = ManifestPage { votes, path: path?, is_last };
        page.check(self.pack.root).map(|_| Some(page)).ok_or_else(|| self.damaged())
    }

    /// Reads and checks the whole pack.
    pub fn scan(&self) -> io::Result<Vec<Chunk>> {
        let bytes = self.read(0, self.pack.len())?;
        let chunks = self.intact_chunks(&bytes);
        let is_whole = chunks.len() == self.pack.chunks()
            && has_checksum(&bytes[self.pack.chunk_bytes as usize..], self.pack.salt(self.seed));
        if is_whole { Ok(chunks) } else { Err(self.damaged()) }
    }

    /// What can still be read of a damaged pack.
    pub fn salvage(&self) -> Vec<Record> {
        const PIECE_BYTES: usize = 4096;
        let piece = |start| {
            let length = PIECE_BYTES.min(self.pack.chunk_bytes as usize - start);
            self.read(start, length).unwrap_or_else(|_| vec![0; length].into())
        };
        let bytes =
            Vec::from_iter((0..self.pack.chunk_bytes as usize).step_by(PIECE_BYTES).map(piece)).concat();
        self.intact_chunks(&bytes.into()).into_iter().flat_map(|chunk| chunk.records).collect()
    }

    fn intact_chunks(&self, bytes: &Bytes) -> Vec<Chunk> {
        let (mut chunks, mut start) = (Vec::new(), 0);
        while start < self.pack.chunk_bytes as usize {
            let chunk = self.decode(ChunkAt((start / ALIGNMENT) as u32), &bytes.slice(start..));
            start += chunk.as_ref().map_or(ALIGNMENT, |chunk| chunk.bytes.len());
            chunks.extend(chunk);
        }
        chunks
    }

    fn decode(&self, at: ChunkAt, bytes: &Bytes) -> Option<Chunk> {
        let mut rest = bytes.clone();
        let (length, number) = (rest.try_get_u32_le().ok()? as usize, rest.try_get_u32_le().ok()? as usize);
        let values = (self.pack.values as usize).checked_sub(number * CHUNK_VALUES)?.min(CHUNK_VALUES);
        has_checksum(bytes.get(..length)?, self.pack.salt(self.seed) ^ u64::from(at.0)).then_some(())?;
        let records = (0..values).map(|_| Record::take(&mut rest)).collect::<Option<_>>()?;
        Some(Chunk { at, records, number, bytes: bytes.slice(..length) })
    }

    /// The siblings on the way up from this chunk, but for the lowest `skipped` levels. All are asked for even if one
    /// fails, so that a bucket gets the requests together.
    fn path(&self, skipped: usize, chunk: usize) -> io::Result<Vec<B256>> {
        let (mut path, mut level) = (Vec::new(), self.pack.tree_offset());
        for (height, width) in self.pack.levels().enumerate() {
            let sibling = (chunk >> height) ^ 1;
            if height >= skipped && sibling < width {
                path.push(self.read(level + size_of::<B256>() * sibling, size_of::<B256>()));
            }
            level += size_of::<B256>() * width;
        }
        path.into_iter().map(|node| Ok(B256::from_slice(&node?))).collect()
    }

    fn read(&self, start: usize, length: usize) -> io::Result<Bytes> {
        (self.segment)(self.pack.offset + start as u64, length)
    }

    fn damaged(&self) -> io::Error {
        damage(format!("the pack of {} does not hold what was written", self.pack.batch))
    }
}

fn votes_on(records: &[Record]) -> Vec<Vote> {
    records
        .iter()
        .map(|record| Vote { handle: record.handle, digest: Digest::of(&record.ciphertext) })
        .collect()
}
