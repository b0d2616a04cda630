//! Calls to key nodes, for those who go around the gateways.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::Semaphore;
use veilpay_node::Peer;
use veilpay_protocol::gateway::{Ask, DecryptCall};
use veilpay_protocol::shares::{AskShares, MAX_BATCH_ASKS, MAX_BATCH_LIMBS, ShareAsk, Warrant};
use veilpay_protocol::{Class, Network, RequestId};

/// Beyond so many open calls to one key node, further ones are not made.
const OPEN_CALLS: usize = 32;
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// How many asks the test rig itself has had answered or refused by key nodes. Clones count together.
#[derive(Clone, Debug, Default)]
pub struct RigAsks(Arc<AtomicU64>);

impl RigAsks {
    pub fn count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub(crate) fn add(&self, asks: usize) {
        self.0.fetch_add(asks as u64, Ordering::Relaxed);
    }
}

/// What a gateway would show key nodes for a call's first read.
pub fn warrant_of(call: DecryptCall) -> Warrant {
    match call.ask {
        Ask::Direct(mut direct) => {
            Warrant::Permit { permit: direct.permit, read: direct.reads.swap_remove(0) }
        }
        Ask::Ledger(signed) => Warrant::Ledger(signed.request),
    }
}

/// What shares for this are bound to.
pub fn id_of(warrant: &Warrant, network: &Network) -> RequestId {
    match warrant {
        Warrant::Permit { permit, read } => read.id(permit.permit.id(network)),
        Warrant::Ledger(request) => request.id(network),
    }
}

/// As few batches as the rules allow.
pub(crate) fn batches(class: Class, block: u64, asks: impl IntoIterator<Item = ShareAsk>) -> Vec<AskShares> {
    let (mut batches, mut limbs) = (Vec::<AskShares>::new(), 0);
    for ask in asks {
        let cost = ask.cost();
        match batches.last_mut() {
            Some(batch) if limbs < MAX_BATCH_LIMBS && batch.asks.len() < MAX_BATCH_ASKS => {
                batch.asks.push(ask.into());
                limbs += cost;
            }
            _ => {
                batches.push(AskShares::new(class, block, [ask]));
                limbs = cost;
            }
        }
    }
    batches
}

type OnAnswer = dyn Fn(usize, &Warrant) + Send + Sync;

/// One caller's way to each key node.
pub struct Intruders {
    key_nodes: Vec<(Peer, Arc<Semaphore>)>,
    asks: RigAsks,
    on_answer: Arc<OnAnswer>,
}

impl Intruders {
    /// `on_answer` is told which key node gave a share for what.
    pub fn new(
        key_nodes: Vec<Peer>,
        asks: &RigAsks,
        on_answer: impl Fn(usize, &Warrant) + Send + Sync + 'static,
    ) -> Self {
        let key_nodes =
            key_nodes.into_iter().map(|peer| (peer, Arc::new(Semaphore::new(OPEN_CALLS)))).collect();
        Self { key_nodes, asks: asks.clone(), on_answer: Arc::new(on_answer) }
    }

    /// Tells every key node that `block` allows these. It never waits.
    pub fn send(&self, class: Class, block: u64, asks: impl IntoIterator<Item = ShareAsk>) {
        for batch in batches(class, block, asks) {
            (0..self.key_nodes.len()).for_each(|key_node| self.send_to(key_node, batch.clone()));
        }
    }

    pub fn send_to(&self, key_node: usize, batch: AskShares) {
        let ((peer, places), asks, on_answer) =
            (self.key_nodes[key_node].clone(), self.asks.clone(), self.on_answer.clone());
        let Ok(place) = places.try_acquire_owned() else { return };
        tokio::spawn(async move {
            let Ok(shares) = peer.call(&batch, CALL_TIMEOUT).await else { return };
            asks.add(batch.asks.len());
            let answered = batch.asks.iter().zip(shares.answers).filter(|(_, answer)| answer.is_ok());
            answered.for_each(|(ask, _)| on_answer(key_node, &ask.warrant));
            drop(place);
        });
    }
}
