//! Lets addresses take turns at a server's processor, from the first byte of a call.
//!
//! A runtime serves its tasks in the order in which they wake, so an address with thousands of busy connections
//! would put all their calls ahead of everyone else's. Here a connection is read only in one of its address's few
//! turns, and the turn lasts until each call that was read in it has run up to its first wait. The address's other
//! connections are asleep meanwhile. Nobody is refused, and an address that is alone may use every thread.
//!
//! An address may be a whole office, so its connections wait in separate [`Line`]s, by what they have done so far.
//!
//! While the routes have a backlog, TLS handshakes are slowed, and connections that can wait [are stopped](ReadTurns).

use std::{
    future::poll_fn,
    net::IpAddr,
    pin::pin,
    sync::{Arc, Weak},
    task::{Context, Poll, Wake, Waker},
    time::{Duration, Instant},
};

use axum::{
    body::{Body, HttpBody},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use futures::{FutureExt, StreamExt, future::OptionFuture, stream};
use hyper::rt::Executor;
use parking_lot::Mutex;
use tokio::{
    io::Interest,
    net::TcpStream,
    sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::sleep,
};

use crate::{
    KeyedSemaphore, Meter, caller_at,
    http::Patience,
    read_turns::{ReadTurns, Stopped},
};

/// A person's connection makes no more calls than these, and one for each second since it was opened.
const FIRST_CALLS: u64 = 16;
/// Of a connection that can wait, at one time. That is about a hundred calls.
const READS_PER_TURN: u32 = 4;
/// How often, and how many times, a handshake that is next in line looks whether the backlog has gone.
const HANDSHAKE_POLL: Duration = Duration::from_millis(1);
const HANDSHAKE_POLLS: usize = 10;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Line {
    /// A handler has found one of its open calls urgent, which no flood can bring about.
    Urgent,
    Light,
    Heavy,
    Handshakes,
}

pub struct AddressTurns {
    lines: KeyedSemaphore<(IpAddr, Line)>,
    /// For all addresses together.
    handshakes: Semaphore,
    pub reads: Arc<ReadTurns>,
}

/// Starts the tasks of one connection's calls, each with a part in the turn in which it was read.
#[derive(Clone, Default)]
pub struct Spawner(Arc<Mutex<Calls>>);

#[derive(Default)]
struct Calls {
    turn: Weak<OwnedSemaphorePermit>,
    started: u64,
    /// The least that any of them has had.
    patience: Option<Patience>,
}

#[derive(Default)]
struct Woken(Notify);

impl AddressTurns {
    pub fn new(turns: usize, has_backlog: impl Fn(Patience) -> bool + Send + Sync + 'static) -> Self {
        Self {
            lines: KeyedSemaphore::new(turns),
            handshakes: Semaphore::new(turns),
            reads: ReadTurns::new(has_backlog),
        }
    }

    /// Does the costly first step of `handshake` in a turn. `None` if the caller has gone by then, as those do whom
    /// another server has answered meanwhile.
    pub async fn shake_hands<F: Future>(
        &self,
        address: IpAddr,
        stream: TcpStream,
        handshake: impl FnOnce(TcpStream) -> F,
    ) -> Option<F::Output> {
        stream.readable().await.ok()?;
        let turn = (
            self.lines.acquire((caller_at(address), Line::Handshakes)).await,
            self.handshakes.acquire().await,
        );
        for _ in (0..HANDSHAKE_POLLS).take_while(|_| (self.reads.has_backlog)(Patience::None)) {
            sleep(HANDSHAKE_POLL).await;
        }
        stream.ready(Interest::READABLE).await.ok().filter(|ready| !ready.is_read_closed())?;
        let mut handshake = pin!(handshake(stream));
        if let Poll::Ready(outcome) = futures::poll!(&mut handshake) {
            return Some(outcome);
        }
        tokio::task::yield_now().await;
        drop(turn);
        Some(handshake.await)
    }

    /// Drives `connection`, whose calls are started by `spawner`.
    pub async fn run<F: Future>(
        &self,
        address: IpAddr,
        meter: &Meter,
        spawner: &Spawner,
        connection: F,
    ) -> F::Output {
        let (opened, mut queues) = (Instant::now(), [const { None }; 3]);
        let (mut connection, woken) = (pin!(connection), Arc::new(Woken::default()));
        let waker = Waker::from(woken.clone());
        let (mut stopped, mut read_turn) = (None::<Stopped>, None);
        loop {
            let is_heavy = spawner.started() > FIRST_CALLS + opened.elapsed().as_secs();
            let line = match is_heavy {
                _ if meter.has_priority() => Line::Urgent,
                false => Line::Light,
                true => Line::Heavy,
            };
            let queue =
                queues[line as usize].get_or_insert_with(|| self.lines.of((caller_at(address), line)));
            let turn = Arc::new(queue.clone().acquire_owned().await.expect("it is never closed"));
            spawner.0.lock().turn = Arc::downgrade(&turn);
            let patience = spawner.0.lock().patience.filter(|&it| it != Patience::None);
            let may_read =
                |it| read_turn.is_some() || stopped.is_none() && !(is_heavy && (self.reads.has_backlog)(it));
            meter.limit_reads(patience.map(|it| if may_read(it) { READS_PER_TURN } else { 0 }));
            if let Poll::Ready(outcome) = connection.as_mut().poll(&mut Context::from_waker(&waker)) {
                return outcome;
            }
            let reads_left = meter.limit_reads(None);
            stopped = patience.filter(|_| reads_left == Some(0)).map(|patience| {
                stopped.take().unwrap_or_else(|| self.reads.stop(caller_at(address), patience))
            });
            // Otherwise the address's connections could hand the turn to each other while the runtime hears of no other.
            tokio::task::yield_now().await;
            drop((turn, read_turn.take()));
            tokio::select! {
                biased;
                Some(given) = OptionFuture::from(stopped.as_mut().map(|it| &mut it.turn)) => {
                    (stopped, read_turn) = (None, given.ok());
                }
                () = woken.0.notified() => {}
            }
        }
    }
}

impl Spawner {
    /// Tells it of each call.
    pub fn on_call(&self, patience: Patience) {
        let least = &mut self.0.lock().patience;
        *least = Some(least.map_or(patience, |before| before.min(patience)));
    }

    fn started(&self) -> u64 {
        self.0.lock().started
    }

    /// Gives an HTTP/1 call a task of its own, as each HTTP/2 call has. Inside its connection it would wait for the
    /// address's turn whenever it woke, perhaps while it held something that other addresses need.
    pub fn detach<F>(&self, call: F) -> impl Future<Output = Response> + use<F>
    where
        F: Future<Output = Response> + Send + 'static,
    {
        let (mut give, given) = oneshot::channel();
        self.execute(async move {
            let response = tokio::select! {
                response = call => response,
                () = give.closed() => return None,
            };
            if response.body().size_hint().exact().is_some() {
                return give.send(response).ok();
            }
            let ((head, body), (pieces, mut unsent)) = (response.into_parts(), mpsc::channel(1));
            let passed_on = Body::from_stream(stream::poll_fn(move |context| unsent.poll_recv(context)));
            give.send(Response::from_parts(head, passed_on)).ok()?;
            let mut body = body.into_data_stream();
            loop {
                tokio::select! {
                    piece = body.next() => pieces.send(piece?).await.ok()?,
                    () = pieces.closed() => return None,
                }
            }
        });
        given.map(|response| response.unwrap_or_else(|_| StatusCode::INTERNAL_SERVER_ERROR.into_response()))
    }
}

impl<F: Future<Output: Send> + Send + 'static> Executor<F> for Spawner {
    fn execute(&self, call: F) {
        self.0.lock().started += 1;
        let (mut turn, mut call) = (self.0.lock().turn.upgrade(), Box::pin(call));
        tokio::spawn(poll_fn(move |context| {
            let _turn = turn.take();
            call.as_mut().poll(context)
        }));
    }
}

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}
