//! Runs the nodes of one machine among many, and plays their part of a scenario's faults by the clock.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use alloy_primitives::U64;
use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::runtime;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use veilpay_chain::{Header, Rpc};
use veilpay_checker::Recorder;
use veilpay_harness::{copy_disk, mirror, wipe};
use veilpay_localnet::{NodeId, Process, ProcessGroup, Signal, rewrite_pad};
use veilpay_scenario::{FaultKind, Pad, Reorg, Role, Scenario};

use crate::ailments::Ailments;
use crate::behaviour::pester::{self, Calls, Pesterer};
use crate::behaviour::{Signer, slow};
use crate::conduct::Switch;
use crate::front::{self, Guard, Notebook};
use crate::relay::{self, ANY_PORT, Link, address_of};
use crate::rig::{Threads, is_hostile, loses_packets};
use crate::saboteur::order_reorganization;
use crate::schedule::{Change, timelines};
use crate::{Injected, InjectionLog, RigAsks, leader};

/// Machines find the leader this long before a fault hits it. Afterwards, one whose clock is late could find its successor.
const LEADER_FOUND_AHEAD: Duration = Duration::from_secs(1);
/// How long a machine is ready to take a reorganization over. One of a single block can pass unseen.
const STAND_BY: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(100);
/// Machines' clocks are taken to agree within this.
const CLOCK_ERROR_MS: u64 = 250;

/// How to start a node.
pub struct Launch {
    pub program: PathBuf,
    pub args: Vec<OsString>,
    pub log_file: PathBuf,
    pub data_dir: PathBuf,
    /// An operator's configuration file, and what its operations cost while the pad is on.
    pub pad: Option<(PathBuf, Pad)>,
    /// A ledger node's control port.
    pub control_url: Option<String>,
}

struct Node {
    launch: Launch,
    process: Option<Process>,
    ailments: Ailments,
    is_padded: bool,
}

/// Dropping it kills the nodes.
pub struct Supervisor {
    scenario: Scenario,
    replicas: Vec<String>,
    /// These have fronts even if they are honest.
    recorded: Vec<NodeId>,
    notebook: Notebook,
    switches: Mutex<BTreeMap<NodeId, Switch>>,
    nodes: Mutex<BTreeMap<NodeId, Node>>,
    group: ProcessGroup,
    mishaps: Mutex<Vec<String>>,
    /// What was done here.
    pub injections: InjectionLog,
    /// What this machine's pesterers have asked of key nodes.
    pub asks: RigAsks,
    /// Where the fronts and relays run.
    pub proxies: runtime::Handle,
    _threads: Threads,
}

impl Supervisor {
    /// `replicas` are the URLs of the ledger's nodes, by seat.
    pub fn new(
        scenario: Scenario,
        replicas: Vec<String>,
        recorded: Vec<NodeId>,
        recorder: Recorder,
    ) -> Result<Self> {
        let (threads, proxies) = Threads::for_proxies()?;
        let _entered = proxies.enter();
        Ok(Self {
            notebook: Notebook::open(recorder, Rpc::new(replicas.join(","))?, CLOCK_ERROR_MS),
            scenario,
            replicas,
            recorded,
            switches: Mutex::default(),
            nodes: Mutex::default(),
            group: ProcessGroup::new()?,
            mishaps: Mutex::default(),
            injections: InjectionLog::default(),
            asks: RigAsks::default(),
            proxies: proxies.clone(),
            _threads: threads,
        })
    }

    /// Puts before a node whatever its faults need, and gives the address at which the node itself must listen.
    /// A ledger node has no `signer`.
    pub async fn guard(
        &self,
        id: NodeId,
        public: SocketAddr,
        private: SocketAddr,
        signer: Option<Signer>,
    ) -> Result<SocketAddr> {
        let (kinds, switch) = (self.faults_of(id), self.switch(id));
        let (mut listen, mut inner) = (public, private);
        if let Some(signer) = signer.filter(|_| self.recorded.contains(&id) || is_hostile(&kinds)) {
            if kinds.contains(&FaultKind::Pester) {
                self.start_pesterer(id, signer.clone());
            }
            let url = format!("http://{private}");
            let guard = Guard::new(id, &url, Arc::new(OnceLock::from(signer)), &self.notebook);
            let address = if loses_packets(&kinds) { ANY_PORT } else { public };
            (listen, inner) =
                (private, self.proxies.spawn(front::spawn(address, url, guard, switch.clone())).await??);
        }
        if loses_packets(&kinds) {
            let _entered = self.proxies.enter();
            relay::spawn(public, inner, Link::Inward, switch)?;
            listen = private;
        }
        Ok(listen)
    }

    /// The URL by which a node must call another, of the role `callee`, so that its faults reach those calls too.
    pub fn detour(&self, id: NodeId, callee: Role, url: &str) -> Result<String> {
        let kinds = self.faults_of(id);
        let link = match (id.role, callee) {
            (Role::Operator, Role::Ledger) if is_hostile(&kinds) => Link::OperatorToLedger,
            _ if loses_packets(&kinds) => Link::Outward,
            _ => return Ok(url.into()),
        };
        let _entered = self.proxies.enter();
        Ok(format!("http://{}", relay::spawn(ANY_PORT, address_of(url)?, link, self.switch(id))?))
    }

    /// Starts a node, which is not waited for.
    pub fn start(&self, id: NodeId, launch: Launch) -> Result<()> {
        let process = Some(self.spawn(&launch)?);
        self.nodes
            .lock()
            .insert(id, Node { launch, process, ailments: Ailments::default(), is_padded: false });
        Ok(())
    }

    /// Starts a process that no fault touches. It ends when the result is dropped.
    pub fn spawn(&self, launch: &Launch) -> Result<Process> {
        self.group.spawn(Command::new(&launch.program).args(&launch.args), &launch.log_file)
    }

    /// The node's process id, while it runs.
    pub fn pid(&self, id: NodeId) -> Option<u32> {
        let mut nodes = self.nodes.lock();
        let process = nodes.get_mut(&id)?.process.as_mut()?;
        process.exit_status().is_none().then(|| process.pid())
    }

    /// Switches the pad of this machine's operators on or off.
    pub fn set_padded(&self, is_padded: bool) -> Result<()> {
        self.nodes.lock().values_mut().try_for_each(|node| {
            node.is_padded = is_padded;
            node.apply_pad()
        })
    }

    /// Takes the copies that `rewind` goes back to. Each is what a crash at this moment would leave.
    pub async fn copy_disks(&self) -> Result<()> {
        let ids: Vec<_> = self.nodes.lock().keys().copied().collect();
        for id in ids.into_iter().filter(|&id| self.faults_of(id).contains(&FaultKind::Rewind)) {
            let signal =
                |signal| self.nodes.lock().get_mut(&id).into_iter().for_each(|node| node.signal(signal));
            let data = self.nodes.lock()[&id].launch.data_dir.clone();
            let copied = copy_disk(self.pid(id), signal, &data, &data.with_extension("old")).await;
            copied.with_context(|| format!("cannot copy {id}'s data"))?;
        }
        Ok(())
    }

    /// Plays the faults of this machine's nodes, and the reorganizations that are due while one of them leads the ledger.
    pub async fn play(&self, start: Instant) {
        let faults = timelines(&self.scenario.faults).into_iter().map(async |(named, timeline)| {
            self.note(self.play_faults(named, timeline, start).await);
        });
        tokio::join!(join_all(faults), async { self.note(self.play_reorganizations(start).await) });
    }

    /// Completes the fronts' record, and gives the faults that could not be played and the nodes that ended unprovoked.
    /// The ledger is healed, so that it can be saved.
    pub async fn finish(&self) -> Vec<String> {
        let ids: Vec<_> = self.nodes.lock().keys().copied().collect();
        for id in ids {
            self.switch(id).change(|conduct| conduct.pester = false);
            self.nodes
                .lock()
                .get_mut(&id)
                .into_iter()
                .for_each(|node| self.note(node.check_alive(id, &self.faults_of(id))));
            if id.role == Role::Ledger {
                self.note(self.change(id, |ailments| *ailments = Ailments::default()));
            }
        }
        self.notebook.shares.flush().await;
        self.mishaps.lock().clone()
    }

    fn note(&self, outcome: Result<()>) {
        self.mishaps.lock().extend(outcome.err().map(|error| format!("{error:#}")));
    }

    /// Any replica may be the one that leads when a fault begins.
    fn faults_of(&self, id: NodeId) -> Vec<FaultKind> {
        let of_role = self.scenario.faults.iter().filter(|fault| fault.role == id.role);
        of_role
            .filter(|fault| id.role == Role::Ledger || fault.nodes.contains(&id.index))
            .map(|fault| fault.kind)
            .collect()
    }

    fn switch(&self, id: NodeId) -> Switch {
        self.switches.lock().entry(id).or_default().clone()
    }

    fn has_a_replica(&self) -> bool {
        self.nodes.lock().keys().any(|id| id.role == Role::Ledger)
    }

    fn start_pesterer(&self, id: NodeId, signer: Signer) {
        let (prepared, calls) = watch::channel(Calls::default());
        self.proxies.spawn(pester::prepare(signer.network.clone(), self.notebook.ledger.clone(), prepared));
        let (switch, peers, asks) = (self.switch(id), pester::peers(&signer.network, id), self.asks.clone());
        self.proxies.spawn(Pesterer { switch, signer, peers, source: None, asks }.run(calls));
    }

    async fn play_faults(
        &self,
        named: NodeId,
        timeline: Vec<(Duration, Change)>,
        start: Instant,
    ) -> Result<()> {
        let (mut leader, mut victims) = (0, BTreeMap::<FaultKind, VecDeque<NodeId>>::new());
        for (after, change) in timeline {
            let victim = match change {
                Change::Begin(kind)
                    if named.role == Role::Ledger && self.replicas.len() > 1 && self.has_a_replica() =>
                {
                    sleep_until(start + after - LEADER_FOUND_AHEAD).await;
                    // With no majority there is no leader, and the last one stands in.
                    leader = timeout(LEADER_FOUND_AHEAD * 3 / 4, leader::find(&self.replicas))
                        .await
                        .unwrap_or(leader);
                    let victim = NodeId { index: (leader + named.index) % self.replicas.len(), ..named };
                    victims.entry(kind).or_default().push_back(victim);
                    victim
                }
                Change::Begin(_) => named,
                Change::End(kind) => victims.get_mut(&kind).and_then(VecDeque::pop_front).unwrap_or(named),
            };
            sleep_until(start + after).await;
            let Some(data) = self.nodes.lock().get(&victim).map(|node| node.launch.data_dir.clone()) else {
                continue;
            };
            match change {
                Change::Begin(kind) => {
                    self.change(victim, |ailments| ailments.begin(kind))?;
                    self.injections.begin(Injected::fault(named, kind));
                    match kind {
                        FaultKind::Wipe => wipe(&data).await,
                        FaultKind::Rewind => mirror(&data.with_extension("old"), &data).await,
                        _ => Ok(()),
                    }
                    .with_context(|| format!("cannot {} {victim}", kind.name()))?;
                }
                Change::End(kind) => {
                    self.change(victim, |ailments| ailments.end(kind))?;
                    self.injections.heal(Injected::fault(named, kind));
                }
            }
        }
        Ok(())
    }

    async fn play_reorganizations(&self, start: Instant) -> Result<()> {
        let all = (0..).zip(self.scenario.reorg_schedule()).filter(|_| self.has_a_replica());
        let play = |(count, reorg): (u64, Reorg)| {
            self.reorganize(
                reorg,
                (self.scenario.seed as u64).wrapping_add(count),
                start + Duration::from_secs_f64(reorg.at_s),
            )
        };
        try_join_all(all.map(play)).await.map(drop)
    }

    /// The leader's machine gives the order. The others stand by until they see a block replaced, since the leader may
    /// change before it has obeyed.
    async fn reorganize(&self, Reorg { depth, fate, .. }: Reorg, seed: u64, due: Instant) -> Result<()> {
        let own_control = async || {
            let index = if self.replicas.len() > 1 { leader::find(&self.replicas).await } else { 0 };
            self.nodes.lock().get(&NodeId { role: Role::Ledger, index })?.launch.control_url.clone()
        };
        sleep_until(due - Duration::from_millis(2 * CLOCK_ERROR_MS)).await;
        let replaced =
            AbortOnDropHandle::new(tokio::spawn(until_a_block_is_replaced(self.notebook.ledger.clone())));
        sleep_until(due).await;
        let mut control = own_control().await;
        loop {
            match &control {
                Some(url) if order_reorganization(url, depth, fate, seed).await?.is_some() => {
                    self.injections.begin(Injected::Reorg { depth, fate });
                    return Ok(());
                }
                Some(_) => {}
                None if due.elapsed() > STAND_BY => return Ok(()),
                None => sleep(POLL).await,
            }
            let has_led = std::mem::replace(&mut control, own_control().await).is_some();
            if !has_led && replaced.is_finished() {
                return Ok(());
            }
        }
    }

    /// Brings the node's proxies, pad and process in line with its new ailments.
    fn change(&self, id: NodeId, change: impl FnOnce(&mut Ailments)) -> Result<()> {
        let mut nodes = self.nodes.lock();
        let node = nodes.get_mut(&id).with_context(|| format!("{id} does not run here"))?;
        let before = node.ailments.clone();
        change(&mut node.ailments);
        let now = node.ailments.clone();
        self.switch(id).change(|conduct| now.shape(conduct));
        if now.has(FaultKind::Slow) != before.has(FaultKind::Slow) {
            node.apply_pad()?;
        }
        if now.is_down() {
            // Killing it would hide that it had died already.
            self.note(node.check_alive(id, &self.faults_of(id)));
            node.process = None;
        } else if before.is_down() {
            node.process = Some(self.spawn(&node.launch)?);
        }
        if now.is_paused() != before.is_paused() {
            node.signal(if now.is_paused() { Signal::STOP } else { Signal::CONT });
        }
        Ok(())
    }
}

async fn until_a_block_is_replaced(ledger: Rpc) {
    let header = async |block: Value| {
        ledger.request::<Header>("eth_getBlockByNumber", json!([block, false])).await.ok()
    };
    let mut last: Option<Header> = None;
    loop {
        // The newer head is read first, so that no moment goes unwatched.
        let head = header(json!("latest")).await;
        if let Some(last) = &last
            && header(json!(U64::from(last.number))).await.is_some_and(|now| now.hash != last.hash)
        {
            return;
        }
        last = head.or(last);
        sleep(POLL).await;
    }
}

impl Node {
    fn signal(&mut self, signal: Signal) {
        self.process.iter_mut().for_each(|process| process.signal(signal));
    }

    fn check_alive(&mut self, id: NodeId, faults: &[FaultKind]) -> Result<()> {
        let ended = self.process.as_mut().and_then(Process::exit_status);
        let ended =
            ended.filter(|&status| !crate::saboteur::is_barred(id, faults, status, &self.launch.log_file));
        ended.map_or(Ok(()), |status| Err(anyhow::anyhow!("{id} ended by itself with {status}")))
    }

    fn apply_pad(&mut self) -> Result<()> {
        let Some((config_file, pad)) = &self.launch.pad else { return Ok(()) };
        let pad = if self.is_padded { *pad } else { pad.free() };
        rewrite_pad(config_file, if self.ailments.has(FaultKind::Slow) { slow::pad(pad) } else { pad })?;
        self.signal(Signal::HUP);
        Ok(())
    }
}
