//! Products by AVX-512 IFMA, which reads the low 52 bits of each factor. A limb is its own factor.
//!
//! # Why a product's limbs are below 267 U
//!
//! Two limbs below U = 2^52 give a low and a high half, each below U. The high half belongs 52 bits up, which is
//! twice the next column's place. Column `k` has `n_k` low halves and `n_(k-1)` high ones, for
//! n = 1, 2, 3, 4, 5, 4, 3, 2, 1, 0. So the columns are below 1, 4, 7, 10, 13, 14, 11, 8, 5 and 2 U. Since 2^255 is 19,
//! limb `i` is column `i` plus 19 times column `i + 5`, of which the largest is 1 + 19 * 14 = 267 U.
//! A square adds up the same halves.

use std::arch::x86_64::*;

use super::vector::{Vector, add, splat, times_19};

/// A factor stands for its limb less this.
pub const OFFSET: u64 = 0;
pub const MAX_LIMB: u64 = (1 << 52) - 1;

instructions! {
    add_low(z, a, b) = _mm512_madd52lo_epu64(z, a, b);
    add_high(z, a, b) = _mm512_madd52hi_epu64(z, a, b);
    /// `carry` has at most 32 bits.
    add_19_times(z, carry) = _mm512_madd52lo_epu64(z, carry, splat(19));
}

pub use std::convert::{identity as constant_factor, identity as factor, identity as limb};

#[inline(always)]
pub fn mul(a: &[Vector; 5], b: &[Vector; 5]) -> [Vector; 5] {
    let mut z = [splat(0); 10];
    unrolled!(I in [0, 1, 2, 3, 4] {
        unrolled!(J in [0, 1, 2, 3, 4] { z[I + J + 1] = add_high(z[I + J + 1], a[I], b[J]); });
    });
    unrolled!(K in [1, 2, 3, 4, 5, 6, 7, 8, 9] { z[K] = add(z[K], z[K]); });
    unrolled!(I in [0, 1, 2, 3, 4] {
        unrolled!(J in [0, 1, 2, 3, 4] { z[I + J] = add_low(z[I + J], a[I], b[J]); });
    });
    limbs_of(z)
}

/// Products of different limbs count twice, so their high halves are doubled twice, and their low halves once.
#[inline(always)]
pub fn square(a: &[Vector; 5]) -> [Vector; 5] {
    let mut z = [splat(0); 10];
    unrolled!(I in [0, 1, 2, 3] {
        unrolled!(J in [1, 2, 3, 4] {
            if I < J { z[I + J + 1] = add_high(z[I + J + 1], a[I], a[J]); }
        });
    });
    unrolled!(K in [2, 3, 4, 5, 6, 7, 8] { z[K] = add(z[K], z[K]); });
    unrolled!(I in [0, 1, 2, 3] {
        unrolled!(J in [1, 2, 3, 4] { if I < J { z[I + J] = add_low(z[I + J], a[I], a[J]); } });
    });
    unrolled!(I in [0, 1, 2, 3, 4] { z[I + I + 1] = add_high(z[I + I + 1], a[I], a[I]); });
    unrolled!(K in [1, 2, 3, 4, 5, 6, 7, 8, 9] { z[K] = add(z[K], z[K]); });
    unrolled!(I in [0, 1, 2, 3, 4] { z[I + I] = add_low(z[I + I], a[I], a[I]); });
    limbs_of(z)
}

#[inline(always)]
fn limbs_of(columns: [Vector; 10]) -> [Vector; 5] {
    let mut limbs = [splat(0); 5];
    for i in 0..5 {
        limbs[i] = add(columns[i], times_19(columns[i + 5]));
    }
    limbs
}
