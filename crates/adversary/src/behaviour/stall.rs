//! A gateway that answers every call just inside the client's time-out, and passes nothing on.
//!
//! It names a block, waits for that block's finality, and then computes for ever.

use std::num::NonZeroUsize;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use alloy_primitives::U64;
use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use lru::LruCache;
use serde_json::json;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};
use veilpay_chain::Rpc;
use veilpay_client::{FIRST_TURN_TIMEOUT, POLL_GRACE};
use veilpay_protocol::gateway::{
    CLAIMS_PATH, DECRYPT_PATH, DecryptCall, DecryptReply, HANDLES_PATH, HandleStage, HandleStatus,
    MAX_WAIT_MS, Problem, ProblemKind, Stage,
};
use veilpay_protocol::{Handle, RequestId};
use veilpay_scenario::FINALITY_BLOCKS;

use super::Signer;

/// Time for the call and its reply to travel. A reply that came too late would free the client sooner.
const MARGIN: Duration = Duration::from_millis(300);
const REMEMBERED_REQUESTS: NonZeroUsize = NonZeroUsize::new(1 << 16).unwrap();
const HEAD_MAX_AGE: Duration = Duration::from_millis(250);

pub struct Staller {
    signer: Arc<OnceLock<Signer>>,
    ledger: Rpc,
    story: Mutex<Story>,
}

struct Story {
    head: u64,
    head_read_at: Option<Instant>,
    /// The block that each request was said to be in.
    blocks: LruCache<RequestId, u64>,
}

impl Staller {
    pub fn new(signer: Arc<OnceLock<Signer>>, ledger: &Rpc) -> Self {
        let story = Story { head: 0, head_read_at: None, blocks: LruCache::new(REMEMBERED_REQUESTS) };
        Self { signer, ledger: ledger.with_timeout(HEAD_MAX_AGE), story: Mutex::new(story) }
    }

    /// `None` for a call that no client's wait depends on, such as a health check.
    pub async fn answer(&self, path: &str, call: &[u8], arrived: Instant) -> Option<Response> {
        let (timeout, response) = if path == DECRYPT_PATH {
            let call: DecryptCall = serde_json::from_slice(call).ok()?;
            let reply = self.progress(call.request.id(&self.signer.get()?.network)).await;
            (Duration::from_millis(call.wait_ms.min(MAX_WAIT_MS)) + POLL_GRACE, Json(reply).into_response())
        } else if path == CLAIMS_PATH {
            let problem = Problem::new(ProblemKind::NotFinal, "the request is not final yet");
            (
                FIRST_TURN_TIMEOUT,
                (StatusCode::from_u16(problem.error.http_status()).ok()?, Json(problem)).into_response(),
            )
        } else {
            let handle = path.strip_prefix(HANDLES_PATH)?.strip_prefix('/')?.parse().ok()?;
            (FIRST_TURN_TIMEOUT, Json(queued(Handle(handle))).into_response())
        };
        sleep_until(arrived + timeout - MARGIN).await;
        Some(response)
    }

    async fn progress(&self, id: RequestId) -> DecryptReply {
        let mut story = self.story.lock().await;
        if story.head_read_at.is_none_or(|at| at.elapsed() > HEAD_MAX_AGE) {
            let head = self.ledger.request::<U64>("eth_blockNumber", json!([])).await;
            story.head = head.map_or(story.head, |head| head.to());
            story.head_read_at = Some(Instant::now());
        }
        let head = story.head;
        let block = *story.blocks.get_or_insert(id, || head + 1);
        let stage = if head < block + FINALITY_BLOCKS { Stage::NotFinal } else { Stage::Computing };
        DecryptReply { id, stage, block: Some(block), answers: Vec::new() }
    }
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
