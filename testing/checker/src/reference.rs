//! The plaintext reference: what each operation's handle must be, and what it must hold.

use alloy_primitives::{Address, B256, U256, keccak256};

use crate::Setup;

const HASH_BYTES: usize = 25;
const IN_TABLE: u8 = 0x80;

/// An operation, with earlier results named by their position in the replay.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// With its width.
    Input(u8),
    Constant(u64),
    Add(u32, u32),
    Sub(u32, u32),
    Neg(u32),
    Mul(u32, u16),
    Fold(u32),
    /// Of a table's inputs, by their place among the replay's batches.
    Verdict(u32),
    /// One of those inputs, with its place among them and its width.
    Batched(u32, u16, u8),
    /// An addition within a table's total, whose handle states the whole total's shape.
    PartialSum(u32, u32),
    /// A fold that states a bound of zero.
    Check(u32),
    /// The second, unless that is zero. A secret second that is not zero gives what nobody can decode.
    Both(u32, u32),
    /// Names an operand that the ledger never made.
    Broken,
}

impl Step {
    pub fn decode(op: u8, lhs: B256, rhs: B256, position: impl Fn(B256) -> Option<u32>) -> Option<Self> {
        Some(match op {
            0 => Self::Input(rhs[31]),
            1 => Self::Constant(U256::from_be_bytes(lhs.0).try_into().ok()?),
            2 => Self::Add(position(lhs)?, position(rhs)?),
            3 => Self::Sub(position(lhs)?, position(rhs)?),
            4 => Self::Neg(position(lhs)?),
            5 => Self::Mul(position(lhs)?, U256::from_be_bytes(rhs.0).try_into().ok()?),
            6 => Self::Fold(position(lhs)?),
            _ => return None,
        })
    }

    /// `None` if the result depends on an input whose plaintext nobody recorded.
    pub fn evaluate(self, input: impl FnOnce() -> Option<i128>, earlier: &[Option<i128>]) -> Option<i128> {
        let value = |position: u32| earlier[position as usize];
        match self {
            Self::Input(_) | Self::Verdict(_) | Self::Batched(..) => input(),
            Self::Constant(constant) => Some(constant.into()),
            Self::Add(a, b) | Self::PartialSum(a, b) => value(a)?.checked_add(value(b)?),
            Self::Sub(a, b) => value(a)?.checked_sub(value(b)?),
            Self::Neg(a) => value(a)?.checked_neg(),
            Self::Mul(a, factor) => value(a)?.checked_mul(factor.into()),
            Self::Fold(a) | Self::Check(a) => value(a),
            Self::Both(a, b) => value(if value(b)? == 0 { a } else { b }),
            Self::Broken => None,
        }
    }

    /// Whether a handle states the width and bound that follow from its operands, within what can be decoded.
    /// A table's may state more, since its rows share one shape.
    pub fn fits(self, result: B256, earlier: &[B256], steps: &[Self]) -> bool {
        let of = |position| true_shape(position, earlier, steps);
        let (limbs, bound) = match self {
            Self::Input(limbs) | Self::Batched(.., limbs) => (limbs.into(), 255),
            Self::Verdict(_) => (1, 1),
            Self::Check(_) | Self::Both(..) => return shape(result) == (1, 0),
            Self::Constant(constant) => {
                let largest = constant.to_le_bytes().into_iter().max().unwrap_or(0);
                ((constant.checked_ilog2().unwrap_or(0) / 8 + 1).into(), largest.into())
            }
            Self::Add(a, b) | Self::Sub(a, b) => (of(a).0.max(of(b).0), of(a).1 + of(b).1),
            Self::Neg(a) => of(a),
            Self::Mul(a, k) => (of(a).0 + u128::from(k >= 256), of(a).1 * u128::from(k / 256 + k % 256)),
            Self::Fold(a) => (1, (0..of(a).0.min(8)).map(|limb| of(a).1 << (8 * limb)).sum()),
            Self::PartialSum(..) | Self::Broken => return true,
        };
        let stated = shape(result);
        let is_right = match result[HASH_BYTES] & IN_TABLE {
            0 => stated == (limbs, bound),
            _ => stated.0 >= limbs && stated.1 >= bound,
        };
        is_right && (1..=8).contains(&stated.0) && stated.1 <= 1 << 42
    }
}

fn true_shape(position: u32, handles: &[B256], steps: &[Step]) -> (u128, u128) {
    let Step::PartialSum(a, b) = steps[position as usize] else { return shape(handles[position as usize]) };
    let [a, b] = [a, b].map(|it| true_shape(it, handles, steps));
    (a.0.max(b.0), a.1 + b.1)
}

/// The limbs and the bound that a handle states.
fn shape(handle: B256) -> (u128, u128) {
    let bound = handle[HASH_BYTES + 1..].iter().fold(0, |bound, &byte| bound << 8 | u128::from(byte));
    ((handle[HASH_BYTES] & !IN_TABLE).into(), bound)
}

/// Whether `result` is the handle of this operation when `app` asks for it.
pub fn derives(result: B256, setup: &Setup, app: Address, op: u8, lhs: B256, rhs: B256) -> bool {
    let chain = B256::from(U256::from(setup.chain_id));
    let words = [chain, setup.executor.into_word(), app.into_word(), B256::with_last_byte(op), lhs, rhs];
    keccak256(words.map(|word| word.0).as_flattened())[..HASH_BYTES] == result[..HASH_BYTES]
}
