//! A gateway that keeps every call for as long as its client lets it, and passes nothing on.
//!
//! A request has no time-out, and while its call is open the honest gateways give this one a head start. So it says
//! "computing", which nobody can check, and never ends the reply.

use std::convert::Infallible;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep_until};
use veilpay_client::FIRST_TURN_TIMEOUT;
use veilpay_protocol::Handle;
use veilpay_protocol::frames::{Encoding, LineWriter};
use veilpay_protocol::gateway::{
    Ask, CLAIMS_PATH, DECRYPT_PATH, DecryptLine, DecryptUpdate, HANDLES_PATH, HandleStage, HandleStatus,
    Problem, ProblemKind, Stage,
};

use crate::conduct::Switch;

/// Time for the call and its reply to travel. A reply that came too late would free the client sooner.
const MARGIN: Duration = Duration::from_millis(300);

/// `None` for a call that no client's wait depends on, such as a health check.
pub async fn answer(
    switch: &Switch,
    path: &str,
    headers: &HeaderMap,
    call: &[u8],
    arrived: Instant,
) -> Option<Response> {
    let response = if path == DECRYPT_PATH {
        let repaired = switch.repaired();
        let call = Encoding::named(headers.get(header::CONTENT_TYPE)).decode_call(call).ok()?;
        let reads = if let Ask::Direct(direct) = &call.ask { direct.reads.len() } else { 1 };
        let mut writer = LineWriter::new(Encoding::named(headers.get(header::ACCEPT)));
        let line = move |read| {
            let update = DecryptUpdate { read, stage: Stage::Computing, block: None, answers: Vec::new() };
            Ok::<_, Infallible>(writer.write(DecryptLine::Update(update)))
        };
        let lines = stream::iter((0..reads as u8).map(line)).chain(stream::pending());
        return Some(Body::from_stream(lines.take_until(repaired)).into_response());
    } else if path == CLAIMS_PATH {
        let problem = Problem::new(ProblemKind::NotFinal, "the request is not final yet");
        (StatusCode::from_u16(problem.error.http_status()).ok()?, Json(problem)).into_response()
    } else {
        let handle = path.strip_prefix(HANDLES_PATH)?.strip_prefix('/')?.parse().ok()?;
        Json(queued(Handle(handle))).into_response()
    };
    sleep_until(arrived + FIRST_TURN_TIMEOUT - MARGIN).await;
    Some(response)
}

fn queued(handle: Handle) -> HandleStatus {
    HandleStatus {
        handle,
        stage: HandleStage::Queued,
        block: None,
        digest: None,
        votes: 0,
        rejected: false,
        ciphertext: None,
        proof: None,
        operators: Vec::new(),
    }
}
