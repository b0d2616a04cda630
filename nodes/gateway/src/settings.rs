use std::num::{NonZeroU32, NonZeroU64};

use serde::{Deserialize, Serialize};

/// The `[gateway]` table of `node.toml`.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Handles that one reader may ask for, in bursts of ten seconds' worth. A payslip does not count.
    pub reader_handles_per_s: NonZeroU32,
    /// Gas limits of all that this gateway submits for grantors with a quota, and for best effort on top of that.
    /// Any stranger can have the second spent, so it is small.
    pub gas_per_s: NonZeroU64,
    pub best_effort_gas_per_s: NonZeroU64,
    /// Limbs of the covered requests held at once. A request counts as 32 more than it has. The other classes each
    /// have their [part](veilpay_protocol::Class::part_of) on top.
    pub open_limbs: u64,
    /// Permanent grants, kept to save asking the ledger. A quarter as many marks are kept.
    pub grants: u64,
}

impl Default for Settings {
    /// Sized so that one gateway can carry the whole network's 2,000 requests a second twice over.
    fn default() -> Self {
        const DEFAULTS: Settings = Settings {
            reader_handles_per_s: NonZeroU32::new(1000).unwrap(),
            gas_per_s: NonZeroU64::new(600_000_000).unwrap(),
            best_effort_gas_per_s: NonZeroU64::new(1_000_000).unwrap(),
            open_limbs: 8_000_000,
            grants: 1 << 20,
        };
        DEFAULTS
    }
}
