//! Eight lanes.

#![allow(dead_code, reason = "each multiplier uses only some")]

use std::arch::x86_64::{_mm512_castpd_si512 as integers, _mm512_castsi512_pd as floats, *};

use super::vector::{Mask, splat};

pub type Vector = __m512i;
pub const LANES: usize = 8;

instructions! {
    add(a, b) = _mm512_add_epi64(a, b);
    sub(a, b) = _mm512_sub_epi64(a, b);
    and(a, b) = _mm512_and_si512(a, b);
    or(a, b) = _mm512_or_si512(a, b);
    xor(a, b) = _mm512_xor_si512(a, b);
    shift_left(a, bits) = _mm512_sllv_epi64(a, bits);
    shift_right(a, bits) = _mm512_srlv_epi64(a, bits);
    signed_shift_right(a, bits) = _mm512_srav_epi64(a, bits);
    /// The low 64 bits of the product.
    low_mul(a, b) = _mm512_mullo_epi64(a, b);
    /// Of the low 32 bits of each.
    short_mul(a, b) = _mm512_mul_epu32(a, b);

    float_add(a, b) = integers(_mm512_add_pd(floats(a), floats(b)));
    float_sub(a, b) = integers(_mm512_sub_pd(floats(a), floats(b)));
    /// `a b + c`, rounded once, to the nearest.
    float_mul_add(a, b, c) = integers(_mm512_fmadd_pd(floats(a), floats(b), floats(c)));

    /// `a` itself, at this place in the code. The compiler would begin all of a product at once, and run out of registers.
    pinned(a) = in_register(a);
    times_19(a) = _mm512_mullo_epi64(a, splat(19));
    /// All ones where they are equal, and all zeros elsewhere.
    equal(a, b) = _mm512_movm_epi64(_mm512_cmpeq_epi64_mask(a, b));
    /// All ones where the highest bit is set, and all zeros elsewhere.
    negative(a) = _mm512_srai_epi64::<63>(a);
    /// `b` where `ones` is all ones, and `a` where it is all zeros.
    choose(ones, a, b) = _mm512_ternarylogic_epi64::<0xb8>(a, ones, b);
    /// `b` in the lanes of `mask`, and `a` in the rest.
    blend(mask: Mask, a, b) = _mm512_mask_blend_epi64(mask, a, b);
    highest_bits(a) -> Mask = _mm512_movepi64_mask(a);

    /// Lane `j` of vector `i` becomes lane `i` of vector `j`.
    transpose(rows: [Vector; LANES]) -> [Vector; LANES] = {
        let mut rows = rows;
        for i in [0, 2, 4, 6] {
            let (a, b) = (rows[i], rows[i + 1]);
            (rows[i], rows[i + 1]) = (_mm512_unpacklo_epi64(a, b), _mm512_unpackhi_epi64(a, b));
        }
        for (i, j) in [(0, 2), (1, 3), (4, 6), (5, 7), (0, 4), (1, 5), (2, 6), (3, 7)] {
            let (a, b) = (rows[i], rows[j]);
            (rows[i], rows[j]) = (_mm512_shuffle_i64x2::<0x88>(a, b), _mm512_shuffle_i64x2::<0xdd>(a, b));
        }
        rows
    };
}

#[inline]
#[target_feature(enable = "avx512f")]
fn in_register(mut a: Vector) -> Vector {
    // SAFETY: it is only a comment.
    unsafe { std::arch::asm!("/* {} */", inout(zmm_reg) a, options(nomem, nostack, preserves_flags)) };
    a
}
