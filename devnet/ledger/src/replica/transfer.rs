//! Copies blocks to a replica that is further behind than the engine's log reaches, or has lost some.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::Replica;
use super::peer::{Peer, Request};
use crate::block::Block;
use crate::store::StoreError;
use crate::view::View;

const FULL_REPLY_BYTES: usize = 16 << 20;
const FULL_REPLY_BLOCKS: usize = 32;
const PATIENCE: Duration = Duration::from_secs(15);
/// Then the next replica is asked as well, since this one may be frozen.
const HEDGE_AFTER: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

impl Replica {
    /// No entry will bring the blocks that a replica still lacks when its log is as long as any, or those before the
    /// entry that it is applying (see `reach`).
    pub(super) async fn fetch_forgotten_blocks(&self) -> anyhow::Result<()> {
        loop {
            if self.may_elect(Some(self.store.last_log_id())) && self.reach.falls_short() {
                self.recover_through(self.reach.known().sequence).await;
            }
            self.recover_through(self.reach.awaited()).await;
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Does not return until the chain reaches `sequence`, which it is known to have reached before.
    pub(super) async fn recover_through(&self, sequence: u64) {
        let mut attempts = 0u64;
        while self.inbox.chain().view().head().stamp.sequence < sequence {
            if let Err(error) = self.fetch_through(sequence).await {
                if attempts % 50 == 10 {
                    tracing::error!(
                        "blocks are lost, and it waits for a replica whose disk has them: {error:#}"
                    );
                }
                attempts += 1;
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// Every replica's chain holds only committed blocks, so they may be taken from any, without the engine's say.
    pub(super) async fn fetch_through(&self, sequence: u64) -> anyhow::Result<()> {
        let Ok(_only_one) = self.fetching.try_lock() else { bail!("still fetching blocks") };
        let (chain, mut sources) = (self.inbox.chain(), self.peers.0.clone());
        while chain.view().head().stamp.sequence < sequence {
            let view = chain.when(View::has_room).await;
            let request = Request::Blocks(view.locator());
            let head_sequence = view.head().stamp.sequence;
            drop(view);
            let (source, blocks) = first_newer_blocks(&sources, &request, head_sequence).await?;
            sources.rotate_left(source);
            let inbox = self.inbox.clone();
            spawn_blocking(move || inbox.adopt(blocks)).await?.context(
                "the others' blocks do not follow this replica's; if that lasts, start it on an empty folder",
            )?;
        }
        Ok(())
    }
}

/// Also says which of `sources` gave them.
async fn first_newer_blocks(
    sources: &[Peer],
    request: &Request,
    head_sequence: u64,
) -> anyhow::Result<(usize, Vec<Arc<Block>>)> {
    // Two copies of a large reply would share the link, and each take twice as long.
    let turn = tokio::sync::Mutex::new(());
    let ask = async |at: usize| {
        let records: Vec<Bytes> = sources[at].fetch(request, PATIENCE, &turn).await?;
        let blocks = spawn_blocking(move || Block::decode_all(&records)).await??;
        let is_newer = blocks.last().is_some_and(|last| last.stamp.sequence > head_sequence);
        ensure!(is_newer, "{} has no newer blocks on its disk", sources[at].url);
        Ok((at, blocks))
    };
    let (mut unasked, mut asked) = (0..sources.len(), FuturesUnordered::new());
    loop {
        asked.extend(unasked.next().map(&ask));
        match timeout(HEDGE_AFTER, asked.next()).await {
            Ok(Some(reply)) if reply.is_ok() || (asked.is_empty() && unasked.is_empty()) => return reply,
            Ok(None) => bail!("there is no other replica"),
            _ => {}
        }
    }
}

/// The height of the first of these blocks that is on the chain.
pub fn common_ancestor(view: &View, locator: &[(u64, B256)]) -> Result<Option<u64>, StoreError> {
    for &(number, hash) in locator {
        if view.hash_of(number)? == Some(hash) {
            return Ok(Some(number));
        }
    }
    Ok(None)
}

pub fn records_after(view: &View, locator: &[(u64, B256)]) -> anyhow::Result<Vec<Bytes>> {
    let ancestor =
        common_ancestor(view, locator)?.context("the asker's finalized block is not on this chain")?;
    Ok(records(view, ancestor + 1..=view.progress().written)?)
}

/// Enough of these for one reply. Blocks that are not settled go in one piece, so that the asker sees a reorganization
/// all at once.
pub fn records(view: &View, heights: RangeInclusive<u64>) -> Result<Vec<Bytes>, StoreError> {
    let (mut records, mut bytes) = (Vec::new(), 0);
    for number in heights {
        if number <= view.settled() && (bytes >= FULL_REPLY_BYTES || records.len() >= FULL_REPLY_BLOCKS) {
            break;
        }
        let record = match view.record(number) {
            // The asker takes the damaged block from another replica, whose own damage may come before it.
            Err(_) if number <= view.finalized() && !records.is_empty() => break,
            read => read?.ok_or_else(|| StoreError::corrupt("a written block is missing"))?,
        };
        bytes += record.len();
        records.push(record);
    }
    Ok(records)
}
