//! JSON-RPC 2.0 itself: calls, batches and replies, whatever the methods and the transport.

use std::sync::Arc;

use futures::{StreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::error::RpcError;
use crate::budget::Charge;
use crate::json::Json;

const MAX_BATCH_CALLS: usize = 1_000;
const FULL_BATCH_REPLY_BYTES: usize = 256 << 20;
/// A batch needs nothing from the shared budget for this much, so large ones cannot keep small ones out.
const FREE_BATCH_REPLY_BYTES: usize = 256 << 10;
const CONCURRENT_CALLS: usize = 8;
/// Smaller results are copied into the reply, and not worth compressing.
const LARGE_RESULT_BYTES: usize = 2 << 10;

pub type Answer = Result<Arc<Json>, RpcError>;

pub fn answer(value: impl Serialize) -> Answer {
    Json::of(&value).map(Arc::new).map_err(RpcError::internal)
}

#[derive(Deserialize)]
pub struct Call {
    #[serde(default)]
    id: Value,
    pub method: String,
    #[serde(default)]
    params: Option<Vec<Box<RawValue>>>,
}

impl Call {
    /// A missing parameter reads as `null`, so optional ones are `Option`s.
    pub fn param<T: DeserializeOwned>(&self, position: usize) -> Result<T, RpcError> {
        let text = self.params.iter().flatten().nth(position).map_or("null", |raw| raw.get());
        serde_json::from_str(text)
            .map_err(|error| RpcError::invalid_params(format!("parameter {position}: {error}")))
    }
}

/// The text of a reply, in pieces, so that a large cached result is neither copied nor compressed again.
#[derive(Default)]
pub struct Reply {
    pieces: Vec<Arc<Json>>,
    tail: Vec<u8>,
    pieces_bytes: usize,
}

impl Reply {
    fn push(&mut self, id: &Value, answer: Answer) {
        self.tail.extend(format!(r#"{{"jsonrpc":"2.0","id":{id},"#).as_bytes());
        match answer {
            Ok(result) => {
                self.tail.extend(br#""result":"#);
                if result.text().len() < LARGE_RESULT_BYTES {
                    self.tail.extend_from_slice(result.text());
                } else {
                    self.pieces_bytes += self.tail.len() + result.text().len();
                    self.pieces.extend([Arc::new(Json::from_text(std::mem::take(&mut self.tail))), result]);
                }
            }
            Err(error) => self.tail.extend(format!(r#""error":{}"#, json!(error)).as_bytes()),
        }
        self.tail.push(b'}');
    }

    /// Errors count too: a revert can carry megabytes.
    fn size_bytes(&self) -> usize {
        self.pieces_bytes + self.tail.len()
    }

    pub fn failure(error: RpcError) -> Self {
        let mut reply = Self::default();
        reply.push(&Value::Null, Err(error));
        reply
    }

    pub fn into_pieces(mut self) -> Vec<Arc<Json>> {
        self.pieces.push(Arc::new(Json::from_text(self.tail)));
        self.pieces
    }
}

/// Answers one call or a batch. The calls of a batch run side by side, and are answered in order.
/// What an unfinished batch holds is added to `charge`.
pub async fn respond<F: Future<Output = Answer>>(
    request: &[u8],
    mut charge: Charge,
    handle: impl Fn(Call) -> F,
) -> Reply {
    let run = |raw: &RawValue| {
        let call = serde_json::from_str::<Call>(raw.get()).map_err(RpcError::invalid_request);
        let id = call.as_ref().map_or(Value::Null, |call| call.id.clone());
        let running = call.map(&handle);
        async move { (id, async { running?.await }.await) }
    };
    let mut reply = Reply::default();
    let request: &RawValue = match serde_json::from_slice(request) {
        Ok(request) => request,
        Err(error) => return Reply::failure(RpcError::parse(error)),
    };
    let Ok(batch) = serde_json::from_str::<Vec<&RawValue>>(request.get()) else {
        let (id, answer) = run(request).await;
        reply.push(&id, answer);
        return reply;
    };
    if !(1..=MAX_BATCH_CALLS).contains(&batch.len()) {
        return Reply::failure(RpcError::invalid_request(format!(
            "a batch has 1 to {MAX_BATCH_CALLS} calls"
        )));
    }

    let calls: Vec<_> = batch.into_iter().map(run).collect();
    let mut answers = stream::iter(calls).buffered(CONCURRENT_CALLS);
    let (mut separator, mut paid_bytes) = (b'[', FREE_BATCH_REPLY_BYTES);
    while let Some((id, answer)) = answers.next().await {
        if reply.size_bytes() > FULL_BATCH_REPLY_BYTES {
            return Reply::failure(RpcError::limit("the reply to this batch is too large"));
        }
        // A cached result is in memory anyway, and every follower asks for the same ones.
        let cached = answer.as_ref().ok().filter(|result| Arc::strong_count(result) > 1);
        paid_bytes += cached.map_or(0, |result| result.text().len());
        reply.tail.push(std::mem::replace(&mut separator, b','));
        reply.push(&id, answer);

        let owed_bytes = reply.size_bytes().saturating_sub(paid_bytes);
        if !charge.add(owed_bytes) {
            return Reply::failure(RpcError::limit("too many large batches at once; try again"));
        }
        paid_bytes += owed_bytes;
    }
    reply.tail.push(b']');
    reply
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;
    use crate::budget::Budget;

    /// How many of eight batches, each of ten results that take turns, are answered within 20 MB,
    /// which is one caller's half.
    async fn answered(result: impl Fn() -> Answer) -> usize {
        let batch = json!(vec![json!({"method": "any"}); 10]).to_string();
        let (budget, turn) = (Budget::new(40 << 20), tokio::sync::Mutex::new(()));
        let handle = |_| async {
            let _turn = turn.lock().await;
            tokio::task::yield_now().await;
            result()
        };
        let charge = || budget.charge_to([10, 0, 0, 1].into());
        let replies = join_all((0..8).map(|_| respond(batch.as_bytes(), charge(), handle))).await;
        assert_eq!(budget.free(), 40 << 20);
        replies.iter().filter(|reply| reply.size_bytes() > 10 << 20).count()
    }

    #[tokio::test]
    async fn unfinished_batches_share_one_budget_which_cached_results_do_not_use() {
        let large = || answer("x".repeat(1 << 20));
        assert!((1..8).contains(&answered(large).await));
        let cached = large().unwrap();
        assert_eq!(answered(|| Ok(cached.clone())).await, 8);
    }
}
