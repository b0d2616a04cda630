//! Whether a consumer has come as near to the head as it can.
//!
//! If reading a block takes longer than sealing one, the head has always moved on. So the consumer runs laps, each to
//! where the ledger stood when the last one ended. It is level once a lap has brought it no nearer.

use super::{Position, Tips};

#[derive(Debug)]
pub(super) struct Chase {
    goal: Tips,
    /// In blocks, at the end of the last lap.
    lag: u64,
    pub is_level: bool,
}

impl Chase {
    pub fn of(ledger: Tips) -> Self {
        Self { goal: ledger, lag: u64::MAX, is_level: false }
    }

    pub fn observe(&mut self, ours: Position, ledger: Tips) {
        if ours.head >= self.goal.head.number && ours.finalized >= self.goal.finalized.number {
            let lag = ledger.head.number.saturating_sub(ours.head);
            // One that has reached the very head can reach it again.
            let is_level = lag > 1 && (self.is_level || lag >= self.lag);
            *self = Self { goal: ledger, lag: if lag > 1 { lag } else { u64::MAX }, is_level };
        }
    }
}
