//! The group on lanes.

use curve25519_dalek::{RistrettoPoint, Scalar};
use veilpay_lanes::Lanes;
use zeroize::Zeroizing;

use super::{Fingerprint, Point};
use crate::encoding::Word;

fn own(point: &Point) -> &veilpay_lanes::Point {
    match point {
        Point::Lanes(point) => point,
        Point::Portable(_) => unreachable!("all points of one process are of one kind"),
    }
}

pub fn width(lanes: Lanes) -> usize {
    lanes.width()
}

pub fn adopt(lanes: Lanes, points: &[RistrettoPoint]) -> Vec<Point> {
    let words: Vec<Word> = points.iter().map(|point| point.compress().0).collect();
    decode(lanes, &words).into_iter().map(|point| point.expect("it was just encoded")).collect()
}

pub fn decode(lanes: Lanes, words: &[Word]) -> Vec<Option<Point>> {
    lanes.decode(words).into_iter().map(|point| point.map(Point::Lanes)).collect()
}

pub fn encode<'a>(lanes: Lanes, points: impl Iterator<Item = &'a Point>) -> Vec<Word> {
    lanes.encode(&points.map(own).collect::<Vec<_>>())
}

pub fn products(lanes: Lanes, terms: &[(&Scalar, &Point)]) -> Zeroizing<Vec<Word>> {
    lanes.products(&terms.iter().map(|(scalar, point)| (scalar.as_bytes(), own(point))).collect::<Vec<_>>())
}

pub fn base_products(lanes: Lanes, scalars: &[&Scalar]) -> Zeroizing<Vec<Word>> {
    lanes.base_products(&scalars.iter().map(|scalar| scalar.as_bytes()).collect::<Vec<_>>())
}

pub fn commitments(lanes: Lanes, terms: &[(&Scalar, &Point)], lengths: &[usize]) -> Vec<Word> {
    let terms: Vec<_> = terms.iter().map(|(scalar, point)| (scalar.as_bytes(), own(point))).collect();
    lanes.encode(&lanes.secret_sums(&terms, lengths).iter().collect::<Vec<_>>())
}

pub fn x25519(lanes: Lanes, pairs: &[(&Word, &Word)]) -> Zeroizing<Vec<Word>> {
    lanes.x25519(pairs)
}

pub fn x25519_base(lanes: Lanes, secrets: &[&Word]) -> Vec<Word> {
    lanes.x25519_base(secrets)
}

pub fn walk(lanes: Lanes, runs: &[(&Point, usize)], stride: &Point) -> Vec<Fingerprint> {
    lanes.walk(&runs.iter().map(|&(start, count)| (own(start), count)).collect::<Vec<_>>(), own(stride))
}

pub fn sums(lanes: Lanes, terms: &[(Scalar, &Point)], lengths: &[usize]) -> Vec<Point> {
    let terms: Vec<_> = terms.iter().map(|(scalar, point)| (scalar.as_bytes(), own(point))).collect();
    lanes.sums(&terms, lengths).into_iter().map(Point::Lanes).collect()
}

pub fn small_sums(lanes: Lanes, terms: &[(i64, &Point)], lengths: &[usize]) -> Vec<Point> {
    let terms: Vec<_> = terms.iter().map(|&(integer, point)| (integer, own(point))).collect();
    lanes.small_sums(&terms, lengths).into_iter().map(Point::Lanes).collect()
}
