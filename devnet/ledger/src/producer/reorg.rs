//! Reorganizations on request. This chain has none of its own, but its followers must survive those of the
//! chains that it stands in for.
//!
//! Running six full blocks again takes seconds, and the clock cannot run meanwhile without making them final.
//! So a large fork starts from a later block, and is built on a thread of its own while the blocks that it
//! will replace are still being sealed.

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use alloy_primitives::B256;
use alloy_primitives::map::AddressMap;
use anyhow::anyhow;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::builder::{OpenBlock, WAVE_PER_THREAD};
use crate::block::{Block, Stamp};
use crate::evm::Mode;
use crate::limits::MAX_RUN_TIME;
use crate::store::StoreError;
use crate::thread_pool::ThreadPool;
use crate::transaction::Transaction;
use crate::view::View;

/// A fork is given one block's time for each this much gas that it has to run again.
const GAS_PER_BLOCK_OF_NOTICE: u64 = 200_000_000;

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

#[derive(Default)]
pub struct Fork {
    pub replaced: Vec<Arc<Block>>,
    pub blocks: Vec<Arc<Block>>,
    /// Transactions of the replaced blocks that are not in the new ones.
    pub left_out: Vec<Transaction>,
}

pub struct PendingFork {
    /// The height of the newest block that it replaces.
    pub last: u64,
    to_replace: mpsc::Sender<Vec<Arc<Block>>>,
    builder: JoinHandle<anyhow::Result<Fork>>,
}

impl PendingFork {
    pub fn start(
        view: &View,
        depth: u64,
        fate: Fate,
        seed: u64,
        threads: Arc<ThreadPool>,
    ) -> anyhow::Result<Self> {
        let (head, Stamp { sequence, floor }) = (view.head().number(), view.head().stamp);
        let replaceable = head - floor.max(view.settled());
        anyhow::ensure!(
            (1..=replaceable).contains(&depth),
            "depth must be 1 to {replaceable}: the rest is final"
        );

        let after = |ancestor| view.recent().filter(move |block| block.number() > ancestor);
        let runs_again =
            |block: &&Arc<Block>| fate == Fate::Shuffle || (fate == Fate::Replay && !block.is_portable);
        let gas: u64 = after(head - depth).filter(runs_again).map(|block| block.header.gas_used).sum();
        let notice = (gas / GAS_PER_BLOCK_OF_NOTICE).min(depth - 1);
        let last = head + notice;

        let stamp =
            Stamp { sequence: sequence + notice, floor: floor.max(last.saturating_sub(view.rules().depth)) };
        let mut builder = ForkBuilder {
            view: view.rewound_to(last - depth),
            stamp,
            fate,
            seed,
            threads,
            fork: Fork::default(),
        };
        let (to_replace, batches) = mpsc::channel();
        to_replace.send(after(last - depth).cloned().collect())?;
        let build =
            move || batches.iter().try_for_each(|batch| builder.replace(batch)).map(|()| builder.fork);
        Ok(Self { last, to_replace, builder: thread::Builder::new().name("fork".into()).spawn(build)? })
    }

    pub fn sealed(&self, block: Arc<Block>) {
        // If the builder has failed, `finish` says why.
        self.to_replace.send(vec![block]).ok();
    }

    pub fn finish(self) -> anyhow::Result<Fork> {
        drop(self.to_replace);
        self.builder.join().map_err(|_| anyhow!("building the fork panicked"))?
    }
}

struct ForkBuilder {
    view: View,
    stamp: Stamp,
    fate: Fate,
    seed: u64,
    threads: Arc<ThreadPool>,
    fork: Fork,
}

impl ForkBuilder {
    fn replace(&mut self, batch: Vec<Arc<Block>>) -> anyhow::Result<()> {
        let executed = batch.iter().flat_map(|block| &block.body);
        let transactions = executed.map(|executed| executed.transaction()).collect::<Result<Vec<_>, _>>()?;
        let mut to_run = match self.fate {
            Fate::Replay => transactions,
            Fate::Shuffle => shuffle(transactions, self.seed),
            Fate::Drop => {
                self.fork.left_out.extend(transactions);
                Vec::new()
            }
        }
        .into_iter();

        for old in batch {
            self.stamp.sequence += 1;
            self.fork.replaced.push(old.clone());
            let transactions: Vec<_> = to_run.by_ref().take(old.body.len()).collect();
            // While no block has read a hash, the state is the old fork's, and so are the results.
            let block = if self.fate == Fate::Replay && self.fork.replaced.iter().all(|old| old.is_portable) {
                old.moved_onto(self.view.head(), self.stamp)
            } else {
                self.run(transactions, old.header.timestamp)?
            };
            self.view.extend(vec![self.fork.blocks.push_mut(Arc::new(block)).clone()])?;
        }
        Ok(())
    }

    fn run(&mut self, transactions: Vec<Transaction>, timestamp_s: u64) -> anyhow::Result<Block> {
        let mut open = OpenBlock::new(self.view.head(), self.stamp, timestamp_s);
        self.fork.left_out.extend(run_in_waves(&mut open, &self.view, &self.threads, transactions)?);
        Ok(open.seal())
    }
}

/// Includes them in this very order. Returns those that cannot be in the block there.
pub(super) fn run_in_waves(
    open: &mut OpenBlock,
    view: &View,
    threads: &ThreadPool,
    transactions: Vec<Transaction>,
) -> Result<Vec<Transaction>, StoreError> {
    let run = |open: &OpenBlock, tx: &Transaction| open.run(view, tx, Mode::Transaction, MAX_RUN_TIME);
    let (mut waiting, mut left_out) = (transactions.into_iter(), Vec::new());
    while waiting.len() > 0 {
        let wave: Vec<_> = waiting.by_ref().take(WAVE_PER_THREAD * threads.width()).collect();
        open.begin_wave();
        let runs = threads.map(wave.len(), |at| run(open, &wave[at]));
        for (tx, first_run) in wave.into_iter().zip(runs) {
            let current =
                Some(first_run?).filter(|it| open.is_current(it)).map_or_else(|| run(open, &tx), Ok)?;
            if open.include(view, &tx, current)?.is_err() {
                left_out.push(tx);
            }
        }
    }
    Ok(left_out)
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
