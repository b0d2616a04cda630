//! Encrypted inputs and their proofs.
//!
//! An input proves that each limb holds a byte, so that every result can be decoded, and that its
//! maker knows each limb's randomness, so that nobody can pass off another's ciphertext as their own
//! and have it decrypted. Both proofs are bound to the key, chain, contracts and sender.
//!
//! There are two formats, which the length tells apart. Both begin with the ciphertext.

mod v1;
pub(crate) mod v2;

use curve25519_dalek::Scalar;
use merlin::Transcript;
use rand_core::CryptoRngCore;

use crate::keys::PublicKey;
use crate::proved_limbs::Witness;
use crate::range_proof::Range;
use crate::{Ciphertext, Error, LIMB_BYTES, MAX_LIMBS, PublicKeys, Result};

const LIMB_BITS: usize = 8;

/// Where an input may be used. Anywhere else its proof fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InputContext {
    pub chain_id: u64,
    pub executor: [u8; 20],
    pub app: [u8; 20],
    pub sender: [u8; 20],
}

impl InputContext {
    fn append_to(&self, transcript: &mut Transcript) {
        transcript.append_u64(b"chain-id", self.chain_id);
        transcript.append_message(b"executor", &self.executor);
        transcript.append_message(b"app", &self.app);
        transcript.append_message(b"sender", &self.sender);
    }
}

/// The exact size in bytes of an input of format 1 and this width. One of format 2 has about as many.
pub fn input_len(limbs: u8) -> usize {
    v1::len(limbs)
}

/// The width of an input of this size in bytes, if one of either format has it.
pub fn input_width(len: usize) -> Option<u8> {
    (1..=MAX_LIMBS).find(|&limbs| len == v1::len(limbs) || len == v2::len(limbs))
}

/// The network key, with the generators that input proofs need. Make it once: that takes a millisecond.
#[derive(Clone)]
pub struct InputKey {
    key: PublicKey,
    range: Range,
    seed: Option<[u8; 32]>,
}

impl InputKey {
    /// For a network that has no seed, and so knows only format 1.
    pub fn new(keys: &PublicKeys) -> Self {
        Self { key: keys.network, range: Range::new(LIMB_BITS, MAX_LIMBS.into()), seed: None }
    }

    /// For a network that has a seed. It makes inputs of format 2, and accepts both formats.
    ///
    /// Nobody may have known the seed while the network's operators knew only format 1. Otherwise an input that they
    /// rejected could now be accepted, and its handle would have two values.
    pub fn with_seed(self, seed: [u8; 32]) -> Self {
        Self { seed: Some(seed), ..self }
    }

    /// Encrypts `value` in `limbs` bytes, and returns the ciphertext followed by its proofs.
    pub fn encrypt(
        &self,
        value: u64,
        limbs: u8,
        context: &InputContext,
        rng: &mut impl CryptoRngCore,
    ) -> Result<Vec<u8>> {
        Ok(self.prove(&witness(value, limbs, rng)?, context, rng))
    }

    /// Checks an input and returns its ciphertext. The verdict depends on the arguments alone.
    pub fn verify(&self, input: &[u8], limbs: u8, context: &InputContext) -> Result<Ciphertext> {
        check_width(limbs)?;
        // All zeros is how a rejected input is shown, so no valid one may look the same.
        if input.iter().take(usize::from(limbs) * LIMB_BYTES).all(|&byte| byte == 0) {
            return Err(Error::Malformed("input"));
        }
        let verdict = match &self.seed {
            _ if input.len() == v1::len(limbs) => v1::verify(self, input, limbs, context),
            Some(seed) if input.len() == v2::len(limbs) => v2::verify(self, seed, input, limbs, context),
            _ => return Err(Error::Malformed("input")),
        };
        verdict.ok_or(Error::BadInputProof)
    }

    pub(crate) fn prove(
        &self,
        witness: &Witness,
        context: &InputContext,
        rng: &mut impl CryptoRngCore,
    ) -> Vec<u8> {
        match &self.seed {
            None => v1::prove(self, witness, context, rng),
            Some(seed) => v2::prove(self, seed, witness, context, rng),
        }
    }
}

pub(crate) fn witness(value: u64, limbs: u8, rng: &mut impl CryptoRngCore) -> Result<Witness> {
    check_width(limbs)?;
    if u128::from(value) >> (8 * limbs) != 0 {
        return Err(Error::OutOfRange { limbs });
    }
    let digits = value.to_le_bytes().into_iter().take(limbs.into()).map(u64::from).collect();
    Ok(Witness::new(digits, (0..limbs).map(|_| Scalar::random(rng)).collect()))
}

fn check_width(limbs: u8) -> Result<()> {
    if (1..=MAX_LIMBS).contains(&limbs) { Ok(()) } else { Err(Error::BadWidth(limbs)) }
}
