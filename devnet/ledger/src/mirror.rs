//! A read-only copy of a ledger. It takes blocks with their results from any node of that ledger, and runs none.
//!
//! It has no vote and no secret, so it can neither harm the chain nor hold it up. Like a replica, it answers only once
//! it has caught up, and marks its replies while it is out of touch.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use alloy_consensus::Header;
use alloy_primitives::{B256, U64};
use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Client, RequestBuilder, Response, Url};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use veilpay_node::{Alarm, BadConfig, KeyedSemaphore, cleartext, endpoints::take_preferred};

use crate::Args;
use crate::block::Block;
use crate::finality::Rules;
use crate::parts::Parts;
use crate::store::{LogEndFile, first_block_in};
use crate::view::View;

/// Marks a reply that may not be of the present.
pub const STALE_HEADER: &str = "ledger-stale";
pub const FEED_PATH: &str = "/mirror/v1";
/// For how long a source may be silent. It doubles with each round of failures, so that a slow link works too.
const PATIENCE: Duration = Duration::from_secs(1);
/// A source that has itself been out of touch for this long is left for another, unless it still brings blocks. One that
/// is far from the leader gets them late, but over many connections, and a mirror has only one.
const SOURCE_STALE_AFTER: Duration = Duration::from_secs(1);
/// Then it is left after so long without a block, or once it is so late.
const LATE_SOURCE_PATIENCE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(5));
/// Longer than a replica waits for a leader.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(5);
/// Across regions a submission can take 0.4 s, so these are 640 a second.
const MAX_FORWARDED_CALLS: usize = 256;
/// Of those, for one address. To the source all are of one caller, so they wait behind each other there too.
const MAX_FORWARDED_PER_CALLER: usize = 64;
const MAX_REPLY_BYTES: usize = 1 << 30;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const TRY_MARKED_EVERY: Duration = Duration::from_secs(1);
const WARN_EVERY: Duration = Duration::from_secs(10);

/// Asks for what follows the newest block of the locator that the source has. An empty one asks for block 0.
#[derive(Serialize, Deserialize)]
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
    /// The one to go back to. The others may be in other regions.
    marked: Option<usize>,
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
    callers: KeyedSemaphore<IpAddr>,
    /// Of the reply that is being received.
    received_bytes: AtomicUsize,
    finalized_at_source: AtomicU64,
}

impl Mirror {
    /// `None` for any other kind of node.
    pub fn of(args: &Args) -> anyhow::Result<Option<Arc<Self>>> {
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
        Ok(Self::of_peers(args).map(Arc::new))
    }

    /// Reads from a mirror's sources, or from the other replicas. `None` for a lone node.
    pub fn of_peers(args: &Args) -> Option<Self> {
        let replicas = (0..).zip(&args.replicas).filter(|(seat, _)| Some(*seat) != args.seat);
        let mut sources: Vec<_> = replicas.map(|(_, url)| url).chain(&args.mirror_of).cloned().collect();
        let marked = take_preferred(&mut sources);
        (!sources.is_empty()).then(|| Self {
            sources,
            marked,
            current: marked.unwrap_or(rand::random::<u16>().into()).into(),
            failures_in_a_row: 0.into(),
            warned_at: Mutex::default(),
            level_at: Mutex::new(Instant::now()),
            feed_client: veilpay_node::http::client(),
            forwarding_client: veilpay_node::http::client(),
            forwarded_calls: Semaphore::new(MAX_FORWARDED_CALLS),
            callers: KeyedSemaphore::new(MAX_FORWARDED_PER_CALLER),
            received_bytes: 0.into(),
            finalized_at_source: 0.into(),
        })
    }

    /// Shows that a slow link is at work, while no block is whole yet.
    pub fn bytes_on_their_way(&self) -> usize {
        self.received_bytes.load(Relaxed)
    }

    /// The highest of this mirror's blocks that a source has called final.
    pub fn finalized_at_source(&self) -> u64 {
        self.finalized_at_source.load(Relaxed)
    }

    /// For how long the chain may have been moving on, or to another fork, without this mirror.
    pub fn out_of_touch_for(&self) -> Duration {
        self.level_at.lock().elapsed()
    }

    /// Passes a JSON-RPC call on. It is tried once, since a second source's refusal would prove nothing.
    pub async fn forward(&self, caller: IpAddr, call: String) -> anyhow::Result<Bytes> {
        let _turn = timeout(FORWARD_TIMEOUT, self.callers.acquire(caller)).await?;
        let _permit = timeout(FORWARD_TIMEOUT, self.forwarded_calls.acquire()).await??;
        let request =
            self.forwarding_client.post(self.source().clone()).header(CONTENT_TYPE, "application/json");
        download(request.body(call), FORWARD_TIMEOUT, drop).await
    }

    /// No node has called a higher block final before this call, since the source confirms its own answer.
    pub async fn highest_final(&self) -> anyhow::Result<u64> {
        let call =
            json!({"jsonrpc": "2.0", "id": 0, "method": "eth_getHeaderByNumber", "params": ["finalized"]});
        let response = self.feed_client.post(self.source().clone()).json(&call).send().await?;
        ensure!(!response.headers().contains_key(STALE_HEADER), "it is out of touch itself");
        let reply: Value = serde_json::from_slice(&read_body(response, PATIENCE, drop).await?)?;
        Ok(U64::deserialize(&reply["result"]["number"])?.to())
    }

    /// Waits until a source answers, takes its rules into `args`, and gives block 0. That block is fetched only if the
    /// folder lacks it, since the source may have lost its oldest ones.
    pub async fn adopt_genesis(&self, args: &mut Args) -> anyhow::Result<Block> {
        let folder = args.data.clone();
        let mut own = spawn_blocking(move || first_block_in(&folder)).await?;
        // No chain has the block that this locator names, so the reply has only the rules and the hash.
        let request = FeedRequest { sequence: 0, locator: own.iter().map(|_| (0, B256::ZERO)).collect() };
        loop {
            let fetched = self.ask(&request).await.and_then(|(reply, mut blocks)| {
                let genesis = own.take().or_else(|| blocks.pop().and_then(Arc::into_inner));
                Ok((reply, genesis.context("it sent no block 0")?))
            });
            match fetched {
                Ok((reply, genesis)) => {
                    let another = || anyhow!("{} holds another chain than its source", args.data.display());
                    ensure!(reply.genesis == Some(genesis.hash), another().context(BadConfig));
                    Rules { chain_id: args.chain_id, depth: args.finality_depth } = reply.rules;
                    return Ok(genesis);
                }
                Err(error) => self.leave_source(&error).await,
            }
        }
    }

    /// The block with this header, from the first source that can read it.
    pub async fn fetch_again(&self, header: &Header) -> anyhow::Result<Arc<Block>> {
        let parent = header.number.checked_sub(1).map(|number| (number, header.parent_hash));
        let request = FeedRequest { sequence: 0, locator: parent.into_iter().collect() };
        for _ in &self.sources {
            let fetched = self.ask(&request).await.and_then(|(_, blocks)| {
                blocks.into_iter().find(|block| block.header == *header).context("it lacks a block")
            });
            match fetched {
                Ok(block) => return Ok(block),
                Err(error) => self.leave_source(&error).await,
            }
        }
        bail!("no other node gives block {}", header.number)
    }

    /// Ends only if the source has other final blocks.
    pub async fn follow(self: Arc<Self>, node: Arc<Parts>) -> anyhow::Result<()> {
        let fetch = async || {
            let mut moved_at = Instant::now();
            loop {
                match self.fetch_blocks(&node, &mut moved_at).await {
                    Ok(()) => self.failures_in_a_row.store(0, Relaxed),
                    Err(error) if error.is::<Alarm>() => return Err(error),
                    Err(error) => self.leave_source(&error).await,
                }
            }
        };
        loop {
            tokio::select! {
                ended = fetch() => return ended,
                marked = self.until_marked_source_is_better(&node) => self.current.store(marked, Relaxed),
            }
        }
    }

    /// Gives its place once the mirror has left it, and it is in touch or ahead.
    async fn until_marked_source_is_better(&self, node: &Parts) -> usize {
        loop {
            sleep(TRY_MARKED_EVERY).await;
            let is_away = |marked: &usize| *marked != self.current.load(Relaxed) % self.sources.len();
            let Some(marked) = self.marked.filter(is_away) else { continue };
            // No block is newer than this, so the reply has none.
            let request = FeedRequest { sequence: u64::MAX, locator: node.chain.view().locator() };
            let Ok((reply, _)) = self.ask_at(&self.sources[marked], &request, drop).await else { continue };
            let is_ahead = reply.tip.sequence > node.chain.view().head().stamp.sequence;
            if reply.shares_a_block && (is_ahead || reply.out_of_touch_for < SOURCE_STALE_AFTER) {
                return marked;
            }
        }
    }

    async fn fetch_blocks(&self, node: &Parts, moved_at: &mut Instant) -> anyhow::Result<()> {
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
            *moved_at = Instant::now();
        }

        let Tip { number, hash, .. } = reply.tip;
        if node.chain.view().is_recent(number, hash) {
            self.finalized_at_source.fetch_max(reply.finalized, Relaxed);
            if !node.is_ready() {
                // It must not show less as final than it did before a restart.
                node.chain.when(|view| view.finalized() >= view.head().stamp.floor).await;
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
        let (without_a_block, latest) = LATE_SOURCE_PATIENCE;
        let may_be_late = if moved_at.elapsed() < without_a_block { latest } else { SOURCE_STALE_AFTER };
        ensure!(reply.out_of_touch_for < may_be_late, "it is out of touch itself");
        Ok(())
    }

    async fn ask(&self, request: &FeedRequest) -> anyhow::Result<(FeedReply, Vec<Arc<Block>>)> {
        self.ask_at(self.source(), request, |bytes| self.received_bytes.store(bytes, Relaxed)).await
    }

    async fn ask_at(
        &self,
        source: &Url,
        request: &FeedRequest,
        on_length: impl Fn(usize),
    ) -> anyhow::Result<(FeedReply, Vec<Arc<Block>>)> {
        let patience = PATIENCE * (1 << (self.failures_in_a_row.load(Relaxed) / self.sources.len()).min(2));
        let url = format!("{}{FEED_PATH}", source.as_str().trim_end_matches('/'));
        let request = self.feed_client.post(url).body(postcard::to_stdvec(request)?);
        let body = download(request, patience, on_length).await?;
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
async fn download(
    request: RequestBuilder,
    patience: Duration,
    on_length: impl Fn(usize),
) -> anyhow::Result<Bytes> {
    read_body(timeout(patience, request.send()).await??, patience, on_length).await
}

async fn read_body(
    response: Response,
    patience: Duration,
    on_length: impl Fn(usize),
) -> anyhow::Result<Bytes> {
    let mut response = response.error_for_status()?;
    let mut body =
        Vec::with_capacity(response.content_length().map_or(0, |it| it as usize).min(MAX_REPLY_BYTES));
    while let Some(chunk) = timeout(patience, response.chunk()).await?? {
        ensure!(body.len() + chunk.len() <= MAX_REPLY_BYTES, "the reply is too long");
        body.extend_from_slice(&chunk);
        on_length(body.len());
    }
    Ok(body.into())
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn one_address_leaves_others_most_of_the_calls_that_can_be_passed_on() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mirror_of = vec![format!("http://{}", silent.local_addr().unwrap()).parse().unwrap()];
        let mirror = Mirror::of_peers(&Args { mirror_of, ..Args::local("") }).unwrap();
        let calls = (0..MAX_FORWARDED_CALLS).map(|_| mirror.forward([10, 0, 0, 1].into(), String::new()));
        let mut flood = pin!(tokio::task::unconstrained(join_all(calls)));
        assert!(futures::poll!(&mut flood).is_pending());
        assert!(mirror.forwarded_calls.available_permits() > MAX_FORWARDED_CALLS / 2);
    }
}
