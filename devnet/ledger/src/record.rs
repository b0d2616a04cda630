//! A block as it is stored and sent to other nodes.
//!
//! A small block is one zstd frame, of its header, transactions and changes to the state. So is every block that
//! the first release stored. A larger one is cut up, so that threads share the work, and one receipt can be read alone:
//!
//! ```text
//! "vpb2" | the directory's length (4) | its CRC-32 (4) | directory | the state's frame | a frame for each chunk
//! ```

use std::ops::Range;
use std::sync::Arc;

use alloy_consensus::Header;
use alloy_primitives::B256;
use alloy_rlp::Decodable;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::block::{Block, Executed, chunks_of};
use crate::state_diff::StateDiff;
use crate::store::StoreError;
use crate::thread_pool::{NEW_BLOCKS, ThreadPool};

const MAGIC: [u8; 4] = *b"vpb2";
pub const PREFIX_BYTES: usize = 12;
/// Of transactions and receipts. It takes a tenth of a millisecond to decode.
const CHUNK_BYTES: usize = 128 << 10;
const COMPRESSION_LEVEL: i32 = 1;
const MAX_FRAME_BYTES: u64 = 1 << 30;

/// Stands for an address or a topic in a log.
pub type Fingerprint = [u8; 4];

pub fn fingerprint(address_or_topic: &[u8]) -> Fingerprint {
    (xxh3_64(address_or_topic) as u32).to_be_bytes()
}

#[derive(Serialize, Deserialize)]
pub struct Directory {
    header: Bytes,
    pub hashes: Vec<B256>,
    pub transactions_bytes: usize,
    state_bytes: usize,
    pub chunks: Vec<Chunk>,
}

/// Consecutive transactions with their receipts.
#[derive(Serialize, Deserialize)]
pub struct Chunk {
    pub positions: Range<usize>,
    /// Counted from the end of the directory.
    pub frame: Range<usize>,
    /// Of all its logs, sorted.
    fingerprints: Bytes,
}

impl Chunk {
    pub fn may_log(&self, fingerprint: &Fingerprint) -> bool {
        self.fingerprints.as_chunks().0.binary_search(fingerprint).is_ok()
    }
}

impl Directory {
    /// Where it ends, in a record that begins like this. `None` if that has none.
    pub fn end(record: &[u8]) -> Option<usize> {
        let length = record.strip_prefix(&MAGIC)?.first_chunk()?;
        Some(PREFIX_BYTES + u32::from_le_bytes(*length) as usize)
    }

    /// From a record, or as much of one as [`Self::end`] says.
    pub fn decode(record: &[u8]) -> Result<Self, StoreError> {
        let bytes = Self::end(record).and_then(|end| record.get(PREFIX_BYTES..end));
        let bytes = bytes.filter(|bytes| crc32fast::hash(bytes).to_le_bytes() == record[8..PREFIX_BYTES]);
        postcard::from_bytes(bytes.ok_or_else(|| StoreError::corrupt("a block's directory is damaged"))?)
            .map_err(StoreError::corrupt)
    }

    pub fn header(&self) -> Result<Header, StoreError> {
        decode_header(&self.header)
    }
}

impl Block {
    /// The record is made once for the log, the other replicas and every mirror.
    pub fn encode(&self) -> Result<Bytes, StoreError> {
        if let Some(record) = self.record.get() {
            return Ok(record.clone());
        }
        let record = encode(self)?.into_boxed_slice();
        Ok(self.record.get_or_init(|| record.into()).clone())
    }

    /// For new blocks.
    pub fn decode_all(records: &[Bytes]) -> Result<Vec<Arc<Self>>, StoreError> {
        let keep = |bytes: &Bytes| {
            let block = decode(bytes, &NEW_BLOCKS)?;
            block.record.get_or_init(|| bytes.clone());
            Ok(Arc::new(block))
        };
        records.iter().map(keep).collect()
    }
}

fn encode(block: &Block) -> Result<Vec<u8>, StoreError> {
    let (header, ranges) =
        (Bytes::from(alloy_rlp::encode(&block.header)), chunks_of(&block.body, CHUNK_BYTES));
    if ranges.len() <= 1 {
        return pack(&(header, &block.body, &block.state));
    }
    let parts = NEW_BLOCKS.map(1 + ranges.len(), |part| match part.checked_sub(1) {
        None => Ok((pack(&block.state)?, Bytes::new())),
        Some(chunk) => {
            let transactions = &block.body[ranges[chunk].clone()];
            Ok((pack(&transactions)?, fingerprints_of(transactions)?))
        }
    });
    let (frames, fingerprints): (Vec<_>, Vec<_>) = parts.into_iter().collect::<Result<_, StoreError>>()?;

    let mut end = frames[0].len();
    let chunks =
        frames.iter().zip(fingerprints).skip(1).zip(ranges).map(|((frame, fingerprints), positions)| {
            end += frame.len();
            Chunk { positions, frame: end - frame.len()..end, fingerprints }
        });
    let directory = Directory {
        header,
        hashes: block.body.iter().map(|executed| executed.hash).collect(),
        transactions_bytes: block.transactions_bytes(),
        state_bytes: frames[0].len(),
        chunks: chunks.collect(),
    };
    let directory = postcard::to_stdvec(&directory).map_err(StoreError::corrupt)?;
    let prefix = [MAGIC, (directory.len() as u32).to_le_bytes(), crc32fast::hash(&directory).to_le_bytes()];
    Ok([prefix.concat(), directory].into_iter().chain(frames).collect::<Vec<_>>().concat())
}

pub fn decode(record: &[u8], threads: &ThreadPool) -> Result<Block, StoreError> {
    let Some(frames) = Directory::end(record).and_then(|end| record.get(end..)) else {
        let (header, body, state): (Bytes, _, _) = unpack(record)?;
        return Ok(Block::new(decode_header(&header)?, body, state));
    };
    let directory = Directory::decode(record)?;
    let frame = |range| frames.get(range).ok_or_else(|| StoreError::corrupt("a block is cut short"));
    let parts = threads.map(1 + directory.chunks.len(), |part| match part.checked_sub(1) {
        None => Ok((Some(unpack::<StateDiff>(frame(0..directory.state_bytes)?)?), Vec::new())),
        Some(chunk) => Ok((None, unpack::<Vec<Executed>>(frame(directory.chunks[chunk].frame.clone())?)?)),
    });
    let (state, body): (Vec<_>, Vec<_>) = parts.into_iter().collect::<Result<_, StoreError>>()?;
    let state = state.into_iter().flatten().next().unwrap_or_default();
    Ok(Block::new(directory.header()?, body.into_iter().flatten().collect(), state))
}

fn fingerprints_of(transactions: &[Executed]) -> Result<Bytes, StoreError> {
    let mut all = Vec::new();
    for executed in transactions {
        for log in executed.receipt()?.logs() {
            all.push(fingerprint(&log.address[..]));
            all.extend(log.topics().iter().map(|topic| fingerprint(&topic[..])));
        }
    }
    all.sort_unstable();
    all.dedup();
    Ok(all.into_flattened().into())
}

fn decode_header(mut rlp: &[u8]) -> Result<Header, StoreError> {
    Header::decode(&mut rlp).map_err(StoreError::corrupt)
}

fn pack(value: &impl Serialize) -> Result<Vec<u8>, StoreError> {
    let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
    compressor.include_checksum(true)?;
    Ok(compressor.compress(&postcard::to_stdvec(value).map_err(StoreError::corrupt)?)?)
}

pub fn unpack<T: DeserializeOwned>(frame: &[u8]) -> Result<T, StoreError> {
    let size =
        zstd::zstd_safe::get_frame_content_size(frame).ok().flatten().unwrap_or(0).min(MAX_FRAME_BYTES);
    let plain = zstd::bulk::decompress(frame, size as usize).map_err(StoreError::corrupt)?;
    postcard::from_bytes(&plain).map_err(StoreError::corrupt)
}
