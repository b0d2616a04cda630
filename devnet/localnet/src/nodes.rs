//! The processes of a plan's nodes.

use std::{collections::BTreeMap, fs, path::Path, process::ExitStatus, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use crate::{NodeId, Plan, Process, ProcessGroup, Role, launch};

/// Only a bound on a hang: a busy machine may take minutes to start 37 processes and make a key.
pub(crate) const PATIENCE: Duration = Duration::from_secs(300);
const STOP_PATIENCE: Duration = Duration::from_secs(20);
pub(crate) const POLL: Duration = Duration::from_millis(100);
const LOG_LINES_SHOWN: usize = 5;

#[derive(Debug)]
pub(crate) struct Nodes {
    processes: Mutex<BTreeMap<NodeId, Process>>,
    registrar: Mutex<Option<Process>>,
    group: ProcessGroup,
    pub plan: Plan,
}

impl Nodes {
    pub fn new(plan: Plan) -> Result<Self> {
        Ok(Self {
            processes: Mutex::default(),
            registrar: Mutex::default(),
            group: ProcessGroup::new()?,
            plan,
        })
    }

    pub fn start(&self, id: NodeId) -> Result<()> {
        let node = self.plan.node(id);
        let mut processes = self.processes.lock();
        let running = processes.get_mut(&id).is_some_and(|process| process.exit_status().is_none());
        ensure!(!running, "{id} is already running");
        processes.insert(id, self.group.spawn(&mut launch::command(&self.plan, node), &node.log_file())?);
        Ok(())
    }

    /// Starts the registrar if the plan has one, and waits until it is ready.
    pub async fn start_registrar(&self) -> Result<()> {
        let Some(registrar) = &self.plan.registrar else { return Ok(()) };
        let log = registrar.dir.join("node.log");
        // One that runs already ends here.
        self.registrar.lock().take();
        *self.registrar.lock() =
            Some(self.group.spawn(&mut launch::registrar_command(&self.plan, registrar)?, &log)?);
        let url = format!("http://{}", registrar.listen);
        wait_ready("the registrar", &url, &log, || self.registrar.lock().as_mut()?.exit_status()).await
    }

    /// Hands over a node's process, which ends when it is dropped.
    pub fn take(&self, id: NodeId) -> Option<Process> {
        self.processes.lock().remove(&id)
    }

    pub fn signal(&self, id: NodeId, signal: Signal) -> Result<()> {
        self.processes.lock().get_mut(&id).with_context(|| format!("{id} is not running"))?.signal(signal);
        Ok(())
    }

    pub fn pid(&self, id: NodeId) -> Option<u32> {
        let mut processes = self.processes.lock();
        processes.get_mut(&id).and_then(|process| process.exit_status().is_none().then(|| process.pid()))
    }

    pub fn exit_status(&self, id: NodeId) -> Option<ExitStatus> {
        self.processes.lock().get_mut(&id)?.exit_status()
    }

    pub async fn terminate(&self, id: NodeId) -> Option<ExitStatus> {
        self.take(id)?.terminate(STOP_PATIENCE).await
    }

    /// The ledger goes last, so that no node logs errors about losing it.
    pub async fn terminate_all(&self) {
        let registrar = self.registrar.lock().take();
        join_all(registrar.map(|process| process.terminate(STOP_PATIENCE))).await;
        let (ledgers, others): (Vec<_>, _) = self.plan.nodes().partition(|node| node.id.role == Role::Ledger);
        for nodes in [others, ledgers] {
            join_all(nodes.iter().map(|node| self.terminate(node.id))).await;
        }
    }

    /// Says why a ledger node has ended, once one has.
    pub async fn end_of_a_ledger(&self) -> anyhow::Error {
        loop {
            for node in self.plan.nodes_of(Role::Ledger) {
                if let Some(status) = self.exit_status(node.id) {
                    return anyhow!("{} ended ({status}){}", node.id, log_tail(&node.log_file()));
                }
            }
            sleep(POLL).await;
        }
    }

    pub async fn wait_ready(&self, id: NodeId) -> Result<()> {
        let node = self.plan.node(id);
        wait_ready(&id.to_string(), &node.direct_url(), &node.log_file(), || self.exit_status(id)).await
    }
}

/// Waits for this node alone, since its peers may be down or yet to start. Fails at once, with the end of its log, if the process ends meanwhile.
async fn wait_ready(
    name: &str,
    url: &str,
    log: &Path,
    exit_status: impl Fn() -> Option<ExitStatus>,
) -> Result<()> {
    let client = veilpay_node::http::client();
    let url = format!("{url}/readyz?alone");
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(status) = exit_status() {
            bail!("{name} ended ({status}){}", log_tail(log));
        }
        let answer = client.get(&url).timeout(Duration::from_secs(5)).send().await;
        if answer.is_ok_and(|response| response.status().is_success()) {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "{name} is not ready after {PATIENCE:?}{}", log_tail(log));
        sleep(POLL).await;
    }
}

fn log_tail(file: &Path) -> String {
    let log = fs::read_to_string(file).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    let tail = &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..];
    format!("; {} ends with:\n{}", file.display(), tail.join("\n"))
}
