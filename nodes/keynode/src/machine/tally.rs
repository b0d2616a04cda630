//! Counts the votes that operators list unasked, so that a gateway need not bring those on a payslip.
//!
//! It is only a cache, since a gateway brings the votes that a node lacks. But no liar can empty it: a vote that too few
//! share takes room of its own operator's, and without room it is not counted.

use veilpay_protocol::{Digest, Handle, Network, Vote};
use veilpay_reads::Generations;

use super::ballot::{Backing, Ballot, Room, VoteRecords};
use super::votes::SignedVote;
use super::{Bounds, CheckedVotes, Evidence};

/// An honest operator can be this far ahead of the seventh fastest, which is two seconds of a rush.
const DOUBTFUL_VOTES: usize = 1 << 14;
/// A ballot that never gets a quorum, as after a reorganization, gives its voters' room back after four of these.
const GENERATION_MS: u64 = 30_000;

pub struct Tally {
    accepted: Generations<Handle, Backing>,
    open: Generations<Handle, Ballot>,
    rooms: Vec<Room>,
    records: VoteRecords,
    quorum: usize,
    may_be_bad: usize,
    aged_ms: u64,
}

impl Tally {
    pub fn new(network: &Network, bounds: Bounds) -> Self {
        let (operators, quorum) = (network.operators.len(), network.operators.threshold);
        let may_be_bad = operators - quorum;
        Self {
            accepted: Generations::new(bounds.digests as usize),
            // All liars together cannot fill a generation.
            open: Generations::new(4 * (may_be_bad + 1) * DOUBTFUL_VOTES),
            rooms: (0..operators).map(|_| Room::default()).collect(),
            records: VoteRecords::new(operators),
            quorum,
            may_be_bad,
            aged_ms: 0,
        }
    }

    /// The digest that a quorum has listed, if that is remembered.
    pub fn accepted(&self, handle: Handle) -> Option<Digest> {
        self.accepted.get(&handle).map(|backing| backing.digest)
    }

    /// Returns how many of its operator's votes have proved right since its last batch. No liar can have more of those
    /// than there are values.
    pub fn on_votes(&mut self, votes: &CheckedVotes, now_ms: u64) -> u32 {
        if now_ms >= self.aged_ms + GENERATION_MS {
            self.aged_ms = now_ms;
            self.open.age();
        }
        self.records.remember(votes);
        votes.votes().for_each(|signed| self.cast(signed));
        std::mem::take(self.records.right_votes(votes.operator()))
    }

    /// A seat has a new holder. It must not be credited with its predecessor's votes, nor blamed for them.
    pub fn on_reseated(&mut self, operator: usize) {
        self.open.values_mut().for_each(|ballot| ballot.forget(operator));
        self.records.forget(operator);
    }

    /// The wrong votes that have come to light since the last call.
    pub fn take_evidence(&mut self) -> Vec<Evidence> {
        self.records.take_evidence()
    }

    /// Counts a wrong vote that a gateway has shown.
    pub fn on_accusation(&mut self, evidence: &Evidence) {
        self.records.on_accusation(evidence);
    }

    /// By seat.
    pub fn wrong_votes(&self) -> Vec<u64> {
        (0..self.rooms.len()).map(|operator| self.records.wrong_votes(operator)).collect()
    }

    /// Each operator's newest votes, which are kept with their signatures.
    pub fn held_votes(&self) -> usize {
        self.records.held_votes()
    }

    /// Votes that too few share as yet.
    pub fn doubtful_votes(&self) -> usize {
        self.rooms.iter().map(Room::taken).sum()
    }

    fn cast(&mut self, signed: SignedVote) {
        let (&Vote { handle, digest }, room) = (signed.vote, &self.rooms[signed.operator]);
        let has_room = room.taken() < DOUBTFUL_VOTES;
        // No handle is in both tables. Most votes are for the open one, which is small enough to be in the cache.
        let ballot = if let Some(ballot) = self.open.get_mut(&handle) {
            ballot
        } else if let Some(backing) = self.accepted.get_mut(&handle) {
            if backing.digest == digest {
                *self.records.right_votes(signed.operator) +=
                    u32::from(!backing.voters.contains(signed.operator));
                backing.voters = backing.voters.with(signed.operator);
            } else {
                self.records.blame(signed.operator, handle, backing.digest, Some(signed));
            }
            return;
        } else if has_room {
            self.open.insert(handle, Ballot::default())
        } else {
            return;
        };
        if (has_room || ballot.voters_of(digest).len() >= self.may_be_bad)
            && ballot.cast(signed, self.may_be_bad, room).len() >= self.quorum
            && let Some(ballot) = self.open.remove(&handle)
        {
            self.accepted.insert(handle, self.records.close(handle, &ballot, digest));
        }
    }
}
