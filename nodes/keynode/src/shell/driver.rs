//! A thread that has one machine to itself. All others queue their events for it, so there is no lock to wait for.
//!
//! It sleeps from one poll to the next, since nothing leaves the machine in between. So no event costs a wake-up, and a
//! thread that loses its core holds up only its own stream.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use metrics::{counter, histogram};
use tokio::sync::{Notify, oneshot};
use veilpay_node::{Account, Deferred, thread_cpu_time};
use veilpay_protocol::wire::MAX_ASK;

/// What comes in between two polls goes out in one message.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Even an idle machine forgets what has grown old.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// However little a message holds, it takes as much of its stream's room as this many items.
const LEAST_ITEMS: usize = 64;

/// What a thread does after a poll.
pub enum Next {
    Poll,
    AwaitEvent,
    Stop,
}

/// Is given the machine and its clock in milliseconds, and gives the time that the event has earned its sender.
type Work<M> = Box<dyn FnOnce(&mut M, u64) -> Duration + Send>;

struct Event<M> {
    /// Labels the metric of the time that it took.
    kind: &'static str,
    queued_at: Instant,
    work: Work<M>,
    /// The stream that it came on, and the room that it takes there.
    sender: Option<(Arc<Backlog>, usize)>,
}

/// The way to the machine. Events are taken in the order in which they were queued.
pub struct Driver<M>(mpsc::Sender<Event<M>>);

impl<M> Clone for Driver<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

/// The events that wait for [`Events::run`].
pub struct Events<M>(mpsc::Receiver<Event<M>>);

impl<M> Driver<M> {
    pub fn new() -> (Self, Events<M>) {
        let (sender, receiver) = mpsc::channel();
        (Self(sender), Events(receiver))
    }

    /// For events whose number is bounded, such as the replies to the machine's own actions.
    pub fn tell(&self, kind: &'static str, work: impl FnOnce(&mut M, u64) + Send + 'static) {
        self.queue(kind, None, |machine, now_ms| {
            work(machine, now_ms);
            Duration::ZERO
        });
    }

    /// It never returns once the machine has stopped, as it does when the node ends.
    pub async fn ask<T: Send + 'static>(
        &self,
        kind: &'static str,
        work: impl FnOnce(&mut M, u64) -> T + Send + 'static,
    ) -> T {
        let (reply, replied) = oneshot::channel();
        self.tell(kind, |machine, now_ms| _ = reply.send(work(machine, now_ms)));
        match replied.await {
            Ok(outcome) => outcome,
            Err(_) => std::future::pending().await,
        }
    }

    pub fn stream_queue(&self) -> StreamQueue<M> {
        StreamQueue { driver: self.clone(), backlog: Arc::default() }
    }

    fn queue(
        &self,
        kind: &'static str,
        sender: Option<(Arc<Backlog>, usize)>,
        work: impl FnOnce(&mut M, u64) -> Duration + Send + 'static,
    ) {
        _ = self.0.send(Event { kind, queued_at: Instant::now(), work: Box::new(work), sender });
    }
}

/// One stream's part of the queue. A stream that waits for [room](Self::room) before each message has under two full
/// messages there, so no peer can fill the queue, or keep the others waiting for long.
pub struct StreamQueue<M> {
    driver: Driver<M>,
    backlog: Arc<Backlog>,
}

#[derive(Default)]
struct Backlog {
    items: AtomicUsize,
    has_room: Notify,
    cost_ns: AtomicU64,
    earned_ns: AtomicU64,
}

impl<M> StreamQueue<M> {
    /// Queues a message of so many wants, votes or the like. `work` gives the time that its sender has earned.
    pub fn push(
        &self,
        kind: &'static str,
        items: usize,
        work: impl FnOnce(&mut M, u64) -> Duration + Send + 'static,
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

    /// Charges for the last messages too, or a caller could hang up on its debts.
    pub async fn close_at_expense_of(&self, account: &Account) {
        self.driver.ask("streams", |_, _| {}).await;
        account.settle(self.room().await).await;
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

impl<M> Events<M> {
    /// Feeds them to `machine`, and calls `poll` every few milliseconds, until every [`Driver`] is dropped or `poll`
    /// says to stop. `name` labels the metrics.
    pub fn run(self, name: &'static str, mut machine: M, mut poll: impl FnMut(&mut M, u64) -> Next) {
        let waits = histogram!("veilpay_keynode_machine_wait_seconds", "machine" => name);
        let busy_us = counter!("veilpay_keynode_machine_busy_microseconds_total", "machine" => name);
        let (started, mut watch, mut first) = (Instant::now(), Stopwatch::new(), None);
        let now_ms = || started.elapsed().as_millis() as u64;
        loop {
            let (woke_at, mut longest_wait) = (Instant::now(), Duration::ZERO);
            while woke_at.elapsed() < POLL_INTERVAL || first.is_some() {
                let Event { kind, queued_at, work, sender } =
                    match first.take().map_or_else(|| self.0.try_recv(), Ok) {
                        Ok(event) => event,
                        Err(TryRecvError::Empty) => break,
                        Err(TryRecvError::Disconnected) => return,
                    };
                longest_wait = longest_wait.max(queued_at.elapsed());
                let (earned, cost) = (work(&mut machine, now_ms()), watch.lap(kind));
                if let Some((backlog, items)) = sender {
                    backlog.on_done(items, Deferred { cost, earned });
                }
            }
            let next = poll(&mut machine, now_ms());
            watch.lap("poll");
            watch.publish(name);
            waits.record(longest_wait);
            busy_us.increment(woke_at.elapsed().as_micros() as u64);
            thread::sleep(POLL_INTERVAL.saturating_sub(woke_at.elapsed()));
            match next {
                Next::Poll => {}
                Next::AwaitEvent => first = self.0.recv_timeout(IDLE_POLL_INTERVAL).ok(),
                Next::Stop => return,
            }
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

    fn publish(&self, machine: &'static str) {
        for (&kind, total) in &self.totals {
            counter!("veilpay_keynode_machine_microseconds_total", "machine" => machine, "event" => kind)
                .absolute(total.as_micros() as u64);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn start(events: Events<()>, mut on_poll: impl FnMut() + Send + 'static) {
        let poll = move |(): &mut (), _| {
            on_poll();
            Next::AwaitEvent
        };
        thread::spawn(move || events.run("test", (), poll));
    }

    fn burn(time: Duration) {
        let until = thread_cpu_time() + time;
        while thread_cpu_time() < until {}
    }

    #[tokio::test]
    async fn a_stream_that_is_ahead_of_the_machine_waits_alone_and_is_charged_for_its_time() {
        let (driver, events) = Driver::new();
        let (hog, other, cost) = (driver.stream_queue(), driver.stream_queue(), Duration::from_millis(3));
        hog.push("test", MAX_ASK, move |_, _| {
            burn(cost);
            Duration::from_secs(1)
        });
        other.push("test", 1, |_, _| Duration::ZERO);
        assert!(hog.room().now_or_never().is_none() && other.room().now_or_never().is_some());

        start(events, || {});
        driver.ask("test", |_, _| {}).await;
        let (hog, other) = (hog.room().await, other.room().await);
        assert!(hog.cost >= cost && hog.earned == Duration::from_secs(1));
        assert!(other.cost < hog.cost && other.earned.is_zero());
    }

    #[tokio::test]
    async fn a_caller_pays_for_the_machines_time_even_if_it_hangs_up_at_once() {
        let (driver, events) = Driver::new();
        // It has saved 200 ms, and gains 10 in each second.
        let share = veilpay_node::TimeShare::new("test", 1, |_| 1);
        let account = share.account(veilpay_node::Caller::Stranger([10, 0, 0, 1].into()));
        let stream = driver.stream_queue();
        start(events, || {});
        stream.push("test", 1, |_, _| {
            burn(Duration::from_millis(800));
            Duration::ZERO
        });
        stream.close_at_expense_of(&account).await;
        let next = tokio::time::timeout(Duration::from_secs(1), account.run(|| Ok(()))).await;
        assert!(next.is_err(), "its next message was read at once");
    }

    #[tokio::test]
    async fn a_stream_that_waits_for_room_is_woken() {
        let (driver, events) = Driver::new();
        let stream = driver.stream_queue();
        start(events, || {});
        for _ in 0..5 {
            stream.push("test", MAX_ASK, |_, _| Duration::ZERO);
            tokio::time::timeout(Duration::from_secs(60), stream.room()).await.expect("it was never woken");
        }
    }

    #[tokio::test]
    async fn answers_go_on_leaving_while_events_pile_up() {
        let ((driver, events), polls) = (Driver::new(), Arc::new(AtomicUsize::new(0)));
        (0..5).for_each(|_| driver.tell("test", |_, _| thread::sleep(POLL_INTERVAL)));
        let counted = polls.clone();
        start(events, move || _ = counted.fetch_add(1, Relaxed));
        assert!(driver.ask("test", move |_, _| polls.load(Relaxed)).await >= 5);
    }
}
