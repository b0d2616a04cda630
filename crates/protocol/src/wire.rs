//! The calls that nodes make to each other: an HTTP POST with a postcard body, and a postcard reply.
//!
//! A call is answered at once, from what its peer has. To wait for something, a node opens a [`stream`](crate::stream).

use std::cell::Cell;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use crate::shares::{Claim, ClaimRefusal};
use crate::{
    BatchId, Digest, Handle, Signature, SignedVotes,
    bounded::at_most,
    checkpoint::{Endorsement, InclusionProof, ManifestPage, ProvedValue},
    shares::{AskShares, Shares},
};

/// Of all calls and streams between nodes. `vectors/messages.json` holds their bytes, and changes only with this.
pub const VERSION: u16 = 4;
/// The most handles, requests or blocks that one call may name, and the most votes in one batch.
pub const MAX_ASK: usize = 4096;
/// The most handles in one [`AskOperands`].
pub const MAX_OPERANDS: usize = 1024;
/// The most handles in one [`AskValues`].
pub const MAX_VALUES: usize = 512;
/// More than an honest share and its ciphertexts take for each limb of their read's cost.
pub const MAX_BYTES_PER_LIMB: u64 = 192;

/// An operator that has no seat answers a GET of this with success while it could take one.
pub const SPARE_PATH: &str = "/v1/spare";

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
    AskShares => "/v1/shares" -> Shares;
    Claim => "/v1/claims" -> Result<Vec<Signature>, ClaimRefusal>;
}

/// A batch of asks or answers fits.
const KEPT_SCRATCH_BYTES: usize = 256 << 10;

/// A message's bytes.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    thread_local!(static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    // A buffer that grows anew for each message is copied many times over.
    let mut scratch = SCRATCH.take();
    postcard::to_io(message, &mut scratch).expect("messages hold only sequences of known length");
    if scratch.len() > KEPT_SCRATCH_BYTES {
        return scratch;
    }
    let bytes = scratch.clone();
    scratch.clear();
    SCRATCH.set(scratch);
    bytes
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
