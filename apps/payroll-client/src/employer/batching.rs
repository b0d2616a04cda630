//! How many workers go into one step.

// Measured in contracts/test/payroll/{Costs,Batches}.t.sol, and rounded up.
const STEP_GAS: u64 = 1_200_000;
pub const REGULAR: Batching = Batching { workers: 32, gas_each: 480_000 };
pub const ITEMISED: Batching = Batching { workers: 9, gas_each: 1_300_000 };
pub const TERMS: Batching = Batching { workers: 32, gas_each: 480_000 };
/// Regular pay, or new terms, for workers who may owe an advance. Who does owe can change after a proposal.
pub const WITH_CREDIT: Batching = Batching { workers: 25, gas_each: 600_000 };
pub const TERMS_AND_PROFILE: Batching = Batching { workers: 12, gas_each: 1_250_000 };

pub struct Batching {
    /// The most on any ledger.
    pub workers: usize,
    gas_each: u64,
}

impl Batching {
    pub fn gas(&self, workers: usize) -> Option<u64> {
        Some(STEP_GAS + self.gas_each * workers as u64)
    }

    /// How many fit into a transaction of so much gas.
    pub fn within(&self, gas: u64) -> usize {
        (gas.saturating_sub(STEP_GAS) / self.gas_each).clamp(1, self.workers as u64) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_is_as_large_as_its_gas_allows_and_no_larger() {
        for kind in [REGULAR, ITEMISED, TERMS, WITH_CREDIT, TERMS_AND_PROFILE] {
            assert_eq!(kind.within(1 << 24), kind.workers);
            for gas in (3_000_000..=1 << 24).step_by(50_000) {
                assert!(kind.gas(kind.within(gas)) <= Some(gas));
            }
        }
    }
}
