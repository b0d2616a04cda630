//! A number modulo p = 2^256 - [`C`] in each lane, in five limbs that stand 52 bits apart.
//!
//! # Why no limb overflows
//!
//! Bounds are in units of U = 2^52. IFMA reads a factor's low 52 bits, and gives a low and a high half, each below U.
//!
//! - An [`Element`]'s limbs are below U, and its last is below 2^50. So a sum of two products is below 2^517.
//! - **A product** has at most nine halves in each column. The upper five columns are carried, and then multiplied by
//!   2^260, which is `16 C`. That adds at most three halves to each of the lower five. So a [`Loose`] limb is below 12 U,
//!   and one of a sum of two products below 21 U.
//! - **A combination** has signed limbs, whose magnitude is below 2^62 = 1,024 U while its weights of each sign add up to
//!   at most [`MAX_WEIGHT`]. All but 2^48 to 2^49 of its last limb is folded into the first. The carry into the last
//!   then has a magnitude of at most 2^11, so that limb stays positive, and below 2^50.

use ruint::aliases::{U256, U320};

use super::super::multiplier::{add_high, add_low};
use super::super::vector::*;

const C: u64 = (1 << 32) + 977;
pub const P: U256 = U256::MAX.wrapping_sub(U256::from_limbs([C - 1, 0, 0, 0]));
const LOW_52: u64 = (1 << 52) - 1;
const MAX_WEIGHT: i64 = 85;

/// Numbers that can be multiplied.
#[derive(Clone, Copy)]
pub struct Element(pub(super) [Vector; 5]);

/// Numbers that can be combined.
#[derive(Clone, Copy)]
pub struct Loose([Vector; 5]);

/// `Σ weight term`. The weights must be constants.
#[inline(always)]
pub fn combine<const N: usize>(terms: [(i64, &Loose); N]) -> Element {
    vectorized!({
        let (mut z, mut totals) = ([splat(0); 5], [0; 2]);
        for (weight, term) in terms {
            totals[usize::from(weight < 0)] += weight.abs();
            unrolled!(I in [0, 1, 2, 3, 4] { z[I] = add(z[I], low_mul(term.0[I], splat(weight as u64))); });
        }
        assert!(totals[0] <= MAX_WEIGHT && totals[1] <= MAX_WEIGHT);
        carry(z)
    })
}

/// `Σ a b`, with one reduction.
#[inline(always)]
pub fn two_products(first: [&Element; 2], second: [&Element; 2]) -> Element {
    vectorized!({ carry(reduce(add_product(add_product([splat(0); 10], first), second))) })
}

#[inline(always)]
fn add_product(mut z: [Vector; 10], [Element(a), Element(b)]: [&Element; 2]) -> [Vector; 10] {
    unrolled!(I in [0, 1, 2, 3, 4] {
        unrolled!(J in [0, 1, 2, 3, 4] { add_halves(&mut z, I + J, a[I], b[J]); });
    });
    z
}

#[inline(always)]
fn add_halves(z: &mut [Vector; 10], column: usize, a: Vector, b: Vector) {
    (z[column], z[column + 1]) = (add_low(z[column], a, b), add_high(z[column + 1], a, b));
}

#[inline(always)]
fn reduce(mut z: [Vector; 10]) -> [Vector; 5] {
    unrolled!(K in [5, 6, 7, 8] { z[K + 1] = add(z[K + 1], shift_right(z[K], splat(52))); });
    let upper = [z[5], z[6], z[7], z[8], z[9]];
    z[5] = splat(0);
    unrolled!(K in [4, 0, 1, 2, 3] { add_halves(&mut z, K, upper[K], splat(16 * C)); });
    let spilled = z[5];
    add_halves(&mut z, 0, spilled, splat(16 * C));
    [z[0], z[1], z[2], z[3], z[4]]
}

#[inline(always)]
fn carry(mut z: [Vector; 5]) -> Element {
    // IFMA takes no negative factor, so 2^14 too many are folded, and taken off again.
    let folded = shift_right(add(z[4], splat(1 << 62)), splat(48));
    z[0] = add_low(sub(z[0], splat(((1 << 14) + 1) * C)), folded, splat(C));
    z[4] = or(and(z[4], splat((1 << 48) - 1)), splat(1 << 48));
    unrolled!(I in [0, 1, 2, 3] {
        (z[I], z[I + 1]) = (and(z[I], splat(LOW_52)), add(z[I + 1], signed_shift_right(z[I], splat(52))));
    });
    Element(z)
}

impl Loose {
    #[inline(always)]
    pub fn carried(&self) -> Element {
        vectorized!({ carry(self.0) })
    }
}

impl Element {
    pub const ZERO: Self = Self([splat(0); 5]);
    pub const ONE: Self = Self([splat(1), splat(0), splat(0), splat(0), splat(0)]);

    pub fn new(numbers: [U256; LANES]) -> Self {
        Self([0, 1, 2, 3, 4].map(|i| vector(numbers.map(|it| (it >> (52 * i as usize)).as_limbs()[0] & LOW_52))))
    }

    /// Each number, below p.
    pub fn numbers(&self) -> [U256; LANES] {
        let limbs = self.0.map(lanes);
        std::array::from_fn(|lane| {
            let whole = limbs.iter().rfold(U320::ZERO, |high, limb| (high << 52) + U320::from(limb[lane]));
            U256::from(whole % U320::from(P))
        })
    }

    #[inline(always)]
    pub fn loose(&self) -> Loose {
        Loose(self.0)
    }

    #[inline(always)]
    pub fn mul(&self, other: &Self) -> Loose {
        vectorized!({ Loose(reduce(add_product([splat(0); 10], [self, other]))) })
    }

    #[inline(always)]
    pub fn square(&self) -> Loose {
        vectorized!({
            let (a, mut z) = (&self.0, [splat(0); 10]);
            unrolled!(I in [0, 1, 2, 3] {
                unrolled!(J in [1, 2, 3, 4] { if I < J { add_halves(&mut z, I + J, a[I], a[J]); } });
            });
            unrolled!(K in [1, 2, 3, 4, 5, 6, 7, 8] { z[K] = add(z[K], z[K]); });
            unrolled!(I in [0, 1, 2, 3, 4] { add_halves(&mut z, 2 * I, a[I], a[I]); });
            Loose(reduce(z))
        })
    }

    #[inline(always)]
    pub fn plus(&self, other: &Self) -> Self {
        combine([(1, &self.loose()), (1, &other.loose())])
    }

    /// `other` in the lanes of `mask`, and `self` in the rest.
    #[inline(always)]
    pub fn or_where(&self, mask: Mask, other: &Self) -> Self {
        vectorized!({
            let mut out = self.0;
            unrolled!(I in [0, 1, 2, 3, 4] { out[I] = blend(mask, out[I], other.0[I]); });
            Self(out)
        })
    }

    #[inline(always)]
    pub fn negated_where(&self, mask: Mask) -> Self {
        self.or_where(mask, &combine([(-1, &self.loose())]))
    }

    /// To the power (p + 1) / 4, which is a square root wherever there is one.
    pub fn root(&self) -> Self {
        let (prefix, ones_2) = self.prefix();
        prefix.square_then_multiply(6, &ones_2).square_then_multiply(2, &Self::ONE)
    }

    /// To the power p - 2, which leaves zero as it is.
    pub fn inverse(&self) -> Self {
        let (prefix, ones_2) = self.prefix();
        prefix.square_then_multiply(5, self).square_then_multiply(3, &ones_2).square_then_multiply(2, self)
    }

    /// To the power with which both begin, in binary 223 ones, a zero and 22 ones. And to the power 3.
    fn prefix(&self) -> (Self, Self) {
        let twice = |ones: &Self, count: usize| ones.square_then_multiply(count, ones);
        let ones_2 = twice(self, 1);
        let ones_3 = ones_2.square_then_multiply(1, self);
        let ones_11 = twice(&ones_3, 3).square_then_multiply(3, &ones_3).square_then_multiply(2, &ones_2);
        let ones_22 = twice(&ones_11, 11);
        let ones_44 = twice(&ones_22, 22);
        let ones_220 = twice(&twice(&ones_44, 44), 88).square_then_multiply(44, &ones_44);
        (ones_220.square_then_multiply(3, &ones_3).square_then_multiply(23, &ones_22), ones_2)
    }

    #[inline(never)]
    pub fn square_then_multiply(&self, squarings: usize, by: &Self) -> Self {
        vectorized!({
            let mut a = *self;
            for _ in 0..squarings {
                a = a.square().carried();
            }
            a.mul(by).carried()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every lane has these limbs.
    fn number(limbs: [u64; 5]) -> U256 {
        Element(limbs.map(splat)).numbers()[0]
    }

    /// Each limb is zero, or the largest that it may be.
    fn extremes(low: u64, last: u64) -> impl Iterator<Item = [u64; 5]> + Clone {
        (0..32).map(move |bits| [0, 1, 2, 3, 4].map(|i| (bits >> i & 1) * if i < 4 { low } else { last }))
    }

    fn check(element: Element, expected: U256) {
        let limbs = element.0.map(|limb| lanes(limb)[0]);
        assert!(limbs.iter().all(|&limb| limb <= LOW_52) && limbs[4] < 1 << 50, "{limbs:x?}");
        assert_eq!(number(limbs), expected);
    }

    #[test]
    fn products_of_the_largest_limbs_are_right_and_keep_their_bounds() {
        let all = extremes(LOW_52, (1 << 50) - 1).filter(|_| super::super::super::is_present());
        for (a, b) in all.clone().flat_map(|a| all.clone().map(move |b| (a, b))) {
            let (x, y, product) = (Element(a.map(splat)), Element(b.map(splat)), number(a).mul_mod(number(b), P));
            assert!([x.mul(&y), x.square()].iter().flat_map(|it| it.0).all(|limb| lanes(limb)[0] < 12 << 52));
            check(x.mul(&y).carried(), product);
            check(x.square().carried(), number(a).mul_mod(number(a), P));
            check(two_products([&x, &y], [&y, &x]), product.add_mod(product, P));
        }
    }

    #[test]
    fn so_are_the_heaviest_combinations() {
        let all = extremes((12 << 52) - 1, (12 << 52) - 1).filter(|_| super::super::super::is_present());
        for (a, b) in all.clone().flat_map(|a| all.clone().map(move |b| (a, b))) {
            let difference = number(a).add_mod(P - number(b), P);
            let combined = combine([(MAX_WEIGHT, &Loose(a.map(splat))), (-MAX_WEIGHT, &Loose(b.map(splat)))]);
            check(combined, difference.mul_mod(U256::from(MAX_WEIGHT), P));
        }
    }
}
