//! A stream between two nodes, and the subscriber's end of it. The messages are in [`veilpay_protocol::stream`].

use std::{convert::Infallible, marker::PhantomData, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{Sink, SinkExt, Stream, StreamExt, future::OptionFuture};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};
use tokio_tungstenite::tungstenite::{Message, protocol::WebSocketConfig};
use veilpay_protocol::{
    Class,
    stream::{MAX_MESSAGE_BYTES, Subscription},
    wire,
};
use veilpay_transport::websocket;

use crate::{
    Account, Meter, Peer, PeerError, Refusal, meter::READ_BUFFER_BYTES, route::Route, time_share::CpuBudget,
};

/// An end that has had nothing to say for this long sends an empty message.
pub const HEARTBEAT: Duration = Duration::from_secs(3);
/// A stream that is silent for this long is dead. It is long, so that a very slow link still works.
pub const SILENCE: Duration = Duration::from_secs(15);
const RECONNECT_PAUSE: Duration = Duration::from_millis(300);
/// An end that does not read its pongs loses its stream when this much is waiting to be sent.
pub(crate) const MAX_UNSENT_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// An outgoing message lies encoded and in the socket's buffer, while two more wait in the outbox.
const COPIES_OF_A_PUSH: usize = 4;
/// However short a message is, reading it costs as much as moving this many bytes.
const MESSAGE_OVERHEAD_BYTES: usize = 4096;

/// The sending half. It holds next to nothing, so what a slow peer has not taken stays with its owner, who can still
/// reorder or drop it.
#[derive(Debug)]
pub struct Outbox<T>(mpsc::Sender<T>);

impl<T> Clone for Outbox<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Outbox<T> {
    /// Sends what `next` gives, for as long as there is room.
    pub fn fill(&self, mut next: impl FnMut() -> Option<T>) {
        while let Ok(room) = self.0.try_reserve()
            && let Some(message) = next()
        {
            room.send(message);
        }
    }

    /// Waits for room. Returns whether the stream is still open.
    pub async fn send(&self, message: T) -> bool {
        self.0.send(message).await.is_ok()
    }
}

/// The receiving half. The stream ends when either half is dropped.
#[derive(Debug)]
pub struct Inbox<T> {
    messages: mpsc::Receiver<Bytes>,
    message: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned + 'static> Inbox<T> {
    /// `None` once the stream has ended, or has carried something malformed.
    pub async fn recv(&mut self) -> Option<T> {
        loop {
            let bytes = self.messages.recv().await?;
            if !bytes.is_empty() {
                return wire::decode(&bytes).ok();
            }
        }
    }

    /// Decodes the next message and hands it to `work`, both at the sender's expense.
    pub async fn recv_metered<R: Send + 'static>(
        &mut self,
        account: &Account,
        work: impl FnOnce(T) -> Result<R, Refusal> + Send + 'static,
    ) -> Option<R> {
        loop {
            let bytes = self.messages.recv().await?;
            let size_bytes = MESSAGE_OVERHEAD_BYTES + bytes.len();
            if !bytes.is_empty() {
                let work = move || work(wire::decode(&bytes).map_err(Refusal::bad_call)?);
                let outcome = account.run_moving(work, move |_| size_bytes).await;
                return outcome.inspect_err(|refusal| tracing::debug!(?refusal, "ending a stream")).ok();
            }
            account.run_moving(|| Ok(()), move |_| size_bytes).await.ok()?;
        }
    }
}

/// What [`Peer::stay_subscribed`] reports, always in this order.
pub enum StreamEvent<S: Subscription> {
    /// A new stream, whose other end knows of no earlier want.
    Opened(Outbox<S>),
    /// A message from the other end.
    Pushed(S::Push),
    /// The stream has ended, and its wants with it.
    Closed,
}

impl Peer {
    /// Opens one stream.
    pub async fn subscribe<S: Subscription>(
        &self,
        class: Class,
    ) -> Result<(Outbox<S>, Inbox<S::Push>), PeerError> {
        self.subscribe_by(&self.route(), class).await
    }

    async fn subscribe_by<S: Subscription>(
        &self,
        route: &Arc<Route>,
        class: Class,
    ) -> Result<(Outbox<S>, Inbox<S::Push>), PeerError> {
        let open = async {
            let url = format!("{}{}", route.url, S::path(class)).parse()?;
            let config = WebSocketConfig::default()
                .read_buffer_size(READ_BUFFER_BYTES)
                .max_write_buffer_size(MAX_UNSENT_BYTES)
                .max_message_size(Some(MAX_MESSAGE_BYTES))
                .max_frame_size(Some(MAX_MESSAGE_BYTES));
            websocket::connect(&url, route.credential(), config).await
        };
        let opened = tokio::select! {
            opened = timeout(SILENCE, open) => opened.map_err(|_| PeerError::Timeout)?,
            () = self.left(route) => return Err(PeerError::Reseated),
        };
        let (socket, reply) = opened.map_err(PeerError::NoStream)?;
        route.check_name(&reply)?;
        Ok(split(
            socket,
            None,
            |message| if let Message::Binary(bytes) = message { Some(bytes) } else { None },
        ))
    }

    /// Keeps a stream open, and opens another whenever it ends, or the seat changes hands.
    /// What the peer pushes may take `percent` of a core,
    /// and as much time more as `on_event` says that it has earned.
    pub async fn stay_subscribed<S: Subscription>(
        &self,
        class: Class,
        percent: u32,
        mut on_event: impl FnMut(StreamEvent<S>) -> Duration,
    ) -> Infallible {
        let (mut budget, mut has_warned) = (CpuBudget::new(percent), false);
        loop {
            let route = self.route();
            let mut left = pin!(self.left(&route));
            match self.subscribe_by::<S>(&route, class).await {
                Ok((outbox, mut inbox)) => {
                    on_event(StreamEvent::Opened(outbox));
                    while let Some(bytes) =
                        tokio::select! { it = inbox.messages.recv() => it, () = &mut left => None }
                    {
                        let take_in = || match bytes.is_empty() {
                            true => Ok(Duration::ZERO),
                            false => wire::decode(&bytes).map(|push| on_event(StreamEvent::Pushed(push))),
                        };
                        let (outcome, _) = budget.charge(take_in, |_| MESSAGE_OVERHEAD_BYTES + bytes.len());
                        let Ok(earned) = outcome else { break };
                        budget.refund(earned);
                        budget.wait().await;
                    }
                    budget.charge(|| on_event(StreamEvent::Closed), |_| 0);
                    budget.wait().await;
                }
                Err(error @ (PeerError::WrongNode(_) | PeerError::OtherVersion(_))) if !has_warned => {
                    has_warned = true;
                    tracing::warn!(peer = self.url(), class = class.name(), %error, "cannot subscribe");
                }
                Err(error) => tracing::trace!(peer = self.url(), %error, "cannot subscribe"),
            }
            sleep(RECONNECT_PAUSE).await;
        }
    }
}

/// Gives a WebSocket to a task of its own, which reads while it writes, so that neither end can block the other.
/// The serving end has a `meter`. `payload` is `None` for a ping, or anything else that no node sends.
pub(crate) fn split<Out, In, M, E>(
    socket: impl Stream<Item = Result<M, E>> + Sink<M> + Send + 'static,
    meter: Option<Meter>,
    payload: fn(M) -> Option<Bytes>,
) -> (Outbox<Out>, Inbox<In>)
where
    Out: Serialize + Send + 'static,
    M: From<Vec<u8>> + Send + 'static,
    E: Send,
{
    let ((outbox, mut outgoing), (incoming, messages)) = (mpsc::channel::<Out>(2), mpsc::channel(1));
    let (mut sink, mut source) = socket.split();
    tokio::spawn(async move {
        let write = async {
            let mut unsent = meter.as_ref().map(Meter::hold);
            loop {
                let bytes = match timeout(HEARTBEAT, outgoing.recv()).await {
                    Ok(message) => wire::encode(&message?),
                    Err(_) => Vec::new(),
                };
                unsent
                    .as_mut()
                    .is_none_or(|hold| hold.grow_to(COPIES_OF_A_PUSH * bytes.len()))
                    .then_some(())?;
                sink.send(bytes.into()).await.ok()?;
            }
        };
        let read = async {
            // Pongs may pile up, so from the first ping on, all that is read stays charged.
            let mut meter = meter.as_ref();
            loop {
                let bytes = payload(timeout(SILENCE, source.next()).await.ok()??.ok()?);
                meter = meter.filter(|_| bytes.is_some()).inspect(|meter| meter.end_message());
                incoming.send(bytes.unwrap_or_default()).await.ok()?;
            }
        };
        let _: Option<Infallible> = tokio::select! {
            ended = write => ended,
            ended = read => ended,
            () = incoming.closed() => None,
            Some(()) = OptionFuture::from(meter.as_ref().map(Meter::cut_off)) => None,
        };
    });
    (Outbox(outbox), Inbox { messages, message: PhantomData })
}
