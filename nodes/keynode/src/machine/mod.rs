//! A key node's decisions, with no sockets, clock or secrets.
//!
//! ```text
//!                     operators' lists --> TALLY     final blocks
//!                                            |            |
//! batch --> CHECKER: signatures and paths --+--> JUDGE <-+--> a job to seal, or a refusal
//!                                                  ^ |
//!                                     the ledger's state, for what is old
//! ```
//!
//! All that the three remember is a cache. A node that has just started gives the same answers.

mod ballot;
mod checker;
mod judge;
mod recent;
mod tally;
mod votes;

use std::num::NonZeroU16;

use serde::Deserialize;

pub use ballot::Evidence;
pub use checker::{CheckedBatch, Checker, Job};
pub use judge::{Findings, Judge, LookUp};
pub use tally::Tally;
pub use votes::CheckedVotes;

/// Limits on memory and work, and the `[keynode]` table of `node.toml`. Reaching one costs time, never an answer.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Bounds {
    /// Digests of marked values, kept so that gateways need not bring their votes. Each takes about 90 bytes.
    pub digests: u64,
    /// Permanent grants of new blocks, kept to save asking the ledger.
    pub grants: u64,
    /// What each gateway may bring of best-effort reads, and what all other callers together may bring.
    pub best_effort_limbs_per_s: u64,
    /// How many the node may use. Without it, the shell gives it all of its machine's.
    pub cores: Option<NonZeroU16>,
}

impl Default for Bounds {
    fn default() -> Self {
        Self { digests: 7 << 17, grants: 1 << 20, best_effort_limbs_per_s: 1_500, cores: None }
    }
}
