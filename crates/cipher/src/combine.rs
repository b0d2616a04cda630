//! Verifying shares and combining them.

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as G;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use merlin::Transcript;

use crate::decode::SCALE;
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

    /// Verifies and combines the shares of the first `threshold` distinct key nodes, into a plaintext for each subject.
    ///
    /// If one of those is wrong, [`Error::BadShares`] names every wrong share of all that were given:
    /// drop them and call again.
    pub fn combine(
        &self,
        request_id: &[u8; 32],
        subjects: &[Subject],
        shares: &[Share],
    ) -> Result<Vec<Plaintext>> {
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
            chosen.iter().map(|share| self.decode(request_id, subjects, share)).collect();
        match proofs {
            Some(proofs) if all_hold(subjects, &proofs) => unmask(subjects, &proofs),
            _ => {
                let wrong = shares.iter().filter(|share| !self.verify(request_id, subjects, share));
                Err(Error::BadShares { key_nodes: wrong.map(|share| share.key_node).collect() })
            }
        }
    }

    /// Whether one share is right. [`Self::combine`] checks many for less.
    pub fn verify(&self, request_id: &[u8; 32], subjects: &[Subject], share: &Share) -> bool {
        self.decode(request_id, subjects, share).is_some_and(|proof| all_hold(subjects, &[proof]))
    }

    fn decode(&self, request_id: &[u8; 32], subjects: &[Subject], share: &Share) -> Option<ShareProof> {
        ShareProof::decode(share, self.keys.shares.get(usize::from(share.key_node))?, request_id, subjects)
    }
}

/// Checks both equations of every proof in one multiscalar multiplication.
fn all_hold(subjects: &[Subject], proofs: &[ShareProof]) -> bool {
    #[cfg(feature = "testing")]
    crate::testing::ReaderWork::count(|work| work.proofs += proofs.len());
    // Each challenge hashes the rest of its proof, so the weights depend on every byte of every share.
    let mut batch = Transcript::new(b"veilpay/share-batch/v1");
    for proof in proofs {
        batch.append_message(b"challenge", proof.challenge.as_bytes());
        batch.append_message(b"response", proof.response.as_bytes());
    }
    // G and the hints appear in every proof, so they come first and gather their coefficients.
    let hints = subjects.iter().flat_map(|subject| &subject.hints);
    let mut points: Vec<&RistrettoPoint> = std::iter::once(&G).chain(hints).collect();
    let mut scalars = vec![Scalar::ZERO; points.len()];
    for proof in proofs {
        let (first, second) = (batch.weight(), batch.weight());
        scalars[0] -= first * proof.response;
        scalars.extend([first, first * proof.challenge, second]);
        points.extend([&proof.commitment[0], &proof.public_share, &proof.commitment[1]]);
        let (response, challenge) = (second * proof.response, second * proof.challenge);
        for (hint, (weight, partial)) in proof.weights.iter().zip(&proof.partials).enumerate() {
            scalars[1 + hint] -= response * weight;
            scalars.push(challenge * weight);
            points.push(partial);
        }
    }
    RistrettoPoint::vartime_multiscalar_mul(scalars, points).is_identity()
}

pub(crate) fn unmask(subjects: &[Subject], proofs: &[ShareProof]) -> Result<Vec<Plaintext>> {
    let scale = Scalar::from(SCALE);
    let lagrange = lagrange_at_zero(&proofs.iter().map(|proof| proof.key_node).collect::<Vec<_>>());
    // Scaled, the coefficients are short integers. A negative one stays short if its point takes the sign.
    let coefficients = std::iter::once(scale).chain(lagrange.iter().map(|coefficient| -coefficient * scale));
    let (negations, magnitudes): (Vec<bool>, Vec<Scalar>) = coefficients.map(sign_and_magnitude).unzip();

    let mut positions = 0..;
    let mut plaintext = |subject: &Subject| {
        let limb = |(masked, position): (RistrettoPoint, usize)| {
            let points = std::iter::once(masked).chain(proofs.iter().map(|proof| proof.partials[position]));
            let signed =
                points.zip(&negations).map(|(point, &is_negative)| if is_negative { -point } else { point });
            RistrettoPoint::vartime_multiscalar_mul(&magnitudes, signed)
        };
        let limbs = subject.masked()?.into_iter().zip(&mut positions).map(limb).collect();
        Ok(Plaintext { limbs, folded_limbs: subject.binding.folded_limbs })
    };
    subjects.iter().map(&mut plaintext).collect()
}

fn sign_and_magnitude(scalar: Scalar) -> (bool, Scalar) {
    let is_negative = scalar.as_bytes()[31] != 0;
    (is_negative, if is_negative { -scalar } else { scalar })
}
