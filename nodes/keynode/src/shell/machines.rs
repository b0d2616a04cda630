//! The threads of a key node's machines: one for the requests, and one for each class's fetcher.

use std::collections::BTreeMap;
use std::thread;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::mpsc::UnboundedSender;
use veilpay_chain::Header;
use veilpay_node::{Context, Outbox};
use veilpay_protocol::stream::{Shares, WantResults};
use veilpay_protocol::{Class, PerClass};

use super::driver::{Driver, Next};
use super::workers::Workers;
use crate::{Action, Bounds, CiphertextFetcher, Requests, Stats, SubscriberId};

/// The requests, and the subscribers' streams that are open.
pub struct Serving {
    pub requests: Requests,
    pub subscribers: BTreeMap<SubscriberId, Outbox<Shares>>,
}

/// A fetcher, and its streams to operators that are open.
pub struct Fetching {
    pub fetcher: CiphertextFetcher,
    pub operators: BTreeMap<usize, Outbox<WantResults>>,
}

pub struct Machines {
    pub serving: Driver<Serving>,
    pub fetching: PerClass<Driver<Fetching>>,
}

impl Machines {
    /// Starts key node `index` after a final block. The threads send `calls` what they want done, and end when it closes.
    pub fn start(
        ctx: &Context,
        index: usize,
        bounds: Bounds,
        after: &Header,
        workers: Workers,
        calls: &UnboundedSender<Action>,
    ) -> Self {
        let (serving, events) = Driver::new();
        let fetching = PerClass::new(|class| {
            let ((driver, events), poll) =
                (Driver::new(), poll_fetcher(class, serving.clone(), calls.clone()));
            let fetcher = CiphertextFetcher::new(&ctx.network, index, class, bounds);
            let machine = Fetching { fetcher, operators: BTreeMap::new() };
            spawn(format!("fetch-{}", class.name()), move || events.run(class.name(), machine, poll));
            driver
        });
        let requests = Requests::new(bounds, after.id(), after.timestamp);
        let machine = Serving { requests, subscribers: BTreeMap::new() };
        let poll = poll_requests(ctx.clone(), workers, &fetching, calls.clone());
        spawn("requests".into(), move || events.run("requests", machine, poll));
        Self { serving, fetching }
    }

    pub async fn stats(&self) -> Stats {
        let mut stats = self.serving.ask("status", |it, _| it.requests.stats()).await;
        for class in Class::ALL {
            stats = self.fetching[class].ask("status", |it, _| it.fetcher.add_to(stats)).await;
        }
        stats
    }
}

fn spawn(name: String, run: impl FnOnce() + Send + 'static) {
    thread::Builder::new().name(name).spawn(run).expect("a node that cannot start a thread cannot run");
}

fn poll_requests(
    ctx: Context,
    workers: Workers,
    fetching: &PerClass<Driver<Fetching>>,
    calls: UnboundedSender<Action>,
) -> impl FnMut(&mut Serving, u64) -> Next + use<> {
    let (to_fetchers, runtime) = (PerClass::new(|class| fetching[class].stream_queue()), Handle::current());
    move |Serving { requests, subscribers }, now_ms| {
        workers.take_sealed().for_each(|(ticket, answer)| requests.on_sealed(ticket, answer));
        let mut jobs = PerClass::<Vec<_>>::default();
        for action in requests.poll(now_ms) {
            match action {
                Action::Seal(job) => jobs[job.ticket.class].push(job),
                call => _ = calls.send(call),
            }
        }
        Class::ALL.into_iter().for_each(|class| workers.seal(class, std::mem::take(&mut jobs[class])));
        if ctx.is_serving() {
            subscribers.iter().for_each(|(&id, outbox)| outbox.fill(|| requests.next_push(id, now_ms)));
        }
        if calls.is_closed() {
            return Next::Stop;
        }
        for class in Class::ALL {
            let Some(orders) = requests.take_orders(class) else { continue };
            // This waits only for a fetcher that is 64 polls behind, whose orders would otherwise pile up without end.
            runtime.block_on(to_fetchers[class].room());
            to_fetchers[class].push("orders", 1, |it, _| {
                it.fetcher.on_orders(orders);
                Duration::ZERO
            });
        }
        Next::Poll
    }
}

fn poll_fetcher(
    class: Class,
    serving: Driver<Serving>,
    calls: UnboundedSender<Action>,
) -> impl FnMut(&mut Fetching, u64) -> Next {
    move |Fetching { fetcher, operators }, now_ms| {
        fetcher.poll(now_ms).into_iter().for_each(|call| _ = calls.send(call));
        operators
            .iter()
            .for_each(|(&operator, outbox)| outbox.fill(|| fetcher.next_message(operator, now_ms)));
        if let Some(fetched) = fetcher.take_fetched() {
            serving.tell("ciphertexts", move |it, _| it.requests.on_fetched(class, fetched));
        }
        if calls.is_closed() {
            Next::Stop
        } else if fetcher.is_idle() {
            Next::AwaitEvent
        } else {
            Next::Poll
        }
    }
}
