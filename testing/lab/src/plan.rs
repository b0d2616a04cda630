//! Who runs where. The plan is made once, with a key for every party, and each machine gets a copy of its folder.

use std::{
    collections::HashSet,
    fs,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use veilpay_adversary::Witness;
use veilpay_chain::Rpc;
use veilpay_checker::{Recorder, Sample};
use veilpay_localnet::{NodeId, deployment::CommitteeFile};
use veilpay_node::identity_file;
use veilpay_protocol::{GatewayInfo, Identity, KeyNodeInfo, Network, OperatorInfo};
use veilpay_scenario::{FaultKind, GATEWAYS, REGIONS, Regions, Role, Scenario};

use crate::{
    commit,
    context::Sockets,
    layout::{Layout, Service, WITNESSES},
    records::{LEAD, Remote},
};

const PLAN_FILE: &str = "plan.json";
pub const FUNDER: &str = "funder";
pub const REGISTRAR: &str = "registrar";
pub const REPLICAS_SECRET: &str = "replicas";
/// Without `record_one_in`, faulty nodes have fronts all the same, and those record next to nothing.
const THINNEST_SAMPLE: u32 = 1 << 16;

/// The ports of one process, from its first.
#[derive(Clone, Copy)]
pub enum Port {
    Public,
    /// Its own, if a front or a relay has taken the public one.
    Private,
    /// A ledger node's control port, or an operator's NATS server.
    Extra,
}
const PORTS_PER_PROCESS: u16 = 3;

#[derive(Debug, Serialize, Deserialize)]
pub struct Plan {
    pub scenario: Scenario,
    pub commit: String,
    pub machines: Vec<Machine>,
    pub processes: Vec<Process>,
    /// The operators and key nodes that have a front even without a fault, by name.
    pub recorded: Vec<String>,
    pub sample: Sample,
    pub sockets: Sockets,
    /// Each machine serves its records here, and its processes' ports follow.
    pub first_port: u16,
    /// If the machines are namespaces of one.
    pub emulation: Option<Emulation>,
    #[serde(skip)]
    dir: PathBuf,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Machine {
    pub host: String,
    pub cores: usize,
    /// If the scenario has regions.
    pub region: Option<usize>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Emulation {
    pub congestion_control: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Process {
    pub service: Service,
    /// A node's seat, or else its place among those of its service. Spares are numbered on from the operators.
    pub index: usize,
    pub host: String,
    first_port: u16,
}

impl Process {
    pub fn node(&self) -> Option<NodeId> {
        let role = match self.service {
            Service::Ledger => Role::Ledger,
            Service::Operator | Service::FaultyOperator | Service::Spare => Role::Operator,
            Service::Key => Role::Key,
            Service::Gateway => Role::Gateway,
            Service::Witness | Service::Mirror | Service::ComputeWorker | Service::Load => return None,
        };
        Some(NodeId { role, index: self.index })
    }

    pub fn name(&self) -> String {
        self.node().map_or_else(|| format!("{}-{:02}", self.service.role(), self.index), |id| id.to_string())
    }

    pub fn port(&self, port: Port) -> u16 {
        self.first_port + port as u16
    }

    pub fn url(&self) -> String {
        format!("http://{}:{}", self.host, self.port(Port::Public))
    }

    pub fn on_loopback(&self, port: Port) -> SocketAddr {
        let own = self.host.parse().ok().filter(IpAddr::is_loopback);
        (own.unwrap_or(Ipv4Addr::LOCALHOST.into()), self.port(port)).into()
    }
}

/// A host that is given as an address listens only there, so that several can share a machine. A name may resolve to the
/// loopback on its own machine, so such a host listens everywhere.
pub fn listen_address(host: &str, port: u16) -> SocketAddr {
    (host.parse().unwrap_or(IpAddr::from(Ipv4Addr::UNSPECIFIED)), port).into()
}

impl Plan {
    pub fn new(mut scenario: Scenario, layout: &Layout, hosts: &[String], first_port: u16) -> Result<Self> {
        let groups: Vec<_> =
            layout.machines.iter().flat_map(|group| std::iter::repeat_n(group, group.count)).collect();
        let (needed, distinct) = (groups.len(), HashSet::<_>::from_iter(hosts).len());
        ensure!(
            [hosts.len(), distinct] == [needed; 2],
            "the layout needs {needed} hosts, and {distinct} different ones were given"
        );
        scenario.faults.extend(layout.faults.iter().cloned());
        scenario.validate().context("with the layout's faults, the scenario is not valid")?;
        let sample = Sample::one_in(layout.record_one_in.unwrap_or(THINNEST_SAMPLE));
        let machines = hosts.iter().zip(&groups).map(|(host, group)| Machine {
            host: host.clone(),
            cores: group.cores,
            region: None,
        });
        let mut plan = Self {
            commit: commit::current(),
            machines: machines.collect(),
            processes: Vec::new(),
            recorded: Vec::new(),
            sample: sample.context("`record_one_in` must be a power of two")?,
            sockets: if layout.own_connections { Sockets::Own } else { Sockets::Shared },
            first_port,
            emulation: None,
            dir: PathBuf::new(),
            scenario,
        };

        let hosts_of = |service| -> Vec<_> {
            hosts
                .iter()
                .zip(&groups)
                .filter(|(_, group)| group.runs.contains(&service))
                .map(|(host, _)| host)
                .collect()
        };
        let is_faulty =
            |&index: &usize| plan.scenario.faults.iter().any(|fault| fault.hits(Role::Operator, index));
        let (faulty, honest): (Vec<_>, Vec<_>) = (0..layout.operators).partition(is_faulty);
        let first_named = |services: &[Service]| {
            services
                .iter()
                .map(|&service| hosts_of(service))
                .find(|hosts| !hosts.is_empty())
                .unwrap_or_default()
        };
        plan.one_on_each(Service::Load, hosts_of(Service::Load), Regions::of)?;
        plan.deal(Service::Ledger, 0..plan.scenario.ledger_nodes(), hosts_of(Service::Ledger))?;
        plan.deal(Service::Operator, honest.clone(), hosts_of(Service::Operator))?;
        plan.deal(
            Service::FaultyOperator,
            faulty,
            first_named(&[Service::FaultyOperator, Service::Operator]),
        )?;
        plan.deal(
            Service::Spare,
            (layout.operators..).take(plan.scenario.spares),
            first_named(&[Service::Spare, Service::FaultyOperator, Service::Operator]),
        )?;
        plan.deal(Service::Key, 0..layout.key_nodes, hosts_of(Service::Key))?;
        plan.deal(Service::Gateway, 0..layout.gateways, hosts_of(Service::Gateway))?;
        plan.deal(Service::Witness, 0..WITNESSES, first_named(&[Service::Witness, Service::Key]))?;
        plan.one_on_each(Service::Mirror, hosts_of(Service::Mirror), Regions::of)?;
        let beside_its_operator = |worker| Regions::of(*honest.iter().cycle().nth(worker).unwrap_or(&0));
        plan.one_on_each(Service::ComputeWorker, hosts_of(Service::ComputeWorker), beside_its_operator)?;
        plan.processes.sort_by_key(|process| process.index);
        plan.recorded = layout.recorded(&plan.processes)?;
        plan.check().map(|()| plan)
    }

    /// Deals nodes out in turn to the machines, or with regions to those of each node's region.
    fn deal(
        &mut self,
        service: Service,
        indices: impl IntoIterator<Item = usize>,
        hosts: Vec<&String>,
    ) -> Result<()> {
        let indices = Vec::from_iter(indices);
        for (turn, host) in hosts.iter().enumerate().filter(|_| !indices.is_empty()) {
            // With a machine for each node, a machine goes where its node must be.
            let own_node = indices.get(turn).filter(|_| hosts.len() >= indices.len());
            self.locate(host, Regions::of(*own_node.unwrap_or(&turn)));
        }
        for index in indices {
            let region = self.scenario.regions.map(|_| Regions::of(index));
            let count = |host: &&&String| self.processes_on(host).filter(|it| it.service == service).count();
            let host = hosts.iter().filter(|host| self.region_of(host) == region).min_by_key(count);
            let place = region.map(|region| format!(" in region {region}")).unwrap_or_default();
            let host =
                host.with_context(|| format!("no machine of the layout runs `{}`{place}", service.role()))?;
            self.add(service, index, host)?;
        }
        Ok(())
    }

    fn one_on_each(
        &mut self,
        service: Service,
        hosts: Vec<&String>,
        region_of: impl Fn(usize) -> usize,
    ) -> Result<()> {
        hosts.into_iter().enumerate().try_for_each(|(index, host)| {
            self.locate(host, region_of(index));
            self.add(service, index, host)
        })
    }

    /// Puts a machine in a region, if the scenario has any and the machine has none yet.
    fn locate(&mut self, host: &str, region: usize) {
        let machine = self.machines.iter_mut().find(|machine| machine.host == host);
        if let Some(machine) = machine.filter(|_| self.scenario.regions.is_some()) {
            machine.region.get_or_insert(region);
        }
    }

    fn add(&mut self, service: Service, index: usize, host: &str) -> Result<()> {
        let offset = 1 + PORTS_PER_PROCESS * self.processes_on(host).count() as u16;
        let last_port =
            self.first_port.checked_add(offset + PORTS_PER_PROCESS).context("the first port is too high")?;
        self.processes.push(Process {
            service,
            index,
            host: host.into(),
            first_port: last_port - PORTS_PER_PROCESS,
        });
        Ok(())
    }

    fn check(&self) -> Result<()> {
        let (shards, firms) = (self.all(Service::Load).count(), self.scenario.firms.count);
        ensure!((1..=firms).contains(&shards), "between 1 and {firms} machines must run `load`");
        ensure!(
            self.nodes(Role::Gateway).count() <= shards * GATEWAYS,
            "there can be at most {GATEWAYS} gateways for each machine that runs `load`"
        );
        for role in [Role::Operator, Role::Key, Role::Gateway] {
            ensure!(self.nodes(role).count() > 0, "the network has no `{}`", role.name());
        }
        ensure!(
            self.scenario.regions.is_none() || shards.is_multiple_of(REGIONS) || shards == firms,
            "each of the {REGIONS} regions needs equally many machines that run `load`"
        );
        ensure!(
            self.scenario.replaces.is_empty(),
            "`[[replace]]` can be played only on one machine, and without `[regions]`"
        );
        for fault in &self.scenario.faults {
            let (kind, role) = (fault.kind.name(), fault.role.name());
            ensure!(
                !matches!(fault.kind, FaultKind::Stale | FaultKind::Freeze),
                "`{kind}` can be played only on one machine, and without `[regions]`"
            );
            let count = self.nodes(fault.role).count();
            ensure!(
                fault.nodes.iter().all(|&node| node < count),
                "a `{kind}` names a `{role}` that the layout lacks"
            );
        }
        Ok(())
    }

    pub fn save(mut self, dir: &Path) -> Result<Self> {
        dir.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::create_dir(dir).with_context(|| format!("cannot create {}; use a new folder", dir.display()))?;
        self.dir = dir.into();
        let members = self.processes.iter().filter(|process| process.node().is_some()).map(Process::name);
        for name in members.chain([FUNDER, REGISTRAR, REPLICAS_SECRET].map(String::from)) {
            identity_file::read_or_create(&self.key_file(&name))?;
        }
        fs::write(dir.join(PLAN_FILE), serde_json::to_vec_pretty(&self)?)?;
        Ok(self)
    }

    pub fn read(dir: &Path) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(dir.join(PLAN_FILE))?)?);
        let plan = read().with_context(|| format!("{} holds no plan", dir.display()))?;
        Ok(Self { dir: std::path::absolute(dir)?, ..plan })
    }

    pub fn cores(&self) -> usize {
        self.machines.iter().map(|machine| machine.cores).sum()
    }

    /// Whether every operator and replica has eight cores that are not only a namespace's.
    pub fn has_large_machines(&self) -> bool {
        let is_large = |node: &Process| self.machines.iter().any(|it| it.host == node.host && it.cores >= 8);
        self.emulation.is_none() && self.nodes(Role::Operator).chain(self.nodes(Role::Ledger)).all(is_large)
    }

    pub fn all(&self, service: Service) -> impl Iterator<Item = &Process> + Clone {
        self.processes.iter().filter(move |process| process.service == service)
    }

    /// By seat, so without the spares.
    pub fn nodes(&self, role: Role) -> impl Iterator<Item = &Process> {
        let seated = self.processes.iter().filter(|process| process.service != Service::Spare);
        seated.filter(move |process| process.node().is_some_and(|id| id.role == role))
    }

    pub fn recorded_nodes(&self) -> Vec<NodeId> {
        self.processes
            .iter()
            .filter(|it| self.recorded.contains(&it.name()))
            .filter_map(Process::node)
            .collect()
    }

    pub fn region_of(&self, host: &str) -> Option<usize> {
        self.machines.iter().find(|machine| machine.host == host)?.region
    }

    pub fn processes_on(&self, host: &str) -> impl Iterator<Item = &Process> {
        self.processes.iter().filter(move |process| process.host == host)
    }

    /// Each compute worker, with its operator.
    pub fn compute_workers(&self) -> impl Iterator<Item = (&Process, &Process)> {
        self.all(Service::ComputeWorker).zip(self.all(Service::Operator).cycle())
    }

    pub fn replica_urls(&self) -> Vec<String> {
        self.all(Service::Ledger).map(Process::url).collect()
    }

    /// Where nodes and clients call the ledger.
    pub fn ledger_urls(&self) -> Vec<String> {
        let mirrors: Vec<_> = self.all(Service::Mirror).map(Process::url).collect();
        if mirrors.is_empty() { self.replica_urls() } else { mirrors }
    }

    /// The process's list of the ledger's endpoints, of which each is the first for an equal part of every role. Left to
    /// chance, one endpoint sends each block to three times as many as another. With regions, it is one in the caller's own.
    pub fn ledger_for(&self, caller: &Process, mut urls: Vec<String>) -> String {
        use Service::{FaultyOperator, Gateway, Key, Ledger, Load, Mirror, Operator, Spare};
        let is_near = |other: &Process| self.region_of(&other.host) == self.region_of(&caller.host);
        let callers = [Mirror, Key, Gateway, Operator, FaultyOperator, Load, Spare].into_iter();
        let mut callers = callers.flat_map(|it| self.all(it)).filter(|other| is_near(other));
        let turn = callers.position(|other| other.name() == caller.name()).unwrap_or(0);
        let calls_a_mirror = caller.service != Mirror && self.all(Mirror).next().is_some();
        let near = self.all(if calls_a_mirror { Mirror } else { Ledger }).filter(|it| is_near(it));
        let first = near.cycle().nth(turn).map_or(turn % urls.len(), |endpoint| endpoint.index);
        urls[first] += "#first";
        urls.join(",")
    }

    /// The network as a shard's people know it. A late reader calls every gateway that it knows, so each shard's know
    /// only as many as a scenario has.
    pub fn known_to(&self, shard: &Process, network: &Network) -> Network {
        let gateways = network.gateways.iter().cycle().skip(shard.index * GATEWAYS);
        Network {
            ledger: self.ledger_for(shard, self.ledger_urls()),
            gateways: gateways.take(GATEWAYS.min(network.gateways.len())).cloned().collect(),
            ..network.clone()
        }
    }

    pub fn key_file(&self, name: &str) -> PathBuf {
        self.dir.join(format!("{name}.key"))
    }

    pub fn identity(&self, name: &str) -> Result<Identity> {
        identity_file::read(&self.key_file(name))
    }

    /// One that fetches manifests as the key nodes and gateways, since a payday's would take a stranger minutes.
    pub fn witness(&self, network: Arc<Network>, recorder: Recorder) -> Result<Witness> {
        let members = self.nodes(Role::Key).chain(self.nodes(Role::Gateway));
        let callers = members.map(|node| self.identity(&node.name()).map(Arc::new)).collect::<Result<_>>()?;
        let network = Arc::new(Network { spares: self.spares()?, ..Network::clone(&network) });
        Ok(Witness::start(network, Rpc::new(self.replica_urls().join(","))?, recorder).calling_as(callers))
    }

    pub fn spares(&self) -> Result<Vec<OperatorInfo>> {
        let spare =
            |it: &Process| Ok(OperatorInfo { address: self.identity(&it.name())?.address(), url: it.url() });
        self.all(Service::Spare).map(spare).collect()
    }

    /// More than two thirds of each committee are its quorum: 14 of 20, and 9 of 13.
    pub fn committee(&self) -> Result<CommitteeFile> {
        let members = |role| {
            self.nodes(role)
                .map(|node| Ok((self.identity(&node.name())?, node.url())))
                .collect::<Result<Vec<_>>>()
        };
        let quorum = |role| 2 * self.nodes(role).count() / 3 + 1;
        let key_node = |(key, url): (Identity, _)| KeyNodeInfo {
            address: key.address(),
            sealing_key: veilpay_localnet::deployment::first_dealing_key(&key),
            url,
        };
        Ok(CommitteeFile {
            change_delay_s: 0,
            operator_quorum: quorum(Role::Operator),
            key_threshold: quorum(Role::Key),
            registrar: Some(self.identity(REGISTRAR)?.address()),
            registrar_url: None,
            operators: members(Role::Operator)?
                .into_iter()
                .map(|(key, url)| OperatorInfo { address: key.address(), url })
                .collect(),
            key_nodes: members(Role::Key)?.into_iter().map(key_node).collect(),
            gateways: members(Role::Gateway)?
                .into_iter()
                .map(|(key, url)| GatewayInfo { address: key.address(), url })
                .collect(),
        })
    }

    /// The name under which a machine writes its records.
    pub fn writer(&self, host: &str) -> String {
        let is_lead = self.all(Service::Load).next().is_some_and(|lead| lead.host == host);
        if is_lead { LEAD.into() } else { format!("machine-{host}") }
    }

    pub fn remotes(&self) -> Remotes {
        let remote = |host: &str| {
            Arc::new(Remote::new(self.writer(host), format!("http://{host}:{}", self.first_port)))
        };
        let shards: Vec<_> = self.all(Service::Load).map(|shard| &shard.host).collect();
        let others = self.machines.iter().map(|machine| &machine.host).filter(|host| !shards.contains(host));
        Remotes {
            all: shards.iter().copied().chain(others).map(|host| remote(host)).collect(),
            shards: shards.len(),
        }
    }
}

/// Every machine's records, those of the load first.
#[derive(Clone, Default)]
pub struct Remotes {
    pub all: Vec<Arc<Remote>>,
    shards: usize,
}

impl Remotes {
    pub fn lead(&self) -> &Remote {
        &self.all[0]
    }

    pub fn other_shards(&self) -> &[Arc<Remote>] {
        self.all.get(1..self.shards).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests;
