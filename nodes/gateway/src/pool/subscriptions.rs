//! What each key node is told, and what its pushes lead to.
//!
//! A key node is told of a request once, in its flow's turn, when it has given credit. So when key nodes are behind,
//! the backlog waits here, where it costs them nothing. It waits in one queue, and only its head is in one for each
//! key node, so it costs the gateway little too.

use veilpay_protocol::Class;
use veilpay_protocol::stream::{Delivery, Refused, Shares, Want, WantShares};
use veilpay_protocol::wire::MAX_ASK;
use veilpay_reads::{Flow, NodeSet};

use super::{Basis, Entry, Lane, Link, Phase, RequestPool, Route, Serial, Timer};

/// Keeps a message well within its bound in bytes, however its requests are padded.
pub const LIMBS_PER_MESSAGE: u64 = 4_096;
/// In a message, so many bytes of values count as a limb.
const BYTES_PER_LIMB: u64 = 128;
/// Some of a threshold of answers may be wrong, so a request's place is safe for this long after it has them.
pub const GRACE_MS: u64 = 5_000;
/// A key node waits for the block that a want names, and may be behind. A covered grant that the gateway has forgotten is
/// nearly always this far before the final block.
const FORGOTTEN_BLOCKS: u64 = 64;

/// Where one request stands with each key node, on its present stream.
#[derive(Debug, Default)]
pub struct Asked {
    /// Those that it has been queued for, on any stream.
    pub chosen: NodeSet,
    pub sent: NodeSet,
    pub answered: NodeSet,
    refused: NodeSet,
    /// Those at whose links it counts as owed.
    timed: NodeSet,
    /// Those of `refused` that say that the request is not allowed.
    doubting: NodeSet,
    /// Those that are to send the ciphertexts, on any stream. They are more than may be bad, so any threshold of right
    /// answers has one of theirs. While some key nodes are spared there is one, and those are to be the others.
    pub carriers: NodeSet,
    /// Only a threshold are asked, until [`RequestPool::ask_the_rest`].
    pub spares_some: bool,
    /// When that is due.
    pub rest_ms: Option<u64>,
    /// When more had answered than may be bad.
    pub straggling_from_ms: u64,
}

impl Asked {
    fn owing(&self) -> NodeSet {
        self.sent.except(self.answered)
    }

    fn forget(&mut self, key_nodes: NodeSet) {
        let sets =
            [&mut self.timed, &mut self.sent, &mut self.answered, &mut self.refused, &mut self.doubting];
        sets.into_iter().for_each(|set| *set = set.except(key_nodes));
    }
}

impl RequestPool {
    /// The stream of this lane to a key node has opened or ended. A new one is told of all that is open, so a key
    /// node that answered wrongly and has been repaired answers again.
    pub fn on_stream(&mut self, key_node: usize, lane: Lane, is_open: bool) {
        let link = &mut self.links[lane][key_node];
        link.on_stream(is_open);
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

    /// A call that is no work for this key node takes so long.
    pub fn on_round_trip(&mut self, key_node: usize, round_trip_ms: u64) {
        Lane::ALL.into_iter().for_each(|lane| self.links[lane][key_node].round_trip_ms = round_trip_ms);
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
            let is_final = entry.block().is_none_or(|block| block <= self.stats.finalized);
            if !entry.values.is_empty() && is_final || entry.answers.heard() > tolerated {
                entry.asked.timed = entry.asked.timed.with(key_node);
                link.owe(cost);
            } else if !is_final {
                link.early_limbs += cost as f64;
            }
            link.spend(want.credit());
            limbs += cost
                + entry.values.iter().map(|value| value.size_bytes() as u64 / BYTES_PER_LIMB).sum::<u64>();
            message.add.push(want);
            self.asks[lane][usize::from(entry.hedge > 0)] += 1;
        }
        (message != WantShares::default()).then_some(message)
    }

    /// Returns the limbs of the requests that it has answered for the first time. Only readers decide how many those are.
    pub fn on_push(&mut self, key_node: usize, lane: Lane, push: Shares, now_ms: u64) -> u64 {
        let mut new_limbs = 0;
        let tolerated = self.tolerated();
        self.links[lane][key_node].on_credit(push.credit);
        let answers = push.answers.into_iter().map(|(id, answer)| (id, Ok(answer)));
        for (id, outcome) in answers.chain(push.refused.into_iter().map(|(id, refused)| (id, Err(refused)))) {
            let Some(&serial) = self.serials.get(&id) else { continue };
            let entry = self.entries.get_mut(&serial).expect("a serial names an entry");
            if entry.route.is_none_or(|route| route.lane() != lane) || !entry.asked.owing().contains(key_node)
            {
                continue;
            }
            let (heard_before, link) = (entry.answers.heard(), &mut self.links[lane][key_node]);
            entry.uncount_at(link, key_node);
            entry.asked.timed = entry.asked.timed.without(key_node);
            let (asked, answers_before) = (&mut entry.asked, entry.answers.len());
            // Readers look up any epoch that is new to them, so no key node may make them wait for a false one.
            let outcome =
                outcome.and_then(|it| if it.epoch == self.epoch { Ok(it) } else { Err(Refused::Shed) });
            let must_carry = asked.carriers.contains(key_node);
            match outcome.and_then(|answer| entry.answers.insert(key_node, answer, must_carry)) {
                Ok(()) => {
                    new_limbs += if entry.answers.heard() > heard_before { entry.cost } else { 0 };
                    asked.answered = asked.answered.with(key_node);
                    link.on_answer(entry.cost);
                    (asked.refused, asked.doubting) =
                        (asked.refused.without(key_node), asked.doubting.without(key_node));
                }
                Err(Refused::Shed) => asked.refused = asked.refused.with(key_node),
                Err(Refused::NotAllowed) => {
                    (asked.refused, asked.doubting) =
                        (asked.refused.with(key_node), asked.doubting.with(key_node));
                }
            }
            // An honest node has answered, so the others no longer wait for operators or for finality.
            if heard_before == tolerated && entry.answers.heard() > tolerated {
                let due = asked.owing().except(asked.refused).except(asked.timed);
                due.iter().for_each(|at| self.links[lane][at].owe(entry.cost));
                asked.timed = asked.timed.union(due);
            }
            if asked.spares_some && entry.answers.heard() > heard_before {
                self.on_heard(serial, now_ms);
            }
            let entry @ Entry { asked, .. } = &self.entries[&serial];
            if entry.answers.len() < self.threshold || !asked.answered.contains(key_node) {
                let doublings = if asked.doubting.len() > tolerated { entry.denials } else { entry.reviews };
                self.review_within(serial, doublings, now_ms);
                continue;
            }
            if answers_before < self.threshold {
                self.stats.served(now_ms - entry.opened_ms, now_ms);
                self.backlogs[lane].departures.on_served();
                self.screener.on_served(entry);
                self.hedges.served[lane] += 1;
                self.old_values[lane.class()].remove(&serial);
                self.hedges.forget(entry, serial);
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
        self.hedges.on_fetch_ended(entry, route, serial);
        self.fetcher.queues[route.class].remove(route.flow, entry.place_in_backlog(serial));
        if entry.answers.len() < self.threshold && !entry.values.is_empty() {
            self.old_values[route.class].insert(serial);
        }
        self.backlogs[route.lane()].push(route, entry.place_in_backlog(serial), entry.cost);
        // Whoever has asked for a payslip four times comes here next.
        if route.lane() == Lane::Narrow && self.backlogs[Lane::Awaited].are_readers_leaving() {
            self.backlogs[Lane::Narrow].departures.expect_readers_to_leave();
        }
    }

    pub(super) fn unsubscribe(&mut self, entry: &Entry, route: Route, serial: Serial) {
        self.old_values[route.class].remove(&serial);
        self.hedges.forget(entry, serial);
        let place = entry.place_in_backlog(serial);
        if self.fetcher.queues[route.class].remove(route.flow, place)
            || self.backlogs[route.lane()].remove(route, place)
        {
            return;
        }
        // A key node that has answered a payslip stands by those that have not, until it hears that the reader has gone.
        let wanting = if route.lane() == Lane::Awaited { entry.asked.sent } else { entry.asked.owing() };
        for (key_node, link) in self.links[route.lane()].iter_mut().enumerate() {
            entry.uncount_at(link, key_node);
            if wanting.contains(key_node) {
                link.cancel.push(entry.id);
            } else if entry.asked.chosen.except(entry.asked.sent).contains(key_node) {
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
            let wait_of = |serial| self.entries[&serial].wait(self.stats.finalized);
            let (backlog, beside) = self.backlogs.with_other_of_class(lane);
            let serial = backlog.pop(beside, self.polled_ms, wait_of)?;
            self.admission.on_turn(&self.entries[&serial], self.polled_ms);
            self.ask_first(key_nodes, serial, lane);
        }
        self.links[lane][key_node].queue.pop_sharing(Flow::siblings)
    }

    pub(super) fn queue_for(&mut self, key_nodes: NodeSet, serial: Serial) {
        let entry = self.entries.get_mut(&serial).expect("only an open entry subscribes");
        entry.asked.chosen = entry.asked.chosen.union(key_nodes);
        let (route, cost) = (entry.route.expect("only an admitted entry subscribes"), entry.cost);
        key_nodes
            .iter()
            .for_each(|key_node| self.links[route.lane()][key_node].queue.push(route.flow, serial, cost));
    }
}

impl Entry {
    /// The key node has replied, or is no longer waited for.
    fn uncount_at(&self, link: &mut Link, key_node: usize) {
        link.owed_limbs -= if self.asked.timed.contains(key_node) { self.cost } else { 0 };
    }

    /// Once more answers count than may be bad, the right ciphertexts are here.
    fn needs_a_carrier(&self, tolerated: usize) -> bool {
        self.values.is_empty()
            && !self.asked.spares_some
            && self.asked.carriers.len().max(self.answers.len()) <= tolerated
    }

    fn want(&self, key_node: usize, finalized: u64) -> Want {
        let direct = |block| {
            let omits_ciphertexts = !self.asked.carriers.contains(key_node);
            let delivery = Delivery { values: self.values.clone(), omits_ciphertexts };
            Want::Direct { signed: self.signed.clone(), block, delivery }
        };
        let is_covered = self.route.is_some_and(|route| route.class == Class::Covered);
        match self.route.map(|route| route.basis) {
            Some(Basis::OldGrant(block)) if is_covered && self.denials == 0 => {
                direct(block.min(finalized.saturating_sub(FORGOTTEN_BLOCKS)))
            }
            Some(Basis::Grant(block) | Basis::OldGrant(block)) => direct(block),
            Some(Basis::Ledger(Some(block))) if self.signed.request.is_shared() => {
                Want::Shared { handle: self.signed.request.handles[0], block }
            }
            Some(Basis::Ledger(Some(block))) => Want::OnLedger { id: self.id, block },
            Some(Basis::Ledger(None)) | None => unreachable!("only an allowed entry subscribes"),
        }
    }
}
