//! What attackers sent, and what came of it.

use serde::{Deserialize, Serialize};

use super::operations::Operations;

/// The name of the threads on which attackers verify their answers.
pub const ATTACKER_THREADS: &str = "attacker";

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Attacked {
    /// In the scenario's order.
    pub outcomes: Vec<AttackOutcome>,
    /// The attackers' distinct handles that were finalized after the clock started.
    pub operations: Operations,
    /// Those of them that no quota covered.
    pub best_effort: Operations,
    /// From turning the pad off until every handle was recorded, unless some never was.
    pub resolved_in_s: Option<f64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AttackOutcome {
    pub form: String,
    pub counts: AttackCounts,
    /// The first thing that the attack could not do.
    pub error: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct AttackCounts {
    /// Of what `per_s` counts. An operation or a transaction is served when it is in a final block.
    pub schedule: Fates,
    pub requests: Fates,
    pub handles_requested: u64,
    pub gas: u64,
}

/// What is neither turned away nor served was still waiting at the end.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Fates {
    pub sent: u64,
    pub turned_away: u64,
    pub served: u64,
}

impl Fates {
    pub fn end(&mut self, is_served: bool) {
        *(if is_served { &mut self.served } else { &mut self.turned_away }) += 1;
    }
}
