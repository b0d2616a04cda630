//! A proxy before one node, which sees every reply and every push before it leaves.

mod finality;
mod gateway;
mod key_node;
mod operator;
mod seen;
mod share_log;
mod stream;

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use axum::Router;
use axum::extract::{ConnectInfo, Extension, State, WebSocketUpgrade};
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;
use veilpay_chain::Rpc;
use veilpay_checker::{Record, Recorder, Watched};
use veilpay_localnet::{NodeId, Role};
use veilpay_node::{CancellationToken, Limits, Peer, Server, http};
use veilpay_protocol::frames::Encoding;
use veilpay_protocol::gateway::DECRYPT_PATH;
use veilpay_protocol::stream::{Subscription, WantResults};
use veilpay_protocol::wire::{self, Call};
use veilpay_protocol::{Class, RequestId, Signature};

use key_node::KeyNodeFront;
use operator::{OperatorFront, ResultsTap};
use seen::Seen;
use share_log::ShareLog;
use stream::{Opening, Tap};

use crate::behaviour::{Signer, lie_gateway, stall, withhold};
use crate::conduct::{Conduct, Switch};
use crate::reply::Reply;

/// What the front knows about its node's calls.
pub enum Guard {
    Operator(Arc<OperatorFront>),
    KeyNode(Arc<KeyNodeFront>),
    Gateway,
}

impl Guard {
    /// `signer` stays empty until the contracts are deployed, since signatures name them.
    pub fn new(id: NodeId, node_url: &str, signer: Arc<OnceLock<Signer>>, notebook: &Notebook) -> Self {
        let Notebook { recorder, clock_error_ms, .. } = notebook;
        let watch = |node| recorder.record(Record::Watching { node, clock_error_ms: *clock_error_ms });
        let index = id.index as u8;
        match id.role {
            Role::Operator => {
                watch(Watched::Operator(index));
                Self::Operator(
                    OperatorFront::new(index, Peer::new(node_url), signer, recorder.clone()).into(),
                )
            }
            Role::Key => {
                watch(Watched::KeyNode(index));
                Self::KeyNode(KeyNodeFront::new(index, signer, notebook.clone()).into())
            }
            Role::Gateway | Role::Ledger => Self::Gateway,
        }
    }
}

type SignedId = (RequestId, Signature);

/// What the fronts of one process share.
#[derive(Clone)]
pub struct Notebook {
    recorder: Recorder,
    pub ledger: Rpc,
    pub shares: ShareLog,
    /// Every key node is shown the same permit and read, and it is recorded once.
    direct_requests: Arc<Mutex<Seen<SignedId>>>,
    clock_error_ms: u64,
}

impl Notebook {
    /// `ledger` must not lag behind the endpoint of any key node that is watched.
    pub fn open(recorder: Recorder, ledger: Rpc, clock_error_ms: u64) -> Self {
        let shares = ShareLog::spawn(&ledger, recorder.clone());
        Self { recorder, ledger, shares, direct_requests: Arc::default(), clock_error_ms }
    }
}

/// A call, and the node's reply on its way out.
pub struct Exchange<'a> {
    path: &'a str,
    call: &'a [u8],
    reply: &'a mut Reply,
    lie: bool,
}

impl Exchange<'_> {
    /// Both messages, if this is a call of type `C` that the node answered.
    fn open<C: Call>(&self) -> Option<(C, C::Reply)> {
        if self.path != C::PATH || !self.reply.status.is_success() {
            return None;
        }
        Some((wire::decode(self.call).ok()?, wire::decode(&self.reply.body).ok()?))
    }

    fn replace<C: Call>(&mut self, reply: &C::Reply) {
        self.reply.body = wire::encode(reply).into();
    }
}

/// One task drives each connection to the node, and all of a gateway's callers would be too much for one.
const CONNECTIONS: usize = 4;

struct Front {
    node: Peer,
    connections: [reqwest::Client; CONNECTIONS],
    switch: Switch,
    guard: Guard,
}

/// Serves on `listen` for as long as the current runtime lives.
pub async fn spawn(listen: SocketAddr, node_url: String, guard: Guard, switch: Switch) -> Result<SocketAddr> {
    // The node's limits are the ones under test.
    let limits = Limits { buffered_bytes: Some(usize::MAX), ..Limits::default() };
    let server = Server::bind(listen).await?.with_limits(limits).with_max_streams(limits.requests as u32);
    let address = server.address();
    let streams = match &guard {
        Guard::Operator(front) => {
            let front = front.clone();
            streams::<WantResults, _>(move |switch, caller| ResultsTap {
                front: front.clone(),
                switch,
                caller,
            })
        }
        Guard::KeyNode(_) | Guard::Gateway => Router::new(),
    };
    let connections = std::array::from_fn(|_| http::multiplexed_client());
    let front = Front { node: Peer::new(node_url), connections, switch, guard };
    tokio::spawn(server.run(streams.fallback(pass).with_state(Arc::new(front)), CancellationToken::new()));
    Ok(address)
}

fn streams<S: Subscription, T: Tap<S>>(
    tap: impl Fn(Switch, SocketAddr) -> T + Clone + Send + Sync + 'static,
) -> Router<Arc<Front>> {
    Class::ALL.into_iter().fold(Router::new(), |router, class| {
        let tap = tap.clone();
        let open = async move |State(front): State<Arc<Front>>,
                               ConnectInfo(caller): ConnectInfo<SocketAddr>,
                               Extension(meter),
                               mut headers: HeaderMap,
                               upgrade: WebSocketUpgrade| {
            let opening =
                Opening { upgrade, meter, class, credential: headers.remove(header::AUTHORIZATION) };
            stream::proxy(&front.node, &front.switch, opening, tap(front.switch.clone(), caller)).await
        };
        router.route(&S::path(class), get(open))
    })
}

async fn pass(
    State(front): State<Arc<Front>>,
    ConnectInfo(caller): ConnectInfo<SocketAddr>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    call: Bytes,
) -> Response {
    let (path, arrived, switch) = (uri.path(), Instant::now(), &front.switch);
    let unreachable = || (StatusCode::BAD_GATEWAY, "the node is unreachable").into_response();
    let stalled = async || match &front.guard {
        Guard::Gateway if switch.get().stall => stall::answer(switch, path, &headers, &call, arrived).await,
        _ => None,
    };
    withhold::hold(switch, path).await;
    if let Some(response) = stalled().await {
        return response;
    }
    let is_gateway = matches!(front.guard, Guard::Gateway);
    if is_gateway
        && switch.get().lies_to(caller, path)
        && let Some(Reply { status, body }) = lie_gateway::refusal(path, &mut rand::thread_rng())
    {
        return (status, body).into_response();
    }
    let Ok(mut response) = front.forward(method, &uri, headers.clone(), call.clone()).await else {
        return unreachable();
    };
    let (status, mut headers) = (response.status(), std::mem::take(response.headers_mut()));
    headers.remove(header::CONTENT_LENGTH);
    if is_gateway && path == DECRYPT_PATH && status.is_success() {
        let lies = move |conduct: Conduct| conduct.lies_to(caller, DECRYPT_PATH);
        let encoding = Encoding::named(headers.get(header::CONTENT_TYPE));
        return (headers, gateway::pass_lines(response, encoding, switch.clone(), lies)).into_response();
    }
    let Ok(body) = response.bytes().await else { return unreachable() };
    // The call may have begun before the fault did.
    withhold::hold(switch, path).await;
    if let Some(response) = stalled().await {
        return response;
    }

    let (mut reply, lie) = (Reply { status, body }, switch.get().lies_to(caller, path));
    let exchange = Exchange { path, call: &call, reply: &mut reply, lie };
    match &front.guard {
        Guard::Operator(operator) => operator.inspect(exchange).await,
        Guard::KeyNode(key_node) => key_node.inspect(exchange).await,
        Guard::Gateway if lie => lie_gateway::tamper(path, &mut reply),
        Guard::Gateway => {}
    }
    (reply.status, headers, reply.body).into_response()
}

impl Front {
    async fn forward(
        &self,
        method: Method,
        uri: &Uri,
        mut headers: HeaderMap,
        body: Bytes,
    ) -> reqwest::Result<reqwest::Response> {
        // A compressed reply could be neither recorded nor changed.
        for name in [header::HOST, header::CONNECTION, header::ACCEPT_ENCODING] {
            headers.remove(name);
        }
        let url = format!("{}{}", self.node.url(), uri.path_and_query().map_or("/", |path| path.as_str()));
        let connection = &self.connections[rand::random::<usize>() % CONNECTIONS];
        connection.request(method, url).headers(headers).body(body).send().await
    }
}

#[cfg(test)]
mod tests;
