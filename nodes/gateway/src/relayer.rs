//! Pays to put requests on the ledger: in what order, within what gas, and not if another gateway already has. No IO.
//!
//! Best effort can wait longer for its money than a call lasts. So a flow whose last request leaves is treated for a
//! minute as if it had stayed: it stands in the queue, and a turn that comes meanwhile is used up and owed to it. Nobody
//! can then gain by hanging up, or by another's hanging up to ask again.

use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::Arc;

use foldhash::HashMap;
use lru::LruCache;
use veilpay_chain::MAX_TX_GAS;
use veilpay_fair::{FairQueue, TokenBucket};
use veilpay_protocol::{Class, RequestId, SignedRequest};
use veilpay_reads::Flow;

use crate::Settings;

/// Names an open request. It is never used twice, so timers and lists may go on naming those that are gone. Lower is older.
pub(crate) type Serial = u64;

/// Upper bounds on what `Decryption.submit` uses.
const BATCH_GAS: u64 = 50_000;
const REQUEST_GAS: u64 = 80_000;
const HANDLE_GAS: u64 = 20_000;
/// More for a handle of a table, whose kept steps may have to be searched.
const TABLE_HANDLE_GAS: u64 = 50_000;
/// More where the second executor asks the first.
const FIRST_REQUEST_GAS: u64 = 40_000;
const FIRST_HANDLE_GAS: u64 = 30_000;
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

/// A request that is in no block yet.
#[derive(Debug)]
pub struct Entry {
    pub id: RequestId,
    pub signed: Arc<SignedRequest>,
    pub class: Class,
    pub flow: Flow,
    pub phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// For the next block, in case it holds another gateway's transaction.
    Watching,
    Queued,
    Sent,
}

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
pub struct Relayer {
    entries: HashMap<Serial, Entry>,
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

impl Relayer {
    pub fn new(settings: Settings) -> Self {
        let budget =
            |queue, per_s: NonZeroU64| Budget { queue, gas: TokenBucket::new(per_s.get(), per_s.get()) };
        Self {
            entries: HashMap::default(),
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
    pub fn leave(&mut self, serial: Serial, now_ms: u64) {
        let Some(Entry { class, flow, .. }) = self.entries.remove(&serial) else { return };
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

    /// What the gateway's account holds, and what a unit of gas costs. Returns whether best effort has run short of
    /// money since the last time.
    pub fn on_funds(&mut self, balance_wei: u128, gas_price_wei: u128, read_ms: u64) -> bool {
        let before = self.funds.unwrap_or_default();
        let part_wei = balance_wei / BEST_EFFORT_PARTS;
        let given_wei = balance_wei.saturating_sub(before.balance_wei) / BEST_EFFORT_PARTS;
        let earned_wei = part_wei.saturating_mul(read_ms.saturating_sub(before.read_ms).into()) / DAY_MS;
        let spare_wei = (before.spare_wei + given_wei + earned_wei).min(part_wei);
        self.funds = Some(Funds { balance_wei, gas_price_wei, spare_wei, read_ms, ran_short: false });
        before.ran_short
    }

    pub fn add(&mut self, serial: Serial, entry: Entry) {
        let is_watching = entry.phase == Phase::Watching;
        self.entries.insert(serial, entry);
        if is_watching { self.watching.push(serial) } else { self.enqueue(serial) }
    }

    /// Queues a request that was only watched for.
    pub fn stop_watching(&mut self, serial: Serial) {
        if self.phase(serial) == Some(Phase::Watching) {
            self.enqueue(serial);
        }
    }

    /// A new block holds these requests, whoever sent them. Those that are open come with their serial numbers.
    pub fn on_block(&mut self, included: &[(RequestId, Option<Serial>)]) {
        for (id, serial) in included {
            self.sent.remove(id);
            if let Some((serial, entry)) = serial.and_then(|serial| self.entries.remove_entry(&serial)) {
                self.queue(entry.class).remove(entry.flow, serial);
            }
        }
        std::mem::take(&mut self.watching).into_iter().for_each(|serial| self.stop_watching(serial));
    }

    pub fn phase(&self, serial: Serial) -> Option<Phase> {
        Some(self.entries.get(&serial)?.phase)
    }

    fn enqueue(&mut self, serial: Serial) {
        let entry = self.entries.get_mut(&serial).expect("only an open entry is queued");
        if self.sent.contains_key(&entry.id) {
            return entry.phase = Phase::Sent;
        }
        entry.phase = Phase::Queued;
        let (class, flow, gas) = (entry.class, entry.flow, gas_of(&entry.signed));
        self.queue(class).push(flow, serial, gas);
        if class == Class::BestEffort {
            self.end_absence(flow);
        }
    }

    /// The transaction to send now, if any, and the requests that no wait would pay for.
    pub fn poll(&mut self, now_ms: u64) -> (Option<Batch>, Vec<Serial>) {
        if self.unlanded >= MAX_UNLANDED_BATCHES {
            return (None, Vec::new());
        }
        let mut batch = Batch { requests: Vec::new(), gas: BATCH_GAS, sent: Vec::new() };
        // Best effort's budget is its small share, so it cannot crowd out the rest by going first.
        self.add_owed(&mut batch, now_ms);
        let unpaid = self.add_best_effort(&mut batch, now_ms);
        let Budget { queue, gas } = &mut self.with_quota;
        while batch.gas < FULL_BATCH_GAS
            && gas.has_any(now_ms)
            && let Some((serial, cost)) = queue.pop_sharing(Flow::siblings)
        {
            gas.spend(batch.whole_cost(cost));
            batch.add(serial, self.entries.get_mut(&serial).expect("a queued entry is open"));
        }
        let batch = Some(batch).filter(|batch| !batch.sent.is_empty());
        if let Some(batch) = &batch {
            self.sent.extend(batch.sent.iter().copied());
            self.unlanded += 1;
        }
        (batch, unpaid)
    }

    /// Adds a request of each flow that has come back for the turn that it is owed.
    fn add_owed(&mut self, batch: &mut Batch, now_ms: u64) {
        let Relayer { best_effort: Budget { queue, .. }, funds, owed, .. } = self;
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

    fn add_best_effort(&mut self, batch: &mut Batch, now_ms: u64) -> Vec<Serial> {
        while let Some((&flow, _)) = self.absent.peek_lru().filter(|(_, it)| it.until_ms <= now_ms) {
            self.end_absence(flow);
        }
        let Relayer { best_effort: Budget { queue, gas }, funds, absent, owed, .. } = self;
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
        unpaid
    }

    /// A batch has landed or failed. Returns those of its requests that are on their way no more.
    pub fn on_ended(&mut self, batch: Batch) -> Vec<RequestId> {
        self.unlanded -= 1;
        let mut ended = batch.sent;
        // After a reorganization a request may be in a later batch too.
        ended.retain(|(id, serial)| self.sent.get(id) == Some(serial) && self.sent.remove(id).is_some());
        ended.into_iter().map(|(id, _)| id).collect()
    }
}

impl Batch {
    /// Its gas where the second executor has to ask the first about every handle.
    pub fn gas_with_two_executors(&self) -> u64 {
        let more =
            |it: &SignedRequest| FIRST_REQUEST_GAS + FIRST_HANDLE_GAS * it.request.handles.len() as u64;
        MAX_TX_GAS.min(self.gas + self.requests.iter().map(|it| more(it)).sum::<u64>())
    }
}

/// `contracts/test/RequestGas.t.sol` holds the contract to this.
fn gas_of(signed: &SignedRequest) -> u64 {
    let handles = signed.request.handles.len() as u64;
    let listed: u64 = signed.request.grants.iter().map(|list| list.len() as u64).sum();
    // The request's own list is searched like a grant's.
    REQUEST_GAS
        + HANDLE_GAS * handles
        + TABLE_HANDLE_GAS * signed.request.handles.iter().filter(|it| it.table().is_some()).count() as u64
        + GRANT_GAS * signed.request.grants.len() as u64
        + LISTED_GAS * listed
        + COMPARISON_GAS * handles * (listed + handles)
}
