//! Every transaction of this process that is not final yet. No IO.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use alloy_primitives::{Address, B256};
use tokio::sync::watch;

use super::tx::SignedTx;
use super::{Receipt, Status, Tx};
use crate::FollowError;

/// A place in an account's sequence of transactions.
pub(super) type Slot = (Address, u64);

#[derive(Debug)]
pub(super) struct Entry {
    pub tx: Tx,
    pub signed: SignedTx,
    pub status: watch::Sender<Status>,
    /// The head when it was first sent.
    sent_at: u64,
    was_reverted: bool,
}

impl Entry {
    fn is_waiting(&self) -> bool {
        matches!(*self.status.borrow(), Status::Waiting)
    }

    /// It must not be sent again, though the new branch may yet turn out to hold it.
    pub fn may_be_dropped(&self) -> bool {
        self.tx.is_once && self.was_reverted && self.is_waiting()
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
    pub fn insert(
        &mut self,
        slot: Slot,
        tx: Tx,
        signed: SignedTx,
        status: watch::Sender<Status>,
    ) -> Result<(), FollowError> {
        if let Some(error) = &self.halted {
            return Err(error.clone());
        }
        self.slots.insert(signed.hash, slot);
        self.entries.insert(slot, Entry { tx, signed, status, sent_at: self.head, was_reverted: false });
        Ok(())
    }

    pub fn remove(&mut self, slot: Slot) -> Option<Entry> {
        let entry = self.entries.remove(&slot)?;
        self.slots.remove(&entry.signed.hash);
        Some(entry)
    }

    pub fn get(&self, slot: Slot) -> Option<&Entry> {
        self.entries.get(&slot)
    }

    pub fn nonce_of(&self, transaction: B256) -> Option<u64> {
        self.slots.get(&transaction).map(|&(_, nonce)| nonce)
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
                entry.status.send_replace(Status::Final(receipt.clone()));
            }
        }
    }

    /// Gives up what was sent once and is still out of the chain. Call it only when a reorganization is over.
    pub fn abandon_dropped(&mut self) {
        for (_, entry) in self.entries.extract_if(.., |_, entry| entry.may_be_dropped()) {
            self.slots.remove(&entry.signed.hash);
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

    fn entry(&mut self, transaction: B256) -> Option<&mut Entry> {
        self.entries.get_mut(self.slots.get(&transaction)?)
    }
}
