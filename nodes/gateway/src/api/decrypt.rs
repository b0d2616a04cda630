//! `POST /v1/decrypt`: opens a request, and streams what comes of it.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderValue, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use veilpay_node::{Hold, Meter, Priority};
use veilpay_protocol::frames::{Encoding, LineWriter};
use veilpay_protocol::gateway::{DecryptLine, DecryptUpdate, Problem};

use super::{charge, malformed};
use crate::gateway::{Gateway, Subscription};

/// A request's entry in the pool, and its places in queues and tables.
const ENTRY_BYTES: usize = 1 << 10;

/// A caller chooses each by itself.
pub struct Encodings {
    call: Encoding,
    reply: Encoding,
}

impl<S: Sync> FromRequestParts<S> for Encodings {
    type Rejection = Infallible;

    async fn from_request_parts(Parts { headers, .. }: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let [call, reply] =
            [header::CONTENT_TYPE, header::ACCEPT].map(|name| Encoding::named(headers.get(name)));
        Ok(Self { call, reply })
    }
}

struct Reply {
    subscription: Subscription,
    writer: LineWriter,
    hold: Hold,
    /// A payslip waits in silence, and so would be among the first to lose its connection in a full server.
    priority: Option<Priority>,
}

impl Reply {
    async fn next(&mut self) -> Option<Result<DecryptUpdate, Problem>> {
        let news = self.subscription.next().await;
        if self.priority.is_none() && self.subscription.is_payslip() && !self.subscription.is_copy() {
            self.priority = self.hold.priority();
        }
        news
    }
}

/// The reply begins only with the first news, so a refusal has its own status, and a quick answer is one write.
pub async fn decrypt(
    gateway: &Arc<Gateway>,
    body: Bytes,
    encodings: Encodings,
    caller: IpAddr,
    meter: &Meter,
) -> Result<Response, Problem> {
    // Nothing else bounds the requests that wait for screening. Its lists may take twice what they hold, as hex does.
    let copies = if encodings.call == Encoding::Json { 1 } else { 2 };
    let hold = charge(meter, ENTRY_BYTES + copies * body.len())?;
    let call = encodings.call.decode_call(&body).map_err(malformed);
    drop(body);
    gateway.gate.on_server_use(hold.server_use_percent());
    let subscription = match call {
        Ok(call) => gateway.subscribe(call, caller).await?,
        Err(problem) => return Err(gateway.refuse(problem, caller).await),
    };
    let mut reply = Reply { subscription, writer: LineWriter::new(encodings.reply), hold, priority: None };
    let first = reply.next().await.transpose()?.map(|update| reply.writer.write(update.into()));
    let rest = stream::unfold(reply, async |mut reply| {
        let line = reply.next().await?.map_or_else(DecryptLine::Problem, DecryptLine::Update);
        Some((reply.writer.write(line), reply))
    });
    let lines = stream::iter(first).chain(rest).map(Ok::<_, Infallible>);
    // Neither a browser nor a proxy must hold lines back, to sniff or to buffer them.
    let headers = [
        (header::CONTENT_TYPE, encodings.reply.media_type()),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::HeaderName::from_static("x-accel-buffering"), "no"),
    ]
    .map(|(name, value)| (name, HeaderValue::from_static(value)));
    Ok((headers, Body::from_stream(lines)).into_response())
}
