//! Telling an endpoint that has stopped from a ledger that is idle, or from a clock that is wrong.
//!
//! All three show an old block. Gateways follow the ledger through endpoints of their own, so they can tell. Their word
//! only ever delays a client, and counts only if most of them agree. `sdk/src/freshness.ts` does the same.

use std::time::{Duration, SystemTime};

use futures::future::join_all;
use serde::Deserialize;
use tokio::time::sleep;
use veilpay_chain::{Rpc, RpcError, Tag};

use crate::gateways::Gateways;

/// Nobody is asked about a final block that is younger.
const SUSPECT_AGE_S: u64 = 20;
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const RETRIES: usize = 30;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Deserialize)]
struct Status {
    finalized: u64,
}

pub(crate) async fn refuse_stale_ledger(rpc: &Rpc, gateways: &Gateways) -> Result<(), RpcError> {
    let mut block = rpc.header(Tag::Finalized).await?;
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    if now.saturating_sub(block.timestamp) <= SUSPECT_AGE_S {
        return Ok(());
    }
    let statuses = (0..gateways.len()).map(|it| gateways.get::<Status>(it, "/v1/status", STATUS_TIMEOUT));
    let mut heights =
        Vec::from_iter(join_all(statuses).await.into_iter().map(|it| it.map_or(0, |it| it.finalized)));
    heights.sort_unstable();
    let reached = heights.iter().rev().nth(heights.len() / 2).copied().unwrap_or(0);
    for _ in 0..RETRIES {
        if block.number >= reached {
            return Ok(());
        }
        sleep(RETRY_PAUSE).await;
        block = rpc.header(Tag::Finalized).await?;
    }
    Err(RpcError::Unreachable(format!(
        "its endpoint is behind, at final block {} of {reached}",
        block.number
    )))
}
