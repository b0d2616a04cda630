//! The one thread that has the [`KeyNode`]. All others queue their events for it, and none ever blocks on it.
//!
//! It sleeps from one poll to the next, since nothing leaves the machine in between. So no event costs a wake-up, and a
//! thread that loses its core holds up only its own stream.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use metrics::{counter, histogram};
use tokio::sync::{Notify, oneshot};
use veilpay_node::{Deferred, Outbox, thread_cpu_time};
use veilpay_protocol::Class;
use veilpay_protocol::stream::{Shares, WantResults};
use veilpay_protocol::wire::MAX_ASK;

use crate::{KeyNode, SubscriberId};

/// What comes in between two polls goes out in one message.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// However little a message holds, it takes as much of its stream's room as this many items.
const LEAST_ITEMS: usize = 64;

/// The machine, and the streams that it knows to be open.
pub struct State {
    pub node: KeyNode,
    pub subscribers: BTreeMap<SubscriberId, Outbox<Shares>>,
    pub operators: BTreeMap<(Class, usize), Outbox<WantResults>>,
    /// The machine's clock, as of the event in hand.
    pub now_ms: u64,
}

impl State {
    /// The operators to which its stream for payslips is open.
    pub fn operators_up(&self) -> usize {
        self.operators.keys().filter(|(class, _)| *class == Class::Awaited).count()
    }
}

struct Event {
    /// Labels the metric of the time that it took.
    kind: &'static str,
    queued_at: Instant,
    work: Box<dyn FnOnce(&mut State) -> Duration + Send>,
    /// The stream that it came on, and the room that it takes there.
    sender: Option<(Arc<Backlog>, usize)>,
}

/// The way to the machine. Events are taken in the order in which they were queued.
#[derive(Clone)]
pub struct Driver(mpsc::Sender<Event>);

/// The events that wait for [`Events::run`].
pub struct Events(mpsc::Receiver<Event>);

impl Driver {
    pub fn new() -> (Self, Events) {
        let (sender, receiver) = mpsc::channel();
        (Self(sender), Events(receiver))
    }

    /// For events whose number is bounded, such as the replies to the machine's own actions.
    pub fn tell(&self, kind: &'static str, work: impl FnOnce(&mut State) + Send + 'static) {
        self.queue(kind, None, |state| {
            work(state);
            Duration::ZERO
        });
    }

    /// It never returns once the machine has stopped, which ends the node.
    pub async fn ask<T: Send + 'static>(
        &self,
        kind: &'static str,
        work: impl FnOnce(&mut State) -> T + Send + 'static,
    ) -> T {
        let (reply, replied) = oneshot::channel();
        self.tell(kind, |state| _ = reply.send(work(state)));
        match replied.await {
            Ok(outcome) => outcome,
            Err(_) => std::future::pending().await,
        }
    }

    pub fn stream_queue(&self) -> StreamQueue {
        StreamQueue { driver: self.clone(), backlog: Arc::default() }
    }

    fn queue(
        &self,
        kind: &'static str,
        sender: Option<(Arc<Backlog>, usize)>,
        work: impl FnOnce(&mut State) -> Duration + Send + 'static,
    ) {
        _ = self.0.send(Event { kind, queued_at: Instant::now(), work: Box::new(work), sender });
    }
}

/// One stream's part of the queue. A stream that waits for [room](Self::room) before each message has under two full
/// messages there, so no peer can fill the queue, or keep the others waiting for long.
#[derive(Clone)]
pub struct StreamQueue {
    driver: Driver,
    backlog: Arc<Backlog>,
}

#[derive(Default)]
struct Backlog {
    items: AtomicUsize,
    has_room: Notify,
    cost_ns: AtomicU64,
    earned_ns: AtomicU64,
}

impl StreamQueue {
    /// Queues a message of so many wants, votes or the like. `work` gives the time that its sender has earned.
    pub fn push(
        &self,
        kind: &'static str,
        items: usize,
        work: impl FnOnce(&mut State) -> Duration + Send + 'static,
    ) {
        let items = items.max(LEAST_ITEMS);
        self.backlog.items.fetch_add(items, Relaxed);
        self.driver.queue(kind, Some((self.backlog.clone(), items)), work);
    }

    /// Waits until the stream may bring more, and tells what became of its messages since the last call.
    pub async fn room(&self) -> Deferred {
        while self.backlog.items.load(Relaxed) >= MAX_ASK {
            self.backlog.has_room.notified().await;
        }
        let take = |time_ns: &AtomicU64| Duration::from_nanos(time_ns.swap(0, Relaxed));
        Deferred { cost: take(&self.backlog.cost_ns), earned: take(&self.backlog.earned_ns) }
    }
}

impl Backlog {
    fn on_done(&self, items: usize, Deferred { cost, earned }: Deferred) {
        self.cost_ns.fetch_add(cost.as_nanos() as u64, Relaxed);
        self.earned_ns.fetch_add(earned.as_nanos() as u64, Relaxed);
        if self.items.fetch_sub(items, Relaxed) >= MAX_ASK {
            self.has_room.notify_one();
        }
    }
}

impl Events {
    /// Feeds them to `node`, and calls `poll` every few milliseconds, until every [`Driver`] is dropped or `poll` says
    /// to stop.
    pub fn run(self, node: KeyNode, mut poll: impl FnMut(&mut State) -> ControlFlow<()>) {
        let mut state = State { node, subscribers: BTreeMap::new(), operators: BTreeMap::new(), now_ms: 0 };
        let (started, mut watch) = (Instant::now(), Stopwatch::new());
        loop {
            let (woke_at, mut longest_wait) = (Instant::now(), Duration::ZERO);
            while woke_at.elapsed() < POLL_INTERVAL {
                let Event { kind, queued_at, work, sender } = match self.0.try_recv() {
                    Ok(event) => event,
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => return,
                };
                longest_wait = longest_wait.max(queued_at.elapsed());
                state.now_ms = started.elapsed().as_millis() as u64;
                let (earned, cost) = (work(&mut state), watch.lap(kind));
                if let Some((backlog, items)) = sender {
                    backlog.on_done(items, Deferred { cost, earned });
                }
            }
            state.now_ms = started.elapsed().as_millis() as u64;
            if poll(&mut state).is_break() {
                return;
            }
            watch.lap("poll");
            watch.publish();
            histogram!("veilpay_keynode_machine_wait_seconds").record(longest_wait);
            let busy = woke_at.elapsed();
            counter!("veilpay_keynode_machine_busy_microseconds_total").increment(busy.as_micros() as u64);
            thread::sleep(POLL_INTERVAL.saturating_sub(busy));
        }
    }
}

/// Splits this thread's processor time among the kinds of event.
struct Stopwatch {
    last: Duration,
    totals: BTreeMap<&'static str, Duration>,
}

impl Stopwatch {
    fn new() -> Self {
        Self { last: thread_cpu_time(), totals: BTreeMap::new() }
    }

    fn lap(&mut self, kind: &'static str) -> Duration {
        let now = thread_cpu_time();
        let took = now - std::mem::replace(&mut self.last, now);
        *self.totals.entry(kind).or_default() += took;
        took
    }

    fn publish(&self) {
        for (&kind, total) in &self.totals {
            counter!("veilpay_keynode_machine_microseconds_total", "event" => kind)
                .absolute(total.as_micros() as u64);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use veilpay_protocol::{B256, BlockId, Network};

    use super::*;
    use crate::Bounds;

    fn start(events: Events, mut on_poll: impl FnMut() + Send + 'static) {
        let node = KeyNode::new(
            &Network::default(),
            0,
            Bounds::default(),
            BlockId { number: 0, hash: B256::ZERO },
            0,
        );
        thread::spawn(move || {
            events.run(node, |_| {
                on_poll();
                ControlFlow::Continue(())
            })
        });
    }

    fn burn(time: Duration) {
        let until = thread_cpu_time() + time;
        while thread_cpu_time() < until {}
    }

    #[tokio::test]
    async fn a_stream_that_is_ahead_of_the_machine_waits_alone_and_is_charged_for_its_time() {
        let (driver, events) = Driver::new();
        let (hog, other, cost) = (driver.stream_queue(), driver.stream_queue(), Duration::from_millis(3));
        hog.push("test", MAX_ASK, move |_| {
            burn(cost);
            Duration::from_secs(1)
        });
        other.push("test", 1, |_| Duration::ZERO);
        assert!(hog.room().now_or_never().is_none() && other.room().now_or_never().is_some());

        start(events, || {});
        driver.ask("test", |_| {}).await;
        let (hog, other) = (hog.room().await, other.room().await);
        assert!(hog.cost >= cost && hog.earned == Duration::from_secs(1));
        assert!(other.cost < hog.cost && other.earned.is_zero());
    }

    #[tokio::test]
    async fn a_stream_that_waits_for_room_is_woken() {
        let (driver, events) = Driver::new();
        let stream = driver.stream_queue();
        start(events, || {});
        for _ in 0..5 {
            stream.push("test", MAX_ASK, |_| Duration::ZERO);
            tokio::time::timeout(Duration::from_secs(60), stream.room()).await.expect("it was never woken");
        }
    }

    #[tokio::test]
    async fn answers_go_on_leaving_while_events_pile_up() {
        let ((driver, events), polls) = (Driver::new(), Arc::new(AtomicUsize::new(0)));
        (0..5).for_each(|_| driver.tell("test", |_| thread::sleep(POLL_INTERVAL)));
        let counted = polls.clone();
        start(events, move || _ = counted.fetch_add(1, Relaxed));
        assert!(driver.ask("test", move |_| polls.load(Relaxed)).await >= 5);
    }
}
