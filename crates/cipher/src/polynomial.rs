//! Shamir sharing. Key node `i` holds the polynomial's value at `i + 1`; the secret is its value at 0.

use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_core::CryptoRngCore;
use zeroize::Zeroizing;

fn position(index: u8) -> Scalar {
    Scalar::from(u16::from(index) + 1)
}

/// Secret coefficients, the constant one first.
pub struct Polynomial(Zeroizing<Vec<Scalar>>);

impl Polynomial {
    pub fn random(threshold: usize, rng: &mut impl CryptoRngCore) -> Self {
        Self(Zeroizing::new((0..threshold).map(|_| Scalar::random(rng)).collect()))
    }

    pub fn secret(&self) -> &Scalar {
        &self.0[0]
    }

    pub fn set_secret(&mut self, secret: &Scalar) {
        self.0[0] = *secret;
    }

    pub fn share(&self, index: u8) -> Zeroizing<Scalar> {
        let x = position(index);
        Zeroizing::new(self.0.iter().rev().fold(Scalar::ZERO, |sum, coefficient| sum * x + coefficient))
    }

    pub fn commitments(&self) -> Vec<RistrettoPoint> {
        self.0.iter().map(RistrettoPoint::mul_base).collect()
    }
}

/// What a key node's share must be, times G, given the commitments to the coefficients.
pub fn public_share(commitments: &[RistrettoPoint], index: u8) -> RistrettoPoint {
    let x = position(index);
    let powers = std::iter::successors(Some(Scalar::ONE), |power| Some(power * x));
    RistrettoPoint::vartime_multiscalar_mul(powers.take(commitments.len()).collect::<Vec<_>>(), commitments)
}

/// The Lagrange coefficients that turn these key nodes' shares into the secret. No index may repeat.
pub fn lagrange_at_zero(indices: &[u8]) -> Vec<Scalar> {
    let xs: Vec<Scalar> = indices.iter().map(|&index| position(index)).collect();
    let mut denominators: Vec<Scalar> =
        xs.iter().map(|x| xs.iter().map(|other| if other == x { *x } else { other - x }).product()).collect();
    Scalar::batch_invert(&mut denominators);
    let numerator: Scalar = xs.iter().product();
    denominators.iter().map(|inverse| numerator * inverse).collect()
}

/// The same, each times `scale`, if those are all short integers.
pub fn scaled_lagrange_at_zero(indices: &[u8], scale: i64) -> Option<Vec<i64>> {
    let coefficient = |&index: &u8| {
        let (mut numerator, mut denominator) = (i128::from(scale), 1i128);
        for other in indices.iter().filter(|&&other| other != index).map(|&other| i128::from(other)) {
            numerator = numerator.checked_mul(other + 1)?;
            denominator = denominator.checked_mul(other - i128::from(index))?;
        }
        i64::try_from(numerator.checked_div(denominator)?).ok().filter(|_| numerator % denominator == 0)
    };
    indices.iter().map(coefficient).collect()
}
