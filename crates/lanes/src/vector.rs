//! Vectors of eight 64-bit lanes.

use std::arch::x86_64::*;

use crate::LANES;

pub type Vector = __m512i;
/// One bit for each lane.
pub type Mask = u8;

pub const fn vector(lanes: [u64; LANES]) -> Vector {
    // SAFETY: both types are 64 bytes of integers, and any bits are valid in either.
    unsafe { std::mem::transmute(lanes) }
}

pub const fn lanes(vector: Vector) -> [u64; LANES] {
    // SAFETY: as in `vector`.
    unsafe { std::mem::transmute(vector) }
}

pub const fn splat(value: u64) -> Vector {
    vector([value; LANES])
}

pub fn mask(is_set: impl Fn(usize) -> bool) -> Mask {
    (0..LANES).fold(0, |mask, lane| mask | u8::from(is_set(lane)) << lane)
}

/// Lane `j` of vector `i` becomes lane `i` of vector `j`.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn transpose(mut rows: [Vector; LANES]) -> [Vector; LANES] {
    for i in [0, 2, 4, 6] {
        let (a, b) = (rows[i], rows[i + 1]);
        (rows[i], rows[i + 1]) = (_mm512_unpacklo_epi64(a, b), _mm512_unpackhi_epi64(a, b));
    }
    for (i, j) in [(0, 2), (1, 3), (4, 6), (5, 7), (0, 4), (1, 5), (2, 6), (3, 7)] {
        let (a, b) = (rows[i], rows[j]);
        (rows[i], rows[j]) = (_mm512_shuffle_i64x2::<0x88>(a, b), _mm512_shuffle_i64x2::<0xdd>(a, b));
    }
    rows
}
