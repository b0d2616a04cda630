//! The calling side of every connection. It has no server in it, so clients can depend on it.
#![warn(missing_docs)]

pub mod cleartext;
pub mod endpoints;
pub mod http;
pub mod tls;
pub mod websocket;
