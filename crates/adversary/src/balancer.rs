//! A load balancer over a healthy and a stale backend of the ledger, which ignores their health checks.
//!
//! It routes each call by itself, even within a batch. Half of them go to the stale backend by chance, and a call
//! that names a height goes there whenever it has an answer, since that is where an abandoned fork can slip in.
//! It knows only JSON-RPC and two URLs, and nothing of how the ledger is replicated.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::post;
use axum::serve::ListenerExt;
use bytes::Bytes;
use futures::future::try_join_all;
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};

use crate::conduct::Switch;
use crate::rig::{ANY_PORT, address_of};

struct Balancer {
    http: reqwest::Client,
    healthy: String,
    stale: String,
    /// Of the stale backend's link to the ledger. Until that is cut, every call goes to the healthy backend.
    switch: Switch,
}

/// Serves for as long as the current runtime lives.
pub async fn spawn(listen: SocketAddr, healthy: String, stale: String, switch: Switch) -> Result<SocketAddr> {
    let (public, inner) = (TcpListener::bind(listen).await?, TcpListener::bind(ANY_PORT).await?);
    let (address, calls, websockets) = (public.local_addr()?, inner.local_addr()?, address_of(&healthy)?);
    let balancer = Arc::new(Balancer { http: veilpay_node::http::client(), healthy, stale, switch });
    let routes =
        Router::new().route("/", post(serve)).layer(DefaultBodyLimit::disable()).with_state(balancer);
    tokio::spawn(axum::serve(inner.tap_io(|stream| _ = stream.set_nodelay(true)), routes).into_future());
    tokio::spawn(async move {
        while let Ok((caller, _)) = public.accept().await {
            tokio::spawn(connect(caller, calls, websockets));
        }
    });
    Ok(address)
}

/// A WebSocket begins with `GET`. It only tells a follower when to poll, so it always gets the healthy backend.
async fn connect(mut caller: TcpStream, calls: SocketAddr, websockets: SocketAddr) -> std::io::Result<()> {
    let mut first = [0];
    caller.peek(&mut first).await?;
    let mut callee = TcpStream::connect(if first == *b"G" { websockets } else { calls }).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    tokio::io::copy_bidirectional(&mut caller, &mut callee).await.map(drop)
}

async fn serve(
    State(balancer): State<Arc<Balancer>>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<(HeaderMap, Bytes), StatusCode> {
    let reply = if balancer.switch.get().cut {
        balancer.mix(body).await.map(|reply| (HeaderMap::new(), reply))
    } else {
        balancer.pass_on(headers, body).await
    };
    reply.map_err(|_| StatusCode::BAD_GATEWAY)
}

impl Balancer {
    async fn pass_on(&self, headers: HeaderMap, body: Bytes) -> Result<(HeaderMap, Bytes)> {
        let reply =
            self.http.post(&self.healthy).headers(headers).body(body).send().await?.error_for_status()?;
        Ok((reply.headers().clone(), reply.bytes().await?))
    }

    async fn mix(&self, body: Bytes) -> Result<Bytes> {
        match serde_json::from_slice(&body)? {
            Value::Array(calls) => {
                let replies = try_join_all(calls.iter().map(|call| self.route(call))).await?;
                Ok([&b"["[..], &replies.join(&b","[..]), b"]"].concat().into())
            }
            call => self.route(&call).await,
        }
    }

    async fn route(&self, call: &Value) -> Result<Bytes> {
        let body = Bytes::from(call.to_string());
        let is_stales_turn = rand::random::<bool>();
        if !needs_pool(call)
            && (is_stales_turn || names_a_height(call))
            && let Ok(reply) = self.forward(&self.stale, body.clone()).await
            && (is_stales_turn || !serde_json::from_slice::<Value>(&reply)?["result"].is_null())
        {
            return Ok(reply);
        }
        self.forward(&self.healthy, body).await
    }

    async fn forward(&self, url: &str, body: Bytes) -> Result<Bytes> {
        let request = self.http.post(url).header(CONTENT_TYPE, "application/json").body(body);
        Ok(request.send().await?.error_for_status()?.bytes().await?)
    }
}

/// A replica that is cut off has no answer to these, stale or otherwise.
fn needs_pool(call: &Value) -> bool {
    call["method"] == "eth_sendRawTransaction" || call["params"][1] == "pending"
}

fn names_a_height(call: &Value) -> bool {
    let is_quantity = |param: &Value| {
        let digits = param.as_str().and_then(|text| text.strip_prefix("0x"));
        digits.is_some_and(|digits| digits.len() <= 16)
    };
    let params = &call["params"];
    [&params[0], &params[1], &params[0]["toBlock"]].into_iter().any(is_quantity)
}
