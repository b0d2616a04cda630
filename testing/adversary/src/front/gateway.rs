//! What a front does with a gateway's streamed reply: passes it on line by line, as far as its conduct lets it.

use std::convert::Infallible;

use axum::body::Body;
use bytes::{Bytes, BytesMut};
use futures::{StreamExt, stream};

use crate::behaviour::lie_gateway::Liar;
use crate::conduct::{Conduct, Switch};

struct Lines {
    /// Dropping it hangs up on the gateway, as the caller does by dropping the body.
    reply: Option<reqwest::Response>,
    unread: BytesMut,
    liar: Option<Liar>,
}

/// `lies` says whether a front of that conduct lies to this caller.
pub fn pass_lines(
    reply: reqwest::Response,
    switch: Switch,
    lies: impl Fn(Conduct) -> bool + Copy + Send + 'static,
) -> Body {
    let lines = Lines { reply: Some(reply), unread: BytesMut::new(), liar: None };
    let repaired = switch.repaired();
    let lines = stream::unfold((lines, switch), move |(mut lines, switch)| async move {
        let line = tokio::select! {
            biased;
            () = switch.until(|conduct| conduct.stall || conduct.withhold) => None,
            line = lines.next() => line,
        };
        let conduct = switch.get();
        let line = match line {
            Some(line) if lies(conduct) => {
                lines.liar.get_or_insert_with(|| Liar::new(&mut rand::thread_rng())).tamper(line)
            }
            Some(line) => line,
            // A call that stays open makes the honest gateways give this one a head start.
            None if conduct.stall || conduct.withhold || lies(conduct) => {
                lines.reply = None;
                std::future::pending().await
            }
            None => return None,
        };
        Some((Ok::<_, Infallible>(line), (lines, switch)))
    });
    Body::from_stream(lines.take_until(repaired))
}

impl Lines {
    async fn next(&mut self) -> Option<Bytes> {
        loop {
            if let Some(end) = self.unread.iter().position(|&byte| byte == b'\n') {
                return Some(self.unread.split_to(end + 1).freeze());
            }
            self.unread.extend_from_slice(&self.reply.as_mut()?.chunk().await.ok()??);
        }
    }
}
