//! The encoding of ristretto255, step by step as in sections 4.3.1 and 4.3.2 of RFC 9496.
//!
//! Neither result depends on the sign of the inverse root, so that is left as it comes.

use std::array::from_fn;
use std::hint::black_box;

use super::edwards::Extended;
use super::field::{Element, Loose, inverse_roots, sum};
use super::vector::{LANES, Mask, Vector, blend, fill, mask, splat};
use crate::{Point, Word};

const D: Element =
    Element::constant([0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff]);
const INVSQRT_A_MINUS_D: Element =
    Element::constant([0xfdaa805d40ea, 0x2eb482e57d339, 0x7610274bc58, 0x6510b613dc8ff, 0x786c8905cfaff]);

pub fn decode(words: &[Word]) -> Vec<Option<Point>> {
    vectorized!({
        let mut points = Vec::with_capacity(words.len().next_multiple_of(LANES));
        let mut keep = |(is_valid, decoded): &(Mask, Extended)| {
            points.extend(
                decoded
                    .scatter()
                    .iter()
                    .zip(0..)
                    .map(|(point, lane)| (is_valid >> lane & 1 == 1).then_some(*point)),
            );
        };
        for words in words.chunks(2 * LANES) {
            match words.split_at(words.len().min(LANES)) {
                (all, []) => decode_vectors([fill(all)]).iter().for_each(&mut keep),
                (first, rest) => decode_vectors([fill(first), fill(rest)]).iter().for_each(&mut keep),
            }
        }
        points.truncate(words.len());
        points
    })
}

pub fn encode(points: &[&Point]) -> Vec<Word> {
    encode_each(points, Extended::gather)
}

/// Encodes the point that each item stands for. The result is never moved, so it can be wiped.
pub fn encode_each<T: Copy>(items: &[T], points: impl Fn([T; LANES]) -> Extended) -> Vec<Word> {
    let mut words = Vec::with_capacity(items.len());
    for items in items.chunks(2 * LANES) {
        let mut keep =
            |encoded: &[[Word; LANES]]| words.extend_from_slice(&encoded.as_flattened()[..items.len()]);
        match items.split_at(items.len().min(LANES)) {
            (all, []) => keep(&encode_vectors([points(fill(all))])),
            (first, rest) => keep(&encode_vectors([points(fill(first)), points(fill(rest))])),
        }
    }
    words
}

/// The lanes that are valid, and the points in those.
fn decode_vectors<const N: usize>(words: [[Word; LANES]; N]) -> [(Mask, Extended); N] {
    vectorized!({
        let one = Loose::ONE;
        let begun: [_; N] = from_fn(|i| {
            let s = Element::from_words(words[i].each_ref());
            let ss = s.square();
            let (u1, u2) = (sum([&one], [&ss]), sum([&one, &ss], []));
            let u2_squared = u2.square();
            let v = sum([], [&D.mul(&u1.squared()), &u2_squared]);
            [s, u1, u2, v, v.times(&u2_squared.carried())]
        });
        let roots = inverse_roots::<N>(from_fn(|i| begun[i][4]));
        from_fn(|i| {
            let ([s, u1, u2, v, _], (is_square, root)) = (&begun[i], &roots[i]);
            let den_x = root.times(u2);
            let x = absolute(&sum([&s.loose(), &s.loose()], []).times(&den_x));
            let y = u1.times(&root.times(&den_x).times(v));
            let (t, again) = (x.times(&y), s.words());
            let is_canonical = mask(|lane| again[lane] == words[i][lane] && again[lane][0] & 1 == 0);
            let is_valid = is_canonical & is_square & !t.is_negative() & !y.is_zero();
            (is_valid, Extended { x: x.loose(), y: y.loose(), z: one, t: t.loose() })
        })
    })
}

fn encode_vectors<const N: usize>(points: [Extended; N]) -> [[Word; LANES]; N] {
    vectorized!({
        let begun: [_; N] = from_fn(|i| {
            let Extended { x, y, z, .. } = &points[i];
            (sum([z, y], []).times(&sum([z], [y])), x.carried().times(&y.carried()))
        });
        let roots = inverse_roots::<N>(from_fn(|i| begun[i].0.times(&begun[i].1.squared())));
        from_fn(|i| {
            let (Extended { x, y, z, t }, (u1, u2), (_, root)) = (&points[i], &begun[i], &roots[i]);
            let (x, y, t) = (x.carried(), y.carried(), t.carried());
            let (den1, den2) = (root.times(u1), root.times(u2));
            let z_inverse = den1.times(&den2).times(&t);
            let rotate = secret_sign(&t.times(&z_inverse));
            let (x, y) = (
                x.or_where_secret(rotate, &y.times(&Element::SQRT_M1)),
                y.or_where_secret(rotate, &x.times(&Element::SQRT_M1)),
            );
            let den_inverse = den2.or_where_secret(rotate, &den1.times(&INVSQRT_A_MINUS_D));
            let y = times_sign_of(&y, &x.times(&z_inverse));
            absolute(&den_inverse.times(&sum([z], [&y.loose()]))).words()
        })
    })
}

fn absolute(a: &Element) -> Element {
    times_sign_of(a, a)
}

fn times_sign_of(a: &Element, sign: &Element) -> Element {
    a.or_where_secret(secret_sign(sign), &sum([], [&a.loose()]))
}

/// All ones in the lanes that are negative. What is encoded may be a secret product.
fn secret_sign(a: &Element) -> Vector {
    black_box(blend(a.is_negative(), splat(0), splat(u64::MAX)))
}
