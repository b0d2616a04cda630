//! Permits: one signature of an account's key allows an hour of reads, all sealed to one session key.
//!
//! A permit names no handle, so it shows nobody what was read. Whoever replays one gets only sealed bytes.
//!
//! No node uses this format yet. `vectors/accounts.json` fixes it.

use alloy_primitives::{Address, B256};
use serde::{Deserialize, Serialize};

use crate::{
    Identity, Network, Signature,
    abi::typed,
    account::{Entry, Moment},
};

/// A permit counts only in the last so many seconds before it expires, whenever it was signed.
pub const PERMIT_LIFETIME_S: u64 = 3600;

/// What a reader signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Permit {
    /// Whose grants count.
    pub account: Address,
    /// The X25519 key to which shares are sealed.
    pub session_key: B256,
    /// The contract whose grants it may use. Zero for all that its signer may.
    pub app: Address,
    /// The Unix second from which it no longer counts.
    pub expires_at: u64,
}

/// A permit with a signature that has yet to be verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedPermit {
    /// What is signed.
    pub permit: Permit,
    /// A plain key's. A contract wallet names such a key as its reader.
    pub signature: Signature,
}

/// A permit whose signer is known. A node can keep this for the session, but must ask it again for every read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Session {
    permit: Permit,
    signer: Address,
}

impl Permit {
    /// Its EIP-712 hash. The domain names `Committees`, whose key nodes check it, and whose address never changes.
    pub fn id(&self, network: &Network) -> B256 {
        let Self { account, session_key, app, expires_at } = *self;
        let message = typed::ReadPermit { account, sessionKey: session_key, app, expiresAt: expires_at };
        network.signing_hash(network.contracts.committees, &message)
    }

    /// By the account's controller, or by one of its readers.
    pub fn sign(self, network: &Network, key: &Identity) -> SignedPermit {
        SignedPermit { permit: self, signature: key.sign(self.id(network)) }
    }
}

impl SignedPermit {
    /// `None` if the signature is malformed. One for another network gives a signer who reads nothing.
    pub fn session(&self, network: &Network) -> Option<Session> {
        Some(Session { permit: self.permit, signer: self.signature.signer(self.permit.id(network))? })
    }
}

impl Session {
    /// Whether it may read what `app` has granted to `account`, of which `entry` is or was the entry.
    pub fn may_read(&self, account: Address, entry: &Entry, app: Address, at: Moment) -> bool {
        let Self { permit, signer } = *self;
        permit.account == account
            && (permit.app.is_zero() || permit.app == app)
            && (1..=PERMIT_LIFETIME_S).contains(&permit.expires_at.saturating_sub(at.time))
            && entry.lets_read(signer, app, at)
    }
}
