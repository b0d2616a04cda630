//! From `mG` back to `m`: baby steps in a table, giant steps outward from zero.
//!
//! The search costs time in proportion to the value found, not to its bound, which is only a worst case.

use std::collections::HashMap;
use std::fmt;
use std::sync::OnceLock;

use curve25519_dalek::{RistrettoPoint, Scalar};

use crate::ciphertext::fold;
use crate::encoding::signed_scalar;
use crate::{Error, Result};

/// The largest limb bound that a handle may have.
pub const MAX_BOUND: u64 = 1 << 42;

/// Decryption yields a limb `m` as `SCALE * m * G`. This is 12!, which clears the denominator of every Lagrange
/// coefficient among 13 key nodes, and so makes combining cheap. With more nodes it is as right, and no cheaper.
pub(crate) const SCALE: u64 = 479_001_600;

/// Tables are built on first use and shared by the process. The first serves payslips, the second
/// large firms' totals, and the last, of about 40 MB, anything up to [`MAX_BOUND`].
const TABLE_WIDTHS: [i64; 3] = [1 << 16, 1 << 18, 1_800_000];
static TABLES: [OnceLock<Table>; 3] = [const { OnceLock::new() }; 3];
const MAX_BATCH: usize = 512;

/// A decrypted value, still in the exponent.
#[derive(Clone)]
pub struct Plaintext {
    /// Each times [`SCALE`].
    pub(crate) limbs: Vec<RistrettoPoint>,
    /// How many of the ciphertext's limbs the last one stands for.
    pub(crate) folded_limbs: u8,
}

impl Plaintext {
    /// Finds the value, given the handle's bound on each limb's magnitude.
    pub fn decode(&self, bound: u64) -> Result<i128> {
        Ok(value_of(&self.decode_limbs(bound)?))
    }

    /// Finds each limb, least significant first. For a sum they say more than its value does.
    /// Limbs that were folded come out as one.
    pub fn decode_limbs(&self, bound: u64) -> Result<Vec<i64>> {
        let folded_bound =
            (1..self.folded_limbs).fold(bound, |high, _| high.saturating_mul(256).saturating_add(bound));
        let decode = |(index, limb)| {
            let bound = if index + 1 == self.limbs.len() { folded_bound } else { bound };
            logarithm(limb, bound.min(MAX_BOUND) as i64).ok_or(Error::OutOfBound)
        };
        self.limbs.iter().enumerate().map(decode).collect()
    }

    /// Tests a claimed value, with no search. Values are far below the group's order, so only one passes.
    pub fn is(&self, value: i128) -> bool {
        fold(&self.limbs) == in_exponent(value)
    }
}

impl fmt::Debug for Plaintext {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Plaintext(..)")
    }
}

/// The value that decoded limbs stand for.
pub fn value_of(limbs: &[i64]) -> i128 {
    limbs.iter().rev().fold(0, |high, &limb| high * 256 + i128::from(limb))
}

fn logarithm(point: &RistrettoPoint, bound: i64) -> Option<i64> {
    let largest_built = TABLES.iter().rposition(|table| table.get().is_some()).unwrap_or(0);
    for tier in largest_built..TABLES.len() {
        let width = TABLE_WIDTHS[tier];
        // A table is given up once searching with it has cost a few times more than building it did.
        let reach = if tier + 1 == TABLES.len() { bound } else { bound.min(width * width) };
        let found = TABLES[tier].get_or_init(|| Table::new(width)).search(point, reach);
        if found.is_some() || reach == bound {
            return found.filter(|value| value.abs() <= bound);
        }
    }
    None
}

/// Half of an encoded point. A table's values and those within reach of a search form 2^64 pairs, so the odds are
/// 2^-64 that any wrong match exists at all.
type Fingerprint = [u8; 16];

/// The fingerprints of `width` consecutive values, centred on zero.
struct Table {
    width: i64,
    stride: RistrettoPoint,
    multiples: HashMap<Fingerprint, i32>,
}

impl Table {
    fn new(width: i64) -> Self {
        let (lowest, one) = (-width / 2, in_exponent(1));
        let mut points = std::iter::successors(Some(in_exponent(lowest.into())), |point| Some(point + one));
        let mut multiples = HashMap::with_capacity(width as usize);
        for start in (lowest..lowest + width).step_by(MAX_BATCH) {
            let count = MAX_BATCH.min((lowest + width - start) as usize);
            let batch: Vec<RistrettoPoint> = points.by_ref().take(count).collect();
            multiples.extend(fingerprints(&batch).zip(start as i32..));
        }
        Self { width, stride: in_exponent(width.into()), multiples }
    }

    /// Tries the windows around 0, -width, +width, -2 width, ... until they cover `reach` on both sides.
    fn search(&self, target: &RistrettoPoint, reach: i64) -> Option<i64> {
        let (mut above, mut below) = (*target, target + self.stride);
        let mut step = 0;
        let mut batch_size = 4;
        while step * self.width <= reach + self.width {
            let (mut centres, mut points) = (Vec::with_capacity(batch_size), Vec::with_capacity(batch_size));
            while points.len() < batch_size {
                centres.extend([step * self.width, -(step + 1) * self.width]);
                points.extend([above, below]);
                above -= self.stride;
                below += self.stride;
                step += 1;
            }
            let found = fingerprints(&points).zip(centres).find_map(|(fingerprint, centre)| {
                Some(centre + i64::from(*self.multiples.get(&fingerprint)?))
            });
            if found.is_some() {
                return found;
            }
            batch_size = MAX_BATCH.min(2 * batch_size);
        }
        None
    }
}

/// Encoding a point takes a square root, but encoding the doubles of many takes one inversion in all.
fn fingerprints(points: &[RistrettoPoint]) -> impl Iterator<Item = Fingerprint> + use<> {
    let encoded = RistrettoPoint::double_and_compress_batch(points);
    encoded.into_iter().map(|point| std::array::from_fn(|i| point.0[8 + i]))
}

fn in_exponent(value: i128) -> RistrettoPoint {
    RistrettoPoint::mul_base(&(signed_scalar(value) * Scalar::from(SCALE)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_value_within_reach_is_found_across_the_edges_of_windows() {
        let table = Table::new(16);
        for value in -300..=300_i64 {
            assert_eq!(table.search(&in_exponent(value.into()), value.abs()), Some(value));
        }
    }

    #[test]
    fn a_value_beyond_its_bound_is_not_decoded() {
        assert_eq!(logarithm(&in_exponent(-255), 255), Some(-255));
        assert_eq!(logarithm(&in_exponent(256), 255), None);
        assert_eq!(logarithm(&in_exponent(1 << 60), 1 << 20), None);
    }

    #[test]
    fn the_largest_bound_can_be_decoded() {
        let lowest = -(MAX_BOUND as i64);
        assert_eq!(logarithm(&in_exponent(lowest.into()), -lowest), Some(lowest));
    }
}
