//! What a key node serves: shares and attestations to gateways, status and evidence to anyone.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use axum::http::Extensions;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use veilpay_node::{Caller, Context, Refusal, RouterExt, TimeShare};
use veilpay_protocol::Seat;
use veilpay_protocol::shares::AskShares;
use veilpay_protocol::wire::{self, Call};

use super::disk::Disk;
use super::service::{Service, Stats};
use crate::ceremony::KeyTrouble;
use crate::{Attendance, Spare};

/// Claims are open to anyone, so they get few threads, and none of those that serve shares.
const CLAIM_THREADS: usize = 2;

/// `GET /v1/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub index: usize,
    /// It has rebuilt its share of the active key.
    pub has_key: bool,
    /// It also keeps up with the ledger, and answers.
    pub ready: bool,
    /// The operators that it has a stream to. With fewer than their quorum, gateways must bring it every vote.
    pub operators_up: usize,
    /// By seat, whether each operator's votes arrive and agree. It is empty until the node has its key.
    #[serde(default)]
    pub operators: Vec<Attendance>,
    /// The seats that it would give to spares.
    #[serde(default)]
    pub marked: Vec<u32>,
    #[serde(default)]
    pub spares: Vec<Spare>,
    /// The operators against which `GET /v1/evidence` has a signed wrong vote.
    pub liars: BTreeSet<usize>,
    /// What is wrong with its dealing keys or their backup. It answers all the same.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trouble: Option<String>,
    #[serde(flatten)]
    pub stats: Stats,
}

pub struct Front {
    ctx: Context,
    index: usize,
    disk: Arc<Disk>,
    /// Empty until the node has its key share.
    service: Arc<OnceLock<Arc<Service>>>,
    trouble: KeyTrouble,
}

impl Front {
    pub fn new(
        ctx: Context,
        index: usize,
        disk: Arc<Disk>,
        service: Arc<OnceLock<Arc<Service>>>,
        trouble: KeyTrouble,
    ) -> Self {
        metrics::gauge!("veilpay_keynode_seat", "key_node" => index.to_string()).set(1);
        Self { ctx, index, disk, service, trouble }
    }

    pub fn router(self) -> Router {
        let for_claims = TimeShare::new("claims", CLAIM_THREADS, allowance);
        let front = Arc::new(self);
        let (for_shares, claims, disk) = (front.clone(), front.clone(), front.disk.clone());
        let shares = async move |request: Extensions, body: Bytes| {
            let shares = for_shares.service()?.answer(Caller::of(&request), body).await?;
            Ok::<_, Refusal>(wire::encode(&shares))
        };
        let claim = move |account, claim| {
            let service = claims.service();
            async move { service?.attest(account, claim).await }
        };
        let for_evidence = for_claims.clone();
        let evidence = async move |request: Extensions| {
            for_evidence
                .account(Caller::of(&request))
                .run(move || Ok(Json(disk.evidence()).into_response()))
                .await
        };
        Router::new()
            .route(AskShares::PATH, post(shares))
            .answer_metered(&for_claims, claim)
            .route("/v1/status", get(async move || Json(front.status())))
            .route("/v1/evidence", get(evidence))
    }

    fn service(&self) -> Result<Arc<Service>, Refusal> {
        let service = self.service.get().ok_or_else(|| Refusal::unavailable("the key is not active yet"))?;
        service.check_serving().map(|()| service.clone())
    }

    fn status(&self) -> Status {
        let (stats, operators_up, operators) = match self.service.get() {
            Some(it) => (it.stats(), it.operators_up.load(Relaxed), it.roll_call.attendance()),
            None => Default::default(),
        };
        Status {
            index: self.index,
            has_key: self.service.get().is_some(),
            ready: self.ctx.is_ready(),
            operators_up,
            operators,
            marked: self.service.get().map(|it| it.roll_call.marked()).unwrap_or_default(),
            spares: self.service.get().map(|it| it.roll_call.spares()).unwrap_or_default(),
            liars: self.disk.liars(&self.ctx.sitting()).collect(),
            trouble: self.trouble.get(),
            stats,
        }
    }
}

/// The percentage of a core for one seat. Operators and key nodes have no business here.
fn allowance(seat: Option<Seat>) -> u32 {
    match seat {
        Some(Seat::Gateway(_)) => 50,
        Some(Seat::Operator(_) | Seat::KeyNode(_)) => 1,
        None => 3,
    }
}
