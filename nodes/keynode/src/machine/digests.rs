//! Counts the votes that operators list unasked, so that a handle's digest is usually known before it is wanted.
//!
//! All of this is only a cache, since a handle that it lacks is asked for. But no liar can empty it: a vote that too
//! few share takes room of its own operator's, and without room it is not counted.

use veilpay_protocol::Handle;
use veilpay_reads::Generations;

use super::tally::{Accepted, Ballot, Room, SignedVote};

/// An honest operator can be this far ahead of the seventh fastest, which is two seconds of a rush.
const DOUBTFUL_VOTES: usize = 1 << 14;
/// A ballot that never gets a quorum, as after a reorganization, gives its voters' room back after four of these.
const GENERATION_MS: u64 = 30_000;

pub struct DigestTable {
    pub accepted: Generations<Handle, Accepted>,
    /// The ballots of handles that nobody wants yet.
    open: Generations<Handle, Ballot>,
    rooms: Vec<Room>,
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
            may_be_bad,
            aged_ms: 0,
            streams: 0,
        }
    }

    /// Counts a vote on a handle that is neither wanted nor accepted. Returns how many share it.
    pub fn cast(&mut self, signed: SignedVote) -> usize {
        let (handle, room) = (signed.vote.handle, &self.rooms[signed.operator]);
        let ballot = self.open.get_mut(&handle);
        let others = ballot.as_ref().map_or(0, |ballot| ballot.voters_of(signed.vote.digest).len());
        if others < self.may_be_bad && room.taken() >= DOUBTFUL_VOTES {
            return others;
        }
        let ballot = match ballot {
            Some(ballot) => ballot,
            None => self.open.insert(handle, Ballot::since(self.streams)),
        };
        ballot.cast(signed, self.may_be_bad, room).len()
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
