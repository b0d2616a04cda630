//! An endpoint of the ledger that stops at a block, and goes on answering.
//!
//! Its node is not cut off. It still reads blocks and state by hash, hears operators and serves gateways. Only
//! the head and the finalized block stay where they were, even once that head is abandoned.

use std::collections::HashMap;

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::conduct::Switch;
use crate::endpoint::{Backend, Endpoint};

const TIPS: [&str; 3] = ["latest", "safe", "finalized"];

pub struct Freezer {
    backend: Backend,
    switch: Switch,
    /// The last result of each call for a tip, by its method and parameters.
    tips: Mutex<HashMap<String, Value>>,
}

impl Freezer {
    pub fn new(backend: Backend, switch: Switch) -> Self {
        Self { backend, switch, tips: Mutex::default() }
    }
}

impl Endpoint for Freezer {
    fn healthy(&self) -> &Backend {
        &self.backend
    }

    fn routes(&self, body: &[u8]) -> bool {
        str::from_utf8(body).is_ok_and(|body| TIPS.iter().any(|tip| body.contains(tip)))
    }

    async fn route(&self, call: &Value) -> Result<Bytes> {
        if !TIPS.iter().any(|tip| call["params"][0] == *tip) {
            return self.backend.call(call).await;
        }
        let (question, reply) =
            (format!("{}{}", call["method"], call["params"]), self.backend.call(call).await?);
        // Only now, since a call that was under way when the fault began may have seen a later block.
        if self.switch.get().freeze
            && let Some(result) = self.tips.lock().get(&question)
        {
            return Ok(json!({ "jsonrpc": "2.0", "id": call["id"], "result": result }).to_string().into());
        }
        if let Some(result) = serde_json::from_slice::<Value>(&reply)?.get("result") {
            self.tips.lock().insert(question, result.clone());
        }
        Ok(reply)
    }
}
