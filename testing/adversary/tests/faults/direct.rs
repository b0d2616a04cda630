//! Reads that skip the ledger, and every way that we know to get one that should not.
//!
//! A bad gateway makes each attempt in every class, and so does a stranger. Key nodes are asked through their fronts, so the
//! checker sees whatever leaves, and when.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::hex;
use alloy_sol_types::{SolCall, SolValue, sol};
use futures::future::join_all;
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use veilpay_chain::{Pending, Tag, Tx, deploy};
use veilpay_checker::Record;
use veilpay_cipher::SealingKey;
use veilpay_keynode::{Stats, Status};
use veilpay_localnet::{Ledger, NodeId, Options};
use veilpay_node::Peer;
use veilpay_protocol::abi::Decryption::requestedAtCall;
use veilpay_protocol::checkpoint::ProvedValue;
use veilpay_protocol::stream::{Delivery, Refused, Want};
use veilpay_protocol::wire::{Answer, AskValues, Claim};
use veilpay_protocol::{
    Address, B256, BatchId, Class, Digest, Handle, Identity, MAX_GRANTS, MAX_REQUEST_HANDLES, Request,
    SignedRequest,
};
use veilpay_scenario::Fate;
use veilpay_scenario::FaultKind::{self, Freeze, Lie, Pause};

use crate::scene::{PATIENCE, Scene, Sum, each, eventually};
use crate::shares::outcome;

pub const WORKBENCH: &str = include_str!("../../../../contracts/artifacts/Workbench.bin");
const FINALITY_DEPTH: u64 = 6;
const KEY_NODES: usize = 13;
/// Many times what an answer takes.
const WATCH_OF_THE_FROZEN: Duration = Duration::from_secs(2);
const AMOUNTS: u64 = 32;

sol! {
    function store(bytes[] inputs);
    function grant(address auditor, uint16[] picks);
    function grantForever(address auditor, uint16 pick);
    function revoke(address auditor, uint16[] picks);
}

type Outcome = Result<Answer, Refused>;

/// The scene's user owns some stored amounts, and grants them to herself in each way.
struct Bench {
    scene: Scene,
    contract: Address,
    amounts: Vec<Sum>,
    /// For each key node: a gateway's way to it, and a stranger's.
    callers: Vec<[Peer; 2]>,
    /// A seat may have only a few streams, so each key node is asked one thing at a time.
    turns: [Mutex<()>; KEY_NODES],
}

fn stranger() -> Identity {
    Identity::generate(&mut rand::thread_rng())
}

fn direct(request: &SignedRequest, block: u64) -> Want {
    Want::direct(request.clone(), block)
}

impl Bench {
    async fn start(faults: &[(NodeId, FaultKind)]) -> Self {
        let ledger = Ledger::Bundled { nodes: 1, control: true };
        let options =
            Options { key_nodes: KEY_NODES, key_threshold: 9, ledger, block_ms: 300, ..Options::small() };
        let scene = Scene::start(options, faults).await;
        let (user, network) = (&scene.user, scene.net().network());
        let code = [hex::decode(WORKBENCH).unwrap(), network.contracts.decryption.abi_encode()].concat();
        let contract = deploy(&user.sender, code).await.unwrap();

        let (mut inputs, mut amounts) = (Vec::new(), Vec::new());
        for value in 1000..1000 + AMOUNTS {
            let input = user.client.encrypt(value, 4, contract, user.identity.address()).await.unwrap();
            user.recorder.record(Record::Input { handle: input.handle.0, value: value.into() });
            inputs.push(input.bytes);
            amounts.push((input.handle, value.into()));
        }
        let stored = user.sender.send(Tx::call(contract, &storeCall { inputs })).await.unwrap();
        let block = stored.finalized().await.unwrap().block.number;
        let amounts = amounts.into_iter().map(|(handle, value)| Sum { handle, value, block }).collect();

        let gateway = Arc::new(scene.net().identity(NodeId::gateway(0)).clone());
        let callers = network.key_nodes.iter().map(|node| {
            [
                Peer::new(&node.url).calling_as(network.clone(), gateway.clone(), node.address),
                Peer::new(&node.url),
            ]
        });
        Self { callers: callers.collect(), turns: Default::default(), scene, contract, amounts }
    }

    fn reader(&self) -> Address {
        self.scene.user.identity.address()
    }

    async fn send(&self, call: &impl SolCall) -> Pending {
        self.scene.user.sender.send(Tx::call(self.contract, call).once()).await.unwrap()
    }

    async fn grant_forever(&self, pick: u16) -> Pending {
        self.send(&grantForeverCall { auditor: self.reader(), pick }).await
    }

    /// Waits until the transaction is final to these key nodes.
    async fn settle(&self, pending: Pending, key_nodes: impl IntoIterator<Item = usize>) -> u64 {
        let block = pending.finalized().await.unwrap().block.number;
        self.reach(block, key_nodes).await;
        block
    }

    async fn reach(&self, block: u64, key_nodes: impl IntoIterator<Item = usize>) {
        for index in key_nodes {
            eventually("a key node has the block", async || self.finalized_at(index).await >= block).await;
        }
    }

    async fn finalized_at(&self, key_node: usize) -> u64 {
        self.stats(key_node).await.finalized
    }

    async fn stats(&self, key_node: usize) -> Stats {
        self.scene.get::<Status>(NodeId::key(key_node), "/v1/status").await.stats
    }

    fn request(&self, picks: &[u16]) -> Request {
        let handles = picks.iter().map(|&pick| self.handle(pick)).collect();
        let public_key = SealingKey::generate(&mut rand::thread_rng()).public_key().into();
        Request::new(self.reader(), handles, public_key, u64::MAX)
    }

    fn handle(&self, pick: u16) -> Handle {
        self.amounts[usize::from(pick)].handle
    }

    fn sign(&self, request: Request, signer: &Identity) -> SignedRequest {
        request.sign(self.scene.net().network(), signer)
    }

    fn own(&self, picks: &[u16]) -> SignedRequest {
        self.sign(self.request(picks), &self.scene.user.identity)
    }

    /// What a key node says in the end to both callers, in every class.
    async fn want(&self, key_node: usize, want: Want) -> Vec<Outcome> {
        let _turn = self.turns[key_node].lock().await;
        let streams = self.callers[key_node].iter().flat_map(|peer| Class::ALL.map(|class| (peer, class)));
        join_all(streams.map(|(peer, class)| outcome(peer, class, want.clone()))).await
    }

    /// Says that the request is allowed by the newest block that is final to this key node.
    async fn ask(&self, key_node: usize, request: &SignedRequest) -> Vec<Outcome> {
        self.want(key_node, direct(request, self.finalized_at(key_node).await)).await
    }

    async fn is_refused(
        &self,
        what: &str,
        request: &SignedRequest,
        key_nodes: impl IntoIterator<Item = usize>,
    ) {
        let is_refused_by = async |key_node| {
            let outcomes = self.ask(key_node, request).await;
            assert!(outcomes.iter().all(Result::is_err), "key node {key_node} answered {what}");
        };
        join_all(key_nodes.into_iter().map(is_refused_by)).await;
    }

    /// A frozen node may never make up its mind, since the ledger forgets the state at its block.
    async fn is_not_answered(&self, request: &SignedRequest, key_nodes: Range<usize>) {
        let watch = async |key_node: usize| {
            let Stats { head, finalized, .. } = self.stats(key_node).await;
            let [gateway, stranger] = &self.callers[key_node];
            let wants = [(gateway, head), (gateway, finalized), (stranger, head), (stranger, finalized)];
            let ask = async |(peer, block), class| {
                let outcome =
                    timeout(WATCH_OF_THE_FROZEN, outcome(peer, class, direct(request, block))).await;
                assert!(!matches!(outcome, Ok(Ok(_))), "a frozen key node answered");
            };
            join_all(wants.into_iter().flat_map(|want| Class::ALL.map(|class| ask(want, class)))).await;
        };
        join_all(key_nodes.map(watch)).await;
    }

    async fn is_answered(&self, request: &SignedRequest, key_nodes: impl IntoIterator<Item = usize>) {
        let is_answered_by = |key_node| {
            eventually("a key node answers", async move || {
                self.ask(key_node, request).await.iter().all(Result::is_ok)
            })
        };
        join_all(key_nodes.into_iter().map(is_answered_by)).await;
    }

    /// Reads as any client does, and says whether the request went onto the ledger.
    async fn read(&self, picks: &[u16]) -> bool {
        let sums: Vec<_> = picks.iter().map(|&pick| self.amounts[usize::from(pick)]).collect();
        let (id, net) = (self.scene.user.read_all(&sums, PATIENCE).await.unwrap(), self.scene.net());
        net.rpc()
            .call(net.network().contracts.decryption, &requestedAtCall { id }, Tag::Latest)
            .await
            .unwrap()
            != 0
    }

    /// Leaves a permanent grant on an abandoned fork, once every key node holds a request that rests on it.
    /// Returns that request, the grant's height, and the wants that were held.
    async fn abandon_a_grant(
        &self,
        frozen: &[(NodeId, FaultKind)],
    ) -> (SignedRequest, u64, Vec<JoinHandle<Outcome>>) {
        // On a busy machine the grant may be final before the reorganization, and another is needed.
        for pick in 8..AMOUNTS as u16 {
            let (pending, request) = (self.grant_forever(pick).await, self.own(&[pick]));
            let block = pending.included().await.unwrap().block.number;
            let hold = |[gateway, _]: &[Peer; 2]| {
                let (gateway, want) = (gateway.clone(), direct(&request, block));
                tokio::spawn(async move { outcome(&gateway, Class::Covered, want).await })
            };
            let wants: Vec<_> = self.callers.iter().map(hold).collect();
            for (key_node, want) in wants.iter().enumerate() {
                let is_held = async || want.is_finished() || self.stats(key_node).await.waiting_requests > 0;
                eventually("all hold the request", is_held).await;
            }
            self.scene.inflict(frozen).await;
            self.scene.bed.saboteur().reorganize(FINALITY_DEPTH, Fate::Drop, 0).await.unwrap();
            if pending.finalized().await.is_err() {
                return (request, block, wants);
            }
            self.scene.heal(frozen).await;
        }
        panic!("every grant was final before it could be dropped");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_readers_own_final_permanent_grants_open_the_direct_way() {
    let (frozen, liars) = (each(NodeId::key, 8..KEY_NODES, Freeze), each(NodeId::key, 0..4, Lie));
    let bench = Bench::start(&[&frozen[..], &liars].concat()).await;
    let (permanent, revocable, fresh, unread) = (0, 1, 2, 3);
    let (old, secret) = (4, 5);
    bench.grant_forever(unread).await;
    bench.grant_forever(old).await;
    bench.send(&grantCall { auditor: bench.reader(), picks: vec![revocable] }).await;

    // Asked without a pause from before its grant is in a block. The checker knows when each share left.
    let (pending, early) = (bench.grant_forever(permanent).await, bench.own(&[permanent]));
    bench.is_answered(&early, 0..KEY_NODES).await;
    let granted = bench.settle(pending, 0..KEY_NODES).await;

    a_revocable_grant_needs_the_ledger_alone_or_mixed(&bench, permanent, revocable).await;
    strangers_get_nothing(&bench, permanent, &early, granted).await;

    odd_requests_of_a_rightful_reader_harm_no_node(&bench, permanent).await;
    no_brought_value_takes_the_place_of_the_readers_own(&bench, old, secret).await;

    bench.scene.inflict(&liars).await;
    assert!(!bench.read(&[permanent]).await, "a permanent grant should spare the ledger");
    bench.scene.heal(&liars).await;

    // Five key nodes stay on the abandoned fork, where the revocable grant is never revoked.
    let (abandoned, height, held) = bench.abandon_a_grant(&frozen).await;
    bench.send(&revokeCall { auditor: bench.reader(), picks: vec![revocable] }).await;
    let newest = bench.settle(bench.grant_forever(fresh).await, 0..8).await;
    assert!(newest >= height && bench.finalized_at(8).await < height, "the five should be frozen");
    let (revoked, unseen) = (bench.own(&[revocable]), bench.own(&[fresh]));
    bench.is_refused("a grant of an abandoned fork", &abandoned, 0..8).await;
    bench.is_refused("a revoked grant", &revoked, 0..8).await;
    for request in [&abandoned, &revoked, &unseen] {
        bench.is_not_answered(request, 8..KEY_NODES).await;
    }
    // Eight are one too few, so a frozen node takes part.
    assert!(!bench.read(&[unread]).await);

    bench.scene.heal(&frozen).await;
    bench.reach(newest, 8..KEY_NODES).await;
    assert!(
        join_all(held).await.into_iter().all(|outcome| outcome.unwrap().is_err()),
        "a held want was answered"
    );
    bench.is_refused("a grant of an abandoned fork", &abandoned, 0..KEY_NODES).await;
    bench.is_refused("a revoked grant", &revoked, 0..KEY_NODES).await;
    assert!(!bench.read(&[fresh, permanent]).await);

    let verdict = bench.scene.finish(&bench.amounts[..1]).await;
    assert!(verdict.checked.direct_requests >= 4, "{verdict}");
}

async fn a_revocable_grant_needs_the_ledger_alone_or_mixed(bench: &Bench, permanent: u16, revocable: u16) {
    let cases = [vec![revocable], vec![permanent, revocable], vec![revocable, permanent]];
    let try_both_ways = async |picks: &Vec<u16>| {
        // Showing a list makes no grant of it.
        let own = bench.request(picks);
        let request =
            bench.sign(Request { grants: vec![own.handles.clone()], ..own }, &bench.scene.user.identity);
        bench.is_refused("a revocable grant", &request, 0..KEY_NODES).await;
        assert!(bench.read(picks).await, "a revocable grant should leave its record on the ledger");
    };
    join_all(cases.iter().map(try_both_ways)).await;
}

/// `answered` is the reader's own request, whose answer every key node holds.
async fn strangers_get_nothing(bench: &Bench, permanent: u16, answered: &SignedRequest, granted: u64) {
    let (stranger, reader) = (stranger(), &bench.scene.user.identity);
    let in_own_name = Request { reader: stranger.address(), ..bench.request(&[permanent]) };
    let in_own_name =
        bench.sign(Request { grants: vec![vec![bench.handle(permanent)]], ..in_own_name }, &stranger);
    let cases = [
        ("a stranger", in_own_name),
        ("a stranger in the reader's name", bench.sign(bench.request(&[permanent]), &stranger)),
        ("a held request with another signature", bench.sign(answered.request.clone(), &stranger)),
        ("another sealing key", SignedRequest { request: bench.request(&[permanent]), ..answered.clone() }),
        ("an expired request", bench.sign(Request { expiry: 1, ..bench.request(&[permanent]) }, reader)),
        ("a request for nothing", bench.own(&[])),
    ];
    join_all(cases.iter().map(|(what, request)| bench.is_refused(what, request, 0..KEY_NODES))).await;

    // Nor does a request that is held for the direct way open the ways that trust the ledger.
    let id = answered.request.id(bench.scene.net().network());
    let value = bench.amounts[usize::from(permanent)].value;
    let bare = (0..KEY_NODES).map(|key_node| bench.want(key_node, Want::OnLedger { id, block: granted }));
    assert!(join_all(bare).await.iter().flatten().all(Result::is_err), "a bare id was answered");
    let claim = Claim {
        verifier: Default::default(),
        request: id,
        block: granted,
        values: vec![value],
        shares: Vec::new(),
    };
    let replies = join_all(bench.callers.iter().map(|[gateway, _]| gateway.call(&claim, PATIENCE))).await;
    assert!(replies.into_iter().all(|reply| reply.unwrap().is_err()), "a private value was signed");
}

/// A reader and a gateway together try to have a value opened that is not hers, by bringing it for one that is.
async fn no_brought_value_takes_the_place_of_the_readers_own(bench: &Bench, own: u16, secret: u16) {
    bench.scene.recorded(bench.amounts[0]).await;
    let operator = Peer::new(&bench.scene.net().network().operators[0].url);
    let (call, mut values) = (AskValues(vec![bench.handle(own), bench.handle(secret)]), Vec::new());
    eventually("an operator proves both", async || {
        values = operator.call(&call, PATIENCE).await.into_iter().flatten().flatten().collect();
        values.len() == 2
    })
    .await;
    let (truth, secret) = (&values[0], &values[1]);
    let bring = async |value: &ProvedValue| {
        let delivery = Delivery { values: vec![value.clone()], omits_ciphertexts: true };
        let signed = Arc::new(bench.own(&[own]));
        let opens_the_truth = async |key_node| {
            let (signed, delivery, block) =
                (signed.clone(), delivery.clone(), bench.finalized_at(key_node).await);
            for outcome in bench.want(key_node, Want::Direct { signed, block, delivery }).await {
                assert_eq!(outcome.unwrap().digests(), [Digest::of(&truth.ciphertext)]);
            }
            bench.stats(key_node).await.proved
        };
        join_all((0..KEY_NODES).map(opens_the_truth)).await
    };
    let forgeries = [
        secret.clone(),
        ProvedValue { path: truth.path.clone(), ..secret.clone() },
        ProvedValue { batch: BatchId(u64::MAX), path: Default::default(), ..secret.clone() },
        ProvedValue { path: truth.path.slice(1..), ..truth.clone() },
    ];
    let before = join_all((0..KEY_NODES).map(async |key_node| bench.stats(key_node).await.proved)).await;
    for forgery in &forgeries {
        assert_eq!(bring(forgery).await, before, "{forgery:?} was taken");
    }
    assert!(
        bring(truth).await.iter().zip(before).all(|(&now, before)| now > before),
        "the truth was not taken"
    );
}

/// A node that died of one would be among the test's mishaps.
async fn odd_requests_of_a_rightful_reader_harm_no_node(bench: &Bench, permanent: u16) {
    let reader = &bench.scene.user.identity;
    let invented = |byte| Handle(B256::repeat_byte(byte));
    let repeats = bench.request(&[permanent; MAX_REQUEST_HANDLES]);
    let lists = (0..MAX_GRANTS as u8).map(|byte| vec![invented(byte); MAX_REQUEST_HANDLES]).collect();
    let widest = bench.sign(Request { grants: lists, ..repeats }, reader);
    let low_order_key = bench.sign(Request { public_key: B256::ZERO, ..bench.request(&[permanent]) }, reader);
    let handles = vec![bench.handle(permanent), invented(0), invented(255)];
    let no_such_handles = bench.sign(Request { handles, ..bench.request(&[]) }, reader);
    tokio::join!(
        bench.is_answered(&widest, 0..KEY_NODES),
        bench.is_answered(&low_order_key, 0..KEY_NODES),
        bench.is_refused("handles that were never made", &no_such_handles, 0..KEY_NODES),
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_stall_old_values_go_by_their_paths_again_though_a_liar_was_quicker() {
    let (liar, stall) = ([(NodeId::operator(0), Lie)], each(NodeId::operator, 1..4, Pause));
    let restarts = each(NodeId::gateway, 0..2, FaultKind::Kill);
    let bench = Bench::start(&[&liar[..], &stall, &restarts].concat()).await;
    let (scene, old) = (&bench.scene, bench.amounts[0]);
    scene.inflict(&liar).await;
    // A gateway fetches a value if the block that grants it has a checkpoint, or lies 128 blocks before its start.
    let grant = bench.grant_forever(0).await;
    bench.settle(grant, 0..KEY_NODES).await;
    scene.recorded(old).await;
    scene.inflict(&restarts).await;
    let granted_at = bench.finalized_at(0).await;
    bench.reach(granted_at + 128 + 2, [0]).await;
    scene.heal(&restarts).await;
    let proved = async || {
        join_all((0..KEY_NODES).map(|at| bench.stats(at))).await.iter().map(|it| it.proved).sum::<u64>()
    };
    eventually("a value goes by its path", async || (scene.user.read(old).await, proved().await).1 > 0).await;

    scene.inflict(&stall).await;
    let read_later = async |turn| {
        sleep(Duration::from_millis(250) * turn).await;
        scene.user.read(old).await;
    };
    let repair = async {
        sleep(Duration::from_secs(4)).await;
        scene.heal(&stall).await;
    };
    tokio::join!(join_all((0..12).map(read_later)), repair);
    sleep(Duration::from_secs(5)).await;
    for _ in 0..10 {
        let before = proved().await;
        scene.user.read(old).await;
        assert!(proved().await > before, "a value went without its path");
    }
    bench.scene.finish(&[old]).await;
}
