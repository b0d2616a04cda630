//! An HTTP/1 and HTTP/2 server that strangers cannot fill.

use std::{
    convert::Infallible,
    net::SocketAddr,
    sync::{Arc, Once},
    time::Duration,
};

use anyhow::{Context as _, Result};
use axum::{
    Router,
    body::Body,
    extract::{ConnectInfo, DefaultBodyLimit},
    http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header::AUTHORIZATION},
};
use futures::{FutureExt, future::OptionFuture};
use hyper::{Request, Version, body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::conn::auto,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    Limits, Meter, TlsFiles,
    activity::Activity,
    address_turns::{AddressTurns, Spawner},
    cleartext, exchange,
    http::Patience,
    meter::{HTTP1_BUFFER_BYTES, Metered},
    process::files_for_callers,
    read_turns::patience_of,
    room::{Hold, Room},
    tls,
};

/// How long requests may go on after shutdown. Replies that stream are cut off then; their callers ask again.
const GRACE: Duration = Duration::from_secs(1);
const ACCEPT_QUEUE: u32 = 4096;
const DEFAULT_BUFFERED_BYTES: usize = 1 << 30;
/// A connection's task and first buffers, and what TLS adds to them.
const CONNECTION_BYTES: usize = 32 << 10;
const TLS_BYTES: usize = 96 << 10;
/// So that one connection cannot take all of a server's places. A client with more calls opens more connections.
const DEFAULT_MAX_STREAMS: u32 = 1024;
const MAX_RESET_STREAMS: usize = 1024;
/// Connections that may wait for a place, and how often and how many times each looks for one before it takes another's.
const LOBBY: usize = 1024;
const LOBBY_POLL: Duration = Duration::from_millis(500);
const LOBBY_POLLS: usize = 4;

/// A bound port. Handlers can extract the caller's address as `ConnectInfo<SocketAddr>`, and its [`Meter`].
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    tls: Option<TlsAcceptor>,
    limits: Limits,
    max_streams: u32,
    turns: Option<AddressTurns>,
    reply_headers: Vec<(HeaderName, HeaderValue)>,
}

impl Server {
    /// Opens the port, and serves nothing yet.
    pub async fn bind(address: SocketAddr) -> Result<Self> {
        let listen = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(ACCEPT_QUEUE)
        };
        let listener = listen().with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self {
            address: listener.local_addr()?,
            listener,
            tls: None,
            limits: Limits::default(),
            max_streams: DEFAULT_MAX_STREAMS,
            turns: None,
            reply_headers: Vec::new(),
        })
    }

    /// Speaks TLS, and takes up these files again when they are renewed.
    pub fn with_tls(self, files: &TlsFiles) -> Result<Self> {
        Ok(Self { tls: Some(tls::server_config(files)?.into()), ..self })
    }

    /// Sets what callers can make it hold.
    pub fn with_limits(self, limits: Limits) -> Self {
        Self { limits, ..self }
    }

    pub(crate) fn with_reply_headers(self, reply_headers: Vec<(HeaderName, HeaderValue)>) -> Self {
        Self { reply_headers, ..self }
    }

    /// Bounds the requests on one HTTP/2 connection.
    pub fn with_max_streams(self, max_streams: u32) -> Self {
        Self { max_streams, ..self }
    }

    /// Makes addresses take turns at being read, for a server whose routes do their work on the runtime's threads.
    /// Each address may have as many turns at once as there are threads. A caller that has used up a connection's
    /// streams is told to open another. While it `has_backlog`, the server reads as little as it may.
    pub fn with_address_turns(self, has_backlog: impl Fn(Patience) -> bool + Send + Sync + 'static) -> Self {
        Self {
            turns: Some(AddressTurns::new(Handle::current().metrics().num_workers(), has_backlog)),
            ..self
        }
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Serves until `shutdown`, and returns once every connection is closed.
    pub async fn run(self, router: Router, shutdown: CancellationToken) {
        let idle = Duration::from_millis(self.limits.idle_ms);
        // As many files as the lobby has are left over, so that a newcomer can always be looked at.
        let files = files_for_callers().min(self.limits.connections.saturating_add(2 * LOBBY));
        let lobby = LOBBY.min(files / 8);
        let places = self.limits.connections.min(files - 2 * lobby);
        if places < self.limits.connections {
            tracing::info!(places, "the limit on open files allows fewer connections than the settings do");
        }
        let files = Arc::new(Semaphore::new(files));
        let bytes = self.limits.buffered_bytes.unwrap_or(DEFAULT_BUFFERED_BYTES);
        let service = Arc::new(Service {
            // Otherwise every handler and its layers are built anew for each request.
            router: router.with_state(()),
            reply_headers: self.reply_headers.into(),
            body_bytes: self.limits.body_bytes,
            is_exposed: self.tls.is_none() && !cleartext::is_private_link(self.address.ip()),
            tls: self.tls,
            room: Room::new(places, self.limits.requests, bytes),
            lobby: Semaphore::new(lobby),
            max_streams: self.max_streams,
            turns: self.turns,
            idle,
            shutdown: shutdown.clone(),
        });
        let connections = TaskTracker::new();

        let accept = async {
            while let Ok(file) = files.clone().acquire_owned().await {
                match self.listener.accept().await {
                    Ok((stream, caller)) => {
                        drop(connections.spawn(service.clone().admit(stream, caller, file)))
                    }
                    // Out of descriptors, most likely: closing connections will free some.
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        sleep(Duration::from_millis(100)).await;
                    }
                }
            }
        };
        let reading = OptionFuture::from(service.turns.as_ref().map(|turns| turns.reads.run()));
        tokio::select! {
            _ = shutdown.run_until_cancelled(accept) => {}
            Some(never) = reading => match never {},
        }
        drop(self.listener);
        connections.close();
        connections.wait().await;
    }
}

/// A proxy on another machine may end TLS and pass a secret on without it. That must fail, or nobody would notice.
fn refuse_exposed_secret(caller: SocketAddr, headers: &HeaderMap) -> Result<(), (StatusCode, &'static str)> {
    const REASON: &str = "a credential came from another machine without TLS; give this node a certificate";
    if cleartext::is_private_link(caller.ip()) || !headers.contains_key(AUTHORIZATION) {
        return Ok(());
    }
    static WARNING: Once = Once::new();
    WARNING.call_once(|| tracing::warn!(%caller, "{REASON}"));
    Err((StatusCode::FORBIDDEN, REASON))
}

/// What holds for every route is done here, since each layer of a router copies all those within it for each request.
struct Service {
    router: Router,
    reply_headers: Arc<[(HeaderName, HeaderValue)]>,
    body_bytes: usize,
    is_exposed: bool,
    tls: Option<TlsAcceptor>,
    room: Room,
    lobby: Semaphore,
    max_streams: u32,
    turns: Option<AddressTurns>,
    idle: Duration,
    shutdown: CancellationToken,
}

impl Service {
    async fn admit(self: Arc<Self>, stream: TcpStream, caller: SocketAddr, file: OwnedSemaphorePermit) {
        let Some(Some((place, cut_off))) = self.shutdown.run_until_cancelled(self.find_place(caller)).await
        else {
            return;
        };
        // It fails only on a connection that is already gone, which the first read reports too.
        let _ = stream.set_nodelay(true);
        let meter = Meter::new(place, caller.ip(), cut_off.clone(), self.max_streams);
        let serve = async {
            let Some(tls) = &self.tls else {
                return self.converse(Metered::new(stream, meter.clone(), file), caller, meter).await;
            };
            let handshake = async {
                match &self.turns {
                    Some(turns) => turns.shake_hands(caller.ip(), stream, |stream| tls.accept(stream)).await,
                    None => Some(tls.accept(stream).await),
                }
            };
            match self.shutdown.run_until_cancelled(timeout(self.idle, handshake)).await {
                Some(Ok(Some(Ok(stream)))) => {
                    self.converse(Metered::new(stream, meter.clone(), file), caller, meter).await;
                }
                _ => tracing::debug!(%caller, "no TLS handshake"),
            }
        };
        cut_off.run_until_cancelled(Box::pin(serve)).await;
    }

    async fn find_place(&self, caller: SocketAddr) -> Option<(Hold, CancellationToken)> {
        let bytes = CONNECTION_BYTES + self.tls.as_ref().map_or(0, |_| TLS_BYTES);
        let mut seat = None;
        for _ in 0..LOBBY_POLLS {
            if let Some(place) = self.room.enter(caller.ip(), bytes, true) {
                return Some(place);
            }
            seat = seat.or_else(|| self.lobby.try_acquire().ok());
            if seat.is_none() {
                break;
            }
            sleep(LOBBY_POLL).await;
        }
        self.room.enter(caller.ip(), bytes, false)
    }

    async fn converse<Io>(&self, io: Io, caller: SocketAddr, meter: Meter)
    where
        Io: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let (activity, spawner) = (Arc::new(Activity::default()), Spawner::default());
        let handler = service_fn(|mut request: Request<Incoming>| {
            let (mut router, reply_headers) = (&self.router, self.reply_headers.clone());
            let refusing;
            if self.is_exposed
                && let Err(refusal) = refuse_exposed_secret(caller, request.headers())
            {
                refusing = Router::new().fallback(async move || refusal);
                router = &refusing;
            }
            request.extensions_mut().insert(ConnectInfo(caller));
            DefaultBodyLimit::max(self.body_bytes).apply(&mut request);
            if !activity.is_busy() {
                meter.rest();
            }
            // Its next call may be a payslip, and would wait at the caller's end for one of these to be answered.
            if self.turns.is_some() && activity.open_requests() + 1 >= self.max_streams as usize {
                meter.wear_out();
            }
            spawner.on_call(patience_of(&request));
            let is_detached = self.turns.is_some() && request.version() < Version::HTTP_2;
            let call = exchange::answer(router, request.map(Body::new), &meter, activity.begin(), self.idle);
            let call = if is_detached { spawner.detach(call).left_future() } else { call.right_future() };
            call.map(move |mut reply| {
                reply_headers
                    .iter()
                    .for_each(|(name, value)| drop(reply.headers_mut().insert(name, value.clone())));
                Ok::<_, Infallible>(reply)
            })
        });

        let mut builder = auto::Builder::new(spawner.clone());
        builder.http1().max_buf_size(HTTP1_BUFFER_BYTES);
        builder.http2().timer(TokioTimer::new()).max_concurrent_streams(self.max_streams);
        builder.http2().keep_alive_interval(self.idle);
        // The default of 20 takes a busy client's time-outs for an attack, and ends all its other calls.
        builder.http2().max_pending_accept_reset_streams(MAX_RESET_STREAMS);
        let mut connection =
            std::pin::pin!(builder.serve_connection_with_upgrades(TokioIo::new(io), handler));
        // Each wake-up locks the token, so all connections must not share one.
        let (mut is_ending, shutdown) = (false, self.shutdown.child_token());
        loop {
            let driven = async {
                match &self.turns {
                    Some(turns) => turns.run(caller.ip(), &meter, &spawner, &mut connection).await,
                    None => (&mut connection).await,
                }
            };
            tokio::select! {
                _ = driven => return,
                () = meter.worn_out(), if !is_ending => is_ending = true,
                () = activity.silence(self.idle) => break,
                () = shutdown.cancelled() => break,
            }
            // It takes no new call, and those that are open may last as long as they need.
            connection.as_mut().graceful_shutdown();
        }
        connection.as_mut().graceful_shutdown();
        let _ = timeout(GRACE, connection).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_without_tls_takes_a_credential_only_from_its_own_machine() {
        let passes = |caller: &str, header| {
            let request = Request::builder().header(header, "x").body(()).unwrap();
            refuse_exposed_secret(caller.parse().unwrap(), request.headers()).is_ok()
        };
        assert!(passes("127.0.0.1:1", "authorization") && passes("192.0.2.1:1", "accept"));
        assert!(!passes("192.0.2.1:1", "authorization"));
    }
}
