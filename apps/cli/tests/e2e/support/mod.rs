//! What the tests share.

pub mod calculator;
pub mod command;
pub mod firm;
pub mod network;
pub mod search;
pub mod shares;
