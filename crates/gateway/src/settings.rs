use std::num::{NonZeroU32, NonZeroU64};

use serde::{Deserialize, Serialize};

/// The `[gateway]` table of `node.toml`. Rates may be exceeded in bursts of ten seconds' worth, gas of one.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Handles that one reader may ask for.
    pub reader_handles_per_s: NonZeroU32,
    /// Requests for one publicly decryptable handle. Anyone may make them, so a limit by reader would be none.
    pub public_handle_requests_per_s: NonZeroU32,
    /// Gas limits of all that this gateway submits for readers, and for public handles on top of that.
    pub gas_per_s: NonZeroU64,
    pub public_gas_per_s: NonZeroU64,
    /// Requests held at once, in all and for one reader or public handle.
    pub open_requests: usize,
    pub open_requests_per_reader: usize,
}

impl Default for Settings {
    /// Sized so that one gateway can carry the whole network's 2,000 requests a second twice over.
    fn default() -> Self {
        const DEFAULTS: Settings = Settings {
            reader_handles_per_s: NonZeroU32::new(300).unwrap(),
            public_handle_requests_per_s: NonZeroU32::new(20).unwrap(),
            gas_per_s: NonZeroU64::new(600_000_000).unwrap(),
            public_gas_per_s: NonZeroU64::new(40_000_000).unwrap(),
            open_requests: 200_000,
            open_requests_per_reader: 10_000,
        };
        DEFAULTS
    }
}
