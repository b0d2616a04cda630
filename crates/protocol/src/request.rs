//! Requests for decryption, as readers sign them.

use alloy_primitives::{Address, B256, I256};
use serde::{Deserialize, Serialize};

use crate::{
    Handle, Identity, Network, Signature,
    abi::{Decryption, typed},
};

pub const MAX_REQUEST_HANDLES: usize = 32;

/// The hash that the reader signed, so a replay has the same id and is served once.
pub type RequestId = B256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub reader: Address,
    pub handles: Vec<Handle>,
    /// A one-time X25519 key, to which the shares are sealed.
    pub public_key: B256,
    /// Unix seconds. It counts only at inclusion.
    pub expiry: u64,
}

impl Request {
    pub fn id(&self, network: &Network) -> RequestId {
        let message = typed::Request {
            reader: self.reader,
            handles: self.handles.iter().map(|handle| handle.0).collect(),
            publicKey: self.public_key,
            expiry: self.expiry,
        };
        network.signing_hash(network.contracts.decryption, &message)
    }

    pub fn sign(self, network: &Network, reader: &Identity) -> SignedRequest {
        SignedRequest { signature: reader.sign(self.id(network)), request: self }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRequest {
    pub request: Request,
    pub signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("a request names 1 to {MAX_REQUEST_HANDLES} handles, not {0}")]
    Handles(usize),
    #[error("the request is not signed by its reader, for this network")]
    Forged,
}

impl SignedRequest {
    /// Checks all that needs neither the ledger nor a clock.
    pub fn verify(&self, network: &Network) -> Result<RequestId, RequestError> {
        let handles = self.request.handles.len();
        if !(1..=MAX_REQUEST_HANDLES).contains(&handles) {
            return Err(RequestError::Handles(handles));
        }
        let id = self.request.id(network);
        if self.signature.signer(id) == Some(self.request.reader) {
            Ok(id)
        } else {
            Err(RequestError::Forged)
        }
    }

    pub fn to_abi(&self) -> Decryption::SignedRequest {
        Decryption::SignedRequest {
            reader: self.request.reader,
            handles: self.request.handles.iter().map(|handle| handle.0).collect(),
            publicKey: self.request.public_key,
            expiry: self.request.expiry,
            signature: self.signature.0.into(),
        }
    }
}

/// What key nodes sign to say that a publicly decryptable handle holds `value`.
pub fn plaintext_hash(network: &Network, handle: Handle, value: i128) -> B256 {
    let message = typed::Plaintext { handle: handle.0, value: I256::unchecked_from(value) };
    network.signing_hash(network.contracts.decryption, &message)
}
