//! The sender that each input is encrypted for (`Bindings.sol`), and the handle that it then gets.

use alloy_primitives::{Address, B256, Bytes, FixedBytes, U256, keccak256};
use alloy_sol_types::SolValue;
use veilpay_payroll_rules::AMOUNT_LIMBS;

use crate::{Network, Plaintext, abi::Period, grants::IN_TABLE};

/// What tells one payment from another: its table and row, or for earlier code a hash of its inputs.
pub(crate) type Digest = FixedBytes<25>;

/// For all inputs of a batch that pays these workers.
pub fn batch(period: &Period, accounts: &[Address]) -> Address {
    let words: Vec<u8> = accounts.iter().flat_map(|it| it.into_word().0).collect();
    Address::from_word(keccak256((key(period), keccak256(words)).abi_encode()))
}

/// For an itemised net that may have to cover a debt. Earlier code took every input of a payment so.
pub fn pay(period: &Period, account: Address) -> Address {
    derive(key(period), account)
}

fn key(period: &Period) -> B256 {
    let days =
        if period.offCycle.is_zero() { u32::from(period.first) << 16 | u32::from(period.last) } else { 0 };
    keccak256((days, period.offCycle).abi_encode())
}

/// For a salary or a limit.
pub fn terms(account: Address) -> Address {
    derive(B256::right_padding_from(b"terms"), account)
}

pub(crate) fn profile(account: Address) -> Address {
    derive(B256::right_padding_from(b"profile"), account)
}

/// For all that a worker encrypts.
pub fn worker(account: Address) -> Address {
    derive(B256::right_padding_from(b"worker"), account)
}

/// For the firm's witnesses and carries.
pub fn firm() -> Address {
    derive(B256::right_padding_from(b"firm"), Address::ZERO)
}

/// For the deposit with this idempotency key.
pub fn deposit(key: B256) -> Address {
    derive(keccak256(key), Address::ZERO)
}

fn derive(purpose: B256, account: Address) -> Address {
    Address::from_word(keccak256((purpose, account).abi_encode()))
}

/// Values, each with its width, for one sender. Their seeds follow from `seed` and from all that tells them apart, so
/// no randomness serves two ciphertexts, and equal amounts do not look alike.
pub(crate) fn plaintexts(
    seed: B256,
    sender: Address,
    values: impl IntoIterator<Item = (u64, u8)>,
) -> impl Iterator<Item = Plaintext> {
    (0u32..).zip(values).map(move |(place, (value, limbs))| {
        let seed = keccak256((seed, sender, place, value, u16::from(limbs)).abi_encode());
        Plaintext { value, limbs, sender, seed }
    })
}

/// The handle of an amount that `firm` takes from `sender`.
pub(crate) fn handle(network: &Network, firm: Address, sender: Address, input: &Bytes) -> B256 {
    let context = U256::from_be_slice(sender.as_slice()) << 8 | U256::from(AMOUNT_LIMBS);
    let words: (_, _, _, u16, _, U256) =
        (network.chain_id, network.executor, firm, 0, keccak256(input), context);
    let mut handle = keccak256(words.abi_encode());
    handle[Digest::len_bytes()..].copy_from_slice(&[AMOUNT_LIMBS, 0, 0, 0, 0, 0, u8::MAX]);
    handle
}

/// What a payment's [`Digest`] has in common with the handle of its net pay, if it is a row of a table.
pub(crate) type RowId = FixedBytes<24>;

pub(crate) fn row_id(digest_or_handle: &[u8]) -> RowId {
    RowId::from_slice(&digest_or_handle[..RowId::len_bytes()])
}

/// The digest of a payment which earlier code made with these inputs.
pub(crate) fn digest(inputs: &[B256]) -> Digest {
    let whole = if let [only] = inputs { *only } else { keccak256(inputs.abi_encode_packed()) };
    Digest::from_slice(&whole[..Digest::len_bytes()])
}

/// Whether this is the zero that a sum starts from, which alone has no bound.
pub(crate) fn is_start(handle: B256) -> bool {
    shape(handle).1 == 0
}

/// A handle's width, and the bound on each of its limbs.
pub(crate) fn shape(handle: B256) -> (u8, u64) {
    (handle[25] & !IN_TABLE, U256::from_be_slice(&handle[26..]).to())
}
