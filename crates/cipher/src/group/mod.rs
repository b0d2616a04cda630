//! The group's arithmetic, a batch at a time.
//!
//! A process does it in one of two ways, which give the same bytes: on lanes where the processor has them, and
//! otherwise with `curve25519-dalek`. The rest of the crate is written once, on this interface. Only a dealing's
//! polynomial, which is rare, and one point of a range proof use dalek directly.

#[cfg(target_arch = "x86_64")]
mod lanes;
pub mod portable;

use std::sync::LazyLock;

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::{RistrettoPoint, Scalar};
use zeroize::Zeroizing;

use crate::encoding::Word;

/// A decoded point. All of one process are of one kind.
#[derive(Clone, Copy)]
pub enum Point {
    Portable(RistrettoPoint),
    #[cfg(target_arch = "x86_64")]
    Lanes(veilpay_lanes::Point),
}

/// Equal points have equal fingerprints, within one process. Others differ unless somebody chose them not to, so a
/// fingerprint may only look up a point that is already verified.
pub type Fingerprint = [u8; 16];

pub static G: LazyLock<Point> = LazyLock::new(|| adopt(&[RISTRETTO_BASEPOINT_POINT])[0]);

macro_rules! dispatch {
    ($name:ident($($argument:expr),*)) => {{
        #[cfg(target_arch = "x86_64")]
        if let Some(chosen) = veilpay_lanes::Lanes::chosen() {
            return lanes::$name(chosen, $($argument),*);
        }
        portable::$name($($argument),*)
    }};
}

/// How many points this process works on at once: 8 with AVX-512, 4 with AVX2, and otherwise 1, as with `VEILPAY_LANES=0`.
pub fn lanes() -> usize {
    dispatch!(width())
}

pub fn adopt(points: &[RistrettoPoint]) -> Vec<Point> {
    dispatch!(adopt(points))
}

/// The points of each list, unless one of its words is no canonical encoding.
pub fn decode_each<'a>(
    lists: impl IntoIterator<Item = impl IntoIterator<Item = &'a Word>>,
) -> Vec<Option<Vec<Point>>> {
    let (mut words, mut ranges) = (Vec::new(), Vec::new());
    for list in lists {
        let start = words.len();
        words.extend(list);
        ranges.push(start..words.len());
    }
    let points = decode(&words);
    let all = |list: &[Option<Point>]| {
        let mut valid = Vec::with_capacity(list.len());
        valid.extend(list.iter().flatten());
        (valid.len() == list.len()).then_some(valid)
    };
    ranges.into_iter().map(|range| all(&points[range])).collect()
}

fn decode(words: &[Word]) -> Vec<Option<Point>> {
    dispatch!(decode(words))
}

pub fn encode<'a>(points: impl IntoIterator<Item = &'a Point>) -> Vec<Word> {
    dispatch!(encode(points.into_iter()))
}

/// Each secret times its point, encoded, in constant time.
pub fn products(terms: &[(&Scalar, &Point)]) -> Zeroizing<Vec<Word>> {
    dispatch!(products(terms))
}

/// Each secret times G, encoded, in constant time.
pub fn base_products(scalars: &[&Scalar]) -> Zeroizing<Vec<Word>> {
    dispatch!(base_products(scalars))
}

/// `Σ secret point` for each list, encoded, in constant time. Each is to be published, so none is wiped.
pub fn commitments<'a>(
    lists: impl IntoIterator<Item = impl IntoIterator<Item = (&'a Scalar, &'a Point)>>,
) -> Vec<Word> {
    let (terms, lengths) = flatten(lists);
    dispatch!(commitments(&terms, &lengths))
}

/// X25519 of each secret key and public key.
pub fn x25519(pairs: &[(&Word, &Word)]) -> Zeroizing<Vec<Word>> {
    dispatch!(x25519(pairs))
}

/// The X25519 public key of each secret key.
pub fn x25519_base(secrets: &[&Word]) -> Vec<Word> {
    dispatch!(x25519_base(secrets))
}

/// For each start and count in turn, the fingerprints of `start + i stride` for each `i` below the count.
pub fn walk(runs: &[(&Point, usize)], stride: &Point) -> Vec<Fingerprint> {
    dispatch!(walk(runs, stride))
}

/// `Σ scalar point` for each list. The scalars are public.
pub fn sums<'a>(
    lists: impl IntoIterator<Item = impl IntoIterator<Item = (Scalar, &'a Point)>>,
) -> Vec<Point> {
    let (terms, lengths) = flatten(lists);
    dispatch!(sums(&terms, &lengths))
}

/// The same, and quicker, for short integers.
pub fn small_sums<'a>(
    lists: impl IntoIterator<Item = impl IntoIterator<Item = (i64, &'a Point)>>,
) -> Vec<Point> {
    let (terms, lengths) = flatten(lists);
    dispatch!(small_sums(&terms, &lengths))
}

fn flatten<T>(lists: impl IntoIterator<Item = impl IntoIterator<Item = T>>) -> (Vec<T>, Vec<usize>) {
    // Room for an operation on ciphertexts.
    let (mut items, mut lengths) = (Vec::with_capacity(32), Vec::with_capacity(16));
    for list in lists {
        let before = items.len();
        items.extend(list);
        lengths.push(items.len() - before);
    }
    (items, lengths)
}
