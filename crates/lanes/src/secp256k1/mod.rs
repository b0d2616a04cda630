//! Recovers the keys of ECDSA signatures on secp256k1, as in section 4.1.6 of SEC 1. Nothing here is secret.
//!
//! A key is `(s R - hash G) / r`. Each of the two scalars is split into halves by the curve's endomorphism (Gallant,
//! Lambert and Vanstone, 2001), and the four halves share their doublings.

mod curve;
mod field;

use std::array::from_fn;
use std::sync::LazyLock;

use ruint::aliases::{U256, U512};
use ruint::uint;

use super::vector::{LANES, fill, mask};
use super::with_features;
use crate::{Signed, signed_digits};
use curve::{Projective, Row};
use field::{Element, combine};

const ORDER: U256 = uint!(0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141_U256);
const BASE_X: U256 = uint!(0x79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798_U256);
/// A cube root of one. To multiply a point's `x` by it multiplies the point by λ, another such root, modulo the order.
const BETA: U256 = uint!(0x7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee_U256);
/// Both `A - B λ` and `A + B + A λ` are multiples of the order.
const A: U256 = uint!(0x3086d221a7d46bcde86c90e49284eb15_U256);
const B: U256 = uint!(0xe4437ed6010e88286f547fa90abfe4c3_U256);
/// Of four bits, for a half of up to 130. The base point's digits have eight, and stand at every second place.
const PLACES: usize = 33;

static BASE_MULTIPLES: LazyLock<Vec<Row>> =
    LazyLock::new(|| lift([(BASE_X, false); LANES]).1.multiples().take(129).map(|it| it.first_lane()).collect());

pub fn recover_keys(signed: &[Signed]) -> Vec<Option<[u8; 64]>> {
    let mut keys = Vec::with_capacity(signed.len());
    for signed in signed.chunks(LANES) {
        keys.extend_from_slice(&recover(fill(signed))[..signed.len()]);
    }
    keys
}

fn recover(signed: [Signed; LANES]) -> [Option<[u8; 64]>; LANES] {
    let scalar = |word| Some(U256::from_be_bytes(word)).filter(|it| !it.is_zero() && *it < ORDER);
    let scalars = signed.map(|it| scalar(it.r).zip(scalar(it.s)));
    let filled = scalars.map(|it| it.unwrap_or((U256::ONE, U256::ONE)));
    let (is_on_curve, nonce) = lift(from_fn(|lane| (filled[lane].0, signed[lane].is_y_odd)));
    let inverses = inverses(filled.map(|(r, _)| r));
    let over_r = |lane: usize, scalar: U256| split(scalar.mul_mod(inverses[lane], ORDER));
    let of_nonce = from_fn(|lane| over_r(lane, filled[lane].1));
    let of_base = from_fn(|lane| over_r(lane, ORDER - U256::from_be_bytes(signed[lane].hash) % ORDER));

    let Projective { x, y, z } = sum(nonce, digits(of_nonce, 4), digits(of_base, 8));
    let (inverse, z) = (z.inverse(), z.numbers());
    let [x, y] = [x, y].map(|it| it.square_then_multiply(0, &inverse).numbers());
    from_fn(|lane| {
        let key = U512::from(x[lane]) << 256_usize | U512::from(y[lane]);
        (scalars[lane].is_some() && is_on_curve[lane] && !z[lane].is_zero()).then(|| key.to_be_bytes())
    })
}

/// The point with each `x` and an odd or an even `y`, and whether there is one.
fn lift(points: [(U256, bool); LANES]) -> ([bool; LANES], Projective) {
    let x = Element::new(points.map(|it| it.0));
    let yy = combine([(1, &x.square_then_multiply(1, &x).loose()), (7, &Element::ONE.loose())]);
    let y = yy.root();
    let (roots, errors) = (y.numbers(), combine([(1, &y.square()), (-1, &yy.loose())]).numbers());
    let y = y.negated_where(mask(|lane| roots[lane].bit(0) != points[lane].1));
    (errors.map(|it| it.is_zero()), Projective { x, y, z: Element::ONE })
}

/// Modulo the order, by one inversion. None may be zero.
fn inverses(scalars: [U256; LANES]) -> [U256; LANES] {
    let mut product = U256::ONE;
    let mut results = scalars.map(|it| {
        let before = product;
        product = product.mul_mod(it, ORDER);
        before
    });
    let mut inverse = product.inv_mod(ORDER).expect("the order is prime");
    for (result, scalar) in results.iter_mut().zip(scalars).rev() {
        (*result, inverse) = (result.mul_mod(inverse, ORDER), inverse.mul_mod(scalar, ORDER));
    }
    results
}

/// Two numbers in two's complement, of which the first plus λ times the second is the scalar, whatever the quotients.
///
/// The first quotient is short of its exact value by less than 1.3, and the second by less than 2.2. So neither half's
/// magnitude reaches 2^130.
fn split(scalar: U256) -> [U256; 2] {
    let quotient = |by: U256| U256::from(scalar.widening_mul::<256, 4, 512, 8>(by) >> 256);
    let (first, second) = (quotient(A), quotient(B));
    [scalar - first * A - second * (A + B), first * B - second * A]
}

/// By place, half and lane.
type Digits = [[[i16; LANES]; 2]; PLACES];

fn digits(halves: [[U256; 2]; LANES], bits: usize) -> Digits {
    let mut digits = [[[0; LANES]; 2]; PLACES];
    for (lane, half) in (0..LANES).flat_map(|lane| [(lane, 0), (lane, 1)]) {
        let number = halves[lane][half];
        let (sign, magnitude) = if number.bit(255) { (-1, -number) } else { (1, number) };
        assert!(magnitude.bit_len() <= 130);
        let bytes = magnitude.to_le_bytes();
        for (place, digit) in digits.iter_mut().step_by(bits / 4).zip(signed_digits(&bytes, bits)) {
            place[half][lane] = sign * digit as i16;
        }
    }
    digits
}

fn sum(nonce: Projective, of_nonce: Digits, of_base: Digits) -> Projective {
    vectorized!({
        let (multiples, beta) = (Vec::from_iter(nonce.multiples().take(9)), Element::new([BETA; LANES]));
        let (base_multiples, mut result) = (&*BASE_MULTIPLES, Projective::IDENTITY);
        for place in (0..PLACES).rev() {
            for (half, is_base) in [(0, false), (1, false), (0, true), (1, true)] {
                let digits = if is_base { of_base[place][half] } else { of_nonce[place][half] };
                if digits == [0; LANES] {
                    continue;
                }
                let (magnitudes, mut term) = (digits.map(|it| usize::from(it.unsigned_abs())), multiples[0]);
                if is_base {
                    term = Projective::gather(magnitudes.map(|it| &base_multiples[it]));
                } else {
                    let mut lanes_of = [0; 9];
                    (0..LANES).for_each(|lane| lanes_of[magnitudes[lane]] |= 1 << lane);
                    for (multiple, lanes) in multiples.iter().zip(lanes_of).skip(1) {
                        term = term.or_where(lanes, multiple);
                    }
                }
                if half == 1 {
                    term.x = term.x.mul(&beta).carried();
                }
                term.y = term.y.negated_where(mask(|lane| digits[lane] < 0));
                result.add(&term);
            }
            result.double(if place > 0 { 4 } else { 0 });
        }
        result
    })
}
