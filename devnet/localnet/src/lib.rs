//! A whole Veilpay network on one machine, each node a process of the `veilpay` binary.
//!
//! A [`Plan`] chooses ports, folders and identities, and may be changed before it is started, for example to
//! put proxies between nodes. The running [`Localnet`] can stop, pause, wipe and restart each node.
//! A folder that holds a network already is started again with its contracts, key, data and settings.
//!
//! ```no_run
//! # use veilpay_localnet::{NodeId, Options, Plan};
//! # async fn example() -> anyhow::Result<()> {
//! let net = Plan::new(".veilpay", Options::default())?.start().await?;
//! net.kill(NodeId::operator(3));
//! net.stop().await;
//! # Ok(()) }
//! ```

pub mod changes;
pub mod deployment;
mod earlier;
pub mod earlier_upgrade;
mod launch;
mod localnet;
mod nodes;
mod options;
mod plan;
mod ports;
mod processes;
pub mod release;
mod roles;
mod starting;
pub mod upgrade;
mod witness;

pub use launch::rewrite_pad;
pub use localnet::Localnet;
pub use options::{Ledger, Options, Registrar};
pub use plan::{NodeId, NodePlan, Plan};
pub use ports::Ports;
pub use processes::{Process, ProcessGroup};
pub use roles::{Pad, PadMode, Role};
pub use rustix::process::Signal;
pub use witness::witness_of_ledger_in;
