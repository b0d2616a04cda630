//! The serving end of streams.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use axum::{
    Extension, Router,
    extract::ws::{Message, WebSocketUpgrade},
    http::Extensions,
    response::Response,
    routing::get,
};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use veilpay_protocol::{
    Class, PerClass, Seat,
    stream::{MAX_MESSAGE_BYTES, Subscription},
};

use crate::{
    Caller, Inbox, Meter, Outbox, Refusal,
    caller::VerdictHolds,
    stream::{MAX_UNSENT_BYTES, split},
};

/// One stream that a peer has opened.
pub struct Subscriber<S: Subscription> {
    /// Who opened the stream.
    pub caller: Caller,
    /// The class of reads that it carries.
    pub class: Class,
    /// For what is pushed to the caller.
    pub outbox: Outbox<S::Push>,
    /// For what the caller wants.
    pub inbox: Inbox<S>,
    /// Cancelled when a newer stream takes this one's place, or must: a stream lasts no longer than the verdict on
    /// its credential.
    pub replaced: CancellationToken,
}

/// Bounds the streams that callers keep open. The newest always gets in, since it may stand for one that died in
/// silence, and the oldest of the same seat and class gives way. All strangers count as one seat.
pub struct Subscribers {
    limit: fn(Option<Seat>) -> usize,
    open: Mutex<HashMap<Option<Seat>, PerClass<VecDeque<CancellationToken>>>>,
}

impl Subscribers {
    /// Routes the streams of `S`, of which a seat may have `limit` in each class. `admit` is asked first, and
    /// what it returns goes to `serve`.
    pub fn router<S, T, F>(
        limit: fn(Option<Seat>) -> usize,
        admit: impl Fn() -> Result<T, Refusal> + Clone + Send + Sync + 'static,
        serve: impl Fn(T, Subscriber<S>) -> F + Clone + Send + Sync + 'static,
    ) -> Router
    where
        S: Subscription,
        T: Send + 'static,
        F: Future<Output = ()> + Send + 'static,
    {
        let subscribers = Arc::new(Self { limit, open: Mutex::default() });
        Class::ALL.into_iter().fold(Router::new(), |router, class| {
            let (subscribers, admit, serve) = (subscribers.clone(), admit.clone(), serve.clone());
            let route = async move |request: Extensions, Extension(meter), upgrade: WebSocketUpgrade| {
                let (admitted, caller) = (admit()?, Caller::of(&request));
                let holds = request.get::<VerdictHolds>().copied();
                Ok::<_, Refusal>(accept_stream(upgrade, meter, async move |outbox, inbox| {
                    let replaced = subscribers.enter(caller.seat(), class);
                    let _leave = replaced.clone().drop_guard();
                    if let Some(holds) = holds {
                        tokio::spawn(end_within(holds, replaced.clone()));
                    }
                    serve(admitted, Subscriber { caller, class, outbox, inbox, replaced }).await;
                }))
            };
            router.route(&S::path(class), get(route))
        })
    }

    fn enter(&self, seat: Option<Seat>, class: Class) -> CancellationToken {
        let (mut open, token) = (self.open.lock(), CancellationToken::new());
        let open = &mut open.entry(seat).or_default()[class];
        open.retain(|other| !other.is_cancelled());
        open.push_back(token.clone());
        open.drain(..open.len().saturating_sub((self.limit)(seat))).for_each(|oldest| oldest.cancel());
        token
    }
}

/// The moment is drawn, so that streams which were opened together are not all away together.
async fn end_within(VerdictHolds(time): VerdictHolds, stream: CancellationToken) {
    let time = time.mul_f64(1.0 - rand::random::<f64>() / 4.0);
    stream.run_until_cancelled(tokio::time::sleep(time)).await;
    stream.cancel();
}

/// Turns a request into a stream of `S`, with no bound on how many there are but the server's own.
pub fn accept_stream<S: Subscription, F: Future<Output = ()> + Send + 'static>(
    upgrade: WebSocketUpgrade,
    meter: Meter,
    serve: impl FnOnce(Outbox<S::Push>, Inbox<S>) -> F + Send + 'static,
) -> Response {
    let upgrade = meter.websocket(upgrade, MAX_MESSAGE_BYTES).max_write_buffer_size(MAX_UNSENT_BYTES);
    upgrade.on_upgrade(move |socket| {
        let payload = |message| if let Message::Binary(bytes) = message { Some(bytes) } else { None };
        let (outbox, inbox) = split(socket, Some(meter), payload);
        serve(outbox, inbox)
    })
}
