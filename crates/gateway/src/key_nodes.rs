//! Fetches shares. Each key node has tasks and queues of its own, so a slow or dead one holds up no other.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::debug;
use veilpay_protocol::RequestId;
use veilpay_protocol::wire::AskShares;

use crate::Gateway;
use crate::desk::Round;
use crate::ledger::make_room;

/// Long, because a very slow key node may still be the ninth.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(250);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

struct Pacing {
    requests_per_call: usize,
    calls: usize,
    /// How long the key node may hold a call while it has none of the answers.
    wait_ms: u64,
    /// Between calls, so that what trickles in is asked for together.
    pause: Duration,
}

fn pacing(round: Round) -> Pacing {
    match round {
        Round::First => {
            Pacing { requests_per_call: 1024, calls: 32, wait_ms: 250, pause: Duration::from_millis(5) }
        }
        Round::Again => {
            Pacing { requests_per_call: 2048, calls: 16, wait_ms: 250, pause: Duration::from_millis(25) }
        }
    }
}

/// The tasks run until the set is dropped.
pub fn spawn_all(gateway: &Arc<Gateway>) -> JoinSet<()> {
    let mut tasks = JoinSet::new();
    for key_node in 0..gateway.key_nodes.len() as u8 {
        tasks.spawn(ask_forever(gateway.clone(), key_node, Round::First));
        tasks.spawn(ask_forever(gateway.clone(), key_node, Round::Again));
        tasks.spawn(probe_forever(gateway.clone(), key_node));
    }
    tasks
}

async fn ask_forever(gateway: Arc<Gateway>, key_node: u8, round: Round) {
    let (pacing, mut calls) = (pacing(round), JoinSet::new());
    loop {
        make_room(&mut calls, pacing.calls).await;
        let requests = gateway.desk(|desk, _| desk.take_asks(key_node, round, pacing.requests_per_call));
        if requests.is_empty() {
            gateway.ask[usize::from(key_node)][round as usize].notified().await;
        } else {
            calls.spawn(ask(gateway.clone(), key_node, requests, pacing.wait_ms));
            sleep(pacing.pause).await;
        }
    }
}

async fn ask(gateway: Arc<Gateway>, key_node: u8, requests: Vec<(RequestId, u64)>, wait_ms: u64) {
    let call = AskShares { requests, wait_ms };
    let states = match gateway.key_nodes[usize::from(key_node)].call(&call, CALL_TIMEOUT).await {
        Ok(states) => states,
        Err(error) => {
            debug!(key_node, %error, "no shares");
            sleep(RETRY_DELAY).await;
            Vec::new()
        }
    };
    gateway.desk(|desk, _| desk.on_shares(key_node, &call.requests, states));
}

/// One that is not up is still asked. It is only not waited for.
async fn probe_forever(gateway: Arc<Gateway>, key_node: u8) {
    loop {
        let is_up = gateway.key_nodes[usize::from(key_node)].get("/readyz", PROBE_TIMEOUT).await.is_ok();
        gateway.desk(|desk, _| desk.set_key_node_up(key_node, is_up));
        sleep(PROBE_INTERVAL).await;
    }
}
