//! The key node's state machine against scripted operators and chains, on a virtual clock.

mod claims;
mod memory;
mod operators;
mod release;
mod world;
