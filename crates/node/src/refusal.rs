//! A refusal of another node's call.

use std::fmt::Display;

use axum::{
    http::StatusCode,
    response::{IntoResponse, Response},
};

/// Why a call gets no reply. The caller sees it as [`PeerError::Refused`](crate::PeerError::Refused).
#[derive(Debug)]
pub struct Refusal {
    status: StatusCode,
    reason: String,
}

impl Refusal {
    /// The call is at fault, and repeating it will not help.
    pub fn bad_call(reason: impl Display) -> Self {
        Self { status: StatusCode::BAD_REQUEST, reason: reason.to_string() }
    }

    /// This node cannot answer now: it is catching up, full or stopping.
    pub fn unavailable(reason: impl Display) -> Self {
        Self { status: StatusCode::SERVICE_UNAVAILABLE, reason: reason.to_string() }
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        (self.status, self.reason).into_response()
    }
}
