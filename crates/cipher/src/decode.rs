//! From `mG` back to `m`: baby steps in a table, and giant steps over all that the bound allows.
//!
//! The search goes on after it has found the value. Its work thus depends only on the bound, which is public, and
//! whoever times a reader learns nothing from it.

use std::collections::HashMap;
use std::fmt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI64, Ordering};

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
static TABLES: Tables = Tables::new([1 << 16, 1 << 18, 1_800_000]);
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
        self.decode_limbs_expecting(MAX_BOUND, bound)
    }

    /// The same, but it searches as far as `expected` first. That is quicker, and hides only values within that.
    pub fn decode_limbs_expecting(&self, expected: u64, bound: u64) -> Result<Vec<i64>> {
        let folded_bound =
            (1..self.folded_limbs).fold(bound, |high, _| high.saturating_mul(256).saturating_add(bound));
        let decode = |(index, limb)| {
            let bound = if index + 1 == self.limbs.len() { folded_bound } else { bound };
            widening(limb, expected.clamp(1, MAX_BOUND) as i64, bound.min(MAX_BOUND) as i64)
                .ok_or(Error::OutOfBound)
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

struct Tables {
    widths: [i64; 3],
    tiers: [OnceLock<Table>; 3],
    /// The giant steps taken with each.
    steps: [AtomicI64; 3],
}

impl Tables {
    const fn new(widths: [i64; 3]) -> Self {
        Self { widths, tiers: [const { OnceLock::new() }; 3], steps: [const { AtomicI64::new(0) }; 3] }
    }

    fn get(&self, tier: usize) -> &Table {
        self.tiers[tier].get_or_init(|| Table::new(self.widths[tier]))
    }

    /// The table to search `bound` with. It follows from this bound and the earlier ones, and from no value.
    fn choose(&'static self, bound: i64) -> &'static Table {
        // A table is too small if searching a few limbs with it costs more than building it did.
        let is_enough = |width: i64| 8 * bound <= width * width;
        let needed = self.widths.into_iter().position(is_enough).unwrap_or(self.tiers.len() - 1);
        let tier = self.tiers.iter().rposition(|table| table.get().is_some()).unwrap_or(0).max(needed);

        // A process that reads much gets the next table once its searches have cost as much. No read waits for that.
        let steps = 2 * bound / self.widths[tier];
        let before = self.steps[tier].fetch_add(steps, Ordering::Relaxed);
        if self.widths.get(tier + 1).is_some_and(|next| (before..before + steps).contains(next)) {
            // Without the thread, searches only stay slower.
            let _ = std::thread::Builder::new().spawn(move || self.get(tier + 1));
        }
        self.get(tier)
    }
}

fn logarithm(point: &RistrettoPoint, bound: i64) -> Option<i64> {
    #[cfg(feature = "testing")]
    crate::testing::ReaderWork::count(|work| work.reach += bound);
    TABLES.choose(bound).search(point, bound)
}

/// Tries ever wider bounds, from the one that is expected.
fn widening(point: &RistrettoPoint, expected: i64, bound: i64) -> Option<i64> {
    std::iter::successors(Some(bound.min(expected)), |&reach| (reach < bound).then(|| bound.min(4 * reach)))
        .find_map(|reach| logarithm(point, reach))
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

    /// Tries the windows around each multiple of the width, until they cover `bound` on both sides of zero.
    fn search(&self, target: &RistrettoPoint, bound: i64) -> Option<i64> {
        let walk = |first: i64, start: RistrettoPoint, step: i64, stride: RistrettoPoint| {
            std::iter::successors(Some((first, start)), move |(centre, point)| {
                Some((centre + step, point - stride))
            })
            .take_while(|(centre, _)| centre.abs() <= bound + self.width / 2)
        };
        let above = walk(0, *target, self.width, self.stride);
        let mut windows = above.chain(walk(-self.width, target + self.stride, -self.width, -self.stride));
        let mut found = None;
        loop {
            let (centres, points): (Vec<i64>, Vec<_>) = windows.by_ref().take(MAX_BATCH).unzip();
            if points.is_empty() {
                return found.filter(|value: &i64| value.abs() <= bound);
            }
            for (fingerprint, centre) in fingerprints(&points).zip(centres) {
                #[cfg(feature = "testing")]
                crate::testing::ReaderWork::count(|work| work.steps += 1);
                found = self.multiples.get(&fingerprint).map(|&near| centre + i64::from(near)).or(found);
            }
        }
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
    use crate::testing::ReaderWork;

    fn steps(search: impl FnOnce() -> Option<i64>, value: i64) -> usize {
        ReaderWork::take();
        assert_eq!(search(), Some(value));
        ReaderWork::take().steps
    }

    /// Or a gateway could tell the size of a pay from how soon its reader goes on.
    #[test]
    fn a_search_takes_the_same_steps_for_every_value_within_its_bound() {
        let (table, bound) = (Table::new(1 << 10), 1 << 21);
        for value in [0, 1, -1, 4_000, -400_000, bound, -bound] {
            assert_eq!(steps(|| table.search(&in_exponent(value.into()), bound), value), 4_097, "{value}");
        }
    }

    #[test]
    fn a_process_that_searches_much_gets_a_larger_table() {
        static TABLES: Tables = Tables::new([64, 256, 1024]);
        // Sixteen steps each, so the seventeenth search is the first after 256.
        for _ in 0..17 {
            assert_eq!(TABLES.choose(512).width, 64);
        }
        assert_eq!(TABLES.tiers[1].wait().width, 256);
        assert_eq!(TABLES.choose(512).width, 256);
    }

    #[test]
    fn only_a_value_beyond_what_is_expected_is_searched_for_beyond_that() {
        assert_eq!(steps(|| widening(&in_exponent(255), 255, MAX_BOUND as i64), 255), 1);
        assert_eq!(widening(&in_exponent(-70_000), 255, 70_000), Some(-70_000));
        assert_eq!(widening(&in_exponent(70_001), 255, 70_000), None);
    }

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
