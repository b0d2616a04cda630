//! The old values that have their ciphertexts, and wait only for key nodes. They show how loaded those are, since a
//! request for any other value may as well be waiting for operators.

use std::collections::BTreeSet;

use veilpay_protocol::{Class, PerClass};
use veilpay_reads::Flow;

use super::{Entry, Route, Serial};

/// With no more than this, asking every key node costs little.
const FEW: usize = 12;

/// In each flow, by the time at which they came.
#[derive(Debug, Default)]
pub struct Unanswered(PerClass<BTreeSet<(Flow, u64, Serial)>>);

impl Unanswered {
    /// It takes only an entry that has its values.
    pub(super) fn insert(&mut self, entry: &Entry, serial: Serial) {
        if let Some(Route { class, flow, .. }) = entry.route.filter(|_| !entry.values.is_empty()) {
            self.0[class].insert((flow, entry.opened_ms, serial));
        }
    }

    pub(super) fn remove(&mut self, entry: &Entry, serial: Serial) {
        if let Some(Route { class, flow, .. }) = entry.route {
            self.0[class].remove(&(flow, entry.opened_ms, serial));
        }
    }

    pub fn are_many(&self, class: Class) -> bool {
        self.0[class].len() > FEW
    }

    /// Whether a request of the same flow is still here that came so much earlier than this one.
    pub(super) fn has_older_than(&self, entry: &Entry, by_ms: u64) -> bool {
        entry.route.is_some_and(|Route { class, flow, .. }| {
            let until_ms = entry.opened_ms.saturating_sub(by_ms);
            self.0[class].range((flow, 0, 0)..(flow, until_ms, 0)).next().is_some()
        })
    }
}
