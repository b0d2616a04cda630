//! The unit of work: a short program that needs nothing but itself.

use std::io;

use alloy_primitives::map::HashSet;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use veilpay_protocol::{Computation, Handle, Operation};

use crate::{Archive, Costs, plan::Steps};

pub type JobId = u64;

/// A job as the engine hands it out, without its operands. Any thread can [load](Self::load) those.
pub struct Assignment {
    pub id: JobId,
    pub(crate) tasks: Vec<Steps>,
    /// No archive has these.
    pub(crate) partial_sums: Vec<(Handle, Bytes)>,
    pub(crate) costs: Costs,
}

impl Assignment {
    pub fn steps(&self) -> impl Iterator<Item = &Computation> {
        self.tasks.iter().flat_map(|steps| steps.iter())
    }

    pub fn pad_us(&self) -> u64 {
        self.steps().map(|step| self.costs.pad_us(&step.operation)).sum()
    }

    /// With a rough figure for the arithmetic.
    pub fn work_us(&self) -> u64 {
        self.steps().map(|step| self.costs.work_us(&step.operation)).sum()
    }

    /// The inner error is an operand that the archive lacks, for [`Engine::cannot_load`](crate::Engine::cannot_load).
    pub fn load(self, archive: &impl Archive) -> io::Result<Result<Job, Handle>> {
        let step = |it: &Computation| Step {
            result: it.result,
            operation: it.operation.clone(),
            pad_us: self.costs.pad_us(&it.operation),
        };
        let steps: Vec<_> = self.steps().map(step).collect();
        let mut at_hand = HashSet::<Handle>::with_capacity_and_hasher(2 * steps.len(), Default::default());
        at_hand.extend(self.partial_sums.iter().map(|it| it.0));
        let mut wanted = Vec::new();
        for step in &steps {
            wanted.extend(step.operation.operands().filter(|&operand| at_hand.insert(operand)));
            at_hand.insert(step.result);
        }
        let loaded =
            archive.values(&wanted)?.into_iter().zip(wanted).map(|(value, it)| Ok((it, value.ok_or(it)?)));
        let operands = loaded.chain(self.partial_sums.into_iter().map(Ok)).collect::<Result<_, _>>();
        Ok(operands.map(|operands| Job { id: self.id, operands, steps }))
    }
}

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
