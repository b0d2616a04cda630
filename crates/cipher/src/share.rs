//! Decryption shares: each limb's hint times a key node's secret, with one proof for all the limbs.
//!
//! The proof is Chaum and Pedersen's, on a weighted sum of the limbs. It hashes the request, the handle
//! and the whole ciphertext's digest. The share itself depends only on the hints, so without the digest
//! a gateway could add to the masked halves, and shift the value under shares that still verify.

use std::fmt;

use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use merlin::Transcript;
use rand_core::CryptoRngCore;
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::encoding::{self, TranscriptExt, WORD};
use crate::keys::PublicKey;
use crate::seal::seal;
use crate::{Ciphertext, Error, KeyShare, Result, SealingKey};

/// Two commitments and a response.
const PROOF_BYTES: usize = 3 * WORD;

/// What is being decrypted: a ciphertext, with the handle and digest that shares are bound to.
#[derive(Clone, Debug)]
pub struct Subject {
    handle: [u8; 32],
    digest: [u8; 32],
    pub(crate) ciphertext: Ciphertext,
}

impl Subject {
    pub fn new(handle: [u8; 32], ciphertext: &[u8]) -> Result<Self> {
        let digest = Sha256::digest(ciphertext).into();
        Ok(Self { handle, digest, ciphertext: Ciphertext::from_bytes(ciphertext)? })
    }

    fn share_len(&self) -> usize {
        self.ciphertext.limbs.len() * WORD + PROOF_BYTES
    }

    /// The part of a proof that no request changes: its transcript so far, and the limbs' weights.
    fn statement(&self, key_node: u8, public: &PublicKey, partials: &[u8]) -> (Transcript, Vec<Scalar>) {
        let mut transcript = Transcript::new(b"veilpay/share/v1");
        transcript.append_u64(b"key-node", key_node.into());
        transcript.append_message(b"public-share", public.encoded.as_bytes());
        transcript.append_message(b"handle", &self.handle);
        transcript.append_message(b"digest", &self.digest);
        transcript.append_message(b"partials", partials);
        let weights = self.ciphertext.limbs.iter().map(|_| transcript.weight()).collect();
        (transcript, weights)
    }
}

/// A key node's work on one handle, which serves every request for it. As secret as a share.
pub struct Partial {
    partials: Zeroizing<Vec<u8>>,
    weighted_hints: RistrettoPoint,
    statement: Transcript,
}

/// One key node's share of one handle, opened but not yet verified.
#[derive(Clone, PartialEq, Eq)]
pub struct Share {
    pub key_node: u8,
    pub bytes: Vec<u8>,
}

impl Share {
    /// Cuts what a key node's answer held into one share for each subject.
    pub fn split(key_node: u8, mut opened: &[u8], subjects: &[Subject]) -> Result<Vec<Self>> {
        if opened.len() != subjects.iter().map(Subject::share_len).sum() {
            return Err(Error::BadShares { key_nodes: vec![key_node] });
        }
        let take = |subject: &Subject| {
            let bytes;
            (bytes, opened) = opened.split_at(subject.share_len());
            Self { key_node, bytes: bytes.to_vec() }
        };
        Ok(subjects.iter().map(take).collect())
    }
}

impl fmt::Debug for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Share(key node {})", self.key_node)
    }
}

impl KeyShare {
    /// The costly part of a share. Keep it if the handle may be asked for again.
    pub fn partial(&self, subject: &Subject) -> Partial {
        let hints = || subject.ciphertext.limbs.iter().map(|limb| limb.hint);
        let points: Vec<RistrettoPoint> = hints().map(|hint| hint * *self.secret).collect();
        let partials = Zeroizing::new(encoding::encode_points(&points));
        let (statement, weights) = subject.statement(self.index, &self.public, &partials);
        Partial {
            partials,
            weighted_hints: RistrettoPoint::vartime_multiscalar_mul(weights, hints()),
            statement,
        }
    }

    /// Proves a partial decryption for one request. The result is in the clear: see [`Self::answer`].
    pub fn share(&self, request_id: &[u8; 32], partial: &Partial, rng: &mut impl CryptoRngCore) -> Share {
        let mut transcript = partial.statement.clone();
        transcript.append_message(b"request", request_id);
        let nonce = transcript.nonce(&self.secret, rng);
        let commitment =
            encoding::encode_points(&[RistrettoPoint::mul_base(&nonce), partial.weighted_hints * *nonce]);
        transcript.append_message(b"commitment", &commitment);
        let response = *nonce + transcript.challenge(b"challenge") * *self.secret;
        Share {
            key_node: self.index,
            bytes: [&partial.partials[..], &commitment, response.as_bytes()].concat(),
        }
    }

    /// Shares of a request's handles, in its order, sealed together to its one-time public key.
    pub fn answer<'a>(
        &self,
        request_id: &[u8; 32],
        partials: impl IntoIterator<Item = &'a Partial>,
        public_key: &[u8; 32],
        rng: &mut impl CryptoRngCore,
    ) -> Result<Vec<u8>> {
        let shares = partials.into_iter().flat_map(|partial| self.share(request_id, partial, rng).bytes);
        let shares = Zeroizing::new(shares.collect::<Vec<u8>>());
        seal(public_key, &answer_info(request_id, self.index), &shares, rng)
    }
}

impl SealingKey {
    /// Opens a key node's answer into one share for each subject.
    pub fn open_answer(
        &self,
        request_id: &[u8; 32],
        key_node: u8,
        sealed: &[u8],
        subjects: &[Subject],
    ) -> Result<Vec<Share>> {
        let opened = self.open(&answer_info(request_id, key_node), sealed);
        Share::split(
            key_node,
            &opened.ok_or_else(|| Error::BadShares { key_nodes: vec![key_node] })?,
            subjects,
        )
    }
}

pub(crate) fn answer_info(request_id: &[u8; 32], key_node: u8) -> Vec<u8> {
    [&b"veilpay/answer/v1"[..], request_id, &[key_node]].concat()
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
        subject: &Subject,
    ) -> Option<Self> {
        if share.bytes.len() != subject.share_len() {
            return None;
        }
        let (partials, proof) = share.bytes.split_at(share.bytes.len() - PROOF_BYTES);
        let (commitment, response) = proof.split_at(2 * WORD);
        let (mut transcript, weights) = subject.statement(share.key_node, public, partials);
        transcript.append_message(b"request", request_id);
        transcript.append_message(b"commitment", commitment);
        Some(Self {
            key_node: share.key_node,
            public_share: public.point,
            partials: encoding::points(partials)?,
            weights,
            commitment: encoding::points(commitment)?.try_into().ok()?,
            challenge: transcript.challenge(b"challenge"),
            response: encoding::scalar(response)?,
        })
    }
}
