//! `GET /v1/overview`: every node's status, for the dashboard.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use serde_json::{Map, Value};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};
use utoipa::ToSchema;
use veilpay_node::Peer;
use veilpay_protocol::{Address, schema};

use crate::Gateway;
use crate::gateway::brief;
use crate::pool::Status;

/// However many dashboards are open, each node is asked at most this often.
const CACHED_FOR: Duration = Duration::from_millis(900);
/// A node that takes longer is shown as down.
const SHOWN_WITHIN: Duration = Duration::from_millis(800);
/// Its call goes on, or a distant node would never be connected to, and never be shown.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, ToSchema)]
pub struct Overview {
    operator_quorum: usize,
    key_threshold: usize,
    gateway: Status,
    operators: Vec<Member>,
    key_nodes: Vec<Member>,
    gateways: Vec<Member>,
}

#[derive(Serialize, ToSchema)]
struct Member {
    index: usize,
    #[schema(value_type = schema::Address)]
    address: Address,
    up: bool,
    /// The node's own `/v1/status`, unchecked.
    #[schema(value_type = Option<Object>, required)]
    status: Option<Map<String, Value>>,
}

type Survey = (Instant, Arc<Overview>);

pub struct Overviews {
    gateway: Arc<Gateway>,
    gateways: Vec<Peer>,
    latest: Arc<Mutex<Option<Survey>>>,
}

impl Overviews {
    pub fn new(gateway: Arc<Gateway>) -> Self {
        let gateways = Peer::gateways(&gateway.ctx.network).iter().map(brief).collect();
        Self { gateway, gateways, latest: Arc::default() }
    }

    pub async fn get(self: Arc<Self>) -> Arc<Overview> {
        // Callers wait here, so that one who hangs up leaves nothing behind.
        let mut latest = self.latest.clone().lock_owned().await;
        // A task of its own, or callers that hang up could have the nodes asked over and over.
        let refresh = tokio::spawn(async move {
            match &*latest {
                Some((at, overview)) if at.elapsed() < CACHED_FOR => overview.clone(),
                _ => {
                    let overview = Arc::new(self.survey().await);
                    *latest = Some((Instant::now(), overview.clone()));
                    overview
                }
            }
        });
        refresh.await.expect("a survey is neither cancelled nor able to panic")
    }

    async fn survey(&self) -> Overview {
        let network = self.gateway.ctx.sitting();
        let (operators, key_nodes, gateways) = tokio::join!(
            members(&self.gateway.operators, network.operators.iter().map(|info| info.address).collect()),
            members(&self.gateway.key_nodes, network.key_nodes.iter().map(|info| info.address).collect()),
            members(&self.gateways, network.gateways.iter().map(|info| info.address).collect()),
        );
        let (operator_quorum, key_threshold) = (network.operators.threshold, network.key_nodes.threshold);
        Overview {
            operator_quorum,
            key_threshold,
            gateway: self.gateway.status(),
            operators,
            key_nodes,
            gateways,
        }
    }
}

async fn members(peers: &[Peer], addresses: Vec<Address>) -> Vec<Member> {
    let ask = async |peer: Peer| {
        let call = tokio::spawn(async move { peer.get("/v1/status", CALL_TIMEOUT).await });
        timeout(SHOWN_WITHIN, call).await.ok()?.ok()?.ok()
    };
    let bodies = join_all(peers.iter().cloned().map(ask)).await;
    let member = |(index, (body, address)): (usize, (Option<axum::body::Bytes>, _))| {
        let status = body.and_then(|body| serde_json::from_slice(&body).ok());
        Member { index, address, up: status.is_some(), status }
    };
    bodies.into_iter().zip(addresses).enumerate().map(member).collect()
}
