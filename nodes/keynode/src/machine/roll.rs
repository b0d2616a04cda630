//! Finds out whose votes reach this key node and agree with the others'. It only informs, and decides no read.
//!
//! Every few seconds, all operators are asked to vote on a final value. It is one on which more of them have agreed than
//! may be bad, so that no quorum is needed. An idle network is asked about the same value again.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use veilpay_protocol::stream::WantResults;
use veilpay_protocol::{Block, ChainUpdate, Digest, Handle, Network, Tier};

use super::CheckedVotes;

/// The least time between two calls of the roll, and between two questions to one operator.
const INTERVAL_MS: u64 = 5_000;
/// An operator that owes a vote for so long is silent, until it gives one.
const PATIENCE_MS: u64 = 15_000;

/// What a key node has of one operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Attendance {
    Voting,
    /// There is no stream to it.
    Unreached,
    /// It owes a vote that others gave long ago.
    Silent,
    /// It has signed a wrong vote, and no right one on a later value.
    Lying,
}

/// A covered result of a final block, which every honest operator comes to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub block: u64,
    pub handle: Handle,
    /// Marked values are computed first, so operators differ least in when they have them.
    pub is_marked: bool,
}

impl Sample {
    fn of(block: &Block) -> Option<Self> {
        let sample = |handle, is_marked| Self { block: block.number, handle, is_marked };
        let marked = block.programs().filter(|program| program.tier() == Tier::Covered).find_map(|program| {
            let mark = *program.awaited.first()?;
            program.computations.iter().any(|computation| computation.result == mark).then_some(mark)
        });
        let any = || block.batch(Tier::Covered).next().map(|first| sample(first.result, false));
        marked.map(|handle| sample(handle, true)).or_else(any)
    }
}

/// A sample, and each operator's latest vote on it.
struct Question {
    sample: Sample,
    votes: Vec<Option<Digest>>,
}

impl Question {
    fn agreed(&self, may_be_bad: usize) -> Option<Digest> {
        let votes = self.votes.iter().flatten();
        let counted = votes.clone().map(|digest| (votes.clone().filter(|&it| it == digest).count(), digest));
        counted.max_by_key(|&(count, _)| count).filter(|&(count, _)| count > may_be_bad).map(|it| *it.1)
    }
}

#[derive(Clone, Default)]
struct Seat {
    is_open: bool,
    ask_at_ms: u64,
    is_silent: bool,
    /// The ledger's head when it was last caught at a lie.
    lied_at: Option<u64>,
    wrong_votes: u64,
}

pub struct Roll {
    may_be_bad: usize,
    seats: Vec<Seat>,
    head: u64,
    unfinal: VecDeque<Sample>,
    newest: Option<Sample>,
    /// What seats are judged by. It has votes of the present call only.
    called: Option<Question>,
    called_at_ms: u64,
    /// It is called once operators agree on it. So a backlog that they all have makes none of them silent.
    next: Option<Question>,
}

impl Roll {
    /// `sample` and `liars` are what the node kept of its last run.
    pub fn new(network: &Network, sample: Option<Sample>, liars: impl Iterator<Item = usize>) -> Self {
        let mut seats = vec![Seat::default(); network.operators.len()];
        liars.for_each(|liar| seats[liar].lied_at = Some(0));
        Self {
            may_be_bad: seats.len() - network.operators.threshold,
            seats,
            head: 0,
            unfinal: VecDeque::new(),
            newest: sample,
            called: None,
            called_at_ms: 0,
            next: None,
        }
    }

    pub fn on_chain(&mut self, update: &ChainUpdate) {
        match update {
            ChainUpdate::Commit(block) => {
                self.head = block.number;
                self.unfinal.extend(Sample::of(block));
            }
            ChainUpdate::Revert(block) => _ = self.unfinal.pop_back_if(|it| it.block == block.number),
            ChainUpdate::Finalize(block) => {
                while let Some(sample) = self.unfinal.pop_front_if(|it| it.block <= block.number) {
                    if self.newest.is_none_or(|old| sample.is_marked >= old.is_marked) {
                        self.newest = Some(sample);
                    }
                }
            }
        }
    }

    pub fn on_stream(&mut self, operator: usize, is_open: bool) {
        (self.seats[operator].is_open, self.seats[operator].ask_at_ms) = (is_open, 0);
    }

    pub fn on_votes(&mut self, votes: &CheckedVotes) {
        for question in self.called.iter_mut().chain(&mut self.next) {
            let on_it = votes.votes().filter(|signed| signed.vote.handle == question.sample.handle);
            if let Some(signed) = on_it.last() {
                question.votes[signed.operator] = Some(signed.vote.digest);
            }
        }
    }

    /// Takes each operator's count of wrong votes on any value, so that true answers to the roll hide no other lie.
    pub fn on_wrong_votes(&mut self, counts: &[u64]) {
        for (seat, &count) in self.seats.iter_mut().zip(counts).filter(|(it, count)| **count > it.wrong_votes)
        {
            (seat.wrong_votes, seat.lied_at) = (count, Some(self.head));
        }
    }

    /// Call it a few times a second, and then send what the streams have room for.
    pub fn poll(&mut self, now_ms: u64) {
        if self.called.is_none() && !self.call_next(now_ms) {
            return;
        }
        let called = self.called.as_mut().expect("the roll is being called");
        let (agreed, open_ms) = (called.agreed(self.may_be_bad), now_ms - self.called_at_ms);
        let mut is_complete = true;
        for (seat, &vote) in self.seats.iter_mut().zip(&called.votes) {
            seat.is_silent = vote.is_none() && (seat.is_silent || open_ms >= PATIENCE_MS);
            is_complete &= vote.is_some() || !seat.is_open;
            match vote.zip(agreed).map(|(vote, agreed)| vote == agreed) {
                Some(true) => _ = seat.lied_at.take_if(|block| *block < called.sample.block),
                Some(false) => seat.lied_at = Some(self.head.max(called.sample.block)),
                None => {}
            }
        }
        if open_ms >= if is_complete { INTERVAL_MS } else { PATIENCE_MS } {
            called.votes.fill(None);
            self.called_at_ms = now_ms;
            self.seats.iter_mut().for_each(|seat| seat.ask_at_ms = 0);
            self.call_next(now_ms);
        }
    }

    /// Moves on to a newer value if operators agree on one, and returns whether it did.
    fn call_next(&mut self, now_ms: u64) -> bool {
        let agreed = self.next.take_if(|next| next.agreed(self.may_be_bad).is_some());
        let has_moved = agreed.is_some();
        if has_moved {
            (self.called, self.called_at_ms) = (agreed, now_ms);
        }
        if self.next.is_none() && self.newest != self.sample() {
            self.next = self.newest.map(|sample| Question { sample, votes: vec![None; self.seats.len()] });
            self.seats.iter_mut().for_each(|seat| seat.ask_at_ms = 0);
        }
        has_moved
    }

    /// It only stands by, so it changes no operator's order of work. It is repeated, since a read may cancel the handle.
    pub fn next_message(&mut self, operator: usize, now_ms: u64) -> Option<WantResults> {
        let owed = self.called.iter().chain(&self.next).filter(|it| it.votes[operator].is_none());
        let (stand_by, seat) = (Vec::from_iter(owed.map(|it| it.sample.handle)), &mut self.seats[operator]);
        (!stand_by.is_empty() && now_ms >= seat.ask_at_ms).then(|| {
            seat.ask_at_ms = now_ms + INTERVAL_MS;
            WantResults { stand_by, ..WantResults::default() }
        })
    }

    /// The value that the roll is called on.
    pub fn sample(&self) -> Option<Sample> {
        self.called.as_ref().map(|called| called.sample)
    }

    /// By seat.
    pub fn attendance(&self) -> Vec<Attendance> {
        let of = |seat: &Seat| match seat {
            Seat { lied_at: Some(_), .. } => Attendance::Lying,
            Seat { is_open: false, .. } => Attendance::Unreached,
            Seat { is_silent: true, .. } => Attendance::Silent,
            _ => Attendance::Voting,
        };
        self.seats.iter().map(of).collect()
    }
}
