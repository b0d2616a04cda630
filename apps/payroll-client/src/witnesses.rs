//! What a funding shows again as unsigned inputs, so that the key nodes can publish a difference of zero (`Fundings.sol`).

use alloy_primitives::B256;
use veilpay_payroll_rules::{Cents, Micros};

use crate::{Error, Lines, abi, bindings};

/// A run's books have them after the gross.
pub(crate) const WITHHOLDINGS: usize = 4;
const MICROS_LIMBS: u8 = 8;
const CENTS_LIMBS: u8 = 6;

/// A firm's money, after all payments that are due.
#[derive(Clone, Copy, Debug, Default)]
pub struct Witnesses {
    /// The treasury, less what is set aside.
    pub free: Micros,
    /// The gross of all regular pay that is due. Like the next, it is `None` if there is none, or no token.
    pub regular: Option<Micros>,
    /// The sums of all itemised pay that is due.
    pub itemised: Option<Lines>,
    /// What is set aside, if its bound must [start afresh](Self::has_grown).
    pub reserved: Option<Micros>,
    /// When the payees get their shares.
    pub remittance: Remittance,
}

/// When the payees get their shares of a funding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Remittance {
    /// As the contract's count of the payments says.
    #[default]
    ByCount,
    /// The same, but these withholdings wait, which anyone can see. A bit for each.
    Apart(u8),
    /// These sums wait, in a funding that looks the same whichever do.
    InSecret { regular: bool, itemised: [bool; WITHHOLDINGS] },
}

impl Witnesses {
    /// Whether the bound of this sum is above an input's.
    pub fn has_grown(reserved: B256) -> bool {
        bindings::shape(reserved).1 > 255
    }

    /// Each with its width, in the contract's order.
    pub fn values(&self) -> Result<Vec<(u64, u8)>, Error> {
        if self.free < Micros(0) {
            return Err(Error::TreasuryShort(Micros(-self.free.0)));
        }
        let regular = self.regular.map(|gross| (gross.0 / Micros::from(Cents(1)).0, CENTS_LIMBS));
        let lines = self
            .itemised
            .map(|it| [it.federal, it.state, it.social, it.retirement, it.garnishment, it.deductions]);
        let micros = |it: Micros| (it.0, MICROS_LIMBS);
        let mut due = Vec::from_iter(regular.into_iter().chain(lines.into_iter().flatten().map(micros)));
        let mut waiting = Vec::new();
        if let Remittance::InSecret { regular: waits, itemised } = self.remittance {
            // Of each sum's two parts, one is zero.
            for ((sum, limbs), waits) in
                due.iter_mut().zip(regular.map(|_| waits).into_iter().chain(itemised))
            {
                waiting.push((if waits { std::mem::take(sum) } else { 0 }, *limbs));
            }
        }
        let all = [micros(self.free)].into_iter().chain(due).chain(self.reserved.map(micros)).chain(waiting);
        all.map(|(value, limbs)| {
            let value = u64::try_from(value).ok().filter(|&it| u128::from(it) >> (8 * limbs) == 0);
            Ok((value.ok_or(Error::TooLarge)?, limbs))
        })
        .collect()
    }

    /// For the last batch of an approval that makes so many `payments` from the treasury `basis`.
    pub fn request(&self, basis: B256, payments: usize) -> Result<abi::Request, Error> {
        let (is_in_parts, lines_apart) = self.remittance.encode();
        Ok(abi::Request {
            basis,
            payments: payments.try_into().map_err(|_| Error::TooLarge)?,
            widths: self.values()?.into_iter().map(|(_, limbs)| limbs).collect(),
            isInParts: is_in_parts,
            linesApart: lines_apart,
        })
    }
}

impl Remittance {
    /// The contract's `isInParts` and `linesApart`.
    pub(crate) fn encode(self) -> (bool, u8) {
        match self {
            Self::ByCount => (false, 0),
            Self::Apart(lines) => (false, lines),
            Self::InSecret { .. } => (true, 0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_funding_in_secret_has_the_same_widths_whichever_sums_wait_and_loses_nothing() {
        let lines = Lines::before_repayment(&[90, 1, 2, 3, 4], &[5, 6, 0]);
        let values = |regular, itemised| {
            let remittance = Remittance::InSecret { regular, itemised };
            let all = Witnesses {
                free: Micros(7),
                regular: Some(Cents(8).into()),
                itemised: Some(lines),
                reserved: None,
                remittance,
            };
            all.values().unwrap().into_iter().unzip::<_, _, Vec<_>, Vec<_>>()
        };
        let (none, some) = (values(false, [false; 4]), values(true, [false, true, false, false]));
        assert_eq!(none.0, [7, 8, 1, 2, 3, 4, 5, 6, 0, 0, 0, 0, 0]);
        assert_eq!(some.0, [7, 0, 1, 0, 3, 4, 5, 6, 8, 0, 2, 0, 0]);
        assert_eq!(none.1, some.1);
    }

    #[test]
    fn a_treasury_that_is_short_has_no_witness() {
        let short = Witnesses { free: Micros(-1), ..Witnesses::default() };
        assert!(matches!(short.values(), Err(Error::TreasuryShort(Micros(1)))));
    }
}
