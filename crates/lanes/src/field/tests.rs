//! Each step against big integers, with limbs at the bounds that their types allow. Random numbers never get there.

use num_bigint::BigUint;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const U: u64 = 1 << 52;
const ROUNDS: usize = 6_000;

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
        let mut of_lane = |lane| match (lane, limb, rng.gen_range(0..7)) {
            (0, ..) => max,
            (1 | 2, 0, _) => lane as u64 * (LOW_51 - 18) - 2 + rng.gen_range(0..24),
            (1 | 2, ..) => lane as u64 * LOW_51,
            (.., 0) => max - rng.gen_range(0..2),
            (.., 1) => rng.gen_range(0..2),
            (.., 2) => LOW_51 + rng.gen_range(0..2),
            // Two of these have a product that lies half way between two roundings.
            (.., 4) => OFFSET + (rng.gen_range(0..1 << 25) << 25 | 1 << 25),
            (.., 3) => max >> rng.gen_range(0..64),
            _ => rng.gen_range(0..=max),
        };
        vector(std::array::from_fn(|lane| of_lane(lane).min(max)))
    })
}

/// An element with extreme limbs, and the numbers that they stand for. A factor's magnitude is largest at either end.
fn element(rng: &mut ChaCha8Rng) -> (Element, [BigUint; LANES]) {
    let limbs = extreme(MAX_LIMB, rng);
    let limbs = limbs.map(|limb| if rng.gen_ratio(1, 8) { sub(splat(MAX_LIMB), limb) } else { limb });
    let offset = &numbers([splat(OFFSET); 5])[0];
    (Element::of_limbs(limbs), numbers(limbs).map(|number| (number + p() - offset) % p()))
}

/// Its numbers, once it is seen to be within the bounds of both types.
fn checked(element: Element) -> [BigUint; LANES] {
    assert!(largest(element.0.map(multiplier::limb)) <= MAX_LIMB && largest(element.loose().0) < U);
    numbers(element.loose().0)
}

fn run(test: fn(&mut ChaCha8Rng)) {
    if !super::super::is_present() {
        return eprintln!("skipped: this processor lacks the instructions");
    }
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    (0..ROUNDS * 8 / LANES).for_each(|_| test(rng));
}

#[test]
fn products_are_right_and_within_their_bound() {
    fn test(rng: &mut ChaCha8Rng) {
        let ((a, x), (b, y)) = (element(rng), element(rng));
        for (product, y) in [(a.mul(&b), &y), (a.square(), &x)] {
            assert_eq!(numbers(product.0), std::array::from_fn(|lane| &x[lane] * &y[lane] % p()));
            assert!(largest(product.0) < 267 * U);
        }
    }
    run(test);
}

#[test]
fn the_longest_sums_that_compile_are_right_and_can_be_multiplied() {
    fn test(rng: &mut ChaCha8Rng) {
        let (a, b) = (Loose(extreme(267 * U - 1, rng)), Loose(extreme(267 * U - 1, rng)));
        for (a, b) in [(a, b), (a, Loose::ZERO), (Loose::ZERO, b)] {
            let (x, y) = (numbers(a.0), numbers(b.0));
            for (plus, minus, got) in
                [(15u8, 0u8, sum([&a; 15], [])), (1, 7, sum([&a], [&b; 7])), (7, 4, sum([&a; 7], [&b; 4]))]
            {
                let expected = |lane: usize| (&x[lane] * plus + (p() - &y[lane]) * minus) % p();
                assert_eq!(checked(got), std::array::from_fn(expected));
            }
        }
        let full = Loose(extreme(u64::MAX - OFFSET, rng));
        assert_eq!(checked(full.carried()), numbers(full.0));
    }
    run(test);
}

#[test]
fn every_form_of_a_number_has_one_encoding_and_one_sign() {
    fn test(rng: &mut ChaCha8Rng) {
        let near_p = extreme(U - 1, rng);
        for (a, expected) in [element(rng), (Loose(near_p).carried(), numbers(near_p))] {
            let words = a.words();
            assert_eq!(words.map(|word| BigUint::from_bytes_le(&word)), expected);
            assert_eq!(checked(Element::from_words(words.each_ref())), expected);
            assert_eq!(a.is_zero(), mask(|lane| expected[lane] == BigUint::ZERO));
            assert_eq!(a.is_negative(), mask(|lane| expected[lane].bit(0)));
        }
    }
    run(test);
}
