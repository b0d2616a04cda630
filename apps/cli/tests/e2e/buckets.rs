//! Operators whose old values have left their disks.

use std::{fs, path::PathBuf};

use alloy_primitives::Bytes;
use alloy_sol_types::sol;
use veilpay_chain::Tx;
use veilpay_localnet::{NodeId, Options};
use veilpay_node::Peer;
use veilpay_operator::{Stage, Status};
use veilpay_protocol::{
    BatchId, Class, Handle, Operation,
    stream::WantResults,
    wire::{self, AskCiphertexts, AskHandle, AskVotes, HandleState},
};

use crate::support::{
    calculator::{Calculator, Step},
    command::veilpay,
    network::{PATIENCE, TestNet, eventually},
};

const OPERATORS: [usize; 4] = [0, 1, 2, 3];
/// Each is in a segment of its own, and is used once.
const OLD_VALUES: [u64; 5] = [11, 12, 13, 14, 15];
/// Of 25 KB each.
const PROGRAMS_PER_SEGMENT: u64 = 4;

sol! {
    interface Executor {
        function run(bytes code, bytes operands, bytes[] inputs, bool isSponsored);
    }
}

struct Scene {
    net: TestNet,
    calculator: Calculator,
    /// With their blocks.
    old: Vec<(u64, Handle)>,
    programs: u64,
}

impl Scene {
    /// Three of its four operators must agree, and all have moved the old values to their buckets.
    async fn start() -> Self {
        let net = TestNet::start(Options::small()).await;
        for index in OPERATORS {
            let (id, node) = (NodeId::operator(index), net.plan().node(NodeId::operator(index)));
            let settings = "\n[operator.bucket]\nwindow_gb = 0.001\nfolder = 'bucket'\n";
            net.terminate(id).await.unwrap();
            fs::create_dir(node.dir.join("bucket")).unwrap();
            fs::write(node.config_file(), fs::read_to_string(node.config_file()).unwrap() + settings)
                .unwrap();
            net.start(id).unwrap();
        }
        let mut scene =
            Self { calculator: Calculator::deploy(&net).await, net, old: Vec::new(), programs: 0 };
        for value in OLD_VALUES {
            let (block, handles) = scene.calculator.run(&[Operation::Constant(value)]).await.unwrap();
            scene.old.push((block, handles[0]));
            scene.fill_a_segment().await;
        }
        // Packs need not be written in the order of their blocks.
        for index in OPERATORS {
            let newest = scene.old[OLD_VALUES.len() - 1].0;
            let has_all = async || scene.status(index).await.filter(|it| it.recorded_through > newest);
            eventually("the old values are packed", has_all).await;
        }
        let segments = OPERATORS.map(|index| scene.folder(index, "data/values/segments"));
        let old_segments =
            segments.iter().flat_map(|it| fs::read_dir(it).unwrap().map(|it| it.unwrap().path()));
        let old_segments: Vec<_> = old_segments.collect();
        for _ in 0..16 {
            scene.fill_a_segment().await;
        }
        eventually("they have left", async || old_segments.iter().all(|it| !it.exists()).then_some(())).await;
        scene
    }

    async fn fill_a_segment(&mut self) {
        let (op, mut sent) = (Step::of(&Operation::Constant(0)).op, Vec::new());
        for program in self.programs..self.programs + PROGRAMS_PER_SEGMENT {
            let steps =
                (program * 256..(program + 1) * 256).flat_map(|n| [op].into_iter().chain(n.to_be_bytes()));
            let code: Bytes = [1].into_iter().chain(steps).collect();
            let run =
                Executor::runCall { code, operands: Bytes::new(), inputs: Vec::new(), isSponsored: true };
            let call = Tx::call(self.net.network().contracts.executor, &run).gas(5_000_000);
            sent.push(self.calculator.sender.send(call).await.unwrap());
        }
        self.programs += PROGRAMS_PER_SEGMENT;
        sent.last().unwrap().included().await.unwrap();
    }

    fn folder(&self, index: usize, name: &str) -> PathBuf {
        self.net.plan().node(NodeId::operator(index)).dir.join(name)
    }

    fn rename(&self, operators: &[usize], from: &str, to: &str) {
        operators.iter().for_each(|&it| fs::rename(self.folder(it, from), self.folder(it, to)).unwrap());
    }

    fn peer(&self, index: usize) -> Peer {
        Peer::new(self.net.plan().node(NodeId::operator(index)).direct_url())
    }

    async fn status(&self, index: usize) -> Option<Status> {
        serde_json::from_slice(&self.peer(index).get("/v1/status", PATIENCE).await.ok()?).ok()
    }

    async fn trouble(&self, index: usize) -> Option<String> {
        self.status(index).await?.trouble
    }

    async fn negate(&self, position: usize) -> Vec<Handle> {
        self.calculator.run(&[Operation::Neg(position)]).await.unwrap().1
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn old_values_come_from_the_bucket_or_from_peers_and_no_other_work_waits_for_them() {
    let scene = Scene::start().await;
    let (Scene { calculator, old, .. }, operator) = (&scene, scene.peer(0));
    assert_eq!(calculator.read(&[old[0].1]).await, [11]);
    assert_eq!(calculator.read(&scene.negate(0).await).await, [-11]);

    let (block, handle) = old[1];
    let (outbox, mut inbox) = operator.subscribe::<WantResults>(Class::Covered).await.unwrap();
    outbox.send(WantResults { add: vec![vec![handle]], ..WantResults::default() }).await;
    let vote = tokio::time::timeout(PATIENCE, inbox.recv()).await.unwrap().unwrap().votes[0];
    let asked =
        eventually("it votes", async || operator.call(&AskVotes(vec![handle]), PATIENCE).await.ok()).await;
    assert_eq!(asked.votes, [vote]);
    let report =
        eventually("it reports", async || operator.call(&AskHandle(handle), PATIENCE).await.ok()).await;
    assert_eq!(report.state, HandleState::Computed { block, digest: vote.digest, rejected: false });

    // The quorum needs one of these two.
    scene.rename(&[0, 1], "bucket", "unmounted");
    assert_eq!(calculator.read(&scene.negate(2).await).await, [-13]);
    assert_eq!(calculator.read(&[old[2].1]).await, [13]);
    eventually("it says what is wrong", async || scene.trouble(0).await).await;
    let status = veilpay(scene.net.plan().dir(), "status --network network.toml").await.stdout;
    assert!(status.contains(" 0 cannot read its bucket well: its folder is not there"), "{status}");

    scene.rename(&[2, 3], "bucket", "unmounted");
    let waiting = scene.negate(4).await;
    let (_, new) =
        calculator.run(&[Operation::Constant(99), Operation::Neg(OLD_VALUES.len())]).await.unwrap();
    assert_eq!(calculator.read(&new).await, [99, 11]);
    scene.rename(&OPERATORS, "unmounted", "bucket");
    assert_eq!(calculator.read(&waiting).await, [-15]);
    eventually("all is well", async || scene.trouble(0).await.is_none().then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_takes_the_newest_history_first_and_an_emptied_bucket_is_filled_again() {
    let scene = Scene::start().await;
    let (Scene { net, old, .. }, wiped) = (&scene, NodeId::operator(0));
    let head = scene.status(1).await.unwrap().head;
    for index in OPERATORS {
        eventually("all is recorded", async || {
            scene.status(index).await.filter(|it| it.recorded_through > head)
        })
        .await;
    }
    net.wipe(wiped).unwrap();
    net.start(wiped).unwrap();
    let is_done =
        async || scene.status(0).await.filter(|it| it.stage == Stage::Complete && it.recorded_through > head);
    eventually("it has the past", is_done).await;
    let has_moved = async || scene.status(0).await?.bucket.filter(|it| it.moved_bytes > 0);
    eventually("it holds its window", has_moved).await;
    let catalog = fs::read(scene.folder(0, "data/values/catalog")).unwrap();
    let first = wire::decode::<BatchId>(&catalog[128..]).unwrap();
    assert!(first.block() > old[OLD_VALUES.len() - 1].0, "it began with {first}");

    fs::remove_dir_all(scene.folder(1, "bucket"))
        .and_then(|()| fs::create_dir(scene.folder(1, "bucket")))
        .unwrap();
    let (emptied, wanted) = (scene.peer(1), AskCiphertexts(old.iter().map(|it| it.1).collect()));
    // It may still have in memory what it gave to the other.
    net.terminate(NodeId::operator(1)).await.unwrap();
    net.start(NodeId::operator(1)).unwrap();
    let given = eventually("it has them back", async || emptied.call(&wanted, PATIENCE).await.ok()).await;
    let copied =
        eventually("so has the other", async || scene.peer(0).call(&wanted, PATIENCE).await.ok()).await;
    assert!(given == copied && given.iter().all(Option::is_some));
    assert!(
        fs::read_to_string(net.plan().node(NodeId::operator(1)).log_file())
            .unwrap()
            .contains("the bucket has lost")
    );
    assert_eq!(scene.calculator.read(&wanted.0).await, OLD_VALUES.map(i128::from));
}
