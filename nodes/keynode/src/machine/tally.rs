//! Counts operators' votes, and catches those who vote wrongly.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use veilpay_protocol::checkpoint::{SharedPath, Tree};
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{B256, Digest, Handle, Network, Signature, SignedVotes, Vote};
use veilpay_reads::NodeSet;

/// Each operator's newest votes are kept with their signatures, in case one turns out wrong. A [`Ballot`] keeps those
/// that are in doubt for longer, but this also catches liars who are too many for that.
const KEPT_VOTES: usize = MAX_ASK;
/// So many of one operator's votes are kept in ballots. The earlier ones stay, so a liar cannot push any out.
const DOUBTFUL_VOTES: usize = 8 * MAX_ASK;

/// A batch whose signature has been checked. Checking is slow, so it is done before the machine is entered.
#[derive(Clone, Debug)]
pub struct CheckedVotes {
    operator: usize,
    votes: Arc<[(Vote, SharedPath)]>,
    signature: Arc<Signature>,
}

/// One vote of a batch, with all that it takes to show it to others.
#[derive(Clone)]
pub struct SignedVote {
    pub operator: usize,
    pub vote: Vote,
    path: SharedPath,
    signature: Arc<Signature>,
}

impl CheckedVotes {
    /// Takes only the votes of the operator whose stream carried them.
    pub fn check(network: &Network, operator: usize, batch: SignedVotes) -> Option<Self> {
        let tree = (batch.votes.len() <= MAX_ASK).then(|| Tree::new(&batch.votes))?;
        (SignedVotes::voter_of_root(network, tree.root(), &batch.signature) == Some(operator)).then(|| Self {
            operator,
            votes: batch.votes.into_iter().zip(tree.shared_paths()).collect(),
            signature: Arc::new(batch.signature),
        })
    }

    pub fn operator(&self) -> usize {
        self.operator
    }

    pub(super) fn votes(&self) -> impl Iterator<Item = SignedVote> {
        self.votes.iter().map(|(vote, path)| SignedVote {
            operator: self.operator,
            vote: *vote,
            path: path.clone(),
            signature: self.signature.clone(),
        })
    }
}

/// An operator's signature on a digest other than the accepted one. Anyone can check it against the
/// handle's checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub operator: usize,
    pub handle: Handle,
    pub accepted: Digest,
    pub voted: Digest,
    /// From the vote up to the root of its batch, which is what the operator signed.
    pub path: Vec<B256>,
    pub signature: Signature,
}

impl Evidence {
    /// One is enough to convict.
    pub const MAX_PER_OPERATOR: usize = 4;

    /// The operator that signed the vote, if one did.
    pub fn voter(&self, network: &Network) -> Option<usize> {
        let vote = Vote { handle: self.handle, digest: self.voted };
        SignedVotes::voter_of_one(network, vote, &self.path, &self.signature)
    }
}

/// A digest, and the operators that vouch for it.
#[derive(Clone, Copy, Debug)]
pub struct Backing {
    pub digest: Digest,
    pub voters: NodeSet,
}

/// A digest that has a quorum or a checkpoint.
#[derive(Clone, Copy)]
pub struct Accepted {
    pub backing: Backing,
    /// Its ballot's [`Ballot::since`].
    pub since: u64,
}

/// Each operator's latest vote on one handle.
pub struct Ballot {
    /// How many streams had opened when it began. An operator on a later one may have lost what it voted on.
    pub since: u64,
    backings: Vec<Backing>,
    /// The votes that may be wrong, even if they have been replaced. Two of one operator are enough: one of them is.
    doubtful: Vec<(SignedVote, Room)>,
}

/// An operator's room for votes in doubt. Each of them holds a clone, so they are counted however their ballots end.
#[derive(Clone, Default)]
pub struct Room(Arc<()>);

impl Room {
    pub fn taken(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

impl Ballot {
    pub fn since(since: u64) -> Self {
        Self { since, backings: Vec::new(), doubtful: Vec::new() }
    }

    pub fn voters(&self) -> NodeSet {
        self.backings.iter().fold(NodeSet::default(), |all, backing| all.union(backing.voters))
    }

    pub fn voters_of(&self, digest: Digest) -> NodeSet {
        self.backings
            .iter()
            .find(|backing| backing.digest == digest)
            .map(|backing| backing.voters)
            .unwrap_or_default()
    }

    /// Two voters of each digest. Successive turns reach all.
    pub fn pair_for_each_digest(&self, turn: usize) -> NodeSet {
        self.backings.iter().fold(NodeSet::default(), |all, backing| all.union(backing.voters.pair(turn)))
    }

    /// Returns the digest's voters. A new vote replaces an old one, so that a repaired operator counts again.
    /// A digest is beyond doubt once it has more voters than may be bad.
    pub fn cast(&mut self, signed: SignedVote, may_be_bad: usize, room: &Room) -> NodeSet {
        let (operator, digest) = (signed.operator, signed.vote.digest);
        let voters = self.voters_of(digest).with(operator);
        self.backings.retain_mut(|backing| {
            backing.voters = backing.voters.without(operator);
            backing.digest != digest && !backing.voters.is_empty()
        });
        self.backings.push(Backing { digest, voters });

        let earlier = || self.kept().filter(|kept| kept.operator == operator);
        if voters.len() > may_be_bad {
            self.doubtful.retain(|(kept, _)| kept.vote.digest != digest);
            self.doubtful.shrink_to_fit();
        } else if room.taken() < DOUBTFUL_VOTES
            && earlier().count() < 2
            && earlier().all(|kept| kept.vote.digest != digest)
        {
            self.doubtful.push((signed, room.clone()));
        }
        voters
    }

    fn kept(&self) -> impl Iterator<Item = &SignedVote> {
        self.doubtful.iter().map(|(kept, _)| kept)
    }

    /// Those who have voted against `accepted`, each with its signed vote if that was kept here.
    pub fn dissent(&self, accepted: Digest) -> impl Iterator<Item = (usize, Option<&SignedVote>)> {
        let wrong = move || self.kept().filter(move |kept| kept.vote.digest != accepted);
        let still = self.voters().except(self.voters_of(accepted));
        let all = wrong().fold(still, |all, kept| all.with(kept.operator));
        all.iter().map(move |operator| (operator, wrong().find(|kept| kept.operator == operator)))
    }
}

/// What each operator has lately signed, and what is held against it.
pub struct VoteRecords {
    records: Vec<Record>,
    evidence: Vec<Evidence>,
}

#[derive(Default)]
struct Record {
    batches: VecDeque<CheckedVotes>,
    held_votes: usize,
    room: Room,
    wrong_votes: u64,
    exhibits: usize,
}

impl VoteRecords {
    pub fn new(operators: usize) -> Self {
        Self { records: (0..operators).map(|_| Record::default()).collect(), evidence: Vec::new() }
    }

    pub fn room_of(&self, operator: usize) -> &Room {
        &self.records[operator].room
    }

    pub fn doubtful_votes(&self) -> usize {
        self.records.iter().map(|record| record.room.taken()).sum()
    }

    pub fn remember(&mut self, batch: &CheckedVotes) {
        let record = &mut self.records[batch.operator];
        record.held_votes += batch.votes.len();
        while record.held_votes > KEPT_VOTES
            && let Some(oldest) = record.batches.pop_back()
        {
            record.held_votes -= oldest.votes.len();
        }
        if !batch.votes.is_empty() {
            record.batches.push_front(batch.clone());
        }
    }

    /// Ends a ballot in favour of `digest`, and blames those who voted otherwise.
    pub fn close(&mut self, handle: Handle, ballot: &Ballot, digest: Digest) -> Accepted {
        ballot.dissent(digest).for_each(|(operator, signed)| self.blame(operator, handle, digest, signed));
        Accepted { backing: Backing { digest, voters: ballot.voters_of(digest) }, since: ballot.since }
    }

    /// Without `signed`, the vote is looked for among the operator's newest.
    pub fn blame(&mut self, operator: usize, handle: Handle, accepted: Digest, signed: Option<&SignedVote>) {
        let record = &mut self.records[operator];
        record.wrong_votes += 1;
        let is_wrong = |signed: &SignedVote| signed.vote.handle == handle && signed.vote.digest != accepted;
        // The search is slow, so it is not made for every vote of liars whose exhibits are never found.
        let is_due = record.wrong_votes <= KEPT_VOTES as u64 || record.wrong_votes.is_power_of_two();
        let search = || record.batches.iter().filter(|_| is_due).flat_map(CheckedVotes::votes).find(is_wrong);
        if record.exhibits < Evidence::MAX_PER_OPERATOR
            && let Some(SignedVote { vote, path, signature, .. }) = signed.cloned().or_else(search)
        {
            let (voted, path, signature) = (vote.digest, path.siblings(vote), *signature);
            self.evidence.push(Evidence { operator, handle, accepted, voted, path, signature });
            record.exhibits += 1;
        }
    }

    pub fn take_evidence(&mut self) -> Vec<Evidence> {
        std::mem::take(&mut self.evidence)
    }

    pub fn wrong_votes(&self, operator: usize) -> u64 {
        self.records[operator].wrong_votes
    }

    pub fn held_votes(&self) -> usize {
        self.records.iter().map(|record| record.held_votes).sum()
    }
}
