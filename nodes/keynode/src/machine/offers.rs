//! Old values that come with a want, each with its path to a checkpoint. They save asking any operator.
//!
//! A gateway is believed in nothing. A value counts only if its path leads to a root that the ledger has recorded.
//! Otherwise it is dropped, and the node fetches that value as if none had come.

use std::collections::{BTreeMap, BTreeSet};

use veilpay_protocol::{B256, BatchId, Class};

use super::subscriber::Wait;
use super::want::CheckedWant;
use super::{Action, Requests, RootQuery};

/// One round trip to the ledger.
const ROOTS_PER_QUERY: usize = 64;

impl Requests {
    /// `roots` must come from the ledger, and is empty if that gave no answer.
    pub fn on_roots(&mut self, query: &RootQuery, roots: &BTreeMap<BatchId, B256>) {
        self.roots.extend(roots);
        let Some(subscriber) = self.subscribers.get_mut(&query.subscriber) else { return };
        subscriber.is_asking_roots = false;
        for &id in &query.wants {
            if let Some(mut unproven) = self.subscriber(query.subscriber).take_unproven(id, Wait::Roots) {
                unproven.want.offers.retain(|offer| self.roots.get(offer.batch).is_some());
                self.judge(query.subscriber, unproven, None);
            }
        }
    }

    pub(super) fn lacks_roots(&self, want: &CheckedWant) -> bool {
        want.offers.iter().any(|offer| self.roots.get(offer.batch).is_none())
    }

    /// A stream has one query at a time. A caller that has used up its budget goes without, and does not wait.
    pub(super) fn poll_roots(&mut self, now_ms: u64, actions: &mut Vec<Action>) {
        let mut unpaid = Vec::new();
        for (&id, subscriber) in self.subscribers.iter_mut().filter(|(_, it)| !it.is_asking_roots) {
            let budgets = self.budgets.get_mut(&subscriber.caller).expect("a caller's budgets are kept");
            let budget = &mut budgets[subscriber.class].roots;
            let mut query = RootQuery { batches: BTreeSet::new(), wants: Vec::new(), subscriber: id };
            for want in subscriber.waiting(Wait::Roots, 0) {
                let batches = want.offers.iter().map(|offer| offer.batch).filter(|_| budget.has_any(now_ms));
                query.batches.extend(batches.filter(|&batch| self.roots.get(batch).is_none()));
                query.wants.push(want.id);
                if query.batches.len() >= ROOTS_PER_QUERY {
                    break;
                }
            }
            if !query.batches.is_empty() {
                budget.spend(query.batches.len() as u64);
                subscriber.is_asking_roots = true;
                actions.push(Action::AskRoots(query));
            } else if !query.wants.is_empty() {
                unpaid.push(query);
            }
        }
        unpaid.iter().for_each(|query| self.on_roots(query, &BTreeMap::new()));
    }

    pub(super) fn take_offers(&mut self, want: &CheckedWant, class: Class) {
        for offer in want.offers.iter().filter(|offer| self.roots.get(offer.batch) == Some(offer.root)) {
            self.pools[class].on_ciphertext(offer.handle, offer.ciphertext.clone());
            self.proved += 1;
        }
    }
}
