//! Standard Ethereum JSON-RPC over HTTP and WebSocket, the health endpoints, and the control port.

mod envelope;
mod error;
mod feed;
pub mod logs;
mod methods;
mod render;
mod simulate;
mod socket;
mod tags;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::{ConnectInfo, Extension, Request, State};
use axum::http::header::{ACCEPT_ENCODING, CACHE_CONTROL, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::response::Builder;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::middleware::map_request;
use axum::response::Response;
use axum::routing::{get, post};
use bytes::Bytes;
use tokio::time::timeout;
use tower_http::cors::CorsLayer;
use veilpay_node::{Meter, caller_at};

use crate::mirror::STALE_HEADER;
use crate::node::Node;
use crate::producer::Deposed;
use envelope::{Answer, Call, Reply, answer, respond};
pub use error::RpcError;

/// Lets a client see that one of its endpoints has gone on from a backup, and the others have not.
const RESTORED_HEADER: &str = "ledger-restored";
const MAX_REQUEST_BYTES: usize = 32 << 20;
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);
const PREFLIGHT_LIFETIME: Duration = Duration::from_secs(7_200);
/// A replica that has been out of touch this long marks its replies, so that clients move to another.
const STALE_AFTER: Duration = Duration::from_millis(1_500);
/// Longer than an election, during which a load balancer should not drop every replica.
const UNREADY_AFTER: Duration = Duration::from_secs(5);
/// Shorter than an election, so that two replicas do not both claim to lead.
const LEADS_FOR: Duration = Duration::from_millis(1_200);

pub fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/", post(call).get(socket::upgrade))
        .route(crate::mirror::FEED_PATH, post(feed::serve))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(readiness))
        .route("/leader", get(leader))
        .route("/metrics", get(metrics))
        .fallback(StatusCode::NOT_FOUND)
        .layer(CorsLayer::permissive().max_age(PREFLIGHT_LIFETIME))
        .layer(map_request(async |Extension(meter): Extension<Meter>, request: Request| {
            meter.called_by(None);
            request
        }))
}

pub fn control_routes() -> Router<Arc<Node>> {
    Router::new().route("/", post(control))
}

async fn call(
    State(node): State<Arc<Node>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    Extension(meter): Extension<Meter>,
    request: Request,
) -> Result<Response, StatusCode> {
    require_ready(&node)?;
    let (head, body) = request.into_parts();
    let declared = head.headers.get(CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
    if declared.is_some_and(|size: usize| size > MAX_REQUEST_BYTES) {
        return Err(StatusCode::PAYLOAD_TOO_LARGE);
    }
    // The server bounds what all requests hold together, and cuts off an address that crowds out the others.
    let upload = timeout(UPLOAD_TIMEOUT, to_bytes(body, MAX_REQUEST_BYTES)).await;
    let body = upload.map_err(|_| StatusCode::REQUEST_TIMEOUT)?.map_err(|_| StatusCode::PAYLOAD_TOO_LARGE)?;

    let caller = caller_at(from.ip());
    let handle = |call| methods::handle(node.clone(), caller, call, meter.hold());
    // Catching up before the reply is sent makes what was read no newer.
    let was_stale =
        is_stale(&node) || (wants_newest_final(&head.headers, &body) && !node.confirm_finality().await);
    let reply = respond(&body, meter.hold(), handle).await;
    let mut response = send(&node, &meter, reply, accepts_zstd(&head.headers)).await?;
    if was_stale || is_stale(&node) {
        response.headers_mut().insert(STALE_HEADER, 1.into());
    }
    match node.restore_mark().map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)? {
        0 => {}
        mark => _ = response.headers_mut().insert(RESTORED_HEADER, mark.into()),
    }
    Ok(response)
}

fn is_stale(node: &Node) -> bool {
    node.out_of_touch_for() > STALE_AFTER
}

/// The tags stand in many places among the parameters, and a false match only costs a round trip.
fn wants_newest_final(headers: &HeaderMap, body: &[u8]) -> bool {
    // They are parsed in any case, and JSON may escape any letter.
    let may_be_a_tag = |text: &str| {
        ["finalized", "safe"].iter().any(|tag| text.eq_ignore_ascii_case(tag)) || text.contains('\\')
    };
    headers.get(CACHE_CONTROL).is_none_or(|value| value != "max-stale")
        && str::from_utf8(body).is_ok_and(|body| body.split('"').any(may_be_a_tag))
}

fn require_ready(node: &Node) -> Result<(), StatusCode> {
    if node.is_ready() { Ok(()) } else { Err(StatusCode::SERVICE_UNAVAILABLE) }
}

fn accepts_zstd(headers: &HeaderMap) -> bool {
    let accepted = headers.get(ACCEPT_ENCODING).and_then(|value| value.to_str().ok());
    accepted.is_some_and(|list| list.split(',').any(|coding| coding.trim() == "zstd"))
}

async fn send(node: &Node, meter: &Meter, reply: Reply, zstd: bool) -> Result<Response, StatusCode> {
    let hold = meter.hold();
    let mut response = Response::builder().header(CONTENT_TYPE, "application/json");
    let chunks = if zstd && reply.has_large_result() {
        response = response.header(CONTENT_ENCODING, "zstd");
        let compressed = node.lanes.raw_receipts.run(move || reply.into_chunks(&hold, true)).await;
        compressed.map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?
    } else {
        reply.into_chunks(&hold, false)
    };
    send_chunks(node, response, chunks)
}

/// There are no `chunks` if there was no room for them.
fn send_chunks(node: &Node, response: Builder, chunks: Option<Vec<Bytes>>) -> Result<Response, StatusCode> {
    let chunks = chunks.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let size = chunks.iter().map(Bytes::len).sum();
    node.metrics.sent(size);
    let body = Body::from_stream(futures::stream::iter(chunks.into_iter().map(Ok::<_, Infallible>)));
    response.header(CONTENT_LENGTH, size).body(body).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
}

/// `/readyz?alone` leaves old blocks out, for whoever starts nodes one after another.
async fn readiness(State(node): State<Arc<Node>>, uri: Uri) -> (StatusCode, &'static str) {
    let view = node.chain.view();
    let trouble = if node.replica.as_ref().is_some_and(|replica| !replica.has_joined()) {
        "waiting to hear from every replica\n"
    } else if !node.is_ready() && node.mirror.is_none() && !node.witnesses.are_enough() {
        "waiting for witnesses\n"
    } else if !node.is_ready() {
        "catching up\n"
    } else if view.log().is_damaged() && uri.query() != Some("alone") {
        "the block log is damaged\n"
    } else if !view.may_seal() && node.replica.is_none() {
        "waiting for the disk\n"
    } else if node.out_of_touch_for() > UNREADY_AFTER && node.mirror.is_some() {
        "out of touch with its source\n"
    } else if node.out_of_touch_for() > UNREADY_AFTER {
        "out of touch with the leader\n"
    } else {
        return (StatusCode::OK, "ready\n");
    };
    (StatusCode::SERVICE_UNAVAILABLE, trouble)
}

async fn leader(State(node): State<Arc<Node>>) -> (StatusCode, &'static str) {
    if node.is_ready() && node.inbox.is_producing() && node.out_of_touch_for() < LEADS_FOR {
        (StatusCode::OK, "leading\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not leading\n")
    }
}

async fn metrics(State(node): State<Arc<Node>>) -> String {
    node.render_metrics()
}

async fn control(
    State(node): State<Arc<Node>>,
    Extension(meter): Extension<Meter>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, StatusCode> {
    require_ready(&node)?;
    if !node.inbox.is_producing() {
        return Err(StatusCode::SERVICE_UNAVAILABLE);
    }
    // A web page can post to loopback, but its browser says so.
    if headers.contains_key(axum::http::header::ORIGIN) {
        return Err(StatusCode::FORBIDDEN);
    }
    send(&node, &meter, respond(&body, meter.hold(), |call| reorg(&node, call)).await, false).await
}

async fn reorg(node: &Node, call: Call) -> Answer {
    if call.method != "ledger_reorg" {
        return Err(RpcError::unknown_method(&call.method));
    }
    // Signed and unsigned seeds are both welcome: only the bits matter.
    let seed = call.param::<Option<i128>>(2)?.unwrap_or(0) as u64;
    let failed = |error: anyhow::Error| {
        if error.is::<Deposed>() { RpcError::internal(error) } else { RpcError::refused(error) }
    };
    answer(node.inbox.reorg(call.param(0)?, call.param(1)?, seed).await.map_err(failed)?)
}
