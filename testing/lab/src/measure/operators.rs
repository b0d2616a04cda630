//! Reads the operators that have no fault.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use veilpay_node::{Peer, usage::Usage};
use veilpay_scenario::{Pad, PadMode};

use super::operations::Operations;

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// The part of an operator's `/v1/status` that the report needs. Totals count from its start.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Reading {
    pub backlog: usize,
    mode: PadMode,
    slots: usize,
    add_ms: f64,
    mul_ms: f64,
    input_ms: f64,
    evaluated: u64,
    extra_adds: u64,
    adopted: u64,
    adopted_pad_s: f64,
    pad_s: f64,
    owed_pad_s: f64,
    cpu_s: f64,
    peak_rss_mb: f64,
}

/// What one operator did after the clock started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OperatorWork {
    pub evaluated: u64,
    pub extra_adds: u64,
    pub adopted: u64,
    pub adopted_pad_s: f64,
    pub pad_s: f64,
    pub cpu_s: f64,
    pub peak_rss_mb: f64,
    /// The attackers' operations that it evaluated or adopted.
    pub for_attackers: Operations,
    /// After a restart all totals count from then, and only the operator can say what that work owes.
    #[serde(default)]
    pub owed_since_restart_s: Option<f64>,
}

impl Reading {
    pub fn pad(&self) -> Pad {
        let Self { mode, slots, add_ms, mul_ms, input_ms, .. } = *self;
        Pad { mode, slots, add_ms, mul_ms, input_ms }
    }

    pub fn is_unpadded(&self) -> bool {
        [self.add_ms, self.mul_ms, self.input_ms] == [0.0; 3]
    }

    /// `None` if the operator has restarted in between, and so has lost its totals.
    pub fn since(&self, start: &Self) -> Option<OperatorWork> {
        (self.cpu_s >= start.cpu_s).then_some(())?;
        Some(OperatorWork {
            evaluated: self.evaluated.checked_sub(start.evaluated)?,
            extra_adds: self.extra_adds.checked_sub(start.extra_adds)?,
            adopted: self.adopted.checked_sub(start.adopted)?,
            adopted_pad_s: self.adopted_pad_s - start.adopted_pad_s,
            pad_s: self.pad_s - start.pad_s,
            cpu_s: self.cpu_s - start.cpu_s,
            peak_rss_mb: self.peak_rss_mb,
            ..OperatorWork::default()
        })
    }

    pub fn since_restart(&self) -> OperatorWork {
        let Self { evaluated, extra_adds, adopted, adopted_pad_s, pad_s, peak_rss_mb, .. } = *self;
        let (owed_since_restart_s, rest) = (Some(self.owed_pad_s), OperatorWork::default());
        OperatorWork {
            evaluated,
            extra_adds,
            adopted,
            adopted_pad_s,
            pad_s,
            peak_rss_mb,
            owed_since_restart_s,
            ..rest
        }
    }
}

pub struct Probe {
    pub index: usize,
    pub peer: Peer,
    /// The same operator under each credential at hand. It gives any one caller too little time for a long census.
    pub callers: Vec<Peer>,
    /// Known if it runs on this machine. Then CPU and memory are the operating system's word, not its own.
    pub pid: Option<u32>,
}

impl Probe {
    async fn read(&self) -> Option<Reading> {
        let body = self.peer.get("/v1/status", STATUS_TIMEOUT).await.ok()?;
        let mut reading: Reading = serde_json::from_slice(&body).ok()?;
        if let Some(usage) = self.pid.and_then(Usage::of) {
            (reading.cpu_s, reading.peak_rss_mb) = (usage.cpu_s, usage.peak_rss_mb);
        }
        Some(reading)
    }
}

/// One reading for each probe, or `None` where the operator did not answer.
pub async fn read_all(probes: &[Probe]) -> Vec<Option<Reading>> {
    join_all(probes.iter().map(Probe::read)).await
}
