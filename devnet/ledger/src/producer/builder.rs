//! The open block: transactions run as they arrive, so that sealing is only hashing.
//!
//! They run in waves, by optimistic concurrency control. All of a wave run at once on the same state, and are then
//! included in order. One that read what an earlier one changed must run again. So the block is exactly what running
//! them one by one would have made.

#[cfg(test)]
mod tests;

use std::sync::atomic::AtomicBool;
use std::time::Duration;

use alloy_consensus::{Header, Receipt, ReceiptEnvelope, ReceiptWithBloom};
use alloy_eips::Encodable2718;
use alloy_primitives::map::{AddressSet, HashSet};
use alloy_primitives::{Address, U256};
use revm::context::result::InvalidTransaction;
use revm::state::EvmState;

use super::root::ordered_root;
use crate::block::{Block, Executed, Stamp};
use crate::evm::{self, Failure, Mode, Stopwatch};
use crate::state::State;
use crate::state_diff::StateDiff;
use crate::store::StoreError;
use crate::transaction::Transaction;
use crate::view::View;

/// More evens out transactions of different sizes, but gives a sender, who has one in each wave, fewer a second.
pub const WAVE_PER_THREAD: usize = 8;

/// Every method that takes a view needs one whose head is the parent.
pub struct OpenBlock {
    header: Header,
    body: Vec<Executed>,
    state: StateDiff,
    log_count: u64,
    read_a_hash: AtomicBool,
    /// What has changed since the wave began.
    written_accounts: AddressSet,
    written_slots: HashSet<(Address, U256)>,
}

/// What a transaction would do, which is not part of the block yet.
pub struct Run {
    /// Its cumulative gas is the transaction's own.
    receipt: Result<ReceiptWithBloom, Failure>,
    loaded: EvmState,
    /// Of the processor.
    pub time: Duration,
}

impl Run {
    pub fn failure(&self) -> Option<&Failure> {
        self.receipt.as_ref().err()
    }
}

impl OpenBlock {
    pub fn new(parent: &Block, stamp: Stamp, timestamp_s: u64) -> Self {
        let (body, state, log_count, read_a_hash, written_accounts, written_slots) = Default::default();
        let header = stamp.child_header(parent, timestamp_s);
        Self { header, body, state, log_count, read_a_hash, written_accounts, written_slots }
    }

    fn state<'a>(&'a self, view: &'a View) -> State<'a> {
        State::latest(view).with(&self.state).noting_hash_reads(&self.read_a_hash)
    }

    pub fn is_empty(&self) -> bool {
        self.body.is_empty()
    }

    pub fn nonce_of(&self, view: &View, sender: Address) -> Result<u64, StoreError> {
        Ok(self.state(view).sender(sender)?.nonce)
    }

    /// Runs from before this call must not be included after it.
    pub fn begin_wave(&mut self) {
        self.written_accounts.clear();
        self.written_slots.clear();
    }

    /// Changes nothing, so many can run at once.
    pub fn run(
        &self,
        view: &View,
        tx: &Transaction,
        mode: Mode,
        time_limit: Duration,
    ) -> Result<Run, StoreError> {
        let stopwatch = Stopwatch::start();
        let (result, loaded) = evm::execute(self.state(view), &self.header, tx.env(), mode, time_limit)?;
        let receipt = result.map(|result| {
            let (succeeded, cumulative_gas_used) = (result.is_success(), result.tx_gas_used());
            let logs = if succeeded { result.into_logs() } else { Vec::new() };
            Receipt { status: succeeded.into(), cumulative_gas_used, logs }.with_bloom()
        });
        Ok(Run { receipt, loaded, time: stopwatch.elapsed() })
    }

    /// Whether a run of this wave would do the same now. The EVM loads what it writes, so this covers writes too.
    pub fn is_current(&self, run: &Run) -> bool {
        !run.loaded.iter().any(|(address, account)| {
            self.written_accounts.contains(address)
                || account.storage.keys().any(|slot| self.written_slots.contains(&(*address, *slot)))
        })
    }

    /// Includes a [current](Self::is_current) run, even if it reverted. One that failed otherwise changes nothing.
    pub fn include(
        &mut self,
        view: &View,
        tx: &Transaction,
        run: Run,
    ) -> Result<Result<&Executed, Failure>, StoreError> {
        let mut receipt = match run.receipt {
            _ if tx.gas_limit() > self.header.gas_limit - self.header.gas_used => {
                return Ok(Err(Failure::Invalid(InvalidTransaction::CallerGasLimitMoreThanBlock)));
            }
            Ok(receipt) => receipt,
            Err(failure) => return Ok(Err(failure)),
        };
        let (gas_used, first_log_index) = (receipt.receipt.cumulative_gas_used, self.log_count);
        self.commit(view, run.loaded, U256::from(tx.tip_wei()) * U256::from(gas_used))?;
        self.log_count += receipt.receipt.logs.len() as u64;
        self.header.gas_used += gas_used;
        self.header.logs_bloom.accrue_bloom(&receipt.logs_bloom);
        receipt.receipt.cumulative_gas_used = self.header.gas_used;

        let executed = Executed {
            hash: tx.hash,
            sender: tx.sender,
            raw_transaction: tx.raw.clone(),
            bloom: receipt.logs_bloom,
            raw_receipt: ReceiptEnvelope::from_typed(tx.envelope.tx_type(), receipt).encoded_2718().into(),
            gas_used,
            first_log_index,
        };
        Ok(Ok(self.body.push_mut(executed)))
    }

    fn commit(&mut self, view: &View, changes: EvmState, tip_wei: U256) -> Result<(), StoreError> {
        for (address, account) in changes.iter().filter(|(_, account)| account.is_touched()) {
            let (old, new) = (self.state(view).account(*address)?, &account.info);
            if (old.balance, old.nonce, old.code_hash) != (new.balance, new.nonce, new.code_hash)
                || account.is_selfdestructed()
            {
                self.written_accounts.insert(*address);
            }
            self.written_slots.extend(account.changed_storage_slots().map(|(slot, _)| (*address, *slot)));
        }
        // The EVM pays the tip only if the transaction looked at the beneficiary.
        let beneficiary = self.header.beneficiary;
        if !tip_wei.is_zero() && !changes.contains_key(&beneficiary) {
            let mut account = self.state(view).account(beneficiary)?;
            account.balance = account.balance.checked_add(tip_wei).unwrap_or(account.balance);
            self.state.accounts.insert(beneficiary, account);
            self.written_accounts.insert(beneficiary);
        }
        self.state.absorb(changes);
        Ok(())
    }

    /// No transaction can read it, so it may change until the block is sealed.
    pub fn stamp(&mut self, stamp: Stamp) {
        self.header.extra_data = stamp.blank_header().extra_data;
    }

    pub fn suggest_tip(&mut self, tip_wei: u128) {
        self.header.nonce = (tip_wei as u64).into();
    }

    pub fn seal(mut self) -> Block {
        let (transactions, receipts): (Vec<_>, Vec<_>) =
            self.body.iter().map(|executed| (&executed.raw_transaction, &executed.raw_receipt)).unzip();
        self.header.transactions_root = ordered_root(&transactions);
        self.header.receipts_root = ordered_root(&receipts);
        // A permit dates itself by a block's hash, so nobody may foresee even an empty block's.
        self.header.parent_beacon_block_root = Some(rand::random::<[u8; 32]>().into());
        let mut block = Block::new(self.header, self.body, self.state);
        block.is_portable = !self.read_a_hash.into_inner();
        block
    }
}
