//! Faults for real processes.
//!
//! A production node has no switch that makes it misbehave. Instead proxies stand around it:
//!
//! ```text
//! callers --> relay --> front --> NODE --> relays --> ledger, peers
//! ```
//!
//! A *front* understands the calls and the streams. It records each vote, endorsement and share that leaves, and since it
//! holds the node's identity key, it can replace them with well-signed lies. A *relay* only moves bytes, late
//! or not at all, and exists only where a fault needs one.
//!
//! A [`Testbed`] starts a whole network like this and plays a scenario's faults on it. A [`Witness`] puts the
//! ledger's side of the story in the history. A [`Supervisor`] does a testbed's work for one machine among many,
//! and [`run_front`] guards one node that someone else has started.

mod ailments;
mod balancer;
mod behaviour;
mod conduct;
mod endpoint;
mod evidence;
mod front;
mod injection;
mod intruder;
mod leader;
mod manifest;
mod relay;
mod reply;
mod rig;
mod saboteur;
mod schedule;
mod standalone;
mod succession;
mod supervisor;
mod testbed;
mod witness;

pub use behaviour::Signer;
pub use behaviour::direct_probe::{DirectProbe, Flaw};
pub use behaviour::prowl::run as prowl;
pub use evidence::{Evidence, Target, forged_values};
pub use injection::{Injected, Injection, InjectionLog};
pub use intruder::{Intruders, RigAsks, id_of, warrant_of};
pub use relay::Cable;
pub use rig::Exposure;
pub use saboteur::Saboteur;
pub use standalone::{Behaviour, FrontArgs, run_front};
pub use supervisor::{Launch, Supervisor};
pub use testbed::Testbed;
pub use witness::Witness;
