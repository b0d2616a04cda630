//! One thread for each slot, which pays the pad.
//!
//! Meanwhile a few other threads do the arithmetic. Proofs are much cheaper to check together, so if the pad is long, they
//! take many jobs at once.

use std::{cell::Cell, io, sync::Arc, time::Duration};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use rustix::time::ClockId;
use veilpay_node::process::give_way;
use veilpay_scheduler::Computed;

use super::{Report, Task, cpu_time, decoded::Decoded, evaluate::Evaluator, pad};
use crate::{PadMode, settings::cores};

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
    let decoded = Decoded::default();
    let batchers = spawn_pool("batcher", slots.div_ceil(SLOTS_PER_BATCHER), &decoded, gather)?;
    let soloists = spawn_pool("soloist", slots.min(cores()), &decoded, |it| Some(vec![it.recv().ok()?]))?;
    for _ in 0..slots {
        let mut slot =
            Slot { batchers: batchers.clone(), soloists: soloists.clone(), borrowed: Duration::ZERO };
        let (tasks, on_report) = (tasks.clone(), on_report.clone());
        let work = move || tasks.into_iter().for_each(|(label, task)| on_report(label, slot.run(task)));
        std::thread::Builder::new().name("slot".into()).spawn(work)?;
    }
    Ok(sender)
}

struct Slot {
    batchers: Sender<Request>,
    /// For jobs that cannot wait for a batch.
    soloists: Sender<Request>,
    /// What its last job's arithmetic took on another thread.
    borrowed: Duration,
}

impl Slot {
    fn run(&mut self, task: Task) -> Report {
        let (job, mode, cost) = (task.job.id, task.mode, Duration::from_micros(task.job.pad_us()));
        give_way_in(mode);
        let (reply, outcome) = crossbeam_channel::bounded(1);
        let is_long = cost >= LEAST_PAD_TO_BATCH.max(LEAST_PAD_PER_STEP * task.job.steps.len() as u32);
        _ = if is_long { &self.batchers } else { &self.soloists }.send((task, reply));
        // The core that a waiting slot stands for would have had to do the arithmetic too.
        let borrowed = if mode == PadMode::Wait { self.borrowed } else { Duration::ZERO };
        let pad = pad::pay(mode, cost + borrowed) - borrowed;
        let results;
        (results, self.borrowed) = outcome.recv().expect("the pools outlive the slots");
        let results = results.unwrap_or_else(|error| {
            tracing::error!(job, %error, "cannot evaluate a job");
            std::thread::sleep(AFTER_FAILURE);
            Vec::new()
        });
        Report { job, results, pad }
    }
}

/// Each thread keeps a heap of its own, so a thousand slots that did their own arithmetic would hold a gigabyte.
fn spawn_pool(
    name: &str,
    threads: usize,
    decoded: &Decoded,
    take: fn(&Receiver<Request>) -> Option<Vec<Request>>,
) -> io::Result<Sender<Request>> {
    let (sender, requests) = crossbeam_channel::unbounded();
    let requests = Arc::new(Mutex::new(requests));
    for _ in 0..threads {
        let (mut evaluator, requests) = (Evaluator::new(decoded.clone()), requests.clone());
        let batches = std::iter::from_fn(move || take(&requests.lock()));
        let work = move || batches.for_each(|batch| run_batch(&mut evaluator, &batch));
        std::thread::Builder::new().name(name.into()).spawn(work)?;
    }
    Ok(sender)
}

fn gather(requests: &Receiver<Request>) -> Option<Vec<Request>> {
    let first = requests.recv().ok()?;
    if requests.len() < MAX_BATCH_JOBS {
        std::thread::sleep(GATHER_FOR);
    }
    Some([first].into_iter().chain(requests.try_iter()).take(MAX_BATCH_JOBS).collect())
}

fn run_batch(evaluator: &mut Evaluator, batch: &[Request]) {
    give_way_in(batch[0].0.mode);
    // A worker may serve the operators of several networks.
    for batch in batch.chunk_by(|(a, _), (b, _)| a.rules == b.rules) {
        let jobs = Vec::from_iter(batch.iter().map(|(task, _)| &task.job));
        let start = cpu_time(ClockId::ThreadCPUTime);
        let outcomes = evaluator.run_all(&jobs, &batch[0].0.rules);
        let share = (cpu_time(ClockId::ThreadCPUTime) - start) / batch.len() as u32;
        batch.iter().zip(outcomes).for_each(|((_, reply), results)| _ = reply.send((results, share)));
    }
}

fn give_way_in(mode: PadMode) {
    thread_local!(static GIVES_WAY: Cell<bool> = const { Cell::new(false) });
    if mode == PadMode::Cpu && !GIVES_WAY.replace(true) {
        give_way(NICENESS);
    }
}
