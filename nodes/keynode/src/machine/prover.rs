//! What one operator is yet to be asked for proofs.

use std::collections::BTreeSet;

use veilpay_protocol::stream::MAX_FETCH;

/// An operator has one call at a time, so one that stalls makes the node hold one reply. Handles are known by their
/// serial numbers. Those that are due wait for their turn, however many there are.
#[derive(Clone, Default)]
pub struct Prover {
    is_asked: bool,
    /// All of these are asked for before any of `later`, so that no handle is passed for ever.
    now: BTreeSet<u64>,
    later: BTreeSet<u64>,
}

impl Prover {
    pub fn add(&mut self, serial: u64) {
        if !self.now.contains(&serial) {
            self.later.insert(serial);
        }
    }

    pub fn remove(&mut self, serial: u64) {
        self.now.remove(&serial);
        self.later.remove(&serial);
    }

    /// The handles to ask for now, unless a call is under way.
    pub fn next_call(&mut self) -> Option<Vec<u64>> {
        if self.is_asked {
            return None;
        }
        if self.now.is_empty() {
            std::mem::swap(&mut self.now, &mut self.later);
        }
        let serials: Vec<_> = std::iter::from_fn(|| self.now.pop_first()).take(MAX_FETCH).collect();
        self.is_asked = !serials.is_empty();
        self.is_asked.then_some(serials)
    }

    pub fn on_reply(&mut self) {
        self.is_asked = false;
    }
}
