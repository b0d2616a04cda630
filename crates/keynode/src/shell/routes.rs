//! What a key node serves: shares and attestations to gateways, status and evidence to anyone.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::routing::get;
use axum::{Json, Router};
use metrics::counter;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};
use veilpay_node::{Context, Refusal, RouterExt, take_turns};
use veilpay_protocol::Signature;
use veilpay_protocol::wire::{Answer, AskShares, Claim, ClaimRefusal, MAX_ASK, MAX_WAIT_MS, ShareState};

use super::disk::Disk;
use super::service::Service;
use crate::{KeyNode, Stats};

/// Requests named by all the calls that are being held. Beyond it, a call is answered without waiting.
const MAX_HELD_REQUESTS: usize = 1 << 17;
const MAX_REPLY_BYTES: usize = 16 << 20;
const MAX_QUEUED_CLAIMS: usize = 256;
/// Claims are open to anyone, so they get few threads, and none of those that seal answers.
const CLAIM_THREADS: usize = 2;
/// A claimant needed only a threshold of key nodes, so this one may be a moment behind.
const CLAIM_WAIT: Duration = Duration::from_millis(500);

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
    held_requests: Semaphore,
    queued_claims: Semaphore,
    claim_threads: Arc<Semaphore>,
}

impl Front {
    pub fn new(ctx: Context, index: usize, disk: Arc<Disk>, service: Arc<OnceLock<Arc<Service>>>) -> Self {
        Self {
            ctx,
            index,
            disk,
            service,
            held_requests: Semaphore::new(MAX_HELD_REQUESTS),
            queued_claims: Semaphore::new(MAX_QUEUED_CLAIMS),
            claim_threads: Arc::new(Semaphore::new(CLAIM_THREADS)),
        }
    }

    pub fn router(self) -> Router {
        let front = Arc::new(self);
        let (shares, claims, status, disk) =
            (front.clone(), front.clone(), front.clone(), front.disk.clone());
        let claims = Router::new().answer(move |claim: Claim| claims.clone().claim(claim));
        take_turns(claims, MAX_QUEUED_CLAIMS / 4)
            .answer(move |call: AskShares| shares.clone().shares(call))
            .route("/v1/status", get(async move || Json(status.status())))
            .route("/v1/evidence", get(async move || Json(disk.evidence())))
    }

    async fn shares(self: Arc<Self>, call: AskShares) -> Result<Vec<ShareState>, Refusal> {
        if call.requests.len() > MAX_ASK {
            return Err(Refusal::bad_call(format!("a call may name at most {MAX_ASK} requests")));
        }
        let room = self.held_requests.try_acquire_many(call.requests.len() as u32);
        let wait = Duration::from_millis(if room.is_ok() { call.wait_ms.min(MAX_WAIT_MS) } else { 0 });
        let newest_block = call.requests.iter().map(|&(_, block)| block).max().unwrap_or(0);
        let look = |node: &mut KeyNode, now_ms| {
            let states: Vec<_> =
                call.requests.iter().map(|&(id, block)| node.ask(id, block, now_ms)).collect();
            let has_answer = states.iter().any(|state| matches!(state, ShareState::Ready(_)));
            let is_hopeless = states.iter().all(|state| *state == ShareState::Unknown);
            let is_done = newest_block <= node.finalized() && (has_answer || is_hopeless);
            (states, is_done)
        };
        let mut states = self.watch(wait, look).await?;

        let (mut reply_bytes, mut released) = (0, 0);
        for state in &mut states {
            let ShareState::Ready(answer) = state else { continue };
            reply_bytes += size_bytes(answer);
            if reply_bytes > MAX_REPLY_BYTES {
                *state = ShareState::Computing;
            } else {
                released += 1;
            }
        }
        counter!("veilpay_keynode_released_total").increment(released);
        Ok(states)
    }

    async fn claim(self: Arc<Self>, claim: Claim) -> Result<Result<Vec<Signature>, ClaimRefusal>, Refusal> {
        let Ok(_place) = self.queued_claims.try_acquire() else { return Ok(Err(ClaimRefusal::Busy)) };
        let look = |node: &mut KeyNode, now_ms| {
            let job = node.claimable(claim.request, claim.block, now_ms);
            let is_done = job != Err(ClaimRefusal::NotReady);
            (job, is_done)
        };
        let job = match self.watch(CLAIM_WAIT, look).await? {
            Ok(job) => job,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let service = self.service()?.clone();
        // The permit goes with the work, which a caller cannot cancel by hanging up.
        let thread = self.claim_threads.clone().acquire_owned().await.map_err(Refusal::unavailable)?;
        let attest = move || {
            let _thread = thread;
            service.sealer.attest(&job, &claim)
        };
        tokio::task::spawn_blocking(attest).await.map_err(Refusal::unavailable)
    }

    /// Looks at the node each time that it makes progress, until `look` says that it is done or time is up.
    async fn watch<T>(
        &self,
        wait: Duration,
        look: impl Fn(&mut KeyNode, u64) -> (T, bool),
    ) -> Result<T, Refusal> {
        let deadline = Instant::now() + wait;
        let mut progress = self.service()?.progress.subscribe();
        loop {
            let service = self.service()?;
            let (seen, is_done) = look(&mut service.node.lock(), service.now_ms());
            if is_done
                || Instant::now() >= deadline
                || timeout_at(deadline, progress.changed()).await.is_err()
            {
                return Ok(seen);
            }
        }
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

fn size_bytes(answer: &Answer) -> usize {
    answer.ciphertexts.iter().chain([&answer.sealed]).map(|part| part.len()).sum()
}
