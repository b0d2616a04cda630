//! The node as its clients see it: over its ports, and across crashes.

mod durability;
mod harness;
mod malformed;
mod mirrors;
mod reorgs;
mod rpc;
mod stuffing;
mod tools;
mod witness;
