//! HTTP clients. Build every one here, so that it trusts the configured authorities.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use reqwest::header::{HeaderMap, HeaderValue};
use reqwest::{Client, ClientBuilder, RequestBuilder, Response, redirect};
use tokio::time::timeout_at;

use crate::tls;

/// For so long, a server is taken to speak what it last answered in. One that is full closes connections just as one
/// without HTTP/2 does, and with HTTP/1.1 it would then get a socket for every call.
const SPOKEN_FOR: Duration = Duration::from_secs(60);

/// What one connection carries over the worst link that should work: a long one that loses a hundredth of its packets.
const SLOWEST_BYTES_PER_S: u64 = 32 << 10;

const PATIENCE_HEADER: &str = "veilpay-can-wait";
const PING_TIMEOUT: Duration = Duration::from_secs(15);
/// The ping of a connection that its server has stopped reading waits behind its calls.
const PATIENT_PING_TIMEOUT: Duration = Duration::from_secs(300);

/// What a caller says of all its calls on one connection. A busy server stops reading those that can wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Patience {
    /// Any of them may be urgent.
    #[default]
    None,
    /// They can wait.
    First,
    /// They can wait, and other servers have been asked for the same.
    Copy,
}

impl Patience {
    /// What a call says.
    pub fn named_in(headers: &HeaderMap) -> Self {
        match headers.get(PATIENCE_HEADER).map(HeaderValue::as_bytes) {
            Some(b"first") => Self::First,
            Some(b"copy") => Self::Copy,
            _ => Self::None,
        }
    }

    /// Has every call of this client say it.
    pub fn declare(self, client: ClientBuilder) -> ClientBuilder {
        let name = match self {
            Self::None => return client,
            Self::First => "first",
            Self::Copy => "copy",
        };
        let mut headers = HeaderMap::new();
        headers.insert(PATIENCE_HEADER, HeaderValue::from_static(name));
        client.default_headers(headers).http2_keep_alive_timeout(PATIENT_PING_TIMEOUT)
    }
}

/// Why a call brought no whole reply.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// Its time-out passed.
    #[error("no reply in time")]
    Timeout,
    /// There was no connection, or it broke.
    #[error("unreachable: {0}")]
    Unreachable(#[source] reqwest::Error),
    /// The reply has more bytes than this limit.
    #[error("the reply exceeds {0} bytes")]
    TooLarge(usize),
}

impl From<reqwest::Error> for CallError {
    fn from(error: reqwest::Error) -> Self {
        if error.is_timeout() { Self::Timeout } else { Self::Unreachable(error) }
    }
}

/// A builder with TLS set up. It follows no redirect, since the servers that it calls are not trusted.
///
/// It speaks HTTP/1.1 with TLS as without, so a call that times out takes its connection with it. With HTTP/2
/// only the stream would end, and a connection that has silently died would be used for ever.
pub fn builder() -> ClientBuilder {
    builder_offering(vec![b"http/1.1".to_vec()])
}

fn builder_offering(protocols: Vec<Vec<u8>>) -> ClientBuilder {
    let mut tls = (*tls::client_config()).clone();
    tls.alpn_protocols = protocols;
    Client::builder()
        .tls_backend_preconfigured(tls)
        .no_proxy()
        .redirect(redirect::Policy::none())
        .tcp_nodelay(true)
        .connect_timeout(Duration::from_secs(10))
        // Below the servers' idle limit, so that a request never races their closing of the connection.
        .pool_idle_timeout(Duration::from_secs(30))
}

/// A client for any HTTP server.
pub fn client() -> Client {
    builder().build().expect("the client's settings are constant")
}

/// A client that carries all its requests to a server on one HTTP/2 connection, as suits calls that wait.
/// Pings find a connection that has silently died, which would otherwise swallow every later request.
pub fn multiplexed_client() -> Client {
    multiplexed_with(Patience::None)
}

fn multiplexed_with(patience: Patience) -> Client {
    let builder = builder_offering(tls::application_protocols())
        .http2_prior_knowledge()
        .http2_initial_stream_window_size(4 << 20)
        .http2_initial_connection_window_size(16 << 20)
        .http2_keep_alive_interval(Duration::from_secs(5))
        .http2_keep_alive_timeout(PING_TIMEOUT);
    patience.declare(builder).build().expect("the client's settings are constant")
}

/// A [`multiplexed_client`] for one server, which falls back on HTTP/1.1 if a proxy there speaks nothing else.
#[derive(Debug)]
pub struct Connection {
    http2: Client,
    http1: OnceLock<Client>,
    spoken: Arc<Mutex<Spoken>>,
}

/// Makes connections to one server, which share what they learn of its protocol.
#[derive(Debug, Default)]
pub struct Connector(Arc<Mutex<Spoken>>);

/// What the server last answered in.
#[derive(Clone, Copy, Debug, Default)]
enum Spoken {
    #[default]
    Unknown,
    Http2 {
        closing_since: Option<Instant>,
    },
    Http1 {
        since: Instant,
    },
}

impl Spoken {
    fn may_lack_http2(self) -> bool {
        let Self::Http2 { closing_since } = self else { return true };
        closing_since.is_some_and(|since| since.elapsed() >= SPOKEN_FOR)
    }

    /// The server took a connection, and closed it without an answer.
    fn on_closed(&mut self) -> Self {
        if let Self::Http2 { closing_since } = self {
            closing_since.get_or_insert_with(Instant::now);
        }
        *self
    }
}

impl Connector {
    /// It connects with its first call, and closes when it is dropped.
    pub fn connection(&self, patience: Patience) -> Connection {
        Connection { http2: multiplexed_with(patience), http1: OnceLock::new(), spoken: self.0.clone() }
    }
}

impl Default for Connection {
    fn default() -> Self {
        Connector::default().connection(Patience::None)
    }
}

impl Connection {
    /// Sends the request that `build` makes. It may be sent twice, so it must be safe to repeat.
    pub async fn send(&self, build: impl Fn(&Client) -> RequestBuilder) -> Result<Response, CallError> {
        let by_http1 = || Box::pin(build(self.http1.get_or_init(client)).send());
        if matches!(*self.spoken.lock(), Spoken::Http1 { since } if since.elapsed() < SPOKEN_FOR) {
            return Ok(by_http1().await?);
        }
        let error = match build(&self.http2).send().await {
            Ok(reply) => {
                *self.spoken.lock() = Spoken::Http2 { closing_since: None };
                return Ok(reply);
            }
            Err(error) => error,
        };
        if error.is_connect() || error.is_timeout() || !self.spoken.lock().on_closed().may_lack_http2() {
            return Err(error.into());
        }
        let reply = by_http1().await?;
        let mut spoken = self.spoken.lock();
        if spoken.may_lack_http2() {
            *spoken = Spoken::Http1 { since: Instant::now() };
        }
        Ok(reply)
    }
}

/// Reads a reply's body, giving up as soon as it exceeds `limit_bytes`.
pub async fn read_bounded(response: Response, limit_bytes: usize) -> Result<Bytes, CallError> {
    read_by(response, limit_bytes, None).await
}

/// What a deadline must allow for moving so many bytes, or it would discard a transfer that is making progress.
pub fn time_for(bytes: usize) -> Duration {
    Duration::from_millis(bytes as u64 * 1_000 / SLOWEST_BYTES_PER_S)
}

/// The same as [`read_bounded`], with a deadline that each byte [moves on](time_for). A trickle does not outrun it.
pub async fn read_by(
    mut response: Response,
    limit_bytes: usize,
    deadline: Option<tokio::time::Instant>,
) -> Result<Bytes, CallError> {
    let mut body = BytesMut::new();
    loop {
        let chunk = match deadline.map(|deadline| deadline + time_for(body.len())) {
            Some(deadline) => timeout_at(deadline, response.chunk()).await.map_err(|_| CallError::Timeout)?,
            None => response.chunk().await,
        };
        let Some(chunk) = chunk? else { break };
        if body.len() + chunk.len() > limit_bytes {
            return Err(CallError::TooLarge(limit_bytes));
        }
        body.extend_from_slice(&chunk);
    }
    Ok(body.freeze())
}
