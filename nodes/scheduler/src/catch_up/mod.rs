//! How an operator returns, whatever is on its disk.
//!
//! It [starts](start) at a recent block, reads on to the head, and votes from then on. What that work needs of the
//! past it [fetches](operands) with proofs. The rest it copies in the background, a [gap](gap) at a time from the
//! [peers that deliver](sources), and what no peer gives promptly it computes again.

mod gap;
mod operands;
mod sources;
mod start;

use std::io;

use serde::{Deserialize, Serialize};
use veilpay_protocol::{
    B256, BatchId, Handle, Tier,
    wire::{AskOperands, HandleState},
};

use self::operands::OperandFetcher;
pub use self::{
    gap::{Accepted, PageSearch},
    operands::{CheckedOperands, OfferedOperands},
    sources::{Round, Sources},
    start::StartSurvey,
};
use crate::{Archive, Engine};

/// A process goes through these in order, and never back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It has not reached the ledger's head, so it neither votes nor answers.
    #[default]
    Syncing,
    /// It votes, but may lack some of the past. So it must not tell anyone that it does not know a handle.
    Backfilling,
    Complete,
}

pub struct CatchUp {
    stage: Stage,
    /// The head at which it stopped syncing.
    reached: u64,
    is_at_head: bool,
    /// It has all covered work that was recorded between its start and `reached`.
    has_recent_work: bool,
    is_held_back: bool,
    sources: Sources,
    operands: OperandFetcher,
}

impl CatchUp {
    pub fn new(index: usize, peers: usize) -> Self {
        Self {
            stage: Stage::Syncing,
            reached: 0,
            is_at_head: false,
            has_recent_work: false,
            is_held_back: false,
            sources: Sources::new(index, peers),
            operands: OperandFetcher::new(index, peers),
        }
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    /// While its caller copies the past newest first, it reads no old block but those that new work needs.
    pub fn hold_back(&mut self, is_held_back: bool) {
        self.is_held_back = is_held_back;
    }

    /// Call it after every event, and before any job is handed out.
    pub fn advance(&mut self, engine: &mut Engine<impl Archive>, is_at_head: bool) -> io::Result<()> {
        if is_at_head {
            self.end_syncing(engine);
        }
        self.has_recent_work |= self.stage > Stage::Syncing && !engine.lacks_recorded_work(self.reached);
        let must_recompute = self.sources.have_all_disappointed();
        engine.set_catching_up(!self.has_recent_work && !must_recompute);
        engine.advance_history(must_recompute)?;
        self.is_at_head = is_at_head;
        if self.stage == Stage::Backfilling
            && self.has_recent_work
            && !engine.lacks_history(self.reached)
            && engine.archive().is_whole()
        {
            self.stage = Stage::Complete;
        }
        Ok(())
    }

    /// It has reached the head, though a slow endpoint may already have told of later blocks.
    pub fn end_syncing(&mut self, engine: &Engine<impl Archive>) {
        if self.stage == Stage::Syncing {
            (self.stage, self.reached) = (Stage::Backfilling, engine.head());
        }
    }

    /// Whether it is time to compute, and to turn to the past. Much of what an operator reads while it syncs is about
    /// to turn out recorded, and is copied for a fraction of the cost. But a full engine must drain to get any further.
    pub fn may_work(&self, engine: &Engine<impl Archive>) -> bool {
        self.stage > Stage::Syncing || engine.is_full()
    }

    /// What this operator may say of a handle. `None` if it may be of a block that has not been taken in yet.
    pub fn state(&self, engine: &Engine<impl Archive>, handle: Handle) -> io::Result<Option<HandleState>> {
        Ok(match engine.state(handle)? {
            HandleState::Unknown | HandleState::Undetermined if self.stage < Stage::Complete => None,
            HandleState::Unknown if !self.is_at_head => Some(HandleState::Undetermined),
            state => Some(state),
        })
    }

    /// The final blocks to read now, each for [`Engine::take_old_block`].
    pub fn wanted_blocks(&self, engine: &Engine<impl Archive>) -> Vec<u64> {
        if self.may_work(engine) {
            engine.wanted_blocks(self.sources.have_all_disappointed(), self.is_held_back)
        } else {
            Vec::new()
        }
    }

    /// A peer, and what to copy from it. Every round must end in [`Self::end_round`], an empty one too.
    ///
    /// `recorded` is what [`Recording::adoptable`](crate::Recording::adoptable) gives.
    pub fn begin_round(
        &mut self,
        engine: &mut Engine<impl Archive>,
        recorded: impl Iterator<Item = (BatchId, B256)>,
    ) -> io::Result<(usize, Vec<PageSearch>)> {
        let mut gaps = engine.gaps(recorded);
        // A round is as slow as its largest gap, and new work may be waiting for the recent ones.
        if self.may_work(engine) && (gaps.is_empty() || self.sources.have_all_disappointed()) {
            gaps.extend(engine.best_effort_gaps()?);
            gaps.extend(engine.history_gaps());
        }
        // Covered work never waits for junk to be computed, so a copy of junk saves it no time.
        let covered = gaps.iter().filter(|gap| gap.batch.tier() == Tier::Covered);
        let to_compute = engine.time_to_compute(covered.flat_map(|gap| &gap.missing).copied());
        self.sources.begin_round(gaps.iter().map(|gap| gap.missing.len()).sum(), to_compute);
        let searches = gaps.into_iter().map(|gap| self.sources.begin_search(gap)).collect();
        Ok((self.sources.favourite(), searches))
    }

    pub fn end_round(&mut self, searches: Vec<PageSearch>, round: Round) {
        searches.into_iter().for_each(|search| self.sources.end_search(search));
        self.sources.note(round);
    }

    /// The calls to make now, each to a peer. Every one must end in [`Self::on_operands`], even if it fails.
    pub fn operand_calls(
        &mut self,
        engine: &mut Engine<impl Archive>,
        now_ms: u64,
    ) -> Vec<(usize, AskOperands)> {
        if !self.may_work(engine) {
            return Vec::new();
        }
        self.operands.want(engine.take_lacking(), now_ms);
        self.operands.next_calls(now_ms, |handle| engine.is_expected(handle))
    }

    pub fn on_operands(&mut self, engine: &mut Engine<impl Archive>, peer: usize, checked: CheckedOperands) {
        engine.adopt(self.operands.on_reply(peer, checked));
    }
}
