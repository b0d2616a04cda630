//! Hands out jobs, and takes in ciphertexts.

use std::{cmp::Reverse, collections::BinaryHeap, io};

use alloy_primitives::map::HashSet;
use bytes::Bytes;
use veilpay_protocol::{Digest, Handle, Vote};

use super::Engine;
use crate::{
    Archive, Computed, Job, JobId, Step,
    archive::lost,
    graph::{Entry, Node},
    policy::CostClass,
    queue::Turn,
    shortcut::is_partial_sum,
};

/// Unrelated operations are packed together up to this much, so that a round trip to a worker is worth it.
const SMALL_JOB_US: u64 = 40_000;
/// A job is never interrupted, so this is also the longest that urgent work waits for a slot.
const LARGE_JOB_US: u64 = 300_000;
/// Best effort takes every idle slot, and must soon give it back.
const LARGE_BEST_EFFORT_JOB_US: u64 = 100_000;
const MAX_STEPS: usize = 256;

#[derive(Default)]
struct Draft {
    steps: Vec<Step>,
    results: HashSet<Handle>,
    work_us: u64,
}

impl Draft {
    fn has_room(&self, limit_us: u64) -> bool {
        self.work_us < limit_us && self.steps.len() < MAX_STEPS
    }
}

impl<A: Archive> Engine<A> {
    /// The most urgent work, for a slot that is free. Every job must end in [`Self::finish`].
    pub fn next_job(&mut self) -> io::Result<Option<Job>> {
        let mut draft = Draft::default();
        if self.queue.is_best_efforts_turn() {
            self.draw(&mut draft, Turn::BEST_EFFORT)?;
        }
        // While it catches up, a turn may hold nothing but work that is left to be adopted.
        while draft.steps.is_empty()
            && let Some(turn) = self.queue.covered_turn(&self.graph)
        {
            self.draw(&mut draft, turn)?;
        }
        if draft.steps.is_empty() && !self.queue.is_best_efforts_turn() {
            self.draw(&mut draft, Turn::BEST_EFFORT)?;
        }
        if draft.steps.is_empty() {
            return Ok(None);
        }

        let Draft { steps, results: mut at_hand, .. } = draft;
        let used = steps.iter().flat_map(|step| step.operation.operands());
        let operands = used.filter(|&operand| at_hand.insert(operand));
        let operands =
            operands.map(|operand| Ok((operand, self.ciphertext(operand)?))).collect::<io::Result<_>>()?;
        self.next_job += 1;
        self.jobs.insert(self.next_job, steps.iter().map(|step| step.result).collect());
        Ok(Some(Job { id: self.next_job, operands, steps }))
    }

    fn draw(&mut self, draft: &mut Draft, turn: Turn) -> io::Result<()> {
        let limit_us = if turn == Turn::BEST_EFFORT { LARGE_BEST_EFFORT_JOB_US } else { LARGE_JOB_US };
        if turn == Turn::BEST_EFFORT {
            self.fill_window()?;
        }
        while draft.has_room(SMALL_JOB_US)
            && let Some(first) = self.queue.pop(&self.graph, turn)
        {
            self.extend(draft, first, limit_us);
        }
        self.queue.spend(turn, draft.work_us);
        Ok(())
    }

    /// Adds `first`, and then what it makes possible and is at least as urgent, in ledger order. A shortcut goes
    /// first, or the links that it skips would hold it up whenever a request had raised them before it was made.
    fn extend(&mut self, draft: &mut Draft, first: Handle, limit_us: u64) {
        let Some(&Node { priority, position, due_us, .. }) = self.graph.get(first) else { return };
        let due_us = due_us.max(self.queue.now_us());
        let mut candidates = BinaryHeap::from([Reverse((false, position, first))]);
        while draft.has_room(limit_us)
            && let Some(Reverse((.., handle))) = candidates.pop()
        {
            let Some(node) = self.graph.ready_after(handle, |operand| draft.results.contains(&operand))
            else {
                continue;
            };
            if self.is_catching_up && self.is_recorded(node) {
                continue;
            }
            for &dependent in &node.dependents {
                let urgent = self
                    .graph
                    .get(dependent)
                    .filter(|next| next.priority >= priority && next.due_us <= due_us);
                let is_serial = |next: &Node| !next.operation.operands().any(is_partial_sum);
                candidates.extend(urgent.map(|next| Reverse((is_serial(next), next.position, dependent))));
            }
            let pad_us = self.capacity.costs.pad_us(&node.operation);
            draft.steps.push(Step { result: handle, operation: node.operation.clone(), pad_us });
            draft.results.insert(handle);
            draft.work_us += node.work_us;
            self.graph.set_running(handle, true);
        }
    }

    fn is_recorded(&self, node: &Node) -> bool {
        let block = node.home.number;
        node.is_listed_in(block) && self.blocks.open.get(&block).is_some_and(|open| open.was_recorded)
    }

    fn ciphertext(&self, operand: Handle) -> io::Result<Bytes> {
        let found = match self.partial_sums.get(&operand) {
            Some(sum) => Some(sum.clone()),
            None => self.archive.row(operand)?.map(|row| row.ciphertext),
        };
        found.ok_or_else(|| lost(operand))
    }

    /// Ends a job. Steps that have no result are queued again, so a failed job ends with none.
    pub fn finish(&mut self, job: JobId, results: Vec<Computed>) {
        let steps = self.jobs.remove(&job).unwrap_or_default();
        self.evaluated(results);
        for handle in steps {
            self.graph.set_running(handle, false);
            self.queue.offer(&self.graph, handle);
        }
    }

    /// Takes in results of one of this operator's own workers, however late they come.
    pub fn evaluated(&mut self, results: Vec<Computed>) {
        for result in results {
            let extra = is_partial_sum(result.handle);
            if let Some(pad_us) = self.resolve(result) {
                *if extra { &mut self.counters.extra_adds } else { &mut self.counters.evaluated } += 1;
                self.counters.owed_pad_us += pad_us;
            }
        }
    }

    /// Takes in ciphertexts that the caller has checked against a recorded checkpoint.
    pub fn adopt(&mut self, accepted: Vec<Computed>) {
        for result in accepted {
            if let Some(pad_us) = self.resolve(result) {
                self.counters.adopted += 1;
                self.counters.adopted_pad_us += pad_us;
            }
        }
    }

    /// Returns the operation's pad, or `None` if the handle is abandoned or already resolved.
    fn resolve(&mut self, Computed { handle, ciphertext }: Computed) -> Option<u64> {
        let (node, expected) = (self.graph.remove(handle), self.graph.take_expected(handle));
        let of_node = node.as_ref().map(|node| (node.home, CostClass::of(&node.operation)));
        let of_expected = expected.as_ref().map(|expected| (expected.home, expected.cost));
        let (home, cost) = of_node.into_iter().chain(of_expected).min_by_key(|&(home, _)| home)?;
        if is_partial_sum(handle) {
            self.partial_sums.insert(handle, ciphertext);
        } else {
            self.votes.push(Vote { handle, digest: Digest::of(&ciphertext) });
            self.archive.put(home, cost.is_rejected(&ciphertext), Computed { handle, ciphertext });
            node.iter().flat_map(|node| &node.entries).for_each(|&entry| self.fill(entry));
        }
        let dependents = node.iter().flat_map(|node| &node.dependents);
        for &dependent in dependents.chain(expected.iter().flat_map(|expected| &expected.dependents)) {
            self.queue.offer(&self.graph, dependent);
        }
        Some(self.capacity.costs.of_class_us(cost))
    }

    fn fill(&mut self, entry: Entry) {
        match entry {
            Entry::Covered(block) => {
                self.blocks
                    .open
                    .get_mut(&block)
                    .expect("a batch is open while an entry is missing")
                    .missing -= 1;
                self.complete_if_done(block);
            }
            Entry::BestEffort(program) => self.backlog.fill(program),
        }
    }
}
