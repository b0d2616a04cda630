//! Cuts a block's covered operations into tasks, once, on any thread.
//!
//! A **task** is a few operations that are ordered and done together. A payment's 27 make about two: what its mark needs,
//! the sums that are granted with the mark, and its share of seven running totals, each of which makes one task for
//! dozens of payments. A table's row makes two as well: what its mark needs, and the rest.
//!
//! A task takes no more steps once another uses it. So in the order of their last steps, tasks use only earlier ones.

use std::{io, sync::Arc};

use alloy_primitives::map::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use veilpay_protocol::{
    Address, Block, Computation, Event, Handle, Operation, Program, ProgramId, Tier,
    table::{FOOTER, TableGrants},
};

use crate::{Archive, Costs, HandleMap, Place, Policy};

/// A job is never interrupted, so this is also about the longest that urgent work waits for a slot.
pub const LARGE_JOB_US: u64 = 300_000;
pub const MAX_TASK_STEPS: usize = 64;

/// Each comes after those that it uses.
pub type Steps = Arc<[Computation]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    /// Each step uses the one before, and only the last is expected to be of use elsewhere.
    Chain,
    /// Its results are expected to be used together.
    Bundle,
}

#[derive(Clone)]
pub struct Task {
    pub steps: Steps,
    /// What its steps use and do not make, each with the first step that does.
    pub operands: Vec<(Handle, usize)>,
    pub shape: Shape,
    /// The most steps on one path through it.
    pub depth: u32,
}

impl Task {
    pub fn single(step: &Computation) -> Self {
        Self::new(std::slice::from_ref(step).into(), Shape::Chain, 1)
    }

    pub fn new(steps: Steps, shape: Shape, depth: u32) -> Self {
        let mut operands = Vec::<(Handle, usize)>::new();
        for (at, step) in steps.iter().enumerate() {
            for operand in step.operation.operands() {
                let is_known = steps[..at].iter().rev().any(|it| it.result == operand)
                    || operands.iter().any(|it| it.0 == operand);
                operands.extend((!is_known).then_some((operand, at)));
            }
        }
        Self { depth: depth.min(steps.len() as u32), steps, operands, shape }
    }
}

pub enum Item {
    Task {
        task: Task,
        sponsor: Address,
        is_beside_mark: bool,
    },
    /// A covered program builds on these best-effort ones.
    PayFor {
        programs: Vec<ProgramId>,
        sponsor: Address,
    },
}

/// A block's covered work, ready for [`Engine::commit`](crate::Engine::commit).
pub struct Plan {
    pub(crate) items: Vec<Item>,
    /// In the order of the manifest.
    pub(crate) handles: Vec<Handle>,
}

impl Plan {
    /// It reads `archive`, to leave out what an older batch has already.
    pub fn new(block: &Block, costs: Costs, policy: &Policy, archive: &impl Archive) -> io::Result<Self> {
        let operations = block.batch(Tier::Covered).count();
        let mut planner = Planner {
            costs,
            look_ups_left: policy.look_ups_per_block,
            is_small: operations <= policy.look_ups_per_block,
            ..Planner::default()
        };
        let has_lists = block.permanent_grants().next().is_some();
        let marks: HashSet<_> = covered(block).filter(|_| has_lists).flat_map(|it| &it.awaited).collect();
        let lists = block.permanent_grants().map(|grant| &grant.handles[..]);
        let granted_with: HashMap<_, _> =
            lists.filter_map(|list| Some((list.iter().find(|it| marks.contains(it))?, list))).collect();
        let mut handles = Vec::with_capacity(operations);
        for event in &block.events {
            let Some(program) = event.program().filter(|it| it.tier() == Tier::Covered) else { continue };
            let steps = planner.list(program, &mut handles, archive)?;
            planner.pay_for(program);
            if let Event::Table(ran) = event {
                planner.cut_table(program, &steps, &ran.grants);
            } else {
                let granted = program.awaited.iter().find_map(|mark| granted_with.get(mark).copied());
                planner.cut(program, steps, granted.unwrap_or_default());
            }
        }
        Ok(Self { items: planner.finish(), handles })
    }
}

pub fn covered(block: &Block) -> impl Iterator<Item = &Program> {
    block.programs().filter(|program| program.tier() == Tier::Covered)
}

#[derive(Default)]
struct Planner<'a> {
    costs: Costs,
    /// Every handle so far. It has no position if it is packed, or until its program is cut.
    places: HandleMap<Option<Position>>,
    /// Those that the archive has.
    old: HashSet<Handle>,
    drafts: Vec<Draft<'a>>,
    /// Drafts before this one take no more steps.
    first_open: usize,
    payments: Vec<(usize, Item)>,
    clock: usize,
    look_ups_left: usize,
    /// There are look-ups enough for every step.
    is_small: bool,
}

#[derive(Clone, Copy)]
struct Position {
    draft: u32,
    depth: u32,
}

struct Draft<'a> {
    steps: Vec<&'a Computation>,
    shape: Shape,
    sponsor: Address,
    is_beside_mark: bool,
    work_us: u64,
    depth: u32,
    is_used: bool,
    last_step_at: usize,
}

impl<'a> Planner<'a> {
    /// Adds the program's handles to the manifest, and returns the steps that are to be done.
    fn list(
        &mut self,
        program: &'a Program,
        manifest: &mut Vec<Handle>,
        archive: &impl Archive,
    ) -> io::Result<Vec<&'a Computation>> {
        let mut steps = Vec::<&Computation>::with_capacity(program.computations.len());
        for step in &program.computations {
            if self.places.contains(step.result) {
                continue;
            }
            self.places.insert(step.result, None);
            manifest.push(step.result);
            // A handle hashes its operands, so it is new if one of them is. An input's bytes are as good as always new.
            let is_new = |operand| self.places.contains(operand) && !self.old.contains(&operand);
            let seems_new = || {
                matches!(step.operation, Operation::Input(_) | Operation::Verdict(_))
                    || step.operation.operands().any(is_new)
            };
            if self.look_ups_left > 0 && (self.is_small || !seems_new()) {
                self.look_ups_left -= 1;
                let place = archive.row(step.result)?.map(|row| row.place);
                self.old.extend(place.map(|_| step.result));
                if let Some(Place::Packed(_)) = place {
                    continue;
                }
            }
            steps.push(step);
        }
        Ok(steps)
    }

    fn pay_for(&mut self, program: &Program) {
        if !program.builds_on.is_empty() {
            // What is paid for may use any earlier step of the block.
            (self.first_open, self.clock) = (self.drafts.len(), self.clock + 1);
            self.payments.push((
                self.clock,
                Item::PayFor { programs: program.builds_on.clone(), sponsor: program.sponsor },
            ));
        }
    }

    fn cut(&mut self, program: &Program, mut steps: Vec<&'a Computation>, granted: &[Handle]) {
        for &mark in &program.awaited {
            self.bundle(take_needed(&mut steps, mark), program);
        }
        let mut bundle = None;
        for step in steps {
            if granted.contains(&step.result) {
                bundle = Some(self.add(step, bundle, Shape::Bundle, program));
            } else {
                self.add(step, self.chain_before(step, program), Shape::Chain, program);
            }
        }
    }

    fn cut_table(&mut self, program: &Program, steps: &[&'a Computation], grants: &TableGrants) {
        let row_steps = grants.table.header().row_steps;
        // Partial sums are named after rows too, but have a step of the footer.
        let row_of = |step: &Computation| step.result.row().filter(|_| step.result.step() < Some(row_steps));
        for steps in steps.chunk_by(|a, b| row_of(a) == row_of(b)) {
            let Some(row) = row_of(steps[0]) else {
                for step in steps {
                    self.add(step, self.chain_before(step, program), Shape::Chain, program);
                }
                continue;
            };
            let mut rest = steps.to_vec();
            for mark in grants.table.handles(row, grants.marked) {
                self.bundle(take_needed(&mut rest, mark), program);
            }
            self.bundle(rest, program);
        }
    }

    fn bundle(&mut self, steps: Vec<&'a Computation>, program: &Program) {
        steps.into_iter().fold(None, |bundle, step| Some(self.add(step, bundle, Shape::Bundle, program)));
    }

    /// The longest chain that ends in one of the step's operands.
    fn chain_before(&self, step: &Computation, program: &Program) -> Option<usize> {
        let ends_in = |operand| {
            let index = self.position(operand)?.draft as usize;
            let draft = &self.drafts[index];
            let is_alike = (draft.shape, draft.sponsor, draft.is_beside_mark)
                == (Shape::Chain, program.sponsor, !program.awaited.is_empty());
            // A table's partial sums must not wait for the running total that they are added to, nor its rows for more
            // than the verdict.
            let last = draft.steps.last()?;
            let is_apart = matches!(last.operation, Operation::Verdict(_))
                || (operand.row() == Some(FOOTER)) != (step.result.row() == Some(FOOTER));
            (is_alike && !is_apart && last.result == operand).then_some(index)
        };
        step.operation
            .operands()
            .filter_map(ends_in)
            .min_by_key(|&it| std::cmp::Reverse(self.drafts[it].steps.len()))
    }

    /// Adds the step to the `wanted` draft if that has room, or else to a new one. Returns which.
    fn add(
        &mut self,
        step: &'a Computation,
        wanted: Option<usize>,
        shape: Shape,
        program: &Program,
    ) -> usize {
        let has_room =
            |it: &Draft| !it.is_used && it.work_us < LARGE_JOB_US && it.steps.len() < MAX_TASK_STEPS;
        let index = wanted
            .filter(|&it| it >= self.first_open && has_room(&self.drafts[it]))
            .unwrap_or(self.drafts.len());
        if index == self.drafts.len() {
            let (steps, sponsor, is_beside_mark) =
                (Vec::with_capacity(16), program.sponsor, !program.awaited.is_empty());
            self.drafts.push(Draft {
                steps,
                shape,
                sponsor,
                is_beside_mark,
                work_us: 0,
                depth: 0,
                is_used: false,
                last_step_at: 0,
            });
        }
        let mut depth = 1;
        for operand in step.operation.operands() {
            match self.position(operand) {
                Some(own) if own.draft as usize == index => depth = depth.max(own.depth + 1),
                Some(other) => self.drafts[other.draft as usize].is_used = true,
                None => {}
            }
        }
        self.clock += 1;
        self.places.insert(step.result, Some(Position { draft: index as u32, depth }));
        let draft = &mut self.drafts[index];
        draft.steps.push(step);
        draft.work_us += self.costs.work_us(&step.operation);
        (draft.depth, draft.last_step_at) = (draft.depth.max(depth), self.clock);
        index
    }

    fn position(&self, handle: Handle) -> Option<Position> {
        *self.places.get(handle)?
    }

    fn finish(self) -> Vec<Item> {
        let tasks = self.drafts.into_iter().map(
            |Draft { steps, shape, sponsor, is_beside_mark, depth, last_step_at, .. }| {
                let task = Task::new(steps.into_iter().cloned().collect(), shape, depth);
                (last_step_at, Item::Task { task, sponsor, is_beside_mark })
            },
        );
        let mut items: Vec<_> = tasks.chain(self.payments).collect();
        items.sort_by_key(|&(at, _)| at);
        items.into_iter().map(|(_, item)| item).collect()
    }
}

/// Takes those of `steps` out that `result` needs, itself included.
fn take_needed<'a>(steps: &mut Vec<&'a Computation>, result: Handle) -> Vec<&'a Computation> {
    let mut needed = vec![result];
    for step in steps.iter().rev() {
        if needed.contains(&step.result) {
            needed.extend(step.operation.operands());
        }
    }
    steps.extract_if(.., |step| needed.contains(&step.result)).collect()
}
