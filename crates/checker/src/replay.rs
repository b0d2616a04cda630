//! The finalized ledger, replayed log by log.

use std::collections::BTreeMap;

use alloy_primitives::map::{AddressSet, B256Map, B256Set, HashSet};
use alloy_primitives::{Address, B256};

use crate::access::AccessList;
use crate::events::Event;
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
    /// Operations whose handle derives from no contract that their block mentions.
    pub underived: usize,
    /// What is wrong with the ledger in itself.
    pub verdict: Verdict,
    pub access: AccessList,
    last_app: Address,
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

        let events: Vec<_> = block.logs.iter().filter_map(|log| Event::decode(log, &self.setup)).collect();
        let mut emitted = Vec::new();
        for (index, event) in events.iter().enumerate() {
            match *event {
                Event::Computed { result, op, lhs, rhs } => {
                    self.find_app(&events[index..], &events, |setup, app| {
                        reference::derives(result, setup, app, op, lhs, rhs)
                    });
                    let step = Step::decode(op, lhs, rhs, |handle| self.positions.get(&handle).copied());
                    emitted.push(self.define(number, result, step.unwrap_or(Step::Broken)));
                }
                Event::Input { result, app, sender, input } => {
                    let (lhs, rhs) = reference::input_operands(result, sender, input);
                    if !reference::derives(result, &self.setup, app, 0, lhs, rhs) {
                        let text = || format!("input {result} in block {number} is not bound to its sender");
                        self.verdict.found(Violation::Wrong, text);
                    }
                    emitted.push(self.define(number, result, Step::Input));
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
        let mut seen = HashSet::<u32>::default();
        emitted.retain(|&position| seen.insert(position));
        if !emitted.is_empty() {
            self.emitted.insert(2 * number, emitted);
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

    /// An operation's event does not name the contract that asked for it. That is nearly always the one
    /// before, or else the next to make a grant.
    fn find_app(&mut self, next: &[Event], all: &[Event], derives: impl Fn(&Setup, Address) -> bool) {
        let named = |event: &Event| match *event {
            Event::Input { app, .. } | Event::Granted { grantor: app, .. } => Some(app),
            _ => None,
        };
        if derives(&self.setup, self.last_app) {
            return;
        }
        let mut tried = AddressSet::default();
        let mut candidates = next.iter().chain(all).filter_map(named).filter(|&app| tried.insert(app));
        match candidates.find(|&app| derives(&self.setup, app)) {
            Some(app) => self.last_app = app,
            None => self.underived += 1,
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
