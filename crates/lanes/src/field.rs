//! Eight numbers modulo p = 2^255 - 19, each in five limbs that stand 51 bits apart.
//!
//! # Why no limb overflows
//!
//! The multiplier reads only the low 52 bits of each factor, and a lane has 64. Both limits are kept by types, whose
//! limbs no other file can compute with. Bounds are in units of U = 2^52, so a lane holds less than 4,096 U.
//!
//! | Type | Each limb is below | Made by |
//! |---|---|---|
//! | [`Element`] | U | [`sum`], which carries, and from words or constants, whose limbs have 51 bits |
//! | [`Loose`] | 267 U | multiplying two `Element`s, or from one |
//!
//! - **A product.** Two limbs below U give a low and a high half, each below U. The high half belongs 52 bits up, which is
//!   twice the next column's place. Column `k` has `n_k` low halves and `n_(k-1)` high ones, for
//!   n = 1, 2, 3, 4, 5, 4, 3, 2, 1, 0. So the columns are below 1, 4, 7, 10, 13, 14, 11, 8, 5 and 2 U. Since 2^255 is 19,
//!   limb `i` is column `i` plus 19 times column `i + 5`, of which the largest is 1 + 19 * 14 = 267 U.
//!   A square adds up the same halves.
//! - **A sum.** Each term that is subtracted is taken from 1,024 p, whose limbs lie between 511 and 512 U, and so are
//!   larger than its own. P terms added and M subtracted are thus below 267 P + 512 M. The compiler checks that this is
//!   at most 4,096, wherever `sum` is used.
//! - **A carry.** Any limb keeps 51 bits, and passes on 13, times 19 from the last. 2^51 + 19 * 2^13 is below U.
//!
//! The tests run each step with its limbs at these bounds, against big integers.

use std::arch::x86_64::*;

use crate::vector::{Mask, Vector, lanes, splat, transpose, vector};
use crate::{LANES, Word};

const LOW_51: u64 = (1 << 51) - 1;
const P_TIMES_1024: [u64; 5] = [(LOW_51 - 18) << 10, LOW_51 << 10, LOW_51 << 10, LOW_51 << 10, LOW_51 << 10];

/// Eight numbers that can be multiplied.
#[derive(Clone, Copy)]
pub struct Element([Vector; 5]);

/// Eight numbers that can be summed. Their carries wait until then, which saves nearly half of all carrying.
#[derive(Clone, Copy)]
pub struct Loose([Vector; 5]);

/// `Σ plus - Σ minus`
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn sum<const P: usize, const M: usize>(plus: [&Loose; P], minus: [&Loose; M]) -> Element {
    const { assert!(267 * P + 512 * M <= 4096) };
    let mut z = [splat(0); 5];
    for i in 0..5 {
        z[i] = splat(M as u64 * P_TIMES_1024[i]);
        for term in plus {
            z[i] = _mm512_add_epi64(z[i], term.0[i]);
        }
        for term in minus {
            z[i] = _mm512_sub_epi64(z[i], term.0[i]);
        }
    }
    Loose(z).carried()
}

impl Loose {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn carried(&self) -> Element {
        let (z, mut out) = (&self.0, self.0);
        out[0] = _mm512_madd52lo_epu64(
            _mm512_and_si512(z[0], splat(LOW_51)),
            _mm512_srli_epi64::<51>(z[4]),
            splat(19),
        );
        for i in 1..5 {
            out[i] =
                _mm512_add_epi64(_mm512_and_si512(z[i], splat(LOW_51)), _mm512_srli_epi64::<51>(z[i - 1]));
        }
        Element(out)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn of_columns(z: [Vector; 10]) -> Self {
        let mut out = [splat(0); 5];
        for i in 0..5 {
            out[i] = _mm512_add_epi64(z[i], _mm512_mullo_epi64(z[i + 5], splat(19)));
        }
        Self(out)
    }
}

/// A loop that is always unrolled, so that its vectors stay in registers.
macro_rules! unrolled {
    ($index:ident in [$($value:literal),*] $body:block) => { $({ const $index: usize = $value; $body })* };
}

impl Element {
    pub const ZERO: Self = Self::constant([0; 5]);
    pub const ONE: Self = Self::constant([1, 0, 0, 0, 0]);
    pub const SQRT_M1: Self =
        Self::constant([0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d]);

    /// The same number in every lane.
    pub const fn constant([a, b, c, d, e]: [u64; 5]) -> Self {
        assert!(a | b | c | d | e <= LOW_51);
        Self([splat(a), splat(b), splat(c), splat(d), splat(e)])
    }

    pub const fn loose(&self) -> Loose {
        Loose(self.0)
    }

    /// Ignores each word's highest bit.
    pub fn from_words(words: [&Word; LANES]) -> Self {
        let mut limbs = [[0; LANES]; 5];
        for (lane, word) in words.into_iter().enumerate() {
            let [a, b, c, d] = [0, 1, 2, 3].map(|i| u64::from_le_bytes(word.as_chunks().0[i]));
            let shifted = [a, a >> 51 | b << 13, b >> 38 | c << 26, c >> 25 | d << 39, d >> 12];
            limbs.iter_mut().zip(shifted).for_each(|(limb, bits)| limb[lane] = bits & LOW_51);
        }
        Self(limbs.map(vector))
    }

    /// Each number, below p.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn words(&self) -> [Word; LANES] {
        let (limbs, mut words) = (self.canonical().map(lanes), [[0; 32]; LANES]);
        for (lane, word) in words.iter_mut().enumerate() {
            let [a, b, c, d, e] = [0, 1, 2, 3, 4].map(|i| limbs[i][lane]);
            let quarters = [a | b << 51, b >> 13 | c << 38, c >> 26 | d << 25, d >> 39 | e << 12];
            word.copy_from_slice(quarters.map(u64::to_le_bytes).as_flattened());
        }
        words
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn mul(&self, other: &Self) -> Loose {
        let (a, b, mut z) = (&self.0, &other.0, [splat(0); 10]);
        unrolled!(I in [0, 1, 2, 3, 4] {
            unrolled!(J in [0, 1, 2, 3, 4] { z[I + J + 1] = _mm512_madd52hi_epu64(z[I + J + 1], a[I], b[J]); });
        });
        unrolled!(K in [1, 2, 3, 4, 5, 6, 7, 8, 9] { z[K] = _mm512_add_epi64(z[K], z[K]); });
        unrolled!(I in [0, 1, 2, 3, 4] {
            unrolled!(J in [0, 1, 2, 3, 4] { z[I + J] = _mm512_madd52lo_epu64(z[I + J], a[I], b[J]); });
        });
        Loose::of_columns(z)
    }

    /// Products of different limbs count twice, so their high halves are doubled twice, and their low halves once.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square(&self) -> Loose {
        let (a, mut z) = (&self.0, [splat(0); 10]);
        unrolled!(I in [0, 1, 2, 3] {
            unrolled!(J in [1, 2, 3, 4] {
                if I < J { z[I + J + 1] = _mm512_madd52hi_epu64(z[I + J + 1], a[I], a[J]); }
            });
        });
        unrolled!(K in [2, 3, 4, 5, 6, 7, 8] { z[K] = _mm512_add_epi64(z[K], z[K]); });
        unrolled!(I in [0, 1, 2, 3] {
            unrolled!(J in [1, 2, 3, 4] { if I < J { z[I + J] = _mm512_madd52lo_epu64(z[I + J], a[I], a[J]); } });
        });
        unrolled!(I in [0, 1, 2, 3, 4] { z[I + I + 1] = _mm512_madd52hi_epu64(z[I + I + 1], a[I], a[I]); });
        unrolled!(K in [1, 2, 3, 4, 5, 6, 7, 8, 9] { z[K] = _mm512_add_epi64(z[K], z[K]); });
        unrolled!(I in [0, 1, 2, 3, 4] { z[I + I] = _mm512_madd52lo_epu64(z[I + I], a[I], a[I]); });
        Loose::of_columns(z)
    }

    /// The product, ready for another.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn times(&self, other: &Self) -> Self {
        self.mul(other).carried()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn squared(&self) -> Self {
        self.square().carried()
    }

    /// `other` in the lanes of `mask`, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn or_where(&self, mask: Mask, other: &Self) -> Self {
        let mut out = self.0;
        for (limb, other) in out.iter_mut().zip(other.0) {
            *limb = _mm512_mask_blend_epi64(mask, *limb, other);
        }
        Self(out)
    }

    /// The same, for a `mask` whose lanes are all ones or all zeros. A compiler may turn a blend into a masked load,
    /// which need not touch memory. This reads all of `other`, as long as the compiler knows nothing about the mask.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn or_where_secret(&self, mask: Vector, other: &Self) -> Self {
        let mut out = self.0;
        for (limb, other) in out.iter_mut().zip(other.0) {
            *limb = _mm512_ternarylogic_epi64::<0xb8>(*limb, mask, other);
        }
        Self(out)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn negated_where(&self, mask: Mask) -> Self {
        self.or_where(mask, &sum([], [&self.loose()]))
    }

    /// The lanes whose number, below p, is odd.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn is_negative(&self) -> Mask {
        _mm512_test_epi64_mask(self.canonical()[0], splat(1))
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn is_zero(&self) -> Mask {
        let mut any = splat(0);
        for limb in self.canonical() {
            any = _mm512_or_si512(any, limb);
        }
        _mm512_testn_epi64_mask(any, any)
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn canonical(&self) -> [Vector; 5] {
        // Each limb passes on at most 1, so this is below 2p. It is p or more exactly if adding 19 reaches bit 255.
        let (mut limbs, mut excess) = (self.loose().carried().0, splat(19));
        for limb in limbs {
            excess = _mm512_srli_epi64::<51>(_mm512_add_epi64(limb, excess));
        }
        let mut carry = _mm512_mullo_epi64(excess, splat(19));
        for limb in &mut limbs {
            let whole = _mm512_add_epi64(*limb, carry);
            (*limb, carry) = (_mm512_and_si512(whole, splat(LOW_51)), _mm512_srli_epi64::<51>(whole));
        }
        limbs
    }

    /// To the power p - 2, which leaves zero as it is.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn inverse(&self) -> Self {
        square_then_multiply(power_p58([*self]), 3, &[self.squared().times(self)])[0]
    }
}

/// For each `v`, the lanes in which it is a square other than zero, and in those a root of `1 / v`, of either sign.
/// Where `v` is zero, so is the root.
///
/// Each squaring waits for the one before, so two chains at once take little longer than one.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn inverse_roots<const N: usize>(v: [Element; N]) -> [(Mask, Element); N] {
    let cubes = square_then_multiply(v, 1, &v);
    let roots = square_then_multiply(power_p58(square_then_multiply(cubes, 1, &v)), 0, &cubes);
    std::array::from_fn(|i| {
        let (check, one) = (roots[i].squared().mul(&v[i]), Element::ONE.loose());
        let (is_right, is_negated) = (sum([&check], [&one]).is_zero(), sum([&check, &one], []).is_zero());
        (is_right | is_negated, roots[i].or_where(is_negated, &roots[i].times(&Element::SQRT_M1)))
    })
}

/// To the power (p - 5) / 8 = 2^252 - 3, which in binary is 250 ones, a zero and a one.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn power_p58<const N: usize>(a: [Element; N]) -> [Element; N] {
    // From `count` ones to five times as many.
    let five_times = |ones: [Element; N], count: usize| {
        let twice = square_then_multiply(ones, count, &ones);
        square_then_multiply(square_then_multiply(twice, 2 * count, &twice), count, &ones)
    };
    let ones_125 = five_times(five_times(five_times(a, 1), 5), 25);
    square_then_multiply(square_then_multiply(ones_125, 125, &ones_125), 2, &a)
}

#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn square_then_multiply<const N: usize>(
    mut a: [Element; N],
    squarings: usize,
    by: &[Element; N],
) -> [Element; N] {
    for _ in 0..squarings {
        for a in &mut a {
            *a = a.square().carried();
        }
    }
    for (a, by) in a.iter_mut().zip(by) {
        *a = a.times(by);
    }
    a
}

/// One lane of four `Element`s or of four `Loose`s, with its limbs side by side. It is how a single point is kept.
#[derive(Clone, Copy)]
pub struct Row<const IS_LOOSE: bool>([[u64; LANES]; 3]);

impl<const IS_LOOSE: bool> Row<IS_LOOSE> {
    pub const ZERO: Self = Self([[0; LANES]; 3]);

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn write(numbers: [&[Vector; 5]; 4], mut rows: [&mut Self; LANES]) {
        unrolled!(PART in [0, 1, 2] {
            let mut square = [splat(0); LANES];
            for (limb, i) in square.iter_mut().zip(PART * LANES..20) {
                *limb = numbers[i / 5][i % 5];
            }
            for (row, limbs) in rows.iter_mut().zip(transpose(square)) {
                row.0[PART] = lanes(limbs);
            }
        });
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn numbers(rows: [&Self; LANES]) -> [[Vector; 5]; 4] {
        let mut numbers = [[splat(0); 5]; 4];
        unrolled!(PART in [0, 1, 2] {
            let mut square = [splat(0); LANES];
            for (limbs, row) in square.iter_mut().zip(rows) {
                *limbs = vector(row.0[PART]);
            }
            for (limb, i) in transpose(square).into_iter().zip(PART * LANES..20) {
                numbers[i / 5][i % 5] = limb;
            }
        });
        numbers
    }
}

impl Row<true> {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn scatter_into([a, b, c, d]: [&Loose; 4], rows: [&mut Self; LANES]) {
        Self::write([&a.0, &b.0, &c.0, &d.0], rows);
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn gather(rows: [&Self; LANES]) -> [Loose; 4] {
        let [a, b, c, d] = Self::numbers(rows);
        [Loose(a), Loose(b), Loose(c), Loose(d)]
    }
}

impl Row<false> {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn scatter([a, b, c, d]: &[Element; 4]) -> [Self; LANES] {
        let mut rows = [Self::ZERO; LANES];
        Self::write([&a.0, &b.0, &c.0, &d.0], rows.each_mut());
        rows
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn gather(rows: [&Self; LANES]) -> [Element; 4] {
        let [a, b, c, d] = Self::numbers(rows);
        [Element(a), Element(b), Element(c), Element(d)]
    }

    /// One of the four, in every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn broadcast(&self, number: usize) -> Element {
        let limbs = &self.0.as_flattened()[5 * number..][..5];
        Element([splat(limbs[0]), splat(limbs[1]), splat(limbs[2]), splat(limbs[3]), splat(limbs[4])])
    }
}

#[cfg(test)]
mod tests;
