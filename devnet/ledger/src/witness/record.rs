//! All that one witness remembers, and how it answers. It does no IO.

use alloy_primitives::B256;
use serde::{Deserialize, Serialize};

/// The right to set marks. A later one ends every earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch {
    pub number: u64,
    /// Random, so that two ledgers which take the same number do not share an epoch.
    pub holder: u64,
}

/// A block that the ledger has on its disk. It covers that block and all before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    pub genesis: B256,
    pub number: u64,
    pub hash: B256,
    pub sequence: u64,
    /// The sequence of the last block that a reorganization or a restore has given up.
    pub forked_at: u64,
    /// Set by `restore`. Only the folder that it has made has this name.
    pub restore: Option<u128>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub epoch: Epoch,
    /// Counts within the epoch. Heights cannot, since a reorganization first moves the mark back.
    pub serial: u64,
    /// How many empty witnesses the epoch's holder has met.
    pub newcomers: u32,
    pub point: Point,
}

impl Mark {
    pub fn rank(&self) -> (Epoch, u64) {
        (self.epoch, self.serial)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ask {
    /// Changes nothing.
    Look,
    /// To take no mark of an earlier epoch.
    Promise(Epoch),
    Hold(Mark),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub ask: Ask,
    /// The name of an empty witness that may take this as all that it has missed.
    pub enrol: Option<u128>,
}

/// What a witness has promised, and its newest mark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    pub promised: Epoch,
    pub mark: Option<Mark>,
}

impl Memory {
    /// It never falls.
    pub fn rank(&self) -> (Epoch, Option<(Epoch, u64)>) {
        (self.promised, self.mark.as_ref().map(Mark::rank))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Random, and new after each loss of its disk.
    pub name: u128,
    /// `None` while it is empty. It may have forgotten anything, so it counts for nothing.
    pub memory: Option<Memory>,
}

impl Record {
    pub fn empty(name: u128) -> Self {
        Self { name, memory: None }
    }

    /// The answer is the record itself, once it is on disk.
    pub fn apply(&mut self, Request { ask, enrol }: Request) {
        let (epoch, mark) = match ask {
            Ask::Look => return,
            Ask::Promise(epoch) => (epoch, None),
            Ask::Hold(mark) => (mark.epoch, Some(mark)),
        };
        if enrol == Some(self.name) {
            self.memory.get_or_insert_default();
        }
        if let Some(memory) = self.memory.as_mut().filter(|memory| memory.promised <= epoch) {
            memory.promised = epoch;
            memory.mark = memory.mark.into_iter().chain(mark).max_by_key(Mark::rank);
        }
    }
}
