//! The open requests, and every decision about them. No IO and no clock.
//!
//! ```text
//! Unscreened -> Screening -> Queued -> Sent -> Included -> Final
//!     ^             |                    |        |
//!     +-------------|--------------------+--------+   denied in its block, or reorganized away
//!                   +-> refused, or found on the ledger
//! ```
//!
//! Whenever it is unclear where a request stands, it is screened again: the ledger knows.

mod answers;
mod bucket;
mod fair;
mod inclusion;
mod limits;
mod rivals;
mod serving;
mod stats;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, VecDeque};

use tokio::sync::watch;
use veilpay_protocol::gateway::Problem;
use veilpay_protocol::{Address, RequestId, SignedRequest};

use answers::Answers;
pub use answers::Nodes;
pub use bucket::{Bucket, Buckets, Rate};
use fair::FairQueue;
pub use inclusion::{Batch, Screening, Verdict};
pub use limits::rate_limited;
use limits::{Lane, Limits};
pub use serving::{Interest, Round};
use stats::Stats;
pub use stats::Status;

use crate::Settings;

/// Requests that nothing is known of but that their signature is good.
const MAX_UNSCREENED: usize = 32_768;
const MAX_UNSCREENED_PER_READER: usize = 2048;
/// How long a request outlives its last poll, without and with an answer.
const KEEP_OPEN_MS: u64 = 15_000;
const KEEP_SERVED_MS: u64 = 5000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Unscreened,
    Screening,
    Queued,
    Sent,
    Included(u64),
    Final(u64),
}

/// Changes when a poller should look again. It holds a refusal once the request is gone because of one.
pub type Changes = watch::Receiver<Option<Problem>>;

#[derive(Debug)]
struct Entry {
    signed: SignedRequest,
    /// The open request that this one differs from only in its grants. See [`rivals`].
    rival_of: Option<RequestId>,
    phase: Phase,
    /// Whose place it holds, once this gateway has taken on its gas.
    lane: Option<Lane>,
    /// Anyone could have sent it: it is for public handles, or was copied from the ledger.
    is_guest: bool,
    answers: Answers,
    /// The fewest answers that any poller has waited for. Pollers are not woken for less.
    least_need: usize,
    arrived_ms: u64,
    polled_ms: u64,
    /// When answers were first handed out, and whether a poller has had all that it needed.
    handed_out_ms: Option<u64>,
    is_served: bool,
    changes: watch::Sender<Option<Problem>>,
}

impl Entry {
    fn enter(&mut self, phase: Phase) {
        self.phase = phase;
        self.wake();
    }

    fn wake(&self) {
        self.changes.send_modify(|_| ());
    }

    fn is_polled(&self) -> bool {
        self.changes.receiver_count() > 0
    }
}

/// The queues that have gained work.
#[derive(Clone, Copy, Debug, Default)]
pub struct Signals {
    pub screen: bool,
    pub submit: bool,
    /// By [`Round`].
    pub ask: [Nodes; 2],
}

#[derive(Debug)]
pub struct Desk {
    entries: HashMap<RequestId, Entry>,
    max_entries: usize,
    /// At least as many as the entries that are guests. Each sweep counts them anew.
    guests: usize,
    threshold: usize,
    key_nodes: Nodes,
    key_nodes_up: Nodes,
    unscreened: FairQueue<Address, RequestId>,
    limits: Limits,
    /// Requests in blocks that are not final.
    by_block: BTreeMap<u64, Vec<RequestId>>,
    /// By key node and [`Round`]. Like the other queues, they may name requests that have moved on.
    asks: Vec<[VecDeque<RequestId>; 2]>,
    head_timestamp: u64,
    stats: Stats,
    signals: Signals,
}

impl Desk {
    pub fn new(settings: Settings, threshold: usize, key_nodes: u8) -> Self {
        Self {
            entries: HashMap::new(),
            max_entries: settings.open_requests,
            guests: 0,
            threshold,
            key_nodes: (0..key_nodes).collect(),
            key_nodes_up: (0..key_nodes).collect(),
            unscreened: FairQueue::default(),
            limits: Limits::new(settings),
            by_block: BTreeMap::new(),
            asks: (0..key_nodes).map(|_| Default::default()).collect(),
            head_timestamp: 0,
            stats: Stats::default(),
            signals: Signals::default(),
        }
    }

    /// Joins a request that is already open.
    pub fn rejoin(&mut self, id: RequestId, now_ms: u64) -> Option<Changes> {
        let entry = self.entries.get_mut(&id)?;
        entry.polled_ms = now_ms;
        entry.answers.unaware = Nodes::default();
        Some(entry.changes.subscribe())
    }

    /// Opens a request whose signature has been checked, and returns its [key](Self::key_of).
    pub fn open(
        &mut self,
        id: RequestId,
        signed: SignedRequest,
        now_ms: u64,
    ) -> Result<(RequestId, Changes), Problem> {
        let key = self.key_of(id, &signed.grants);
        if let Some(changes) = self.rejoin(key, now_ms) {
            return Ok((key, changes));
        }
        let reader = signed.request.reader;
        if self.entries.len() >= self.max_entries
            || self.unscreened.len() >= MAX_UNSCREENED
            || self.unscreened.len_of(reader) >= MAX_UNSCREENED_PER_READER
        {
            let problem = rate_limited("too many requests are waiting here", 500);
            self.stats.refused(problem.error);
            return Err(problem);
        }
        let (sender, changes) = watch::channel(None);
        let entry = Entry {
            signed,
            rival_of: (key != id).then_some(id),
            phase: Phase::Unscreened,
            lane: None,
            is_guest: false,
            answers: Answers::default(),
            least_need: self.threshold,
            arrived_ms: now_ms,
            polled_ms: now_ms,
            handed_out_ms: None,
            is_served: false,
            changes: sender,
        };
        self.entries.insert(key, entry);
        self.unscreened.push(reader, key);
        self.signals.screen = true;
        Ok((key, changes))
    }

    /// Forgets what nobody asks for any more. Call it about once a second.
    pub fn sweep(&mut self, now_ms: u64) {
        self.entries.retain(|_, entry| {
            // A key node that answered wrongly may have been mended, so a reader that still waits gets new answers.
            if entry.handed_out_ms.take_if(|at_ms| now_ms >= *at_ms + KEEP_SERVED_MS).is_some() {
                entry.answers.forget();
                entry.wake();
            }
            let keep_ms = if entry.is_served { KEEP_SERVED_MS } else { KEEP_OPEN_MS };
            let keep = entry.is_polled() || now_ms < entry.polled_ms + keep_ms;
            if let Some(lane) = entry.lane.filter(|_| !keep) {
                self.limits.close(lane);
            }
            keep
        });
        let is_in = |id, phase| self.entries.get(&id).is_some_and(|entry| entry.phase == phase);
        self.unscreened.retain(|&id| is_in(id, Phase::Unscreened));
        self.limits.sweep(now_ms, |id| is_in(id, Phase::Queued));
        self.asks.iter_mut().flatten().for_each(|queue| queue.retain(|id| self.entries.contains_key(id)));
        self.guests = self.entries.values().filter(|entry| entry.is_guest).count();
        self.stats.open_requests = self.entries.values().filter(|entry| !entry.is_served).count();
    }

    pub fn status(&self, ready: bool, now_ms: u64) -> Status {
        self.stats.status(ready, self.key_nodes_up.len(), now_ms)
    }

    pub fn take_signals(&mut self) -> Signals {
        std::mem::take(&mut self.signals)
    }

    /// No refusal is remembered: access may be granted in the very next block.
    fn refuse(&mut self, id: RequestId, problem: Problem) {
        let Some(entry) = self.entries.remove(&id) else { return };
        if let Some(lane) = entry.lane {
            self.limits.close(lane);
        }
        self.stats.refused(problem.error);
        entry.changes.send_replace(Some(problem));
    }
}
