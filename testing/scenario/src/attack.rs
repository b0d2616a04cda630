//! Hostile contracts, which have all the gas that they want.

use serde::{Deserialize, Serialize};

use crate::Stream;

/// Something hostile that is done `per_s` times a second, spread over `accounts` senders and contracts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attack {
    pub at_s: f64,
    pub for_s: f64,
    pub kind: AttackKind,
    pub per_s: f64,
    pub accounts: usize,
    // Off by default. Gain: the attack's work is covered, and so competes with payslips. That was not
    // measured apart. Why off: a stranger has no quota. Turn on: to play an insider. See journal/attacks.md.
    /// Core-seconds of quota that the accounts share, once. With any, the attacker is an insider.
    #[serde(default)]
    pub quota_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AttackKind {
    /// Emits the operation that buys the most pad for its gas.
    Junk,
    /// Adds a link to a serial chain of multiplications.
    Chain,
    /// Requests 32 wide handles.
    Reader,
    /// Sends a transaction that burns the most gas that the ledger allows.
    Stuffing,
}

impl Attack {
    pub fn stream(&self) -> Stream {
        Stream { at_s: self.at_s, for_s: self.for_s, per_s: self.per_s }
    }
}

impl AttackKind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Junk => "junk",
            Self::Chain => "chain",
            Self::Reader => "reader",
            Self::Stuffing => "stuffing",
        }
    }
}
