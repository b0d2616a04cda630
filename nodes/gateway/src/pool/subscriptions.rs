//! What each key node is told, and what its pushes lead to.
//!
//! A key node is told of a request once, in its flow's turn, when it has given credit. So when key nodes are behind,
//! the backlog waits here, where it costs them nothing. It waits in one queue, and only its head is in one for each
//! key node, so it costs the gateway little too.
//!
//! Asking every key node is quickest, but a threshold of answers is enough. So in a backlog, and for old values and
//! statements whenever many are under way, the others are asked only if the reader is not soon satisfied. Payslips always go to all.

use veilpay_fair::FairQueue;
use veilpay_protocol::stream::{Delivery, Refused, Shares, Want, WantShares};
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{Class, RequestId};
use veilpay_reads::{Flow, NodeSet};

use super::{Basis, Entry, Lane, Phase, RequestPool, Route, Serial, Timer};

/// Keeps a message well within its bound in bytes, however its requests are padded.
const LIMBS_PER_MESSAGE: u64 = 4_096;
/// In a message, so many bytes of values count as a limb.
const BYTES_PER_LIMB: u64 = 128;
/// Some of a threshold of answers may be wrong, so a request's place is safe for this long after it has them.
const GRACE_MS: u64 = 5_000;

/// No key node is told of more than this beyond what a threshold of them have taken.
const LEAD_LIMBS: u64 = 1 << 15;
/// What it costs a request in a backlog if one of the key nodes that were asked first is bad.
const ASK_THE_REST_MS: u64 = 1_000;
/// An old value waits for no operator. So once honest key nodes have answered, the rest are asked this much later, or
/// after as long again as it has taken. That is less than a reader waits before it calls another gateway.
const STRAGGLERS_MS: u64 = 150;
/// A long wait for operators ends in a crowd, which takes longer to serve. So the rest are asked for a statement after
/// this part of its wait, which is less than the head start that key nodes give the first gateway.
const STRAGGLERS_DIVISOR: u64 = 40;
const MAX_STRAGGLERS_MS: u64 = 2_000;
/// Nearly every request would go to one of a few slow key nodes. So one that was late is asked last for this long.
const OFF_DUTY_MS: u64 = 2_000;
/// With no more open requests than this, asking every key node for a statement costs little.
const FEW_OPEN: usize = 128;

/// One lane's stream to one key node. Its queue outlives the stream.
#[derive(Debug, Default)]
pub struct Link {
    is_open: bool,
    has_sent: bool,
    credit: i64,
    off_duty_until_ms: u64,
    queue: FairQueue<Flow, Serial>,
    cancel: Vec<RequestId>,
}

/// Where one request stands with each key node, on its present stream.
#[derive(Debug, Default)]
pub struct Asked {
    sent: NodeSet,
    answered: NodeSet,
    refused: NodeSet,
    /// Those of `refused` that say that the request is not allowed.
    doubting: NodeSet,
    /// Those that are to send the ciphertexts, on any stream. They are more than may be bad, so any threshold of right
    /// answers has one of theirs. While some key nodes are spared there is one, and those are to be the others.
    carriers: NodeSet,
    /// Only a threshold are asked, until [`RequestPool::ask_the_rest`].
    spares_some: bool,
}

impl Asked {
    fn owing(&self) -> NodeSet {
        self.sent.except(self.answered)
    }

    fn forget(&mut self, key_nodes: NodeSet) {
        let sets = [&mut self.sent, &mut self.answered, &mut self.refused, &mut self.doubting];
        sets.into_iter().for_each(|set| *set = set.except(key_nodes));
    }
}

impl RequestPool {
    /// The stream of this lane to a key node has opened or ended. A new one is told of all that is open, so a key
    /// node that answered wrongly and has been repaired answers again.
    pub fn on_stream(&mut self, key_node: usize, lane: Lane, is_open: bool) {
        let link = &mut self.links[lane][key_node];
        (link.is_open, link.credit) = (is_open, 0);
        link.cancel.clear();
        if !std::mem::take(&mut link.has_sent) {
            return;
        }
        for (&serial, entry) in &mut self.entries {
            if let Some(route) =
                entry.route.filter(|route| route.lane() == lane && entry.asked.sent.contains(key_node))
            {
                entry.asked.forget(NodeSet::only(key_node));
                link.queue.push(route.flow, serial, entry.cost);
            }
        }
    }

    /// Whether at least a whole message waits for this stream.
    pub fn is_backed_up(&self, key_node: usize, lane: Lane) -> bool {
        self.backlogs[lane].total() + self.links[lane][key_node].queue.total() >= LIMBS_PER_MESSAGE
    }

    /// The next message for a key node. Ask only when its stream has room.
    pub fn next_message(&mut self, key_node: usize, lane: Lane) -> Option<WantShares> {
        let link = &mut self.links[lane][key_node];
        let cancel = link.cancel.drain(..link.cancel.len().min(MAX_ASK)).collect();
        let tolerated = self.tolerated();
        let (mut message, mut limbs) = (WantShares { cancel, add: Vec::new() }, 0);
        while limbs < LIMBS_PER_MESSAGE
            && let Some((serial, cost)) = self.next_for(key_node, lane)
        {
            let link = &mut self.links[lane][key_node];
            let entry = self.entries.get_mut(&serial).expect("a queued entry is open");
            if entry.needs_a_carrier(tolerated) {
                entry.asked.carriers = entry.asked.carriers.with(key_node);
            }
            let want = entry.want(key_node, self.stats.finalized);
            entry.asked.sent = entry.asked.sent.with(key_node);
            (link.credit, link.has_sent) = (link.credit.saturating_sub_unsigned(want.credit()), true);
            limbs += cost
                + entry.values.iter().map(|value| value.size_bytes() as u64 / BYTES_PER_LIMB).sum::<u64>();
            message.add.push(want);
        }
        (message != WantShares::default()).then_some(message)
    }

    /// Returns the limbs of the requests that it has answered for the first time. Only readers decide how many those are.
    pub fn on_push(&mut self, key_node: usize, lane: Lane, push: Shares, now_ms: u64) -> u64 {
        let mut new_limbs = 0;
        let (tolerated, link) = (self.tolerated(), &mut self.links[lane][key_node]);
        link.credit = link.credit.saturating_add_unsigned(push.credit);
        let answers = push.answers.into_iter().map(|(id, answer)| (id, Ok(answer)));
        for (id, outcome) in answers.chain(push.refused.into_iter().map(|(id, refused)| (id, Err(refused)))) {
            let Some(&serial) = self.serials.get(&id) else { continue };
            let entry = self.entries.get_mut(&serial).expect("a serial names an entry");
            if entry.route.is_none_or(|route| route.lane() != lane) || !entry.asked.owing().contains(key_node)
            {
                continue;
            }
            let (heard_before, stragglers_ms) = (entry.answers.heard(), entry.stragglers_ms(now_ms));
            let (asked, answers_before) = (&mut entry.asked, entry.answers.len());
            // Readers look up any epoch that is new to them, so no key node may make them wait for a false one.
            let outcome =
                outcome.and_then(|it| if it.epoch == self.epoch { Ok(it) } else { Err(Refused::Shed) });
            let must_carry = asked.carriers.contains(key_node);
            match outcome.and_then(|answer| entry.answers.insert(key_node, answer, must_carry)) {
                Ok(()) => {
                    new_limbs += if entry.answers.heard() > heard_before { entry.cost } else { 0 };
                    asked.answered = asked.answered.with(key_node);
                    (asked.refused, asked.doubting) =
                        (asked.refused.without(key_node), asked.doubting.without(key_node));
                }
                Err(Refused::Shed) => asked.refused = asked.refused.with(key_node),
                Err(Refused::NotAllowed) => {
                    (asked.refused, asked.doubting) =
                        (asked.refused.with(key_node), asked.doubting.with(key_node));
                }
            }
            // Until more than may be bad have answered, the rest could not make up a threshold. They are asked in the
            // end all the same, so that the reader is told what it waits for.
            for (heard, wait_ms) in [(tolerated, stragglers_ms), (0, GRACE_MS)] {
                if asked.spares_some && heard_before == heard && entry.answers.heard() > heard {
                    self.timers.insert((now_ms + wait_ms, serial, Timer::AskTheRest));
                }
            }
            if entry.answers.len() < self.threshold || !asked.answered.contains(key_node) {
                let doublings = if asked.doubting.len() > tolerated { entry.denials } else { entry.reviews };
                self.review_within(serial, doublings, now_ms);
                continue;
            }
            if answers_before < self.threshold {
                self.stats.served(now_ms - entry.opened_ms, now_ms);
                self.unanswered.remove(entry, serial);
            }
            if answers_before < self.threshold || entry.asked.answered.len() == self.threshold {
                self.timers.insert((now_ms + GRACE_MS, serial, Timer::Lingers));
            }
            self.answered.insert(serial, id);
        }
        new_limbs
    }

    pub(super) fn join_backlog(&mut self, serial: Serial) {
        let entry = self.entries.get_mut(&serial).expect("only an open entry subscribes");
        let route = entry.route.expect("only an admitted entry subscribes");
        entry.phase = Phase::Subscribed;
        self.fetcher.queues[route.class].remove(route.flow, entry.place_in_backlog(serial));
        if entry.answers.len() < self.threshold {
            self.unanswered.update(entry, serial);
        }
        self.backlogs[route.lane()].push(route.flow, entry.place_in_backlog(serial), entry.cost);
    }

    pub(super) fn unsubscribe(&mut self, entry: &Entry, route: Route, serial: Serial) {
        self.unanswered.remove(entry, serial);
        let queues = [&mut self.fetcher.queues[route.class], &mut self.backlogs[route.lane()]];
        if queues.into_iter().any(|queue| queue.remove(route.flow, entry.place_in_backlog(serial))) {
            return;
        }
        // A key node that has answered a payslip stands by those that have not, until it hears that the reader has gone.
        let wanting = if route.lane() == Lane::Awaited { entry.asked.sent } else { entry.asked.owing() };
        for (key_node, link) in self.links[route.lane()].iter_mut().enumerate() {
            if wanting.contains(key_node) {
                link.cancel.push(entry.id);
            } else if !entry.asked.sent.contains(key_node) {
                link.queue.remove(route.flow, serial);
            }
        }
    }

    /// Asks the key nodes that refused once more, and those whose ciphertexts nobody else has sent.
    /// If an honest one is among those that doubt, so does the gateway.
    pub(super) fn ask_again(&mut self, serial: Serial, now_ms: u64) {
        let tolerated = self.tolerated();
        let Entry { asked, answers, reviews, denials, .. } =
            self.entries.get_mut(&serial).expect("only an open entry is reviewed");
        let bare = if asked.spares_some { NodeSet::default() } else { answers.bare() };
        let bare = bare.intersection(asked.answered).except(asked.carriers);
        let (refused, reviews) = (asked.refused.union(bare), *reviews);
        asked.carriers = asked.carriers.union(bare);
        if asked.doubting.len() > tolerated {
            *denials += 1;
            self.start_over(serial, reviews, now_ms);
        } else if !refused.is_empty() {
            asked.forget(refused);
            self.queue_for(refused, serial);
        }
    }

    pub(super) fn reachable(&self, lane: Lane) -> NodeSet {
        (0..self.key_nodes).filter(|&at| self.links[lane][at].is_open).fold(NodeSet::default(), NodeSet::with)
    }

    /// The key node that is furthest ahead takes from the backlog, and the others follow it.
    fn next_for(&mut self, key_node: usize, lane: Lane) -> Option<(Serial, u64)> {
        let link = &self.links[lane][key_node];
        // A request may be cancelled and then wanted again, so no addition passes a cancellation.
        if link.credit <= 0 || !link.cancel.is_empty() {
            return None;
        }
        while self.links[lane][key_node].queue.is_empty() && !self.backlogs[lane].is_empty() {
            let key_nodes = self.first_asked(lane, key_node)?;
            let ((_, serial), _) = self.backlogs[lane].pop_sharing(Flow::siblings)?;
            self.ask_first(key_nodes, serial, lane);
        }
        self.links[lane][key_node].queue.pop_sharing(Flow::siblings)
    }

    /// Asks these key nodes, or only a threshold of them if the others may be spared.
    fn ask_first(&mut self, mut key_nodes: NodeSet, serial: Serial, lane: Lane) {
        let entry = &self.entries[&serial];
        let (has_values, lot) = (!entry.values.is_empty(), entry.lot());
        let may_spare = match entry.route.map(|route| route.basis) {
            // It has started over, and the answers that it has kept would set no timer.
            _ if entry.answers.heard() > 0 => false,
            _ if has_values => self.unanswered.are_many(lane.class()),
            Some(Basis::Grant(_)) => lane == Lane::Wide && self.entries.len() > FEW_OPEN,
            _ => false,
        };
        if may_spare && key_nodes.len() == self.key_nodes {
            key_nodes = self.on_duty(lane, lot).unwrap_or(key_nodes);
        }
        self.queue_for(key_nodes, serial);
        if key_nodes.len() == self.key_nodes {
            return;
        }
        let asked = &mut self.entries.get_mut(&serial).expect("a queued entry is open").asked;
        asked.spares_some = may_spare || has_values;
        if may_spare && !has_values {
            asked.carriers =
                key_nodes.iter().nth(lot % key_nodes.len()).map(NodeSet::only).unwrap_or_default();
        } else {
            let wait_ms = if has_values { GRACE_MS } else { ASK_THE_REST_MS };
            self.timers.insert((self.polled_ms + wait_ms, serial, Timer::AskTheRest));
        }
    }

    /// Whom to tell of the backlog's next request, unless `leader` is too far ahead.
    fn first_asked(&self, lane: Lane, leader: usize) -> Option<NodeSet> {
        let links = &self.links[lane];
        let mut open: Vec<usize> = self.reachable(lane).iter().collect();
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

    /// A threshold of the key nodes that have credit, and if possible have not been late. Every gateway draws alike, so a
    /// reader who calls them all has few more answers sealed.
    fn on_duty(&self, lane: Lane, lot: usize) -> Option<NodeSet> {
        let first = lot % self.key_nodes;
        let has_room = |&at: &usize| {
            let link = &self.links[lane][at];
            link.credit.saturating_sub_unsigned(link.queue.total()) > 0
        };
        let drawn = |is_late: bool| {
            let all = (first..self.key_nodes).chain(0..first).filter(has_room);
            all.filter(move |&at| is_late == (self.polled_ms < self.links[lane][at].off_duty_until_ms))
        };
        let chosen = drawn(false).chain(drawn(true)).take(self.threshold);
        Some(chosen.fold(NodeSet::default(), NodeSet::with)).filter(|chosen| chosen.len() == self.threshold)
    }

    pub(super) fn ask_the_rest(&mut self, serial: Serial) {
        let Entry { asked, answers, values, route, .. } =
            self.entries.get_mut(&serial).expect("only an open entry has timers");
        if let Some(route) = route.filter(|_| asked.spares_some && !values.is_empty()) {
            for late in asked.owing().iter() {
                self.links[route.lane()][late].off_duty_until_ms = self.polled_ms + OFF_DUTY_MS;
            }
        }
        let lacks_ciphertexts = std::mem::take(&mut asked.spares_some) && !answers.bare().is_empty();
        let rest = NodeSet::all(self.key_nodes).except(asked.sent);
        self.queue_for(rest, serial);
        if lacks_ciphertexts {
            self.review_soon(serial, self.polled_ms);
        }
    }

    fn queue_for(&mut self, key_nodes: NodeSet, serial: Serial) {
        let entry = &self.entries[&serial];
        let (route, cost) = (entry.route.expect("only an admitted entry subscribes"), entry.cost);
        key_nodes
            .iter()
            .for_each(|key_node| self.links[route.lane()][key_node].queue.push(route.flow, serial, cost));
    }
}

impl Entry {
    fn lot(&self) -> usize {
        u16::from_le_bytes([self.id[0], self.id[1]]).into()
    }

    /// Once more answers count than may be bad, the right ciphertexts are here.
    fn needs_a_carrier(&self, tolerated: usize) -> bool {
        self.values.is_empty()
            && !self.asked.spares_some
            && self.asked.carriers.len().max(self.answers.len()) <= tolerated
    }

    fn stragglers_ms(&self, now_ms: u64) -> u64 {
        let waited_ms = now_ms - self.opened_ms;
        if self.values.is_empty() {
            (waited_ms / STRAGGLERS_DIVISOR).clamp(STRAGGLERS_MS, MAX_STRAGGLERS_MS)
        } else {
            waited_ms.clamp(STRAGGLERS_MS, ASK_THE_REST_MS)
        }
    }

    fn want(&self, key_node: usize, finalized: u64) -> Want {
        let direct = |block| {
            let omits_ciphertexts = !self.asked.carriers.contains(key_node);
            let delivery = Delivery { values: self.values.clone(), omits_ciphertexts };
            Want::Direct { signed: self.signed.clone(), block, delivery }
        };
        let is_covered = self.route.is_some_and(|route| route.class == Class::Covered);
        match self.route.map(|route| route.basis) {
            // A key node waits for the block that is named, and may still be reading the newest. A covered grant that
            // the gateway has forgotten is nearly always final.
            Some(Basis::OldGrant(block)) if is_covered && self.denials == 0 => direct(block.min(finalized)),
            Some(Basis::Grant(block) | Basis::OldGrant(block)) => direct(block),
            Some(Basis::Ledger(Some(block))) if self.signed.request.is_shared() => {
                Want::Shared { handle: self.signed.request.handles[0], block }
            }
            Some(Basis::Ledger(Some(block))) => Want::OnLedger { id: self.id, block },
            Some(Basis::Ledger(None)) | None => unreachable!("only an allowed entry subscribes"),
        }
    }
}
