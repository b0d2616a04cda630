//! What the pool knows of one key node, and the lanes of calls to it.
//!
//! A key node holds a call until its slowest request is settled, so requests that must not wait for each other
//! travel in different lanes. Each key node has its own, so a slow or dead one holds up no other.

use std::collections::BTreeMap;
use std::sync::Arc;

use veilpay_protocol::wire::{AskDirect, AskShares, MAX_DIRECT};
use veilpay_protocol::{RequestId, SignedRequest};

use super::EntryId;
use super::admission::{Charge, Share};
use super::fair::FairQueue;

/// A key node that has left a call unanswered for this long, and answered no other, is not waited for.
const SILENCE_MS: u64 = 1500;
/// While a key node's calls fail, it gets only small ones, and few.
const PROBE_REQUESTS: usize = 8;
const PROBE_PACE_MS: u64 = 200;
const REPORTS_HALF_LIFE_MS: u64 = 10_000;

/// In the order of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    Awaited,
    Covered,
    /// Another gateway was asked first. In a backlog each gateway so serves its own callers first, and finds that
    /// the others' have hung up by the time that it comes to them.
    Standby,
    BestEffort,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Round {
    /// Before finality, so that the key node seals its answer meanwhile.
    Early,
    First,
    /// The ciphertext was not there at first. These must not delay what has just become final.
    Again,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lane {
    pub priority: Priority,
    pub round: Round,
    pub is_direct: bool,
}

struct Pacing {
    calls: usize,
    limbs_per_call: u64,
    /// Between calls, so that what trickles in is asked for together.
    pause_ms: u64,
    /// A direct request is sent whole each time, so asking again has a rate.
    requests_per_s: u64,
    hold_ms: u64,
}

impl Lane {
    fn pacing(self) -> Pacing {
        let (calls, limbs_per_call, pause_ms, again_per_s) = match self.priority {
            Priority::Awaited => (32, 4096, 10, 4000),
            Priority::Covered => (32, 4096, 20, 2500),
            Priority::Standby => (16, 1024, 20, 1000),
            Priority::BestEffort => (16, 1024, 20, 100),
        };
        match self.round {
            Round::Early => {
                Pacing { calls, limbs_per_call, pause_ms: 50, requests_per_s: u64::MAX, hold_ms: 0 }
            }
            Round::First => {
                Pacing { calls, limbs_per_call, pause_ms, requests_per_s: u64::MAX, hold_ms: 250 }
            }
            Round::Again => Pacing {
                calls,
                limbs_per_call,
                pause_ms: 40,
                requests_per_s: if self.is_direct { again_per_s } else { again_per_s * 8 },
                hold_ms: 1000,
            },
        }
    }
}

/// One call to a key node.
#[derive(Debug)]
pub struct Ask {
    pub key_node: u8,
    pub(super) lane: Lane,
    pub(super) asked: Vec<Asked>,
    wait_ms: u64,
}

#[derive(Debug)]
pub(super) struct Asked {
    pub entry: EntryId,
    pub id: RequestId,
    pub signed: Arc<SignedRequest>,
    pub block: Option<u64>,
}

#[derive(Clone, Debug)]
pub enum AskCall {
    Direct(AskDirect),
    Ledger(AskShares),
}

impl Ask {
    pub fn call(&self) -> AskCall {
        let (asked, wait_ms) = (self.asked.iter(), self.wait_ms);
        if self.lane.is_direct {
            AskCall::Direct(AskDirect { requests: asked.map(|it| (*it.signed).clone()).collect(), wait_ms })
        } else {
            let requests = asked.map(|it| (it.id, it.block.expect("a final request has a block")));
            AskCall::Ledger(AskShares { requests: requests.collect(), wait_ms })
        }
    }
}

#[derive(Debug, Default)]
struct Queue {
    entries: FairQueue<Share, EntryId>,
    calls: usize,
    next_ms: u64,
}

#[derive(Debug)]
pub struct KeyNode {
    /// It says that it is ready. One that does not is still asked, and only not waited for.
    pub is_up: bool,
    /// How often readers have lately said that it lied.
    pub reports: u32,
    reports_halved_ms: u64,
    is_failing: bool,
    /// Since when it has owed a reply and given none.
    silent_since_ms: Option<u64>,
    lanes: BTreeMap<Lane, Queue>,
}

impl Default for KeyNode {
    fn default() -> Self {
        Self {
            is_up: true,
            reports: 0,
            reports_halved_ms: 0,
            is_failing: false,
            silent_since_ms: None,
            lanes: BTreeMap::new(),
        }
    }
}

impl KeyNode {
    pub fn is_responsive(&self, now_ms: u64) -> bool {
        self.is_up && !self.is_failing && self.silent_since_ms.is_none_or(|since| now_ms < since + SILENCE_MS)
    }

    pub fn push(&mut self, lane: Lane, id: EntryId, charge: Charge) {
        self.lanes.entry(lane).or_default().entries.push(charge.share, id, charge.limbs);
    }

    /// The calls that are due. `pick` gives what to ask about an entry, if it is still to be asked.
    pub(super) fn calls(
        &mut self,
        key_node: u8,
        now_ms: u64,
        mut pick: impl FnMut(EntryId) -> Option<Asked>,
    ) -> Vec<Ask> {
        let mut asks = Vec::new();
        for (&lane, queue) in self.lanes.iter_mut().filter(|(_, queue)| !queue.entries.is_empty()) {
            let pacing = lane.pacing();
            if now_ms < queue.next_ms || queue.calls >= pacing.calls {
                continue;
            }
            let (max_requests, pause_ms) =
                if self.is_failing { (PROBE_REQUESTS, PROBE_PACE_MS) } else { (MAX_DIRECT, pacing.pause_ms) };
            let (mut asked, mut limbs) = (Vec::new(), 0);
            while asked.len() < max_requests
                && limbs < pacing.limbs_per_call
                && let Some((id, cost)) = queue.entries.pop()
            {
                if let Some(picked) = pick(id) {
                    asked.push(picked);
                    limbs += cost;
                }
            }
            if !asked.is_empty() {
                queue.calls += 1;
                queue.next_ms = now_ms + pause_ms.max(asked.len() as u64 * 1000 / pacing.requests_per_s);
                // Calls that are held until the same moment come back together, and are merged when sent again.
                let wait_ms = match lane.round {
                    Round::Again => pacing.hold_ms - now_ms % pacing.hold_ms,
                    Round::Early | Round::First => pacing.hold_ms,
                };
                self.silent_since_ms.get_or_insert(now_ms);
                asks.push(Ask { key_node, lane, asked, wait_ms });
            }
        }
        asks
    }

    pub fn on_reply(&mut self, lane: Lane, has_failed: bool, now_ms: u64) {
        self.lanes.get_mut(&lane).expect("the call came from this lane").calls -= 1;
        self.is_failing = has_failed;
        self.silent_since_ms = self.lanes.values().any(|queue| queue.calls > 0).then_some(now_ms);
    }

    pub fn sweep(&mut self, now_ms: u64, is_open: impl Fn(&EntryId) -> bool) {
        self.lanes.values_mut().for_each(|queue| queue.entries.retain(&is_open));
        if now_ms >= self.reports_halved_ms + REPORTS_HALF_LIFE_MS {
            (self.reports, self.reports_halved_ms) = (self.reports / 2, now_ms);
        }
    }
}
