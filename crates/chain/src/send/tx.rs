use alloy_consensus::{SignableTransaction, TxEip1559};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, Signature, TxKind, U64, U256};
use alloy_sol_types::SolCall;
use serde_json::{Value, json};
use veilpay_protocol::Identity;

use super::fees::Fees;

/// Ethereum's cap on a transaction's gas (EIP-7825), which other ledgers have too.
pub const MAX_TX_GAS: u64 = 1 << 24;
const TRANSFER_GAS: u64 = 21_000;

/// A transaction before it has a nonce, a fee and a signature.
#[derive(Clone, Debug, Default)]
pub struct Tx {
    pub(super) to: TxKind,
    pub(super) data: Bytes,
    pub(super) value_wei: U256,
    pub(super) gas: Option<u64>,
    pub(super) spare_gas: u64,
    pub(super) nonce: Option<u64>,
    pub(super) least_tip_wei: u128,
    pub(super) is_once: bool,
    pub(super) is_probe: bool,
    pub(super) is_pipelined: bool,
    pub(super) has_known_widths: bool,
}

#[derive(Clone, Debug)]
pub(super) struct SignedTx {
    pub hash: B256,
    pub raw: Bytes,
    pub fees: Fees,
}

impl Tx {
    /// Calls a function of a contract.
    pub fn call(to: Address, call: &impl SolCall) -> Self {
        Self::raw(to, call.abi_encode())
    }

    /// Calls a contract with data that is encoded already.
    pub fn raw(to: Address, data: impl Into<Bytes>) -> Self {
        Self { to: to.into(), data: data.into(), ..Self::default() }
    }

    /// Sends ether.
    pub fn transfer(to: Address, value_wei: U256) -> Self {
        Self { to: to.into(), value_wei, ..Self::default() }
    }

    /// `code` is a contract's creation code, followed by its encoded constructor arguments.
    pub fn create(code: impl Into<Bytes>) -> Self {
        Self { to: TxKind::Create, data: code.into(), ..Self::default() }
    }

    /// Sets the gas limit. Without one it is estimated, which costs a round trip, reports a revert before
    /// anything is sent, and may not see the effects of earlier transactions that are not in a block yet.
    pub fn gas(self, limit: u64) -> Self {
        Self { gas: Some(limit), ..self }
    }

    /// Adds to an estimate, for a call that takes a dearer path if another transaction lands first.
    pub fn spare_gas(self, spare_gas: u64) -> Self {
        Self { spare_gas, ..self }
    }

    // Off by default. Gain: the caller decides what follows a reorganization. Not measured. Why off: a
    // dropped transaction would stay undone. Turn on: where a scenario drops transactions on purpose, as in
    // the benchmark. No journal entry covers it.
    /// Gives the transaction up, instead of sending it again, if a reorganization drops it from its block.
    /// Its bytes are public by then and anyone could still land them, so repeat it only if the contract
    /// guards against doing it twice.
    pub fn once(self) -> Self {
        Self { is_once: true, ..self }
    }

    // Off by default. Gain: a refusal is reported at once, with no cancellation to wait for. Not measured.
    // Why off: an error does not prove that the transaction will not land. Turn on: only for transactions
    // that do nothing. No journal entry covers the option; journal/sending.md explains the default.
    /// Gives the transaction up at once if its broadcast is answered with an error. It may land all the same, so
    /// this is for finding a ledger's limits with transactions that do nothing.
    pub fn probe(self) -> Self {
        Self { is_probe: true, ..self }
    }

    // Off by default. Gain: one account sends up to 64 transactions in a round trip, where one each made 55 a second
    // through a mirror. Why off: they may arrive out of order, and some chains keep few behind a gap. Turn on: for
    // more than a few from one account, with a bound on those in flight. See journal/a-benchmark-for-the-whole-payday.md.
    /// Lets the account's next transaction leave before this one's broadcast is answered. A probe never does.
    pub fn pipelined(self) -> Self {
        Self { is_pipelined: true, ..self }
    }

    // Off by default. Gain: the ledger runs the call once, and not twice. Why off: an input of the wrong
    // width would count as zero. Turn on: in a contract's own client, whose tests hold its widths against
    // the contract's. See journal/bugs/wrong-width-is-zero.md.
    /// Skips the simulation that finds the width in which the contract takes each encrypted input.
    pub fn known_widths(self) -> Self {
        Self { has_known_widths: true, ..self }
    }

    /// Lands under this nonce or not at all, so only if the account has done nothing else since it was read.
    /// That makes a step safe to repeat where no contract can, as with a transfer.
    pub fn nonce(self, nonce: u64) -> Self {
        Self { nonce: Some(nonce), ..self }
    }

    /// Offers this tip even while the ledger suggests less.
    pub fn tip_at_least(self, least_tip_wei: u128) -> Self {
        Self { least_tip_wei, ..self }
    }

    /// Does nothing but use up a nonce. It goes to an address that nobody holds, since the account itself may have
    /// been given code (EIP-7702), which would run.
    pub fn filler(account: Address) -> Self {
        Self::transfer(Address::from_word(alloy_primitives::keccak256(account)), U256::ZERO).gas(TRANSFER_GAS)
    }

    /// The object that `eth_call` and `eth_estimateGas` take.
    pub(super) fn to_json(&self, from: Address) -> Value {
        let mut call =
            json!({ "from": from, "to": self.to.to(), "data": self.data, "value": self.value_wei });
        if let Some(gas) = self.gas {
            call["gas"] = json!(U64::from(gas));
        }
        call
    }

    pub(super) fn max_cost_wei(&self, fees: Fees) -> U256 {
        (U256::from(self.gas_limit()) * U256::from(fees.max_wei)).saturating_add(self.value_wei)
    }

    pub(super) fn gas_limit(&self) -> u64 {
        self.gas.expect("the sender sets a gas limit before it signs")
    }

    pub(super) fn sign(
        &self,
        identity: &Identity,
        salt: &[u8; 32],
        chain_id: u64,
        nonce: u64,
        fees: Fees,
    ) -> SignedTx {
        let tx = TxEip1559 {
            chain_id,
            nonce,
            gas_limit: self.gas_limit(),
            max_fee_per_gas: fees.max_wei,
            max_priority_fee_per_gas: fees.priority_wei,
            to: self.to,
            value: self.value_wei,
            access_list: Default::default(),
            input: self.data.clone(),
        };
        let signature = identity.sign_salted(tx.signature_hash(), salt).0;
        let signed = tx.into_signed(Signature::from_bytes_and_parity(&signature[..64], signature[64] == 28));
        SignedTx { hash: *signed.hash(), raw: signed.encoded_2718().into(), fees }
    }
}
