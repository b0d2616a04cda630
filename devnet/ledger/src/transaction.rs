//! A signed transaction whose sender is known.

use alloy_consensus::transaction::SignerRecoverable;
use alloy_consensus::{Transaction as _, TxEnvelope, TxType};
use alloy_eips::Decodable2718;
use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use revm::context::TxEnv;
use revm::interpreter::gas::calculate_initial_tx_gas_for_tx;
use revm::primitives::eip3860::MAX_INITCODE_SIZE;

use crate::limits::{
    BASE_FEE_WEI, MAX_LOG_BYTES, MAX_PRECOMPILE_GAS, MAX_RUN_TIME, MAX_TRANSACTION_GAS, SPEC,
};

const MAX_TRANSACTION_BYTES: usize = 4 << 20;

#[derive(Debug)]
pub struct Transaction {
    pub hash: B256,
    pub sender: Address,
    pub raw: Bytes,
    pub envelope: TxEnvelope,
}

/// Why a transaction was turned away. Client libraries match on geth's wording, so it is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("oversized data")]
    Oversized,
    #[error("malformed transaction")]
    Malformed,
    #[error("transaction type not supported")]
    UnsupportedType,
    #[error("invalid sender")]
    InvalidSignature,
    #[error("invalid chain id: only transactions signed for chain {0} are accepted")]
    WrongChain(u64),
    #[error("exceeds block gas limit: a transaction may use {MAX_TRANSACTION_GAS} gas")]
    TooMuchGas,
    #[error("intrinsic gas too low")]
    TooLittleGas,
    #[error("max fee per gas less than block base fee")]
    FeeTooLow,
    #[error("max priority fee per gas higher than max fee per gas")]
    TipAboveFee,
    #[error("nonce too low: next nonce {0}")]
    NonceTooLow(u64),
    #[error("insufficient funds for gas * price + value")]
    InsufficientFunds,
    #[error("replacement transaction underpriced")]
    Underpriced,
    #[error("txpool is full")]
    PoolFull,
    #[error(
        "exceeds the time limit: {MAX_RUN_TIME:?} in all, and {MAX_PRECOMPILE_GAS} gas in one precompile"
    )]
    TooSlow,
    #[error("exceeds the limit of {MAX_LOG_BYTES} bytes of logs")]
    TooManyLogs,
    #[error("max initcode size exceeded: a creation may have {MAX_INITCODE_SIZE} bytes")]
    TooMuchCode,
}

impl Transaction {
    /// Makes every check that needs no state, the costly signature last.
    pub fn verify(raw: Bytes, chain_id: u64) -> Result<Self, Rejection> {
        if raw.len() > MAX_TRANSACTION_BYTES {
            return Err(Rejection::Oversized);
        }
        let mut tx = Self::trusted(raw, Address::ZERO)?;
        let envelope = &tx.envelope;
        if !matches!(envelope.tx_type(), TxType::Legacy | TxType::Eip2930 | TxType::Eip1559) {
            return Err(Rejection::UnsupportedType);
        }
        // A second encoding of the same transaction would give it a second hash.
        if *envelope.tx_hash() != tx.hash {
            return Err(Rejection::Malformed);
        }
        if envelope.chain_id() != Some(chain_id) {
            return Err(Rejection::WrongChain(chain_id));
        }
        if envelope.gas_limit() > MAX_TRANSACTION_GAS {
            return Err(Rejection::TooMuchGas);
        }
        if envelope.is_create() && envelope.input().len() > MAX_INITCODE_SIZE {
            return Err(Rejection::TooMuchCode);
        }
        let intrinsic = calculate_initial_tx_gas_for_tx(tx.env(), SPEC, None);
        if envelope.gas_limit() < intrinsic.initial_total_gas().max(intrinsic.floor_gas()) {
            return Err(Rejection::TooLittleGas);
        }
        if envelope.max_fee_per_gas() < u128::from(BASE_FEE_WEI) {
            return Err(Rejection::FeeTooLow);
        }
        if envelope.max_priority_fee_per_gas().is_some_and(|tip| tip > envelope.max_fee_per_gas()) {
            return Err(Rejection::TipAboveFee);
        }
        tx.sender = envelope.recover_signer().map_err(|_| Rejection::InvalidSignature)?;
        Ok(tx)
    }

    /// For bytes that were verified when they first arrived.
    pub fn trusted(raw: Bytes, sender: Address) -> Result<Self, Rejection> {
        let mut envelope = TxEnvelope::decode_2718_exact(&raw).map_err(|_| Rejection::Malformed)?;
        // Decoding copies the input, which is nearly all of a transaction. The pool is charged for it once.
        if let Some(at) = memchr::memmem::find(&raw, envelope.input()) {
            *envelope.input_mut() = raw.slice(at..at + envelope.input().len());
        }
        Ok(Self { hash: keccak256(&raw), sender, raw, envelope })
    }

    pub fn nonce(&self) -> u64 {
        self.envelope.nonce()
    }

    pub fn gas_limit(&self) -> u64 {
        self.envelope.gas_limit()
    }

    /// What it pays for a unit of gas, above the base fee.
    pub fn tip_wei(&self) -> u128 {
        self.envelope.effective_tip_per_gas(BASE_FEE_WEI).unwrap_or(0)
    }

    pub fn max_cost_wei(&self) -> U256 {
        let gas = U256::from(self.envelope.gas_limit()) * U256::from(self.envelope.max_fee_per_gas());
        gas.saturating_add(self.envelope.value())
    }

    pub fn env(&self) -> TxEnv {
        let tx = &self.envelope;
        TxEnv {
            tx_type: tx.tx_type().into(),
            caller: self.sender,
            gas_limit: tx.gas_limit(),
            gas_price: tx.max_fee_per_gas(),
            gas_priority_fee: tx.max_priority_fee_per_gas(),
            kind: tx.kind(),
            value: tx.value(),
            data: tx.input().clone(),
            nonce: tx.nonce(),
            chain_id: tx.chain_id(),
            access_list: tx.access_list().cloned().unwrap_or_default(),
            ..TxEnv::default()
        }
    }
}

/// A transaction from the account that `sender` names, whose signature only makes its hash unique.
#[cfg(test)]
pub fn unsigned(sender: u8, nonce: u64, gas_limit: u64, max_fee_per_gas: u128) -> Transaction {
    use alloy_consensus::{SignableTransaction, TxEip1559};
    use alloy_eips::Encodable2718;

    let tx = TxEip1559 { nonce, gas_limit, max_fee_per_gas, ..TxEip1559::default() };
    let signature = alloy_primitives::Signature::new(U256::from(sender), U256::ONE, false);
    let raw = TxEnvelope::from(tx.into_signed(signature)).encoded_2718();
    Transaction::trusted(raw.into(), Address::with_last_byte(sender)).unwrap()
}

#[cfg(test)]
mod tests {
    use alloy_consensus::crypto::secp256k1::sign_message;
    use alloy_consensus::{SignableTransaction, TxEip1559};
    use alloy_eips::Encodable2718;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    fn valid() -> Vec<u8> {
        let input = Bytes::from_static(b"an input");
        let tx = TxEip1559 {
            chain_id: 1,
            gas_limit: 90_000,
            max_fee_per_gas: 2_000,
            input,
            ..TxEip1559::default()
        };
        let signature = sign_message(B256::repeat_byte(1), tx.signature_hash()).unwrap();
        TxEnvelope::from(tx.into_signed(signature)).encoded_2718()
    }

    #[test]
    fn the_input_is_held_once() {
        let tx = Transaction::verify(valid().into(), 1).unwrap();
        assert_eq!(&tx.envelope.input()[..], b"an input");
        assert!(tx.raw.as_ptr_range().contains(&tx.envelope.input().as_ptr()));
    }

    proptest! {
        #[test]
        fn arbitrary_bytes_are_rejected(bytes: Vec<u8>) {
            prop_assert!(Transaction::verify(bytes.into(), 1).is_err());
        }

        #[test]
        fn a_changed_byte_never_passes_for_the_same_sender(at: Index, change in 1..=255u8) {
            let mut bytes = valid();
            let sender = Transaction::verify(bytes.clone().into(), 1).unwrap().sender;
            *at.get_mut(&mut bytes) ^= change;
            prop_assert!(!Transaction::verify(bytes.into(), 1).is_ok_and(|tx| tx.sender == sender));
        }
    }
}
