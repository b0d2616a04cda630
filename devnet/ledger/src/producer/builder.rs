//! The open block: transactions run as they arrive, so that sealing is only hashing.

use std::sync::atomic::AtomicBool;
use std::time::Duration;

use alloy_consensus::proofs::ordered_trie_root_encoded;
use alloy_consensus::{Header, Receipt, ReceiptEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, Bytes};
use revm::context::result::InvalidTransaction;

use crate::block::{Block, Executed, Stamp};
use crate::evm::{self, Failure, Mode};
use crate::state::{State, StateDiff};
use crate::store::StoreError;
use crate::transaction::Transaction;
use crate::view::View;

/// Every method that takes a view needs one whose head is the parent.
pub struct OpenBlock {
    header: Header,
    body: Vec<Executed>,
    state: StateDiff,
    log_count: u64,
    read_a_hash: AtomicBool,
}

impl OpenBlock {
    pub fn new(parent: &Block, stamp: Stamp, timestamp_s: u64) -> Self {
        Self {
            header: stamp.child_header(parent, timestamp_s),
            body: Vec::new(),
            state: StateDiff::default(),
            log_count: 0,
            read_a_hash: false.into(),
        }
    }

    fn state<'a>(&'a self, view: &'a View) -> State<'a> {
        State::latest(view).with(&self.state).noting_hash_reads(&self.read_a_hash)
    }

    pub fn nonce_of(&self, view: &View, sender: Address) -> Result<u64, StoreError> {
        Ok(self.state(view).sender(sender)?.nonce)
    }

    /// Runs `tx` and includes it, even if it reverts. One that fails otherwise changes nothing.
    pub fn push(
        &mut self,
        view: &View,
        tx: &Transaction,
        mode: Mode,
        time_limit: Duration,
    ) -> Result<Result<&Executed, Failure>, StoreError> {
        let env = tx.env();
        if env.gas_limit > self.header.gas_limit - self.header.gas_used {
            return Ok(Err(Failure::Invalid(InvalidTransaction::CallerGasLimitMoreThanBlock)));
        }
        let outcome = match evm::execute(self.state(view), &self.header, env, mode, time_limit)? {
            Ok(outcome) => outcome,
            Err(failure) => return Ok(Err(failure)),
        };
        self.state.absorb(outcome.state);

        let (succeeded, gas_used) = (outcome.result.is_success(), outcome.result.tx_gas_used());
        let logs = if succeeded { outcome.result.into_logs() } else { Vec::new() };
        let first_log_index = self.log_count;
        self.log_count += logs.len() as u64;
        self.header.gas_used += gas_used;
        let receipt = Receipt { status: succeeded.into(), cumulative_gas_used: self.header.gas_used, logs };
        let receipt = ReceiptEnvelope::from_typed(tx.envelope.tx_type(), receipt.with_bloom());
        self.header.logs_bloom.accrue_bloom(receipt.logs_bloom());

        let executed = Executed {
            hash: tx.hash,
            sender: tx.sender,
            raw_transaction: tx.raw.clone(),
            raw_receipt: receipt.encoded_2718().into(),
            bloom: *receipt.logs_bloom(),
            gas_used,
            first_log_index,
        };
        Ok(Ok(self.body.push_mut(executed)))
    }

    pub fn suggest_tip(&mut self, tip_wei: u128) {
        self.header.nonce = (tip_wei as u64).into();
    }

    pub fn seal(mut self) -> Block {
        let root = |part: fn(&Executed) -> &Bytes| {
            ordered_trie_root_encoded(&self.body.iter().map(part).collect::<Vec<_>>())
        };
        self.header.transactions_root = root(|executed| &executed.raw_transaction);
        self.header.receipts_root = root(|executed| &executed.raw_receipt);
        let mut block = Block::new(self.header, self.body, self.state);
        block.is_portable = !self.read_a_hash.into_inner();
        block
    }
}
