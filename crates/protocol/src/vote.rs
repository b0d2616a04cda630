//! Votes: an operator's signed word on what a handle's ciphertext is.
//!
//! A vote names no block, so it can never be stale, and a wrong one is evidence for ever.

use alloy_primitives::B256;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{Digest, Handle, Identity, Network, Signature, abi::typed};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    pub handle: Handle,
    pub digest: Digest,
}

/// Many votes under one signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedVotes {
    pub votes: Vec<Vote>,
    pub signature: Signature,
}

impl SignedVotes {
    pub fn sign(network: &Network, operator: &Identity, votes: Vec<Vote>) -> Self {
        Self { signature: operator.sign(signing_hash(network, &votes)), votes }
    }

    /// The index of the operator that signed these votes, if one did.
    pub fn voter(&self, network: &Network) -> Option<usize> {
        network.operator_index(self.signature.signer(signing_hash(network, &self.votes))?)
    }
}

fn signing_hash(network: &Network, votes: &[Vote]) -> B256 {
    let mut hash = Sha256::new();
    for vote in votes {
        hash.update(vote.handle.0);
        hash.update(vote.digest.0);
    }
    network.signing_hash(
        network.contracts.checkpoints,
        &typed::Votes { hash: B256::new(hash.finalize().into()) },
    )
}
