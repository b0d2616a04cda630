//! How shares are asked of a key node: in batches, which it answers or refuses at once.
//!
//! Each ask brings all that is needed to judge it, so a key node keeps no request and fetches no value. It believes none
//! of it, and checks the warrant against its own final blocks, and the values against operators' signatures.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::bounded::at_most;
use crate::checkpoint::{ProvedValue, climb, leaf};
use crate::network::MAX_COMMITTEE;
use crate::permit::{SignedAnswerKey, SignedPermit};
use crate::{
    B256, BatchId, Class, Digest, Fold, Handle, MAX_REQUEST_HANDLES, Read, Request, Verifier, Vote, VoteProof,
};

/// A batch is full once its asks [cost](ShareAsk::cost) this much, which is some milliseconds of a core.
pub const MAX_BATCH_LIMBS: u64 = 1024;
/// The most asks in a batch, and the most accusations.
pub const MAX_BATCH_ASKS: usize = 128;
/// A key node waits at most this long for the block that a batch names.
pub const FINALITY_WAIT_MS: u64 = 2_000;

/// To a key node. With no asks, it only shows whether the node is up, and how far.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AskShares {
    /// Whose threads do the work. Callers have equal turns at those, whatever they name.
    pub class: Class,
    /// The newest block that any ask rests on. The caller holds it final, and the node may be a moment behind.
    pub block: u64,
    pub asks: Vec<Arc<ShareAsk>>,
    pub accusations: Vec<Accusation>,
}

impl AskShares {
    /// For as many as fit in one batch.
    pub fn new(class: Class, block: u64, asks: impl IntoIterator<Item = ShareAsk>) -> Self {
        Self { class, block, asks: asks.into_iter().map(Arc::new).collect(), accusations: Vec::new() }
    }

    /// Whether it was not full before its last ask.
    pub fn fits(&self) -> bool {
        self.asks.iter().rev().skip(1).map(|ask| ask.cost()).sum::<u64>() < MAX_BATCH_LIMBS
    }
}

/// One read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareAsk {
    pub warrant: Warrant,
    pub values: Values,
}

impl ShareAsk {
    /// What serving it takes, in limbs.
    pub fn cost(&self) -> u64 {
        match &self.warrant {
            Warrant::Permit { read, .. } => read.cost(),
            Warrant::Ledger(request) => request.cost(),
        }
    }
}

/// Who reads what, and why that should be allowed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Warrant {
    /// The permit's account has a final, permanent grant on each handle.
    Permit { permit: SignedPermit, read: Read },
    /// A final block has taken this request. The ledger has checked its signature.
    Ledger(Request),
}

impl Warrant {
    /// `None` for a request on the ledger.
    pub fn permit(&self) -> Option<&SignedPermit> {
        if let Self::Permit { permit, .. } = self { Some(permit) } else { None }
    }

    /// What is to be decrypted.
    pub fn handles(&self) -> &[Handle] {
        match self {
            Self::Permit { read, .. } => &read.handles,
            Self::Ledger(request) => &request.handles,
        }
    }

    /// Whether high limbs are folded first.
    pub fn fold(&self) -> Fold {
        match self {
            Self::Permit { read, .. } => read.fold,
            Self::Ledger(request) => request.fold,
        }
    }

    /// The key to which shares are sealed.
    pub fn session_key(&self) -> B256 {
        match self {
            Self::Permit { permit, .. } => permit.permit.session_key,
            Self::Ledger(request) => request.public_key,
        }
    }
}

/// The ciphertext of each of a read's handles, and what shows that they are the accepted ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Values {
    #[serde(deserialize_with = "at_most::<MAX_REQUEST_HANDLES, _, _>")]
    pub ciphertexts: Vec<Bytes>,
    pub evidence: Acceptance,
}

impl Values {
    /// Values whose votes the key node should have counted itself.
    pub fn listed(ciphertexts: Vec<Bytes>) -> Self {
        Self { ciphertexts, evidence: Acceptance::Listed }
    }

    /// Values that are in checkpoints.
    pub fn proved(values: Vec<ProvedValue>) -> Self {
        let split = |ProvedValue { batch, path, ciphertext }| (ciphertext, CheckpointPath { batch, path });
        let (ciphertexts, paths) = values.into_iter().map(split).unzip();
        Self { ciphertexts, evidence: Acceptance::Checkpoints(paths) }
    }

    /// None, unless they are its evidence.
    pub fn votes(&self) -> &[VoteProof] {
        if let Acceptance::Votes(votes) = &self.evidence { votes } else { &[] }
    }

    /// Of each ciphertext.
    pub fn digests(&self) -> Vec<Digest> {
        self.ciphertexts.iter().map(|bytes| Digest::of(bytes)).collect()
    }
}

/// Why ciphertexts are the accepted ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Acceptance {
    /// Operators list their votes on marked values to every key node, so those need not be brought.
    Listed,
    /// A quorum's votes [on the whole list](Vote::on_list).
    Votes(#[serde(deserialize_with = "at_most::<MAX_COMMITTEE, _, _>")] Vec<VoteProof>),
    /// One for each ciphertext.
    Checkpoints(#[serde(deserialize_with = "at_most::<MAX_REQUEST_HANDLES, _, _>")] Vec<CheckpointPath>),
}

/// The way from a value up to the root of a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointPath {
    pub batch: BatchId,
    /// The siblings, end to end.
    pub path: Bytes,
}

impl CheckpointPath {
    /// The root that the ledger must have recorded if this is the handle's digest. `None` if it is malformed.
    pub fn root(&self, Vote { handle, digest }: Vote) -> Option<B256> {
        climb(leaf(handle, digest), &self.path)
    }
}

/// A wrong vote that a gateway was given. Gateways store nothing, so key nodes keep the evidence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accusation {
    #[serde(deserialize_with = "at_most::<MAX_REQUEST_HANDLES, _, _>")]
    pub handles: Vec<Handle>,
    /// The accepted ones.
    pub values: Values,
    /// What the operator signed for that list.
    pub voted: Digest,
    pub proof: VoteProof,
}

/// From a key node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shares {
    /// Shares of different epochs do not combine.
    pub epoch: u32,
    pub key: SignedAnswerKey,
    /// Its newest final block.
    pub finalized: u64,
    /// How long the batch waited for a thread, and had one. Gateways send less while this is long.
    pub busy_ms: u64,
    /// For each ask, in order: one share of all its values, with its proof, sealed to the reader.
    #[serde(deserialize_with = "at_most::<MAX_BATCH_ASKS, _, _>")]
    pub answers: Vec<Result<Bytes, Refused>>,
}

/// None is a verdict: the same may be asked again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refused {
    /// Its final blocks do not allow the read, and it has yet to reach the block that the batch names.
    NotFinal,
    /// The permit is forged or not current, or no final block allows the read.
    NotAllowed,
    /// The evidence does not show that the ciphertexts are the accepted ones.
    NotAccepted,
    /// Its ledger gave no answer.
    Unavailable,
    /// The permit names no recent block of its ledger.
    Outdated,
}

/// To a key node: sign these values of a final request's public handles, which the opened shares show.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub request: Request,
    /// The block that took the request.
    pub block: u64,
    pub values: Values,
    #[serde(deserialize_with = "at_most::<MAX_REQUEST_HANDLES, _, _>")]
    pub plaintexts: Vec<i128>,
    /// A key node's index, and what its sealed answer held.
    #[serde(deserialize_with = "at_most::<MAX_COMMITTEE, _, _>")]
    pub shares: Vec<(u8, Bytes)>,
    pub verifier: Verifier,
}

impl Claim {
    /// The read whose shares it has.
    pub fn ask(&self) -> ShareAsk {
        ShareAsk { warrant: Warrant::Ledger(self.request.clone()), values: self.values.clone() }
    }
}

/// Why a key node does not sign a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ClaimRefusal {
    #[error("the request is not final, or its ciphertexts are not shown to be the accepted ones")]
    NotReady,
    #[error("the request's handles are not publicly decryptable")]
    NotPublic,
    #[error("the shares do not show these values")]
    Wrong,
    #[error("too many claims at once; try again")]
    Busy,
}
