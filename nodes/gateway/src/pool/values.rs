//! Fetches an old value once, with its path to a checkpoint, so that no key node has to ask any operator.
//!
//! That only saves work. A request whose values do not come soon goes to the key nodes without them.

use std::collections::{BTreeMap, BTreeSet};

use veilpay_fair::FairQueue;
use veilpay_protocol::checkpoint::ProvedValue;
use veilpay_protocol::wire::MAX_VALUES;
use veilpay_protocol::{B256, BatchId, Class, Handle, MAX_REQUEST_HANDLES, PerClass, Tier};
use veilpay_reads::{Flow, Roots};

use super::{Action, Basis, Phase, RequestPool, Route, Serial, Timer};

/// How long an operator is given for one call.
pub const FETCH_TIMEOUT_MS: u64 = 400;
/// A request waits no longer than this, however many are ahead of it.
const PATIENCE_MS: u64 = 3 * FETCH_TIMEOUT_MS;
const TRIES: u8 = 3;
/// Calls at once. Even if each takes all of its time, they bring 9,600 values a second.
const COVERED_CALLS: usize = 8;
/// An operator that has not been tried ranks with one that took this long.
const UNTRIED_MS: u64 = 100;

/// One call to one operator. It must come back through [`RequestPool::on_fetched`], even if it fails.
#[derive(Debug)]
pub struct Fetch {
    pub operator: usize,
    pub handles: Vec<Handle>,
    class: Class,
    /// Each request, with how many of the handles are its own.
    requests: Vec<(Serial, usize)>,
    sent_ms: u64,
    /// For each handle, what came, and the root that it leads to.
    reply: Vec<Option<(ProvedValue, B256)>>,
}

impl Fetch {
    /// Follows the paths, which is slow, and so is done before the pool is entered.
    pub fn set_reply(&mut self, values: Vec<Option<ProvedValue>>) {
        let check = |(&handle, value): (&Handle, Option<ProvedValue>)| {
            let root = value.as_ref()?.root(handle);
            value.zip(root)
        };
        self.reply = self.handles.iter().zip(values).map(check).collect();
    }
}

#[derive(Debug)]
pub struct ValueFetcher {
    pub roots: Roots,
    pub queues: PerClass<FairQueue<Flow, (u64, Serial)>>,
    /// Each class ranks the operators for itself, since anyone can ask for best-effort values that have no proof.
    sources: PerClass<Vec<Source>>,
}

#[derive(Clone, Debug)]
struct Source {
    is_busy: bool,
    /// How long its last call took, and a time-out more for the part that it did not prove.
    cost_ms: u64,
}

impl ValueFetcher {
    pub fn new(operators: usize) -> Self {
        let sources = PerClass::new(|_| vec![Source { is_busy: false, cost_ms: UNTRIED_MS }; operators]);
        Self { roots: Roots::default(), queues: PerClass::default(), sources }
    }

    /// A payslip never waits here. A contract nearly always grants a value in the block that computes it.
    pub(super) fn is_worth_fetching(&self, Route { class, basis, .. }: Route) -> bool {
        let tier = if class == Class::BestEffort { Tier::BestEffort } else { Tier::Covered };
        match basis {
            _ if class == Class::Awaited || self.sources[class].is_empty() => false,
            Basis::Grant(block) => self.roots.get(BatchId::new(block, tier)).is_some(),
            Basis::OldGrant(_) => true,
            Basis::Ledger(_) => false,
        }
    }

    fn best_idle(&self, class: Class) -> Option<usize> {
        let (sources, max_calls) =
            (&self.sources[class], if class == Class::Covered { COVERED_CALLS } else { 1 });
        let idle = (0..sources.len()).filter(|&at| !sources[at].is_busy);
        let has_room = sources.len() - idle.clone().count() < max_calls;
        idle.filter(|_| has_room).min_by_key(|&at| sources[at].cost_ms)
    }
}

impl RequestPool {
    /// The batches of a reply whose roots the ledger has to be asked for.
    pub fn unknown_roots(&self, fetch: &Fetch) -> BTreeSet<BatchId> {
        let batches = fetch.reply.iter().flatten().map(|(value, _)| value.batch);
        batches.filter(|&batch| self.fetcher.roots.get(batch).is_none()).collect()
    }

    /// `roots` must come from the ledger.
    pub fn on_fetched(&mut self, fetch: Fetch, roots: &BTreeMap<BatchId, B256>, now_ms: u64) {
        self.fetcher.roots.extend(roots);
        let (mut reply, mut unproved) = (fetch.reply.into_iter(), 0);
        for (serial, count) in fetch.requests {
            let holds =
                |(value, root): &(ProvedValue, B256)| self.fetcher.roots.get(value.batch) == Some(*root);
            let values: Vec<_> = reply.by_ref().take(count).flatten().filter(holds).map(|it| it.0).collect();
            unproved += (count - values.len()) as u64;
            let Some(entry) = self.entries.get_mut(&serial).filter(|it| it.phase == Phase::Fetching) else {
                continue;
            };
            entry.fetches += 1;
            if values.len() == count {
                entry.answers.on_fetched(&values);
                entry.values = values;
            } else if entry.fetches < TRIES {
                self.queue_fetch(serial);
                continue;
            }
            self.join_backlog(serial);
        }
        let cost_ms = now_ms - fetch.sent_ms + FETCH_TIMEOUT_MS * unproved / fetch.handles.len() as u64;
        self.fetcher.sources[fetch.class][fetch.operator] = Source { is_busy: false, cost_ms };
    }

    /// Sends an allowed request on its way to the key nodes.
    pub(super) fn subscribe(&mut self, serial: Serial) {
        let entry = &self.entries[&serial];
        self.hedges.forget(entry, serial);
        if !self.fetcher.is_worth_fetching(entry.route.expect("only an admitted entry subscribes")) {
            return self.join_backlog(serial);
        }
        self.timers.insert((self.polled_ms + PATIENCE_MS, serial, Timer::FetchEnds));
        self.queue_fetch(serial);
    }

    pub(super) fn queue_fetch(&mut self, serial: Serial) {
        let entry = self.entries.get_mut(&serial).expect("only an open entry is fetched for");
        let route = entry.route.expect("only an admitted entry is fetched for");
        entry.phase = Phase::Fetching;
        let cost = entry.cost;
        self.fetcher.queues[route.class].push(route.flow, entry.place_in_backlog(serial), cost);
    }

    pub(super) fn poll_fetches(&mut self, now_ms: u64) {
        for class in Class::ALL {
            while !self.fetcher.queues[class].is_empty()
                && let Some(operator) = self.fetcher.best_idle(class)
            {
                let (mut handles, mut requests) = (Vec::new(), Vec::new());
                while handles.len() + MAX_REQUEST_HANDLES <= MAX_VALUES
                    && let Some(((_, serial), _)) = self.fetcher.queues[class].pop_sharing(Flow::siblings)
                {
                    let its = &self.entries[&serial].signed.request.handles;
                    handles.extend(its);
                    requests.push((serial, its.len()));
                }
                self.fetcher.sources[class][operator].is_busy = true;
                let fetch = Fetch { operator, handles, class, requests, sent_ms: now_ms, reply: Vec::new() };
                self.actions.push(Action::Fetch(fetch));
            }
        }
    }
}
