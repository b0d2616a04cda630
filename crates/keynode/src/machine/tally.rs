//! Counts operators' votes, and catches those who vote wrongly.
//!
//! Only handles that a request waits on get a ballot. Any other vote lies in its operator's own bounded
//! buffer, in case its request is about to appear, so spam can evict nothing but the spammer's votes.

use std::collections::{HashMap, VecDeque};
use std::num::NonZeroUsize;
use std::sync::Arc;

use lru::LruCache;
use serde::{Deserialize, Serialize};
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{Digest, Handle, Network, SignedVotes, Vote};

use super::Bounds;
use super::operators::Operators;

/// A batch whose signature has been checked. Checking is slow, so it is done before the tally is entered.
#[derive(Clone, Debug)]
pub struct CheckedVotes {
    operator: usize,
    batch: Arc<SignedVotes>,
}

impl CheckedVotes {
    /// Takes only the votes of the operator that was called. If one could pass on another's old
    /// batches, it could push that one's fresh votes out of their buffer.
    pub fn check(network: &Network, operator: usize, batch: SignedVotes) -> Option<Self> {
        (batch.votes.len() <= MAX_ASK && batch.voter(network) == Some(operator))
            .then(|| Self { operator, batch: Arc::new(batch) })
    }

    pub fn operator(&self) -> usize {
        self.operator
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

/// A digest, and the operators that vouch for it.
#[derive(Clone, Copy, Debug)]
pub struct Backing {
    pub digest: Digest,
    pub voters: Operators,
}

/// What one vote changed.
pub enum Counted {
    NewVoter(Handle),
    Accepted(Handle, Backing),
}

/// Each operator's latest vote on one handle.
#[derive(Default)]
pub struct Ballot(Vec<Backing>);

impl Ballot {
    pub fn voters(&self) -> Operators {
        self.0.iter().fold(Operators::default(), |all, backing| all.union(backing.voters))
    }

    /// The voters of the digest that has the most.
    pub fn leaders(&self) -> Operators {
        self.0.iter().map(|backing| backing.voters).max_by_key(|voters| voters.len()).unwrap_or_default()
    }

    /// A new vote replaces an old one, so that an operator which has been repaired counts again.
    fn cast(&mut self, operator: usize, digest: Digest) -> Backing {
        let mut cast = Backing { digest, voters: Operators::only(operator) };
        self.0.retain_mut(|backing| {
            if backing.digest == digest {
                cast.voters = cast.voters.union(backing.voters);
            }
            backing.voters = backing.voters.except(Operators::only(operator));
            backing.digest != digest && !backing.voters.is_empty()
        });
        self.0.push(cast);
        cast
    }
}

/// One operator's newest batches, and its record.
#[derive(Default)]
struct Voter {
    batches: VecDeque<Arc<SignedVotes>>,
    held_votes: usize,
    latest: HashMap<Handle, (Arc<SignedVotes>, usize)>,
    wrong_votes: u64,
    exhibits: usize,
}

impl Voter {
    fn remember(&mut self, batch: &Arc<SignedVotes>, max_votes: usize) {
        while self.held_votes + batch.votes.len() > max_votes
            && let Some(oldest) = self.batches.pop_front()
        {
            self.held_votes -= oldest.votes.len();
            for vote in &oldest.votes {
                if self.latest.get(&vote.handle).is_some_and(|(held, _)| Arc::ptr_eq(held, &oldest)) {
                    self.latest.remove(&vote.handle);
                }
            }
        }
        self.held_votes += batch.votes.len();
        self.latest
            .extend(batch.votes.iter().enumerate().map(|(at, vote)| (vote.handle, (batch.clone(), at))));
        self.batches.push_back(batch.clone());
    }

    fn vote_on(&self, handle: Handle) -> Option<(Digest, &Arc<SignedVotes>)> {
        self.latest.get(&handle).map(|(batch, at)| (batch.votes[*at].digest, batch))
    }
}

pub struct Tally {
    quorum: usize,
    bounds: Bounds,
    voters: Vec<Voter>,
    ballots: HashMap<Handle, Ballot>,
    /// Votes that come after the quorum are judged against these.
    accepted: LruCache<Handle, Backing>,
    evidence: Vec<Evidence>,
}

impl Tally {
    pub fn new(network: &Network, bounds: Bounds) -> Self {
        Self {
            quorum: network.operator_quorum,
            bounds,
            voters: network.operators.iter().map(|_| Voter::default()).collect(),
            ballots: HashMap::new(),
            accepted: LruCache::new(NonZeroUsize::new(bounds.ciphertexts).unwrap_or(NonZeroUsize::MIN)),
            evidence: Vec::new(),
        }
    }

    /// Starts counting votes on a handle, unless those that came early already accept it.
    pub fn open(&mut self, handle: Handle) -> Option<Backing> {
        if let Some(&accepted) = self.accepted.get(&handle) {
            return Some(accepted);
        }
        let ballot = self.ballots.entry(handle).or_default();
        for (operator, voter) in self.voters.iter().enumerate() {
            if let Some((digest, _)) = voter.vote_on(handle) {
                ballot.cast(operator, digest);
            }
        }
        let digest = ballot.0.iter().find(|backing| backing.voters.len() >= self.quorum)?.digest;
        self.accept(handle, digest)
    }

    pub fn close(&mut self, handle: Handle) {
        self.ballots.remove(&handle);
    }

    pub fn ballot(&self, handle: Handle) -> Option<&Ballot> {
        self.ballots.get(&handle)
    }

    pub fn count(&mut self, votes: &CheckedVotes) -> Vec<Counted> {
        let (operator, mut counted) = (votes.operator, Vec::new());
        if !votes.batch.votes.is_empty() {
            self.voters[operator].remember(&votes.batch, self.bounds.votes_per_operator);
        }
        for &Vote { handle, digest } in &votes.batch.votes {
            if let Some(ballot) = self.ballots.get_mut(&handle) {
                let is_new = !ballot.voters().contains(operator);
                if ballot.cast(operator, digest).voters.len() >= self.quorum {
                    counted.extend(
                        self.accept(handle, digest).map(|backing| Counted::Accepted(handle, backing)),
                    );
                } else if is_new {
                    counted.push(Counted::NewVoter(handle));
                }
            } else if let Some(&accepted) = self.accepted.peek(&handle)
                && accepted.digest != digest
            {
                self.blame(operator, handle, accepted.digest);
            }
        }
        counted
    }

    /// Closes a ballot in favour of `digest`, which has a quorum or a checkpoint.
    pub fn accept(&mut self, handle: Handle, digest: Digest) -> Option<Backing> {
        let mut accepted = Backing { digest, voters: Operators::default() };
        for backing in self.ballots.remove(&handle)?.0 {
            if backing.digest == digest {
                accepted = backing;
            } else {
                backing.voters.iter().for_each(|operator| self.blame(operator, handle, digest));
            }
        }
        self.accepted.put(handle, accepted);
        Some(accepted)
    }

    pub fn take_evidence(&mut self) -> Vec<Evidence> {
        std::mem::take(&mut self.evidence)
    }

    pub fn wrong_votes(&self) -> Vec<u64> {
        self.voters.iter().map(|voter| voter.wrong_votes).collect()
    }

    pub fn held_votes(&self) -> usize {
        self.voters.iter().map(|voter| voter.held_votes).sum()
    }

    fn blame(&mut self, operator: usize, handle: Handle, accepted: Digest) {
        let voter = &mut self.voters[operator];
        voter.wrong_votes += 1;
        if voter.exhibits < Evidence::MAX_PER_OPERATOR
            && let Some((voted, batch)) = voter.vote_on(handle).filter(|(voted, _)| *voted != accepted)
        {
            self.evidence.push(Evidence { operator, handle, accepted, voted, batch: batch.clone() });
            voter.exhibits += 1;
        }
    }
}

impl Evidence {
    /// One is enough to convict, and each may be a whole batch.
    pub const MAX_PER_OPERATOR: usize = 4;
}
