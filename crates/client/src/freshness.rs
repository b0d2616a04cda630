//! Telling an endpoint that has stopped from a ledger that is idle, or from a clock that is wrong.
//!
//! All three show the same block. Gateways follow the ledger through endpoints of their own, so they can tell. Their word
//! only ever delays a client, and counts only if most of them agree. Against an endpoint with a new head, all that answer
//! must, since most may lie.
//!
//! An endpoint has stopped if it lacks blocks that they hold final. One that has those blocks may still hear of their
//! finality minutes later, as a rollup's node does. It can be read, as of its own final block. `sdk/src/freshness.ts` does the same.

use std::time::{Duration, SystemTime};

use futures::stream::{FuturesUnordered, StreamExt};
use serde::Deserialize;
use tokio::time::sleep;
use veilpay_chain::{Header, Rpc, RpcError, Tag};

use crate::gateways::Gateways;

/// For a block that is younger, the word of any one gateway is enough.
const SUSPECT_AGE_S: u64 = 20;
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const RETRIES: usize = 30;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const CATCH_UP_PAUSE: Duration = Duration::from_secs(1);

/// The final block of a client's endpoint. Whatever the client reads afterwards includes all that it had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AsOf {
    /// Its height.
    pub block: u64,
    /// In Unix seconds.
    pub time_s: u64,
    /// A later height that the gateways hold final.
    pub final_elsewhere: Option<u64>,
}

#[derive(Deserialize)]
struct Status {
    finalized: u64,
}

/// Gives the height that is final elsewhere, if the endpoint has that block and does not know so yet.
pub(crate) async fn refuse_stale_ledger(rpc: &Rpc, gateways: &Gateways) -> Result<Option<u64>, RpcError> {
    // A client has just read it, to connect.
    let mut block = match rpc.known_final_header() {
        Some(known) => known,
        None => rpc.header(Tag::Finalized).await?,
    };
    let statuses = (0..gateways.len()).map(|it| gateways.get::<Status>(it, "/v1/status", STATUS_TIMEOUT));
    let (mut statuses, mut heights) = (FuturesUnordered::from_iter(statuses), Vec::new());
    while let Some(status) = statuses.next().await {
        let Ok(Status { finalized }) = status else { continue };
        if finalized > block.number {
            block = rpc.header(Tag::Finalized).await?;
        }
        if finalized <= block.number && is_new(&block) {
            return Ok(None);
        }
        heights.push(finalized);
    }
    heights.sort_unstable();
    let reached = heights.iter().rev().nth(gateways.len() / 2).copied().unwrap_or(0);
    for _ in 0..RETRIES {
        if block.number >= reached {
            return Ok(None);
        }
        sleep(RETRY_PAUSE).await;
        block = rpc.header(Tag::Finalized).await?;
    }
    let head = rpc.header(Tag::Head).await?;
    let reached = heights.first().filter(|_| is_new(&head)).map_or(reached, |&lowest| lowest.min(reached));
    if head.number < reached {
        let reason = format!("its endpoint is behind, at block {} although {reached} is final", head.number);
        return Err(RpcError::Unreachable(reason));
    }
    Ok((block.number < reached).then_some(reached))
}

/// It never ends if the endpoint does not get there.
pub(crate) async fn until_final(rpc: &Rpc, height: u64) -> Result<(), RpcError> {
    while rpc.header(Tag::Finalized).await?.number < height {
        sleep(CATCH_UP_PAUSE).await;
    }
    Ok(())
}

fn is_new(block: &Header) -> bool {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    now.saturating_sub(block.timestamp) <= SUSPECT_AGE_S
}

#[cfg(test)]
mod tests {
    use axum::{Json, Router, extract::Path, routing::get, routing::post};
    use futures::future::join_all;
    use serde_json::{Value, json};
    use veilpay_protocol::{Address, B256, GatewayInfo};

    use super::*;

    /// The endpoint's final block is number 100, and its head 150. `None` if it is refused.
    async fn lag([final_age_s, head_age_s]: [u64; 2], said_final: [u64; 3]) -> Option<Option<u64>> {
        let ledger = async move |Json(call): Json<Value>| {
            let (number, age_s) =
                if call["params"][0] == "finalized" { (100, final_age_s) } else { (150, head_age_s) };
            let timestamp = format!("{:#x}", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() - age_s);
            let block = json!({ "number": format!("{number:#x}"), "timestamp": timestamp, "hash": B256::ZERO,
                "parentHash": B256::ZERO, "receiptsRoot": B256::ZERO, "transactions": [] });
            Json(json!({ "id": call["id"], "result": block }))
        };
        let status = async |Path(finalized): Path<u64>| Json(json!({ "finalized": finalized }));
        let router = Router::new().route("/", post(ledger)).route("/{finalized}/v1/status", get(status));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
        let gateways =
            said_final.map(|it| GatewayInfo { address: Address::ZERO, url: format!("{url}/{it}") });
        refuse_stale_ledger(&Rpc::new(&url).unwrap(), &Gateways::new(&gateways)).await.ok()
    }

    #[tokio::test]
    async fn two_of_three_gateways_outweigh_only_an_endpoint_that_has_stopped() {
        let cases = [(0, [900, 900, 100]), (500, [900, 900, 100]), (0, [900; 3])];
        let believed = join_all(cases.map(|(head_age_s, said)| lag([600, head_age_s], said))).await;
        assert_eq!(believed, [Some(None), None, None]);
    }

    #[tokio::test]
    async fn an_endpoint_that_hears_late_of_finality_is_known_to_lag_unless_a_gateway_is_no_further() {
        let believed = join_all(
            [[101; 3], [150; 3], [151; 3], [900, 900, 120], [900, 900, 100]].map(|said| lag([6, 0], said)),
        )
        .await;
        assert_eq!(believed, [Some(Some(101)), Some(Some(150)), None, Some(Some(120)), Some(None)]);
    }
}
