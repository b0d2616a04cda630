//! The slots of one process. A job pays its pad in a slot, while a few other threads do its arithmetic.
//!
//! A slot that burns its pad is a thread. Slots that only wait share one [`Timetable`]. Proofs are much cheaper to check
//! together, so if the pad is long, the threads for the arithmetic take many jobs at once.

use std::{
    cell::Cell,
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use rustix::time::ClockId;
use veilpay_node::process::give_way;
use veilpay_protocol::Operation;
use veilpay_scheduler::Step;

use super::{Report, Task, cpu_time, decoded::Decoded, evaluate::Evaluator, pad, timetable::Timetable};
use crate::{PadMode, settings::cores};

/// Workers yield to everything else on their machine, since a late block or vote delays more than a late job. Those
/// whose pad only waits do not, since they stand for cores elsewhere.
const NICENESS: i32 = 10;
const AFTER_FAILURE: Duration = Duration::from_secs(1);
const GATHER_FOR: Duration = Duration::from_millis(20);
const MAX_BATCH_JOBS: usize = 32;
/// About ten tables of 50 payments, or 20 ms. More would save little, and hold up the batch's other jobs.
const MAX_BATCH_PROOF_BYTES: usize = 256 << 10;
const SLOTS_PER_BATCHER: usize = 32;
/// A shorter pad would not hide the wait for a batch, or would leave the batchers too much to do.
const LEAST_PAD_TO_BATCH: Duration = Duration::from_millis(40);
const LEAST_PAD_PER_STEP: Duration = Duration::from_millis(3);

/// A job that has come. Its slot and a thread for the arithmetic each hold it, and the last to let go reports it.
struct Running {
    report: Report,
    on_report: Option<Box<dyn FnOnce(Report) + Send>>,
}

type Shared = Arc<Mutex<Running>>;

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
    running: Shared,
}

/// The threads end once this is dropped and its jobs are done. Its owner bounds how many jobs it holds.
pub struct Slots {
    count: usize,
    batchers: Sender<Request>,
    /// For jobs that cannot wait for a batch.
    soloists: Sender<Request>,
    /// Started by the first job that needs them.
    burners: OnceLock<Sender<(Duration, Shared)>>,
    timetable: Timetable<Shared>,
    /// The arithmetic of waiting slots' jobs that no slot has been charged for yet.
    borrowed_ns: Arc<AtomicU64>,
    held: Arc<AtomicUsize>,
    pads_ended: Arc<AtomicUsize>,
}

impl Slots {
    pub fn start(count: usize) -> io::Result<Self> {
        let (decoded, borrowed_ns) = (Decoded::if_it_pays(), Arc::default());
        let pool = |name, threads, take| spawn_pool(name, threads, &decoded, &borrowed_ns, take);
        let pads_ended = Arc::<AtomicUsize>::default();
        Ok(Self {
            count,
            batchers: pool("batcher", count.div_ceil(SLOTS_PER_BATCHER), gather)?,
            soloists: pool("soloist", count, |it| Some(vec![it.recv().ok()?]))?,
            burners: OnceLock::new(),
            timetable: Timetable::start(count, end_pad(pads_ended.clone()))?,
            pads_ended,
            borrowed_ns,
            held: Arc::default(),
        })
    }

    /// The jobs that have come and are not reported yet.
    pub fn held(&self) -> usize {
        self.held.load(Relaxed)
    }

    /// Counts the jobs that have left their slots.
    pub fn pads_ended(&self) -> Arc<AtomicUsize> {
        self.pads_ended.clone()
    }

    /// Jobs get their slots in the order in which they come. A slot is free once the pad is paid: to wait for the
    /// arithmetic too would idle it whenever a batch is late.
    pub fn run(&self, task: Task, on_report: impl FnOnce(Report) + Send + 'static) {
        let (mode, cost, held) = (task.mode, Duration::from_micros(task.job.pad_us()), self.held.clone());
        held.fetch_add(1, Relaxed);
        let on_report = Box::new(move |report| {
            held.fetch_sub(1, Relaxed);
            on_report(report);
        });
        let report = Report { job: task.job.id, results: Vec::new(), pad: Duration::ZERO, ready_at: None };
        let running = Arc::new(Mutex::new(Running { report, on_report: Some(on_report) }));
        let is_long = cost >= LEAST_PAD_TO_BATCH.max(LEAST_PAD_PER_STEP * task.job.steps.len() as u32);
        let pool = if is_long || (!cost.is_zero() && proof_bytes(&task) > 0) {
            &self.batchers
        } else {
            &self.soloists
        };
        _ = pool.send(Request { task, running: running.clone() });
        match mode {
            PadMode::Cpu => {
                _ = self
                    .burners
                    .get_or_init(|| spawn_burners(self.count, end_pad(self.pads_ended())))
                    .send((cost, running))
            }
            // The core that a waiting slot stands for would have had to do the arithmetic too.
            PadMode::Wait => {
                self.timetable.book(Duration::from_nanos(self.borrowed_ns.swap(0, Relaxed)), cost, running);
            }
        }
    }
}

fn end_pad(pads_ended: Arc<AtomicUsize>) -> impl Fn(Shared, Duration, Instant) + Clone + Send {
    move |running, pad, at| {
        pads_ended.fetch_add(1, Relaxed);
        let report = &mut running.lock().report;
        (report.pad, report.ready_at) = (pad, report.ready_at.max(Some(at)));
    }
}

fn spawn_burners(
    count: usize,
    end_pad: impl Fn(Shared, Duration, Instant) + Clone + Send + 'static,
) -> Sender<(Duration, Shared)> {
    let (sender, pads) = crossbeam_channel::unbounded::<(Duration, Shared)>();
    for (pads, end_pad) in std::iter::repeat_n((pads, end_pad), count) {
        let burn = move || {
            give_way(NICENESS);
            pads.into_iter().for_each(|(cost, running)| end_pad(running, pad::burn(cost), Instant::now()));
        };
        std::thread::Builder::new().name("slot".into()).spawn(burn).expect("there is a thread for each slot");
    }
    sender
}

/// Each thread keeps a heap of its own, so a thousand slots that did their own arithmetic would hold a gigabyte.
fn spawn_pool(
    name: &str,
    threads: usize,
    decoded: &Decoded,
    borrowed_ns: &Arc<AtomicU64>,
    take: fn(&Receiver<Request>) -> Option<Vec<Request>>,
) -> io::Result<Sender<Request>> {
    let (sender, requests) = crossbeam_channel::unbounded();
    let requests = Arc::new(Mutex::new(requests));
    for _ in 0..threads.min(cores()) {
        let (mut evaluator, requests) = (Evaluator::new(decoded.clone()), requests.clone());
        let batches = std::iter::from_fn(move || take(&requests.lock()));
        let borrowed_ns = borrowed_ns.clone();
        let work = move || batches.for_each(|batch| run_batch(&mut evaluator, batch, &borrowed_ns));
        std::thread::Builder::new().name(name.into()).spawn(work)?;
    }
    Ok(sender)
}

fn gather(requests: &Receiver<Request>) -> Option<Vec<Request>> {
    let first = requests.recv().ok()?;
    if requests.len() < MAX_BATCH_JOBS {
        std::thread::sleep(GATHER_FOR);
    }
    let (mut bytes, mut batch) = (proof_bytes(&first.task), vec![first]);
    while batch.len() < MAX_BATCH_JOBS
        && bytes < MAX_BATCH_PROOF_BYTES
        && let Ok(next) = requests.try_recv()
    {
        bytes += proof_bytes(&next.task);
        batch.push(next);
    }
    Some(batch)
}

/// Of the tables' proofs that it checks.
fn proof_bytes(task: &Task) -> usize {
    let bytes =
        |step: &Step| if let Operation::Verdict(batch) = &step.operation { batch.bytes.len() } else { 0 };
    task.job.steps.iter().map(bytes).sum()
}

fn run_batch(evaluator: &mut Evaluator, batch: Vec<Request>, borrowed_ns: &AtomicU64) {
    give_way_in(batch[0].task.mode);
    // A worker may serve the operators of several networks.
    for batch in batch.chunk_by(|a, b| a.task.rules == b.task.rules) {
        let jobs = Vec::from_iter(batch.iter().map(|request| &request.task.job));
        let start = cpu_time(ClockId::ThreadCPUTime);
        let outcomes = evaluator.run_all(&jobs, &batch[0].task.rules);
        if batch[0].task.mode == PadMode::Wait {
            borrowed_ns.fetch_add((cpu_time(ClockId::ThreadCPUTime) - start).as_nanos() as u64, Relaxed);
        }
        for (Request { task, running }, outcome) in batch.iter().zip(outcomes) {
            match outcome {
                Ok(results) => {
                    let report = &mut running.lock().report;
                    (report.results, report.ready_at) = (results, Some(Instant::now()));
                }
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
    use veilpay_protocol::{Address, B256, Handle};
    use veilpay_scheduler::Job;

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
        for mode in [PadMode::Wait, PadMode::Cpu] {
            let ((reported, reports), slots) = (crossbeam_channel::unbounded(), Slots::start(1).unwrap());
            let start = Instant::now();
            for (id, reported) in (1..=4).zip(std::iter::repeat_n(reported, 4)) {
                slots.run(Task { mode, ..task(id) }, move |it| _ = reported.send((Instant::now(), it)));
            }
            drop(slots);
            let reports = Vec::from_iter(reports);
            assert_eq!(reports.len(), 4);
            for (at, report) in reports {
                assert!(at - start >= PAD * report.job as u32 && report.pad >= PAD);
                assert_eq!(report.results.len(), 1);
            }
        }
    }

    #[test]
    fn late_arithmetic_holds_up_its_report_and_not_the_slot() {
        let ((pool, requests), (reported, reports)) =
            (crossbeam_channel::unbounded(), crossbeam_channel::unbounded());
        let slots = Slots { batchers: pool.clone(), soloists: pool, ..Slots::start(1).unwrap() };
        for (id, reported) in (1..=2).zip(std::iter::repeat_n(reported, 2)) {
            slots.run(task(id), move |report| _ = reported.send(report));
        }
        let [first, second] = [(); 2].map(|()| requests.recv().unwrap());
        for (request, id) in [(second, 2), (first, 1)] {
            assert!(reports.is_empty());
            run_batch(&mut Evaluator::new(Decoded::default()), vec![request], &AtomicU64::new(0));
            let report = reports.recv().unwrap();
            assert_eq!((report.job, report.results.len()), (id, 1));
        }
    }
}
