//! One operator on two machines whose disks can lose power, with its NATS server, a worker and a load balancer.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Duration,
};

use tokio::task::block_in_place;
use tokio_util::task::AbortOnDropHandle;
use veilpay_adversary::Cable;
use veilpay_localnet::{Localnet, NodeId, Process, ProcessGroup, Signal};
use veilpay_node::{NodeConfig, Peer};
use veilpay_operator::Status;

use super::balancer;

const OPERATOR: NodeId = NodeId::operator(0);

pub fn in_checkout(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

pub struct Site {
    pub machines: [Machine; 2],
    pub nats: Service,
    pub worker: Service,
    _balancer: Result<Service, AbortOnDropHandle<()>>,
}

/// A program that can be started again.
pub struct Service {
    command: Command,
    log_file: PathBuf,
    process: Option<Process>,
    group: ProcessGroup,
}

pub struct Machine {
    pub operator: Service,
    /// No cable lies on the way to this.
    pub peer: Peer,
    pub to_ledger: Cable,
    pub to_nats: Cable,
    pub from_balancer: Cable,
    root: PathBuf,
    /// See `testing/powercut/serve_disk.py`.
    disk: Child,
}

impl Site {
    /// Takes the place of the network's own process of the operator.
    pub fn start(net: &Localnet, seed: u64) -> Self {
        net.kill(OPERATOR);
        let (plan, node) = (net.plan(), net.plan().node(OPERATOR));
        let [nats, first, second] = [(); 3].map(|()| plan.free_address().unwrap());
        let mut cc = Command::new("cc");
        cc.args(["-shared", "-fPIC", "-O2", "-w", "-o"]).arg(node.dir.join("shim.so"));
        assert!(cc.arg(in_checkout("testing/powercut/shim.c")).status().unwrap().success());

        let mut server = Command::new(in_checkout(".tools/bin/nats-server"));
        server.args(["--addr", &nats.ip().to_string(), "--port", &nats.port().to_string()]);
        let mut worker = Command::new(&plan.options().binary);
        worker.args([
            "worker",
            &format!("--nats={nats}"),
            &format!("--threads={}", plan.options().pad.slots),
        ]);
        let server = Service::start(server, node.dir.join("nats.log"));
        let worker = Service::start(worker, node.dir.join("worker.log"));
        let machines = [("first", first), ("second", second)]
            .map(|(name, listen)| Machine::start(net, name, listen, nats, seed));
        let servers = machines.each_ref().map(|machine| machine.from_balancer.address);
        let own_balancer = || AbortOnDropHandle::new(tokio::spawn(balancer::run(node.listen, servers)));
        Self {
            nats: server,
            worker,
            machines,
            _balancer: balancer::haproxy(node.listen, servers)
                .map(|command| Service::start(command, node.dir.join("haproxy.log")))
                .ok_or_else(own_balancer),
        }
    }
}

impl Service {
    fn start(command: Command, log_file: PathBuf) -> Self {
        let mut service = Self { command, log_file, process: None, group: ProcessGroup::new().unwrap() };
        service.revive();
        service
    }

    /// Starts it if it was killed, and wakes it if it is frozen.
    pub fn revive(&mut self) {
        assert!(!self.has_ended(), "it ended by itself:\n{}", self.log());
        let start = || self.group.spawn(&mut self.command, &self.log_file).unwrap();
        self.process.get_or_insert_with(start).signal(Signal::CONT);
    }

    pub fn freeze(&mut self) {
        self.process.iter_mut().for_each(|process| process.signal(Signal::STOP));
    }

    pub fn kill(&mut self) {
        assert!(!self.has_ended(), "it ended by itself:\n{}", self.log());
        self.process = None;
    }

    pub fn has_ended(&mut self) -> bool {
        self.process.as_mut().is_some_and(|process| process.exit_status().is_some())
    }

    pub fn log(&self) -> String {
        fs::read_to_string(&self.log_file).unwrap()
    }
}

impl Machine {
    fn start(net: &Localnet, name: &str, listen: SocketAddr, nats: SocketAddr, seed: u64) -> Self {
        let node = net.plan().node(OPERATOR);
        let (root, file) = (node.dir.join(name), node.dir.join(name).with_extension("toml"));
        let mut config = NodeConfig::read(&node.config_file()).unwrap();
        (config.listen, config.data) = (listen, root.join("disk"));
        let [to_ledger, to_nats, from_balancer] =
            [net.plan().ledger_url(), format!("nats://{nats}"), format!("http://{listen}")]
                .map(|url| Cable::to(&url).unwrap());
        config.ledger = Some(format!("http://{}", to_ledger.address));
        let server = toml::Table::from_iter([("url".into(), format!("nats://{}", to_nats.address).into())]);
        config.roles["operator"].as_table_mut().unwrap().insert("nats".into(), server.into());
        config.write(&file).unwrap();

        let mut python = Command::new("python3");
        python.arg("-B").arg(in_checkout("testing/powercut/serve_disk.py")).arg(&root).arg(seed.to_string());
        let mut disk = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        read_line(&mut disk);

        let mut command = Command::new(&net.plan().options().binary);
        command.args(["operator", "--config"]).arg(file);
        command.env("LD_PRELOAD", node.dir.join("shim.so")).env("POWERCUT", &root);
        let operator = Service::start(command, root.with_extension("log"));
        let peer = Peer::new(format!("http://{listen}"));
        Self { operator, peer, to_ledger, to_nats, from_balancer, root, disk }
    }

    pub fn heal(&mut self) {
        [&self.to_ledger, &self.to_nats, &self.from_balancer].iter().for_each(|cable| cable.set_cut(false));
        self.operator.revive();
    }

    pub async fn status(&self) -> Option<Status> {
        serde_json::from_slice(&self.peer.get("/v1/status", Duration::from_secs(2)).await.ok()?).ok()
    }

    /// Has the process die in the middle of its next sync of a path that holds `text`.
    pub fn light_fuse(&self, text: &str) {
        fs::write(self.root.join("fuse"), format!("1 {text}")).unwrap();
    }

    pub fn set_disk_hung(&self, is_hung: bool) {
        let order = self.root.join("hung");
        if is_hung { fs::write(order, "") } else { fs::remove_file(order) }.unwrap();
    }

    /// The disk fails every read of this byte, until the file is cut. Returns a path that exists until then.
    pub fn rot(&self, file: &str, offset: u64) -> PathBuf {
        let order = self.root.join("rotten");
        fs::write(&order, format!("{offset} {file}$")).unwrap();
        order
    }

    pub fn size_of(&self, file: &str) -> u64 {
        fs::metadata(self.root.join("disk").join(file)).map_or(0, |it| it.len())
    }

    /// Returns what was not synced, and what became of it.
    pub fn cut_power(&mut self) -> String {
        self.operator.process = None;
        _ = fs::remove_file(self.root.join("fuse"));
        self.order("cut")
    }

    pub fn wipe(&mut self) {
        self.operator.kill();
        self.order("wipe");
    }

    /// Keeps what a crash would leave now, for [`Self::rewind`].
    pub fn copy_disk(&mut self) {
        self.operator.kill();
        let mut cp = Command::new("cp");
        assert!(cp.arg("-a").args(["disk", "old"].map(|it| self.root.join(it))).status().unwrap().success());
    }

    pub fn rewind(&mut self) {
        self.operator.kill();
        self.order(&format!("restore {}", self.root.join("old").display()));
    }

    fn order(&mut self, order: &str) -> String {
        writeln!(self.disk.stdin.as_ref().unwrap(), "{order}").unwrap();
        read_line(&mut self.disk)
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        // `wait` closes its input first.
        _ = self.disk.wait();
    }
}

fn read_line(child: &mut Child) -> String {
    let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
    block_in_place(|| lines.next()).expect("the disk's script has failed").unwrap()
}
