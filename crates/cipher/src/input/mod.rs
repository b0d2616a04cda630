//! Encrypted inputs and their proofs.
//!
//! An input proves that each limb holds a byte, so that every result can be decoded, and that its
//! maker knows each limb's randomness, so that nobody can pass off another's ciphertext as their own
//! and have it decrypted. Both proofs are bound to the key, chain, contracts and sender.
//!
//! There are two formats, which the length tells apart. Both begin with the ciphertext. A table's inputs share their
//! proofs, in a format of their own.

mod batch;
mod v1;
pub(crate) mod v2;

use curve25519_dalek::Scalar;
use merlin::Transcript;
use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRngCore, SeedableRng};

use crate::keys::PublicKey;
use crate::proved_limbs::{self, Parsed, Witness};
use crate::range_proof::Range;
use crate::{Ciphertext, Error, LIMB_BYTES, MAX_LIMBS, PublicKeys, Result};

pub use batch::{MAX_BATCH_LIMBS, batch_len};

const LIMB_BITS: usize = 8;

static RANGE: Range = Range::new(LIMB_BITS, MAX_LIMBS as usize);

/// Where an input may be used. Anywhere else its proof fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InputContext {
    /// The ledger's.
    pub chain_id: u64,
    /// The network's executor.
    pub executor: [u8; 20],
    /// The contract that takes the input.
    pub app: [u8; 20],
    /// The account that gives it to that contract.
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

/// What inputs are encrypted to, and checked against.
#[derive(Clone)]
pub struct InputKey {
    key: PublicKey,
    seed: Option<[u8; 32]>,
}

impl InputKey {
    /// For a network that has no seed, and so knows only format 1.
    pub fn new(keys: &PublicKeys) -> Self {
        Self { key: keys.network, seed: None }
    }

    /// For a network that has a seed. It makes inputs of format 2, and accepts both formats.
    ///
    /// Nobody may have known the seed while the network's operators knew only format 1. Otherwise an input that they
    /// rejected could now be accepted, and its handle would have two values.
    pub fn with_seed(self, seed: [u8; 32]) -> Self {
        Self { seed: Some(seed), ..self }
    }

    /// Encrypts `value` in `limbs` bytes, and returns the ciphertext followed by its proofs.
    ///
    /// In format 2 the randomness also hashes the other arguments. So if `rng` repeats, as it does for a caller who
    /// seeds it twice alike, that shows only whether two inputs are the same.
    pub fn encrypt(
        &self,
        value: u64,
        limbs: u8,
        context: &InputContext,
        rng: &mut impl CryptoRngCore,
    ) -> Result<Vec<u8>> {
        let Some(seed) = &self.seed else {
            return Ok(self.prove(&witness(value, limbs, rng)?, context, rng));
        };
        let keyed = v2::statement(self, seed, context).transcript.build_rng();
        let keyed = keyed.rekey_with_witness_bytes(b"value", &value.to_le_bytes());
        let keyed = keyed.rekey_with_witness_bytes(b"limbs", &[limbs]).finalize(rng);
        let rng = &mut ChaCha20Rng::from_rng(keyed).expect("a transcript's generator never fails");
        Ok(self.prove(&witness(value, limbs, rng)?, context, rng))
    }

    /// Checks an input and returns its ciphertext. The verdict depends on the arguments alone.
    pub fn verify(&self, input: &[u8], limbs: u8, context: &InputContext) -> Result<Ciphertext> {
        self.verify_all(&[(input, limbs, *context)]).remove(0)
    }

    /// What [`Self::verify`] gives for each input, with its width and context.
    pub fn verify_all(&self, inputs: &[(&[u8], u8, InputContext)]) -> Vec<Result<Ciphertext>> {
        let mut parsed = Vec::with_capacity(inputs.len());
        let parse = |(input, limbs, context): &(&[u8], u8, _)| {
            self.parse(input, *limbs, context).map(|it| parsed.push(it))
        };
        let outcomes: Vec<Result<()>> = inputs.iter().map(parse).collect();
        let mut verdicts = proved_limbs::verify_all(&RANGE, &parsed).into_iter();
        outcomes
            .into_iter()
            .map(|it| it.and_then(|()| verdicts.next().flatten().ok_or(Error::BadInputProof)))
            .collect()
    }

    fn parse(&self, input: &[u8], limbs: u8, context: &InputContext) -> Result<Parsed> {
        check_width(limbs)?;
        // All zeros is how a rejected input is shown, so no valid one may look the same.
        if input.iter().take(usize::from(limbs) * LIMB_BYTES).all(|&byte| byte == 0) {
            return Err(Error::Malformed("input"));
        }
        let (statement, body) = match &self.seed {
            _ if input.len() == v1::len(limbs) => (v1::statement(self, context), Some(input)),
            Some(seed) if input.len() == v2::len(limbs) => {
                (v2::statement(self, seed, context), v2::untagged(input, limbs, context))
            }
            _ => return Err(Error::Malformed("input")),
        };
        body.and_then(|body| statement.parse(body, limbs.into())).ok_or(Error::BadInputProof)
    }

    pub(crate) fn prove(
        &self,
        witness: &Witness,
        context: &InputContext,
        rng: &mut impl CryptoRngCore,
    ) -> Vec<u8> {
        match &self.seed {
            None => v1::statement(self, context).prove(witness, rng),
            Some(seed) => {
                let body = v2::statement(self, seed, context).prove(witness, rng);
                v2::tagged(&body, witness.digits.len() as u8, context)
            }
        }
    }
}

pub(crate) fn witness(value: u64, limbs: u8, rng: &mut impl CryptoRngCore) -> Result<Witness> {
    Ok(Witness::new(digits(value, limbs)?.collect(), (0..limbs).map(|_| Scalar::random(rng)).collect()))
}

fn digits(value: u64, limbs: u8) -> Result<impl Iterator<Item = u64>> {
    check_width(limbs)?;
    if u128::from(value) >> (8 * limbs) != 0 {
        return Err(Error::OutOfRange { limbs });
    }
    Ok(value.to_le_bytes().into_iter().take(limbs.into()).map(u64::from))
}

fn check_width(limbs: u8) -> Result<()> {
    if (1..=MAX_LIMBS).contains(&limbs) { Ok(()) } else { Err(Error::BadWidth(limbs)) }
}
