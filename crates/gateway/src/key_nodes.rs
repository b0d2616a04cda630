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
/// A key node holds a call until it has an answer, or until the next multiple of this on our clock. Calls that
/// time out together are merged into one, so a backlog costs a few calls a second however old it is.
const HOLD_MS: u64 = 1000;
const RETRY_DELAY: Duration = Duration::from_millis(250);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

struct Pacing {
    requests_per_call: usize,
    calls: usize,
    /// Between calls, so that what trickles in is asked for together.
    pause: Duration,
}

fn pacing(round: Round) -> Pacing {
    match round {
        Round::First => Pacing { requests_per_call: 1024, calls: 32, pause: Duration::from_millis(5) },
        Round::Again => Pacing { requests_per_call: 2048, calls: 16, pause: Duration::from_millis(25) },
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
            calls.spawn(ask(gateway.clone(), key_node, requests));
            sleep(pacing.pause).await;
        }
    }
}

async fn ask(gateway: Arc<Gateway>, key_node: u8, requests: Vec<(RequestId, u64)>) {
    let call = AskShares { requests, wait_ms: HOLD_MS - gateway.now_ms() % HOLD_MS };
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
