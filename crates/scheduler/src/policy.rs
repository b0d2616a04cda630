//! What an operator can do, and how it shares that out. `journal/scheduling.md` has the evidence.

use veilpay_protocol::Operation;

/// The pad of each kind of operation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Costs {
    pub add_us: u64,
    pub mul_us: u64,
    pub input_us: u64,
}

impl Costs {
    pub fn pad_us<T>(&self, operation: &Operation<T>) -> u64 {
        match operation {
            Operation::Input(_) => self.input_us,
            Operation::Mul(..) | Operation::Fold(_) => self.mul_us,
            Operation::Constant(_) | Operation::Add(..) | Operation::Sub(..) | Operation::Neg(_) => {
                self.add_us
            }
        }
    }

    /// The pad plus a rough figure for the arithmetic, so that plans stay sensible with no pad at all.
    pub(crate) fn work_us<T>(&self, operation: &Operation<T>) -> u64 {
        self.pad_us(operation) + if matches!(operation, Operation::Input(_)) { 1000 } else { 50 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capacity {
    /// Operations that can run at once.
    pub slots: u64,
    pub costs: Costs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policy {
    /// Work that nobody asked for ranks as if it had been requested this long after it was emitted.
    pub ageing_s: u64,
    /// A request is put back by this many times as long as it would keep all slots busy.
    pub patience: u64,
    /// A shortcut must promise to be this many times as fast.
    pub least_speedup: u64,
    /// A tenant is small while its recent operations would keep all slots busy for less than this.
    pub small_tenant_ms: u64,
    /// So are the smallest tenants that together sent this much of the recent work.
    pub small_tenants_percent: u64,
    /// The most of the slots' time that small tenants may take ahead of their turn.
    pub lane_percent: u64,
    /// A request gets into the lane only after this many blocks. Until then finality hides its wait.
    pub lane_after_blocks: u64,
    /// Once the undone operations take this much memory, further blocks are left on the ledger.
    pub max_backlog_bytes: u64,
    /// An awaited chain that would take longer than this is worth summing in parallel.
    pub long_chain_ms: u64,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            ageing_s: 1800,
            patience: 40,
            least_speedup: 2,
            small_tenant_ms: 1000,
            small_tenants_percent: 25,
            lane_percent: 50,
            lane_after_blocks: 3,
            max_backlog_bytes: 3_600_000_000,
            long_chain_ms: 3000,
        }
    }
}
