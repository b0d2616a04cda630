//! The unit of work: a short program that needs nothing but itself.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use veilpay_protocol::{Handle, Operation};

pub type JobId = u64;

/// A run of operations for one slot. Dependent operations travel together, which saves a round trip and a
/// decoding for each.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    /// The ciphertexts that the steps use and do not make.
    pub operands: Vec<(Handle, Bytes)>,
    /// Each comes after those that it uses.
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub result: Handle,
    pub operation: Operation,
    pub pad_us: u64,
}

impl Job {
    pub fn pad_us(&self) -> u64 {
        self.steps.iter().map(|step| step.pad_us).sum()
    }
}

/// A handle's ciphertext. It is the same whichever job, worker or peer it came from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Computed {
    pub handle: Handle,
    pub ciphertext: Bytes,
}
