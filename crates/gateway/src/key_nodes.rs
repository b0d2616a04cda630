//! The gateway's calls to key nodes.

use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use tokio::time::sleep;
use tracing::debug;

use crate::Gateway;
use crate::pool::{Ask, AskCall};

/// Long, because a very slow key node may still be the ninth.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(15);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn ask(gateway: Arc<Gateway>, ask: Ask) {
    let peer = &gateway.key_nodes[usize::from(ask.key_node)];
    let (asked, states) = match ask.call() {
        AskCall::Direct(call) => (call.requests.len(), peer.call(&call, CALL_TIMEOUT).await),
        AskCall::Ledger(call) => (call.requests.len(), peer.call(&call, CALL_TIMEOUT).await),
    };
    counter!("veilpay_gateway_shares_asked_total").increment(asked as u64);
    let states = states.inspect_err(|error| debug!(ask.key_node, %error, "no shares")).ok();
    gateway.pool(|pool, now_ms| pool.on_shares(ask, states, now_ms));
}

pub async fn probe_forever(gateway: Arc<Gateway>, key_node: u8) {
    loop {
        let is_up = gateway.key_nodes[usize::from(key_node)].get("/readyz", PROBE_TIMEOUT).await.is_ok();
        gateway.pool(|pool, _| pool.set_key_node_up(key_node, is_up));
        sleep(PROBE_INTERVAL).await;
    }
}
