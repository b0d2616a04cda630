//! Which of a ledger's endpoints to call.
//!
//! Each client starts at one of its own choosing, which spreads the load, and stays there while it is
//! answered. One call then sees what the last one saw, and a dead endpoint costs each client one delay.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use reqwest::header::ACCEPT_ENCODING;
use reqwest::{Response, StatusCode, Url};
use serde_json::Value;
use tokio::time::{Instant, timeout};

use super::{Rpc, RpcError, is_read};

/// A replica that is out of touch with the others still answers, and sets this.
const STALE_HEADER: &str = "ledger-stale";

#[derive(Debug)]
pub(super) struct Replicas {
    urls: Vec<Url>,
    current: AtomicUsize,
}

impl Replicas {
    /// From one URL, or several with commas between them.
    pub fn parse(list: &str) -> Result<Self, RpcError> {
        let parse = |url: &str| {
            Url::parse(url).map_err(|error| RpcError::Unreachable(format!("bad URL {url}: {error}")))
        };
        let urls = list.split(',').map(str::trim).map(parse).collect::<Result<Vec<_>, _>>()?;
        Ok(Self { current: AtomicUsize::new(rand::random::<usize>() % urls.len()), urls })
    }

    fn len(&self) -> usize {
        self.urls.len()
    }

    pub fn current(&self) -> usize {
        self.current.load(Relaxed)
    }

    pub fn url(&self, index: usize) -> &Url {
        &self.urls[index % self.len()]
    }

    /// Moves on from `index`, unless another call already has.
    fn leave(&self, index: usize) {
        self.current.compare_exchange(index % self.len(), (index + 1) % self.len(), Relaxed, Relaxed).ok();
    }
}

impl Rpc {
    /// A client for each endpoint alone, for those who want to compare them.
    pub fn each_endpoint(&self) -> Vec<Self> {
        self.endpoint.replicas.urls.iter().filter_map(|url| Self::new(url).ok()).collect()
    }

    /// A slow endpoint and a connection that has silently died look alike. So a call that gets no reply is
    /// repeated at the next replica, or a read on another connection, while the first is still awaited.
    /// Also says whether the call may have reached more than one.
    pub(super) async fn send(&self, method: &str, body: &Value) -> Result<(Response, bool), RpcError> {
        let replicas = &self.endpoint.replicas;
        let may_repeat = is_read(method) || (replicas.len() > 1 && method.starts_with("eth_"));
        let (mut attempts, mut patience) = (FuturesUnordered::new(), self.patience());
        let (mut next, mut failures, mut unanswered) = (replicas.current(), 0, 0);
        loop {
            let asked = next;
            attempts.push(async move { (asked, self.attempt(asked, body).await) });
            (next, unanswered) = (next + 1, unanswered + 1);
            let wait = if may_repeat { patience } else { Duration::MAX };
            let Ok(Some((index, outcome))) = timeout(wait, attempts.next()).await else {
                replicas.leave(asked);
                // Headers are cheap, and are how a healed link is noticed. Other reads could add to an overload.
                if !method.starts_with("eth_getBlockBy") {
                    patience *= 2;
                }
                continue;
            };
            let (error, was_turned_away) = match outcome {
                Ok(response) => {
                    if response.headers().contains_key(STALE_HEADER) {
                        replicas.leave(index);
                    }
                    return Ok((response, unanswered > 1));
                }
                Err(failure) => failure,
            };
            replicas.leave(index);
            failures += 1;
            unanswered -= usize::from(was_turned_away);
            if failures == replicas.len() || !(may_repeat || was_turned_away) {
                return Err(error);
            }
        }
    }

    /// A failure comes with whether the call is known not to have been carried out.
    async fn attempt(&self, index: usize, body: &Value) -> Result<Response, (RpcError, bool)> {
        let (request, started) =
            (self.endpoint.http.post(self.endpoint.replicas.url(index).clone()), Instant::now());
        let sent = timeout(self.timeout, request.header(ACCEPT_ENCODING, "zstd").json(body).send()).await;
        let response = sent.map_err(|_| (RpcError::TimedOut, false))?.map_err(|error| {
            let was_never_sent = error.is_connect();
            (error.into(), was_never_sent)
        })?;
        self.endpoint.latency_ms.store(started.elapsed().as_millis() as u64, Relaxed);
        match response.status() {
            status @ StatusCode::SERVICE_UNAVAILABLE if self.endpoint.replicas.len() > 1 => {
                Err((RpcError::Unreachable(format!("HTTP {status}")), true))
            }
            _ => Ok(response),
        }
    }
}
