//! Secret scalars times points, in signed windows of four bits. Every step reads its whole table.

use std::hint::black_box;
use std::sync::OnceLock;

use zeroize::Zeroizing;

use super::edwards::{Addend, Extended};
use super::field::{Element, ElementRow, sum};
use super::ristretto::encode_each;
use super::sums::{MAX_TERMS_IN_A_LANE, Term, in_pieces};
use super::vector::{LANES, Vector, equal, negative, splat, sub, vector, xor};
use crate::{Point, Word, signed_digits};

const WINDOW_BITS: usize = 4;
const PLACES: usize = 256 / WINDOW_BITS;

/// The base point of Ed25519, which is also that of ristretto255 and of X25519.
const BASE_X: Element =
    Element::constant([0x62d608f25d51a, 0x412a4b4f6592a, 0x75b7171a4b31d, 0x1ff60527118fe, 0x216936d3cd6e5]);
const BASE_Y: Element =
    Element::constant([0x6666666666658, 0x4cccccccccccc, 0x1999999999999, 0x3333333333333, 0x6666666666666]);

#[inline(never)]
pub fn products(terms: &[(&Word, &Point)]) -> Zeroizing<Vec<Word>> {
    Zeroizing::new(encode_each(terms, |terms| {
        vectorized!({
            let multiples = Extended::gather(terms.map(|term| term.1)).multiples();
            let mut product = Extended::IDENTITY;
            for (place, &digits) in digits(terms.map(|term| term.0)).iter().enumerate().rev() {
                let multiple = select(digits, |entry, coordinate| multiples[entry].0[coordinate]);
                product.add(&multiple);
                product.double(if place > 0 { WINDOW_BITS } else { 0 });
            }
            product
        })
    }))
}

#[inline(never)]
pub fn base_products(scalars: &[&Word]) -> Zeroizing<Vec<Word>> {
    Zeroizing::new(encode_each(scalars, times_base))
}

#[inline(never)]
pub fn secret_sums(terms: &[Term], lengths: &[usize]) -> Vec<Point> {
    in_pieces(terms, lengths, |pieces| {
        vectorized!({
            // The digits stay on the stack, so they are kept as bytes. A lane whose piece has ended adds zero.
            let (mut digits, mut tables) = ([[[0i8; LANES]; PLACES]; MAX_TERMS_IN_A_LANE], Vec::new());
            let longest = pieces.iter().map(|piece| piece.len()).max().unwrap_or(0);
            for (index, digits) in digits[..longest].iter_mut().enumerate() {
                let terms = pieces.map(|piece| piece.get(index).copied().unwrap_or((&[0; 32], piece[0].1)));
                for (lane, (scalar, _)) in terms.into_iter().enumerate() {
                    for (place, digit) in digits.iter_mut().zip(signed_digits(scalar, WINDOW_BITS)) {
                        place[lane] = digit as i8;
                    }
                }
                tables.push(Extended::gather(terms.map(|term| term.1)).multiples());
            }
            let mut sum = Extended::IDENTITY;
            for place in (0..PLACES).rev() {
                for (multiples, digits) in tables.iter().zip(&digits) {
                    let digits = vector(digits[place].map(|digit| digit as u64));
                    sum.add(&select(digits, |entry, coordinate| multiples[entry].0[coordinate]));
                }
                sum.double(if place > 0 { WINDOW_BITS } else { 0 });
            }
            sum
        })
    })
}

/// Each place has its own table, so nothing is doubled.
pub fn times_base(scalars: [&Word; LANES]) -> Extended {
    vectorized!({
        static TABLES: OnceLock<Vec<[ElementRow; 8]>> = OnceLock::new();
        let mut product = Extended::IDENTITY;
        for (multiples, digits) in TABLES.get_or_init(base_tables).iter().zip(digits(scalars)) {
            product.add(&select(digits, |entry, coordinate| multiples[entry].broadcast(coordinate)));
        }
        product
    })
}

#[inline(never)]
fn base_tables() -> Vec<[ElementRow; 8]> {
    let mut power =
        Extended { x: BASE_X.loose(), y: BASE_Y.loose(), t: BASE_X.mul(&BASE_Y), ..Extended::IDENTITY };
    let table = |_| {
        let table = power.multiples().map(|multiple| ElementRow::scatter(&multiple.0)[0]);
        power.double(WINDOW_BITS);
        table
    };
    (0..PLACES).map(table).collect()
}

/// For each place, each lane's digit, from -8 to 8.
fn digits(scalars: [&Word; LANES]) -> [Vector; PLACES] {
    let mut places = [[0; LANES]; PLACES];
    for (lane, scalar) in scalars.into_iter().enumerate() {
        for (place, digit) in places.iter_mut().zip(signed_digits(scalar, WINDOW_BITS)) {
            place[lane] = digit as u64;
        }
    }
    places.map(vector)
}

/// Each lane's digit times a point. `multiple` gives a coordinate of 1 to 8 times that point, counted from 0.
#[inline(always)]
fn select(digits: Vector, multiple: impl Fn(usize, usize) -> Element) -> Addend {
    vectorized!({
        let (mut is_entry, is_negative) = ([splat(0); 8], negative(digits));
        for (is_entry, magnitude) in is_entry.iter_mut().zip(1..) {
            *is_entry = equal(sub(xor(digits, is_negative), is_negative), splat(magnitude));
        }
        let (is_entry, is_negative) = black_box((is_entry, is_negative));
        let Addend(mut chosen) = Addend::IDENTITY;
        for (coordinate, chosen) in chosen.iter_mut().enumerate() {
            for (entry, &is_entry) in is_entry.iter().enumerate() {
                *chosen = chosen.or_where_secret(is_entry, &multiple(entry, coordinate));
            }
        }
        let [y_minus_x, y_plus_x, two_z, two_dt] = &chosen;
        Addend([
            y_minus_x.or_where_secret(is_negative, y_plus_x),
            y_plus_x.or_where_secret(is_negative, y_minus_x),
            *two_z,
            two_dt.or_where_secret(is_negative, &sum([], [&two_dt.loose()])),
        ])
    })
}
