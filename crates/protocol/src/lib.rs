//! What Veilpay's parties say to each other, and how each statement is checked.
//!
//! Nothing here touches a socket, a disk or a clock, and nothing here knows the cipher: a ciphertext is
//! bytes with a [`Digest`].
#![warn(missing_docs)]

#[allow(missing_docs, reason = "the contracts describe these")]
pub mod abi;
mod approval;
mod block;
mod bounded;
pub mod checkpoint;
mod class;
mod committee;
mod contracts;
mod credential;
mod fold;
pub mod frames;
#[allow(missing_docs, reason = "a message is described as a whole")]
pub mod gateway;
mod grant;
mod handle;
mod handover;
mod identity;
mod network;
pub mod permit;
mod platform;
mod program;
mod program_code;
mod read;
mod request;
pub mod schema;
#[allow(missing_docs, reason = "a message is described as a whole")]
pub mod shares;
mod shares_wire;
#[allow(missing_docs, reason = "a message is described as a whole")]
pub mod stream;
pub mod table;
mod vote;
#[allow(missing_docs, reason = "a message is described as a whole")]
pub mod wire;

pub use alloy_primitives::{Address, B256};
pub use approval::{Approval, MalformedApproval, Partner};
pub use block::{Block, BlockId, ChainUpdate, Event, EventError, Requested};
pub use checkpoint::BatchId;
pub use class::{Class, PerClass};
pub use committee::Committee;
pub use contracts::{Contracts, Executing, Founding, Verifier};
pub use credential::{Credential, CredentialError, Seat};
pub use fold::Fold;
pub use grant::{Grantor, MAX_GRANTS, PermanentGrant, needed_grants};
pub use handle::{
    BatchInput, Digest, Handle, INPUT_BOUND, Input, MAX_BOUND, MAX_LIMBS, Operation, ShapeError,
};
pub use handover::{reseatWithLostCodeCall, voucher_hash};
pub use identity::{Identity, IdentityError, Signature};
pub use network::{
    GatewayInfo, KeyNodeInfo, MAX_KEY_NODES, MAX_SPARES, Network, NetworkError, OperatorInfo, most_spares,
};
pub use platform::{Creation, Platform, Released, code_name, immutables_in};
pub use program::{Computation, Program, ProgramId, Tier};
pub use program_code::ProgramError;
pub use read::Read;
pub use request::{
    ANYONE, MAX_REQUEST_HANDLES, Request, RequestError, RequestId, SignedRequest, Via, cost_of_reading,
    plaintext_hash,
};
pub use vote::{SignedVotes, Vote, VoteProof, list_name};
