//! What an operator can do, and how it shares that out. `journal/scheduling.md` has the evidence.

use veilpay_protocol::Operation;

/// The pad of each kind of operation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Costs {
    pub add_us: u64,
    pub mul_us: u64,
    pub input_us: u64,
}

/// Which of the [`Costs`] an operation has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CostClass {
    Add,
    Mul,
    Input,
}

impl CostClass {
    pub fn of<T>(operation: &Operation<T>) -> Self {
        match operation {
            Operation::Input(_) => Self::Input,
            Operation::Mul(..) | Operation::Fold(_) => Self::Mul,
            Operation::Constant(_) | Operation::Add(..) | Operation::Sub(..) | Operation::Neg(_) => Self::Add,
        }
    }

    /// Whether this is the result of an input whose proof failed.
    pub fn is_rejected(self, ciphertext: &[u8]) -> bool {
        self == Self::Input && ciphertext.iter().all(|&byte| byte == 0)
    }
}

impl Costs {
    pub fn pad_us<T>(&self, operation: &Operation<T>) -> u64 {
        self.of_class_us(CostClass::of(operation))
    }

    pub(crate) fn of_class_us(&self, class: CostClass) -> u64 {
        match class {
            CostClass::Add => self.add_us,
            CostClass::Mul => self.mul_us,
            CostClass::Input => self.input_us,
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
    /// Covered work that nobody asked for ranks as a payslip would that came this much later.
    pub ageing_s: u64,
    /// So does a requested handle that its contract did not mark.
    pub request_delay_s: u64,
    /// An unmarked request is put back further, by this many seconds for each core-second that it needs. An
    /// operator's slots play no part, so that large and small operators put it in the same place.
    pub patience: u64,
    /// A shortcut must promise to be this many times as fast.
    pub least_speedup: u64,
    /// A sponsor is small while its recent operations would keep all slots busy for less than this.
    pub small_sponsor_ms: u64,
    /// So are the smallest sponsors that together sent this much of the recent work.
    pub small_sponsors_percent: u64,
    /// The most of the slots' time that small sponsors may take ahead of their turn.
    pub lane_percent: u64,
    /// The same for their requests that are not marked, which pass only others of that kind.
    pub unmarked_lane_percent: u64,
    /// A request gets into the lane only after this many blocks. Until then finality hides its wait.
    pub lane_after_blocks: u64,
    /// A requested sum that has waited this many blocks is taken like a payslip.
    pub escalate_after_blocks: u64,
    /// That is, if it would keep all slots busy for no longer than this.
    pub escalate_up_to_ms: u64,
    /// The share of the slots' time that best-effort work gets while covered work is waiting.
    pub best_effort_percent: u64,
    /// The memory for best-effort programs that are being computed. The rest wait on disk.
    pub best_effort_window_bytes: u64,
    /// Once the undone operations take this much memory, further blocks are left on the ledger.
    pub max_backlog_bytes: u64,
    /// The same for an operator that catches up, while it has recorded work to copy.
    pub max_copying_bytes: u64,
    /// An awaited chain that would take longer than this is worth summing in parallel.
    pub long_chain_ms: u64,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            ageing_s: 1800,
            request_delay_s: 600,
            patience: 16,
            least_speedup: 2,
            small_sponsor_ms: 100,
            small_sponsors_percent: 25,
            lane_percent: 50,
            unmarked_lane_percent: 5,
            lane_after_blocks: 3,
            escalate_after_blocks: 85,
            escalate_up_to_ms: 100,
            best_effort_percent: 2,
            best_effort_window_bytes: 32 << 20,
            max_backlog_bytes: 3_600_000_000,
            max_copying_bytes: 256 << 20,
            long_chain_ms: 3000,
        }
    }
}
