//! A bad gateway, and a stranger, who bring key nodes signed requests that they must not answer, or not yet.
//!
//! An honest gateway checks access first and waits for finality, so a key node that does neither could go
//! unnoticed behind it. The probe is handed requests as their readers sign them. It shows a sample to every key
//! node, from the moment of signing until well after that height is final, by when some rest on an abandoned
//! fork. It ignores the replies: the fronts record whatever leaves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::sleep;
use veilpay_chain::{Rpc, Tag};
use veilpay_node::Peer;
use veilpay_protocol::wire::AskDirect;
use veilpay_protocol::{KeyNodeInfo, SignedRequest};

use super::Signer;

/// Shorter than a block, and in step with none.
const ROUND: Duration = Duration::from_millis(370);
const SAMPLES_OF_EACH_KIND: usize = 24;
const BLOCKS_PAST_FINALITY: u64 = 4;

/// What is wrong with a request. Each kind has a sample of its own, so that a flood of one hides no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flaw {
    /// Its permanent grant is not final, and may never be.
    Early,
    /// It needs a grant that can be revoked.
    Revocable,
    /// Its reader has no right to a handle, or did not sign it.
    Forbidden,
}

struct Sample {
    request: SignedRequest,
    /// The ledger's head when it was first shown.
    since: Option<u64>,
}

#[derive(Clone, Default)]
pub struct DirectProbe(Arc<Mutex<BTreeMap<Flaw, Vec<Sample>>>>);

impl DirectProbe {
    pub fn offer(&self, flaw: Flaw, request: &SignedRequest) {
        let mut samples = self.0.lock();
        let samples = samples.entry(flaw).or_default();
        if samples.len() < SAMPLES_OF_EACH_KIND {
            samples.push(Sample { request: request.clone(), since: None });
        }
    }

    /// Calls with `gateway`'s credential and with none, by turns. It never returns.
    pub(crate) async fn run(self, gateway: Signer, ledger: Rpc) {
        let (network, identity) = (gateway.network, Arc::new(gateway.identity));
        let callers = |node: &KeyNodeInfo| {
            let stranger = Peer::new(&node.url);
            [stranger.clone().calling_as(network.clone(), identity.clone(), node.address), stranger]
        };
        let key_nodes: Vec<_> = network.key_nodes.iter().map(callers).collect();
        for turn in (0..2).cycle() {
            let round = sleep(ROUND);
            if let Ok((head, finalized)) =
                tokio::try_join!(ledger.header(Tag::Latest), ledger.header(Tag::Finalized))
                && let Some(call) = self.call(head.number, finalized.number)
            {
                join_all(key_nodes.iter().map(|callers| callers[turn].call(&call, ROUND))).await;
            }
            round.await;
        }
    }

    fn call(&self, head: u64, finalized: u64) -> Option<AskDirect> {
        let mut requests = Vec::new();
        for samples in self.0.lock().values_mut() {
            samples
                .retain_mut(|sample| *sample.since.get_or_insert(head) + BLOCKS_PAST_FINALITY >= finalized);
            requests.extend(samples.iter().map(|sample| sample.request.clone()));
        }
        (!requests.is_empty()).then_some(AskDirect { requests, wait_ms: 0 })
    }
}
