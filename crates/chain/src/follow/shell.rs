//! Does the IO that a [`Follower`] asks for.

use std::collections::{HashMap, HashSet};
use std::fmt::Debug;
use std::sync::Arc;
use std::time::{Duration, Instant};

use metrics::histogram;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::{debug, error, warn};
use veilpay_protocol::{BlockId, ChainUpdate};

use super::tips::watch_tips;
use super::{Delivery, FollowError, Follower, GasLimiter, Linked, Position, Start, Tips, Updates, Want};
use crate::{Header, Rpc, RpcError, Tag};

const QUEUED_UPDATES: usize = 16;
/// Two blocks of a national payday's peak, so that one is downloaded while another is decoded.
const MGAS_AT_ONCE: u32 = 4000;
const RETRY_DELAY: Duration = Duration::from_millis(100);

type Deliveries<B> = mpsc::Sender<Result<Delivery<B>, FollowError>>;

/// What a consumer needs of a header to read its block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Needs {
    Transactions,
    /// An announcement has enough, so a block takes one round trip where it would take three.
    OnlyReceipts,
}

/// Follows the chain, with `load` to make each header into whatever the consumer wants of its block.
pub(crate) fn follow_with<B, F>(
    rpc: Rpc,
    start: Start,
    needs: Needs,
    load: impl Fn(Rpc, Header) -> F + Send + Sync + 'static,
) -> Updates<B>
where
    B: Linked + Send + Sync + 'static,
    F: Future<Output = Result<B, RpcError>> + Send + 'static,
{
    let rpc = rpc.for_following();
    let (sender, deliveries) = mpsc::channel(QUEUED_UPDATES);
    let (tips, ledger) = watch::channel(None);
    let (announce, mut announced) = mpsc::channel(QUEUED_UPDATES);
    if needs == Needs::Transactions {
        announced.close();
    }
    tokio::spawn(async move {
        tokio::select! {
            () = sender.closed() => {}
            () = watch_tips(&rpc, &tips, &announce) => {}
            Err(fatal) = drive(&rpc, start, load, tips.subscribe(), announced, &sender) => {
                error!(%fatal, "ALARM: the ledger broke finality; no longer following it");
                let _ = sender.send(Err(fatal)).await;
            }
        }
    });
    Updates::new(deliveries, ledger)
}

async fn drive<B, F>(
    rpc: &Rpc,
    start: Start,
    load: impl Fn(Rpc, Header) -> F,
    mut tips: watch::Receiver<Option<Tips>>,
    mut announced: mpsc::Receiver<Header>,
    deliveries: &Deliveries<B>,
) -> Result<(), FollowError>
where
    B: Linked + Send + Sync + 'static,
    F: Future<Output = Result<B, RpcError>> + Send + 'static,
{
    let anchor = loop {
        match anchor(rpc, start).await {
            Ok(anchor) => break anchor,
            Err(_) => sleep(RETRY_DELAY).await,
        }
    };
    let mut follower = Follower::new(anchor);
    let mut position = Position { head: anchor.number, finalized: anchor.number, is_settled: false };
    let (mut headers, mut blocks, mut under_way) = (JoinSet::new(), JoinSet::new(), HashSet::new());
    // A block is read once, even if it comes to be wanted both by its hash and by its height.
    let mut reading = HashMap::new();
    let (room, mut warned_at) = (GasLimiter::new(MGAS_AT_ONCE), None);
    loop {
        let (mut updates, mut parent) = (Vec::new(), None);
        tokio::select! {
            biased;
            Ok(()) = tips.changed() => {
                let Some(now) = *tips.borrow_and_update() else { continue };
                let ours = follower.finalized().number;
                if now.head.number < ours && warned_at.replace(ours) != Some(ours) {
                    warn_of_a_shorter_chain(ours);
                }
                updates = follower.on_tips(now)?;
            }
            Some(header) = announced.recv() => {
                let want = Want::Hash(header.hash);
                if follower.expects(header.id()) && under_way.insert(want) {
                    headers.spawn(std::future::ready((want, Some(header))));
                }
            }
            Some(Ok((want, header))) = headers.join_next() => match header {
                Some(header @ Header { number, parent: hash, .. }) => {
                    parent = Some(BlockId { number: number.saturating_sub(1), hash });
                    if let Some(block) = follower.held(header.hash) {
                        under_way.remove(&want);
                        updates = follower.on_block(want, block)?;
                    } else {
                        let wants: &mut Vec<Want> = reading.entry(header.hash).or_default();
                        if wants.is_empty() {
                            let download = load(rpc.clone(), header.clone());
                            blocks.spawn(attempt(header.hash, read(room.clone(), header, download)));
                        }
                        wants.push(want);
                    }
                }
                None => _ = under_way.remove(&want),
            },
            Some(Ok((hash, block))) = blocks.join_next() => {
                let block = block.map(Arc::new);
                for want in reading.remove(&hash).unwrap_or_default() {
                    under_way.remove(&want);
                    if let Some(block) = &block {
                        updates.extend(follower.on_block(want, block.clone())?);
                    }
                }
            }
            else => return Ok(()),
        }
        let ahead = parent.filter(|&parent| follower.lacks(parent)).map(|parent| Want::Hash(parent.hash));
        for want in follower.wanted().into_iter().chain(ahead).filter(|&want| under_way.insert(want)) {
            let rpc = rpc.clone();
            headers.spawn(attempt(want, async move { header(&rpc, want).await }));
        }
        let count = updates.len();
        for (index, update) in updates.into_iter().enumerate() {
            if let ChainUpdate::Finalize(block) = update {
                rpc.keep_final_hash(block);
            }
            position.apply(&update);
            position.is_settled = index + 1 == count && follower.is_at_head();
            let _ = deliveries.send(Ok(Delivery { update, position })).await;
        }
    }
}

/// It is no alarm, since an endpoint that is merely behind looks the same.
pub fn warn_of_a_shorter_chain(seen_final: u64) {
    warn!(
        seen_final,
        "waiting for a ledger that lacks blocks which were final: it is behind, or has lost them"
    );
}

impl Position {
    fn apply<B: Linked>(&mut self, update: &ChainUpdate<B>) {
        match update {
            ChainUpdate::Commit(block) => self.head = block.id().number,
            ChainUpdate::Revert(block) => self.head = block.id().number - 1,
            ChainUpdate::Finalize(id) => self.finalized = id.number,
        }
    }
}

async fn anchor(rpc: &Rpc, start: Start) -> Result<BlockId, RpcError> {
    let first = match start {
        Start::After(id) => return Ok(id),
        Start::At(height) => height,
        Start::Now => u64::MAX,
    };
    let finalized = rpc.header(Tag::Finalized).await?;
    if first > finalized.number {
        return Ok(finalized.id());
    }
    Ok(rpc.final_header(first.saturating_sub(1)).await?.id())
}

async fn header(rpc: &Rpc, want: Want) -> Result<Header, RpcError> {
    match want {
        Want::Hash(hash) => rpc.header(Tag::Hash(hash)).await,
        Want::Final(height) => rpc.final_header(height).await,
    }
}

async fn read<T>(room: GasLimiter, header: Header, download: impl Future<Output = T>) -> T {
    let wanted_at = Instant::now();
    let _room = room.admit(&header).await;
    let block = download.await;
    histogram!("veilpay_block_read_seconds").record(wanted_at.elapsed());
    block
}

/// A failure is reported after a pause, since the follower will at once want the same again.
async fn attempt<W: Debug, T>(
    want: W,
    download: impl Future<Output = Result<T, RpcError>>,
) -> (W, Option<T>) {
    match download.await {
        Ok(downloaded) => return (want, Some(downloaded)),
        // Outages are reported once, by whoever watches the tips.
        Err(error @ (RpcError::Unreachable(_) | RpcError::TimedOut | RpcError::Missing)) => {
            debug!(?want, %error, "no block yet");
        }
        Err(error) => warn!(?want, %error, "cannot read a block; trying again"),
    }
    sleep(RETRY_DELAY).await;
    (want, None)
}
