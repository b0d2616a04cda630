//! One thread for each slot.

use std::{io, time::Duration};

use crossbeam_channel::{Receiver, Sender};

use veilpay_node::process::give_way;

use super::{Report, Task, decoded::Decoded, evaluate::Evaluator, pad};
use crate::PadMode;

/// Workers yield to everything else on their machine, since a late block or vote delays more than a late job. A
/// slot whose pad only waits does not: it stands for a core elsewhere, and waking late would lengthen its pad.
const NICENESS: i32 = 10;
const AFTER_FAILURE: Duration = Duration::from_secs(1);
/// A slot whose pad only waits needs a core for about a hundredth of its time. If all such slots compute at
/// once, as when a block arrives, they crowd out everything else.
const WAITING_SLOTS_PER_TURN: usize = 16;
const LEAST_TURNS: usize = 4;

/// Each task goes in with a `Label` that comes back with its report. The threads end with the sender.
pub fn spawn<Label: Send + 'static>(
    slots: usize,
    on_report: impl Fn(Label, Report) + Clone + Send + 'static,
) -> io::Result<Sender<(Label, Task)>> {
    let (sender, tasks) = crossbeam_channel::unbounded::<(Label, Task)>();
    let decoded = Decoded::default();
    let turns = Turns::new((slots / WAITING_SLOTS_PER_TURN).max(LEAST_TURNS));
    for _ in 0..slots {
        let mut evaluator = Evaluator::new(decoded.clone());
        let (tasks, turns, on_report) = (tasks.clone(), turns.clone(), on_report.clone());
        std::thread::Builder::new().name("slot".into()).spawn(move || {
            let mut gives_way = false;
            for (label, Task { job, mode, rules }) in tasks {
                if mode == PadMode::Cpu && !std::mem::replace(&mut gives_way, true) {
                    give_way(NICENESS);
                }
                let cost = Duration::from_micros(job.pad_us());
                let mut evaluate = || evaluator.run(&job, &rules);
                let waits = mode == PadMode::Wait && !cost.is_zero();
                let (results, pad) = match if waits { turns.take(evaluate) } else { evaluate() } {
                    Ok(results) => (results, pad::pay(mode, cost)),
                    Err(error) => {
                        tracing::error!(job = job.id, %error, "cannot evaluate a job");
                        std::thread::sleep(AFTER_FAILURE);
                        (Vec::new(), Duration::ZERO)
                    }
                };
                on_report(label, Report { job: job.id, results, pad });
            }
        })?;
    }
    Ok(sender)
}

/// Lets only so many threads work at once. Each holds a place in the channel meanwhile.
#[derive(Clone)]
struct Turns(Sender<()>, Receiver<()>);

impl Turns {
    fn new(count: usize) -> Self {
        let (enter, leave) = crossbeam_channel::bounded(count);
        Self(enter, leave)
    }

    fn take<T>(&self, work: impl FnOnce() -> T) -> T {
        _ = self.0.send(());
        let done = work();
        _ = self.1.recv();
        done
    }
}
