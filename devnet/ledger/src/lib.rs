//! A small, durable EVM node. It stands in for the chain that an application's users already have, so it
//! has finality at a fixed depth and no state trie. It runs alone, or as one of three replicas.
//!
//! ```text
//! rpc -> pool -> producer -> (replica) -> view -> store: log, then index
//!  ^                                       |
//!  +---------------------------------------+
//! ```
//!
//! `docs/ledger.md` describes the guarantees and the limits.

mod account_history;
mod args;
mod block;
mod chain;
mod evm;
mod finality;
mod genesis;
mod json;
mod lanes;
mod launch;
mod limits;
mod metrics;
mod node;
mod nonce_floor;
mod pool;
mod producer;
mod replica;
mod rpc;
mod state;
mod store;
mod transaction;
mod view;

pub use args::Args;
pub use evm::BASE_FEE_WEI;
pub use launch::{Ledger, run, runtime, start};
pub use limits::{BLOCK_GAS, MAX_TRANSACTION_GAS};
pub use producer::{Fate, Reorg};
