//! A small, durable EVM node. It stands in for the chain that an application's users already have, so it
//! has one block producer, finality at a fixed depth, no consensus and no state trie.
//!
//! ```text
//! rpc -> pool -> producer -> view -> store: log, then index
//!  ^                          |  \-> mirror
//!  +--------------------------+
//! ```
//!
//! `docs/ledger.md` describes the guarantees and the limits.

mod args;
mod block;
mod chain;
mod evm;
mod finality;
mod genesis;
mod json;
mod launch;
mod limits;
mod metrics;
mod mirror;
mod node;
mod pool;
mod producer;
mod rpc;
mod state;
mod store;
mod transaction;
mod view;

pub use args::Args;
pub use evm::BASE_FEE_WEI;
pub use launch::{Ledger, run, start};
pub use limits::{BLOCK_GAS, MAX_TRANSACTION_GAS};
pub use producer::{Fate, Reorg};
