//! The only code that uses the key share. It decides nothing, and any number of threads may share it.

use std::sync::Arc;

use bytes::Bytes;
use veilpay_cipher::{
    AnswerJob, AnswerKey, Channel, Combiner, CryptoRngCore, Error, KeyShare, PublicKeys, Share, Subject,
};
use veilpay_protocol::permit::SignedAnswerKey;
use veilpay_protocol::shares::{Claim, ClaimRefusal};
use veilpay_protocol::{Identity, Network, Signature, plaintext_hash};
use veilpay_reads::{Memo, REMEMBERED_SESSIONS};

use crate::Job;

pub struct Sealer {
    network: Arc<Network>,
    identity: Arc<Identity>,
    share: Arc<KeyShare>,
    combiner: Combiner,
    answer_key: AnswerKey,
    signed_key: SignedAnswerKey,
    /// By session key.
    channels: Memo<[u8; 32], Channel>,
}

impl Sealer {
    pub fn new(
        network: Arc<Network>,
        identity: Arc<Identity>,
        keys: &PublicKeys,
        share: impl Into<Arc<KeyShare>>,
    ) -> Result<Self, Error> {
        let answer_key = AnswerKey::generate(&mut rand::rngs::OsRng);
        Ok(Self {
            combiner: Combiner::new(keys, network.key_nodes.threshold)?,
            signed_key: SignedAnswerKey::sign(&network, &identity, answer_key.public_key()),
            answer_key,
            channels: Memo::new(REMEMBERED_SESSIONS),
            network,
            identity,
            share: share.into(),
        })
    }

    /// The key under which it answers.
    pub fn key(&self) -> SignedAnswerKey {
        self.signed_key
    }

    /// Makes the sealed share for each read. Several at once are much cheaper than one by one.
    ///
    /// A reader who gave a key that nothing can be sealed to gets an empty answer.
    pub fn answer_all(&self, jobs: &[&Job], rng: &mut impl CryptoRngCore) -> Vec<Bytes> {
        let keys = Vec::from_iter(jobs.iter().map(|job| job.ask.warrant.session_key().0));
        let channels = self.channels.get_all(&keys, |new| self.answer_key.channels(new));
        let sealable = jobs.iter().zip(&channels).filter_map(|(Job { id, ask }, channel)| {
            let (values, fold) =
                (ask.warrant.handles().iter().zip(&ask.values.ciphertexts), ask.warrant.fold());
            let values = values.map(|(&handle, bytes)| (handle.0.0, &bytes[..], fold.limbs_of(handle)));
            Some(AnswerJob { request_id: &id.0, channel: channel.as_ref()?, values: values.collect() })
        });
        let mut sealed = self.share.answer_all(&Vec::from_iter(sealable), rng).into_iter();
        let answer = |channel: &Option<Channel>| channel.as_ref().and_then(|_| sealed.next()?.ok());
        channels.iter().map(answer).map(|sealed| sealed.unwrap_or_default().into()).collect()
    }

    /// Signs the claimed values if the claim's shares show them. It never searches for a value.
    /// `job` must be that of the claim's request.
    pub fn attest(&self, job: &Job, claim: &Claim) -> Result<Vec<Signature>, ClaimRefusal> {
        let handles = job.ask.warrant.handles();
        let is_well_formed =
            claim.plaintexts.len() == handles.len() && claim.shares.len() <= self.network.key_nodes.len();
        if !is_well_formed || self.shows(job, claim) != Ok(true) {
            return Err(ClaimRefusal::Wrong);
        }
        let sign = |(&handle, &value)| {
            self.identity.sign(plaintext_hash(&self.network, claim.verifier, handle, value))
        };
        Ok(handles.iter().zip(&claim.plaintexts).map(sign).collect())
    }

    fn shows(&self, Job { id, ask }: &Job, claim: &Claim) -> Result<bool, Error> {
        let subjects = (ask.warrant.handles().iter().zip(&ask.values.ciphertexts))
            .map(|(&handle, bytes)| Subject::new(handle.0.0, bytes, ask.warrant.fold().limbs_of(handle)));
        let subjects = subjects.collect::<Result<Vec<_>, _>>()?;
        let share = |(key_node, opened): &(u8, Bytes)| Share { key_node: *key_node, bytes: opened.to_vec() };
        let shares: Vec<Share> = claim.shares.iter().map(share).collect();
        let plaintexts = self.combiner.combine(&id.0, &subjects, &shares)?;
        Ok(plaintexts.len() == claim.plaintexts.len()
            && plaintexts.iter().zip(&claim.plaintexts).all(|(plaintext, &value)| plaintext.is(value)))
    }
}
