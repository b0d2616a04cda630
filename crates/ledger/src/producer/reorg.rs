//! Reorganizations on request. A chain with one producer has none of its own, but its followers must
//! survive those of the chains that it stands in for.

use std::collections::VecDeque;
use std::sync::Arc;

use alloy_primitives::B256;
use alloy_primitives::map::AddressMap;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::builder::OpenBlock;
use crate::block::{Block, Stamp};
use crate::limits::MAX_RUN_TIME;
use crate::transaction::Transaction;
use crate::view::View;

/// What becomes of the transactions in replaced blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Fate {
    /// Each runs again in the same place.
    Replay,
    /// They are reordered across the blocks; each sender's stay in nonce order.
    Shuffle,
    /// They are gone, and so is whatever their senders had waiting behind them.
    Drop,
}

/// What a reorganization did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reorg {
    /// The height of the oldest replaced block.
    pub first: u64,
    pub replaced: Vec<B256>,
    pub replacements: Vec<B256>,
    /// Transactions that the node has forgotten.
    pub dropped: Vec<B256>,
    /// Transactions that were not valid in their new place, and went back to the pool.
    pub requeued: Vec<B256>,
}

pub struct Fork {
    pub replaced: Vec<Arc<Block>>,
    pub blocks: Vec<Arc<Block>>,
    /// Transactions of the replaced blocks that are not in the new ones.
    pub left_out: Vec<Transaction>,
}

/// Builds replacements for the newest `depth` blocks, without publishing them.
pub fn build_fork(view: &View, depth: u64, fate: Fate, seed: u64) -> anyhow::Result<Fork> {
    let Stamp { mut sequence, floor } = view.head().stamp;
    let replaceable = view.head().number() - floor;
    anyhow::ensure!(
        (1..=replaceable).contains(&depth),
        "depth must be 1 to {replaceable}: the rest is final"
    );

    let ancestor = view.head().number() - depth;
    let replaced: Vec<_> = view.recent().filter(|block| block.number() > ancestor).cloned().collect();
    // Running six full blocks again would stop the clock for two seconds.
    if fate == Fate::Replay && replaced.iter().all(|block| block.is_portable) {
        let (mut parent, mut blocks) = (view.rewound_to(ancestor).head().clone(), Vec::new());
        for old in &replaced {
            sequence += 1;
            parent = Arc::new(old.moved_onto(&parent, Stamp { sequence, floor }));
            blocks.push(parent.clone());
        }
        return Ok(Fork { replaced, blocks, left_out: Vec::new() });
    }

    let executed = replaced.iter().flat_map(|block| &block.body);
    let transactions = executed.map(|executed| executed.transaction()).collect::<Result<Vec<_>, _>>()?;
    let (to_run, mut left_out) = match fate {
        Fate::Replay => (transactions, Vec::new()),
        Fate::Shuffle => (shuffle(transactions, seed), Vec::new()),
        Fate::Drop => (Vec::new(), transactions),
    };

    let mut to_run = to_run.into_iter();
    let mut fork = view.rewound_to(ancestor);
    let mut blocks = Vec::new();
    for old in &replaced {
        sequence += 1;
        let mut open = OpenBlock::new(fork.head(), Stamp { sequence, floor }, old.header.timestamp);
        for tx in to_run.by_ref().take(old.body.len()) {
            if open.push(&fork, &tx, MAX_RUN_TIME)?.is_err() {
                left_out.push(tx);
            }
        }
        let block = Arc::new(open.seal());
        fork.extend(vec![block.clone()])?;
        blocks.push(block);
    }
    Ok(Fork { replaced, blocks, left_out })
}

/// Shuffles whose turn each position is, then lets each sender fill its positions in order.
fn shuffle(transactions: Vec<Transaction>, seed: u64) -> Vec<Transaction> {
    let mut turns: Vec<_> = transactions.iter().map(|tx| tx.sender).collect();
    turns.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
    let mut by_sender = AddressMap::<VecDeque<_>>::default();
    for tx in transactions {
        by_sender.entry(tx.sender).or_default().push_back(tx);
    }
    turns.iter().filter_map(|sender| by_sender.get_mut(sender)?.pop_front()).collect()
}
