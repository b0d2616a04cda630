//! Decryption shares: each hint of a request times a key node's secret, with one proof for them all.
//!
//! The proof is Chaum and Pedersen's, on a weighted sum, as in RFC 9497. `shortcuts.rs` breaks the cheaper ways.

use std::fmt;

use curve25519_dalek::Scalar;
use merlin::Transcript;
use rand_core::CryptoRngCore;
use zeroize::Zeroizing;

use crate::encoding::{self, TranscriptExt, WORD, Word};
use crate::group::{self, Point};
use crate::keys::PublicKey;
use crate::session::seal_context;
use crate::subject::Binding;
use crate::{Channel, EncodedSubject, KeyShare, PublicKeys, Result, Subject};

/// Two commitments and a response.
const PROOF_BYTES: usize = 3 * WORD;

/// A request that a key node is to answer.
pub struct AnswerJob<'a> {
    /// The share's proof and its seal are bound to this.
    pub request_id: &'a [u8; 32],
    /// With the reader's session.
    pub channel: &'a Channel,
    /// In the request's order.
    pub values: Vec<EncodedSubject<'a>>,
}

/// A key node's work on one subject, which serves every request for it. As secret as a share.
pub struct Partial {
    binding: Binding,
    hints: Vec<Point>,
    /// Each hint times the secret, encoded.
    partials: Zeroizing<Vec<u8>>,
}

/// One key node's share of a whole request, opened but not yet verified.
#[derive(Clone, PartialEq, Eq)]
pub struct Share {
    /// The seat of its author.
    pub key_node: u8,
    /// The partial decryptions, and then their proof.
    pub bytes: Vec<u8>,
}

impl fmt::Debug for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Share(key node {})", self.key_node)
    }
}

impl KeyShare {
    /// Each request's share, sealed to its reader. Eight at a time fill the lanes.
    pub fn answer_all(&self, jobs: &[AnswerJob], rng: &mut impl CryptoRngCore) -> Vec<Result<Vec<u8>>> {
        let values: Vec<_> = jobs.iter().flat_map(|job| job.values.iter().copied()).collect();
        let mut decoded = Subject::new_all(&values).into_iter();
        let (mut errors, mut sound, mut subjects) = (Vec::new(), Vec::new(), Vec::new());
        for job in jobs {
            let own: Vec<_> = decoded.by_ref().take(job.values.len()).collect();
            let error = own.iter().find_map(|subject| subject.as_ref().err()).cloned();
            if error.is_none() {
                sound.push((job, subjects.len()..subjects.len() + own.len()));
                subjects.extend(own.into_iter().flatten());
            }
            errors.push(error);
        }

        let partials = self.partials(subjects);
        let requests: Vec<_> =
            sound.iter().map(|(job, own)| (job.request_id, partials[own.clone()].iter().collect())).collect();
        let shares = self.prove(&requests, rng);
        let mut sealed = (sound.iter().zip(&requests).zip(&shares))
            .map(|(((job, _), (id, parts)), share)| Ok(self.seal(id, parts, share, job.channel, rng)));
        errors.into_iter().filter_map(|error| error.map(Err).or_else(|| sealed.next())).collect()
    }

    /// The costly part of a share. Keep it if the subject may be asked for again.
    pub fn partial(&self, subject: &Subject) -> Partial {
        self.partials(vec![subject.clone()]).remove(0)
    }

    /// Proves the partial decryptions of a request's subjects, in its order. The result is in the clear: see
    /// [`Self::answer`].
    pub fn share<'a>(
        &self,
        request_id: &[u8; 32],
        partials: impl IntoIterator<Item = &'a Partial>,
        rng: &mut impl CryptoRngCore,
    ) -> Share {
        let bytes = self.prove(&[(request_id, partials.into_iter().collect())], rng)[0].to_vec();
        Share { key_node: self.index, bytes }
    }

    /// A request's share, sealed to its reader.
    pub fn answer<'a>(
        &self,
        request_id: &[u8; 32],
        partials: impl IntoIterator<Item = &'a Partial>,
        channel: &Channel,
        rng: &mut impl CryptoRngCore,
    ) -> Vec<u8> {
        let request = [(request_id, Vec::from_iter(partials))];
        self.seal(request_id, &request[0].1, &self.prove(&request, rng)[0], channel, rng)
    }

    fn seal(
        &self,
        request_id: &Word,
        parts: &[&Partial],
        share: &[u8],
        channel: &Channel,
        rng: &mut impl CryptoRngCore,
    ) -> Vec<u8> {
        let bindings = parts.iter().map(|part| &part.binding);
        channel.seal(&seal_context(request_id, bindings, self.index, &self.public), share, rng)
    }

    fn partials(&self, subjects: Vec<Subject>) -> Vec<Partial> {
        let terms = subjects.iter().flat_map(|subject| &subject.hints).map(|hint| (&*self.secret, hint));
        let products = group::products(&terms.collect::<Vec<_>>());
        let mut rest = &products[..];
        let partial = |Subject { binding, hints, .. }| {
            let own;
            (own, rest) = rest.split_at(hints.len());
            Partial { binding, hints, partials: Zeroizing::new(own.as_flattened().to_vec()) }
        };
        subjects.into_iter().map(partial).collect()
    }

    /// The bytes of each request's share.
    fn prove(
        &self,
        requests: &[(&Word, Vec<&Partial>)],
        rng: &mut impl CryptoRngCore,
    ) -> Vec<Zeroizing<Vec<u8>>> {
        // With room for all, since a vector that grows leaves a copy behind.
        let (mut begun, mut weighted_hints) = (Vec::with_capacity(requests.len()), Vec::new());
        for (request_id, parts) in requests {
            let hints = parts.iter().flat_map(|part| &part.hints);
            let mut bytes = Zeroizing::new(Vec::with_capacity(share_len(hints.clone().count())));
            parts.iter().for_each(|part| bytes.extend_from_slice(&part.partials));
            let bindings = parts.iter().map(|part| &part.binding);
            let (transcript, weights) = statement(request_id, bindings, self.index, &self.public, &bytes);
            weighted_hints.push(weights.into_iter().zip(hints));
            begun.push((transcript.nonce(&self.secret, rng), transcript, bytes));
        }
        let (nonces, weighted_hints): (Vec<&Scalar>, _) =
            (begun.iter().map(|it| &*it.0).collect(), group::sums(weighted_hints));
        let firsts = group::base_products(&nonces);
        let seconds = group::products(&nonces.into_iter().zip(&weighted_hints).collect::<Vec<_>>());

        let mut shares = Vec::with_capacity(requests.len());
        for (i, (nonce, transcript, bytes)) in begun.iter_mut().enumerate() {
            let commitment = [firsts[i], seconds[i]];
            let response = **nonce + challenge(transcript, commitment.as_flattened()) * *self.secret;
            bytes.extend(commitment.as_flattened().iter().chain(response.as_bytes()));
            shares.push(std::mem::take(bytes));
        }
        shares
    }
}

fn share_len(hints: usize) -> usize {
    hints * WORD + PROOF_BYTES
}

/// A proof's transcript up to its commitments, and a weight for each partial decryption.
///
/// The weights hash the node's own partial decryptions. If it knew them sooner, it could choose errors that cancel.
pub(crate) fn statement<'a>(
    request_id: &[u8; 32],
    bindings: impl Iterator<Item = &'a Binding>,
    key_node: u8,
    public: &PublicKey,
    partials: &[u8],
) -> (Transcript, Vec<Scalar>) {
    let mut transcript = Transcript::new(b"veilpay/share/v2");
    transcript.append_message(b"request", request_id);
    bindings.for_each(|binding| binding.append_to(&mut transcript));
    transcript.append_u64(b"key-node", key_node.into());
    transcript.append_message(b"public-share", public.encoded.as_bytes());
    transcript.append_message(b"partials", partials);
    let weights = transcript.weights(partials.len() / WORD);
    (transcript, weights)
}

pub(crate) fn challenge(statement: &mut Transcript, commitment: &[u8]) -> Scalar {
    statement.append_message(b"commitment", commitment);
    statement.challenge(b"challenge")
}

/// A decoded share. It is right if `z G = A + c Y` and `z Σ w_i hint_i = B + c Σ w_i partial_i`.
pub(crate) struct ShareProof {
    pub key_node: u8,
    /// `Y`
    pub public_share: Point,
    pub partials: Vec<Point>,
    pub weights: Vec<Scalar>,
    /// `A` and `B`
    pub commitment: [Point; 2],
    pub challenge: Scalar,
    pub response: Scalar,
}

impl ShareProof {
    /// `None` if any of them is malformed.
    pub fn decode_all(
        shares: &[&Share],
        keys: &PublicKeys,
        request_id: &Word,
        subjects: &[Subject],
    ) -> Option<Vec<Self>> {
        let hints: usize = subjects.iter().map(|subject| subject.hints.len()).sum();
        let public = |share: &&Share| {
            keys.shares.get(usize::from(share.key_node)).filter(|_| share.bytes.len() == share_len(hints))
        };
        let publics: Vec<&PublicKey> = shares.iter().map(public).collect::<Option<_>>()?;
        let words = shares
            .iter()
            .zip(&publics)
            .map(|(share, public)| share.bytes.as_chunks().0[..hints + 2].iter().chain([&public.encoded.0]));
        let decoded = shares.iter().zip(&publics).zip(group::decode_each(words));
        decoded
            .map(|((share, public), points)| {
                let (partials, proof) = share.bytes.split_at(hints * WORD);
                let (commitment, response) = proof.split_at(2 * WORD);
                let bindings = subjects.iter().map(|subject| &subject.binding);
                let (mut transcript, weights) =
                    statement(request_id, bindings, share.key_node, public, partials);
                let mut points = points?;
                let (public_share, b, a) = (points.pop()?, points.pop()?, points.pop()?);
                Some(Self {
                    key_node: share.key_node,
                    public_share,
                    partials: points,
                    weights,
                    commitment: [a, b],
                    challenge: challenge(&mut transcript, commitment),
                    response: encoding::scalar(response)?,
                })
            })
            .collect()
    }
}
