//! The group on `curve25519-dalek`, for any processor.
//!
//! Encoding a point takes a square root here, but encoding the doubles of many takes one inversion in all.

use curve25519_dalek::traits::{IsIdentity, MultiscalarMul, VartimeMultiscalarMul};
use curve25519_dalek::{MontgomeryPoint, RistrettoPoint, Scalar};
use zeroize::Zeroizing;

use super::{Fingerprint, Point};
use crate::encoding::{self, HALF, Word};

fn own(point: &Point) -> &RistrettoPoint {
    match point {
        Point::Portable(point) => point,
        #[cfg(target_arch = "x86_64")]
        Point::Lanes(_) => unreachable!("all points of one process are of one kind"),
    }
}

pub fn width() -> usize {
    1
}

pub fn adopt(points: &[RistrettoPoint]) -> Vec<Point> {
    points.iter().copied().map(Point::Portable).collect()
}

pub fn decode(words: &[Word]) -> Vec<Option<Point>> {
    words.iter().map(|word| encoding::point(word).map(Point::Portable)).collect()
}

pub fn encode<'a>(points: impl Iterator<Item = &'a Point>) -> Vec<Word> {
    points.map(|point| own(point).compress().0).collect()
}

pub fn encode_doubles<'a>(points: impl Iterator<Item = &'a Point>) -> Vec<Word> {
    doubles(points.map(own))
}

fn doubles<'a>(points: impl IntoIterator<Item = &'a RistrettoPoint>) -> Vec<Word> {
    RistrettoPoint::double_and_compress_batch(points).into_iter().map(|word| word.0).collect()
}

pub fn half(point: &Point) -> Point {
    Point::Portable(RistrettoPoint::vartime_multiscalar_mul(
        [Scalar::from_bytes_mod_order(HALF)],
        [own(point)],
    ))
}

pub fn is_identity(point: &Point) -> bool {
    own(point).is_identity()
}

pub fn products(terms: &[(&Scalar, &Point)]) -> Zeroizing<Vec<Word>> {
    let half = Scalar::from_bytes_mod_order(HALF);
    let halves = terms.iter().map(|&(scalar, point)| own(point) * *Zeroizing::new(scalar * half));
    Zeroizing::new(doubles(Zeroizing::new(halves.collect::<Vec<_>>()).iter()))
}

pub fn base_products(scalars: &[&Scalar]) -> Zeroizing<Vec<Word>> {
    Zeroizing::new(scalars.iter().map(|scalar| RistrettoPoint::mul_base(scalar).compress().0).collect())
}

pub fn commitments(terms: &[(&Scalar, &Point)], lengths: &[usize]) -> Vec<Word> {
    let sums = each_sum(terms, lengths, |terms| {
        RistrettoPoint::multiscalar_mul(terms.iter().map(|term| term.0), terms.iter().map(|term| own(term.1)))
    });
    encode(sums.iter())
}

pub fn x25519(pairs: &[(&Word, &Word)]) -> Zeroizing<Vec<Word>> {
    Zeroizing::new(
        pairs.iter().map(|&(secret, public)| MontgomeryPoint(*public).mul_clamped(*secret).0).collect(),
    )
}

pub fn x25519_base(secrets: &[&Word]) -> Vec<Word> {
    secrets.iter().map(|&secret| MontgomeryPoint::mul_base_clamped(*secret).0).collect()
}

pub fn walk(runs: &[(&Point, usize)], stride: &Point) -> Vec<Fingerprint> {
    let run = |&(start, count)| {
        std::iter::successors(Some(*own(start)), |point| Some(point + own(stride))).take(count)
    };
    let points: Vec<_> = runs.iter().flat_map(run).collect();
    doubles(&points).iter().map(|word| std::array::from_fn(|i| word[8 + i])).collect()
}

pub fn sums(terms: &[(Scalar, &Point)], lengths: &[usize]) -> Vec<Point> {
    each_sum(terms, lengths, |terms| {
        RistrettoPoint::vartime_multiscalar_mul(
            terms.iter().map(|term| term.0),
            terms.iter().map(|term| own(term.1)),
        )
    })
}

/// Double-and-add on each integer's non-adjacent form. dalek's own sums always double 256 times.
pub fn small_sums(terms: &[(i64, &Point)], lengths: &[usize]) -> Vec<Point> {
    let digit = |integer: i64, place: u32| {
        let once = i128::from(integer);
        ((3 * once) >> (place + 1) & 1) - (once >> (place + 1) & 1)
    };
    each_sum(terms, lengths, |terms| {
        let mut sum: Option<RistrettoPoint> = None;
        let largest = terms.iter().map(|term| term.0.unsigned_abs()).fold(1, u64::max);
        for place in (0..=largest.ilog2() + 1).rev() {
            sum = sum.map(|sum| sum + sum);
            for &(integer, point) in terms {
                match digit(integer, place) {
                    0 => {}
                    1 => sum = Some(sum.map_or(*own(point), |sum| sum + own(point))),
                    _ => sum = Some(sum.map_or_else(|| -own(point), |sum| sum - own(point))),
                }
            }
        }
        sum.unwrap_or_default()
    })
}

fn each_sum<T>(mut terms: &[T], lengths: &[usize], sum: impl Fn(&[T]) -> RistrettoPoint) -> Vec<Point> {
    let mut next = |&length| terms.split_off(..length).expect("the lengths are those of the terms");
    lengths.iter().map(|length| Point::Portable(sum(next(length)))).collect()
}
