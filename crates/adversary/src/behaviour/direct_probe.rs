//! A bad gateway, and a stranger, who bring key nodes signed requests that they must not answer, or not yet.
//!
//! An honest gateway checks access first and waits for finality, so a key node that does neither could go
//! unnoticed behind it. The probe is handed requests as their readers sign them. It shows a sample to every key
//! node, from the moment of signing until well after that height is final, by when some rest on an abandoned
//! fork. It ignores what is pushed: the fronts record whatever leaves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::sleep;
use veilpay_chain::{Rpc, Tag};
use veilpay_node::Peer;
use veilpay_protocol::stream::{Want, WantShares};
use veilpay_protocol::{Class, KeyNodeInfo, Network, SignedRequest};

use super::Signer;
use crate::intruder::{Intruders, RigAsks};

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

    /// Keeps a stream of each class open with `gateway`'s credential, and another with none. It never returns.
    ///
    /// Each round goes to the next stream, where it replaces the same wants of six rounds before. A want names either
    /// the block that was the head when it was signed, or one that is final already.
    pub(crate) async fn run(self, gateway: Signer, ledger: Rpc, asks: RigAsks) {
        let (network, identity) = (gateway.network, Arc::new(gateway.identity));
        let stranger = |node: &KeyNodeInfo| Peer::new(&node.url);
        let seated =
            |node: &KeyNodeInfo| stranger(node).calling_as(network.clone(), identity.clone(), node.address);
        let callers: [Vec<_>; 2] = [
            network.key_nodes.iter().map(seated).collect(),
            network.key_nodes.iter().map(stranger).collect(),
        ];
        let callers = callers.map(|key_nodes| Intruders::start(&key_nodes, &asks, |_, _| {}));
        for (turn, class) in (0..).zip(Class::ALL.into_iter().cycle()) {
            let round = sleep(ROUND);
            if let Ok((head, finalized)) =
                tokio::try_join!(ledger.header(Tag::Latest), ledger.header(Tag::Finalized))
            {
                let cancel = self.retire(&network, head.number, finalized.number);
                for (caller, class) in
                    callers.iter().flat_map(|caller| Class::ALL.map(|class| (caller, class)))
                {
                    caller.send(class, &cancel);
                }
                callers[turn % 2].send(class, &self.wants(finalized.number));
            }
            round.await;
        }
    }

    fn retire(&self, network: &Network, head: u64, finalized: u64) -> WantShares {
        let mut cancel = Vec::new();
        for samples in self.0.lock().values_mut() {
            let is_old =
                |sample: &mut Sample| *sample.since.get_or_insert(head) + BLOCKS_PAST_FINALITY < finalized;
            cancel.extend(samples.extract_if(.., is_old).map(|sample| sample.request.request.id(network)));
        }
        WantShares { cancel, add: Vec::new() }
    }

    fn wants(&self, finalized: u64) -> WantShares {
        let want = |sample: &Sample| {
            let block = sample.since.filter(|_| rand::random()).unwrap_or(finalized);
            Want::Direct { signed: Box::new(sample.request.clone()), block }
        };
        let mut add: Vec<_> = self.0.lock().values().flatten().map(want).collect();
        // A stranger's credit may not reach to the end.
        add.shuffle(&mut rand::thread_rng());
        WantShares { cancel: Vec::new(), add }
    }
}
