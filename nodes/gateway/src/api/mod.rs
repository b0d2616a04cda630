//! The public API, as `openapi.json` describes it.

mod claims;
mod decrypt;
mod handles;
mod openapi;
mod overview;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::BytesRejection;
use axum::extract::{ConnectInfo, DefaultBodyLimit, Extension, Path};
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router, body::Bytes};
use serde::de::DeserializeOwned;
use tower_http::cors::{Any, CorsLayer};
use veilpay_node::{Hold, Meter};
use veilpay_protocol::gateway::{CLAIMS_PATH, ClaimCall, DECRYPT_PATH, HANDLES_PATH, Problem, ProblemKind};

use self::openapi::{NETWORK_PATH, OVERVIEW_PATH, STATUS_PATH};
use crate::Gateway;
use crate::gateway::MAX_REPLY_BYTES;
use crate::pool::rate_limited;

/// Room for a read that shows as many lists as it may, or for as many usual ones as a call may have.
const MAX_DECRYPT_BYTES: usize = 256 << 10;
const MAX_CLAIM_BYTES: usize = 1 << 20;

pub fn router(gateway: Arc<Gateway>) -> Router {
    let claims = Arc::new(claims::Claims::new(gateway.clone()));
    let handles = Arc::new(handles::Handles::new(gateway.clone()));
    let overviews = Arc::new(overview::Overviews::new(gateway.clone()));
    let (network, status) = (gateway.ctx.network.clone(), gateway.clone());
    let (operators, key_nodes) = (gateway.operators.len(), gateway.key_nodes.len());

    let decrypt =
        async move |ConnectInfo(caller): ConnectInfo<SocketAddr>, Extension(meter), encodings, body| {
            with_body(body, |body| decrypt::decrypt(&gateway, body, encodings, caller.ip(), &meter)).await
        };
    let claim = async move |ConnectInfo(caller): ConnectInfo<SocketAddr>, Extension(meter), body| {
        let gather = async |body: Bytes| {
            let call: ClaimCall = parse(&body)?;
            let _calls = charge_calls(&meter, key_nodes, claims::bytes_per_key_node(&call, key_nodes))?;
            Ok(Json(claims.gather(call, caller.ip()).await?))
        };
        with_body(body, gather).await
    };
    let handle = async move |ConnectInfo(caller): ConnectInfo<SocketAddr>,
                             Path(text): Path<String>,
                             Extension(meter)| {
        let look_up = async {
            let handle = text.parse().map_err(malformed)?;
            handles.turn(caller.ip()).await?;
            let _calls = charge_calls(&meter, operators, 0)?;
            Ok(Json(handles.status(handle).await))
        };
        respond(look_up.await)
    };
    // Every request carries its own signature and none a cookie, so pages of any origin may call.
    let cors = CorsLayer::new()
        .allow_origin(Any)
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([header::CONTENT_TYPE])
        .max_age(Duration::from_secs(7200));
    Router::new()
        .route(DECRYPT_PATH, post(decrypt).layer(DefaultBodyLimit::max(MAX_DECRYPT_BYTES)))
        .route(CLAIMS_PATH, post(claim).layer(DefaultBodyLimit::max(MAX_CLAIM_BYTES)))
        .route(&format!("{HANDLES_PATH}/{{handle}}"), get(handle))
        .route(NETWORK_PATH, get(async move || Json(network)))
        .route(STATUS_PATH, get(async move || Json(status.status())))
        .route(OVERVIEW_PATH, get(async move || Json(overviews.get().await)))
        .route(
            "/openapi.json",
            get(([(header::CONTENT_TYPE, "application/json")], Bytes::from(openapi::json()))),
        )
        .layer(cors)
}

/// Charges a caller for the calls that are made on its behalf, each with a copy of what is sent and the longest reply.
fn charge_calls(meter: &Meter, calls: usize, sent_bytes: usize) -> Result<Hold, Problem> {
    charge(meter, calls * (sent_bytes + MAX_REPLY_BYTES))
}

fn charge(meter: &Meter, bytes: usize) -> Result<Hold, Problem> {
    let mut hold = meter.hold();
    let has_room = hold.take(bytes);
    has_room.then_some(hold).ok_or_else(no_room)
}

fn no_room() -> Problem {
    rate_limited("the gateway has no room for this call", 1_000)
}

async fn with_body<R: IntoResponse, F: Future<Output = Result<R, Problem>>>(
    body: Result<Bytes, BytesRejection>,
    handle: impl FnOnce(Bytes) -> F,
) -> Response {
    match body {
        Ok(body) => respond(handle(body).await),
        Err(rejection) => (rejection.status(), Json(malformed(rejection))).into_response(),
    }
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Problem> {
    serde_json::from_slice(body).map_err(malformed)
}

fn malformed(reason: impl ToString) -> Problem {
    Problem::new(ProblemKind::Malformed, reason)
}

fn respond(result: Result<impl IntoResponse, Problem>) -> Response {
    match result {
        Ok(reply) => reply.into_response(),
        Err(problem) => {
            let status =
                StatusCode::from_u16(problem.error.http_status()).expect("each kind has a real status");
            (status, Json(problem)).into_response()
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use veilpay_protocol::gateway::DecryptCall;

    use super::*;

    proptest! {
        #[test]
        fn a_damaged_body_is_at_worst_malformed(at: prop::sample::Index, patch: Vec<u8>) {
            let word = format!("0x{}", "11".repeat(32));
            let call = serde_json::json!({
                "ask": { "ledger": {
                    "request": { "reader": word[..42], "handles": [word], "public_key": word, "expiry": 1, "grants": [], "via": "any", "fold": "high" },
                    "signature": format!("0x{}", "22".repeat(65)),
                } },
                "handles": [word], "values": ["-7"],
            });
            let mut body = call.to_string().into_bytes();
            prop_assert!(parse::<DecryptCall>(&body).is_ok());
            prop_assert!(parse::<ClaimCall>(&body).is_ok());
            let at = at.index(body.len());
            body.splice(at..=at, patch);
            let problems = [parse::<DecryptCall>(&body).err(), parse::<ClaimCall>(&body).err()];
            prop_assert!(problems.into_iter().flatten().all(|problem| problem.error == ProblemKind::Malformed));
        }
    }
}
