//! Keeps a copy of a read from the key nodes while the gateway that was called first may be honest, and merely as slow
//! as this one. Otherwise every late read would be served three times, and make the next one later.
//!
//! A copy first gives each earlier gateway a head start. It then waits apart from first calls, and gets the room that
//! they leave, but at least one turn in sixteen. So bad gateways cost only time.

use std::cmp::Reverse;

use veilpay_fair::FairQueue;
use veilpay_protocol::gateway::HEDGE_STEP_MS;
use veilpay_reads::Flow;

use super::{Entry, Lane, Phase, RequestPool, Serial, Timer};

const FIRST_CALLS_PER_COPY: u64 = 15;
/// The newest goes first, since gateways that all serve their oldest copies fall into step, and serve the same ones. But
/// so many turns apart the oldest goes, so that none waits for ever.
const TURNS_PER_OLDEST: u64 = 4;
/// A head start is half as long again as this gateway takes over its own first calls, but no longer than this.
const MAX_HEAD_START_MS: u64 = 1_500;
/// The mean of that time is over about so many reads.
const MEAN_OVER: f64 = 32.0;

/// One lane's.
#[derive(Debug, Default)]
pub struct Copies {
    queue: FairQueue<Flow, Reverse<Serial>>,
    /// First calls that have gone to key nodes since a copy had a turn.
    first_calls: u64,
    turns: u64,
    /// Of those that have been let out, and have not gone to key nodes yet.
    released_limbs: u64,
    first_calls_take_ms: f64,
}

impl Copies {
    /// The entry is closed, or is no copy any more.
    pub(super) fn forget(&mut self, entry: &Entry, serial: Serial) {
        match entry.phase {
            Phase::Held => _ = self.queue.remove(entry.route().flow, Reverse(serial)),
            Phase::Asked | Phase::Served => {}
            _ => self.released_limbs -= entry.released_ms.map_or(0, |_| entry.cost),
        }
    }

    /// The entry goes to key nodes.
    pub(super) fn on_turn(&mut self, entry: &Entry) {
        match entry.released_ms {
            Some(_) => self.released_limbs -= entry.cost,
            None if self.queue.is_empty() => self.first_calls = 0,
            None => self.first_calls += 1,
        }
    }

    /// A reader's hang-up is a round trip behind its answer, and readers are taken to be as far away as key nodes.
    pub(super) fn on_served(&mut self, entry: &Entry, round_trip_ms: u64, now_ms: u64) {
        if entry.released_ms.is_none() {
            let took_ms = (now_ms - entry.since_ms + round_trip_ms).min(MAX_HEAD_START_MS) as f64;
            self.first_calls_take_ms += (took_ms - self.first_calls_take_ms) / MEAN_OVER;
        }
    }

    pub fn head_start_ms(&self) -> u64 {
        ((1.5 * self.first_calls_take_ms) as u64).clamp(HEDGE_STEP_MS, MAX_HEAD_START_MS)
    }

    /// `room_limbs` is what first calls have left.
    fn pop(&mut self, room_limbs: u64) -> Option<Serial> {
        let (flow, _) = self.queue.next_turn()?;
        if self.released_limbs >= room_limbs {
            self.first_calls = self.first_calls.checked_sub(FIRST_CALLS_PER_COPY)?;
        }
        self.turns += 1;
        let Reverse(serial) = match self.turns % TURNS_PER_OLDEST {
            0 => {
                let oldest = self.queue.keys(flow).next_back()?;
                self.queue.remove(flow, oldest);
                oldest
            }
            _ => self.queue.pop()?.0,
        };
        Some(serial)
    }
}

impl RequestPool {
    pub(super) fn hold_copy(&mut self, serial: Serial, now_ms: u64) {
        let entry = self.entries.get_mut(&serial).expect("only an open entry is held");
        entry.phase = Phase::Held;
        // A caller that comes when an answer could exist has itself given the other gateways a head start.
        let given_ms = if entry.since_ms == entry.opened_ms { HEDGE_STEP_MS } else { 0 };
        let head_start_ms = self.copies[entry.route().lane()].head_start_ms() - given_ms;
        match entry.since_ms + u64::from(entry.call.hedge) * head_start_ms {
            ends_ms if ends_ms > now_ms => _ = self.timers.insert((ends_ms, serial, Timer::HeadStartEnds)),
            _ => self.queue_copy(serial, now_ms),
        }
    }

    pub(super) fn queue_copy(&mut self, serial: Serial, now_ms: u64) {
        let entry = &self.entries[&serial];
        // It may have to wait for operators, and must take no other copy's room meanwhile.
        if entry.values.is_none() && !self.is_recorded(entry.route()) {
            return self.go_on(serial, now_ms);
        }
        self.copies[entry.route().lane()].queue.push(entry.route().flow, Reverse(serial), entry.cost);
    }

    pub(super) fn release_copies(&mut self, lane: Lane, room_limbs: u64, now_ms: u64) {
        while let Some(serial) = self.copies[lane].pop(room_limbs) {
            let entry = self.entries.get_mut(&serial).expect("a queued copy is open");
            entry.released_ms = Some(now_ms);
            self.copies[lane].released_limbs += entry.cost;
            self.go_on(serial, now_ms);
        }
    }
}
