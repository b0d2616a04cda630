//! A small, durable EVM node. It stands in for the chain that an application's users already have, so it
//! has finality at a fixed depth, which witnesses guard, and no state trie. It runs alone, as one of three replicas, or as a mirror.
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
mod backup;
mod block;
mod block_reader;
mod chain;
mod evm;
mod finality;
mod genesis;
mod json;
mod lanes;
mod launch;
mod limits;
mod mending;
mod metrics;
mod mirror;
mod node;
mod parts;
mod pool;
mod producer;
mod read_index;
mod record;
mod replica;
mod restore;
mod rpc;
mod secret;
mod state;
mod state_diff;
mod store;
mod thread_pool;
mod transaction;
mod view;
mod witness;

pub use args::Args;
pub use backup::{BackupArgs, Copied, back_up};
pub use launch::{Ledger, run, run_until, runtime, start};
pub use limits::{BASE_FEE_WEI, BLOCK_GAS, MAX_TRANSACTION_GAS};
pub use producer::{Fate, Reorg};
pub use restore::lost_code::CommitteesCode;
pub use restore::{RestoreArgs, Restored, restore};
pub use store::is_out_of_room;
pub use witness::{WitnessArgs, WitnessOptions, WitnessReport, WitnessState, run_witness};
