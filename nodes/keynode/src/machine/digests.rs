//! Counts the votes that operators list unasked, so that a handle's digest is usually known before it is wanted.
//!
//! All of this is only a cache, since a handle that it lacks is asked for. But no liar can empty it: a vote that too
//! few share takes room of its own operator's, and without room it is not counted.

use veilpay_protocol::{Handle, Vote};
use veilpay_reads::Generations;

use super::tally::{Accepted, Ballot, Room, VoteRecords};
use super::votes::SignedVote;

/// An honest operator can be this far ahead of the seventh fastest, which is two seconds of a rush.
const DOUBTFUL_VOTES: usize = 1 << 14;
/// A ballot that never gets a quorum, as after a reorganization, gives its voters' room back after four of these.
const GENERATION_MS: u64 = 30_000;

pub struct DigestTable {
    pub accepted: Generations<Handle, Accepted>,
    /// The ballots of handles that nobody wants yet.
    open: Generations<Handle, Ballot>,
    rooms: Vec<Room>,
    quorum: usize,
    may_be_bad: usize,
    aged_ms: u64,
    streams: u64,
}

impl DigestTable {
    pub fn new(operators: usize, quorum: usize, digests: usize) -> Self {
        let may_be_bad = operators - quorum;
        Self {
            accepted: Generations::new(digests),
            // All liars together cannot fill a generation.
            open: Generations::new(4 * (may_be_bad + 1) * DOUBTFUL_VOTES),
            rooms: (0..operators).map(|_| Room::default()).collect(),
            quorum,
            may_be_bad,
            aged_ms: 0,
            streams: 0,
        }
    }

    /// Counts a vote on a handle that no request lacks a digest of.
    pub fn cast(&mut self, signed: SignedVote, records: &mut VoteRecords) {
        let (&Vote { handle, digest }, room) = (signed.vote, &self.rooms[signed.operator]);
        let has_room = room.taken() < DOUBTFUL_VOTES;
        // No handle is in both tables. Most votes are for the open one, which is small enough to be in the cache.
        let ballot = if let Some(ballot) = self.open.get_mut(&handle) {
            ballot
        } else if let Some(Accepted { backing, .. }) = self.accepted.get_mut(&handle) {
            if backing.digest == digest {
                records.useful(signed.operator).votes += u32::from(!backing.voters.contains(signed.operator));
                backing.voters = backing.voters.with(signed.operator);
            } else {
                records.blame(signed.operator, handle, backing.digest, Some(signed));
            }
            return;
        } else if has_room {
            self.open.insert(handle, Ballot::since(self.streams))
        } else {
            return;
        };
        if (has_room || ballot.voters_of(digest).len() >= self.may_be_bad)
            && ballot.cast(signed, self.may_be_bad, room).len() >= self.quorum
        {
            let ballot = self.take_ballot(handle);
            self.accepted.insert(handle, records.close(handle, &ballot, digest));
        }
    }

    /// The votes so far on a handle that is now wanted, or has its quorum.
    pub fn take_ballot(&mut self, handle: Handle) -> Ballot {
        self.open.remove(&handle).unwrap_or_else(|| Ballot::since(self.streams))
    }

    /// Numbers a stream that has just opened.
    pub fn count_stream(&mut self) -> u64 {
        self.streams += 1;
        self.streams
    }

    pub fn poll(&mut self, now_ms: u64) {
        if now_ms >= self.aged_ms + GENERATION_MS {
            self.aged_ms = now_ms;
            self.open.age();
        }
    }

    pub fn doubtful_votes(&self) -> usize {
        self.rooms.iter().map(Room::taken).sum()
    }
}
