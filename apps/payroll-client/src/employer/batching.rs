//! How many workers go into one step.

use crate::{firm::Record, worker::MOST_UNSUMMED};

// Measured in contracts/test/payroll/{Costs,Batches}.t.sol, and rounded up.
const STEP_GAS: u64 = 1_200_000;
/// The last batch may ask for the funding too.
const PAY_STEP_GAS: u64 = 2_000_000;
const DEBTOR_GAS: u64 = 350_000;
pub const LINK_GAS: u64 = 35_000;
const CARRYING_GAS: u64 = 150_000;
const UNSUMMED_GAS: u64 = 15_000;

/// Larger batches save little gas, and each worker downloads its batch for its note.
pub const REGULAR: Batching = Batching { workers: 64, gas_each: 170_000, step_gas: PAY_STEP_GAS };
pub const ITEMISED: Batching = Batching { workers: 24, gas_each: 250_000, step_gas: PAY_STEP_GAS };
pub const TERMS: Batching = Batching { workers: 32, gas_each: 480_000, step_gas: STEP_GAS };
/// New terms for workers who may owe an advance.
pub const WITH_CREDIT: Batching = Batching { workers: 25, gas_each: 600_000, step_gas: STEP_GAS };
pub const TERMS_AND_PROFILE: Batching = Batching { workers: 12, gas_each: 1_250_000, step_gas: STEP_GAS };
pub const LINKS: Batching = Batching { workers: 200, gas_each: LINK_GAS, step_gas: STEP_GAS };

#[derive(Clone, Copy)]
pub struct Batching {
    /// The most on any ledger.
    pub workers: usize,
    gas_each: u64,
    step_gas: u64,
}

impl Batching {
    pub fn gas(&self, workers: usize) -> Option<u64> {
        Some(self.step_gas + self.gas_each * workers as u64)
    }

    /// How many fit into a transaction of so much gas.
    pub fn within(&self, gas: u64) -> usize {
        (gas.saturating_sub(self.step_gas) / self.gas_each).clamp(1, self.workers as u64) as usize
    }

    /// With so much more gas for each worker.
    pub fn plus(self, gas: u64) -> Self {
        Self { gas_each: self.gas_each + gas, ..self }
    }

    pub fn for_debtors(self, may_have_any: bool) -> Self {
        match may_have_any {
            true => Self { workers: self.workers.min(WITH_CREDIT.workers), ..self.plus(DEBTOR_GAS) },
            false => self,
        }
    }
}

/// What a worker's first row in a table takes, if earlier code has paid it. Any longer backlog is summed up first.
pub fn carrying_gas(Record { worker, unsummed, .. }: &Record) -> u64 {
    match worker.paidAt.is_zero() {
        true => 0,
        false => CARRYING_GAS + UNSUMMED_GAS * u64::from(MOST_UNSUMMED.min(*unsummed)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_is_as_large_as_its_gas_allows_and_no_larger() {
        for kind in [
            REGULAR,
            ITEMISED,
            ITEMISED.for_debtors(true),
            TERMS,
            WITH_CREDIT,
            TERMS_AND_PROFILE.plus(LINK_GAS),
            LINKS,
        ] {
            assert_eq!(kind.within(1 << 24), kind.workers);
            for gas in (3_000_000..=1 << 24).step_by(50_000) {
                assert!(kind.gas(kind.within(gas)) <= Some(gas));
            }
        }
    }
}
