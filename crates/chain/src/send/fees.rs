//! What a transaction offers for its gas, and when that has to be raised.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::SendError;

/// Covers six full blocks in a row. Beyond that the fee is raised.
const BASE_FEE_HEADROOM: u128 = 2;
/// The most that a transaction offers for a unit of gas, base fee and tip together, unless another cap is set.
pub const DEFAULT_MAX_FEE_GWEI: u64 = 200;
/// An endpoint suggests the tip that recent blocks paid, which one transfer of a stranger can set. So a suggestion
/// is followed only up to this part of the cap, until the transaction is [held up](Market::after).
const CAP_PER_TIP: u128 = 20;
/// By default geth refuses a transaction whose gas may cost more than one ether.
const GETH_FEE_CAP_WEI: u128 = 10u128.pow(18);
const WEI_PER_GWEI: u128 = 1_000_000_000;

static MAX_FEE_GWEI: AtomicU64 = AtomicU64::new(DEFAULT_MAX_FEE_GWEI);

/// Sets the cap of every [`Watcher`](super::Watcher) that this process starts from now on.
pub fn set_max_fee_gwei(gwei: u64) {
    MAX_FEE_GWEI.store(gwei, Relaxed);
}

pub(super) fn max_fee_gwei() -> u64 {
    MAX_FEE_GWEI.load(Relaxed)
}

/// What gas costs just now, and the most that we pay for it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Market {
    pub base_fee_wei: u128,
    pub priority_fee_wei: u128,
    pub max_fee_gwei: u64,
    /// How many times the limit on the tip has been doubled.
    pub tip_doublings: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Fees {
    pub max_wei: u128,
    pub priority_wei: u128,
}

impl Market {
    pub fn fees(self) -> Fees {
        let priority_wei = self.tip_wei();
        self.offer(Fees { max_wei: self.base_fee_wei * BASE_FEE_HEADROOM + priority_wei, priority_wei })
    }

    /// With less headroom, if that keeps a large transaction within what geth accepts.
    pub fn fees_for(self, gas_limit: u64) -> Fees {
        let fees = self.fees();
        let lean =
            Fees { max_wei: fees.max_wei.min(GETH_FEE_CAP_WEI / u128::from(gas_limit.max(1))), ..fees };
        if self.has_outgrown(lean) || lean.max_wei < lean.priority_wei { fees } else { lean }
    }

    /// A stranger can move the suggested tip, so an account that cannot afford it goes by this market.
    pub fn without_tip(self) -> Self {
        Self { priority_fee_wei: 0, ..self }
    }

    /// For an account that has stood still for so many bumps. The suggested tip may then be what the ledger really
    /// wants, so twice as much of it is followed with each.
    pub fn after(self, bumps: u32) -> Self {
        Self { tip_doublings: bumps, ..self }
    }

    /// Whether these fees may not do for the next block, whose base fee can be an eighth higher.
    pub fn has_outgrown(self, fees: Fees) -> bool {
        let needed_wei = self.base_fee_wei + self.base_fee_wei / 8 + self.tip_wei();
        fees.max_wei < needed_wei || fees.priority_wei < self.tip_wei()
    }

    /// The market's fees after so many bumps, as far as the cap allows.
    pub fn bid(self, bumps: u32) -> Fees {
        self.offer((0..bumps).fold(self.fees(), |fees, _| fees.bumped()))
    }

    /// Fees of at least `bid` that replace a transaction with the `old` ones, unless the cap leaves no room for that.
    pub fn replacing(self, old: Fees, bid: Fees) -> Option<Fees> {
        (old.bumped().max_wei <= self.cap_wei()).then(|| self.offer(old.bumped().at_least(bid)))
    }

    /// The error for a transaction that cannot get into a block at the cap.
    pub fn check(self) -> Result<(), SendError> {
        if self.base_fee_wei <= self.cap_wei() {
            return Ok(());
        }
        let base_fee_gwei = self.base_fee_wei.div_ceil(WEI_PER_GWEI) as u64;
        Err(SendError::TooDear { base_fee_gwei, max_fee_gwei: self.max_fee_gwei })
    }

    fn cap_wei(self) -> u128 {
        u128::from(self.max_fee_gwei) * WEI_PER_GWEI
    }

    fn tip_wei(self) -> u128 {
        self.priority_fee_wei.min((self.cap_wei() / CAP_PER_TIP) << self.tip_doublings)
    }

    /// Fees that leave no room for a replacement under the cap are the last offer, so that one holds nothing back.
    fn offer(self, fees: Fees) -> Fees {
        if fees.bumped().max_wei <= self.cap_wei() {
            return fees;
        }
        let priority_wei = fees.priority_wei.max(self.priority_fee_wei).min(self.cap_wei());
        Fees { max_wei: self.cap_wei(), priority_wei }
    }
}

impl Fees {
    /// Enough to replace a transaction with these fees. Clients want a tenth more of both.
    fn bumped(self) -> Self {
        let bump = |wei: u128| wei.saturating_add(wei / 8 + 1);
        Self { max_wei: bump(self.max_wei), priority_wei: bump(self.priority_wei) }
    }

    fn at_least(self, other: Self) -> Self {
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

    /// A replacement must raise both fees by a tenth, so near the cap there is room for few, or for none.
    #[test]
    fn a_transaction_comes_to_offer_any_tip_that_fits_under_the_cap_beside_the_base_fee() {
        for (base, tip) in (0..200).flat_map(|base| (0..=200 - base).map(move |tip| (base, tip))) {
            let (base_fee_wei, priority_fee_wei) = (base * WEI_PER_GWEI, tip * WEI_PER_GWEI);
            let market = Market { base_fee_wei, priority_fee_wei, max_fee_gwei: 200, tip_doublings: 0 };
            let last = (0..=8).fold(market.fees(), |old, bumps| {
                let market = market.after(bumps);
                market.replacing(old, market.bid(bumps)).filter(|_| market.has_outgrown(old)).unwrap_or(old)
            });
            let offered_wei = last.priority_wei.min(last.max_wei - base_fee_wei);
            assert!(offered_wei >= priority_fee_wei, "{last:?} at a base fee of {base} and a tip of {tip}");
        }
    }

    #[test]
    fn a_stranger_who_sets_the_suggestion_gets_a_twentieth_of_the_cap_or_at_most_the_base_fee_and_a_half() {
        for base_fee_wei in (0..=200).map(|gwei| gwei * WEI_PER_GWEI) {
            let market =
                Market { base_fee_wei, priority_fee_wei: u128::MAX, max_fee_gwei: 200, tip_doublings: 0 };
            let fees = market.fees();
            let paid_wei = fees.priority_wei.min(fees.max_wei - base_fee_wei);
            let most_wei =
                if base_fee_wei < 80 * WEI_PER_GWEI { 10 * WEI_PER_GWEI } else { base_fee_wei * 3 / 2 };
            assert!(paid_wei <= most_wei, "{fees:?} at {base_fee_wei}");
        }
    }

    #[test]
    fn a_full_batch_stays_within_geths_cap_for_as_long_as_that_can_pay_for_the_next_block() {
        for base_fee_wei in (0..=52).map(|gwei| gwei * WEI_PER_GWEI) {
            let market =
                Market { base_fee_wei, priority_fee_wei: WEI_PER_GWEI, max_fee_gwei: 200, tip_doublings: 0 };
            let fees = market.fees_for(1 << 24);
            assert!(fees.max_wei << 24 <= 10u128.pow(18) && !market.has_outgrown(fees), "{fees:?}");
            assert_eq!(market.fees_for(100_000), market.fees());
        }
    }

    proptest! {
        #[test]
        fn raised_fees_replace_the_old_ones_and_are_not_raised_again(before: [u64; 2], after: [u64; 2]) {
            let market = |[base, tip]: [u64; 2]| Market { base_fee_wei: base.into(), priority_fee_wei: tip.into(), max_fee_gwei: u64::MAX, tip_doublings: 0 };
            let (old, now) = (market(before).fees(), market(after));
            let new = now.replacing(old, now.fees()).unwrap();
            prop_assert!(new.max_wei * 10 > old.max_wei * 11 && new.priority_wei * 10 > old.priority_wei * 11);
            prop_assert!(new.priority_wei <= new.max_wei && !now.has_outgrown(new));
        }

        #[test]
        fn no_market_and_no_number_of_raises_takes_fees_above_the_cap(
            max_fee_gwei in 1..1_000u64,
            markets in proptest::collection::vec((0..1u128 << 41, any::<u128>(), 0..9u32), 1..100),
        ) {
            let mut offered = None;
            for (base_fee_wei, priority_fee_wei, bumps) in markets {
                let market = Market { base_fee_wei, priority_fee_wei, max_fee_gwei, tip_doublings: bumps };
                let bid = market.bid(bumps);
                let fees = offered.map_or(bid, |old| market.replacing(old, bid).unwrap_or(old));
                prop_assert!(fees.priority_wei <= fees.max_wei && fees.max_wei <= market.cap_wei());
                offered = Some(fees);
            }
        }
    }
}
