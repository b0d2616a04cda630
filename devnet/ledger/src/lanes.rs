//! Threads for blocking work: by kind, so that a flood of one kind cannot hold up another, and within a
//! kind in turns by address.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::JoinError;
use veilpay_node::Threads;

/// A thread may hold a whole block several times over while it works, so a large machine gets no more than this.
const MAX_WIDTH: usize = 8;

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(2, usize::from).clamp(2, MAX_WIDTH)
}

pub struct Lanes {
    pub submissions: Lane,
    pub reads: Lane,
    pub raw_receipts: Lane,
    /// Every simulation's first try. One that needs longer starts again among the long ones.
    pub short_simulations: Lane,
    pub long_simulations: Lane,
    pub searches: Lane,
    pub transfers: Lane,
}

impl Lanes {
    pub fn new() -> Self {
        let cores = cores();
        Self {
            submissions: Lane::new("submissions", cores),
            reads: Lane::new("reads", cores),
            raw_receipts: Lane::new("raw-receipts", cores),
            short_simulations: Lane::new("short-calls", cores),
            long_simulations: Lane::for_long_work("long-calls", cores / 2),
            searches: Lane::for_long_work("searches", cores / 2),
            transfers: Lane::new("transfers", 2.max(cores / 2)),
        }
    }
}

type Gates = Arc<Mutex<HashMap<IpAddr, Arc<Semaphore>>>>;

pub struct Lane {
    /// How many threads one caller may have.
    width: usize,
    threads: Threads,
    /// Each lets only as much of one caller's work into the queue for threads as could run at once.
    gates: Gates,
}

/// A call's claim on its caller's gate. The last one removes the gate.
struct Ticket {
    gates: Gates,
    caller: IpAddr,
    gate: Option<Arc<Semaphore>>,
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut gates = self.gates.lock();
        if self.gate.take().is_some_and(|gate| Arc::strong_count(&gate) == 2) {
            gates.remove(&self.caller);
        }
    }
}

impl Lane {
    fn new(name: &str, width: usize) -> Self {
        Self { width, threads: Threads::new(name, width), gates: Gates::default() }
    }

    /// Work that has begun is not interrupted, and this can take many seconds. So one caller never has every thread.
    fn for_long_work(name: &str, width: usize) -> Self {
        Self { width, ..Self::new(name, width + 1) }
    }

    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        self.threads.reserve().await.run(work).await
    }

    /// Waits for one round of each other caller's work, however much they have asked for.
    pub async fn run_for<T: Send + 'static>(
        &self,
        caller: IpAddr,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        let gate =
            self.gates.lock().entry(caller).or_insert_with(|| Semaphore::new(self.width).into()).clone();
        let ticket = Ticket { gates: self.gates.clone(), caller, gate: Some(gate.clone()) };
        // The permit is dropped first, since it too refers to the gate.
        let turn = (gate.acquire_owned().await, ticket);
        self.run(move || (work(), turn).0).await
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::time::Duration;

    use futures::future::join_all;
    use futures::{FutureExt, poll};
    use tokio::runtime::Handle;
    use tokio::sync::watch;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn callers_take_turns_and_leave_nothing_behind_even_if_they_hang_up() {
        let (lane, served) = (Lane::new("test", 1), Arc::new(Mutex::new(Vec::new())));
        let call = |host: u8| {
            let served = served.clone();
            lane.run_for([10, 0, 0, host].into(), move || served.lock().push(host))
        };
        // Every call is in its queue before the first begins.
        let thread = lane.threads.reserve().await;
        assert!(join_all([3, 3].map(call)).now_or_never().is_none());
        tokio::join!(biased; join_all([1, 1, 1, 1, 2, 2].map(call)), async { drop(thread) });
        assert_eq!(served.lock()[..2], [1, 2]);
        assert!(lane.gates.lock().is_empty());
    }

    #[tokio::test]
    async fn a_caller_whose_long_work_never_ends_leaves_a_thread_for_others() {
        let lanes = Lanes::new();
        for lane in [&lanes.searches, &lanes.long_simulations] {
            let (_release, held) = watch::channel(());
            let endless = |_| {
                let mut held = held.clone();
                lane.run_for([10, 0, 0, 1].into(), move || _ = Handle::current().block_on(held.changed()))
            };
            let mut stranger = pin!(join_all((0..2 * MAX_WIDTH).map(endless)));
            assert!(poll!(&mut stranger).is_pending());
            let other = timeout(Duration::from_secs(30), lane.run_for([10, 0, 0, 2].into(), || ()));
            other.await.expect("the other caller waits for the stranger's work").unwrap();
        }
    }
}
