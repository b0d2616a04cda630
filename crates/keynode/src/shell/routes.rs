//! What a key node serves: shares and attestations to gateways, status and evidence to anyone.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::http::Extensions;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};
use veilpay_node::{Account, Caller, Context, Paid, Refusal, RouterExt, TimeShare};
use veilpay_protocol::wire::{
    AskDirect, AskShares, Call, Claim, ClaimRefusal, MAX_ASK, MAX_WAIT_MS, ShareState,
};
use veilpay_protocol::{RequestId, Seat};

use super::disk::Disk;
use super::long_poll::{LongPoll, Question};
use super::service::Service;
use crate::{Asker, Stats};

/// Requests named by the calls that are being held for one gateway. Beyond it, a call is answered without waiting.
const HELD_FOR_A_GATEWAY: usize = 1 << 16;
const HELD_FOR_OTHERS: usize = 1 << 13;
const SHARE_THREADS: usize = 4;
/// Claims are open to anyone, so they get few threads, and none of those that serve shares.
const CLAIM_THREADS: usize = 2;
/// A claimant needed only a threshold of key nodes, so this one may be a moment behind.
const CLAIM_WAIT: Duration = Duration::from_millis(500);
const CLAIM_QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

/// `GET /v1/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub index: usize,
    /// It has rebuilt its share of the active key.
    pub has_key: bool,
    /// It has also caught up with the ledger, and answers.
    pub ready: bool,
    /// The operators against which `GET /v1/evidence` has a signed wrong vote.
    pub liars: BTreeSet<usize>,
    #[serde(flatten)]
    pub stats: Stats,
}

pub struct Front {
    ctx: Context,
    index: usize,
    disk: Arc<Disk>,
    /// Empty until the node has its key share.
    service: Arc<OnceLock<Arc<Service>>>,
    /// One for each gateway.
    held_for_gateways: Vec<Semaphore>,
    held_for_others: Semaphore,
}

impl Front {
    pub fn new(ctx: Context, index: usize, disk: Arc<Disk>, service: Arc<OnceLock<Arc<Service>>>) -> Self {
        let held_for_gateways =
            ctx.network.gateways.iter().map(|_| Semaphore::new(HELD_FOR_A_GATEWAY)).collect();
        Self {
            ctx,
            index,
            disk,
            service,
            held_for_gateways,
            held_for_others: Semaphore::new(HELD_FOR_OTHERS),
        }
    }

    pub fn router(self) -> Router {
        // Operators and key nodes have no business here.
        let for_shares = TimeShare::new("shares", SHARE_THREADS, |seat| match seat {
            Some(Seat::Gateway(_)) => 100,
            Some(Seat::Operator(_) | Seat::KeyNode(_)) => 1,
            None => 3,
        });
        let for_claims = TimeShare::new("claims", CLAIM_THREADS, |seat| match seat {
            Some(Seat::Gateway(_)) => 50,
            Some(Seat::Operator(_) | Seat::KeyNode(_)) => 1,
            None => 3,
        });
        let front = Arc::new(self);
        let (shares, direct, claims, disk) =
            (front.clone(), front.clone(), front.clone(), front.disk.clone());
        // Each exhibit may be a whole batch of votes.
        let for_evidence = for_claims.clone();
        let evidence = async move |request: Extensions| {
            for_evidence
                .account(Caller::of(&request))
                .run(move || Ok(Json(disk.evidence()).into_response()))
                .await
        };
        Router::new()
            .answer_metered(&for_shares, move |account, call| shares.clone().shares(account, call))
            .answer_metered(&for_shares, move |account, call| direct.clone().direct(account, call))
            .answer_metered(&for_claims, move |account, claim| claims.clone().claim(account, claim))
            .route("/v1/status", get(async move || Json(front.status())))
            .route("/v1/evidence", get(evidence))
    }

    async fn shares(self: Arc<Self>, account: Account, call: AskShares) -> Result<Paid<AskShares>, Refusal> {
        if call.requests.len() > MAX_ASK {
            return Err(Refusal::bad_call(format!("a call may name at most {MAX_ASK} requests")));
        }
        let questions = call.requests.into_iter().map(|(id, block)| (id, Question::OnLedger { block }));
        self.hold(account, questions, call.wait_ms).await
    }

    async fn direct(self: Arc<Self>, account: Account, call: AskDirect) -> Result<Paid<AskDirect>, Refusal> {
        let network = self.ctx.network.clone();
        let questions = call
            .requests
            .into_iter()
            .map(move |signed| (signed.request.id(&network), Question::Direct(signed.into())));
        self.hold(account, questions, call.wait_ms).await
    }

    async fn hold<C: Call<Reply = Vec<ShareState>>>(
        &self,
        account: Account,
        questions: impl ExactSizeIterator<Item = (RequestId, Question)> + Send + 'static,
        wait_ms: u64,
    ) -> Result<Paid<C>, Refusal> {
        let asker = asker(&account);
        let held = match asker {
            Asker::Gateway(index) => &self.held_for_gateways[index],
            Asker::Other => &self.held_for_others,
        };
        let room = held.try_acquire_many(questions.len() as u32);
        let wait = Duration::from_millis(if room.is_ok() { wait_ms.min(MAX_WAIT_MS) } else { 0 });
        LongPoll::run(self.service()?.clone(), account, asker, questions, wait).await
    }

    async fn claim(self: Arc<Self>, account: Account, claim: Claim) -> Result<Paid<Claim>, Refusal> {
        let (service, asker, deadline) =
            (self.service()?.clone(), asker(&account), Instant::now() + CLAIM_WAIT);
        let (id, block, mut waiter) =
            (claim.request, claim.block, service.waiters.register(vec![claim.request]));
        let attest = async {
            let job = loop {
                let service = service.clone();
                let look = move || Ok(service.node.lock().claimable(id, block, asker, service.now_ms()));
                let job = account.run(look).await?;
                if job != Err(ClaimRefusal::NotReady) || timeout_at(deadline, waiter.news()).await.is_err() {
                    break job;
                }
            };
            account.reply(move || Ok(job.and_then(|job| service.sealer.attest(&job, &claim)))).await
        };
        timeout(CLAIM_QUEUE_TIMEOUT, attest)
            .await
            .unwrap_or_else(|_| Ok(Paid::for_free(&Err(ClaimRefusal::Busy))))
    }

    fn service(&self) -> Result<&Arc<Service>, Refusal> {
        let service = self.service.get().ok_or_else(|| Refusal::unavailable("the key is not active yet"))?;
        if self.ctx.is_ready() {
            Ok(service)
        } else {
            Err(Refusal::unavailable("catching up with the ledger"))
        }
    }

    fn status(&self) -> Status {
        Status {
            index: self.index,
            has_key: self.service.get().is_some(),
            ready: self.ctx.is_ready(),
            liars: self.disk.evidence().iter().map(|exhibit| exhibit.operator).collect(),
            stats: self.service.get().map(|service| service.node.lock().stats()).unwrap_or_default(),
        }
    }
}

fn asker(account: &Account) -> Asker {
    match account.caller.seat() {
        Some(Seat::Gateway(index)) => Asker::Gateway(index),
        _ => Asker::Other,
    }
}
