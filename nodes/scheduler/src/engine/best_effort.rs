//! The three ways out of the backlog: a program's turn comes, covered work pays for it, or peers have it done.

use std::{collections::BTreeMap, io};

use veilpay_protocol::{Address, BatchId, Handle, Program, ProgramId, Tier};

use super::{Engine, GAPS_AT_ONCE, admit::Origin};
use crate::{Archive, Gap, Home, archive::PROGRAMS, backlog::Standing, graph::Entry, policy::CostClass};

/// Nothing is handed out while programs are read, so each call reads at most about this many operations.
const OPERATIONS_PER_FILL: usize = 2048;
const OPERATIONS_PER_GAP_SEARCH: usize = 16_384;

impl<A: Archive> Engine<A> {
    /// Brings programs into the graph until a best-effort operation can start.
    ///
    /// An operation that is known already takes no slot, so no share of the slots limits how many are read. While
    /// there is covered work, they are charged to a share of their own.
    pub(super) fn fill_window(&mut self) -> io::Result<()> {
        // Credit comes only from jobs, so covered work that can give none must not stop the reading.
        let has_jobs = !self.jobs.is_empty() || self.queue.covered_turn(&self.graph).is_some();
        let (mut read, is_busy) = (0, has_jobs && self.graph.covered_len() > 0);
        while read < OPERATIONS_PER_FILL
            && (!is_busy || self.queue.may_read_repeats())
            && !self.queue.has_best_effort(&self.graph)
            && let Some((id, program)) = self.backlog.next(&self.archive)?
        {
            read += 1 + program.computations.len();
            let first_position = self.next_position;
            self.start(id, &program)?;
            if is_busy {
                let added = self.next_position - first_position;
                self.queue.spend_on_repeats(program.computations.len().max(1) as u64 - added);
            }
        }
        Ok(())
    }

    fn start(&mut self, id: ProgramId, program: &Program) -> io::Result<()> {
        let origin = Origin {
            home: self.backlog.home(id),
            sponsor: program.sponsor,
            tier: Tier::BestEffort,
            is_beside_mark: false,
            entry: Some(Entry::BestEffort(id)),
        };
        let mut missing = 0;
        for computation in &program.computations {
            missing += usize::from(self.admit(computation, origin)?);
        }
        self.backlog.start(id, program, missing);
        Ok(())
    }

    /// Makes these programs, and all unfinished ones beneath them, covered work. The ledger has charged `sponsor`
    /// for every one that is not recorded, so its quota bounds what is read here.
    pub(super) fn promote(&mut self, builds_on: &[ProgramId], sponsor: Address) -> io::Result<()> {
        let (mut stack, mut paid_for) = (builds_on.to_vec(), BTreeMap::new());
        while let Some(id) = stack.pop() {
            if self.promoted.contains(&id) {
                continue;
            }
            if let Some(history) = self.history.as_mut().filter(|history| history.is_unread(id.block)) {
                history.need(id, sponsor);
                continue;
            }
            let (home, program) = match self.blocks.promote(id) {
                Some(not_final) => not_final,
                None => match self.backlog.need(id) {
                    Standing::Finished => continue,
                    Standing::Unfinished(home) => (home, PROGRAMS.require(&self.archive, id)?),
                    // It cost no quota, and there may be a whole history of such. Operands are expected one by one.
                    Standing::Recorded(_) if self.was_skipped(id.block) => continue,
                    Standing::Recorded(home) => {
                        self.promoted.insert(id);
                        self.expect(home, &PROGRAMS.require(&self.archive, id)?)?;
                        continue;
                    }
                },
            };
            self.promoted.insert(id);
            stack.extend(&program.builds_on);
            paid_for.insert(id, (home, program));
        }
        // In ledger order, so that each operation comes after its operands.
        for (id, (home, program)) in paid_for {
            self.paid.note(self.head, id, sponsor);
            self.counters.promoted += 1;
            let (first_position, is_beside_mark) = (self.next_position, !program.awaited.is_empty());
            for computation in &program.computations {
                self.admit(
                    computation,
                    Origin { home, sponsor, tier: Tier::Covered, is_beside_mark, entry: None },
                )?;
                self.newly_promoted.push(computation.result);
            }
            // After a reorganization, a program that was paid for long ago is read again for free. It covers nothing new.
            if self.next_position > first_position {
                for computation in &program.computations {
                    if let Some((id, _)) = self.graph.maker(computation.result) {
                        self.queue.pay_again(&mut self.graph, id);
                    }
                }
            }
            self.take_marks(&program.awaited)?;
        }
        Ok(())
    }

    /// What this operator lacks of the best-effort batches that the committee has recorded. Call it again once
    /// those handles are adopted, which finishes their programs.
    pub fn best_effort_gaps(&mut self) -> io::Result<Vec<Gap>> {
        let (mut gaps, mut read) = (Vec::new(), 0);
        for (block, root) in self.backlog.adoptable() {
            let mut missing = Vec::new();
            for (id, running) in self.backlog.unfinished(block) {
                if read >= OPERATIONS_PER_GAP_SEARCH {
                    break;
                }
                if let Some(handles) = running {
                    missing.extend(handles.into_iter().filter(|&handle| self.graph.is_pending(handle)));
                    continue;
                }
                let program = PROGRAMS.require(&self.archive, id)?;
                read += 1 + program.computations.len();
                match self.expect(self.backlog.home(id), &program)? {
                    lacking if lacking.is_empty() => self.start(id, &program)?,
                    lacking => missing.extend(lacking),
                }
            }
            if !missing.is_empty() {
                gaps.push(Gap { batch: BatchId::new(block, Tier::BestEffort), root, missing });
            }
            if gaps.len() == GAPS_AT_ONCE || read >= OPERATIONS_PER_GAP_SEARCH {
                break;
            }
        }
        Ok(gaps)
    }

    /// Makes whatever uses this program's results wait for them, and returns those that are missing.
    pub(super) fn expect(&mut self, home: Home, program: &Program) -> io::Result<Vec<Handle>> {
        let mut missing = Vec::new();
        for computation in &program.computations {
            let handle = computation.result;
            if !self.claim(computation, home)? {
                self.graph.expect(handle, home, CostClass::of(&computation.operation));
                missing.push(handle);
            }
        }
        Ok(missing)
    }
}
