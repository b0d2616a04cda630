//! What clients and gateways say to each other, as JSON. `nodes/gateway/openapi.json` is made from these types and their comments.
//! A read may also be made in [binary](crate::frames).
//!
//! A gateway is not trusted. Stages and errors are hints; shares, signatures and proofs can be checked.

use alloy_primitives::{Bytes, I256};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Approval, Digest, Handle, MAX_REQUEST_HANDLES, Request, RequestId, Signature, SignedRequest, Verifier,
    bounded::at_most, checkpoint::InclusionProof, network::MAX_COMMITTEE, schema,
};

/// Takes a [`DecryptCall`].
pub const DECRYPT_PATH: &str = "/v1/decrypt";
/// Takes a [`ClaimCall`].
pub const CLAIMS_PATH: &str = "/v1/claims";
/// Gives a [`HandleStatus`], when `/` and a handle follow.
pub const HANDLES_PATH: &str = "/v1/handles";
/// The head start that each gateway has on the next. So two bad gateways cost twice this.
pub const HEDGE_STEP_MS: u64 = 300;

/// Opens a request, which stays open until its last caller hangs up.
///
/// The reply is a stream of `DecryptLine`s. It has no time-out, and ends only with a problem, or when every key node
/// has answered.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DecryptCall {
    pub request: Request,
    #[schema(value_type = schema::Approval)]
    pub signature: Approval,
    /// How many other gateways the caller is waiting for. This one gives each of them a head start, from the
    /// moment at which an answer could exist.
    #[serde(default)]
    #[schema(maximum = 255)]
    pub hedge: u8,
}

impl From<SignedRequest> for DecryptCall {
    fn from(SignedRequest { request, signature }: SignedRequest) -> Self {
        Self { request, signature, hedge: 0 }
    }
}

/// A problem that comes before any update is the reply's whole body, under its own status.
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

/// What a request is waiting for. At `ready` that is nothing, unless some of the answers are wrong.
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
    /// Nothing, unless some of the answers are wrong: a threshold of key nodes have answered.
    Ready,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DecryptUpdate {
    #[schema(value_type = schema::Word)]
    pub id: RequestId,
    pub stage: Stage,
    /// The block that holds the request or, on the direct way, its newest grant if that is recent.
    #[schema(required)]
    pub block: Option<u64>,
    /// The answers that no earlier line had. Honest ones all fall into one group. A key node that has restarted may
    /// answer again.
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
    /// A final block at which the key node saw that the reader is allowed. Honest answers may differ in it.
    pub block: u64,
    #[schema(value_type = schema::Bytes)]
    pub sealed: Bytes,
    /// The key node's, on the EIP-712 message `Answer(bytes32 request,uint32 epoch,uint64 block,bytes32 contents)`.
    /// `contents` is the SHA-256 of the SHA-256 digests of each ciphertext and of `sealed`. Gateways do not check
    /// it. It is needed only to blame a key node for a wrong share.
    #[schema(value_type = schema::Signature)]
    pub signature: Signature,
    /// Unless it is empty, `signature` is on `Answers(bytes32 root)` instead. It holds the 32-byte siblings from the
    /// answer's EIP-712 hash up to that root. Each step is the SHA-256 of the byte 1, the smaller hash and the larger.
    #[serde(default)]
    #[schema(value_type = schema::Bytes, required)]
    pub path: Bytes,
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    Denied,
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
        Self { error, message: message.to_string(), retry_after_ms: None }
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
