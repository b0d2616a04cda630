//! X25519, as in section 5 of RFC 7748.

use std::hint::black_box;

use zeroize::Zeroizing;

use super::edwards::Extended;
use super::field::{Element, Loose, sum};
use super::products::times_base;
use super::vector::{LANES, fill, negative, shift_left, splat, vector, xor};
use crate::Word;

const A24: Element = Element::constant([121_665, 0, 0, 0, 0]);

#[inline(never)]
pub fn x25519(pairs: &[(&Word, &Word)]) -> Zeroizing<Vec<Word>> {
    let mut agreed = Zeroizing::new(Vec::with_capacity(pairs.len()));
    for pairs in pairs.chunks(LANES) {
        let (secrets, publics) = (fill(pairs).map(|pair| clamped(pair.0)), fill(pairs).map(|pair| pair.1));
        agreed.extend_from_slice(&ladder(&secrets, &Element::from_words(publics)).words()[..pairs.len()]);
    }
    agreed
}

/// On the Edwards curve, whose base point has tables. Its `y` becomes `(1 + y) / (1 - y)`.
#[inline(never)]
pub fn x25519_base(secrets: &[&Word]) -> Vec<Word> {
    let mut publics = Vec::with_capacity(secrets.len());
    for secrets in secrets.chunks(LANES) {
        let Extended { y, z, .. } = &times_base(fill(secrets).map(clamped).each_ref());
        publics.extend_from_slice(&sum([z, y], []).times(&sum([z], [y]).inverse()).words()[..secrets.len()]);
    }
    publics
}

fn clamped(secret: &Word) -> Word {
    let mut scalar = *secret;
    (scalar[0], scalar[31]) = (scalar[0] & 0xf8, scalar[31] & 0x7f | 0x40);
    scalar
}

fn ladder(scalars: &[Word; LANES], x1: &Element) -> Element {
    vectorized!({
        let quarters = [0, 1, 2, 3]
            .map(|i| vector(scalars.each_ref().map(|it| u64::from_le_bytes(it.as_chunks().0[i]))));
        let (one, mut last_bits) = (Loose::ONE, splat(0));
        let (mut x2, mut z2, mut x3, mut z3) = (one, Loose::ZERO, x1.loose(), one);
        for place in (0..255).rev() {
            let bits = shift_left(quarters[place / 64], splat(63 - place as u64 % 64));
            let swap = black_box(negative(xor(bits, last_bits)));
            last_bits = bits;

            let (a, b, c, d) =
                (sum([&x2, &z2], []), sum([&x2], [&z2]), sum([&x3, &z3], []), sum([&x3], [&z3]));
            let (da, cb) = (d.mul(&a), c.mul(&b));
            // The sum is the same either way round, so a swap only chooses the point that is doubled.
            let (aa, bb) = (a.or_where_secret(swap, &c).square(), b.or_where_secret(swap, &d).square());
            let e = sum([&aa], [&bb]);
            (x3, z3) = (sum([&da, &cb], []).square(), x1.mul(&sum([&da], [&cb]).squared()));
            (x2, z2) = (aa.carried().mul(&bb.carried()), e.mul(&sum([&aa, &e.mul(&A24)], [])));
        }
        // A clamped scalar is even, so the ladder ends unswapped.
        x2.carried().times(&z2.carried().inverse())
    })
}
