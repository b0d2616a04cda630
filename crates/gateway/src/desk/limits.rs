//! Who may spend this gateway's gas and memory, and in what order.

use std::collections::HashMap;

use veilpay_protocol::gateway::{Problem, ProblemKind};
use veilpay_protocol::{Address, Handle, Request, RequestId, SignedRequest};

use super::bucket::{Bucket, Buckets, Rate};
use super::fair::FairQueue;
use crate::Settings;

const BURST_MS: u64 = 10_000;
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

/// Whose allowance a request uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Reader(Address),
    /// Accounts are free, and any of them may read a public handle, so it is the handle that is limited.
    Public(Handle),
}

impl Lane {
    pub fn of(request: &Request, is_public: bool) -> Self {
        request
            .handles
            .first()
            .filter(|_| is_public)
            .map_or(Self::Reader(request.reader), |&handle| Self::Public(handle))
    }
}

#[derive(Debug, Default)]
struct Budget {
    queue: FairQueue<Lane, (RequestId, u64)>,
    gas: Bucket,
}

#[derive(Debug)]
pub struct Limits {
    settings: Settings,
    new_requests: Buckets<Lane>,
    /// Anyone can replay a request from the ledger, and that must not use up its reader's allowance for new ones.
    found_requests: Buckets<Lane>,
    open: HashMap<Lane, usize>,
    readers: Budget,
    public: Budget,
}

impl Limits {
    pub fn new(settings: Settings) -> Self {
        Self {
            settings,
            new_requests: Buckets::default(),
            found_requests: Buckets::default(),
            open: HashMap::new(),
            readers: Budget::default(),
            public: Budget::default(),
        }
    }

    /// Takes one of the lane's places, until [`close`](Self::close).
    pub fn open(&mut self, lane: Lane) -> Result<(), Problem> {
        if self.open.get(&lane).is_some_and(|&open| open >= self.settings.open_requests_per_reader) {
            return Err(rate_limited("too many of this reader's requests are open", 1000));
        }
        *self.open.entry(lane).or_default() += 1;
        Ok(())
    }

    pub fn close(&mut self, lane: Lane) {
        let open = self.open.get_mut(&lane).expect("a place is closed once, after it was opened");
        *open -= 1;
        if *open == 0 {
            self.open.remove(&lane);
        }
    }

    /// Charges a request that is already on the ledger, and so costs only its shares.
    pub fn charge_found(&mut self, lane: Lane, request: &Request, now_ms: u64) -> Result<(), Problem> {
        charge(&mut self.found_requests, &self.settings, lane, request, now_ms)
    }

    /// Charges a request and queues it for the ledger.
    pub fn enqueue(
        &mut self,
        lane: Lane,
        id: RequestId,
        signed: &SignedRequest,
        now_ms: u64,
    ) -> Result<(), Problem> {
        charge(&mut self.new_requests, &self.settings, lane, &signed.request, now_ms)?;
        let budget = if matches!(lane, Lane::Public(_)) { &mut self.public } else { &mut self.readers };
        budget.queue.push(lane, (id, gas_of(signed)));
        Ok(())
    }

    /// One transaction's worth of requests, and its gas limit. `is_queued` says which still need sending.
    pub fn dequeue(&mut self, now_ms: u64, is_queued: impl Fn(RequestId) -> bool) -> (Vec<RequestId>, u64) {
        let (mut ids, mut batch_gas) = (Vec::new(), 0);
        let budgets = [
            (&mut self.public, self.settings.public_gas_per_s),
            (&mut self.readers, self.settings.gas_per_s),
        ];
        for (budget, gas_per_s) in budgets {
            let rate = Rate { per_s: gas_per_s.get(), burst_ms: GAS_BURST_MS };
            while let Some(&(id, gas)) = budget.queue.peek() {
                if is_queued(id) && !ids.contains(&id) {
                    let gas = gas + if ids.is_empty() { BATCH_GAS } else { 0 };
                    if batch_gas + gas > MAX_BATCH_GAS || budget.gas.take(rate, gas, now_ms).is_err() {
                        break;
                    }
                    ids.push(id);
                    batch_gas += gas;
                }
                budget.queue.pop();
            }
        }
        (ids, batch_gas)
    }

    pub fn queued(&self) -> usize {
        self.readers.queue.len() + self.public.queue.len()
    }

    pub fn sweep(&mut self, now_ms: u64, is_queued: impl Fn(RequestId) -> bool) {
        self.new_requests.forget_full(now_ms);
        self.found_requests.forget_full(now_ms);
        self.readers.queue.retain(|&(id, _)| is_queued(id));
        self.public.queue.retain(|&(id, _)| is_queued(id));
    }
}

/// `contracts/test/Gas.t.sol` holds the contract to this.
fn gas_of(signed: &SignedRequest) -> u64 {
    let handles = signed.request.handles.len() as u64;
    let listed: u64 = signed.grants.iter().map(|list| list.len() as u64).sum();
    // The request's own list is searched like a grant's.
    REQUEST_GAS
        + HANDLE_GAS * handles
        + GRANT_GAS * signed.grants.len() as u64
        + LISTED_GAS * listed
        + COMPARISON_GAS * handles * (listed + handles)
}

fn charge(
    buckets: &mut Buckets<Lane>,
    settings: &Settings,
    lane: Lane,
    request: &Request,
    now_ms: u64,
) -> Result<(), Problem> {
    let (per_s, amount, message) = match lane {
        Lane::Reader(_) => {
            (settings.reader_handles_per_s, request.handles.len() as u64, "this reader asks too often")
        }
        Lane::Public(_) => {
            (settings.public_handle_requests_per_s, 1, "this public handle is asked for too often")
        }
    };
    let rate = Rate { per_s: per_s.get().into(), burst_ms: BURST_MS };
    buckets.take(lane, rate, amount, now_ms).map_err(|wait_ms| rate_limited(message, wait_ms))
}

pub fn rate_limited(message: &str, retry_after_ms: u64) -> Problem {
    Problem { retry_after_ms: Some(retry_after_ms), ..Problem::new(ProblemKind::RateLimited, message) }
}
