//! The values that operators are asked about, and their votes on them.

use rand::Rng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use veilpay_protocol::{Digest, Handle};

/// Once so many of a kind wait for operators to agree, there is a backlog. Only one in so many more is then taken, so
/// that calls stay short, and values are still agreed on all through it.
const UNAGREED: usize = 6;
const MAX_VALUES: usize = 1024;
/// So long after others have agreed on a value, an operator that lacks it is late.
pub const GRACE_MS: u64 = 15_000;
/// A vote is of no more use once its batch is recorded. An operator then has this long to copy the value.
const COPYING_MS: u64 = 30_000;
/// So many values are asked again and again, even on an idle network.
const STANDING: usize = 4;
/// Of the values that an operator owes, one call names so many of the newest, and as many of the others.
const OWED_PER_CALL: usize = 12;

/// A covered result of a final block, which every honest operator comes to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub block: u64,
    pub handle: Handle,
    /// Marked values are computed first, so a backlog of other work does not hold them up.
    pub is_marked: bool,
}

pub struct Value {
    pub sample: Sample,
    /// By seat.
    pub votes: Vec<Option<Digest>>,
    /// What more operators have said than may be bad, and since when.
    pub agreed: Option<(Digest, u64)>,
    /// Whether a quorum has said it.
    pub is_accepted: bool,
    recorded_at_ms: Option<u64>,
}

impl Value {
    pub fn is_due(&self, now_ms: u64) -> bool {
        self.agreed.is_some_and(|(_, at_ms)| at_ms + GRACE_MS <= now_ms)
    }

    pub fn voters_of(&self, digest: Digest) -> usize {
        self.votes.iter().filter(|&&vote| vote == Some(digest)).count()
    }
}

/// In the order of their blocks.
#[derive(Default)]
pub struct Values(Vec<Value>);

impl Values {
    pub fn add(&mut self, sample: Sample, seats: usize, rng: &mut impl Rng) {
        let waiting =
            self.0.iter().filter(|it| it.agreed.is_none() && it.sample.is_marked == sample.is_marked);
        if (waiting.count() >= UNAGREED && rng.gen_range(0..UNAGREED) > 0)
            || self.get(sample.handle).is_some()
        {
            return;
        }
        if self.0.len() >= MAX_VALUES {
            self.0.remove(rng.gen_range(0..MAX_VALUES / 2));
        }
        let votes = vec![None; seats];
        self.0.push(Value { sample, votes, agreed: None, is_accepted: false, recorded_at_ms: None });
    }

    pub fn get(&mut self, handle: Handle) -> Option<&mut Value> {
        self.0.iter_mut().rfind(|value| value.sample.handle == handle)
    }

    /// The newest that every operator should have by now.
    pub fn standing(&self, now_ms: u64) -> impl Iterator<Item = &Value> {
        self.0.iter().rev().filter(move |value| value.is_due(now_ms)).take(STANDING)
    }

    pub fn newest_agreed(&self) -> Option<Sample> {
        self.0.iter().rfind(|value| value.agreed.is_some()).map(|value| value.sample)
    }

    pub fn to_ask(&self, seat: usize, now_ms: u64, rng: &mut impl Rng) -> Vec<Handle> {
        let owed = self.0.iter().rev().filter(|value| value.votes[seat].is_none());
        let owed = Vec::from_iter(owed.map(|value| value.sample.handle));
        let (newest, others) = owed.split_at(owed.len().min(OWED_PER_CALL));
        let owed = newest.iter().chain(others.choose_multiple(rng, OWED_PER_CALL)).copied();
        let mut handles = Vec::from_iter(owed.chain(self.standing(now_ms).map(|value| value.sample.handle)));
        handles.sort_unstable();
        handles.dedup();
        handles
    }

    pub fn forget_votes_of(&mut self, seat: usize) {
        self.0.iter_mut().for_each(|value| value.votes[seat] = None);
    }

    /// The oldest first.
    pub fn unrecorded_blocks(&self) -> Vec<u64> {
        let unrecorded = self.0.iter().filter(|value| value.recorded_at_ms.is_none());
        let mut blocks = Vec::from_iter(unrecorded.map(|value| value.sample.block));
        blocks.dedup();
        blocks
    }

    pub fn on_recorded(&mut self, block: u64, now_ms: u64) {
        for value in self.0.iter_mut().filter(|value| value.sample.block == block) {
            value.recorded_at_ms.get_or_insert(now_ms);
        }
    }

    pub fn drop_old(&mut self, now_ms: u64) {
        let newest = self.0.iter().rev().take(STANDING);
        let kept = Vec::from_iter(newest.chain(self.standing(now_ms)).map(|value| value.sample.handle));
        self.0.retain(|value| {
            value.recorded_at_ms.is_none_or(|at_ms| now_ms < at_ms + COPYING_MS)
                || kept.contains(&value.sample.handle)
        });
    }
}
