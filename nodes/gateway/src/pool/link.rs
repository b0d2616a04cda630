//! One lane's calls to one key node: how much it may be given, and how long it would take.
//!
//! The window follows the time that batches wait for the node's own threads, as in FAST TCP (Wei, Jin, Low and Hegde,
//! 2006). Time on the wire, or at the node's ledger, is no load. A node that lies about this only gets reads that it then
//! has to answer, or be passed over.

use std::collections::BTreeMap;

use super::{Lane, Serial};

/// A block's payslips at a national peak, so that they take one round trip.
const USUAL_WINDOW_LIMBS: u64 = 1 << 14;
const MAX_WINDOW_LIMBS: u64 = 1 << 16;
/// It bounds the calls that a silent node can leave open.
const MAX_CALLS: usize = 512;
/// A slow node that is given nothing seems twice as quick after about this long, and so is tried again.
const FORGIVEN_MS: f64 = 4_000.0;

#[derive(Debug)]
pub struct Link {
    /// How long a batch should wait at the node. Payslips come in one burst for each block, which must not seem a backlog.
    target_ms: u64,
    window: u64,
    /// Of the open calls, and of the batch that is being filled.
    pub limbs: u64,
    /// By their serial numbers, and so the oldest first.
    pub calls: BTreeMap<u64, OpenCall>,
    /// How much longer than a round trip its calls have lately taken.
    extra_ms: f64,
    /// In about the last second.
    answered_limbs: f64,
    /// The longest that a call has lately spent on the wire, or waiting for finality.
    idle_ms: f64,
}

#[derive(Debug)]
pub struct OpenCall {
    pub sent_ms: u64,
    /// In the order of the asks.
    pub reads: Vec<Serial>,
    pub limbs: u64,
    /// With all that was open when it was sent.
    pub limbs_ahead: u64,
    /// Others may be asked in its place. It stays open, since a late answer is still an answer.
    pub is_late: bool,
}

impl Link {
    pub fn new(lane: Lane) -> Self {
        let target_ms = if lane == Lane::Awaited { 250 } else { 80 };
        Self {
            target_ms,
            window: USUAL_WINDOW_LIMBS,
            limbs: 0,
            calls: BTreeMap::new(),
            extra_ms: 0.0,
            answered_limbs: 0.0,
            idle_ms: 0.0,
        }
    }

    pub fn room_limbs(&self) -> u64 {
        if self.calls.len() < MAX_CALLS { self.window.saturating_sub(self.limbs) } else { 0 }
    }

    /// Copies leave half of the window to first calls. And a node that keeps this gateway waiting keeps the others too.
    pub fn room_for_copies(&self) -> u64 {
        let is_late = self.calls.first_key_value().is_some_and(|(_, call)| call.is_late);
        if is_late { 0 } else { self.room_limbs().saturating_sub(self.window / 2) }
    }

    /// Until a new read's answer would be back.
    pub fn expected_ms(&self, round_trip_ms: u64, now_ms: u64) -> u64 {
        let oldest_ms = self.calls.first_key_value().map_or(0, |(_, call)| now_ms - call.sent_ms);
        oldest_ms.max(round_trip_ms + self.extra_ms as u64)
    }

    pub fn pass(&mut self, ms: u64) {
        let kept = FORGIVEN_MS / (FORGIVEN_MS + ms as f64);
        (self.extra_ms, self.idle_ms) = (kept * self.extra_ms, kept * self.idle_ms);
        self.answered_limbs *= 1_000.0 / (1_000 + ms) as f64;
    }

    /// `busy_ms` is what the node says of the call, if it has replied.
    pub fn on_end(&mut self, serial: u64, busy_ms: Option<u64>, round_trip_ms: u64, now_ms: u64) -> OpenCall {
        let call = self.calls.remove(&serial).expect("a call comes back once");
        self.limbs -= call.limbs;
        let took_ms = now_ms - call.sent_ms;
        let Some(busy_ms) = busy_ms.map(|busy_ms| busy_ms.min(took_ms)) else { return call };
        let extra_ms = took_ms.saturating_sub(round_trip_ms) as f64;
        self.extra_ms = extra_ms.max(self.extra_ms.midpoint(extra_ms));
        self.answered_limbs += call.limbs as f64;
        self.idle_ms = self.idle_ms.max((took_ms - busy_ms) as f64);
        // What would have been open, had the call waited just as long as it should.
        let right = call.limbs_ahead * (took_ms - busy_ms + self.target_ms) / took_ms.max(1);
        self.window = if busy_ms > self.target_ms {
            // One small call that met a pause says less than all that the node has lately done.
            let least = self.answered_limbs * (2.0 * self.idle_ms + self.target_ms as f64) / 1_000.0;
            right.max(least as u64).clamp(1, self.window)
        } else {
            // One pause of the node's must not leave the window small for the next burst.
            let recovered = if 4 * busy_ms <= self.target_ms { self.window + self.window / 4 + 1 } else { 0 };
            let grown = right.min(2 * call.limbs_ahead).min(MAX_WINDOW_LIMBS);
            self.window.max(grown).max(recovered.min(USUAL_WINDOW_LIMBS))
        };
        call
    }
}
