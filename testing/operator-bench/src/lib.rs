//! What the benchmark of a gateway shares with this one.

pub mod feed;
