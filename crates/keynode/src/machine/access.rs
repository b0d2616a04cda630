//! Asks the ledger about direct requests whose grants are not in the cache.
//!
//! Anyone can sign a request, and nobody knows whom to charge until the ledger has answered. So each asker has its
//! own lines, limited in gas. Reads far heavier than a pay statement have a slow line, where they delay no others.

use std::collections::{BTreeMap, HashSet};
use std::num::NonZeroUsize;

use lru::LruCache;
use veilpay_protocol::abi::Decryption::Read;
use veilpay_protocol::{BlockId, Digest, SignedRequest};

use super::Asker;
use super::bucket::Bucket;
use super::grants::CheckedRequest;

const HEAVY_GAS: u64 = 150_000;
const FAST_GAS_PER_S: u64 = 200_000_000;
const SLOW_GAS_PER_S: u64 = 10_000_000;
/// Within what ledger clients allow one `eth_call`.
const GAS_PER_CHECK: u64 = 10_000_000;
/// A line holds what it can do in this time.
const LINE_S: u64 = 2;
/// A check with no reply by now is taken as lost, and the next may go. A later reply still counts.
const PATIENCE_MS: u64 = 2_000;
const REFUSALS: NonZeroUsize = NonZeroUsize::new(1 << 14).unwrap();
const REFUSAL_MS: u64 = 1_000;

/// Requests to hold against the access list at a finalized block. Hand it back with its reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccessCheck {
    pub block: BlockId,
    pub(super) requests: Vec<CheckedRequest>,
    line: LineId,
}

impl AccessCheck {
    pub fn requests(&self) -> impl Iterator<Item = &SignedRequest> {
        self.requests.iter().map(|request| &*request.signed)
    }

    /// What to ask `Decryption.mayRead`.
    pub fn reads(&self) -> Vec<Read> {
        self.requests().map(SignedRequest::to_read).collect()
    }
}

/// The asker, and whether the line is for heavy reads.
type LineId = (Asker, bool);

struct Line {
    /// In the common order, each with its gas.
    queue: BTreeMap<Digest, (CheckedRequest, u64)>,
    queued_gas: u64,
    max_queued_gas: u64,
    gas: Bucket,
    under_way: HashSet<Digest>,
    busy_until_ms: u64,
}

pub enum Checking {
    UnderWay,
    Refused,
    Full,
}

pub struct AccessChecks {
    lines: BTreeMap<LineId, Line>,
    refused_at_ms: LruCache<Digest, u64>,
}

impl AccessChecks {
    pub fn new() -> Self {
        Self { lines: BTreeMap::new(), refused_at_ms: LruCache::new(REFUSALS) }
    }

    pub fn ask(&mut self, request: &CheckedRequest, asker: Asker, now_ms: u64) -> Checking {
        let (fingerprint, gas) = (request.fingerprint, estimate_gas(&request.signed));
        if self.refused_at_ms.peek(&fingerprint).is_some_and(|at_ms| now_ms < at_ms + REFUSAL_MS) {
            return Checking::Refused;
        }
        let line = self.lines.entry((asker, gas > HEAVY_GAS)).or_insert_with_key(|&id| Line::new(id));
        if line.under_way.contains(&fingerprint) || line.queue.contains_key(&fingerprint) {
            return Checking::UnderWay;
        }
        line.queue.insert(fingerprint, (request.clone(), gas));
        line.queued_gas += gas;
        while line.queued_gas > line.max_queued_gas
            && let Some((_, (_, shed_gas))) = line.queue.pop_last()
        {
            line.queued_gas -= shed_gas;
        }
        if line.queue.contains_key(&fingerprint) { Checking::UnderWay } else { Checking::Full }
    }

    pub fn poll(&mut self, block: BlockId, now_ms: u64) -> impl Iterator<Item = AccessCheck> {
        self.lines.iter_mut().filter_map(move |(&id, line)| {
            Some(AccessCheck { block, requests: line.next_check(now_ms)?, line: id })
        })
    }

    pub fn on_reply(&mut self, check: &AccessCheck) {
        if let Some(line) = self.lines.get_mut(&check.line) {
            line.under_way.clear();
            line.busy_until_ms = 0;
        }
    }

    pub fn refuse(&mut self, request: &CheckedRequest, now_ms: u64) {
        self.refused_at_ms.put(request.fingerprint, now_ms);
    }
}

impl Line {
    fn new(id: LineId) -> Self {
        let gas_per_s =
            if matches!(id, (Asker::Gateway(_), false)) { FAST_GAS_PER_S } else { SLOW_GAS_PER_S };
        Self {
            queue: BTreeMap::new(),
            queued_gas: 0,
            max_queued_gas: LINE_S * gas_per_s,
            gas: Bucket::new(gas_per_s, gas_per_s),
            under_way: HashSet::new(),
            busy_until_ms: 0,
        }
    }

    fn next_check(&mut self, now_ms: u64) -> Option<Vec<CheckedRequest>> {
        if now_ms < self.busy_until_ms {
            return None;
        }
        self.under_way.clear();
        if self.queue.is_empty() || !self.gas.has_any(now_ms) {
            return None;
        }
        let (mut requests, mut total_gas) = (Vec::new(), 0);
        while total_gas < GAS_PER_CHECK
            && let Some((fingerprint, (request, gas))) = self.queue.pop_first()
        {
            self.under_way.insert(fingerprint);
            requests.push(request);
            total_gas += gas;
        }
        self.queued_gas -= total_gas;
        self.gas.spend(total_gas);
        self.busy_until_ms = now_ms + PATIENCE_MS;
        Some(requests)
    }
}

/// The contract reads a slot for each list and at worst for each handle, and seeks each handle in each list.
fn estimate_gas(SignedRequest { request, .. }: &SignedRequest) -> u64 {
    let grants = &request.grants;
    let handles = request.handles.len();
    let listed = handles + grants.iter().map(Vec::len).sum::<usize>();
    (10_000 + 5_000 * (handles + grants.len()) + 60 * handles * listed) as u64
}
