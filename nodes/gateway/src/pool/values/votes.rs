//! Tells operators which lists are wanted, counts their votes, and keeps the wrong ones for key nodes.

use std::collections::BTreeMap;

use veilpay_protocol::checkpoint::Tree;
use veilpay_protocol::shares::Accusation;
use veilpay_protocol::stream::WantResults;
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{Class, Digest, Handle, Network, SignedVotes, Vote, VoteProof};
use veilpay_reads::NodeSet;

use super::{Finder, SearchId};

/// Each message costs an operator a signature, and this gateway a check of it. A lone want goes at once, and those that
/// follow it within this time share a message.
const PACE_MS: u64 = 50;
/// Cancellations go with the next wants, or by themselves this long after the last message.
const CANCEL_PACE_MS: u64 = 100;
/// Keeps a message well within its bound in bytes.
const HANDLES_PER_MESSAGE: usize = 4 * MAX_ASK;
/// One is enough to convict.
const ACCUSATIONS_PER_OPERATOR: usize = 4;
/// After so long without a quorum, those who have not voted are named.
const STANDSTILL_MS: u64 = 15_000;

/// A batch whose signature has been checked. That is slow, so it is done before the pool is entered.
pub struct OperatorVotes {
    operator: usize,
    signed: SignedVotes,
    tree: Tree,
}

impl OperatorVotes {
    /// Takes only the votes of the operator whose stream carried them. `network` must show who sits now.
    pub fn check(network: &Network, operator: usize, signed: SignedVotes) -> Option<Self> {
        let tree = (signed.votes.len() <= MAX_ASK).then(|| Tree::new(&signed.votes))?;
        let voter = SignedVotes::voter_of_root(network, tree.root(), &signed.signature);
        (voter == Some(operator)).then_some(Self { operator, signed, tree })
    }

    fn keep(&self, at: usize) -> KeptVote {
        let proof = VoteProof { path: self.tree.path(at).concat().into(), signature: self.signed.signature };
        KeptVote { operator: self.operator, digest: self.signed.votes[at].digest, proof }
    }
}

#[derive(Debug)]
pub struct KeptVote {
    pub operator: usize,
    pub digest: Digest,
    pub proof: VoteProof,
}

/// One class's streams.
#[derive(Debug)]
pub struct Streams {
    /// In the order in which they were made.
    wants: BTreeMap<u64, SearchId>,
    last_want: u64,
    /// By operator.
    open: Vec<Option<Stream>>,
}

#[derive(Debug, Default)]
struct Stream {
    /// It has been told of all wants before this one.
    untold: u64,
    cancel: Vec<Handle>,
    /// When the next wants may go, and when cancellations go without any.
    add_at_ms: u64,
    cancel_at_ms: u64,
}

impl Streams {
    pub fn new(operators: usize) -> Self {
        Self { wants: BTreeMap::new(), last_want: 0, open: (0..operators).map(|_| None).collect() }
    }

    pub fn on_stream(&mut self, operator: usize, is_open: bool) {
        self.open[operator] = is_open.then(Stream::default);
    }

    pub fn is_open(&self, operator: usize) -> bool {
        self.open[operator].is_some()
    }
}

impl Finder {
    pub(super) fn ask_for_votes(&mut self, id: SearchId) {
        let search = self.searches.get_mut(&id).expect("only an open search asks");
        if search.want.is_none() && search.accepted.is_none() {
            let streams = &mut self.streams[search.class];
            streams.last_want += 1;
            streams.wants.insert(*search.want.insert(streams.last_want), id);
        }
    }

    /// Operators that have voted are told too: the vote may have come on an earlier stream.
    pub(super) fn cancel_want(&mut self, id: SearchId) {
        let search = self.search(id);
        let (Some(want), class, name, before) =
            (search.want.take(), search.class, search.name, search.told_before)
        else {
            return;
        };
        let streams = &mut self.streams[class];
        streams.wants.remove(&want);
        self.standstill.take_if(|_| class == Class::Awaited && streams.wants.is_empty());
        let heir = self.by_name[&(class, name)].iter().find(|other| self.searches[other].want.is_some());
        let mut heir = heir.and_then(|heir| self.searches.get_mut(heir));
        for (operator, stream) in streams.open.iter_mut().enumerate() {
            match (stream.as_mut().filter(|it| want < it.untold || before.contains(operator)), &mut heir) {
                (Some(_), Some(heir)) => heir.told_before = heir.told_before.with(operator),
                (Some(stream), None) => stream.cancel.push(name),
                (None, _) => {}
            }
        }
    }

    pub(super) fn next_message(&mut self, operator: usize, class: Class, now_ms: u64) -> Option<WantResults> {
        let Streams { wants, open, .. } = &mut self.streams[class];
        let stream = open[operator].as_mut()?;
        let has_wants = wants.last_key_value().is_some_and(|(&last, _)| last >= stream.untold);
        if now_ms < if has_wants { stream.add_at_ms } else { stream.cancel_at_ms } {
            return None;
        }
        let cancel = stream.cancel.drain(..stream.cancel.len().min(MAX_ASK)).collect();
        let (mut message, mut handles) = (WantResults { cancel, add: Vec::new() }, 0);
        // A list may be cancelled and then wanted again, so no addition passes a cancellation.
        for (want, id) in
            wants.range(stream.untold..).take(if stream.cancel.is_empty() { MAX_ASK } else { 0 })
        {
            message.add.push(self.searches[id].handles.clone());
            (stream.untold, handles) = (want + 1, handles + self.searches[id].handles.len());
            if handles >= HANDLES_PER_MESSAGE {
                break;
            }
        }
        let is_full =
            message.add.len().max(message.cancel.len()) == MAX_ASK || handles >= HANDLES_PER_MESSAGE;
        if message == WantResults::default() {
            return None;
        } else if !is_full {
            // Cancellations get no reply, so they hold up no want.
            stream.cancel_at_ms = now_ms + CANCEL_PACE_MS;
            stream.add_at_ms = if message.add.is_empty() { stream.add_at_ms } else { now_ms + PACE_MS };
        }
        Some(message)
    }

    pub(super) fn on_votes(&mut self, class: Class, votes: &OperatorVotes, now_ms: u64) -> u32 {
        let mut first_votes = 0;
        for (at, &Vote { handle: name, digest }) in votes.signed.votes.iter().enumerate() {
            let searches = self.by_name.get(&(class, name)).map_or(0, Vec::len);
            for place in 0..searches {
                let id = self.by_name[&(class, name)][place];
                first_votes += u32::from(self.cast(id, votes, at, now_ms));
            }
            if searches == 0
                && self.accused[votes.operator] < ACCUSATIONS_PER_OPERATOR
                && self.found.peek(&name).is_some_and(|found| found.digest() != digest)
            {
                self.accuse(name, votes.keep(at));
            }
        }
        first_votes
    }

    fn note_progress(&mut self, voters: NodeSet, now_ms: u64) {
        if voters.len() >= self.quorum {
            self.standstill = None;
        } else if voters.len() > self.may_be_bad {
            let (_, known) = self.standstill.get_or_insert((now_ms, voters));
            *known = voters.iter().fold(*known, NodeSet::with);
        }
    }

    /// The operators for whose votes payslips have long been waiting. They may answer key nodes all the same.
    pub fn withholders(&self, now_ms: u64) -> Vec<usize> {
        let Some((since_ms, voters)) = self.standstill else { return Vec::new() };
        (0..self.accused.len())
            .filter(|&seat| !voters.contains(seat) && now_ms >= since_ms + STANDSTILL_MS)
            .collect()
    }

    pub(super) fn on_reseated(&mut self, operator: usize) {
        self.accused[operator] = 0;
        self.sources.iter_mut().for_each(|sources| sources.forgive(operator));
        for search in self.searches.values_mut().filter(|search| search.accepted.is_none()) {
            search.votes.retain(|vote| vote.operator != operator);
            search.voters = search.voters.without(operator);
        }
    }

    /// The values of `name` must have been found, and the vote must be for others.
    pub(super) fn accuse(&mut self, name: Handle, KeptVote { operator, digest: voted, proof }: KeptVote) {
        let is_new = |handles| !self.accusations.iter().any(|it| it.handles == handles && it.proof == proof);
        if let Some(found) = self.found.peek(&name)
            && self.accused[operator] < ACCUSATIONS_PER_OPERATOR
            && is_new(&found.handles[..])
        {
            self.accused[operator] += 1;
            let (handles, values) = (found.handles.clone(), (*found.values).clone());
            self.accusations.push(Accusation { handles, values, voted, proof });
        }
    }

    /// An operator's first vote is kept, and its latest other one. So a repaired operator counts again, and a liar can
    /// neither take a vote back nor bury it. Returns whether this is its first.
    fn cast(&mut self, id: SearchId, votes: &OperatorVotes, at: usize, now_ms: u64) -> bool {
        let (quorum, search, digest) = (self.quorum, self.search(id), votes.signed.votes[at].digest);
        let is_first = !search.voters.contains(votes.operator);
        search.voters = search.voters.with(votes.operator);
        if search.accepted == Some(digest) || !is_first && !search.make_room_for(votes.operator, digest) {
            return is_first;
        }
        search.votes.reserve_exact(quorum.saturating_sub(search.votes.len()));
        search.votes.push(votes.keep(at));
        let is_awaited = search.class == Class::Awaited;
        let is_counted = search.accepted.is_none() && (is_awaited || search.voters.len() >= quorum);
        let agreeing = if is_counted { search.voters_of(digest) } else { NodeSet::default() };
        if is_awaited {
            self.note_progress(agreeing, now_ms);
        }
        if agreeing.len() >= quorum {
            let search = self.search(id);
            (search.accepted, search.tried) = (Some(digest), NodeSet::default());
            self.cancel_want(id);
            self.begin_round(id);
        } else {
            self.pause(id, now_ms);
        }
        is_first
    }
}

impl super::Search {
    /// For a further vote of this operator. Returns whether that is to be kept.
    fn make_room_for(&mut self, operator: usize, digest: Digest) -> bool {
        let own = |vote: &KeptVote| vote.operator == operator;
        let (first, last) = (self.votes.iter().position(own), self.votes.iter().rposition(own));
        let mut kept = [first, last].into_iter().flatten().map(|place| self.votes[place].digest);
        if kept.any(|kept| kept == digest) || first != last && self.accepted.is_some() {
            return false;
        }
        last.filter(|_| first != last).inspect(|&second| _ = self.votes.remove(second));
        true
    }

    pub(super) fn voters_of(&self, digest: Digest) -> NodeSet {
        let votes = self.votes.iter().filter(|vote| vote.digest == digest);
        votes.fold(NodeSet::default(), |voters, vote| voters.with(vote.operator))
    }
}

impl super::Found {
    fn digest(&self) -> Digest {
        Vote::on_list(&self.handles, &self.values.digests()).digest
    }
}
