//! Putting requests on the ledger: in what order, within what gas, and not if another gateway already has.

use std::collections::HashSet;
use std::num::NonZeroU64;
use std::sync::Arc;

use veilpay_protocol::gateway::{Problem, ProblemKind};
use veilpay_protocol::{RequestId, SignedRequest};

use super::admission::{Class, Share};
use super::bucket::{Bucket, Rate};
use super::fair::FairQueue;
use super::{Action, EntryId, Phase, RequestPool};
use crate::Settings;

const GAS_BURST_MS: u64 = 1000;
/// Upper bounds on what `Decryption.submit` uses.
const BATCH_GAS: u64 = 40_000;
const REQUEST_GAS: u64 = 50_000;
const HANDLE_GAS: u64 = 20_000;
const GRANT_GAS: u64 = 10_000;
/// For each handle in a grant's list, and for each time that it is compared with one of the request's.
const LISTED_GAS: u64 = 1_400;
const COMPARISON_GAS: u64 = 100;
/// Small enough for any EVM chain's cap on one transaction.
const MAX_BATCH_GAS: u64 = 10_000_000;
const MAX_UNLANDED_BATCHES: usize = 256;
/// A lone request goes out at once. Those that follow it within this time share a transaction.
const SUBMIT_PACE_MS: u64 = 15;
const READ_PENDING_PACE_MS: u64 = 100;

/// The contents of one transaction.
#[derive(Debug)]
pub struct Batch {
    pub requests: Vec<Arc<SignedRequest>>,
    pub gas: u64,
    entries: Vec<EntryId>,
}

/// The requests in the gateways' transactions that are in no block yet.
#[derive(Clone, Debug)]
pub struct PendingRequests {
    pub ids: HashSet<RequestId>,
    /// The head, read afterwards. A transaction that had left the ledger's pool is in this block or before it.
    pub block: u64,
}

#[derive(Debug)]
struct Budget {
    queue: FairQueue<Share, EntryId>,
    gas: Bucket,
    rate: Rate,
}

#[derive(Debug)]
pub struct Submitter {
    covered: Budget,
    best_effort: Budget,
    unlanded: usize,
    next_batch_ms: u64,
    /// Watching entries that are yet to be looked for, and those that the reading under way is for.
    unchecked: Vec<EntryId>,
    checking: Option<Vec<EntryId>>,
    next_reading_ms: u64,
    /// Watching entries, each with the head at which it is submitted unless a block has taken it by then.
    due_at: Vec<(u64, EntryId)>,
}

impl Submitter {
    pub fn new(settings: Settings) -> Self {
        let budget = |per_s: NonZeroU64| Budget {
            queue: FairQueue::default(),
            gas: Bucket::default(),
            rate: Rate { per_s: per_s.get(), burst_ms: GAS_BURST_MS },
        };
        Self {
            covered: budget(settings.gas_per_s),
            best_effort: budget(settings.best_effort_gas_per_s),
            unlanded: 0,
            next_batch_ms: 0,
            unchecked: Vec::new(),
            checking: None,
            next_reading_ms: 0,
            due_at: Vec::new(),
        }
    }

    pub fn sweep(&mut self, is_open: impl Fn(&EntryId) -> bool) {
        self.covered.queue.retain(&is_open);
        self.best_effort.queue.retain(&is_open);
        self.due_at.retain(|(_, id)| is_open(id));
    }
}

impl RequestPool {
    /// `None` if the ledger does not show its pool. The next block then tells, at the cost of that block.
    pub fn on_pending(&mut self, pending: Option<&PendingRequests>) {
        for id in self.submitter.checking.take().unwrap_or_default() {
            let Some(entry) = self.entries.get(&id) else { continue };
            let Phase::Watching { since } = entry.phase else { continue };
            let due_at = match pending {
                // A bad gateway's transaction may be made to fail, and an honest one's may be held up.
                Some(pending) if pending.ids.contains(&entry.id) => pending.block + u64::from(entry.standby),
                Some(pending) => pending.block,
                None => since + 1,
            };
            self.submitter.due_at.push((due_at, id));
        }
    }

    /// A batch's block has been applied, or the batch has failed. Its requests that the block did not allow are
    /// screened again, since a `Denied` event settles nothing: the grant may have come later in the same block.
    pub fn on_landed(&mut self, batch: Batch, now_ms: u64) {
        self.still_sent(batch).into_iter().for_each(|id| self.start_over(id, now_ms));
    }

    pub fn on_not_sent(&mut self, batch: Batch) {
        let problem = Problem::new(ProblemKind::Unavailable, "this gateway cannot write to the ledger");
        self.still_sent(batch).into_iter().for_each(|id| self.refuse(id, &problem));
    }

    pub(super) fn watch(&mut self, id: EntryId) {
        let entry = self.entries.get_mut(&id).expect("only an open entry is admitted");
        entry.phase = Phase::Watching { since: self.stats.head };
        self.submitter.unchecked.push(id);
    }

    pub(super) fn queue_for_ledger(&mut self, id: EntryId) {
        let entry = self.entries.get_mut(&id).expect("only an open entry is queued");
        entry.phase = Phase::Queued;
        let Submitter { covered, best_effort, .. } = &mut self.submitter;
        let budget = if entry.charge.class == Class::BestEffort { best_effort } else { covered };
        budget.queue.push(entry.charge.share, id, gas_of(&entry.signed));
    }

    pub(super) fn tick_submission(&mut self, now_ms: u64) {
        let (submitter, head) = (&mut self.submitter, self.stats.head);
        if submitter.checking.is_none()
            && !submitter.unchecked.is_empty()
            && now_ms >= submitter.next_reading_ms
        {
            submitter.checking = Some(std::mem::take(&mut submitter.unchecked));
            submitter.next_reading_ms = now_ms + READ_PENDING_PACE_MS;
            self.actions.push(Action::ReadPending);
        }
        let due: Vec<_> = submitter.due_at.extract_if(.., |&mut (due_at, _)| due_at <= head).collect();
        for (_, id) in due {
            if self.entries.get(&id).is_some_and(|entry| matches!(entry.phase, Phase::Watching { .. })) {
                self.queue_for_ledger(id);
            }
        }
        if now_ms >= self.submitter.next_batch_ms
            && self.submitter.unlanded < MAX_UNLANDED_BATCHES
            && let Some(batch) = self.next_batch(now_ms)
        {
            self.submitter.unlanded += 1;
            self.submitter.next_batch_ms = now_ms + SUBMIT_PACE_MS;
            self.actions.push(Action::Submit(batch));
        }
    }

    fn next_batch(&mut self, now_ms: u64) -> Option<Batch> {
        let mut batch = Batch { requests: Vec::new(), gas: 0, entries: Vec::new() };
        // Best effort's budget is its small share, so it cannot crowd out the rest by going first.
        for budget in [&mut self.submitter.best_effort, &mut self.submitter.covered] {
            while let Some(&(id, gas)) = budget.queue.peek() {
                if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.phase == Phase::Queued) {
                    let gas = gas + if batch.entries.is_empty() { BATCH_GAS } else { 0 };
                    if batch.gas + gas > MAX_BATCH_GAS || budget.gas.take(budget.rate, gas, now_ms).is_err() {
                        break;
                    }
                    entry.phase = Phase::Sent;
                    batch.requests.push(entry.signed.clone());
                    batch.entries.push(id);
                    batch.gas += gas;
                }
                budget.queue.pop();
            }
        }
        (!batch.entries.is_empty()).then_some(batch)
    }

    fn still_sent(&mut self, mut batch: Batch) -> Vec<EntryId> {
        self.submitter.unlanded -= 1;
        batch.entries.retain(|id| self.entries.get(id).is_some_and(|entry| entry.phase == Phase::Sent));
        batch.entries
    }
}

/// `contracts/test/Gas.t.sol` holds the contract to this.
fn gas_of(signed: &SignedRequest) -> u64 {
    let handles = signed.request.handles.len() as u64;
    let listed: u64 = signed.request.grants.iter().map(|list| list.len() as u64).sum();
    // The request's own list is searched like a grant's.
    REQUEST_GAS
        + HANDLE_GAS * handles
        + GRANT_GAS * signed.request.grants.len() as u64
        + LISTED_GAS * listed
        + COMPARISON_GAS * handles * (listed + handles)
}
