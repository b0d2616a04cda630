//! A scenario is one payday: who pays whom and when, and what goes wrong meanwhile.
//!
//! `scenarios/README.md` defines the format and `scenarios/ideal.py` the schedule. This crate does no IO,
//! so the benchmark, the fault injector and the simulator all read a scenario the same way.

mod attack;
mod fault;
mod format;
mod ideal;
mod regions;
mod schedule;
mod validate;

pub use attack::{Attack, AttackKind};
pub use fault::{Fate, Fault, FaultKind, Reorg, node_count};
pub use format::{Chain, Credit, Firms, Flood, Ledger, Pay, Replace, Scenario, Stream, Via};
pub use ideal::IdealWaits;
pub use regions::{REGIONS, Regions};
pub use schedule::{PayTransaction, firm_sizes};
pub use validate::ScenarioError;
pub use veilpay_localnet::{Pad, PadMode, Role};

pub const OPERATORS: usize = 20;
pub const OPERATOR_QUORUM: usize = 14;
/// With six bad seats and six bad spares, the bad are still short of a quorum.
pub const MAX_SPARES: usize = 6;
pub const KEY_NODES: usize = 13;
pub const KEY_THRESHOLD: usize = 9;
pub const GATEWAYS: usize = 3;
/// The nodes of a ledger that is replicated.
pub const LEDGER_REPLICAS: usize = 3;
/// Block `n` is final once block `n + FINALITY_BLOCKS` exists.
pub const FINALITY_BLOCKS: u64 = 6;
/// The most workers that one transaction pays.
pub const MAX_BATCH: usize = 200;
