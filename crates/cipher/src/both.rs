//! Testing two values for zero at once.

use curve25519_dalek::Scalar;
use merlin::Transcript;

use crate::encoding::{TranscriptExt, Word};
use crate::{Ciphertext, group};

impl Ciphertext {
    /// One limb that is zero only if both values are. `name` must be a hash that fixes both of them.
    ///
    /// If `other` is a public number and not zero, the result is just that, and so shows nothing of `self`. Otherwise
    /// it is `self` plus a multiple of `other`, by a weight that nobody knew when the values were chosen.
    pub fn both(&self, other: &Self, name: &Word) -> Self {
        let (first, second) = (self.fold(), other.fold());
        let words = group::encode(&second.points);
        if words[0] == Word::default() && words[1] != Word::default() {
            return second;
        }
        let mut transcript = Transcript::new(b"veilpay/both/v1");
        transcript.append_message(b"name", name);
        let weight = transcript.challenge(b"weight");
        let pairs = first.points.iter().zip(&second.points);
        Self { points: group::sums(pairs.map(|(a, b)| [(Scalar::ONE, a), (weight, b)])) }
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::RistrettoPoint;

    use super::*;
    use crate::encoding::signed_scalar;
    use crate::{Error, Working, testing::Dealer};

    fn encrypted(dealer: &Dealer, limbs: &[i128], nonce: u64) -> Ciphertext {
        let key = dealer.public_keys().network.point;
        let limb = |(&value, nonce): (&i128, u64)| {
            let nonce = Scalar::from(nonce);
            [RistrettoPoint::mul_base(&nonce), RistrettoPoint::mul_base(&signed_scalar(value)) + nonce * key]
        };
        Ciphertext { points: group::adopt(&Vec::from_iter(limbs.iter().zip(nonce..).flat_map(limb))) }
    }

    #[test]
    fn it_is_zero_only_if_both_are() {
        let dealer = Dealer::new(2, 3, 1);
        let open = |a: &[i128], b: &[i128]| {
            dealer.decrypt(&encrypted(&dealer, a, 5).both(&encrypted(&dealer, b, 9), &[7; 32]), 1 << 12)
        };
        assert_eq!(open(&[256, -1], &[-512, 2, 0]), Ok(0));
        assert_eq!(open(&[3], &[0]), Ok(3));
        for (a, b) in [(0, 1), (1, -1), (-256, 1)] {
            assert_eq!(open(&[a], &[b]), Err(Error::OutOfBound));
        }
    }

    #[test]
    fn a_public_number_that_is_not_zero_leaves_nothing_of_the_other_value() {
        let dealer = Dealer::new(2, 3, 1);
        let (treasury, two) = (encrypted(&dealer, &[77, 1], 5), Ciphertext::constant(2));
        assert_eq!(treasury.both(&two, &[7; 32]), two);
        assert_eq!(treasury.both(&two.sub(&two), &[7; 32]), treasury.fold());
        for other in [two, encrypted(&dealer, &[1], 9)] {
            let halves = [&treasury, &other].map(|it| Working::from(it.clone()).halved());
            let bytes = Working::encode_all(&[&halves[0].both(&halves[1], &[7; 32])]);
            assert_eq!(bytes[0], treasury.both(&other, &[7; 32]).to_bytes());
        }
    }
}
