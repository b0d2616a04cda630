//! Votes: an operator's signed word on what a handle's ciphertext is.
//!
//! A vote names no block, so it can never be stale, and a wrong one is evidence for ever.

use alloy_primitives::B256;
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Tree, root_above};
use crate::{Address, Digest, Handle, Identity, Network, Signature, abi::typed};

/// An operator's word on a handle's ciphertext.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    /// The value's name.
    pub handle: Handle,
    /// The hash of its ciphertext.
    pub digest: Digest,
}

/// Many votes under one signature. It is on the root of their [`Tree`], so one vote can be shown without the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedVotes {
    /// In the order of the tree's leaves.
    pub votes: Vec<Vote>,
    /// The operator's.
    pub signature: Signature,
}

impl SignedVotes {
    /// Signs these votes, in this order.
    pub fn sign(network: &Network, operator: &Identity, votes: Vec<Vote>) -> Self {
        Self { signature: operator.sign(signing_hash(network, Tree::new(&votes).root())), votes }
    }

    /// The index of the operator that signed these votes, if one did.
    pub fn voter(&self, network: &Network) -> Option<usize> {
        Self::voter_of_root(network, Tree::new(&self.votes).root(), &self.signature)
    }

    /// The seat of the operator that signed the votes with this root, if any did.
    pub fn voter_of_root(network: &Network, root: B256, signature: &Signature) -> Option<usize> {
        network.operator_index(signature.signer(signing_hash(network, root))?)
    }

    /// The operator that signed a batch in which `vote` has this path, if one did.
    pub fn voter_of_one(
        network: &Network,
        vote: Vote,
        path: &[B256],
        signature: &Signature,
    ) -> Option<usize> {
        Self::voter_of_root(network, root_above(vote, path), signature)
    }

    /// Its address, whether or not it sits, if it signed for the contract at `checkpoints`. Otherwise nobody's.
    pub fn signer_of_one(
        network: &Network,
        checkpoints: Address,
        vote: Vote,
        path: &[B256],
        signature: &Signature,
    ) -> Option<Address> {
        signature.signer(network.signing_hash(checkpoints, &typed::Votes { hash: root_above(vote, path) }))
    }
}

fn signing_hash(network: &Network, root: B256) -> B256 {
    network.signing_hash(network.contracts.checkpoints, &typed::Votes { hash: root })
}
