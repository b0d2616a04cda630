//! Programs: the operations of one call of the executor, and whether a quota paid for them.

use alloy_primitives::Address;
use serde::{Deserialize, Serialize};

use crate::{Handle, Operation};

/// Decides how soon operations are computed, and nothing else. The ledger assigns it, so all operators agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Tier {
    /// A sponsor's quota paid for the program, and for all unfinished work that it builds on.
    Covered,
    /// No quota paid for it, so it waits for idle time.
    BestEffort,
}

/// Names a best-effort program by its block, and its place among that block's best-effort programs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProgramId {
    /// Its block's height.
    pub block: u64,
    /// From zero.
    pub index: u32,
}

impl ProgramId {
    /// Where an upgraded network's second executor begins to count in each block. Its programs may build on the
    /// first's and never the reverse, so the order of ids is one in which they can be computed.
    pub const SECOND_EXECUTOR: u32 = 1 << 19;

    /// Whether that executor gave it.
    pub fn is_of_second_executor(self) -> bool {
        self.index >= Self::SECOND_EXECUTOR
    }
}

/// The operations that a contract handed to the executor in one call.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    /// The contract that ran it.
    pub app: Address,
    /// Whose quota it drew on, or would have.
    pub sponsor: Address,
    /// Only best-effort programs have one.
    pub id: Option<ProgramId>,
    /// The best-effort programs that its operands come from. They may be long finished.
    pub builds_on: Vec<ProgramId>,
    /// Each comes after those that it uses.
    pub computations: Vec<Computation>,
    /// The handles that the contract says people will wait for.
    pub awaited: Vec<Handle>,
}

impl Program {
    /// Whether a quota covered it.
    pub fn tier(&self) -> Tier {
        if self.id.is_some() { Tier::BestEffort } else { Tier::Covered }
    }
}

/// An operation that a contract performed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Computation {
    /// The handle that it made.
    pub result: Handle,
    /// How that is computed.
    pub operation: Operation,
}
