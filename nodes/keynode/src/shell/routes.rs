//! What a key node serves: shares and attestations to gateways, status and evidence to anyone.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::http::Extensions;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use veilpay_node::{Account, Caller, Context, Paid, Refusal, RouterExt, Subscriber, Subscribers, TimeShare};
use veilpay_protocol::wire::{Claim, ClaimRefusal};
use veilpay_protocol::{Class, PerClass, Seat};

use super::disk::Disk;
use super::machines::Serving;
use super::service::Service;
use super::streams::{self, caller_of};
use crate::ceremony::KeyTrouble;
use crate::{Attendance, Bounds, Stats};

/// Claims are open to anyone, so they get few threads, and none of those that serve shares.
const CLAIM_THREADS: usize = 2;
/// A claimant needed only a threshold of key nodes, so this one may not have its request yet. It looks this often.
const CLAIM_PAUSES_MS: [u64; 3] = [50, 150, 300];
const CLAIM_QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

/// `GET /v1/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub index: usize,
    /// It has rebuilt its share of the active key.
    pub has_key: bool,
    /// It also keeps up with the ledger, and answers.
    pub ready: bool,
    /// The operators that it has a stream to. With fewer than their quorum it can answer nothing new.
    pub operators_up: usize,
    /// By seat, whether each operator's votes arrive and agree. It is empty until the node has its key.
    #[serde(default)]
    pub operators: Vec<Attendance>,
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

    pub fn router(self, bounds: Bounds) -> Router {
        let for_claims = TimeShare::new("claims", CLAIM_THREADS, |seat| allowance(seat, 50));
        let threads = self.ctx.network.gateways.len() + 1;
        let for_wants = PerClass::new(|class| {
            let percent = match class {
                Class::Awaited => bounds.for_cores(25).min(100) as u32,
                Class::Covered => 100,
                Class::BestEffort => 5,
            };
            TimeShare::new(class.name(), threads, move |seat| allowance(seat, percent))
        });
        let front = Arc::new(self);
        let (shares, claims, disk) = (front.clone(), front.clone(), front.disk.clone());
        let subscribers = Subscribers::router(
            |seat| if seat.is_some() { 4 } else { 64 },
            move || shares.service().cloned(),
            move |service, subscriber: Subscriber<_>| {
                streams::serve(service, for_wants[subscriber.class].account(subscriber.caller), subscriber)
            },
        );
        let for_evidence = for_claims.clone();
        let evidence = async move |request: Extensions| {
            for_evidence
                .account(Caller::of(&request))
                .run(move || Ok(Json(disk.evidence()).into_response()))
                .await
        };
        subscribers
            .answer_metered(&for_claims, move |account, claim| claims.clone().claim(account, claim))
            .route("/v1/status", get(async move || Json(front.status().await)))
            .route("/v1/evidence", get(evidence))
    }

    async fn claim(self: Arc<Self>, account: Account, claim: Claim) -> Result<Paid<Claim>, Refusal> {
        let (service, caller) = (self.service()?.clone(), caller_of(&account));
        let (id, block) = (claim.request, claim.block);
        let look = async || {
            // Its turn is what keeps one caller's claims from filling the machine's queue.
            account.run(|| Ok(())).await?;
            let look = move |it: &mut Serving, now_ms| it.requests.claimable(id, block, caller, now_ms);
            Ok::<_, Refusal>(service.machines.serving.ask("claims", look).await)
        };
        let find = async {
            for pause_ms in CLAIM_PAUSES_MS {
                match look().await? {
                    Err(ClaimRefusal::NotReady) => sleep(Duration::from_millis(pause_ms)).await,
                    found => return Ok(found),
                }
            }
            look().await
        };
        let job = timeout(CLAIM_QUEUE_TIMEOUT, find).await.unwrap_or(Ok(Err(ClaimRefusal::Busy)))?;
        match job {
            Ok(job) => account.reply(move || Ok(service.sealer.attest(&job, &claim))).await,
            Err(refusal) => Ok(Paid::for_free(&Err(refusal))),
        }
    }

    fn service(&self) -> Result<&Arc<Service>, Refusal> {
        let service = self.service.get().ok_or_else(|| Refusal::unavailable("the key is not active yet"))?;
        if self.ctx.is_serving() {
            Ok(service)
        } else {
            Err(Refusal::unavailable("catching up with the ledger"))
        }
    }

    async fn status(&self) -> Status {
        let (stats, operators_up, operators) = match self.service.get() {
            Some(it) => {
                (it.stats().await, it.roll_call.operators_up(), it.roll_call.roll.lock().attendance())
            }
            None => Default::default(),
        };
        Status {
            index: self.index,
            has_key: self.service.get().is_some(),
            ready: self.ctx.is_ready(),
            operators_up,
            operators,
            liars: self.disk.liars().collect(),
            trouble: self.trouble.get(),
            stats,
        }
    }
}

/// The percentage of a core for one seat. Operators and key nodes have no business here.
fn allowance(seat: Option<Seat>, for_a_gateway: u32) -> u32 {
    match seat {
        Some(Seat::Gateway(_)) => for_a_gateway,
        Some(Seat::Operator(_) | Seat::KeyNode(_)) => 1,
        None => 3,
    }
}
