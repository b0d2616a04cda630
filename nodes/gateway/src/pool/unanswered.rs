//! The old values that wait only for their ciphertexts or for key nodes. They show how slow reads are, since a request
//! for any other value may as well be waiting to be computed.

use std::collections::BTreeSet;

use veilpay_protocol::{Class, PerClass};
use veilpay_reads::Flow;

use super::{Entry, Phase, Route, Serial};

/// With no more than this, asking every key node costs little. And so many tenants can have backlogs of their own.
const FEW: usize = 12;

#[derive(Debug, Default)]
pub struct Unanswered {
    /// Those that have their ciphertexts. In each flow, by the time at which they came.
    fetched: PerClass<BTreeSet<(Flow, u64, Serial)>>,
    first_calls: PerClass<FirstCalls>,
}

/// Those for which no other gateway was asked first. A hedged call that was held back must not make others wait.
#[derive(Debug, Default)]
struct FirstCalls {
    by_flow: BTreeSet<(Flow, u64, Serial)>,
    /// The oldest of each flow.
    heads: BTreeSet<(u64, Flow)>,
}

impl Unanswered {
    /// Call it when an entry that lacks answers begins to fetch, or is subscribed.
    pub(super) fn update(&mut self, entry: &Entry, serial: Serial) {
        let Some(Route { class, flow, .. }) = entry.route else { return };
        let (key, has_values) = ((flow, entry.opened_ms, serial), !entry.values.is_empty());
        self.fetched[class].extend(has_values.then_some(key));
        self.first_calls[class].set(key, entry.hedge == 0 && (has_values || entry.phase == Phase::Fetching));
    }

    pub(super) fn remove(&mut self, entry: &Entry, serial: Serial) {
        if let Some(Route { class, flow, .. }) = entry.route {
            self.fetched[class].remove(&(flow, entry.opened_ms, serial));
            self.first_calls[class].set((flow, entry.opened_ms, serial), false);
        }
    }

    pub fn are_many(&self, class: Class) -> bool {
        self.fetched[class].len() > FEW
    }

    /// Whether more than a few tenants still wait for what they asked before this time.
    pub fn are_slow(&self, class: Class, before_ms: u64) -> bool {
        self.first_calls[class].heads.iter().nth(FEW).is_some_and(|&(opened_ms, _)| opened_ms < before_ms)
    }

    /// Whether requests are still here that came so much earlier than this one: in its own flow, or in many. Anyone can
    /// make many flows of best effort.
    pub(super) fn has_older_than(&self, entry: &Entry, by_ms: u64) -> bool {
        entry.route.is_some_and(|Route { class, flow, .. }| {
            let until_ms = entry.opened_ms.saturating_sub(by_ms);
            self.fetched[class].range((flow, 0, 0)..(flow, until_ms, 0)).next().is_some()
                || class == Class::Covered && self.are_slow(class, until_ms)
        })
    }
}

impl FirstCalls {
    fn set(&mut self, key @ (flow, ..): (Flow, u64, Serial), is_held: bool) {
        let before = self.head(flow);
        if if is_held { self.by_flow.insert(key) } else { self.by_flow.remove(&key) } {
            before.iter().for_each(|head| _ = self.heads.remove(head));
            self.heads.extend(self.head(flow));
        }
    }

    fn head(&self, flow: Flow) -> Option<(u64, Flow)> {
        let &(_, opened_ms, _) = self.by_flow.range((flow, 0, 0)..(flow, u64::MAX, 0)).next()?;
        Some((opened_ms, flow))
    }
}
