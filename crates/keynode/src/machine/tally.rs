//! Counts operators' votes, and catches those who vote wrongly.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{Digest, Handle, Network, SignedVotes, Vote};
use veilpay_reads::NodeSet;

/// Each operator's newest votes are kept with their signatures, in case one turns out wrong.
const KEPT_VOTES: usize = MAX_ASK;

/// A batch whose signature has been checked. Checking is slow, so it is done before the machine is entered.
#[derive(Clone, Debug)]
pub struct CheckedVotes {
    operator: usize,
    batch: Arc<SignedVotes>,
}

impl CheckedVotes {
    /// Takes only the votes of the operator whose stream carried them.
    pub fn check(network: &Network, operator: usize, batch: SignedVotes) -> Option<Self> {
        (batch.votes.len() <= MAX_ASK && batch.voter(network) == Some(operator))
            .then(|| Self { operator, batch: Arc::new(batch) })
    }

    pub fn operator(&self) -> usize {
        self.operator
    }

    pub(super) fn votes(&self) -> &[Vote] {
        &self.batch.votes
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
    pub batch: Arc<SignedVotes>,
}

impl Evidence {
    /// One is enough to convict, and each may be a whole batch.
    pub const MAX_PER_OPERATOR: usize = 4;
}

/// A digest, and the operators that vouch for it.
#[derive(Clone, Copy, Debug)]
pub struct Backing {
    pub digest: Digest,
    pub voters: NodeSet,
}

/// Each operator's latest vote on one handle.
#[derive(Default)]
pub struct Ballot(Vec<Backing>);

impl Ballot {
    pub fn voters(&self) -> NodeSet {
        self.0.iter().fold(NodeSet::default(), |all, backing| all.union(backing.voters))
    }

    pub fn voters_of(&self, digest: Digest) -> NodeSet {
        self.0
            .iter()
            .find(|backing| backing.digest == digest)
            .map(|backing| backing.voters)
            .unwrap_or_default()
    }

    /// Two voters of each digest. Successive turns reach all.
    pub fn pair_for_each_digest(&self, turn: usize) -> NodeSet {
        self.0.iter().fold(NodeSet::default(), |all, backing| all.union(backing.voters.pair(turn)))
    }

    /// Returns the digest's voters. A new vote replaces an old one, so that a repaired operator counts again.
    pub fn cast(&mut self, operator: usize, digest: Digest) -> NodeSet {
        let voters = self.voters_of(digest).with(operator);
        self.0.retain_mut(|backing| {
            backing.voters = backing.voters.without(operator);
            backing.digest != digest && !backing.voters.is_empty()
        });
        self.0.push(Backing { digest, voters });
        voters
    }
}

/// What each operator has lately signed, and what is held against it.
pub struct VoteRecords {
    records: Vec<Record>,
    evidence: Vec<Evidence>,
}

#[derive(Default)]
struct Record {
    batches: VecDeque<Arc<SignedVotes>>,
    held_votes: usize,
    wrong_votes: u64,
    exhibits: usize,
}

impl VoteRecords {
    pub fn new(operators: usize) -> Self {
        Self { records: (0..operators).map(|_| Record::default()).collect(), evidence: Vec::new() }
    }

    pub fn remember(&mut self, CheckedVotes { operator, batch }: &CheckedVotes) {
        let record = &mut self.records[*operator];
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

    pub fn blame(&mut self, operator: usize, handle: Handle, accepted: Digest) {
        let record = &mut self.records[operator];
        record.wrong_votes += 1;
        let exhibit = |batch: &Arc<SignedVotes>| {
            let vote = batch.votes.iter().find(|vote| vote.handle == handle && vote.digest != accepted)?;
            Some(Evidence { operator, handle, accepted, voted: vote.digest, batch: batch.clone() })
        };
        // The search is slow, so a liar that buries its votes is not searched for at every one.
        let is_due = record.wrong_votes <= KEPT_VOTES as u64 || record.wrong_votes.is_power_of_two();
        if record.exhibits < Evidence::MAX_PER_OPERATOR
            && is_due
            && let Some(exhibit) = record.batches.iter().find_map(exhibit)
        {
            self.evidence.push(exhibit);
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
