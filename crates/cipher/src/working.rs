//! The form in which an operator keeps a ciphertext while it computes with it.
//!
//! Every result must be encoded, and encoding a point takes a square root: far more than the operation that
//! made it. The doubles of many points, though, can be encoded with one inversion between them. All operations
//! are linear, so whatever is computed from halved points is itself halved, and can be encoded that way.
//! The bytes are the same in either form. On lanes a root is cheap enough, and nothing is halved.

use crate::Ciphertext;
use crate::group::{self, portable};

/// A ciphertext, or half of one.
#[derive(Clone, Debug)]
pub struct Working {
    value: Ciphertext,
    is_halved: bool,
}

impl From<Ciphertext> for Working {
    /// Zero is its own half, so a sum that starts from it can stay halved.
    fn from(value: Ciphertext) -> Self {
        Self { is_halved: group::lanes() == 1 && value.points.iter().all(portable::is_identity), value }
    }
}

#[allow(clippy::should_implement_trait, reason = "the names are those of the contracts' operations")]
impl Working {
    /// The same value, from which results are cheap to encode. This costs about as much as five encodings.
    pub fn halved(&self) -> Self {
        if self.is_halved || group::lanes() > 1 {
            return self.clone();
        }
        Self {
            value: Ciphertext { points: self.value.points.iter().map(portable::half).collect() },
            is_halved: true,
        }
    }

    /// As [`Ciphertext::add`].
    pub fn add(&self, other: &Self) -> Self {
        self.combine(other, Ciphertext::add)
    }

    /// As [`Ciphertext::sub`].
    pub fn sub(&self, other: &Self) -> Self {
        self.combine(other, Ciphertext::sub)
    }

    /// As [`Ciphertext::neg`].
    pub fn neg(&self) -> Self {
        Self { value: self.value.neg(), ..*self }
    }

    /// As [`Ciphertext::mul`].
    pub fn mul(&self, factor: u16) -> Self {
        Self { value: self.value.mul(factor), ..*self }
    }

    /// As [`Ciphertext::fold`].
    pub fn fold(&self) -> Self {
        Self { value: self.value.fold(), ..*self }
    }

    /// As [`Ciphertext::both`].
    pub fn both(&self, other: &Self, name: &[u8; 32]) -> Self {
        let whole = |it: &Self| if it.is_halved { it.value.add(&it.value) } else { it.value.clone() };
        whole(self).both(&whole(other), name).into()
    }

    /// Whether it is the public number zero, whose bytes are all zero. An encrypted zero is not.
    pub fn is_plain_zero(&self) -> bool {
        group::encode(&self.value.points).as_flattened().iter().all(|&byte| byte == 0)
    }

    /// The same value in at least so many limbs.
    pub fn widened(self, limbs: u8) -> Self {
        if self.value.limbs() >= limbs {
            return self;
        }
        Self { value: self.value.add(&Ciphertext::zero(limbs)), ..self }
    }

    /// What [`Ciphertext::to_bytes`] gives for each value.
    pub fn encode_all(values: &[&Self]) -> Vec<Vec<u8>> {
        let points = |is_halved| {
            values.iter().filter(move |it| it.is_halved == is_halved).flat_map(|it| &it.value.points)
        };
        let doubles =
            if points(true).next().is_some() { portable::encode_doubles(points(true)) } else { Vec::new() };
        let mut words = [group::encode(points(false)), doubles].map(Vec::into_iter);
        let encode = |Self { value, is_halved }: &&Self| {
            words[usize::from(*is_halved)]
                .by_ref()
                .take(value.points.len())
                .collect::<Vec<_>>()
                .into_flattened()
        };
        values.iter().map(encode).collect()
    }

    /// Doubling is cheap and halving is not, so operands of different forms give a whole result.
    fn combine(&self, other: &Self, operation: fn(&Ciphertext, &Ciphertext) -> Ciphertext) -> Self {
        let (a, b) = (&self.value, &other.value);
        let value = match (self.is_halved, other.is_halved) {
            (true, false) => operation(&a.add(a), b),
            (false, true) => operation(a, &b.add(b)),
            _ => operation(a, b),
        };
        Self { value, is_halved: self.is_halved && other.is_halved }
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{RistrettoPoint, Scalar};
    use proptest::prelude::*;
    use rand_chacha::ChaCha20Rng;
    use rand_core::SeedableRng;

    use super::*;
    use crate::encoding::HALF;

    #[test]
    fn half_is_the_inverse_of_two() {
        assert_eq!(Scalar::from(2u8).invert().to_bytes(), HALF);
    }

    proptest! {
        /// A value less its own decoded bytes is zero in disguise: the case that a batched inversion could get wrong.
        #[test]
        fn any_mix_of_forms_gives_the_bytes_of_plain_arithmetic(
            seed: u64,
            steps in prop::collection::vec((0..8u8, any::<prop::sample::Index>(), any::<prop::sample::Index>(), any::<u16>()), 0..24),
        ) {
            let rng = &mut ChaCha20Rng::seed_from_u64(seed);
            let mut limb = || group::adopt(&[RistrettoPoint::random(rng), RistrettoPoint::random(rng)]);
            let mut plain = vec![
                Ciphertext { points: [limb(), limb()].concat() },
                Ciphertext { points: limb() },
                Ciphertext::zero(3),
                Ciphertext::constant(0x01_00_07),
            ];
            let mut working: Vec<Working> = plain.iter().cloned().map(Working::from).collect();
            for (kind, a, b, factor) in steps {
                let (a, b) = (a.index(plain.len()), b.index(plain.len()));
                let (expected, value) = match kind {
                    0 => (plain[a].add(&plain[b]), working[a].add(&working[b])),
                    1 => (plain[a].sub(&plain[b]), working[a].sub(&working[b])),
                    2 => (plain[a].neg(), working[a].neg()),
                    3 => (plain[a].fold(), working[a].fold()),
                    4 if plain[a].limbs() < 8 => (plain[a].mul(factor), working[a].mul(factor)),
                    5 => {
                        let decoded = Working::from(Ciphertext::from_bytes(&plain[a].to_bytes()).unwrap());
                        (Ciphertext::zero(plain[a].limbs()), working[a].halved().sub(&decoded.halved()))
                    }
                    _ => (plain[a].clone(), working[a].halved()),
                };
                plain.push(expected);
                working.push(value);
            }
            let expected: Vec<_> = plain.iter().map(Ciphertext::to_bytes).collect();
            prop_assert_eq!(Working::encode_all(&working.iter().collect::<Vec<_>>()), expected);
        }
    }
}
