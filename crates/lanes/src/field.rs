//! A number modulo p = 2^255 - 19 in each lane, in five limbs that stand 51 bits apart.
//!
//! # Why no limb overflows
//!
//! A multiplier takes limbs of up to its `MAX_LIMB`, and a lane has 64 bits. Both limits are kept by types, whose
//! limbs no other file computes with. Bounds are in units of U = 2^52, so a lane holds less than 4,096 U.
//!
//! | Type | Each limb is below | Made by |
//! |---|---|---|
//! | [`Element`] | 2^51 + 19 * 2^13 | carrying, which [`sum`] does too |
//! | [`Loose`] | 267 U | multiplying two `Element`s, or from one, or from words or constants |
//!
//! An `Element` keeps each limb in the multiplier's form, as a factor, which stands for the limb less `OFFSET`.
//!
//! - **A product.** Each file in `multiplier/` has its own argument.
//! - **A sum.** Each term that is subtracted is taken from 1,024 p, whose limbs lie between 511 and 512 U, and so are
//!   larger than its own. A sum is thus below 267 `PLUS` + 512 `MINUS`. The compiler checks that this is
//!   below 4,096, wherever `sum` is used. That leaves room for `OFFSET`.
//! - **A carry.** Any limb keeps 51 bits, and passes on 13, times 19 from the last.
//!
//! The tests run each step with its limbs at these bounds, against big integers.

use super::multiplier::{self, MAX_LIMB, OFFSET};
use super::vector::*;
use crate::{Point, Row, Word};

const LOW_51: u64 = (1 << 51) - 1;
pub const P: [u64; 5] = [LOW_51 - 18, LOW_51, LOW_51, LOW_51, LOW_51];
const _: () = assert!(LOW_51 + (19 << 13) <= MAX_LIMB);

/// Numbers that can be multiplied.
#[derive(Clone, Copy)]
pub struct Element([Vector; 5]);

/// Numbers that can be summed. Their carries wait until then, which saves nearly half of all carrying.
#[derive(Clone, Copy)]
pub struct Loose([Vector; 5]);

/// `Σ plus - Σ minus`
#[inline(always)]
pub fn sum<const PLUS: usize, const MINUS: usize>(plus: [&Loose; PLUS], minus: [&Loose; MINUS]) -> Element {
    vectorized!({
        const { assert!(267 * PLUS + 512 * MINUS < 4096) };
        let mut z = [splat(0); 5];
        for i in 0..5 {
            z[i] = splat(MINUS as u64 * 1024 * P[i] + OFFSET);
            for term in plus {
                z[i] = add(z[i], term.0[i]);
            }
            for term in minus {
                z[i] = sub(z[i], term.0[i]);
            }
        }
        Element::of_limbs(carry(z))
    })
}

#[inline(always)]
fn carry(z: [Vector; 5]) -> [Vector; 5] {
    let mut out = z;
    out[0] = multiplier::add_19_times(and(z[0], splat(LOW_51)), shift_right(z[4], splat(51)));
    for i in 1..5 {
        out[i] = add(and(z[i], splat(LOW_51)), shift_right(z[i - 1], splat(51)));
    }
    out
}

impl Loose {
    pub const ZERO: Self = Self([splat(0); 5]);
    pub const ONE: Self = Self([splat(1), splat(0), splat(0), splat(0), splat(0)]);

    #[inline(always)]
    pub fn carried(&self) -> Element {
        sum([self], [])
    }
}

impl Element {
    pub const ZERO: Self = Self::constant([0; 5]);
    pub const ONE: Self = Self::constant([1, 0, 0, 0, 0]);
    pub const SQRT_M1: Self =
        Self::constant([0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d]);

    /// The same number in every lane.
    pub const fn constant(limbs: [u64; 5]) -> Self {
        let mut factors = [splat(0); 5];
        unrolled!(I in [0, 1, 2, 3, 4] {
            assert!(limbs[I] <= LOW_51);
            let carry = ((limbs[(I + 4) % 5] + OFFSET) >> 51) * if I == 0 { 19 } else { 1 };
            factors[I] = splat(multiplier::constant_factor(((limbs[I] + OFFSET) & LOW_51) + carry));
        });
        Self(factors)
    }

    /// Each of them is `OFFSET` too large.
    #[inline(always)]
    fn of_limbs(mut limbs: [Vector; 5]) -> Self {
        for limb in &mut limbs {
            *limb = multiplier::factor(*limb);
        }
        Self(limbs)
    }

    /// If a factor can be negative, p is added.
    #[inline(always)]
    pub fn loose(&self) -> Loose {
        vectorized!({
            let mut limbs = self.0;
            for (limb, of_p) in limbs.iter_mut().zip(P) {
                *limb = add(multiplier::limb(*limb), splat(if OFFSET == 0 { 0 } else { of_p - OFFSET }));
            }
            Loose(limbs)
        })
    }

    /// Ignores each word's highest bit.
    pub fn from_words(words: [&Word; LANES]) -> Self {
        let mut limbs = [[0; LANES]; 5];
        for (lane, word) in words.into_iter().enumerate() {
            let [a, b, c, d] = [0, 1, 2, 3].map(|i| u64::from_le_bytes(word.as_chunks().0[i]));
            let shifted = [a, a >> 51 | b << 13, b >> 38 | c << 26, c >> 25 | d << 39, d >> 12];
            limbs.iter_mut().zip(shifted).for_each(|(limb, bits)| limb[lane] = bits & LOW_51);
        }
        Loose(limbs.map(vector)).carried()
    }

    /// Each number, below p.
    pub fn words(&self) -> [Word; LANES] {
        vectorized!({
            let (limbs, mut words) = (self.canonical().map(lanes), [[0; 32]; LANES]);
            for (lane, word) in words.iter_mut().enumerate() {
                let [a, b, c, d, e] = [0, 1, 2, 3, 4].map(|i| limbs[i][lane]);
                let quarters = [a | b << 51, b >> 13 | c << 38, c >> 26 | d << 25, d >> 39 | e << 12];
                word.copy_from_slice(quarters.map(u64::to_le_bytes).as_flattened());
            }
            words
        })
    }

    #[inline(always)]
    pub fn mul(&self, other: &Self) -> Loose {
        vectorized!({ Loose(multiplier::mul(&self.0, &other.0)) })
    }

    #[inline(always)]
    pub fn square(&self) -> Loose {
        vectorized!({ Loose(multiplier::square(&self.0)) })
    }

    /// The product, ready for another.
    #[inline(always)]
    pub fn times(&self, other: &Self) -> Self {
        vectorized!({ self.mul(other).carried() })
    }

    #[inline(always)]
    pub fn squared(&self) -> Self {
        vectorized!({ self.square().carried() })
    }

    /// `other` in the lanes of `mask`, and `self` in the rest.
    #[inline(always)]
    pub fn or_where(&self, mask: Mask, other: &Self) -> Self {
        vectorized!({
            let mut out = self.0;
            for (limb, other) in out.iter_mut().zip(other.0) {
                *limb = blend(mask, *limb, other);
            }
            Self(out)
        })
    }

    /// The same, for a `mask` whose lanes are all ones or all zeros. A compiler may turn a blend into a masked load,
    /// which need not touch memory. This reads all of `other`, as long as the compiler knows nothing about the mask.
    #[inline(always)]
    pub fn or_where_secret(&self, mask: Vector, other: &Self) -> Self {
        vectorized!({
            let mut out = self.0;
            for (limb, other) in out.iter_mut().zip(other.0) {
                *limb = choose(mask, *limb, other);
            }
            Self(out)
        })
    }

    #[inline(always)]
    pub fn negated_where(&self, mask: Mask) -> Self {
        vectorized!({ self.or_where(mask, &sum([], [&self.loose()])) })
    }

    /// The lanes whose number, below p, is odd.
    pub fn is_negative(&self) -> Mask {
        vectorized!({ highest_bits(shift_left(self.canonical()[0], splat(63))) })
    }

    pub fn is_zero(&self) -> Mask {
        vectorized!({
            let mut any = splat(0);
            for limb in self.canonical() {
                any = or(any, limb);
            }
            highest_bits(equal(any, splat(0)))
        })
    }

    fn canonical(&self) -> [Vector; 5] {
        vectorized!({
            // Each limb passes on at most 1, so this is below 2p. It is p or more exactly if adding 19 reaches bit 255.
            let (mut limbs, mut excess) = (carry(self.loose().0), splat(19));
            for limb in limbs {
                excess = shift_right(add(limb, excess), splat(51));
            }
            let mut carry = short_mul(excess, splat(19));
            for limb in &mut limbs {
                let whole = add(*limb, carry);
                (*limb, carry) = (and(whole, splat(LOW_51)), shift_right(whole, splat(51)));
            }
            limbs
        })
    }

    /// To the power p - 2, which leaves zero as it is.
    pub fn inverse(&self) -> Self {
        square_then_multiply(power_p58([*self]), 3, &[self.squared().times(self)])[0]
    }
}

/// For each `v`, the lanes in which it is a square other than zero, and in those a root of `1 / v`, of either sign.
/// Where `v` is zero, so is the root.
///
/// Each squaring waits for the one before, so two chains at once take little longer than one.
pub fn inverse_roots<const N: usize>(v: [Element; N]) -> [(Mask, Element); N] {
    vectorized!({
        let cubes = square_then_multiply(v, 1, &v);
        let roots = square_then_multiply(power_p58(square_then_multiply(cubes, 1, &v)), 0, &cubes);
        std::array::from_fn(|i| {
            let (check, one) = (roots[i].squared().mul(&v[i]), Loose::ONE);
            let (is_right, is_negated) = (sum([&check], [&one]).is_zero(), sum([&check, &one], []).is_zero());
            (is_right | is_negated, roots[i].or_where(is_negated, &roots[i].times(&Element::SQRT_M1)))
        })
    })
}

/// To the power (p - 5) / 8 = 2^252 - 3, which in binary is 250 ones, a zero and a one.
fn power_p58<const N: usize>(a: [Element; N]) -> [Element; N] {
    vectorized!({
        // From `count` ones to five times as many.
        let five_times = |ones: [Element; N], count: usize| {
            let twice = square_then_multiply(ones, count, &ones);
            square_then_multiply(square_then_multiply(twice, 2 * count, &twice), count, &ones)
        };
        let ones_125 = five_times(five_times(five_times(a, 1), 5), 25);
        square_then_multiply(square_then_multiply(ones_125, 125, &ones_125), 2, &a)
    })
}

#[inline(never)]
fn square_then_multiply<const N: usize>(
    mut a: [Element; N],
    squarings: usize,
    by: &[Element; N],
) -> [Element; N] {
    vectorized!({
        for _ in 0..squarings {
            for a in &mut a {
                *a = a.square().carried();
            }
        }
        for (a, by) in a.iter_mut().zip(by) {
            *a = a.times(by);
        }
        a
    })
}

/// One lane of four `Element`s.
#[derive(Clone, Copy)]
pub struct ElementRow(Row);

#[inline(always)]
fn write(numbers: [&[Vector; 5]; 4], mut rows: [&mut Row; LANES]) {
    unrolled!(PART in [0, 1, 2, 3, 4] {
        let mut square = [splat(0); LANES];
        for (limb, i) in square.iter_mut().zip((0..20).skip(PART * LANES)) {
            *limb = numbers[i / 5][i % 5];
        }
        for (row, limbs) in rows.iter_mut().zip(transpose(square)) {
            if let Some(part) = row.as_chunks_mut().0.get_mut(PART) {
                *part = lanes(limbs);
            }
        }
    });
}

#[inline(always)]
fn read(rows: [&Row; LANES]) -> [[Vector; 5]; 4] {
    let mut numbers = [[splat(0); 5]; 4];
    unrolled!(PART in [0, 1, 2, 3, 4] {
        let mut square = [splat(0); LANES];
        for (limbs, row) in square.iter_mut().zip(rows) {
            if let Some(&part) = row.as_chunks().0.get(PART) {
                *limbs = vector(part);
            }
        }
        for (limb, i) in transpose(square).into_iter().zip((0..20).skip(PART * LANES)) {
            numbers[i / 5][i % 5] = limb;
        }
    });
    numbers
}

impl Loose {
    pub fn scatter_into([a, b, c, d]: [&Self; 4], points: [&mut Point; LANES]) {
        vectorized!({
            write([&a.0, &b.0, &c.0, &d.0], points.map(|point| &mut point.0));
        })
    }

    pub fn gather(points: [&Point; LANES]) -> [Self; 4] {
        vectorized!({
            let [a, b, c, d] = read(points.map(|point| &point.0));
            [Self(a), Self(b), Self(c), Self(d)]
        })
    }
}

impl ElementRow {
    pub fn scatter([a, b, c, d]: &[Element; 4]) -> [Self; LANES] {
        vectorized!({
            let mut rows = [Self(Row::default()); LANES];
            write([&a.0, &b.0, &c.0, &d.0], rows.each_mut().map(|row| &mut row.0));
            rows
        })
    }

    pub fn gather(rows: [&Self; LANES]) -> [Element; 4] {
        vectorized!({
            let [a, b, c, d] = read(rows.map(|row| &row.0));
            [Element(a), Element(b), Element(c), Element(d)]
        })
    }

    /// One of the four, in every lane.
    #[inline(always)]
    pub fn broadcast(&self, number: usize) -> Element {
        vectorized!({
            let limbs = &self.0[5 * number..][..5];
            Element([splat(limbs[0]), splat(limbs[1]), splat(limbs[2]), splat(limbs[3]), splat(limbs[4])])
        })
    }
}

#[cfg(test)]
mod tests;
