//! Products by fused multiply-add on doubles, after Emmart, Zheng and Weems (2018). A factor is a limb less 2^50.
//!
//! # Why every product is exact
//!
//! A factor's magnitude is at most 9/8 * 2^50, so a product's is below 1.27 * 2^100. A chain adds up two products, of
//! which a square may have doubled one. Its sums thus stay below 3 * 1.27 * 2^100, which is less than 2^102.
//!
//! - **The high half.** [`HIGH`] plus such a sum lies between 2^103 and 2^104, where doubles stand 2^51 apart. So
//!   adding a product rounds it to a multiple of 2^51, and the result's bits, less those of `HIGH`, count the multiples.
//! - **The low half** is what that rounding lost: an integer of magnitude at most 2^50. The difference of the sums
//!   before and after is a multiple of 2^51 below 2^103, so it is exact, with or without [`LOW`]. Adding the product to
//!   it gives the low half, which fits a double, and so is not rounded.
//! - **As an integer.** `LOW` plus two low halves lies from 2^52 to 2^53, where doubles stand 1 apart. So its bits, less
//!   those of `LOW`, are their sum.
//!
//! Every double here is an integer. None is subnormal, infinite or not a number, and only those take longer.
//! Rounding is to the nearest, as Rust requires of a whole program.
//!
//! # Why a product's limbs are below 267 U
//!
//! Each half's magnitude is at most U / 4 = 2^50, if a doubled product counts as two. Column `k` has `n_k` low halves and
//! `n_(k-1)` high ones, for n = 1, 2, 3, 4, 5, 4, 3, 2, 1, 0. Since 2^255 is 19, limb `i` is column `i` plus 19 times
//! column `i + 5`, of which the largest has 1 + 19 * 9 halves, or 43 U. Adding 128 p, whose limbs lie between 63 and
//! 64 U, puts it between 20 and 107 U. The sums on the way wrap around, which changes nothing modulo 2^64.

use super::field::P;
use super::vector::*;

/// A factor stands for its limb less this.
pub const OFFSET: u64 = 1 << 50;
pub const MAX_LIMB: u64 = OFFSET + OFFSET / 8 * 9;

const HIGH: f64 = (3u128 << 102) as f64;
const LOW: f64 = (3u64 << 51) as f64;
/// With a limb in its low bits, it is the double 2^52 plus that limb.
const TWO_52: Vector = float((1u64 << 52) as f64);
const TWO_52_AND_OFFSET: Vector = float(((1 << 52) + OFFSET) as f64);

const fn float(value: f64) -> Vector {
    splat(value.to_bits())
}

pub const fn constant_factor(limb: u64) -> u64 {
    (limb as f64 - OFFSET as f64).to_bits()
}

#[inline(always)]
pub fn factor(limb: Vector) -> Vector {
    float_sub(or(limb, TWO_52), TWO_52_AND_OFFSET)
}

#[inline(always)]
pub fn limb(factor: Vector) -> Vector {
    sub(float_add(factor, TWO_52_AND_OFFSET), TWO_52)
}

/// `carry` has at most 32 bits.
#[inline(always)]
pub fn add_19_times(z: Vector, carry: Vector) -> Vector {
    add(z, short_mul(carry, splat(19)))
}

#[inline(always)]
pub fn mul(a: &[Vector; 5], b: &[Vector; 5]) -> [Vector; 5] {
    let mut z = Columns::EMPTY;
    z.add_two(5, [a[1], b[4]], [a[2], b[3]]);
    z.add_two(5, [a[3], b[2]], [a[4], b[1]]);
    z.add_one(0, [a[0], b[0]]);
    z.add_two(6, [a[2], b[4]], [a[3], b[3]]);
    z.add_one(6, [a[4], b[2]]);
    z.add_two(1, [a[0], b[1]], [a[1], b[0]]);
    z.add_two(7, [a[3], b[4]], [a[4], b[3]]);
    z.add_two(2, [a[0], b[2]], [a[1], b[1]]);
    z.add_one(2, [a[2], b[0]]);
    z.add_one(8, [a[4], b[4]]);
    z.add_two(3, [a[0], b[3]], [a[1], b[2]]);
    z.add_two(3, [a[2], b[1]], [a[3], b[0]]);
    z.add_two(4, [a[0], b[4]], [a[1], b[3]]);
    z.add_two(4, [a[2], b[2]], [a[3], b[1]]);
    z.add_one(4, [a[4], b[0]]);
    z.limbs()
}

#[inline(always)]
pub fn square(a: &[Vector; 5]) -> [Vector; 5] {
    let (mut z, mut twice) = (Columns::EMPTY, *a);
    unrolled!(I in [0, 1, 2, 3] { twice[I] = float_add(a[I], a[I]); });
    z.add_one(5, [twice[1], a[4]]);
    z.add_one(5, [twice[2], a[3]]);
    z.add_one(0, [a[0], a[0]]);
    z.add_two(6, [a[3], a[3]], [twice[2], a[4]]);
    z.add_one(1, [twice[0], a[1]]);
    z.add_one(7, [twice[3], a[4]]);
    z.add_two(2, [a[1], a[1]], [twice[0], a[2]]);
    z.add_one(8, [a[4], a[4]]);
    z.add_one(3, [twice[0], a[3]]);
    z.add_one(3, [twice[1], a[2]]);
    z.add_two(4, [a[2], a[2]], [twice[0], a[4]]);
    z.add_one(4, [twice[1], a[3]]);
    z.limbs()
}

struct Columns {
    /// The sum of each column's halves, as the bits of their doubles.
    sums: [Vector; 10],
    /// How much of each sum is the bits of `HIGH` and `LOW`. The compiler works it out.
    excess: [u64; 10],
}

impl Columns {
    const EMPTY: Self = Self { sums: [splat(0); 10], excess: [0; 10] };

    #[inline(always)]
    fn add_one(&mut self, column: usize, product: [Vector; 2]) {
        self.add_halves(column, halves(product));
    }

    #[inline(always)]
    fn add_two(&mut self, column: usize, first: [Vector; 2], [a, b]: [Vector; 2]) {
        let [low, before] = halves(first);
        let high = float_mul_add(a, b, before);
        self.add_halves(column, [float_add(low, float_mul_add(a, b, float_sub(before, high))), high]);
    }

    #[inline(always)]
    fn add_halves(&mut self, column: usize, halves: [Vector; 2]) {
        unrolled!(HALF in [0, 1] {
            self.sums[column + HALF] = pinned(add(self.sums[column + HALF], halves[HALF]));
            self.excess[column + HALF] = self.excess[column + HALF].wrapping_add([LOW, HIGH][HALF].to_bits());
        });
    }

    #[inline(always)]
    fn limbs(&self) -> [Vector; 5] {
        let mut limbs = [splat(0); 5];
        unrolled!(I in [0, 1, 2, 3, 4] {
            let excess = self.excess[I].wrapping_add(self.excess[I + 5].wrapping_mul(19));
            let low = add(self.sums[I], splat((128 * P[I]).wrapping_sub(excess)));
            limbs[I] = add(low, times_19(self.sums[I + 5]));
        });
        limbs
    }
}

/// `LOW` plus the low half, and `HIGH` plus the rest.
#[inline(always)]
fn halves([a, b]: [Vector; 2]) -> [Vector; 2] {
    let high = float_mul_add(a, b, pinned(float(HIGH)));
    [float_mul_add(a, b, float_sub(float(HIGH + LOW), high)), high]
}
