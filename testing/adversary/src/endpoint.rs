//! What the ledger's false endpoints share: serving JSON-RPC, and passing calls on.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::post;
use axum::serve::ListenerExt;
use bytes::Bytes;
use futures::future::try_join_all;
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};

use crate::relay::{ANY_PORT, address_of};

/// A ledger node, or whatever stands before one.
pub struct Backend {
    http: reqwest::Client,
    url: String,
}

impl Backend {
    pub fn new(url: String) -> Self {
        Self { http: veilpay_node::http::client(), url }
    }

    pub async fn call(&self, call: &Value) -> Result<Bytes> {
        let request =
            self.http.post(&self.url).header(CONTENT_TYPE, "application/json").body(call.to_string());
        Ok(request.send().await?.error_for_status()?.bytes().await?)
    }

    async fn pass_on(&self, headers: HeaderMap, body: Bytes) -> Result<(HeaderMap, Bytes)> {
        let reply = self.http.post(&self.url).headers(headers).body(body).send().await?.error_for_status()?;
        Ok((reply.headers().clone(), reply.bytes().await?))
    }
}

pub trait Endpoint: Send + Sync + 'static {
    /// Takes all that is not routed, and every WebSocket. Those only tell a follower when to poll.
    fn healthy(&self) -> &Backend;

    /// Whether the calls in this body go through [`Self::route`], each by itself even within a batch.
    fn routes(&self, body: &[u8]) -> bool;

    fn route(&self, call: &Value) -> impl Future<Output = Result<Bytes>> + Send;
}

/// Serves for as long as the current runtime lives.
pub fn spawn(endpoint: impl Endpoint) -> Result<String> {
    let bind = || {
        let listener = std::net::TcpListener::bind(ANY_PORT)?;
        listener.set_nonblocking(true)?;
        TcpListener::from_std(listener)
    };
    let (public, inner) = (bind()?, bind()?);
    let (address, calls) = (public.local_addr()?, inner.local_addr()?);
    let (websockets, endpoint) = (address_of(&endpoint.healthy().url)?, Arc::new(endpoint));
    let serve = async move |headers, body| {
        serve(&*endpoint, headers, body).await.map_err(|_| StatusCode::BAD_GATEWAY)
    };
    let routes = Router::new().route("/", post(serve)).layer(DefaultBodyLimit::disable());
    tokio::spawn(axum::serve(inner.tap_io(|stream| _ = stream.set_nodelay(true)), routes).into_future());
    tokio::spawn(async move {
        while let Ok((caller, _)) = public.accept().await {
            tokio::spawn(connect(caller, calls, websockets));
        }
    });
    Ok(format!("http://{address}"))
}

/// A WebSocket begins with `GET`.
async fn connect(mut caller: TcpStream, calls: SocketAddr, websockets: SocketAddr) -> std::io::Result<()> {
    let mut first = [0];
    caller.peek(&mut first).await?;
    let mut callee = TcpStream::connect(if first == *b"G" { websockets } else { calls }).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    tokio::io::copy_bidirectional(&mut caller, &mut callee).await.map(drop)
}

async fn serve(endpoint: &impl Endpoint, headers: HeaderMap, body: Bytes) -> Result<(HeaderMap, Bytes)> {
    if !endpoint.routes(&body) {
        return endpoint.healthy().pass_on(headers, body).await;
    }
    let reply = match serde_json::from_slice(&body)? {
        Value::Array(calls) => {
            let replies = try_join_all(calls.iter().map(|call| endpoint.route(call))).await?;
            [&b"["[..], &replies.join(&b","[..]), b"]"].concat().into()
        }
        call => endpoint.route(&call).await?,
    };
    Ok((HeaderMap::new(), reply))
}
