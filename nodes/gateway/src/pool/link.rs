//! One lane's stream to one key node, and how long a new request would wait there.

use veilpay_fair::FairQueue;
use veilpay_protocol::RequestId;
use veilpay_reads::Flow;

use super::Serial;

/// A key node's pace is the credit that it has given in about this long.
const PACE_MS: u64 = 500;
/// It is taken to have given this much more, so that one which had nothing to do is soon tried in earnest.
const BENEFIT_LIMBS: u64 = 2_048;

/// A node is behind once it has taken longer than this for a whole block's time, which no one burst explains.
const SLOW_MS: u64 = 150;
const BEHIND_AFTER_MS: u64 = 1_000;
/// It counts as behind for so long more, since it may have caught up only because it was spared.
const BEHIND_FOR_MS: u64 = 5_000;

/// A slow node's credit is seconds of its work, by the end of which others would have been asked in its place. So it is
/// full with this much, once this part of its credit is in use.
const FULL_MS: u64 = 750;
const FULL_DIVISOR: i64 = 4;

/// Its queue outlives the stream.
#[derive(Debug, Default)]
pub struct Link {
    pub is_open: bool,
    pub has_sent: bool,
    pub credit: i64,
    /// The most credit that the stream has had. What is missing from that is for wants that the node has yet to take in.
    window: i64,
    /// It fades over [`PACE_MS`].
    recent_credit: u64,
    slow_for_ms: u64,
    behind_for_ms: u64,
    pub late_until_ms: u64,
    pub queue: FairQueue<Flow, Serial>,
    pub cancel: Vec<RequestId>,
}

impl Link {
    pub fn on_stream(&mut self, is_open: bool) {
        (self.is_open, self.credit, self.window, self.recent_credit) = (is_open, 0, 0, 0);
        (self.slow_for_ms, self.behind_for_ms) = (0, 0);
        self.cancel.clear();
    }

    pub fn on_credit(&mut self, credit: u64) {
        self.credit = self.credit.saturating_add_unsigned(credit);
        self.window = self.window.max(self.credit);
        self.recent_credit = self.recent_credit.saturating_add(credit);
    }

    pub fn pass(&mut self, ms: u64) {
        self.recent_credit -= self.recent_credit / (PACE_MS + ms) * ms;
        self.slow_for_ms =
            if self.window > 0 && self.delay_ms() > SLOW_MS { self.slow_for_ms + ms } else { 0 };
        self.behind_for_ms = if self.slow_for_ms > BEHIND_AFTER_MS {
            BEHIND_FOR_MS
        } else {
            self.behind_for_ms.saturating_sub(ms)
        };
    }

    pub fn is_full(&self) -> bool {
        self.credit < self.window - self.window / FULL_DIVISOR && self.delay_ms() > FULL_MS
    }

    pub fn keeps_up(&self) -> bool {
        self.window > 0 && self.behind_for_ms == 0
    }

    pub fn is_behind(&self) -> bool {
        self.window > 0 && self.behind_for_ms > 0
    }

    /// How long the node would take over what it has been given, at its recent pace. A node that has given no credit yet
    /// is not serving. One that lies about this only gets requests that it then has to answer, or be passed over.
    pub fn delay_ms(&self) -> u64 {
        if self.window == 0 {
            return u64::MAX;
        }
        let ahead = self.window.abs_diff(self.credit).saturating_add(self.queue.total());
        ahead.saturating_mul(PACE_MS) / self.recent_credit.saturating_add(BENEFIT_LIMBS)
    }
}
