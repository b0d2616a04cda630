//! Keeps track of the ledger's head and finalized block.
//!
//! Tips are always read over HTTP. A `newHeads` subscription only says when to read them, and what to download
//! meanwhile, so one that is missing or has silently died costs time and nothing else. While it works, polling begins
//! only when the next block is overdue.

use std::time::Duration;

use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_tungstenite::tungstenite::Message;
use tracing::{debug, info, warn};

use super::{Tips, warn_of_a_shorter_chain};
use crate::{Header, Rpc, RpcError};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A ledger may announce a head just before finality moves with it, so polls start this close and then double.
const FIRST_RECHECK: Duration = Duration::from_millis(4);
/// A replica that has stopped may go on answering, and not know or not say so. This outlasts a slot on Ethereum.
const STANDSTILL: Duration = Duration::from_secs(15);
const SUBSCRIPTION_SILENCE: Duration = Duration::from_secs(5);
const RESUBSCRIBE_DELAY: Duration = Duration::from_secs(1);

/// Publishes the tips whenever they change, for as long as this future is polled. `announced` gets the headers for
/// which it has room, without their transactions.
pub(super) async fn watch_tips(
    rpc: &Rpc,
    tips: &watch::Sender<Option<Tips>>,
    announced: &mpsc::Sender<Header>,
) {
    let new_head = Notify::new();
    let subscribe = async {
        loop {
            if let Err(error) = subscribe(rpc, &new_head, announced).await {
                debug!(%error, "no newHeads subscription; polling meanwhile");
            }
            sleep(RESUBSCRIBE_DELAY).await;
        }
    };
    tokio::join!(subscribe, poll(rpc, &new_head, tips), rpc.keep_returning());
}

async fn poll(rpc: &Rpc, new_head: &Notify, tips: &watch::Sender<Option<Tips>>) {
    let (mut pause, mut is_reachable, mut moved_at) = (POLL_INTERVAL, true, Instant::now());
    let (mut warned_at, mut was_announced) = (None, false);
    // The shorter of the last two, since one may have been an outage.
    let mut block_gaps = [Duration::ZERO; 2];
    let mut next_block_due = moved_at;
    loop {
        pause = (pause * 2).min(POLL_INTERVAL);
        let leave = rpc.leaver();
        let heard = rpc.tips().await;
        // `Rpc` gives no head that is below a block which it has seen final.
        let seen_final = tips.borrow().map(|tips| tips.finalized.number);
        if let (Err(RpcError::Missing), Some(seen_final)) = (&heard, seen_final)
            && warned_at.replace(seen_final) != Some(seen_final)
        {
            warn_of_a_shorter_chain(seen_final);
        }
        match heard {
            Ok([finalized, head]) => {
                if !std::mem::replace(&mut is_reachable, true) {
                    info!(head = head.number, "the ledger is back");
                }
                let now = Tips { head: head.id(), finalized: finalized.id() };
                let before = *tips.borrow();
                if before != Some(now) {
                    let only_head_moved = before.is_some_and(|before| before.finalized == now.finalized);
                    pause = if only_head_moved { FIRST_RECHECK } else { POLL_INTERVAL };
                    if before.is_some_and(|before| before.head != now.head) {
                        block_gaps = [block_gaps[1], moved_at.elapsed()];
                        let gap =
                            if was_announced { block_gaps[0].min(block_gaps[1]) } else { Duration::ZERO };
                        next_block_due = Instant::now() + gap;
                    }
                    tips.send_replace(Some(now));
                    moved_at = Instant::now();
                }
            }
            Err(error) if std::mem::take(&mut is_reachable) => warn!(%error, "waiting for the ledger"),
            Err(_) => {}
        }
        if moved_at.elapsed() >= STANDSTILL {
            leave();
            moved_at = Instant::now();
        }
        let from = if pause == POLL_INTERVAL { next_block_due.max(Instant::now()) } else { Instant::now() };
        was_announced = timeout_at(from + pause, new_head.notified()).await.is_ok();
        if was_announced {
            next_block_due = Instant::now();
        }
    }
}

async fn subscribe(
    rpc: &Rpc,
    new_head: &Notify,
    announced: &mpsc::Sender<Header>,
) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    let endpoint = rpc.url();
    let connect = veilpay_transport::websocket::connect(endpoint, None, Default::default());
    let (mut socket, _) = timeout(STANDSTILL, connect).await??;
    let call = json!({ "jsonrpc": "2.0", "id": 0, "method": "eth_subscribe", "params": ["newHeads"] });
    socket.send(Message::text(call.to_string())).await?;
    // Another replica may announce a block before the one that is polled has it.
    while rpc.url() == endpoint {
        let message = match timeout(SUBSCRIPTION_SILENCE, socket.next()).await {
            Ok(message) => message,
            Err(_) => {
                socket.send(Message::Ping(Default::default())).await?;
                timeout(SUBSCRIPTION_SILENCE, socket.next()).await?
            }
        };
        let message = message.ok_or("the ledger closed it")??;
        new_head.notify_one();
        if let Some(header) = header_in(message) {
            let _ = announced.try_send(header);
        }
    }
    Ok(())
}

fn header_in(announcement: Message) -> Option<Header> {
    let mut announcement: Value = serde_json::from_slice(&announcement.into_data()).ok()?;
    let mut header = announcement.pointer_mut("/params/result")?.take();
    header.as_object_mut()?.insert("transactions".into(), json!([]));
    serde_json::from_value(header).ok()
}
