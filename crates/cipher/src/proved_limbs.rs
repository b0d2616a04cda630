//! Limbs that are encrypted to a key, with proofs that each is in range and that their maker knows them.
//!
//! Inputs of format 2 and the parcels of a dealing are both this:
//! `ciphertext | commitments | range proof | c | z_r | z_m`.

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as G;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use merlin::Transcript;
use rand_core::CryptoRngCore;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::LIMB_BYTES;
use crate::ciphertext::Limb;
use crate::encoding::{self, TranscriptExt, WORD, Word};
use crate::keys::PublicKey;
use crate::range_proof::{Range, proof_len};

/// As strong as the group. A whole scalar would leave the widest input no room for its tag.
const CHALLENGE_BYTES: usize = 16;
const KNOWLEDGE_PROOF_BYTES: usize = CHALLENGE_BYTES + 2 * WORD;

/// What is encrypted, and what the range proof is told of it. Only a cheat makes the two differ.
#[derive(Zeroize, ZeroizeOnDrop)]
pub struct Witness {
    pub values: Vec<Scalar>,
    pub randomness: Vec<Scalar>,
    pub digits: Vec<u64>,
    pub blindings: Vec<Scalar>,
}

impl Witness {
    pub fn new(digits: Vec<u64>, randomness: Vec<Scalar>) -> Self {
        let values = digits.iter().map(|&digit| digit.into()).collect();
        Self { values, blindings: randomness.clone(), randomness, digits }
    }

    /// `rG` and `mG + rK` for each limb.
    pub fn ciphertext(&self, key: &PublicKey) -> Vec<u8> {
        self.values.iter().zip(&self.randomness).flat_map(|(m, r)| encrypt(m, r, key)).flatten().collect()
    }

    /// `Σ w_i m_i` and `Σ w_i r_i`. The weights are fixed after the limbs, so one proof of these covers all limbs.
    pub fn weighted(&self, transcript: &mut Transcript) -> [Zeroizing<Scalar>; 2] {
        let [mut m, mut r] = [Scalar::ZERO; 2].map(Zeroizing::new);
        for (value, randomness) in self.values.iter().zip(&self.randomness) {
            let weight = transcript.weight();
            *m += weight * value;
            *r += weight * randomness;
        }
        [m, r]
    }
}

/// One limb.
pub fn encrypt(m: &Scalar, r: &Scalar, key: &PublicKey) -> [Word; 2] {
    [RistrettoPoint::mul_base(r).compress().0, commit(m, r, key)]
}

fn commit(m: &Scalar, r: &Scalar, base: &PublicKey) -> Word {
    (RistrettoPoint::mul_base(m) + r * base.point).compress().0
}

/// The size of so many proved limbs.
pub const fn proved_len(bits: usize, limbs: usize, has_commitments: bool) -> usize {
    limbs * (LIMB_BYTES + WORD * has_commitments as usize) + proof_len(bits, limbs) + KNOWLEDGE_PROOF_BYTES
}

/// All that the proofs are bound to, but for the limbs themselves.
pub struct Statement<'a> {
    pub transcript: Transcript,
    pub range: &'a Range,
    pub key: &'a PublicKey,
    /// A point `H` whose logarithm nobody knows. With it, each limb also has a commitment `mG + rH`, which the range
    /// proof is about. Without it, that is about `mG + rK`, and whoever holds the key's secret could forge it.
    pub commitment_base: Option<&'a PublicKey>,
}

impl Statement<'_> {
    pub fn prove(self, witness: &Witness, rng: &mut impl CryptoRngCore) -> Vec<u8> {
        let limbs = self.limbs(witness);
        self.prove_for(limbs, witness, rng)
    }

    /// The ciphertext, and then any commitments.
    pub fn limbs(&self, witness: &Witness) -> Vec<u8> {
        let mut bytes = witness.ciphertext(self.key);
        if let Some(base) = self.commitment_base {
            bytes
                .extend(witness.values.iter().zip(&witness.randomness).flat_map(|(m, r)| commit(m, r, base)));
        }
        bytes
    }

    /// Appends the proofs to `bytes`, which are the [`Self::limbs`].
    pub fn prove_for(
        mut self,
        mut bytes: Vec<u8>,
        witness: &Witness,
        rng: &mut impl CryptoRngCore,
    ) -> Vec<u8> {
        self.bind(&bytes);
        let Self { mut transcript, range, key, commitment_base } = self;
        let base = &commitment_base.unwrap_or(key).point;
        let range_proof = range.prove(transcript.clone(), base, &witness.digits, &witness.blindings, rng);
        transcript.append_message(b"range-proof", &range_proof);

        let [m, r] = witness.weighted(&mut transcript);
        let nonce_r = transcript.nonce(&r, rng);
        let nonce_m = transcript.nonce(&nonce_r, rng);
        let mut committed = encrypt(&nonce_m, &nonce_r, key).to_vec();
        committed.extend(commitment_base.map(|base| commit(&nonce_m, &nonce_r, base)));
        let challenge = challenge(&mut transcript, &committed);

        bytes.extend(range_proof);
        bytes.extend(challenge.to_le_bytes());
        bytes.extend((*nonce_r + Scalar::from(challenge) * *r).as_bytes());
        bytes.extend((*nonce_m + Scalar::from(challenge) * *m).as_bytes());
        bytes
    }

    /// The limbs, if the proofs hold.
    pub fn verify(mut self, bytes: &[u8], limbs: usize) -> Option<Vec<Limb>> {
        let bits = self.range.bits();
        if bytes.len() != proved_len(bits, limbs, self.commitment_base.is_some()) {
            return None;
        }
        let (rest, knowledge_proof) = bytes.split_at(bytes.len() - KNOWLEDGE_PROOF_BYTES);
        let (encoded, range_proof) = rest.split_at(rest.len() - proof_len(bits, limbs));
        let (claimed, responses) = knowledge_proof.split_first_chunk::<CHALLENGE_BYTES>()?;
        let claimed = u128::from_le_bytes(*claimed);
        let (z_r, z_m) = (encoding::scalar(&responses[..WORD])?, encoding::scalar(&responses[WORD..])?);
        let points = encoding::points(encoded)?;

        self.bind(encoded);
        let Self { transcript: statement, range, key, commitment_base } = self;
        let mut transcript = statement.clone();
        transcript.append_message(b"range-proof", range_proof);
        let weights: Vec<Scalar> = (0..limbs).map(|_| -Scalar::from(claimed) * transcript.weight()).collect();

        // Where the hints, the masked points and the commitments are, and what their weighted sum is opened to.
        let mut columns = vec![
            ((0..2 * limbs).step_by(2), vec![(z_r, G)]),
            ((1..2 * limbs).step_by(2), vec![(z_m, G), (z_r, key.point)]),
        ];
        columns.extend(
            commitment_base
                .map(|base| ((2 * limbs..3 * limbs).step_by(1), vec![(z_m, G), (z_r, base.point)])),
        );
        let committed = columns.iter().cloned().map(|(places, mut terms)| {
            terms.extend(weights.iter().copied().zip(places.map(|place| points[place])));
            let (scalars, points): (Vec<_>, Vec<_>) = terms.into_iter().unzip();
            RistrettoPoint::vartime_multiscalar_mul(scalars, points).compress().0
        });
        if challenge(&mut transcript, &committed.collect::<Vec<_>>()) != claimed {
            return None;
        }

        transcript.append_message(b"responses", responses);
        let in_range: Vec<Word> = columns.pop()?.0.map(|place| encoded.as_chunks().0[place]).collect();
        let base = &commitment_base.unwrap_or(key).point;
        let ciphertext = points.chunks(2).take(limbs).map(|pair| Limb { hint: pair[0], masked: pair[1] });
        range
            .holds(statement, base, &in_range, range_proof, transcript.digest())
            .then(|| ciphertext.collect())
    }

    fn bind(&mut self, limbs: &[u8]) {
        self.transcript.append_message(b"key", self.key.encoded.as_bytes());
        self.transcript.append_message(b"limbs", limbs);
    }
}

fn challenge(transcript: &mut Transcript, committed: &[Word]) -> u128 {
    let mut bytes = [0; CHALLENGE_BYTES];
    transcript.append_message(b"commitment", committed.as_flattened());
    transcript.challenge_bytes(b"short-challenge", &mut bytes);
    u128::from_le_bytes(bytes)
}
