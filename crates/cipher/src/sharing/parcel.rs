//! A parcel: one seat's share in 16 proved limbs of 16 bits, encrypted to its dealing key.
//!
//! The dealer picks the randomness so that `Σ 65536^i r_i = 0`. The hints, so weighted, then add up to the identity,
//! and the masked points to the share times G, which anyone can hold against the dealer's commitments.

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as G;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_core::CryptoRngCore;
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};
use zeroize::Zeroizing;

use crate::LIMB_BYTES;
use crate::encoding;
use crate::proved_limbs::{Opening, Statement, Witness, proved_len, verify_all};
use crate::range_proof::Range;

const LIMBS: usize = 16;
const LIMB_BITS: usize = 16;
pub const BYTES: usize = proved_len(LIMB_BITS, LIMBS, false, Opening::Challenge);

pub static RANGE: Range = Range::new(LIMB_BITS, LIMBS);

/// `65536^i`
fn place_values() -> [Scalar; LIMBS] {
    std::array::from_fn(|i| Scalar::from_bytes_mod_order(std::array::from_fn(|byte| (byte == 2 * i).into())))
}

fn points(parcel: &[u8]) -> Option<Vec<RistrettoPoint>> {
    encoding::points(parcel.get(..LIMBS * LIMB_BYTES)?)
}

pub fn witness(share: &Scalar, rng: &mut impl CryptoRngCore) -> Witness {
    let digits = share.as_bytes().as_chunks().0.iter().map(|&pair| u16::from_le_bytes(pair).into());
    let mut randomness: Vec<Scalar> = (0..LIMBS).map(|_| Scalar::random(rng)).collect();
    randomness[0] =
        -randomness.iter().zip(place_values()).skip(1).map(|(r, place)| r * place).sum::<Scalar>();
    Witness::new(digits.collect(), randomness)
}

/// Says what is wrong with the dealing, unless the parcel holds the logarithm of `public_share`.
pub fn verify(
    statement: Statement,
    parcel: &[u8],
    public_share: &RistrettoPoint,
) -> Result<(), &'static str> {
    let verified = statement.parse(parcel, LIMBS).and_then(|parsed| verify_all(&RANGE, &[parsed]).remove(0));
    let points = verified.and_then(|_| points(parcel)).ok_or("has a parcel whose proof does not hold")?;
    let [hints, masked] = [0, 1].map(|half| {
        RistrettoPoint::vartime_multiscalar_mul(place_values(), points.iter().skip(half).step_by(2))
    });
    if hints.is_identity() && masked == *public_share {
        Ok(())
    } else {
        Err("has a share that does not match its commitments")
    }
}

/// Opens the parcels of one seat, in constant time: each limb is held against every digit.
pub struct Opener<'a> {
    secret: &'a Scalar,
    /// The fingerprint of each digit.
    digits: Vec<u64>,
}

impl<'a> Opener<'a> {
    pub fn new(secret: &'a Scalar) -> Self {
        let multiples = std::iter::successors(Some(RistrettoPoint::default()), |point| Some(point + G));
        let multiples: Vec<_> = multiples.take(1 << LIMB_BITS).collect();
        let words = multiples.chunks(1 << 10).flat_map(RistrettoPoint::double_and_compress_batch);
        Self { secret, digits: words.map(|word| fingerprint(&word.0)).collect() }
    }

    /// The share in the parcel that `bytes` begins with. A forged limb may pass for a digit, so check the share.
    pub fn open(&self, bytes: &[u8]) -> Option<Zeroizing<Scalar>> {
        let (mut share, mut is_whole) = (Zeroizing::new(Scalar::ZERO), Choice::from(1));
        for (limb, place) in points(bytes)?.chunks(2).zip(place_values()) {
            let point = Zeroizing::new(limb[1] - self.secret * limb[0]);
            let wanted = Zeroizing::new(fingerprint(&(*point + *point).compress().0));
            let mut found = Zeroizing::new(u32::MAX);
            for (candidate, digit) in self.digits.iter().zip(0..) {
                found.conditional_assign(&digit, candidate.ct_eq(&wanted));
            }
            is_whole &= !found.ct_eq(&u32::MAX);
            *share += place * Scalar::from(*found);
        }
        bool::from(is_whole).then_some(share)
    }
}

/// Part of the encoding of twice a point.
fn fingerprint(word: &[u8; 32]) -> u64 {
    u64::from_le_bytes(word.as_chunks().0[1])
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn no_two_digits_have_one_fingerprint() {
        assert_eq!(HashSet::<u64>::from_iter(Opener::new(&Scalar::ONE).digits).len(), 1 << LIMB_BITS);
    }
}
