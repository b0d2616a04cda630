//! Each step against big integers, with limbs at the bounds that their types allow. Random numbers never get there.

use num_bigint::BigUint;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::Lanes;

const U: u64 = 1 << 52;
const ROUNDS: usize = 3_000;

fn p() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

fn numbers(limbs: [Vector; 5]) -> [BigUint; LANES] {
    let number =
        |lane| limbs.iter().rev().fold(BigUint::ZERO, |high, &limb| (high << 51) + lanes(limb)[lane]);
    std::array::from_fn(|lane: usize| number(lane) % p())
}

fn largest(limbs: [Vector; 5]) -> u64 {
    limbs.into_iter().flat_map(lanes).max().unwrap()
}

/// Limbs of at most `max`. The first lane has the largest, and the next two are near p and 2p.
fn extreme(max: u64, rng: &mut ChaCha8Rng) -> [Vector; 5] {
    std::array::from_fn(|limb| {
        let mut of_lane = |lane| match (lane, limb, rng.gen_range(0..6)) {
            (0, ..) => max,
            (1 | 2, 0, _) => lane as u64 * (LOW_51 - 18) - 2 + rng.gen_range(0..24),
            (1 | 2, ..) => lane as u64 * LOW_51,
            (.., 0) => max - rng.gen_range(0..2),
            (.., 1) => rng.gen_range(0..2),
            (.., 2) => LOW_51 + rng.gen_range(0..2),
            (.., 3) => max >> rng.gen_range(0..64),
            _ => rng.gen_range(0..=max),
        };
        vector(std::array::from_fn(&mut of_lane))
    })
}

fn run(test: unsafe fn(&mut ChaCha8Rng)) {
    let Some(_) = Lanes::detect() else { return eprintln!("skipped: this processor has no AVX-512 IFMA") };
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for _ in 0..ROUNDS {
        // SAFETY: each test is safe but for its target features, and `detect` has found those.
        unsafe { test(rng) }
    }
}

#[test]
fn products_are_right_and_within_their_bound() {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn test(rng: &mut ChaCha8Rng) {
        let (a, b) = (Element(extreme(U - 1, rng)), Element(extreme(U - 1, rng)));
        for (product, other) in [(a.mul(&b), b), (a.square(), a)] {
            let (x, y) = (numbers(a.0), numbers(other.0));
            assert_eq!(numbers(product.0), std::array::from_fn(|lane| &x[lane] * &y[lane] % p()));
            assert!(largest(product.0) < 267 * U);
        }
    }
    run(test);
}

#[test]
fn the_longest_sums_that_compile_are_right_and_can_be_multiplied() {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn test(rng: &mut ChaCha8Rng) {
        let (a, b) = (Loose(extreme(267 * U - 1, rng)), Loose(extreme(267 * U - 1, rng)));
        for (a, b) in [(a, b), (a, Element::ZERO.loose()), (Element::ZERO.loose(), b)] {
            let (x, y) = (numbers(a.0), numbers(b.0));
            for (plus, minus, got) in
                [(15u8, 0u8, sum([&a; 15], [])), (0, 8, sum([], [&b; 8])), (7, 4, sum([&a; 7], [&b; 4]))]
            {
                let expected = |lane: usize| (&x[lane] * plus + (p() - &y[lane]) * minus) % p();
                assert_eq!(numbers(got.0), std::array::from_fn(expected));
                assert!(largest(got.0) < U);
            }
        }
        let full = Loose(extreme(u64::MAX, rng));
        assert_eq!(numbers(full.carried().0), numbers(full.0));
        assert!(largest(full.carried().0) < U);
    }
    run(test);
}

#[test]
fn every_form_of_a_number_has_one_encoding_and_one_sign() {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn test(rng: &mut ChaCha8Rng) {
        let a = Element(extreme(U - 1, rng));
        let (expected, words) = (numbers(a.0), a.words());
        assert_eq!(words.map(|word| BigUint::from_bytes_le(&word)), expected);
        assert_eq!(numbers(Element::from_words(words.each_ref()).0), expected);
        assert_eq!(a.is_zero(), crate::vector::mask(|lane| expected[lane] == BigUint::ZERO));
        assert_eq!(a.is_negative(), crate::vector::mask(|lane| expected[lane].bit(0)));
    }
    run(test);
}
