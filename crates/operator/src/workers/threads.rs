//! One thread for each slot.

use std::{io, time::Duration};

use crossbeam_channel::Sender;

use super::{Report, Task, decoded::Decoded, evaluate::Evaluator};

/// Workers yield to everything else on their machine, since a late block or vote delays more than a late job.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;
const AFTER_FAILURE: Duration = Duration::from_secs(1);

/// Each task goes in with a `Label` that comes back with its report. The threads end with the sender.
pub fn spawn<Label: Send + 'static>(
    slots: usize,
    on_report: impl Fn(Label, Report) + Clone + Send + 'static,
) -> io::Result<Sender<(Label, Task)>> {
    let (sender, tasks) = crossbeam_channel::unbounded::<(Label, Task)>();
    let decoded = Decoded::default();
    for _ in 0..slots {
        let mut evaluator = Evaluator::new(decoded.clone());
        let (tasks, on_report) = (tasks.clone(), on_report.clone());
        std::thread::Builder::new().name("slot".into()).spawn(move || {
            // Only on Linux is niceness the thread's own.
            #[cfg(target_os = "linux")]
            let _ = rustix::process::nice(NICENESS);
            for (label, task) in tasks {
                let job = task.job.id;
                let report = evaluator.run(task).unwrap_or_else(|error| {
                    tracing::error!(job, %error, "cannot evaluate a job");
                    std::thread::sleep(AFTER_FAILURE);
                    Report { job, results: Vec::new(), pad: Duration::ZERO }
                });
                on_report(label, report);
            }
        })?;
    }
    Ok(sender)
}
