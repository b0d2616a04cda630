//! Sharing what is scarce: a [`TokenBucket`] says how fast, and a [`FairQueue`] says who is next and who gives way.
//!
//! Neither has a clock, so state machines can use them. Times are milliseconds on any clock that never runs backward.
#![warn(missing_docs)]

mod bucket;
mod members;
mod queue;

pub use bucket::{TokenBucket, TokenBuckets};
pub use members::MemberQueue;
pub use queue::FairQueue;
