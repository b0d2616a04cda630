//! Threads that fetch jobs' operands, so that the coordinator never waits for the disk.

use std::io;

use crossbeam_channel::Sender;
use tokio::sync::mpsc::UnboundedSender;
use veilpay_scheduler::Assignment;

use super::{InputRules, Task, WorkerEvent};
use crate::{PadMode, store::Store};

/// A slot takes about eight jobs a second, and from a cold disk a job takes a few milliseconds to load.
const SLOTS_PER_THREAD: usize = 32;
const LEAST_THREADS: usize = 2;
/// To wake a thread costs as much as to load a job from memory.
pub const JOBS_AT_ONCE: usize = 8;

/// The threads end with the sender.
pub fn spawn(
    slots: usize,
    store: &Store,
    rules: &InputRules,
    events: &UnboundedSender<WorkerEvent>,
    send: impl Fn(Task) + Clone + Send + 'static,
) -> io::Result<Sender<(Vec<Assignment>, PadMode)>> {
    let (sender, assignments) = crossbeam_channel::unbounded::<(Vec<Assignment>, PadMode)>();
    for _ in 0..LEAST_THREADS + slots / SLOTS_PER_THREAD {
        let (assignments, store, rules) = (assignments.clone(), store.clone(), rules.clone());
        let (events, send) = (events.clone(), send.clone());
        std::thread::Builder::new().name("loader".into()).spawn(move || {
            let each = |(all, mode): (Vec<Assignment>, _)| all.into_iter().zip(std::iter::repeat(mode));
            for (assignment, mode) in assignments.into_iter().flat_map(each) {
                match (assignment.id, assignment.load(&store)) {
                    (_, Ok(Ok(job))) => send(Task::new(job, mode, rules.clone())),
                    (job, Ok(Err(operand))) => _ = events.send(WorkerEvent::CannotLoad(job, Ok(operand))),
                    (job, Err(error)) => _ = events.send(WorkerEvent::CannotLoad(job, Err(error))),
                }
            }
        })?;
    }
    Ok(sender)
}
