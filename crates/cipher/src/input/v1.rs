//! Inputs of format 1: `ciphertext | range proof | A | B | z_r | z_m`.
//!
//! The range proof is about `mG + rK`, so whoever has ever known the network's secret can forge it. Operators accept
//! this format for ever all the same, or history would change.

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as G;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use merlin::Transcript;
use rand_core::CryptoRngCore;

use super::{InputContext, InputKey, LIMB_BITS};
use crate::encoding::{self, TranscriptExt, WORD, Word};
use crate::proved_limbs::{Witness, encrypt};
use crate::range_proof::proof_len;
use crate::{Ciphertext, LIMB_BYTES};

/// Two commitments and two responses.
const KNOWLEDGE_PROOF_BYTES: usize = 4 * WORD;

pub fn len(limbs: u8) -> usize {
    usize::from(limbs) * LIMB_BYTES + proof_len(LIMB_BITS, limbs.into()) + KNOWLEDGE_PROOF_BYTES
}

pub fn prove(
    key: &InputKey,
    witness: &Witness,
    context: &InputContext,
    rng: &mut impl CryptoRngCore,
) -> Vec<u8> {
    prove_for(key, witness.ciphertext(&key.key), witness, context, rng)
}

fn prove_for(
    key: &InputKey,
    ciphertext: Vec<u8>,
    witness: &Witness,
    context: &InputContext,
    rng: &mut impl CryptoRngCore,
) -> Vec<u8> {
    let mut transcript = statement(key, &ciphertext, context);
    let range_proof =
        key.range.prove(transcript.clone(), &key.key.point, &witness.digits, &witness.blindings, rng);
    transcript.append_message(b"range-proof", &range_proof);

    let [m, r] = witness.weighted(&mut transcript);
    let nonce_r = transcript.nonce(&r, rng);
    let nonce_m = transcript.nonce(&nonce_r, rng);
    let commitment = encrypt(&nonce_m, &nonce_r, &key.key);
    transcript.append_message(b"commitment", commitment.as_flattened());
    let challenge = transcript.challenge(b"challenge");
    let responses = [*nonce_r + challenge * *r, *nonce_m + challenge * *m].map(|it| it.to_bytes());
    [&ciphertext, &range_proof, commitment.as_flattened(), responses.as_flattened()].concat()
}

/// `input` has the length of `limbs` limbs.
pub fn verify(key: &InputKey, input: &[u8], limbs: u8, context: &InputContext) -> Option<Ciphertext> {
    let (encoded, proofs) = input.split_at(usize::from(limbs) * LIMB_BYTES);
    let (range_proof, knowledge_proof) = proofs.split_at(proofs.len() - KNOWLEDGE_PROOF_BYTES);
    let ciphertext = Ciphertext::from_bytes(encoded).ok()?;
    let statement = statement(key, encoded, context);

    // The cheap proof goes first: it is the one that a copied input fails.
    let mut transcript = statement.clone();
    transcript.append_message(b"range-proof", range_proof);
    let masked: Vec<Word> = encoded.as_chunks().0.iter().skip(1).step_by(2).copied().collect();
    let holds = knowledge_holds(key, &ciphertext, knowledge_proof, &mut transcript)?
        && key.range.holds(statement, &key.key.point, &masked, range_proof, transcript.digest());
    holds.then_some(ciphertext)
}

fn statement(key: &InputKey, ciphertext: &[u8], context: &InputContext) -> Transcript {
    let mut transcript = Transcript::new(b"veilpay/input/v1");
    transcript.append_message(b"network-key", key.key.encoded.as_bytes());
    context.append_to(&mut transcript);
    transcript.append_message(b"ciphertext", ciphertext);
    transcript
}

/// Checks `z_r G = A + c Σ w_i hint_i` and `z_m G + z_r K = B + c Σ w_i masked_i` as one equation.
fn knowledge_holds(
    key: &InputKey,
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
    let mut points = vec![G, key.key.point, a, b];
    for (limb, weight) in ciphertext.limbs.iter().zip(weights) {
        scalars.extend([challenge * weight, challenge * weight * merge]);
        points.extend([limb.hint, limb.masked]);
    }
    Some(RistrettoPoint::vartime_multiscalar_mul(scalars, points).is_identity())
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as G;
    use curve25519_dalek::{RistrettoPoint, Scalar};
    use rand_chacha::ChaCha20Rng;
    use rand_core::SeedableRng;

    use super::prove_for;
    use crate::proved_limbs::Witness;
    use crate::testing::Dealer;
    use crate::{Ciphertext, Error, InputContext, InputKey, Result, encoding};

    const CONTEXT: InputContext =
        InputContext { chain_id: 1, executor: [1; 20], app: [2; 20], sender: [3; 20] };

    /// Proves the digits as if honestly, for a ciphertext that `tamper` has changed. Its even points are the hints.
    fn verdict(
        randomness: [Scalar; 2],
        digits: [u64; 2],
        tamper: fn(&mut [RistrettoPoint]),
    ) -> Result<Ciphertext> {
        let key = InputKey::new(Dealer::new(1, 1, 0).public_keys());
        let witness = Witness::new(digits.to_vec(), randomness.to_vec());
        let mut points = encoding::points(&witness.ciphertext(&key.key)).unwrap();
        tamper(&mut points);
        let rng = &mut ChaCha20Rng::seed_from_u64(1);
        key.verify(&prove_for(&key, encoding::encode_points(&points), &witness, &CONTEXT, rng), 2, &CONTEXT)
    }

    #[test]
    fn a_hint_that_does_not_match_its_limb_is_refused_though_the_range_proof_holds() {
        let randomness = [Scalar::from(11u8), Scalar::from(12u8)];
        assert!(verdict(randomness, [7, 9], |_| {}).is_ok());
        assert_eq!(verdict(randomness, [7, 9], |points| points[2] += G), Err(Error::BadInputProof));
        let cancelling = |points: &mut [RistrettoPoint]| {
            points[0] += G;
            points[2] -= G;
        };
        assert_eq!(verdict(randomness, [7, 9], cancelling), Err(Error::BadInputProof));
    }

    #[test]
    fn a_well_proved_input_may_not_look_like_a_rejected_one() {
        assert_eq!(verdict([Scalar::ZERO; 2], [0, 0], |_| {}), Err(Error::Malformed("input")));
    }
}
