//! The two read-only endpoints from which other nodes copy this one.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::post;
use bytes::Bytes;
use serde::Serialize;
use tokio::time::timeout;

use super::{BLOCKS_PATH, BlocksReply, BlocksRequest, TIP_PATH, Tip, TipRequest};
use crate::node::{Node, Stage};
use crate::store::StoreError;
use crate::view::View;

const LONG_POLL: Duration = Duration::from_secs(2);
const MAX_REQUEST_BYTES: usize = 64 << 10;
const FULL_REPLY_BYTES: usize = 16 << 20;
const FULL_REPLY_BLOCKS: usize = 256;

pub fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route(TIP_PATH, post(tip))
        .route(BLOCKS_PATH, post(blocks))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
}

async fn tip(State(node): State<Arc<Node>>, body: Bytes) -> Result<Vec<u8>, StatusCode> {
    let TipRequest { known } = postcard::from_bytes(&body).map_err(|_| StatusCode::BAD_REQUEST)?;
    timeout(LONG_POLL, node.chain.when(|view| Some(view.last_written().hash) != known)).await.ok();
    let stage = node.stage();
    encode(tip_of(&node.chain.view(), stage))
}

async fn blocks(State(node): State<Arc<Node>>, body: Bytes) -> Result<Vec<u8>, StatusCode> {
    let BlocksRequest { have } = postcard::from_bytes(&body).map_err(|_| StatusCode::BAD_REQUEST)?;
    // A producer that may be on an old disk must not lead its mirrors back there.
    if node.stage() == Stage::Restoring {
        return Err(StatusCode::SERVICE_UNAVAILABLE);
    }
    let is_news = |view: &View| have.iter().all(|(_, hash)| *hash != view.last_written().hash);
    timeout(LONG_POLL, node.chain.when(is_news)).await.ok();

    let (stage, view) = (node.stage(), node.chain.view());
    let read = move || encode(reply(&view, stage, &have));
    node.lanes.mirrors.run(read).await.map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?
}

fn tip_of(view: &View, stage: Stage) -> Result<Tip, StoreError> {
    let (block, genesis) = (view.last_written(), view.hash_of(0)?.unwrap_or_default());
    Ok(Tip {
        genesis,
        number: block.number(),
        hash: block.hash,
        head_sequence: view.head().stamp.sequence,
        ready: stage == Stage::Ready,
    })
}

fn reply(view: &View, stage: Stage, have: &[(u64, B256)]) -> Result<BlocksReply, StoreError> {
    let tip = tip_of(view, stage)?;
    for &(number, hash) in have {
        if view.hash_of(number)? == Some(hash) {
            return Ok(BlocksReply { tip, records: Some(records_after(view, number)?) });
        }
    }
    Ok(BlocksReply { tip, records: None })
}

/// Blocks that are not final go in one piece, so that a mirror sees a reorganization all at once.
fn records_after(view: &View, ancestor: u64) -> Result<Vec<Bytes>, StoreError> {
    let (mut records, mut bytes) = (Vec::new(), 0);
    for number in ancestor + 1..=view.progress().written {
        if number <= view.finalized() && (bytes >= FULL_REPLY_BYTES || records.len() >= FULL_REPLY_BLOCKS) {
            break;
        }
        let record = view.record(number)?.ok_or_else(|| StoreError::corrupt("a written block is missing"))?;
        bytes += record.len();
        records.push(record.into());
    }
    Ok(records)
}

fn encode(reply: Result<impl Serialize, StoreError>) -> Result<Vec<u8>, StatusCode> {
    reply.and_then(|reply| postcard::to_stdvec(&reply).map_err(StoreError::corrupt)).map_err(|error| {
        tracing::error!(%error, "cannot serve a mirror");
        StatusCode::INTERNAL_SERVER_ERROR
    })
}
