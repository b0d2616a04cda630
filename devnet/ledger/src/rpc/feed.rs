//! Serves blocks to [mirrors](crate::mirror). Anyone may ask, under the same limits as for JSON-RPC.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::{Body, to_bytes};
use axum::extract::{ConnectInfo, Extension, State};
use axum::http::StatusCode;
use axum::response::Response;
use tokio::time::timeout;
use veilpay_node::{Meter, caller_at};

use super::{require_ready, send_chunks};
use crate::mirror::{FeedReply, FeedRequest, Tip};
use crate::node::Node;
use crate::replica::{common_ancestor, records};
use crate::view::View;

/// A mirror knows that it is in touch only from replies, so one comes this often even without a block.
const LONG_POLL: Duration = Duration::from_millis(250);
/// Enough for a locator at the deepest finality.
const MAX_REQUEST_BYTES: usize = 8 << 10;

pub async fn serve(
    State(node): State<Arc<Node>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    Extension(meter): Extension<Meter>,
    body: Body,
) -> Result<Response, StatusCode> {
    require_ready(&node)?;
    let body = to_bytes(body, MAX_REQUEST_BYTES).await.map_err(|_| StatusCode::PAYLOAD_TOO_LARGE)?;
    let FeedRequest { sequence, locator } =
        postcard::from_bytes(&body).map_err(|_| StatusCode::BAD_REQUEST)?;
    // A lone node that crashes seals other blocks, with the same sequences, for those that it had not written.
    let is_alone = node.replica.is_none() && node.mirror.is_none();
    let tip_of = move |view: &View| Tip::of(if is_alone { view.last_written() } else { view.head() });
    let asked_at = Instant::now();
    timeout(LONG_POLL, node.chain.when(|view| tip_of(view).sequence > sequence)).await.ok();

    let (source, hold) = (node.clone(), meter.hold());
    let read = move || {
        let (waited, out_of_touch_for, view) =
            (asked_at.elapsed(), source.out_of_touch_for(), source.chain.view());
        let (tip, ancestor) = (tip_of(&view), common_ancestor(&view, &locator)?);
        let records = match ancestor {
            Some(ancestor) if tip.sequence > sequence => records(&view, ancestor + 1..=tip.number)?,
            None if locator.is_empty() => records(&view, 0..=0)?,
            _ => Vec::new(),
        };
        let reply = FeedReply {
            rules: view.rules(),
            genesis: view.hash_of(0)?,
            tip,
            finalized: view.finalized(),
            shares_a_block: ancestor.is_some(),
            waited,
            out_of_touch_for,
            record_bytes: records.iter().map(|record| record.len()).collect(),
        };
        let chunks = [postcard::to_stdvec(&reply)?.into()].into_iter().chain(records);
        anyhow::Ok(chunks.map(|chunk| hold.keep(chunk)).collect())
    };
    let chunks = node.lanes.raw_receipts.run_for(caller_at(from.ip()), read).await;
    send_chunks(
        &node,
        Response::builder(),
        chunks.ok().and_then(Result::ok).ok_or(StatusCode::INTERNAL_SERVER_ERROR)?,
    )
}
