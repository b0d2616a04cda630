//! Inputs of format 2: proved limbs with commitments, and then a tag.
//!
//! The range proof is on a point that is hashed to the curve, so the network's secret is no help in forging it.

use std::sync::LazyLock;

use curve25519_dalek::RistrettoPoint;
use merlin::Transcript;
use sha2::{Digest, Sha512};
use sha3::Keccak256;

use super::{InputContext, InputKey, LIMB_BITS, RANGE};
use crate::encoding::{WORD, Word};
use crate::keys::PublicKey;
use crate::proved_limbs::{Opening, Statement, proved_len};

pub const TAG_BYTES: usize = 8;

pub static H: LazyLock<PublicKey> = LazyLock::new(|| {
    RistrettoPoint::from_uniform_bytes(&Sha512::digest(b"veilpay/input/v2/H").into()).into()
});

/// Never a multiple of 32, as each length of format 1 is.
pub fn len(limbs: u8) -> usize {
    proved_len(LIMB_BITS, limbs.into(), true, Opening::Challenge) + TAG_BYTES
}

pub fn statement<'a>(
    InputKey { key, .. }: &'a InputKey,
    seed: &Word,
    context: &InputContext,
) -> Statement<'a> {
    let mut transcript = Transcript::new(b"veilpay/input/v2");
    transcript.append_message(b"seed", seed);
    context.append_to(&mut transcript);
    transcript.append_message(b"key", key.encoded.as_bytes());
    Statement {
        transcript,
        label: b"limbs",
        range: &RANGE,
        opening: Opening::Challenge,
        key,
        commitment_base: Some(&H),
    }
}

/// `input` without its tag, if that is right.
pub fn untagged<'a>(input: &'a [u8], limbs: u8, context: &InputContext) -> Option<&'a [u8]> {
    let (body, given) = input.split_last_chunk()?;
    (*given == tag(body, limbs.into(), context)).then_some(body)
}

/// `body` with its tag.
pub fn tagged(body: &[u8], limbs: u8, context: &InputContext) -> Vec<u8> {
    [body, &tag(body, limbs.into(), context)].concat()
}

/// What a contract can check, so that an honest mistake reverts. Anyone can make it, so it proves nothing.
/// It is of `abi.encode(chainId, executor, app, sender, limbs, keccak256(body))`.
pub fn tag(body: &[u8], limbs: u64, context: &InputContext) -> [u8; TAG_BYTES] {
    let InputContext { chain_id, executor, app, sender } = context;
    let mut hash = Keccak256::new();
    for field in
        [&chain_id.to_be_bytes()[..], executor, app, sender, &limbs.to_be_bytes(), &Keccak256::digest(body)]
    {
        hash.update(&[0; WORD][field.len()..]);
        hash.update(field);
    }
    let hash = hash.finalize();
    std::array::from_fn(|i| hash[i])
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::Scalar;
    use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as G;
    use rand_chacha::ChaCha20Rng;
    use rand_core::SeedableRng;

    use super::*;
    use crate::proved_limbs::Witness;
    use crate::testing::Dealer;
    use crate::{Error, Result, encoding};

    const CONTEXT: InputContext =
        InputContext { chain_id: 1, executor: [1; 20], app: [2; 20], sender: [3; 20] };
    const SEED: Word = [4; 32];

    /// Proves two limbs as if honestly, with so many times G added to each of their points: a hint, a masked point,
    /// the same of the second limb, and both commitments.
    fn verdict(witness: &Witness, errors: [i128; 6]) -> Result<()> {
        let key = InputKey::new(Dealer::new(1, 1, 0).public_keys()).with_seed(SEED);
        let statement = statement(&key, &SEED, &CONTEXT);
        let mut points = encoding::points(&statement.limbs(witness)).unwrap();
        points.iter_mut().zip(errors).for_each(|(point, error)| *point += G * encoding::signed_scalar(error));
        let body = statement.prove_for(
            encoding::encode_points(&points),
            witness,
            &mut ChaCha20Rng::seed_from_u64(1),
        );
        key.verify(&tagged(&body, 2, &CONTEXT), 2, &CONTEXT).map(drop)
    }

    #[test]
    fn a_ciphertext_that_does_not_match_its_commitments_is_refused_though_the_range_proof_holds() {
        let witness = Witness::new(vec![7, 9], vec![11u8.into(), 12u8.into()]);
        assert_eq!(verdict(&witness, [0; 6]), Ok(()));
        for errors in
            [[1, 0, 0, 0, 0, 0], [0, -1_000_000, 0, 0, 0, 0], [1, 0, -1, 0, 0, 0], [0, 300, 0, -300, 0, 0]]
        {
            assert_eq!(verdict(&witness, errors), Err(Error::BadInputProof), "{errors:?}");
        }
    }

    /// Only the third equation of the proof of knowledge sees this.
    #[test]
    fn commitments_to_other_numbers_than_the_ciphertext_holds_are_refused() {
        let mut witness = Witness::new(vec![7, 9], vec![11u8.into(), 12u8.into()]);
        witness.values[0] += Scalar::from(1_000u16);
        assert_eq!(verdict(&witness, [0, 0, 0, 0, -1_000, 0]), Err(Error::BadInputProof));
    }

    #[test]
    fn a_well_proved_input_may_not_look_like_a_rejected_one() {
        let witness = Witness::new(vec![0; 2], vec![Scalar::ZERO; 2]);
        assert_eq!(verdict(&witness, [0; 6]), Err(Error::Malformed("input")));
    }
}
