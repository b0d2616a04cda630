//! An operator's workers, mostly processes behind a real NATS server. The quorum needs that operator, so every
//! answer must come through them.

use std::{fs, net::SocketAddr, process::Command, time::Duration};

use rustix::process::Signal;
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    sync::Notify,
};
use veilpay_localnet::{Localnet, NodeId, Options, Pad, PadMode, Plan, Process, ProcessGroup};
use veilpay_node::{NodeConfig, Peer, http};
use veilpay_operator::Status;
use veilpay_protocol::{Handle, Operation, wire};

use crate::support::{
    calculator::Calculator,
    command::{BINARY, veilpay},
    network::{PATIENCE, TestNet, eventually, tool},
};

const OPERATOR: NodeId = NodeId::operator(0);
const TOKEN: &str = "a secret of the operator's";
/// Each is an input and a product, which takes a slot 400 ms.
const PRODUCTS: u64 = 40;

struct Cluster {
    net: Localnet,
    calculator: Calculator,
    processes: ProcessGroup,
    nats: SocketAddr,
    dir: TempDir,
}

impl Cluster {
    async fn start() -> Self {
        Self::of(1).await
    }

    /// All operators are given the same server. Only the first has a pad.
    async fn of(operators: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let pad = Pad { mode: PadMode::Wait, slots: 8, add_ms: 5.0, mul_ms: 200.0, input_ms: 200.0 };
        let options =
            Options { operators, operator_quorum: operators, pad, binary: BINARY.into(), ..Options::small() };
        let mut plan = Plan::new(dir.path().join("network"), options).unwrap();
        let (nats, token_file) = (plan.free_address().unwrap(), dir.path().join("token"));
        fs::write(&token_file, TOKEN).unwrap();
        let table = format!("url = 'nats://{nats}'\ntoken_file = '{}'", token_file.display());
        for index in 0..operators {
            let settings = &mut plan.node_mut(NodeId::operator(index)).settings;
            settings.insert("nats".into(), table.parse::<toml::Table>().unwrap().into());
            if index > 0 {
                settings.extend(["mul_ms", "input_ms"].map(|cost| (cost.into(), 0.0.into())));
            }
        }
        let net = plan.start().await.unwrap();
        Self {
            calculator: Calculator::deploy(&net).await,
            processes: ProcessGroup::new().unwrap(),
            net,
            nats,
            dir,
        }
    }

    async fn server(&self) -> Process {
        let mut command = tool("nats-server");
        command.args(["--addr", "127.0.0.1", "--port", &self.nats.port().to_string(), "--auth", TOKEN]);
        let server = self.processes.spawn(&mut command, &self.dir.path().join("nats.log")).unwrap();
        eventually("NATS listens", async || TcpStream::connect(self.nats).await.ok()).await;
        server
    }

    fn worker(&self) -> Process {
        let mut command = Command::new(BINARY);
        command.current_dir(&self.dir).args(["worker", "--threads", "2", "--token-file", "token", "--nats"]);
        self.processes
            .spawn(command.arg(self.nats.to_string()), &self.dir.path().join("workers.log"))
            .unwrap()
    }

    async fn status_when(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        status_when(&self.net, what, holds).await
    }

    /// Has the contract triple each of 0 to `PRODUCTS`.
    async fn offer_work(&self) -> Vec<Handle> {
        let mut operations = Vec::new();
        for value in 0..PRODUCTS {
            operations.push(self.calculator.encrypt(value, 1).await);
            operations.push(Operation::Mul(operations.len() - 1, 3));
        }
        self.calculator.run(&operations).await.unwrap().1.into_iter().skip(1).step_by(2).collect()
    }

    async fn assert_right(&self, products: &[Handle]) {
        let (first, second) = products.split_at(products.len() / 2);
        let values = [self.calculator.read(first).await, self.calculator.read(second).await].concat();
        assert_eq!(values, (0..PRODUCTS).map(|value| 3 * i128::from(value)).collect::<Vec<_>>());
    }
}

async fn status_when(net: &Localnet, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
    let operator = Peer::new(net.plan().node(OPERATOR).direct_url());
    let status = async || serde_json::from_slice(&operator.get("/v1/status", PATIENCE).await.ok()?).ok();
    eventually(what, async || status().await.filter(&holds)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_needs_the_token_and_is_then_used_at_once() {
    let cluster = Cluster::start().await;
    let _server = cluster.server().await;
    let products = cluster.offer_work().await;
    let stranger = veilpay(cluster.dir.path(), &format!("worker --nats {}", cluster.nats)).await;
    assert!(stranger.code != 0 && stranger.stderr.contains("authorization"), "{}", stranger.stderr);
    let idle = cluster.status_when("the work waits", |status| status.backlog > 0).await;
    assert_eq!((idle.workers, idle.evaluated), (0, 0));

    let _workers = [cluster.worker(), cluster.worker(), cluster.worker()];
    cluster.assert_right(&products).await;
    let done = cluster.status_when("all is counted", |status| status.evaluated == 2 * PRODUCTS).await;
    assert!(done.pad_s >= done.owed_pad_s && done.owed_pad_s == 0.4 * PRODUCTS as f64, "{done:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_that_dies_or_falls_silent_costs_a_retry_and_no_answer() {
    for signal in [Signal::KILL, Signal::STOP] {
        let cluster = Cluster::start().await;
        let (_server, mut doomed) = (cluster.server().await, cluster.worker());
        let products = cluster.offer_work().await;
        cluster.status_when("the worker is busy", |status| status.running_jobs > 0).await;
        doomed.signal(signal);

        let _successor = cluster.worker();
        cluster.assert_right(&products).await;
        doomed.signal(Signal::CONT);
        let done = cluster.status_when("all is counted", |status| status.backlog == 0).await;
        assert!(done.retried_jobs > 0 && done.evaluated == 2 * PRODUCTS, "{done:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_server_or_coordinator_does_not_redo_finished_work() {
    let cluster = Cluster::start().await;
    let (mut server, _worker) = (cluster.server().await, cluster.worker());
    let products = cluster.offer_work().await;
    cluster.status_when("a quarter is done", |status| status.evaluated >= PRODUCTS / 2).await;
    server.signal(Signal::KILL);
    let stalled = cluster.status_when("the worker is missed", |status| status.workers == 0).await;

    let _server = cluster.server().await;
    let resumed = cluster.status_when("work goes on", |status| status.evaluated > stalled.evaluated).await;
    // At most the three jobs that the worker held were paid for twice.
    assert!(resumed.pad_s < resumed.owed_pad_s * 1.1 + 3.0 * 0.4, "{resumed:?}");

    cluster.net.kill(OPERATOR);
    cluster.net.start(OPERATOR).unwrap();
    cluster.assert_right(&products).await;
    let done = cluster.status_when("all is counted", |status| status.ready && status.backlog == 0).await;
    assert!(done.evaluated <= 2 * PRODUCTS - stalled.evaluated, "{done:?} after {stalled:?}");
}

/// Sends a worker's heartbeats, and drops every task, as a worker does that hangs or is of another release.
async fn beat_and_drop_tasks(nats: SocketAddr, got_task: &Notify) {
    let (from_server, mut to_server) = TcpStream::connect(nats).await.unwrap().into_split();
    let beat = async {
        let hello = format!("CONNECT {{\"auth_token\":\"{TOKEN}\"}}\r\nSUB veilpay.worker.7 1\r\n");
        to_server.write_all(hello.as_bytes()).await.unwrap();
        // The message's variant, the worker's id, its threads and its CPU time.
        let heartbeat = wire::encode(&(0_u32, 7_u64, 2_usize, Duration::ZERO));
        let header = format!("PONG\r\nPUB veilpay.coordinator {}\r\n", heartbeat.len());
        loop {
            to_server.write_all(&[header.as_bytes(), &heartbeat, b"\r\n"].concat()).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let drop_tasks = async {
        let mut lines = BufReader::new(from_server).split(b'\n');
        while let Some(line) = lines.next_segment().await.unwrap() {
            if line.starts_with(b"MSG ") {
                got_task.notify_one();
            }
        }
    };
    tokio::join!(beat, drop_tasks);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_that_delivers_nothing_is_not_counted() {
    let cluster = Cluster::start().await;
    let (_server, got_task) = (cluster.server().await, Notify::new());
    let products = cluster.offer_work().await;
    let check = async {
        tokio::time::timeout(PATIENCE, got_task.notified()).await.expect("the operator hears the worker");
        let heard = cluster.status_when("the work waits", |status| status.backlog > 0).await;
        let later = cluster.status_when("blocks pass", |status| status.head > heard.head + 3).await;
        assert_eq!((later.workers, later.slots, later.running_jobs), (0, 0, 0));
        let readyz = format!("{}/readyz", cluster.net.plan().node(OPERATOR).direct_url());
        assert_eq!(http::client().get(readyz).send().await.unwrap().status(), 503);

        let _sound = cluster.worker();
        cluster.assert_right(&products).await;
        cluster.status_when("only the sound one counts", |status| status.workers == 1).await;
    };
    tokio::select! {
        () = beat_and_drop_tasks(cluster.nats, &got_task) => unreachable!(),
        () = check => {}
    }
}

/// Starts the operator again, with `file` as its only setting beside the server's URL.
fn restart_with_nats_file(cluster: &Cluster, setting: &str, file: &str) {
    cluster.net.kill(OPERATOR);
    let node = cluster.net.plan().node(OPERATOR);
    let mut config = NodeConfig::read(&node.config_file()).unwrap();
    let nats = format!("url = 'nats://{}'\n{setting} = '{file}'", cluster.nats);
    config.roles["operator"]["nats"] = nats.parse::<toml::Table>().unwrap().into();
    config.write(&node.config_file()).unwrap();
    cluster.net.start(OPERATOR).unwrap();
}

/// Fails as soon as the operator takes an error for one that may pass.
fn assert_never_restarted_itself(cluster: &Cluster) -> String {
    let log = fs::read_to_string(cluster.net.plan().node(OPERATOR).log_file()).unwrap();
    assert_eq!(log.lines().find(|line| line.contains("starting again")), None);
    log
}

#[tokio::test(flavor = "multi_thread")]
async fn the_servers_token_is_found_beside_the_configuration() {
    let cluster = Cluster::start().await;
    let (_server, _worker) = (cluster.server().await, cluster.worker());
    fs::write(cluster.net.plan().node(OPERATOR).dir.join("nats.token"), TOKEN).unwrap();
    restart_with_nats_file(&cluster, "token_file", "nats.token");
    let has_joined = |status: &Status| {
        assert_never_restarted_itself(&cluster);
        status.workers == 1
    };
    cluster.status_when("the worker joins", has_joined).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_file_for_the_server_is_a_bad_configuration() {
    let cluster = Cluster::start().await;
    for setting in ["token_file", "credentials_file", "ca_file"] {
        let file = format!("missing.{setting}");
        restart_with_nats_file(&cluster, setting, &file);
        let has_ended = async || {
            assert_never_restarted_itself(&cluster);
            cluster.net.exit_status(OPERATOR)
        };
        assert_eq!(eventually("the operator ends", has_ended).await.code(), Some(3));
        let path = cluster.net.plan().node(OPERATOR).dir.join(file);
        assert!(assert_never_restarted_itself(&cluster).contains(&format!("cannot read {}", path.display())));
    }
}

/// As after a power cut, when an operator's machines come back in any order.
#[tokio::test(flavor = "multi_thread")]
async fn a_worker_that_starts_before_its_server_waits_for_it() {
    let cluster = Cluster::start().await;
    let mut worker = cluster.worker();
    let log = async || fs::read_to_string(cluster.dir.path().join("workers.log")).ok();
    eventually("the worker finds no server", async || log().await.filter(|log| log.contains("cannot join")))
        .await;

    let _server = cluster.server().await;
    let has_joined = cluster.status_when("the worker joins", |status| status.workers == 1);
    let has_ended = async {
        while worker.exit_status().is_none() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        _ = has_joined => {}
        () = has_ended => panic!("the worker gave up"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_that_share_a_server_do_not_vote_on_each_others_results() {
    let cluster = Cluster::of(2).await;
    let _server = cluster.server().await;
    let products = cluster.offer_work().await;
    cluster.status_when("the work waits", |status| status.backlog > 0).await;

    let _workers = [cluster.worker(), cluster.worker()];
    cluster.assert_right(&products).await;
    let done = cluster.status_when("all is counted", |status| status.evaluated == 2 * PRODUCTS).await;
    assert!(done.pad_s >= done.owed_pad_s, "it took results of jobs that were not its own: {done:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn threads_are_given_a_reserve_of_jobs_that_is_bounded_in_time() {
    // No job ends during the test. Each slot has one, and every eighth a spare. The rest would last them all 7 s.
    let (slots, with_spares, jobs) = (512, 576, 640);
    let pad = Pad { mode: PadMode::Wait, slots, add_ms: 60_000.0, mul_ms: 0.0, input_ms: 0.0 };
    let net = TestNet::start(Options { operators: 1, operator_quorum: 1, pad, ..Options::small() }).await;
    let calculator = Calculator::deploy(&net).await;
    calculator.run(&(0..jobs as u64).map(Operation::Constant).collect::<Vec<_>>()).await.unwrap();
    let full = status_when(&net, "the reserve fills", |status| status.running_jobs > with_spares).await;
    let later = status_when(&net, "blocks pass", |status| status.head > full.head + 3).await;
    assert!(later.running_jobs < jobs, "{later:?}");
}
