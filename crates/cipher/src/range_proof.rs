//! Aggregated Bulletproofs: each commitment `mG + rP` holds a number of so many bits.
//!
//! Whoever knows the logarithm of `P` can open a commitment to any number, so a proof says nothing about them.
//!
//! The format is the `bulletproofs` crate's. That checks one proof at a time and cannot use the lanes, so the verifier's
//! equations (section 6.2 of the paper) and the prover are written out here. Tests hold both against the crate.

mod prover;

use std::sync::OnceLock;

use curve25519_dalek::{RistrettoPoint, Scalar};
use merlin::Transcript;
use sha3::Shake256;
use sha3::digest::{ExtendableOutput, Update, XofReader};

use crate::encoding::{self, TranscriptExt, WORD, Word};
use crate::group::{self, G, Point};

/// Proofs about up to `max_count` numbers of `bits` bits. Both are powers of two.
pub struct Range {
    pub bits: usize,
    max_count: usize,
    /// `G_0, H_0, G_1, H_1, ..`, so that a proof about fewer numbers uses the first ones.
    generators: OnceLock<(Vec<RistrettoPoint>, Vec<Point>)>,
}

/// A proof that is well formed, with its challenges. The names are the paper's.
pub struct Proof {
    /// `A, S, T_1, T_2`, and each round's `L` and `R`.
    pub words: Vec<Word>,
    /// `t, τ, μ, a, b`
    responses: [Scalar; 5],
    /// `y, z, x, w`
    challenges: [Scalar; 4],
    /// Each round's challenge.
    u: Vec<Scalar>,
    /// Of the statement and the whole proof.
    digest: Word,
}

/// A proof, with the points that it names.
pub struct Claim<'a> {
    pub proof: &'a Proof,
    /// Those of [`Proof::words`].
    pub points: &'a [Point],
    pub commitments: Vec<&'a Point>,
    /// `P`, which the statement must have fixed.
    pub base: &'a Point,
}

/// Both equations of a proof, each times a weight, as terms that sum to the identity if they hold.
struct Residue<'a> {
    of_g: Scalar,
    of_generators: Vec<Scalar>,
    others: Vec<(Scalar, &'a Point)>,
}

/// The size of a proof about `count` numbers.
pub const fn proof_len(bits: usize, count: usize) -> usize {
    (9 + 2 * (bits * count.next_power_of_two()).ilog2() as usize) * WORD
}

impl Range {
    pub const fn new(bits: usize, max_count: usize) -> Self {
        Self { bits, max_count, generators: OnceLock::new() }
    }

    fn begin(&self, transcript: &mut Transcript, commitments: &[&Word]) {
        let padded = commitments.len().next_power_of_two();
        transcript.append_message(b"dom-sep", b"rangeproof v1");
        transcript.append_u64(b"n", self.bits as u64);
        transcript.append_u64(b"m", padded as u64);
        (0..padded)
            .for_each(|i| transcript.append_message(b"V", commitments.get(i).copied().unwrap_or(&[0; WORD])));
    }

    /// Reads a proof about these commitments, and replays its transcript.
    pub fn parse(&self, mut transcript: Transcript, commitments: &[&Word], bytes: &[u8]) -> Option<Proof> {
        let (count, is_whole) = (commitments.len(), bytes.len() == proof_len(self.bits, commitments.len()));
        let [big_a, s, t_1, t_2, t, tau, mu, rounds @ .., a, b] = bytes.as_chunks::<WORD>().0 else {
            return None;
        };
        let words: Vec<Word> = [big_a, s, t_1, t_2].into_iter().chain(rounds).copied().collect();
        // The crate refuses the identity, and a verdict must never change.
        if !is_whole || count > self.max_count || words.contains(&[0; WORD]) {
            return None;
        }
        let responses = [t, tau, mu, a, b].into_iter().map(|word| encoding::scalar(word));
        let responses = responses.collect::<Option<Vec<_>>>()?.try_into().ok()?;

        self.begin(&mut transcript, commitments);
        let y = round(&mut transcript, [("A", big_a), ("S", s)], "y");
        let z = round(&mut transcript, [], "z");
        let x = round(&mut transcript, [("T_1", t_1), ("T_2", t_2)], "x");
        let w = begin_inner_product(&mut transcript, [t, tau, mu], self.bits * count.next_power_of_two());
        let u = rounds
            .as_chunks()
            .0
            .iter()
            .map(|[l, r]| round(&mut transcript, [("L", l), ("R", r)], "u"))
            .collect();
        transcript.append_message(b"a and b", [*a, *b].as_flattened());
        Some(Proof { words, responses, challenges: [y, z, x, w], u, digest: transcript.digest() })
    }

    /// Whether each proof holds. They are checked as one, and one by one if that fails.
    ///
    /// The weights are a hash of all the proofs, and the group has prime order. So however proofs are put into batches,
    /// a wrong one passes only with a chance of 2^-128, and a right one always does.
    pub fn verify_all(&self, claims: &[Claim]) -> Vec<bool> {
        if claims.is_empty() {
            return Vec::new();
        }
        let mut batch = Transcript::new(b"veilpay/range-batch/v1");
        claims.iter().for_each(|claim| batch.append_message(b"proof", &claim.proof.digest));
        let weights = batch.weights(2 * claims.len());
        // These are hashes, so none is zero.
        let to_invert =
            claims.iter().flat_map(|claim| claim.proof.challenges[..1].iter().chain(&claim.proof.u));
        let mut inverses: Vec<Scalar> = to_invert.copied().collect();
        Scalar::batch_invert(&mut inverses);

        let (mut residues, mut inverses) = (Vec::with_capacity(claims.len()), &inverses[..]);
        for (claim, weights) in claims.iter().zip(weights.as_chunks().0) {
            let own;
            (own, inverses) = inverses.split_at(1 + claim.proof.u.len());
            residues.push(self.residue(claim, weights, own[0], &own[1..]));
        }
        let all_hold = self.vanish(&residues);
        residues.chunks(1).map(|one| all_hold || (claims.len() > 1 && self.vanish(one))).collect()
    }

    fn residue<'a>(
        &self,
        Claim { proof, points, commitments, base }: &Claim<'a>,
        &[of_product, of_polynomial]: &[Scalar; 2],
        y_inverse: Scalar,
        u_inverse: &[Scalar],
    ) -> Residue<'a> {
        let &&Proof { responses: [t, tau, mu, a, b], challenges: [y, z, x, w], ref u, .. } = proof;
        let squares = |of: &[Scalar]| of.iter().map(|it| it * it).collect::<Vec<_>>();
        let (up, down) = (squares(u), squares(u_inverse));

        // For bit `k` of number `j`, at index `i`, these are `a s_i`, `b y^-i / s_i` and `y^-i z^(2+j) 2^k`. Each is a
        // product with one factor for each bit of `i`, so each bit doubles the lists. The last round has the lowest.
        let mut left = vec![of_product * a * u_inverse.iter().product::<Scalar>()];
        let mut right = vec![of_product * b * u.iter().product::<Scalar>()];
        let mut place = vec![of_product * z * z];
        let mut sum_of_y_powers = Scalar::ONE;
        let place_steps = squarings(Scalar::from(2u8)).take(self.bits.ilog2() as usize).chain(squarings(z));
        let steps = place_steps.zip(squarings(y).zip(squarings(y_inverse)));
        for ((up, down), (place_step, (y_step, y_inverse_step))) in up.iter().zip(&down).rev().zip(steps) {
            let factors = [*up, down * y_inverse_step, place_step * y_inverse_step];
            for (list, factor) in [&mut left, &mut right, &mut place].into_iter().zip(factors) {
                (0..list.len()).for_each(|i| list.push(list[i] * factor));
            }
            sum_of_y_powers += sum_of_y_powers * y_step;
        }
        let (shift, minus_shift) = (of_product * z, -(of_product * z));
        let of_generators =
            (0..left.len()).flat_map(|i| [minus_shift - left[i], shift + place[i] - right[i]]);

        let z_powers = std::iter::successors(Some(of_polynomial * z * z), |power| Some(power * z));
        let z_powers: Vec<Scalar> = z_powers.take(left.len() / self.bits).collect();
        let delta = of_polynomial * (z - z * z) * sum_of_y_powers
            - z * Scalar::from((1u64 << self.bits) - 1) * z_powers.iter().sum::<Scalar>();

        let of_rounds = up.iter().zip(&down).flat_map(|(up, down)| [of_product * up, of_product * down]);
        let of_points = [of_product, of_product * x, of_polynomial * x, of_polynomial * x * x]
            .into_iter()
            .chain(of_rounds);
        let mut others: Vec<_> = of_points.zip(*points).collect();
        others.extend(z_powers.into_iter().zip(commitments.iter().copied()));
        others.push((-(of_product * mu + of_polynomial * tau), base));
        let of_g = of_product * w * (t - a * b) + delta - of_polynomial * t;
        Residue { of_g, of_generators: of_generators.collect(), others }
    }

    fn vanish(&self, residues: &[Residue]) -> bool {
        let used = residues.iter().map(|residue| residue.of_generators.len()).max().unwrap_or(0);
        let mut terms: Vec<_> =
            self.generators().1[..used].iter().map(|point| (Scalar::ZERO, point)).collect();
        for Residue { of_generators, others, .. } in residues {
            terms.iter_mut().zip(of_generators).for_each(|(term, scalar)| term.0 += scalar);
            terms.extend(others);
        }
        terms.push((residues.iter().map(|residue| residue.of_g).sum(), &G));
        group::encode(&group::sums([terms])) == [[0; WORD]]
    }

    /// As the crate derives them. It does not show its own.
    fn generators(&self) -> &(Vec<RistrettoPoint>, Vec<Point>) {
        self.generators.get_or_init(|| {
            let mut points = Vec::new();
            for number in 0..self.max_count as u32 {
                let chain = |label| {
                    Shake256::default().chain(b"GeneratorsChain").chain(label).chain(number.to_le_bytes())
                };
                let mut chains = [b"G", b"H"].map(|label| chain(label).finalize_xof());
                for i in 0..2 * self.bits {
                    let mut uniform = [0; 64];
                    chains[i % 2].read(&mut uniform);
                    points.push(RistrettoPoint::from_uniform_bytes(&uniform));
                }
            }
            let adopted = group::adopt(&points);
            (points, adopted)
        })
    }
}

/// The challenge `w`.
fn begin_inner_product(transcript: &mut Transcript, [t, tau, mu]: [&Word; 3], size: usize) -> Scalar {
    let w = round(transcript, [("t_x", t), ("t_x_blinding", tau), ("e_blinding", mu)], "w");
    transcript.append_message(b"dom-sep", b"ipp v1");
    transcript.append_u64(b"n", size as u64);
    w
}

fn round<const N: usize>(
    transcript: &mut Transcript,
    words: [(&'static str, &Word); N],
    challenge: &'static str,
) -> Scalar {
    words.iter().for_each(|(label, word)| transcript.append_message(label.as_bytes(), *word));
    transcript.challenge(challenge.as_bytes())
}

/// `a, a^2, a^4, ..`
fn squarings(a: Scalar) -> impl Iterator<Item = Scalar> {
    std::iter::successors(Some(a), |a| Some(a * a))
}

#[cfg(test)]
mod tests;
