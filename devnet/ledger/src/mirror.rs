//! A read-only copy of a ledger. It takes blocks with their results from any node of that ledger, and runs none.
//!
//! It has no vote and no secret, so it can neither harm the chain nor hold it up. Like a replica, it answers only once
//! it has caught up, and marks its replies while it is out of touch.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use alloy_primitives::{B256, U64};
use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Client, RequestBuilder, Response, Url};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use veilpay_node::{Alarm, cleartext, endpoints::take_preferred};

use crate::Args;
use crate::block::Block;
use crate::finality::Rules;
use crate::parts::Parts;
use crate::store::LogEndFile;
use crate::view::View;

/// Marks a reply that may not be of the present.
pub const STALE_HEADER: &str = "ledger-stale";
pub const FEED_PATH: &str = "/mirror/v1";
/// For how long a source may be silent. It doubles with each round of failures, so that a slow link works too.
const PATIENCE: Duration = Duration::from_secs(1);
/// A source that has itself been out of touch for this long is left for another.
const SOURCE_STALE_AFTER: Duration = Duration::from_secs(1);
/// Longer than a replica waits for a leader.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_FORWARDED_CALLS: usize = 64;
const MAX_REPLY_BYTES: usize = 1 << 30;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const WARN_EVERY: Duration = Duration::from_secs(10);

/// Asks for what follows the newest block of the locator that the source has. An empty one asks for block 0.
#[derive(Default, Serialize, Deserialize)]
pub struct FeedRequest {
    pub sequence: u64,
    pub locator: Vec<(u64, B256)>,
}

/// It is followed by the records of blocks.
#[derive(Serialize, Deserialize)]
pub struct FeedReply {
    pub rules: Rules,
    pub genesis: Option<B256>,
    pub tip: Tip,
    pub finalized: u64,
    pub shares_a_block: bool,
    /// For a new block, before it read the rest.
    pub waited: Duration,
    pub out_of_touch_for: Duration,
    pub record_bytes: Vec<usize>,
}

/// The last block that a source can give.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Tip {
    pub sequence: u64,
    pub number: u64,
    hash: B256,
}

impl Tip {
    pub fn of(block: &Block) -> Self {
        Self { sequence: block.stamp.sequence, number: block.number(), hash: block.hash }
    }
}

pub struct Mirror {
    sources: Vec<Url>,
    /// Counts on past the end of `sources`.
    current: AtomicUsize,
    failures_in_a_row: AtomicUsize,
    warned_at: Mutex<Option<Instant>>,
    /// When it last had all that was committed.
    level_at: Mutex<Instant>,
    feed_client: Client,
    /// Apart, so that the feed need not try each of these connections after a link has silently died.
    forwarding_client: Client,
    forwarded_calls: Semaphore,
}

impl Mirror {
    /// `None` for any other kind of node.
    pub fn of(args: &Args) -> anyhow::Result<Option<Self>> {
        if args.mirror_of.is_empty() {
            return Ok(None);
        }
        ensure!(args.replicas.is_empty(), "a node cannot be both a replica and a mirror");
        ensure!(
            !LogEndFile::in_folder(&args.data).exists()?,
            "it is a lone node's folder; give the mirror its own"
        );
        for url in &args.mirror_of {
            ensure!(matches!(url.scheme(), "http" | "https"), "a mirror's source must be an HTTP URL");
            cleartext::check(url, "the blocks that a mirror believes")?;
        }
        let mut sources = args.mirror_of.clone();
        let first = take_preferred(&mut sources).unwrap_or(rand::random::<u16>().into());
        Ok(Some(Self {
            sources,
            current: first.into(),
            failures_in_a_row: 0.into(),
            warned_at: Mutex::default(),
            level_at: Mutex::new(Instant::now()),
            feed_client: veilpay_node::http::client(),
            forwarding_client: veilpay_node::http::client(),
            forwarded_calls: Semaphore::new(MAX_FORWARDED_CALLS),
        }))
    }

    /// For how long the chain may have been moving on, or to another fork, without this mirror.
    pub fn out_of_touch_for(&self) -> Duration {
        self.level_at.lock().elapsed()
    }

    /// Passes a JSON-RPC call on. It is tried once, since a second source's refusal would prove nothing.
    pub async fn forward(&self, call: String) -> anyhow::Result<Bytes> {
        let _permit = timeout(FORWARD_TIMEOUT, self.forwarded_calls.acquire()).await??;
        let request =
            self.forwarding_client.post(self.source().clone()).header(CONTENT_TYPE, "application/json");
        download(request.body(call), FORWARD_TIMEOUT).await
    }

    /// No node has called a higher block final before this call, since the source confirms its own answer.
    pub async fn highest_final(&self) -> anyhow::Result<u64> {
        let call =
            json!({"jsonrpc": "2.0", "id": 0, "method": "eth_getHeaderByNumber", "params": ["finalized"]});
        let response = self.feed_client.post(self.source().clone()).json(&call).send().await?;
        ensure!(!response.headers().contains_key(STALE_HEADER), "it is out of touch itself");
        let reply: Value = serde_json::from_slice(&read_body(response, PATIENCE).await?)?;
        Ok(U64::deserialize(&reply["result"]["number"])?.to())
    }

    /// Waits until a source answers.
    pub async fn fetch_genesis(&self) -> (Rules, Block) {
        loop {
            let fetched = self.ask(&FeedRequest::default()).await.and_then(|(reply, mut blocks)| {
                Ok((reply.rules, blocks.pop().and_then(Arc::into_inner).context("it sent no block 0")?))
            });
            match fetched {
                Ok(genesis) => return genesis,
                Err(error) => self.leave_source(&error).await,
            }
        }
    }

    /// Ends only if the source has other final blocks.
    pub async fn follow(self: Arc<Self>, node: Arc<Parts>) -> anyhow::Result<()> {
        loop {
            match self.fetch_blocks(&node).await {
                Ok(()) => self.failures_in_a_row.store(0, Relaxed),
                Err(error) if error.is::<Alarm>() => return Err(error),
                Err(error) => self.leave_source(&error).await,
            }
        }
    }

    async fn fetch_blocks(&self, node: &Parts) -> anyhow::Result<()> {
        let view = node.chain.when(View::has_room).await;
        let request = FeedRequest { sequence: view.head().stamp.sequence, locator: view.locator() };
        let (genesis, finalized, asked_at) = (view.hash_of(0)?, view.finalized(), Instant::now());
        drop(view);
        let (reply, blocks) = self.ask(&request).await?;
        ensure!(reply.genesis == genesis, "it is on another chain");
        if !reply.shares_a_block {
            ensure!(reply.finalized >= finalized, "it lacks final blocks: it is behind, or has lost them");
            bail!(Alarm(format!(
                "this mirror and its source differ on finalized block {finalized}; \
                 if the source was restored, start the mirror on an empty folder"
            )));
        }
        if !blocks.is_empty() {
            node.chain.try_update(|view| view.extend(blocks))?;
        }

        let Tip { number, hash, .. } = reply.tip;
        if node.chain.view().is_recent(number, hash) {
            if !node.is_ready() {
                // It must not show less as final than it did before a restart.
                node.chain.when(|view| view.finalized() + view.rules().depth >= number).await;
            }
            // At first this is when the mirror started, so it gets ready only on news that is later than that.
            let mut level_at = self.level_at.lock();
            if let Some(at) =
                (asked_at + reply.waited).checked_sub(reply.out_of_touch_for).filter(|at| *at > *level_at)
            {
                *level_at = at;
                node.mark_ready();
            }
        }
        ensure!(reply.out_of_touch_for < SOURCE_STALE_AFTER, "it is out of touch itself");
        Ok(())
    }

    async fn ask(&self, request: &FeedRequest) -> anyhow::Result<(FeedReply, Vec<Arc<Block>>)> {
        let patience = PATIENCE * (1 << (self.failures_in_a_row.load(Relaxed) / self.sources.len()).min(2));
        let url = format!("{}{FEED_PATH}", self.source().as_str().trim_end_matches('/'));
        let body = download(self.feed_client.post(url).body(postcard::to_stdvec(request)?), patience).await?;
        let decode = move || {
            let (reply, mut rest): (FeedReply, _) = postcard::take_from_bytes(&body)?;
            let records =
                reply.record_bytes.iter().map(|&bytes| Some(body.slice_ref(rest.split_off(..bytes)?)));
            let blocks =
                Block::decode_all(&records.collect::<Option<Vec<_>>>().context("the reply is cut short")?)?;
            Ok((reply, blocks))
        };
        spawn_blocking(decode).await?
    }

    fn source(&self) -> &Url {
        &self.sources[self.current.load(Relaxed) % self.sources.len()]
    }

    async fn leave_source(&self, why: &anyhow::Error) {
        if self.warned_at.lock().is_none_or(|at| at.elapsed() >= WARN_EVERY) {
            *self.warned_at.lock() = Some(Instant::now());
            tracing::warn!(
                source = self.source().origin().ascii_serialization(),
                "no blocks from a source: {why:#}"
            );
        }
        self.current.fetch_add(1, Relaxed);
        self.failures_in_a_row.fetch_add(1, Relaxed);
        sleep(RETRY_PAUSE).await;
    }
}

/// The time-out is on silence, since a full block on a slow link must still arrive.
async fn download(request: RequestBuilder, patience: Duration) -> anyhow::Result<Bytes> {
    read_body(timeout(patience, request.send()).await??, patience).await
}

async fn read_body(response: Response, patience: Duration) -> anyhow::Result<Bytes> {
    let mut response = response.error_for_status()?;
    let mut body =
        Vec::with_capacity(response.content_length().map_or(0, |it| it as usize).min(MAX_REPLY_BYTES));
    while let Some(chunk) = timeout(patience, response.chunk()).await?? {
        ensure!(body.len() + chunk.len() <= MAX_REPLY_BYTES, "the reply is too long");
        body.extend_from_slice(&chunk);
    }
    Ok(body.into())
}
