//! An operator's mind: what is left to compute, in which order, and what to record on the ledger.
//!
//! There are no sockets, threads or clocks here. Chain updates and finished jobs go in; jobs, results and complete
//! batches come out. The operator and the simulators drive the same code, and since time is the ledger's, all honest
//! operators choose the same order.
//!
//! The scheduler sees graphs, sponsors, marks and requests, and nothing of any application.

mod archive;
mod backlog;
mod blocks;
mod catch_up;
mod engine;
mod graph;
mod handle_map;
mod history;
mod job;
#[cfg(feature = "testing")]
mod memory;
mod paid;
#[cfg(feature = "testing")]
pub mod plain;
mod plan;
mod policy;
mod queue;
mod recording;
mod shelf;
mod shortcut;
mod slab;
mod subscriptions;

pub use archive::{
    Archive, CompleteBatch, Computed, Gap, Home, LAST_FINAL, Listing, Place, Presence, Record, Row, SETTLED,
    Table,
};
pub use catch_up::{
    Accepted, CatchUp, CheckedOperands, OfferedOperands, PageSearch, Round, Sources, Stage, StartSurvey,
};
pub use engine::{Admission, Counters, Engine};
pub use handle_map::HandleMap;
pub use history::OldBlock;
pub use job::{Assignment, Job, JobId, Step};
#[cfg(feature = "testing")]
pub use memory::MemoryArchive;
pub use plan::{LARGE_JOB_US, Plan};
pub use policy::{Capacity, CostClass, Costs, LanePolicy, Policy};
pub use recording::Recording;
pub use subscriptions::{Demand, Listed, MustClose, SubscriptionId, Subscriptions};
