//! Every function against `curve25519-dalek`, on edge cases mixed with random ones, in batches of every size.
//! `make fuzz-lanes` runs many more rounds, from a new seed.

#![cfg(target_arch = "x86_64")]

use std::collections::HashMap;

use curve25519_dalek::constants::{EIGHT_TORSION, RISTRETTO_BASEPOINT_POINT as G};
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{MontgomeryPoint, RistrettoPoint, Scalar};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng as Random;
use veilpay_lanes::{Lanes, Point, Word};

/// Calls `round` with batch sizes from 0 to 40.
fn fuzz(mut round: impl FnMut(Lanes, usize, &mut Random)) {
    let setting = |name, default: u64| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (seed, rounds) = (setting("FUZZ_SEED", 1), setting("FUZZ_ROUNDS", 82));
    for lanes in Lanes::available() {
        println!("{}: FUZZ_SEED={seed} FUZZ_ROUNDS={rounds}", lanes.name());
        let rng = &mut Random::seed_from_u64(seed);
        (0..rounds).for_each(|number| round(lanes, number as usize % 41, rng));
    }
}

/// `2^255 + offset`, which for -19 is the field's order.
fn near_p(offset: i8) -> Word {
    let mut word = [if offset < 0 { 0xff } else { 0 }; 32];
    (word[0], word[31]) = (offset as u8, if offset < 0 { 0x7f } else { 0x80 });
    word
}

/// Small numbers, numbers near the two orders, extreme digits, and long runs of equal bits.
fn word(rng: &mut Random) -> Word {
    let mut word: Word = rng.r#gen();
    match rng.gen_range(0..9) {
        0 => word = Scalar::from(rng.gen_range(0..20u8)).to_bytes(),
        1 => {
            word = (-Scalar::ONE)
                .to_bytes()
                .map(|byte| if byte == 0xec { byte + rng.gen_range(0..3) } else { byte })
        }
        2 => word = near_p(rng.gen_range(-40..20)),
        3 => word = [*[0x77, 0x78, 0x80, 0x87, 0x88, 0xff].choose(rng).unwrap(); 32],
        4 => word[rng.gen_range(0..32)..].fill(0),
        5 | 6 => {
            let mut bit = rng.gen_range(0..2);
            word = std::array::from_fn(|_| {
                (0..8).fold(0, |byte, place| {
                    bit ^= u8::from(rng.gen_ratio(1, 50));
                    byte | bit << place
                })
            });
        }
        _ => {}
    }
    word
}

fn scalar(mut word: Word) -> Scalar {
    word[31] &= 0x7f;
    Scalar::from_bytes_mod_order(word)
}

fn signed(integer: i64) -> Scalar {
    if integer < 0 { -Scalar::from(integer.unsigned_abs()) } else { Scalar::from(integer as u64) }
}

/// Among them are the identity, equal and opposite points. Half have had a point added and taken away in another
/// form, so that they are not as decoding leaves them, and may be any of the four that stand for them.
fn points(lanes: Lanes, count: usize, rng: &mut Random) -> Vec<(RistrettoPoint, Point)> {
    let common = RistrettoPoint::random(rng);
    let mut point = || {
        let point = match rng.gen_range(0..5) {
            0 => G * signed(rng.gen_range(-2..3)),
            1 => common * signed(rng.gen_range(-1..2)),
            2 => std::iter::repeat_with(|| CompressedRistretto(word(rng)).decompress())
                .flatten()
                .next()
                .unwrap(),
            _ => RistrettoPoint::random(rng),
        };
        let offset = RistrettoPoint::random(rng);
        let decoded = lanes.decode(&[point, point + offset, offset].map(|it| it.compress().0));
        let [plain, shifted, offset] = [0, 1, 2].map(|i| decoded[i].unwrap());
        (point, if rng.r#gen() { plain } else { lanes.small_sums(&[(1, &shifted), (-1, &offset)], &[2])[0] })
    };
    (0..count).map(|_| point()).collect()
}

fn encoded(points: impl Iterator<Item = RistrettoPoint>) -> Vec<Word> {
    points.map(|point| point.compress().0).collect()
}

fn expected_sums(scalars: Vec<Scalar>, points: &[(RistrettoPoint, Point)], lengths: &[usize]) -> Vec<Word> {
    let mut terms = scalars.into_iter().zip(points.iter().map(|point| point.0));
    encoded(lengths.iter().map(|&length| {
        let (scalars, points): (Vec<_>, Vec<_>) = terms.by_ref().take(length).unzip();
        RistrettoPoint::vartime_multiscalar_mul(scalars, points)
    }))
}

#[test]
fn the_same_words_decode_and_each_encodes_to_itself() {
    /// A root of -1, for which both denominators are zero.
    const ROOT: &Word = b"\xb0\xa0\x0e\x4a\x27\x1b\xee\xc4\x78\xe4\x2f\xad\x06\x18\x43\x2f\
        \xa7\xd7\xfb\x3d\x99\x00\x4d\x2b\x0b\xdf\xc1\x4f\x80\x24\x83\x2b";
    fuzz(|lanes, size, rng| {
        let mut words: Vec<Word> = (0..10 * size).map(|_| word(rng)).chain((-40..20).map(near_p)).collect();
        for valid in encoded((0..size).map(|_| RistrettoPoint::random(rng))) {
            words.extend([valid, std::array::from_fn(|i| valid[i] | if i == 31 { 0x80 } else { 0 }), *ROOT]);
        }
        words.shuffle(rng);
        let points = lanes.decode(&words);
        let are_valid = words.iter().map(|word| CompressedRistretto(*word).decompress().is_some());
        assert!(are_valid.eq(points.iter().map(Option::is_some)), "{words:02x?}");
        let (words, points): (Vec<Word>, Vec<&Point>) =
            words.iter().zip(&points).filter_map(|(word, point)| Some((word, point.as_ref()?))).unzip();
        assert_eq!(lanes.encode(&points), words);
    });
}

#[test]
fn products_of_secrets_are_the_same() {
    fuzz(|lanes, size, rng| {
        let (points, words) = (points(lanes, size, rng), (0..size).map(|_| word(rng)).collect::<Vec<_>>());
        let terms: Vec<_> = words.iter().zip(points.iter().map(|point| &point.1)).collect();
        let expected = words.iter().zip(&points).map(|(&word, point)| scalar(word) * point.0);
        assert_eq!(*lanes.products(&terms), encoded(expected));
        let expected = words.iter().map(|&word| RistrettoPoint::mul_base(&scalar(word)));
        assert_eq!(*lanes.base_products(&words.iter().collect::<Vec<_>>()), encoded(expected));
    });
}

#[test]
fn x25519_is_the_same_for_keys_of_low_order_on_the_twist_and_beyond_the_field() {
    fuzz(|lanes, size, rng| {
        let mut pair = |_| {
            let low_order = EIGHT_TORSION.choose(rng).unwrap().to_montgomery().0;
            (word(rng), if rng.gen_ratio(1, 8) { low_order } else { word(rng) })
        };
        let pairs: Vec<(Word, Word)> = (0..size).map(&mut pair).collect();
        let agreed = lanes.x25519(&pairs.iter().map(|(secret, public)| (secret, public)).collect::<Vec<_>>());
        let expected = pairs.iter().map(|&(secret, public)| MontgomeryPoint(public).mul_clamped(secret).0);
        assert_eq!(*agreed, expected.collect::<Vec<_>>());
        let expected: Vec<_> = pairs.iter().map(|pair| MontgomeryPoint::mul_base_clamped(pair.0).0).collect();
        assert_eq!(lanes.x25519_base(&pairs.iter().map(|pair| &pair.0).collect::<Vec<_>>()), expected);
    });
}

#[test]
fn sums_are_the_same_whether_short_or_long() {
    fuzz(|lanes, size, rng| {
        // One sum alone uses buckets, and these lengths give each size of window.
        let lengths = match [127, 128, 200, 400, 1_000, 5_200].get(size) {
            Some(&long) => vec![long],
            None => (6..size).map(|_| *[0, 1, 2, 3, 6, 33, 70].choose(rng).unwrap()).collect(),
        };
        let (pool, bytes) = (points(lanes, 30, rng), *[16, 32, 32].choose(rng).unwrap());
        let points: Vec<_> = (0..lengths.iter().sum()).map(|_| *pool.choose(rng).unwrap()).collect();
        let mut words: Vec<Word> = points.iter().map(|_| word(rng)).collect();
        words.iter_mut().for_each(|word| word[bytes..].fill(0));
        let terms: Vec<_> = words.iter().zip(points.iter().map(|it| &it.1)).collect();
        let expected = expected_sums(words.iter().copied().map(scalar).collect(), &points, &lengths);
        for sums in [lanes.sums(&terms, &lengths), lanes.secret_sums(&terms, &lengths)] {
            assert_eq!(lanes.encode(&sums.iter().collect::<Vec<_>>()), expected);
        }
    });
}

#[test]
fn small_sums_are_the_same() {
    fuzz(|lanes, size, rng| {
        let lengths: Vec<usize> = (0..size).map(|_| rng.gen_range(0..4)).collect();
        let points = points(lanes, lengths.iter().sum(), rng);
        let mut integer = |_| match rng.gen_range(0..3) {
            0 => *[0, 1, -1, 255, 256, i64::MAX, i64::MIN].choose(rng).unwrap(),
            _ => rng.r#gen::<i64>() >> rng.gen_range(0..64),
        };
        let integers: Vec<i64> = (0..points.len()).map(&mut integer).collect();
        let terms: Vec<_> = integers.iter().copied().zip(points.iter().map(|it| &it.1)).collect();
        let expected = expected_sums(integers.into_iter().map(signed).collect(), &points, &lengths);
        assert_eq!(lanes.encode(&lanes.small_sums(&terms, &lengths).iter().collect::<Vec<_>>()), expected);
    });
}

#[test]
fn fingerprints_are_equal_exactly_if_their_points_are() {
    fuzz(|lanes, size, rng| {
        let mut starts = points(lanes, size + 1, rng);
        let (stride, counts) =
            (starts.remove(0), (0..size).map(|_| rng.gen_range(0..6)).collect::<Vec<usize>>());
        let runs: Vec<_> = starts.iter().map(|start| &start.1).zip(counts.iter().copied()).collect();
        let walked = starts.iter().zip(&counts).flat_map(|(start, &count)| {
            std::iter::successors(Some(start.0), |point| Some(point + stride.0)).take(count)
        });
        let (words, fingerprints) = (encoded(walked), lanes.walk(&runs, &stride.1));
        assert_eq!(words.len(), fingerprints.len());
        let (mut by_word, mut by_fingerprint) = (HashMap::new(), HashMap::new());
        for (word, fingerprint) in words.into_iter().zip(fingerprints) {
            assert_eq!(*by_word.entry(word).or_insert(fingerprint), fingerprint);
            assert_eq!(*by_fingerprint.entry(fingerprint).or_insert(word), word);
        }
    });
}
