//! `POST /v1/decrypt`: a long poll on one request.

use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use veilpay_protocol::gateway::{DecryptCall, DecryptReply, MAX_WAIT_MS, Problem, ProblemKind, Stage};
use veilpay_protocol::{RequestError, RequestId, SignedRequest};

use crate::Gateway;
use crate::desk::{Changes, Interest, Nodes};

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
    let (id, mut changes) =
        join(gateway, SignedRequest { request: call.request, signature: call.signature })?;

    let started = Instant::now();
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

/// The id hashes the whole request, so the signature of one that is open need not be checked again.
fn join(gateway: &Gateway, signed: SignedRequest) -> Result<(RequestId, Changes), Problem> {
    let id = signed.request.id(&gateway.ctx.network);
    if let Some(changes) = gateway.desk(|desk, now_ms| desk.rejoin(id, now_ms)) {
        return Ok((id, changes));
    }
    signed.verify(&gateway.ctx.network).map_err(|error| match error {
        RequestError::Handles(_) => Problem::new(ProblemKind::Malformed, error),
        RequestError::Forged => Problem::new(ProblemKind::Forged, error),
    })?;
    Ok((id, gateway.desk(|desk, now_ms| desk.open(id, signed, now_ms))?))
}
