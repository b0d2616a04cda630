//! Ciphertexts and their arithmetic.
//!
//! A value is the sum of its limbs, each times 256^i. Limbs never carry: they grow, within the bound
//! that the handle states, and the reader carries after decoding each one. No operation draws
//! randomness, so every operator gets the same bytes, in whatever order it adds.

use std::fmt;

use crate::encoding::{WORD, Word};
use crate::group::{self, G, Point};
use crate::{Error, Result};

/// The most limbs that a value has.
pub const MAX_LIMBS: u8 = 8;
/// The size of an encrypted limb: its hint, and then its masked point.
pub const LIMB_BYTES: usize = 2 * WORD;
pub(crate) const MALFORMED: Error = Error::Malformed("ciphertext");

/// An encrypted signed integer, with its points decoded.
///
/// Decoding and encoding cost far more than adding, so keep this form between dependent operations.
#[derive(Clone)]
pub struct Ciphertext {
    /// For each limb its hint `rG`, and then its masked point `mG + rK`.
    pub(crate) points: Vec<Point>,
}

#[allow(clippy::should_implement_trait, reason = "the names are those of the contracts' operations")]
impl Ciphertext {
    /// Reads 1 to [`MAX_LIMBS`] limbs, in their canonical encoding alone.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        Self::decode_all(&[bytes]).remove(0)
    }

    /// What [`Self::from_bytes`] gives for each.
    pub fn decode_all(encoded: &[&[u8]]) -> Vec<Result<Self>> {
        let decoded = group::decode_each(encoded.iter().map(|bytes| words(bytes))).into_iter();
        decoded
            .map(|points| Ok(Self { points: points.filter(|it| !it.is_empty()).ok_or(MALFORMED)? }))
            .collect()
    }

    /// The encoding, whose hash is the value's digest.
    pub fn to_bytes(&self) -> Vec<u8> {
        group::encode(&self.points).into_flattened()
    }

    /// Its width.
    pub fn limbs(&self) -> u8 {
        (self.points.len() / 2) as u8
    }

    /// What a rejected input resolves to. Its bytes are all zero.
    pub fn zero(limbs: u8) -> Self {
        Self::of_sums(2 * usize::from(limbs), |_| None)
    }

    /// A public number, with as many limbs as it has bytes.
    pub fn constant(value: u64) -> Self {
        let width = value.checked_ilog(256).unwrap_or(0) as usize + 1;
        Self::of_sums(2 * width, |i| (i % 2 == 1).then(|| (value.to_le_bytes()[i / 2].into(), &*G)))
    }

    /// Adds limb by limb, without carrying. The narrower operand is extended with zeros.
    pub fn add(&self, other: &Self) -> Self {
        self.plus_multiple(1, other)
    }

    /// Subtracts limb by limb, so limbs may become negative.
    pub fn sub(&self, other: &Self) -> Self {
        self.plus_multiple(-1, other)
    }

    /// Negates each limb.
    pub fn neg(&self) -> Self {
        Self::of_sums(self.points.len(), |i| self.term(-1, i))
    }

    /// Multiplies by a public number, as on paper: its high byte shifts by one limb.
    pub fn mul(&self, factor: u16) -> Self {
        let [low, high] = factor.to_le_bytes().map(i64::from);
        let terms =
            |i: usize| self.term(low, i).into_iter().chain(i.checked_sub(2).and_then(|i| self.term(high, i)));
        Self::of_sums(self.points.len() + 2 * usize::from(high > 0), terms)
    }

    /// Collapses the limbs into one, so that opening it reveals the value and no limb sums.
    pub fn fold(&self) -> Self {
        Self::of_sums(2, |half| folding(self.points.iter().skip(half).step_by(2)))
    }

    fn plus_multiple(&self, factor: i64, other: &Self) -> Self {
        let terms = |i| self.term(1, i).into_iter().chain(other.term(factor, i));
        Self::of_sums(self.points.len().max(other.points.len()), terms)
    }

    fn term(&self, factor: i64, index: usize) -> Option<(i64, &Point)> {
        self.points.get(index).filter(|_| factor != 0).map(|point| (factor, point))
    }

    fn of_sums<'a, Terms: IntoIterator<Item = (i64, &'a Point)>>(
        count: usize,
        terms: impl Fn(usize) -> Terms,
    ) -> Self {
        Self { points: group::small_sums((0..count).map(terms)) }
    }
}

impl PartialEq for Ciphertext {
    fn eq(&self, other: &Self) -> bool {
        self.to_bytes() == other.to_bytes()
    }
}

impl Eq for Ciphertext {}

impl fmt::Debug for Ciphertext {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Ciphertext({} limbs)", self.limbs())
    }
}

/// The words of one to eight whole limbs, and otherwise none.
pub(crate) fn words(ciphertext: &[u8]) -> &[Word] {
    let is_whole =
        ciphertext.len().is_multiple_of(LIMB_BYTES) && ciphertext.len() / LIMB_BYTES <= MAX_LIMBS.into();
    if is_whole { ciphertext.as_chunks().0 } else { &[] }
}

/// The terms `256^i point_i`. No handle has more than eight limbs, so the factors fit.
pub(crate) fn folding<'a>(
    points: impl IntoIterator<Item = &'a Point>,
) -> impl Iterator<Item = (i64, &'a Point)> {
    (0..).zip(points).map(|(i, point)| (256i64.checked_pow(i).expect("there are at most eight limbs"), point))
}
