//! What each process uses, and what waits in it, sampled once a second.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::{
    task::{JoinSet, spawn_blocking},
    time::{MissedTickBehavior, interval},
};
use veilpay_localnet::NodeId;
use veilpay_node::{
    Peer,
    usage::{Usage, own_threads_cpu_s},
};
use veilpay_scenario::{Role, Scenario};

use super::{ATTACKER_THREADS, json_lines::JsonLines};
use crate::{clock::unix_s, open_files};

pub const FILE_ENDING: &str = ".samples.jsonl";
const SAMPLE_EVERY: Duration = Duration::from_secs(1);
const SAMPLES_PER_DISK_SCAN: u64 = 10;
const STATUS_TIMEOUT: Duration = Duration::from_millis(900);
const FRONT_THREADS: &str = "front";

/// The roles under which samples are reported, beside the nodes' own.
pub const CLIENTS: &str = "clients";
pub const FAULTY_OPERATOR: &str = "faulty_operator";
pub const SPARE: &str = "spare";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    // These count from the start of a process or a machine.
    CpuS,
    SentMb,
    ReceivedMb,
    /// The machine's busy time, divided by its cores.
    MachineBusyS,
    /// The same for the time in which it had work, and its host ran another machine.
    MachineStolenS,
    /// The part of its busy time that was the kernel's, which mostly sends and receives.
    MachineKernelS,
    /// The time in which it had nothing to do but wait for its disk.
    MachineDiskS,
    /// An operator's pad, divided by its slots.
    SlotsBusyS,

    RssMb,
    PeakRssMb,
    DiskMb,
    OpenFiles,
    Ready,
    Head,
    RecordedThrough,
    /// Operations that an operator has yet to compute.
    Backlog,
    /// Operations that no checkpoint covers.
    Unrecorded,
    /// Requests that have no answer yet.
    Waiting,
    /// Transactions that are due, and in no block.
    NotIncluded,
    /// The longest wait in the benchmark's own queues since the last sample.
    QueueS,
    /// The longest payslip wait that has ended since then.
    PayslipS,
    /// The longest that a cold reader has taken since then to find a final payslip on the ledger.
    ColdArrivalS,
}

pub type Values = BTreeMap<Metric, f64>;

/// The fields of nodes' statuses, of which each role has some.
const STATUS_FIELDS: [(&str, Metric); 4] = [
    ("head", Metric::Head),
    ("recorded_through", Metric::RecordedThrough),
    ("backlog", Metric::Backlog),
    ("open_requests", Metric::Waiting),
];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub unix_s: f64,
    pub name: String,
    pub role: String,
    /// The writer of its file, of which each machine has one.
    #[serde(default)]
    pub machine: String,
    pub values: Values,
}

/// A child process to sample.
pub struct Sampled {
    pub pid: Box<dyn Fn() -> Option<u32> + Send + Sync>,
    pub data_dir: PathBuf,
    /// Its own URL, if it has a status there.
    pub url: Option<String>,
}

/// Operators with a fault are reported apart, since they may have smaller machines.
pub fn role_of(id: NodeId, scenario: &Scenario) -> &'static str {
    let is_faulty = scenario.faults.iter().any(|fault| fault.hits(id.role, id.index));
    if id.role == Role::Operator && is_faulty { FAULTY_OPERATOR } else { id.role.name() }
}

/// Writes samples to a file of the history until it is stopped or dropped.
pub struct Sampler {
    writer: String,
    history: PathBuf,
    file: Arc<JsonLines>,
    latest: Arc<Mutex<BTreeMap<String, Sample>>>,
    tasks: Mutex<JoinSet<()>>,
}

impl Sampler {
    pub fn new(history: &Path, writer: &str) -> Self {
        let file = Arc::new(JsonLines::new(history.join(format!("{writer}{FILE_ENDING}"))));
        let (latest, tasks) = Default::default();
        Self { writer: writer.into(), history: history.into(), file, latest, tasks }
    }

    pub fn latest(&self) -> Vec<Sample> {
        self.latest.lock().values().cloned().collect()
    }

    pub async fn stop(&self) {
        let mut tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.shutdown().await;
    }

    pub fn process(&self, name: String, role: &str, Sampled { pid, data_dir, url }: Sampled) {
        let peer = url.map(Peer::new);
        self.every_second(name, role, move |count| {
            let (pid, data_dir, peer) = (pid(), data_dir.clone(), peer.clone());
            async move {
                let Some(pid) = pid else { return Values::from([(Metric::Ready, 0.0)]) };
                let mut values = usage(pid);
                if let Some(peer) = peer {
                    values.extend(status(&peer).await.unwrap_or_default());
                }
                if count.is_multiple_of(SAMPLES_PER_DISK_SCAN) {
                    let bytes = spawn_blocking(move || folder_bytes(&data_dir)).await.unwrap_or(0);
                    values.insert(Metric::DiskMb, bytes as f64 / 1e6);
                }
                values
            }
        });
    }

    /// The people whom this process plays. Its memory and the history's folder count as theirs.
    pub fn clients(&self, mut waiting: impl FnMut() -> Values + Send + 'static) {
        let history = self.history.clone();
        self.own(CLIENTS, move || {
            let own =
                [(Metric::CpuS, clients_cpu_s()), (Metric::DiskMb, folder_bytes(&history) as f64 / 1e6)];
            let files = open_files::count().map(|count| (Metric::OpenFiles, count as f64));
            usage(std::process::id()).into_iter().chain(own).chain(files).chain(waiting()).collect()
        });
    }

    /// This process's memory counts as theirs unless it plays people too.
    pub fn fronts(&self, has_clients: bool) {
        self.own("fronts", move || {
            let memory = (!has_clients).then(|| (Metric::RssMb, Usage::own().rss_mb.round()));
            memory.into_iter().chain([(Metric::CpuS, own_threads_cpu_s(FRONT_THREADS))]).collect()
        });
    }

    pub fn attackers(&self) {
        self.own("attackers", || [(Metric::CpuS, own_threads_cpu_s(ATTACKER_THREADS))].into());
    }

    /// The whole machine. The system counts traffic only by interface, so it goes to the roles that share the machine.
    pub fn machine(&self, roles: &str) {
        self.every_second(self.writer.clone(), roles, |_| async {
            let read = |file| fs::read_to_string(file).unwrap_or_default();
            let time = machine_time(&read("/proc/stat")).into_iter().flatten();
            time.chain(traffic(&read("/proc/net/dev")).into_iter().flatten()).collect()
        });
    }

    fn own(&self, role: &str, mut read: impl FnMut() -> Values + Send + 'static) {
        self.every_second(format!("{role} of {}", self.writer), role, move |_| {
            let mut values = read();
            // It was read from files, and a time that falls would pass for a restart.
            if open_files::are_used_up() {
                values.remove(&Metric::CpuS);
            }
            std::future::ready(values)
        });
    }

    fn every_second<F>(&self, name: String, role: &str, mut read: impl FnMut(u64) -> F + Send + 'static)
    where
        F: Future<Output = Values> + Send,
    {
        let (role, file, latest) = (role.to_owned(), self.file.clone(), self.latest.clone());
        let machine = self.writer.clone();
        self.tasks.lock().spawn(async move {
            let mut seconds = interval(SAMPLE_EVERY);
            seconds.set_missed_tick_behavior(MissedTickBehavior::Skip);
            for count in 0.. {
                seconds.tick().await;
                let mut sample = Sample {
                    unix_s: unix_s(),
                    name: name.clone(),
                    role: role.clone(),
                    machine: machine.clone(),
                    values: read(count).await,
                };
                if let Err(error) = file.append(std::slice::from_ref(&sample)) {
                    tracing::error!("a sample of {name} is lost: {error:#}");
                }
                let mut latest = latest.lock();
                // The disk is not scanned for every sample.
                let disk_mb = latest.get(&name).and_then(|last| last.values.get(&Metric::DiskMb).copied());
                disk_mb.inspect(|&disk_mb| _ = sample.values.entry(Metric::DiskMb).or_insert(disk_mb));
                latest.insert(name.clone(), sample);
            }
        });
    }
}

/// The fronts run in this process too, but a real network has none. Nor are attackers its clients.
pub fn clients_cpu_s() -> f64 {
    Usage::own().cpu_s - own_threads_cpu_s(FRONT_THREADS) - own_threads_cpu_s(ATTACKER_THREADS)
}

fn usage(pid: u32) -> Values {
    let values = |Usage { cpu_s, rss_mb, peak_rss_mb }| {
        [(Metric::CpuS, cpu_s), (Metric::RssMb, rss_mb.round()), (Metric::PeakRssMb, peak_rss_mb.round())]
    };
    Usage::of(pid).into_iter().flat_map(values).collect()
}

async fn status(node: &Peer) -> Option<Values> {
    let status: Value = serde_json::from_slice(&node.get("/v1/status", STATUS_TIMEOUT).await.ok()?).ok()?;
    let fields = STATUS_FIELDS.iter().filter_map(|&(field, metric)| Some((metric, status[field].as_f64()?)));
    let ready = status["ready"].as_bool().map(|is_ready| (Metric::Ready, is_ready.into()));
    let pad = status["pad_s"].as_f64().zip(status["slots"].as_f64().filter(|&slots| slots > 0.0));
    Some(fields.chain(ready).chain(pad.map(|(pad_s, slots)| (Metric::SlotsBusyS, pad_s / slots))).collect())
}

/// Counts blocks, since stores reserve room in sparse files.
fn folder_bytes(dir: &Path) -> u64 {
    use std::os::unix::fs::MetadataExt;
    let bytes = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { folder_bytes(&entry.path()) } else { metadata.blocks() * 512 })
    };
    fs::read_dir(dir).into_iter().flatten().flatten().filter_map(bytes).sum()
}

fn machine_time(stat: &str) -> Option<[(Metric, f64); 4]> {
    let ticks: Vec<f64> =
        stat.lines().next()?.split_whitespace().filter_map(|field| field.parse().ok()).collect();
    let &[user, nice, system, _idle, iowait, irq, softirq, steal, ..] = &ticks[..] else { return None };
    let cores = stat.lines().skip(1).filter(|line| line.starts_with("cpu")).count();
    let each_s = |ticks: f64| ticks / 100.0 / cores.max(1) as f64;
    Some([
        (Metric::MachineBusyS, each_s(user + nice + system + irq + softirq)),
        (Metric::MachineStolenS, each_s(steal)),
        (Metric::MachineKernelS, each_s(system + irq + softirq)),
        (Metric::MachineDiskS, each_s(iowait)),
    ])
}

/// That of the busiest interface but the loopback. A sum would count twice what goes through a tunnel.
fn traffic(interfaces: &str) -> Option<[(Metric, f64); 2]> {
    let counters = interfaces.lines().filter_map(|line| {
        let (_, fields) = line.split_once(':').filter(|(name, _)| name.trim() != "lo")?;
        let bytes = |field| fields.split_whitespace().nth(field)?.parse::<u64>().ok();
        Some((bytes(0)?, bytes(8)?))
    });
    let (received, sent) = counters.max_by_key(|(received, sent)| received + sent)?;
    Some([(Metric::ReceivedMb, received as f64 / 1e6), (Metric::SentMb, sent as f64 / 1e6)])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machines_traffic_leaves_out_the_loopback_and_its_busy_time_leaves_out_waiting_and_stolen_time() {
        let interfaces = "Inter-| Receive\n lo: 9000000 1 0 0 0 0 0 0 9000000 1\n\
                          tun0: 900000 1 0 0 0 0 0 0 1900000 1\n eth0: 1000000 1 0 0 0 0 0 0 2000000 1";
        assert_eq!(traffic(interfaces), Some([(Metric::ReceivedMb, 1.0), (Metric::SentMb, 2.0)]));
        let time = machine_time("cpu  300 0 80 900 70 10 10 100 0 0\ncpu0 1\ncpu1 1\nintr 5");
        let metrics =
            [Metric::MachineBusyS, Metric::MachineStolenS, Metric::MachineKernelS, Metric::MachineDiskS];
        assert_eq!(Values::from(time.unwrap()), metrics.into_iter().zip([2.0, 0.5, 0.5, 0.35]).collect());
    }
}
