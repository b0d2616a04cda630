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
    /// One stream is shown each sample once, so that the key node holds it for as long as it likes. The other five
    /// take turns at repeating all the samples.
    pub async fn run(self, gateway: Signer, ledger: Rpc, asks: RigAsks) {
        let (network, identity) = (gateway.network, Arc::new(gateway.identity));
        let stranger = |node: &KeyNodeInfo| Peer::new(&node.url);
        let seated =
            |node: &KeyNodeInfo| stranger(node).calling_as(network.clone(), identity.clone(), node.address);
        let callers: [Vec<_>; 2] = [
            network.key_nodes.iter().map(seated).collect(),
            network.key_nodes.iter().map(stranger).collect(),
        ];
        let callers = callers.map(|key_nodes| Intruders::start(&key_nodes, &asks, |_, _| {}));
        let streams: Vec<_> =
            callers.iter().flat_map(|caller| Class::ALL.map(|class| (caller, class))).collect();
        let mut repeaters = streams.clone();
        let (holder, held_class) = repeaters.remove(Class::Covered as usize);
        for (repeater, class) in repeaters.iter().cycle() {
            let round = sleep(ROUND);
            if let Ok((head, finalized)) =
                tokio::try_join!(ledger.header(Tag::Latest), ledger.header(Tag::Finalized))
            {
                holder.send(held_class, &self.newcomers(head.number));
                let cancel = self.retire(&network, finalized.number);
                streams.iter().for_each(|(caller, class)| caller.send(*class, &cancel));
                repeater.send(*class, &self.repeats(finalized.number));
            }
            round.await;
        }
    }

    fn newcomers(&self, head: u64) -> WantShares {
        let mut add = Vec::new();
        for sample in self.0.lock().values_mut().flatten().filter(|sample| sample.since.is_none()) {
            sample.since = Some(head);
            add.push(sample.want(head));
        }
        WantShares { cancel: Vec::new(), add }
    }

    fn retire(&self, network: &Network, finalized: u64) -> WantShares {
        let is_old =
            |sample: &mut Sample| sample.since.is_some_and(|since| since + BLOCKS_PAST_FINALITY < finalized);
        let mut cancel = Vec::new();
        for samples in self.0.lock().values_mut() {
            cancel.extend(samples.extract_if(.., is_old).map(|sample| sample.request.request.id(network)));
        }
        WantShares { cancel, add: Vec::new() }
    }

    /// Half of them claim to be allowed by a block that is final already.
    fn repeats(&self, finalized: u64) -> WantShares {
        let want =
            |sample: &Sample| sample.want(sample.since.filter(|_| rand::random()).unwrap_or(finalized));
        let mut add: Vec<_> = self.0.lock().values().flatten().map(want).collect();
        // A stranger's credit may not reach to the end.
        add.shuffle(&mut rand::thread_rng());
        WantShares { cancel: Vec::new(), add }
    }
}

impl Sample {
    fn want(&self, block: u64) -> Want {
        Want::direct(self.request.clone(), block)
    }
}
