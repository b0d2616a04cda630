//! Workers hold no state that matters: a [`Task`] carries all that it needs. They are threads of the operator, or
//! processes on any machine that reach it through NATS, and the coordinator cannot tell which.

mod decoded;
mod evaluate;
mod lead;
mod loaders;
mod nats;
mod pad;
mod remote;
mod reserve;
mod roster;
mod threads;
mod timetable;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use alloy_primitives::keccak256;
use anyhow::{Context as _, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};
use veilpay_protocol::{Address, B256, Handle, Operation, wire};
use veilpay_scheduler::{Assignment, Computed, Job, JobId};

pub use self::{
    lead::Progress,
    loaders::JOBS_AT_ONCE,
    pad::cpu_time,
    remote::{WorkerArgs, run_worker},
    reserve::Reserve,
};
use crate::{PadMode, Settings, store::Store};

/// A spare job for this many threads keeps them busy while the next is loaded.
const SLOTS_PER_SPARE: usize = 8;
/// Enough for the longest [`Reserve`] of small jobs.
const RESERVE_PER_SLOT: usize = 3;

/// What an input's proof is checked against, beside what the input itself names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputRules {
    pub chain_id: u64,
    pub executor: Address,
    pub public_keys: Bytes,
    pub seed: [u8; 32],
}

impl InputRules {
    /// Names the operator whose processes may use each other's results. The network key comes first among the keys. The
    /// others are the key nodes', which no verdict depends on, and which may have changed between two starts.
    fn owner(&self, operator: Address) -> B256 {
        let network_key = self.public_keys.first_chunk::<32>();
        keccak256(wire::encode(&(operator, self.chain_id, self.executor, network_key, self.seed)))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    pub job: Job,
    pub mode: PadMode,
    pub rules: InputRules,
}

impl Task {
    /// An input of the wrong length fails whatever it holds. Its bytes are left out, or a huge one could make
    /// a task that no message can carry.
    pub fn new(mut job: Job, mode: PadMode, rules: InputRules) -> Self {
        for step in &mut job.steps {
            if let Operation::Input(input) = &mut step.operation
                && veilpay_cipher::input_width(input.bytes.len()) != Some(input.limbs)
            {
                input.bytes.clear();
            }
        }
        Self { job, mode, rules }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub job: JobId,
    pub results: Vec<Computed>,
    /// As measured.
    pub pad: Duration,
    /// When both its pad and its arithmetic had ended, if that was in this process.
    #[serde(skip)]
    pub ready_at: Option<Instant>,
}

/// The workers that are at hand, and deliver.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Crew {
    pub workers: usize,
    pub slots: usize,
    /// Jobs that may be out at once. Above `slots` it hides the round trip.
    pub room: usize,
    /// The most that the [`Reserve`] may add to those.
    pub reserve: usize,
    /// Used by other processes so far.
    pub cpu: Duration,
    /// This process is a standby, and must hand out no jobs.
    pub is_led_by_another: bool,
}

/// Each task ends in exactly one `Finished`, `Lost` or `CannotLoad`.
#[derive(Debug)]
pub enum WorkerEvent {
    Finished(Report),
    Lost(JobId),
    /// The store lacks this operand, or failed.
    CannotLoad(JobId, io::Result<Handle>),
    /// The results of a job that was given up, or that another process of this operator handed out.
    Late(Report),
    Crew(Crew),
}

/// The channels need no bound of their own, since the coordinator keeps within [`Crew::room`] and its reserve.
pub struct Workers {
    loaders: crossbeam_channel::Sender<(Vec<Assignment>, PadMode)>,
    events: mpsc::UnboundedReceiver<WorkerEvent>,
    while_fit: watch::Sender<Progress>,
    /// Only this process's slots count here.
    pads_ended: Arc<AtomicUsize>,
    reports_taken: usize,
}

impl Workers {
    /// `show` is told of each new [`Crew`] at once, whether or not its event is taken.
    pub async fn start(
        settings: &Settings,
        operator: Address,
        rules: &InputRules,
        store: &Store,
        show: impl Fn(Crew) + Send + 'static,
    ) -> Result<Self> {
        let (tell, events) = mpsc::unbounded_channel();
        let (slots, while_fit) = (settings.slots, watch::Sender::default());
        let to_coordinator = tell.clone();
        let announce = move |event| {
            if let WorkerEvent::Crew(crew) = event {
                show(crew);
            }
            _ = to_coordinator.send(event);
        };
        let mut pads_ended = Arc::default();
        let loaders = if let Some(server) = &settings.nats {
            let owner = rules.owner(operator);
            let tasks = nats::dispatch(server, slots, owner, rules, announce, while_fit.subscribe()).await?;
            loaders::spawn(slots, store, rules, &tell, move |task| _ = tasks.send(task))?
        } else {
            announce(WorkerEvent::Crew(Crew {
                workers: 1,
                slots,
                room: slots + slots / SLOTS_PER_SPARE,
                reserve: RESERVE_PER_SLOT * slots,
                ..Crew::default()
            }));
            let (finished, threads) = (tell.clone(), Arc::new(threads::Slots::start(slots)?));
            pads_ended = threads.pads_ended();
            loaders::spawn(slots, store, rules, &tell, move |task| {
                let finished = finished.clone();
                threads.run(task, move |report| _ = finished.send(WorkerEvent::Finished(report)));
            })?
        };
        Ok(Self { loaders, events, while_fit, pads_ended, reports_taken: 0 })
    }

    /// One thread loads them all, so send up to [`JOBS_AT_ONCE`].
    pub fn send(&self, assignments: Vec<Assignment>, mode: PadMode) {
        _ = self.loaders.send((assignments, mode));
    }

    /// Call it several times a second while this process can do its work. Otherwise a standby takes over.
    pub fn keep_the_lead(&self, progress: Progress) {
        self.while_fit.send_replace(progress);
    }

    /// The jobs that are known to have left their slots, and whose arithmetic or report is still under way.
    pub fn past_their_slots(&self) -> usize {
        self.pads_ended.load(Relaxed).saturating_sub(self.reports_taken)
    }

    pub fn try_next_event(&mut self) -> Option<WorkerEvent> {
        self.events.try_recv().ok().inspect(|event| self.count(event))
    }

    pub async fn next_event(&mut self) -> Result<WorkerEvent> {
        self.events.recv().await.inspect(|event| self.count(event)).context("the workers have stopped")
    }

    fn count(&mut self, event: &WorkerEvent) {
        self.reports_taken += usize::from(matches!(event, WorkerEvent::Finished(_)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standby_that_starts_after_key_nodes_have_changed_is_of_the_same_owner() {
        let owner = |keys: [[u8; 32]; 2]| {
            let public_keys = keys.concat().into();
            InputRules { chain_id: 1, executor: Address::ZERO, public_keys, seed: [0; 32] }
                .owner(Address::ZERO)
        };
        assert_eq!(owner([[1; 32], [2; 32]]), owner([[1; 32], [3; 32]]));
        assert_ne!(owner([[1; 32], [2; 32]]), owner([[4; 32], [2; 32]]));
    }
}
