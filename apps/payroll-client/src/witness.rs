//! Showing a sum again as an unsigned input, so that the published difference has only zeros.

use std::{
    array,
    ops::{Add, Sub},
};

use alloy_primitives::B256;

use crate::bindings;

const LIMBS: usize = 8;

/// A sum as its reader has opened it.
#[derive(Clone, Copy, Debug)]
pub struct Sum {
    limbs: [i64; LIMBS],
    bound: u64,
}

/// What a witness counts.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Unit {
    Micros,
    Cents,
}

impl Unit {
    /// The width of an input that counts it.
    pub(crate) fn limbs(self) -> u8 {
        match self {
            Self::Micros => LIMBS as u8,
            Self::Cents => 6,
        }
    }
}

impl Sum {
    /// From the limbs of `handle`.
    pub fn new(handle: B256, limbs: &[i64]) -> Self {
        Self {
            limbs: array::from_fn(|i| limbs.get(i).copied().unwrap_or(0)),
            bound: bindings::shape(handle).1,
        }
    }

    /// Whether its bound is above an input's.
    pub fn has_grown(&self) -> bool {
        self.bound > 255
    }

    /// In micro-dollars.
    pub fn value(&self) -> i128 {
        self.limbs.iter().rfold(0, |sum, &limb| sum * 256 + i128::from(limb))
    }

    /// The carries and then the value, each with its width. `carries` is [`Host::carries`](crate::Host::carries).
    pub fn witness(
        &self,
        unit: Unit,
        carries: impl FnOnce(&[i64], u64) -> Option<Vec<u64>>,
    ) -> Option<Vec<(u64, u8)>> {
        let (scale, width): (u16, _) = (if matches!(unit, Unit::Cents) { 10_000 } else { 1 }, unit.limbs());
        let value = u64::try_from(self.value() / i128::from(scale)).ok()?;
        let difference: [_; LIMBS] = array::from_fn(|i| self.limbs[i] - limb_of_product(value, scale, i));
        let carries = carries(&difference, self.bound + 255 * u64::from(scale % 256 + scale / 256))?;
        let inputs = carries.into_iter().map(|it| (it, LIMBS as u8 - 1)).chain([(value, width)]);
        (u128::from(value) >> (8 * width) == 0).then(|| inputs.collect())
    }
}

impl Add for Sum {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { limbs: array::from_fn(|i| self.limbs[i] + other.limbs[i]), bound: self.bound + other.bound }
    }
}

impl Sub for Sum {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.add(Self { limbs: other.limbs.map(|limb| -limb), ..other })
    }
}

/// Limb `i` of an input times `factor`, as the cipher computes it.
pub(crate) fn limb_of_product(value: u64, factor: u16, i: usize) -> i64 {
    let byte = |value: u64| i64::from(value.to_le_bytes()[i]);
    byte(value) * i64::from(factor % 256) + byte(value << 8) * i64::from(factor / 256)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_carries_are_those_of_a_zero_within_its_bound(pay in prop::collection::vec(any::<u32>(), 1..9)) {
            let gross = |&cents: &u32| Sum {
                limbs: array::from_fn(|i| limb_of_product(cents.into(), 10_000, i)),
                bound: 255 * 55,
            };
            let sum = pay.iter().map(gross).reduce(Sum::add).unwrap();
            for unit in [Unit::Micros, Unit::Cents] {
                let witness = sum.witness(unit, |limbs, bound| {
                    let is_within = limbs.iter().all(|limb| limb.unsigned_abs() <= bound);
                    (is_within && Sum::new(B256::ZERO, limbs).value() == 0).then(Vec::new)
                });
                prop_assert!(witness.is_some());
            }
        }
    }
}
