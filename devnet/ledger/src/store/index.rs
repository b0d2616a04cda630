//! The state after all old blocks, and where to find those blocks, in an LSM tree.
//!
//! Each block goes in as one atomic batch, and only once it is final and in the log. Whatever the index
//! lacks after a crash is applied again from the log.
//!
//! The tree does not notice every loss: a missing journal, or a wrong sequence number, makes rows vanish or go back
//! to old values. So each batch also stores the sum of the hashes of all rows, and a start adds them up again.

use std::fs::{self, File};
use std::panic::catch_unwind;
use std::path::Path;
use std::sync::Arc;

use alloy_consensus::Header;
use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_rlp::Decodable;
use fjall::config::{PartitioningPolicy, PinningPolicy};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable, Slice, Snapshot};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio_util::sync::CancellationToken;
use veilpay_node::folder::create_whole;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::known_slots::KnownSlots;
use super::log::Salt;
use super::{Location, StoreError};
use crate::account_history::Overwritten;
use crate::block::Block;
use crate::nonce_floor;
use crate::state::Account;

const CACHE_BYTES: u64 = 1 << 30;
/// Every read searches the memtable, which has no filter, so a small one is faster.
const MEMTABLE_BYTES: u64 = 8 << 20;
/// Bounds what a restart has to read back.
const JOURNAL_BYTES: u64 = 256 << 20;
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
    /// Of the log's salt and all other rows.
    Checksum,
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

#[derive(Clone)]
pub struct Index {
    database: Database,
    keyspace: Keyspace,
    known_slots: Arc<KnownSlots>,
}

impl Index {
    /// Makes an empty index for the log with this salt, in place of any at `path`. The caller must hold the lock
    /// on the folder that `path` is in, here and for [`Self::open`].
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

    /// Fails unless the index holds exactly the rows that it held after some block of the log with this salt.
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
        index.and_then(|index| index.check(salt, stop).map(|()| index))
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
        Ok(Self { database, keyspace, known_slots: Arc::new(KnownSlots::new()) })
    }

    /// Also fills the filter of slots.
    fn check(&self, salt: Salt, stop: &CancellationToken) -> Result<(), StoreError> {
        let (stored, mut sum) = (self.snapshot(), xxh3_64(&salt));
        for row in stored.snapshot.iter(&self.keyspace) {
            if stop.is_cancelled() {
                return Err(StoreError::Stopped);
            }
            let (key, value) = row.into_inner()?;
            if Table::Slot.holds(&key) {
                self.known_slots.insert(&key);
            }
            if *key != [Table::Checksum as u8] {
                sum = sum.wrapping_add(hash_of_row(&key, &value));
            }
        }
        if stored.get(Table::Checksum, &[])? != Some(sum) || self.database.seqno() > MAX_SEQUENCE_NUMBER {
            return Err(StoreError::corrupt("the rows of the index are not those that were written"));
        }
        Ok(())
    }

    pub fn snapshot(&self) -> IndexSnapshot {
        IndexSnapshot {
            snapshot: self.database.snapshot(),
            keyspace: self.keyspace.clone(),
            known_slots: self.known_slots.clone(),
        }
    }

    pub fn apply(&self, block: &Block) -> Result<Overwritten, StoreError> {
        let location = block.location.get().ok_or_else(|| StoreError::corrupt("block is not in the log"))?;
        let number = block.number();
        let mut rows = vec![
            row(Table::Header, &[&number.to_be_bytes()], &(location, alloy_rlp::encode(&block.header)))?,
            row(Table::BlockNumber, &[&block.hash[..]], &number)?,
            row(Table::LastBlock, &[], &number)?,
        ];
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

        let before = self.snapshot();
        let accounts = block.state.accounts.keys().map(|&address| Ok((address, before.account(address)?)));
        let overwritten = Overwritten {
            accounts: accounts.collect::<Result<_, StoreError>>()?,
            nonce_floor: before.slot(nonce_floor::SLOT.0, nonce_floor::SLOT.1)?.saturating_to(),
        };
        let mut sum: u64 = before
            .get(Table::Checksum, &[])?
            .ok_or_else(|| StoreError::corrupt("the index has no checksum"))?;
        for (key, value) in &rows {
            let old_hash = before.value_of(key)?.map_or(0, |old| hash_of_row(key, &old));
            sum = sum.wrapping_sub(old_hash).wrapping_add(hash_of_row(key, value));
            if Table::Slot.holds(key) {
                self.known_slots.insert(key);
            }
        }
        rows.push(row(Table::Checksum, &[], &sum)?);
        rows.sort_unstable();

        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        rows.into_iter().for_each(|(key, value)| batch.insert(&self.keyspace, key, value));
        batch.commit()?;
        Ok(overwritten)
    }
}

fn row(table: Table, key: &[&[u8]], value: &impl Serialize) -> Result<(Vec<u8>, Vec<u8>), StoreError> {
    Ok((table.key(key), postcard::to_stdvec(value).map_err(StoreError::corrupt)?))
}

fn hash_of_row(key: &[u8], value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64(key))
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
}

impl IndexSnapshot {
    fn value_of(&self, key: &[u8]) -> Result<Option<Slice>, StoreError> {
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
