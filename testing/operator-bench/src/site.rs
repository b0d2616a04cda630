//! A network whose committee is one operator, with its NATS server and its workers.

use std::{
    collections::BTreeMap,
    fs,
    net::SocketAddr,
    os::unix::fs::MetadataExt,
    path::Path,
    path::PathBuf,
    process::Command,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use serde::Deserialize;
use tempfile::TempDir;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};
use veilpay_chain::Rpc;
use veilpay_localnet::{Localnet, NodeId, Options, Pad, PadMode, Plan, Process, ProcessGroup};
use veilpay_node::{Peer, usage::Usage};

use crate::feed::Feed;

pub const OPERATOR: NodeId = NodeId::operator(0);
pub const KEY_NODES: usize = 13;
pub const GATEWAYS: usize = 3;
const SLOTS_PER_WORKER: usize = 140;
/// Only a bound on a hang.
const PATIENCE: Duration = Duration::from_secs(900);
const POLL: Duration = Duration::from_millis(20);

/// The part of `/v1/status` that every release has.
#[derive(Clone, Copy, Deserialize)]
pub struct Status {
    pub ready: bool,
    pub head: u64,
    pub recorded_through: u64,
    pub backlog: usize,
    pub slots: usize,
    pub running_jobs: usize,
    pub evaluated: u64,
    pub pad_s: f64,
    pub owed_pad_s: f64,
}

pub struct Site {
    pub net: Localnet,
    pub feed: Arc<Feed>,
    pub operator: Peer,
    slots: usize,
    /// NATS, and then the workers.
    helpers: Vec<Process>,
    group: ProcessGroup,
    dir: TempDir,
}

impl Site {
    /// The operator starts without a pad. Only a site that `is_read` has a seat for each of the [readers](crate::readers).
    pub async fn start(binary: PathBuf, slots: usize, is_read: bool, has_nats: bool) -> Result<Self> {
        let (dir, group) = (TempDir::with_prefix("veilpay-operator-")?, ProcessGroup::new()?);
        let pad = Pad { mode: PadMode::Wait, slots, add_ms: 0.0, mul_ms: 0.0, input_ms: 0.0 };
        let readers = match is_read {
            true => Options { key_nodes: KEY_NODES, gateways: GATEWAYS, ..Options::default() },
            false => Options { key_nodes: 1, key_threshold: 1, gateways: 1, ..Options::default() },
        };
        let options = Options { binary: binary.clone(), operators: 1, operator_quorum: 1, pad, ..readers };
        let mut plan = Plan::new(dir.path().join("network"), options)?;
        let (listener, nats) = (TcpListener::bind("127.0.0.1:0").await?, plan.free_address()?);
        let node = plan.node_mut(OPERATOR);
        node.ledger_url = Some(format!("http://{}", listener.local_addr()?));
        let server: toml::Table = format!("url = 'nats://{nats}'").parse()?;
        node.settings.extend(has_nats.then(|| ("nats".into(), server.into())));
        let feed = Feed::serve(listener, Rpc::new(plan.direct_ledger_url())?);
        let helpers = helper_commands(&binary, nats, slots).into_iter().filter(|_| has_nats);
        let helpers = helpers
            .map(|mut it| group.spawn(&mut it, &dir.path().join("workers.log")))
            .collect::<Result<_>>()?;
        let operator = Peer::new(plan.node(OPERATOR).direct_url());
        Ok(Self { net: plan.start().await?, feed, operator, slots, helpers, group, dir })
    }

    /// Starts a second process of the same operator, on a folder of its own. It has the real pad from the start.
    pub fn start_standby(&self) -> Result<(Peer, Process)> {
        let (node, listen) = (self.net.plan().node(OPERATOR), self.net.plan().free_address()?);
        let mut config: toml::Table = fs::read_to_string(node.config_file())?.parse()?;
        config.extend([("listen".into(), listen.to_string().into()), ("data".into(), "standby".into())]);
        let settings = config["operator"].as_table_mut().context("the operator has no settings")?;
        settings.retain(|name, _| !name.ends_with("_ms"));
        let path = node.dir.join("standby.toml");
        fs::write(&path, config.to_string())?;
        let mut command = Command::new(&self.net.plan().options().binary);
        let process = self
            .group
            .spawn(command.args(["operator", "--config"]).arg(path), &self.dir.path().join("standby.log"))?;
        Ok((Peer::new(format!("http://{listen}")), process))
    }

    /// Kills the operator's first process, and does what a load balancer would. An operator calls itself too.
    pub async fn balance_to(&self, standby: &Peer) -> Result<()> {
        self.net.kill(OPERATOR);
        let listener = TcpListener::bind(self.net.plan().node(OPERATOR).listen).await?;
        let standby: SocketAddr = standby.url().trim_start_matches("http://").parse()?;
        tokio::spawn(async move {
            while let Ok((mut caller, _)) = listener.accept().await {
                tokio::spawn(async move {
                    copy_bidirectional(&mut caller, &mut TcpStream::connect(standby).await?).await
                });
            }
        });
        Ok(())
    }

    pub fn set_real_pad(&self) -> Result<()> {
        self.net.set_pad(
            0,
            Pad { mode: PadMode::Wait, slots: self.slots, add_ms: 5.0, mul_ms: 25.0, input_ms: 50.0 },
        )
    }

    /// Restarts the operator with nothing of its folder in the page cache. Returns how long its start took.
    pub async fn restart_cold(&self) -> Result<Duration> {
        self.net.terminate(OPERATOR).await;
        for path in self.files() {
            let file = fs::File::open(path)?;
            file.sync_all()?;
            #[cfg(target_os = "linux")]
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        }
        let start = Instant::now();
        self.net.start(OPERATOR)?;
        status_when(&self.operator, |it| it.ready && it.slots == self.slots).await.map(|_| start.elapsed())
    }

    /// Of the coordinator, of NATS, and of all workers together.
    pub fn cpu_s(&self) -> [f64; 3] {
        let mut helpers = self.helpers.iter().map(|it| Usage::of(it.pid()).unwrap_or_default().cpu_s);
        [self.usage().cpu_s, helpers.next().unwrap_or(0.0), helpers.sum()]
    }

    /// For each kind of call, the most processor time that one caller has been charged, in seconds.
    pub async fn most_charged_s(&self) -> Result<BTreeMap<String, f64>> {
        let (metrics, mut most) = (self.operator.get("/metrics", PATIENCE).await?, BTreeMap::new());
        for line in std::str::from_utf8(&metrics)?.lines() {
            let Some(rest) = line.strip_prefix("veilpay_serving_microseconds_total") else { continue };
            let calls = rest.split_once("calls=\"").and_then(|(_, it)| it.split('"').next());
            let (calls, (_, us)) = calls.zip(rest.rsplit_once(' ')).context("a metric is malformed")?;
            let most_s: &mut f64 = most.entry(calls.to_owned()).or_default();
            *most_s = most_s.max(us.parse::<f64>()? / 1e6);
        }
        Ok(most)
    }

    pub fn usage(&self) -> Usage {
        self.net.pid(OPERATOR).and_then(Usage::of).unwrap_or_default()
    }

    pub fn bytes_kept(&self) -> u64 {
        self.files().iter().filter_map(|path| Some(512 * fs::metadata(path).ok()?.blocks())).sum()
    }

    /// What the coordinator has had written to the disk, less what it deleted before that happened.
    pub fn bytes_written(&self) -> Option<u64> {
        let text = fs::read_to_string(format!("/proc/{}/io", self.net.pid(OPERATOR)?)).ok()?;
        let field = |name| text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<u64>().ok());
        field("write_bytes:")?.checked_sub(field("cancelled_write_bytes:")?)
    }

    fn files(&self) -> Vec<PathBuf> {
        let (mut files, mut paths) = (Vec::new(), vec![self.net.plan().node(OPERATOR).data_dir()]);
        while let Some(path) = paths.pop() {
            match fs::read_dir(&path) {
                Ok(entries) => paths.extend(entries.flatten().map(|entry| entry.path())),
                Err(_) => files.push(path),
            }
        }
        files
    }
}

fn helper_commands(binary: &Path, nats: SocketAddr, slots: usize) -> Vec<Command> {
    let mut server = Command::new("nats-server");
    server.args(["--addr", &nats.ip().to_string(), "--port", &nats.port().to_string()]);
    let workers = slots.div_ceil(SLOTS_PER_WORKER);
    let worker = |index| {
        let (mut command, threads) = (Command::new(binary), (slots + index) / workers);
        command.args(["worker", &format!("--nats={nats}"), &format!("--threads={threads}")]);
        command
    };
    [server].into_iter().chain((0..workers).map(worker)).collect()
}

pub async fn status_when(operator: &Peer, holds: impl Fn(&Status) -> bool) -> Result<Status> {
    let poll = async {
        loop {
            let reply = operator.get("/v1/status", Duration::from_secs(5)).await;
            match reply.ok().and_then(|bytes| serde_json::from_slice(&bytes).ok()).filter(&holds) {
                Some(status) => return status,
                None => sleep(POLL).await,
            }
        }
    };
    timeout(PATIENCE, poll).await.context("the operator gets no further")
}
