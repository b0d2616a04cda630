//! Limbs that are encrypted to a key, with proofs that each is in range and that their maker knows them.
//!
//! Inputs and the parcels of a dealing are all this: `ciphertext | commitments | range proof | opening | z_r | z_m`.

use std::iter::StepBy;
use std::ops::Range as Indices;

use curve25519_dalek::Scalar;
use merlin::Transcript;
use rand_core::CryptoRngCore;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::encoding::{self, TranscriptExt, WORD, Word};
use crate::group::{self, G, Point};
use crate::keys::PublicKey;
use crate::range_proof::{self, Range, proof_len};
use crate::{Ciphertext, LIMB_BYTES};

/// As strong as the group. A whole scalar would leave the widest input no room for its tag.
const CHALLENGE_BYTES: usize = 16;

/// What the proof of knowledge begins with. A verifier works the other one out.
#[derive(Clone, Copy)]
pub enum Opening {
    /// `A | B`, in inputs of format 1.
    Commitments,
    Challenge,
}

impl Opening {
    const fn len(self) -> usize {
        match self {
            Self::Commitments => 2 * WORD,
            Self::Challenge => CHALLENGE_BYTES,
        }
    }

    /// The opening of a proof with these commitments.
    fn of(self, transcript: &Transcript, commitments: &[Word]) -> Vec<u8> {
        match self {
            Self::Commitments => commitments.as_flattened().to_vec(),
            Self::Challenge => {
                let (mut transcript, mut challenge) = (transcript.clone(), vec![0; CHALLENGE_BYTES]);
                transcript.append_message(b"commitment", commitments.as_flattened());
                transcript.challenge_bytes(b"short-challenge", &mut challenge);
                challenge
            }
        }
    }

    fn challenge(self, transcript: &Transcript, opening: &[u8]) -> Scalar {
        match self {
            Self::Commitments => {
                let mut transcript = transcript.clone();
                transcript.append_message(b"commitment", opening);
                transcript.challenge(b"challenge")
            }
            Self::Challenge => {
                opening.iter().rev().fold(0, |high, &byte| high << 8 | u128::from(byte)).into()
            }
        }
    }
}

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

    /// `Σ w_i m_i` and `Σ w_i r_i`. The weights are fixed after the limbs, so one proof of these covers all limbs.
    fn weighted(&self, transcript: &mut Transcript) -> [Zeroizing<Scalar>; 2] {
        let [mut m, mut r] = [Scalar::ZERO; 2].map(Zeroizing::new);
        for (value, randomness) in self.values.iter().zip(&self.randomness) {
            let weight = transcript.weight();
            *m += weight * value;
            *r += weight * randomness;
        }
        [m, r]
    }
}

/// `rG` and `mG + rK` for each `(m, r)`, and then each `mG + rH` if the bases are `K` and `H`.
fn encrypt(limbs: &[(&Scalar, &Scalar)], bases: &[Point]) -> Vec<Word> {
    let hints = group::base_products(&limbs.iter().map(|&(_, r)| r).collect::<Vec<_>>());
    let on_base = |base| limbs.iter().map(move |&(m, r)| [(m, &*G), (r, base)]);
    let others = group::commitments(bases.iter().flat_map(on_base));
    let (masked, commitments) = others.split_at(limbs.len());
    hints.iter().zip(masked).flat_map(|(hint, masked)| [hint, masked]).chain(commitments).copied().collect()
}

/// The size of so many proved limbs.
pub const fn proved_len(bits: usize, limbs: usize, has_commitments: bool, opening: Opening) -> usize {
    limbs * (LIMB_BYTES + WORD * has_commitments as usize) + proof_len(bits, limbs) + opening.len() + 2 * WORD
}

/// All that the proofs are bound to, but for the limbs themselves.
pub struct Statement<'a> {
    /// It holds the key.
    pub transcript: Transcript,
    /// The label under which the limbs join the transcript.
    pub label: &'static [u8],
    pub range: &'static Range,
    pub opening: Opening,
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
        let limbs: Vec<_> = witness.values.iter().zip(&witness.randomness).collect();
        encrypt(&limbs, &self.bases()).into_flattened()
    }

    /// The key, and any `H`.
    fn bases(&self) -> Vec<Point> {
        let words = [self.key].into_iter().chain(self.commitment_base).map(|base| &base.encoded.0);
        group::decode_each([words]).remove(0).expect("each was encoded from its point")
    }

    /// Appends the proofs to `bytes`, which are the [`Self::limbs`].
    pub fn prove_for(self, bytes: Vec<u8>, witness: &Witness, rng: &mut impl CryptoRngCore) -> Vec<u8> {
        let bases = self.bases();
        let Self { mut transcript, label, range, opening: kind, key, commitment_base } = self;
        transcript.append_message(label, &bytes);
        let base = (&bases[bases.len() - 1], &commitment_base.unwrap_or(key).point);
        let in_range: Vec<&Word> =
            column(bases.len(), witness.digits.len()).map(|i| &bytes.as_chunks().0[i]).collect();
        let range_proof =
            range.prove(transcript.clone(), base, &in_range, (&witness.digits, &witness.blindings), rng);
        transcript.append_message(b"range-proof", &range_proof);

        let [m, r] = witness.weighted(&mut transcript);
        let nonce_r = transcript.nonce(&r, rng);
        let nonce_m = transcript.nonce(&nonce_r, rng);
        let commitments = encrypt(&[(&nonce_m, &nonce_r)], &bases);
        let opening = kind.of(&transcript, &commitments);
        let challenge = kind.challenge(&transcript, &opening);
        let responses = [*nonce_r + challenge * *r, *nonce_m + challenge * *m].map(|it| it.to_bytes());
        [&bytes, &range_proof, &opening, responses.as_flattened()].concat()
    }

    /// Reads so many limbs and their proofs, for [`verify_all`]. `None` if they are malformed.
    pub fn parse(self, bytes: &[u8], limbs: usize) -> Option<Parsed> {
        let Self { mut transcript, label, range, opening: kind, key, commitment_base } = self;
        if bytes.len() != proved_len(range.bits, limbs, commitment_base.is_some(), kind) {
            return None;
        }
        let width = 2 + usize::from(commitment_base.is_some());
        let (encoded, rest) = bytes.split_at(width * limbs * WORD);
        let (range_proof, rest) = rest.split_at(proof_len(range.bits, limbs));
        let (opening, responses) = rest.split_at(kind.len());
        let (z_r, z_m) = (encoding::scalar(&responses[..WORD])?, encoding::scalar(&responses[WORD..])?);

        transcript.append_message(label, encoded);
        let words = encoded.as_chunks().0;
        let in_range: Vec<&Word> = column(width - 1, limbs).map(|i| &words[i]).collect();
        let proof = range.parse(transcript.clone(), &in_range, range_proof)?;
        transcript.append_message(b"range-proof", range_proof);
        let mut factors: Vec<Scalar> = (0..limbs).map(|_| transcript.weight()).collect();
        let minus_challenge = -kind.challenge(&transcript, opening);
        factors.iter_mut().for_each(|factor| *factor *= minus_challenge);

        let bases = [key].into_iter().chain(commitment_base).map(|base| &base.encoded.0);
        let words = words.iter().chain(bases).chain(&proof.words).copied().collect();
        Some(Parsed { words, width, proof, transcript, kind, opening: opening.to_vec(), factors, z_r, z_m })
    }
}

/// Proved limbs that are well formed, but for their points.
pub struct Parsed {
    /// Those of the limbs, then the key and any `H`, and then those of the range proof.
    words: Vec<Word>,
    /// How many points a limb has.
    width: usize,
    proof: range_proof::Proof,
    /// Up to the commitments of the proof of knowledge.
    transcript: Transcript,
    kind: Opening,
    opening: Vec<u8>,
    /// `-c w_i`, for each limb.
    factors: Vec<Scalar>,
    z_r: Scalar,
    z_m: Scalar,
}

/// Where the hints are, or the masked points, or the commitments.
fn column(which: usize, limbs: usize) -> StepBy<Indices<usize>> {
    if which < 2 { (which..2 * limbs).step_by(2) } else { (2 * limbs..3 * limbs).step_by(1) }
}

impl Parsed {
    /// The key and any `H`, and the points of the range proof.
    fn bases_and_rest<'a>(&self, points: &'a [Point]) -> (&'a [Point], &'a [Point]) {
        points[self.width * self.factors.len()..].split_at(self.width - 1)
    }

    /// The terms of the commitment that the responses imply for a column.
    fn commitment<'a>(&self, which: usize, points: &'a [Point]) -> Vec<(Scalar, &'a Point)> {
        let mut terms = match which {
            0 => vec![(self.z_r, &*G)],
            _ => vec![(self.z_m, &*G), (self.z_r, &self.bases_and_rest(points).0[which - 1])],
        };
        terms.extend(self.factors.iter().copied().zip(column(which, self.factors.len()).map(|i| &points[i])));
        terms
    }

    fn range_claim<'a>(&'a self, points: &'a [Point]) -> range_proof::Claim<'a> {
        let commitments = column(self.width - 1, self.factors.len()).map(|i| &points[i]).collect();
        let (bases, points) = self.bases_and_rest(points);
        range_proof::Claim { proof: &self.proof, points, commitments, base: &bases[self.width - 2] }
    }
}

/// The ciphertext of each, if its proofs hold. All were parsed for `range`.
pub fn verify_all(range: &Range, parsed: &[Parsed]) -> Vec<Option<Ciphertext>> {
    let decoded = parsed.iter().zip(group::decode_each(parsed.iter().map(|it| &it.words))).enumerate();
    let mut left: Vec<_> =
        decoded.filter_map(|(index, (parsed, points))| Some((index, parsed, points?))).collect();

    // This proof goes first, and gives each its own verdict. A copied or damaged input fails it, and spoils no batch.
    let sums =
        left.iter().flat_map(|(_, it, points)| (0..it.width).map(|which| it.commitment(which, points)));
    let mut commitments = group::encode(&group::sums(sums)).into_iter();
    left.retain(|(_, it, _)| {
        let commitments: Vec<Word> = commitments.by_ref().take(it.width).collect();
        it.kind.of(&it.transcript, &commitments) == it.opening
    });

    let claims: Vec<_> = left.iter().map(|(_, it, points)| it.range_claim(points)).collect();
    let mut ciphertexts = vec![None; parsed.len()];
    for ((index, it, points), holds) in left.iter().zip(range.verify_all(&claims)) {
        ciphertexts[*index] = holds.then(|| Ciphertext { points: points[..2 * it.factors.len()].to_vec() });
    }
    ciphertexts
}
