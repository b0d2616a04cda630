//! The key node's decisions against scripted gateways, operators and chains.

mod claims;
mod direct;
mod lists;
mod operators;
mod release;
mod world;
