//! An operator's copying of whole batches, from peers that lag, forge or say nothing.

use std::{collections::HashMap, time::Duration};

use bytes::Bytes;
use rand::Rng;
use veilpay_protocol::{BatchId, Digest, Handle, Tier, checkpoint::ManifestPage};
use veilpay_scheduler::{PageSearch, Round};

use crate::{
    counts::Counted,
    state::{Node, operator::FORGERY},
    world::World,
};

/// What a peer gave of one batch. A manifest here has only one page.
#[derive(Clone)]
struct Offer {
    manifest: Option<ManifestPage>,
    given: HashMap<Handle, Bytes>,
}

impl World {
    pub fn adopt(&mut self, index: usize) {
        let (began_ms, operator) = (self.now_ms, &mut self.operators[index]);
        if std::mem::replace(&mut operator.process.is_adopting, true) {
            return;
        }
        let recorded = operator.recording.adoptable();
        let (peer, searches) = operator.process.catch_up.begin_round(&mut operator.engine, recorded).unwrap();
        if searches.is_empty() {
            return self.take_offers(index, searches, Vec::new(), began_ms);
        }
        let batches: Vec<_> = searches.iter().filter_map(|search| Some(search.next_call()?.batch)).collect();
        let best_effort = batches.iter().filter(|batch| batch.tier() == Tier::BestEffort);
        self.counts.add(Counted::BestEffortAdopted, best_effort.count() as u64);
        let offers =
            self.answers_now(peer).map(|lies| batches.iter().map(|&it| self.offer(peer, lies, it)).collect());
        self.reply(Node::Operator(index), searches, offers, move |world, searches, offers| {
            world.take_offers(index, searches, offers.unwrap_or_default(), began_ms);
        });
    }

    /// A liar forges some of the bytes, and gives either the true manifest or one that fits them.
    fn offer(&mut self, peer: usize, lies: bool, batch: BatchId) -> Offer {
        let mut manifest = self.operators[peer].engine.archive().manifest_page(batch, 0);
        let listed = manifest.iter().flat_map(|manifest| &manifest.votes);
        let mut given: HashMap<_, _> =
            listed.filter_map(|it| Some((it.handle, self.stored(peer, it.handle)?))).collect();
        if let Some(manifest) = manifest.as_mut().filter(|_| lies) {
            self.counts.add(Counted::ForgeriesOffered, 1);
            let (from, fits) = (self.rng.gen_range(0..manifest.votes.len()), self.rng.gen_bool(0.5));
            for entry in &mut manifest.votes[from..] {
                given.insert(entry.handle, FORGERY);
                entry.digest = if fits { Digest::of(&FORGERY) } else { entry.digest };
            }
        }
        Offer { manifest, given }
    }

    fn take_offers(
        &mut self,
        index: usize,
        mut searches: Vec<PageSearch>,
        offers: Vec<Offer>,
        began_ms: u64,
    ) {
        let (operator, mut adopted, mut failed) =
            (&mut self.operators[index], 0, offers.len() < searches.len());
        for (search, Offer { manifest, given }) in searches.iter_mut().zip(offers) {
            let Some(accepted) = search.take(manifest) else {
                failed = true;
                continue;
            };
            let mut missing = accepted.handles();
            missing.sort_unstable();
            let right = accepted.sift(&missing, missing.iter().map(|handle| given.get(handle).cloned()));
            match right.len() == missing.len() {
                true => adopted += right.len(),
                false => failed = true,
            }
            operator.engine.adopt(right);
        }
        let took = Duration::from_millis(self.now_ms - began_ms);
        operator.process.catch_up.end_round(searches, Round { adopted, failed, took });
        operator.process.is_adopting = false;
    }
}
