//! Where curve arithmetic runs: on one thread for each core, however many requests are in flight.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, LazyLock, Weak};
use std::thread;

use parking_lot::Mutex;
use tokio::sync::oneshot;

type Job = Box<dyn FnOnce() + Send>;

/// Threads on which a [`Client`](crate::Client) can verify answers.
pub trait Threads: Send + Sync {
    /// Jobs begin in the order in which they are given.
    fn run(&self, job: Job);
}

impl Threads for rayon::ThreadPool {
    fn run(&self, job: Job) {
        self.spawn_fifo(job);
    }
}

/// Rayon's global pool, for the proofs of inputs. Those are long, and no read should wait behind them.
pub(crate) struct Provers;

impl Threads for Provers {
    fn run(&self, job: Job) {
        rayon::spawn_fifo(job);
    }
}

/// Threads that sleep as soon as they are idle. Rayon's first yield some thirty times, which costs more than a read's job.
pub struct Verifiers(Arc<Mutex<Queue>>);

struct Queue {
    jobs: VecDeque<Job>,
    /// The last to fall asleep is woken first, since its caches are still warm.
    sleepers: Vec<oneshot::Sender<Job>>,
    unstarted: usize,
}

impl Verifiers {
    /// The threads start as they are needed, and end when this is dropped.
    pub fn new(threads: usize) -> Self {
        let queue = Queue { jobs: VecDeque::new(), sleepers: Vec::new(), unstarted: threads.max(1) };
        Self(Arc::new(Mutex::new(queue)))
    }

    /// Those of every client that has not been given others.
    pub fn global() -> Arc<Self> {
        static GLOBAL: LazyLock<Arc<Verifiers>> = LazyLock::new(Arc::default);
        GLOBAL.clone()
    }
}

impl Default for Verifiers {
    fn default() -> Self {
        Self::new(thread::available_parallelism().map_or(1, usize::from))
    }
}

impl Threads for Verifiers {
    fn run(&self, job: Job) {
        let mut queue = self.0.lock();
        if let Some(sleeper) = queue.sleepers.pop() {
            drop(queue);
            _ = sleeper.send(job);
        } else if queue.unstarted > 0 {
            queue.unstarted -= 1;
            let queue = Arc::downgrade(&self.0);
            let started = thread::Builder::new().name("verifier".into()).spawn(move || work(job, &queue));
            started.expect("the process may have a thread for each core");
        } else {
            queue.jobs.push_back(job);
        }
    }
}

fn work(first: Job, queue: &Weak<Mutex<Queue>>) {
    for job in std::iter::once(first).chain(std::iter::from_fn(|| next_job(queue))) {
        _ = catch_unwind(AssertUnwindSafe(job));
    }
}

fn next_job(queue: &Weak<Mutex<Queue>>) -> Option<Job> {
    let (sleeper, given) = oneshot::channel();
    {
        let queue = queue.upgrade()?;
        let mut queue = queue.lock();
        if let Some(job) = queue.jobs.pop_front() {
            return Some(job);
        }
        queue.sleepers.push(sleeper);
    }
    given.blocking_recv().ok()
}

pub(crate) async fn off_thread<T: Send + 'static>(
    threads: &dyn Threads,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (done, result) = oneshot::channel();
    // Work whose caller has given up is dropped, or a reader that is behind would finish nothing in time.
    threads.run(Box::new(move || {
        if !done.is_closed() {
            drop(done.send(work()));
        }
    }));
    result.await.expect("the work has panicked")
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};
    use std::time::Duration;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);

    #[test]
    fn jobs_begin_in_order_and_one_that_panics_takes_no_thread_away() {
        let (verifiers, (done, all)) = (Verifiers::new(1), mpsc::channel());
        verifiers.run(Box::new(|| panic!("on purpose")));
        for number in 0..100 {
            let done = done.clone();
            verifiers.run(Box::new(move || done.send(number).unwrap()));
        }
        (0..100).for_each(|number| assert_eq!(all.recv_timeout(PATIENCE), Ok(number)));
    }

    #[test]
    fn all_threads_work_at_once_however_often_they_have_slept_and_no_more_are_started() {
        let (verifiers, together, (done, all)) =
            (Verifiers::new(3), Arc::new(Barrier::new(3)), mpsc::channel());
        let mut threads = std::collections::HashSet::new();
        for _ in 0..50 {
            for _ in 0..3 {
                let (together, done) = (together.clone(), done.clone());
                verifiers.run(Box::new(move || {
                    together.wait();
                    done.send(thread::current().id()).unwrap();
                }));
            }
            threads.extend((0..3).map(|_| all.recv_timeout(PATIENCE).unwrap()));
        }
        assert_eq!(threads.len(), 3);
    }
}
