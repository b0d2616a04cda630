//! `POST /v1/decrypt`: opens a call's reads, and streams what comes of them.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderValue, header};
use axum::response::{IntoResponse, Response};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use veilpay_node::{Hold, Meter, Priority};
use veilpay_protocol::frames::{Encoding, LineWriter};
use veilpay_protocol::gateway::{Ask, DecryptLine, DecryptUpdate, Problem};

use super::{charge, malformed, no_room};
use crate::gateway::Gateway;
use crate::subscription::Subscription;

/// A read's entry in the pool, and its places in queues and tables.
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

type News = Option<Result<DecryptUpdate, Problem>>;

struct Reply {
    /// The reads that have not ended.
    reads: FuturesUnordered<BoxFuture<'static, (News, Subscription)>>,
    writer: LineWriter,
    hold: Hold,
    /// A payslip waits in silence, and so would be among the first to lose its connection in a full server.
    priority: Option<Priority>,
}

impl Reply {
    fn wait_for(&mut self, mut read: Subscription) {
        self.reads.push(async move { (read.next().await, read) }.boxed());
    }

    async fn next(&mut self) -> News {
        let (news, read) = self.reads.next().await?;
        if self.priority.is_none() && read.is_payslip() && !read.is_copy() {
            self.priority = self.hold.priority();
        }
        if !read.has_ended() {
            self.wait_for(read);
        }
        news
    }

    fn write(&mut self, news: Result<DecryptUpdate, Problem>) -> Vec<u8> {
        self.writer.write(news.map_or_else(DecryptLine::Problem, DecryptLine::Update))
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
    let mut hold = charge(meter, ENTRY_BYTES + copies * body.len())?;
    let call = encodings.call.decode_call(&body).map_err(malformed);
    drop(body);
    gateway.gate.on_server_use(hold.server_use_percent());
    let call = match call {
        Ok(call) => call,
        Err(problem) => return Err(gateway.refuse(problem, caller).await),
    };
    let count = if let Ask::Direct(direct) = &call.ask { direct.reads.len() } else { 1 };
    if !hold.take(count.saturating_sub(1) * ENTRY_BYTES) {
        return Err(no_room());
    }
    let (reads, writer) = (gateway.subscribe(call, caller).await?, LineWriter::new(encodings.reply));
    let mut reply = Reply { reads: FuturesUnordered::new(), writer, hold, priority: None };
    reads.into_iter().for_each(|read| reply.wait_for(read));
    let first = match reply.next().await {
        Some(Err(problem)) if count == 1 => return Err(Problem { read: None, ..problem }),
        news => news.map(|news| reply.write(news)).unwrap_or_default(),
    };
    let body = if reply.reads.is_empty() {
        Body::from(first)
    } else {
        let rest = stream::unfold(reply, async |mut reply| {
            let news = reply.next().await?;
            Some((reply.write(news), reply))
        });
        Body::from_stream(stream::iter([first]).chain(rest).map(Ok::<_, Infallible>))
    };
    // Neither a browser nor a proxy must hold lines back, to sniff or to buffer them.
    let headers = [
        (header::CONTENT_TYPE, encodings.reply.media_type()),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::HeaderName::from_static("x-accel-buffering"), "no"),
    ]
    .map(|(name, value)| (name, HeaderValue::from_static(value)));
    Ok((headers, body).into_response())
}
