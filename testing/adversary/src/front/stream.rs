//! Carries one stream between a subscriber and the node, and lets the front see each message.
//!
//! One task carries each direction from socket to socket, and a message that is not changed leaves as the bytes that came.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{WebSocketUpgrade, ws};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{Sink, SinkExt, Stream, StreamExt, stream};
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};
use tokio_tungstenite::tungstenite::{Message, protocol::WebSocketConfig};
use veilpay_node::{HEARTBEAT, Meter, Peer, SILENCE};
use veilpay_protocol::stream::{MAX_MESSAGE_BYTES, Subscription};
use veilpay_protocol::{Class, wire};
use veilpay_transport::websocket;

use crate::conduct::Switch;

/// It is cleared before every read.
const READ_BUFFER_BYTES: usize = 8 << 10;
const TICK: Duration = Duration::from_secs(1);

/// What leaves the front for a message that came.
pub enum Passed<T> {
    Unchanged,
    Replaced(T),
    Nothing,
}

/// What a front does with the messages of one stream.
pub trait Tap<S: Subscription>: Send + Sync + 'static {
    /// Sees what is on its way to the node.
    fn inward(&self, wants: &S);

    fn outward(&self, push: S::Push) -> impl Future<Output = Passed<S::Push>> + Send;

    /// Waits for something to push that nobody asked for.
    fn unprompted(&self) -> impl Future<Output = S::Push> + Send {
        std::future::pending()
    }
}

/// A subscriber that has yet to be given its stream.
pub struct Opening {
    pub upgrade: WebSocketUpgrade,
    pub meter: Meter,
    pub class: Class,
    pub credential: Option<HeaderValue>,
}

/// The stream ends with either of its halves, and when the node is repaired.
pub async fn proxy<S: Subscription>(
    node: &Peer,
    switch: &Switch,
    Opening { upgrade, meter, class, credential }: Opening,
    tap: impl Tap<S>,
) -> Response {
    let (repaired, tap) = (switch.repaired(), Arc::new(tap));
    let connect = async {
        let url = format!("{}{}", node.url(), S::path(class)).parse()?;
        websocket::connect(&url, credential, WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES))
            .await
    };
    let Ok(Ok((node, _))) = timeout(SILENCE, connect).await else {
        return (StatusCode::BAD_GATEWAY, "the node gives no stream").into_response();
    };
    let upgrade = meter.websocket(upgrade, MAX_MESSAGE_BYTES).read_buffer_size(READ_BUFFER_BYTES);
    upgrade.on_upgrade(async move |caller| {
        let ((to_node, from_node), (to_caller, from_caller)) = (node.split(), caller.split());
        let from_node = from_node.map(|message| match message.ok()? {
            Message::Binary(bytes) => Some(bytes),
            _ => Some(Bytes::new()),
        });
        let from_caller =
            from_caller.inspect(move |_| meter.end_message()).map(|message| match message.ok()? {
                ws::Message::Binary(bytes) => Some(bytes),
                _ => Some(Bytes::new()),
            });
        let ((own, mut own_pushes), mut halves) = (mpsc::channel(2), JoinSet::new());

        let seen_by = tap.clone();
        halves.spawn(carry(from_caller, to_node, stream::pending(), move |wants: S| {
            seen_by.inward(&wants);
            std::future::ready(Passed::Unchanged)
        }));
        let (seen_by, own_pushes) =
            (tap.clone(), stream::poll_fn(move |context| own_pushes.poll_recv(context)));
        halves.spawn(
            async move { carry(from_node, to_caller, own_pushes, |push| seen_by.outward(push)).await },
        );

        let unprompted = async { while own.send(tap.unprompted().await).await.is_ok() {} };
        tokio::select! {
            _ = halves.join_next() => {}
            () = unprompted => {}
            () = repaired => {}
        }
    })
}

/// Carries one direction until it breaks, falls silent or brings something malformed. The front sends heartbeats of its
/// own, since a node whose pushes are withheld sends none.
async fn carry<T: Serialize + DeserializeOwned, M: From<Bytes>, F: Future<Output = Passed<T>>>(
    mut from: impl Stream<Item = Option<Bytes>> + Unpin,
    mut to: impl Sink<M> + Unpin,
    mut own: impl Stream<Item = T> + Unpin,
    pass: impl Fn(T) -> F,
) -> Option<()> {
    let (mut ticks, mut heard_at, mut sent_at) = (interval(TICK), Instant::now(), Instant::now());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let (bytes, was_heard) = tokio::select! {
            Some(message) = own.next() => (wire::encode(&message).into(), false),
            bytes = from.next() => (bytes??, true),
            _ = ticks.tick() => {
                (heard_at.elapsed() < SILENCE).then_some(())?;
                if sent_at.elapsed() + TICK < HEARTBEAT {
                    continue;
                }
                (Bytes::new(), false)
            }
        };
        let busy_since = Instant::now();
        let leaving = match was_heard {
            false => Some(bytes),
            true if bytes.is_empty() => None,
            true => match pass(wire::decode(&bytes).ok()?).await {
                Passed::Unchanged => Some(bytes),
                Passed::Replaced(message) => Some(wire::encode(&message).into()),
                Passed::Nothing => None,
            },
        };
        if let Some(bytes) = leaving {
            to.send(bytes.into()).await.ok()?;
            sent_at = Instant::now();
        }
        // Nobody is silent while the front does not listen.
        heard_at = if was_heard { Instant::now() } else { heard_at + busy_since.elapsed() };
    }
}
