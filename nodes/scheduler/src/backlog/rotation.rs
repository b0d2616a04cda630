//! Gives each contract's oldest waiting program a turn.
//!
//! This only decides who may pass the oldest program of all, so it is free to forget: what does not fit within its
//! bounds waits in ledger order.

use std::collections::{BTreeSet, VecDeque};

use alloy_primitives::map::HashMap;
use veilpay_protocol::{Address, ProgramId};

const MAX_CONTRACTS: usize = 16_384;
const MAX_PROGRAMS: usize = 1 << 19;
const MAX_PROGRAMS_PER_CONTRACT: usize = 4096;
/// A contract that has this much in the window gets no more, so that one chain cannot fill it.
const MAX_RUNNING_BYTES_PER_CONTRACT: u64 = 512 << 10;
/// Each look at a parked contract's program costs a read of the disk.
const UNPARKED_PER_BLOCK: usize = 1024;

#[derive(Default)]
pub struct Rotation {
    waiting: HashMap<Address, BTreeSet<ProgramId>>,
    programs: usize,
    /// Each contract with waiting programs is in one of these two.
    turns: VecDeque<Address>,
    parked: VecDeque<Address>,
    running_bytes: HashMap<Address, u64>,
}

impl Rotation {
    pub fn push(&mut self, app: Address, id: ProgramId) {
        let is_new = !self.waiting.contains_key(&app);
        if is_new && self.waiting.len() >= MAX_CONTRACTS {
            return;
        }
        if is_new {
            self.turns.push_back(app);
        }
        let programs = self.waiting.entry(app).or_default();
        let most = if self.programs < MAX_PROGRAMS { MAX_PROGRAMS_PER_CONTRACT } else { 1 };
        if programs.insert(id) {
            self.programs += 1;
            if programs.len() > most {
                programs.pop_last();
                self.programs -= 1;
            }
        }
    }

    /// The oldest waiting program of the next contract, which goes to the back of the line.
    pub fn next(&mut self, is_waiting: impl Fn(ProgramId) -> bool) -> Option<ProgramId> {
        while let Some(app) = self.turns.pop_front() {
            let programs = self.waiting.get_mut(&app).expect("only contracts with an entry have a turn");
            while programs.first().is_some_and(|&id| !is_waiting(id)) {
                programs.pop_first();
                self.programs -= 1;
            }
            let is_at_limit =
                self.running_bytes.get(&app).is_some_and(|&it| it >= MAX_RUNNING_BYTES_PER_CONTRACT);
            match programs.first().copied() {
                None => _ = self.waiting.remove(&app),
                Some(_) if is_at_limit => self.parked.push_back(app),
                Some(id) => {
                    self.turns.push_back(app);
                    return Some(id);
                }
            }
        }
        None
    }

    /// The program that [`Self::next`] gave cannot start yet.
    pub fn park_last(&mut self) {
        self.parked.extend(self.turns.pop_back());
    }

    pub fn unpark(&mut self) {
        self.turns.extend(self.parked.drain(..self.parked.len().min(UNPARKED_PER_BLOCK)));
    }

    pub fn on_started(&mut self, app: Address, bytes: u64) {
        *self.running_bytes.entry(app).or_default() += bytes;
    }

    pub fn on_finished(&mut self, app: Address, bytes: u64) {
        let left = self.running_bytes.remove(&app).unwrap_or(0) - bytes;
        if left > 0 {
            self.running_bytes.insert(app, left);
        }
    }
}
