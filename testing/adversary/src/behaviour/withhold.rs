//! Runs and accepts connections, but never sends a vote, ciphertext or share.
//!
//! Its streams stay open and alive, so nothing tells it from one that is computing.

use crate::conduct::Switch;

/// The node looks healthy to anyone who asks.
const HARMLESS: [&str; 5] = ["/healthz", "/readyz", "/metrics", "/v1/status", "/v1/network"];

/// Leaves a call hanging, which costs its caller more than an empty reply would.
pub async fn hold(switch: &Switch, path: &str) {
    if switch.get().withhold && !HARMLESS.contains(&path) {
        switch.until(|conduct| !conduct.withhold).await;
    }
}
