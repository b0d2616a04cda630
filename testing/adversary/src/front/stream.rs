//! Carries one stream between a subscriber and the node, and lets the front see each message.

use axum::extract::WebSocketUpgrade;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use veilpay_node::{Meter, Outbox, Peer, accept_stream};
use veilpay_protocol::Class;
use veilpay_protocol::stream::Subscription;

use crate::conduct::Switch;

/// What a front does with the messages of one stream.
pub trait Tap<S: Subscription>: Send + Sync + 'static {
    /// Sees what is on its way to the node, and may reply in the node's place.
    fn inward(&self, wants: &mut S) -> Option<S::Push>;

    /// What leaves instead of `push`, if anything does.
    fn outward(&self, push: S::Push) -> impl Future<Output = Option<S::Push>> + Send;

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
    opening: Opening,
    tap: impl Tap<S>,
) -> Response {
    let repaired = switch.repaired();
    let Ok((to_node, mut from_node)) = node.subscribe_with::<S>(opening.class, opening.credential).await
    else {
        return (StatusCode::BAD_GATEWAY, "the node gives no stream").into_response();
    };
    accept_stream::<S, _>(opening.upgrade, opening.meter, async move |to_caller, mut from_caller| {
        let inward = async {
            loop {
                let mut wants = from_caller.recv().await?;
                send(&to_caller, tap.inward(&mut wants)).await?;
                send(&to_node, Some(wants)).await?;
            }
        };
        let outward = async {
            loop {
                send(&to_caller, tap.outward(from_node.recv().await?).await).await?;
            }
        };
        let unprompted = async {
            loop {
                send(&to_caller, Some(tap.unprompted().await)).await?;
            }
        };
        let _: Option<()> = tokio::select! {
            ended = inward => ended,
            ended = outward => ended,
            ended = unprompted => ended,
            () = repaired => None,
        };
    })
}

async fn send<T>(outbox: &Outbox<T>, message: Option<T>) -> Option<()> {
    match message {
        Some(message) => outbox.send(message).await.then_some(()),
        None => Some(()),
    }
}
