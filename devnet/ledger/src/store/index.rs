//! The state after all old blocks, and where to find those blocks, in an LSM tree.
//!
//! A block goes in whole or not at all, and only once it is final and in the log. Whatever the index
//! lacks after a crash is applied again from the log.
//!
//! The tree does not notice every loss: a missing journal, or a wrong sequence number, makes rows vanish or go back
//! to old values. So each batch also stores the sum of the hashes of all rows, and of each [range](super::ranges) of them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::ops::Bound;
use std::panic::catch_unwind;
use std::path::Path;
use std::sync::Arc;

use alloy_consensus::Header;
use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_rlp::Decodable;
use fjall::config::{PartitioningPolicy, PinningPolicy};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable, Slice, Snapshot};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio_util::sync::CancellationToken;
use veilpay_node::folder::create_whole;
use xxhash_rust::xxh3::xxh3_64;

use super::known_slots::KnownSlots;
use super::log_end::Salt;
use super::ranges::{Checker, Digest, RANGE_ROWS, Ranges};
use super::{Location, StoreError};
use crate::account_history::Overwritten;
use crate::block::Block;
use crate::restore::nonce_floor;
use crate::state_diff::Account;

/// Slots have hashed keys and most are read once, so a cache of any size fills up and seldom hits. The system caches
/// the files as well, and gives that memory back. See journal/the-ledgers-memory.md.
const CACHE_BYTES: u64 = 128 << 20;
/// Every read searches the memtable, which has no filter, so a small one is faster.
const MEMTABLE_BYTES: u64 = 8 << 20;
/// Bounds what a restart has to read back.
const JOURNAL_BYTES: u64 = 256 << 20;
/// An index of up to this many rows is checked before the node starts, in a fraction of a second.
const SMALL_INDEX_ROWS: u64 = 250_000;
/// Ranges of hashed keys all fill up at the same time.
const MAX_SPLITS_PER_BLOCK: usize = 8;
/// Only damage gets there, and the tree panics at twice as much.
const MAX_SEQUENCE_NUMBER: u64 = 1 << 62;
/// Some damage ends the process while the tree opens: it asks for more memory than there is, or panics in a build
/// that aborts. A file with this extension is then left beside it.
const OPENING: &str = "opening";

/// The first byte of each key. One keyspace holds all tables, so that a rarely written table cannot keep
/// old journals alive, and a flush never holds part of a block.
#[derive(Clone, Copy)]
enum Table {
    Account,
    Slot,
    Code,
    Header,
    BlockNumber,
    TransactionBlock,
    LastBlock,
    /// Of the log's salt and all rows of the tables above.
    Checksum,
    /// The digests of which that is the sum.
    Range,
}

impl Table {
    fn holds(self, key: &[u8]) -> bool {
        key.first() == Some(&(self as u8))
    }

    fn key(self, parts: &[&[u8]]) -> Vec<u8> {
        let mut key = Vec::with_capacity(64);
        key.push(self as u8);
        parts.iter().for_each(|part| key.extend_from_slice(part));
        key
    }
}

pub type Row = (Slice, Slice);

#[derive(Clone)]
pub struct Index {
    database: Database,
    keyspace: Keyspace,
    known_slots: Arc<KnownSlots>,
    ranges: Arc<Mutex<Ranges>>,
    checker: Arc<Checker>,
}

impl Index {
    /// Makes an empty index for the log with this salt, in place of any at `path`. The caller must hold the lock on the
    /// folder that `path` is in, and know that `path` is its own, here and for [`Self::open`].
    pub fn create(path: &Path, salt: Salt) -> Result<Self, StoreError> {
        if path.try_exists()? {
            // If this is cut short, what is left fails the next start's check.
            fs::remove_dir_all(path)?;
        }
        fs::remove_file(path.with_extension(OPENING)).ok();
        create_whole(path, |draft| Self::open_in_place(draft).map(drop))?;
        let index = Self::open_in_place(path)?;
        let (key, value) = row(Table::Checksum, &[], &xxh3_64(&salt))?;
        index.keyspace.insert(key, value)?;
        Ok(index)
    }

    /// The index must hold exactly the rows that it held after some block of the log with this salt. If it does not,
    /// this fails, or for a large index any read that could be wrong.
    pub fn open(path: &Path, salt: Salt, stop: &CancellationToken) -> Result<Self, StoreError> {
        let opening = path.with_extension(OPENING);
        if fs::remove_file(&opening).is_ok() {
            return Err(StoreError::corrupt("the last start ended while it opened the index"));
        }
        File::create(&opening)?;
        let index = catch_unwind(|| Self::open_in_place(path))
            .unwrap_or_else(|_| Err(StoreError::corrupt("the database panicked")));
        fs::remove_file(opening)?;
        File::open(path.with_file_name("."))?.sync_all()?;
        index?.begin_checks(path, salt, stop)
    }

    /// Makes an index for the log with this salt from another's rows, which come in order. If they are not those
    /// of `ranges`, it fails its checks.
    pub(super) fn ingest(
        path: &Path,
        salt: Salt,
        ranges: &Ranges,
        rows: impl Iterator<Item = Result<Row, StoreError>>,
    ) -> Result<(), StoreError> {
        let index = Self::open_in_place(path)?;
        let mut tables = index.keyspace.start_ingestion()?;
        let sum = row(Table::Checksum, &[], &xxh3_64(&salt).wrapping_add(Digest::of_all(ranges).sum));
        let digests = [sum].into_iter().chain(ranges.iter().map(|(key, it)| row(Table::Range, &[key], it)));
        for row in rows.chain(digests.map(|row| row.map(|(key, value)| (key.into(), value.into())))) {
            let (key, value) = row?;
            tables.write(key, value)?;
        }
        Ok(tables.finish()?)
    }

    fn open_in_place(path: &Path) -> Result<Self, StoreError> {
        let database =
            Database::builder(path).cache_size(CACHE_BYTES).max_journaling_size(JOURNAL_BYTES).open()?;
        // A read consults every level's filter, so the filters stay in memory, in one piece.
        let options = || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .filter_block_partitioning_policy(PartitioningPolicy::all(false))
                .filter_block_pinning_policy(PinningPolicy::all(true))
                .index_block_pinning_policy(PinningPolicy::all(true))
        };
        let keyspace = database.keyspace("chain", options)?;
        let ranges = Arc::new(Mutex::new(Ranges::from([Default::default()])));
        Ok(Self {
            database,
            keyspace,
            known_slots: Arc::new(KnownSlots::new()),
            ranges,
            checker: Arc::default(),
        })
    }

    fn begin_checks(self, path: &Path, salt: Salt, stop: &CancellationToken) -> Result<Self, StoreError> {
        let stored = self.snapshot();
        let mut ranges = stored.ranges()?;
        // The first release stored only the whole sum.
        let is_unranged = ranges.is_empty();
        if is_unranged {
            ranges = stored.scan(&[], None)?;
        }
        let all = Digest::of_all(&ranges);
        if stored.get(Table::Checksum, &[])? != Some(xxh3_64(&salt).wrapping_add(all.sum))
            || !ranges.contains_key(&Vec::new())
            || self.database.seqno() > MAX_SEQUENCE_NUMBER
        {
            return Err(StoreError::IndexDamaged);
        }
        self.ranges.lock().clone_from(&ranges);
        if is_unranged {
            self.write(
                ranges
                    .iter()
                    .map(|(key, digest)| row(Table::Range, &[key], digest))
                    .collect::<Result<_, _>>()?,
            )?;
            return Ok(self);
        }
        let scan = move |first: &[u8], end: Option<&[u8]>| Ok(Digest::of_all(&stored.scan(first, end)?));
        let checker = Checker::new(&ranges, Arc::new(scan), path.with_extension(OPENING));
        if all.rows <= SMALL_INDEX_ROWS {
            checker.check_every(0, 1, stop)?;
        }
        Ok(Self { checker: checker.into(), ..self })
    }

    fn write(&self, rows: Vec<(Vec<u8>, Vec<u8>)>) -> Result<(), StoreError> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        rows.into_iter().for_each(|(key, value)| batch.insert(&self.keyspace, key, value));
        Ok(batch.commit()?)
    }

    pub fn snapshot(&self) -> IndexSnapshot {
        IndexSnapshot {
            snapshot: self.database.snapshot(),
            keyspace: self.keyspace.clone(),
            known_slots: self.known_slots.clone(),
            checker: self.checker.clone(),
        }
    }

    pub fn apply(&self, block: &Arc<Block>) -> Result<Overwritten, StoreError> {
        let before = self.snapshot();
        let accounts = block.state.accounts.keys().map(|&address| Ok((address, before.account(address)?)));
        let overwritten = Overwritten {
            accounts: accounts.collect::<Result<_, StoreError>>()?,
            nonce_floor: before.slot(nonce_floor::SLOT.0, nonce_floor::SLOT.1)?.saturating_to(),
        };
        self.apply_all(std::slice::from_ref(block)).map(|()| overwritten)
    }

    /// Writes consecutive blocks in one batch, with one sync.
    pub fn apply_all(&self, blocks: &[Arc<Block>]) -> Result<(), StoreError> {
        let mut rows = Vec::new();
        blocks.iter().rev().try_for_each(|block| push_rows_of(block, &mut rows))?;
        // The sort is stable, so the newest block's row is the one that stays.
        rows.sort_by(|one, other| one.0.cmp(&other.0));
        rows.dedup_by(|one, other| one.0 == other.0);

        let before = self.snapshot();
        let mut sum: u64 = before
            .get(Table::Checksum, &[])?
            .ok_or_else(|| StoreError::corrupt("the index has no checksum"))?;
        let mut ranges = self.ranges.lock();
        sum = sum.wrapping_sub(Digest::of_all(&ranges).sum);
        for first_key in self.update_digests(&before, &mut ranges, &rows)? {
            rows.push(row(Table::Range, &[&first_key], &ranges[&first_key])?);
        }
        rows.push(row(Table::Checksum, &[], &sum.wrapping_add(Digest::of_all(&ranges).sum))?);
        self.write(rows)
    }

    /// For sorted `rows` that are about to be written. Returns the first keys of the ranges that have changed.
    fn update_digests(
        &self,
        before: &IndexSnapshot,
        ranges: &mut Ranges,
        mut rows: &[(Vec<u8>, Vec<u8>)],
    ) -> Result<BTreeSet<Vec<u8>>, StoreError> {
        let (mut changed, mut splits) = (BTreeSet::new(), 0);
        while let Some((key, _)) = rows.first() {
            let end = ranges
                .range::<Vec<u8>, _>((Bound::Excluded(key), Bound::Unbounded))
                .next()
                .map(|(end, _)| end.clone());
            let (first, digest) =
                ranges.range_mut::<Vec<u8>, _>(..=key).next_back().ok_or(StoreError::IndexDamaged)?;
            changed.insert(first.clone());
            if digest.rows >= 2 * RANGE_ROWS && splits < MAX_SPLITS_PER_BLOCK {
                self.checker.check_range_of(key)?;
                let parts = before.scan(first, end.as_deref())?;
                if Digest::of_all(&parts) != *digest {
                    return Err(StoreError::IndexDamaged);
                }
                changed.extend(parts.keys().cloned());
                ranges.extend(parts);
                splits += 1;
                continue;
            }
            let (inside, rest) =
                rows.split_at(rows.partition_point(|(key, _)| end.as_ref().is_none_or(|end| key < end)));
            for (key, value) in inside {
                digest.put(key, before.value_of(key)?.as_deref(), value);
                if Table::Slot.holds(key) {
                    self.known_slots.insert(key);
                }
            }
            rows = rest;
        }
        Ok(changed)
    }
}

fn push_rows_of(block: &Block, rows: &mut Vec<(Vec<u8>, Vec<u8>)>) -> Result<(), StoreError> {
    let location = block.location.get().ok_or_else(|| StoreError::corrupt("block is not in the log"))?;
    let number = block.number();
    rows.push(row(Table::Header, &[&number.to_be_bytes()], &(location, alloy_rlp::encode(&block.header)))?);
    rows.push(row(Table::BlockNumber, &[&block.hash[..]], &number)?);
    rows.push(row(Table::LastBlock, &[], &number)?);
    for executed in &block.body {
        rows.push(row(Table::TransactionBlock, &[&executed.hash[..]], &number)?);
    }
    for (address, account) in &block.state.accounts {
        rows.push(row(Table::Account, &[&address[..]], account)?);
    }
    for (hash, code) in &block.state.code {
        rows.push(row(Table::Code, &[&hash[..]], code)?);
    }
    for ((address, slot), value) in &block.state.storage {
        rows.push((slot_key(*address, *slot), value.to_be_bytes_trimmed_vec()));
    }
    Ok(())
}

fn row(table: Table, key: &[&[u8]], value: &impl Serialize) -> Result<(Vec<u8>, Vec<u8>), StoreError> {
    Ok((table.key(key), postcard::to_stdvec(value).map_err(StoreError::corrupt)?))
}

fn slot_key(address: Address, slot: U256) -> Vec<u8> {
    Table::Slot.key(&[&address[..], &slot.to_be_bytes::<32>()])
}

/// The index as it was at one moment.
#[derive(Clone)]
pub struct IndexSnapshot {
    snapshot: Snapshot,
    keyspace: Keyspace,
    known_slots: Arc<KnownSlots>,
    checker: Arc<Checker>,
}

impl IndexSnapshot {
    pub fn checker(&self) -> &Arc<Checker> {
        &self.checker
    }

    /// As they are stored.
    pub(super) fn ranges(&self) -> Result<Ranges, StoreError> {
        let mut ranges = Ranges::new();
        for row in self.snapshot.range(&self.keyspace, vec![Table::Checksum as u8, 0]..) {
            let (key, value) = row.into_inner()?;
            let first_key =
                key.strip_prefix(&[Table::Range as u8]).filter(|it| **it < [Table::Checksum as u8][..]);
            let digest = postcard::from_bytes(&value).map_err(StoreError::corrupt)?;
            ranges.insert(first_key.ok_or(StoreError::IndexDamaged)?.to_vec(), digest);
        }
        Ok(ranges)
    }

    /// From `first` up to `end`, unchecked.
    pub(super) fn rows(
        &self,
        first: &[u8],
        end: Option<&[u8]>,
    ) -> impl Iterator<Item = Result<Row, StoreError>> {
        let start = if first.is_empty() { Bound::Unbounded } else { Bound::Included(first) };
        let keys = (start, Bound::Excluded(end.unwrap_or(&[Table::Checksum as u8])));
        self.snapshot.range::<&[u8], _>(&self.keyspace, keys).map(|row| Ok(row.into_inner()?))
    }

    /// Cuts the rows from `first` up to `end` into ranges. It also tells the filter of their slots.
    fn scan(&self, first: &[u8], end: Option<&[u8]>) -> Result<Ranges, StoreError> {
        let (mut ranges, mut open) = (Ranges::new(), (first.to_vec(), Digest::default()));
        for row in self.rows(first, end) {
            let (key, value) = row?;
            if open.1.rows == RANGE_ROWS {
                ranges.extend([std::mem::replace(&mut open, (key.to_vec(), Digest::default()))]);
            }
            open.1.put(&key, None, &value);
            if Table::Slot.holds(&key) {
                self.known_slots.insert(&key);
            }
        }
        // A remnant joins the range before it, or each split would leave one.
        match ranges.last_entry().filter(|_| open.1.rows < RANGE_ROWS / 2) {
            Some(mut last) => *last.get_mut() = last.get().and(&open.1),
            None => ranges.extend([open]),
        }
        Ok(ranges)
    }

    fn value_of(&self, key: &[u8]) -> Result<Option<Slice>, StoreError> {
        self.checker.check_range_of(key)?;
        if Table::Slot.holds(key) && !self.known_slots.may_contain(key) {
            return Ok(None);
        }
        Ok(self.snapshot.get(&self.keyspace, key)?)
    }

    fn get<T: DeserializeOwned>(&self, table: Table, key: &[u8]) -> Result<Option<T>, StoreError> {
        let value = self.value_of(&table.key(&[key]))?;
        value.map(|bytes| postcard::from_bytes(&bytes).map_err(StoreError::corrupt)).transpose()
    }

    pub fn account(&self, address: Address) -> Result<Account, StoreError> {
        Ok(self.get(Table::Account, &address[..])?.unwrap_or(Account::EMPTY))
    }

    pub fn slot(&self, address: Address, slot: U256) -> Result<U256, StoreError> {
        let value = self.value_of(&slot_key(address, slot))?;
        U256::try_from_be_slice(value.as_deref().unwrap_or_default())
            .ok_or_else(|| StoreError::corrupt("oversized slot"))
    }

    pub fn code(&self, hash: B256) -> Result<Bytes, StoreError> {
        self.get(Table::Code, &hash[..])?.ok_or_else(|| StoreError::corrupt("missing code"))
    }

    pub fn header(&self, number: u64) -> Result<Option<(Header, Location)>, StoreError> {
        let stored: Option<(Location, Vec<u8>)> = self.get(Table::Header, &number.to_be_bytes())?;
        let Some((location, rlp)) = stored else { return Ok(None) };
        Ok(Some((Header::decode(&mut &rlp[..]).map_err(StoreError::corrupt)?, location)))
    }

    pub fn block_number(&self, hash: B256) -> Result<Option<u64>, StoreError> {
        self.get(Table::BlockNumber, &hash[..])
    }

    pub fn transaction_block(&self, hash: B256) -> Result<Option<u64>, StoreError> {
        self.get(Table::TransactionBlock, &hash[..])
    }

    pub fn last_block(&self) -> Result<Option<u64>, StoreError> {
        self.get(Table::LastBlock, &[])
    }
}
