//! Requests for decryption that go on the ledger, as readers sign them. A [direct read](crate::Read) needs none.

use alloy_primitives::{Address, B256, I256, address, b256};
use alloy_sol_types::SolStruct;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Approval, Fold, Handle, Identity, MAX_GRANTS, MAX_LIMBS, Network, Partner, Read, Verifier,
    abi::{Decryption, typed},
    approval::pair_hash,
    bounded::at_most,
    read, schema,
};

/// The most handles in one request.
pub const MAX_REQUEST_HANDLES: usize = 32;
/// Checking a request, and proving, sealing and signing its answer, cost about as much as this many limbs.
const LIMBS_PER_ANSWER: u64 = 8;

/// The reader of public values. Its key is [no secret](Identity::anyone), and the ledger lets it read nothing else.
pub const ANYONE: Address = address!("0xA51250c6177ff3aa689d16ca115cB854AC246709");
/// The sealing key of [`Identity::anyone`].
const ANYONES_SEALING_KEY: B256 = b256!("0xbdaabcadf1c96719711f44de87eb34ddcf3a37f39305f8d8f46264137121a632");
/// The largest number that JSON carries exactly.
const NEVER: u64 = (1 << 53) - 1;

/// A request's EIP-712 hash, or a direct read's [id](Read::id). A copy has the same one.
pub type RequestId = B256;

/// The reader signs all of this, so whoever passes a request on can change nothing about how it is served.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Request {
    /// The account whose grants count, and which signs.
    #[schema(value_type = schema::Address)]
    pub reader: Address,
    /// What is to be decrypted.
    #[schema(value_type = schema::Handles)]
    pub handles: Vec<Handle>,
    /// A one-time X25519 key, to which the shares are sealed.
    #[schema(value_type = schema::Word)]
    pub public_key: B256,
    /// The last Unix second at which it may enter a block.
    pub expiry: u64,
    /// The lists of the permanent grants that the request relies on. A list of one handle, and the request's own
    /// list, need not be shown.
    #[serde(deserialize_with = "at_most::<MAX_GRANTS, _, _>")]
    #[schema(value_type = Vec<schema::Handles>, max_items = 32)]
    pub grants: Vec<Vec<Handle>>,
    /// Signed as the flag `viaLedger`. With `ledger` it goes on the ledger even if permanent grants cover it.
    pub via: Via,
    /// Signed as the flag `isFolded`. With `high`, key nodes fold each value's high limbs into one first.
    pub fold: Fold,
}

/// The ways that a request may take to the key nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Via {
    /// Directly if permanent grants cover it, and otherwise by the ledger.
    #[default]
    Any,
    /// By the ledger, which keeps a record of it, even if it could go directly.
    Ledger,
}

impl Request {
    /// A request that shows no lists, may go either way, and is folded.
    pub fn new(reader: Address, handles: Vec<Handle>, public_key: B256, expiry: u64) -> Self {
        Self { reader, handles, public_key, expiry, grants: Vec::new(), via: Via::Any, fold: Fold::High }
    }

    /// A request for public values that is the same whoever makes it. So it is put on the ledger once, and a stranger
    /// who asks for the same value only joins it.
    pub fn public(handles: Vec<Handle>) -> Self {
        Self { via: Via::Ledger, ..Self::new(ANYONE, handles, ANYONES_SEALING_KEY, NEVER) }
    }

    /// Whether this is the [`public`](Self::public) request for one handle, of which there are no more than handles.
    pub fn is_shared(&self) -> bool {
        matches!(self.handles[..], [handle] if *self == Self::public(vec![handle]))
    }

    /// Its EIP-712 hash.
    pub fn id(&self, network: &Network) -> RequestId {
        digest(network, self.struct_hash())
    }

    /// Signs it alone, and not as one of a pair.
    pub fn sign(self, network: &Network, reader: &Identity) -> SignedRequest {
        SignedRequest { signature: reader.sign(self.id(network)).into(), request: self }
    }

    /// One signature for both, as a wallet gives it.
    pub fn sign_pair([first, second]: [Self; 2], network: &Network, reader: &Identity) -> [SignedRequest; 2] {
        let (first_hash, second_hash) = (first.struct_hash(), second.struct_hash());
        let signature = reader.sign(digest(network, pair_hash(first_hash, second_hash)));
        [(first, Partner::Second(second_hash)), (second, Partner::First(first_hash))].map(
            |(request, partner)| {
                let signature = Approval { signature, partner: Some(partner) };
                SignedRequest { request, signature }
            },
        )
    }

    /// What serving it takes, in limbs. Every queue and budget on the read path counts in these.
    pub fn cost(&self) -> u64 {
        read::cost(&self.handles, &self.grants)
    }

    /// What it asks for.
    pub fn read(&self) -> Read {
        Read { handles: self.handles.clone(), grants: self.grants.clone(), fold: self.fold }
    }

    fn struct_hash(&self) -> B256 {
        let message = typed::Request {
            reader: self.reader,
            handles: words(&self.handles),
            publicKey: self.public_key,
            expiry: self.expiry,
            grants: self.grants.iter().map(|list| words(list)).collect(),
            viaLedger: self.via == Via::Ledger,
            isFolded: self.fold == Fold::High,
        };
        message.eip712_hash_struct()
    }
}

impl From<&Decryption::SignedRequest> for Request {
    fn from(signed: &Decryption::SignedRequest) -> Self {
        let handles = |words: &Vec<B256>| words.iter().copied().map(Handle).collect();
        Self {
            reader: signed.reader,
            handles: handles(&signed.handles),
            public_key: signed.publicKey,
            expiry: signed.expiry,
            grants: signed.grants.iter().map(handles).collect(),
            via: if signed.viaLedger { Via::Ledger } else { Via::Any },
            fold: Fold::from_flag(signed.isFolded),
        }
    }
}

/// A request with a signature that has yet to be verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SignedRequest {
    /// What is signed.
    pub request: Request,
    /// The reader's, if the request is genuine.
    #[schema(value_type = schema::Approval)]
    pub signature: Approval,
}

/// Why a request is refused, whatever the access list says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum RequestError {
    #[error("a request names 1 to {MAX_REQUEST_HANDLES} handles, not {0}")]
    Handles(usize),
    #[error("a request shows at most {MAX_GRANTS} lists, each of 1 to {MAX_REQUEST_HANDLES} handles")]
    Grants,
    #[error("the request is not signed by its reader, for this network")]
    Forged,
}

impl SignedRequest {
    /// Checks all that needs neither the ledger nor a clock.
    pub fn verify(&self, network: &Network) -> Result<RequestId, RequestError> {
        self.check_sizes()?;
        let id = self.request.id(network);
        self.verify_as(id, network).map(|()| id)
    }

    /// [`Self::verify`], for a caller that has hashed the request already. `id` must be [its own](Request::id).
    pub fn verify_as(&self, id: RequestId, network: &Network) -> Result<(), RequestError> {
        self.check_sizes()?;
        let Self { request, signature: approval } = self;
        let signed = match approval.partner {
            None => id,
            Some(_) => digest(network, approval.signed_struct(request.struct_hash())),
        };
        (approval.signature.signer(signed) == Some(request.reader)).then_some(()).ok_or(RequestError::Forged)
    }

    /// Checks the numbers of its handles and lists, which is cheaper than its signature.
    pub fn check_sizes(&self) -> Result<(), RequestError> {
        read::check_sizes(&self.request.handles, &self.request.grants)
    }

    /// What to ask `Decryption.mayRead` about this request.
    pub fn to_read(&self) -> Decryption::Read {
        self.request.read().to_abi(self.request.reader)
    }

    /// As the ledger takes it.
    pub fn to_abi(&self) -> Decryption::SignedRequest {
        Decryption::SignedRequest {
            reader: self.request.reader,
            handles: words(&self.request.handles),
            publicKey: self.request.public_key,
            expiry: self.request.expiry,
            grants: self.request.grants.iter().map(|list| words(list)).collect(),
            viaLedger: self.request.via == Via::Ledger,
            isFolded: self.request.fold == Fold::High,
            signature: self.signature.to_bytes(),
        }
    }
}

/// The [`Request::cost`] of these handles, with no lists to check. One that claims no limbs is junk, but not free to look up.
pub fn cost_of_reading(handles: &[Handle]) -> u64 {
    LIMBS_PER_ANSWER + handles.iter().map(|handle| u64::from(handle.limbs().clamp(1, MAX_LIMBS))).sum::<u64>()
}

fn digest(network: &Network, struct_hash: B256) -> B256 {
    network.signing_hash_of(network.contracts.decryption, struct_hash)
}

pub(crate) fn words(handles: &[Handle]) -> Vec<B256> {
    handles.iter().map(|handle| handle.0).collect()
}

/// What key nodes sign to say that a publicly decryptable handle holds `value`.
pub fn plaintext_hash(network: &Network, verifier: Verifier, handle: Handle, value: i128) -> B256 {
    let message = typed::Plaintext { handle: handle.0, value: I256::unchecked_from(value) };
    network.signing_hash(network.contracts.decryption_of(verifier), &message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_public_request_is_the_one_that_the_sdk_makes_and_anyone_can_sign_and_open() {
        let vector = serde_json::from_str(include_str!("../../../vectors/public-request.json")).unwrap();
        let (request, anyone) = (Request::public(Vec::new()), Identity::anyone());
        assert_eq!(request, vector);
        assert_eq!((request.reader, request.public_key), (anyone.address(), anyone.sealing_key()));
    }
}
