//! The calls that nodes make to each other: an HTTP POST with a postcard body, and a postcard reply.
//!
//! A call is answered at once, from what its peer has. To wait for something, a node opens a [`stream`](crate::stream).

use alloy_primitives::B256;
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    BatchId, Digest, Handle, Identity, MAX_REQUEST_HANDLES, Network, RequestId, Signature, SignedVotes,
    Verifier,
    abi::typed,
    bounded::at_most,
    checkpoint::{Endorsement, InclusionProof, ManifestPage, ProvedValue, Tree, climb},
    network::MAX_COMMITTEE,
};

/// Of all calls and streams between nodes. `vectors/messages.json` holds their bytes, and changes only with this.
pub const VERSION: u16 = 3;
/// The most handles, requests or blocks that one call may name, and the most votes in one batch.
pub const MAX_ASK: usize = 4096;
/// The most handles in one [`AskOperands`].
pub const MAX_OPERANDS: usize = 1024;
/// The most handles in one [`AskValues`].
pub const MAX_VALUES: usize = 512;
/// More than an honest [`Answer`] takes for each limb of its request's cost.
pub const MAX_BYTES_PER_LIMB: u64 = 192;

/// A message that one node posts to another, which replies once.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Where it is posted.
    const PATH: &'static str;
    /// What comes back.
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// Reads a reply's body.
    fn decode_reply(bytes: &[u8]) -> Result<Self::Reply, postcard::Error> {
        decode(bytes)
    }
}

macro_rules! calls {
    ($($call:ty => $path:literal -> $reply:ty $(, by $decode:ident)?;)*) => {
        $(impl Call for $call {
            const PATH: &'static str = $path;
            type Reply = $reply;

            $(fn decode_reply(bytes: &[u8]) -> Result<$reply, postcard::Error> {
                $decode(bytes)
            })?
        })*
    };
}

// A reply that is a list of options has one entry for each thing asked, in order.
calls! {
    AskVotes => "/v1/votes" -> SignedVotes;
    AskCiphertexts => "/v1/ciphertexts" -> Vec<Option<Bytes>>, by decode_list;
    AskProofs => "/v1/proofs" -> Vec<Option<InclusionProof>>, by decode_list;
    AskEndorsements => "/v1/endorsements" -> Vec<Endorsement>;
    AskManifest => "/v1/manifest" -> Option<ManifestPage>;
    AskOperands => "/v1/operands" -> Vec<Option<(InclusionProof, Bytes)>>, by decode_list;
    AskValues => "/v1/values" -> Vec<Option<ProvedValue>>, by decode_list;
    AskSettled => "/v1/settled" -> u64;
    AskHandle => "/v1/handle" -> HandleReport;
    Claim => "/v1/claims" -> Result<Vec<Signature>, ClaimRefusal>;
}

/// A message's bytes.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("messages hold only sequences of known length")
}

/// Reads what [`encode`] wrote.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, postcard::Error> {
    postcard::from_bytes(bytes)
}

fn decode_list<T: DeserializeOwned>(bytes: &[u8]) -> Result<Vec<T>, postcard::Error> {
    at_most::<MAX_ASK, _, _>(&mut postcard::Deserializer::from_bytes(bytes))
}

/// To an operator: its votes on those of these handles that it has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskVotes(pub Vec<Handle>);

/// To an operator: these handles' bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskCiphertexts(pub Vec<Handle>);

/// To an operator: proofs of these handles against their batches' checkpoints, which may not be recorded yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskProofs(pub Vec<Handle>);

/// To an operator: its signatures on those of these finalized batches that it has finished.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskEndorsements(pub Vec<BatchId>);

/// To an operator: one page of the leaves of this finalized batch's checkpoint, counted from zero.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskManifest {
    pub page: u32,
    pub batch: BatchId,
}

/// To an operator: the bytes and the proofs of those of these handles that it can prove at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskOperands(pub Vec<Handle>);

/// From a gateway to an operator: those of these old values that it can prove, for the key nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskValues(#[serde(deserialize_with = "at_most::<MAX_VALUES, _, _>")] pub Vec<Handle>);

/// To an operator: the newest block up to which it has seen a final checkpoint of all covered work.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskSettled;

/// To an operator: how far it is with this handle. The reply is for display, and proves nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskHandle(pub Handle);

/// What an operator knows of a handle.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HandleReport {
    pub state: HandleState,
    /// The operator's own finalized block. Above it, an operator that has lost the ledger may be on an abandoned fork.
    pub finalized: u64,
}

/// How far an operator has come with a handle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HandleState {
    Unknown,
    /// An operand is not computed yet.
    Waiting {
        block: u64,
    },
    Queued {
        block: u64,
    },
    Running {
        block: u64,
    },
    /// `rejected`: an input whose proof failed, and which is therefore zero.
    Computed {
        block: u64,
        digest: Digest,
        rejected: bool,
    },
    /// It is not among the operations that the operator knows by name, but may be among others: work without a quota
    /// that waits for its turn, or blocks that are not read yet.
    Undetermined,
}

/// One key node's part of a decryption.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// The key nodes' epoch. Shares of different epochs do not combine.
    pub epoch: u32,
    /// A finalized block at which the key node saw that the reader is allowed. For a request on the ledger, it
    /// is the request's block. Honest answers to one direct request may name different blocks.
    pub block: u64,
    /// The accepted ciphertext of each handle, in the request's order.
    #[serde(deserialize_with = "at_most::<MAX_REQUEST_HANDLES, _, _>")]
    pub ciphertexts: Vec<Bytes>,
    /// Their digests, if they are left out.
    #[serde(deserialize_with = "at_most::<MAX_REQUEST_HANDLES, _, _>")]
    pub omitted: Vec<Digest>,
    /// One share of them all, with its proof, sealed to the requester.
    pub sealed: Bytes,
    /// Lets the requester name a key node whose share is wrong, and keeps a gateway from framing one.
    pub signature: Signature,
    /// If it was signed with others: the siblings, end to end, from its own hash up to the root that was signed.
    pub path: Bytes,
}

impl Answer {
    /// An answer with a signature of its own.
    pub fn sign(
        network: &Network,
        key_node: &Identity,
        id: RequestId,
        block: u64,
        ciphertexts: Vec<Bytes>,
        sealed: Bytes,
    ) -> Self {
        Self { epoch: network.key_nodes.epoch, block, ciphertexts, sealed, ..Self::default() }
            .signed(network, key_node, id)
    }

    /// The same answer, as this key node's to request `id`.
    pub fn signed(self, network: &Network, key_node: &Identity, id: RequestId) -> Self {
        Self { signature: key_node.sign(self.signing_hash(network, id)), path: Bytes::new(), ..self }
    }

    /// Signs answers to these requests with one signature. Each can still be shown without the others.
    pub fn sign_all(network: &Network, key_node: &Identity, answers: Vec<(RequestId, Self)>) -> Vec<Self> {
        let tree =
            Tree::above(answers.iter().map(|(id, answer)| answer.signing_hash(network, *id)).collect());
        let signature =
            key_node.sign(if answers.len() == 1 { tree.root() } else { batch_hash(network, tree.root()) });
        let signed = |(at, (_, answer))| Self { signature, path: tree.path(at).concat().into(), ..answer };
        answers.into_iter().enumerate().map(signed).collect()
    }

    /// Puts the ciphertexts' digests in their place. The signature holds as before.
    pub fn omit_ciphertexts(&mut self) {
        (self.omitted, self.ciphertexts) = (self.digests(), Vec::new());
    }

    /// Of the ciphertexts that it is about.
    pub fn digests(&self) -> Vec<Digest> {
        self.omitted.iter().copied().chain(self.ciphertexts.iter().map(|bytes| Digest::of(bytes))).collect()
    }

    /// About what it takes on the wire.
    pub fn size_bytes(&self) -> usize {
        let parts = self.ciphertexts.iter().chain([&self.sealed, &self.path]).map(Bytes::len);
        size_of::<Self>() + size_of_val(&self.omitted[..]) + parts.sum::<usize>()
    }

    /// The index of the key node that gave this answer to request `id`, if one did so in the epoch of `network`.
    pub fn signer(&self, network: &Network, id: RequestId) -> Option<usize> {
        let root = climb(self.signing_hash(network, id), &self.path)?;
        let signer =
            self.signature.signer(if self.path.is_empty() { root } else { batch_hash(network, root) })?;
        network.key_node_index(signer).filter(|_| self.epoch == network.key_nodes.epoch)
    }

    fn signing_hash(&self, network: &Network, id: RequestId) -> B256 {
        let digests = self.digests().into_iter().chain([Digest::of(&self.sealed)]);
        let digests: Vec<_> = digests.map(|digest| digest.0.0).collect();
        let contents = Digest::of(digests.as_flattened()).0;
        let message = typed::Answer { request: id, epoch: self.epoch, block: self.block, contents };
        network.signing_hash(network.contracts.decryption, &message)
    }
}

fn batch_hash(network: &Network, root: B256) -> B256 {
    network.signing_hash(network.contracts.decryption, &typed::Answers { root })
}

/// To a key node: sign these values of a finalized public request's handles, which the opened shares show.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub request: RequestId,
    pub block: u64,
    #[serde(deserialize_with = "at_most::<MAX_REQUEST_HANDLES, _, _>")]
    pub values: Vec<i128>,
    /// A key node's index, and what its sealed answer held.
    #[serde(deserialize_with = "at_most::<MAX_COMMITTEE, _, _>")]
    pub shares: Vec<(u8, Bytes)>,
    pub verifier: Verifier,
}

/// Why a key node does not sign a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum ClaimRefusal {
    #[error("the request is not final, or its ciphertexts are not accepted yet")]
    NotReady,
    #[error("the request's handles are not publicly decryptable")]
    NotPublic,
    #[error("the shares do not show these values")]
    Wrong,
    #[error("too many claims at once; try again")]
    Busy,
}
