//! Decides which of the handles that lack votes are asked about next.
//!
//! A request can name handles that will not be computed for hours. So each lane has a budget of questions, which
//! grantors share equally, and asking again costs more than asking for the first time.

use veilpay_protocol::{Handle, RequestId};

use super::bucket::Bucket;
use super::fair::{FairQueue, Share};
use super::lane::{Lane, PerLane};

/// Above the most decryptions that a key node can make in a second.
const HANDLES_PER_S: u64 = 16_384;
/// About what the best-effort lane can seal.
const BEST_EFFORT_HANDLES_PER_S: u64 = 512;
/// Best-effort questions go together, since a call costs more than the handles in it.
const BEST_EFFORT_GAP_MS: u64 = 250;
const REPEAT_COST: u64 = 4;

/// Why a handle is wanted.
#[derive(Clone, Copy, Debug)]
pub struct Interest {
    pub lane: Lane,
    pub account: Share,
    pub request: RequestId,
    /// Operators cannot see the request.
    pub is_direct: bool,
    /// If it is computed, the feeds have passed it by.
    pub is_old: bool,
}

pub struct Pulls {
    /// Within a grantor, those asked about least often go first, and then the common order decides.
    due: PerLane<FairQueue<(usize, RequestId, Handle)>>,
    budgets: PerLane<Bucket>,
    next_best_effort_ms: u64,
}

impl Pulls {
    pub fn new() -> Self {
        let budget = |lane| {
            let per_s = if lane == Lane::BestEffort { BEST_EFFORT_HANDLES_PER_S } else { HANDLES_PER_S };
            Bucket::new(per_s, per_s / 4)
        };
        Self { due: PerLane::default(), budgets: PerLane::new(budget), next_best_effort_ms: 0 }
    }

    pub fn push(&mut self, handle: Handle, interest: Interest, round: usize) {
        let cost = if round == 0 { 1 } else { REPEAT_COST };
        self.due[interest.lane].push(interest.account, (round, interest.request, handle), cost);
    }

    pub fn remove(&mut self, handle: Handle, interest: Interest, round: usize) {
        self.due[interest.lane].remove(interest.account, (round, interest.request, handle));
    }

    /// The handles to ask about now, the most urgent first.
    pub fn take(&mut self, now_ms: u64) -> Vec<Handle> {
        let mut handles = Vec::new();
        for lane in Lane::ALL {
            if lane == Lane::BestEffort && now_ms < self.next_best_effort_ms {
                continue;
            }
            while self.budgets[lane].has_any(now_ms)
                && let Some(((_, _, handle), cost)) = self.due[lane].pop()
            {
                self.budgets[lane].spend(cost);
                handles.push(handle);
                if lane == Lane::BestEffort {
                    self.next_best_effort_ms = now_ms + BEST_EFFORT_GAP_MS;
                }
            }
        }
        handles
    }
}
