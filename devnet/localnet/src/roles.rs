//! The kinds of node, and the simulated FHE cost that operators are given.

use serde::{Deserialize, Serialize};

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Operator,
    Key,
    Gateway,
    Ledger,
}

impl Role {
    /// As in the names of nodes' folders.
    pub fn name(self) -> &'static str {
        match self {
            Self::Operator => "operator",
            Self::Key => "key",
            Self::Gateway => "gateway",
            Self::Ledger => "ledger",
        }
    }
}

/// What each operation is made to cost, and how many an operator runs at once.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pad {
    pub mode: PadMode,
    /// Operations that one operator may run at once.
    pub slots: usize,
    pub add_ms: f64,
    pub mul_ms: f64,
    pub input_ms: f64,
}

impl Pad {
    /// The same slots, with operations that cost nothing more than their arithmetic.
    pub fn free(self) -> Self {
        Self { add_ms: 0.0, mul_ms: 0.0, input_ms: 0.0, ..self }
    }
}

/// How that cost is paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PadMode {
    /// Burns each cost.
    Cpu,
    /// Holds a slot that long without burning, to emulate large operators on small machines.
    Wait,
}
