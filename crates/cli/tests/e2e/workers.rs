//! An operator whose workers are processes behind a real NATS server. It is the only operator, so every answer
//! must come through them.

use std::{net::SocketAddr, process::Command, time::Duration};

use rustix::process::Signal;
use tempfile::TempDir;
use veilpay_localnet::{Localnet, NodeId, Options, Pad, PadMode, Plan, Process, ProcessGroup};
use veilpay_node::Peer;
use veilpay_operator::Status;
use veilpay_protocol::{Handle, Operation};

use crate::support::{
    calculator::Calculator,
    command::{BINARY, veilpay},
    network::{PATIENCE, eventually, tool},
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
        let dir = tempfile::tempdir().unwrap();
        let pad = Pad { mode: PadMode::Wait, slots: 8, add_ms: 5.0, mul_ms: 200.0, input_ms: 200.0 };
        let alone =
            Options { operators: 1, operator_quorum: 1, pad, binary: BINARY.into(), ..Options::small() };
        let mut plan = Plan::new(dir.path().join("network"), alone).unwrap();
        let (nats, token_file) = (plan.free_address().unwrap(), dir.path().join("token"));
        std::fs::write(&token_file, TOKEN).unwrap();
        let table = format!("url = 'nats://{nats}'\ntoken_file = '{}'", token_file.display());
        plan.node_mut(OPERATOR).settings.insert("nats".into(), table.parse::<toml::Table>().unwrap().into());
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
        eventually("NATS listens", async || tokio::net::TcpStream::connect(self.nats).await.ok()).await;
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
        let operator = Peer::new(self.net.plan().node(OPERATOR).direct_url());
        let status = async || serde_json::from_slice(&operator.get("/v1/status", PATIENCE).await.ok()?).ok();
        eventually(what, async || status().await.filter(&holds)).await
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

/// As after a power cut, when an operator's machines come back in any order.
#[tokio::test(flavor = "multi_thread")]
async fn a_worker_that_starts_before_its_server_waits_for_it() {
    let cluster = Cluster::start().await;
    let mut worker = cluster.worker();
    let log = async || std::fs::read_to_string(cluster.dir.path().join("workers.log")).ok();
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
