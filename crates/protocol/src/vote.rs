//! Votes: an operator's signed word on what a handle's ciphertext is.
//!
//! A vote names no block, so it can never be stale, and a wrong one is evidence for ever.

use alloy_primitives::B256;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::checkpoint::{Tree, climb, leaf, root_above};
use crate::{Address, Digest, Handle, Identity, Network, Signature, abi::typed};

/// An operator's word on a handle's ciphertext.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    /// The value's name.
    pub handle: Handle,
    /// The hash of its ciphertext.
    pub digest: Digest,
}

impl Vote {
    /// One vote for several handles, whose ciphertexts have these digests. For one handle, it is the vote on that.
    pub fn on_list(handles: &[Handle], digests: &[Digest]) -> Self {
        let handle = list_name(handles);
        if let ([_], &[digest]) = (handles, digests) {
            return Self { handle, digest };
        }
        let start = Sha256::new_with_prefix("veilpay/list-digest/v1").chain_update(handle.0);
        let hash = digests.iter().fold(start, |hash, digest| hash.chain_update(digest.0));
        Self { handle, digest: Digest(B256::new(hash.finalize().into())) }
    }
}

/// What a vote on these handles names. Unless it is one handle, its width is zero, so it is no value's.
pub fn list_name(handles: &[Handle]) -> Handle {
    if let &[only] = handles {
        return only;
    }
    let start = Sha256::new_with_prefix("veilpay/list/v1");
    let mut name: [u8; 32] = handles.iter().fold(start, |hash, it| hash.chain_update(it.0)).finalize().into();
    name[crate::handle::HASH_BYTES] = 0;
    Handle(name.into())
}

/// Shows one vote of a signed batch, without the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteProof {
    /// The siblings from the vote up to the root that was signed, end to end.
    pub path: Bytes,
    /// The operator's.
    pub signature: Signature,
}

impl VoteProof {
    /// The root that was signed, if this is the vote. `None` if the path is malformed.
    pub fn root(&self, Vote { handle, digest }: Vote) -> Option<B256> {
        climb(leaf(handle, digest), &self.path)
    }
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

    /// Shows the vote at `index`. It hashes the whole batch.
    pub fn proof(&self, index: usize) -> VoteProof {
        VoteProof { path: Tree::new(&self.votes).path(index).concat().into(), signature: self.signature }
    }

    /// The index of the operator that signed these votes, if one did.
    pub fn voter(&self, network: &Network) -> Option<usize> {
        Self::voter_of_root(network, Tree::new(&self.votes).root(), &self.signature)
    }

    /// The seat of the operator that signed the votes with this root, if any did.
    pub fn voter_of_root(network: &Network, root: B256, signature: &Signature) -> Option<usize> {
        network.operator_index(signature.signer(signing_hash(network, root))?)
    }

    /// Who signed each of these roots, whether or not it sits.
    pub fn signers_of_roots(network: &Network, signed: &[(B256, Signature)]) -> Vec<Option<Address>> {
        Signature::signers(&Vec::from_iter(
            signed.iter().map(|&(root, it)| (signing_hash(network, root), it)),
        ))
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
