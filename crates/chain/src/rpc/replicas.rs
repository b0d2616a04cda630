//! Which of a ledger's endpoints to call.
//!
//! Each client starts at the one that is marked, or else at a random one, which spreads the load. It stays there while it is
//! answered. One call then sees what the last one saw, and a dead endpoint costs each client one delay.
//! A follower goes back to the marked one once that is well again, since the others may be in other regions.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use alloy_primitives::U64;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use reqwest::header::{ACCEPT_ENCODING, CACHE_CONTROL, CONTENT_TYPE};
use reqwest::{Response, StatusCode, Url};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};
use veilpay_transport::endpoints::take_preferred;
use veilpay_transport::http::time_for;

use super::{Endpoint, Envelope, Reply, Rpc, RpcError, is_read, message};

/// A replica that is out of touch with the others still answers, and sets this.
const STALE_HEADER: &str = "ledger-stale";
/// A node whose chain has gone on from a backup sets this to a number that no other restore has.
const RESTORED_HEADER: &str = "ledger-restored";
/// Endpoints that did not give their mark may only be down for a moment.
const SILENCE_COUNTS_FOR: Duration = Duration::from_secs(30);
/// During an election every replica is stale, so they are asked again after this pause.
const STALE_PAUSE: Duration = Duration::from_millis(100);
const BUSY_PAUSE: Duration = Duration::from_millis(100);
const TRY_MARKED_EVERY: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) struct Replicas {
    urls: Vec<Url>,
    marked: Option<usize>,
    current: AtomicUsize,
}

impl Replicas {
    /// From one URL, or several with commas between them.
    pub fn parse(list: &str) -> Result<Self, RpcError> {
        let parse = |url: &str| {
            Url::parse(url)
                .map_err(|error| RpcError::Unreachable(format!("bad URL {}: {error}", without_logins(url))))
        };
        let mut urls = list.split(',').map(str::trim).map(parse).collect::<Result<Vec<_>, _>>()?;
        let mut with_login = urls.iter().filter(|url| !url.username().is_empty() || url.password().is_some());
        (with_login.try_for_each(|url| veilpay_transport::cleartext::check(url, "the ledger's password")))
            .map_err(|exposed| RpcError::Unreachable(exposed.to_string()))?;
        let marked = take_preferred(&mut urls);
        Ok(Self { current: AtomicUsize::new(marked.unwrap_or_else(rand::random) % urls.len()), marked, urls })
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

/// A list of URLs as it may be shown. It works on the text, since a URL that does not parse is shown too.
pub fn without_logins(urls: &str) -> String {
    let shown = |url: &str| match url.split_once("://").zip(url.rsplit_once('@')) {
        Some(((scheme, _), (_, host))) => format!("{scheme}://{host}"),
        None => url.into(),
    };
    urls.split(',').map(shown).collect::<Vec<_>>().join(",")
}

/// A reply that has begun to arrive.
pub(super) struct Heard {
    replica: usize,
    pub response: Response,
    /// The call may have reached another replica too.
    pub was_repeated: bool,
}

impl Rpc {
    /// A client for each endpoint alone, for those who want to compare them. It takes stale replies too.
    pub fn each_endpoint(&self) -> Vec<Self> {
        let urls = self.endpoint.replicas.urls.iter();
        urls.filter_map(|url| Some(Self::new(url).ok()?.taking_stale())).collect()
    }

    /// For those who may be late, and show nobody the present state.
    pub(super) fn taking_stale(&self) -> Self {
        Self { takes_stale: true, ..self.clone() }
    }

    /// Gives a way to leave the replica that is in use now, which does nothing once another caller has left it.
    pub(crate) fn leaver(&self) -> impl FnOnce() {
        let replica = self.endpoint.replicas.current();
        move || self.endpoint.replicas.leave(replica)
    }

    /// Goes back to the marked endpoint whenever that is in touch and level with what was seen. No call waits for the
    /// trial, and it never returns.
    pub(crate) async fn keep_returning(&self) {
        let replicas = &self.endpoint.replicas;
        loop {
            sleep(TRY_MARKED_EVERY).await;
            let Some(marked) = replicas.marked.filter(|&marked| marked != replicas.current()) else {
                continue;
            };
            let seen = self.endpoint.furthest.lock().head;
            if self.fresh_height_at(marked).await.is_some_and(|height| height >= seen) {
                replicas.current.store(marked, Relaxed);
            }
        }
    }

    async fn fresh_height_at(&self, replica: usize) -> Option<u64> {
        const METHOD: &str = "eth_blockNumber";
        let response = self.attempt(replica, &message(0, METHOD, json!([]))).await.ok();
        let response = response.filter(|it| !it.headers().contains_key(STALE_HEADER))?;
        let reply =
            self.receive::<Envelope<U64>>(METHOD, Heard { replica, response, was_repeated: false }).await;
        Some(reply.ok()?.result?.to())
    }

    /// Moves on from the replica if `read` fails, since it may have lost or damaged what the others still have.
    pub(crate) async fn or_leave<T>(
        &self,
        read: impl Future<Output = Result<T, RpcError>>,
    ) -> Result<T, RpcError> {
        let leave = self.leaver();
        read.await.inspect_err(|_| leave())
    }

    /// Gets a reply that can be used. A read that a replica fails at goes to each of the others. If they are stale,
    /// it goes round for as long as a call may take.
    pub(super) async fn post<T>(&self, method: &str, body: &Value) -> Result<T, RpcError>
    where
        T: Reply + DeserializeOwned + Send + 'static,
    {
        let (replicas, started) = (&self.endpoint.replicas, Instant::now());
        let refuses_stale = !self.takes_stale && asks_for_the_present(body);
        let (mut failures, mut stale) = (0, 0);
        loop {
            let permit = self.in_flight.admit(method, self.timeout).await?;
            let heard = self.send(method, body).await?;
            let replica = heard.replica;
            if heard.response.headers().contains_key(STALE_HEADER) {
                replicas.leave(replica);
                if refuses_stale {
                    if started.elapsed() >= self.timeout {
                        let reason = "no replica that answers is in touch with a leader";
                        return Err(RpcError::Unreachable(reason.into()));
                    }
                    stale += 1;
                    drop((heard, permit));
                    if stale >= replicas.len() {
                        sleep(STALE_PAUSE).await;
                    }
                    continue;
                }
            }
            let reply = self.receive::<T>(method, heard).await;
            if !matches!(reply, Err(RpcError::TimedOut)) {
                permit.answered();
            }
            if !reply.as_ref().is_ok_and(|reply| !reply.blames_the_endpoint()) {
                replicas.leave(replica);
                failures += 1;
                if failures < replicas.len() && is_read(method) {
                    continue;
                }
            }
            let is_busy = reply.as_ref().is_ok_and(|reply| reply.has(super::Rejection::is_busy));
            if !(is_busy && is_read(method) && started.elapsed() < self.outage) {
                return reply;
            }
            sleep(BUSY_PAUSE).await;
        }
    }

    /// A slow endpoint and a connection that has silently died look alike. So a call that gets no reply is
    /// repeated at the next replica, or a read on another connection, while the first is still awaited.
    async fn send(&self, method: &str, body: &Value) -> Result<Heard, RpcError> {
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
                Ok(response) => return Ok(Heard { replica: index, response, was_repeated: unanswered > 1 }),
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
        let (mut request, started) =
            (self.endpoint.http.post(self.endpoint.replicas.url(index).clone()), Instant::now());
        if self.takes_stale {
            // It spares the replica asking its leader what is final.
            request = request.header(CACHE_CONTROL, "max-stale");
        }
        let body = serde_json::to_vec(body).expect("a JSON value can be written");
        let request = request.header(ACCEPT_ENCODING, "zstd").header(CONTENT_TYPE, "application/json");
        // No reply can begin before a large transaction has crossed a slow link.
        let sent = timeout(self.timeout + time_for(body.len()), request.body(body).send()).await;
        let response = sent.map_err(|_| (RpcError::TimedOut, false))?.map_err(|error| {
            let was_never_sent = error.is_connect();
            (error.into(), was_never_sent)
        })?;
        self.endpoint.latency_ms.store(started.elapsed().as_millis() as u64, Relaxed);
        let status = response.status();
        let was_turned_away =
            matches!(status, StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS);
        if (was_turned_away || status.is_server_error()) && self.endpoint.replicas.len() > 1 {
            return Err((RpcError::Unreachable(format!("HTTP {status}")), was_turned_away));
        }
        if status.is_success() && !self.is_mark_of_most(index, restore_mark(&response)).await {
            let reason =
                "an endpoint differs from the others on whether the ledger was restored from a backup";
            return Err((RpcError::Unreachable(reason.into()), false));
        }
        Ok(response)
    }

    /// One replica that is restored and started alone has a chain of its own, on which everything seems to work.
    async fn is_mark_of_most(&self, index: usize, mark: u64) -> bool {
        let Endpoint { replicas, http, restore_mark: known, .. } = &*self.endpoint;
        let (believed, until) = *known.lock();
        if mark == believed && until.is_none_or(|until| Instant::now() < until) {
            return true;
        }
        let ask = |other| {
            let request = http.post(replicas.url(other).clone()).json(&message(0, "eth_chainId", json!([])));
            request.timeout(self.patience()).send()
        };
        let replies = join_all((index + 1..index + replicas.len()).map(ask)).await;
        let replies: Vec<_> =
            replies.into_iter().flatten().filter(|reply| reply.status().is_success()).collect();
        let agreeing = 1 + replies.iter().filter(|reply| restore_mark(reply) == mark).count();
        let is_believed = 2 * agreeing > 1 + replies.len();
        if is_believed {
            *known.lock() =
                (mark, (2 * agreeing <= replicas.len()).then(|| Instant::now() + SILENCE_COUNTS_FOR));
        }
        is_believed
    }
}

fn restore_mark(response: &Response) -> u64 {
    response.headers().get(RESTORED_HEADER).and_then(|mark| mark.to_str().ok()?.parse().ok()).unwrap_or(0)
}

/// Whether a stale replica could answer this call, or this batch, with something that is no longer true.
/// What it says of a block that is named by its hash is true for ever.
fn asks_for_the_present(call: &Value) -> bool {
    if let Some(calls) = call.as_array() {
        return calls.iter().any(asks_for_the_present);
    }
    let timeless = ["eth_chainId", "eth_getBlockByHash", "eth_getBlockReceipts", "eth_sendRawTransaction"];
    let names_a_hash = [0, 1].iter().any(|&at| call["params"][at]["blockHash"].is_string());
    let method = call["method"].as_str().unwrap_or_default();
    method.starts_with("eth_") && !timeless.contains(&method) && !names_a_hash
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_starts_at_the_marked_endpoint_and_can_leave_it() {
        for _ in 0..20 {
            let replicas = Replicas::parse("http://a, http://b#first, http://c").unwrap();
            assert_eq!(replicas.url(replicas.current()).as_str(), "http://b/");
            replicas.leave(replicas.current());
            assert_eq!(replicas.url(replicas.current()).as_str(), "http://c/");
        }
    }

    #[test]
    fn no_password_is_shown() {
        assert_eq!(without_logins("https://me:p@ss@a:1/x,http://b"), "https://a:1/x,http://b");
        assert!(!Rpc::new("https://me:hunter2@a:999999").unwrap_err().to_string().contains("hunter2"));
    }
}
