//! Counts the ledger's operations, and knows which of them no checkpoint covers yet.

use std::collections::{BTreeMap, HashSet, VecDeque};

use tokio::time::Instant;
use veilpay_protocol::{BatchId, Handle, Program, Tier};

use crate::measure::{Cost, Operations};

/// What one block holds for the counter.
pub struct BlockSummary {
    number: u64,
    seen_at: Instant,
    operations: Vec<(Handle, Cost, Tier)>,
    /// The batches whose checkpoints it records.
    pub recorded: Vec<BatchId>,
}

impl BlockSummary {
    pub fn new(number: u64, seen_at: Instant) -> Self {
        Self { number, seen_at, operations: Vec::new(), recorded: Vec::new() }
    }

    pub fn push(&mut self, program: &Program) {
        self.push_some(program, |_| true);
    }

    pub fn push_some(&mut self, program: &Program, counts: impl Fn(Handle) -> bool) {
        let (tier, counted) = (program.tier(), program.computations.iter().filter(|it| counts(it.result)));
        self.operations.extend(counted.map(|it| (it.result, Cost::of(&it.operation), tier)));
    }
}

#[derive(Default)]
pub struct OperationCounter {
    not_final: VecDeque<BlockSummary>,
    /// The first 8 bytes of each handle. Among a whole payday's 40 million, two collide in 1 run of 20,000.
    finalized_handles: HashSet<u64>,
    /// How many operations each finalized batch holds, until its checkpoint is recorded for good.
    unrecorded: BTreeMap<BatchId, usize>,
    pub operations: Operations,
    /// Those of them that were best effort when they were first emitted.
    pub best_effort: Operations,
    /// The operations one by one, if this counter lists them.
    list: Option<Vec<(Handle, Cost)>>,
    pub finalized: u64,
    /// When the newest checkpoint that is now final first appeared in its block.
    pub last_recorded_at: Option<Instant>,
    pub last_block_at: Option<Instant>,
    /// The most by which the newest final block was ahead of one whose covered work had no checkpoint in any block.
    pub most_lag_blocks: u64,
}

fn short(handle: Handle) -> u64 {
    handle.spread()
}

impl OperationCounter {
    /// With room for so many handles. To grow a table of millions would hold up every reader for a moment.
    pub fn expecting(handles: usize) -> Self {
        Self { finalized_handles: HashSet::with_capacity(handles), ..Self::default() }
    }

    /// A counter that also keeps the handles that it counts, for [`Self::listed`].
    pub fn listing() -> Self {
        Self { list: Some(Vec::new()), ..Self::default() }
    }

    /// The distinct operations since the restart, final or not.
    pub fn listed(&self) -> Vec<(Handle, Cost)> {
        let mut seen = HashSet::new();
        let fresh = self
            .not_final
            .iter()
            .flat_map(|summary| &summary.operations)
            .map(|&(handle, cost, _)| (handle, cost));
        let fresh = fresh
            .filter(|(handle, _)| !self.finalized_handles.contains(&short(*handle)) && seen.insert(*handle));
        self.list.iter().flatten().copied().chain(fresh).collect()
    }

    pub fn commit(&mut self, summary: BlockSummary) {
        self.last_block_at = Some(summary.seen_at);
        self.not_final.push_back(summary);
    }

    pub fn revert(&mut self) {
        self.not_final.pop_back();
    }

    /// Finalizes the oldest block that is not final.
    pub fn finalize(&mut self) {
        let Some(summary) = self.not_final.pop_front() else { return };
        self.finalized = summary.number;
        for (handle, cost, tier) in summary.operations {
            *self.unrecorded.entry(BatchId::new(summary.number, tier)).or_default() += 1;
            if self.finalized_handles.insert(short(handle)) {
                self.operations.add(cost);
                if tier == Tier::BestEffort {
                    self.best_effort.add(cost);
                }
                self.list.iter_mut().for_each(|list| list.push((handle, cost)));
            }
        }
        for batch in summary.recorded {
            if self.unrecorded.remove(&batch).is_some() {
                self.last_recorded_at = Some(summary.seen_at);
            }
        }
        let just_recorded = self.just_recorded();
        let mut waiting = self.unrecorded.keys().filter(|batch| !just_recorded.contains(batch));
        let oldest = waiting.find(|batch| batch.tier() == Tier::Covered);
        let lag_blocks = oldest.map_or(0, |batch| self.finalized - batch.block());
        self.most_lag_blocks = self.most_lag_blocks.max(lag_blocks);
    }

    fn just_recorded(&self) -> HashSet<BatchId> {
        self.not_final.iter().flat_map(|summary| &summary.recorded).copied().collect()
    }

    /// Starts counting anew. Handles that set-up made are not counted again if they are emitted again.
    pub fn restart(&mut self) {
        (self.operations, self.best_effort, self.most_lag_blocks) = Default::default();
        self.list.iter_mut().for_each(Vec::clear);
    }

    /// Operations on the ledger, final or not, that no recorded checkpoint covers.
    pub fn backlog(&self) -> usize {
        let just_recorded = self.just_recorded();
        let waiting = self.unrecorded.iter().filter(|(batch, _)| !just_recorded.contains(batch));
        let fresh = self.not_final.iter().map(|summary| summary.operations.len());
        waiting.map(|(_, &count)| count).chain(fresh).sum()
    }

    /// Whether every operation is final and recorded, and no reorganization can undo that.
    pub fn is_drained(&self) -> bool {
        self.unrecorded.is_empty() && self.not_final.iter().all(|summary| summary.operations.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use veilpay_protocol::{B256, Computation, Operation, ProgramId};

    use super::*;

    fn program(handles: &[u8], id: Option<ProgramId>) -> Program {
        let results = handles.iter().map(|&byte| Handle(B256::repeat_byte(byte)));
        let computations = results.map(|result| Computation { result, operation: Operation::Fold(result) });
        Program { id, computations: computations.collect(), ..Program::default() }
    }

    /// With covered operations, and the covered checkpoints of these blocks.
    fn summary(number: u64, handles: &[u8], recorded: &[u64]) -> BlockSummary {
        let recorded = recorded.iter().map(|&block| BatchId::new(block, Tier::Covered)).collect();
        let mut summary = BlockSummary { recorded, ..BlockSummary::new(number, Instant::now()) };
        summary.push(&program(handles, None));
        summary
    }

    #[test]
    fn each_operation_waits_for_the_checkpoint_of_its_own_tier_and_for_no_other() {
        let mut counter = OperationCounter::default();
        let mut mixed = summary(1, &[1], &[]);
        mixed.push(&program(&[2, 3], Some(ProgramId { block: 1, index: 0 })));
        let best_effort_of = |block| vec![BatchId::new(block, Tier::BestEffort)];
        let steps = [
            (mixed, 3),
            (summary(2, &[4], &[1]), 3),
            (BlockSummary { recorded: best_effort_of(2), ..summary(3, &[], &[]) }, 3),
            (BlockSummary { recorded: best_effort_of(1), ..summary(4, &[], &[]) }, 1),
            (summary(5, &[], &[2]), 0),
        ];
        for (summary, backlog) in steps {
            counter.commit(summary);
            counter.finalize();
            assert_eq!((counter.backlog(), counter.is_drained()), (backlog, backlog == 0));
        }
        assert_eq!((counter.operations.total(), counter.best_effort.total()), (4, 2));
    }

    #[test]
    fn the_lag_is_that_of_the_oldest_covered_work_whose_checkpoint_is_in_no_block() {
        let mut counter = OperationCounter::default();
        let mut best_effort = summary(1, &[], &[]);
        best_effort.push(&program(&[1], Some(ProgramId { block: 1, index: 0 })));
        for summary in [best_effort, summary(2, &[2], &[]), summary(3, &[3], &[]), summary(4, &[], &[3])] {
            counter.commit(summary);
            counter.finalize();
        }
        assert_eq!(counter.most_lag_blocks, 2);
        counter.commit(summary(5, &[], &[]));
        counter.commit(summary(6, &[], &[2]));
        (0..2).for_each(|_| counter.finalize());
        assert_eq!(counter.most_lag_blocks, 2);
        counter.restart();
        assert_eq!(counter.most_lag_blocks, 0);
    }

    #[test]
    fn only_distinct_finalized_handles_after_the_restart_count() {
        let mut counter = OperationCounter::default();
        counter.commit(summary(1, &[1], &[]));
        counter.finalize();
        counter.restart();
        counter.commit(summary(2, &[9], &[]));
        counter.revert();
        counter.commit(summary(2, &[1, 2, 2, 3], &[]));
        counter.commit(summary(3, &[4], &[]));
        counter.finalize();
        assert_eq!(counter.operations, Operations { muls: 2, ..Operations::default() });
    }

    #[test]
    fn a_checkpoint_drains_its_block_only_once_it_is_final_itself() {
        let mut counter = OperationCounter::default();
        counter.commit(summary(1, &[1, 2], &[]));
        counter.finalize();
        counter.commit(summary(2, &[], &[1]));
        assert_eq!((counter.backlog(), counter.is_drained()), (0, false));
        counter.revert();
        assert_eq!(counter.backlog(), 2);
        counter.commit(summary(2, &[], &[1]));
        counter.finalize();
        assert!(counter.is_drained() && counter.last_recorded_at.is_some());
    }
}
