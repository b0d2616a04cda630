//! One request and its reply, charged to the caller until the reply's last byte has left.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use axum::{
    Router,
    body::{Body, Bytes, HttpBody},
    extract::Request,
    http::{
        HeaderValue, Method, StatusCode, Version,
        header::{CONNECTION, RETRY_AFTER},
    },
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::time::timeout;
use tower::ServiceExt;

use crate::{Hold, Meter, activity::Busy};

/// A request's task, and its handler's state.
const REQUEST_BYTES: usize = 6 << 10;
/// A header's place in its table.
const HEADER_BYTES: usize = 160;
/// HTTP/2 keeps the trailers of a body that nobody reads for as long as the stream lasts. A few hundred bytes can
/// fill their table with copies of one header.
const TRAILER_BYTES: usize = 48 << 10;
/// A body is handed on in pieces of this size, however it comes.
const PIECE_BYTES: usize = 16 << 10;
/// A whole body is joined into one buffer, and then decoded.
const COPIES_OF_A_BODY: usize = 2;

struct Tab {
    request: Hold,
    /// Until the handler returns.
    body: Mutex<Option<Hold>>,
    is_refused: AtomicBool,
    /// The request's body has been read to its end.
    is_read: AtomicBool,
    /// A reply that is streamed keeps its connection in use, however long it is silent.
    _busy: Busy,
}

impl Tab {
    fn charge_body(&self, bytes: usize) -> Result<(), axum::Error> {
        if self.body.lock().as_mut().is_some_and(|hold| hold.take(bytes)) {
            return Ok(());
        }
        self.is_refused.store(true, Ordering::Relaxed);
        Err(full())
    }
}

/// A reply's bytes wait in the connection for as long as the caller does not read, long after its body is gone.
struct Unsent(Bytes, #[expect(dead_code, reason = "it is only there to be dropped")] Arc<(Hold, Arc<Tab>)>);

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// A request is charged or dropped before this returns, so none waits for its task unpaid.
pub fn answer(
    router: &Router,
    mut request: Request,
    meter: &Meter,
    busy: Busy,
    idle: Duration,
) -> impl Future<Output = Response> + use<> {
    let (is_http1, is_read) = (request.version() < Version::HTTP_2, request.body().is_end_stream());
    meter.end_message();
    // It is a slice of the buffer that it came in, and would keep all of that alive.
    let uri = request.uri().to_string();
    *request.uri_mut() = uri.parse().unwrap_or_default();
    request.extensions_mut().insert(meter.clone());

    let headers =
        request.headers().iter().map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
    // Only the handlers of a POST read a body before they wait for anything.
    let trailer_bytes = if is_read || request.method() == Method::POST { 0 } else { TRAILER_BYTES };
    let bytes = REQUEST_BYTES + 2 * uri.len() + headers.sum::<usize>() + trailer_bytes;
    let admitted = meter.hold().request(bytes).map(|hold| {
        let (body, is_refused) = (Mutex::new(Some(hold.another())), AtomicBool::new(false));
        let tab = Arc::new(Tab { request: hold, body, is_refused, is_read: is_read.into(), _busy: busy });
        (router.clone(), request, tab)
    });
    if admitted.is_none() {
        meter.refused();
    }
    async move {
        let (mut response, is_read) = match admitted {
            Some((router, request, tab)) => {
                let response = Box::pin(route(router, request, &tab, idle)).await;
                (response.unwrap_or_else(shed), tab.is_read.load(Ordering::Relaxed))
            }
            None => (shed(), is_read),
        };
        // The connection cannot go on past an unread body. A caller that was not told would lose its next call.
        if is_http1 && !is_read {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }
}

async fn route(router: Router, request: Request, tab: &Arc<Tab>, idle: Duration) -> Option<Response> {
    let Ok(response) = router.oneshot(request.map(|body| gathered(body, tab.clone(), idle))).await;
    // The handler is done with the request's body, though its reply may stream for minutes.
    drop(tab.body.lock().take());
    // A reply that exists already is charged now, when it can still be refused. A stream pays for each piece.
    let (mut prepaid, size) = (tab.request.another(), response.body().size_hint().exact());
    let trailer_bytes = if tab.is_read.load(Ordering::Relaxed) { 0 } else { TRAILER_BYTES };
    if tab.is_refused.load(Ordering::Relaxed) || !prepaid.take(size.unwrap_or(0) as usize + trailer_bytes) {
        return None;
    }
    let paid = Arc::new((prepaid, tab.clone()));
    Some(response.map(|body| match size {
        Some(_) => Body::new(
            body.map_frame(move |frame| frame.map_data(|data| Bytes::from_owner(Unsent(data, paid.clone())))),
        ),
        None => Body::from_stream(body.into_data_stream().map(move |piece| {
            let kept = paid.0.keep(piece?).ok_or_else(full)?;
            Ok::<_, axum::Error>(Bytes::from_owner(Unsent(kept, paid.clone())))
        })),
    }))
}

/// Bytes count as they arrive, so that nobody can use up the room by promising them. They are copied, since even
/// one byte would keep alive the whole buffer into which it was read. A body that is silent for `idle` fails.
fn gathered(body: Body, tab: Arc<Tab>, idle: Duration) -> Body {
    Body::from_stream(stream::try_unfold((Some(body.into_data_stream()), 0), move |(chunks, total_bytes)| {
        let tab = tab.clone();
        async move {
            let (Some(mut chunks), mut piece) = (chunks, Vec::new()) else { return Ok(None) };
            while let Some(chunk) =
                timeout(idle, chunks.next()).await.map_err(axum::Error::new)?.transpose()?
            {
                tab.charge_body(chunk.len())?;
                piece.extend_from_slice(&chunk);
                if piece.len() >= PIECE_BYTES {
                    let total_bytes = total_bytes + piece.len();
                    return Ok(Some((Bytes::copy_from_slice(&piece), (Some(chunks), total_bytes))));
                }
            }
            tab.is_read.store(true, Ordering::Relaxed);
            tab.charge_body(COPIES_OF_A_BODY * (total_bytes + piece.len()))?;
            Ok::<_, axum::Error>(Some((piece.into(), (None, 0))))
        }
    }))
}

fn full() -> axum::Error {
    axum::Error::new(io::Error::other("the server is full"))
}

/// It has no body, which the caller could leave unread at no charge.
fn shed() -> Response {
    metrics::counter!("veilpay_http_shed_total").increment(1);
    (StatusCode::SERVICE_UNAVAILABLE, [(RETRY_AFTER, HeaderValue::from_static("1"))]).into_response()
}
