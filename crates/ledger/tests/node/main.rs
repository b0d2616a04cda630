//! The node as its clients see it: over its ports, and across crashes.

mod durability;
mod harness;
mod malformed;
mod reorgs;
mod replicas;
mod rpc;
mod stuffing;
mod tools;
mod witness;
