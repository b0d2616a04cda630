//! An operator's mind: what is left to compute, in which order, and what to record on the ledger.
//!
//! There are no sockets, threads or clocks here. Chain updates and finished jobs go in; jobs, votes and seals
//! come out. The operator and the simulators drive the same code, and since time is the ledger's, all honest
//! operators choose the same order.
//!
//! The scheduler sees graphs, senders and requests, and nothing of any application.

mod adoption;
mod archive;
mod blocks;
mod engine;
mod graph;
mod job;
#[cfg(feature = "testing")]
pub mod plain;
mod policy;
mod queue;
mod recording;
mod shortcut;
mod tenants;

pub use adoption::{Accepted, Gap, Round, Sources};
pub use archive::{Archive, Home, MemoryArchive, Row, Seal};
pub use engine::{Counters, Engine};
pub use job::{Computed, Job, JobId, Step};
pub use policy::{Capacity, Costs, Policy};
pub use recording::Recording;
