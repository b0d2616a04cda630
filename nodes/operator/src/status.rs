//! What an operator says of itself, at `/v1/status` and `/metrics`.

use std::collections::BTreeMap;

use metrics::{counter, gauge};
use rustix::time::ClockId;
use serde::{Deserialize, Serialize};
use veilpay_node::usage::Usage;

use crate::{
    PadMode, Settings, Stage, WindowStatus,
    store::Window,
    workers::{Crew, cpu_time},
};

/// Totals count from the start of the process.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub index: usize,
    pub ready: bool,
    /// What it has been waiting for so long that it is not ready.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stalled_by: Option<String>,
    /// What is wrong with its bucket. It stays ready.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trouble: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bucket: Option<WindowStatus>,
    /// While it is backfilling, `recorded_through` shows how far it has come.
    pub stage: Stage,
    /// Another process of this operator hands out the jobs, and submits the checkpoints.
    #[serde(default)]
    pub is_standby: bool,
    pub head: u64,
    pub finalized: u64,
    /// Its head when it first pushed a vote. Asking for `head` afterward cannot show that the push came too soon.
    pub head_at_first_push: Option<u64>,
    /// Up to this block all covered work is computed, and its checkpoint is final on the ledger.
    pub recorded_through: u64,
    /// Operations that are not computed yet.
    pub backlog: usize,
    /// Those of them that no quota covers. They wait on disk, and hold up nothing.
    pub best_effort_backlog: usize,
    /// How long all slots would take over the work that people wait for. Add workers when this nears the time to
    /// finality, which hides anything shorter.
    pub awaited_backlog_s: f64,
    pub reorganizations: u64,
    pub last_reorganization_depth: u64,

    pub mode: PadMode,
    pub add_ms: f64,
    pub mul_ms: f64,
    pub input_ms: f64,
    /// Slots that have a worker behind them.
    pub slots: usize,
    pub workers: usize,
    pub running_jobs: usize,
    pub retried_jobs: u64,

    pub evaluated: u64,
    pub extra_adds: u64,
    pub adopted: u64,
    /// As measured by the workers.
    pub pad_s: f64,
    /// For what was evaluated, extra additions included.
    pub owed_pad_s: f64,
    /// What the adopted handles would have cost.
    pub adopted_pad_s: f64,
    /// Of this process and its remote workers.
    pub cpu_s: f64,
    pub peak_rss_mb: f64,
    /// By operator index: signed checkpoints that the ledger's record proved wrong.
    pub disagreements: BTreeMap<usize, u64>,
}

impl Status {
    pub(crate) fn new(index: usize, settings: &Settings) -> Self {
        let mut status = Self { index, ..Self::default() };
        status.show_pad(settings);
        status.export();
        status
    }

    pub(crate) fn note_push(&mut self) {
        self.head_at_first_push.get_or_insert(self.head);
    }

    pub(crate) fn show_crew(&mut self, crew: Crew) {
        (self.is_standby, self.slots, self.workers, self.cpu_s) =
            (crew.is_led_by_another, crew.slots, crew.workers, crew.cpu.as_secs_f64());
    }

    pub(crate) fn show_pad(&mut self, settings: &Settings) {
        (self.mode, self.add_ms, self.mul_ms, self.input_ms) =
            (settings.mode, settings.add_ms, settings.mul_ms, settings.input_ms);
    }

    pub(crate) fn with_window(self, window: Option<&Window>) -> Self {
        Self { trouble: window.and_then(Window::trouble), bucket: window.map(Window::status), ..self }
    }

    /// Adds what only the operating system knows.
    pub(crate) fn with_own_usage(mut self) -> Self {
        self.cpu_s += cpu_time(ClockId::ProcessCPUTime).as_secs_f64();
        self.peak_rss_mb = Usage::own().peak_rss_mb;
        self
    }

    pub(crate) fn export(&self) {
        gauge!("veilpay_operator_backfilling").set(f64::from(self.stage == Stage::Backfilling));
        gauge!("veilpay_operator_standby").set(f64::from(self.is_standby));
        gauge!("veilpay_operator_head").set(self.head as f64);
        gauge!("veilpay_operator_finalized").set(self.finalized as f64);
        gauge!("veilpay_operator_recorded_through").set(self.recorded_through as f64);
        gauge!("veilpay_operator_backlog").set(self.backlog as f64);
        gauge!("veilpay_operator_best_effort_backlog").set(self.best_effort_backlog as f64);
        gauge!("veilpay_operator_awaited_backlog_seconds").set(self.awaited_backlog_s);
        gauge!("veilpay_operator_slots").set(self.slots as f64);
        gauge!("veilpay_operator_running_jobs").set(self.running_jobs as f64);
        gauge!("veilpay_operator_pad_seconds").set(self.pad_s);
        counter!("veilpay_operator_evaluated_total").absolute(self.evaluated);
        counter!("veilpay_operator_extra_adds_total").absolute(self.extra_adds);
        counter!("veilpay_operator_adopted_total").absolute(self.adopted);
        counter!("veilpay_operator_retried_jobs_total").absolute(self.retried_jobs);
        counter!("veilpay_operator_reorganizations_total").absolute(self.reorganizations);
        counter!("veilpay_operator_disagreements_total").absolute(self.disagreements.values().sum());
    }
}
