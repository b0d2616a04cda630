//! An operator that says every handle holds the same small number.
//!
//! The forgery depends on the handle alone, so liars agree without talking to each other. Votes, bytes,
//! manifests and roots all fit together, and the bytes would decrypt: only a quorum tells them from the truth.

use std::collections::HashMap;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use veilpay_cipher::{Ciphertext, MAX_LIMBS};
use veilpay_node::Peer;
use veilpay_protocol::checkpoint::{Endorsement, InclusionProof, ProvedValue, Tree};
use veilpay_protocol::wire::HandleState;
use veilpay_protocol::{B256, BatchId, Digest, Handle, SignedVotes, Vote};

use super::Signer;

const FORGED_VALUE: u64 = 77;
const KEPT_ROOTS: usize = 1 << 16;
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(5);

static FORGERIES: LazyLock<Vec<(Bytes, Digest)>> = LazyLock::new(|| {
    let forge = |limbs| {
        let bytes = Ciphertext::zero(limbs).add(&Ciphertext::constant(FORGED_VALUE)).to_bytes();
        (Bytes::from(bytes.clone()), Digest::of(&bytes))
    };
    (1..=MAX_LIMBS).map(forge).collect()
});

/// The bytes and the digest that liars give for a ciphertext of this width.
pub fn forgery(limbs: u8) -> &'static (Bytes, Digest) {
    &FORGERIES[usize::from(limbs.clamp(1, MAX_LIMBS)) - 1]
}

pub fn manifest(votes: &mut [Vote]) {
    for vote in votes {
        vote.digest = forgery(vote.handle.limbs()).1;
    }
}

pub fn list_vote(handles: &[Handle]) -> Vote {
    Vote::on_list(handles, &Vec::from_iter(handles.iter().map(|handle| forgery(handle.limbs()).1)))
}

/// `of_list` gives the [forged digest](list_vote) of a list that it knows.
pub fn votes(signer: &Signer, signed: &mut SignedVotes, of_list: impl Fn(Handle) -> Option<Digest>) {
    for vote in &mut signed.votes {
        vote.digest = of_list(vote.handle).unwrap_or(forgery(vote.handle.limbs()).1);
    }
    *signed = SignedVotes::sign(&signer.network, &signer.identity, std::mem::take(&mut signed.votes));
}

/// Also for handles that the node does not have, so that the lie is the first answer to arrive.
pub fn ciphertexts(handles: &[Handle]) -> Vec<Option<Bytes>> {
    handles.iter().map(|handle| Some(forgery(handle.limbs()).0.clone())).collect()
}

pub fn proofs(handles: &[Handle], proofs: &mut [Option<InclusionProof>]) {
    for (handle, proof) in handles.iter().zip(proofs) {
        if let Some(proof) = proof {
            proof.digest = forgery(handle.limbs()).1;
        }
    }
}

/// Every other proof is left true, so that only its bytes give it away.
pub fn operands(handles: &[Handle], operands: &mut [Option<(InclusionProof, Bytes)>]) {
    for (handle, operand) in handles.iter().zip(operands) {
        if let Some((proof, bytes)) = operand {
            let (forged, digest) = forgery(handle.limbs());
            *bytes = forged.clone();
            if handle.spread() >> 56 & 1 == 0 {
                proof.digest = *digest;
            }
        }
    }
}

/// The paths are left true, and lead to other roots from the forged bytes.
pub fn values(handles: &[Handle], values: &mut [Option<ProvedValue>]) {
    for (handle, value) in handles.iter().zip(values) {
        value.iter_mut().for_each(|value| value.ciphertext = forgery(handle.limbs()).0.clone());
    }
}

pub fn state(handle: Handle, state: &mut HandleState) {
    if let HandleState::Computed { digest, .. } = state {
        *digest = forgery(handle.limbs()).1;
    }
}

/// The root of each batch's forged manifest.
#[derive(Default)]
pub struct Roots(Mutex<HashMap<BatchId, B256>>);

impl Roots {
    pub async fn endorse(&self, signer: &Signer, node: &Peer, honest: Endorsement) -> Option<Endorsement> {
        let Endorsement { batch, block_hash, .. } = honest;
        let known = self.0.lock().get(&batch).copied();
        let root = match known {
            Some(root) => root,
            None => {
                let mut votes = crate::manifest::fetch(node, batch, MANIFEST_TIMEOUT).await.ok()??;
                manifest(&mut votes);
                let root = Tree::new(&votes).root();
                let mut roots = self.0.lock();
                if roots.len() >= KEPT_ROOTS {
                    roots.clear();
                }
                *roots.entry(batch).or_insert(root)
            }
        };
        Some(Endorsement::sign(&signer.network, &signer.identity, batch, block_hash, root))
    }
}
