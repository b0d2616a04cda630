//! Copies blocks to a replica that is further behind than the engine's log reaches.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use anyhow::Context;
use bytes::Bytes;
use tokio::task::spawn_blocking;

use super::Replica;
use super::peer::{Peer, Request};
use crate::block::Block;
use crate::store::StoreError;
use crate::view::View;

const FULL_REPLY_BYTES: usize = 16 << 20;
const FULL_REPLY_BLOCKS: usize = 32;
const PATIENCE: Duration = Duration::from_secs(15);

impl Replica {
    /// Every replica's chain holds only committed blocks, so they may be taken without the engine's say.
    pub(super) async fn fetch_through(self: Arc<Self>, sequence: u64, source: Peer) -> anyhow::Result<()> {
        let Ok(_only_one) = self.fetching.try_lock() else { anyhow::bail!("still fetching blocks") };
        let chain = self.inbox.chain();
        while chain.view().head().stamp.sequence < sequence {
            let view = chain.when(View::has_room).await;
            let unsettled = view.recent().rev().take_while(|block| block.number() >= view.finalized());
            let have = unsettled.map(|block| (block.number(), block.hash)).collect();
            drop(view);
            let records: Vec<Bytes> = source.call(&Request::Blocks(have), PATIENCE).await?;
            anyhow::ensure!(!records.is_empty(), "{} has no newer blocks on its disk", source.url);
            let inbox = self.inbox.clone();
            spawn_blocking(move || anyhow::Ok(inbox.adopt(Block::decode_all(&records)?)?)).await??;
        }
        Ok(())
    }
}

/// Blocks that are not final go in one piece, so that the asker sees a reorganization all at once.
pub fn records_after(view: &View, have: &[(u64, B256)]) -> anyhow::Result<Vec<Bytes>> {
    let mut ancestor = None;
    for &(number, hash) in have {
        if ancestor.is_none() && view.hash_of(number)? == Some(hash) {
            ancestor = Some(number);
        }
    }
    let (mut records, mut bytes) = (Vec::new(), 0);
    for number in
        ancestor.context("the asker's finalized block is not on this chain")? + 1..=view.progress().written
    {
        if number <= view.finalized() && (bytes >= FULL_REPLY_BYTES || records.len() >= FULL_REPLY_BLOCKS) {
            break;
        }
        let record = view.record(number)?.ok_or_else(|| StoreError::corrupt("a written block is missing"))?;
        bytes += record.len();
        records.push(record.into());
    }
    Ok(records)
}
