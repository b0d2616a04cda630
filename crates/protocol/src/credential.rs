//! How a node says who it is when it calls another.
//!
//! A credential decides only whose time a call uses, and whose demand an operator counts. Nothing secret depends
//! on it. It names the node that it is for, so the node that receives it cannot use it anywhere else.

use std::{fmt, str::FromStr};

use alloy_primitives::Address;

use crate::{Identity, Network, Signature, abi::typed};

/// The scheme of the `Authorization` header, with the format's version.
const SCHEME: &str = "Veilpay-1 ";

/// A node's place in the network file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Seat {
    /// Its index among the operators.
    Operator(usize),
    /// Its index among the key nodes.
    KeyNode(usize),
    /// Its index among the gateways.
    Gateway(usize),
}

/// As text, it is the value of an `Authorization` header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Credential {
    /// Unix seconds.
    pub expiry: u64,
    /// The caller's, on the callee and the expiry.
    pub signature: Signature,
}

/// Text that is no [`Credential`].
#[derive(Debug, thiserror::Error)]
#[error("not a credential: expected `{SCHEME}<expiry>.<signature>`")]
pub struct CredentialError;

impl Credential {
    /// One that only `callee` takes, until `expiry` in Unix seconds.
    pub fn sign(network: &Network, caller: &Identity, callee: Address, expiry: u64) -> Self {
        let hash = network.signing_hash(network.contracts.committees, &typed::Credential { callee, expiry });
        Self { expiry, signature: caller.sign(hash) }
    }

    /// The seat that signed it, if one did so for `callee`. Whoever has a clock checks the expiry.
    pub fn seat(&self, network: &Network, callee: Address) -> Option<Seat> {
        let message = typed::Credential { callee, expiry: self.expiry };
        let caller = self.signature.signer(network.signing_hash(network.contracts.committees, &message))?;
        let gateway = || network.gateways.iter().position(|gateway| gateway.address == caller);
        (network.operator_index(caller).map(Seat::Operator))
            .or_else(|| network.key_node_index(caller).map(Seat::KeyNode))
            .or_else(|| gateway().map(Seat::Gateway))
    }
}

impl fmt::Display for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{SCHEME}{}.{}", self.expiry, self.signature.0)
    }
}

impl FromStr for Credential {
    type Err = CredentialError;

    fn from_str(text: &str) -> Result<Self, CredentialError> {
        let parse = || {
            let (expiry, signature) = text.strip_prefix(SCHEME)?.split_once('.')?;
            Some(Self { expiry: expiry.parse().ok()?, signature: Signature(signature.parse().ok()?) })
        };
        parse().ok_or(CredentialError)
    }
}
