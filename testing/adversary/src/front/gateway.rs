//! What a front does with a gateway's streamed reply: passes it on line by line, as far as its conduct lets it.

use std::convert::Infallible;

use axum::body::Body;
use bytes::BytesMut;
use futures::{StreamExt, stream};
use veilpay_protocol::frames::{Encoding, FrameReader, LineWriter};
use veilpay_protocol::gateway::DecryptLine;

use crate::behaviour::lie_gateway::Liar;
use crate::conduct::{Conduct, Switch};

struct Lines {
    /// Dropping it hangs up on the gateway, as the caller does by dropping the body.
    reply: Option<reqwest::Response>,
    unread: Unread,
    writer: LineWriter,
    liar: Option<Liar>,
}

enum Unread {
    Json(BytesMut),
    Binary(FrameReader),
}

/// `lies` says whether a front of that conduct lies to this caller.
pub fn pass_lines(
    reply: reqwest::Response,
    encoding: Encoding,
    switch: Switch,
    lies: impl Fn(Conduct) -> bool + Copy + Send + 'static,
) -> Body {
    let unread = match encoding {
        Encoding::Json => Unread::Json(BytesMut::new()),
        Encoding::Binary => Unread::Binary(FrameReader::default()),
    };
    let lines = Lines { reply: Some(reply), unread, writer: LineWriter::new(encoding), liar: None };
    let repaired = switch.repaired();
    let lines = stream::unfold((lines, switch), move |(mut lines, switch)| async move {
        let line = tokio::select! {
            biased;
            () = switch.until(|conduct| conduct.stall || conduct.withhold) => None,
            line = lines.next() => line,
        };
        let conduct = switch.get();
        let line = match line {
            Some(DecryptLine::Update(mut update)) if lies(conduct) => {
                lines.liar.get_or_insert_with(|| Liar::new(&mut rand::thread_rng())).tamper(&mut update);
                DecryptLine::Update(update)
            }
            Some(line) => line,
            // A call that stays open makes the honest gateways give this one a head start.
            None if conduct.stall || conduct.withhold || lies(conduct) => {
                lines.reply = None;
                std::future::pending().await
            }
            None => return None,
        };
        Some((Ok::<_, Infallible>(lines.writer.write(line)), (lines, switch)))
    });
    Body::from_stream(lines.take_until(repaired))
}

impl Lines {
    async fn next(&mut self) -> Option<DecryptLine> {
        let reply = self.reply.as_mut()?;
        loop {
            match &mut self.unread {
                Unread::Binary(frames) => match frames.next_line().ok()? {
                    None => frames.push(&reply.chunk().await.ok()??),
                    line => return line,
                },
                Unread::Json(text) => match text.iter().position(|&byte| byte == b'\n') {
                    None => text.extend_from_slice(&reply.chunk().await.ok()??),
                    Some(end) => return parse(&text.split_to(end + 1)),
                },
            }
        }
    }
}

fn parse(line: &[u8]) -> Option<DecryptLine> {
    let update = serde_json::from_slice(line).map(DecryptLine::Update);
    update.or_else(|_| serde_json::from_slice(line).map(DecryptLine::Problem)).ok()
}
