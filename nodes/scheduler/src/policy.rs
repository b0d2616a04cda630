//! What an operator can do, and how it shares that out. `journal/lanes.md` has the evidence.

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
            Operation::Input(_) | Operation::BatchedInput(..) => Self::Input,
            Operation::Mul(..) | Operation::Fold(_) | Operation::Both(..) => Self::Mul,
            Operation::Constant(_)
            | Operation::Add(..)
            | Operation::Sub(..)
            | Operation::Neg(_)
            | Operation::Verdict(_) => Self::Add,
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
        let arithmetic_us = match operation {
            Operation::Input(_) => 1000,
            Operation::Verdict(batch) => 1000 + batch.bytes.len() as u64 / 4,
            _ => 50,
        };
        self.pad_us(operation) + arithmetic_us
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capacity {
    /// Operations that can run at once.
    pub slots: u64,
    pub costs: Costs,
}

/// Who may go out of turn among the work of one priority, and how much.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LanePolicy {
    /// Work gets into the lane once it has waited this long.
    pub after_blocks: u64,
    /// The most of the slots' time that the lane may take.
    pub percent: u64,
    /// It can save up what it earns in this long, to absorb a few sponsors that arrive at once.
    pub savings_s: u64,
    /// It is open to the lightest sponsors that together brought this much of such work lately.
    pub lightest_percent: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policy {
    /// Small firms' payslips pass those of large firms.
    pub awaited_lane: LanePolicy,
    /// An advance does not wait for a rush to end.
    pub requested_lane: LanePolicy,
    /// Nor does a statement, at an operator that payslips alone would fill.
    pub statement_lane: LanePolicy,
    /// Nor do most firms' totals, if the rush is long.
    pub total_lane: LanePolicy,
    /// The largest firms' totals do, since each would hold up thousands of statements. See `journal/long-totals.md`.
    pub long_total_lane: LanePolicy,
    /// Covered work that has waited this long goes first, so that no checkpoint waits for ever.
    pub ageing_blocks: u64,
    /// The most of the slots' time that such work may take out of turn if it was parked behind a long chain. It is also
    /// what one sponsor's late payslips may take from other payslips.
    pub saved_percent: u64,
    /// A payslip or a statement is late if all slots have worked for this long between its payment and its request. That leaves a
    /// reader time to wait for finality.
    pub late_after_s: u64,
    /// The most of the slots' time that parked work may take in its turn, while other covered work is waiting.
    pub parked_percent: u64,
    /// A shortcut must promise to be this many times as fast.
    pub least_speedup: u64,
    /// The share of the slots' time that best-effort work gets while covered work is waiting.
    pub best_effort_percent: u64,
    /// The memory for best-effort programs that are being computed. The rest wait on disk.
    pub best_effort_window_bytes: u64,
    /// Once the undone operations take this much memory, further blocks are left on the ledger. Before that, those that
    /// nobody waits for go to disk.
    pub max_backlog_bytes: u64,
    /// So many of a block's go there and come back together.
    pub operations_per_page: usize,
    /// An operator that catches up leaves blocks on the ledger from this much memory on, while it has recorded work to copy.
    pub max_copying_bytes: u64,
    /// An awaited chain that would take longer than this is worth summing in parallel, and what waits for it is parked.
    pub long_chain_ms: u64,
    /// The same for a firm's totals, whose extra additions would stand ahead of other firms' totals and of checkpoints.
    pub long_total_ms: u64,
    /// So many of a block's covered results are looked for on disk. A repeat that goes unnoticed is only computed, and
    /// padded, again.
    pub look_ups_per_block: usize,
    /// The network has two executors. The second cannot see the first's debts, so a program may use results of
    /// unfinished best-effort work that it does not name.
    pub has_two_executors: bool,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            awaited_lane: LanePolicy { after_blocks: 4, percent: 50, savings_s: 2, lightest_percent: 25 },
            requested_lane: LanePolicy { after_blocks: 6, percent: 8, savings_s: 1, lightest_percent: 100 },
            statement_lane: LanePolicy { after_blocks: 10, percent: 8, savings_s: 1, lightest_percent: 100 },
            total_lane: LanePolicy { after_blocks: 90, percent: 6, savings_s: 2, lightest_percent: 100 },
            long_total_lane: LanePolicy { after_blocks: 90, percent: 6, savings_s: 2, lightest_percent: 25 },
            ageing_blocks: 1800,
            saved_percent: 6,
            late_after_s: 8,
            parked_percent: 50,
            least_speedup: 2,
            best_effort_percent: 2,
            best_effort_window_bytes: 32 << 20,
            max_backlog_bytes: 3_600_000_000,
            operations_per_page: 256,
            max_copying_bytes: 256 << 20,
            long_chain_ms: 3000,
            long_total_ms: 30_000,
            look_ups_per_block: 256,
            has_two_executors: false,
        }
    }
}
