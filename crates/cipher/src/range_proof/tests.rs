//! The prover and the batch verifier against the `bulletproofs` crate's own.

use std::sync::LazyLock;

use bulletproofs::{BulletproofGens, PedersenGens, RangeProof};
use curve25519_dalek::ristretto::CompressedRistretto;
use rand_chacha::ChaCha20Rng;
use rand_core::{RngCore, SeedableRng};

use super::*;

static GENERATORS: LazyLock<BulletproofGens> = LazyLock::new(|| BulletproofGens::new(16, 16));

#[derive(Clone)]
struct Case {
    commitments: Vec<Word>,
    proof: Vec<Word>,
}

fn statement() -> Transcript {
    Transcript::new(b"test")
}

fn pedersen() -> PedersenGens {
    PedersenGens::default()
}

fn case(range: &Range, numbers: &[u64], rng: &mut ChaCha20Rng) -> Case {
    let blindings: Vec<_> = numbers.iter().map(|_| Scalar::random(rng)).collect();
    let commit =
        |(&number, &blinding): (&u64, &Scalar)| pedersen().commit(number.into(), blinding).compress().0;
    let commitments: Vec<Word> = numbers.iter().zip(&blindings).map(commit).collect();

    let (mut all_numbers, mut all_blindings) = (numbers.to_vec(), blindings.clone());
    all_numbers.resize(numbers.len().next_power_of_two(), 0);
    all_blindings.resize(all_numbers.len(), Scalar::ZERO);
    let (expected, _) = RangeProof::prove_multiple_with_rng(
        &GENERATORS,
        &pedersen(),
        &mut statement(),
        &all_numbers,
        &all_blindings,
        range.bits,
        &mut rng.clone(),
    )
    .unwrap();
    let base = pedersen().B_blinding;
    let (bases, words) = ((&group::adopt(&[base])[0], &base), commitments.iter().collect::<Vec<_>>());
    let proof = range.prove(statement(), bases, &words, (numbers, &blindings), rng);
    assert!(proof == expected.to_bytes(), "the crate makes another proof of {numbers:?}");
    Case { commitments, proof: proof.as_chunks().0.to_vec() }
}

fn theirs(range: &Range, Case { commitments, proof }: &Case, rng: &mut ChaCha20Rng) -> bool {
    let mut padded: Vec<_> = commitments.iter().copied().map(CompressedRistretto).collect();
    padded.resize(padded.len().next_power_of_two(), CompressedRistretto::default());
    RangeProof::from_bytes(proof.as_flattened()).is_ok_and(|proof| {
        proof
            .verify_multiple_with_rng(&GENERATORS, &pedersen(), &mut statement(), &padded, range.bits, rng)
            .is_ok()
    })
}

fn ours(range: &Range, cases: &[Case]) -> Vec<bool> {
    let base = &group::adopt(&[pedersen().B_blinding])[0];
    let parse = |Case { commitments, proof }: &Case| {
        let proof =
            range.parse(statement(), &commitments.iter().collect::<Vec<_>>(), proof.as_flattened())?;
        let mut decoded = group::decode_each([commitments, &proof.words]);
        Some((decoded.pop()??, decoded.pop()??, proof))
    };
    let parsed: Vec<_> = cases.iter().map(parse).collect();
    let claims = parsed.iter().flatten().map(|it| Claim {
        points: &it.0,
        commitments: it.1.iter().collect(),
        proof: &it.2,
        base,
    });
    let mut verdicts = range.verify_all(&claims.collect::<Vec<_>>()).into_iter();
    parsed.iter().map(|parsed| parsed.is_some() && verdicts.next().unwrap()).collect()
}

/// So it hides as much as the crate's: each random number is drawn, and used, in the same way.
#[test]
fn the_same_random_numbers_give_the_crates_own_proof() {
    let (range, rng) = (Range::new(8, 8), &mut ChaCha20Rng::seed_from_u64(1));
    for count in (1..=8).cycle().take(40) {
        let numbers: Vec<u64> = (0..count).map(|_| rng.next_u64() % 256).collect();
        assert_eq!(ours(&range, &[case(&range, &numbers, rng)]), [true]);
    }
}

#[test]
fn every_verdict_is_the_crates_in_batches_of_any_size() {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    for (bits, counts) in [(8, &[1, 2, 3, 4, 5, 8][..]), (16, &[16])] {
        let (range, largest, mut cases) = (Range::new(bits, 16), (1 << bits) - 1, Vec::new());
        for &count in counts {
            let [good, other, too_large] =
                [largest, 0, largest + 1].map(|number| case(&range, &vec![number; count], rng));
            for i in 0..good.proof.len() {
                for word in [other.proof[i], [0; WORD], [0xff; WORD]] {
                    let mut damaged = good.clone();
                    damaged.proof[i] = word;
                    cases.push(damaged);
                }
            }
            let swapped = Case { commitments: other.commitments.clone(), ..good.clone() };
            cases.extend([good, swapped, other, too_large]);
        }
        let expected: Vec<bool> = cases.iter().map(|case| theirs(&range, case, rng)).collect();
        for size in [1, 7, cases.len()] {
            assert_eq!(
                cases.chunks(size).flat_map(|batch| ours(&range, batch)).collect::<Vec<_>>(),
                expected
            );
        }
        let good: Vec<_> =
            cases.into_iter().zip(expected).filter_map(|(case, holds)| holds.then_some(case)).collect();
        assert_eq!(ours(&range, &good), vec![true; 2 * counts.len()]);
    }
}

/// No challenge follows `a`, and the equations are linear in it.
#[test]
fn two_wrong_proofs_whose_errors_cancel_fail_in_one_batch() {
    let range = Range::new(8, 1);
    let good = case(&range, &[7], &mut ChaCha20Rng::seed_from_u64(1));
    let pair = [Scalar::ONE, -Scalar::ONE].map(|error| {
        let (mut wrong, a) = (good.clone(), good.proof.len() - 2);
        wrong.proof[a] = (encoding::scalar(&good.proof[a]).unwrap() + error).to_bytes();
        wrong
    });
    assert_eq!(ours(&range, &pair), [false; 2]);
}
