//! Verifying shares and combining them.

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as G;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use merlin::Transcript;

use crate::encoding::TranscriptExt;
use crate::keys::check_threshold;
use crate::polynomial::lagrange_at_zero;
use crate::share::ShareProof;
use crate::{Error, Plaintext, PublicKeys, Result, Share, Subject};

/// Turns shares into plaintext. There is no way to combine shares without verifying them.
#[derive(Clone, Debug)]
pub struct Combiner {
    keys: PublicKeys,
    threshold: usize,
}

impl Combiner {
    pub fn new(keys: &PublicKeys, threshold: usize) -> Result<Self> {
        check_threshold(threshold, keys.key_nodes())?;
        Ok(Self { keys: keys.clone(), threshold })
    }

    /// Verifies and combines the shares of the first `threshold` distinct key nodes.
    ///
    /// If one of those is wrong, [`Error::BadShares`] names every wrong share of all that were given:
    /// drop them and call again.
    pub fn combine(&self, request_id: &[u8; 32], subject: &Subject, shares: &[Share]) -> Result<Plaintext> {
        let mut chosen: Vec<&Share> = Vec::with_capacity(self.threshold);
        for share in shares {
            if chosen.len() < self.threshold && chosen.iter().all(|other| other.key_node != share.key_node) {
                chosen.push(share);
            }
        }
        if chosen.len() < self.threshold {
            return Err(Error::TooFewShares { have: chosen.len(), need: self.threshold });
        }
        let proofs: Option<Vec<_>> =
            chosen.iter().map(|share| self.decode(request_id, subject, share)).collect();
        match proofs {
            Some(proofs) if all_hold(subject, &proofs) => Ok(unmask(subject, &proofs)),
            _ => {
                let wrong = shares.iter().filter(|share| !self.verify(request_id, subject, share));
                Err(Error::BadShares { key_nodes: wrong.map(|share| share.key_node).collect() })
            }
        }
    }

    /// Whether one share is right. [`Self::combine`] checks many for less.
    pub fn verify(&self, request_id: &[u8; 32], subject: &Subject, share: &Share) -> bool {
        self.decode(request_id, subject, share).is_some_and(|proof| all_hold(subject, &[proof]))
    }

    fn decode(&self, request_id: &[u8; 32], subject: &Subject, share: &Share) -> Option<ShareProof> {
        ShareProof::decode(share, self.keys.shares.get(usize::from(share.key_node))?, request_id, subject)
    }
}

/// Checks both equations of every proof in one multiscalar multiplication.
fn all_hold(subject: &Subject, proofs: &[ShareProof]) -> bool {
    // Each challenge hashes the rest of its proof, so the weights depend on every byte of every share.
    let mut batch = Transcript::new(b"veilpay/share-batch/v1");
    for proof in proofs {
        batch.append_message(b"challenge", proof.challenge.as_bytes());
        batch.append_message(b"response", proof.response.as_bytes());
    }
    // G and the hints appear in every proof, so they come first and gather their coefficients.
    let hints = subject.ciphertext.limbs.iter().map(|limb| &limb.hint);
    let mut points: Vec<&RistrettoPoint> = std::iter::once(&G).chain(hints).collect();
    let mut scalars = vec![Scalar::ZERO; points.len()];
    for proof in proofs {
        let (first, second) = (batch.weight(), batch.weight());
        scalars[0] -= first * proof.response;
        scalars.extend([first, first * proof.challenge, second]);
        points.extend([&proof.commitment[0], &proof.public_share, &proof.commitment[1]]);
        let (response, challenge) = (second * proof.response, second * proof.challenge);
        for (limb, (weight, partial)) in proof.weights.iter().zip(&proof.partials).enumerate() {
            scalars[1 + limb] -= response * weight;
            scalars.push(challenge * weight);
            points.push(partial);
        }
    }
    RistrettoPoint::vartime_multiscalar_mul(scalars, points).is_identity()
}

fn unmask(subject: &Subject, proofs: &[ShareProof]) -> Plaintext {
    let coefficients = lagrange_at_zero(&proofs.iter().map(|proof| proof.key_node).collect::<Vec<_>>());
    let limbs = subject.ciphertext.limbs.iter().enumerate().map(|(i, limb)| {
        let partials = proofs.iter().map(|proof| &proof.partials[i]);
        limb.masked - RistrettoPoint::vartime_multiscalar_mul(&coefficients, partials)
    });
    Plaintext { limbs: limbs.collect() }
}
