//! Which operators vote, and which should lose their seats.
//!
//! Seats are judged by values on which more operators agree than may be bad. That needs no quorum, and a backlog that
//! all share counts against nobody. A key node that hears so few operators that spares could not mend it blames the network.

use std::collections::VecDeque;

use rand::Rng;
use serde::{Deserialize, Serialize};
use veilpay_protocol::{Handle, Vote};

use super::values::{GRACE_MS, Sample, Value, Values};

/// An operator that gives no answer for this long loses its seat, if too few others vote.
const DEAD_AFTER_MS: u64 = 45_000;
/// Otherwise it has this long, and so has one that answers and does not keep up.
const ABSENT_AFTER_MS: u64 = 270_000;
/// An operator keeps up if it has given a third as many votes in this time as others have agreed on. Votes on older
/// values count while those are unrecorded, so one that works through a backlog keeps up.
const WINDOW_MS: u64 = 60_000;
const VALUES_PER_VOTE: usize = 3;
/// A proved liar stays marked for this long after its last lie.
const LYING_FOR_MS: u64 = 600_000;
/// Of a longer gap between two ticks, the rest was this node's own pause.
const MAX_TICK_MS: u64 = 5_000;

/// What a key node has of one operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Attendance {
    Voting,
    /// It cannot be connected to.
    Unreached,
    /// It does not answer, or lacks votes that others gave long ago.
    Silent,
    /// It has signed a wrong vote, and no right one on a later value.
    Lying,
}

/// What came of a call to an operator.
#[derive(Clone, Debug)]
pub enum Reply {
    /// Its signature has been checked. One that is catching up may have none to give.
    Votes(Vec<Vote>),
    Unreached,
}

/// Each has a bit for each seat, or for each spare.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    pub absent: u64,
    pub lying: u64,
    pub ready: u64,
}

#[derive(Clone, Default)]
struct Seat {
    /// Nothing before this counts against it.
    since_ms: u64,
    answered_at_ms: Option<u64>,
    is_unreached: bool,
    lacks_votes: bool,
    /// When it gave each right vote of the last [`WINDOW_MS`].
    votes_at_ms: VecDeque<u64>,
    /// For how long it has not kept up. The clock stands still while nothing is computed.
    behind_ms: u64,
    /// The newest block that was known at its last wrong vote.
    lied_in: Option<u64>,
    /// When it last contradicted a quorum.
    proved_at_ms: Option<u64>,
}

impl Seat {
    fn answers(&self, now_ms: u64) -> bool {
        self.answered_at_ms.is_some_and(|at_ms| now_ms < at_ms + GRACE_MS)
    }
}

pub struct Roll {
    quorum: usize,
    may_be_bad: usize,
    seats: Vec<Seat>,
    values: Values,
    /// When each value of the last [`WINDOW_MS`] was agreed on.
    agreed_at_ms: VecDeque<u64>,
    newest_block: u64,
    ticked_at_ms: u64,
}

impl Roll {
    pub fn new(seats: usize, quorum: usize) -> Self {
        Self {
            quorum,
            may_be_bad: seats - quorum,
            seats: vec![Seat::default(); seats],
            values: Values::default(),
            agreed_at_ms: VecDeque::new(),
            newest_block: 0,
            ticked_at_ms: 0,
        }
    }

    /// The seat has another holder, against whom nothing counts yet.
    pub fn reseat(&mut self, seat: usize, now_ms: u64) {
        self.seats[seat] = Seat { since_ms: now_ms, ..Seat::default() };
        self.values.forget_votes_of(seat);
    }

    pub fn on_sample(&mut self, sample: Sample, rng: &mut impl Rng) {
        self.newest_block = self.newest_block.max(sample.block);
        self.values.add(sample, self.seats.len(), rng);
    }

    /// The value to keep for the next start, which may find the network idle.
    pub fn sample(&self) -> Option<Sample> {
        self.values.newest_agreed()
    }

    /// Those for whose checkpoints it waits, the oldest first.
    pub fn unrecorded_blocks(&self) -> Vec<u64> {
        self.values.unrecorded_blocks()
    }

    pub fn on_recorded(&mut self, block: u64, now_ms: u64) {
        self.values.on_recorded(block, now_ms);
    }

    /// What to ask an operator now.
    pub fn question(&self, seat: usize, now_ms: u64, rng: &mut impl Rng) -> Vec<Handle> {
        self.values.to_ask(seat, now_ms, rng)
    }

    /// A call that is never answered needs no report.
    pub fn on_reply(&mut self, seat: usize, asked: &[Handle], reply: Reply, now_ms: u64) {
        self.seats[seat].is_unreached = matches!(reply, Reply::Unreached);
        let Reply::Votes(mut votes) = reply else { return };
        self.seats[seat].answered_at_ms = Some(now_ms);
        votes.retain(|vote| asked.contains(&vote.handle));

        let due = self.values.standing(now_ms).filter(|value| asked.contains(&value.sample.handle));
        let (given, lacking): (Vec<_>, Vec<_>) =
            due.partition(|value| votes.iter().any(|vote| vote.handle == value.sample.handle));
        let newest = |values: &[&Value]| values.iter().map(|value| value.sample.block).max();
        self.seats[seat].lacks_votes = lacking.len() > given.len() || newest(&lacking) > newest(&given);
        let has_lost_one = lacking.iter().any(|value| value.votes[seat].is_some());
        // It has lost its disk, and has to compute again what is unrecorded.
        if has_lost_one {
            self.values.forget_votes_of(seat);
        }
        votes.into_iter().for_each(|vote| self.cast(seat, vote, now_ms));
    }

    fn cast(&mut self, voter: usize, vote: Vote, now_ms: u64) {
        let Some(value) = self.values.get(vote.handle) else { return };
        let is_repeated = value.votes[voter].replace(vote.digest) == Some(vote.digest);
        let backers = value.voters_of(vote.digest);
        let is_news = value.agreed.is_none() && backers > self.may_be_bad;
        if is_news {
            value.agreed = Some((vote.digest, now_ms));
            self.agreed_at_ms.push_back(now_ms);
        }
        let Some((agreed, _)) = value.agreed else { return };
        value.is_accepted |= vote.digest == agreed && backers >= self.quorum;
        for at in if is_news { 0..self.seats.len() } else { voter..voter + 1 } {
            let seat = &mut self.seats[at];
            if value.votes[at] == Some(agreed) {
                seat.votes_at_ms.extend((is_news || !is_repeated).then_some(now_ms));
                seat.lied_in.take_if(|block| *block < value.sample.block);
            } else if value.votes[at].take().is_some() {
                // It is asked again, and may then contradict a quorum. Fewer could be bad seats and bad spares together.
                seat.lied_in = Some(self.newest_block);
                seat.proved_at_ms = value.is_accepted.then_some(now_ms).or(seat.proved_at_ms);
            }
        }
    }

    /// The node has other grounds to show this seat as lying, until it votes rightly on a value after `block`.
    pub fn on_suspicion(&mut self, seat: usize, block: u64) {
        self.seats[seat].lied_in = Some(block);
    }

    /// The seat's holder has signed a vote that contradicts an accepted digest.
    pub fn on_proof(&mut self, seat: usize, now_ms: u64) {
        (self.seats[seat].lied_in, self.seats[seat].proved_at_ms) = (Some(self.newest_block), Some(now_ms));
    }

    /// Call it about once a second.
    pub fn tick(&mut self, ready_spares: usize, now_ms: u64) {
        let passed_ms = MAX_TICK_MS.min(now_ms - std::mem::replace(&mut self.ticked_at_ms, now_ms));
        let trim = |times: &mut VecDeque<u64>| {
            while times.pop_front_if(|at_ms| *at_ms + WINDOW_MS <= now_ms).is_some() {}
            times.len()
        };
        let agreed = trim(&mut self.agreed_at_ms);
        let answering = self.seats.iter().filter(|seat| seat.answers(now_ms)).count();
        let is_cut_off = answering <= self.may_be_bad || answering + ready_spares < self.quorum;
        for seat in &mut self.seats {
            let votes = trim(&mut seat.votes_at_ms);
            if is_cut_off {
                (seat.since_ms, seat.behind_ms) = (now_ms, 0);
            } else if agreed > VALUES_PER_VOTE * votes {
                seat.behind_ms += passed_ms;
            } else if votes > 0 {
                seat.behind_ms = 0;
            }
        }
        self.values.drop_old(now_ms);
    }

    /// By seat.
    pub fn attendance(&self, now_ms: u64) -> Vec<Attendance> {
        let of = |seat: &Seat| match seat {
            Seat { lied_in: Some(_), .. } => Attendance::Lying,
            Seat { is_unreached: true, .. } => Attendance::Unreached,
            _ if seat.lacks_votes || !seat.answers(now_ms) => Attendance::Silent,
            _ => Attendance::Voting,
        };
        self.seats.iter().map(of).collect()
    }

    /// The marks that this node stands behind, given which spares are `ready`.
    pub fn findings(&self, ready: u64, now_ms: u64) -> Findings {
        let voting = self.attendance(now_ms).into_iter().filter(|&it| it == Attendance::Voting).count();
        let patience_ms = if voting < self.quorum { DEAD_AFTER_MS } else { ABSENT_AFTER_MS };
        let is_absent = |seat: &Seat| {
            let unanswered_ms = now_ms - seat.since_ms.max(seat.answered_at_ms.unwrap_or(0));
            unanswered_ms >= patience_ms || seat.behind_ms >= ABSENT_AFTER_MS
        };
        let is_lying = |seat: &Seat| seat.proved_at_ms.is_some_and(|at_ms| now_ms < at_ms + LYING_FOR_MS);
        let bits = |has: &dyn Fn(&Seat) -> bool| {
            self.seats.iter().enumerate().map(|(at, seat)| u64::from(has(seat)) << at).sum()
        };
        // A node that has just been paused does not know yet whom it hears.
        let is_awake = now_ms <= self.ticked_at_ms + MAX_TICK_MS;
        Findings { absent: if is_awake { bits(&is_absent) } else { 0 }, lying: bits(&is_lying), ready }
    }
}
