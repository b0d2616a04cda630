//! The state after all old blocks, and where to find those blocks, in an LSM tree.
//!
//! Each block goes in as one atomic batch, and only once it is final and in the log. Whatever the index
//! lacks after a crash is applied again from the log.

use std::path::Path;
use std::sync::Arc;

use alloy_consensus::Header;
use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_rlp::Decodable;
use fjall::config::{PartitioningPolicy, PinningPolicy};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable, Snapshot};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio_util::sync::CancellationToken;
use veilpay_node::folder::create_whole;

use super::known_slots::KnownSlots;
use super::{Location, StoreError};
use crate::block::Block;
use crate::state::Account;

const CACHE_BYTES: u64 = 1 << 30;
/// Every read searches the memtable, which has no filter, so a small one is faster.
const MEMTABLE_BYTES: u64 = 8 << 20;
/// Bounds what a restart has to read back.
const JOURNAL_BYTES: u64 = 256 << 20;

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
}

impl Table {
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
    /// The caller must hold the lock on the folder that `path` is in.
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        create_whole(path, |draft| Self::open_in_place(draft).map(drop))?;
        Self::open_in_place(path)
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

    /// Fills the filter with the slots from before this start. Blocks may be applied meanwhile.
    pub fn learn_slots(&self, stop: &CancellationToken) -> Result<(), StoreError> {
        for row in self.keyspace.prefix(Table::Slot.key(&[])) {
            if stop.is_cancelled() {
                return Ok(());
            }
            self.known_slots.insert(&row.key()?);
        }
        self.known_slots.mark_complete();
        Ok(())
    }

    pub fn snapshot(&self) -> IndexSnapshot {
        IndexSnapshot {
            snapshot: self.database.snapshot(),
            keyspace: self.keyspace.clone(),
            known_slots: self.known_slots.clone(),
        }
    }

    pub fn apply(&self, block: &Block) -> Result<(), StoreError> {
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
            let key = slot_key(*address, *slot);
            self.known_slots.insert(&key);
            rows.push((key, value.to_be_bytes_trimmed_vec()));
        }
        rows.sort_unstable();

        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        rows.into_iter().for_each(|(key, value)| batch.insert(&self.keyspace, key, value));
        Ok(batch.commit()?)
    }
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
}

impl IndexSnapshot {
    fn get<T: DeserializeOwned>(&self, table: Table, key: &[u8]) -> Result<Option<T>, StoreError> {
        let value = self.snapshot.get(&self.keyspace, table.key(&[key]))?;
        value.map(|bytes| postcard::from_bytes(&bytes).map_err(StoreError::corrupt)).transpose()
    }

    pub fn account(&self, address: Address) -> Result<Account, StoreError> {
        Ok(self.get(Table::Account, &address[..])?.unwrap_or(Account::EMPTY))
    }

    pub fn slot(&self, address: Address, slot: U256) -> Result<U256, StoreError> {
        let key = slot_key(address, slot);
        if !self.known_slots.may_contain(&key) {
            return Ok(U256::ZERO);
        }
        let value = self.snapshot.get(&self.keyspace, key)?;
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
