//! Decryption shares: each hint of a request times a key node's secret, with one proof for them all.
//!
//! The proof is Chaum and Pedersen's, on a weighted sum, as in RFC 9497. `shortcuts.rs` breaks the cheaper ways.

use std::fmt;

use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use merlin::Transcript;
use rand_core::CryptoRngCore;
use zeroize::Zeroizing;

use crate::encoding::{self, HALF, TranscriptExt, WORD};
use crate::keys::PublicKey;
use crate::seal::seal;
use crate::subject::Binding;
use crate::{Error, KeyShare, Result, SealingKey, Subject};

/// Two commitments and a response.
const PROOF_BYTES: usize = 3 * WORD;

/// A key node's work on one subject, which serves every request for it. As secret as a share.
pub struct Partial {
    binding: Binding,
    hints: Vec<RistrettoPoint>,
    /// Each hint times the secret, encoded.
    partials: Zeroizing<Vec<u8>>,
}

/// One key node's share of a whole request, opened but not yet verified.
#[derive(Clone, PartialEq, Eq)]
pub struct Share {
    pub key_node: u8,
    pub bytes: Vec<u8>,
}

impl fmt::Debug for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Share(key node {})", self.key_node)
    }
}

impl KeyShare {
    /// The costly part of a share. Keep it if the subject may be asked for again.
    pub fn partial(&self, subject: &Subject) -> Partial {
        // Encoding a point takes a square root, but encoding the doubles of many takes one inversion in all.
        let half = Zeroizing::new(*self.secret * Scalar::from_bytes_mod_order(HALF));
        let halves: Vec<RistrettoPoint> = subject.hints.iter().map(|hint| hint * *half).collect();
        let words = RistrettoPoint::double_and_compress_batch(&halves);
        let partials = Zeroizing::new(words.iter().flat_map(|word| word.0).collect());
        Partial { binding: subject.binding, hints: subject.hints.clone(), partials }
    }

    /// Proves the partial decryptions of a request's subjects, in its order. The result is in the clear: see
    /// [`Self::answer`].
    pub fn share<'a>(
        &self,
        request_id: &[u8; 32],
        partials: impl IntoIterator<Item = &'a Partial>,
        rng: &mut impl CryptoRngCore,
    ) -> Share {
        let parts: Vec<&Partial> = partials.into_iter().collect();
        let hints: Vec<&RistrettoPoint> = parts.iter().flat_map(|part| &part.hints).collect();
        let mut bytes = Vec::with_capacity(share_len(hints.len()));
        parts.iter().for_each(|part| bytes.extend_from_slice(&part.partials));
        let bindings = parts.iter().map(|part| &part.binding);
        let (mut transcript, weights) = statement(request_id, bindings, self.index, &self.public, &bytes);
        let weighted_hints = RistrettoPoint::vartime_multiscalar_mul(weights, hints);

        let nonce = transcript.nonce(&self.secret, rng);
        let commitment =
            encoding::encode_points(&[RistrettoPoint::mul_base(&nonce), weighted_hints * *nonce]);
        let response = *nonce + challenge(&mut transcript, &commitment) * *self.secret;
        bytes.extend(commitment.into_iter().chain(response.to_bytes()));
        Share { key_node: self.index, bytes }
    }

    /// A request's share, sealed to its one-time public key.
    pub fn answer<'a>(
        &self,
        request_id: &[u8; 32],
        partials: impl IntoIterator<Item = &'a Partial>,
        public_key: &[u8; 32],
        rng: &mut impl CryptoRngCore,
    ) -> Result<Vec<u8>> {
        let share = Zeroizing::new(self.share(request_id, partials, rng).bytes);
        seal(public_key, &answer_info(request_id, self.index), &share, rng)
    }
}

impl SealingKey {
    pub fn open_answer(&self, request_id: &[u8; 32], key_node: u8, sealed: &[u8]) -> Result<Share> {
        match self.open(&answer_info(request_id, key_node), sealed) {
            Some(opened) => Ok(Share { key_node, bytes: opened.to_vec() }),
            None => Err(Error::BadShares { key_nodes: vec![key_node] }),
        }
    }
}

pub(crate) fn answer_info(request_id: &[u8; 32], key_node: u8) -> Vec<u8> {
    [&b"veilpay/answer/v1"[..], request_id, &[key_node]].concat()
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
    pub public_share: RistrettoPoint,
    pub partials: Vec<RistrettoPoint>,
    pub weights: Vec<Scalar>,
    /// `A` and `B`
    pub commitment: [RistrettoPoint; 2],
    pub challenge: Scalar,
    pub response: Scalar,
}

impl ShareProof {
    pub fn decode(
        share: &Share,
        public: &PublicKey,
        request_id: &[u8; 32],
        subjects: &[Subject],
    ) -> Option<Self> {
        if share.bytes.len() != share_len(subjects.iter().map(|subject| subject.hints.len()).sum()) {
            return None;
        }
        let (partials, proof) = share.bytes.split_at(share.bytes.len() - PROOF_BYTES);
        let (commitment, response) = proof.split_at(2 * WORD);
        let bindings = subjects.iter().map(|subject| &subject.binding);
        let (mut transcript, weights) = statement(request_id, bindings, share.key_node, public, partials);
        Some(Self {
            key_node: share.key_node,
            public_share: public.point,
            partials: encoding::points(partials)?,
            weights,
            commitment: encoding::points(commitment)?.try_into().ok()?,
            challenge: challenge(&mut transcript, commitment),
            response: encoding::scalar(response)?,
        })
    }
}
