//! Reads parts of a block, which for an old and large one costs far less than all of it.

use std::borrow::Cow;
use std::sync::Arc;

use alloy_consensus::Header;
use alloy_primitives::B256;

use crate::block::{Block, Executed};
use crate::record::{self, Chunk, Directory, PREFIX_BYTES};
use crate::store::{Location, LogReader, StoreError};

pub enum BlockReader {
    Loaded(Arc<Block>),
    OnDisk(Box<OnDisk>),
}

pub struct OnDisk {
    hash: B256,
    header: Header,
    directory: Directory,
    directory_end: usize,
    log: LogReader,
    location: Location,
}

/// Consecutive transactions, with the position of the first.
type Part<'a> = Result<(usize, Cow<'a, [Executed]>), StoreError>;

impl OnDisk {
    fn read(&self, chunk: &Chunk) -> Part<'static> {
        let bytes = self.directory_end + chunk.frame.start..self.directory_end + chunk.frame.end;
        Ok((chunk.positions.start, Cow::Owned(self.log.read_part(self.location, bytes, record::unpack)?)))
    }
}

impl BlockReader {
    /// `None` if the block was stored in one piece.
    pub fn open(log: &LogReader, location: Location, header: Header) -> Result<Option<Self>, StoreError> {
        let Some(directory_end) =
            log.read_part(location, 0..PREFIX_BYTES, |prefix| Ok(Directory::end(prefix)))?
        else {
            return Ok(None);
        };
        let directory = log.read_part(location, 0..directory_end, |bytes| {
            let directory = Directory::decode(bytes)?;
            if directory.header()? == header {
                Ok(directory)
            } else {
                Err(StoreError::corrupt("another block"))
            }
        })?;
        let (hash, log) = (header.hash_slow(), log.clone());
        Ok(Some(Self::OnDisk(Box::new(OnDisk { hash, header, directory, directory_end, log, location }))))
    }

    pub fn hash(&self) -> B256 {
        match self {
            Self::Loaded(block) => block.hash,
            Self::OnDisk(stored) => stored.hash,
        }
    }

    pub fn header(&self) -> &Header {
        match self {
            Self::Loaded(block) => &block.header,
            Self::OnDisk(stored) => &stored.header,
        }
    }

    pub fn transaction_hashes(&self) -> Vec<B256> {
        match self {
            Self::Loaded(block) => block.body.iter().map(|executed| executed.hash).collect(),
            Self::OnDisk(stored) => stored.directory.hashes.clone(),
        }
    }

    pub fn transactions_bytes(&self) -> usize {
        match self {
            Self::Loaded(block) => block.transactions_bytes(),
            Self::OnDisk(stored) => stored.directory.transactions_bytes,
        }
    }

    /// What was read from the disk before any transaction.
    pub fn directory_bytes(&self) -> usize {
        match self {
            Self::Loaded(_) => 0,
            Self::OnDisk(stored) => stored.directory_end,
        }
    }

    pub fn position_of(&self, transaction: B256) -> Option<usize> {
        match self {
            Self::Loaded(block) => block.position_of(transaction),
            Self::OnDisk(stored) => stored.directory.hashes.iter().position(|hash| *hash == transaction),
        }
    }

    pub fn transaction(&self, position: usize) -> Result<Option<Executed>, StoreError> {
        let part = self.parts(move |chunk| chunk.positions.contains(&position)).next().transpose()?;
        Ok(part.and_then(|(first, transactions)| transactions.get(position - first).cloned()))
    }

    /// In order. Chunks that are not wanted may be left out.
    pub fn parts<'a>(
        &'a self,
        is_wanted: impl Fn(&Chunk) -> bool + 'a,
    ) -> Box<dyn Iterator<Item = Part<'a>> + 'a> {
        match self {
            Self::Loaded(block) => Box::new(std::iter::once(Ok((0, Cow::Borrowed(&block.body[..]))))),
            Self::OnDisk(stored) => {
                let wanted = stored.directory.chunks.iter().filter(move |chunk| is_wanted(chunk));
                Box::new(wanted.map(|chunk| -> Part<'a> { stored.read(chunk) }))
            }
        }
    }
}
