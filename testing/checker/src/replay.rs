//! The finalized ledger, replayed log by log.

use std::collections::BTreeMap;

use alloy_primitives::map::{B256Map, B256Set};
use alloy_primitives::{Address, B256, keccak256};

use crate::access::AccessList;
use crate::events::Event;
use crate::partition::Part;
use crate::program::{Operation, Program};
use crate::reference::{self, Step};
use crate::table::{Source, Table};
use crate::{FinalBlock, Setup, Verdict, Violation};

const DENIED_AS_NOT_ALLOWED: u8 = 1;
/// For so long after a change, a key node may still count on those who left.
const HANDOVER_BLOCKS: u64 = 64;
/// Set in the ids of a second executor's best-effort programs.
const SECOND_EXECUTOR: u64 = 1 << 19;

/// A request that the ledger took.
pub struct Request {
    pub block: u64,
    pub reader: Address,
    pub handles: Vec<B256>,
    pub is_public: bool,
    /// By the checker's own access list, at the request's position in its block.
    pub allowed: bool,
}

/// A batch's distinct handles, in order of first emission.
pub struct Emitted {
    /// All of them, if this part checks the batch's root.
    pub all: Option<Vec<B256>>,
    /// Those of this part, by their positions in the replay.
    pub positions: Vec<u32>,
    /// Where each of those stands among all.
    places: Vec<u32>,
    count: usize,
}

impl Emitted {
    /// The digests that a manifest gives for `positions`.
    pub fn excerpt(&self, manifest: &[B256]) -> Vec<B256> {
        let places = self.places.iter().filter(|_| manifest.len() == self.count);
        places.map(|&place| manifest[place as usize]).collect()
    }
}

/// Each result that a batch emits, with its position if it is in this part.
type Results = Vec<(B256, Option<u32>)>;

#[derive(Default)]
pub struct Replay {
    pub part: Part,
    pub setup: Setup,
    pub hashes: BTreeMap<u64, B256>,
    /// Distinct handles in order of first emission, and the step behind each.
    pub handles: Vec<B256>,
    steps: Vec<Step>,
    pub positions: B256Map<u32>,
    /// The hashes of tables' inputs, and the place of each among them.
    batches: Vec<B256>,
    batch_places: B256Map<u32>,
    /// Each batch with operations. Block n's batches are 2n, which is covered, and 2n + 1, which is best effort.
    pub emitted: BTreeMap<u64, Emitted>,
    pub requests: B256Map<Request>,
    /// Requests that the contract turned down for want of access.
    pub denied: B256Set,
    pub roots: BTreeMap<u64, B256>,
    /// Each committee of operators that the ledger has seated, with its quorum.
    operators: Vec<(Vec<Address>, u8)>,
    /// For each of those, the block that seated it, and how many handles there were once all nodes had to know that.
    operators_since: Vec<(u64, Option<u32>)>,
    /// Each committee of key nodes, with its threshold.
    key_nodes: Vec<(Vec<Address>, u8)>,
    /// For each recorded batch, how many of those there were by then.
    recorded_under: BTreeMap<u64, usize>,
    /// What is wrong with the ledger in itself.
    pub verdict: Verdict,
    pub access: AccessList,
}

impl Replay {
    fn check_link(&mut self, block: &FinalBlock) {
        let number = block.number;
        if let Some((&last, &hash)) = self.hashes.last_key_value()
            && (number.checked_sub(1), block.parent) != (Some(last), hash)
        {
            self.verdict.found(Violation::Lost, || format!("block {number} does not follow block {last}"));
        }
        if !block.complete {
            self.verdict
                .found(Violation::Lost, || format!("block {number}'s receipts do not match its header"));
        }
    }

    pub fn apply(&mut self, block: &FinalBlock) {
        let number = block.number;
        if self.part.is_first() {
            self.check_link(block);
        }
        self.hashes.insert(number, block.hash);
        for (_, handles) in
            self.operators_since.iter_mut().filter(|(seated, _)| seated + HANDOVER_BLOCKS < number)
        {
            handles.get_or_insert(self.handles.len() as u32);
        }

        // Covered work, and then the best-effort work of each executor.
        let mut batches: [Results; 3] = Default::default();
        let batch_of = |id: u64| usize::from(id != 0) + usize::from(id & SECOND_EXECUTOR != 0);
        for log in &block.logs {
            let Some(event) = Event::decode(log, &self.setup) else { continue };
            match event {
                Event::Program { app, id, program } => {
                    let batch = &mut batches[batch_of(id)];
                    match program.results.first().map_or(self.part.is_first(), |first| self.part.has(first)) {
                        true => self.run(number, app, &program, batch),
                        false => batch.extend(program.results.iter().map(|&result| (result, None))),
                    }
                }
                Event::Table(table) => {
                    self.run_table(number, &table, &mut batches[batch_of(table.program_id)])
                }
                Event::GrantedForever { reader, handles } => {
                    for handle in handles.into_iter().filter(|handle| self.part.has(handle)) {
                        self.access.grant_forever(handle, reader, number);
                    }
                }
                Event::Granted { handle: key, .. } | Event::Requested { id: key, .. }
                    if !self.part.has(&key) => {}
                Event::Granted { handle, account, grantor } => {
                    self.access.grant(handle, account, grantor, number)
                }
                Event::Revoked { handle, account, grantor } => self.access.revoke(handle, account, grantor),
                Event::MadePublic { handle } => self.access.publish(handle, number),
                Event::Requested { id, reader, is_public, ref handles } => {
                    self.request(number, id, reader, is_public, handles);
                }
                Event::Denied { id, reason: DENIED_AS_NOT_ALLOWED } => _ = self.denied.insert(id),
                Event::Denied { .. } => {}
                Event::Recorded { batch, root, block_hash }
                    if self.hashes.get(&(batch / 2)) == Some(&block_hash) =>
                {
                    self.record(batch, root)
                }
                // Operators endorse only final blocks, and nobody can look this root up.
                Event::Recorded { batch, block_hash, .. } if self.part.is_first() => {
                    let text =
                        || format!("batch {batch} was recorded for {block_hash}, which is not its block");
                    self.verdict.found(Violation::Lost, text);
                }
                Event::Recorded { .. } => {}
                Event::Seated { is_operators, threshold, members } => {
                    self.operators_since.extend(is_operators.then_some((number, None)));
                    self.seat(is_operators, threshold, members)
                }
            }
        }
        let [covered, first, second] = batches;
        self.emit(2 * number, covered);
        self.emit(2 * number + 1, [first, second].concat());
    }

    fn emit(&mut self, batch: u64, mut results: Results) {
        let mut seen = B256Set::with_capacity_and_hasher(results.len(), Default::default());
        results.retain(|&(handle, _)| seen.insert(handle));
        let Some((first, _)) = results.first() else { return };
        let all = self.part.has(first).then(|| results.iter().map(|&(handle, _)| handle).collect());
        let own = results.iter().zip(0..).filter_map(|(&(_, position), place)| Some((position?, place)));
        let (positions, places) = own.unzip();
        self.emitted.insert(batch, Emitted { all, positions, places, count: results.len() });
    }

    /// The plaintext of every handle, by position.
    pub fn evaluate(
        &self,
        inputs: &B256Map<i128>,
        batches: &B256Map<Option<Vec<i128>>>,
    ) -> Vec<Option<i128>> {
        let mut values = Vec::with_capacity(self.steps.len());
        for (step, handle) in self.steps.iter().zip(&self.handles) {
            let batch = |place: u32| batches.get(&self.batches[place as usize]);
            let input = || match *step {
                Step::Verdict(place) => Some(batch(place)?.is_none().into()),
                Step::Batched(place, index, _) => {
                    batch(place)?.as_ref().map_or(Some(0), |all| all.get(usize::from(index)).copied())
                }
                _ => inputs.get(handle).copied(),
            };
            values.push(step.evaluate(input, &values));
        }
        values
    }

    /// Defines a program's results, and adds their positions to `batch`.
    fn run(&mut self, block: u64, app: Address, program: &Program, batch: &mut Results) {
        let Some(operations) = program.operations() else {
            let text = || format!("a program of {app} in block {block} does not decode");
            batch.extend(program.results.iter().map(|&result| (result, None)));
            return self.verdict.found(Violation::Wrong, text);
        };
        for (Operation { op, lhs, rhs }, &result) in operations.into_iter().zip(&program.results) {
            if !reference::derives(result, &self.setup, app, op, lhs, rhs) {
                let text =
                    || format!("{result} in block {block} is not the handle of its operation by {app}");
                self.verdict.found(Violation::Wrong, text);
            }
            let step = Step::decode(op, lhs, rhs, |handle| self.positions.get(&handle).copied());
            batch.push((result, Some(self.define(block, result, step.unwrap_or(Step::Broken)))));
        }
    }

    /// The same for a table, whose grants and public checks it also notes.
    fn run_table(&mut self, block: u64, table: &Table, batch: &mut Results) {
        let (id, results) = (table.id, table.results());
        if !self.part.has(&id) {
            return batch.extend(results.into_iter().flatten().map(|(result, _)| (result, None)));
        }
        if results.is_none() || table.derived_id(&self.setup) != Some(id) {
            let text =
                || format!("table {id} in block {block} does not decode, or is not named after its contents");
            self.verdict.found(Violation::Wrong, text);
        }
        let hash = keccak256(table.inputs);
        let place = *self.batch_places.entry(hash).or_insert_with(|| {
            self.batches.push(hash);
            self.batches.len() as u32 - 1
        });
        for (result, source) in results.into_iter().flatten() {
            let position = |handle| self.positions.get(&handle).copied();
            let step = match source {
                Source::Verdict => Some(Step::Verdict(place)),
                Source::Input { index, limbs } => Some(Step::Batched(place, index, limbs)),
                Source::Operation(Operation { op, lhs, rhs }) => Step::decode(op, lhs, rhs, position),
                Source::PartialSum(a, b) => position(a).zip(position(b)).map(|(a, b)| Step::PartialSum(a, b)),
                Source::Both(a, b) => position(a).zip(position(b)).map(|(a, b)| Step::Both(a, b)),
                Source::Check(value) => {
                    self.access.publish(result, block);
                    position(value).map(Step::Check)
                }
            };
            batch.push((result, Some(self.define(block, result, step.unwrap_or(Step::Broken)))));
        }
        table.grants().for_each(|(handle, reader)| self.access.grant_forever(handle, reader, block));
    }

    fn define(&mut self, block: u64, handle: B256, step: Step) -> u32 {
        if let Some(&position) = self.positions.get(&handle) {
            if self.steps[position as usize] != step {
                let text = || format!("block {block} gives handle {handle} a second meaning");
                self.verdict.found(Violation::Changed, text);
            }
            return position;
        }
        if step == Step::Broken {
            let text = || format!("{handle} in block {block} is computed from an event that is not there");
            self.verdict.found(Violation::Lost, text);
        } else if !step.fits(handle, &self.handles, &self.steps) {
            let text = || format!("{handle} in block {block} has the wrong width or bound for {step:?}");
            self.verdict.found(Violation::Wrong, text);
        }
        let position = self.handles.len() as u32;
        self.positions.insert(handle, position);
        self.handles.push(handle);
        self.steps.push(step);
        position
    }

    fn request(&mut self, block: u64, id: B256, reader: Address, is_public: bool, handles: &[B256]) {
        if self.requests.contains_key(&id) {
            let text = || format!("request {id} was taken a second time in block {block}");
            return self.verdict.found(Violation::Miscounted, text);
        }
        // Key nodes sign the plaintext of a request marked public, for anyone to see.
        let allowed = handles.iter().all(|&handle| match is_public {
            true => self.access.is_public(handle),
            false => self.access.readable_since(handle, reader).is_some(),
        });
        self.requests.insert(id, Request { block, reader, handles: handles.to_vec(), is_public, allowed });
    }

    /// The operators who sat when this batch was recorded, and their quorum.
    pub fn operators_at(&self, batch: u64) -> (&[Address], usize) {
        match self.recorded_under.get(&batch).and_then(|&count| self.operators[..count].last()) {
            Some((members, quorum)) => (members, usize::from(*quorum)),
            None => (&self.setup.operators, self.setup.operator_quorum.into()),
        }
    }

    /// The most of these operators that sat together since `handle` was emitted. One who left and its successor do not
    /// add up, and one who had left long before counts for nothing.
    pub fn operators_together(&self, handle: B256, numbers: impl Iterator<Item = u8>) -> usize {
        let sat_before = |(_, handles): &&(u64, Option<u32>)| {
            handles.is_some_and(|handles| {
                self.positions.get(&handle).is_some_and(|&position| position >= handles)
            })
        };
        let replaced = self.operators_since.iter().skip(1).filter(sat_before).count();
        most_together(&self.operators, replaced, &self.setup.operators, numbers)
    }

    /// The same for key nodes.
    pub fn key_nodes_together(&self, numbers: impl Iterator<Item = u8>) -> usize {
        most_together(&self.key_nodes, 0, &self.setup.key_nodes, numbers)
    }

    fn seat(&mut self, is_operators: bool, threshold: u8, members: Vec<Address>) {
        if is_operators && !self.operators.is_empty() {
            self.setup.operators.append(&mut self.setup.spares);
        }
        let known = if is_operators { &mut self.setup.operators } else { &mut self.setup.key_nodes };
        let newcomers: Vec<_> = members.iter().filter(|member| !known.contains(member)).collect();
        known.extend(newcomers);
        let committees = if is_operators { &mut self.operators } else { &mut self.key_nodes };
        committees.push((members, threshold));
    }

    fn record(&mut self, batch: u64, root: B256) {
        self.recorded_under.insert(batch, self.operators.len());
        if let Some(before) = self.roots.insert(batch, root)
            && self.part.is_first()
        {
            let violation = if before == root { Violation::Miscounted } else { Violation::Changed };
            self.verdict
                .found(violation, || format!("batch {batch} was recorded as {before} and again as {root}"));
        }
    }
}

/// A history begins at the deployment, so the first committee is among `committees`.
fn most_together(
    committees: &[(Vec<Address>, u8)],
    replaced: usize,
    known: &[Address],
    numbers: impl Iterator<Item = u8>,
) -> usize {
    if committees.len() <= 1 {
        return numbers.count();
    }
    let nodes: Vec<_> = numbers.filter_map(|number| known.get(usize::from(number))).collect();
    let sitting =
        |(members, _): &(Vec<Address>, u8)| nodes.iter().filter(|node| members.contains(node)).count();
    committees[replaced..].iter().map(sitting).max().unwrap_or(0)
}
