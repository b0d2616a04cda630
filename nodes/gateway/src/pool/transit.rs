//! What a key node cannot have replied to yet, however idle it is.

use std::collections::VecDeque;

/// The limbs of the last round trip.
#[derive(Debug, Default)]
pub struct InTransit {
    /// By the time at which they were added.
    batches: VecDeque<(u64, u64)>,
    limbs: u64,
    now_ms: u64,
}

impl InTransit {
    pub fn add(&mut self, limbs: u64) {
        self.limbs += limbs;
        match self.batches.back_mut() {
            Some((at_ms, batch)) if *at_ms == self.now_ms => *batch += limbs,
            _ => self.batches.push_back((self.now_ms, limbs)),
        }
    }

    pub fn pass(&mut self, ms: u64, round_trip_ms: u64) {
        self.now_ms += ms;
        while let Some((_, limbs)) =
            self.batches.pop_front_if(|(at_ms, _)| *at_ms + round_trip_ms < self.now_ms)
        {
            self.limbs -= limbs;
        }
    }

    pub fn limbs(&self) -> u64 {
        self.limbs
    }
}
