//! Runtimes whose threads wake at a steady beat, as a network card moderates its interrupts.
//!
//! A gateway's events are small and many. Waking a thread for each costs more than the event does. So a thread that has
//! run out of work rests until the next beat, and then takes all that has come. A busy thread never rests, and one that
//! finds nothing at a beat sleeps until it is woken, as usual.

use std::io;
use std::thread::sleep;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

use crate::pool::POLL_MS;

/// Nearly every event waits for the pool's next poll anyway, so half of that adds little to a read.
const BEAT_US: u64 = POLL_MS * 1_000 / 2;

pub struct PacedRuntime(Option<Runtime>);

impl PacedRuntime {
    /// A resting thread cannot be woken to share another's work. So none rests while it `has_backlog`.
    pub fn new(
        name: &str,
        threads: usize,
        has_backlog: impl Fn() -> bool + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let started = Instant::now();
        let rest = move || {
            if !has_backlog() {
                sleep(Duration::from_micros(BEAT_US - started.elapsed().as_micros() as u64 % BEAT_US));
            }
        };
        let mut builder = Builder::new_multi_thread();
        builder.thread_name(name).worker_threads(threads).on_thread_park(rest).enable_all();
        Ok(Self(Some(builder.build()?)))
    }

    pub fn spawn<F: Future<Output: Send> + Send + 'static>(&self, task: F) -> JoinHandle<F::Output> {
        self.0.as_ref().expect("it is taken only when dropped").spawn(task)
    }
}

impl Drop for PacedRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
