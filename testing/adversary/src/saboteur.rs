//! Inflicts and heals faults on a running network.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio::time::sleep;
use veilpay_chain::{Rpc, RpcError};
use veilpay_checker::{Record, Recorder};
use veilpay_harness::{copy_disk, mirror};
use veilpay_localnet::{Localnet, NodeId};
use veilpay_scenario::{Fate, FaultKind, Pad, Role};

use crate::ailments::Ailments;
use crate::behaviour::slow;
use crate::injection::{Injected, InjectionLog};
use crate::leader::LeaderFinder;
use crate::rig::{Exposure, Rig};

const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A reorganization is never repeated for want of a reply, and a paused ledger replies late.
const REORG_TIMEOUT: Duration = Duration::from_secs(3600);

pub struct Saboteur {
    pub(crate) net: Localnet,
    pub(crate) rig: Rig,
    exposure: Exposure,
    /// What operations cost on an operator that is not slow.
    pad: Pad,
    recorder: Recorder,
    pub(crate) injections: InjectionLog,
    ailments: BTreeMap<NodeId, Mutex<Ailments>>,
    leader: LeaderFinder,
    /// The replicas that faults on the ledger's nodes really hit, oldest first.
    victims: parking_lot::Mutex<BTreeMap<(NodeId, FaultKind), VecDeque<NodeId>>>,
    pub(crate) retired: parking_lot::Mutex<BTreeSet<NodeId>>,
}

/// Whether a node has ended as an operator does that has lost its seat for lying.
pub(crate) fn is_barred(id: NodeId, faults: &[FaultKind], status: ExitStatus, log: &Path) -> bool {
    let lies = faults.iter().any(|kind| matches!(kind, FaultKind::Lie | FaultKind::Equivocate));
    let is_unseated =
        || std::fs::read_to_string(log).is_ok_and(|log| log.contains("its own seat has changed hands"));
    id.role == Role::Operator && lies && status.code() == Some(3) && is_unseated()
}

impl Saboteur {
    pub(crate) fn new(net: Localnet, rig: Rig, exposure: Exposure, pad: Pad, recorder: Recorder) -> Self {
        let ailments = net.plan().nodes().map(|node| (node.id, Mutex::default())).collect();
        let (injections, leader, victims, retired) = Default::default();
        Self { net, rig, exposure, pad, recorder, injections, ailments, leader, victims, retired }
    }

    /// Begins a fault. The network must have been started ready for it. The ledger's node 0 is its leader.
    pub async fn inflict(&self, named: NodeId, kind: FaultKind) -> Result<()> {
        let node = match (named.role, kind) {
            (Role::Ledger, FaultKind::Stale) => NodeId::LEDGER,
            (Role::Ledger, _) => self.leader.replica(self.net.plan(), named.index).await,
            _ => named,
        };
        self.victims.lock().entry((named, kind)).or_default().push_back(node);
        let planned = self.exposure.get(&node).is_some_and(|kinds| kinds.contains(&kind));
        ensure!(planned, "{node} was not made ready for `{}`", kind.name());
        self.recorder.record(Record::Note { text: format!("{node}: {} begins", kind.name()) });
        let mut ailments = self.ailments[&node].lock().await;
        self.change(node, &mut ailments, |ailments| ailments.begin(kind))?;
        self.injections.begin(Injected::fault(named, kind));
        match kind {
            FaultKind::Wipe => self.net.wipe(node),
            FaultKind::Rewind => mirror(&self.old_copy(node), &self.net.plan().node(node).data_dir())
                .await
                .with_context(|| format!("cannot rewind {node}")),
            _ => Ok(()),
        }
    }

    /// Ends a fault. A node that is restarted is not waited for.
    pub async fn heal(&self, named: NodeId, kind: FaultKind) -> Result<()> {
        let node = self.victims.lock().get_mut(&(named, kind)).and_then(VecDeque::pop_front).unwrap_or(named);
        self.recorder.record(Record::Note { text: format!("{node}: {} ends", kind.name()) });
        self.change(node, &mut *self.ailments[&node].lock().await, |ailments| ailments.end(kind))?;
        self.injections.heal(Injected::fault(named, kind));
        Ok(())
    }

    /// See [`Localnet::replace`]. No fault touches those who have left.
    pub(crate) async fn replace(&self, pairs: &[(NodeId, NodeId)]) -> Result<()> {
        for &(_, newcomer) in pairs.iter().filter(|(_, newcomer)| newcomer.role == Role::Operator) {
            self.net.set_pad(newcomer.index, self.pad)?;
        }
        self.net.replace(pairs).await?;
        for &(old, _) in pairs {
            self.retired.lock().insert(old);
            self.net.kill(old);
            self.rig.switches[&old].change(|conduct| Ailments::default().shape(conduct));
        }
        Ok(())
    }

    /// Has an operator add votes for handles that do not exist to its streams, or stop.
    pub fn spam(&self, operator: usize, on: bool) {
        self.rig.switches[&NodeId::operator(operator)].change(|conduct| conduct.spam = on);
    }

    /// Replaces the newest `depth` blocks. If the ledger is down, that happens when it is back.
    pub async fn reorganize(&self, depth: u64, fate: Fate, seed: u64) -> Result<()> {
        loop {
            let leader = self.leader.replica(self.net.plan(), 0).await;
            let url = self.net.plan().control_url_of(leader).context("the ledger has no control port")?;
            if let Some(text) = order_reorganization(&url, depth, fate, seed).await? {
                self.recorder.record(Record::Note { text });
                self.injections.begin(Injected::Reorg { depth, fate });
                return Ok(());
            }
        }
    }

    /// Takes the copies that `rewind` goes back to. Each is what a crash at this moment would leave.
    pub(crate) async fn copy_disks(&self) -> Result<()> {
        let nodes = self.exposure.iter().filter(|(_, kinds)| kinds.contains(&FaultKind::Rewind));
        let copy = |node| async move {
            let pid = self.net.pid(node).with_context(|| format!("{node} is not running"))?;
            let (data, copy) = (self.net.plan().node(node).data_dir(), self.old_copy(node));
            let copied = copy_disk(Some(pid), |signal| _ = self.net.signal(node, signal), &data, &copy).await;
            copied.with_context(|| format!("cannot copy {node}'s data"))
        };
        futures::future::try_join_all(nodes.map(|(&node, _)| copy(node))).await.map(drop)
    }

    pub(crate) async fn heal_all(&self, node: NodeId) -> Result<()> {
        let Some(ailments) = self.ailments.get(&node) else { return Ok(()) };
        self.change(node, &mut *ailments.lock().await, |ailments| *ailments = Ailments::default())
    }

    /// The nodes that ended with no fault to blame, and how.
    pub fn casualties(&self) -> Vec<String> {
        let casualty = |&id| {
            let faults = self.exposure.get(&id).map_or(&[][..], Vec::as_slice);
            let log = self.net.plan().node(id).log_file();
            let status = self.net.exit_status(id).filter(|&status| !is_barred(id, faults, status, &log))?;
            Some(format!("{id} ended by itself with {status}"))
        };
        self.ailments.keys().filter_map(casualty).collect()
    }

    fn old_copy(&self, node: NodeId) -> PathBuf {
        self.net.plan().node(node).dir.join("old-data")
    }

    /// Brings the node's proxies, pad and process in line with its new ailments.
    fn change(&self, node: NodeId, now: &mut Ailments, change: impl FnOnce(&mut Ailments)) -> Result<()> {
        if self.retired.lock().contains(&node) {
            return Ok(());
        }
        let before = now.clone();
        change(now);
        self.rig.switches[&node].change(|conduct| now.shape(conduct));
        if node == NodeId::LEDGER {
            self.rig.stale_link.change(|conduct| conduct.cut = now.has(FaultKind::Stale));
        }
        let is_slow = now.has(FaultKind::Slow);
        if node.role == Role::Operator && is_slow != before.has(FaultKind::Slow) {
            self.net.set_pad(node.index, if is_slow { slow::pad(self.pad) } else { self.pad })?;
        }
        if now.is_down() {
            // Killing it would hide that it had died already.
            let died = self.net.exit_status(node);
            self.net.kill(node);
            return died
                .map_or(Ok(()), |status| Err(anyhow::anyhow!("{node} ended by itself with {status}")));
        }
        if before.is_down() {
            self.net.start(node)?;
        }
        match (before.is_paused(), now.is_paused()) {
            (false, true) => self.net.pause(node),
            (true, false) => self.net.resume(node),
            _ => Ok(()),
        }
    }
}

/// Says what the ledger did. Gives `None`, after a pause, if the node at this control port is down or does not lead.
pub async fn order_reorganization(
    control_url: &str,
    depth: u64,
    fate: Fate,
    seed: u64,
) -> Result<Option<String>> {
    let control = Rpc::new(control_url)?.with_timeout(REORG_TIMEOUT);
    match control.request_optional::<Value>("ledger_reorg", json!([depth, fate.name(), seed])).await {
        Err(error @ (RpcError::Unreachable(_) | RpcError::Rejected(_))) if error.is_transient() => {
            sleep(RETRY_AFTER).await;
            Ok(None)
        }
        outcome => {
            let text = format!("reorganization of {depth} blocks, {}", fate.name());
            let reply = outcome.with_context(|| format!("the ledger refused a {text}"))?;
            Ok(Some(format!("{text}: {}", reply.unwrap_or_default())))
        }
    }
}
