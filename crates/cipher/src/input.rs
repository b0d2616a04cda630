//! Encrypted inputs and their proofs.
//!
//! An input proves that each limb holds a byte, so that every result can be decoded, and that its
//! maker knows each limb's randomness, so that nobody can pass off another's ciphertext as their own
//! and have it decrypted. Both proofs are bound to the key, chain, contracts and sender.

use bulletproofs::{BulletproofGens, PedersenGens, RangeProof};
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as G;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use merlin::Transcript;
use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRngCore, SeedableRng};
use zeroize::Zeroizing;

use crate::ciphertext::Limb;
use crate::encoding::{self, TranscriptExt, WORD};
use crate::{Ciphertext, Error, LIMB_BYTES, MAX_LIMBS, PublicKeys, Result};

const LIMB_BITS: usize = 8;
/// Two commitments and two responses.
const KNOWLEDGE_PROOF_BYTES: usize = 4 * WORD;

/// Where an input may be used. Anywhere else its proof fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InputContext {
    pub chain_id: u64,
    pub executor: [u8; 20],
    pub app: [u8; 20],
    pub sender: [u8; 20],
}

/// The exact size in bytes of an input of this width.
pub fn input_len(limbs: u8) -> usize {
    let rounds = (LIMB_BITS * padded(limbs)).ilog2() as usize;
    usize::from(limbs) * LIMB_BYTES + (9 + 2 * rounds) * WORD + KNOWLEDGE_PROOF_BYTES
}

/// The width of an input of this size in bytes, if any input has it.
pub fn input_width(len: usize) -> Option<u8> {
    (1..=MAX_LIMBS).find(|&limbs| input_len(limbs) == len)
}

/// Bulletproofs aggregate a power of two of values, so the rest are zeros with no blinding.
fn padded(limbs: u8) -> usize {
    usize::from(limbs).next_power_of_two()
}

/// The network key, with the generators that input proofs need. Make it once: that takes a millisecond.
#[derive(Clone)]
pub struct InputKey {
    key: CompressedRistretto,
    /// On G and the network key, which makes each limb's `mG + rK` a Pedersen commitment to `m`.
    pedersen: PedersenGens,
    generators: BulletproofGens,
}

impl InputKey {
    pub fn new(keys: &PublicKeys) -> Self {
        Self {
            key: keys.network.encoded,
            pedersen: PedersenGens { B: G, B_blinding: keys.network.point },
            generators: BulletproofGens::new(LIMB_BITS, MAX_LIMBS.into()),
        }
    }

    /// Encrypts `value` in `limbs` bytes, and returns the ciphertext followed by its proofs.
    pub fn encrypt(
        &self,
        value: u64,
        limbs: u8,
        context: &InputContext,
        rng: &mut impl CryptoRngCore,
    ) -> Result<Vec<u8>> {
        check_width(limbs)?;
        if u128::from(value) >> (8 * limbs) != 0 {
            return Err(Error::OutOfRange { limbs });
        }
        let digits = value.to_le_bytes().into_iter().take(limbs.into()).map(u64::from);
        let digits = Zeroizing::new(digits.collect::<Vec<_>>());
        let randomness = Zeroizing::new(digits.iter().map(|_| Scalar::random(rng)).collect::<Vec<_>>());
        let limbs = digits.iter().zip(randomness.iter()).map(|(&m, r)| self.limb(&m.into(), r)).collect();
        self.prove(&Ciphertext { limbs }, &digits, &randomness, context, rng)
    }

    /// Checks an input and returns its ciphertext. The verdict depends on the arguments alone.
    pub fn verify(&self, input: &[u8], limbs: u8, context: &InputContext) -> Result<Ciphertext> {
        check_width(limbs)?;
        if input.len() != input_len(limbs) {
            return Err(Error::Malformed("input"));
        }
        let (encoded, proofs) = input.split_at(usize::from(limbs) * LIMB_BYTES);
        let (range_proof, knowledge_proof) = proofs.split_at(proofs.len() - KNOWLEDGE_PROOF_BYTES);
        // All zeros is how a rejected input is shown, so no valid one may look the same.
        if encoded.iter().all(|&byte| byte == 0) {
            return Err(Error::Malformed("input"));
        }
        let ciphertext = Ciphertext::from_bytes(encoded)?;
        let mut statement = self.statement(encoded, context);

        // The cheap proof goes first: it is the one that a copied input fails.
        let mut transcript = statement.clone();
        transcript.append_message(b"range-proof", range_proof);
        if self.knowledge_holds(&ciphertext, knowledge_proof, &mut transcript) != Some(true) {
            return Err(Error::BadInputProof);
        }

        // The range verifier merges two equations with a random factor. Deriving it from the whole
        // input keeps it out of the prover's control, and the same on every operator.
        let mut seed = [0; 32];
        transcript.challenge_bytes(b"range-seed", &mut seed);
        let mut commitments = vec![CompressedRistretto::default(); padded(limbs)];
        for (commitment, limb) in commitments.iter_mut().zip(encoded.chunks(LIMB_BYTES)) {
            commitment.0.copy_from_slice(&limb[WORD..]);
        }
        RangeProof::from_bytes(range_proof)
            .and_then(|proof| {
                proof.verify_multiple_with_rng(
                    &self.generators,
                    &self.pedersen,
                    &mut statement,
                    &commitments,
                    LIMB_BITS,
                    &mut ChaCha20Rng::from_seed(seed),
                )
            })
            .map_err(|_| Error::BadInputProof)?;
        Ok(ciphertext)
    }

    fn limb(&self, digit: &Scalar, randomness: &Scalar) -> Limb {
        Limb { hint: RistrettoPoint::mul_base(randomness), masked: self.pedersen.commit(*digit, *randomness) }
    }

    fn statement(&self, ciphertext: &[u8], context: &InputContext) -> Transcript {
        let mut transcript = Transcript::new(b"veilpay/input/v1");
        transcript.append_message(b"network-key", self.key.as_bytes());
        transcript.append_u64(b"chain-id", context.chain_id);
        transcript.append_message(b"executor", &context.executor);
        transcript.append_message(b"app", &context.app);
        transcript.append_message(b"sender", &context.sender);
        transcript.append_message(b"ciphertext", ciphertext);
        transcript
    }

    fn prove(
        &self,
        ciphertext: &Ciphertext,
        digits: &[u64],
        randomness: &[Scalar],
        context: &InputContext,
        rng: &mut impl CryptoRngCore,
    ) -> Result<Vec<u8>> {
        let limbs = ciphertext.limbs();
        let mut input = ciphertext.to_bytes();
        let mut transcript = self.statement(&input, context);

        let mut values = Zeroizing::new(vec![0; padded(limbs)]);
        let mut blindings = Zeroizing::new(vec![Scalar::ZERO; padded(limbs)]);
        values[..digits.len()].copy_from_slice(digits);
        blindings[..digits.len()].copy_from_slice(randomness);
        let (range_proof, _) = RangeProof::prove_multiple_with_rng(
            &self.generators,
            &self.pedersen,
            &mut transcript.clone(),
            &values,
            &blindings,
            LIMB_BITS,
            rng,
        )
        .map_err(|_| Error::OutOfRange { limbs })?;
        let range_proof = range_proof.to_bytes();
        transcript.append_message(b"range-proof", &range_proof);

        // One proof covers all limbs: it opens a combination whose weights were fixed after they were.
        let (mut m, mut r) = (Zeroizing::new(Scalar::ZERO), Zeroizing::new(Scalar::ZERO));
        for (&digit, randomness) in digits.iter().zip(randomness) {
            let weight = transcript.weight();
            *m += weight * Scalar::from(digit);
            *r += weight * randomness;
        }
        let nonce_r = transcript.nonce(&r, rng);
        let nonce_m = transcript.nonce(&nonce_r, rng);
        let commitment = self.limb(&nonce_m, &nonce_r);
        let commitment = encoding::encode_points([&commitment.hint, &commitment.masked]);
        transcript.append_message(b"commitment", &commitment);
        let challenge = transcript.challenge(b"challenge");

        input.extend(range_proof);
        input.extend(commitment);
        input.extend((*nonce_r + challenge * *r).as_bytes());
        input.extend((*nonce_m + challenge * *m).as_bytes());
        Ok(input)
    }

    /// Checks `z_r G = A + c Σ w_i hint_i` and `z_m G + z_r K = B + c Σ w_i masked_i` as one equation.
    fn knowledge_holds(
        &self,
        ciphertext: &Ciphertext,
        proof: &[u8],
        transcript: &mut Transcript,
    ) -> Option<bool> {
        let (commitment, responses) = proof.split_at(2 * WORD);
        let (a, b) = (encoding::point(&commitment[..WORD])?, encoding::point(&commitment[WORD..])?);
        let (z_r, z_m) = (encoding::scalar(&responses[..WORD])?, encoding::scalar(&responses[WORD..])?);

        let weights: Vec<Scalar> = ciphertext.limbs.iter().map(|_| transcript.weight()).collect();
        transcript.append_message(b"commitment", commitment);
        let challenge = transcript.challenge(b"challenge");
        transcript.append_message(b"responses", responses);
        let merge = transcript.weight();

        let mut scalars = vec![-(z_r + merge * z_m), -(merge * z_r), Scalar::ONE, merge];
        let mut points = vec![G, self.pedersen.B_blinding, a, b];
        for (limb, weight) in ciphertext.limbs.iter().zip(weights) {
            scalars.extend([challenge * weight, challenge * weight * merge]);
            points.extend([limb.hint, limb.masked]);
        }
        Some(RistrettoPoint::vartime_multiscalar_mul(scalars, points).is_identity())
    }
}

fn check_width(limbs: u8) -> Result<()> {
    if (1..=MAX_LIMBS).contains(&limbs) { Ok(()) } else { Err(Error::BadWidth(limbs)) }
}

/// An input whose lowest limb holds 256, with the best proofs that a cheat can make for it.
#[cfg(feature = "testing")]
pub fn out_of_range_input(
    key: &InputKey,
    limbs: u8,
    context: &InputContext,
    rng: &mut impl CryptoRngCore,
) -> Result<Vec<u8>> {
    check_width(limbs)?;
    let digits: Vec<u64> = (0..limbs).map(|i| if i == 0 { 256 } else { 0 }).collect();
    let randomness: Vec<Scalar> = digits.iter().map(|_| Scalar::random(rng)).collect();
    let limbs = digits.iter().zip(&randomness).map(|(&m, r)| key.limb(&m.into(), r)).collect();
    key.prove(&Ciphertext { limbs }, &digits, &randomness, context, rng)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Dealer;

    const CONTEXT: InputContext =
        InputContext { chain_id: 1, executor: [1; 20], app: [2; 20], sender: [3; 20] };

    /// Proves the digits as if honestly, for a ciphertext that `tamper` has changed.
    fn verdict(randomness: [Scalar; 2], digits: [u64; 2], tamper: fn(&mut [Limb])) -> Result<Ciphertext> {
        let key = InputKey::new(Dealer::new(1, 1, 0).public_keys());
        let mut limbs: Vec<Limb> = (0..2).map(|i| key.limb(&digits[i].into(), &randomness[i])).collect();
        tamper(&mut limbs);
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        key.verify(&key.prove(&Ciphertext { limbs }, &digits, &randomness, &CONTEXT, &mut rng)?, 2, &CONTEXT)
    }

    #[test]
    fn a_hint_that_does_not_match_its_limb_is_refused_though_the_range_proof_holds() {
        let randomness = [Scalar::from(11u8), Scalar::from(12u8)];
        assert!(verdict(randomness, [7, 9], |_| {}).is_ok());
        assert_eq!(verdict(randomness, [7, 9], |limbs| limbs[1].hint += G), Err(Error::BadInputProof));
        let cancelling = |limbs: &mut [Limb]| {
            limbs[0].hint += G;
            limbs[1].hint -= G;
        };
        assert_eq!(verdict(randomness, [7, 9], cancelling), Err(Error::BadInputProof));
    }

    #[test]
    fn a_well_proved_input_may_not_look_like_a_rejected_one() {
        assert_eq!(verdict([Scalar::ZERO; 2], [0, 0], |_| {}), Err(Error::Malformed("input")));
    }
}
