//! Verifying shares and combining them.

use curve25519_dalek::Scalar;
use merlin::Transcript;

use crate::decode::SCALE;
use crate::encoding::{TranscriptExt, WORD};
use crate::group::{self, G, Point};
use crate::keys::check_threshold;
use crate::polynomial::{lagrange_at_zero, scaled_lagrange_at_zero};
use crate::session::seal_context;
use crate::share::ShareProof;
use crate::{Channel, Error, Plaintext, PublicKeys, Result, Share, Subject};

/// Turns shares into plaintext. There is no way to combine shares without verifying them.
#[derive(Clone, Debug)]
pub struct Combiner {
    keys: PublicKeys,
    threshold: usize,
}

impl Combiner {
    /// For a committee with these keys, of which `threshold` shares open a value.
    pub fn new(keys: &PublicKeys, threshold: usize) -> Result<Self> {
        check_threshold(threshold, keys.key_nodes())?;
        Ok(Self { keys: keys.clone(), threshold })
    }

    /// Takes the seal off an answer. `None` unless the channel's other end made it for this request and these subjects,
    /// in this seat of this committee. So if the share then proves wrong, that end has lied.
    pub fn unseal(
        &self,
        channel: &Channel,
        request_id: &[u8; 32],
        subjects: &[Subject],
        key_node: u8,
        sealed: &[u8],
    ) -> Option<Share> {
        let (public, bindings) =
            (self.keys.shares.get(usize::from(key_node))?, subjects.iter().map(|subject| &subject.binding));
        let bytes = channel.open(&seal_context(request_id, bindings, key_node, public), sealed)?;
        Some(Share { key_node, bytes })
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
        match ShareProof::decode_all(&chosen, &self.keys, request_id, subjects) {
            Some(proofs) if all_hold(subjects, &proofs) => unmask(subjects, &proofs),
            _ => {
                let wrong = shares.iter().filter(|share| !self.verify(request_id, subjects, share));
                Err(Error::BadShares { key_nodes: wrong.map(|share| share.key_node).collect() })
            }
        }
    }

    /// Whether one share is right. [`Self::combine`] checks many for less.
    pub fn verify(&self, request_id: &[u8; 32], subjects: &[Subject], share: &Share) -> bool {
        ShareProof::decode_all(&[share], &self.keys, request_id, subjects)
            .is_some_and(|proof| all_hold(subjects, &proof))
    }
}

/// Checks both equations of every proof in one multiscalar multiplication.
fn all_hold(subjects: &[Subject], proofs: &[ShareProof]) -> bool {
    #[cfg(feature = "testing")]
    crate::reader_work::ReaderWork::count(|work| work.proofs += proofs.len());
    // Each challenge hashes the rest of its proof, so the weights depend on every byte of every share.
    let mut batch = Transcript::new(b"veilpay/share-batch/v1");
    for proof in proofs {
        batch.append_message(b"challenge", proof.challenge.as_bytes());
        batch.append_message(b"response", proof.response.as_bytes());
    }
    // G and the hints appear in every proof, so they come first and gather their coefficients.
    let hints = subjects.iter().flat_map(|subject| &subject.hints);
    let mut points: Vec<&Point> = std::iter::once(&*G).chain(hints).collect();
    let mut scalars = vec![Scalar::ZERO; points.len()];
    for (proof, &[first, second]) in proofs.iter().zip(batch.weights(2 * proofs.len()).as_chunks().0) {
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
    group::encode(&group::sums([scalars.into_iter().zip(points)])) == [[0; WORD]]
}

pub(crate) fn unmask(subjects: &[Subject], proofs: &[ShareProof]) -> Result<Vec<Plaintext>> {
    let (masked, key_nodes) =
        (Subject::masked(subjects)?, proofs.iter().map(|proof| proof.key_node).collect::<Vec<_>>());
    let of_limbs = masked
        .iter()
        .enumerate()
        .map(|(i, masked)| proofs.iter().map(move |it| &it.partials[i]).chain([masked]));
    let limbs = match scaled_lagrange_at_zero(&key_nodes, -SCALE) {
        Some(short) => {
            group::small_sums(of_limbs.map(|points| short.iter().copied().chain([SCALE]).zip(points)))
        }
        None => {
            let scale = Scalar::from(SCALE.unsigned_abs());
            let long: Vec<_> =
                lagrange_at_zero(&key_nodes).iter().map(|it| -it * scale).chain([scale]).collect();
            group::sums(of_limbs.map(|points| long.iter().copied().zip(points)))
        }
    };
    let mut limbs = limbs.into_iter();
    let plaintext = |Subject { binding, hints, .. }: &Subject| Plaintext {
        limbs: limbs.by_ref().take(hints.len()).collect(),
        folded_limbs: binding.folded_limbs,
    };
    Ok(subjects.iter().map(plaintext).collect())
}
