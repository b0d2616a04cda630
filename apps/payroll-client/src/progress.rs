//! How far a job has come.

use serde::Serialize;

/// Reported each time that a step is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Progress {
    /// The steps that are final.
    pub done: usize,
    /// All steps of the job.
    pub total: usize,
}
