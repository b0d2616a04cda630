//! A reader's signature on one request, or on a pair of them.
//!
//! A wallet asks its owner about every signature. A pair lets one approval cover an urgent request and a larger
//! one, which are then served apart. It allows nothing that a signature on each would not.

use alloy_primitives::{B256, Bytes, FixedBytes, keccak256};
use alloy_sol_types::SolStruct;
use serde::{Deserialize, Serialize};

use crate::{Signature, abi::typed};

/// A reader's signature on a request, alone or as one of a pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "Bytes", try_from = "Bytes")]
pub struct Approval {
    /// The reader's.
    pub signature: Signature,
    /// The other request, if the signature is on a `RequestPair`.
    pub partner: Option<Partner>,
}

/// The EIP-712 struct hash of a pair's other request, and where that one stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Partner {
    /// The other request is the first.
    First(B256),
    /// The other request is the second.
    Second(B256),
}

/// Bytes that are no [`Approval`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a request's signature has 65 bytes, followed in a pair by 0 or 1 and the other request's hash")]
pub struct MalformedApproval;

impl Approval {
    /// The struct hash of what the reader signed, given that of the request.
    pub(crate) fn signed_struct(&self, request: B256) -> B256 {
        match self.partner {
            None => request,
            Some(Partner::First(first)) => pair_hash(first, request),
            Some(Partner::Second(second)) => pair_hash(request, second),
        }
    }

    /// The signature and, in a pair, this request's place in it and the other's hash.
    pub fn to_bytes(self) -> Bytes {
        let signature = self.signature.0.as_slice();
        match self.partner {
            None => signature.to_vec(),
            Some(Partner::Second(other)) => [signature, &[0], other.as_slice()].concat(),
            Some(Partner::First(other)) => [signature, &[1], other.as_slice()].concat(),
        }
        .into()
    }
}

pub(crate) fn pair_hash(first: B256, second: B256) -> B256 {
    let pair_type = keccak256(typed::RequestPair::eip712_encode_type().as_bytes());
    keccak256([pair_type, first, second].concat())
}

impl From<Signature> for Approval {
    fn from(signature: Signature) -> Self {
        Self { signature, partner: None }
    }
}

impl From<Approval> for Bytes {
    fn from(approval: Approval) -> Self {
        approval.to_bytes()
    }
}

impl TryFrom<Bytes> for Approval {
    type Error = MalformedApproval;

    fn try_from(bytes: Bytes) -> Result<Self, MalformedApproval> {
        let (signature, rest) = bytes.split_first_chunk().ok_or(MalformedApproval)?;
        let hash = |bytes| B256::try_from(bytes).map_err(|_| MalformedApproval);
        let partner = match rest {
            [] => None,
            [0, other @ ..] => Some(Partner::Second(hash(other)?)),
            [1, other @ ..] => Some(Partner::First(hash(other)?)),
            _ => return Err(MalformedApproval),
        };
        Ok(Self { signature: Signature(FixedBytes(*signature)), partner })
    }
}
