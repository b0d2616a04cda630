//! A table's inputs, under one verdict: `ciphertexts | commitments | each part's proofs | tag`.
//!
//! The limbs are proved in parts of a fixed size, each as in format 2. A range proof is padded to a power of two, and
//! its maker's time for each limb grows with its length, so parts keep both small for 15 bytes a limb. Each part's
//! transcript holds the widths and all the limbs, so nothing can be moved, left out or taken from another batch.

use curve25519_dalek::Scalar;
use merlin::Transcript;
use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRngCore, SeedableRng};
use zeroize::Zeroizing;

use super::v2::{self, H, TAG_BYTES};
use super::{InputContext, InputKey, LIMB_BITS, check_width, digits};
use crate::encoding::WORD;
use crate::proved_limbs::{self, Opening, Parsed, Statement, Witness, proved_len};
use crate::range_proof::Range;
use crate::{Ciphertext, Error, LIMB_BYTES, Result};

/// The most limbs that the inputs of one batch have together.
pub const MAX_BATCH_LIMBS: usize = 4096;
const PART_LIMBS: usize = 64;
const MALFORMED: Error = Error::Malformed("batch of inputs");

static RANGE: Range = Range::new(LIMB_BITS, PART_LIMBS);

/// The exact size in bytes of a batch whose inputs have so many limbs together.
pub fn batch_len(limbs: usize) -> usize {
    part_sizes(limbs).map(part_len).sum::<usize>() + TAG_BYTES
}

impl InputKey {
    /// Encrypts each value in so many bytes, and proves them together. The ciphertexts come first, end to end.
    ///
    /// The randomness also hashes the other arguments, as that of [`Self::encrypt`] does.
    pub fn encrypt_batch(
        &self,
        amounts: &[(u64, u8)],
        context: &InputContext,
        rng: &mut impl CryptoRngCore,
    ) -> Result<Vec<u8>> {
        let widths: Vec<u8> = amounts.iter().map(|&(_, limbs)| limbs).collect();
        let mut all = Zeroizing::new(Vec::with_capacity(total_limbs(&widths)?));
        let mut keyed = self.batch_transcript(&widths, context).build_rng();
        for &(value, limbs) in amounts {
            all.extend(digits(value, limbs)?);
            keyed = keyed.rekey_with_witness_bytes(b"value", &value.to_le_bytes());
        }
        let rng =
            &mut ChaCha20Rng::from_rng(keyed.finalize(rng)).expect("a transcript's generator never fails");
        let witness =
            |part: &[u64]| Witness::new(part.to_vec(), part.iter().map(|_| Scalar::random(rng)).collect());
        let parts: Vec<Witness> = all.chunks(PART_LIMBS).map(witness).collect();
        Ok(self.prove_batch(&parts, &widths, context, rng))
    }

    /// Checks a batch of inputs of these widths, and returns their ciphertexts. The verdict depends on the arguments alone.
    pub fn verify_batch(
        &self,
        batch: &[u8],
        widths: &[u8],
        context: &InputContext,
    ) -> Result<Vec<Ciphertext>> {
        self.verify_batches(&[(batch, widths, *context)]).remove(0)
    }

    /// What [`Self::verify_batch`] gives for each. Their range proofs share one sum over the generators.
    pub fn verify_batches(&self, batches: &[(&[u8], &[u8], InputContext)]) -> Vec<Result<Vec<Ciphertext>>> {
        let mut parsed = Vec::new();
        let parse = |(batch, widths, context): &(&[u8], &[u8], _)| {
            let parts = self.parse_batch(batch, widths, context)?;
            let first = parsed.len();
            parsed.extend(parts);
            Ok(first..parsed.len())
        };
        let places: Vec<Result<_>> = batches.iter().map(parse).collect();
        let mut parts = proved_limbs::verify_all(&RANGE, &parsed);
        let ciphertexts = |(place, &(_, widths, _)): (Result<std::ops::Range<usize>>, _)| {
            let mut points = Vec::new();
            for part in &mut parts[place?] {
                points.extend(part.take().ok_or(Error::BadInputProof)?.points);
            }
            Ok(each_input(&points, widths, 2).map(|points| Ciphertext { points: points.to_vec() }).collect())
        };
        places.into_iter().zip(batches).map(ciphertexts).collect()
    }

    fn parse_batch(&self, batch: &[u8], widths: &[u8], context: &InputContext) -> Result<Vec<Parsed>> {
        let limbs = total_limbs(widths)?;
        let (body, given_tag) =
            batch.split_last_chunk().filter(|_| batch.len() == batch_len(limbs)).ok_or(MALFORMED)?;
        let (encrypted, mut proofs) = body.split_at(limbs * (LIMB_BYTES + WORD));
        let (ciphertexts, commitments) = encrypted.split_at(limbs * LIMB_BYTES);
        // All zeros is how a rejected input is shown, so no valid one may look the same.
        if each_input(ciphertexts, widths, LIMB_BYTES).any(|it| it.iter().all(|&byte| byte == 0)) {
            return Err(MALFORMED);
        }
        if *given_tag != tag(body, widths, context) {
            return Err(Error::BadInputProof);
        }

        let mut transcript = self.batch_transcript(widths, context);
        transcript.append_message(b"all-limbs", encrypted);
        let parts = ciphertexts.chunks(PART_LIMBS * LIMB_BYTES).zip(commitments.chunks(PART_LIMBS * WORD));
        let parse = |(index, (ciphertext, commitments)): (usize, (&[u8], &[u8]))| {
            let limbs = commitments.len() / WORD;
            let own = proofs.split_off(..part_len(limbs) - ciphertext.len() - commitments.len())?;
            self.part(&transcript, index).parse(&[ciphertext, commitments, own].concat(), limbs)
        };
        parts.enumerate().map(parse).collect::<Option<_>>().ok_or(Error::BadInputProof)
    }

    fn prove_batch(
        &self,
        parts: &[Witness],
        widths: &[u8],
        context: &InputContext,
        rng: &mut impl CryptoRngCore,
    ) -> Vec<u8> {
        let mut transcript = self.batch_transcript(widths, context);
        let limbs: Vec<Vec<u8>> = parts.iter().map(|part| self.part(&transcript, 0).limbs(part)).collect();
        let halves =
            limbs.iter().zip(parts).map(|(bytes, part)| bytes.split_at(part.digits.len() * LIMB_BYTES));
        let (ciphertexts, commitments): (Vec<_>, Vec<_>) = halves.unzip();
        let mut body = [ciphertexts, commitments].concat().concat();
        transcript.append_message(b"all-limbs", &body);
        for (index, (limbs, part)) in limbs.into_iter().zip(parts).enumerate() {
            let proofs_at = limbs.len();
            body.extend(&self.part(&transcript, index).prove_for(limbs, part, rng)[proofs_at..]);
        }
        body.extend(tag(&body, widths, context));
        body
    }

    fn batch_transcript(&self, widths: &[u8], context: &InputContext) -> Transcript {
        let mut transcript = Transcript::new(b"veilpay/input/batch/v1");
        transcript.append_message(b"seed", &self.seed.unwrap_or_default());
        context.append_to(&mut transcript);
        transcript.append_message(b"key", self.key.encoded.as_bytes());
        transcript.append_message(b"widths", widths);
        transcript
    }

    fn part(&self, of_batch: &Transcript, index: usize) -> Statement<'_> {
        let mut transcript = of_batch.clone();
        transcript.append_u64(b"part", index as u64);
        Statement {
            transcript,
            label: b"limbs",
            range: &RANGE,
            opening: Opening::Challenge,
            key: &self.key,
            commitment_base: Some(&H),
        }
    }
}

fn total_limbs(widths: &[u8]) -> Result<usize> {
    widths.iter().try_for_each(|&limbs| check_width(limbs))?;
    let total = widths.iter().map(|&limbs| usize::from(limbs)).sum();
    if (1..=MAX_BATCH_LIMBS).contains(&total) { Ok(total) } else { Err(Error::BadBatchSize(total)) }
}

fn part_sizes(limbs: usize) -> impl Iterator<Item = usize> {
    (0..limbs).step_by(PART_LIMBS).map(move |first| PART_LIMBS.min(limbs - first))
}

fn part_len(limbs: usize) -> usize {
    proved_len(LIMB_BITS, limbs, true, Opening::Challenge)
}

fn each_input<'a, T>(mut items: &'a [T], widths: &[u8], per_limb: usize) -> impl Iterator<Item = &'a [T]> {
    widths.iter().map_while(move |&limbs| items.split_off(..usize::from(limbs) * per_limb))
}

/// As in format 2, for the width of all the inputs together.
fn tag(body: &[u8], widths: &[u8], context: &InputContext) -> [u8; TAG_BYTES] {
    v2::tag(body, widths.iter().map(|&limbs| u64::from(limbs)).sum(), context)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Dealer;

    const CONTEXT: InputContext =
        InputContext { chain_id: 1, executor: [1; 20], app: [2; 20], sender: [3; 20] };
    /// A whole part, and a short one.
    const WIDTHS: [u8; 17] = [4; 17];

    /// Proves, as if honestly, limbs that `cheat` has changed.
    fn verdict(cheat: impl FnOnce(&mut [Witness])) -> Result<()> {
        let (key, rng) =
            (InputKey::new(Dealer::new(1, 1, 0).public_keys()), &mut ChaCha20Rng::seed_from_u64(1));
        let witness = |limbs| Witness::new(vec![7; limbs], (0..limbs).map(|_| Scalar::random(rng)).collect());
        let mut parts: Vec<_> = part_sizes(4 * WIDTHS.len()).map(witness).collect();
        cheat(&mut parts);
        let batch = key.prove_batch(&parts, &WIDTHS, &CONTEXT, rng);
        let alone = key.verify_batch(&batch, &WIDTHS, &CONTEXT);

        // Among others it has the same verdict, and changes none of theirs.
        let honest = key.encrypt_batch(&[(9, 2)], &CONTEXT, rng).unwrap();
        let other = (&honest[..], &[2][..], CONTEXT);
        let together = key.verify_batches(&[other, (&[], &[2], CONTEXT), (&batch, &WIDTHS, CONTEXT), other]);
        let others = Ok(vec![Ciphertext::from_bytes(&honest[..2 * LIMB_BYTES]).unwrap()]);
        assert_eq!(together, [others.clone(), Err(MALFORMED), alone.clone(), others]);
        alone.map(drop)
    }

    #[test]
    fn one_limb_out_of_range_in_any_part_fails_the_whole_batch() {
        assert_eq!(verdict(|_| {}), Ok(()));
        for (part, limb) in [(0, 0), (0, 63), (1, 3)] {
            let cheat = |parts: &mut [Witness]| parts[part].values[limb] += Scalar::from(256u16);
            assert_eq!(verdict(cheat), Err(Error::BadInputProof));
        }
    }

    #[test]
    fn a_well_proved_input_of_a_batch_may_not_look_like_a_rejected_one() {
        let cheat = |parts: &mut [Witness]| parts[1] = Witness::new(vec![0; 4], vec![Scalar::ZERO; 4]);
        assert_eq!(verdict(cheat), Err(MALFORMED));
    }
}
