//! What a run measures. It is saved beside the history, so that the report can be made again later, with
//! the measurements of other machines merged in.

mod asks;
mod attacks;
mod delays;
mod gas;
mod json_lines;
mod operations;
mod operators;
mod plaintexts;
mod round_trips;
mod samples;
mod waits;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use veilpay_adversary::{Injection, InjectionLog};
use veilpay_node::whole_file;
use veilpay_scenario::Scenario;

pub use self::{
    asks::AskMeter,
    attacks::{ATTACKER_THREADS, AttackCounts, AttackOutcome, Attacked, Fates},
    delays::{Delays, Job, on_runtime},
    gas::{GasMeter, PaymentGas},
    json_lines::JsonLines,
    operations::{Cost, Operations},
    operators::{OperatorWork, Probe, Reading, read_all},
    plaintexts::{Plaintexts, busiest_rate_per_s, rates_per_s},
    round_trips::RoundTrips,
    samples::{
        CLIENTS, FAULTY_OPERATOR, Metric, SPARE, Sample, Sampled, Sampler, Values, clients_cpu_s, role_of,
    },
    waits::{Class, NEVER_S, Percentiles, Wait, Waits},
};
use crate::milestone::Milestone;

const MAIN_FILE: &str = "bench.json";
const WAITS_ENDING: &str = ".waits.jsonl";

#[derive(Debug, Serialize, Deserialize)]
pub struct Measurements {
    pub scenario: Scenario,
    pub commit: String,
    pub machines: usize,
    pub cores: usize,
    pub setup_s: f64,
    /// For gathering the records and saving the ledger, after the run.
    pub saving_s: f64,
    pub start_unix_s: f64,
    pub ended_s: f64,
    #[serde(skip)]
    pub is_unfinished: bool,
    pub operations: Operations,
    /// Those of them that no quota covered.
    pub best_effort: Operations,
    /// Those of them that prove a treasury.
    pub funding_operations: u64,
    /// When the last checkpoint was recorded, unless some never was.
    pub drained_at_s: Option<f64>,
    pub checkpoint_lag_blocks: u64,
    /// What one follower of the ledger received, from the clock's start until the network had drained.
    pub followed_bytes: u64,
    /// The operators' seats that spares held in the last final block.
    pub seats_swapped: usize,
    /// For each pair of regions, while the clock ran.
    pub round_trips: [RoundTrips; 3],
    /// TCP's, between regions.
    pub congestion_control: String,
    /// What all key nodes were asked, the rig's own asks included.
    pub asks: u64,
    /// Saved in files of their own, by whoever inflicted them.
    #[serde(skip)]
    pub injections: Vec<Injection>,
    pub operators: Vec<OperatorWork>,
    #[serde(skip)]
    pub samples: Vec<Sample>,
    pub offered: Offered,
    pub attacked: Attacked,
    /// Under what names the shards other than the lead write their files.
    pub other_shards: Vec<String>,
    /// Whether the benchmark was to inflict the faults itself.
    pub plays_faults: bool,
    /// What a reader of the figures should know.
    pub notes: Vec<String>,
}

/// What a process that offers load measures.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Offered {
    /// Saved in files of their own, as they end.
    #[serde(skip)]
    pub waits: Vec<Wait>,
    pub gas: PaymentGas,
    /// The requests of fundings that were answered, each for one handle.
    pub funding_reads: u64,
    /// Those that went on after the funding had given them up, answered or not.
    pub reads_given_up: u64,
    /// All that it sent is in the blocks up to this one.
    pub finalized: u64,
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

pub fn waits_file(history: &Path, writer: &str) -> PathBuf {
    history.join(format!("{writer}{WAITS_ENDING}"))
}

fn load<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    path.exists().then(read).transpose().with_context(|| format!("cannot read {}", path.display()))
}

impl Measurements {
    /// A run of which nothing is known yet.
    pub fn new(scenario: Scenario) -> Self {
        Self {
            scenario,
            commit: String::new(),
            machines: 1,
            cores: 1,
            setup_s: 0.0,
            saving_s: 0.0,
            start_unix_s: 0.0,
            ended_s: 0.0,
            is_unfinished: false,
            operations: Operations::default(),
            best_effort: Operations::default(),
            funding_operations: 0,
            drained_at_s: None,
            checkpoint_lag_blocks: 0,
            followed_bytes: 0,
            seats_swapped: 0,
            round_trips: Default::default(),
            congestion_control: String::new(),
            asks: 0,
            injections: Vec::new(),
            operators: Vec::new(),
            samples: Vec::new(),
            offered: Offered::default(),
            attacked: Attacked::default(),
            other_shards: Vec::new(),
            plays_faults: false,
            notes: Vec::new(),
        }
    }

    pub fn save(&self, history: &Path) -> Result<()> {
        let path = history.join(MAIN_FILE);
        whole_file::replace(&path, whole_file::PUBLIC, &serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// The run's measurements with all machines' merged in, or `None` if no benchmark made this history.
    pub fn load(history: &Path) -> Result<Option<Self>> {
        let Some(mut measured) = load::<Self>(&history.join(MAIN_FILE))? else { return Ok(None) };
        measured.injections = InjectionLog::load(history)?;
        measured.samples = json_lines::read_all(history, samples::FILE_ENDING)?;
        measured.offered.waits = json_lines::read_all(history, WAITS_ENDING)?;
        if measured.ended_s == 0.0 {
            measured.is_unfinished = true;
            let error =
                "the lead has not seen the run to its end, so waits that were still open are left out";
            measured.offered.errors.push(error.into());
            measured.ended_s =
                measured.samples.iter().map(|it| it.unix_s - measured.start_unix_s).fold(1.0, f64::max);
        }
        for shard in &measured.other_shards {
            match load(&history.join(Milestone::Played.file_of(shard)))? {
                Some(part) => measured.offered.merge(part),
                None => measured.offered.errors.push(format!("{shard} has not played all of its load")),
            }
        }
        Ok(Some(measured))
    }
}

impl Offered {
    fn merge(&mut self, other: Self) {
        self.gas.add(other.gas);
        self.funding_reads += other.funding_reads;
        self.reads_given_up += other.reads_given_up;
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
