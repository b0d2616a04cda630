//! JSON-RPC 2.0 itself: calls, batches and replies, whatever the methods and the transport.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use veilpay_node::Hold;

use super::error::RpcError;
use crate::json::Json;

const MAX_BATCH_CALLS: usize = 1_000;
const FULL_BATCH_REPLY_BYTES: usize = 256 << 20;
/// A value of two bytes may take hundreds once it is parsed, so the size of a request says too little.
const MAX_VALUES: usize = 1 << 16;
/// What each value takes for as long as its call waits.
const VALUE_BYTES: usize = 64;
/// The state of a call that has begun.
const CALL_BYTES: usize = 2 << 10;
const CONCURRENT_CALLS: usize = 8;
/// Smaller results are copied into the reply, and not worth compressing.
const LARGE_RESULT_BYTES: usize = 2 << 10;
/// A list is charged in steps of this size while it grows.
const LIST_STEP_BYTES: usize = 1 << 20;

pub type Answer = Result<Arc<Json>, RpcError>;

pub fn answer(value: impl Serialize) -> Answer {
    Json::of(&value).map(Arc::new).map_err(RpcError::internal)
}

/// The call may have been carried out, so this must not read like a refusal.
fn full() -> RpcError {
    RpcError::internal("the node has no room for the reply; try again")
}

/// A result that can be many times the size of a block, so its caller is charged for it while it is being made.
pub struct List {
    text: Vec<u8>,
    hold: Hold,
}

impl List {
    pub fn new(hold: Hold) -> Self {
        Self { text: vec![b'['], hold }
    }

    pub fn push(&mut self, item: impl Serialize) -> Result<(), RpcError> {
        if self.text.len() > 1 {
            self.text.push(b',');
        }
        serde_json::to_writer(&mut self.text, &item).map_err(RpcError::internal)?;
        let whole_steps = self.text.len() / LIST_STEP_BYTES;
        self.hold.grow_to(whole_steps * LIST_STEP_BYTES).then_some(()).ok_or_else(full)
    }

    pub fn finish(mut self) -> Arc<Json> {
        self.text.push(b']');
        Arc::new(Json::from_text(self.text))
    }
}

#[derive(Deserialize)]
pub struct Call {
    /// It is only ever repeated, so it is never parsed.
    id: Option<Box<RawValue>>,
    pub method: String,
    params: Option<Vec<Box<RawValue>>>,
}

impl Call {
    /// The size of the parameters' text.
    pub fn size_bytes(&self) -> usize {
        self.params.iter().flatten().map(|raw| raw.get().len()).sum()
    }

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
    paid: Paid,
}

/// Keeps the caller charged for the results in a reply.
#[derive(Default)]
pub struct Paid {
    large: Vec<Bytes>,
    small: Vec<Hold>,
}

impl Paid {
    /// `None` if there is no room. A large result may be a cached one, which counts once however many wait for it.
    fn for_answer(answer: &Answer, mut hold: Hold) -> Option<Self> {
        // What is copied into the reply lies in a buffer that doubles.
        let copied_bytes = match answer {
            Ok(result) if result.text().len() >= LARGE_RESULT_BYTES => {
                return Some(Self { large: vec![hold.keep(result.text().clone())?], small: Vec::new() });
            }
            Ok(result) => result.text().len(),
            Err(error) => error.size_bytes(),
        };
        hold.take(2 * copied_bytes).then(|| Self { large: Vec::new(), small: vec![hold] })
    }
}

impl Reply {
    fn push(&mut self, id: Option<&RawValue>, answer: Answer, paid: Paid) {
        let id = id.map_or("null", RawValue::get);
        self.paid.large.extend(paid.large);
        self.paid.small.extend(paid.small);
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
            Err(error) => {
                self.tail.extend(br#""error":"#);
                serde_json::to_writer(&mut self.tail, &error).expect("an error is plain data");
            }
        }
        self.tail.push(b'}');
    }

    /// Errors count too: a revert can carry megabytes.
    fn size_bytes(&self) -> usize {
        self.pieces_bytes + self.tail.len()
    }

    pub fn failure(error: RpcError) -> Self {
        let mut reply = Self::default();
        reply.push(None, Err(error), Paid::default());
        reply
    }

    pub fn into_pieces(mut self) -> (Vec<Arc<Json>>, Paid) {
        self.pieces.push(Arc::new(Json::from_text(self.tail)));
        (self.pieces, self.paid)
    }
}

/// At least as many as the values in `json`. An escape or an unusual character counts too, since an error that quotes
/// it is several times as long.
fn count_values(json: &[u8]) -> usize {
    json.iter().filter(|byte| matches!(byte, b',' | b'[' | b'{' | b'\\' | 0x7f..)).count()
}

/// Answers one call or a batch. The calls of a batch run side by side, and are answered in order.
/// Each result is charged to `hold`'s connection from the moment at which it exists.
pub async fn respond<F: Future<Output = Answer>>(
    request: &[u8],
    mut hold: Hold,
    handle: impl Fn(Call) -> F,
) -> Reply {
    let values = count_values(request);
    if values > MAX_VALUES {
        return Reply::failure(RpcError::invalid_request(format!("a request may have {MAX_VALUES} values")));
    }
    if !hold.take(values * VALUE_BYTES) {
        return Reply::failure(full());
    }
    let (hold, handle) = (&hold, &handle);
    let run = |raw: &RawValue| {
        let mut call = serde_json::from_str::<Call>(raw.get()).map_err(RpcError::invalid_request);
        let id = call.as_mut().ok().and_then(|call| call.id.take());
        async move {
            let mut running = hold.another();
            if !running.take(CALL_BYTES) {
                return (id, None);
            }
            let answer = async { handle(call?).await }.await;
            let paid = Paid::for_answer(&answer, hold.another());
            (id, paid.map(|paid| (answer, paid)))
        }
    };
    let mut reply = Reply::default();
    let request: &RawValue = match serde_json::from_slice(request) {
        Ok(request) => request,
        Err(error) => return Reply::failure(RpcError::parse(error)),
    };
    let Ok(batch) = serde_json::from_str::<Vec<&RawValue>>(request.get()) else {
        let (id, answered) = run(request).await;
        let (answer, paid) = answered.unwrap_or_else(|| (Err(full()), Paid::default()));
        reply.push(id.as_deref(), answer, paid);
        return reply;
    };
    if !(1..=MAX_BATCH_CALLS).contains(&batch.len()) {
        return Reply::failure(RpcError::invalid_request(format!(
            "a batch has 1 to {MAX_BATCH_CALLS} calls"
        )));
    }

    let mut answers = stream::iter(0..batch.len()).map(|at| run(batch[at])).buffered(CONCURRENT_CALLS);
    let mut separator = b'[';
    while let Some((id, answered)) = answers.next().await {
        if reply.size_bytes() > FULL_BATCH_REPLY_BYTES {
            return Reply::failure(RpcError::limit("the reply to this batch is too large"));
        }
        let Some((answer, paid)) = answered else { return Reply::failure(full()) };
        reply.tail.push(std::mem::replace(&mut separator, b','));
        reply.push(id.as_deref(), answer, paid);
    }
    reply.tail.push(b']');
    reply
}
