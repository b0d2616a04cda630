//! The open reads, and every decision about them. No IO and no clock: calls, blocks, votes and replies go in, and
//! [`Action`]s and messages come out.
//!
//! ```text
//!                     direct --------------+
//! call -> Screening ->                     v
//!                     ledger -> Relaying -> Searching -> Queued -> Asked -> Served
//!                                          (and finality)
//! ```
//!
//! Only gateways wait. A read costs nothing but memory until its values are here and its block is final, and goes to key
//! nodes only when nine of them have room. A copy of a read that another gateway has is [held](copies) on its way.
//! Whenever it is unclear where a read stands, it starts over: the ledger knows.

mod admission;
mod answers;
mod backlog;
mod call;
mod copies;
mod dispatch;
mod lane;
mod link;
mod relaying;
mod screening;
mod stats;
mod unscreened;
mod values;

use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;

use foldhash::HashMap;
use veilpay_fair::MemberQueue;
use veilpay_protocol::gateway::{Problem, ProblemKind, SealedShares};
use veilpay_protocol::shares::Values;
use veilpay_protocol::{Address, Block, ChainUpdate, Class, Network, RequestId};
use veilpay_reads::{Flow, LedgerIndex, Marks};

use admission::Admission;
pub use admission::too_many;
pub use answers::{Cursor, Progress};
use backlog::{Backlog, Place, Wait};
use call::Way;
pub use call::{Call, ReadKey};
use copies::Copies;
pub use dispatch::SharesCall;
use dispatch::{Asked, Dispatcher};
pub use lane::{Lane, PerLane};
use screening::Screener;
pub use screening::{Screening, Verdict, Verdicts};
use stats::Stats;
pub use stats::Status;
pub use values::{Fetch, OperatorVotes, Wanted};
use values::{Finder, SearchId};

use crate::Settings;
pub use crate::relayer::Batch;
use crate::relayer::{Relayer, Serial};

/// How often [`RequestPool::poll`] should be called. What comes in between goes out together.
pub const POLL_MS: u64 = 10;
/// News that opens nothing, such as a stage, reaches a caller after this long, by when it is often moot. Key nodes
/// that refused are asked again at the same time. The wait doubles with each review of a read, but that is the
/// doing of key nodes that may be bad. So it does not hold up what the ledger says.
const FIRST_REVIEW_MS: u64 = 250;
const MAX_DOUBLINGS: u32 = 6;
/// Among payslips that were passed over, age counts only in such steps. Otherwise those whose readers ask again would go
/// by their payments, whether or not the reader is about to leave once more.
const PAYSLIP_AGE_STEP_MS: u64 = 60_000;
/// A payment has a few grants, and one mark.
const MARKS_DIVISOR: u64 = 4;

/// Tenants take turns, and no [reader](Route::reader) can take all of its tenant's.
type ReaderQueue<K> = MemberQueue<Flow, Option<Address>, K>;

/// What the pool wants done.
#[derive(Debug)]
pub enum Action {
    /// The read's callers should take its [`Progress`].
    Notify(ReadKey),
    /// The read is closed, and its callers should be told why.
    Refuse(ReadKey, Problem),
    /// Ask the ledger about these reads. It must come back through [`RequestPool::on_screened`].
    Screen(Screening),
    /// Ask an operator for values. It must come back through [`RequestPool::on_fetched`].
    Fetch(Fetch),
    /// Call a key node. It must come back through [`RequestPool::on_shares`].
    Ask(SharesCall),
    /// Send one transaction. It must come back through [`RequestPool::on_landed`] or [`RequestPool::on_not_sent`].
    Submit(Batch),
}

#[derive(Debug)]
struct Entry {
    /// Its `hedge` is the fewest gateways that any caller has asked before this one.
    call: Call,
    cost: u64,
    /// The network addresses that brought it. Whenever it is screened, it waits at the least crowded.
    callers: BTreeSet<IpAddr>,
    opened_ms: u64,
    /// From when it could have been answered here: its arrival, finality, or the end of a long wait for operators.
    since_ms: u64,
    /// How long it took to be admitted.
    screening_ms: u64,
    phase: Phase,
    /// None while it is being screened.
    route: Option<Route>,
    values: Option<Arc<Values>>,
    /// When it was let out from among the copies.
    released_ms: Option<u64>,
    asked: Asked,
    /// They are sealed, so a gateway cannot tell right from wrong. The reader judges.
    shares: Vec<SealedShares>,
    reviews: u32,
    review_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Screening,
    /// For a block to hold it.
    Relaying,
    /// For its values.
    Searching(SearchId),
    /// It has them, and waits for finality.
    Unsettled,
    /// As a copy.
    Held,
    /// In its lane's backlog.
    Queued,
    Asked,
    Served,
}

/// Decided once, when a read is admitted.
#[derive(Clone, Copy, Debug)]
struct Route {
    class: Class,
    flow: Flow,
    /// Whom it counts against within its flow. Payslips count against nobody, and so keep their order. So do requests
    /// from the ledger, since anyone can bring those again.
    reader: Option<Address>,
    basis: Basis,
    /// The time by which it stands in its flow: that of its arrival, or as much later as it was old by then.
    stands_ms: u64,
}

/// What allows a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Basis {
    /// Permanent grants, which all hold from this block on.
    Grant(u64),
    /// Permanent grants from before the recent blocks, which the ledger showed at a final one.
    OldGrant,
    /// The block that holds its request, once there is one.
    Ledger(Option<u64>),
}

impl Entry {
    fn route(&self) -> Route {
        self.route.expect("it has been admitted")
    }

    fn place_in_backlog(&self, serial: Serial) -> Place {
        (self.route().stands_ms + self.released_ms.map_or(0, |at_ms| at_ms - self.opened_ms), serial)
    }

    fn wait(&self) -> Wait {
        let mut setback_ms = self.route().stands_ms - self.opened_ms;
        if self.route().class == Class::Awaited {
            setback_ms -= setback_ms % PAYSLIP_AGE_STEP_MS;
        }
        Wait { since_ms: self.released_ms.unwrap_or(self.since_ms), setback_ms }
    }

    /// The block that must be final before any answer can exist.
    fn block(&self) -> Option<u64> {
        match self.route?.basis {
            Basis::Grant(block) | Basis::Ledger(Some(block)) => Some(block),
            Basis::OldGrant | Basis::Ledger(None) => None,
        }
    }

    /// The Unix second from which it is too late, and which of the pool's expiries has it.
    fn expiry(&self) -> (u64, usize) {
        match &self.call.way {
            Way::Direct(direct) => (direct.permit.permit.expires_at, 0),
            Way::Ledger(_, signed) => (signed.request.expiry.saturating_add(1), 1),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Review,
    HeadStartEnds,
    Rescreen,
}

/// Times are milliseconds on any clock that never runs backward.
#[derive(Debug)]
pub struct RequestPool {
    threshold: usize,
    key_nodes: usize,
    entries: HashMap<Serial, Entry>,
    serials: HashMap<ReadKey, Serial>,
    last_serial: Serial,
    /// The entries that rest on each block that is not final.
    unsettled: BTreeSet<(u64, Serial)>,
    /// Of direct reads, and of admitted requests that are in no block.
    expiries: [BTreeSet<(u64, Serial)>; 2],
    /// The entries whose requests are in no block. Of those with the same request, the relayer has the first.
    relayed: BTreeSet<(RequestId, Serial)>,
    timers: BTreeSet<(u64, Serial, Timer)>,
    index: LedgerIndex,
    head_timestamp: u64,
    /// Those of the blocks that are not final, with their numbers.
    timestamps: VecDeque<(u64, u64)>,
    /// What permits are held against: the later of the clock and the final block's time, in Unix seconds.
    time_s: u64,
    polled_ms: u64,
    admission: Admission,
    screener: Screener,
    relayer: Relayer,
    finder: Finder,
    copies: PerLane<Copies>,
    backlogs: PerLane<Backlog>,
    dispatcher: Dispatcher,
    stats: Stats,
    actions: Vec<Action>,
}

impl RequestPool {
    pub fn new(network: &Network, settings: Settings) -> Self {
        Self {
            threshold: network.key_nodes.threshold,
            key_nodes: network.key_nodes.len(),
            entries: HashMap::default(),
            serials: HashMap::default(),
            last_serial: 0,
            unsettled: BTreeSet::new(),
            expiries: Default::default(),
            relayed: BTreeSet::new(),
            timers: BTreeSet::new(),
            index: LedgerIndex::new(settings.grants, settings.grants / MARKS_DIVISOR),
            head_timestamp: 0,
            timestamps: VecDeque::new(),
            time_s: 0,
            polled_ms: 0,
            admission: Admission::new(settings),
            screener: Screener::default(),
            relayer: Relayer::new(settings),
            finder: Finder::new(network),
            copies: PerLane::default(),
            backlogs: PerLane::default(),
            dispatcher: Dispatcher::new(network),
            stats: Stats::default(),
            actions: Vec::new(),
        }
    }

    pub fn marks(&self) -> Marks {
        self.index.marks()
    }

    /// The read's last caller has gone.
    pub fn close(&mut self, key: ReadKey) {
        let Some(&serial) = self.serials.get(&key) else { return };
        let entry = &self.entries[&serial];
        if entry.call.hedge == 0 && entry.phase != Phase::Served {
            if entry.phase == Phase::Asked {
                let waited_ms = self.polled_ms.saturating_sub(entry.since_ms);
                self.backlogs[entry.route().lane()].departures.on_abandoned(waited_ms);
            }
            self.screener.on_abandoned(entry, serial, self.polled_ms);
        }
        self.remove(serial);
    }

    pub fn on_chain(&mut self, update: &ChainUpdate, now_ms: u64) {
        self.stats.on_chain(update);
        match update {
            ChainUpdate::Commit(block) => {
                self.head_timestamp = block.timestamp;
                self.timestamps.push_back((block.number, block.timestamp));
                self.index.learn(block);
                self.finder.roots.learn(block);
                self.on_requests(block, now_ms);
                self.apply_verdicts(now_ms);
                while let Some(&(_, serial)) = self.expiries[1].first().filter(|it| it.0 <= block.timestamp) {
                    self.start_over(serial, 0, now_ms);
                }
            }
            ChainUpdate::Revert(block) => {
                self.timestamps.pop_back();
                self.index.revert(block);
                for (_, serial) in self.unsettled.split_off(&(block.number, 0)) {
                    self.start_over(serial, 0, now_ms);
                }
            }
            ChainUpdate::Finalize(block) => {
                while let Some((_, timestamp)) = self.timestamps.pop_front_if(|it| it.0 <= block.number) {
                    self.pass_time(timestamp);
                }
                let later = self.unsettled.split_off(&(block.number + 1, 0));
                for (_, serial) in std::mem::replace(&mut self.unsettled, later) {
                    let entry = self.entries.get_mut(&serial).expect("an unsettled entry is open");
                    entry.since_ms = now_ms;
                    if entry.phase == Phase::Unsettled {
                        self.go_on(serial, now_ms);
                    }
                    self.review_within(serial, 0, now_ms);
                }
            }
        }
    }

    /// Takes the clock, in Unix seconds. No block may come to say that a permit has expired.
    pub fn pass_time(&mut self, time_s: u64) {
        self.time_s = self.time_s.max(time_s);
        while let Some(&(_, serial)) = self.expiries[0].first().filter(|it| it.0 <= self.time_s) {
            self.refuse(serial, Problem::new(ProblemKind::Expired, "the permit has expired"));
        }
    }

    /// Takes final blocks from before the start, the newest first. Returns whether it has room for older ones.
    pub fn recall(&mut self, block: &Block) -> bool {
        self.finder.roots.learn(block);
        self.index.recall_payslips(block)
    }

    /// Gives their class to the payslips that were admitted before their blocks were recalled. It looks at every read.
    pub fn reclass_recalled(&mut self, now_ms: u64) {
        let marks = self.index.marks();
        let mistaken = self.entries.iter().filter(|(_, entry)| {
            entry.route.is_some_and(|it| it.class == Class::Covered && it.basis == Basis::OldGrant)
                && !matches!(entry.phase, Phase::Asked | Phase::Served)
                && marks.await_reads_of(entry.call.way.handles())
        });
        let mut mistaken: Vec<_> = mistaken.map(|(&serial, _)| serial).collect();
        mistaken.sort_unstable();
        mistaken.into_iter().for_each(|serial| self.start_over(serial, 0, now_ms));
    }

    /// Lets time pass. Afterwards, send what the operators' streams have room for.
    pub fn poll(&mut self, now_ms: u64) {
        let passed_ms = now_ms - std::mem::replace(&mut self.polled_ms, now_ms);
        while let Some(&(_, serial, timer)) = self.timers.first().filter(|&&(due_ms, ..)| due_ms <= now_ms) {
            self.timers.pop_first();
            match (timer, self.entries.get(&serial).map(|entry| entry.phase)) {
                (Timer::Review, Some(_)) => self.review(serial, now_ms),
                (Timer::Rescreen, Some(Phase::Searching(_))) => self.start_over(serial, 0, now_ms),
                (Timer::HeadStartEnds, Some(Phase::Held)) => self.queue_copy(serial, now_ms),
                _ => {}
            }
        }
        self.poll_screening(passed_ms, now_ms);
        self.poll_key_nodes(passed_ms, now_ms);
        self.actions.extend(self.finder.poll(now_ms).into_iter().map(Action::Fetch));
        self.poll_relayer(now_ms);
    }

    /// Take them after every use of the pool. A refusal that came late would end the next call for its read too.
    pub fn take_actions(&mut self) -> Vec<Action> {
        std::mem::take(&mut self.actions)
    }

    pub fn status(&self, ready: bool, now_ms: u64) -> Status {
        let status =
            self.stats.status(ready, self.entries.len(), self.dispatcher.up().iter().collect(), now_ms);
        Status { operators_withholding: self.finder.withholders(now_ms), ..status }
    }

    /// The block that allows the read is known. Its values are sought at once, so that they are here by finality.
    fn on_allowed(&mut self, serial: Serial, now_ms: u64) {
        let entry = &self.entries[&serial];
        let unsettled = entry.block().filter(|&block| block > self.stats.finalized);
        self.unsettled.extend(unsettled.map(|block| (block, serial)));
        // An old value waits for nothing else, so a copy is not even fetched until its turn. A flood's newer values
        // are not sought until the head start has ended, since votes cost most of what an answer does.
        let can_wait = entry.route().lane() == Lane::Narrow || self.is_recorded(entry.route());
        if entry.call.hedge > 0 && unsettled.is_none() && can_wait {
            self.hold_copy(serial, now_ms);
        } else {
            self.go_on(serial, now_ms);
        }
        self.review_soon(serial, now_ms);
    }

    /// Takes an allowed read, which waits nowhere at this moment, as far as it can go.
    fn go_on(&mut self, serial: Serial, now_ms: u64) {
        if self.entries[&serial].values.is_none() && !self.seek_values(serial) {
            return;
        }
        let entry = self.entries.get_mut(&serial).expect("only an open entry goes on");
        let route = entry.route();
        if entry.block().is_some_and(|block| block > self.stats.finalized) {
            entry.phase = Phase::Unsettled;
        } else if entry.call.hedge > 0 && entry.released_ms.is_none() {
            self.hold_copy(serial, now_ms);
        } else {
            entry.phase = Phase::Queued;
            self.backlogs[route.lane()].push(route, entry.place_in_backlog(serial), entry.cost);
            // Whoever has asked for a payslip four times comes here next.
            if route.lane() == Lane::Narrow && self.backlogs[Lane::Awaited].are_readers_leaving() {
                self.backlogs[Lane::Narrow].departures.expect_readers_to_leave();
            }
        }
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
        entry.review_ms = None;
        self.actions.push(Action::Notify(entry.call.key));
        self.ask_again(serial, now_ms);
    }

    /// Treats a read as if it had just come, and had been reviewed this often. It keeps the shares that it has.
    fn start_over(&mut self, serial: Serial, reviews: u32, now_ms: u64) {
        if let Some(entry) = self.remove(serial) {
            self.arrive(Entry { reviews, ..entry }, now_ms);
        }
    }

    /// No refusal is remembered: access may be granted in the very next block.
    fn refuse(&mut self, serial: Serial, problem: Problem) {
        if let Some(entry) = self.remove(serial) {
            self.stats.refused(problem.error);
            self.actions.push(Action::Refuse(entry.call.key, problem));
        }
    }

    /// Takes an entry out of every queue, and returns it as it was when it came.
    fn remove(&mut self, serial: Serial) -> Option<Entry> {
        let entry = self.entries.remove(&serial)?;
        let (expiry, kind) = entry.expiry();
        self.serials.remove(&entry.call.key);
        self.expiries[kind].remove(&(expiry, serial));
        entry.block().inspect(|&block| _ = self.unsettled.remove(&(block, serial)));
        entry.review_ms.inspect(|&due_ms| _ = self.timers.remove(&(due_ms, serial, Timer::Review)));
        if let Some(route) = entry.route {
            self.admission.remove(route, serial);
            self.copies[route.lane()].forget(&entry, serial);
        }
        match entry.phase {
            Phase::Screening => self.screener.remove(serial),
            Phase::Relaying => self.stop_relaying(&entry, serial),
            Phase::Searching(search) => self.finder.leave(search, serial),
            Phase::Queued => {
                self.backlogs[entry.route().lane()].remove(entry.route(), entry.place_in_backlog(serial));
            }
            Phase::Asked => self.dispatcher.forget(entry.route().lane(), serial),
            Phase::Unsettled | Phase::Held | Phase::Served => {}
        }
        let (route, values, released_ms, asked, review_ms) = Default::default();
        Some(Entry { phase: Phase::Screening, route, values, released_ms, asked, review_ms, ..entry })
    }

    /// How many key nodes may be bad.
    fn tolerated(&self) -> usize {
        self.key_nodes - self.threshold
    }
}

pub(crate) fn rate_limited(message: &str, retry_after_ms: u64) -> Problem {
    Problem { retry_after_ms: Some(retry_after_ms), ..Problem::new(ProblemKind::RateLimited, message) }
}
