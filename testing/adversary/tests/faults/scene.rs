//! A network behind fronts, and one user who computes on it and records what she gets.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::hex;
use alloy_sol_types::{SolValue, sol};
use serde::de::DeserializeOwned;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use veilpay_adversary::{Exposure, Testbed};
use veilpay_chain::{Sender, Tag, Tx, deploy};
use veilpay_checker::{Entry, Gap, History, Opened, Record, Recorder, Verdict, check};
use veilpay_client::{Client, Decrypt, Decrypted, Error};
use veilpay_localnet::{Localnet, NodeId, Options, Plan, Role};
use veilpay_node::Peer;
use veilpay_protocol::{Address, BatchId, Handle, Identity, Operation, RequestId, Tier};
use veilpay_scenario::FaultKind;

/// Only a bound on a hang.
pub const PATIENCE: Duration = Duration::from_secs(240);
/// Several times what an answer takes when there is a quorum.
pub const A_WHILE: Duration = Duration::from_secs(8);
const CALCULATOR: &str = include_str!("../../../../contracts/artifacts/Calculator.bin");

sol! {
    struct Step { uint8 op; uint32 a; uint32 b; uint64 number; bytes input; }
    function run(Step[] steps);
}

/// The end of a chain of operations.
#[derive(Clone, Copy)]
pub struct Sum {
    pub handle: Handle,
    pub value: i128,
    pub block: u64,
}

pub struct User {
    pub client: Client,
    pub identity: Arc<Identity>,
    pub sender: Sender,
    pub recorder: Recorder,
}

pub struct Scene {
    pub bed: Testbed,
    pub user: User,
    dir: TempDir,
}

pub fn full() -> Options {
    Options { block_ms: 250, ..Options::default() }
}

/// The same fault on each of these nodes.
pub fn each(
    node: fn(usize) -> NodeId,
    indices: impl IntoIterator<Item = usize>,
    kind: FaultKind,
) -> Vec<(NodeId, FaultKind)> {
    indices.into_iter().map(|index| (node(index), kind)).collect()
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !holds().await {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(PATIENCE, poll).await.unwrap_or_else(|_| panic!("gave up waiting until {what}"));
}

pub async fn is_recorded(net: &Localnet, sum: Sum) -> bool {
    let batch = BatchId::new(sum.block, Tier::Covered);
    let root = net.rpc().root_of(net.network().contracts.checkpoints, batch, Tag::Finalized).await;
    root.is_ok_and(|root| !root.is_zero())
}

impl User {
    pub async fn join(net: &Localnet, recorder: Recorder) -> Self {
        let identity = Arc::new(Identity::generate(&mut rand::thread_rng()));
        net.fund(&[identity.address()]).await.unwrap();
        let client = Client::connect(net.network().clone()).await.unwrap();
        Self { client, sender: Sender::new(net.watcher(), identity.clone()), identity, recorder }
    }

    /// Adds an encrypted amount to itself `additions` times, in a contract of its own, and waits for finality.
    pub async fn compute(&self, amount: u64, additions: u32) -> Sum {
        self.compute_in_new_app(amount, additions).await.0
    }

    pub async fn compute_in_new_app(&self, amount: u64, additions: u32) -> (Sum, Address) {
        let network = self.client.network();
        let code = [hex::decode(CALCULATOR).unwrap(), network.contracts.decryption.abi_encode()].concat();
        let app: Address = deploy(&self.sender, code).await.unwrap();
        let input = self.client.encrypt(amount, 4, app, self.identity.address()).await.unwrap();
        self.recorder.record(Record::Input { handle: input.handle.0, value: amount.into() });

        let mut steps = vec![Step { op: 0, a: 0, b: 0, number: 4, input: input.bytes }];
        let mut handle = input.handle;
        for last in 0..additions {
            steps.push(Step { op: 2, a: last, b: 0, number: 0, input: Default::default() });
            let addition = Operation::Add(handle, input.handle);
            handle = addition.handle(network.chain_id, network.contracts.executor, app).unwrap();
        }
        let pending = self.sender.send(Tx::call(app, &runCall { steps })).await.unwrap();
        let block = pending.finalized().await.unwrap().block.number;
        (Sum { handle, value: i128::from(amount) * i128::from(additions + 1), block }, app)
    }

    /// Adds a sum of so many `additions` to itself, and waits for finality.
    pub async fn double(&self, sum: Sum, app: Address, additions: u32) -> Sum {
        let network = self.client.network();
        let steps = vec![Step { op: 2, a: additions, b: additions, number: 0, input: Default::default() }];
        let pending = self.sender.send(Tx::call(app, &runCall { steps })).await.unwrap();
        let block = pending.finalized().await.unwrap().block.number;
        let addition = Operation::Add(sum.handle, sum.handle);
        let handle = addition.handle(network.chain_id, network.contracts.executor, app).unwrap();
        Sum { handle, value: 2 * sum.value, block }
    }

    /// Asserts that the values are right, if they come in time.
    pub async fn read_all(&self, sums: &[Sum], patience: Duration) -> Result<RequestId, Error> {
        let handles: Vec<_> = sums.iter().map(|sum| sum.handle).collect();
        self.record_read(self.client.decrypt(&self.identity, &handles).timeout(patience), sums).await
    }

    /// The same for a request that the caller has shaped.
    pub async fn record_read(&self, decrypt: Decrypt, sums: &[Sum]) -> Result<RequestId, Error> {
        let (request, reader) = (decrypt.id(), self.identity.address());
        let handles: Vec<_> = sums.iter().map(|sum| sum.handle.0).collect();
        let asked = |request| Record::Asked { request, reader, handles: handles.clone(), entitled: true };
        self.recorder.record(asked(request));
        let outcome = decrypt.await;
        // A read that turns out to need the ledger is made again, under another id.
        if !outcome.as_ref().is_ok_and(|got| got.id == request) {
            self.recorder.record(Record::Withdrawn { request });
            outcome.iter().for_each(|got| self.recorder.record(asked(got.id)));
        }
        let Decrypted { id: request, values: got } = outcome?;
        let open = |got: &veilpay_client::Opened| Opened {
            value: got.value,
            digest: got.digest.0,
            key_nodes: got.key_nodes.clone(),
        };
        self.recorder.record(Record::Answered { request, opened: got.iter().map(open).collect() });
        assert!(got.iter().map(|got| got.value).eq(sums.iter().map(|sum| sum.value)));
        Ok(request)
    }

    pub async fn read_within(&self, sum: Sum, patience: Duration) -> Result<(), Error> {
        self.read_all(&[sum], patience).await.map(drop)
    }

    pub async fn read(&self, sum: Sum) {
        self.read_within(sum, PATIENCE).await.unwrap();
    }
}

impl Scene {
    /// Starts a network that is ready for these faults, and has none of them yet.
    pub async fn start(options: Options, faults: &[(NodeId, FaultKind)]) -> Self {
        Self::start_with_spares(options, faults, 0).await
    }

    pub async fn start_with_spares(options: Options, faults: &[(NodeId, FaultKind)], spares: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let recorder = Recorder::create(&dir.path().join("history"), "test").unwrap();
        let mut exposure = Exposure::new();
        faults.iter().for_each(|&(node, kind)| exposure.entry(node).or_default().push(kind));
        let (pad, mut plan) = (options.pad, Plan::new(dir.path().join("net"), options).unwrap());
        let spares = (0..spares).map(|_| plan.add_newcomer(Role::Operator).unwrap()).collect();
        let bed = Testbed::launch_with_spares(plan, spares, exposure, pad, recorder.clone()).await.unwrap();
        Self { user: User::join(bed.net(), recorder).await, bed, dir }
    }

    pub fn net(&self) -> &Localnet {
        self.bed.net()
    }

    pub async fn inflict(&self, faults: &[(NodeId, FaultKind)]) {
        for &(node, kind) in faults {
            self.bed.saboteur().inflict(node, kind).await.unwrap();
        }
    }

    pub async fn heal(&self, faults: &[(NodeId, FaultKind)]) {
        for &(node, kind) in faults {
            self.bed.saboteur().heal(node, kind).await.unwrap();
        }
    }

    /// From the node itself, and not from its front.
    pub async fn get<T: DeserializeOwned>(&self, node: NodeId, path: &str) -> T {
        let body = Peer::new(self.net().plan().node(node).direct_url()).get(path, PATIENCE).await;
        serde_json::from_slice(&body.unwrap()).unwrap()
    }

    pub async fn recorded(&self, sum: Sum) {
        eventually("a checkpoint is final", async || is_recorded(self.net(), sum).await).await;
    }

    /// The checker's verdict, and the mishaps.
    pub async fn audit(&self) -> (Verdict, Vec<String>) {
        let mishaps = self.bed.finish().await.unwrap();
        let (history, mut flushes) = (self.dir.path().join("history"), 0);
        let count = |entry: Entry| flushes += usize::from(matches!(entry.record, Record::Flushed));
        veilpay_checker::read(&history, count).unwrap();
        assert_eq!(flushes, 1, "a file that is cut after an earlier flush would pass as whole");
        (check(&History::load(&history).unwrap()), mishaps)
    }

    /// Waits until these sums are recorded, and asserts that every promise was checked and kept.
    pub async fn finish(self, sums: &[Sum]) -> Verdict {
        for &sum in sums {
            self.recorded(sum).await;
        }
        // A store that is condemned for nothing is rebuilt, so nothing else would show it.
        for operator in self.net().plan().nodes_of(Role::Operator) {
            let log = std::fs::read_to_string(operator.log_file()).unwrap();
            assert!(!log.contains("the store is damaged"), "{log}");
        }
        let (verdict, mishaps) = self.audit().await;
        // A busy machine can make a stamp late, and so can a fault of the ledger.
        assert!(verdict.is_clean_but_for(&[Gap::LateStamp]) && mishaps.is_empty(), "{verdict}{mishaps:?}");
        assert!(verdict.checked.plaintexts > 0 && verdict.checked.shares > 0, "{verdict}");
        verdict
    }
}

impl Drop for Scene {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the nodes' logs and the history are in {}", self.dir.path().display());
        }
    }
}
