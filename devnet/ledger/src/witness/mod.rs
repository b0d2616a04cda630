//! Witnesses, which keep a ledger on an old copy of its folder from making anything final.
//!
//! Nothing inside a folder tells an old copy from a ledger that was merely stopped. So three small processes on other
//! machines each hold a *mark*, which names the newest block that the ledger has written.
//!
//! 1. A block becomes final only once two hold a mark that covers it.
//! 2. Only the holder of the newest *epoch* can set a mark. Each start and each new leader takes one, and must have the
//!    newest mark's block.
//! 3. A reorganization first moves the mark back to where it forks, so the newest mark is always on the chain.
//! 4. `restore` takes an epoch too, and sets a mark that only its new folder has.
//!
//! `record` and `quorum` are the two sides of that protocol, without IO. This file makes the ledger's calls.

mod clock;
mod file;
mod marking;
mod options;
mod quorum;
mod record;
mod wire;

use std::convert::Infallible;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep_until, timeout};

pub use marking::is_witnessed;
pub use options::{Links, WitnessOptions};
pub use record::Point;
pub use wire::{WitnessArgs, routes, run_witness};

use clock::{Reading, SMALL_STEP};
use file::Answer;
use quorum::{Call, Quorum};
use wire::Link;

/// An unchanged request is repeated this often, for the time and to learn of a later epoch.
const ASK_EVERY: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Calls overlap, so that a distant witness hears of every block as soon as it is written.
const MAX_CALLS_IN_FLIGHT: usize = 32;
const WARN_EVERY: Duration = Duration::from_secs(10);

/// The answer to `ledger_getWitnesses`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct WitnessReport {
    pub witnesses: Vec<WitnessState>,
    /// If so, taking the ledger's machine back would take them along.
    pub on_this_machine: bool,
    /// How many blocks are deep enough to be final, and wait for witnesses.
    pub held_back_blocks: u64,
}

/// What the last call to a witness has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum WitnessState {
    Ready,
    /// It counts once the ledger has given it a mark that the other two hold.
    Empty,
    Down,
}

struct State {
    quorum: Quorum,
    states: Vec<WitnessState>,
    times: Vec<Option<Reading>>,
    /// Since when a majority has answered nothing new. `None` while they owe no answer.
    silent_since: Option<Instant>,
    genesis: B256,
    /// While a reorganization is under way, the highest block that may be marked.
    ceiling: Option<u64>,
    forked_at: u64,
    found_height: u64,
}

/// A node's view of its witnesses. A mirror has none.
pub struct Witnesses {
    links: Vec<Link>,
    state: watch::Sender<State>,
    on_this_machine: bool,
}

impl Witnesses {
    pub fn new(links: Vec<Link>, may_found: bool, on_this_machine: bool) -> Self {
        let state = State {
            quorum: Quorum::new(links.len(), may_found),
            states: vec![WitnessState::Down; links.len()],
            times: vec![None; links.len()],
            silent_since: None,
            genesis: B256::ZERO,
            ceiling: None,
            forked_at: 0,
            found_height: 0,
        };
        Self { links, state: watch::Sender::new(state), on_this_machine }
    }

    /// The time since the Unix epoch, once most have told it.
    pub fn now(&self) -> Option<Duration> {
        clock::median(&self.state.borrow().times, Reading::now().uptime)
    }

    pub fn are_enough(&self) -> bool {
        let state = self.state.borrow();
        state.states.iter().filter(|it| **it == WitnessState::Ready).count() >= state.quorum.majority()
    }

    pub fn report(&self, held_back_blocks: u64) -> WitnessReport {
        let witnesses = self.state.borrow().states.clone();
        WitnessReport { witnesses, on_this_machine: self.on_this_machine, held_back_blocks }
    }

    /// Must run beside all else that is asked of the witnesses.
    pub async fn keep_calling(&self) -> Infallible {
        join_all((0..self.links.len()).map(|at| self.keep_calling_one(at))).await;
        std::future::pending().await
    }

    async fn keep_calling_one(&self, at: usize) {
        let (link, mut changes, mut calls) =
            (&self.links[at], self.state.subscribe(), FuturesUnordered::new());
        let (mut sent, mut due, mut is_failing) = (None, Instant::now(), false);
        let mut warn_from = Instant::now() + ASK_EVERY;
        loop {
            let call = changes.borrow_and_update().quorum.request(at);
            let has_room = calls.len() < if is_failing { 1 } else { MAX_CALLS_IN_FLIGHT };
            if has_room && (Instant::now() >= due || (sent != Some(call) && !is_failing)) {
                (sent, due) = (Some(call), Instant::now() + ASK_EVERY);
                calls.push(async move { (call, timeout(CALL_TIMEOUT, link.ask(call.request)).await) });
                continue;
            }
            let (call, outcome) = tokio::select! {
                Some(ended) = calls.next() => ended,
                _ = changes.changed() => continue,
                () = sleep_until(due.into()), if has_room => continue,
            };
            let outcome = outcome.unwrap_or_else(|late| Err(late.into()));
            is_failing = outcome.is_err();
            let trouble = match outcome {
                Ok(answer) => self.hear(at, call, answer),
                Err(error) => {
                    due = Instant::now() + RETRY_PAUSE;
                    self.state.send_modify(|state| state.states[at] = WitnessState::Down);
                    Some(format!("does not answer: {error:#}"))
                }
            };
            if let Some(trouble) = trouble.filter(|_| Instant::now() >= warn_from) {
                tracing::warn!("the witness {} {trouble}", link.name());
                warn_from = Instant::now() + WARN_EVERY;
            }
        }
    }

    /// Says what is wrong with it, if anything.
    fn hear(&self, at: usize, call: Call, Answer { record, time }: Answer) -> Option<String> {
        let own = Reading::now();
        self.state.send_modify(|state| {
            let before = state.quorum.held();
            state.quorum.hear(at, call, record);
            let held = state.quorum.held();
            if held != before {
                state.silent_since =
                    (held.map(|mark| mark.point) != state.quorum.marked()).then(Instant::now);
            }
            state.states[at] = record.memory.map_or(WitnessState::Empty, |_| WitnessState::Ready);
            state.times[at] = Some(Reading { unix: time, ..own });
        });
        if record.memory.is_none() {
            return Some("is empty, and counts only once both others have answered".into());
        }
        let off_by = time.abs_diff(own.unix);
        (off_by > SMALL_STEP).then(|| {
            format!(
                "tells a time that is {} s from this machine's. Put the wrong clock right",
                off_by.as_secs()
            )
        })
    }

    async fn when<T>(&self, mut found: impl FnMut(&State) -> Option<T>) -> T {
        let mut changes = self.state.subscribe();
        loop {
            if let Some(found) = found(&changes.borrow_and_update()) {
                return found;
            }
            _ = changes.changed().await;
        }
    }
}
