//! Keeps a hedged call from the key nodes while the gateway that was called first may be honest, and merely as slow as
//! this one. Otherwise every late read would be served three times, and make the next one later.
//!
//! The evidence is this gateway's own first calls of the same kind. A hedged call waits until those that came before it
//! are answered. Once it is overdue, it also takes turns with the other overdue ones, so that bad gateways cost only time.

use std::collections::BTreeSet;

use veilpay_protocol::gateway::HEDGE_STEP_MS;
use veilpay_reads::Flow;

use super::{Entry, Lane, PerLane, Phase, ReaderQueue, RequestPool, Route, Serial, Timer, queued_ms};

/// So many tenants can have backlogs of their own, which say nothing about anyone else's reads.
const FEW_FLOWS: usize = 12;
/// In each lane.
const OVERDUE_PER_POLL: usize = 2;
/// That may be more than slow key nodes can answer at all. While they are needed, one goes for so many that are served.
const SERVED_PER_OVERDUE: usize = 8;
/// A held call is looked at again after this part of its wait, and at least a head start.
const RECHECK_DIVISOR: u64 = 4;

/// An old value waits for no operator. Any other may be waiting to be computed, which says nothing about old ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Age {
    Old,
    New,
}

#[derive(Debug, Default)]
pub struct Hedges {
    /// By [`Age`].
    late: PerLane<[LateCalls; 2]>,
    pub overdue: PerLane<ReaderQueue<Serial>>,
    /// The reads for which no overdue one has gone yet.
    pub served: PerLane<usize>,
}

/// First calls that were still unanswered at a review.
#[derive(Debug, Default)]
struct LateCalls {
    /// In each flow, by the time from which they could have been answered.
    by_flow: BTreeSet<(Flow, u64, Serial)>,
    /// The oldest of each flow.
    heads: BTreeSet<(u64, Flow)>,
}

impl LateCalls {
    fn set(&mut self, key @ (flow, ..): (Flow, u64, Serial), is_late: bool) {
        let before = self.head(flow);
        if if is_late { self.by_flow.insert(key) } else { self.by_flow.remove(&key) } {
            before.iter().for_each(|head| _ = self.heads.remove(head));
            self.heads.extend(self.head(flow));
        }
    }

    fn head(&self, flow: Flow) -> Option<(u64, Flow)> {
        let &(_, since_ms, _) = self.by_flow.range((flow, 0, 0)..(flow, u64::MAX, 0)).next()?;
        Some((since_ms, flow))
    }
}

impl Hedges {
    /// Call it when an entry has been answered, or is closed.
    pub(super) fn forget(&mut self, entry: &Entry, serial: Serial) {
        let Some(route) = entry.route else { return };
        if let Some(age) = entry.late_as {
            self.late[route.lane()][age as usize].set((route.flow, entry.since_ms, serial), false);
        }
        if entry.phase == Phase::Hedging {
            self.overdue[route.lane()].remove(route.flow, route.reader, serial);
        }
    }

    /// A late read was taken for old while it was being fetched. Without its values, it may wait minutes for operators.
    pub(super) fn on_fetch_ended(&mut self, entry: &mut Entry, route: Route, serial: Serial) {
        if entry.late_as == Some(Age::Old) && entry.values.is_empty() {
            let (late, key) = (&mut self.late[route.lane()], (route.flow, entry.since_ms, serial));
            late[Age::Old as usize].set(key, false);
            late[Age::New as usize].set(key, true);
            entry.late_as = Some(Age::New);
        }
    }

    /// Whether calls from before this time are late in many flows, or in its own for want of key nodes. Anyone can make
    /// many flows of best effort.
    fn has_later_than(&self, route: Route, age: Age, are_key_nodes_slow: bool, before_ms: u64) -> bool {
        let late = &self.late[route.lane()][age as usize];
        let of_many = late.heads.iter().nth(FEW_FLOWS).filter(|_| route.lane() != Lane::BestEffort);
        let is_older = |(since_ms, _): (u64, Flow)| since_ms < before_ms;
        of_many.copied().is_some_and(is_older)
            || (age == Age::Old || are_key_nodes_slow) && late.head(route.flow).is_some_and(is_older)
    }
}

impl RequestPool {
    /// Call it at each review. So a read that is answered at once costs nothing here.
    pub(super) fn note_if_late(&mut self, serial: Serial) {
        let tolerated = self.tolerated();
        let entry = self.entries.get_mut(&serial).expect("only an open entry is reviewed");
        let Some(route) = entry.route.filter(|_| entry.hedge == 0 && entry.late_as.is_none()) else { return };
        // A payslip is never held for others that wait to be computed.
        let waits_for_key_nodes =
            entry.answers.heard() > tolerated || entry.asked.sent.len() < self.threshold;
        if matches!(entry.phase, Phase::Fetching | Phase::Subscribed)
            && entry.answers.len() < self.threshold
            && entry.block().is_none_or(|block| block <= self.stats.finalized)
            && (waits_for_key_nodes || route.lane() != Lane::Awaited)
        {
            let age =
                if entry.phase == Phase::Fetching || !entry.values.is_empty() { Age::Old } else { Age::New };
            entry.late_as = Some(age);
            self.hedges.late[route.lane()][age as usize].set((route.flow, entry.since_ms, serial), true);
        }
    }

    /// Sends an allowed request on, unless it is hedged and must wait for first calls that came `by_ms` before it.
    pub(super) fn subscribe_in_turn(&mut self, serial: Serial, by_ms: u64, now_ms: u64) {
        let entry = &self.entries[&serial];
        let route = entry.route.expect("only an admitted entry subscribes");
        let (before_ms, overdue_ms) =
            (entry.since_ms.saturating_sub(by_ms), queued_ms(entry.since_ms, entry.hedge));
        if entry.hedge == 0 || !self.must_hold(route, before_ms, now_ms >= overdue_ms) {
            return self.subscribe(serial);
        }
        let entry = self.entries.get_mut(&serial).expect("only an open entry subscribes");
        entry.phase = Phase::Hedging;
        let mut next_ms = now_ms + HEDGE_STEP_MS.max((now_ms - entry.since_ms) / RECHECK_DIVISOR);
        if now_ms < overdue_ms {
            next_ms = next_ms.min(overdue_ms);
        } else {
            self.hedges.overdue[route.lane()].push(route.flow, route.reader, serial, entry.cost);
        }
        self.timers.insert((next_ms, serial, Timer::MayBeItsTurn));
    }

    fn must_hold(&self, route: Route, before_ms: u64, is_overdue: bool) -> bool {
        let age = if self.fetcher.is_worth_fetching(route) { Age::Old } else { Age::New };
        // The late ones may be waiting for operators, which this one need not be. So it may use key nodes' spare time.
        let may_pass = || age == Age::New && route.lane() != Lane::Awaited && self.are_quick(route.lane());
        self.hedges.has_later_than(route, age, self.needs_slow_answers(route.lane()), before_ms)
            && !(is_overdue && may_pass())
    }

    pub(super) fn poll_overdue(&mut self) {
        for lane in Lane::ALL.into_iter().flat_map(|lane| [lane; OVERDUE_PER_POLL]) {
            if (self.hedges.served[lane] >= SERVED_PER_OVERDUE || !self.needs_slow_answers(lane))
                && let Some(serial) = self.hedges.overdue[lane].pop()
            {
                self.hedges.served[lane] =
                    self.hedges.served[lane].saturating_sub(SERVED_PER_OVERDUE).min(SERVED_PER_OVERDUE);
                self.subscribe(serial);
            }
        }
    }
}
