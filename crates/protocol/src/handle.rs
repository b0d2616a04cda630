//! Handles, and the operations that they name.
//!
//! A handle hashes an operation and its operands, and nothing about the block. So a ciphertext is a pure
//! function of its handle: a reorganization changes which handles exist, never their bytes.

use std::{convert::Infallible, fmt, str::FromStr};

use alloy_primitives::{Address, B256, U256, keccak256};
use alloy_sol_types::SolValue;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::table::IN_TABLE;

/// The most limbs that a value has.
pub const MAX_LIMBS: u8 = 8;
/// No limb's magnitude may exceed this, so that every handle that exists can be decoded.
pub const MAX_BOUND: u64 = 1 << 42;
/// The bound of an input, whose limbs are bytes.
pub const INPUT_BOUND: u64 = 255;
pub(crate) const HASH_BYTES: usize = 25;

/// The name of an encrypted number: 25 bytes of hash, its number of limbs, and a bound on each limb.
/// In a [table](crate::table), the last two bytes of the hash give way to a row and a step.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Handle(pub B256);

impl Handle {
    /// The value's width.
    pub fn limbs(self) -> u8 {
        self.0[HASH_BYTES] & !IN_TABLE
    }

    /// The largest magnitude that any of the value's limbs can have.
    pub fn bound(self) -> u64 {
        self.0[HASH_BYTES + 1..].iter().fold(0, |bound, &byte| bound << 8 | u64::from(byte))
    }
}

impl From<B256> for Handle {
    fn from(word: B256) -> Self {
        Self(word)
    }
}

impl From<Handle> for B256 {
    fn from(handle: Handle) -> Self {
        handle.0
    }
}

impl FromStr for Handle {
    type Err = <B256 as FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

impl fmt::Display for Handle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Debug for Handle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:#}", self.0)
    }
}

/// The SHA-256 of a ciphertext's bytes: what operators vote on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub B256);

impl Digest {
    /// Of a ciphertext's encoding.
    pub fn of(ciphertext: &[u8]) -> Self {
        Self(B256::new(Sha256::digest(ciphertext).into()))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// An encrypted input with its proof, and all that the proof is checked against.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input {
    /// The contract that took it.
    pub app: Address,
    /// The account that gave it.
    pub sender: Address,
    /// The width that the contract asked for.
    pub limbs: u8,
    /// The ciphertext, and then its proof.
    pub bytes: Bytes,
}

/// A table's inputs with their one proof, and all that it is checked against.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchInput {
    /// The contract that took them.
    pub app: Address,
    /// Whom they were encrypted for.
    pub sender: Address,
    /// The limbs of each.
    pub widths: Bytes,
    /// Their ciphertexts, and then the proof.
    pub bytes: Bytes,
}

/// One homomorphic operation, on operands of type `T`. Its result is widened with zeros to its handle's limbs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation<T = Handle> {
    /// A value that a user encrypted, or zero if its proof fails.
    Input(Box<Input>),
    /// A public value.
    Constant(u64),
    /// The sum.
    Add(T, T),
    /// The first less the second.
    Sub(T, T),
    /// The negative.
    Neg(T),
    /// The product with a public number.
    Mul(T, u16),
    /// The same value in one limb.
    Fold(T),
    /// Zero if the batch's proof holds, and otherwise one.
    Verdict(Box<BatchInput>),
    /// This ciphertext out of a batch, or zero unless the batch's verdict is zero.
    BatchedInput(T, Bytes),
    /// Zero only if both are. If the second is a public number other than zero, it is just that.
    Both(T, T),
}

impl<T: Copy> Operation<T> {
    /// Its operands, in order.
    pub fn operands(&self) -> impl Iterator<Item = T> + use<T> {
        match *self {
            Self::Input(_) | Self::Verdict(_) | Self::Constant(_) => [None, None],
            Self::Add(a, b) | Self::Sub(a, b) | Self::Both(a, b) => [Some(a), Some(b)],
            Self::Neg(a) | Self::Mul(a, _) | Self::Fold(a) | Self::BatchedInput(a, _) => [Some(a), None],
        }
        .into_iter()
        .flatten()
    }

    /// Whether its result is what a user encrypted.
    pub fn is_input(&self) -> bool {
        matches!(self, Self::Input(_) | Self::BatchedInput(..))
    }

    /// The same operation on other operands.
    pub fn map<U>(&self, mut f: impl FnMut(T) -> U) -> Operation<U> {
        let Ok(mapped) = self.try_map(|operand| Ok::<_, Infallible>(f(operand)));
        mapped
    }

    pub(crate) fn try_map<U, E>(&self, mut f: impl FnMut(T) -> Result<U, E>) -> Result<Operation<U>, E> {
        Ok(match *self {
            Self::Input(ref input) => Operation::Input(input.clone()),
            Self::Constant(value) => Operation::Constant(value),
            Self::Add(a, b) => Operation::Add(f(a)?, f(b)?),
            Self::Sub(a, b) => Operation::Sub(f(a)?, f(b)?),
            Self::Neg(a) => Operation::Neg(f(a)?),
            Self::Mul(a, k) => Operation::Mul(f(a)?, k),
            Self::Fold(a) => Operation::Fold(f(a)?),
            Self::Verdict(ref batch) => Operation::Verdict(batch.clone()),
            Self::BatchedInput(a, ref bytes) => Operation::BatchedInput(f(a)?, bytes.clone()),
            Self::Both(a, b) => Operation::Both(f(a)?, f(b)?),
        })
    }

    /// Its first byte in a program's code. Those that only tables have are in no code.
    pub(crate) fn code(&self) -> u8 {
        match self {
            Self::Input(_) => 0,
            Self::Constant(_) => 1,
            Self::Add(..) => 2,
            Self::Sub(..) => 3,
            Self::Neg(_) => 4,
            Self::Mul(..) => 5,
            Self::Fold(_) => 6,
            Self::Both(..) => 253,
            Self::Verdict(_) => 254,
            Self::BatchedInput(..) => 255,
        }
    }
}

/// Why the executor refuses an operation's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum ShapeError {
    #[error("the result would have {0} limbs, and 1 to {MAX_LIMBS} are allowed")]
    Limbs(u16),
    #[error("a limb of the result could exceed 2^42; restart the accumulator")]
    Bound,
    #[error("only a table has this operation")]
    OnlyInTables,
}

impl Operation {
    /// The handle that the executor mints when the contract `app` performs this operation.
    pub fn handle(&self, chain_id: u64, executor: Address, app: Address) -> Result<Handle, ShapeError> {
        let (limbs, bound) = self.shape().ok_or(ShapeError::OnlyInTables)?;
        let limbs = u8::try_from(limbs)
            .ok()
            .filter(|limbs| (1..=MAX_LIMBS).contains(limbs))
            .ok_or(ShapeError::Limbs(limbs))?;
        let bound = u64::try_from(bound).ok().filter(|&bound| bound <= MAX_BOUND).ok_or(ShapeError::Bound)?;
        let (code, lhs, rhs) = self.words();
        let mut word = keccak256((chain_id, executor, app, u16::from(code), lhs, rhs).abi_encode());
        word[HASH_BYTES] = limbs;
        word[HASH_BYTES + 1..].copy_from_slice(&bound.to_be_bytes()[2..]);
        Ok(Handle(word))
    }

    pub(crate) fn shape(&self) -> Option<(u16, u128)> {
        let of = |handle: Handle| (u16::from(handle.limbs()), u128::from(handle.bound()));
        Some(match *self {
            Self::Input(ref input) => (input.limbs.into(), INPUT_BOUND.into()),
            Self::Constant(value) => {
                let largest = value.to_le_bytes().into_iter().max().unwrap_or(0);
                (value.checked_ilog(256).unwrap_or(0) as u16 + 1, largest.into())
            }
            Self::Add(a, b) | Self::Sub(a, b) => (of(a).0.max(of(b).0), of(a).1 + of(b).1),
            Self::Neg(a) => of(a),
            Self::Mul(a, k) => (of(a).0 + u16::from(k >= 256), of(a).1 * u128::from(k % 256 + k / 256)),
            Self::Fold(a) => {
                let weight: u128 = (0..a.limbs().min(MAX_LIMBS)).map(|limb| 1 << (8 * limb)).sum();
                (1, of(a).1 * weight)
            }
            Self::Verdict(_) | Self::BatchedInput(..) | Self::Both(..) => return None,
        })
    }

    /// The operation's code and two operand words, as they are hashed.
    pub fn words(&self) -> (u8, B256, B256) {
        let number = |value: u64| B256::from(U256::from(value));
        let (lhs, rhs) = match *self {
            Self::Input(ref input) => {
                let tail = [input.sender.as_slice(), &[input.limbs]].concat();
                (keccak256(&input.bytes), B256::left_padding_from(&tail))
            }
            Self::Constant(value) => (number(value), B256::ZERO),
            Self::Add(a, b) | Self::Sub(a, b) | Self::Both(a, b) => (a.0, b.0),
            Self::Neg(a) | Self::Fold(a) => (a.0, B256::ZERO),
            Self::Mul(a, k) => (a.0, number(k.into())),
            Self::Verdict(ref batch) => (keccak256(&batch.bytes), batch.sender.into_word()),
            Self::BatchedInput(verdict, ref bytes) => (verdict.0, keccak256(bytes)),
        };
        (self.code(), lhs, rhs)
    }

    /// The inverse of [`Self::words`] for everything but inputs, whose bytes the words only hash.
    pub fn from_words(code: u8, lhs: B256, rhs: B256) -> Option<Self> {
        let number = |word: B256| U256::from_be_bytes(word.0);
        Some(match code {
            1 => Self::Constant(number(lhs).try_into().ok()?),
            2 => Self::Add(Handle(lhs), Handle(rhs)),
            3 => Self::Sub(Handle(lhs), Handle(rhs)),
            4 => Self::Neg(Handle(lhs)),
            5 => Self::Mul(Handle(lhs), number(rhs).try_into().ok()?),
            6 => Self::Fold(Handle(lhs)),
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mint(operation: Operation) -> Result<Handle, ShapeError> {
        operation.handle(1, Address::ZERO, Address::ZERO)
    }

    #[test]
    fn multiplying_widens_by_a_limb_and_scales_the_bound_by_the_byte_sum() {
        let amount = mint(Operation::Constant(0x01_ff)).unwrap();
        let product = mint(Operation::Mul(amount, 10_000)).unwrap();
        assert_eq!((product.limbs(), product.bound()), (3, 255 * (39 + 16)));
    }

    #[test]
    fn a_result_that_could_not_be_decoded_gets_no_handle() {
        let widest = mint(Operation::Constant(u64::MAX)).unwrap();
        assert_eq!(mint(Operation::Mul(widest, 256)), Err(ShapeError::Limbs(9)));
        assert_eq!(mint(Operation::Fold(widest)), Err(ShapeError::Bound));
    }
}
