//! Calling another node.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use reqwest::{
    Client, RequestBuilder, header,
    header::{HeaderMap, HeaderValue},
};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use veilpay_protocol::{
    Address, Identity, Network, OperatorInfo, Seat,
    wire::{self, Call},
};

use crate::{
    callee::{NodeName, other_version},
    http,
    route::{Route, SeatRoute},
};

/// The longest honest reply has a proof of up to 1,200 bytes for each handle that a call may name.
const MAX_REPLY_BYTES: usize = wire::MAX_ASK * 1_280;
const MAX_REASON_CHARS: usize = 300;
/// A call that has no deadline is repeated at least this often, in case the way has swallowed it.
const MAX_REPEAT_PAUSE: Duration = Duration::from_secs(60);
const NEVER: Duration = Duration::from_secs(365 * 24 * 3600);

/// Another node, which may be down, slow or hostile. Clones share one connection.
#[derive(Clone, Debug)]
pub struct Peer {
    way: Way,
    max_reply_bytes: usize,
}

#[derive(Clone, Debug)]
enum Way {
    Fixed(Arc<Route>),
    ToSeat(Arc<SeatRoute>),
}

/// Why a call to another node gave no reply.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum PeerError {
    #[error("no reply in time")]
    Timeout,
    #[error("unreachable: {0}")]
    Unreachable(#[source] reqwest::Error),
    #[error("no stream: {0}")]
    NoStream(#[source] Box<dyn std::error::Error + Send + Sync>),
    #[error("refused with status {status}: {reason}")]
    Refused { status: u16, reason: String },
    #[error("it is another node: {0}")]
    WrongNode(String),
    #[error("it speaks version {0} of the messages between nodes, and this release speaks {ours}", ours = wire::VERSION)]
    OtherVersion(u16),
    #[error("the seat has another holder or URL now")]
    Reseated,
    #[error("it does not say which node it is")]
    Unnamed,
    #[error("the reply exceeds {limit_bytes} bytes")]
    TooLarge { limit_bytes: usize },
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
}

impl From<http::CallError> for PeerError {
    fn from(error: http::CallError) -> Self {
        match error {
            http::CallError::Timeout => Self::Timeout,
            http::CallError::Unreachable(error) => Self::Unreachable(error),
            http::CallError::TooLarge(limit_bytes) => Self::TooLarge { limit_bytes },
        }
    }
}

impl Peer {
    /// Calls as a stranger. Connects on the first call, and again whenever the connection is lost.
    pub fn new(url: impl AsRef<str>) -> Self {
        Self::by(Route::new(url.as_ref(), None))
    }

    fn by(route: Route) -> Self {
        Self { way: Way::Fixed(Arc::new(route)), max_reply_bytes: MAX_REPLY_BYTES }
    }

    /// Whoever holds `seat` in the newest view. A call or a stream ends when that changes.
    pub(crate) fn in_seat(views: watch::Receiver<Arc<Network>>, caller: Arc<Identity>, seat: Seat) -> Self {
        let way = Way::ToSeat(Arc::new(SeatRoute::new(views, caller, seat)));
        Self { way, max_reply_bytes: MAX_REPLY_BYTES }
    }

    /// A network's operators, by index. A call or a stream that reaches any other node fails.
    pub fn operators(network: &Network) -> Vec<Self> {
        network.operators.iter().map(|node| Self::operator(network, node)).collect()
    }

    /// One of them, or a spare.
    pub fn operator(network: &Network, node: &OperatorInfo) -> Self {
        Self::named(&node.url, NodeName::new(network, "operator", Some(node.address)))
    }

    /// The same for its key nodes.
    pub fn key_nodes(network: &Network) -> Vec<Self> {
        let name = |address| NodeName::new(network, "keynode", Some(address));
        network.key_nodes.iter().map(|node| Self::named(&node.url, name(node.address))).collect()
    }

    /// The same for its gateways.
    pub fn gateways(network: &Network) -> Vec<Self> {
        let name = NodeName::new(network, "gateway", None);
        network.gateways.iter().map(|node| Self::named(&node.url, name.clone())).collect()
    }

    fn named(url: &str, name: NodeName) -> Self {
        Self::by(Route::new(url, Some(name)))
    }

    /// Makes every call in the name of `caller`'s seat. `callee` is the peer's address in the network file.
    /// Where anyone on the path could read the credential, it goes on calling as a stranger.
    pub fn calling_as(self, network: Arc<Network>, caller: Arc<Identity>, callee: Address) -> Self {
        let route = Route::clone(&self.route()).calling_as(network, caller, callee);
        Self { way: Way::Fixed(Arc::new(route)), ..self }
    }

    /// For a caller that knows how long an honest reply can be.
    pub fn with_max_reply_bytes(&self, max_reply_bytes: usize) -> Self {
        Self { max_reply_bytes, ..self.clone() }
    }

    /// Where it is called.
    pub fn url(&self) -> String {
        self.route().url.to_string()
    }

    pub(crate) fn route(&self) -> Arc<Route> {
        match &self.way {
            Way::Fixed(route) => route.clone(),
            Way::ToSeat(seat) => seat.present(),
        }
    }

    /// Returns once `route` no longer leads to this peer.
    pub(crate) async fn left(&self, route: &Arc<Route>) {
        match &self.way {
            Way::Fixed(_) => std::future::pending().await,
            Way::ToSeat(seat) => seat.left(route).await,
        }
    }

    /// Makes a call that ends only with an answer, or with its connection. A quorum may need this very peer, however late.
    /// After `patience` it is made again beside the first, and then ever more rarely, so it must be safe to repeat.
    ///
    /// A bad peer can hold it for ever. So the caller must bound its calls to each peer, and never wait for one alone.
    pub async fn call_without_deadline<C: Call>(
        &self,
        call: &C,
        patience: Duration,
    ) -> Result<C::Reply, PeerError> {
        let repeat = async {
            let (mut pause, mut patience) = (sleep(patience), patience);
            loop {
                pause.await;
                patience = MAX_REPEAT_PAUSE.min(2 * patience);
                pause = sleep(patience);
                if let Ok(reply) = Box::pin(self.call(call, patience)).await {
                    return Ok(reply);
                }
            }
        };
        tokio::select! {
            first = self.call(call, NEVER) => first,
            repeated = repeat => repeated,
        }
    }

    /// Makes one call, whose reply must begin within `timeout`. A long one then has [time for its bytes](http::time_for).
    pub async fn call<C: Call>(&self, call: &C, timeout: Duration) -> Result<C::Reply, PeerError> {
        let body = Bytes::from(wire::encode(call));
        let request = |client: &Client, url: &str| {
            client.post(url).header(header::CONTENT_TYPE, "application/octet-stream").body(body.clone())
        };
        Ok(C::decode_reply(&self.exchange(C::PATH, request, timeout).await?.0)?)
    }

    /// Fetches a plain resource, such as `/v1/status`. Nothing but the name on it shows whose it is, so it needs one.
    pub async fn get(&self, path: &str, timeout: Duration) -> Result<Bytes, PeerError> {
        let (body, is_named) = self.exchange(path, |client, url| client.get(url), timeout).await?;
        if is_named { Ok(body) } else { Err(PeerError::Unnamed) }
    }

    async fn exchange(
        &self,
        path: &str,
        request: impl Fn(&Client, &str) -> RequestBuilder,
        timeout: Duration,
    ) -> Result<(Bytes, bool), PeerError> {
        let route = self.route();
        let url = format!("{}{path}", route.url);
        tokio::select! {
            reply = route.exchange(|client| request(client, &url), self.max_reply_bytes, timeout) => reply,
            () = self.left(&route) => Err(PeerError::Reseated),
        }
    }
}

impl Route {
    /// Fails if a reply is another node's or in another version, and is `false` if it lacks the name. That alone stops no call and no stream,
    /// since a proxy may have dropped it.
    pub(crate) fn check_name(&self, reply: &HeaderMap) -> Result<bool, PeerError> {
        other_version(reply).map_or(Ok(()), |version| Err(PeerError::OtherVersion(version)))?;
        self.name.as_ref().map_or(Ok(true), |name| name.is_on(reply).map_err(PeerError::WrongNode))
    }

    pub(crate) fn credential(&self) -> Option<HeaderValue> {
        self.introduction.as_ref().map(|introduction| introduction.header())
    }

    async fn exchange(
        &self,
        request: impl Fn(&Client) -> RequestBuilder,
        max_reply_bytes: usize,
        timeout: Duration,
    ) -> Result<(Bytes, bool), PeerError> {
        let headers: HeaderMap =
            self.credential().map(|it| (header::AUTHORIZATION, it)).into_iter().collect();
        let (deadline, send) = (
            Instant::now() + timeout,
            self.connection.send(|client| request(client).headers(headers.clone())),
        );
        let response = timeout_at(deadline, send).await.map_err(|_| PeerError::Timeout)??;
        let (status, is_named) = (response.status(), self.check_name(response.headers())?);
        let body = http::read_by(response, max_reply_bytes, Some(deadline)).await?;
        if !status.is_success() {
            let reason = String::from_utf8_lossy(&body).chars().take(MAX_REASON_CHARS).collect();
            return Err(PeerError::Refused { status: status.as_u16(), reason });
        }
        Ok((body, is_named))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_has_a_credential_only_where_nobody_else_can_read_it() {
        let caller = Arc::new(Identity::generate(&mut rand::thread_rng()));
        let has_one = |url| {
            Peer::new(url)
                .calling_as(Arc::default(), caller.clone(), Address::ZERO)
                .route()
                .credential()
                .is_some()
        };
        assert!(has_one("https://example.com") && has_one("http://127.0.0.1:1"));
        assert!(!has_one("http://example.com") && !has_one("example.com"));
    }
}
