//! What a run measures. It is saved beside the history, so that the report can be made again later, with
//! the measurements of other machines merged in.

mod asks;
mod attacks;
mod delays;
mod gas;
mod meters;
mod operators;
mod plaintexts;
mod waits;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use veilpay_adversary::{Injection, InjectionLog};
use veilpay_scenario::Scenario;

pub use self::{
    asks::AskMeter,
    attacks::{ATTACKER_THREADS, AttackCounts, AttackOutcome, Attacked, Fates},
    delays::{Delays, Job, on_runtime},
    gas::{GasMeter, PaymentGas},
    meters::Meters,
    operators::{OperatorWork, Probe, Reading, read_all},
    plaintexts::{Plaintexts, busiest_rate_per_s, rates_per_s},
    waits::{Class, NEVER_S, Percentiles, Wait, Waits},
};
use crate::indexer::Operations;

const MAIN_FILE: &str = "bench.json";

#[derive(Debug, Serialize, Deserialize)]
pub struct Measurements {
    pub scenario: Scenario,
    pub commit: String,
    pub machines: usize,
    pub cores: usize,
    pub setup_s: f64,
    pub start_unix_s: f64,
    pub ended_s: f64,
    pub operations: Operations,
    /// Those of them that no quota covered.
    pub best_effort: Operations,
    /// When the last checkpoint was recorded, unless some never was.
    pub drained_at_s: Option<f64>,
    pub gas: PaymentGas,
    /// What all key nodes were asked, the rig's own asks included.
    pub asks: u64,
    /// Saved in files of their own, by whoever inflicted them.
    #[serde(skip)]
    pub injections: Vec<Injection>,
    pub operators: Vec<OperatorWork>,
    /// By role, of the processes on this machine that were running at the end.
    pub cpu_s: BTreeMap<String, f64>,
    pub samples: Vec<Sample>,
    pub offered: Offered,
    pub attacked: Attacked,
    /// How many other processes offered the flood.
    pub flood_helpers: usize,
    /// What a reader of the figures should know.
    pub notes: Vec<String>,
}

/// What a process that offers load measures.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Offered {
    pub waits: Vec<Wait>,
    /// For each tenth of a second.
    pub plaintexts: Vec<u32>,
    pub cpu_s: f64,
    pub peak_rss_mb: f64,
    pub lateness_s: f64,
    /// How long work waited in each of its own queues.
    pub delays_s: BTreeMap<String, Percentiles>,
    /// What its probes, pesterers and strangers asked of key nodes.
    pub rig_asks: u64,
    /// Load that could not be played, faults that could not be inflicted, nodes that died unprovoked.
    pub errors: Vec<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub at_s: f64,
    /// Operations on the ledger that no recorded checkpoint covers.
    pub unrecorded: usize,
    /// Operations not computed yet, as a mean over the operators that have no fault.
    pub operator_backlog: f64,
}

fn helper_file(part: usize) -> String {
    format!("flood-{part}.json")
}

fn save(path: &Path, value: &impl Serialize) -> Result<()> {
    let write = || {
        let mut file = BufWriter::new(File::create(path)?);
        serde_json::to_writer(&mut file, value)?;
        file.flush()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

fn load<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    path.exists().then(read).transpose().with_context(|| format!("cannot read {}", path.display()))
}

impl Measurements {
    pub fn save(&self, history: &Path) -> Result<()> {
        save(&history.join(MAIN_FILE), self)
    }

    /// The run's measurements with its helpers' merged in, or `None` if no benchmark made this history.
    pub fn load(history: &Path) -> Result<Option<Self>> {
        let Some(mut measured) = load::<Self>(&history.join(MAIN_FILE))? else { return Ok(None) };
        measured.injections = InjectionLog::load(history)?;
        for file in (0..measured.flood_helpers).map(helper_file) {
            match load(&history.join(&file))? {
                Some(part) => measured.offered.merge(part),
                None => measured.offered.errors.push(format!(
                    "{file} is missing: copy each flood helper's files into the history, then run `check`"
                )),
            }
        }
        Ok(Some(measured))
    }
}

impl Offered {
    pub fn save_as_helper(&self, history: &Path, part: usize) -> Result<()> {
        save(&history.join(helper_file(part)), self)
    }

    fn merge(&mut self, other: Self) {
        self.waits.extend(other.waits);
        self.plaintexts.resize(self.plaintexts.len().max(other.plaintexts.len()), 0);
        self.plaintexts.iter_mut().zip(other.plaintexts).for_each(|(sum, count)| *sum += count);
        self.cpu_s += other.cpu_s;
        self.peak_rss_mb = self.peak_rss_mb.max(other.peak_rss_mb);
        self.lateness_s = self.lateness_s.max(other.lateness_s);
        for (queue, theirs) in other.delays_s {
            let worst = self.delays_s.entry(queue).or_insert(theirs);
            *worst = if theirs.p99 > worst.p99 { theirs } else { *worst };
        }
        self.rig_asks += other.rig_asks;
        self.errors.extend(other.errors);
    }
}
