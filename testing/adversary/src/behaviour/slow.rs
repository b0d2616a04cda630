//! Operations take four times as long, and all that the node sends arrives five seconds late.

use std::time::Duration;

use tokio::time::Instant;
use veilpay_scenario::Pad;

use crate::conduct::Conduct;

const DELAY: Duration = Duration::from_secs(5);
const FACTOR: f64 = 4.0;

/// When bytes that the node sends now may be delivered.
pub fn arrival(conduct: Conduct) -> Option<Instant> {
    conduct.slow.then(|| Instant::now() + DELAY)
}

pub fn pad(normal: Pad) -> Pad {
    Pad {
        add_ms: normal.add_ms * FACTOR,
        mul_ms: normal.mul_ms * FACTOR,
        input_ms: normal.input_ms * FACTOR,
        ..normal
    }
}
