//! `POST /v1/decrypt`: opens a request, and streams what comes of it.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use veilpay_node::Meter;
use veilpay_protocol::gateway::{DecryptLine, Problem};

use super::{charge, parse};
use crate::Gateway;

/// A request's entry in the pool, and its places in queues and tables.
const ENTRY_BYTES: usize = 1 << 10;

/// The reply begins only with the first news, so a refusal has its own status, and a quick answer is one write.
pub async fn decrypt(
    gateway: &Arc<Gateway>,
    body: Bytes,
    caller: IpAddr,
    meter: &Meter,
) -> Result<Response, Problem> {
    // Nothing else bounds the requests that wait for screening. One takes less memory than its JSON does.
    let hold = charge(meter, ENTRY_BYTES + body.len())?;
    let call = parse(&body);
    drop(body);
    let mut subscription = match call {
        Ok(call) => gateway.subscribe(call, caller).await?,
        Err(problem) => return Err(gateway.refuse(problem, caller).await),
    };
    let first = subscription.next().await.transpose()?.map(DecryptLine::Update);
    let rest = stream::unfold(subscription, async |mut subscription| {
        let line = subscription.next().await?.map_or_else(DecryptLine::Problem, DecryptLine::Update);
        Some((line, subscription))
    });
    let lines = stream::iter(first).chain(rest).map(move |line| {
        let _until_the_call_ends = &hold;
        let mut bytes = serde_json::to_vec(&line).expect("a line is plain data");
        bytes.push(b'\n');
        Ok::<_, Infallible>(bytes)
    });
    // Neither a browser nor a proxy must hold lines back, to sniff or to buffer them.
    let headers = [
        (header::CONTENT_TYPE, "application/x-ndjson"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    Ok((headers, Body::from_stream(lines)).into_response())
}
