use std::fmt;

use alloy_primitives::{Bytes, hex};
use alloy_sol_types::{SolError, SolInterface};
use serde::Deserialize;
use serde_json::Value;

/// Why a call to the ledger gave no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum RpcError {
    #[error("the ledger is unreachable: {0}")]
    Unreachable(String),
    #[error("the ledger did not answer in time")]
    TimedOut,
    /// The endpoint is behind, or the block was reorganized away.
    #[error("the ledger does not have what was asked for")]
    Missing,
    #[error("the call reverted: {0}")]
    Reverted(Revert),
    #[error("the ledger answered: {} (code {})", .0.message, .0.code)]
    Rejected(Rejection),
    #[error("the ledger's reply is malformed: {0}")]
    Malformed(String),
}

impl RpcError {
    /// Whether the same call may succeed later, because the ledger never gave a verdict on it.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Unreachable(_) | Self::TimedOut | Self::Missing | Self::Malformed(_) => true,
            Self::Rejected(rejection) => rejection.is_busy() || rejection.says(&["is full"]),
            Self::Reverted(_) => false,
        }
    }

    /// The same for a read, on which only a revert is a verdict. Each client has its own words for state that it lacks.
    pub fn may_pass_for_a_read(&self) -> bool {
        self.is_transient() || self.may_lack_the_block()
    }

    /// Whether another backend, or a newer block, may give an answer at once.
    pub fn may_lack_the_block(&self) -> bool {
        match self {
            Self::Missing => true,
            // JSON-RPC's own codes, and EIP-1474's for a method that is not served, are about the call alone.
            Self::Rejected(it) => {
                !self.is_transient() && !matches!(it.code, -32700 | -32602..=-32600 | -32004)
            }
            _ => false,
        }
    }

    /// Whether this is how an endpoint may refuse a method. Some proxies do so with the code of a missing block.
    pub(crate) fn may_lack_the_method(&self) -> bool {
        match self {
            Self::Missing => true,
            Self::Rejected(_) => !self.is_transient(),
            Self::Unreachable(reason) => {
                ["400", "401", "403", "404", "405"].iter().any(|it| reason.starts_with(&format!("HTTP {it}")))
            }
            _ => false,
        }
    }

    /// Whether something answered at the endpoint, if only with an HTTP status.
    pub fn is_an_answer(&self) -> bool {
        match self {
            Self::Unreachable(reason) => reason.starts_with("HTTP "),
            other => *other != Self::TimedOut,
        }
    }

    pub(crate) fn malformed(reason: impl fmt::Display) -> Self {
        Self::Malformed(reason.to_string())
    }
}

impl From<reqwest::Error> for RpcError {
    fn from(error: reqwest::Error) -> Self {
        if error.is_timeout() {
            return Self::TimedOut;
        }
        let mut cause: &dyn std::error::Error = &error;
        while let Some(deeper) = cause.source() {
            cause = deeper;
        }
        Self::Unreachable(cause.to_string())
    }
}

/// A JSON-RPC error object.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Rejection {
    /// Such as -32603, for an internal error.
    pub code: i64,
    /// Each kind of endpoint words it differently.
    pub message: String,
    /// Null if there is none.
    #[serde(default)]
    pub data: Value,
}

impl Rejection {
    pub(crate) fn is_unknown_method(&self) -> bool {
        self.code == -32601
    }

    /// EIP-1474: internal error, and resource unavailable.
    pub(crate) fn blames_the_endpoint(&self) -> bool {
        matches!(self.code, -32603 | -32002)
    }

    /// Those two, and EIP-1474's limit exceeded.
    pub(crate) fn is_busy(&self) -> bool {
        self.blames_the_endpoint() || self.code == -32005
    }

    /// EIP-1474 has a code for it, and geth and anvil have only words.
    fn is_unknown_block(&self) -> bool {
        self.code == -32001
            || ["header not found", "header for hash not found", "unknown block"]
                .contains(&self.message.as_str())
            || self.says(&["beyond current head", "blockoutofrange"])
    }

    /// Each client has its own words, so no verdict may depend on a phrase being absent.
    pub fn says(&self, phrases: &[&str]) -> bool {
        let message = self.message.to_lowercase();
        phrases.iter().any(|phrase| message.contains(phrase))
    }
}

impl From<Rejection> for RpcError {
    fn from(rejection: Rejection) -> Self {
        if rejection.is_unknown_block() {
            return Self::Missing;
        }
        if !rejection.message.contains("revert") {
            return Self::Rejected(rejection);
        }
        let data = rejection.data.as_str().and_then(|data| data.parse().ok());
        Self::Reverted(Revert { data: data.unwrap_or_default() })
    }
}

/// What a contract said when it reverted. Empty if it gave no reason, or the reason could not be had.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Revert {
    /// An error's selector, and then its arguments.
    pub data: Bytes,
}

impl Revert {
    /// The reason as one of a contract's custom errors.
    pub fn decode<Errors: SolInterface>(&self) -> Option<Errors> {
        Errors::abi_decode(&self.data).ok()
    }

    /// Whether it is this error of a contract.
    pub fn is<Error: SolError>(&self) -> bool {
        self.data.starts_with(&Error::SELECTOR)
    }
}

impl fmt::Display for Revert {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.data.is_empty() {
            f.write_str("no reason given")
        } else if let Ok(revert) = alloy_sol_types::Revert::abi_decode(&self.data) {
            f.write_str(&revert.reason)
        } else if let Ok(panic) = alloy_sol_types::Panic::abi_decode(&self.data) {
            write!(f, "{panic}")
        } else {
            write!(f, "custom error {}", hex::encode_prefixed(&self.data))
        }
    }
}
