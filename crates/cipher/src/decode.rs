//! From `mG` back to `m`: baby steps in a table, and giant steps over all that the bound allows.
//!
//! The search goes on after it has found the value. Its work thus depends only on the bound, which is public, and
//! whoever times a reader learns nothing from it.

use std::cmp::Reverse;
use std::fmt;
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{LazyLock, Mutex, OnceLock, PoisonError};

use foldhash::{HashMap, HashMapExt};

use crate::ciphertext::folding;
use crate::encoding::signed_scalar;
use crate::group::{self, Fingerprint, G, Point};
use crate::{Error, Result};

/// The largest limb bound that a handle may have.
pub const MAX_BOUND: u64 = 1 << 42;

/// Decryption yields a limb `m` as `SCALE * m * G`. This is 12!, which clears the denominator of every Lagrange
/// coefficient among 13 key nodes, and so makes combining cheap. With more nodes it is as right, and no cheaper.
pub(crate) const SCALE: i64 = 479_001_600;

static ONE: LazyLock<Point> = LazyLock::new(|| group::small_sums([[(SCALE, &*G)]])[0]);

/// Tables are built on first use and shared by the process. A first payslip takes the second, and a large firm's totals
/// the last but one. The last, of about 40 MB, serves anything up to [`MAX_BOUND`].
static TABLES: Tables<7> = Tables::new([1 << 10, 1 << 11, 1 << 13, 1 << 15, 1 << 16, 1 << 18, 1_800_000]);
/// Without threads a read waits for the next table, so this is the widest that is built just for speed.
const MAX_WIDTH_WITHOUT_THREADS: i64 = 1 << 18;
/// So many steps in each lane share one inversion.
const MAX_RUN: usize = 512;
/// In WebAssembly, a few tenths of a second.
const STEPS_PER_PART: i64 = 1 << 16;

/// A decrypted value, still in the exponent.
#[derive(Clone)]
pub struct Plaintext {
    /// Each times [`SCALE`].
    pub(crate) limbs: Vec<Point>,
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
        Ok(Self::decode_all(&[(self, expected, bound)])?.remove(0))
    }

    /// What [`Self::decode_limbs_expecting`] gives for each plaintext, with what is expected of it and its bound.
    pub fn decode_all(plaintexts: &[(&Self, u64, u64)]) -> Result<Vec<Vec<i64>>> {
        let mut limbs = Vec::new();
        for &(plaintext, expected, bound) in plaintexts {
            let folded_bound = (1..plaintext.folded_limbs)
                .fold(bound, |high, _| high.saturating_mul(256).saturating_add(bound));
            for (index, limb) in plaintext.limbs.iter().enumerate() {
                let bound = if index + 1 == plaintext.limbs.len() { folded_bound } else { bound };
                limbs.push((limb, expected.clamp(1, MAX_BOUND) as i64, bound.min(MAX_BOUND) as i64));
            }
        }
        let mut values = logarithms(&limbs).ok_or(Error::OutOfBound)?.into_iter();
        Ok(plaintexts.iter().map(|(it, ..)| values.by_ref().take(it.limbs.len()).collect()).collect())
    }

    /// One part of the search for its first limb, for a caller that must be able to stop. It goes on from `from` towards
    /// `reach`, and gives where the next part begins, and the limb if it lay between. `bounds` is the sum of all reaches
    /// that the caller will search. A part that only adds to the table for those gets no further.
    pub fn search_part(&self, from: i64, reach: u64, bounds: u64) -> (i64, Option<i64>) {
        let [reach, bounds] = [reach, bounds].map(|it| it.min(MAX_BOUND) as i64);
        match TABLES.grow(bounds) {
            Some(table) => table.search_part(&self.limbs[0], from.clamp(-reach, reach), reach),
            None => (from, None),
        }
    }

    /// Builds the table for limbs whose bounds add up to this, so that no read has to.
    pub fn prepare(bounds: u64) {
        TABLES.choose(bounds.min(MAX_BOUND) as i64);
    }

    /// Tests a claimed value, with no search. Values are far below the group's order, so only one passes.
    pub fn is(&self, value: i128) -> bool {
        let claimed = group::base_products(&[&(signed_scalar(value) * signed_scalar(SCALE.into()))]);
        group::encode(&group::small_sums([folding(&self.limbs)])) == *claimed
    }

    /// Each limb, for a reader that decodes in another process. G is added, so that none is all zeros.
    pub fn to_limbs(&self) -> Vec<[u8; 32]> {
        group::encode(&group::small_sums(self.limbs.iter().map(|limb| [(1, limb), (1, &*G)])))
    }

    /// One of [`Self::to_limbs`], as a plaintext of its own.
    pub fn from_limb(limb: &[u8; 32]) -> Result<Self> {
        let shifted = group::decode_each([[limb]]).remove(0).ok_or(Error::Malformed("limb"))?;
        Ok(Self { limbs: group::small_sums([[(1, &shifted[0]), (-1, &*G)]]), folded_limbs: 1 })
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

struct Tables<const N: usize> {
    widths: [i64; N],
    tiers: [OnceLock<Table>; N],
    unfinished: [Mutex<Option<Table>>; N],
    /// The giant steps taken with each.
    steps: [AtomicI64; N],
}

impl<const N: usize> Tables<N> {
    const fn new(widths: [i64; N]) -> Self {
        Self {
            widths,
            tiers: [const { OnceLock::new() }; N],
            unfinished: [const { Mutex::new(None) }; N],
            steps: [const { AtomicI64::new(0) }; N],
        }
    }

    fn get(&self, tier: usize) -> &Table {
        self.tiers[tier].get_or_init(|| Table::new(self.widths[tier]))
    }

    fn tier_for(&self, bound: i64) -> usize {
        // A table is too small if searching them with it costs more than building it did.
        let is_enough = |width: i64| 2 * bound <= width * width;
        let needed = self.widths.into_iter().position(is_enough).unwrap_or(self.tiers.len() - 1);
        self.tiers.iter().rposition(|table| table.get().is_some()).unwrap_or(0).max(needed)
    }

    /// The table for such limbs if it is there. Otherwise it builds one more part of it.
    fn grow(&self, bound: i64) -> Option<&Table> {
        let tier = self.tier_for(bound);
        self.tiers[tier].get().or_else(|| {
            let mut table = self.unfinished[tier].lock().unwrap_or_else(PoisonError::into_inner);
            table.get_or_insert_with(|| Table::empty(self.widths[tier])).fill(STEPS_PER_PART);
            if let Some(whole) = table.take_if(|it| it.missing.is_empty()) {
                self.tiers[tier].get_or_init(|| whole);
            }
            None
        })
    }

    /// The table for limbs whose bounds add up to `bound`. It follows from this and the earlier ones, and from no value.
    fn choose(&'static self, bound: i64) -> &'static Table {
        let tier = self.tier_for(bound);

        // A process that reads much gets the next table once its searches have cost as much. No read waits for that.
        let steps = 2 * bound / self.widths[tier];
        let before = self.steps[tier].fetch_add(steps, Ordering::Relaxed);
        match self.widths.get(tier + 1).filter(|next| (before..before + steps).contains(next)) {
            // If the thread cannot be started, searches only stay slower.
            Some(_) if cfg!(not(target_family = "wasm")) => {
                _ = std::thread::Builder::new().spawn(move || self.get(tier + 1))
            }
            Some(&next) if next <= MAX_WIDTH_WITHOUT_THREADS => return self.get(tier + 1),
            _ => {}
        }
        self.get(tier)
    }
}

/// For each point, what is expected of it and its bound. It tries ever wider reaches, from the one that is expected.
fn logarithms(limbs: &[(&Point, i64, i64)]) -> Option<Vec<i64>> {
    let mut values = vec![0; limbs.len()];
    let mut open: Vec<(usize, i64)> =
        limbs.iter().map(|&(_, expected, bound)| expected.min(bound)).enumerate().collect();
    while !open.is_empty() {
        let reach = open.iter().map(|(_, reach)| reach).sum();
        #[cfg(feature = "testing")]
        crate::reader_work::ReaderWork::count(|work| work.reach += reach);
        let targets: Vec<_> = open.iter().map(|&(index, reach)| (limbs[index].0, reach)).collect();
        for ((index, reach), found) in
            std::mem::take(&mut open).into_iter().zip(TABLES.choose(reach).search_all(&targets))
        {
            match (found, limbs[index].2) {
                (Some(value), _) => values[index] = value,
                (None, bound) if reach < bound => open.push((index, bound.min(4 * reach))),
                (None, _) => return None,
            }
        }
    }
    Some(values)
}

/// The fingerprints of `width` consecutive values, centred on zero.
///
/// These and the values within reach of a search form 2^64 pairs, so the odds are 2^-64 that any wrong match exists.
struct Table {
    width: i64,
    /// Minus the width.
    stride: Point,
    multiples: HashMap<Fingerprint, i32>,
    missing: Range<i64>,
}

impl Table {
    fn new(width: i64) -> Self {
        let mut table = Self::empty(width);
        table.fill(width);
        table
    }

    fn empty(width: i64) -> Self {
        let multiples = HashMap::with_capacity(width as usize);
        Self { width, stride: in_exponent(-width), multiples, missing: -width / 2..width / 2 }
    }

    fn fill(&mut self, count: i64) {
        let values = self.missing.start..self.missing.end.min(self.missing.start + count);
        self.missing.start = values.end;
        walk(&[(&in_exponent(0), values)], &ONE, |_, value, fingerprint| {
            self.multiples.insert(fingerprint, value as i32);
        });
    }

    fn search_part(&self, target: &Point, from: i64, reach: i64) -> (i64, Option<i64>) {
        let half = (STEPS_PER_PART * self.width).min(reach - from + 1) / 2;
        let centred = group::small_sums([[(1, target), (-(from + half), &*ONE)]])[0];
        let found = self.search_all(&[(&centred, half)])[0].map(|it| from + half + it);
        (from + 2 * half + 1, found.filter(|&it| it <= reach))
    }

    /// Tries the windows around each multiple of the width, until they cover each target's bound on both sides of zero.
    fn search_all(&self, targets: &[(&Point, i64)]) -> Vec<Option<i64>> {
        let windows = |bound| (bound + self.width / 2) / self.width;
        let paths: Vec<_> =
            targets.iter().map(|&(target, bound)| (target, -windows(bound)..windows(bound) + 1)).collect();
        let mut found = vec![None; targets.len()];
        walk(&paths, &self.stride, |target, window, fingerprint| {
            let value = self.multiples.get(&fingerprint).map(|&near| window * self.width + i64::from(near));
            found[target] = value.filter(|value| value.abs() <= targets[target].1).or(found[target]);
            #[cfg(feature = "testing")]
            crate::reader_work::ReaderWork::count(|work| work.steps += 1);
        });
        found
    }
}

/// For each path and each `i` of its range, visits the path's index, `i`, and the fingerprint of `origin + i stride`.
fn walk(paths: &[(&Point, Range<i64>)], stride: &Point, mut visit: impl FnMut(usize, i64, Fingerprint)) {
    // Paths are cut into runs, and runs of like length go side by side.
    let steps: i64 = paths.iter().map(|(_, range)| range.end - range.start).sum();
    let (most, mut runs) = ((steps as usize).div_ceil(group::lanes()).clamp(1, MAX_RUN), Vec::new());
    for (path, (_, range)) in paths.iter().enumerate() {
        runs.extend(
            range.clone().step_by(most).map(|first| (path, first, most.min((range.end - first) as usize))),
        );
    }
    runs.sort_by_key(|&(.., count)| Reverse(count));

    let mut rest = &runs[..];
    while let Some((.., longest)) = rest.first() {
        let runs;
        (runs, rest) = rest.split_at(rest.len().min(MAX_RUN / longest * group::lanes()));
        let starts =
            group::small_sums(runs.iter().map(|&(path, first, _)| [(1, paths[path].0), (first, stride)]));
        let starts: Vec<_> = starts.iter().zip(runs).map(|(start, run)| (start, run.2)).collect();
        let places =
            runs.iter().flat_map(|&(path, first, count)| (first..).take(count).map(move |i| (path, i)));
        places
            .zip(group::walk(&starts, stride))
            .for_each(|((path, i), fingerprint)| visit(path, i, fingerprint));
    }
}

fn in_exponent(value: i64) -> Point {
    group::small_sums([[(value, &*ONE)]])[0]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reader_work::ReaderWork;

    impl Table {
        fn search(&self, target: &Point, bound: i64) -> Option<i64> {
            self.search_all(&[(target, bound)])[0]
        }
    }

    fn widening(point: &Point, expected: i64, bound: i64) -> Option<i64> {
        Some(logarithms(&[(point, expected, bound)])?[0])
    }

    fn logarithm(point: &Point, bound: i64) -> Option<i64> {
        widening(point, bound, bound)
    }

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
            assert_eq!(steps(|| table.search(&in_exponent(value), bound), value), 4_097, "{value}");
        }
    }

    #[test]
    fn a_process_that_searches_much_gets_a_larger_table() {
        static TABLES: Tables<3> = Tables::new([64, 256, 1024]);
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
            assert_eq!(table.search(&in_exponent(value), value.abs()), Some(value));
        }
    }

    #[test]
    fn a_value_beyond_its_bound_is_not_decoded() {
        assert_eq!(logarithm(&in_exponent(-255), 255), Some(-255));
        assert_eq!(logarithm(&in_exponent(256), 255), None);
        assert_eq!(logarithm(&in_exponent(1 << 60), 1 << 20), None);
    }

    #[test]
    fn a_search_in_parts_misses_nothing_at_their_edges() {
        let (table, reach) = (Table::new(2), STEPS_PER_PART + 2);
        let edge = -reach + 2 * STEPS_PER_PART;
        for value in [-reach - 1, -reach, edge, edge + 1, reach, reach + 1] {
            let (next, first) = table.search_part(&in_exponent(value), -reach, reach);
            let (end, second) = table.search_part(&in_exponent(value), next, reach);
            assert!(next == edge + 1 && end > reach);
            assert_eq!(first.xor(second), (value.abs() <= reach).then_some(value));
        }
    }

    #[test]
    fn the_largest_bound_can_be_decoded() {
        let lowest = -(MAX_BOUND as i64);
        assert_eq!(logarithm(&in_exponent(lowest), -lowest), Some(lowest));
    }
}
