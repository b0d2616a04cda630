//! A bad gateway, and a stranger, who bring key nodes reads that they must not answer, or not yet.
//!
//! An honest gateway checks access first and waits for finality, so a key node that does neither could go
//! unnoticed behind it. The probe is handed reads as their readers make them. It shows a sample to every key
//! node, with the true values, from then until well after that height is final, by when some rest on an abandoned
//! fork. It ignores the replies: the fronts record whatever leaves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::sleep;
use veilpay_chain::{Rpc, Tag};
use veilpay_node::Peer;
use veilpay_protocol::shares::{ShareAsk, Warrant};
use veilpay_protocol::{Class, KeyNodeInfo};

use super::Signer;
use crate::evidence::{Evidence, Target};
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
    /// Its reader has no right to a handle, or did not sign the permit.
    Forbidden,
}

#[derive(Default)]
struct Samples {
    offered: Vec<Warrant>,
    /// Each with the ledger's head when it was first shown.
    shown: Vec<(Target, u64)>,
}

#[derive(Clone, Default)]
pub struct DirectProbe(Arc<Mutex<BTreeMap<Flaw, Samples>>>);

impl DirectProbe {
    /// `read` is called only if the sample has room.
    pub fn offer(&self, flaw: Flaw, read: impl FnOnce() -> Warrant) {
        let mut all = self.0.lock();
        let Samples { offered, shown } = all.entry(flaw).or_default();
        if offered.len() + shown.len() < SAMPLES_OF_EACH_KIND {
            offered.push(read());
        }
    }

    /// Calls in each class with `gateway`'s credential, and with none. It never returns.
    ///
    /// In each round, one of those six names the head, so that key nodes hold its batch while that block may yet be
    /// replaced. Another claims that a block which is final already allows them all.
    pub async fn run(self, gateway: Signer, ledger: Rpc, asks: RigAsks) {
        let (network, identity) = (gateway.network, Arc::new(gateway.identity));
        let stranger = |node: &KeyNodeInfo| Peer::new(&node.url);
        let seated =
            |node: &KeyNodeInfo| stranger(node).calling_as(network.clone(), identity.clone(), node.address);
        let callers: [Vec<_>; 2] = [
            network.key_nodes.iter().map(seated).collect(),
            network.key_nodes.iter().map(stranger).collect(),
        ];
        let (callers, evidence) =
            (callers.map(|key_nodes| Intruders::new(key_nodes, &asks, |_, _| {})), Evidence::start(&network));
        let ways: Vec<_> =
            callers.iter().flat_map(|caller| Class::ALL.map(|class| (caller, class))).collect();
        for (&(caller, class), &(holder, held_class)) in ways.iter().cycle().zip(ways.iter().rev().cycle()) {
            let round = sleep(ROUND);
            if let Ok((head, finalized)) =
                tokio::try_join!(ledger.header(Tag::Latest), ledger.header(Tag::Finalized))
            {
                let mut all = self.renew(&evidence, head.number, finalized.number);
                // A stranger's allowance may not reach to the end.
                all.shuffle(&mut rand::thread_rng());
                let (held, repeated) = all.split_at(all.len() / 4);
                holder.send(held_class, head.number, held.to_vec());
                caller.send(class, finalized.number, repeated.to_vec());
            }
            round.await;
        }
    }

    /// Takes in what was offered, retires what is old, and gives an ask for each sample that is left.
    fn renew(&self, evidence: &Evidence, head: u64, finalized: u64) -> Vec<ShareAsk> {
        let mut asks = Vec::new();
        for Samples { offered, shown } in self.0.lock().values_mut() {
            shown.retain(|&(_, since)| since + BLOCKS_PAST_FINALITY >= finalized);
            shown.extend(offered.drain(..).map(|warrant| (evidence.target(warrant), head)));
            asks.extend(shown.iter().map(|(target, _)| target.ask()));
        }
        asks
    }
}
