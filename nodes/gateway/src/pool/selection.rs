//! Which key nodes are asked for a request.
//!
//! Asking all is quickest, but a threshold of answers is enough, and a slow node that is asked for everything answers
//! only what no longer needs it. So whenever many requests are under way, each goes to the threshold that should be
//! quickest. Stragglers are replaced one for one, and the rest are asked only if the reader is still not satisfied.
//! Payslips, and the requests of a quiet hour, go to all, unless they need some of the key nodes that are behind. Those
//! then share them.

use veilpay_protocol::Class;
use veilpay_reads::NodeSet;

use super::link::Link;
use super::subscriptions::{GRACE_MS, LIMBS_PER_MESSAGE};
use super::{Basis, Entry, Lane, RequestPool, Serial, Timer};

/// No key node is told of more than this beyond what a threshold of them have taken.
const LEAD_LIMBS: u64 = 1 << 15;
/// What it costs a request in a backlog if one of the key nodes that were asked first is bad.
const ASK_THE_REST_MS: u64 = 1_000;
/// Once honest key nodes have answered, others are asked this much later, or after as long again as it has taken since
/// finality. That is less than a reader waits before it calls another gateway.
const STRAGGLERS_MS: u64 = 150;
/// A long wait for operators ends in a crowd, which takes longer to serve. So others are asked no sooner than after
/// this part of its wait, which is less than the head start that key nodes give the first gateway.
const STRAGGLERS_DIVISOR: u64 = 40;
const MAX_STRAGGLERS_MS: u64 = 2_000;
/// However slow the others are, one of them is asked in a straggler's place after this long.
const MAX_PATIENCE_MS: u64 = 60_000;
/// Key nodes that are this quick count as equal. Every gateway then draws alike, and the work is spread evenly.
const QUICK_MS: u64 = STRAGGLERS_MS / 2;
/// Credit does not show a node that withholds, or has yet to see a block. So a straggler counts as slower for this long.
const LATE_FOR_MS: u64 = 2_000;
/// With no more old values under way than this, asking every key node for one costs little.
const FEW_OLD_VALUES: usize = 12;
/// The same for a new value, and all open requests.
const FEW_OPEN: usize = 128;

impl RequestPool {
    /// Whom to tell of the backlog's next request, unless `leader` is too far ahead, or no threshold has room.
    pub(super) fn first_asked(&self, lane: Lane, leader: usize) -> Option<NodeSet> {
        let links = &self.links[lane];
        let mut open: Vec<usize> = self.reachable(lane).iter().collect();
        let full = open.iter().filter(|&&at| links[at].is_full()).count();
        // A payslip's want is also the operators' demand, so it is held back only if key nodes could not answer in time.
        if (lane.class() == Class::Covered || self.backlogs[lane].are_readers_leaving())
            && open.len() >= self.threshold
            && open.len() - full < self.threshold
        {
            return None;
        }
        open.sort_by_key(|&at| {
            (at != leader, i128::from(links[at].queue.total()) - i128::from(links[at].credit))
        });
        let is_behind = |last: &Link| {
            self.backlogs[lane].total() > LIMBS_PER_MESSAGE.max(last.credit.try_into().unwrap_or(0))
        };
        match open.get(..self.threshold) {
            Some(least_busy @ [.., last]) if lane != Lane::Awaited && is_behind(&links[*last]) => {
                let has_room = links[*last].queue.total() < LIMBS_PER_MESSAGE;
                has_room.then(|| least_busy.iter().copied().fold(NodeSet::default(), NodeSet::with))
            }
            _ => {
                let following = open.iter().filter(|&&at| links[at].queue.total() < LEAD_LIMBS).count();
                (following >= open.len().min(self.threshold)).then(|| NodeSet::all(self.key_nodes))
            }
        }
    }

    /// Asks these key nodes, or the quickest threshold if the others may be spared.
    pub(super) fn ask_first(&mut self, mut key_nodes: NodeSet, serial: Serial, lane: Lane) {
        let entry = &self.entries[&serial];
        let (has_values, lot) = (!entry.values.is_empty(), entry.lot());
        let may_spare = match entry.route.map(|route| route.basis) {
            // It has started over, and the answers that it has kept would set no timer.
            _ if entry.answers.heard() > 0 => false,
            _ if lane != Lane::BestEffort && self.needs_some_that_are_behind(lane) => true,
            _ if lane == Lane::Awaited => false,
            _ if has_values => {
                key_nodes.len() < self.key_nodes || self.old_values[lane.class()].len() > FEW_OLD_VALUES
            }
            Some(Basis::Grant(_)) => lane.class() == Class::Covered && self.entries.len() > FEW_OPEN,
            _ => false,
        };
        let mut rest_after_ms = (key_nodes.len() < self.key_nodes).then_some(ASK_THE_REST_MS);
        if may_spare && self.tolerated() > 0 && self.reachable(lane).len() >= self.threshold {
            let quickest = self.quickest(lane, lot, NodeSet::default(), self.threshold);
            let asked = &mut self.entries.get_mut(&serial).expect("a queued entry is open").asked;
            (key_nodes, asked.spares_some, rest_after_ms) = (quickest, true, has_values.then_some(GRACE_MS));
            let carrier = quickest.iter().nth(lot % self.threshold).filter(|_| !has_values);
            asked.carriers = carrier.map(NodeSet::only).unwrap_or_default();
        }
        self.queue_for(key_nodes, serial);
        rest_after_ms.into_iter().for_each(|wait_ms| self.ask_the_rest_at(serial, self.polled_ms + wait_ms));
    }

    /// One more of the key nodes that were asked first has answered.
    pub(super) fn on_heard(&mut self, serial: Serial, now_ms: u64) {
        let tolerated = self.tolerated();
        let entry = self.entries.get_mut(&serial).expect("only an open entry is answered");
        let (heard, due_ms) = (entry.answers.heard(), now_ms + entry.stragglers_ms(now_ms));
        // Some answers may be wrong, and only the reader can tell. If none is, it hangs up.
        if heard == self.threshold {
            self.ask_the_rest_at(serial, due_ms);
        } else if heard == tolerated + 1 {
            entry.asked.straggling_from_ms = now_ms;
            if let Some(rest_ms) = entry.asked.rest_ms.take() {
                self.timers.remove(&(rest_ms, serial, Timer::AskTheRest));
            }
            self.timers.insert((due_ms, serial, Timer::Stragglers));
        // Until more than may be bad have answered, the rest could not make up a threshold. They are asked in the end
        // all the same, so that the reader is told what it waits for.
        } else if heard == 1 && entry.values.is_empty() {
            self.ask_the_rest_at(serial, now_ms + GRACE_MS);
        }
    }

    pub(super) fn replace_stragglers(&mut self, serial: Serial, now_ms: u64) {
        let entry = &self.entries[&serial];
        let missing = self.threshold.saturating_sub(entry.answers.heard());
        let Some(route) = entry.route.filter(|_| entry.asked.spares_some && missing > 0) else { return };
        let lane = route.lane();
        let spares = self.quickest(lane, entry.lot(), entry.asked.chosen, missing);
        // If the spares are as slow or as far as the stragglers, asking them would only make both slower.
        let delay_ms = spares.iter().map(|at| self.links[lane][at].answer_ms()).max().unwrap_or(0);
        // Only answers prove a long delay. Without them it is a guess.
        let is_proven = spares.iter().all(|at| self.links[lane][at].answers_slowly);
        let patience_ms = delay_ms.saturating_mul(2).min(if is_proven { MAX_PATIENCE_MS } else { GRACE_MS });
        if delay_ms > STRAGGLERS_MS && now_ms < entry.asked.straggling_from_ms + patience_ms {
            self.timers.insert((
                now_ms + STRAGGLERS_MS.max(patience_ms.min(GRACE_MS) / 4),
                serial,
                Timer::Stragglers,
            ));
            return;
        }
        for late in entry.asked.chosen.except(entry.asked.answered).iter() {
            self.links[lane][late].late_until_ms = now_ms + LATE_FOR_MS;
        }
        self.ask_the_rest_at(serial, now_ms + entry.stragglers_ms(now_ms).max(patience_ms));
        let Entry { asked, answers, .. } =
            self.entries.get_mut(&serial).expect("only an open entry has timers");
        if !answers.bare().is_empty() {
            asked.carriers = asked.carriers.union(spares);
        }
        self.queue_for(spares, serial);
    }

    pub(super) fn ask_the_rest(&mut self, serial: Serial, now_ms: u64) {
        let Entry { asked, answers, .. } =
            self.entries.get_mut(&serial).expect("only an open entry has timers");
        let lacks_ciphertexts = std::mem::take(&mut asked.spares_some) && !answers.bare().is_empty();
        let rest = NodeSet::all(self.key_nodes).except(asked.chosen);
        self.queue_for(rest, serial);
        if lacks_ciphertexts {
            self.review_soon(serial, now_ms);
        }
    }

    /// Whether a threshold of key nodes have time to spare.
    pub(super) fn are_quick(&self, lane: Lane) -> bool {
        self.links[lane].iter().filter(|link| link.delay_ms() <= QUICK_MS).count() >= self.threshold
    }

    /// Whether each read needs a key node whose answers have been slow for a while.
    pub(super) fn needs_slow_answers(&self, lane: Lane) -> bool {
        let open = self.links[lane].iter().filter(|link| link.is_open);
        let slow = open.clone().filter(|link| link.answers_slowly && link.is_behind()).count();
        slow > 0 && open.count() - slow < self.threshold
    }

    fn needs_some_that_are_behind(&self, lane: Lane) -> bool {
        let [keeping_up, behind] = [Link::keeps_up, Link::is_behind]
            .map(|is| self.links[lane].iter().filter(|link| is(link)).count());
        keeping_up < self.threshold && self.threshold < keeping_up + behind
    }

    /// It replaces any earlier time.
    fn ask_the_rest_at(&mut self, serial: Serial, due_ms: u64) {
        let asked = &mut self.entries.get_mut(&serial).expect("only an open entry has timers").asked;
        if let Some(before_ms) = asked.rest_ms.replace(due_ms) {
            self.timers.remove(&(before_ms, serial, Timer::AskTheRest));
        }
        self.timers.insert((due_ms, serial, Timer::AskTheRest));
    }

    /// So many of the reachable key nodes. Among equals, the `lot` decides.
    fn quickest(&self, lane: Lane, lot: usize, except: NodeSet, count: usize) -> NodeSet {
        let rank = |at: usize| {
            let link = &self.links[lane][at];
            let penalty_ms = if self.polled_ms < link.late_until_ms { STRAGGLERS_MS } else { 0 };
            (link.rank_ms().max(QUICK_MS).saturating_add(penalty_ms), (at + lot) % self.key_nodes, at)
        };
        let mut ranks: Vec<_> = self.reachable(lane).except(except).iter().map(rank).collect();
        ranks.sort_unstable();
        ranks.into_iter().take(count).fold(NodeSet::default(), |chosen, (.., at)| chosen.with(at))
    }
}

impl Entry {
    fn lot(&self) -> usize {
        u16::from_le_bytes([self.id[0], self.id[1]]).into()
    }

    fn stragglers_ms(&self, now_ms: u64) -> u64 {
        let waited_ms = now_ms - self.since_ms;
        waited_ms
            .clamp(STRAGGLERS_MS, ASK_THE_REST_MS)
            .max(MAX_STRAGGLERS_MS.min(waited_ms / STRAGGLERS_DIVISOR))
    }
}
