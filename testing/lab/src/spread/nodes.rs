//! Configures and starts the processes that the plan puts on one machine.

use std::{
    ffi::OsString,
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use veilpay_adversary::{Launch, Signer, Supervisor};
use veilpay_localnet::{NodeId, Options};
use veilpay_node::{NodeConfig, http, network_file};
use veilpay_protocol::Network;
use veilpay_scenario::{Pad, PadMode, Role};

use crate::{
    layout::Service,
    measure::{Sampled, Sampler},
    plan::{FUNDER, Plan, Port, Process, REPLICAS_SECRET, listen_address},
};

/// Only a bound on a hang.
const READY_WITHIN: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(100);

pub struct Nodes {
    pub plan: Arc<Plan>,
    pub host: String,
    /// Each process gets a folder in this one.
    pub dir: PathBuf,
    pub logs: PathBuf,
    pub supervisor: Arc<Supervisor>,
    pub sampler: Arc<Sampler>,
    /// The processes that no fault touches.
    pub others: Mutex<Vec<Arc<Mutex<veilpay_localnet::Process>>>>,
}

type Pid = Arc<dyn Fn() -> Option<u32> + Send + Sync>;

fn flag(name: &str, value: impl Into<OsString>) -> [OsString; 2] {
    [name.into(), value.into()]
}

impl Nodes {
    /// Starts the ledger's replicas, witnesses and mirrors, and waits until the ledger is ready.
    pub async fn start_ledger(&self) -> Result<()> {
        let start = async |process: &Process| match process.service {
            Service::Ledger => self.start_replica(process).await,
            Service::Witness => self.start_witness(process),
            Service::Mirror => self.start_mirror(process).await,
            _ => Ok(()),
        };
        try_join_all(self.plan.processes_on(&self.host).map(start)).await.map(drop)
    }

    /// Starts all the rest, unpadded, and waits until the key is made and each is ready.
    pub async fn start_members(&self, network: &Arc<Network>) -> Result<()> {
        for (worker, operator) in self.plan.compute_workers().filter(|(worker, _)| worker.host == self.host) {
            let url = format!("nats://{}:{}", operator.host, operator.port(Port::Extra));
            let launch = self.launch(
                worker,
                "worker",
                vec![flag("--nats", url), flag("--token-file", self.secret_file())],
            );
            self.sample(worker, self.spawn(&launch)?, None);
        }
        let nodes = self.plan.processes_on(&self.host).filter_map(|process| Some((process, process.node()?)));
        let members = nodes.filter(|(_, id)| id.role != Role::Ledger);
        try_join_all(members.map(|(process, id)| self.start_member(process, id, network))).await.map(drop)
    }

    async fn start_replica(&self, process: &Process) -> Result<()> {
        let (id, control) =
            (NodeId { role: Role::Ledger, index: process.index }, process.on_loopback(Port::Extra));
        let listen = self.guard(process, id, None).await?;
        let witnesses = self.plan.all(Service::Witness).map(Process::url).collect();
        let mut flags = vec![
            flag("--data", self.data_dir(process)),
            flag("--listen", listen.to_string()),
            flag("--control", control.to_string()),
            flag("--block-ms", self.plan.scenario.ledger.block_ms.to_string()),
            flag("--fund", self.plan.identity(FUNDER)?.address().to_string()),
            flag("--witnesses", self.detours(id, witnesses)?.join(",")),
            flag("--witness-secret-file", self.secret_file()),
        ];
        if self.plan.replica_urls().len() > 1 {
            flags.push(flag("--replicas", self.detours(id, self.plan.replica_urls())?.join(",")));
            flags.extend([flag("--seat", id.index.to_string()), flag("--secret-file", self.secret_file())]);
        }
        let launch = Launch {
            control_url: Some(format!("http://{control}")),
            ..self.launch(process, "ledger", flags)
        };
        self.start_node(process, id, launch, listen).await
    }

    fn start_witness(&self, process: &Process) -> Result<()> {
        let flags = vec![
            flag("--data", self.data_dir(process)),
            flag("--listen", listen_address(&self.host, process.port(Port::Public)).to_string()),
            flag("--secret-file", self.secret_file()),
        ];
        let mut launch = self.launch(process, "ledger", flags);
        launch.args.insert(1, "witness".into());
        self.sample(process, self.spawn(&launch)?, None);
        Ok(())
    }

    async fn start_mirror(&self, process: &Process) -> Result<()> {
        let listen = listen_address(&self.host, process.port(Port::Public));
        let flags = vec![
            flag("--data", self.data_dir(process)),
            flag("--listen", listen.to_string()),
            flag("--mirror-of", self.plan.ledger_for(process, self.plan.replica_urls())),
        ];
        let pid = self.spawn(&self.launch(process, "ledger", flags))?;
        self.sample(process, pid.clone(), None);
        self.until_ready(process, listen, pid).await
    }

    async fn start_member(&self, process: &Process, id: NodeId, network: &Arc<Network>) -> Result<()> {
        let signer = Signer { network: network.clone(), identity: self.plan.identity(&process.name())? };
        let (dir, listen) = (self.dir.join(process.name()), self.guard(process, id, Some(signer)).await?);
        let mut committee = self.plan.committee()?;
        let operators = committee.operators.iter_mut().map(|peer| (Role::Operator, &mut peer.url));
        for (role, url) in
            operators.chain(committee.key_nodes.iter_mut().map(|peer| (Role::Key, &mut peer.url)))
        {
            *url = self.supervisor.detour(id, role, url)?;
        }
        fs::create_dir_all(&dir)?;
        network_file::write(&dir.join("network.toml"), &committee.on(&network.ledger, (&**network).into()))?;

        let has_own_machine = self.plan.emulation.is_none();
        let mut config = NodeConfig {
            identity: self.plan.key_file(&process.name()),
            ledger: Some(self.plan.ledger_for(process, self.detours(id, self.plan.ledger_urls())?)),
            url: (process.service == Service::Spare).then(|| process.url()),
            // A gateway has no threads of its own for heavy work.
            io_threads: (id.role == Role::Gateway && has_own_machine)
                .then(|| std::thread::available_parallelism().map_or(1, usize::from)),
            ..NodeConfig::new("network.toml", listen)
        };
        let (config_file, subcommand) =
            (dir.join("node.toml"), if id.role == Role::Key { "keynode" } else { id.role.name() });
        let mut launch = self.launch(process, subcommand, vec![flag("--config", &config_file)]);
        if id.role == Role::Operator {
            // A bad operator's cores help nobody, so it only holds its slots.
            let pad = self.plan.scenario.pad;
            let pad = if process.service == Service::FaultyOperator && has_own_machine {
                Pad { mode: PadMode::Wait, ..pad }
            } else {
                pad
            };
            // A spare computes nothing of set-up, so its pad is on from the start.
            let is_spare = process.service == Service::Spare;
            let mut settings = toml::Table::try_from(if is_spare { pad } else { pad.free() })?;
            settings.extend(self.start_nats(process)?.map(|nats| ("nats".into(), nats.into())));
            config.roles.insert(subcommand.into(), settings.into());
            launch.pad = (!is_spare).then(|| (config_file.clone(), pad));
        }
        if id.role == Role::Key && !has_own_machine {
            // Each would size itself for all of the machine.
            config.roles.insert(subcommand.into(), toml::toml! { cores = 4 }.into());
        }
        config.write(&config_file)?;
        self.start_node(process, id, launch, listen).await
    }

    /// Starts an operator's NATS server if it has compute workers, and gives the settings with which to log in.
    fn start_nats(&self, operator: &Process) -> Result<Option<toml::Table>> {
        if !self.plan.compute_workers().any(|(_, owner)| owner.index == operator.index) {
            return Ok(None);
        }
        let (listen, token) =
            (listen_address(&self.host, operator.port(Port::Extra)), fs::read_to_string(self.secret_file())?);
        let flags = [
            flag("--addr", listen.ip().to_string()),
            flag("--port", listen.port().to_string()),
            flag("--auth", token.trim()),
        ];
        let log_file = self.logs.join(format!("nats-{:02}.log", operator.index));
        self.spawn(&Launch {
            program: "nats-server".into(),
            args: flags.concat(),
            log_file,
            ..self.launch(operator, "", Vec::new())
        })?;
        let settings = [
            ("url", format!("nats://{}", local(listen))),
            ("token_file", self.secret_file().display().to_string()),
        ];
        Ok(Some(settings.into_iter().map(|(name, value)| (name.into(), value.into())).collect()))
    }

    async fn start_node(
        &self,
        process: &Process,
        id: NodeId,
        launch: Launch,
        listen: SocketAddr,
    ) -> Result<()> {
        self.supervisor.start(id, launch)?;
        let supervisor = Arc::downgrade(&self.supervisor);
        let pid: Pid = Arc::new(move || supervisor.upgrade()?.pid(id));
        self.sample(
            process,
            pid.clone(),
            (id.role != Role::Ledger).then(|| format!("http://{}", local(listen))),
        );
        // An operator without a seat is never ready.
        if process.service == Service::Spare { Ok(()) } else { self.until_ready(process, listen, pid).await }
    }

    async fn guard(&self, process: &Process, id: NodeId, signer: Option<Signer>) -> Result<SocketAddr> {
        let public = listen_address(&self.host, process.port(Port::Public));
        self.supervisor.guard(id, public, process.on_loopback(Port::Private), signer).await
    }

    fn detours(&self, id: NodeId, ledger_urls: Vec<String>) -> Result<Vec<String>> {
        ledger_urls.iter().map(|url| self.supervisor.detour(id, Role::Ledger, url)).collect()
    }

    fn secret_file(&self) -> PathBuf {
        self.plan.key_file(REPLICAS_SECRET)
    }

    fn data_dir(&self, process: &Process) -> PathBuf {
        self.dir.join(process.name()).join("data")
    }

    fn log_file(&self, process: &Process) -> PathBuf {
        self.logs.join(process.name() + ".log")
    }

    fn launch(&self, process: &Process, subcommand: &str, flags: Vec<[OsString; 2]>) -> Launch {
        Launch {
            program: Options::default().binary,
            args: [subcommand.into()].into_iter().chain(flags.concat()).collect(),
            log_file: self.log_file(process),
            data_dir: self.data_dir(process),
            pad: None,
            control_url: None,
        }
    }

    fn spawn(&self, launch: &Launch) -> Result<Pid> {
        let process =
            Arc::downgrade(self.others.lock().push_mut(Arc::new(self.supervisor.spawn(launch)?.into())));
        Ok(Arc::new(move || {
            let process = process.upgrade()?;
            let mut process = process.lock();
            process.exit_status().is_none().then(|| process.pid())
        }))
    }

    fn sample(&self, process: &Process, pid: Pid, url: Option<String>) {
        let sampled = Sampled { pid: Box::new(move || pid()), data_dir: self.data_dir(process), url };
        self.sampler.process(process.name(), process.service.role(), sampled);
    }

    async fn until_ready(&self, process: &Process, listen: SocketAddr, pid: Pid) -> Result<()> {
        let ready = until_ready(&format!("http://{}", local(listen)), || pid().is_some()).await;
        ready.with_context(|| {
            format!("{} is not ready; see {}", process.name(), self.log_file(process).display())
        })
    }
}

/// How to reach from this machine what listens at this address.
fn local(listen: SocketAddr) -> SocketAddr {
    if listen.ip().is_unspecified() { (Ipv4Addr::LOCALHOST, listen.port()).into() } else { listen }
}

/// Waits for this node alone, since its peers may be yet to start.
pub async fn until_ready(url: &str, is_running: impl Fn() -> bool) -> Result<()> {
    let (http, url) = (http::client(), format!("{url}/readyz?alone"));
    let wait = async {
        while !http.get(&url).timeout(50 * POLL).send().await.is_ok_and(|reply| reply.status().is_success()) {
            ensure!(is_running(), "it has ended");
            sleep(POLL).await;
        }
        Ok(())
    };
    timeout(READY_WITHIN, wait).await.with_context(|| format!("{url} has failed for {READY_WITHIN:?}"))?
}
