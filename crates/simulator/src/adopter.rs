//! An operator's catching up, from peers that lag, forge or say nothing.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use veilpay_protocol::{Digest, Network, checkpoint::ManifestPage};
use veilpay_scheduler::{Gap, MANIFESTS, Round, Sources};

use crate::{
    operator::FORGERY,
    world::{Counted, Node, World},
};

const TIMEOUT_MS: u64 = 3000;

pub struct Adopter {
    /// It has once had all that its peers could give. Until then the operator computes nothing that is recorded.
    pub is_done: bool,
    sources: Sources,
    /// When the round that is under way began.
    began_ms: Option<u64>,
    had_read_all: bool,
}

/// What was asked about one batch, and what the peer gave. A manifest here has only one page.
#[derive(Clone)]
struct Exchange {
    gap: Gap,
    manifest: Option<ManifestPage>,
    given: Vec<Option<Bytes>>,
}

impl Adopter {
    pub fn new(network: &Network, index: usize) -> Self {
        let sources = Sources::new(index, network.operators.len());
        Self { is_done: false, sources, began_ms: None, had_read_all: false }
    }

    fn end_round(&mut self, adopted: usize, failed: bool, now_ms: u64) {
        let took = Duration::from_millis(now_ms - self.began_ms.take().expect("a round is under way"));
        self.sources.note(Round { adopted, failed, took });
        self.is_done |= self.had_read_all && self.sources.are_exhausted();
    }
}

impl World {
    pub fn adopt(&mut self, index: usize) {
        let (now_ms, operator) = (self.now_ms, &mut self.operators[index]);
        if let Some(began_ms) = operator.adopter.began_ms {
            if now_ms >= began_ms + TIMEOUT_MS {
                operator.adopter.end_round(0, true, now_ms);
            }
            return;
        }
        operator.adopter.began_ms = Some(now_ms);
        operator.adopter.had_read_all = operator.view.follower.is_at_head();
        let mut gaps = operator.engine.gaps(operator.recording.adoptable());
        if gaps.is_empty() && operator.adopter.is_done {
            gaps = operator.engine.best_effort_gaps().unwrap();
            self.counts.add(Counted::BestEffortAdopted, gaps.len() as u64);
        }
        if gaps.is_empty() {
            return operator.adopter.end_round(0, false, now_ms);
        }
        let peer = operator.adopter.sources.favourite();
        let Some(lies) = self.lies_now(peer) else { return };
        let exchanges: Vec<_> = gaps.into_iter().map(|gap| self.offer(peer, lies, gap)).collect();
        self.send(Node::Operator(index), move |world| {
            if world.operators[index].adopter.began_ms == Some(now_ms) {
                world.take_offers(index, exchanges);
            }
        });
    }

    /// A liar forges some of the bytes, and gives either the true manifest or one that fits them.
    fn offer(&mut self, peer: usize, lies: bool, gap: Gap) -> Exchange {
        let Gap { batch, ref missing, .. } = gap;
        let mut manifest = MANIFESTS.get(self.operators[peer].engine.archive(), (batch, 0)).unwrap();
        let mut given: Vec<_> = missing.iter().map(|&handle| self.stored(peer, handle)).collect();
        if let Some(manifest) = manifest.as_mut().filter(|_| lies) {
            self.counts.add(Counted::ForgeriesOffered, 1);
            let from = self.rng.gen_range(0..given.len());
            given[from..].fill(Some(FORGERY));
            if self.rng.gen_bool(0.5) {
                let forged =
                    manifest.votes.iter_mut().filter(|entry| missing[from..].contains(&entry.handle));
                forged.for_each(|entry| entry.digest = Digest::of(&FORGERY));
            }
        }
        Exchange { gap, manifest, given }
    }

    fn take_offers(&mut self, index: usize, exchanges: Vec<Exchange>) {
        let (operator, mut adopted, mut failed) = (&mut self.operators[index], 0, false);
        for Exchange { gap, manifest, given } in exchanges {
            let missing = gap.missing.clone();
            let accepted = operator.adopter.sources.begin_search(gap).take(manifest);
            let right = accepted.map(|accepted| accepted.sift(&missing, given)).unwrap_or_default();
            match right.len() == missing.len() {
                true => adopted += right.len(),
                false => failed = true,
            }
            operator.engine.adopt(right);
        }
        operator.adopter.end_round(adopted, failed, self.now_ms);
    }
}
