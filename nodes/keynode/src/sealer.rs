//! The only code that uses the key share. It decides nothing, and any number of threads may share it.

use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use veilpay_cipher::{Combiner, CryptoRngCore, Error, KeyShare, Partial, PublicKeys, Share, Subject};
use veilpay_protocol::wire::{Answer, Claim, ClaimRefusal};
use veilpay_protocol::{Fold, Handle, Identity, Network, Signature, plaintext_hash};

use crate::{Bounds, Job};

pub struct Sealer {
    network: Arc<Network>,
    identity: Arc<Identity>,
    share: Arc<KeyShare>,
    combiner: Combiner,
    /// A handle has one accepted ciphertext for ever, so these never go stale.
    partials: Mutex<LruCache<(Handle, Fold), Arc<Partial>>>,
}

impl Sealer {
    pub fn new(
        network: Arc<Network>,
        identity: Arc<Identity>,
        keys: &PublicKeys,
        share: impl Into<Arc<KeyShare>>,
        bounds: Bounds,
    ) -> Result<Self, Error> {
        let combiner = Combiner::new(keys, network.key_nodes.threshold)?;
        let capacity = NonZeroUsize::new(bounds.ciphertexts).unwrap_or(NonZeroUsize::MIN);
        Ok(Self {
            network,
            identity,
            share: share.into(),
            combiner,
            partials: Mutex::new(LruCache::new(capacity)),
        })
    }

    /// Makes the signed, sealed answer to a request.
    ///
    /// A requester who gave a key that nothing can be sealed to gets an answer with no shares in it.
    pub fn answer(&self, job: Job, rng: &mut impl CryptoRngCore) -> Answer {
        let sealed = self.seal(&job, rng).unwrap_or_else(|error| {
            tracing::debug!(request = %job.request.id, %error, "answering without shares");
            Vec::new()
        });
        Answer::sign(&self.network, &self.identity, job.request.id, job.block, job.ciphertexts, sealed.into())
    }

    /// Signs the claimed values if the claim's shares show them. It never searches for a value.
    pub fn attest(&self, job: &Job, claim: &Claim) -> Result<Vec<Signature>, ClaimRefusal> {
        let handles = &job.request.handles;
        let is_well_formed =
            claim.values.len() == handles.len() && claim.shares.len() <= self.network.key_nodes.len();
        if !is_well_formed || self.shows(job, claim) != Ok(true) {
            return Err(ClaimRefusal::Wrong);
        }
        let sign = |(&handle, &value)| {
            self.identity.sign(plaintext_hash(&self.network, claim.verifier, handle, value))
        };
        Ok(handles.iter().zip(&claim.values).map(sign).collect())
    }

    fn seal(
        &self,
        Job { request, ciphertexts, .. }: &Job,
        rng: &mut impl CryptoRngCore,
    ) -> Result<Vec<u8>, Error> {
        let partials = request
            .handles
            .iter()
            .zip(ciphertexts)
            .map(|(&handle, bytes)| self.partial(handle, request.fold, bytes));
        let partials = partials.collect::<Result<Vec<_>, _>>()?;
        self.share.answer(&request.id.0, partials.iter().map(Arc::as_ref), &request.public_key.0, rng)
    }

    fn partial(&self, handle: Handle, fold: Fold, ciphertext: &Bytes) -> Result<Arc<Partial>, Error> {
        if let Some(partial) = self.partials.lock().get(&(handle, fold)) {
            return Ok(partial.clone());
        }
        let partial = Arc::new(self.share.partial(&subject(handle, fold, ciphertext)?));
        self.partials.lock().put((handle, fold), partial.clone());
        Ok(partial)
    }

    fn shows(&self, Job { request, ciphertexts, .. }: &Job, claim: &Claim) -> Result<bool, Error> {
        let subjects = request
            .handles
            .iter()
            .zip(ciphertexts)
            .map(|(&handle, bytes)| subject(handle, request.fold, bytes));
        let subjects = subjects.collect::<Result<Vec<_>, _>>()?;
        let share = |(key_node, opened): &(u8, Bytes)| Share { key_node: *key_node, bytes: opened.to_vec() };
        let shares: Vec<Share> = claim.shares.iter().map(share).collect();
        let plaintexts = self.combiner.combine(&request.id.0, &subjects, &shares)?;
        Ok(plaintexts.len() == claim.values.len()
            && plaintexts.iter().zip(&claim.values).all(|(plaintext, &value)| plaintext.is(value)))
    }
}

fn subject(handle: Handle, fold: Fold, ciphertext: &[u8]) -> Result<Subject, Error> {
    Subject::new(handle.0.0, ciphertext, fold.limbs_of(handle))
}
