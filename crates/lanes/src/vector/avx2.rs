//! Four lanes. Each instruction means what it does in `avx512.rs`.

use std::arch::x86_64::{_mm256_castpd_si256 as integers, _mm256_castsi256_pd as floats, *};

use super::vector::{Mask, splat, vector};

pub type Vector = __m256i;
pub const LANES: usize = 4;

instructions! {
    add(a, b) = _mm256_add_epi64(a, b);
    sub(a, b) = _mm256_sub_epi64(a, b);
    and(a, b) = _mm256_and_si256(a, b);
    or(a, b) = _mm256_or_si256(a, b);
    xor(a, b) = _mm256_xor_si256(a, b);
    shift_left(a, bits) = _mm256_sllv_epi64(a, bits);
    shift_right(a, bits) = _mm256_srlv_epi64(a, bits);
    short_mul(a, b) = _mm256_mul_epu32(a, b);

    float_add(a, b) = integers(_mm256_add_pd(floats(a), floats(b)));
    float_sub(a, b) = integers(_mm256_sub_pd(floats(a), floats(b)));
    float_mul_add(a, b, c) = integers(_mm256_fmadd_pd(floats(a), floats(b), floats(c)));

    pinned(a) = in_register(a);
    times_19(a) = add(pinned(add(a, pinned(add(a, a)))), _mm256_slli_epi64::<4>(a));
    equal(a, b) = _mm256_cmpeq_epi64(a, b);
    negative(a) = _mm256_cmpgt_epi64(splat(0), a);
    choose(ones, a, b) = integers(_mm256_blendv_pd(floats(a), floats(b), floats(ones)));
    blend(mask: Mask, a, b) = choose(_mm256_sllv_epi64(splat(mask.into()), vector([63, 62, 61, 60])), a, b);
    highest_bits(a) -> Mask = _mm256_movemask_pd(floats(a)) as Mask;

    transpose(rows: [Vector; LANES]) -> [Vector; LANES] = {
        let [a, b, c, d] = rows;
        let (even_ab, odd_ab) = (_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b));
        let (even_cd, odd_cd) = (_mm256_unpacklo_epi64(c, d), _mm256_unpackhi_epi64(c, d));
        [
            _mm256_permute2x128_si256::<0x20>(even_ab, even_cd),
            _mm256_permute2x128_si256::<0x20>(odd_ab, odd_cd),
            _mm256_permute2x128_si256::<0x31>(even_ab, even_cd),
            _mm256_permute2x128_si256::<0x31>(odd_ab, odd_cd),
        ]
    };
}

#[inline]
#[target_feature(enable = "avx")]
fn in_register(mut a: Vector) -> Vector {
    // SAFETY: it is only a comment.
    unsafe { std::arch::asm!("/* {} */", inout(ymm_reg) a, options(nomem, nostack, preserves_flags)) };
    a
}
