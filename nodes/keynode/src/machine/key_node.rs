//! A key node's machines as one, for tests and the simulator.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use veilpay_protocol::checkpoint::InclusionProof;
use veilpay_protocol::stream::WantResults;
use veilpay_protocol::{B256, BatchId, BlockId, Class, Handle, Network, PerClass};

use super::{Action, Bounds, CheckedVotes, CiphertextFetcher, Requests, Stats, Useful};

/// It has all methods of [`Requests`] too. What is fetched reaches a pool only at a poll, so it crosses newer orders
/// as it does between a real node's threads.
pub struct KeyNode {
    requests: Requests,
    fetchers: PerClass<CiphertextFetcher>,
}

impl KeyNode {
    /// Starts key node `index` after the block `finalized`, which has this timestamp.
    pub fn new(network: &Network, index: usize, bounds: Bounds, finalized: BlockId, timestamp: u64) -> Self {
        let fetchers = PerClass::new(|class| CiphertextFetcher::new(network, index, class, bounds));
        Self { requests: Requests::new(bounds, finalized, timestamp), fetchers }
    }

    pub fn on_stream(&mut self, operator: usize, class: Class, is_open: bool, now_ms: u64) {
        self.fetcher(class).on_stream(operator, is_open, now_ms);
    }

    pub fn on_votes(&mut self, class: Class, votes: &CheckedVotes, now_ms: u64) {
        self.fetcher(class).on_votes(votes, now_ms);
    }

    pub fn on_proofs(
        &mut self,
        operator: usize,
        class: Class,
        proofs: &[(Handle, InclusionProof)],
        roots: &BTreeMap<BatchId, B256>,
        now_ms: u64,
    ) {
        self.fetcher(class).on_proofs(operator, proofs, roots, now_ms);
    }

    pub fn on_ciphertexts(
        &mut self,
        operator: usize,
        class: Class,
        reply: Vec<(Handle, Bytes)>,
        now_ms: u64,
    ) {
        self.fetcher(class).on_ciphertexts(operator, reply, now_ms);
    }

    pub fn take_useful(&mut self, operator: usize, class: Class) -> Useful {
        self.fetcher(class).take_useful(operator)
    }

    pub fn poll(&mut self, now_ms: u64) -> Vec<Action> {
        let mut actions = Vec::new();
        for class in Class::ALL {
            actions.extend(self.fetcher(class).poll(now_ms));
            if let Some(fetched) = self.fetchers[class].take_fetched() {
                self.requests.on_fetched(class, fetched);
            }
        }
        actions.extend(self.requests.poll(now_ms));
        actions
    }

    pub fn next_message(&mut self, operator: usize, class: Class, now_ms: u64) -> Option<WantResults> {
        self.fetcher(class).next_message(operator, now_ms)
    }

    pub fn stats(&self) -> Stats {
        self.fetchers.iter().fold(self.requests.stats(), |stats, fetcher| fetcher.add_to(stats))
    }

    fn fetcher(&mut self, class: Class) -> &mut CiphertextFetcher {
        if let Some(orders) = self.requests.take_orders(class) {
            self.fetchers[class].on_orders(orders);
        }
        &mut self.fetchers[class]
    }
}

impl Deref for KeyNode {
    type Target = Requests;

    fn deref(&self) -> &Requests {
        &self.requests
    }
}

impl DerefMut for KeyNode {
    fn deref_mut(&mut self) -> &mut Requests {
        &mut self.requests
    }
}
