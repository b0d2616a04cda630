//! Copies of the chain on other machines.
//!
//! Every node only ever *asks*, and only at URLs from its own configuration: a mirror asks the producer
//! for blocks, and the producer asks each mirror what it has on disk. No endpoint accepts a block or an
//! acknowledgement, so a stranger has nowhere to send one.

mod peer;
mod serve;

use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use anyhow::{Context, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use peer::Peer;
pub use serve::routes;

use crate::block::Block;
use crate::chain::Chain;
use crate::node::{Node, Stage};
use crate::view::View;

const TIP_PATH: &str = "/mirror/tip";
const BLOCKS_PATH: &str = "/mirror/blocks";
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// The newest block on a node's disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Tip {
    genesis: B256,
    number: u64,
    hash: B256,
    /// The sequence of the node's head, written or not. While a node writes a reorganization, its newest
    /// written block is the fork's ancestor, and a producer must not take that for all there is.
    head_sequence: u64,
    /// Whether the node answers clients.
    ready: bool,
}

/// Asks for the tip, waiting a while if it is still `known`.
#[derive(Serialize, Deserialize)]
struct TipRequest {
    known: Option<B256>,
}

/// Asks for what follows the newest of `have` that is on the chain, waiting a while if nothing does.
#[derive(Serialize, Deserialize)]
struct BlocksRequest {
    /// The asker's blocks from its head down to its finalized one.
    have: Vec<(u64, B256)>,
}

#[derive(Serialize, Deserialize)]
struct BlocksReply {
    tip: Tip,
    /// `None` if the two nodes have none of those blocks in common.
    records: Option<Vec<Bytes>>,
}

/// A mirror's life: copy the producer's blocks. It is ready once it has caught up.
///
/// Having all that the producer has written is not enough. During a reorganization that ends at the fork's
/// ancestor, where this mirror would call fewer blocks final than it did before it restarted.
pub async fn follow(node: Arc<Node>, producer: Peer) -> anyhow::Result<()> {
    let Node { chain, stage, level_at, .. } = &*node;
    let mut first_seen_sequence = None;
    loop {
        let tip = pull(chain, &producer).await?;
        let head = chain.view().head().clone();
        let has_caught_up = tip.ready
            && *first_seen_sequence.get_or_insert(tip.head_sequence) <= head.stamp.sequence
            && head.hash == tip.hash;
        if has_caught_up {
            *level_at.lock() = Instant::now();
        }
        if has_caught_up && *stage.borrow() != Stage::Ready {
            chain.when(|view| view.unwritten().next().is_none()).await;
            stage.send_replace(Stage::Ready);
        }
    }
}

/// Brings a starting producer up to the most advanced of its mirrors.
///
/// A disk cannot tell that it is old, and any one mirror may be alone in holding a finalized block, so
/// this runs at every start and waits for all of them.
pub async fn restore(chain: &Chain, mirrors: &[Peer]) -> anyhow::Result<()> {
    for mirror in mirrors {
        let mut tip: Tip = mirror.ask(TIP_PATH, &TipRequest { known: None }).await;
        check_genesis(&chain.view(), tip, mirror)?;
        while tip.head_sequence > chain.view().head().stamp.sequence {
            tracing::info!(%mirror, ours = chain.view().head().number(), theirs = tip.number, "restoring");
            tip = pull(chain, mirror).await?;
            let view = chain.when(|view| view.unwritten().next().is_none()).await;
            chain.update(|current| current.mark_mirrored(view.head().number(), view.head().hash));
        }
    }
    chain.update(View::doubt_mirrors);
    Ok(())
}

/// Tells the producer's chain how far one mirror has got.
pub async fn track(chain: Chain, mirror: Peer) -> anyhow::Result<()> {
    let mut known = None;
    loop {
        let tip: Tip = mirror.ask(TIP_PATH, &TipRequest { known }).await;
        known = Some(tip.hash);
        chain.update(|view| view.mark_mirrored(tip.number, tip.hash));
    }
}

/// Adopts the next blocks that `source` has, and returns its tip.
async fn pull(chain: &Chain, source: &Peer) -> anyhow::Result<Tip> {
    let view = chain.when(View::has_room).await;
    let unsettled = view.recent().rev().take_while(|block| block.number() >= view.finalized());
    let have = unsettled.map(|block| (block.number(), block.hash)).collect();
    drop(view);

    let BlocksReply { tip, records } = source.ask(BLOCKS_PATH, &BlocksRequest { have }).await;
    check_genesis(&chain.view(), tip, source)?;
    let records = records.with_context(|| format!("{source} has lost or rewritten a finalized block"))?;
    let decode = move || records.iter().map(|record| Block::decode(record).map(Arc::new)).collect();
    let blocks: Result<Vec<_>, _> = tokio::task::spawn_blocking(decode).await?;
    let blocks = blocks.with_context(|| format!("decoding blocks from {source}"))?;
    chain.try_update(|view| view.extend(blocks)).with_context(|| format!("adopting blocks from {source}"))?;
    Ok(tip)
}

fn check_genesis(view: &View, tip: Tip, peer: &Peer) -> anyhow::Result<()> {
    ensure!(
        view.hash_of(0)? == Some(tip.genesis),
        "{peer} is on another chain: its chain id, finality depth or genesis accounts differ"
    );
    Ok(())
}
