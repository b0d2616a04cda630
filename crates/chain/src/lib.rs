//! Follows and writes to any EVM ledger that has a `finalized` tag.
//!
//! - [`Rpc`] makes single calls. It names blocks by tag or by hash, and [`Rpc::final_header`] is its one way from
//!   a height to a block.
//! - [`follow`] and [`follow_logs`] turn the ledger into one stream of commits, reverts and finalizations.
//!   The decisions are made by [`Follower`], which does no IO.
//! - [`Sender`] sees an account's transactions through to finality, whatever happens to the ledger meanwhile.
//! - [`Tables`] finds the grants of the table that made a handle.
//! - [`verify_network`] checks that the ledger holds the contracts that a network file promises.
#![warn(missing_docs)]

mod access;

mod checkpoints;
mod finality;
mod fitness;
mod follow;
mod receipts;
mod rpc;
mod send;
mod sitting;
mod tables;
mod verify;

pub use access::{Answered, AskedAt};
pub use finality::{Backends, FinalHashes, Link, MAX_FORK_BLOCKS};
pub use fitness::{Unfit, check_fitness};
pub use follow::{
    FollowError, Follower, GasLimiter, Linked, LogBlock, Scope, Start, Tips, TxLog, Updates, Want, follow,
    follow_logs, warn_of_a_shorter_chain,
};
pub use receipts::{RawLog, RawReceipt, Receipts};
pub use rpc::{Header, Rejection, Revert, Rpc, RpcError, Tag, until_found, without_logins};
pub use send::{
    DEFAULT_MAX_FEE_GWEI, MAX_TX_GAS, Pending, Receipt, SendError, Sender, Status, Tx, Watcher, deploy,
    set_max_fee_gwei,
};
pub use tables::{FinalTable, Tables};
pub use verify::{VerifyError, check_adoption, verify_network, wait_until_verified};
