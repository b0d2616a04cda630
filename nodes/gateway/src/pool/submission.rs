//! Putting requests on the ledger: in what order, within what gas, and not if another gateway already has.
//!
//! Best effort can wait longer for its money than a call lasts. So a flow whose last request leaves is treated for a
//! minute as if it had stayed: it stands in the queue, and a turn that comes meanwhile is used up and owed to it. Nobody
//! can then gain by hanging up, or by another's hanging up to ask again.

use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::Arc;

use foldhash::HashMap;
use lru::LruCache;
use veilpay_fair::{FairQueue, TokenBucket};
use veilpay_protocol::gateway::{Problem, ProblemKind};
use veilpay_protocol::{Block, Class, RequestId, SignedRequest};
use veilpay_reads::Flow;

use super::{Action, Basis, Entry, Phase, RequestPool, Route, Serial};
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
/// A reader has this long to ask again.
const ABSENCE_MS: u64 = 60_000;

/// The contents of one transaction.
#[derive(Debug)]
pub struct Batch {
    pub requests: Vec<Arc<SignedRequest>>,
    pub gas: u64,
    sent: Vec<(RequestId, Serial)>,
}

impl Batch {
    /// What one more request adds to the cost.
    fn whole_cost(&self, gas: u64) -> u64 {
        gas + if self.sent.is_empty() { BATCH_GAS } else { 0 }
    }

    fn add(&mut self, serial: Serial, entry: &mut Entry) {
        entry.phase = Phase::Sent;
        self.requests.push(entry.signed.clone());
        self.sent.push((entry.id, serial));
        self.gas += gas_of(&entry.signed);
    }
}

#[derive(Debug)]
struct Budget {
    queue: FairQueue<Flow, Serial>,
    gas: TokenBucket,
}

/// A request that has left, and still stands in the queue as its flow's only one.
#[derive(Clone, Copy, Debug)]
struct Absent {
    serial: Serial,
    until_ms: u64,
}

/// A turn that came while its flow was absent. Nobody else may spend the money for it.
#[derive(Clone, Copy, Debug)]
struct Owed {
    flow: Flow,
    /// With that of a batch.
    gas: u64,
    until_ms: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Funds {
    balance_wei: u128,
    gas_price_wei: u128,
    /// What best effort may still cost.
    spare_wei: u128,
    read_ms: u64,
    /// Best effort was held up or refused for want of money since then.
    ran_short: bool,
}

impl Funds {
    fn cost_wei(&self, gas: u64) -> u128 {
        self.gas_price_wei.saturating_mul(gas.into())
    }

    fn can_ever_cover(&self, gas: u64) -> bool {
        self.cost_wei(gas) <= self.balance_wei / BEST_EFFORT_PARTS
    }

    fn covers(&mut self, gas: u64) -> bool {
        let is_covered = self.cost_wei(gas) <= self.spare_wei;
        self.ran_short |= !is_covered;
        is_covered
    }
}

#[derive(Debug)]
pub struct Submitter {
    with_quota: Budget,
    best_effort: Budget,
    funds: Option<Funds>,
    /// Of best effort, in the order in which they left.
    absent: LruCache<Flow, Absent>,
    /// No more than a minute's budget of gas.
    owed: Vec<Owed>,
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
            absent: LruCache::new(KEPT_PLACES),
            owed: Vec::new(),
            unlanded: 0,
            sent: HashMap::default(),
            watching: Vec::new(),
        }
    }

    /// A request is closed, or starts over.
    pub(super) fn leave(&mut self, Route { class, flow, .. }: Route, serial: Serial, now_ms: u64) {
        if class != Class::BestEffort || !self.best_effort.queue.keys(flow).eq([serial]) {
            self.queue(class).remove(flow, serial);
        } else if let Some((oldest, absent)) =
            self.absent.push(flow, Absent { serial, until_ms: now_ms + ABSENCE_MS })
        {
            self.best_effort.queue.remove(oldest, absent.serial);
        }
    }

    fn end_absence(&mut self, flow: Flow) {
        if let Some(absent) = self.absent.pop(&flow) {
            self.best_effort.queue.remove(flow, absent.serial);
        }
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
            Some(Funds { balance_wei, gas_price_wei, spare_wei, read_ms, ran_short: false });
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
                self.submitter.queue(route.class).remove(route.flow, serial);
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
        if route.class == Class::BestEffort {
            self.submitter.end_absence(route.flow);
        }
    }

    pub(super) fn poll_submission(&mut self, now_ms: u64) {
        if self.submitter.unlanded >= MAX_UNLANDED_BATCHES {
            return;
        }
        let mut batch = Batch { requests: Vec::new(), gas: BATCH_GAS, sent: Vec::new() };
        // Best effort's budget is its small share, so it cannot crowd out the rest by going first.
        self.add_owed(&mut batch, now_ms);
        self.add_best_effort(&mut batch, now_ms);
        let Budget { queue, gas } = &mut self.submitter.with_quota;
        while batch.gas < FULL_BATCH_GAS
            && gas.has_any(now_ms)
            && let Some((serial, cost)) = queue.pop_sharing(Flow::siblings)
        {
            gas.spend(batch.whole_cost(cost));
            batch.add(serial, self.entries.get_mut(&serial).expect("a queued entry is open"));
        }
        if !batch.sent.is_empty() {
            self.submitter.sent.extend(batch.sent.iter().copied());
            self.submitter.unlanded += 1;
            self.actions.push(Action::Submit(batch));
        }
    }

    /// Adds a request of each flow that has come back for the turn that it is owed.
    fn add_owed(&mut self, batch: &mut Batch, now_ms: u64) {
        let Submitter { best_effort: Budget { queue, .. }, funds, owed, .. } = &mut self.submitter;
        owed.retain_mut(|owed| {
            let back = queue.keys(owed.flow).next().and_then(|it| Some((it, self.entries.get_mut(&it)?)));
            if let Some((serial, entry)) = back
                && gas_of(&entry.signed) + BATCH_GAS <= owed.gas
                && batch.gas < FULL_BATCH_GAS
            {
                let cost = batch.whole_cost(gas_of(&entry.signed));
                if let Some(funds) = funds {
                    if !funds.covers(cost) {
                        // The price has risen, and it waits for the rest.
                        owed.until_ms = now_ms + ABSENCE_MS;
                        return funds.can_ever_cover(cost);
                    }
                    funds.spare_wei -= funds.cost_wei(cost);
                }
                queue.remove(owed.flow, serial);
                batch.add(serial, entry);
                return false;
            }
            now_ms < owed.until_ms
        });
    }

    fn add_best_effort(&mut self, batch: &mut Batch, now_ms: u64) {
        while let Some((&flow, _)) = self.submitter.absent.peek_lru().filter(|(_, it)| it.until_ms <= now_ms)
        {
            self.submitter.end_absence(flow);
        }
        let Submitter { best_effort: Budget { queue, gas }, funds, absent, owed, .. } = &mut self.submitter;
        let mut unpaid = Vec::new();
        while batch.gas < FULL_BATCH_GAS
            && gas.has_any(now_ms)
            && let Some((flow, cost)) = queue.next_turn()
        {
            let is_absent = absent.contains(&flow);
            let cost = if is_absent { cost + BATCH_GAS } else { batch.whole_cost(cost) };
            if let Some(funds) = funds {
                let is_covered = funds.covers(cost + owed.iter().map(|it| it.gas).sum::<u64>());
                if !funds.can_ever_cover(cost) {
                    // No wait would pay for it, and it must not stand in the way of others.
                    absent.pop(&flow);
                    unpaid.extend(queue.pop().map(|(serial, _)| serial));
                    continue;
                }
                if !is_covered {
                    break;
                }
                if !is_absent {
                    funds.spare_wei -= funds.cost_wei(cost);
                }
            }
            let (serial, _) = queue.pop_sharing(Flow::siblings).expect("it has just been seen");
            gas.spend(cost);
            match absent.pop(&flow) {
                Some(Absent { until_ms, .. }) => owed.push(Owed { flow, gas: cost, until_ms }),
                None => batch.add(serial, self.entries.get_mut(&serial).expect("a queued entry is open")),
            }
        }
        for serial in unpaid {
            let reason = "this gateway's account holds too little for requests without a quota";
            self.refuse(serial, Problem::new(ProblemKind::Unavailable, reason));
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
