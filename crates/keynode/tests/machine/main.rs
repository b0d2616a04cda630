//! The key node's state machine against scripted operators and chains, on a virtual clock.

mod claims;
mod direct;
mod fairness;
mod memory;
mod nuisances;
mod operators;
mod release;
mod world;
