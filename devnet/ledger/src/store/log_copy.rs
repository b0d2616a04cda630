//! A private copy of a block log, which a restore checks and then shortens.

use std::collections::VecDeque;
use std::path::Path;

use alloy_primitives::B256;

use super::log::Log;
use super::log_end::LogEnd;
use super::{LOG_FILE, Location, StoreError};
use crate::block::Block;
use crate::thread_pool::NEW_BLOCKS;

/// Far more than follow the last final block, replaced ones included.
const REMEMBERED_RECORDS: usize = 1 << 16;

pub struct LogCopy {
    log: Log,
    newest: VecDeque<Location>,
    /// The end of the chain, without the blocks that were replaced.
    chain: VecDeque<(u64, B256)>,
}

impl LogCopy {
    /// Shows `note` every block, and cuts off one that was being written when the copy was made.
    pub fn check(folder: &Path, mut note: impl FnMut(&Block)) -> Result<Self, StoreError> {
        let (mut log, mut newest) = (Log::open(&folder.join(LOG_FILE), 0)?, VecDeque::new());
        let mut chain = VecDeque::new();
        while let Some((location, record)) = log.next_block()? {
            let block = crate::record::decode(&record, &NEW_BLOCKS)?;
            note(&block);
            while chain.pop_front_if(|(number, _)| *number >= block.number()).is_some() {}
            chain.push_front((block.number(), block.hash));
            chain.truncate(REMEMBERED_RECORDS);
            newest.push_front(location);
            newest.truncate(REMEMBERED_RECORDS);
        }
        Ok(Self { log, newest, chain })
    }

    /// Whether this is one of the chain's newest blocks.
    pub fn ends_with(&self, number: u64, hash: B256) -> bool {
        self.chain.contains(&(number, hash))
    }

    pub fn last(&self) -> Result<Block, StoreError> {
        self.block_at(*self.newest.front().ok_or_else(|| StoreError::corrupt("the block log is empty"))?)
    }

    pub fn reaches(&self, end: LogEnd) -> bool {
        end.salt == self.log.end().salt && end.bytes <= self.log.end().bytes
    }

    /// Ends the log with the newest block for which, with the end of its record, `is_kept` holds.
    pub fn cut_after(self, is_kept: impl Fn(&Block, u64) -> bool) -> Result<(Block, LogEnd), StoreError> {
        for &location in &self.newest {
            let block = self.block_at(location)?;
            if is_kept(&block, location.end()) {
                let end = self.log.reader().end_after(location);
                return self.log.drop_after(location).map(|()| (block, end));
            }
        }
        Err(StoreError::corrupt("the block log has no final block"))
    }

    fn block_at(&self, location: Location) -> Result<Block, StoreError> {
        crate::record::decode(&self.log.reader().read(location)?, &NEW_BLOCKS)
    }
}
