//! One request and its reply, charged to the caller until the reply's last byte has left.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use axum::{
    Router,
    body::{Body, Bytes, HttpBody},
    extract::Request,
    http::{
        HeaderValue, StatusCode, Version,
        header::{CONNECTION, CONTENT_LENGTH},
    },
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tower::ServiceExt;

use crate::{
    room::{Hold, Resource},
    server::Busy,
};

struct Tab {
    hold: Mutex<Hold>,
    is_refused: AtomicBool,
    /// The request's body has been read to its end.
    is_read: AtomicBool,
    /// A reply that is streamed keeps its connection in use, however long it is silent.
    _busy: Busy,
}

impl Tab {
    fn charge(&self, resource: Resource, amount: usize) -> bool {
        if !self.hold.lock().take(resource, amount) {
            self.is_refused.store(true, Ordering::Relaxed);
        }
        !self.is_refused.load(Ordering::Relaxed)
    }
}

/// A reply's bytes wait in the connection for as long as the caller does not read, long after its body is gone.
struct Unsent(Bytes, #[expect(dead_code, reason = "it is only there to be dropped")] Arc<Tab>);

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

pub async fn answer(router: Router, request: Request, hold: Hold, busy: Busy) -> Response {
    let (is_http1, is_read) = (request.version() < Version::HTTP_2, request.body().is_end_stream().into());
    let tab =
        Arc::new(Tab { hold: Mutex::new(hold), is_refused: AtomicBool::new(false), is_read, _busy: busy });
    let mut response = route(router, request, tab.clone()).await;
    // The connection cannot go on past an unread body. A caller that was not told would lose its next call.
    if is_http1 && !tab.is_read.load(Ordering::Relaxed) {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

async fn route(router: Router, request: Request, tab: Arc<Tab>) -> Response {
    if !tab.charge(Resource::Requests, 1) {
        return shed();
    }
    let Ok(response) = router.oneshot(request.map(|body| charged(body, tab.clone()))).await;
    // The handler is done with the request's body, though its reply may stream for minutes.
    tab.hold.lock().give_back(Resource::Bytes);
    if !tab.charge(Resource::Bytes, size_bytes(&response)) {
        return shed();
    }
    let unsent = move |data| Bytes::from_owner(Unsent(data, tab.clone()));
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&unsent))))
}

/// Bytes count as they arrive, so that nobody can use up the room by promising them.
fn charged(body: Body, tab: Arc<Tab>) -> Body {
    let mut chunks = body.into_data_stream();
    Body::from_stream(stream::poll_fn(move |context| {
        chunks.poll_next_unpin(context).map(|chunk| match chunk {
            Some(Ok(data)) if !tab.charge(Resource::Bytes, data.len()) => {
                Some(Err(axum::Error::new(io::Error::other("full"))))
            }
            None => {
                tab.is_read.store(true, Ordering::Relaxed);
                None
            }
            chunk => chunk,
        })
    }))
}

fn size_bytes(response: &Response) -> usize {
    let declared = response.headers().get(CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
    declared.unwrap_or(response.body().size_hint().lower() as usize)
}

/// It has no body, which the caller could leave unread at no charge.
fn shed() -> Response {
    metrics::counter!("veilpay_http_shed_total").increment(1);
    StatusCode::SERVICE_UNAVAILABLE.into_response()
}
