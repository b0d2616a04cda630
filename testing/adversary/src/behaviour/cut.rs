//! Traffic silently goes nowhere, both ways.

use tokio::io::{self, AsyncRead};

use crate::conduct::Switch;

/// Swallows what a connection's two ends send, and tells neither that the other has hung up. Returns once
/// the link is healed, when the connection must be closed: its stream has a hole.
pub async fn swallow(switch: &Switch, mut one: impl AsyncRead + Unpin, mut other: impl AsyncRead + Unpin) {
    let drain = async {
        let (mut left, mut right) = (io::sink(), io::sink());
        let _ = tokio::join!(io::copy(&mut one, &mut left), io::copy(&mut other, &mut right));
        std::future::pending().await
    };
    tokio::select! {
        () = drain => {}
        () = switch.until(|conduct| !conduct.cut) => {}
    }
}
