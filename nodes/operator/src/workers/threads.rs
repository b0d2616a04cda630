//! One thread for each slot, which pays the pad.
//!
//! Meanwhile a few other threads do the arithmetic. Proofs are much cheaper to check together, so if the pad is long, they
//! take many jobs at once.

use std::{cell::Cell, io, sync::Arc, time::Duration};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use rustix::time::ClockId;
use veilpay_node::process::give_way;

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
/// A slot whose arithmetic is this many jobs behind waits for it.
const UNDONE_PER_SLOT: usize = 4;

/// A job that has begun. Its slot and a thread for the arithmetic each hold it, and the last to let go reports it.
struct Running {
    report: Report,
    on_report: Option<Box<dyn FnOnce(Report) + Send>>,
}

impl Drop for Running {
    fn drop(&mut self) {
        let report = Report { results: std::mem::take(&mut self.report.results), ..self.report };
        if let Some(on_report) = self.on_report.take() {
            on_report(report);
        }
    }
}

struct Request {
    task: Task,
    running: Arc<Mutex<Running>>,
    /// That of its slot.
    borrowed: Arc<Mutex<Duration>>,
}

/// Each task goes in with a `Label` that comes back with its report. The threads end with the sender.
pub fn spawn<Label: Send + 'static>(
    slots: usize,
    on_report: impl Fn(Label, Report) + Clone + Send + 'static,
) -> io::Result<Sender<(Label, Task)>> {
    let (sender, tasks) = crossbeam_channel::unbounded::<(Label, Task)>();
    let (decoded, most) = (Decoded::default(), UNDONE_PER_SLOT * slots);
    let batchers = spawn_pool("batcher", slots.div_ceil(SLOTS_PER_BATCHER), most, &decoded, gather)?;
    let soloists = spawn_pool("soloist", slots, most, &decoded, |it| Some(vec![it.recv().ok()?]))?;
    for _ in 0..slots {
        let slot = Slot { batchers: batchers.clone(), soloists: soloists.clone(), borrowed: Arc::default() };
        let (tasks, on_report) = (tasks.clone(), on_report.clone());
        std::thread::Builder::new().name("slot".into()).spawn(move || {
            for (label, task) in tasks {
                let on_report = on_report.clone();
                slot.run(task, Box::new(move |report| on_report(label, report)));
            }
        })?;
    }
    Ok(sender)
}

struct Slot {
    batchers: Sender<Request>,
    /// For jobs that cannot wait for a batch.
    soloists: Sender<Request>,
    /// What its jobs' arithmetic has taken on other threads since its last pad.
    borrowed: Arc<Mutex<Duration>>,
}

impl Slot {
    /// Returns once the pad is paid. To wait for the arithmetic too would idle the slot whenever a batch is late.
    fn run(&self, task: Task, on_report: Box<dyn FnOnce(Report) + Send>) {
        let (job, mode, cost) = (task.job.id, task.mode, Duration::from_micros(task.job.pad_us()));
        give_way_in(mode);
        // The core that a waiting slot stands for would have had to do the arithmetic too.
        let borrowed = std::mem::take(&mut *self.borrowed.lock());
        let borrowed = if mode == PadMode::Wait { borrowed } else { Duration::ZERO };
        let report = Report { job, results: Vec::new(), pad: Duration::ZERO };
        let running = Arc::new(Mutex::new(Running { report, on_report: Some(on_report) }));
        let is_long = cost >= LEAST_PAD_TO_BATCH.max(LEAST_PAD_PER_STEP * task.job.steps.len() as u32);
        let pool = if is_long { &self.batchers } else { &self.soloists };
        _ = pool.send(Request { task, running: running.clone(), borrowed: self.borrowed.clone() });
        let pad = pad::pay(mode, cost + borrowed) - borrowed;
        running.lock().report.pad = pad;
    }
}

/// Each thread keeps a heap of its own, so a thousand slots that did their own arithmetic would hold a gigabyte.
fn spawn_pool(
    name: &str,
    threads: usize,
    most_queued: usize,
    decoded: &Decoded,
    take: fn(&Receiver<Request>) -> Option<Vec<Request>>,
) -> io::Result<Sender<Request>> {
    let (sender, requests) = crossbeam_channel::bounded(most_queued);
    let requests = Arc::new(Mutex::new(requests));
    for _ in 0..threads.min(cores()) {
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
    give_way_in(batch[0].task.mode);
    // A worker may serve the operators of several networks.
    for batch in batch.chunk_by(|a, b| a.task.rules == b.task.rules) {
        let jobs = Vec::from_iter(batch.iter().map(|request| &request.task.job));
        let start = cpu_time(ClockId::ThreadCPUTime);
        let outcomes = evaluator.run_all(&jobs, &batch[0].task.rules);
        let share = (cpu_time(ClockId::ThreadCPUTime) - start) / batch.len() as u32;
        for (Request { task, running, borrowed }, outcome) in batch.iter().zip(outcomes) {
            *borrowed.lock() += share;
            match outcome {
                Ok(results) => running.lock().report.results = results,
                Err(error) => {
                    tracing::error!(job = task.job.id, %error, "cannot evaluate a job");
                    // It is handed out again as soon as it is reported.
                    let running = running.clone();
                    _ = std::thread::Builder::new().spawn(move || {
                        std::thread::sleep(AFTER_FAILURE);
                        drop(running);
                    });
                }
            }
        }
    }
}

fn give_way_in(mode: PadMode) {
    thread_local!(static GIVES_WAY: Cell<bool> = const { Cell::new(false) });
    if mode == PadMode::Cpu && !GIVES_WAY.replace(true) {
        give_way(NICENESS);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use veilpay_protocol::{Address, B256, Handle, Operation};
    use veilpay_scheduler::{Job, Step};

    use super::*;
    use crate::workers::InputRules;

    const PAD: Duration = Duration::from_millis(30);

    fn task(id: u64) -> Task {
        let pad_us = PAD.as_micros() as u64;
        let steps = vec![Step { result: Handle(B256::ZERO), operation: Operation::Constant(id), pad_us }];
        let rules = InputRules {
            chain_id: 1,
            executor: Address::ZERO,
            public_keys: Vec::new().into(),
            seed: [0; 32],
        };
        Task::new(Job { id, operands: Vec::new(), steps }, PadMode::Wait, rules)
    }

    #[test]
    fn a_slot_pays_one_pad_after_another_and_no_result_comes_before_its_own() {
        let (reported, reports) = crossbeam_channel::unbounded();
        let tasks = spawn(1, move |(), report| _ = reported.send((Instant::now(), report))).unwrap();
        let start = Instant::now();
        (1..=4).for_each(|id| tasks.send(((), task(id))).unwrap());
        drop(tasks);
        let reports = Vec::from_iter(reports);
        assert_eq!(reports.len(), 4);
        for (at, report) in reports {
            assert!(at - start >= PAD * report.job as u32 && report.pad >= PAD);
            assert_eq!(report.results.len(), 1);
        }
    }

    #[test]
    fn late_arithmetic_holds_up_its_report_and_not_the_slot() {
        let ((pool, requests), (reported, reports)) =
            (crossbeam_channel::unbounded(), crossbeam_channel::unbounded());
        let slot = Slot { batchers: pool.clone(), soloists: pool, borrowed: Arc::default() };
        slot.run(task(1), Box::new(move |report| _ = reported.send(report)));
        assert!(reports.is_empty());
        run_batch(&mut Evaluator::new(Decoded::default()), &[requests.recv().unwrap()]);
        assert_eq!(reports.try_recv().unwrap().results.len(), 1);
    }
}
