//! One lane's stream to one key node, and how long a new request would wait there. Time on the wire is no such wait.

use veilpay_fair::FairQueue;
use veilpay_protocol::RequestId;
use veilpay_reads::Flow;

use super::Serial;
use super::transit::InTransit;

/// A key node's pace is the credit that it has given, or the limbs that it has answered, in about this long.
const PACE_MS: u64 = 500;
/// It is taken to have done this much more, so that one which had nothing to do is soon tried in earnest.
const BENEFIT_LIMBS: u64 = 2_048;
/// That is more than a node which lacks cores does. So once its answers are slow, it gets only one narrow read's worth.
const SLOW_BENEFIT_LIMBS: u64 = 16;
/// Until a node has proved slow, so much more may be on the wire for each [`PACE_MS`] of its round trip.
const WIRE_BENEFIT_LIMBS: u64 = 16_384;
/// About the time to finality. On a slower chain, key nodes have long sealed what they were given that early.
const EARLY_MS: u64 = 6_000;

/// A node is behind once it has taken longer than this for a whole block's time, which no one burst explains.
const SLOW_MS: u64 = 150;
const BEHIND_AFTER_MS: u64 = 1_000;
/// It counts as behind for so long more, since it may have caught up only because it was spared.
const BEHIND_FOR_MS: u64 = 5_000;

/// A slow node's credit is seconds of its work, by the end of which others would have been asked in its place. So it is
/// full with this much, once a quarter of its credit is in use, or it owes answers for a sixteenth, or it has proved slow.
const FULL_MS: u64 = 750;

/// Its queue outlives the stream.
#[derive(Debug, Default)]
pub struct Link {
    pub is_open: bool,
    pub has_sent: bool,
    pub round_trip_ms: u64,
    pub credit: i64,
    /// The most credit that the stream has had. What is missing from that is for wants that the node has yet to take in.
    window: i64,
    /// For wants that it was given before they were final. It fades over [`EARLY_MS`].
    pub early_limbs: f64,
    /// For wants that it could answer at once. A node whose workers are the limit returns credit long before that.
    pub owed_limbs: u64,
    spent_in_transit: InTransit,
    owed_in_transit: InTransit,
    /// These three fade over [`PACE_MS`].
    recent_credit: u64,
    answered_limbs: f64,
    owed_limb_ms: f64,
    /// As of its last answer.
    pub answers_slowly: bool,
    slow_for_ms: u64,
    behind_for_ms: u64,
    pub late_until_ms: u64,
    pub queue: FairQueue<Flow, Serial>,
    pub cancel: Vec<RequestId>,
}

impl Link {
    pub fn on_stream(&mut self, is_open: bool) {
        (self.is_open, self.credit, self.window, self.recent_credit) = (is_open, 0, 0, 0);
        (self.owed_limbs, self.slow_for_ms, self.behind_for_ms) = (0, 0, 0);
        (self.early_limbs, self.owed_limb_ms, self.answers_slowly) = (0.0, 0.0, false);
        self.cancel.clear();
    }

    pub fn on_credit(&mut self, credit: u64) {
        self.credit = self.credit.saturating_add_unsigned(credit);
        self.window = self.window.max(self.credit);
        self.recent_credit = self.recent_credit.saturating_add(credit);
    }

    pub fn spend(&mut self, credit: u64) {
        (self.credit, self.has_sent) = (self.credit.saturating_sub_unsigned(credit), true);
        self.spent_in_transit.add(credit);
    }

    pub fn owe(&mut self, limbs: u64) {
        self.owed_limbs += limbs;
        self.owed_in_transit.add(limbs);
    }

    pub fn on_answer(&mut self, limbs: u64) {
        self.answered_limbs += limbs as f64;
        // By Little's law, the quotient is the time that an answer takes.
        self.answers_slowly =
            self.owed_limb_ms / self.answered_limbs.max(self.unanswered() as f64) > SLOW_MS as f64;
    }

    pub fn pass(&mut self, ms: u64) {
        let kept = PACE_MS as f64 / (PACE_MS + ms) as f64;
        self.spent_in_transit.pass(ms, self.round_trip_ms);
        self.owed_in_transit.pass(ms, self.round_trip_ms);
        self.owed_limb_ms = (self.owed_limb_ms + (self.unanswered() * ms) as f64) * kept;
        self.answered_limbs *= kept;
        self.early_limbs *= EARLY_MS as f64 / (EARLY_MS + ms) as f64;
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
        let has_much = self.untaken().max(4 * self.unanswered()) > self.window.unsigned_abs() / 4;
        (has_much || self.answers_slowly || self.is_behind()) && self.delay_ms() > FULL_MS
    }

    pub fn keeps_up(&self) -> bool {
        self.window > 0 && self.behind_for_ms == 0
    }

    pub fn is_behind(&self) -> bool {
        self.window > 0 && self.behind_for_ms > 0
    }

    /// Its delay and distance, to choose by. A slow one also has the work that only finality hides so far. Otherwise it
    /// would look idle, and be given six seconds of new values.
    pub fn rank_ms(&self) -> u64 {
        let hidden = if self.answers_slowly { self.early_limbs as u64 } else { 0 };
        self.delay_with_ms(hidden).saturating_add(self.round_trip_ms)
    }

    /// How long the node would take over what it has been given, at its recent pace. A node that has given no credit yet
    /// is not serving. One that lies about this only gets requests that it then has to answer, or be passed over.
    pub fn delay_ms(&self) -> u64 {
        self.delay_with_ms(0)
    }

    /// Until a new request's answer would be back.
    pub fn answer_ms(&self) -> u64 {
        self.delay_ms().saturating_add(self.round_trip_ms)
    }

    fn delay_with_ms(&self, hidden_limbs: u64) -> u64 {
        if self.window == 0 {
            return u64::MAX;
        }
        let delay_ms =
            |ahead: u64, pace: u64| ahead.saturating_add(self.queue.total()).saturating_mul(PACE_MS) / pace;
        let for_answers = match (self.answers_slowly, self.unanswered()) {
            (true, owed) => delay_ms(owed + hidden_limbs, self.answered_limbs as u64 + SLOW_BENEFIT_LIMBS),
            (false, 0) => 0,
            (false, owed) => delay_ms(owed, self.answered_limbs as u64 + BENEFIT_LIMBS),
        };
        delay_ms(self.untaken(), self.recent_credit.saturating_add(BENEFIT_LIMBS)).max(for_answers)
    }

    /// The credit that an idle node would have returned by now.
    fn untaken(&self) -> u64 {
        let on_the_wire = self.on_the_wire(&self.spent_in_transit, self.recent_credit);
        self.window.abs_diff(self.credit).saturating_sub(on_the_wire)
    }

    /// The limbs that an idle node would have answered by now.
    fn unanswered(&self) -> u64 {
        self.owed_limbs.saturating_sub(self.on_the_wire(&self.owed_in_transit, self.answered_limbs as u64))
    }

    /// What was sent faster than the node's pace will wait there, and so counts at once.
    fn on_the_wire(&self, sent: &InTransit, pace: u64) -> u64 {
        let benefit = if self.answers_slowly || self.is_behind() { 0 } else { WIRE_BENEFIT_LIMBS };
        sent.limbs().min(pace.saturating_add(benefit).saturating_mul(self.round_trip_ms) / PACE_MS)
    }
}
