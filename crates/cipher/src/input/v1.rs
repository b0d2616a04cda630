//! Inputs of format 1: `ciphertext | range proof | A | B | z_r | z_m`.
//!
//! The range proof is about `mG + rK`, so whoever has ever known the network's secret can forge it. Operators accept
//! this format for ever all the same, or history would change.

use merlin::Transcript;

use super::{InputContext, InputKey, LIMB_BITS, RANGE};
use crate::proved_limbs::{Opening, Statement, proved_len};

pub fn len(limbs: u8) -> usize {
    proved_len(LIMB_BITS, limbs.into(), false, Opening::Commitments)
}

pub fn statement<'a>(InputKey { key, .. }: &'a InputKey, context: &InputContext) -> Statement<'a> {
    let mut transcript = Transcript::new(b"veilpay/input/v1");
    transcript.append_message(b"network-key", key.encoded.as_bytes());
    context.append_to(&mut transcript);
    Statement {
        transcript,
        label: b"ciphertext",
        range: &RANGE,
        opening: Opening::Commitments,
        key,
        commitment_base: None,
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as G;
    use curve25519_dalek::{RistrettoPoint, Scalar};
    use rand_chacha::ChaCha20Rng;
    use rand_core::SeedableRng;

    use super::statement;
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
        let statement = statement(&key, &CONTEXT);
        let mut points = encoding::points(&statement.limbs(&witness)).unwrap();
        tamper(&mut points);
        let rng = &mut ChaCha20Rng::seed_from_u64(1);
        key.verify(&statement.prove_for(encoding::encode_points(&points), &witness, rng), 2, &CONTEXT)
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
