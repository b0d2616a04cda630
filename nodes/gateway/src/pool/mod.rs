//! The open requests, and every decision about them. No IO and no clock: calls, blocks and pushes go in, and
//! [`Action`]s and messages come out.
//!
//! ```text
//!                     direct ------------------------------+
//! call -> Screening ->                                     v
//!                     ledger ------------------> Relaying -> [Hedging] -> [Fetching] -> Subscribed
//! ```
//!
//! A request is open until its last caller hangs up, and costs only memory while it waits. Only one for which another
//! gateway was asked first watches and hedges. Whenever it is unclear where a request stands, it starts over: the
//! ledger knows.

mod admission;
mod answers;
mod backlog;
mod hedges;
mod lane;
mod link;
mod load;
mod recall;
mod relaying;
mod screening;
mod seen;
mod selection;
mod stats;
mod subscriptions;
mod transit;
mod unscreened;
mod values;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use veilpay_fair::MemberQueue;
use veilpay_protocol::checkpoint::ProvedValue;
use veilpay_protocol::gateway::{HEDGE_STEP_MS, Problem, ProblemKind};
use veilpay_protocol::{Address, ChainUpdate, Class, Network, PerClass, RequestId, SignedRequest};
use veilpay_reads::{Flow, GrantKeys, LedgerIndex, Marks};

use admission::Admission;
pub use admission::{Call, Signature, too_many};
use answers::Answers;
pub use answers::{Cursor, Progress};
use backlog::{Backlog, Place, Wait};
use hedges::{Age, Hedges};
pub use lane::{Lane, PerLane};
use link::Link;
use screening::Screener;
pub use screening::{Screening, Verdict, Verdicts};
use stats::Stats;
pub use stats::Status;
use subscriptions::Asked;
pub use values::Fetch;
use values::ValueFetcher;

use crate::Settings;
pub use crate::relayer::Batch;
use crate::relayer::{Relayer, Serial};

/// How often [`RequestPool::poll`] should be called. What comes in between goes out together.
pub const POLL_MS: u64 = 10;
/// News that opens nothing, such as a stage, reaches a caller after this long, by when it is often moot. Key nodes
/// that refused are asked again at the same time. The wait doubles with each review of a request, but that is the
/// doing of key nodes that may be bad. So it does not hold up what the ledger says, or more key nodes than may be bad.
const FIRST_REVIEW_MS: u64 = 250;
const MAX_DOUBLINGS: u32 = 6;
/// Wherever there is a backlog, a hedged call stands in it as if it had come this much later. If the gateway that was
/// asked first is honest, it serves the reader meanwhile, so being slow does not triple the work.
const HEDGE_SETBACK_MS: u64 = 5_000;
/// Among payslips that were passed over, age counts only in such steps. Otherwise those whose readers ask again would go
/// by their payments, whether or not the reader is about to leave once more.
const PAYSLIP_AGE_STEP_MS: u64 = 60_000;
/// A gateway forgets a mark well before key nodes do. Otherwise it would send them old payslips whose marks they must
/// first read from the ledger again, and new payslips would wait behind those.
const MARKS_DIVISOR: u64 = 4;

/// Tenants take turns, and no [reader](Route::reader) can take all of its tenant's.
type ReaderQueue<K> = MemberQueue<Flow, Option<Address>, K>;

/// The time by which a call stands in a queue.
pub fn queued_ms(arrived_ms: u64, hedge: u8) -> u64 {
    arrived_ms + u64::from(hedge) * HEDGE_SETBACK_MS
}

/// What the pool wants done.
#[derive(Debug)]
pub enum Action {
    /// The request's callers should take [`RequestPool::next_update`].
    Notify(RequestId),
    /// The request is closed, and its callers should be told why.
    Refuse(RequestId, Problem),
    /// Ask the ledger about these requests. It must come back through [`RequestPool::on_screened`].
    Screen(Screening),
    /// Ask an operator for old values.
    Fetch(Fetch),
    /// Send one transaction. It must come back through [`RequestPool::on_landed`] or [`RequestPool::on_not_sent`].
    Submit(Batch),
}

#[derive(Debug)]
struct Entry {
    id: RequestId,
    signed: Arc<SignedRequest>,
    /// The request's. Each answer needs it, and should not have to fetch the request from memory.
    cost: u64,
    grant_keys: GrantKeys,
    /// The network addresses that brought it. Whenever it is screened, it waits at the least crowded.
    callers: BTreeSet<IpAddr>,
    /// The fewest gateways that any caller has asked before this one.
    hedge: u8,
    opened_ms: u64,
    /// From when it could have been answered here: its arrival or finality, whichever was later.
    since_ms: u64,
    /// How long it took to be admitted.
    screening_ms: u64,
    /// Set once a review finds a first call unanswered.
    late_as: Option<Age>,
    phase: Phase,
    /// None while it is being screened.
    route: Option<Route>,
    /// All of its values or none.
    values: Vec<ProvedValue>,
    tries: values::Tries,
    asked: Asked,
    answers: Answers,
    reviews: u32,
    /// How often more key nodes than may be bad have denied it.
    denials: u32,
    review_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Screening,
    /// For a block to hold it.
    Relaying,
    /// For finality, and then for the head start of the gateways that were asked first, which grows with this gateway's own waits.
    Hedging,
    /// For an operator to send its values.
    Fetching,
    Subscribed,
}

/// Decided once, when a request is admitted.
#[derive(Clone, Copy, Debug)]
struct Route {
    class: Class,
    flow: Flow,
    /// Whom it counts against within its flow. Payslips count against nobody, and so keep their order. So do requests
    /// that have had a turn as replays before, which makes them all one reader.
    reader: Option<Address>,
    basis: Basis,
    /// The time by which it stands in its flow: that of its arrival, or for a payslip as much later as it was old by
    /// then. Whoever has seen a request can bring it again, and that must not hold up a new payslip.
    stands_ms: u64,
    /// It was admitted before. That is not its reader's doing, for all that the gateway knows.
    is_replay: bool,
}

/// What allows a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Basis {
    /// Permanent grants, of which the newest is in this block.
    Grant(u64),
    /// Permanent grants from before the recent blocks, which the ledger showed at this block.
    OldGrant(u64),
    /// The block that holds it, once there is one.
    Ledger(Option<u64>),
}

impl Entry {
    fn place_in_backlog(&self, serial: Serial) -> Place {
        (queued_ms(self.route.map_or(self.opened_ms, |route| route.stands_ms), self.hedge), serial)
    }

    fn wait(&self, finalized: u64) -> Wait {
        let since_ms = self.block().is_none_or(|block| block <= finalized).then_some(self.since_ms);
        let mut age_ms = self.route.map_or(0, |route| route.stands_ms - self.opened_ms);
        if self.route.is_some_and(|route| route.class == Class::Awaited) {
            age_ms -= age_ms % PAYSLIP_AGE_STEP_MS;
        }
        Wait { since_ms, setback_ms: queued_ms(age_ms, self.hedge) }
    }

    /// The block that must be final before any answer can exist.
    fn block(&self) -> Option<u64> {
        match self.route?.basis {
            Basis::Grant(block) | Basis::Ledger(Some(block)) => Some(block),
            Basis::OldGrant(_) | Basis::Ledger(None) => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Review,
    MayBeItsTurn,
    FetchEnds,
    Stragglers,
    AskTheRest,
    Lingers,
}

/// Times are milliseconds on any clock that never runs backward.
#[derive(Debug)]
pub struct RequestPool {
    epoch: u32,
    threshold: usize,
    key_nodes: usize,
    entries: HashMap<Serial, Entry>,
    serials: HashMap<RequestId, Serial>,
    last_serial: Serial,
    /// The entries that rest on each block that is not final.
    unsettled: BTreeSet<(u64, Serial)>,
    /// The admitted entries that are in no block, by the time at which they expire.
    expiries: BTreeSet<(u64, Serial)>,
    timers: BTreeSet<(u64, Serial, Timer)>,
    index: LedgerIndex,
    head_timestamp: u64,
    polled_ms: u64,
    admission: Admission,
    screener: Screener,
    relayer: Relayer,
    fetcher: ValueFetcher,
    /// Subscribed requests that are in no key node's queue yet.
    backlogs: PerLane<Backlog>,
    hedges: Hedges,
    /// Those that have been fetched, and wait for key nodes.
    old_values: PerClass<HashSet<Serial>>,
    /// The wants that have been sent for first calls, and for hedged ones.
    asks: PerLane<[u64; 2]>,
    /// By key node.
    links: PerLane<Vec<Link>>,
    /// Requests that have a threshold of answers, and got one since the last poll.
    answered: BTreeMap<Serial, RequestId>,
    stats: Stats,
    actions: Vec<Action>,
}

impl RequestPool {
    pub fn new(network: &Network, settings: Settings) -> Self {
        Self {
            epoch: network.key_nodes.epoch,
            threshold: network.key_nodes.threshold,
            key_nodes: network.key_nodes.len(),
            entries: HashMap::default(),
            serials: HashMap::default(),
            last_serial: 0,
            unsettled: BTreeSet::new(),
            expiries: BTreeSet::new(),
            timers: BTreeSet::new(),
            index: LedgerIndex::new(settings.grants, settings.grants / MARKS_DIVISOR),
            head_timestamp: 0,
            polled_ms: 0,
            admission: Admission::new(settings),
            screener: Screener::default(),
            relayer: Relayer::new(settings),
            fetcher: ValueFetcher::new(network.operators.len()),
            backlogs: PerLane::default(),
            hedges: Hedges::default(),
            old_values: PerClass::default(),
            asks: PerLane::default(),
            links: PerLane::new(|_| network.key_nodes.iter().map(|_| Link::default()).collect()),
            answered: BTreeMap::new(),
            stats: Stats::default(),
            actions: Vec::new(),
        }
    }

    pub fn marks(&self) -> Marks {
        self.index.marks()
    }

    /// For a caller who joins a request, and may have missed its news.
    pub fn notify_if_open(&mut self, id: RequestId) {
        self.actions.extend(self.serials.contains_key(&id).then_some(Action::Notify(id)));
    }

    /// None for best effort, and until the request is admitted.
    pub fn covered_flow(&self, id: RequestId) -> Option<Flow> {
        let route = self.entries[self.serials.get(&id)?].route?;
        (route.class != Class::BestEffort).then_some(route.flow)
    }

    /// The request's last caller has gone.
    pub fn close(&mut self, id: RequestId) {
        let Some(&serial) = self.serials.get(&id) else { return };
        let entry = &self.entries[&serial];
        let is_at_key_nodes = !entry.asked.chosen.is_empty() && entry.answers.len() < self.threshold;
        if let Some(route) = entry.route.filter(|_| is_at_key_nodes && entry.hedge == 0) {
            self.backlogs[route.lane()]
                .departures
                .on_abandoned(self.polled_ms.saturating_sub(entry.since_ms));
        }
        if entry.hedge == 0 && entry.answers.len() < self.threshold {
            self.screener.on_abandoned(entry, serial, self.polled_ms);
        }
        self.remove(serial);
    }

    pub fn on_chain(&mut self, update: &ChainUpdate, now_ms: u64) {
        self.stats.on_chain(update);
        match update {
            ChainUpdate::Commit(block) => {
                self.head_timestamp = block.timestamp;
                self.index.learn(block);
                self.fetcher.roots.learn(block);
                self.on_requests(block, now_ms);
                self.apply_verdicts(now_ms);
                while let Some(&(_, serial)) =
                    self.expiries.first().filter(|(expiry, _)| *expiry < block.timestamp)
                {
                    self.start_over(serial, 0, now_ms);
                }
            }
            ChainUpdate::Revert(block) => {
                self.index.revert(block);
                for (_, serial) in self.unsettled.split_off(&(block.number, 0)) {
                    self.start_over(serial, 0, now_ms);
                }
            }
            ChainUpdate::Finalize(block) => {
                let later = self.unsettled.split_off(&(block.number + 1, 0));
                for (_, serial) in std::mem::replace(&mut self.unsettled, later) {
                    let Some(entry) = self.entries.get_mut(&serial) else { continue };
                    entry.since_ms = now_ms;
                    if entry.phase == Phase::Hedging {
                        let ends_ms = now_ms + u64::from(entry.hedge) * HEDGE_STEP_MS;
                        self.timers.insert((ends_ms, serial, Timer::MayBeItsTurn));
                    }
                    self.review_within(serial, 0, now_ms);
                }
            }
        }
    }

    /// Lets time pass. Afterwards, send what the key nodes' streams have room for.
    pub fn poll(&mut self, now_ms: u64) {
        let passed_ms = now_ms - std::mem::replace(&mut self.polled_ms, now_ms);
        for lane in Lane::ALL {
            self.links[lane].iter_mut().for_each(|link| link.pass(passed_ms));
        }
        while let Some(&(_, serial, timer)) = self.timers.first().filter(|&&(due_ms, ..)| due_ms <= now_ms) {
            self.timers.pop_first();
            match (timer, self.entries.get(&serial).map(|entry| entry.phase)) {
                (Timer::Review, Some(_)) => self.review(serial, now_ms),
                (Timer::MayBeItsTurn, Some(Phase::Hedging)) => self.subscribe_in_turn(serial, 0, now_ms),
                (Timer::FetchEnds, Some(Phase::Fetching))
                    if now_ms >= self.entries[&serial].tries.ends_ms =>
                {
                    self.join_backlog(serial)
                }
                (Timer::Stragglers, Some(_)) => self.replace_stragglers(serial, now_ms),
                (Timer::AskTheRest, Some(_)) => self.ask_the_rest(serial, now_ms),
                (Timer::Lingers, Some(_)) => self.on_lingering(serial),
                _ => {}
            }
        }
        self.poll_overdue();
        self.poll_screening(passed_ms, now_ms);
        self.poll_fetches(now_ms);
        self.actions.extend(std::mem::take(&mut self.answered).into_values().map(Action::Notify));
        self.poll_relayer(now_ms);
    }

    /// Take them after every use of the pool. A refusal that came late would end the next call for its request too.
    pub fn take_actions(&mut self) -> Vec<Action> {
        std::mem::take(&mut self.actions)
    }

    pub fn status(&self, ready: bool, now_ms: u64) -> Status {
        self.stats.status(ready, self.entries.len(), self.reachable(Lane::Awaited).iter().collect(), now_ms)
    }

    /// The block that allows the request is known. An answer can exist once that is final.
    fn on_allowed(&mut self, serial: Serial, now_ms: u64) {
        let entry = self.entries.get_mut(&serial).expect("only an open entry is allowed");
        let unsettled = entry.block().filter(|&block| block > self.stats.finalized);
        self.unsettled.extend(unsettled.map(|block| (block, serial)));
        // A caller that comes after finality has itself given the other gateways their head start.
        if unsettled.is_some() && entry.hedge > 0 {
            entry.phase = Phase::Hedging;
        } else {
            self.subscribe_in_turn(serial, HEDGE_STEP_MS, now_ms);
        }
        self.review_soon(serial, now_ms);
    }

    fn review_soon(&mut self, serial: Serial, now_ms: u64) {
        if let Some(entry) = self.entries.get(&serial) {
            self.review_within(serial, entry.reviews, now_ms);
        }
    }

    fn review_within(&mut self, serial: Serial, doublings: u32, now_ms: u64) {
        let due_ms = now_ms + (FIRST_REVIEW_MS << doublings.min(MAX_DOUBLINGS));
        let is_sooner = |entry: &&mut Entry| entry.review_ms.is_none_or(|later_ms| due_ms < later_ms);
        let Some(entry) = self.entries.get_mut(&serial).filter(is_sooner) else { return };
        if let Some(later_ms) = entry.review_ms.replace(due_ms) {
            self.timers.remove(&(later_ms, serial, Timer::Review));
        }
        self.timers.insert((due_ms, serial, Timer::Review));
    }

    fn review(&mut self, serial: Serial, now_ms: u64) {
        let entry = self.entries.get_mut(&serial).expect("only an open entry is reviewed");
        (entry.reviews, entry.review_ms) = (entry.reviews + 1, None);
        self.actions.push(Action::Notify(entry.id));
        self.note_if_late(serial);
        self.ask_again(serial, now_ms);
    }

    /// Treats a request as if it had just come, and had been reviewed this often.
    fn start_over(&mut self, serial: Serial, reviews: u32, now_ms: u64) {
        if let Some(entry) = self.remove(serial) {
            self.arrive(Entry { reviews, ..entry }, now_ms);
        }
    }

    /// No refusal is remembered: access may be granted in the very next block.
    fn refuse(&mut self, serial: Serial, problem: Problem) {
        if let Some(entry) = self.remove(serial) {
            self.stats.refused(problem.error);
            self.actions.push(Action::Refuse(entry.id, problem));
        }
    }

    /// Takes an entry out of every queue, and returns it as it was when it came.
    fn remove(&mut self, serial: Serial) -> Option<Entry> {
        let entry = self.entries.remove(&serial)?;
        self.serials.remove(&entry.id);
        self.expiries.remove(&(entry.signed.request.expiry, serial));
        match entry.route {
            None => self.screener.remove(serial),
            Some(route) => {
                self.admission.remove(route, serial);
                self.relayer.leave(serial, self.polled_ms);
                self.unsubscribe(&entry, route, serial);
            }
        }
        Some(Entry {
            phase: Phase::Screening,
            route: None,
            late_as: None,
            asked: Asked::default(),
            review_ms: None,
            ..entry
        })
    }

    /// How many key nodes may be bad.
    fn tolerated(&self) -> usize {
        self.key_nodes - self.threshold
    }
}

pub(crate) fn rate_limited(message: &str, retry_after_ms: u64) -> Problem {
    Problem { retry_after_ms: Some(retry_after_ms), ..Problem::new(ProblemKind::RateLimited, message) }
}
