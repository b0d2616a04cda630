//! What was really done to a network, and when. The report lists these, and not what the scenario planned.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use veilpay_checker::now_ms;
use veilpay_localnet::NodeId;
use veilpay_node::whole_file;
use veilpay_scenario::{Fate, FaultKind, Role};

/// Each process that injects anything leaves one such file in the history's folder.
const FILE_ENDING: &str = ".faults.json";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
pub enum Injected {
    Fault {
        kind: FaultKind,
        role: Role,
        node: usize,
    },
    Reorg {
        depth: u64,
        fate: Fate,
    },
    /// It counts as healed once the new committee sits.
    Replace {
        role: Role,
        seats: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Injection {
    #[serde(flatten)]
    pub what: Injected,
    pub at_unix_s: f64,
    pub healed_unix_s: Option<f64>,
}

#[derive(Debug, Default)]
pub struct InjectionLog(Mutex<Vec<Injection>>);

impl Injected {
    pub fn fault(node: NodeId, kind: FaultKind) -> Self {
        Self::Fault { kind, role: node.role, node: node.index }
    }
}

impl Injection {
    /// Whether it is a change of a committee that has taken effect.
    pub fn is_committee_change(&self) -> bool {
        matches!(self.what, Injected::Replace { .. }) && self.healed_unix_s.is_some()
    }
}

fn now_unix_s() -> f64 {
    now_ms() as f64 / 1e3
}

impl InjectionLog {
    pub fn begin(&self, what: Injected) {
        self.0.lock().push(Injection { what, at_unix_s: now_unix_s(), healed_unix_s: None });
    }

    /// Of equal faults that overlap, the oldest is taken as the one that ends.
    pub fn heal(&self, what: Injected) {
        let mut all = self.0.lock();
        if let Some(open) = all.iter_mut().find(|each| each.what == what && each.healed_unix_s.is_none()) {
            open.healed_unix_s = Some(now_unix_s());
        }
    }

    /// How many changes of a committee have taken effect.
    pub fn committee_changes(&self) -> usize {
        self.0.lock().iter().filter(|each| each.is_committee_change()).count()
    }

    pub fn save(&self, history: &Path, writer: &str) -> Result<()> {
        let path = history.join(format!("{writer}{FILE_ENDING}"));
        whole_file::replace(&path, whole_file::PUBLIC, &serde_json::to_vec(&*self.0.lock())?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// What all writers saved in a history's folder, earliest first.
    pub fn load(history: &Path) -> Result<Vec<Injection>> {
        let mut all = Vec::new();
        for file in fs::read_dir(history)? {
            let path = file?.path();
            if path.to_string_lossy().ends_with(FILE_ENDING) {
                let saved = serde_json::from_slice::<Vec<Injection>>(&fs::read(&path)?);
                all.extend(saved.with_context(|| format!("cannot read {}", path.display()))?);
            }
        }
        all.sort_by(|a, b| a.at_unix_s.total_cmp(&b.at_unix_s));
        Ok(all)
    }
}
