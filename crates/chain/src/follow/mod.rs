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
pub use shell::warn_of_a_shorter_chain;
pub(crate) use shell::{Needs, follow_with};

use crate::{RawLog, Rpc};

/// A follower that is further behind the ledger's head does not [keep up](Updates::keeps_up).
const MAX_LAG_BLOCKS: u64 = 32;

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
    follow_with(rpc, Start::resume(network, after), Needs::OnlyReceipts, move |rpc, header| async move {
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
    follow_with(rpc, start, Needs::Transactions, move |rpc, header| {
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
    /// The ledger's tips when the consumer came within 32 blocks of them. `None` while it is further behind.
    goal: Option<Tips>,
    has_met_goal: bool,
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
    fn new(
        deliveries: mpsc::Receiver<Result<Delivery<B>, FollowError>>,
        ledger: watch::Receiver<Option<Tips>>,
    ) -> Self {
        Self { deliveries, ledger, position: None, finality_due: 0, goal: None, has_met_goal: false }
    }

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

    /// Whether a node may begin to answer. It [keeps up](Self::keeps_up), and has all that the ledger had when it came
    /// that near. The ledger may have moved on meanwhile, or a node whose blocks are slow to come would never begin.
    pub fn has_reached_the_head(&self) -> bool {
        self.caught_up() || (self.has_met_goal && self.keeps_up())
    }

    /// Whether the last update left the consumer on the ledger's very head, with no reorganization half done.
    pub fn is_settled(&self) -> bool {
        self.position.is_some_and(|position| position.is_settled)
    }

    fn take(&mut self, delivery: Delivery<B>) -> ChainUpdate<B> {
        if !self.keeps_up() {
            (self.goal, self.has_met_goal) = (None, false);
        }
        let before = self.position.replace(delivery.position);
        if before.is_none_or(|before| before.finalized != delivery.position.finalized)
            && let Some(Tips { head, finalized }) = self.ledger_tips()
        {
            self.finality_due = head.number + head.number.saturating_sub(finalized.number) + MAX_LAG_BLOCKS;
        }
        self.goal = self.goal.or(self.ledger_tips()).filter(|_| self.keeps_up());
        let Position { head, finalized, .. } = delivery.position;
        let meets = |goal: Tips| head >= goal.head.number && finalized >= goal.finalized.number;
        self.has_met_goal |= self.caught_up() || self.goal.is_some_and(meets);
        delivery.update
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_consumer_that_trails_has_reached_the_head_once_it_has_what_the_ledger_had_when_it_came_near() {
        let (ledger, deliveries) = (watch::Sender::new(None), mpsc::channel(1).1);
        let mut updates = Updates::<Block>::new(deliveries, ledger.subscribe());
        let id = |number| BlockId { number, hash: Default::default() };
        let mut take = |head, behind| {
            ledger.send_replace(Some(Tips { head: id(head + behind), finalized: id(head + behind - 6) }));
            let position = Position { head, finalized: head - 6, is_settled: false };
            updates.take(Delivery { update: ChainUpdate::Finalize(id(head - 6)), position });
            updates.has_reached_the_head()
        };
        // The second time, it has been ready before and has fallen behind.
        for start in [100, 300] {
            assert!((start..start + 100).all(|head| !take(head, 33)), "it is over 32 blocks behind");
            assert!(
                (start + 100..start + 105).all(|head| !take(head, 5)),
                "it lacks a head that it was told of"
            );
            assert!((start + 105..start + 200).all(|head| take(head, 5)));
        }
    }
}
