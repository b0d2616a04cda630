//! JSON-RPC errors, with the codes that Ethereum clients expect.

use alloy_primitives::Bytes;
use alloy_sol_types::{Revert, SolError};
use serde::{Deserialize, Serialize};

use crate::store::StoreError;
use crate::transaction::Rejection;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RpcError {
    code: i64,
    message: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    data: Option<Bytes>,
}

impl RpcError {
    fn new(code: i64, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), data: None }
    }

    /// About what it takes as JSON, where a character of the message may need an escape of six bytes.
    pub fn size_bytes(&self) -> usize {
        6 * self.message.len() + self.data.as_ref().map_or(0, |data| 2 * data.len())
    }

    pub fn parse(reason: impl ToString) -> Self {
        Self::new(-32700, reason)
    }

    pub fn invalid_request(reason: impl ToString) -> Self {
        Self::new(-32600, reason)
    }

    pub fn unknown_method(method: &str) -> Self {
        Self::new(-32601, format!("the method {method:.64} does not exist"))
    }

    pub fn invalid_params(reason: impl ToString) -> Self {
        Self::new(-32602, reason)
    }

    pub fn internal(reason: impl ToString) -> Self {
        Self::new(-32603, reason)
    }

    /// The request was understood, and cannot be carried out.
    pub fn refused(reason: impl ToString) -> Self {
        Self::new(-32000, reason)
    }

    pub fn unknown_block() -> Self {
        Self::not_found("block not found")
    }

    pub fn not_found(reason: impl ToString) -> Self {
        Self::new(-32001, reason)
    }

    pub fn limit(reason: impl ToString) -> Self {
        Self::new(-32005, reason)
    }

    pub fn reverted(output: Bytes) -> Self {
        let message = match Revert::abi_decode(&output) {
            Ok(Revert { reason }) => format!("execution reverted: {reason:.1024}"),
            Err(_) => "execution reverted".into(),
        };
        Self { data: Some(output), ..Self::new(3, message) }
    }
}

impl From<StoreError> for RpcError {
    fn from(error: StoreError) -> Self {
        tracing::error!(%error, "cannot read the chain");
        Self::internal(error)
    }
}

impl From<Rejection> for RpcError {
    fn from(rejection: Rejection) -> Self {
        Self::refused(rejection)
    }
}
