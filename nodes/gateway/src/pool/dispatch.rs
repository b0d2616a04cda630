//! Which key nodes are asked for a read, and when.
//!
//! A read goes to exactly as many as it needs, the quickest that have room. It leaves the backlog only when a threshold
//! have room, so a backlog costs them nothing. One that refuses, fails or straggles is replaced by another, but never by
//! one that is just as slow.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use veilpay_protocol::gateway::{Problem, ProblemKind, SealedShares};
use veilpay_protocol::shares::{
    Acceptance, AskShares, MAX_BATCH_ASKS, MAX_BATCH_LIMBS, Refused, ShareAsk, Shares, Values,
};
use veilpay_protocol::wire::MAX_BYTES_PER_LIMB;
use veilpay_protocol::{Class, Network};
use veilpay_reads::NodeSet;

use super::link::{Link, OpenCall};
use super::{Action, Lane, PerLane, Phase, RequestPool, Serial};

/// A call is late after this long on top of its round trip. That is less than a reader waits before it calls another
/// gateway.
const LATE_MS: u64 = 150;
/// Key nodes that are this quick count as equal, and so share the work evenly.
const QUICK_MS: u64 = LATE_MS / 2;
/// A node with so many limbs open ranks as twice as slow, so that a burst is spread over those that are about as quick.
const SPREAD_LIMBS: u64 = 4_096;
/// One that has refused, or failed, counts as late for this long.
const PENALTY_MS: u64 = 2_000;
/// Between two empty calls to a node that is up, and to one that is not.
const PROBE_MS: [u64; 2] = [1_000, 200];
/// A node that takes so much longer than usual over an empty call is not far, but stuck.
const PROBE_TIMEOUT_MS: u64 = 10_000;
/// A call costs both ends as much as several reads do. So once reads come faster than polls, a lane lets them gather for
/// this long, unless they fill a batch.
const GATHERING_MS: u64 = 40;
/// In each lane, so many of the reads that lack a key node are looked at in one poll.
const RETRIES_PER_POLL: usize = 2_048;

/// One call to one key node.
#[derive(Debug)]
pub struct SharesCall {
    pub key_node: usize,
    /// `None` for a probe.
    pub lane: Option<Lane>,
    pub call: AskShares,
    /// Only a probe of a node that is up has one, and missing it marks the node as down. Any later answer brings it back.
    pub timeout_ms: Option<u64>,
    serial: u64,
    sent_ms: u64,
    /// The gateway's, when it was sent.
    finalized: u64,
}

impl SharesCall {
    /// More than an honest reply has.
    pub fn max_reply_bytes(&self) -> usize {
        1_024 + self.call.asks.iter().map(|ask| (MAX_BYTES_PER_LIMB * ask.cost()) as usize).sum::<usize>()
    }
}

/// Where one read stands with each key node.
#[derive(Debug, Default)]
pub struct Asked {
    /// Those whose calls are open, and those of them that are late.
    open: NodeSet,
    late: NodeSet,
    /// When the last of them was asked.
    sent_ms: u64,
    /// Until the next review.
    refused: NodeSet,
    /// Those of `refused` that say that it is not allowed, or that its values are not the accepted ones.
    doubting: NodeSet,
    /// Those that say that its permit names no recent block, which only key nodes check.
    outdated: NodeSet,
    is_retried: bool,
}

#[derive(Clone, Debug, Default)]
struct KeyNode {
    is_up: bool,
    /// The shorter of the last two, since one slow reply may only have met a pause.
    round_trip_ms: u64,
    last_probe_ms: Option<u64>,
    /// `None` while a probe is under way.
    probe_at_ms: Option<u64>,
    /// Its final block, if it has been found to lag. It is then asked for nothing newer.
    behind_at: Option<u64>,
    penalized_until_ms: u64,
    /// It has lacked the votes that operators list, as after a restart.
    needs_votes_until_ms: u64,
    /// How many of the accusations it has been shown.
    accusations: usize,
}

#[derive(Debug)]
pub struct Dispatcher {
    epoch: u32,
    nodes: Vec<KeyNode>,
    links: PerLane<Vec<Link>>,
    /// Reads that have left the backlog, and need one more key node at least.
    retries: PerLane<VecDeque<Serial>>,
    /// Those for which there is none, until one comes back.
    stuck: PerLane<BTreeSet<Serial>>,
    gathers_until_ms: PerLane<u64>,
    last_call: u64,
    /// For first calls, and for copies.
    pub asks: PerLane<[u64; 2]>,
}

/// The batches that one poll fills in one lane.
struct Round {
    lane: Lane,
    /// The nodes that are up, the best first, with how long each would take.
    ranking: Vec<(usize, u64)>,
    /// What has been placed since they were ranked.
    limbs: u64,
    /// By key node, with the reads and their limbs.
    batches: Vec<(AskShares, Vec<Serial>, u64)>,
}

impl Dispatcher {
    pub fn new(network: &Network) -> Self {
        let count = network.key_nodes.len();
        Self {
            epoch: network.key_nodes.epoch,
            nodes: vec![KeyNode { probe_at_ms: Some(0), ..KeyNode::default() }; count],
            links: PerLane::new(|lane| (0..count).map(|_| Link::new(lane)).collect()),
            retries: PerLane::default(),
            stuck: PerLane::default(),
            gathers_until_ms: PerLane::default(),
            last_call: 0,
            asks: PerLane::default(),
        }
    }

    pub fn up(&self) -> NodeSet {
        (0..self.nodes.len()).filter(|&at| self.nodes[at].is_up).fold(NodeSet::default(), NodeSet::with)
    }

    pub fn forget(&mut self, lane: Lane, serial: Serial) {
        self.stuck[lane].remove(&serial);
    }

    pub fn expected_ms(&self, lane: Lane, at: usize, now_ms: u64) -> u64 {
        self.links[lane][at].expected_ms(self.nodes[at].round_trip_ms, now_ms)
    }

    fn rank(&self, round: &mut Round, now_ms: u64) {
        let (lane, count) = (round.lane, self.nodes.len());
        round.ranking = self.up().iter().map(|at| (at, self.expected_ms(lane, at, now_ms))).collect();
        round.ranking.sort_by_key(|&(at, expected_ms)| {
            let penalty_ms = if now_ms < self.nodes[at].penalized_until_ms { LATE_MS } else { 0 };
            let cost = expected_ms.max(QUICK_MS) * (SPREAD_LIMBS + self.links[lane][at].limbs);
            (cost + penalty_ms * SPREAD_LIMBS, (at + self.last_call as usize) % count)
        });
        round.limbs = 0;
    }

    /// What at least `threshold` nodes have room for.
    fn room_for_copies(&self, lane: Lane, threshold: usize) -> u64 {
        let mut rooms: Vec<_> = self.up().iter().map(|at| self.links[lane][at].room_for_copies()).collect();
        rooms.sort_unstable();
        rooms.into_iter().nth_back(threshold - 1).unwrap_or(0)
    }

    /// `None` if the batch for that node is empty.
    fn send(&mut self, round: &mut Round, key_node: usize, finalized: u64, now_ms: u64) -> Option<Action> {
        let (lane, batch) = (round.lane, Some(&mut round.batches[key_node]).filter(|it| !it.1.is_empty())?);
        let ((call, reads, limbs), link) =
            (std::mem::replace(batch, empty_batch(lane)), &mut self.links[lane][key_node]);
        self.last_call += 1;
        let open = OpenCall { sent_ms: now_ms, reads, limbs, limbs_ahead: link.limbs, is_late: false };
        link.calls.insert(self.last_call, open);
        let (lane, serial) = (Some(lane), self.last_call);
        Some(Action::Ask(SharesCall {
            key_node,
            lane,
            call,
            timeout_ms: None,
            serial,
            sent_ms: now_ms,
            finalized,
        }))
    }

    fn on_reply(&mut self, call: &SharesCall, reply: Option<&Shares>, now_ms: u64) {
        let node = &mut self.nodes[call.key_node];
        let before = (node.is_up, node.behind_at);
        node.is_up = reply.is_some();
        if let Some(Shares { finalized, answers, .. }) = reply {
            let is_behind = node.behind_at.is_some() || answers.contains(&Err(Refused::NotFinal));
            node.behind_at = Some(*finalized).filter(|&theirs| is_behind && theirs < call.finalized);
        }
        if reply.is_none_or(|reply| {
            reply.answers.iter().any(|it| it.as_ref().is_err_and(|it| *it != Refused::Outdated))
        }) {
            node.penalized_until_ms = now_ms + PENALTY_MS;
        }
        let pause_ms = PROBE_MS[usize::from(!node.is_up || node.behind_at.is_some())];
        if call.lane.is_some() {
            node.probe_at_ms = node.probe_at_ms.map(|at_ms| at_ms.min(now_ms + pause_ms));
        } else {
            let took_ms = reply.map(|_| now_ms - call.sent_ms);
            let before_ms = std::mem::replace(&mut node.last_probe_ms, took_ms);
            node.round_trip_ms = took_ms.unwrap_or(0).min(before_ms.unwrap_or(u64::MAX));
            node.probe_at_ms = Some(now_ms + pause_ms);
            // One that has been away may have lost its disk.
            node.accusations = if node.is_up { node.accusations + call.call.accusations.len() } else { 0 };
        }
        if node.is_up && before != (true, node.behind_at) {
            Lane::ALL
                .into_iter()
                .for_each(|lane| self.retries[lane].extend(std::mem::take(&mut self.stuck[lane])));
        }
    }
}

fn empty_batch(lane: Lane) -> (AskShares, Vec<Serial>, u64) {
    (AskShares::new(lane.class(), 0, []), Vec::new(), 0)
}

impl RequestPool {
    pub(super) fn poll_key_nodes(&mut self, passed_ms: u64, now_ms: u64) {
        self.probe(now_ms);
        for lane in Lane::ALL {
            self.dispatcher.links[lane].iter_mut().for_each(|link| link.pass(passed_ms));
            self.note_stragglers(lane, now_ms);
            let batches = (0..self.key_nodes).map(|_| empty_batch(lane)).collect();
            let mut round = Round { lane, ranking: Vec::new(), limbs: MAX_BATCH_LIMBS, batches };
            for _ in 0..self.dispatcher.retries[lane].len().min(RETRIES_PER_POLL) {
                let serial = self.dispatcher.retries[lane].pop_front().expect("it was counted");
                self.place(serial, &mut round, now_ms);
            }
            let mut reads = self.drain_backlog(&mut round, now_ms);
            self.release_copies(lane, self.dispatcher.room_for_copies(lane, self.threshold), now_ms);
            reads += self.drain_backlog(&mut round, now_ms);
            if reads > 0 {
                let keeps_up = self.backlogs[lane].is_empty() && self.dispatcher.retries[lane].is_empty();
                let gathers = reads > 1 && keeps_up;
                self.dispatcher.gathers_until_ms[lane] = if gathers { now_ms + GATHERING_MS } else { 0 };
            }
            for key_node in 0..self.key_nodes {
                self.actions.extend(self.dispatcher.send(&mut round, key_node, self.stats.finalized, now_ms));
            }
        }
    }

    /// `reply` is `None` if the call has failed.
    pub fn on_shares(&mut self, call: SharesCall, reply: Option<Shares>, now_ms: u64) {
        // Readers look up any epoch that is new to them, so no key node may make them wait for a false one.
        let reply =
            reply.filter(|it| it.epoch == self.dispatcher.epoch && it.answers.len() == call.call.asks.len());
        self.dispatcher.on_reply(&call, reply.as_ref(), now_ms);
        let (Some(lane), at) = (call.lane, call.key_node) else { return };
        let (busy_ms, round_trip_ms) =
            (reply.as_ref().map(|it| it.busy_ms), self.dispatcher.nodes[at].round_trip_ms);
        let OpenCall { reads, .. } =
            self.dispatcher.links[lane][at].on_end(call.serial, busy_ms, round_trip_ms, now_ms);
        let Shares { epoch, key, answers, .. } = reply.unwrap_or_default();
        let answers = answers.into_iter().map(Some).chain(std::iter::repeat(None));
        for ((serial, ask), answer) in reads.into_iter().zip(&call.call.asks).zip(answers) {
            let Some(entry) = self.entries.get_mut(&serial).filter(|it| it.phase == Phase::Asked) else {
                continue;
            };
            let asked = &mut entry.asked;
            (asked.open, asked.late) = (asked.open.without(at), asked.late.without(at));
            match answer {
                Some(Ok(sealed)) if sealed.len() as u64 <= MAX_BYTES_PER_LIMB * entry.cost => {
                    entry.shares.push(SealedShares { key_node: at as u8, epoch, key, sealed: sealed.into() });
                }
                Some(Err(Refused::NotAccepted)) if ask.values.evidence == Acceptance::Listed => {
                    self.dispatcher.nodes[at].needs_votes_until_ms = now_ms + PENALTY_MS;
                }
                // It is asked again once it is up, or has caught up.
                None => {}
                Some(Err(Refused::NotFinal)) if self.dispatcher.nodes[at].behind_at.is_some() => {}
                // A reader can bring this about, so it costs the node its rank only once others have answered.
                Some(Err(Refused::Outdated)) => {
                    (asked.refused, asked.outdated) = (asked.refused.with(at), asked.outdated.with(at));
                    if asked.outdated.len() > self.tolerated() {
                        self.refuse(
                            serial,
                            Problem::new(ProblemKind::Expired, "the permit names no recent block"),
                        );
                        continue;
                    }
                    self.review_soon(serial, now_ms);
                }
                Some(answer) => {
                    asked.refused = asked.refused.with(at);
                    self.dispatcher.nodes[at].penalized_until_ms = now_ms + PENALTY_MS;
                    if matches!(answer, Err(Refused::NotAllowed | Refused::NotAccepted)) {
                        asked.doubting = asked.doubting.with(at);
                    }
                    self.review_soon(serial, now_ms);
                }
            }
            self.on_heard(serial, now_ms);
        }
    }

    /// Lets the key nodes that have refused be asked once more. If an honest one is among those that doubt, so does the
    /// gateway.
    pub(super) fn ask_again(&mut self, serial: Serial, now_ms: u64) {
        let tolerated = self.tolerated();
        let entry = self.entries.get_mut(&serial).expect("only an open entry is reviewed");
        if entry.phase != Phase::Asked || std::mem::take(&mut entry.asked.refused).is_empty() {
            return;
        }
        entry.reviews += 1;
        if std::mem::take(&mut entry.asked.doubting).len() > tolerated {
            self.finder.distrust(entry.call.way.handles());
            let reviews = entry.reviews;
            self.start_over(serial, reviews, now_ms);
        } else {
            self.retry(serial);
        }
    }

    fn on_heard(&mut self, serial: Serial, now_ms: u64) {
        let entry = self.entries.get_mut(&serial).expect("only an open entry is answered");
        let (route, owed) = (entry.route(), self.threshold.min(self.key_nodes - entry.call.skip.len()));
        if entry.shares.len() < owed {
            if entry.shares.len() + entry.asked.open.except(entry.asked.late).len() < owed {
                self.retry(serial);
            }
            return;
        }
        entry.phase = Phase::Served;
        entry
            .asked
            .outdated
            .iter()
            .for_each(|at| self.dispatcher.nodes[at].penalized_until_ms = now_ms + PENALTY_MS);
        self.stats.served(now_ms - entry.opened_ms, now_ms);
        self.backlogs[route.lane()].departures.on_served();
        self.screener.on_served(entry);
        let round_trips =
            entry.shares.iter().map(|it| self.dispatcher.nodes[usize::from(it.key_node)].round_trip_ms);
        self.copies[route.lane()].on_served(entry, round_trips.max().unwrap_or(0), now_ms);
        self.admission.on_served(route, serial);
        self.dispatcher.forget(route.lane(), serial);
        if route.class == Class::Awaited {
            self.index.retire_read(entry.call.key, entry.call.way.handles());
        }
        self.actions.push(Action::Notify(entry.call.key));
    }

    fn retry(&mut self, serial: Serial) {
        let entry = self.entries.get_mut(&serial).expect("only an open entry is retried");
        let lane = entry.route().lane();
        if !std::mem::replace(&mut entry.asked.is_retried, true)
            || self.dispatcher.stuck[lane].remove(&serial)
        {
            self.dispatcher.retries[lane].push_back(serial);
        }
    }

    fn probe(&mut self, now_ms: u64) {
        for (key_node, node) in self.dispatcher.nodes.iter_mut().enumerate() {
            if node.probe_at_ms.take_if(|at_ms| *at_ms <= now_ms).is_some() {
                let unseen = self.finder.accusations()[node.accusations..].iter().take(8);
                let call = AskShares {
                    accusations: unseen.cloned().collect(),
                    ..AskShares::new(Class::Awaited, 0, [])
                };
                let finalized = self.stats.finalized;
                let timeout_ms = node.is_up.then(|| PROBE_TIMEOUT_MS + 2 * node.round_trip_ms);
                let probe = SharesCall {
                    key_node,
                    lane: None,
                    call,
                    timeout_ms,
                    serial: 0,
                    sent_ms: now_ms,
                    finalized,
                };
                self.actions.push(Action::Ask(probe));
            }
        }
    }

    fn note_stragglers(&mut self, lane: Lane, now_ms: u64) {
        for at in 0..self.key_nodes {
            let patience_ms = self.dispatcher.nodes[at].round_trip_ms + LATE_MS;
            let calls = self.dispatcher.links[lane][at].calls.values_mut();
            let late = calls.take_while(|call| call.sent_ms + patience_ms <= now_ms);
            let late =
                late.filter_map(|call| (!std::mem::replace(&mut call.is_late, true)).then_some(&call.reads));
            for serial in Vec::from_iter(late.flatten().copied()) {
                if let Some(entry) = self.entries.get_mut(&serial).filter(|it| it.phase == Phase::Asked) {
                    entry.asked.late = entry.asked.late.with(at);
                    self.retry(serial);
                    self.review_soon(serial, now_ms);
                }
            }
        }
    }

    /// Returns how many reads have left it.
    fn drain_backlog(&mut self, round: &mut Round, now_ms: u64) -> usize {
        let (lane, mut reads) = (round.lane, 0);
        let has_room = |Dispatcher { nodes, links, .. }: &Dispatcher, threshold| {
            nodes.iter().zip(&links[lane]).filter(|(node, link)| node.is_up && link.room_limbs() > 0).count()
                >= threshold
        };
        if now_ms < self.dispatcher.gathers_until_ms[lane] && self.backlogs[lane].limbs() < MAX_BATCH_LIMBS {
            return 0;
        }
        while !self.backlogs[lane].is_empty() && has_room(&self.dispatcher, self.threshold) {
            let (backlog, beside) = self.backlogs.with_other_of_class(lane);
            let Some(serial) = backlog.pop(beside, now_ms, |serial| self.entries[&serial].wait()) else {
                break;
            };
            let entry = self.entries.get_mut(&serial).expect("a queued entry is open");
            self.copies[lane].on_turn(entry);
            entry.phase = Phase::Asked;
            entry.shares.reserve_exact(self.threshold);
            self.place(serial, round, now_ms);
            reads += 1;
        }
        reads
    }

    /// Adds a read to the batches of as many key nodes as it lacks, as far as it can.
    fn place(&mut self, serial: Serial, round: &mut Round, now_ms: u64) {
        let (lane, dispatcher) = (round.lane, &mut self.dispatcher);
        let Some(entry) = self.entries.get_mut(&serial).filter(|it| it.phase == Phase::Asked) else { return };
        if round.limbs >= MAX_BATCH_LIMBS {
            dispatcher.rank(round, now_ms);
        }
        let (block, owed) =
            (entry.block().unwrap_or(0), self.threshold.min(self.key_nodes - entry.call.skip.len()));
        let Asked { open, late, refused, sent_ms, .. } = entry.asked;
        let heard = entry.shares.iter().fold(entry.call.skip, |all, it| all.with(it.key_node.into()));
        let (ruled_out, mut lacking) = (
            heard.union(open).union(refused),
            owed.saturating_sub(entry.shares.len() + open.except(late).len()),
        );
        // A straggler is replaced only by a node that would have answered so many times over.
        let times_over = if self.backlogs[lane].is_empty() { 2 } else { 8 };
        let (mut chosen, mut may_have_others) = (NodeSet::default(), false);
        for &(at, expected_ms) in round.ranking.iter().filter(|&&(at, _)| !ruled_out.contains(at)) {
            if lacking == 0 || dispatcher.nodes[at].behind_at.is_some_and(|theirs| theirs < block) {
                continue;
            }

            if dispatcher.links[lane][at].room_limbs() > 0
                && (lacking > late.len() || times_over * expected_ms < now_ms - sent_ms)
            {
                (chosen, lacking) = (chosen.with(at), lacking - 1);
            } else {
                may_have_others = true;
            }
        }
        entry.asked.is_retried = lacking > 0;
        match (lacking, may_have_others) {
            (0, _) => {}
            (_, true) => dispatcher.retries[lane].push_back(serial),
            (_, false) => _ = dispatcher.stuck[lane].insert(serial),
        }
        if chosen.is_empty() {
            return;
        }
        (entry.asked.open, round.limbs) = (open.union(chosen), round.limbs + entry.cost);
        entry.asked.sent_ms = if late.is_empty() { now_ms } else { sent_ms };
        dispatcher.asks[lane][usize::from(entry.released_ms.is_some())] += chosen.len() as u64;
        let values = entry.values.as_deref().expect("only a read that has its values is queued");
        let is_listed = lane == Lane::Awaited
            && matches!((&values.evidence, &values.ciphertexts[..]), (Acceptance::Votes(_), [_]));
        let mut asks: [Option<Arc<ShareAsk>>; 2] = [None, None];
        for at in chosen.iter() {
            let is_bare = is_listed && now_ms >= dispatcher.nodes[at].needs_votes_until_ms;
            let ask = asks[usize::from(is_bare)].get_or_insert_with(|| {
                let values =
                    if is_bare { Values::listed(values.ciphertexts.clone()) } else { values.clone() };
                Arc::new(ShareAsk { warrant: entry.call.way.warrant(), values })
            });
            let (call, reads, limbs) = &mut round.batches[at];
            (call.block, *limbs) = (call.block.max(block), *limbs + entry.cost);
            call.asks.push(ask.clone());
            reads.push(serial);
            dispatcher.links[lane][at].limbs += entry.cost;
            if *limbs >= MAX_BATCH_LIMBS || reads.len() >= MAX_BATCH_ASKS {
                self.actions.extend(dispatcher.send(round, at, self.stats.finalized, now_ms));
            }
        }
    }
}
