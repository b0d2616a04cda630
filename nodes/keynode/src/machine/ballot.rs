//! The votes on one handle, and the evidence against those who vote wrongly.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{Address, B256, Digest, Handle, Network, Signature, SignedVotes, Vote};
use veilpay_reads::NodeSet;

use super::votes::{CheckedVotes, KeptVote, SignedVote};

/// Each operator's newest votes are kept with their signatures, in case one turns out wrong. A [`Ballot`] keeps those
/// that are in doubt for longer, but this also catches liars who are too many for that.
const KEPT_VOTES: usize = MAX_ASK;

/// An operator's signature on a digest other than the accepted one. Anyone can check it against the
/// handle's checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// Its seat, or the last that it had.
    pub operator: usize,
    /// Seats move, and this does not. It is filled in when the exhibit is kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<Address>,
    /// The value's, or the [name](veilpay_protocol::list_name) of `list`.
    pub handle: Handle,
    /// The handles of a vote [on several](Vote::on_list).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub list: Vec<Handle>,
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

    /// The same with its signer's address and present seat. `None` unless it was signed for this network, before its
    /// upgrade or since, by one who sits or whom it names.
    pub fn in_view_of(&self, network: &Network) -> Option<Self> {
        let (vote, contracts) = (Vote { handle: self.handle, digest: self.voted }, network.contracts);
        let address = [contracts.checkpoints]
            .into_iter()
            .chain(contracts.founding.map(|it| it.checkpoints))
            .filter_map(|contract| {
                SignedVotes::signer_of_one(network, contract, vote, &self.path, &self.signature)
            })
            .find(|&signer| self.address == Some(signer) || network.operator_index(signer).is_some())?;
        let operator = network.operator_index(address).unwrap_or(self.operator);
        Some(Self { operator, address: Some(address), ..self.clone() })
    }
}

/// A digest, and the operators that vouch for it.
#[derive(Clone, Copy, Debug)]
pub struct Backing {
    pub digest: Digest,
    pub voters: NodeSet,
}

/// Each operator's latest vote on one handle.
#[derive(Default)]
pub struct Ballot {
    voters: NodeSet,
    backings: Vec<Backing>,
    /// The votes that may be wrong, even if they have been replaced. Two of one operator are enough: one of them is.
    doubtful: Vec<(KeptVote, Room)>,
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
    pub fn voters_of(&self, digest: Digest) -> NodeSet {
        self.backings
            .iter()
            .find(|backing| backing.digest == digest)
            .map(|backing| backing.voters)
            .unwrap_or_default()
    }

    /// Returns the digest's voters. A new vote replaces an old one, so that a repaired operator counts again.
    /// A digest is beyond doubt once it has more voters than may be bad.
    pub fn cast(&mut self, signed: SignedVote, may_be_bad: usize, room: &Room) -> NodeSet {
        let (operator, digest) = (signed.operator, signed.vote.digest);
        let is_first = !self.voters.contains(operator);
        if !is_first {
            self.withdraw(operator);
        }
        let at = self.backings.iter().position(|backing| backing.digest == digest).unwrap_or_else(|| {
            self.backings.push(Backing { digest, voters: NodeSet::default() });
            self.backings.len() - 1
        });
        let voters = self.backings[at].voters.with(operator);
        (self.backings[at].voters, self.voters) = (voters, self.voters.with(operator));

        let earlier = || self.kept().filter(|kept| kept.operator == operator);
        if voters.len() == may_be_bad + 1 {
            self.doubtful.retain(|(kept, _)| kept.signed().vote.digest != digest);
        } else if voters.len() <= may_be_bad
            && (is_first || earlier().count() < 2 && earlier().all(|kept| kept.vote.digest != digest))
        {
            self.doubtful.reserve(if self.doubtful.is_empty() { may_be_bad + 2 } else { 1 });
            self.doubtful.push((signed.keep(), room.clone()));
        }
        voters
    }

    pub fn forget(&mut self, operator: usize) {
        self.withdraw(operator);
        self.voters = self.voters.without(operator);
        self.doubtful.retain(|(kept, _)| kept.signed().operator != operator);
    }

    fn withdraw(&mut self, operator: usize) {
        self.backings.retain_mut(|backing| {
            backing.voters = backing.voters.without(operator);
            !backing.voters.is_empty()
        });
    }

    fn kept(&self) -> impl Iterator<Item = SignedVote<'_>> {
        self.doubtful.iter().map(|(kept, _)| kept.signed())
    }

    /// Those who have voted against `accepted`, each with its signed vote if that was kept here.
    pub fn dissent(&self, accepted: Digest) -> impl Iterator<Item = (usize, Option<SignedVote<'_>>)> {
        let wrong = move || self.kept().filter(move |kept| kept.vote.digest != accepted);
        let still = self.voters.except(self.voters_of(accepted));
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
    wrong_votes: u64,
    exhibits: usize,
    /// The names of the wrong votes that gateways have shown, each of which counts once.
    shown: Vec<Handle>,
    right_votes: u32,
}

impl VoteRecords {
    pub fn new(operators: usize) -> Self {
        Self { records: (0..operators).map(|_| Record::default()).collect(), evidence: Vec::new() }
    }

    pub fn right_votes(&mut self, operator: usize) -> &mut u32 {
        &mut self.records[operator].right_votes
    }

    pub fn forget(&mut self, operator: usize) {
        self.records[operator] = Record::default();
    }

    pub fn on_accusation(&mut self, evidence: &Evidence) {
        let record = &mut self.records[evidence.operator];
        if record.shown.len() < Evidence::MAX_PER_OPERATOR && !record.shown.contains(&evidence.handle) {
            record.shown.push(evidence.handle);
            record.wrong_votes += 1;
            self.evidence.push(evidence.clone());
        }
    }

    pub fn remember(&mut self, batch: &CheckedVotes) {
        let record = &mut self.records[batch.operator()];
        record.held_votes += batch.len();
        while record.held_votes > KEPT_VOTES
            && let Some(oldest) = record.batches.pop_back()
        {
            record.held_votes -= oldest.len();
        }
        if batch.len() > 0 {
            record.batches.push_front(batch.clone());
        }
    }

    /// Ends a ballot in favour of `digest`, and blames those who voted otherwise.
    pub fn close(&mut self, handle: Handle, ballot: &Ballot, digest: Digest) -> Backing {
        ballot.dissent(digest).for_each(|(operator, signed)| self.blame(operator, handle, digest, signed));
        let voters = ballot.voters_of(digest);
        voters.iter().for_each(|operator| *self.right_votes(operator) += 1);
        Backing { digest, voters }
    }

    /// Without `signed`, the vote is looked for among the operator's newest.
    pub fn blame(&mut self, operator: usize, handle: Handle, accepted: Digest, signed: Option<SignedVote>) {
        let record = &mut self.records[operator];
        record.wrong_votes += 1;
        let is_wrong = |signed: &SignedVote| signed.vote.handle == handle && signed.vote.digest != accepted;
        // The search is slow, so it is not made for every vote of liars whose exhibits are never found.
        let is_due = record.wrong_votes <= KEPT_VOTES as u64 || record.wrong_votes.is_power_of_two();
        let search = || record.batches.iter().filter(|_| is_due).flat_map(CheckedVotes::votes).find(is_wrong);
        if record.exhibits < Evidence::MAX_PER_OPERATOR
            && let Some(signed) = signed.or_else(search)
        {
            let (voted, path, signature) = (signed.vote.digest, signed.path(), signed.signature());
            self.evidence.push(Evidence {
                operator,
                address: None,
                handle,
                list: Vec::new(),
                accepted,
                voted,
                path,
                signature,
            });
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
