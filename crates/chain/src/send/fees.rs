//! What a transaction offers for its gas, and when that has to be raised.

/// Covers six full blocks in a row. Beyond that the fee is raised.
const BASE_FEE_HEADROOM: u128 = 2;

/// What gas costs just now.
#[derive(Clone, Copy, Debug)]
pub(super) struct Market {
    pub base_fee_wei: u128,
    pub priority_fee_wei: u128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Fees {
    pub max_wei: u128,
    pub priority_wei: u128,
}

impl Market {
    pub fn fees(self) -> Fees {
        let max_wei = (self.base_fee_wei * BASE_FEE_HEADROOM).saturating_add(self.priority_fee_wei);
        Fees { max_wei, priority_wei: self.priority_fee_wei }
    }

    /// Whether these fees may not do for the next block, whose base fee can be an eighth higher.
    pub fn has_outgrown(self, fees: Fees) -> bool {
        let needed_wei = (self.base_fee_wei + self.base_fee_wei / 8).saturating_add(self.priority_fee_wei);
        fees.max_wei < needed_wei || fees.priority_wei < self.priority_fee_wei
    }
}

impl Fees {
    /// Enough to replace a transaction with these fees. Clients want a tenth more of both.
    pub fn bumped(self) -> Self {
        let bump = |wei: u128| wei.saturating_add(wei / 8 + 1);
        Self { max_wei: bump(self.max_wei), priority_wei: bump(self.priority_wei) }
    }

    pub fn at_least(self, other: Self) -> Self {
        Self {
            max_wei: self.max_wei.max(other.max_wei),
            priority_wei: self.priority_wei.max(other.priority_wei),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn raised_fees_replace_the_old_ones_and_are_not_raised_again(before: [u64; 2], after: [u64; 2]) {
            let market = |[base, tip]: [u64; 2]| Market { base_fee_wei: base.into(), priority_fee_wei: tip.into() };
            let (old, now) = (market(before).fees(), market(after));
            let new = old.bumped().at_least(now.fees());
            prop_assert!(new.max_wei * 10 > old.max_wei * 11 && new.priority_wei * 10 > old.priority_wei * 11);
            prop_assert!(new.priority_wei <= new.max_wei && !now.has_outgrown(new));
        }
    }
}
