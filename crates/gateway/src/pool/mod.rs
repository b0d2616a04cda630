//! The open requests, and every decision about them. No IO and no clock: calls, blocks and replies go in, and
//! [`Action`]s come out.
//!
//! ```text
//!                      direct ---------------------------------+
//! call -> screening -> [Deferred]                              v
//!                      ledger -> [Watching] -> Queued -> Sent -> NotFinal -> [StandingBy] -> Serving
//! ```
//!
//! Only best-effort requests are deferred, and only those for which another gateway was asked first watch and
//! stand by. Whenever it is unclear where a request stands, it is closed and its calls are screened again: the
//! ledger knows.

mod admission;
mod answers;
mod bucket;
mod chain;
mod congestion;
mod fair;
mod key_node;
mod places;
mod polls;
mod recent;
mod screening;
mod serving;
mod stats;
mod submission;
#[cfg(test)]
mod tests;
mod unscreened;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use veilpay_protocol::gateway::{DecryptReply, Problem, ProblemKind};
use veilpay_protocol::{Network, RequestId, SignedRequest};

use admission::{Admission, Charge};
use answers::{Answers, Nodes};
pub(crate) use bucket::{Bucket, Buckets, Rate};
use congestion::Congestion;
use key_node::KeyNode;
pub use key_node::{Ask, AskCall};
use places::Places;
use polls::Poll;
pub use polls::{Call, PollId};
use recent::RecentBlocks;
use screening::Screener;
pub use screening::{Screening, Verdict, Verdicts};
use stats::Stats;
pub use stats::Status;
use submission::Submitter;
pub use submission::{Batch, PendingRequests};

use crate::Settings;

/// How often [`RequestPool::tick`] should be called while the pool is not idle. Less often only adds delay.
pub const TICK_MS: u64 = 5;
const SWEEP_INTERVAL_MS: u64 = 1000;
/// How long a request outlives its last poll, while its reader is likely to call again and once it is not.
const KEEP_OPEN_MS: u64 = 15_000;
const KEEP_DONE_MS: u64 = 2000;

/// What the pool wants done. Each but a reply must come back through the method that it names.
#[derive(Debug)]
pub enum Action {
    Reply(PollId, Result<DecryptReply, Problem>),
    /// Ask the ledger about these requests: [`RequestPool::on_screened`].
    Screen(Screening),
    /// See what the gateways have sent that is in no block yet: [`RequestPool::on_pending`].
    ReadPending,
    /// Send one transaction: [`RequestPool::on_landed`] or [`RequestPool::on_not_sent`].
    Submit(Batch),
    /// Call a key node: [`RequestPool::on_shares`].
    Ask(Ask),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Way {
    Direct,
    Ledger,
}

/// Never used twice, so the queues may go on naming entries that are gone.
type EntryId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// For its turn at the rate that all best-effort requests share.
    Deferred,
    /// For another gateway's transaction, since this block was the head.
    Watching {
        since: u64,
    },
    Queued,
    Sent,
    NotFinal,
    /// For another gateway to serve it.
    StandingBy,
    Serving,
}

#[derive(Debug)]
struct Entry {
    id: RequestId,
    signed: Arc<SignedRequest>,
    way: Way,
    /// It goes by the ledger because a caller said so, which binds no other caller.
    is_forced: bool,
    charge: Charge,
    /// The fewest gateways that any caller has asked before this one.
    standby: u8,
    phase: Phase,
    /// The block that holds the request or, on the direct way, the newest of its grants that is recent.
    block: Option<u64>,
    answers: Answers,
    polls: Vec<PollId>,
    opened_ms: u64,
    /// When key nodes were first asked for their final answers.
    asked_ms: u64,
    polled_ms: u64,
    /// Its last caller hung up, or left with all that it needed.
    is_done: bool,
    is_served: bool,
}

impl Entry {
    fn is_wanted(&self) -> bool {
        !self.polls.is_empty() || !self.is_done
    }
}

#[derive(Debug)]
enum Timer {
    StandbyEnds(EntryId),
    AskAgain { key_node: u8, entry: EntryId },
}

#[derive(Debug)]
pub struct RequestPool {
    threshold: usize,
    polls: HashMap<PollId, Poll>,
    deadlines: BTreeSet<(u64, PollId)>,
    entries: HashMap<EntryId, Entry>,
    /// The way is not signed, so one request may be open on both, and neither can hold up the other.
    by_request: HashMap<(RequestId, Way), EntryId>,
    /// The entries that wait for each block to become final.
    by_block: BTreeMap<u64, Vec<EntryId>>,
    timers: BTreeMap<u64, Vec<Timer>>,
    recent: RecentBlocks,
    screener: Screener,
    admission: Admission,
    places: Places,
    submitter: Submitter,
    key_nodes: Vec<KeyNode>,
    congestion: Congestion,
    stats: Stats,
    actions: Vec<Action>,
    last_id: u64,
    head_timestamp: u64,
    next_sweep_ms: u64,
}

impl RequestPool {
    pub fn new(network: &Network, settings: Settings) -> Self {
        Self {
            threshold: network.key_threshold,
            polls: HashMap::new(),
            deadlines: BTreeSet::new(),
            entries: HashMap::new(),
            by_request: HashMap::new(),
            by_block: BTreeMap::new(),
            timers: BTreeMap::new(),
            recent: RecentBlocks::default(),
            screener: Screener::default(),
            admission: Admission::new(settings),
            places: Places::new(settings),
            submitter: Submitter::new(settings),
            key_nodes: network.key_nodes.iter().map(|_| KeyNode::default()).collect(),
            congestion: Congestion::default(),
            stats: Stats::default(),
            actions: Vec::new(),
            last_id: 0,
            head_timestamp: 0,
            next_sweep_ms: 0,
        }
    }

    /// Lets time pass. All but replies start here, so that what arrives between two ticks is done together.
    pub fn tick(&mut self, now_ms: u64) {
        while let Some(due) = self.timers.first_entry().filter(|due| *due.key() <= now_ms) {
            for timer in due.remove() {
                match timer {
                    Timer::StandbyEnds(entry) => self.end_standby(entry, now_ms),
                    Timer::AskAgain { key_node, entry } => self.ask_again(key_node, entry),
                }
            }
        }
        self.end_due_polls(now_ms);
        self.tick_screening(now_ms);
        self.admit_deferred(now_ms);
        self.tick_submission(now_ms);
        self.tick_asks(now_ms);
        if now_ms >= self.next_sweep_ms {
            self.next_sweep_ms = now_ms + SWEEP_INTERVAL_MS;
            self.sweep(now_ms);
        }
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        std::mem::take(&mut self.actions)
    }

    /// Whether ticks may pause until the next call.
    pub fn is_idle(&self) -> bool {
        self.polls.is_empty() && self.entries.is_empty()
    }

    pub fn status(&self, ready: bool, now_ms: u64) -> Status {
        let key_nodes_up = self.key_nodes.iter().filter(|key_node| key_node.is_up).count();
        self.stats.status(ready, key_nodes_up, now_ms)
    }

    fn sweep(&mut self, now_ms: u64) {
        let (mut unwanted, mut expired, mut polled) = (Vec::new(), Vec::new(), Vec::new());
        for (&id, entry) in &self.entries {
            let keep_ms = if entry.is_done { KEEP_DONE_MS } else { KEEP_OPEN_MS };
            if entry.polls.is_empty() && now_ms >= entry.polled_ms + keep_ms {
                unwanted.push(id);
            } else if entry.way == Way::Direct && entry.signed.request.expiry < self.head_timestamp {
                expired.push(id);
            } else if entry.polls.iter().any(|poll| self.polls[poll].seen.is_some()) {
                polled.push(id);
            }
        }
        // The order of a hash map would make a simulation differ from run to run.
        expired.sort_unstable();
        polled.sort_unstable();
        unwanted.into_iter().for_each(|id| drop(self.close(id)));
        expired.into_iter().for_each(|id| self.start_over(id, now_ms));
        // A stage also changes when a key node goes down.
        polled.into_iter().for_each(|id| self.review(id, now_ms));

        let is_open = |id: &EntryId| self.entries.contains_key(id);
        self.key_nodes.iter_mut().for_each(|key_node| key_node.sweep(now_ms, is_open));
        self.admission.sweep(now_ms, is_open);
        self.submitter.sweep(is_open);
        self.screener.sweep(|poll| self.polls.contains_key(poll));
        self.stats.open_requests =
            self.entries.values().filter(|entry| !entry.is_served && entry.is_wanted()).count();
    }

    fn fresh_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Forgets an entry, and returns the polls that were waiting on it.
    fn close(&mut self, id: EntryId) -> Vec<PollId> {
        let Some(entry) = self.entries.remove(&id) else { return Vec::new() };
        self.by_request.remove(&(entry.id, entry.way));
        self.places.release(id, entry.charge);
        entry.polls
    }

    /// No refusal is remembered: access may be granted in the very next block.
    fn refuse(&mut self, id: EntryId, problem: &Problem) {
        self.close(id).into_iter().for_each(|poll| self.refuse_poll(poll, problem.clone()));
    }

    /// Closes an entry, and treats its polls as if they had just come.
    fn start_over(&mut self, id: EntryId, now_ms: u64) {
        self.close(id).into_iter().for_each(|poll| self.arrive(poll, now_ms));
    }

    /// How many key nodes may be bad.
    fn tolerated(&self) -> usize {
        self.key_nodes.len() - self.threshold
    }
}

pub(crate) fn rate_limited(message: &str, retry_after_ms: u64) -> Problem {
    Problem { retry_after_ms: Some(retry_after_ms), ..Problem::new(ProblemKind::RateLimited, message) }
}
