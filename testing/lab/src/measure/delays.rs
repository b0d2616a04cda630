//! How long work waits in the benchmark's own queues. Real people have devices of their own, and a real network has
//! no fronts, so these waits are the benchmark's fault. They are part of every wait that it reports.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    time::{Instant, interval},
};

use super::Percentiles;

const SAMPLE_EVERY: Duration = Duration::from_millis(100);

pub type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub struct Delays {
    all_s: Arc<Mutex<BTreeMap<&'static str, Vec<f64>>>>,
    longest_s: Arc<Mutex<f64>>,
}

impl Delays {
    /// Puts an empty job in the queue at a steady pace, and notes how long each waits. It never returns.
    pub async fn sample(&self, queue: &'static str, enqueue: impl Fn(Job)) {
        let mut ticks = interval(SAMPLE_EVERY);
        loop {
            ticks.tick().await;
            let (all_s, longest_s, since) = (self.all_s.clone(), self.longest_s.clone(), Instant::now());
            enqueue(Box::new(move || {
                let (delay_s, mut longest_s) = (since.elapsed().as_secs_f64(), longest_s.lock());
                *longest_s = longest_s.max(delay_s);
                all_s.lock().entry(queue).or_default().push(delay_s);
            }));
        }
    }

    /// The longest in any queue since the last call.
    pub fn take_longest_s(&self) -> f64 {
        std::mem::take(&mut self.longest_s.lock())
    }

    pub fn percentiles(&self) -> BTreeMap<String, Percentiles> {
        let of = |(&queue, delays_s): (&&str, &Vec<f64>)| {
            Some((queue.to_owned(), Percentiles::of(delays_s.iter().map(|s| (s * 1e3).round() / 1e3))?))
        };
        self.all_s.lock().iter().filter_map(of).collect()
    }
}

/// A runtime takes new tasks out of turn, so the job first goes to the back of its queue.
pub fn on_runtime(runtime: Handle) -> impl Fn(Job) {
    move |job| {
        runtime.spawn(async move {
            tokio::task::yield_now().await;
            job();
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_job_is_timed_from_when_it_was_queued_until_it_runs() {
        let (delays, (queue, mut jobs)) = (Delays::default(), tokio::sync::mpsc::unbounded_channel());
        tokio::select! {
            () = delays.sample("slow", |job| queue.send(job).unwrap()) => unreachable!(),
            Some(job) = jobs.recv() => {
                tokio::time::sleep(Duration::from_millis(50)).await;
                job();
            }
        }
        assert!(delays.percentiles()["slow"].max >= 0.05);
    }
}
