//! One thread for each slot, which pays the pad.
//!
//! Proofs are much cheaper to check together. So while a slot pays a long pad, a few other threads do the arithmetic of
//! many jobs at once.

use std::{io, sync::Arc, time::Duration};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use rustix::time::ClockId;
use veilpay_node::process::give_way;
use veilpay_scheduler::Computed;

use super::{Report, Task, cpu_time, decoded::Decoded, evaluate::Evaluator, pad};
use crate::PadMode;

/// Workers yield to everything else on their machine, since a late block or vote delays more than a late job. A
/// slot whose pad only waits does not: it stands for a core elsewhere, and waking late would lengthen its pad.
const NICENESS: i32 = 10;
const AFTER_FAILURE: Duration = Duration::from_secs(1);
const GATHER_FOR: Duration = Duration::from_millis(20);
const MAX_BATCH_JOBS: usize = 32;
const SLOTS_PER_BATCHER: usize = 32;
/// A shorter pad would not hide the wait for a batch, or would leave the batchers too much to do.
const LEAST_PAD_TO_BATCH: Duration = Duration::from_millis(40);
const LEAST_PAD_PER_STEP: Duration = Duration::from_millis(3);

/// With the job's share of the CPU time that its batch took.
type Outcome = (Result<Vec<Computed>, veilpay_cipher::Error>, Duration);
type Request = (Task, Sender<Outcome>);

/// Each task goes in with a `Label` that comes back with its report. The threads end with the sender.
pub fn spawn<Label: Send + 'static>(
    slots: usize,
    on_report: impl Fn(Label, Report) + Clone + Send + 'static,
) -> io::Result<Sender<(Label, Task)>> {
    let (sender, tasks) = crossbeam_channel::unbounded::<(Label, Task)>();
    let (batchers, requests) = crossbeam_channel::unbounded();
    let (decoded, requests) = (Decoded::default(), Arc::new(Mutex::new(requests)));
    for _ in 0..slots.div_ceil(SLOTS_PER_BATCHER) {
        let (evaluator, requests) = (Evaluator::new(decoded.clone()), requests.clone());
        std::thread::Builder::new()
            .name("batcher".into())
            .spawn(move || run_batches(evaluator, &requests))?;
    }
    for _ in 0..slots {
        let (evaluator, batchers) = (Evaluator::new(decoded.clone()), batchers.clone());
        let mut slot = Slot { evaluator, batchers, gives_way: false, borrowed: Duration::ZERO };
        let (tasks, on_report) = (tasks.clone(), on_report.clone());
        let work = move || tasks.into_iter().for_each(|(label, task)| on_report(label, slot.run(task)));
        std::thread::Builder::new().name("slot".into()).spawn(work)?;
    }
    Ok(sender)
}

struct Slot {
    evaluator: Evaluator,
    batchers: Sender<Request>,
    gives_way: bool,
    /// What its last job's arithmetic took on another thread.
    borrowed: Duration,
}

impl Slot {
    fn run(&mut self, task: Task) -> Report {
        let (job, mode, cost) = (task.job.id, task.mode, Duration::from_micros(task.job.pad_us()));
        if mode == PadMode::Cpu && !std::mem::replace(&mut self.gives_way, true) {
            give_way(NICENESS);
        }
        let (reply, outcome) = crossbeam_channel::bounded(1);
        if cost >= LEAST_PAD_TO_BATCH.max(LEAST_PAD_PER_STEP * task.job.steps.len() as u32) {
            _ = self.batchers.send((task, reply));
        } else {
            _ = reply.send((self.evaluator.run(&task.job, &task.rules), Duration::ZERO));
        }
        // The core that a waiting slot stands for would have had to do the arithmetic too.
        let borrowed = if mode == PadMode::Wait { self.borrowed } else { Duration::ZERO };
        let pad = pad::pay(mode, cost + borrowed) - borrowed;
        let results;
        (results, self.borrowed) = outcome.recv().expect("batchers outlive the slots");
        let results = results.unwrap_or_else(|error| {
            tracing::error!(job, %error, "cannot evaluate a job");
            std::thread::sleep(AFTER_FAILURE);
            Vec::new()
        });
        Report { job, results, pad }
    }
}

fn run_batches(mut evaluator: Evaluator, requests: &Mutex<Receiver<Request>>) {
    let gather = || {
        let requests = requests.lock();
        let first = requests.recv().ok()?;
        if requests.len() < MAX_BATCH_JOBS {
            std::thread::sleep(GATHER_FOR);
        }
        Some(Vec::from_iter([first].into_iter().chain(requests.try_iter()).take(MAX_BATCH_JOBS)))
    };
    while let Some(batch) = gather() {
        // A worker may serve the operators of several networks.
        for batch in batch.chunk_by(|(a, _), (b, _)| a.rules == b.rules) {
            let (jobs, start) =
                (Vec::from_iter(batch.iter().map(|(task, _)| &task.job)), cpu_time(ClockId::ThreadCPUTime));
            let outcomes = evaluator.run_all(&jobs, &batch[0].0.rules);
            let share = (cpu_time(ClockId::ThreadCPUTime) - start) / batch.len() as u32;
            batch.iter().zip(outcomes).for_each(|((_, reply), results)| _ = reply.send((results, share)));
        }
    }
}
