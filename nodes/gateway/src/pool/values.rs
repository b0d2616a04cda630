//! Fetches an old value once, with its path to a checkpoint, so that no key node has to ask any operator.
//!
//! That only saves work. A request whose values do not come goes to the key nodes without them.
//!
//! No call is given up. One that is overdue stays open, and its requests are also asked of the next operator. An operator
//! has one call at a time, so one that is silent is not asked again.

use std::collections::{BTreeMap, BTreeSet};

use veilpay_fair::FairQueue;
use veilpay_protocol::checkpoint::ProvedValue;
use veilpay_protocol::wire::MAX_VALUES;
use veilpay_protocol::{B256, BatchId, Class, Handle, MAX_REQUEST_HANDLES, PerClass, Tier};
use veilpay_reads::{Flow, Roots};

use super::{Action, Basis, Phase, RequestPool, Route, Serial, Timer};

/// A call is overdue after twice as long as the last good one took, within these bounds.
const OVERDUE_MS: (u64, u64) = (400, 2_000);
/// Calls for one request. It waits in line for as long as they could take to be overdue, however many are ahead of it.
const TRIES: u8 = 3;
/// Calls at once that are not overdue. If each takes 400 ms, they bring 9,600 values a second.
const COVERED_CALLS: usize = 8;
/// An operator that has not been tried ranks with one that took this long.
const UNTRIED_MS: u64 = 100;

/// One call to one operator. It must come back through [`RequestPool::on_fetched`], even if it fails.
#[derive(Debug)]
pub struct Fetch {
    pub operator: usize,
    pub handles: Vec<Handle>,
    class: Class,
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
    /// When the last call ended that proved a value, and how long it took.
    last_proof: Option<(u64, u64)>,
}

/// What has been tried for one request.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Tries {
    calls: u8,
    failures: u8,
    /// When it goes on without its values.
    pub ends_ms: u64,
}

#[derive(Clone, Debug)]
struct Source {
    call: Option<OpenCall>,
    /// The parts of its calls that it did not prove, in percent, since it last proved all.
    unproved: u64,
    took_ms: u64,
}

#[derive(Clone, Debug)]
struct OpenCall {
    /// Each request, with how many of the handles are its own.
    requests: Vec<(Serial, usize)>,
    sent_ms: u64,
    is_overdue: bool,
}

impl Source {
    /// Speed only breaks ties, or a quick forgery would rank before a right answer that was late.
    fn rank(&self) -> (u64, u64) {
        (self.failed_calls(), self.took_ms)
    }

    fn failed_calls(&self) -> u64 {
        (self.unproved + 50) / 100
    }
}

impl ValueFetcher {
    pub fn new(operators: usize) -> Self {
        let sources =
            PerClass::new(|_| vec![Source { call: None, unproved: 0, took_ms: UNTRIED_MS }; operators]);
        Self { roots: Roots::default(), queues: PerClass::default(), sources, last_proof: None }
    }

    fn overdue_ms(&self) -> u64 {
        self.last_proof.map_or(0, |(_, took_ms)| 2 * took_ms).clamp(OVERDUE_MS.0, OVERDUE_MS.1)
    }

    fn patience_ms(&self) -> u64 {
        u64::from(TRIES) * self.overdue_ms()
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

    /// One that keeps failing is not asked merely because better ones are busy. It would use up a request's tries at once.
    fn best_idle(&self, class: Class, now_ms: u64) -> Option<usize> {
        let (sources, max_calls) =
            (&self.sources[class], if class == Class::Covered { COVERED_CALLS } else { 1 });
        let awaited = sources.iter().flat_map(|source| &source.call).filter(|call| !call.is_overdue);
        (awaited.count() < max_calls).then_some(())?;
        let best = (0..sources.len())
            .filter(|&at| sources[at].call.is_none())
            .min_by_key(|&at| sources[at].rank())?;
        let is_worth_waiting_for = |other: &Source| {
            other.failed_calls() + 1 < sources[best].failed_calls()
                && other.call.as_ref().is_some_and(|call| now_ms < call.sent_ms + self.patience_ms())
        };
        (!sources.iter().any(is_worth_waiting_for)).then_some(best)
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
        let call =
            self.fetcher.sources[fetch.class][fetch.operator].call.take().expect("a call comes back once");
        let (mut reply, mut unproved) = (fetch.reply.into_iter(), 0);
        for (serial, count) in call.requests {
            let holds =
                |(value, root): &(ProvedValue, B256)| self.fetcher.roots.get(value.batch) == Some(*root);
            let values: Vec<_> = reply.by_ref().take(count).flatten().filter(holds).map(|it| it.0).collect();
            unproved += count - values.len();
            if values.len() == count {
                self.deliver(serial, values);
            } else if let Some(entry) = self.entries.get_mut(&serial).filter(|it| it.phase == Phase::Fetching)
            {
                entry.tries.failures += 1;
                if entry.tries.failures >= TRIES {
                    self.join_backlog(serial);
                } else if !call.is_overdue {
                    self.try_again(serial);
                }
            }
        }
        let source = &mut self.fetcher.sources[fetch.class][fetch.operator];
        source.took_ms = now_ms - call.sent_ms;
        source.unproved =
            if unproved == 0 { 0 } else { source.unproved + (100 * unproved / fetch.handles.len()) as u64 };
        if unproved < fetch.handles.len() {
            self.fetcher.last_proof = Some((now_ms, source.took_ms));
        }
    }

    /// Values are of use until a key node has been told of their request, even if it has stopped waiting for them.
    fn deliver(&mut self, serial: Serial, values: Vec<ProvedValue>) {
        let Some(entry) = self.entries.get_mut(&serial) else { return };
        let is_in_time = match (entry.phase, entry.route) {
            (Phase::Subscribed, Some(route)) if entry.values.is_empty() => {
                self.backlogs[route.lane()].remove(route, entry.place_in_backlog(serial))
            }
            (phase, _) => phase == Phase::Fetching,
        };
        if is_in_time {
            entry.answers.on_fetched(&values);
            entry.values = values;
            self.join_backlog(serial);
        }
    }

    fn try_again(&mut self, serial: Serial) {
        if let Some(entry) = self.entries.get(&serial)
            && let (Phase::Fetching, Some(route), ..TRIES) = (entry.phase, entry.route, entry.tries.calls)
        {
            self.fetcher.queues[route.class].remove(route.flow, entry.place_in_backlog(serial));
            self.queue_fetch(serial);
        }
    }

    fn wait_for_values(&mut self, serial: Serial, from_ms: u64) {
        let ends_ms = from_ms + self.fetcher.patience_ms();
        self.entries.get_mut(&serial).expect("only an open entry waits").tries.ends_ms = ends_ms;
        self.timers.insert((ends_ms, serial, Timer::FetchEnds));
    }

    /// Sends an allowed request on its way to the key nodes.
    pub(super) fn subscribe(&mut self, serial: Serial) {
        let entry = &self.entries[&serial];
        self.hedges.forget(entry, serial);
        if !self.fetcher.is_worth_fetching(entry.route.expect("only an admitted entry subscribes")) {
            return self.join_backlog(serial);
        }
        self.entries.get_mut(&serial).expect("it is open").tries = Tries::default();
        self.wait_for_values(serial, self.polled_ms);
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
        let (overdue_ms, patience_ms) = (self.fetcher.overdue_ms(), self.fetcher.patience_ms());
        let are_values_coming =
            self.fetcher.last_proof.is_some_and(|(at_ms, _)| now_ms < at_ms + patience_ms);
        for class in Class::ALL {
            let mut overdue = Vec::new();
            for call in self.fetcher.sources[class].iter_mut().flat_map(|source| &mut source.call) {
                if now_ms >= call.sent_ms + overdue_ms && !std::mem::replace(&mut call.is_overdue, true) {
                    overdue.extend(call.requests.iter().map(|&(serial, _)| serial));
                }
            }
            overdue.into_iter().for_each(|serial| self.try_again(serial));
            while !self.fetcher.queues[class].is_empty()
                && let Some(operator) = self.fetcher.best_idle(class, now_ms)
            {
                let (mut handles, mut requests) = (Vec::new(), Vec::new());
                while handles.len() + MAX_REQUEST_HANDLES <= MAX_VALUES
                    && let Some(((_, serial), _)) = self.fetcher.queues[class].pop_sharing(Flow::siblings)
                {
                    let entry = self.entries.get_mut(&serial).expect("only an open entry is in line");
                    handles.extend(&entry.signed.request.handles);
                    requests.push((serial, entry.signed.request.handles.len()));
                    entry.tries.calls += 1;
                    // At the end of a long line, every request would otherwise stop waiting just after it was asked for.
                    if entry.tries.calls == 1
                        && are_values_coming
                        && entry.tries.ends_ms < now_ms + 2 * overdue_ms
                    {
                        self.wait_for_values(serial, now_ms);
                    }
                }
                self.fetcher.sources[class][operator].call =
                    Some(OpenCall { requests, sent_ms: now_ms, is_overdue: false });
                self.actions.push(Action::Fetch(Fetch { operator, handles, class, reply: Vec::new() }));
            }
        }
    }
}
