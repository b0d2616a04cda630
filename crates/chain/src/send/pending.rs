use std::sync::Arc;

use alloy_primitives::{Address, B256, Bytes, Log, U256};
use tokio::sync::watch;
use veilpay_protocol::BlockId;

use super::{Tx, Watcher};
use crate::{FollowError, Revert, RpcError, Tag};

/// What a transaction did in one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The hash of the version that landed.
    pub transaction: B256,
    /// The sender's nonce, which it used up.
    pub nonce: u64,
    /// The block that holds it.
    pub block: BlockId,
    /// False if it reverted.
    pub succeeded: bool,
    /// By this transaction alone.
    pub gas_used: u64,
    /// In the order in which they were emitted.
    pub logs: Vec<Log>,
}

/// How far a transaction has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    /// In no block, be it not yet or no longer.
    Waiting,
    /// A reorganization may still undo it, or run it again with another outcome.
    Included(Arc<Receipt>),
    /// In a final block, where it succeeded or reverted for good.
    Final(Arc<Receipt>),
    /// A reorganization dropped a transaction that was sent [once](Tx::once).
    Dropped,
    /// A final block gave its nonce to another transaction, so it can never land.
    Failed(SendError),
    /// The ledger broke finality, so nothing more can be told.
    Halted(FollowError),
}

/// After `Dropped`, `Abandoned` and `Halted` the outcome is unknown. Each of the others proves that
/// the transaction has had no effect and never will.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum SendError {
    #[error("the transaction reverted: {0}")]
    Reverted(Revert),
    /// It never left this process: the ledger could not be asked for its gas, its nonce or the account's balance.
    #[error(transparent)]
    NotSent(RpcError),
    #[error("insufficient funds: the transaction may cost {cost_wei} wei, and the account has {balance_wei}")]
    InsufficientFunds { balance_wei: U256, cost_wei: U256 },
    /// It never left this process.
    #[error(
        "gas costs {base_fee_gwei} gwei, and the cap is {max_fee_gwei}; try again later, or raise it with --max-fee-gwei"
    )]
    TooDear { base_fee_gwei: u64, max_fee_gwei: u64 },
    /// It never left this process.
    #[error("an input has {made} limbs, but the contract takes {taken}, so it would count as zero")]
    WrongWidth { made: u8, taken: u8 },
    /// The ledger kept rejecting it, and its cancellation is final.
    #[error("the transaction was refused for good; {0}")]
    Refused(RpcError),
    /// It was a [probe](Tx::probe).
    #[error("the transaction was given up; {0}")]
    Abandoned(RpcError),
    /// It was tied to a [nonce](Tx::nonce).
    #[error("another transaction took this one's nonce")]
    Displaced,
    #[error("a reorganization dropped the transaction")]
    Dropped,
    #[error(transparent)]
    Halted(#[from] FollowError),
}

impl From<RpcError> for SendError {
    fn from(error: RpcError) -> Self {
        match error {
            RpcError::Reverted(revert) => Self::Reverted(revert),
            other => Self::NotSent(other),
        }
    }
}

/// A transaction on its way to finality. It gets there whether or not this is kept, while its watcher lives.
#[derive(Clone)]
pub struct Pending {
    pub(super) status: watch::Receiver<Status>,
    pub(super) from: Address,
    pub(super) tx: Tx,
    pub(super) watcher: Watcher,
}

impl Pending {
    /// How far it has come, without waiting.
    pub fn status(&self) -> Status {
        self.status.borrow().clone()
    }

    /// The status once it differs from the last one that this returned, or `None` if it never will.
    pub async fn changed(&mut self) -> Option<Status> {
        self.status.changed().await.ok()?;
        Some(self.status.borrow_and_update().clone())
    }

    /// Waits until the transaction is in a block. A revert counts only once it is final, since a
    /// reorganization may turn it into a success.
    pub async fn included(&self) -> Result<Arc<Receipt>, SendError> {
        self.outcome(|status| match status {
            Status::Waiting => false,
            Status::Included(receipt) => receipt.succeeded,
            _ => true,
        })
        .await
    }

    /// Waits until the transaction is in a final block, and fails if it reverted there.
    pub async fn finalized(&self) -> Result<Arc<Receipt>, SendError> {
        self.outcome(|status| !matches!(status, Status::Waiting | Status::Included(_))).await
    }

    async fn outcome(&self, is_reached: impl FnMut(&Status) -> bool) -> Result<Arc<Receipt>, SendError> {
        let status = self.status.clone().wait_for(is_reached).await.map(|status| status.clone());
        match status {
            Ok(Status::Included(receipt) | Status::Final(receipt)) if receipt.succeeded => Ok(receipt),
            Ok(Status::Included(receipt) | Status::Final(receipt)) => {
                Err(SendError::Reverted(self.reason(receipt.block.hash).await))
            }
            Ok(Status::Failed(error)) => Err(error),
            Ok(Status::Halted(error)) => Err(error.into()),
            Ok(Status::Dropped | Status::Waiting) | Err(_) => Err(SendError::Dropped),
        }
    }

    /// Receipts hold no reason, so the call is run again: on its block's state, or on the final one if that is gone.
    async fn reason(&self, block: B256) -> Revert {
        for tag in [Tag::Hash(block), Tag::Finalized] {
            if let Err(RpcError::Reverted(revert)) =
                self.watcher.rpc().read_state::<Bytes>("eth_call", self.tx.to_json(self.from), tag).await
            {
                return revert;
            }
        }
        Revert::default()
    }
}
