//! An HTTP proxy before one node, which sees every reply before it leaves.

mod finality;
mod key_node;
mod operator;
mod seen;
mod share_log;

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use axum::Router;
use axum::extract::{ConnectInfo, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;
use veilpay_chain::Rpc;
use veilpay_checker::{Record, Recorder, Watched};
use veilpay_localnet::{NodeId, Role};
use veilpay_node::{CancellationToken, Peer, Server, http};
use veilpay_protocol::wire::{self, Call};
use veilpay_protocol::{Approval, RequestId};

use key_node::KeyNodeFront;
use operator::OperatorFront;
use seen::Seen;
use share_log::ShareLog;

use crate::behaviour::{Signer, lie_gateway, stall::Staller, withhold};
use crate::conduct::Switch;

/// What the front knows about its node's calls.
pub enum Guard {
    Operator(OperatorFront),
    KeyNode(KeyNodeFront),
    Gateway(Staller),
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
                Self::Operator(OperatorFront::new(index, Peer::new(node_url), signer, recorder.clone()))
            }
            Role::Key => {
                watch(Watched::KeyNode(index));
                Self::KeyNode(KeyNodeFront::new(index, signer, notebook.clone()))
            }
            Role::Gateway | Role::Ledger => Self::Gateway(Staller::new(signer, &notebook.ledger)),
        }
    }
}

type SignedId = (RequestId, Approval);

/// What the fronts of one process share.
#[derive(Clone)]
pub struct Notebook {
    recorder: Recorder,
    pub ledger: Rpc,
    pub shares: ShareLog,
    /// Every key node is shown the same signed request, and it is recorded once.
    direct_requests: Arc<Mutex<Seen<SignedId>>>,
    clock_error_ms: u64,
}

impl Notebook {
    /// `ledger` must not lag behind the endpoint of any key node that is watched.
    pub fn open(recorder: Recorder, ledger: Rpc, clock_error_ms: u64) -> Self {
        let shares = ShareLog::spawn(ledger.clone(), recorder.clone());
        Self { recorder, ledger, shares, direct_requests: Arc::default(), clock_error_ms }
    }
}

pub struct Reply {
    pub status: StatusCode,
    pub body: Bytes,
}

/// A call, and the node's reply on its way out.
pub struct Exchange<'a> {
    path: &'a str,
    call: &'a [u8],
    reply: &'a mut Reply,
    lie: bool,
    spam: bool,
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

struct Front {
    node_url: String,
    client: reqwest::Client,
    switch: Switch,
    guard: Guard,
}

/// Serves on `listen` for as long as the current runtime lives.
pub async fn spawn(listen: SocketAddr, node_url: String, guard: Guard, switch: Switch) -> Result<SocketAddr> {
    let server = Server::bind(listen).await?;
    let address = server.address();
    let front = Front { node_url, client: http::multiplexed_client(), switch, guard };
    let router = Router::new().fallback(pass).with_state(Arc::new(front));
    tokio::spawn(server.run(router, CancellationToken::new()));
    Ok(address)
}

async fn pass(
    State(front): State<Arc<Front>>,
    ConnectInfo(caller): ConnectInfo<SocketAddr>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    call: Bytes,
) -> Response {
    let (path, arrived) = (uri.path(), Instant::now());
    let stalled = async || match &front.guard {
        Guard::Gateway(staller) if front.switch.get().stall => staller.answer(path, &call, arrived).await,
        _ => None,
    };
    withhold::hold(&front.switch, path).await;
    if let Some(response) = stalled().await {
        return response;
    }
    let Ok((mut reply, headers)) = front.forward(method, &uri, headers, call.clone()).await else {
        return (StatusCode::BAD_GATEWAY, "the node is unreachable").into_response();
    };
    // A long poll may have begun before the fault did.
    withhold::hold(&front.switch, path).await;
    if let Some(response) = stalled().await {
        return response;
    }

    let conduct = front.switch.get();
    let lie = conduct.lies_to(caller, path);
    let exchange = Exchange { path, call: &call, reply: &mut reply, lie, spam: conduct.spam };
    match &front.guard {
        Guard::Operator(operator) => operator.inspect(exchange).await,
        Guard::KeyNode(key_node) => key_node.inspect(exchange).await,
        Guard::Gateway(_) if lie => lie_gateway::tamper(path, &mut reply, &mut rand::thread_rng()),
        Guard::Gateway(_) => {}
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
    ) -> reqwest::Result<(Reply, HeaderMap)> {
        // A compressed reply could be neither recorded nor changed.
        for name in [header::HOST, header::CONNECTION, header::ACCEPT_ENCODING] {
            headers.remove(name);
        }
        let url = format!("{}{}", self.node_url, uri.path_and_query().map_or("/", |path| path.as_str()));
        let mut response = self.client.request(method, url).headers(headers).body(body).send().await?;
        let (status, mut headers) = (response.status(), std::mem::take(response.headers_mut()));
        headers.remove(header::CONTENT_LENGTH);
        Ok((Reply { status, body: response.bytes().await? }, headers))
    }
}
