//! Vectors of 64-bit lanes. What depends on their width is in `avx2.rs` and `avx512.rs`.

pub use super::instructions::*;

/// One bit for each lane.
pub type Mask = u8;

pub const fn vector(lanes: [u64; LANES]) -> Vector {
    // SAFETY: both types are as many bytes of integers, and any bits are valid in either.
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

/// At most one item for each lane, with the last one in every lane that is left.
pub fn fill<T: Copy>(items: &[T]) -> [T; LANES] {
    std::array::from_fn(|lane| items[lane.min(items.len() - 1)])
}
