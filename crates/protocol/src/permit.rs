//! Permits: one signature of an account's key allows an hour of reads, all sealed to one session key.
//!
//! A permit names no handle, so it shows nobody what was read. Whoever replays one gets only sealed bytes.
//!
//! `vectors/permits.json` and `vectors/sessions.json` fix these formats.

use alloy_primitives::{Address, B256};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use utoipa::ToSchema;

use crate::{BlockId, Identity, Network, Signature, abi::typed, bounded::at_most, schema};

/// A permit counts only in the last so many seconds before it expires.
pub const PERMIT_LIFETIME_S: u64 = 3600;
/// And only while the newest final block is less than this much younger than the one that it names. So whatever expiry a
/// wallet is made to sign, it opens no later pay. A reader's block may be an hour old without cutting its permit short.
pub const NAMED_BLOCK_LIFETIME_S: u64 = 2 * PERMIT_LIFETIME_S;
/// The most gateways at which one permit can be used.
pub const MAX_GATEWAYS: usize = 256;

/// What a reader signs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "camelCase")]
pub struct Permit {
    /// Whose grants count.
    #[schema(value_type = schema::Address)]
    pub account: Address,
    /// The X25519 key to which shares are sealed.
    #[schema(value_type = schema::Word)]
    pub session_key: B256,
    /// The contract whose grants it may use. Zero for all that its signer may.
    #[schema(value_type = schema::Address)]
    pub app: Address,
    /// The Unix second from which it no longer counts.
    pub expires_at: u64,
    /// Of a recent final block.
    pub block_number: u64,
    /// That block's hash, which shows that the permit was not signed long before.
    #[schema(value_type = schema::Word)]
    pub block_hash: B256,
    /// Commits to a [`Ticket`] for each gateway.
    #[schema(value_type = schema::Word)]
    pub gateways: B256,
}

/// A permit with a signature that has yet to be verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct SignedPermit {
    /// What is signed.
    pub permit: Permit,
    /// By the account's own key.
    #[schema(value_type = schema::Signature)]
    pub signature: Signature,
}

/// A permit whose signer is known. A node can keep this for the session, but must ask it again for every read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Session {
    id: B256,
    permit: Permit,
    signer: Address,
}

/// Shows one gateway that a call comes from the permit's owner. Without it, any gateway or key node that had seen the
/// permit could use up that reader's turns at the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ticket {
    /// Only this gateway is told it.
    #[schema(value_type = schema::Word)]
    pub secret: B256,
    /// The hashes of the other gateways' secrets.
    #[serde(deserialize_with = "at_most::<MAX_GATEWAYS, _, _>")]
    #[schema(value_type = Vec<schema::Word>)]
    pub others: Vec<B256>,
}

/// The X25519 key under which a key node answers all sessions, until it restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct SignedAnswerKey {
    /// The public key.
    #[schema(value_type = schema::Word)]
    pub key: B256,
    /// The key node's, on the EIP-712 message `AnswerKey(bytes32 key)`. A share is judged by its proof, so this is needed
    /// only to blame a key node for a wrong one.
    #[schema(value_type = schema::Signature)]
    pub signature: Signature,
}

impl Permit {
    /// Its EIP-712 hash. The domain names `Committees`, whose key nodes check it, and whose address never changes.
    pub fn id(&self, network: &Network) -> B256 {
        let message = typed::ReadPermit {
            account: self.account,
            sessionKey: self.session_key,
            app: self.app,
            expiresAt: self.expires_at,
            blockNumber: self.block_number,
            blockHash: self.block_hash,
            gateways: self.gateways,
        };
        network.signing_hash(network.contracts.committees, &message)
    }

    /// Whether it counts at this Unix second.
    pub fn is_current(&self, time_s: u64) -> bool {
        (1..=PERMIT_LIFETIME_S).contains(&self.expires_at.saturating_sub(time_s))
    }

    /// The one that it names.
    pub fn block(&self) -> BlockId {
        BlockId { number: self.block_number, hash: self.block_hash }
    }

    /// The same, naming this block.
    pub fn after(self, block: BlockId) -> Self {
        Self { block_number: block.number, block_hash: block.hash, ..self }
    }

    /// It counts only if `key` is the account's.
    pub fn sign(self, network: &Network, key: &Identity) -> SignedPermit {
        SignedPermit { permit: self, signature: key.sign(self.id(network)) }
    }
}

impl SignedPermit {
    /// `None` if the signature is malformed. One for another network gives a signer who reads nothing.
    pub fn session(&self, network: &Network) -> Option<Session> {
        Self::sessions(&[*self], network)[0]
    }

    /// The same for each, [for less](Signature::signers).
    pub fn sessions(permits: &[Self], network: &Network) -> Vec<Option<Session>> {
        let signed = Vec::from_iter(permits.iter().map(|it| (it.permit.id(network), it.signature)));
        let each = permits.iter().zip(&signed).zip(Signature::signers(&signed));
        each.map(|((it, &(id, _)), signer)| Some(Session { id, permit: it.permit, signer: signer? }))
            .collect()
    }
}

impl Session {
    /// Its permit's.
    pub fn id(&self) -> B256 {
        self.id
    }

    /// What was signed.
    pub fn permit(&self) -> &Permit {
        &self.permit
    }

    /// Who signed it. That may be anybody, and only the account may read.
    pub fn signer(&self) -> Address {
        self.signer
    }
}

impl Ticket {
    /// A ticket for each of these gateways, from one secret, and what a permit names as its `gateways`.
    pub fn issue(seed: &[u8; 32], gateways: &[Address]) -> (Vec<Self>, B256) {
        let secret = |gateway: &Address| hash("veilpay/ticket/v1", [seed, gateway.as_slice()]);
        let stubs: Vec<_> = gateways.iter().map(|gateway| stub(*gateway, secret(gateway))).collect();
        let ticket = |(place, gateway)| {
            let mut others = stubs.clone();
            others.remove(place);
            Self { secret: secret(gateway), others }
        };
        (gateways.iter().enumerate().map(ticket).collect(), commitment(stubs))
    }

    /// Whether it is this permit's ticket for the gateway with this address.
    pub fn admits(&self, permit: &Permit, gateway: Address) -> bool {
        commitment([&self.others[..], &[stub(gateway, self.secret)]].concat()) == permit.gateways
    }
}

fn stub(gateway: Address, secret: B256) -> B256 {
    hash("veilpay/ticket-stub/v1", [gateway.as_slice(), secret.as_slice()])
}

fn commitment(mut stubs: Vec<B256>) -> B256 {
    stubs.sort_unstable();
    hash("veilpay/tickets/v1", stubs.iter().map(B256::as_slice))
}

fn hash<'a>(domain: &str, parts: impl IntoIterator<Item = &'a [u8]>) -> B256 {
    B256::new(parts.into_iter().fold(Sha256::new_with_prefix(domain), Sha256::chain_update).finalize().into())
}

impl SignedAnswerKey {
    /// As a key node does once, at its start.
    pub fn sign(network: &Network, key_node: &Identity, key: [u8; 32]) -> Self {
        Self { key: key.into(), signature: key_node.sign(answer_key_hash(network, key.into())) }
    }

    /// Whether the key node in this seat has signed it.
    pub fn is_of(&self, network: &Network, seat: u8) -> bool {
        let signer = self.signature.signer(answer_key_hash(network, self.key));
        network.key_nodes.get(usize::from(seat)).is_some_and(|node| Some(node.address) == signer)
    }
}

fn answer_key_hash(network: &Network, key: B256) -> B256 {
    network.signing_hash(network.contracts.committees, &typed::AnswerKey { key })
}
