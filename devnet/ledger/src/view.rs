//! The whole chain at one instant: recent blocks in memory, over a snapshot of the index.
//!
//! A view is cheap to copy, and never changes once it is shared. Each request is answered from one view,
//! so it cannot see half of a reorganization.

use std::collections::VecDeque;
use std::sync::Arc;

use alloy_consensus::Header;
use alloy_primitives::{Address, B256, Bloom};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::account_history::{AccountHistory, Overwritten};
use crate::block::Block;
use crate::block_reader::BlockReader;
use crate::finality::{Progress, Rules};
use crate::record;
use crate::state_diff::Account;
use crate::store::{IndexSnapshot, Location, LogEnd, LogReader, StoreError};
use crate::thread_pool::SERVING;

/// Final blocks that stay in memory, for followers that are a little late and for calls at their state.
const FINAL_BLOCKS_IN_MEMORY: u64 = 8;
/// How many blocks the index may fall behind before new ones have to wait.
const MAX_INDEX_LAG: u64 = 32;
/// Without witnesses, blocks stop after so many, or so many bytes of transactions and receipts.
const MAX_HELD_BACK_BLOCKS: u64 = 3_600;
const MAX_HELD_BACK_BYTES: usize = 256 << 20;
const CACHED_OLD_BLOCKS: usize = 16;
/// Of transactions and receipts. With its state and its encoded receipts, a block takes three times as much.
const CACHED_OLD_BYTES: usize = 128 << 20;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExtendError {
    #[error("block {0} would replace a finalized block")]
    RewritesFinalized(u64),
    #[error("block {0} does not follow its parent")]
    Disconnected(u64),
}

#[derive(Clone)]
pub struct View {
    /// Consecutive and never empty. The first is the last block in `index`.
    recent: VecDeque<Arc<Block>>,
    index: IndexSnapshot,
    account_history: AccountHistory,
    log: LogReader,
    old_blocks: Arc<Mutex<VecDeque<Arc<Block>>>>,
    progress: Progress,
}

impl View {
    pub fn new(rules: Rules, last_indexed: Arc<Block>, index: IndexSnapshot, log: LogReader) -> Self {
        let progress = Progress::new(rules, last_indexed.number());
        Self {
            recent: [last_indexed].into(),
            index,
            account_history: AccountHistory::default(),
            log,
            old_blocks: Arc::default(),
            progress,
        }
    }

    pub fn rules(&self) -> Rules {
        self.progress.rules()
    }

    pub fn progress(&self) -> Progress {
        self.progress
    }

    pub fn finalized(&self) -> u64 {
        self.progress.finalized
    }

    pub fn indexed(&self) -> u64 {
        self.recent[0].number()
    }

    pub fn index(&self) -> &IndexSnapshot {
        &self.index
    }

    pub fn log(&self) -> &LogReader {
        &self.log
    }

    pub fn head(&self) -> &Arc<Block> {
        &self.recent[self.recent.len() - 1]
    }

    pub fn last_written(&self) -> &Arc<Block> {
        &self.recent[(self.progress.written - self.indexed()) as usize]
    }

    pub fn recent(&self) -> impl DoubleEndedIterator<Item = &Arc<Block>> {
        self.recent.iter()
    }

    pub fn recent_block(&self, number: u64) -> Option<&Arc<Block>> {
        self.recent.get(usize::try_from(number.checked_sub(self.indexed())?).ok()?)
    }

    pub fn unwritten(&self) -> impl Iterator<Item = &Arc<Block>> {
        self.recent.iter().filter(|block| block.number() > self.progress.written)
    }

    pub fn next_to_index(&self) -> Option<&Arc<Block>> {
        self.to_index().next()
    }

    pub fn to_index(&self) -> impl Iterator<Item = &Arc<Block>> {
        self.recent.iter().skip(1).take_while(|it| it.number() + FINAL_BLOCKS_IN_MEMORY <= self.finalized())
    }

    pub fn has_room(&self) -> bool {
        let in_memory = self.head().number() - self.indexed() - self.held_back();
        in_memory < self.rules().depth + FINAL_BLOCKS_IN_MEMORY + MAX_INDEX_LAG
    }

    /// No reorganization reaches this block, whether or not it is final.
    pub fn settled(&self) -> u64 {
        self.head().number().saturating_sub(self.rules().depth).max(self.finalized())
    }

    /// How many blocks are deep enough to be final, and were not covered by witnesses when the head was sealed.
    pub fn held_back(&self) -> u64 {
        let floor = self.head().stamp.floor.max(self.finalized());
        self.settled().saturating_sub(floor)
    }

    /// Whether every node and follower already keeps as much that is not final as it may be asked to.
    pub fn holds_back_too_much(&self) -> bool {
        let (count, depth) = (self.held_back(), self.rules().depth as usize);
        let held = self.recent.iter().rev().skip(depth).take(count as usize);
        count >= MAX_HELD_BACK_BLOCKS
            || held.map(|block| block.size_bytes()).sum::<usize>() >= MAX_HELD_BACK_BYTES
    }

    /// Whether the log and the index have kept up well enough for one more block.
    pub fn may_seal(&self) -> bool {
        self.has_room() && self.progress.may_seal(self.head().number() + 1)
    }

    pub fn block(&self, number: u64) -> Result<Option<Arc<Block>>, StoreError> {
        if number >= self.indexed() {
            return Ok(self.recent_block(number).cloned());
        }
        if let Some(cached) = self.old_blocks.lock().iter().find(|block| block.number() == number) {
            return Ok(Some(cached.clone()));
        }
        let Some(record) = self.record(number)? else { return Ok(None) };
        let block = Arc::new(record::decode(&record, &SERVING)?);
        let mut cache = self.old_blocks.lock();
        cache.push_front(block.clone());
        cache.truncate(CACHED_OLD_BLOCKS);
        while cache.iter().map(|block| block.size_bytes()).sum::<usize>() > CACHED_OLD_BYTES {
            cache.pop_back();
        }
        Ok(Some(block))
    }

    /// As [`State::sender`](crate::state::State::sender), after a block that is older than all in memory.
    pub fn older_sender(&self, address: Address, number: u64) -> Result<Option<Account>, StoreError> {
        let depth = self.indexed().saturating_sub(number) as usize;
        let Some((account, floor)) = self.account_history.account(address, depth) else { return Ok(None) };
        Ok(Some(account.map_or_else(|| self.index.account(address), Ok)?.raised_to(floor)))
    }

    /// For those who need only a part of the block.
    pub fn reader(&self, number: u64) -> Result<Option<BlockReader>, StoreError> {
        if number < self.indexed()
            && let Some((header, location)) = self.index.header(number)?
            && let Some(reader) = BlockReader::open(&self.log, location, header)?
        {
            return Ok(Some(reader));
        }
        Ok(self.block(number)?.map(BlockReader::Loaded))
    }

    /// The block as the log holds it.
    pub fn record(&self, number: u64) -> Result<Option<Bytes>, StoreError> {
        match self.recent_block(number) {
            Some(block) => block.encode().map(Some),
            None => self.index.header(number)?.map(|(_, at)| self.log.read(at).map(Bytes::from)).transpose(),
        }
    }

    /// Where the block's record ends, once it is in the log.
    pub fn end_of(&self, block: &Block) -> Option<LogEnd> {
        block.location.get().map(|location| self.log.end_after(*location))
    }

    /// The first block of the chain whose record begins at this byte of the log, or after it.
    pub fn header_from_byte(&self, offset: u64) -> Result<Option<(Header, Location)>, StoreError> {
        let (mut heights, mut first) = (0..self.progress.written + 1, None);
        while !heights.is_empty() {
            let middle = heights.start.midpoint(heights.end);
            let found = match self.recent_block(middle) {
                Some(block) => block.location.get().map(|location| (block.header.clone(), *location)),
                None => self.index.header(middle)?,
            };
            match found {
                None => return Ok(None),
                Some((_, location)) if location.offset() < offset => heights.start = middle + 1,
                later => (heights.end, first) = (middle, later),
            }
        }
        Ok(first)
    }

    /// The blocks from the head down to the settled one, and the finalized one, by which another node tells what this one lacks.
    pub fn locator(&self) -> Vec<(u64, B256)> {
        let is_named = |number| number >= self.settled() || number == self.finalized();
        self.recent()
            .rev()
            .filter(|block| is_named(block.number()))
            .map(|block| (block.number(), block.hash))
            .collect()
    }

    pub fn hash_of(&self, number: u64) -> Result<Option<B256>, StoreError> {
        match self.recent_block(number) {
            Some(block) => Ok(Some(block.hash)),
            None => Ok(self.index.header(number)?.map(|(header, _)| header.hash_slow())),
        }
    }

    /// The logs bloom and the gas used, without reading the block.
    pub fn summary_of(&self, number: u64) -> Result<Option<(Bloom, u64)>, StoreError> {
        match self.recent_block(number) {
            Some(block) => Ok(Some((block.header.logs_bloom, block.header.gas_used))),
            None => Ok(self.index.header(number)?.map(|(header, _)| (header.logs_bloom, header.gas_used))),
        }
    }

    pub fn number_of(&self, hash: B256) -> Result<Option<u64>, StoreError> {
        match self.recent.iter().rev().find(|block| block.hash == hash) {
            Some(block) => Ok(Some(block.number())),
            None => self.index.block_number(hash),
        }
    }

    pub fn block_with_transaction(&self, hash: B256) -> Result<Option<u64>, StoreError> {
        match self.recent.iter().rev().find(|block| block.position_of(hash).is_some()) {
            Some(block) => Ok(Some(block.number())),
            None => self.index.transaction_block(hash),
        }
    }

    /// Makes consecutive `blocks` the end of the chain, in place of any at their heights or above. Every
    /// new block and every reorganization comes through here, on every replica alike.
    pub fn extend(&mut self, blocks: Vec<Arc<Block>>) -> Result<(), ExtendError> {
        let Some(first) = blocks.first().map(|block| block.number()) else { return Ok(()) };
        if first <= self.finalized() {
            return Err(ExtendError::RewritesFinalized(first));
        }
        let mut parent = self.recent_block(first - 1).ok_or(ExtendError::Disconnected(first))?;
        for block in &blocks {
            if block.header.parent_hash != parent.hash || block.number() != parent.number() + 1 {
                return Err(ExtendError::Disconnected(block.number()));
            }
            parent = block;
        }
        self.rewind_to(first - 1);
        self.recent.extend(blocks);
        self.advance_finality();
        Ok(())
    }

    /// A private copy on which to build a fork. `ancestor` must not be below the finalized block.
    pub fn rewound_to(&self, ancestor: u64) -> Self {
        let mut copy = self.clone();
        copy.rewind_to(ancestor);
        copy
    }

    fn rewind_to(&mut self, ancestor: u64) {
        self.recent.truncate((ancestor + 1 - self.indexed()) as usize);
        self.progress.fork_at(ancestor);
    }

    /// Ignored if the block was replaced while it was being written.
    pub fn mark_written(&mut self, block: &Block) {
        if self.is_recent(block.number(), block.hash) {
            self.progress.written = self.progress.written.max(block.number());
            self.advance_finality();
        }
    }

    /// `index` must include the block that [`Self::next_to_index`] named, and no later one.
    pub fn mark_indexed(&mut self, index: IndexSnapshot, overwritten: Overwritten) {
        self.account_history.push(overwritten);
        self.recent.pop_front();
        self.index = index;
    }

    /// `index` must include all that [`Self::to_index`] named, and no later block.
    pub fn mark_all_indexed(&mut self, index: IndexSnapshot) {
        self.recent.drain(..self.to_index().count());
        (self.index, self.account_history) = (index, AccountHistory::default());
    }

    pub fn is_recent(&self, number: u64, hash: B256) -> bool {
        self.recent_block(number).is_some_and(|block| block.hash == hash)
    }

    fn advance_finality(&mut self) {
        let floor_of = |number| self.recent_block(number).map(|block| block.stamp.floor);
        let written = self.progress.written;
        let (stored_floor, next_floor) = (floor_of(written).unwrap_or(0), floor_of(written + 1));
        self.progress.advance(stored_floor, next_floor);
    }
}
