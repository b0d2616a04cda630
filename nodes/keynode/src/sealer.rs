//! The only code that uses the key share. It decides nothing, and any number of threads may share it.

use std::sync::Arc;

use bytes::Bytes;
use veilpay_cipher::{AnswerJob, Combiner, CryptoRngCore, Error, KeyShare, PublicKeys, Share, Subject};
use veilpay_protocol::wire::{Answer, Claim, ClaimRefusal};
use veilpay_protocol::{Fold, Handle, Identity, Network, Signature, plaintext_hash};

use crate::Job;

pub struct Sealer {
    network: Arc<Network>,
    identity: Arc<Identity>,
    share: Arc<KeyShare>,
    combiner: Combiner,
}

impl Sealer {
    pub fn new(
        network: Arc<Network>,
        identity: Arc<Identity>,
        keys: &PublicKeys,
        share: impl Into<Arc<KeyShare>>,
    ) -> Result<Self, Error> {
        let combiner = Combiner::new(keys, network.key_nodes.threshold)?;
        Ok(Self { network, identity, share: share.into(), combiner })
    }

    /// Makes the signed, sealed answer to each request. Several at once are much cheaper than one by one.
    ///
    /// A requester who gave a key that nothing can be sealed to gets an answer with no shares in it.
    pub fn answer_all(&self, jobs: Vec<Job>, rng: &mut impl CryptoRngCore) -> Vec<Answer> {
        let sealed = self.share.answer_all(&jobs.iter().map(for_the_cipher).collect::<Vec<_>>(), rng);
        let answer = |(Job { request, block, ciphertexts, .. }, sealed): (Job, Result<Vec<u8>, Error>)| {
            let sealed = sealed.inspect_err(
                |error| tracing::debug!(request = %request.id, %error, "answering without shares"),
            );
            let (epoch, sealed) = (self.network.key_nodes.epoch, sealed.unwrap_or_default().into());
            (request.id, Answer { epoch, block, ciphertexts, sealed, ..Answer::default() })
        };
        Answer::sign_all(&self.network, &self.identity, jobs.into_iter().zip(sealed).map(answer).collect())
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

fn for_the_cipher(Job { request, ciphertexts, .. }: &Job) -> AnswerJob<'_> {
    let values = request.handles.iter().zip(ciphertexts);
    AnswerJob {
        request_id: &request.id.0,
        reader_key: &request.public_key.0,
        values: values
            .map(|(&handle, bytes)| (handle.0.0, &bytes[..], request.fold.limbs_of(handle)))
            .collect(),
    }
}

fn subject(handle: Handle, fold: Fold, ciphertext: &[u8]) -> Result<Subject, Error> {
    Subject::new(handle.0.0, ciphertext, fold.limbs_of(handle))
}
