//! What a front does with an operator's replies and pushes: lies if it should, then records what really leaves.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::{Arc, OnceLock};

use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::sleep;
use veilpay_checker::{Record, Recorder, now_ms};
use veilpay_node::Peer;
use veilpay_protocol::checkpoint::Endorsement;
use veilpay_protocol::stream::WantResults;
use veilpay_protocol::wire::{
    AskCiphertexts, AskEndorsements, AskHandle, AskManifest, AskOperands, AskProofs, AskSettled, AskValues,
    AskVotes,
};
use veilpay_protocol::{B256, Digest, Handle, Signature, SignedVotes, Vote};

use super::Exchange;
use super::seen::Seen;
use super::stream::{Passed, Tap};
use crate::behaviour::{Signer, lie_operator, spam};
use crate::conduct::Switch;

const FORGERIES_KEPT: NonZeroUsize = NonZeroUsize::new(64).unwrap();
const LISTS_KEPT: NonZeroUsize = NonZeroUsize::new(1 << 16).unwrap();

pub struct OperatorFront {
    index: u8,
    node: Peer,
    signer: Arc<OnceLock<Signer>>,
    recorder: Recorder,
    roots: lie_operator::Roots,
    /// Batches, by their signatures, and the votes in them.
    votes: Mutex<(Seen<Signature>, Seen<Vote>)>,
    /// The forgeries of the latest batches. Every key node is pushed the same lists.
    forged: Mutex<LruCache<Signature, SignedVotes>>,
    /// What liars vote for the lists that were wanted last, whose names do not tell their handles.
    forged_lists: Mutex<LruCache<Handle, Digest>>,
    endorsements: Mutex<Seen<(u64, B256)>>,
}

impl OperatorFront {
    pub fn new(index: u8, node: Peer, signer: Arc<OnceLock<Signer>>, recorder: Recorder) -> Self {
        let (roots, votes, endorsements) = Default::default();
        let (forged, forged_lists) = (LruCache::new(FORGERIES_KEPT).into(), LruCache::new(LISTS_KEPT).into());
        Self { index, node, signer, recorder, roots, votes, forged, forged_lists, endorsements }
    }

    pub async fn inspect(&self, mut exchange: Exchange<'_>) {
        let signer = self.signer.get();
        if let Some(signer) = signer.filter(|_| exchange.lie) {
            self.lie(signer, &mut exchange).await;
        }
        if let Some((_, batch)) = exchange.open::<AskVotes>() {
            self.record_votes(&batch);
        } else if let Some((_, endorsements)) = exchange.open::<AskEndorsements>() {
            self.record_endorsements(&endorsements);
        }
    }

    async fn lie(&self, signer: &Signer, exchange: &mut Exchange<'_>) {
        if let Some((_, mut batch)) = exchange.open::<AskVotes>() {
            lie_operator::votes(signer, &mut batch, |_| None);
            exchange.replace::<AskVotes>(&batch);
        } else if let Some((AskCiphertexts(handles), _)) = exchange.open() {
            exchange.replace::<AskCiphertexts>(&lie_operator::ciphertexts(&handles));
        } else if let Some((AskProofs(handles), mut proofs)) = exchange.open() {
            lie_operator::proofs(&handles, &mut proofs);
            exchange.replace::<AskProofs>(&proofs);
        } else if let Some((_, Some(mut manifest))) = exchange.open::<AskManifest>() {
            lie_operator::manifest(&mut manifest.votes);
            exchange.replace::<AskManifest>(&Some(manifest));
        } else if let Some((AskOperands(handles), mut operands)) = exchange.open() {
            lie_operator::operands(&handles, &mut operands);
            exchange.replace::<AskOperands>(&operands);
        } else if let Some((AskValues(handles), mut values)) = exchange.open() {
            lie_operator::values(&handles, &mut values);
            exchange.replace::<AskValues>(&values);
        } else if exchange.open::<AskSettled>().is_some() {
            // A returning operator that believed this would skip work that needs its vote.
            exchange.replace::<AskSettled>(&u64::MAX);
        } else if let Some((AskHandle(handle), mut report)) = exchange.open() {
            lie_operator::state(handle, &mut report.state);
            exchange.replace::<AskHandle>(&report);
        } else if let Some((_, honest)) = exchange.open::<AskEndorsements>() {
            let mut forged = Vec::new();
            for endorsement in honest {
                forged.extend(self.roots.endorse(signer, &self.node, endorsement).await);
            }
            exchange.replace::<AskEndorsements>(&forged);
        }
    }

    fn forge(&self, signer: &Signer, mut batch: SignedVotes) -> SignedVotes {
        let mut forged = self.forged.lock();
        let forgery = forged.get_or_insert(batch.signature, || {
            let lists = self.forged_lists.lock();
            lie_operator::votes(signer, &mut batch, |name| lists.peek(&name).copied());
            batch
        });
        forgery.clone()
    }

    // Both read the clock before they mark anything as seen. A reply that skips a repeat can overtake the
    // one that records it, and must still leave after the time on record.

    fn record_votes(&self, batch: &SignedVotes) {
        let at_ms = now_ms();
        let (batches, seen) = &mut *self.votes.lock();
        if !batches.is_new(batch.signature) {
            return;
        }
        let fresh =
            batch.votes.iter().filter(|&&vote| self.recorder.keeps(&vote.handle.0) && seen.is_new(vote));
        let votes: Vec<_> = fresh.map(|vote| (vote.handle.0, vote.digest.0)).collect();
        if !votes.is_empty() {
            self.recorder.record_at(at_ms, Record::Votes { operator: self.index, votes });
        }
    }

    fn record_endorsements(&self, endorsements: &[Endorsement]) {
        let at_ms = now_ms();
        for &Endorsement { batch, root, .. } in endorsements {
            if self.endorsements.lock().is_new((batch.0, root)) {
                self.recorder
                    .record_at(at_ms, Record::Endorsement { operator: self.index, batch: batch.0, root });
            }
        }
    }
}

/// One subscriber's stream of votes.
pub struct ResultsTap {
    pub front: Arc<OperatorFront>,
    pub switch: Switch,
    pub caller: SocketAddr,
}

impl Tap<WantResults> for ResultsTap {
    fn inward(&self, wants: &WantResults) {
        for forged in wants.add.iter().filter(|list| list.len() > 1).map(|list| lie_operator::list_vote(list))
        {
            self.front.forged_lists.lock().put(forged.handle, forged.digest);
        }
    }

    async fn outward(&self, batch: SignedVotes) -> Passed<SignedVotes> {
        let conduct = self.switch.get();
        if conduct.withhold {
            return Passed::Nothing;
        }
        let Some(signer) = self.front.signer.get().filter(|_| conduct.lies_to(self.caller, "votes")) else {
            self.front.record_votes(&batch);
            return Passed::Unchanged;
        };
        let forged = self.front.forge(signer, batch);
        self.front.record_votes(&forged);
        Passed::Replaced(forged)
    }

    /// Spam goes unrecorded: it is about no handle, and would fill the history first.
    async fn unprompted(&self) -> SignedVotes {
        loop {
            self.switch.until(|conduct| conduct.spam && !conduct.withhold).await;
            sleep(spam::PAUSE).await;
            if let Some(signer) = self.front.signer.get() {
                return spam::batch(signer);
            }
        }
    }
}
