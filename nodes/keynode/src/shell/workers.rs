//! The threads that seal answers. They never take the machine's lock, since one that gave way while it held that
//! would hold up payslips.

use std::sync::{Arc, mpsc};
use std::thread;

use parking_lot::Mutex;
use veilpay_node::process::give_way;
use veilpay_protocol::wire::Answer;
use veilpay_protocol::{Class, PerClass};

use crate::{Job, Sealer, Ticket};

/// It fills the cipher's lanes. More would save little, and lengthen each answer's path to their signature.
const JOBS_PER_BATCH: usize = 8;
/// The kernel then gives payslips three quarters of the cores when all are busy, and never all of them.
const NICENESS: i32 = 5;

/// Each class has threads of its own, so that payslips pass all else even when the machine is short of cores.
/// They end when this is dropped. The machine bounds what they are given.
pub struct Workers {
    batches: PerClass<mpsc::Sender<Vec<Job>>>,
    sealed: mpsc::Receiver<(Ticket, Answer)>,
}

impl Workers {
    pub fn start(sealer: &Arc<Sealer>, cores: u16) -> Self {
        let (done, sealed) = mpsc::channel();
        let batches = PerClass::new(|class| {
            let (batches, queue) = mpsc::channel();
            let queue = Arc::new(Mutex::new(queue));
            for _ in 0..if class == Class::BestEffort { 1 } else { cores } {
                let (sealer, queue, done) = (sealer.clone(), queue.clone(), done.clone());
                thread::Builder::new()
                    .name(format!("seal-{}", class.name()))
                    .spawn(move || work(class, &sealer, &queue, &done))
                    .expect("a node that cannot start a thread cannot run");
            }
            batches
        });
        Self { batches, sealed }
    }

    pub fn seal(&self, class: Class, jobs: Vec<Job>) {
        let mut jobs = jobs.into_iter();
        while jobs.len() > 0 {
            _ = self.batches[class].send(jobs.by_ref().take(JOBS_PER_BATCH).collect());
        }
    }

    /// What has been sealed since the last call.
    pub fn take_sealed(&self) -> impl Iterator<Item = (Ticket, Answer)> {
        self.sealed.try_iter()
    }
}

fn work(
    class: Class,
    sealer: &Sealer,
    queue: &Mutex<mpsc::Receiver<Vec<Job>>>,
    done: &mpsc::Sender<(Ticket, Answer)>,
) {
    give_way(if class == Class::Awaited { 0 } else { NICENESS });
    for jobs in std::iter::from_fn(|| queue.lock().recv().ok()) {
        let tickets: Vec<_> = jobs.iter().map(|job| job.ticket).collect();
        let answers = sealer.answer_all(jobs, &mut rand::thread_rng());
        tickets.into_iter().zip(answers).for_each(|sealed| _ = done.send(sealed));
    }
}
