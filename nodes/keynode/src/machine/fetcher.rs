//! Gets the accepted ciphertext of every handle that a request waits on: first its digest, then its bytes.
//!
//! Operators' lists have usually settled the digest already. If not, every operator is told once of the handle, and
//! pushes its vote when it has one. Where votes fall short of a quorum, a checkpoint proof takes their place.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use foldhash::HashMap;
use veilpay_protocol::checkpoint::{InclusionProof, MAX_PATH};
use veilpay_protocol::stream::{MAX_FETCH, WantResults};
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{B256, BatchId, Class, Digest, Handle, MAX_REQUEST_HANDLES, Network, Vote};
use veilpay_reads::{Flow, NodeSet};

use super::digests::DigestTable;
use super::prover::Prover;
use super::sources::Sources;
use super::tally::{Accepted, Backing, Ballot, Useful, VoteRecords};
use super::votes::CheckedVotes;
use super::{Action, Bounds, Fetched, Order, Orders, Stats};

/// Each message costs an operator a signature, and this node a check of it. A lone handle goes at once, and those
/// that follow it within this time share a message.
const PACE_MS: u64 = 50;
/// Proofs are asked for on whole multiples of this, so that they share calls. The wait doubles with each round.
const PROOF_ROUND_MS: u64 = 1_000;
const MAX_DOUBLINGS: usize = 4;
/// With more handles than this overdue, operators are behind, and must hear at once what to compute first.
const MAX_OVERDUE: usize = 4 * MAX_REQUEST_HANDLES;

struct Wanted {
    stage: Stage,
    /// When to ask for a proof, or to ask more operators for the bytes.
    due_ms: Option<u64>,
}

enum Stage {
    Digest { serial: u64, places: Vec<Place>, ballot: Ballot, proof_rounds: usize },
    Bytes { accepted: Backing, tried: NodeSet },
}

/// A handle waits in the turn of every flow that wants it, and an operator is told of it in the earliest. Otherwise
/// whoever asked first could put it behind a backlog of its own.
struct Place {
    flow: Flow,
    serial: u64,
    wants: usize,
}

/// A want that stands at operators whatever is known here. Other key nodes may lack their votes, and be too few to make
/// a demand.
#[derive(Default)]
struct Standing {
    reasons: usize,
    told: NodeSet,
}

/// What an open stream to one operator has yet to be told.
#[derive(Default)]
struct Link {
    /// Its place among all streams that have opened.
    number: u64,
    /// For each flow of which it has not been told everything, the serial number from which to go on.
    untold: HashMap<Flow, u64>,
    /// The same flows, in the order of their turns. A turn is as many handles as one request may have.
    turns: VecDeque<Flow>,
    /// Standing wants that have no place in a flow.
    decided: BTreeSet<Handle>,
    cancel: Vec<Handle>,
    fetch: Vec<Handle>,
    next_ms: u64,
}

impl Link {
    fn owe(&mut self, flow: Flow, serial: u64) {
        self.untold.entry(flow).or_insert_with(|| {
            self.turns.push_back(flow);
            serial
        });
    }

    /// Whether its operator is sure to have the result. It voted on this stream, and so has not restarted since.
    fn has_voted(&self, operator: usize, accepted: Option<&Accepted>) -> bool {
        accepted.is_some_and(|it| it.backing.voters.contains(operator) && self.number <= it.since)
    }

    fn was_told<'a>(&self, places: impl IntoIterator<Item = &'a Place>) -> bool {
        places.into_iter().any(|it| self.untold.get(&it.flow).is_none_or(|&next| it.serial < next))
    }
}

/// One class's dealings with operators. It knows nothing of requests or the ledger, so it can have a thread of its own.
pub struct CiphertextFetcher {
    class: Class,
    quorum: usize,
    wanted: HashMap<Handle, Wanted>,
    /// The handles that lack a digest, in the order in which they were first wanted.
    undecided: BTreeMap<u64, Handle>,
    /// Their places.
    by_flow: BTreeMap<(Flow, u64), Handle>,
    last_serial: u64,
    standing: HashMap<Handle, Standing>,
    /// Those that have lost their last reason since the last poll. An answer gives one back at once.
    lapsed: Vec<Handle>,
    proofs_due: BTreeSet<(u64, Handle)>,
    fetches_due: BTreeSet<(u64, Handle)>,
    links: Vec<Option<Link>>,
    provers: Vec<Prover>,
    sources: Sources,
    fetched: Vec<(Handle, Bytes)>,
    /// What the pool was last told.
    were_operators_behind: bool,
    digests: DigestTable,
    records: VoteRecords,
}

impl CiphertextFetcher {
    pub fn new(network: &Network, key_node: usize, class: Class, bounds: Bounds) -> Self {
        let digests = Bounds::part(class, bounds.digests) as usize;
        let operators = network.operators.len();
        Self {
            quorum: network.operators.threshold,
            wanted: HashMap::default(),
            undecided: BTreeMap::new(),
            by_flow: BTreeMap::new(),
            last_serial: 0,
            standing: HashMap::default(),
            lapsed: Vec::new(),
            proofs_due: BTreeSet::new(),
            fetches_due: BTreeSet::new(),
            links: (0..operators).map(|_| None).collect(),
            provers: vec![Prover::default(); operators],
            sources: Sources::new(operators, key_node),
            class,
            fetched: Vec::new(),
            were_operators_behind: false,
            digests: DigestTable::new(operators, network.operators.threshold, digests),
            records: VoteRecords::new(operators),
        }
    }

    pub fn on_orders(&mut self, Orders(orders): Orders) {
        for order in orders {
            match order {
                Order::Want(handle, flow) => self.want(handle, flow),
                Order::Leave(handle, flow) => self.leave(handle, flow),
                Order::Forget(handle) => self.take(handle),
                Order::StandBy(handle) => self.stand_by(handle),
                Order::StandDown(handle) => self.stand_down(handle),
            }
        }
    }

    /// `None` if there is nothing new.
    pub fn take_fetched(&mut self) -> Option<Fetched> {
        let are_operators_behind = self.undecided.len() > MAX_OVERDUE;
        let is_news =
            std::mem::replace(&mut self.were_operators_behind, are_operators_behind) != are_operators_behind;
        (is_news || !self.fetched.is_empty())
            .then(|| Fetched { ciphertexts: std::mem::take(&mut self.fetched), are_operators_behind })
    }

    fn want(&mut self, handle: Handle, flow: Flow) {
        self.last_serial += 1;
        let serial = self.last_serial;
        let wanted = self.wanted.entry(handle).or_insert_with(|| {
            if let Some(known) = self.digests.accepted.get(&handle) {
                self.fetches_due.insert((0, handle));
                let stage = Stage::Bytes { accepted: known.backing, tried: NodeSet::default() };
                return Wanted { stage, due_ms: Some(0) };
            }
            self.undecided.insert(serial, handle);
            let (places, ballot) = (Vec::with_capacity(1), self.digests.take_ballot(handle));
            Wanted { stage: Stage::Digest { serial, places, ballot, proof_rounds: 0 }, due_ms: None }
        });
        let Stage::Digest { places, .. } = &mut wanted.stage else { return };
        if let Some(place) = places.iter_mut().find(|place| place.flow == flow) {
            place.wants += 1;
        } else {
            places.push(Place { flow, serial, wants: 1 });
            self.by_flow.insert((flow, serial), handle);
            self.links.iter_mut().flatten().for_each(|link| link.owe(flow, serial));
        }
    }

    fn leave(&mut self, handle: Handle, flow: Flow) {
        let Some(Wanted { stage: Stage::Digest { places, .. }, .. }) = self.wanted.get_mut(&handle) else {
            return;
        };
        let Some(at) = places.iter().position(|place| place.flow == flow) else { return };
        places[at].wants -= 1;
        if places[at].wants == 0 {
            let left = places.remove(at);
            self.by_flow.remove(&(flow, left.serial));
            let links = self.links.iter_mut().flatten().filter(|_| !self.standing.contains_key(&handle));
            let told = links.filter(|link| link.was_told([&left]) && !link.was_told(&*places));
            told.for_each(|link| link.cancel.push(handle));
        }
    }

    fn stand_by(&mut self, handle: Handle) {
        if !self.standing.contains_key(&handle) && !is_undecided(&self.wanted, handle) {
            let accepted = self.digests.accepted.get(&handle);
            for (operator, link) in open(&mut self.links) {
                link.decided.extend((!link.has_voted(operator, accepted)).then_some(handle));
            }
        }
        self.standing.entry(handle).or_default().reasons += 1;
    }

    fn stand_down(&mut self, handle: Handle) {
        let standing = self.standing.get_mut(&handle).expect("it was stood by");
        standing.reasons -= 1;
        self.lapsed.extend((standing.reasons == 0).then_some(handle));
    }

    /// Whether nothing needs a poll before the next event.
    pub fn is_idle(&self) -> bool {
        let is_told =
            |link: &Link| link.decided.is_empty() && link.cancel.is_empty() && link.fetch.is_empty();
        self.wanted.is_empty() && self.lapsed.is_empty() && self.links.iter().flatten().all(is_told)
    }

    /// What the operator has been of use with since the last call.
    pub fn take_useful(&mut self, operator: usize) -> Useful {
        std::mem::take(self.records.useful(operator))
    }

    /// How many handles wait for each of these.
    pub fn queues(&self) -> [(&'static str, usize); 2] {
        [("votes", self.undecided.len()), ("ciphertext", self.wanted.len() - self.undecided.len())]
    }

    /// Adds its part to the node's figures.
    pub fn add_to(&self, mut stats: Stats) -> Stats {
        stats.waiting_handles += self.wanted.len();
        stats.held_votes += self.records.held_votes();
        stats.doubtful_votes += self.records.doubtful_votes();
        stats.unasked_votes += self.digests.doubtful_votes();
        stats.wrong_votes.resize(self.links.len(), 0);
        for (operator, count) in stats.wrong_votes.iter_mut().enumerate() {
            *count += self.records.wrong_votes(operator);
        }
        stats
    }

    /// A new stream is told of all that is undecided or stands, so an operator that has been repaired votes again.
    pub fn on_stream(&mut self, operator: usize, is_open: bool, now_ms: u64) {
        self.links[operator] =
            is_open.then(|| Link { number: self.digests.count_stream(), ..Link::default() });
        if let Some(link) = &mut self.links[operator] {
            let after = |(key, _): &(&(Flow, u64), _)| self.by_flow.range((key.0, u64::MAX)..).next();
            let firsts = std::iter::successors(self.by_flow.first_key_value(), after);
            firsts.for_each(|(&(flow, serial), _)| link.owe(flow, serial));
            for (&handle, standing) in &mut self.standing {
                standing.told = standing.told.without(operator);
                link.decided.extend((!is_undecided(&self.wanted, handle)).then_some(handle));
            }
        }
        self.sources.on_reply(operator, |_| true, now_ms);
    }

    /// Ask only when the operator's stream has room.
    pub fn next_message(&mut self, operator: usize, now_ms: u64) -> Option<WantResults> {
        let link = self.links[operator].as_mut()?;
        let mut message = WantResults { fetch: std::mem::take(&mut link.fetch), ..WantResults::default() };
        if now_ms >= link.next_ms {
            message.cancel = link.cancel.drain(..link.cancel.len().min(MAX_ASK)).collect();
            // A handle may be cancelled and then wanted again, so no addition passes a cancellation.
            let mut room = if link.cancel.is_empty() { MAX_ASK } else { 0 };
            message.stand_by.extend(std::iter::from_fn(|| link.decided.pop_first()).take(room));
            room -= message.stand_by.len();
            while room > 0
                && let Some(flow) = link.turns.pop_front()
            {
                let next = link.untold.remove(&flow).expect("a flow has a turn while something is untold");
                let mut untold = self.by_flow.range((flow, next)..(flow, u64::MAX));
                for (_, handle) in untold.by_ref().take(MAX_REQUEST_HANDLES.min(room)) {
                    room -= 1;
                    if let Stage::Digest { places, .. } = &self.wanted[handle].stage
                        && !link.was_told(places.iter().filter(|place| place.flow != flow))
                    {
                        message.add.push(*handle);
                    }
                }
                untold.next().into_iter().for_each(|(&(_, next), _)| link.owe(flow, next));
            }
            for handle in message.stand_by.iter().chain(&message.add) {
                self.standing.entry(*handle).and_modify(|it| it.told = it.told.with(operator));
            }
            if [&message.cancel, &message.stand_by, &message.add].iter().any(|list| !list.is_empty()) {
                link.next_ms = now_ms + PACE_MS;
            }
        }
        (message != WantResults::default()).then_some(message)
    }

    pub fn on_votes(&mut self, votes: &CheckedVotes, now_ms: u64) {
        let operator = votes.operator();
        self.records.remember(votes);
        let may_be_bad = self.links.len() - self.quorum;
        for signed in votes.votes() {
            let Vote { handle, digest } = *signed.vote;
            if let Some(Wanted { stage: Stage::Digest { ballot, .. }, due_ms }) = self.wanted.get_mut(&handle)
            {
                if ballot.cast(signed, may_be_bad, self.records.room_of(operator)).len() >= self.quorum {
                    self.accept(handle, digest, NodeSet::default(), now_ms);
                } else if due_ms.is_none() {
                    self.proofs_due.insert((*due_ms.insert(proof_due_ms(0, now_ms)), handle));
                }
            } else {
                self.digests.cast(signed, &mut self.records);
            }
        }
    }

    /// `roots` must come from the ledger. A call that failed has no proofs.
    pub fn on_proofs(
        &mut self,
        operator: usize,
        proofs: &[(Handle, InclusionProof)],
        roots: &BTreeMap<BatchId, B256>,
        now_ms: u64,
    ) {
        self.provers[operator].on_reply();
        for &(handle, ref proof) in proofs {
            if proof.path.len() <= MAX_PATH && roots.get(&proof.batch) == Some(&proof.root(handle)) {
                self.accept(handle, proof.digest, NodeSet::only(operator), now_ms);
            }
        }
    }

    /// Keeps those that are still wanted and match their accepted digests.
    pub fn on_ciphertexts(&mut self, operator: usize, mut reply: Vec<(Handle, Bytes)>, now_ms: u64) {
        reply.retain(|&(handle, ref bytes)| {
            let Some(Wanted { stage: Stage::Bytes { accepted, .. }, .. }) = self.wanted.get(&handle) else {
                return false;
            };
            let digest = accepted.digest;
            let is_right = Digest::of(bytes) == digest;
            if is_right {
                self.take(handle);
            }
            is_right
        });
        self.records.useful(operator).ciphertexts += reply.len() as u32;
        self.sources.on_reply(operator, |handle| self.wanted.contains_key(handle), now_ms);
        self.fetched.append(&mut reply);
    }

    /// What to do now. Call it every few milliseconds, and then send what the streams have room for.
    pub fn poll(&mut self, now_ms: u64) -> Vec<Action> {
        self.digests.poll(now_ms);
        self.cancel_lapsed();
        self.assign_fetches(now_ms);
        while let Some(handle) = pop_due(&mut self.proofs_due, now_ms) {
            let Some(Wanted { stage: Stage::Digest { serial, ballot, proof_rounds, .. }, due_ms }) =
                self.wanted.get_mut(&handle)
            else {
                unreachable!("a timer goes with its stage")
            };
            // Without a quorum any digest may be the liars', so voters of each are asked.
            for operator in ballot.pair_for_each_digest(usize::from(handle.0[0]) + *proof_rounds).iter() {
                self.provers[operator].add(*serial);
            }
            *proof_rounds += 1;
            self.proofs_due.insert((*due_ms.insert(proof_due_ms(*proof_rounds, now_ms)), handle));
        }
        let handles = |serials: Vec<u64>| serials.iter().map(|serial| self.undecided[serial]).collect();
        let proofs = self.provers.iter_mut().enumerate().filter_map(|(operator, prover)| {
            Some(Action::AskProofs { operator, class: self.class, handles: handles(prover.next_call()?) })
        });
        proofs.chain(self.records.take_evidence().into_iter().map(Action::Keep)).collect()
    }

    fn cancel_lapsed(&mut self) {
        for handle in self.lapsed.drain(..) {
            let Some(&Standing { reasons: 0, told }) = self.standing.get(&handle) else { continue };
            self.standing.remove(&handle);
            for (operator, link) in open(&mut self.links) {
                link.decided.remove(&handle);
                link.cancel.extend(told.contains(operator).then_some(handle));
            }
        }
    }

    /// Voters are tried first; then anyone, since the voters may have gone since; then all over again. Each round asks
    /// twice as many as the last.
    fn assign_fetches(&mut self, now_ms: u64) {
        if self.fetches_due.first().is_none_or(|&(due_ms, _)| due_ms > now_ms) {
            return;
        }
        let mut idle = self.sources.idle();
        idle.retain(|&operator| self.links[operator].is_some());
        let (mut fetches, retry_ms) =
            (vec![Vec::new(); self.links.len()], now_ms + self.sources.patience_ms());
        while !idle.is_empty()
            && let Some(handle) = pop_due(&mut self.fetches_due, now_ms)
        {
            let Some(Wanted { stage: Stage::Bytes { accepted, tried }, due_ms }) =
                self.wanted.get_mut(&handle)
            else {
                unreachable!("a timer goes with its stage")
            };
            let voters = accepted.voters;
            let those = |voted| idle.iter().filter(move |&&operator| voters.contains(operator) == voted);
            let untried = those(true).chain(those(false)).filter(|&&operator| !tried.contains(operator));
            let chosen = untried.take(tried.len() + 1).copied().fold(NodeSet::default(), NodeSet::with);
            chosen.iter().for_each(|operator| fetches[operator].push(handle));
            *tried = if chosen.is_empty() { chosen } else { tried.union(chosen) };
            self.fetches_due.insert((*due_ms.insert(retry_ms), handle));
            idle.retain(|&operator| fetches[operator].len() < MAX_FETCH);
        }
        for (operator, (link, handles)) in self.links.iter_mut().zip(fetches).enumerate() {
            if let Some(link) = link.as_mut().filter(|_| !handles.is_empty()) {
                self.sources.on_fetch(operator, handles.clone(), now_ms);
                link.fetch = handles;
            }
        }
    }

    /// Closes a ballot in favour of `digest`, which has a quorum, or a checkpoint that `provers` have shown.
    fn accept(&mut self, handle: Handle, digest: Digest, provers: NodeSet, now_ms: u64) {
        let Some(Wanted { stage: Stage::Digest { ballot, .. }, .. }) = self.wanted.get(&handle) else {
            return;
        };
        let voters =
            self.digests.accepted.insert(handle, self.records.close(handle, ballot, digest)).backing.voters;
        self.take(handle);
        let accepted = Backing { digest, voters: voters.union(provers) };
        let stage = Stage::Bytes { accepted, tried: NodeSet::default() };
        self.wanted.insert(handle, Wanted { stage, due_ms: Some(now_ms) });
        self.fetches_due.insert((now_ms, handle));
    }

    /// Ends a handle's present stage, and tells the operators unless its want stands. Those that have voted are told
    /// too: the vote may have answered an earlier want, or come on an earlier stream.
    fn take(&mut self, handle: Handle) {
        let Some(Wanted { stage, due_ms }) = self.wanted.remove(&handle) else { return };
        let timer = (due_ms.unwrap_or_default(), handle);
        let Stage::Digest { serial, places, ballot, .. } = stage else {
            self.fetches_due.remove(&timer);
            return;
        };
        self.proofs_due.remove(&timer);
        self.undecided.remove(&serial);
        places.iter().for_each(|place| _ = self.by_flow.remove(&(place.flow, place.serial)));
        ballot.voters().iter().for_each(|operator| self.provers[operator].remove(serial));
        let (standing, accepted) = (self.standing.get(&handle), self.digests.accepted.get(&handle));
        for (operator, link) in open(&mut self.links) {
            match standing {
                Some(_) if link.has_voted(operator, accepted) => {}
                Some(it) => link.decided.extend((!it.told.contains(operator)).then_some(handle)),
                None => link.cancel.extend(link.was_told(&places).then_some(handle)),
            }
        }
    }
}

fn is_undecided(wanted: &HashMap<Handle, Wanted>, handle: Handle) -> bool {
    wanted.get(&handle).is_some_and(|it| matches!(it.stage, Stage::Digest { .. }))
}

fn open(links: &mut [Option<Link>]) -> impl Iterator<Item = (usize, &mut Link)> {
    links.iter_mut().enumerate().filter_map(|(operator, link)| Some((operator, link.as_mut()?)))
}

fn proof_due_ms(rounds: usize, now_ms: u64) -> u64 {
    (now_ms + (PROOF_ROUND_MS << rounds.min(MAX_DOUBLINGS))).next_multiple_of(PROOF_ROUND_MS)
}

fn pop_due(timers: &mut BTreeSet<(u64, Handle)>, now_ms: u64) -> Option<Handle> {
    timers.first().filter(|&&(due_ms, _)| due_ms <= now_ms)?;
    timers.pop_first().map(|(_, handle)| handle)
}
