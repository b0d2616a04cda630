//! The ledger as one stream of updates.

mod blocks;
mod follower;
mod shell;
mod tips;

use std::sync::Arc;

use tokio::sync::{mpsc, watch};
use veilpay_protocol::{Block, BlockId, ChainUpdate, Network};

pub use blocks::{GasLimiter, LogBlock, Scope, TxLog};
pub use follower::{FollowError, Follower, Linked, Tips, Want};
pub(crate) use shell::follow_with;
pub use shell::warn_of_a_shorter_chain;

use crate::{RawLog, Rpc};

/// A follower that is further behind the ledger's head does not [keep up](Updates::keeps_up).
const MAX_LAG_BLOCKS: u64 = 32;
/// One that takes so many updates near the head, and never reaches it, says so.
const UPDATES_TO_THE_HEAD: u64 = 8 * MAX_LAG_BLOCKS;

/// Where following begins.
#[derive(Clone, Copy, Debug)]
pub enum Start {
    /// After this block, which must be final.
    After(BlockId),
    /// At this height. If that is not final yet, at the first block that is not.
    At(u64),
    /// At the first block that is not final yet.
    Now,
}

impl From<BlockId> for Start {
    fn from(finalized: BlockId) -> Self {
        Self::After(finalized)
    }
}

impl Start {
    /// After the last finalized block that a node has seen, or else at the network's deployment.
    pub fn resume(network: &Network, after: Option<BlockId>) -> Self {
        after.map_or(Self::At(network.deployed_at), Self::After)
    }
}

/// Follows the network's events after a finalized block, or from its deployment.
pub fn follow(rpc: Rpc, network: &Network, scope: Scope, after: Option<BlockId>) -> Updates {
    let contracts = network.contracts;
    follow_with(rpc, Start::resume(network, after), move |rpc, header| async move {
        Ok(rpc.decode_block(header, contracts, scope).await?.0)
    })
}

/// Follows the logs that `keep` picks, for applications with contracts of their own.
pub fn follow_logs(
    rpc: Rpc,
    keep: impl Fn(&RawLog<'_>) -> bool + Send + Sync + 'static,
    start: Start,
) -> Updates<LogBlock> {
    let keep = Arc::new(keep);
    follow_with(rpc, start, move |rpc, header| {
        let keep = keep.clone();
        async move { rpc.log_block(header, move |log| keep(log)).await }
    })
}

/// A bounded stream of updates. It waits out an unreachable ledger, and ends only after a [`FollowError`].
/// Dropping it stops the following.
#[derive(Debug)]
pub struct Updates<B = Block> {
    deliveries: mpsc::Receiver<Result<Delivery<B>, FollowError>>,
    ledger: watch::Receiver<Option<Tips>>,
    /// The consumer's own position, as of the last update that it took.
    position: Option<Position>,
    /// The height of the head by which another block should have become final.
    finality_due: u64,
    /// How many updates it has taken near the head. `None` once it has been there.
    trailed_for: Option<u64>,
}

#[derive(Debug)]
struct Delivery<B> {
    update: ChainUpdate<B>,
    position: Position,
}

#[derive(Clone, Copy, Debug)]
struct Position {
    head: u64,
    finalized: u64,
    /// Nothing more was known when this update was sent.
    is_settled: bool,
}

impl<B> Updates<B> {
    /// The next update. Safe to cancel, as in `select!`.
    pub async fn recv(&mut self) -> Option<Result<ChainUpdate<B>, FollowError>> {
        let delivery = self.deliveries.recv().await?;
        Some(delivery.map(|delivery| self.take(delivery)))
    }

    /// The next update, if one is waiting.
    pub fn try_recv(&mut self) -> Option<Result<ChainUpdate<B>, FollowError>> {
        let delivery = self.deliveries.try_recv().ok()?;
        Some(delivery.map(|delivery| self.take(delivery)))
    }

    /// The ledger's tips as last heard, which may be ahead of the updates taken so far.
    fn ledger_tips(&self) -> Option<Tips> {
        *self.ledger.borrow()
    }

    /// Whether the updates taken so far end within 32 blocks of the ledger's head, as last heard.
    pub fn keeps_up(&self) -> bool {
        let both = self.position.zip(self.ledger_tips());
        both.is_some_and(|(ours, ledger)| ours.head + MAX_LAG_BLOCKS >= ledger.head.number)
    }

    /// Whether the consumer [keeps up](Self::keeps_up), and blocks still become final. Ledgers differ in how long that
    /// takes, so finality may pause for as many blocks as it was behind the head when it last moved, and 32 more.
    pub fn is_progressing(&self) -> bool {
        self.keeps_up() && self.position.is_some_and(|ours| ours.head <= self.finality_due)
    }

    /// Whether the updates taken so far reach the ledger's head and its finalized block, give or take the one
    /// block that may be on its way. Ask after each update.
    pub fn caught_up(&self) -> bool {
        self.position.zip(self.ledger_tips()).is_some_and(|(ours, ledger)| {
            ours.head + 1 >= ledger.head.number && ours.finalized.abs_diff(ledger.finalized.number) <= 1
        })
    }

    /// Whether the last update left the consumer on the ledger's very head, with no reorganization half done.
    pub fn is_settled(&self) -> bool {
        self.position.is_some_and(|position| position.is_settled)
    }

    fn take(&mut self, delivery: Delivery<B>) -> ChainUpdate<B> {
        let before = self.position.replace(delivery.position);
        if before.is_none_or(|before| before.finalized != delivery.position.finalized)
            && let Some(Tips { head, finalized }) = self.ledger_tips()
        {
            self.finality_due = head.number + head.number.saturating_sub(finalized.number) + MAX_LAG_BLOCKS;
        }
        let is_near = self.keeps_up();
        self.trailed_for = self.trailed_for.filter(|_| !self.caught_up()).map(|it| it + u64::from(is_near));
        if is_near && self.trailed_for == Some(UPDATES_TO_THE_HEAD) {
            tracing::warn!(
                "it cannot reach the head, since reading a block takes longer than sealing two. It needs a quicker \
                 ledger endpoint, or more cores"
            );
        }
        delivery.update
    }
}
