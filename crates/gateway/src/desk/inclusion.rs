//! From a request's arrival until its block is final.

use veilpay_protocol::gateway::{Problem, ProblemKind};
use veilpay_protocol::{ChainUpdate, RequestId, SignedRequest};

use super::{Desk, Lane, Phase, rate_limited};

/// Keeps one screening's calls within what public endpoints allow.
const MAX_SCREENED_REQUESTS: usize = 256;
const MAX_SCREENED_HANDLES: usize = 1024;
/// Checking one handle costs the ledger about as much as hashing this many of a grant's list.
const LISTED_PER_HANDLE: usize = 16;

/// A request to ask the ledger about.
#[derive(Debug)]
pub struct Screening {
    /// What the verdict comes back under: the id, unless this is a rival of an open request.
    pub key: RequestId,
    pub id: RequestId,
    pub signed: SignedRequest,
}

/// What the ledger's latest state says of a request.
#[derive(Clone, Copy, Debug)]
pub struct Verdict {
    pub requested_at: Option<u64>,
    pub may_read: bool,
    pub is_public: bool,
}

/// The contents of one transaction.
#[derive(Debug)]
pub struct Batch {
    pub ids: Vec<RequestId>,
    pub requests: Vec<SignedRequest>,
    pub gas: u64,
}

impl Desk {
    /// Requests to ask the ledger about. Each must come back through `screened` or `screening_failed`.
    pub fn take_unscreened(&mut self) -> Vec<Screening> {
        let (mut taken, mut handles) = (Vec::new(), 0);
        while taken.len() < MAX_SCREENED_REQUESTS
            && handles < MAX_SCREENED_HANDLES
            && let Some(id) = self.unscreened.pop()
        {
            if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.phase == Phase::Unscreened) {
                entry.phase = Phase::Screening;
                let listed: usize = entry.signed.grants.iter().map(Vec::len).sum();
                handles += entry.signed.request.handles.len() + listed.div_ceil(LISTED_PER_HANDLE);
                taken.push(Screening {
                    key: id,
                    id: entry.rival_of.unwrap_or(id),
                    signed: entry.signed.clone(),
                });
            }
        }
        taken
    }

    pub fn screened(&mut self, key: RequestId, verdict: Verdict, now_ms: u64) {
        let is_good = verdict.may_read || verdict.requested_at.is_some();
        let id = if is_good { self.promote_rival(key) } else { key };
        if let Err(problem) = self.admit(id, verdict, now_ms) {
            self.refuse(id, problem);
        }
    }

    pub fn screening_failed(&mut self, ids: impl IntoIterator<Item = RequestId>) {
        ids.into_iter().for_each(|id| self.screen_again(id, Phase::Screening));
    }

    fn admit(&mut self, id: RequestId, verdict: Verdict, now_ms: u64) -> Result<(), Problem> {
        // A block that arrived meanwhile is newer than the verdict.
        let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.phase == Phase::Screening) else {
            return Ok(());
        };
        let request = &entry.signed.request;
        let lane = Lane::of(request, verdict.is_public);
        // The ledger is full of public handles and old requests, so no limit on each would bound their sum.
        if (verdict.is_public || verdict.requested_at.is_some()) && entry.lane.is_none() && !entry.is_guest {
            if self.guests >= self.max_entries.div_ceil(2) {
                return Err(rate_limited("too many public or repeated requests are waiting here", 500));
            }
            (entry.is_guest, self.guests) = (true, self.guests + 1);
        }
        if let Some(block) = verdict.requested_at {
            if entry.lane.is_none() {
                self.limits.charge_found(lane, request, now_ms)?;
            }
            self.include(id, block);
            return Ok(());
        }
        if request.expiry < self.head_timestamp {
            return Err(Problem::new(ProblemKind::Expired, "the request has expired"));
        }
        if !verdict.may_read {
            return Err(Problem::new(
                ProblemKind::Denied,
                "the access list does not let the reader read every handle",
            ));
        }
        if entry.lane.is_none() {
            self.limits.open(lane)?;
            entry.lane = Some(lane);
        }
        self.limits.enqueue(lane, id, &entry.signed, now_ms)?;
        entry.enter(Phase::Queued);
        self.signals.submit = true;
        Ok(())
    }

    /// The next transaction, if the gas budget allows one. It must come back through `landed` or `not_sent`.
    pub fn take_batch(&mut self, now_ms: u64) -> Option<Batch> {
        let (ids, gas) = self
            .limits
            .dequeue(now_ms, |id| self.entries.get(&id).is_some_and(|entry| entry.phase == Phase::Queued));
        let send = |id| {
            let entry = self.entries.get_mut(id).expect("it was queued a moment ago");
            entry.phase = Phase::Sent;
            entry.signed.clone()
        };
        let requests: Vec<_> = ids.iter().map(send).collect();
        (!requests.is_empty()).then_some(Batch { ids, requests, gas })
    }

    pub fn has_queued(&self) -> bool {
        self.limits.queued() > 0
    }

    /// A batch's block has been applied. Those of its requests that the block did not allow are screened again,
    /// since a `Denied` event settles nothing: the grant may have come later in the same block.
    pub fn landed(&mut self, ids: &[RequestId]) {
        ids.iter().for_each(|&id| self.screen_again(id, Phase::Sent));
    }

    pub fn not_sent(&mut self, ids: &[RequestId]) {
        for &id in ids {
            if self.entries.get(&id).is_some_and(|entry| entry.phase == Phase::Sent) {
                self.refuse(
                    id,
                    Problem::new(ProblemKind::Unavailable, "this gateway cannot write to the ledger"),
                );
            }
        }
    }

    pub fn on_chain(&mut self, update: &ChainUpdate) {
        self.stats.on_chain(update);
        match update {
            ChainUpdate::Commit(block) => {
                self.head_timestamp = block.timestamp;
                block.requests().for_each(|request| self.include(request.id, block.number));
            }
            ChainUpdate::Revert(block) => {
                for id in self.by_block.remove(&block.number).unwrap_or_default() {
                    self.screen_again(id, Phase::Included(block.number));
                }
            }
            ChainUpdate::Finalize(finalized) => {
                let later = self.by_block.split_off(&(finalized.number + 1));
                for (block, ids) in std::mem::replace(&mut self.by_block, later) {
                    for id in ids {
                        if self.entries.get(&id).is_some_and(|entry| entry.phase == Phase::Included(block)) {
                            self.include(id, block);
                        }
                    }
                }
            }
        }
    }

    fn include(&mut self, id: RequestId, block: u64) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        if block <= self.stats.finalized {
            entry.enter(Phase::Final(block));
            self.ask_missing(id);
        } else {
            entry.enter(Phase::Included(block));
            self.by_block.entry(block).or_default().push(id);
        }
    }

    pub(super) fn screen_again(&mut self, id: RequestId, if_still: Phase) {
        if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.phase == if_still) {
            entry.phase = Phase::Unscreened;
            self.unscreened.push(entry.signed.request.reader, id);
            self.signals.screen = true;
        }
    }
}
