//! HTTP clients. Build every one here, so that it trusts the configured authorities.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use reqwest::{Client, ClientBuilder, Response, redirect};

use crate::{PeerError, tls};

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
    builder_offering(tls::application_protocols())
        .http2_prior_knowledge()
        .http2_initial_stream_window_size(4 << 20)
        .http2_initial_connection_window_size(16 << 20)
        .http2_keep_alive_interval(Duration::from_secs(5))
        .http2_keep_alive_timeout(Duration::from_secs(15))
        .build()
        .expect("the client's settings are constant")
}

/// Reads a reply's body, giving up as soon as it exceeds `limit_bytes`.
pub async fn read_bounded(mut response: Response, limit_bytes: usize) -> Result<Bytes, PeerError> {
    let mut body = BytesMut::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > limit_bytes {
            return Err(PeerError::TooLarge { limit_bytes });
        }
        body.extend_from_slice(&chunk);
    }
    Ok(body.freeze())
}
