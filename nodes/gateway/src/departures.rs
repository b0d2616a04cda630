//! Tells when a queue must stop serving the oldest first.
//!
//! Oldest first gives the shortest worst wait, but only while readers stay. Once the wait nears their time-out, all work
//! goes to those who are about to leave, and nobody is served. A reader does not say how long it will stay, so each of a
//! gateway's queues goes by the work that it sees wasted. From then until it is empty, it serves those who have just
//! come, and **passes over** the others.

/// A request has just come for this long.
pub const FRESH_MS: u64 = 1_000;
/// Readers are leaving if over one in so many does, and so many more than that have.
const WASTE_DIVISOR: u32 = 8;

/// What became of the readers that a queue has let through.
#[derive(Debug, Default)]
pub struct Departures {
    /// Each reader who left adds [`WASTE_DIVISOR`], and each who was served takes one away.
    waste: u32,
    are_readers_leaving: bool,
}

impl Departures {
    pub fn on_served(&mut self) {
        self.waste = self.waste.saturating_sub(1);
    }

    /// Work had begun on a first call, and its reader has left without the answers.
    pub fn on_abandoned(&mut self, waited_ms: u64) {
        if waited_ms > FRESH_MS && !self.are_readers_leaving {
            self.waste += WASTE_DIVISOR;
            self.are_readers_leaving = self.waste >= WASTE_DIVISOR * WASTE_DIVISOR;
        }
    }

    /// Saves it finding that out by wasted work.
    pub fn expect_readers_to_leave(&mut self) {
        self.are_readers_leaving = true;
    }

    pub fn are_readers_leaving(&self) -> bool {
        self.are_readers_leaving
    }
}
