//! A thin JSON-RPC client. Every call has a time-out and every reply a size limit.

mod downloads;
mod error;
mod eth;
mod headers;
mod in_flight;
mod replicas;

use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::Url;
use reqwest::header::CONTENT_ENCODING;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use downloads::Downloads;
pub use error::{Rejection, Revert, RpcError};
pub use eth::Tag;
use headers::Furthest;
pub use headers::Header;
use in_flight::InFlight;
pub use replicas::without_logins;
use replicas::{Heard, Replicas};

use crate::{FinalHashes, MAX_FORK_BLOCKS};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(15);
/// The least that a read is given before it is sent again on another connection.
const MIN_PATIENCE: Duration = Duration::from_secs(1);
/// What a caller in a hurry must still allow for a connection. Connecting has no deadline of its own.
const TIME_TO_CONNECT: Duration = Duration::from_secs(2);
/// After a silent cut each pooled connection costs a read its patience, so none is kept for long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// Erigon and hosted endpoints refuse longer batches.
const MAX_BATCH_CALLS: usize = 100;
const MAX_REPLY_BYTES: usize = 512 << 20;
/// Longer replies are parsed on a blocking thread, so that a full block never stalls the runtime.
const INLINE_PARSE_BYTES: usize = 16 << 10;
/// How often a read is repeated in the hope of a backend that is not stale. With half of them stale, one read in
/// 30 million gives up. The pauses add up to 138 ms.
const RETRIES_WHILE_MISSING: u32 = 24;
/// Over a slow link it stops after this long, and so many. The block may be gone for good, and the caller needs time
/// to move to a newer one.
const MISSING_FOR: Duration = Duration::from_secs(5);
const LEAST_RETRIES: u32 = 4;
const RETRY_PAUSE_STEP: Duration = Duration::from_micros(500);

/// A ledger's endpoint, or those of its replicas. Clones share their connections, and a limit on the calls in flight.
#[derive(Clone, Debug)]
pub struct Rpc {
    endpoint: Arc<Endpoint>,
    in_flight: Arc<InFlight>,
    timeout: Duration,
    /// Whether a reply that is marked stale may stand for the present state.
    takes_stale: bool,
    shares_downloads: bool,
    /// For how long a read is repeated that every endpoint has refused as busy. A node has loops of its own for that.
    outage: Duration,
}

#[derive(Debug)]
struct Endpoint {
    replicas: Replicas,
    http: reqwest::Client,
    /// Cleared once the endpoint turns out not to serve `debug_getRawReceipts`.
    has_raw_receipts: AtomicBool,
    /// Set once it has served that, so that a later refusal is known to be of the block.
    gave_raw_receipts: AtomicBool,
    /// Cleared once it turns out not to serve `ledger_getFinalizedHash`.
    has_final_hashes: AtomicBool,
    final_hashes: FinalHashes,
    downloads: Downloads,
    furthest: Mutex<Furthest>,
    /// How long the last reply took to begin.
    latency_ms: AtomicU64,
    received_bytes: AtomicU64,
    /// The mark of the restore that most endpoints have shown, or zero, and when to ask those again that were silent.
    restore_mark: Mutex<(u64, Option<Instant>)>,
}

#[derive(Deserialize)]
struct Envelope<T> {
    id: Option<usize>,
    result: Option<T>,
    error: Option<Rejection>,
}

impl<T> Envelope<T> {
    fn open(self) -> Result<Option<T>, RpcError> {
        match self.error.map(RpcError::from) {
            None => Ok(self.result),
            Some(RpcError::Missing) => Ok(None),
            Some(error) => Err(error),
        }
    }
}

/// The answer to one call, or to a batch.
trait Reply {
    /// Whether it has an error that another replica may not have.
    fn blames_the_endpoint(&self) -> bool {
        self.has(Rejection::blames_the_endpoint)
    }

    fn has(&self, test: fn(&Rejection) -> bool) -> bool;
}

impl<T> Reply for Envelope<T> {
    fn has(&self, test: fn(&Rejection) -> bool) -> bool {
        self.error.as_ref().is_some_and(test)
    }
}

impl<T> Reply for Vec<Envelope<T>> {
    fn has(&self, test: fn(&Rejection) -> bool) -> bool {
        self.iter().any(|it| it.has(test))
    }
}

impl Rpc {
    /// Takes one URL, or several with commas between them. Makes no connection yet, so it fails only on a malformed URL.
    pub fn new(url: impl AsRef<str>) -> Result<Self, RpcError> {
        let replicas = Replicas::parse(url.as_ref())?;
        let http = veilpay_transport::http::builder().pool_idle_timeout(IDLE_TIMEOUT).build()?;
        let endpoint = Endpoint {
            replicas,
            http,
            has_raw_receipts: AtomicBool::new(true),
            gave_raw_receipts: AtomicBool::new(false),
            has_final_hashes: AtomicBool::new(true),
            final_hashes: FinalHashes::new(MAX_FORK_BLOCKS),
            downloads: Downloads::default(),
            furthest: Mutex::default(),
            latency_ms: AtomicU64::new(0),
            received_bytes: AtomicU64::new(0),
            restore_mark: Mutex::default(),
        };
        Ok(Self {
            endpoint: Arc::new(endpoint),
            in_flight: Arc::default(),
            timeout: DEFAULT_TIMEOUT,
            takes_stale: false,
            shares_downloads: false,
            outage: Duration::ZERO,
        })
    }

    /// The same endpoint, with another time-out for each call.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// The same endpoint, for somebody who waits no longer than `timeout` for anything. A call still gets the time to
    /// connect and to be sent again, and a read outlasts an outage of that length.
    pub fn within(&self, timeout: Duration) -> Self {
        let outage = TIME_TO_CONNECT + MIN_PATIENCE;
        Self { timeout: timeout.max(outage).min(self.timeout), outage, ..self.clone() }
    }

    /// The same endpoint, for a caller that must never wait behind the calls of this one's clones.
    pub fn with_own_limit(&self) -> Self {
        Self { in_flight: Arc::default(), ..self.clone() }
    }

    /// For a follower. It waits behind nobody's calls, but does wait for a block that another follower is reading.
    pub(crate) fn for_following(&self) -> Self {
        Self { shares_downloads: true, ..self.with_own_limit() }
    }

    /// The endpoint that is in use now.
    pub fn url(&self) -> &Url {
        self.endpoint.replicas.url(self.endpoint.replicas.current())
    }

    /// The size of all replies' bodies that this and its clones have received, as they were sent.
    pub fn received_bytes(&self) -> u64 {
        self.endpoint.received_bytes.load(Ordering::Relaxed)
    }

    /// Calls any method. A `null` result, or a block that the backend lacks, is `None`.
    pub async fn request_optional<T>(&self, method: &str, params: Value) -> Result<Option<T>, RpcError>
    where
        T: DeserializeOwned + Send + 'static,
    {
        self.post::<Envelope<T>>(method, &message(0, method, params)).await?.open()
    }

    /// Calls any method that must have a result.
    pub async fn request<T>(&self, method: &str, params: Value) -> Result<T, RpcError>
    where
        T: DeserializeOwned + Send + 'static,
    {
        self.request_optional(method, params).await?.ok_or(RpcError::Missing)
    }

    /// Calls a method that has a fallback. The inner error is a refusal of whatever code.
    async fn request_if_served<T>(&self, method: &str, params: Value) -> Result<Result<T, RpcError>, RpcError>
    where
        T: DeserializeOwned + Send + 'static,
    {
        match self.post::<Envelope<T>>(method, &message(0, method, params)).await {
            Ok(Envelope { error: Some(rejection), .. }) => Ok(Err(rejection.into())),
            Ok(Envelope { result, .. }) => result.map(Ok).ok_or(RpcError::Missing),
            Err(error @ RpcError::Unreachable(_)) if error.may_lack_the_method() => Ok(Err(error)),
            Err(error) => Err(error),
        }
    }

    /// Makes several calls of one method in one round trip. Results are in the order of `params`.
    pub async fn batch<T>(&self, method: &str, params: Vec<Value>) -> Result<Vec<Option<T>>, RpcError>
    where
        T: DeserializeOwned + Send + 'static,
    {
        let mut params = params.into_iter();
        let parts = std::iter::from_fn(|| {
            Some(params.by_ref().take(MAX_BATCH_CALLS).collect::<Vec<_>>()).filter(|part| !part.is_empty())
        });
        let parts: Vec<_> = parts.map(|part| self.short_batch(method, part)).collect();
        Ok(futures::future::try_join_all(parts).await?.into_iter().flatten().collect())
    }

    async fn short_batch<T>(&self, method: &str, params: Vec<Value>) -> Result<Vec<Option<T>>, RpcError>
    where
        T: DeserializeOwned + Send + 'static,
    {
        let count = params.len();
        let calls = params.into_iter().enumerate().map(|(id, params)| message(id, method, params)).collect();
        let mut replies: Vec<Envelope<T>> = self.post(method, &Value::Array(calls)).await?;
        replies.sort_by_key(|reply| reply.id);
        if !replies.iter().map(|reply| reply.id).eq((0..count).map(Some)) {
            return Err(RpcError::malformed("the replies of a batch do not match its calls"));
        }
        let open = |reply: Envelope<T>| match reply.open() {
            // Whoever batches these repeats each that has no answer.
            Err(error) if method == "eth_call" && error.may_lack_the_block() => Ok(None),
            outcome => outcome,
        };
        replies.into_iter().map(open).collect()
    }

    /// How long silence means nothing, going by how slow the endpoint has been.
    pub(crate) fn patience(&self) -> Duration {
        MIN_PATIENCE + 2 * Duration::from_millis(self.endpoint.latency_ms.load(Ordering::Relaxed))
    }

    async fn receive<T: DeserializeOwned + Send + 'static>(
        &self,
        method: &str,
        Heard { mut response, was_repeated, .. }: Heard,
    ) -> Result<T, RpcError> {
        let status = response.status();
        let compressed = response.headers().get(CONTENT_ENCODING).is_some_and(|encoding| encoding == "zstd");
        let mut bytes = Vec::new();
        while let Some(chunk) = self.in_time(response.chunk()).await? {
            self.endpoint.received_bytes.fetch_add(chunk.len() as u64, Ordering::Relaxed);
            if bytes.len() + chunk.len() > MAX_REPLY_BYTES {
                return Err(RpcError::malformed("the reply is too long"));
            }
            bytes.extend_from_slice(&chunk);
        }
        // An earlier endpoint may have taken the transaction, so a later one's refusal proves nothing.
        let is_refusal =
            || parse::<Envelope<IgnoredAny>>(&bytes, compressed).is_ok_and(|reply| reply.error.is_some());
        if was_repeated && !is_read(method) && is_refusal() {
            return Err(RpcError::TimedOut);
        }
        let parsed = if bytes.len() <= INLINE_PARSE_BYTES {
            parse(&bytes, compressed)
        } else {
            off_thread(move || parse(&bytes, compressed)).await
        };
        match parsed {
            Err(_) if !status.is_success() => Err(RpcError::Unreachable(format!("HTTP {status}"))),
            parsed => parsed,
        }
    }

    /// The time-out is on silence, not on the whole call: a full block on a slow link must still arrive.
    async fn in_time<T>(&self, step: impl Future<Output = reqwest::Result<T>>) -> Result<T, RpcError> {
        Ok(timeout(self.timeout, step).await.map_err(|_| RpcError::TimedOut)??)
    }
}

/// Repeats a read while it finds nothing, since the next call may reach a backend that is further along.
pub async fn until_found<T, F>(read: impl Fn() -> F) -> Result<T, RpcError>
where
    F: Future<Output = Result<T, RpcError>>,
{
    let deadline = Instant::now() + MISSING_FOR;
    for retry in 0..RETRIES_WHILE_MISSING {
        match read().await {
            Err(error)
                if error.may_lack_the_block() && (retry < LEAST_RETRIES || Instant::now() < deadline) => {}
            outcome => return outcome,
        }
        sleep(RETRY_PAUSE_STEP * retry).await;
    }
    read().await
}

fn is_read(method: &str) -> bool {
    ["eth_get", "debug_get", "ledger_get", "eth_call", "eth_chainId", "eth_estimateGas", "eth_simulate"]
        .iter()
        .any(|read| method.starts_with(read))
}

fn message(id: usize, method: &str, params: Value) -> Value {
    json!({ "jsonrpc": "2.0", "id": id, "method": method, "params": params })
}

fn parse<T: DeserializeOwned>(bytes: &[u8], compressed: bool) -> Result<T, RpcError> {
    if !compressed {
        return serde_json::from_slice(bytes).map_err(RpcError::malformed);
    }
    // Growing into the size instead would allocate a full block's receipts three times over.
    let mut plain = Vec::with_capacity(stated_size(bytes).min(MAX_REPLY_BYTES as u64) as usize);
    zstd::Decoder::with_buffer(bytes)
        .and_then(|decoder| decoder.take(MAX_REPLY_BYTES as u64).read_to_end(&mut plain))
        .map_err(RpcError::malformed)?;
    serde_json::from_slice(&plain).map_err(RpcError::malformed)
}

/// What the frames say that they hold. The ledger sends a result in frames of its own, between those of its envelope.
fn stated_size(mut frames: &[u8]) -> u64 {
    let mut total = 0_u64;
    while let Ok(Some(size)) = zstd::zstd_safe::get_frame_content_size(frames)
        && let Ok(length) = zstd::zstd_safe::find_frame_compressed_size(frames)
    {
        (total, frames) = (total.saturating_add(size), &frames[length..]);
    }
    total
}

/// Runs CPU-heavy decoding away from the async threads.
pub(crate) async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, RpcError> + Send + 'static,
) -> Result<T, RpcError> {
    tokio::task::spawn_blocking(work).await.map_err(RpcError::malformed)?
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_block_that_is_gone_is_given_up_within_seconds_over_a_slow_link_too() {
        for (round_trip_ms, expected) in [(1, 25), (700, 8), (10_000, 5)] {
            let calls = std::cell::Cell::new(0);
            let read = || async {
                calls.set(calls.get() + 1);
                sleep(Duration::from_millis(round_trip_ms)).await;
                Err::<(), _>(RpcError::Missing)
            };
            assert_eq!((until_found(read).await, calls.get()), (Err(RpcError::Missing), expected));
        }
    }

    #[test]
    fn a_compressed_reply_reads_like_a_plain_one() {
        let packed = zstd::encode_all(&br#"{"id":0,"result":7}"#[..], 1).unwrap();
        assert_eq!(parse::<Envelope<u8>>(&packed, true).unwrap().open().unwrap(), Some(7));
    }

    #[test]
    fn a_reply_in_several_frames_has_the_size_of_them_all() {
        let pieces = [r#"{"id":0,"result":"#, "7", "}"];
        let packed = pieces.map(|piece| zstd::bulk::compress(piece.as_bytes(), 1).unwrap()).concat();
        assert_eq!(stated_size(&packed), pieces.concat().len() as u64);
        assert_eq!(parse::<Envelope<u8>>(&packed, true).unwrap().open().unwrap(), Some(7));
    }

    proptest! {
        #[test]
        fn arbitrary_replies_never_panic(bytes: Vec<u8>, compressed: bool) {
            let _ = parse::<Envelope<Header>>(&bytes, compressed);
        }
    }
}
