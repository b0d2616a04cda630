//! The key node's state machine against scripted gateways, operators and chains, on a virtual clock.

mod claims;
mod committee;
mod credit;
mod direct;
mod fairness;
mod gateways;
mod lists;
mod memory;
mod nuisances;
mod offers;
mod operators;
mod payslips;
mod release;
mod roll;
mod world;
