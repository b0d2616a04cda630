//! A node's whole reply to a call, which a front may change before it leaves.

use axum::http::StatusCode;
use bytes::Bytes;

pub struct Reply {
    pub status: StatusCode,
    pub body: Bytes,
}
