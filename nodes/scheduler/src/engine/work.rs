//! Hands out jobs, and takes in ciphertexts.

use std::{cmp::Reverse, collections::BinaryHeap, io};

use veilpay_protocol::{Computation, Handle};

use super::{Engine, paging::PAGES_PER_CALL};
use crate::{
    Archive, Assignment, Computed, Home, JobId, Presence,
    archive::lost,
    graph::{Entry, Node, NodeId, Priority},
    plan::{LARGE_JOB_US, Steps},
    policy::CostClass,
    queue::Turn,
    shortcut::is_partial_sum,
};

/// Unrelated tasks are packed together up to this much, so that a round trip to a worker is worth it.
const SMALL_JOB_US: u64 = 40_000;
/// Work that has a lower priority than an advance is packed up to this much for each slot, if that is more. It bounds
/// the jobs a second, and urgent work still finds one of so many slots free at once.
const PATIENT_JOB_US_PER_SLOT: u64 = 200;
/// Best effort takes every idle slot, and must soon give it back.
const LARGE_BEST_EFFORT_JOB_US: u64 = 100_000;
const MAX_STEPS: usize = 256;

#[derive(Default)]
struct Draft {
    id: JobId,
    tasks: Vec<Steps>,
    steps: usize,
    work_us: u64,
    /// It has a verdict, which would hold up a whole table for as long as the rest of its job took.
    is_closed: bool,
}

impl Draft {
    fn has_room(&self, limit_us: u64) -> bool {
        !self.is_closed && self.work_us < limit_us && self.steps < MAX_STEPS
    }

    /// Its last step may go beyond the limit.
    fn has_room_for(&self, node: &Node, limit_us: u64) -> bool {
        self.work_us + node.before_last_us() < limit_us
    }
}

/// Where a ciphertext came from.
#[derive(Clone, Copy)]
enum Source {
    Worker,
    Peer,
}

impl<A: Archive> Engine<A> {
    /// The most urgent work, for a slot that is free. Every job must end in [`Self::finish`] or [`Self::cannot_load`].
    pub fn next_job(&mut self) -> io::Result<Option<Assignment>> {
        self.turn_pages(PAGES_PER_CALL)?;
        let mut draft = Draft { id: self.next_job + 1, ..Draft::default() };
        if self.queue.is_best_efforts_turn() {
            self.draw(&mut draft, Turn::BEST_EFFORT)?;
        }
        self.draw_covered(&mut draft)?;
        if draft.tasks.is_empty() && !self.queue.is_best_efforts_turn() {
            self.draw(&mut draft, Turn::BEST_EFFORT)?;
            // A best-effort program that repeats shelved work brings that back.
            self.draw_covered(&mut draft)?;
        }
        if draft.tasks.is_empty() {
            return Ok(None);
        }

        let Draft { id, tasks, .. } = draft;
        // Only a task's first step can use the partial sum of another.
        let used = tasks.iter().flat_map(|steps| steps[0].operation.operands());
        let partial_sums = used.filter_map(|it| Some((it, self.partial_sums.get(&it)?.clone()))).collect();
        self.next_job = id;
        self.jobs.insert(id, tasks.clone());
        Ok(Some(Assignment { id, tasks, partial_sums, costs: self.capacity.costs }))
    }

    fn draw_covered(&mut self, draft: &mut Draft) -> io::Result<()> {
        // While it catches up, a turn may hold nothing but work that is left to be adopted.
        while draft.tasks.is_empty()
            && let Some(turn) = self.queue.covered_turn(&self.graph)
        {
            self.draw(draft, turn)?;
        }
        Ok(())
    }

    fn draw(&mut self, draft: &mut Draft, turn: Turn) -> io::Result<()> {
        let limit_us = if turn == Turn::BEST_EFFORT { LARGE_BEST_EFFORT_JOB_US } else { LARGE_JOB_US };
        if turn == Turn::BEST_EFFORT {
            self.fill_window()?;
        }
        let small_us = if (Priority::Covered..Priority::Requested).contains(&turn.priority()) {
            (PATIENT_JOB_US_PER_SLOT * self.capacity.slots).clamp(SMALL_JOB_US, LARGE_JOB_US)
        } else {
            SMALL_JOB_US
        };
        let mut is_parked = false;
        while draft.has_room(small_us)
            && let Some(first) = self.queue.pop(&self.graph, turn)
        {
            is_parked |= self.graph.get(first).is_some_and(|it| it.is_parked(self.policy.long_chain_ms));
            self.extend(draft, first, limit_us);
        }
        self.queue.spend(turn, draft.work_us, is_parked);
        Ok(())
    }

    /// Adds `first`, and then what it makes possible and is at least as urgent, in ledger order. A shortcut goes
    /// first, or the links that it skips would hold it up whenever a request had raised them before it was made.
    fn extend(&mut self, draft: &mut Draft, first: NodeId, limit_us: u64) {
        let Some(&Node { priority, position, due_us, .. }) = self.graph.get(first) else { return };
        let (due_us, job) = (due_us.max(self.queue.now_us()), Some(draft.id));
        let mut candidates = BinaryHeap::from([Reverse((false, position, first))]);
        while draft.has_room(limit_us)
            && let Some(Reverse((.., id))) = candidates.pop()
        {
            let is_in_job =
                |need: &NodeId| self.graph.behind(std::slice::from_ref(need)).any(|(_, it)| it.job == job);
            let can_follow = |it: &&Node| {
                it.job.is_none()
                    && (id == first || draft.has_room_for(it, limit_us))
                    && it.needs.iter().all(is_in_job)
            };
            let Some(node) = self.graph.get(id).filter(can_follow) else { continue };
            if self.is_catching_up && self.is_recorded(node) {
                continue;
            }
            for &dependent in &node.dependents {
                let urgent = self
                    .graph
                    .get(dependent)
                    .filter(|next| next.priority >= priority && next.due_us <= due_us);
                let is_serial = |next: &Node| !next.steps[0].operation.operands().any(is_partial_sum);
                candidates.extend(urgent.map(|next| Reverse((is_serial(next), next.position, dependent))));
            }
            draft.tasks.push(node.steps.clone());
            draft.is_closed = node.is_verdict();
            (draft.steps, draft.work_us) = (draft.steps + node.steps.len(), draft.work_us + node.work_us);
            self.graph.get_mut(id).expect("it was just there").job = job;
        }
    }

    fn is_recorded(&self, node: &Node) -> bool {
        let block = node.home.number;
        node.is_listed_in(block) && self.blocks.open.get(&block).is_some_and(|open| open.was_recorded)
    }

    /// Ends a job. Steps that have no result are queued again, so a failed job ends with none.
    pub fn finish(&mut self, job: JobId, results: Vec<Computed>) {
        let tasks = self.jobs.remove(&job).unwrap_or_default();
        let handles = || tasks.iter().flat_map(|steps| steps.iter()).map(|step| step.result);
        let is_whole = self.orphans.is_empty() && handles().eq(results.iter().map(|result| result.handle));
        self.evaluated(results);
        for handle in handles().take_while(|_| !is_whole) {
            if self.orphans.get(&handle) == Some(&job) {
                self.orphans.remove(&handle);
            }
            if let Some((id, _)) = self.graph.maker(handle).filter(|(_, node)| node.job == Some(job)) {
                self.graph.get_mut(id).expect("it was just there").job = None;
                self.queue.offer(&self.graph, id);
            }
        }
    }

    /// Ends a job whose operand the archive lacks. That is an error, unless a reorganization has taken the job's work
    /// away, or the operand has left the disk, or may be best-effort work that a second executor knew nothing of.
    pub fn cannot_load(&mut self, job: JobId, operand: Handle) -> io::Result<()> {
        let tasks = self.jobs.get(&job).cloned().unwrap_or_default();
        self.finish(job, Vec::new());
        let may_come = |engine: &Self| engine.may_hold_best_effort() || engine.graph.is_pending(operand);
        if job <= self.last_job_before_revert {
            return Ok(());
        }
        let lacking = match self.archive.ask_back(operand)? {
            Presence::Coming => Presence::Coming,
            Presence::Here if !self.policy.has_two_executors => return Ok(()),
            Presence::Absent if !(self.policy.has_two_executors && may_come(self)) => {
                return Err(lost(operand));
            }
            _ => Presence::Absent,
        };
        tasks.iter().flat_map(|steps| steps.iter()).try_for_each(|step| self.wait_for_operands(step, lacking))
    }

    /// For those that are `lacking`. Nobody has paid for what is absent, so it is not hurried.
    fn wait_for_operands(&mut self, step: &Computation, lacking: Presence) -> io::Result<()> {
        let may_lack =
            |it: &Handle| (lacking == Presence::Coming || it.table().is_none()) && !is_partial_sum(*it);
        for operand in step.operation.operands().filter(may_lack) {
            let Some((id, node)) = self.graph.maker(step.result) else { break };
            let is_waited_for = self
                .graph
                .behind(&node.needs)
                .chain([(id, node)])
                .any(|(_, it)| it.results().any(|it| it == operand));
            if !is_waited_for && self.archive.ask_back(operand)? == lacking {
                self.graph.wait_for(id, operand);
            }
        }
        Ok(())
    }

    /// Takes in results of one of this operator's own workers, however late they come. Returns those for which it has no
    /// use, which a block that it has yet to see may have.
    pub fn evaluated(&mut self, results: Vec<Computed>) -> Vec<Computed> {
        self.resolve(results, Source::Worker)
    }

    /// Takes in ciphertexts that the caller has checked against a recorded checkpoint.
    pub fn adopt(&mut self, accepted: Vec<Computed>) {
        self.resolve(accepted, Source::Peer);
    }

    /// A handle that is abandoned or already resolved is given back.
    fn resolve(&mut self, results: Vec<Computed>, source: Source) -> Vec<Computed> {
        let (mut results, mut unused) = (results.into_iter(), Vec::new());
        while let Some(&Computed { handle, .. }) = results.as_slice().first() {
            let handles = results.as_slice().iter().map(|result| result.handle);
            let is_whole = |node: &Node| {
                node.steps.iter().map(|it| it.result).eq(handles.clone().take(node.steps.len()))
            };
            let whole = self.graph.maker(handle).filter(|(_, node)| is_whole(node)).map(|(id, _)| id);
            let Some(node) = whole.or_else(|| self.isolate(handle)).and_then(|id| self.graph.remove(id))
            else {
                match results.next() {
                    Some(result)
                        if self.graph.is_expected(handle) && self.shelf.page_of(handle).is_none() =>
                    {
                        self.keep(result, None, source)
                    }
                    result => unused.extend(result),
                }
                continue;
            };
            for (step, result) in node.steps.iter().zip(&mut results) {
                if !is_partial_sum(result.handle) {
                    self.keep(result, Some((node.home, CostClass::of(&step.operation))), source);
                    continue;
                }
                self.counters.extra_adds += 1;
                self.counters.owed_pad_us += self.capacity.costs.pad_us(&step.operation);
                self.partial_sums
                    .extend((result.handle == node.last()).then_some((result.handle, result.ciphertext)));
            }
            node.entries.iter().for_each(|&entry| self.fill(entry, node.steps.len()));
            node.dependents.iter().for_each(|&dependent| self.queue.offer(&self.graph, dependent));
        }
        unused
    }

    fn keep(&mut self, result: Computed, of_node: Option<(Home, CostClass)>, source: Source) {
        let expected = self.graph.take_expected(result.handle);
        let of_expected = expected.as_ref().map(|expected| (expected.home, expected.cost));
        let Some((home, cost)) = of_node.into_iter().chain(of_expected).min_by_key(|&(home, _)| home) else {
            return;
        };
        let (count, pad_us) = match source {
            Source::Worker => (&mut self.counters.evaluated, &mut self.counters.owed_pad_us),
            Source::Peer => (&mut self.counters.adopted, &mut self.counters.adopted_pad_us),
        };
        (*count, *pad_us) = (*count + 1, *pad_us + self.capacity.costs.of_class_us(cost));
        self.archive.put(home, cost.is_rejected(&result.ciphertext), &result);
        self.results.push(result);
        expected
            .iter()
            .flat_map(|it| &it.dependents)
            .for_each(|&dependent| self.queue.offer(&self.graph, dependent));
    }

    fn fill(&mut self, entry: Entry, steps: usize) {
        match entry {
            Entry::Covered(block) => {
                self.blocks
                    .open
                    .get_mut(&block)
                    .expect("a batch is open while an entry is missing")
                    .missing -= steps;
                self.complete_if_done(block);
            }
            Entry::BestEffort(program) => self.backlog.fill(program),
        }
    }
}
