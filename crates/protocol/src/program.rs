//! Programs: the operations of one call of the executor, and whether a quota paid for them.

use alloy_primitives::Address;
use serde::{Deserialize, Serialize};

use crate::{Handle, Operation};

/// Decides how soon operations are computed, and nothing else. The ledger assigns it, so all operators agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Tier {
    /// A sponsor's quota paid for the program, and for all unfinished work that it builds on.
    Covered,
    BestEffort,
}

/// Names a best-effort program by its block, and its place among that block's best-effort programs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProgramId {
    pub block: u64,
    pub index: u32,
}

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
    pub fn tier(&self) -> Tier {
        if self.id.is_some() { Tier::BestEffort } else { Tier::Covered }
    }
}

/// An operation that a contract performed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Computation {
    pub result: Handle,
    pub operation: Operation,
}
