//! Putting requests on the ledger: in what order, within what gas, and not if another gateway already has.

use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::Arc;

use foldhash::HashMap;
use veilpay_fair::{FairQueue, TokenBucket};
use veilpay_protocol::gateway::{Problem, ProblemKind};
use veilpay_protocol::{Block, Class, RequestId, SignedRequest};
use veilpay_reads::Flow;

use super::{Action, Basis, Phase, RequestPool, Route, Serial};
use crate::Settings;

/// Upper bounds on what `Decryption.submit` uses.
const BATCH_GAS: u64 = 40_000;
const REQUEST_GAS: u64 = 50_000;
const HANDLE_GAS: u64 = 20_000;
const GRANT_GAS: u64 = 10_000;
/// For each handle in a grant's list, and for each time that it is compared with one of the request's.
const LISTED_GAS: u64 = 1_400;
const COMPARISON_GAS: u64 = 100;
/// With the costliest request on top, a batch is still within any EVM chain's cap on one transaction.
const FULL_BATCH_GAS: u64 = 8_000_000;
const MAX_UNLANDED_BATCHES: usize = 256;
/// Anyone can make best-effort requests. At a fixed rate they would empty the account, and a fixed total would let one
/// stranger shut out the rest for good. So they may cost one part in so many of the balance, which comes back in a day.
const BEST_EFFORT_PARTS: u128 = 10;
const DAY_MS: u128 = 86_400_000;
/// A turn at that money can take longer to come than a request lasts, so flows keep their places between requests.
const KEPT_PLACES: NonZeroUsize = NonZeroUsize::new(1 << 16).unwrap();
/// So can the money for one request. What was saved up for it is kept this long, so that its reader can ask again.
const KEPT_SAVINGS_MS: u64 = 60_000;

/// The contents of one transaction.
#[derive(Debug)]
pub struct Batch {
    pub requests: Vec<Arc<SignedRequest>>,
    pub gas: u64,
    sent: Vec<(RequestId, Serial)>,
}

#[derive(Debug)]
struct Budget {
    queue: FairQueue<Flow, Serial>,
    gas: TokenBucket,
}

/// The highest cost and the first turn of the requests that had to wait for money, so that none can free what was saved
/// up for another. Even if they have gone, it holds up those whose turns come later.
#[derive(Clone, Copy, Debug)]
struct Saving {
    cost_wei: u128,
    turn: u64,
    until_ms: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Funds {
    balance_wei: u128,
    gas_price_wei: u128,
    /// What best effort may still cost.
    spare_wei: u128,
    saving: Option<Saving>,
    read_ms: u64,
    /// Best effort was held up or refused for want of money since then.
    ran_short: bool,
}

#[derive(Debug)]
pub struct Submitter {
    with_quota: Budget,
    best_effort: Budget,
    funds: Option<Funds>,
    unlanded: usize,
    /// The requests that are on their way to a block, each with the entry that was sent. That may have been closed
    /// since, and whoever opens the request again must not have it paid for again.
    sent: HashMap<RequestId, Serial>,
    watching: Vec<Serial>,
}

impl Submitter {
    pub fn new(settings: Settings) -> Self {
        let budget =
            |queue, per_s: NonZeroU64| Budget { queue, gas: TokenBucket::new(per_s.get(), per_s.get()) };
        Self {
            with_quota: budget(FairQueue::default(), settings.gas_per_s),
            best_effort: budget(FairQueue::keeping_places(KEPT_PLACES), settings.best_effort_gas_per_s),
            funds: None,
            unlanded: 0,
            sent: HashMap::default(),
            watching: Vec::new(),
        }
    }

    pub(super) fn remove(&mut self, route: Route, serial: Serial) {
        self.queue(route.class).remove(route.flow, serial);
    }

    fn queue(&mut self, class: Class) -> &mut FairQueue<Flow, Serial> {
        if class == Class::BestEffort { &mut self.best_effort.queue } else { &mut self.with_quota.queue }
    }
}

impl RequestPool {
    /// What the gateway's account holds, and what a unit of gas costs. Returns whether best effort has run short of
    /// money since the last time.
    pub fn on_funds(&mut self, balance_wei: u128, gas_price_wei: u128) -> bool {
        let (before, read_ms) = (self.submitter.funds.unwrap_or_default(), self.polled_ms);
        let part_wei = balance_wei / BEST_EFFORT_PARTS;
        let given_wei = balance_wei.saturating_sub(before.balance_wei) / BEST_EFFORT_PARTS;
        let earned_wei = part_wei.saturating_mul(read_ms.saturating_sub(before.read_ms).into()) / DAY_MS;
        let spare_wei = (before.spare_wei + given_wei + earned_wei).min(part_wei);
        self.submitter.funds =
            Some(Funds { balance_wei, gas_price_wei, spare_wei, read_ms, ran_short: false, ..before });
        before.ran_short
    }

    /// A batch's block has been applied, or the batch has failed. Its requests that the block did not allow start
    /// over, since a `Denied` event settles nothing: the grant may have come later in the same block.
    pub fn on_landed(&mut self, batch: Batch, now_ms: u64) {
        self.still_sent(batch).into_iter().for_each(|serial| self.start_over(serial, 0, now_ms));
    }

    pub fn on_not_sent(&mut self, batch: Batch) {
        let problem = Problem::new(ProblemKind::Unavailable, "this gateway cannot write to the ledger");
        self.still_sent(batch).into_iter().for_each(|serial| self.refuse(serial, problem.clone()));
    }

    /// Moves on the requests that a new block holds, whoever sent them, and submits those that it was watched for.
    pub(super) fn on_requests(&mut self, block: &Block, now_ms: u64) {
        for request in block.requests() {
            self.submitter.sent.remove(&request.id);
            let Some(&serial) = self.serials.get(&request.id) else { continue };
            let entry = self.entries.get_mut(&serial).expect("a serial names an entry");
            if let Some(route) = entry.route.as_mut().filter(|route| route.basis == Basis::Ledger(None)) {
                route.basis = Basis::Ledger(Some(block.number));
                self.expiries.remove(&(entry.signed.request.expiry, serial));
                self.submitter.remove(*route, serial);
                self.review_within(serial, 0, now_ms);
                self.on_allowed(serial, now_ms);
            }
        }
        for serial in std::mem::take(&mut self.submitter.watching) {
            if self.entries.get(&serial).is_some_and(|entry| entry.phase == Phase::Watching) {
                self.queue_for_ledger(serial);
            }
        }
    }

    pub(super) fn watch(&mut self, serial: Serial) {
        self.entries.get_mut(&serial).expect("only an open entry watches").phase = Phase::Watching;
        self.submitter.watching.push(serial);
    }

    pub(super) fn queue_for_ledger(&mut self, serial: Serial) {
        let entry = self.entries.get_mut(&serial).expect("only an open entry is queued");
        let route = entry.route.expect("only an admitted entry is queued");
        if self.submitter.sent.contains_key(&entry.id) {
            return entry.phase = Phase::Sent;
        }
        entry.phase = Phase::Queued;
        self.submitter.queue(route.class).push(route.flow, serial, gas_of(&entry.signed));
    }

    pub(super) fn poll_submission(&mut self, now_ms: u64) {
        if self.submitter.unlanded >= MAX_UNLANDED_BATCHES {
            return;
        }
        let mut batch = Batch { requests: Vec::new(), gas: BATCH_GAS, sent: Vec::new() };
        // Best effort's budget is its small share, so it cannot crowd out the rest by going first.
        let Submitter { best_effort, with_quota, funds, .. } = &mut self.submitter;
        let mut unpaid = Vec::new();
        for (Budget { queue, gas }, mut funds) in [(best_effort, funds.as_mut()), (with_quota, None)] {
            while batch.gas < FULL_BATCH_GAS
                && gas.has_any(now_ms)
                && let Some((turn, cost)) = queue.next_turn()
            {
                let whole_cost = cost + if batch.sent.is_empty() { BATCH_GAS } else { 0 };
                if let Some(funds) = &mut funds {
                    let cost_wei = funds.gas_price_wei.saturating_mul(whole_cost.into());
                    funds.ran_short |= cost_wei > funds.spare_wei;
                    if cost_wei > funds.balance_wei / BEST_EFFORT_PARTS {
                        // No wait would pay for it, and it must not stand in the way of others.
                        unpaid.extend(queue.pop().map(|(serial, _)| serial));
                        continue;
                    }
                    let kept = funds.saving.filter(|it| now_ms < it.until_ms);
                    if cost_wei > funds.spare_wei {
                        funds.saving = Some(Saving {
                            cost_wei: kept.map_or(cost_wei, |it| it.cost_wei.max(cost_wei)),
                            turn: kept.map_or(turn, |it| it.turn.min(turn)),
                            until_ms: now_ms + KEPT_SAVINGS_MS,
                        });
                        break;
                    }
                    if kept.is_some_and(|it| it.turn < turn && funds.spare_wei < it.cost_wei) {
                        break;
                    }
                    funds.saving = kept.filter(|it| turn < it.turn);
                    funds.spare_wei -= cost_wei;
                }
                let (serial, _) = queue.pop_sharing(Flow::siblings).expect("it has just been seen");
                gas.spend(whole_cost);
                let entry = self.entries.get_mut(&serial).expect("a queued entry is open");
                entry.phase = Phase::Sent;
                batch.requests.push(entry.signed.clone());
                batch.sent.push((entry.id, serial));
                batch.gas += cost;
            }
        }
        for serial in unpaid {
            let reason = "this gateway's account holds too little for requests without a quota";
            self.refuse(serial, Problem::new(ProblemKind::Unavailable, reason));
        }
        if !batch.sent.is_empty() {
            self.submitter.sent.extend(batch.sent.iter().copied());
            self.submitter.unlanded += 1;
            self.actions.push(Action::Submit(batch));
        }
    }

    /// The entries that were waiting for this batch, which has ended.
    fn still_sent(&mut self, batch: Batch) -> Vec<Serial> {
        self.submitter.unlanded -= 1;
        let mut waiting = Vec::new();
        for (id, serial) in batch.sent {
            // After a reorganization it may be in a later batch too.
            if self.submitter.sent.get(&id) == Some(&serial) {
                self.submitter.sent.remove(&id);
                waiting.extend(self.serials.get(&id).filter(|open| self.entries[open].phase == Phase::Sent));
            }
        }
        waiting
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
