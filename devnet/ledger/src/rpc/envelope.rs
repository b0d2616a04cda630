//! JSON-RPC 2.0 itself: calls, batches and replies, whatever the methods and the transport.

use std::io::{self, Write};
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
/// A list is written, and charged while it grows, in pieces of this size.
const LIST_PIECE_BYTES: usize = 1 << 20;

pub type Answer = Result<Text, RpcError>;

/// The text of a result, in pieces.
pub struct Text {
    pieces: Vec<Arc<Json>>,
    /// A list's part of the room for long results.
    long_result: Option<Hold>,
}

impl Text {
    fn size_bytes(&self) -> usize {
        self.pieces.iter().map(|piece| piece.text().len()).sum()
    }
}

impl From<Vec<Arc<Json>>> for Text {
    fn from(pieces: Vec<Arc<Json>>) -> Self {
        Self { pieces, long_result: None }
    }
}

pub fn answer(value: impl Serialize) -> Answer {
    Json::of(&value).map(|json| vec![Arc::new(json)].into()).map_err(RpcError::internal)
}

/// The call may have been carried out, so this must not read like a refusal.
fn full() -> RpcError {
    RpcError::internal("the node has no room for the reply; try again")
}

/// A result that can be many times the size of a block, so its caller is charged for it while it is being made.
///
/// It is written in pieces of one size. A single buffer would double as it grew, and the allocator would keep the
/// ones that it had outgrown, at nobody's charge.
pub struct List {
    full_pieces: Vec<Vec<u8>>,
    piece: Vec<u8>,
    is_empty: bool,
    /// Until the list is finished, and the reply pays for it.
    bytes: Hold,
    /// Until the reply has been sent.
    result: Hold,
}

impl List {
    pub fn new(hold: Hold) -> Self {
        Self {
            full_pieces: Vec::new(),
            piece: vec![b'['],
            is_empty: true,
            result: hold.another(),
            bytes: hold,
        }
    }

    pub fn push(&mut self, item: impl Serialize) -> Result<(), RpcError> {
        if !std::mem::take(&mut self.is_empty) {
            self.write_all(b",").map_err(|_| full())?;
        }
        serde_json::to_writer(self, &item)
            .map_err(|error| if error.is_io() { full() } else { RpcError::internal(error) })
    }

    pub fn finish(mut self) -> Answer {
        self.write_all(b"]").map_err(|_| full())?;
        let pieces = self.full_pieces.into_iter().chain([self.piece]);
        let pieces = pieces.map(|text| Arc::new(Json::from_text(text))).collect();
        Ok(Text { pieces, long_result: Some(self.result) })
    }
}

impl Write for List {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        if self.piece.len() == LIST_PIECE_BYTES {
            // The bytes come first, since a connection that still counted as small would displace any other.
            if !(self.bytes.take(LIST_PIECE_BYTES) && self.result.count_as_result(LIST_PIECE_BYTES)) {
                return Err(io::ErrorKind::OutOfMemory.into());
            }
            self.full_pieces.push(std::mem::replace(&mut self.piece, Vec::with_capacity(LIST_PIECE_BYTES)));
        }
        let taken = text.len().min(LIST_PIECE_BYTES - self.piece.len());
        self.piece.extend_from_slice(&text[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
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

    /// The same call, for another node.
    pub fn to_request(&self) -> serde_json::Result<String> {
        let (method, params) = (serde_json::to_string(&self.method)?, serde_json::to_string(&self.params)?);
        Ok(format!(r#"{{"jsonrpc":"2.0","id":0,"method":{method},"params":{params}}}"#))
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
    /// Each with its text as it is charged, if it is part of a result.
    pieces: Vec<(Arc<Json>, Option<Bytes>)>,
    tail: Vec<u8>,
    pieces_bytes: usize,
    small_results: Vec<Hold>,
    long_results: Vec<Hold>,
}

/// The end of a reply. Its long results count as such until that has been sent, in whatever form.
struct LastChunk {
    bytes: Bytes,
    _long_results: Vec<Hold>,
}

impl AsRef<[u8]> for LastChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Keeps the caller charged for a result.
#[derive(Default)]
struct Paid {
    large: Vec<Bytes>,
    small: Option<Hold>,
}

impl Paid {
    /// `None` if there is no room. A large result may be a cached one, which counts once however many wait for it.
    fn for_answer(answer: &Answer, mut hold: Hold) -> Option<Self> {
        // What is copied into the reply lies in a buffer that doubles.
        let copied_bytes = match answer {
            Ok(result) if result.size_bytes() >= LARGE_RESULT_BYTES => {
                let large = result.pieces.iter().map(|piece| hold.keep(piece.text().clone()));
                return Some(Self { large: large.collect::<Option<_>>()?, small: None });
            }
            Ok(result) => result.size_bytes(),
            Err(error) => error.size_bytes(),
        };
        hold.take(2 * copied_bytes).then(|| Self { large: Vec::new(), small: Some(hold) })
    }
}

impl Reply {
    fn push(&mut self, id: Option<&RawValue>, answer: Answer, paid: Paid) {
        let id = id.map_or("null", RawValue::get);
        self.small_results.extend(paid.small);
        self.tail.extend(format!(r#"{{"jsonrpc":"2.0","id":{id},"#).as_bytes());
        match answer {
            Ok(result) => {
                self.tail.extend(br#""result":"#);
                if result.size_bytes() < LARGE_RESULT_BYTES {
                    result.pieces.iter().for_each(|piece| self.tail.extend_from_slice(piece.text()));
                } else {
                    self.pieces_bytes += self.tail.len() + result.size_bytes();
                    self.end_piece();
                    self.pieces.extend(result.pieces.into_iter().zip(paid.large.into_iter().map(Some)));
                    self.long_results.extend(result.long_result);
                }
            }
            Err(error) => {
                self.tail.extend(br#""error":"#);
                serde_json::to_writer(&mut self.tail, &error).expect("an error is plain data");
            }
        }
        self.tail.push(b'}');
    }

    fn end_piece(&mut self) {
        self.pieces.push((Arc::new(Json::from_text(std::mem::take(&mut self.tail))), None));
    }

    pub fn has_large_result(&self) -> bool {
        !self.pieces.is_empty()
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

    /// What is to be sent, each chunk charged until it is dropped. `None` if there is no room.
    ///
    /// A piece is let go as soon as its frame is charged, so a reply is never held both ways at once.
    pub fn into_chunks(mut self, hold: &Hold, zstd: bool) -> Option<Vec<Bytes>> {
        self.end_piece();
        let chunks = self.pieces.into_iter().map(|(piece, charged_text)| {
            if zstd {
                hold.keep(piece.zstd_frame().ok()?)
            } else {
                charged_text.or_else(|| hold.keep(piece.text().clone()))
            }
        });
        let mut chunks: Vec<Bytes> = chunks.collect::<Option<_>>()?;
        let last = LastChunk { bytes: chunks.pop()?, _long_results: self.long_results };
        chunks.push(Bytes::from_owner(last));
        Some(chunks)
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
