//! Paces calls to operators, so that none is swamped and none can make another's call wait.

use std::collections::{HashSet, VecDeque};

use veilpay_protocol::Handle;

use super::operators::Operators;

/// A call with no reply by now is taken as lost, and the next may go. A later reply still counts.
const PATIENCE_MS: u64 = 2_000;
const QUESTION_GAP_MS: u64 = 100;
const UNTRIED_COST_MS: u64 = 50;
const LIAR_COST_MS: u64 = 60_000;

/// The handles to ask one operator about, with one call at a time. No handle is queued twice.
#[derive(Default)]
pub struct Questions {
    queue: VecDeque<Handle>,
    queued: HashSet<Handle>,
    busy_until_ms: u64,
}

impl Questions {
    pub fn push(&mut self, handle: Handle) {
        if self.queued.insert(handle) {
            self.queue.push_back(handle);
        }
    }

    /// The next call, if one may go. Handles that have been settled meanwhile are dropped.
    pub fn next_call(
        &mut self,
        limit: usize,
        is_open: impl Fn(Handle) -> bool,
        now_ms: u64,
    ) -> Option<Vec<Handle>> {
        if now_ms < self.busy_until_ms {
            return None;
        }
        let mut handles = Vec::new();
        while handles.len() < limit
            && let Some(handle) = self.queue.pop_front()
        {
            self.queued.remove(&handle);
            if is_open(handle) {
                handles.push(handle);
            }
        }
        if handles.is_empty() {
            return None;
        }
        self.busy_until_ms = now_ms + PATIENCE_MS;
        Some(handles)
    }

    pub fn on_reply(&mut self, now_ms: u64) {
        self.busy_until_ms = now_ms + QUESTION_GAP_MS;
    }
}

/// A call for ciphertexts. Hand it back with its reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fetch {
    pub operator: usize,
    pub handles: Vec<Handle>,
    pub(super) sent_at_ms: u64,
}

/// How an operator served a [`Fetch`], from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Served {
    Fully,
    Partly,
    Wrongly,
}

/// Ranks operators as sources of bytes, by how they served their last call.
pub struct Sources {
    sources: Vec<Source>,
    /// Breaks ties differently on each key node, so that they do not all pick the same operator.
    favourite: usize,
}

#[derive(Clone)]
struct Source {
    cost_ms: u64,
    busy_until_ms: u64,
}

impl Sources {
    pub fn new(operators: usize, favourite: usize) -> Self {
        Self { sources: vec![Source { cost_ms: UNTRIED_COST_MS, busy_until_ms: 0 }; operators], favourite }
    }

    /// The operators that have no call under way, best first.
    pub fn idle(&self, now_ms: u64) -> Vec<usize> {
        let count = self.sources.len();
        let from_favourite = (0..count).map(|offset| (self.favourite + offset) % count);
        let mut idle: Vec<usize> =
            from_favourite.filter(|&i| self.sources[i].busy_until_ms <= now_ms).collect();
        idle.sort_by_key(|&operator| self.sources[operator].cost_ms);
        idle
    }

    /// The operator counts as silent until it replies.
    pub fn send(&mut self, operator: usize, handles: Vec<Handle>, now_ms: u64) -> Fetch {
        let source = &mut self.sources[operator];
        *source = Source { cost_ms: source.cost_ms.max(PATIENCE_MS), busy_until_ms: now_ms + PATIENCE_MS };
        Fetch { operator, handles, sent_at_ms: now_ms }
    }

    pub fn on_reply(&mut self, fetch: &Fetch, served: Served, now_ms: u64) {
        let took_ms = now_ms.saturating_sub(fetch.sent_at_ms);
        let cost_ms = match served {
            Served::Fully => took_ms,
            Served::Partly => took_ms.max(PATIENCE_MS),
            Served::Wrongly => LIAR_COST_MS,
        };
        self.sources[fetch.operator] = Source { cost_ms, busy_until_ms: now_ms };
    }
}

/// Queues `handle` for each of `operators`.
pub fn ask(questions: &mut [Questions], operators: Operators, handle: Handle) {
    operators.iter().for_each(|operator| questions[operator].push(handle));
}
