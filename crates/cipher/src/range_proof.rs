//! Aggregated Bulletproofs: each commitment `mG + rP` holds a number of so many bits.
//!
//! Whoever knows the logarithm of `P` can open a commitment to any number, so a proof says nothing about them.

use bulletproofs::{BulletproofGens, PedersenGens, RangeProof};
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as G;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use merlin::Transcript;
use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRngCore, SeedableRng};
use zeroize::Zeroizing;

use crate::encoding::{WORD, Word};

/// The generators for proofs about numbers of `bits` bits.
#[derive(Clone)]
pub struct Range {
    bits: usize,
    generators: BulletproofGens,
}

/// The size of a proof about `count` numbers.
pub const fn proof_len(bits: usize, count: usize) -> usize {
    (9 + 2 * (bits * count.next_power_of_two()).ilog2() as usize) * WORD
}

impl Range {
    /// For proofs about up to `max_count` numbers, which is a power of two.
    pub fn new(bits: usize, max_count: usize) -> Self {
        Self { bits, generators: BulletproofGens::new(bits, max_count) }
    }

    pub fn bits(&self) -> usize {
        self.bits
    }

    /// A proof is about a power of two of numbers, so the rest are zeros with no blinding.
    pub fn prove(
        &self,
        mut statement: Transcript,
        base: &RistrettoPoint,
        numbers: &[u64],
        blindings: &[Scalar],
        rng: &mut impl CryptoRngCore,
    ) -> Vec<u8> {
        let padded = numbers.len().next_power_of_two();
        let mut all_numbers = Zeroizing::new(vec![0; padded]);
        let mut all_blindings = Zeroizing::new(vec![Scalar::ZERO; padded]);
        all_numbers[..numbers.len()].copy_from_slice(numbers);
        all_blindings[..numbers.len()].copy_from_slice(blindings);
        let (proof, _) = RangeProof::prove_multiple_with_rng(
            &self.generators,
            &PedersenGens { B: G, B_blinding: *base },
            &mut statement,
            &all_numbers,
            &all_blindings,
            self.bits,
            rng,
        )
        .expect("there are generators for this many numbers");
        proof.to_bytes()
    }

    /// The verdict depends on the arguments alone. `seed` must be a hash of them all: it gives the factor that merges
    /// two equations, which the prover must not control.
    pub fn holds(
        &self,
        mut statement: Transcript,
        base: &RistrettoPoint,
        commitments: &[Word],
        proof: &[u8],
        seed: Word,
    ) -> bool {
        let mut commitments: Vec<_> = commitments.iter().copied().map(CompressedRistretto).collect();
        commitments.resize(commitments.len().next_power_of_two(), CompressedRistretto::default());
        let verdict = RangeProof::from_bytes(proof).and_then(|proof| {
            proof.verify_multiple_with_rng(
                &self.generators,
                &PedersenGens { B: G, B_blinding: *base },
                &mut statement,
                &commitments,
                self.bits,
                &mut ChaCha20Rng::from_seed(seed),
            )
        });
        verdict.is_ok()
    }
}
