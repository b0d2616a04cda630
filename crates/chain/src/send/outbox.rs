//! Every transaction of this process that is not final yet. No IO.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use alloy_primitives::{Address, B256};
use tokio::sync::watch;

use super::fees::Fees;
use super::tx::SignedTx;
use super::{Receipt, SendError, Status, Tx};
use crate::{FollowError, RpcError};

/// A place in an account's sequence of transactions.
pub(super) type Slot = (Address, u64);

#[derive(Debug)]
pub(super) struct Entry {
    pub tx: Tx,
    /// The same call under the same nonce, the lowest tip first. Any of them may be the one that lands.
    pub versions: Vec<SignedTx>,
    pub status: watch::Sender<Status>,
    /// How many times in a row the ledger has answered it with an error.
    pub rejections: u32,
    /// Transactions that only use up its nonce, each with the error that it was sent for.
    cancellations: HashMap<B256, RpcError>,
    /// The head when it was first sent.
    sent_at: u64,
    was_reverted: bool,
}

impl Entry {
    fn is_waiting(&self) -> bool {
        matches!(*self.status.borrow(), Status::Waiting)
    }

    /// It must not be sent again, though the new branch may yet turn out to hold it.
    fn may_be_dropped(&self) -> bool {
        self.tx.is_once && self.was_reverted && self.is_waiting()
    }

    pub fn may_be_sent(&self) -> bool {
        self.is_waiting() && !self.may_be_dropped()
    }

    pub fn fees(&self) -> Fees {
        self.versions.last().expect("an entry starts with one version").fees
    }

    fn hashes(&self) -> impl Iterator<Item = &B256> {
        self.versions.iter().map(|signed| &signed.hash).chain(self.cancellations.keys())
    }
}

#[derive(Debug, Default)]
pub(super) struct Outbox {
    entries: BTreeMap<Slot, Entry>,
    slots: HashMap<B256, Slot>,
    head: u64,
    finalized: u64,
    halted: Option<FollowError>,
}

impl Outbox {
    pub fn at(head: u64) -> Self {
        Self { head, ..Self::default() }
    }

    pub fn insert(
        &mut self,
        slot: Slot,
        tx: Tx,
        signed: SignedTx,
        status: watch::Sender<Status>,
    ) -> Result<(), SendError> {
        if let Some(error) = &self.halted {
            return Err(error.clone().into());
        }
        if self.entries.contains_key(&slot) {
            return Err(SendError::Displaced);
        }
        self.slots.insert(signed.hash, slot);
        let entry = Entry {
            tx,
            versions: vec![signed],
            status,
            rejections: 0,
            cancellations: HashMap::new(),
            sent_at: self.head,
            was_reverted: false,
        };
        self.entries.insert(slot, entry);
        Ok(())
    }

    /// Call it before the broadcast, or the block that holds it could be passed over.
    pub fn add_version(&mut self, slot: Slot, signed: SignedTx) {
        if let Some(entry) = self.entries.get_mut(&slot) {
            self.slots.insert(signed.hash, slot);
            let dearer =
                entry.versions.partition_point(|other| other.fees.priority_wei < signed.fees.priority_wei);
            entry.versions.insert(dearer, signed);
        }
    }

    pub fn add_cancellation(&mut self, slot: Slot, transaction: B256, error: RpcError) {
        if let Some(entry) = self.entries.get_mut(&slot) {
            self.slots.insert(transaction, slot);
            // Later errors may be about the cancellation itself.
            entry.cancellations.entry(transaction).or_insert(error);
        }
    }

    pub fn update<T>(&mut self, slot: Slot, change: impl FnOnce(&mut Entry) -> T) -> Option<T> {
        self.entries.get_mut(&slot).map(change)
    }

    pub fn remove(&mut self, slot: Slot) -> Option<Entry> {
        let entry = self.entries.remove(&slot)?;
        entry.hashes().for_each(|hash| _ = self.slots.remove(hash));
        Some(entry)
    }

    pub fn get(&self, slot: Slot) -> Option<&Entry> {
        self.entries.get(&slot)
    }

    pub fn nonce_of(&self, transaction: B256) -> Option<u64> {
        self.slots.get(&transaction).map(|&(_, nonce)| nonce)
    }

    pub fn head(&self) -> u64 {
        self.head
    }

    pub fn finalized(&self) -> u64 {
        self.finalized
    }

    pub fn commit(&mut self, height: u64, receipts: &[Arc<Receipt>]) {
        self.head = height;
        for receipt in receipts {
            if let Some(entry) = self.entry(receipt.transaction) {
                entry.status.send_replace(Status::Included(receipt.clone()));
            }
        }
    }

    pub fn revert(&mut self, receipts: &[Arc<Receipt>]) {
        for receipt in receipts {
            if let Some(entry) = self.entry(receipt.transaction) {
                entry.was_reverted = true;
                entry.status.send_replace(Status::Waiting);
            }
        }
    }

    pub fn finalize(&mut self, height: u64, receipts: &[Arc<Receipt>]) {
        self.finalized = height;
        for receipt in receipts {
            if let Some(entry) =
                self.slots.get(&receipt.transaction).copied().and_then(|slot| self.remove(slot))
            {
                entry.status.send_replace(match entry.cancellations.get(&receipt.transaction) {
                    Some(error) => Status::Failed(SendError::Refused(error.clone())),
                    None => Status::Final(receipt.clone()),
                });
            }
        }
    }

    /// Gives up what was sent once and is still out of the chain. Call it only when a reorganization is over.
    pub fn abandon_dropped(&mut self) {
        for (_, entry) in self.entries.extract_if(.., |_, entry| entry.may_be_dropped()) {
            entry.hashes().for_each(|hash| _ = self.slots.remove(hash));
            entry.status.send_replace(Status::Dropped);
        }
    }

    pub fn halt(&mut self, error: &FollowError) {
        self.halted = Some(error.clone());
        self.slots.clear();
        for entry in std::mem::take(&mut self.entries).into_values() {
            entry.status.send_replace(Status::Halted(error.clone()));
        }
    }

    /// Accounts with a transaction that a whole block has passed over, or that lost its block.
    pub fn stalled_accounts(&self) -> Vec<Address> {
        let is_stalled =
            |entry: &Entry| entry.is_waiting() && (entry.was_reverted || entry.sent_at + 1 < self.head);
        let mut accounts: Vec<_> = self
            .entries
            .iter()
            .filter(|(_, entry)| is_stalled(entry))
            .map(|(&(account, _), _)| account)
            .collect();
        accounts.dedup();
        accounts
    }

    /// The nonces of an account's transactions that are in no block, ascending.
    pub fn waiting(&self, account: Address) -> Vec<u64> {
        let entries = self.entries.range((account, 0)..=(account, u64::MAX));
        entries.filter(|(_, entry)| entry.is_waiting()).map(|(&(_, nonce), _)| nonce).collect()
    }

    /// Each closes once its transaction has left the outbox for good. One that is signed anew keeps its status.
    pub fn statuses(&self, account: Address) -> Vec<watch::Receiver<Status>> {
        let entries = self.entries.range((account, 0)..=(account, u64::MAX));
        entries.map(|(_, entry)| entry.status.subscribe()).collect()
    }

    /// The entry that this is a version of. A cancellation means nothing until it is final.
    fn entry(&mut self, transaction: B256) -> Option<&mut Entry> {
        let entry = self.entries.get_mut(self.slots.get(&transaction)?)?;
        (!entry.cancellations.contains_key(&transaction)).then_some(entry)
    }
}
