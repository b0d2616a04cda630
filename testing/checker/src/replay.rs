//! The finalized ledger, replayed log by log.

use std::collections::BTreeMap;

use alloy_primitives::map::{B256Map, B256Set, HashSet};
use alloy_primitives::{Address, B256};

use crate::access::AccessList;
use crate::events::Event;
use crate::program::{Operation, Program};
use crate::reference::{self, Step};
use crate::{FinalBlock, Setup, Verdict, Violation};

const DENIED_AS_NOT_ALLOWED: u8 = 1;

/// A request that the ledger took.
pub struct Request {
    pub block: u64,
    pub reader: Address,
    pub handles: Vec<B256>,
    pub is_public: bool,
    /// By the checker's own access list, at the request's position in its block.
    pub allowed: bool,
}

#[derive(Default)]
pub struct Replay {
    pub setup: Setup,
    pub hashes: BTreeMap<u64, B256>,
    /// Distinct handles in order of first emission, and the step behind each.
    pub handles: Vec<B256>,
    steps: Vec<Step>,
    pub positions: B256Map<u32>,
    /// For each batch with operations, the positions of its distinct handles. Block n's batches are 2n, which
    /// is covered, and 2n + 1, which is best effort.
    pub emitted: BTreeMap<u64, Vec<u32>>,
    pub requests: B256Map<Request>,
    /// Requests that the contract turned down for want of access.
    pub denied: B256Set,
    pub roots: BTreeMap<u64, B256>,
    /// What is wrong with the ledger in itself.
    pub verdict: Verdict,
    pub access: AccessList,
}

impl Replay {
    pub fn apply(&mut self, block: &FinalBlock) {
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
        self.hashes.insert(number, block.hash);

        let (mut covered, mut best_effort) = (Vec::new(), Vec::new());
        for log in &block.logs {
            let Some(event) = Event::decode(log, &self.setup) else { continue };
            match event {
                Event::Program { app, id, program } => {
                    let batch = if id == 0 { &mut covered } else { &mut best_effort };
                    self.run(number, app, &program, batch);
                }
                Event::GrantedForever { reader, handles } => {
                    handles.into_iter().for_each(|handle| self.access.grant_forever(handle, reader, number));
                }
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
                Event::Recorded { batch, root } => self.record(batch, root),
            }
        }
        for (batch, mut emitted) in [(2 * number, covered), (2 * number + 1, best_effort)] {
            let mut seen = HashSet::<u32>::default();
            emitted.retain(|&position| seen.insert(position));
            if !emitted.is_empty() {
                self.emitted.insert(batch, emitted);
            }
        }
    }

    /// The plaintext of every handle, by position.
    pub fn evaluate(&self, inputs: &B256Map<i128>) -> Vec<Option<i128>> {
        let mut values = Vec::with_capacity(self.steps.len());
        for (step, handle) in self.steps.iter().zip(&self.handles) {
            values.push(step.evaluate(|| inputs.get(handle).copied(), &values));
        }
        values
    }

    /// Defines a program's results, and adds their positions to `batch`.
    fn run(&mut self, block: u64, app: Address, program: &Program, batch: &mut Vec<u32>) {
        let Some(operations) = program.operations() else {
            let text = || format!("a program of {app} in block {block} does not decode");
            return self.verdict.found(Violation::Wrong, text);
        };
        for (Operation { op, lhs, rhs }, &result) in operations.into_iter().zip(&program.results) {
            if !reference::derives(result, &self.setup, app, op, lhs, rhs) {
                let text =
                    || format!("{result} in block {block} is not the handle of its operation by {app}");
                self.verdict.found(Violation::Wrong, text);
            }
            let step = Step::decode(op, lhs, rhs, |handle| self.positions.get(&handle).copied());
            batch.push(self.define(block, result, step.unwrap_or(Step::Broken)));
        }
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
        } else if !step.fits(handle, &self.handles) {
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

    fn record(&mut self, batch: u64, root: B256) {
        if let Some(before) = self.roots.insert(batch, root) {
            let violation = if before == root { Violation::Miscounted } else { Violation::Changed };
            self.verdict
                .found(violation, || format!("batch {batch} was recorded as {before} and again as {root}"));
        }
    }
}
