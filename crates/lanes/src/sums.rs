//! Sums of public scalars times points. Their time, and the memory that they read, follow the scalars.

use std::array::from_fn;

use super::edwards::{Addend, Extended};
use super::field::ElementRow;
use super::vector::{LANES, fill, mask};
use crate::{Point, Word, signed_digits};

pub type Term<'a> = (&'a Word, &'a Point);

/// From here on, buckets take fewer additions than tables.
const MIN_TERMS_FOR_BUCKETS: usize = 128;
/// The tables of so many fit the second-level cache.
pub const MAX_TERMS_IN_A_LANE: usize = 32;
const TABLE_BITS: usize = 4;

/// So that no vector in it straddles two cache lines.
#[derive(Clone)]
#[repr(align(64))]
struct Aligned<T>(T);

pub fn sums(terms: &[Term], lengths: &[usize]) -> Vec<Point> {
    if lengths == [terms.len()] && terms.len() >= MIN_TERMS_FOR_BUCKETS {
        return vec![pippenger(terms)];
    }
    in_pieces(terms, lengths, straus)
}

/// Each lane takes a piece of a sum. The pieces are the shortest that need no more passes. Only `add_up` sees a scalar.
pub fn in_pieces(
    terms: &[Term],
    lengths: &[usize],
    add_up: impl Fn([&[Term]; LANES]) -> Extended,
) -> Vec<Point> {
    let sums = cut(terms, lengths);
    let counts = |most: usize| lengths.iter().map(move |length| length.div_ceil(most));
    let passes = |most| counts(most).sum::<usize>().div_ceil(LANES);
    let most = (1..=MAX_TERMS_IN_A_LANE).min_by_key(|&most| passes(most)).unwrap_or(1);
    let pieces: Vec<&[Term]> = sums.iter().flat_map(|sum| sum.chunks(most)).collect();
    let mut parts = Vec::with_capacity(pieces.len());
    for pieces in pieces.chunks(LANES) {
        parts.extend_from_slice(&add_up(fill(pieces)).scatter()[..pieces.len()]);
    }
    small_sums(&parts.iter().map(|part| (1, part)).collect::<Vec<_>>(), &counts(most).collect::<Vec<_>>())
}

/// Double-and-add on each integer's non-adjacent form, with the doublings shared.
pub fn small_sums(terms: &[(i64, &Point)], lengths: &[usize]) -> Vec<Point> {
    vectorized!({
        let identity = Extended::IDENTITY.scatter()[0];
        let (mut results, mut columns) = (Vec::with_capacity(lengths.len()), Vec::new());
        for sums in cut(terms, lengths).chunks(LANES) {
            columns.clear();
            for index in 0..sums.iter().map(|sum| sum.len()).max().unwrap_or(0) {
                let terms = fill(sums).map(|sum| sum.get(index).copied().unwrap_or((0, &identity)));
                let digits = terms.map(|term| non_adjacent_form(term.0));
                let in_any_lane = digits.iter().fold(0, |any, (is_set, _)| any | is_set);
                columns.push((in_any_lane, digits, Extended::gather(terms.map(|term| term.1)).addend()));
            }
            let (mut result, mut places) =
                (Extended::IDENTITY, columns.iter().fold(0u64, |any, column| any | column.0));
            while let Some(place) = places.checked_ilog2() {
                for (_, digits, addend) in columns.iter().filter(|column| column.0 >> place & 1 == 1) {
                    let mut addend = addend.negated_where(mask(|lane| digits[lane].1 >> place & 1 == 1));
                    let is_zero = mask(|lane| digits[lane].0 >> place & 1 == 0);
                    for (coordinate, of_identity) in addend.0.iter_mut().zip(&Addend::IDENTITY.0) {
                        *coordinate = coordinate.or_where(is_zero, of_identity);
                    }
                    result.add(&addend);
                }
                places ^= 1 << place;
                result.double((place - places.checked_ilog2().unwrap_or(0)) as usize);
            }
            results.extend_from_slice(&result.scatter()[..sums.len()]);
        }
        results
    })
}

/// The places whose digit is 1 or -1, and those where it is -1.
fn non_adjacent_form(integer: i64) -> (u64, u64) {
    let once = u128::from(integer.unsigned_abs());
    let (plus, minus) = (((3 * once) & !once) >> 1, (!(3 * once) & once) >> 1);
    ((plus | minus) as u64, if integer < 0 { plus } else { minus } as u64)
}

fn cut<'a, T>(mut terms: &'a [T], lengths: &[usize]) -> Vec<&'a [T]> {
    assert_eq!(lengths.iter().sum::<usize>(), terms.len(), "the lengths are not those of the terms");
    lengths.iter().filter_map(|&length| terms.split_off(..length)).collect()
}

/// A sum in each lane, none of them empty, from a table of each point's multiples.
fn straus(sums: [&[Term]; LANES]) -> Extended {
    vectorized!({
        let longest = sums.iter().map(|sum| sum.len()).max().unwrap_or(0);
        let mut digits = vec![[[0i8; LANES]; 256 / TABLE_BITS]; longest];
        // Nine entries for each column, from zero times its points on.
        let mut tables = Vec::with_capacity(9 * longest);
        for (index, digits) in digits.iter_mut().enumerate() {
            let terms = sums.map(|sum| sum.get(index).copied().unwrap_or((&[0; 32], sum[0].1)));
            for (lane, (scalar, _)) in terms.into_iter().enumerate() {
                for (place, digit) in digits.iter_mut().zip(signed_digits(scalar, TABLE_BITS)) {
                    place[lane] = digit as i8;
                }
            }
            tables.push(Aligned(ElementRow::scatter(&Addend::IDENTITY.0)));
            for multiple in &Extended::gather(terms.map(|term| term.1)).multiples() {
                tables.push(Aligned(ElementRow::scatter(&multiple.0)));
            }
        }

        let (mut result, mut has_begun) = (Extended::IDENTITY, false);
        for place in (0..256 / TABLE_BITS).rev() {
            if has_begun {
                result.double(TABLE_BITS);
            }
            for (digits, table) in digits.iter().map(|digits| digits[place]).zip(tables.chunks(9)) {
                if digits != [0; LANES] {
                    let rows = from_fn(|lane| &table[usize::from(digits[lane].unsigned_abs())].0[lane]);
                    let addend =
                        Addend(ElementRow::gather(rows)).negated_where(mask(|lane| digits[lane] < 0));
                    result.add(&addend);
                    has_begun = true;
                }
            }
        }
        result
    })
}

/// One long sum. Each lane takes one window of every scalar, and adds each point to the bucket of its digit there.
fn pippenger(terms: &[Term]) -> Point {
    vectorized!({
        let passes = |bits: usize| 256usize.div_ceil(bits).div_ceil(LANES);
        let bits = (5..=11).min_by_key(|&bits| passes(bits) * (terms.len() + (1 << bits))).unwrap_or(8);
        let mut digits = vec![[0i16; LANES]; terms.len() * passes(bits)];
        for (digits, (scalar, _)) in digits.chunks_mut(passes(bits)).zip(terms) {
            for (place, digit) in digits.as_flattened_mut().iter_mut().zip(signed_digits(scalar, bits)) {
                *place = digit as i16;
            }
        }
        let mut addends = Vec::with_capacity(terms.len());
        for terms in terms.chunks(LANES) {
            let addend = Extended::gather(fill(terms).map(|term| term.1)).addend();
            addends.extend_from_slice(&ElementRow::scatter(&addend.0)[..terms.len()]);
        }

        let mut windows = Vec::with_capacity(passes(bits) * LANES);
        for pass in 0..passes(bits) {
            // What has the digit zero goes into the first bucket, which is never read.
            let count = 1 + (1 << (bits - 1));
            let mut buckets = Extended::IDENTITY.scatter().map(|identity| vec![Aligned(identity); count]);
            for (row, digits) in addends.iter().zip(digits.iter().skip(pass).step_by(passes(bits))) {
                let addend = Addend([row.broadcast(0), row.broadcast(1), row.broadcast(2), row.broadcast(3)]);
                let mut magnitudes = digits.iter().map(|digit| usize::from(digit.unsigned_abs()));
                let chosen = buckets.each_mut().map(|of_lane| &mut of_lane[magnitudes.next().unwrap_or(0)].0);
                let mut bucket = Extended::gather(chosen.each_ref().map(|bucket| &**bucket));
                bucket.add(&addend.negated_where(mask(|lane| digits[lane] < 0)));
                bucket.scatter_into(chosen);
            }
            let (mut running, mut window) = (Extended::IDENTITY, Extended::IDENTITY);
            for bucket in (1..count).rev() {
                running.add(&Extended::gather(buckets.each_ref().map(|of_lane| &of_lane[bucket].0)).addend());
                window.add(&running.addend());
            }
            windows.extend(window.scatter());
        }

        let mut result = Extended::IDENTITY;
        for (place, window) in windows.iter().enumerate().take(256usize.div_ceil(bits)).rev() {
            result.add(&Extended::gather([window; LANES]).addend());
            result.double(if place > 0 { bits } else { 0 });
        }
        result.scatter()[0]
    })
}
