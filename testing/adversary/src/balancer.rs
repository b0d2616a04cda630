//! A load balancer over a healthy and a stale backend of the ledger, which ignores their health checks.
//!
//! It routes each call by itself, even within a batch. Half of them go to the stale backend by chance, and a call
//! that names a height goes there whenever it has an answer, since that is where an abandoned fork can slip in.
//! It knows only JSON-RPC and two URLs, and nothing of how the ledger is replicated. So it drops the mark that a stale
//! replica puts on its replies, on purpose: other ledgers have no such mark, and nodes must be safe without it.

use anyhow::Result;
use bytes::Bytes;
use serde_json::Value;

use crate::conduct::Switch;
use crate::endpoint::{Backend, Endpoint};

pub struct Balancer {
    pub healthy: Backend,
    pub stale: Backend,
    /// Of the stale backend's link to the ledger. Until that is cut, every call goes to the healthy backend.
    pub switch: Switch,
}

impl Endpoint for Balancer {
    fn healthy(&self) -> &Backend {
        &self.healthy
    }

    fn routes(&self, _: &[u8]) -> bool {
        self.switch.get().cut
    }

    async fn route(&self, call: &Value) -> Result<Bytes> {
        let is_stales_turn = rand::random::<bool>();
        if call["method"] != "eth_sendRawTransaction"
            && (is_stales_turn || names_a_height(call))
            && let Ok(reply) = self.stale.call(&without_pool(call)).await
            && (is_stales_turn || !serde_json::from_slice::<Value>(&reply)?["result"].is_null())
        {
            return Ok(reply);
        }
        self.healthy.call(call).await
    }
}

/// A replica that is cut off has no pool to ask. Another ledger's backend would answer from its own, which is empty.
fn without_pool(call: &Value) -> Value {
    let mut call = call.clone();
    if call["params"][1] == "pending" {
        call["params"][1] = "latest".into();
    }
    call
}

fn names_a_height(call: &Value) -> bool {
    let is_quantity = |param: &Value| {
        let digits = param.as_str().and_then(|text| text.strip_prefix("0x"));
        digits.is_some_and(|digits| digits.len() <= 16)
    };
    let params = &call["params"];
    [&params[0], &params[1], &params[0]["toBlock"]].into_iter().any(is_quantity)
}
