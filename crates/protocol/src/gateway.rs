//! What clients and gateways say to each other, as JSON. `nodes/gateway/openapi.json` is made from these types and their comments.
//! A read may also be made in [binary](crate::frames).
//!
//! A gateway is not trusted. Stages and errors are hints; shares, signatures and proofs can be checked.

use alloy_primitives::{Bytes, I256};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::permit::{SignedAnswerKey, SignedPermit, Ticket};
use crate::{
    Digest, Handle, MAX_REQUEST_HANDLES, Read, SignedRequest, Verifier, bounded::at_most,
    checkpoint::InclusionProof, network::MAX_COMMITTEE, schema,
};

/// Takes a [`DecryptCall`].
pub const DECRYPT_PATH: &str = "/v1/decrypt";
/// Takes a [`ClaimCall`].
pub const CLAIMS_PATH: &str = "/v1/claims";
/// Gives a [`HandleStatus`], when `/` and a handle follow.
pub const HANDLES_PATH: &str = "/v1/handles";
/// The head start that each gateway has on the next. So two bad gateways cost twice this.
pub const HEDGE_STEP_MS: u64 = 300;
/// The most reads in one call.
pub const MAX_CALL_READS: usize = 64;
/// The most handles that a call's reads name, with those of their lists. In JSON that is about 140 KB.
pub const MAX_CALL_HANDLES: usize = 2048;

/// Asks for shares: for each read, those of a threshold of the key nodes that are not skipped, or of all if they are
/// fewer. Hanging up cancels it.
///
/// The reply is a stream of `DecryptLine`s. It has no time-out, and ends when each read is `ready` or has a problem.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DecryptCall {
    pub ask: Ask,
    /// The seats of key nodes that the caller has heard already, or knows to lie.
    #[serde(default, deserialize_with = "at_most::<MAX_COMMITTEE, _, _>")]
    #[schema(value_type = Vec<u16>, max_items = 64)]
    pub skip: Vec<u8>,
    /// How many other gateways the caller is waiting for. A call with any waits behind first calls.
    #[serde(default)]
    #[schema(maximum = 255)]
    pub hedge: u8,
}

/// The two ways to read. The reader chooses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Ask {
    /// For values that permanent grants cover. Any other read is `denied`.
    Direct(DirectReads),
    /// One read of any values that the reader may see. The gateway puts the request on the ledger.
    Ledger(SignedRequest),
}

/// Reads under one permit. Each is served, or refused, by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DirectReads {
    pub permit: SignedPermit,
    pub ticket: Ticket,
    #[serde(deserialize_with = "at_most::<MAX_CALL_READS, _, _>")]
    #[schema(min_items = 1, max_items = 64)]
    pub reads: Vec<Read>,
}

impl From<Ask> for DecryptCall {
    fn from(ask: Ask) -> Self {
        Self { ask, skip: Vec::new(), hedge: 0 }
    }
}

impl From<SignedRequest> for DecryptCall {
    fn from(signed: SignedRequest) -> Self {
        Ask::Ledger(signed).into()
    }
}

/// A problem with the whole call that comes before any line is the reply's whole body, under its own status.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(untagged)]
pub enum DecryptLine {
    Update(DecryptUpdate),
    Problem(Problem),
}

impl From<DecryptUpdate> for DecryptLine {
    fn from(update: DecryptUpdate) -> Self {
        Self::Update(update)
    }
}

/// What a read is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// A place in a block, or its turn at the gateway.
    Queued,
    /// The finality of its block or, on the direct way, of its grant's.
    NotFinal,
    /// The operators' agreement on a ciphertext.
    Computing,
    TooFewKeyNodes,
    /// Nothing: all the shares that were asked for have come, and this is the read's last line.
    Ready,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DecryptUpdate {
    /// The read's place in the call, from 0.
    #[schema(maximum = 63)]
    pub read: u8,
    pub stage: Stage,
    /// The block that holds the request or, on the direct way, its newest grant if that is recent.
    #[schema(required)]
    pub block: Option<u64>,
    /// The answers that no earlier line had. Honest ones all fall into one group.
    #[serde(deserialize_with = "at_most::<MAX_COMMITTEE, _, _>")]
    pub answers: Vec<AnswerGroup>,
}

/// The answers that are about the same ciphertexts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AnswerGroup {
    /// One for each handle, in the request's order.
    #[serde(deserialize_with = "at_most::<MAX_REQUEST_HANDLES, _, _>")]
    #[schema(value_type = Vec<schema::Bytes>)]
    pub ciphertexts: Vec<Bytes>,
    #[serde(deserialize_with = "at_most::<MAX_COMMITTEE, _, _>")]
    pub shares: Vec<SealedShares>,
}

/// One key node's answer, without its ciphertexts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SealedShares {
    /// Its seat in `epoch`.
    #[schema(maximum = 63)]
    pub key_node: u8,
    /// Shares of different epochs do not combine.
    pub epoch: u32,
    /// Gateways do not check it.
    pub key: SignedAnswerKey,
    /// Its share, under the secret of `key` and the reader's session key.
    #[schema(value_type = schema::Bytes)]
    pub sealed: Bytes,
}

/// Asks for the key nodes' signatures on the values of publicly decryptable handles.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ClaimCall {
    #[serde(deserialize_with = "at_most::<MAX_REQUEST_HANDLES, _, _>")]
    #[schema(value_type = schema::Handles)]
    pub handles: Vec<Handle>,
    /// Decimal strings, one for each handle.
    #[serde(deserialize_with = "at_most::<MAX_REQUEST_HANDLES, _, _>")]
    #[schema(value_type = Vec<schema::Decimal>)]
    pub values: Vec<I256>,
    #[serde(default)]
    #[schema(default = "current")]
    pub verifier: Verifier,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ClaimReply {
    /// For each handle, a threshold of signatures as `checkSignatures` takes them.
    #[schema(value_type = Vec<schema::Bytes>)]
    pub signatures: Vec<Bytes>,
}

/// How far a handle is, between its event and the ledger's record of its ciphertext.
///
/// - `unknown`: no block of the chain emits it.
/// - `undetermined`: that cannot be told yet. Too few operators answer, or they have not seen all work and blocks.
/// - `waiting`: for its operands.
/// - `computed`: by fewer operators than a quorum.
/// - `agreed`: a quorum has the same digest, but the block is not final.
/// - `recorded`: its block's checkpoint is in a final block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HandleStage {
    Unknown,
    Undetermined,
    Waiting,
    Queued,
    Running,
    Computed,
    Agreed,
    Accepted,
    Recorded,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HandleStatus {
    #[schema(value_type = schema::Word)]
    pub handle: Handle,
    pub stage: HandleStage,
    #[schema(required)]
    pub block: Option<u64>,
    /// The digest that most operators have, and how many do.
    #[schema(value_type = Option<schema::Word>, required)]
    pub digest: Option<Digest>,
    pub votes: usize,
    /// An input whose proof failed, and which is therefore zero.
    pub rejected: bool,
    /// From the stage `agreed` on.
    #[schema(value_type = Option<schema::Bytes>, required)]
    pub ciphertext: Option<Bytes>,
    /// At the stage `recorded`. Check it against `Checkpoints.rootOf`.
    #[schema(required)]
    pub proof: Option<InclusionProof>,
    /// By index. It is null for an operator that did not answer in time.
    pub operators: Vec<Option<OperatorView>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct OperatorView {
    pub stage: HandleStage,
    #[schema(value_type = Option<schema::Word>, required)]
    pub digest: Option<Digest>,
}

/// The body of every reply whose status is not 200.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, ToSchema)]
#[error("{message}")]
pub struct Problem {
    pub error: ProblemKind,
    pub message: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub retry_after_ms: Option<u64>,
    /// The place in the call of the one read that it ends. Without this, it ends them all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false, maximum = 63)]
    pub read: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    Denied,
    /// A request has expired, or a permit is not in its last hour.
    Expired,
    Forged,
    Malformed,
    RateLimited,
    /// A claim is for a request that is not final.
    NotFinal,
    /// The shares do not show the claimed values.
    WrongClaim,
    TooFewKeyNodes,
    /// The gateway is starting, or cannot reach the ledger.
    Unavailable,
}

impl Problem {
    /// One that names no time to stay away.
    pub fn new(error: ProblemKind, message: impl ToString) -> Self {
        Self { error, message: message.to_string(), retry_after_ms: None, read: None }
    }
}

impl ProblemKind {
    /// The status of a reply that has nothing but this problem.
    pub fn http_status(self) -> u16 {
        match self {
            Self::Malformed => 400,
            Self::Forged => 401,
            Self::Denied => 403,
            Self::NotFinal => 409,
            Self::Expired => 410,
            Self::WrongClaim => 422,
            Self::RateLimited => 429,
            Self::TooFewKeyNodes | Self::Unavailable => 503,
        }
    }
}
