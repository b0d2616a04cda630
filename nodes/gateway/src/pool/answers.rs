//! Where a read stands, and what each of its callers has yet to hear.

use std::sync::Arc;

use veilpay_protocol::Class;
use veilpay_protocol::gateway::{AnswerGroup, DecryptUpdate, SealedShares, Stage};
use veilpay_protocol::shares::Values;
use veilpay_reads::Flow;

use super::{Entry, Phase, ReadKey, RequestPool};

/// A client takes only so many lines for one read. The rest are for its shares.
const MAX_STAGE_LINES: u8 = 40;

/// Where a read stood at one moment. It needs no pool to read.
#[derive(Clone, Debug)]
pub struct Progress {
    /// Both are `None` until the read is admitted.
    pub class: Option<Class>,
    pub flow: Option<Flow>,
    pub stage: Stage,
    pub block: Option<u64>,
    pub values: Option<Arc<Values>>,
    /// In the order in which they came.
    pub shares: Vec<SealedShares>,
}

/// What one caller has been told.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cursor {
    shares: usize,
    stage: Option<(Stage, Option<u64>)>,
    lines: u8,
}

impl Cursor {
    /// Whether the caller has had all that it asked for.
    pub fn is_served(&self) -> bool {
        matches!(self.stage, Some((Stage::Ready, _)))
    }
}

impl Progress {
    pub fn differs_from(&self, other: &Self) -> bool {
        let gist = |it: &Self| (it.class, it.stage, it.block, it.shares.len());
        gist(self) != gist(other)
    }

    /// What is new to a caller, if anything is. `read` is its place in the call.
    pub fn next_update(&self, read: u8, cursor: &mut Cursor) -> Option<DecryptUpdate> {
        let (&Self { stage, block, .. }, new) = (self, self.shares.get(cursor.shares..).unwrap_or_default());
        let group = self.values.as_ref().filter(|_| !new.is_empty()).map(|values| AnswerGroup {
            ciphertexts: values.ciphertexts.iter().cloned().map(Into::into).collect(),
            shares: new.to_vec(),
        });
        let has_moved =
            cursor.stage != Some((stage, block)) && (cursor.lines < MAX_STAGE_LINES || stage == Stage::Ready);
        (group.is_some() || has_moved).then(|| {
            cursor.shares += group.as_ref().map_or(0, |group| group.shares.len());
            (cursor.stage, cursor.lines) = (Some((stage, block)), cursor.lines.saturating_add(1));
            DecryptUpdate { read, stage, block, answers: Vec::from_iter(group) }
        })
    }
}

impl RequestPool {
    /// `None` unless the read is open.
    pub fn progress(&self, key: ReadKey) -> Option<Progress> {
        let entry = &self.entries[self.serials.get(&key)?];
        Some(Progress {
            class: entry.route.map(|route| route.class),
            flow: entry.route.map(|route| route.flow),
            stage: self.stage(entry),
            block: entry.block(),
            values: entry.values.clone(),
            shares: entry.shares.clone(),
        })
    }

    fn stage(&self, entry: &Entry) -> Stage {
        match entry.phase {
            Phase::Served => Stage::Ready,
            Phase::Screening | Phase::Relaying => Stage::Queued,
            _ if entry.block().is_some_and(|block| block > self.stats.finalized) => Stage::NotFinal,
            _ if self.dispatcher.up().len() < self.threshold => Stage::TooFewKeyNodes,
            Phase::Asked => Stage::TooFewKeyNodes,
            Phase::Searching(_) => Stage::Computing,
            Phase::Unsettled | Phase::Held | Phase::Queued => Stage::Queued,
        }
    }
}
