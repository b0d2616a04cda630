//! Which operator to fetch bytes from, and how long to wait before asking others as well.

use std::collections::VecDeque;

use veilpay_protocol::Handle;

/// Below this, waiting longer costs nobody anything that they would notice.
const LEAST_PATIENCE_MS: u64 = 100;
/// A wait that was set in an overload must not outlast it by minutes.
const MOST_PATIENCE_MS: u64 = 2_000;
/// The wait is three times the median of this many fetches. So a busy network is not asked for everything twice.
const REMEMBERED_FETCHES: usize = 15;

/// An operator has one fetch at a time, so one that never replies is never asked again.
pub struct Sources {
    sources: Vec<Source>,
    /// Breaks ties differently on each key node, so that they do not all pick the same operator.
    favourite: usize,
    took_ms: VecDeque<u64>,
}

#[derive(Clone)]
struct Source {
    /// How long its last fetch took. One that left a ciphertext missing counts as endless.
    took_ms: u64,
    /// When the fetch under way was sent, and the handles that it names.
    fetch: Option<(u64, Vec<Handle>)>,
}

impl Sources {
    pub fn new(operators: usize, favourite: usize) -> Self {
        let untried = Source { took_ms: LEAST_PATIENCE_MS, fetch: None };
        Self { sources: vec![untried; operators], favourite, took_ms: VecDeque::new() }
    }

    /// The operators that have no fetch under way, best first.
    pub fn idle(&self) -> Vec<usize> {
        let count = self.sources.len();
        let from_favourite = (0..count).map(|offset| (self.favourite + offset) % count);
        let mut idle: Vec<usize> = from_favourite.filter(|&at| self.sources[at].fetch.is_none()).collect();
        idle.sort_by_key(|&operator| self.sources[operator].took_ms);
        idle
    }

    pub fn patience_ms(&self) -> u64 {
        let mut took_ms = Vec::from(self.took_ms.clone());
        took_ms.sort_unstable();
        took_ms
            .get(took_ms.len() / 2)
            .map_or(0, |median| 3 * median)
            .clamp(LEAST_PATIENCE_MS, MOST_PATIENCE_MS)
    }

    pub fn on_fetch(&mut self, operator: usize, handles: Vec<Handle>, now_ms: u64) {
        self.sources[operator].fetch = Some((now_ms, handles));
    }

    /// The fetch under way, if there is one, has ended.
    pub fn on_reply(&mut self, operator: usize, is_missing: impl Fn(&Handle) -> bool, now_ms: u64) {
        let patience_ms = self.patience_ms();
        let source = &mut self.sources[operator];
        let Some((sent_ms, asked)) = source.fetch.take() else { return };
        let has_failed = asked.iter().any(is_missing);
        source.took_ms = if has_failed { u64::MAX } else { now_ms.saturating_sub(sent_ms) };
        if !has_failed {
            self.took_ms.truncate(REMEMBERED_FETCHES - 1);
            // Bad operators that reply after minutes must not stretch the wait to minutes.
            self.took_ms.push_front(source.took_ms.min(patience_ms));
        }
    }
}
