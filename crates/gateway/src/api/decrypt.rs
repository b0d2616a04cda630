//! `POST /v1/decrypt`: a long poll on one request.

use std::time::Duration;

use tokio::time::{Instant, timeout, timeout_at};
use veilpay_protocol::gateway::{DecryptCall, DecryptReply, MAX_WAIT_MS, Problem, ProblemKind, Stage};
use veilpay_protocol::{RequestError, RequestId, SignedRequest, needed_grants};

use crate::Gateway;
use crate::desk::{Changes, Interest, Nodes, rate_limited};

/// How long a reply with enough answers waits for those of the other live key nodes. A spare answer saves the
/// reader a round trip when one of the others is wrong.
const LINGER: Duration = Duration::from_millis(20);
/// Even a caller that will not wait is told of a refusal, if the ledger answers within this.
const SCREENING_WAIT: Duration = Duration::from_secs(1);
/// A request that has just become final passes through stages too brief to be worth a reply.
const STAGE_SETTLING: Duration = Duration::from_millis(300);

pub async fn decrypt(gateway: &Gateway, call: DecryptCall) -> Result<DecryptReply, Problem> {
    let network = &gateway.ctx.network;
    let have: Nodes = call.have.iter().copied().collect();
    let need = call.need.unwrap_or(network.key_threshold.saturating_sub(have.len())).max(1);
    let interest = Interest { have, need };
    let started = Instant::now();
    let signed = SignedRequest { request: call.request, signature: call.signature, grants: call.grants };
    let (id, mut changes) = join(gateway, signed).await?;

    let mut deadline = started + Duration::from_millis(call.wait_ms.min(MAX_WAIT_MS));
    while let Some(view) = gateway.desk(|desk, _| desk.view(id, interest)) {
        let is_news = call.seen.is_some_and(|seen| seen != view.stage) && !view.is_unscreened;
        match view.stage {
            Stage::Ready if view.is_complete => break,
            Stage::Ready => deadline = deadline.min(Instant::now() + LINGER),
            Stage::Computing | Stage::TooFewKeyNodes if is_news => {
                deadline = deadline.min(Instant::now() + STAGE_SETTLING)
            }
            _ if is_news => break,
            _ => {}
        }
        let until = if view.is_unscreened { deadline.max(started + SCREENING_WAIT) } else { deadline };
        if !matches!(timeout_at(until, changes.changed()).await, Ok(Ok(()))) {
            break;
        }
    }
    gateway.desk(|desk, now_ms| match changes.borrow().clone() {
        Some(refusal) => Err(refusal),
        None => {
            Ok(desk.reply(id, interest, now_ms).expect("a request that is polled goes only by being refused"))
        }
    })
}

/// Returns once this caller's request is the open one, which takes a screening if it came with other grants.
async fn join(gateway: &Gateway, mut signed: SignedRequest) -> Result<(RequestId, Changes), Problem> {
    signed.check_sizes().map_err(problem)?;
    // Anyone could have added lists, and this gateway pays for each that it submits.
    signed.grants = needed_grants(&signed.request.handles, signed.grants);
    let id = signed.request.id(&gateway.ctx.network);
    loop {
        let (key, mut changes) = open(gateway, id, &signed)?;
        if key == id {
            return Ok((id, changes));
        }
        let settled = timeout(SCREENING_WAIT, changes.wait_for(Option::is_some)).await;
        match settled.map(|refusal| refusal.ok().and_then(|refusal| refusal.clone())) {
            Ok(Some(refusal)) => return Err(refusal),
            Ok(None) => {}
            Err(_) => return Err(rate_limited("the ledger is slow to answer", 100)),
        }
    }
}

/// The id hashes the whole request, so the signature of one that is open need not be checked again.
fn open(gateway: &Gateway, id: RequestId, signed: &SignedRequest) -> Result<(RequestId, Changes), Problem> {
    let rejoined = gateway.desk(|desk, now_ms| {
        let key = desk.key_of(id, &signed.grants);
        Some((key, desk.rejoin(key, now_ms)?))
    });
    if let Some(rejoined) = rejoined {
        return Ok(rejoined);
    }
    signed.verify(&gateway.ctx.network).map_err(problem)?;
    gateway.desk(|desk, now_ms| desk.open(id, signed.clone(), now_ms))
}

fn problem(error: RequestError) -> Problem {
    match error {
        RequestError::Handles(_) | RequestError::Grants => Problem::new(ProblemKind::Malformed, error),
        RequestError::Forged => Problem::new(ProblemKind::Forged, error),
    }
}
