//! Ciphertexts and their arithmetic.
//!
//! A value is the sum of its limbs, each times 256^i. Limbs never carry: they grow, within the bound
//! that the handle states, and the reader carries after decoding each one. No operation draws
//! randomness, so every operator gets the same bytes, in whatever order it adds.

use std::fmt;
use std::ops::{Add, Neg, Sub};

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;

use crate::encoding::{self, WORD};
use crate::{Error, Result};

pub const MAX_LIMBS: u8 = 8;
pub const LIMB_BYTES: usize = 2 * WORD;

/// One ElGamal pair. The default is the encryption of zero with no randomness.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Limb {
    /// `rG`
    pub hint: RistrettoPoint,
    /// `mG + rK`
    pub masked: RistrettoPoint,
}

impl Add for Limb {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self { hint: self.hint + other.hint, masked: self.masked + other.masked }
    }
}

impl Sub for Limb {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self { hint: self.hint - other.hint, masked: self.masked - other.masked }
    }
}

impl Neg for Limb {
    type Output = Self;
    fn neg(self) -> Self {
        Self { hint: -self.hint, masked: -self.masked }
    }
}

/// An encrypted signed integer, with its points decoded.
///
/// Decoding and encoding cost far more than adding, so keep this form between dependent operations.
#[derive(Clone, PartialEq, Eq)]
pub struct Ciphertext {
    pub(crate) limbs: Vec<Limb>,
}

#[allow(clippy::should_implement_trait, reason = "the names are those of the contracts' operations")]
impl Ciphertext {
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let malformed = Error::Malformed("ciphertext");
        let width = bytes.len() / LIMB_BYTES;
        if !bytes.len().is_multiple_of(LIMB_BYTES) || !(1..=usize::from(MAX_LIMBS)).contains(&width) {
            return Err(malformed);
        }
        let points = encoding::points(bytes).ok_or(malformed)?;
        Ok(Self { limbs: points.chunks(2).map(|pair| Limb { hint: pair[0], masked: pair[1] }).collect() })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        encoding::encode_points(self.limbs.iter().flat_map(|limb| [&limb.hint, &limb.masked]))
    }

    pub fn limbs(&self) -> u8 {
        self.limbs.len() as u8
    }

    /// What a rejected input resolves to. Its bytes are all zero.
    pub fn zero(limbs: u8) -> Self {
        Self { limbs: vec![Limb::default(); limbs.into()] }
    }

    /// A public number, with as many limbs as it has bytes.
    pub fn constant(value: u64) -> Self {
        let width = value.checked_ilog(256).unwrap_or(0) as usize + 1;
        let one = Limb { masked: RISTRETTO_BASEPOINT_POINT, ..Limb::default() };
        let limbs = value.to_le_bytes().into_iter().take(width);
        Self { limbs: limbs.map(|digit| weighted_sum(&[(digit, &one)])).collect() }
    }

    pub fn add(&self, other: &Self) -> Self {
        self.zip(other, Limb::add)
    }

    pub fn sub(&self, other: &Self) -> Self {
        self.zip(other, Limb::sub)
    }

    pub fn neg(&self) -> Self {
        Self { limbs: self.limbs.iter().map(|&limb| -limb).collect() }
    }

    /// Multiplies by a public number, as on paper: its high byte shifts by one limb.
    pub fn mul(&self, factor: u16) -> Self {
        let [low, high] = factor.to_le_bytes();
        let limb = |i: usize| {
            let here = self.limbs.get(i).map(|limb| (low, limb));
            let below = i.checked_sub(1).map(|j| (high, &self.limbs[j]));
            weighted_sum(&here.into_iter().chain(below).collect::<Vec<_>>())
        };
        Self { limbs: (0..self.limbs.len() + usize::from(high > 0)).map(limb).collect() }
    }

    /// Collapses the limbs into one, so that opening it reveals the value and no limb sums.
    pub fn fold(&self) -> Self {
        Self { limbs: vec![fold(&self.limbs)] }
    }

    fn zip(&self, other: &Self, combine: impl Fn(Limb, Limb) -> Limb) -> Self {
        let at = |of: &Self, i| of.limbs.get(i).copied().unwrap_or_default();
        let width = self.limbs.len().max(other.limbs.len());
        Self { limbs: (0..width).map(|i: usize| combine(at(self, i), at(other, i))).collect() }
    }
}

impl fmt::Debug for Ciphertext {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Ciphertext({} limbs)", self.limbs())
    }
}

/// The sum of the limbs, each times 256^i.
pub(crate) fn fold<T: Copy + Default + Add<Output = T>>(limbs: &[T]) -> T {
    let times_256 = |value: T| (0..8).fold(value, |value, _| value + value);
    limbs.iter().rev().copied().reduce(|high, limb| times_256(high) + limb).unwrap_or_default()
}

/// Double-and-add over eight bits, with the doublings shared. The factors are public, so its time may vary.
fn weighted_sum(terms: &[(u8, &Limb)]) -> Limb {
    let mut sum: Option<Limb> = None;
    for bit in (0..8).rev() {
        sum = sum.map(|sum| sum + sum);
        for &(_, &limb) in terms.iter().filter(|(factor, _)| factor >> bit & 1 == 1) {
            sum = Some(sum.map_or(limb, |sum| sum + limb));
        }
    }
    sum.unwrap_or_default()
}
