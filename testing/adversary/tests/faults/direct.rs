//! Reads that skip the ledger, and every way that we know to get one that should not.
//!
//! A bad gateway makes each attempt in every class, and so does a stranger. Key nodes are asked through their fronts, so the
//! checker sees whatever leaves, and when.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use alloy_primitives::hex;
use alloy_sol_types::{SolCall, SolValue, sol};
use futures::future::join_all;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use veilpay_adversary::{Evidence, forged_values};
use veilpay_chain::{Pending, Tag, Tx, deploy};
use veilpay_checker::Record;
use veilpay_cipher::SessionKey;
use veilpay_keynode::{Stats, Status};
use veilpay_localnet::{Ledger, NodeId, Options};
use veilpay_node::Peer;
use veilpay_protocol::abi::Decryption::requestedAtCall;
use veilpay_protocol::checkpoint::ProvedValue;
use veilpay_protocol::permit::Permit;
use veilpay_protocol::shares::{Claim, Refused, ShareAsk, Values, Warrant};
use veilpay_protocol::wire::AskValues;
use veilpay_protocol::{
    Address, B256, BatchId, BlockId, Class, Handle, Identity, MAX_GRANTS, MAX_REQUEST_HANDLES, Read, Request,
};
use veilpay_scenario::Fate;
use veilpay_scenario::FaultKind::{self, Freeze, Lie, Pause};

use crate::scene::{PATIENCE, Scene, Sum, each, eventually};
use crate::shares::{Answer, outcome};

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
    evidence: Evidence,
    /// The final block that permits name.
    named: BlockId,
}

fn stranger() -> Identity {
    Identity::generate(&mut rand::thread_rng())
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
        let named = stored.finalized().await.unwrap().block;
        let block = named.number;
        let amounts = amounts.into_iter().map(|(handle, value)| Sum { handle, value, block }).collect();

        let gateway = Arc::new(scene.net().identity(NodeId::gateway(0)).clone());
        let callers = network.key_nodes.iter().map(|node| {
            [
                Peer::new(&node.url).calling_as(network.clone(), gateway.clone(), node.address),
                Peer::new(&node.url),
            ]
        });
        let (callers, evidence) = (callers.collect(), Evidence::start(network));
        Self { callers, evidence, scene, contract, amounts, named }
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

    /// A new one of the reader's, for half an hour.
    fn permit(&self) -> Permit {
        Permit {
            account: self.reader(),
            session_key: SessionKey::generate(&mut rand::thread_rng()).public_key().into(),
            app: Address::ZERO,
            expires_at: UNIX_EPOCH.elapsed().unwrap().as_secs() + 1800,
            block_number: self.named.number,
            block_hash: self.named.hash,
            gateways: B256::ZERO,
        }
    }

    fn read_of(&self, picks: &[u16]) -> Read {
        Read::new(picks.iter().map(|&pick| self.handle(pick)).collect())
    }

    fn handle(&self, pick: u16) -> Handle {
        self.amounts[usize::from(pick)].handle
    }

    fn warrant(&self, permit: Permit, signer: &Identity, read: Read) -> Warrant {
        Warrant::Permit { permit: permit.sign(self.scene.net().network(), signer), read }
    }

    /// With the true values, so that only the warrant can get it refused.
    async fn bring(&self, warrant: Warrant) -> ShareAsk {
        let values = timeout(PATIENCE, self.evidence.values(warrant.handles())).await.unwrap();
        ShareAsk { warrant, values }
    }

    fn own_warrant(&self, read: Read) -> Warrant {
        self.warrant(self.permit(), &self.scene.user.identity, read)
    }

    async fn own(&self, picks: &[u16]) -> ShareAsk {
        self.bring(self.own_warrant(self.read_of(picks))).await
    }

    /// What a key node says in the end to both callers, in every class. They say that the newest block which is final
    /// to it allows the read.
    async fn ask(&self, key_node: usize, ask: &ShareAsk) -> Vec<Outcome> {
        let block = self.finalized_at(key_node).await;
        let ways = self.callers[key_node].iter().flat_map(|peer| Class::ALL.map(|class| (peer, class)));
        join_all(ways.map(|(peer, class)| outcome(peer, class, block, ask))).await
    }

    async fn is_refused(&self, what: &str, request: &ShareAsk, key_nodes: impl IntoIterator<Item = usize>) {
        let is_refused_by = async |key_node| {
            let outcomes = self.ask(key_node, request).await;
            assert!(outcomes.iter().all(Result::is_err), "key node {key_node} answered {what}");
        };
        join_all(key_nodes.into_iter().map(is_refused_by)).await;
    }

    /// A frozen node may never make up its mind, since the ledger forgets the state at its block.
    async fn is_not_answered(&self, request: &ShareAsk, key_nodes: Range<usize>) {
        let watch = async |key_node: usize| {
            let Stats { head, finalized, .. } = self.stats(key_node).await;
            let [gateway, stranger] = &self.callers[key_node];
            let wants = [(gateway, head), (gateway, finalized), (stranger, head), (stranger, finalized)];
            let ask = async |(peer, block), class| {
                let outcome = timeout(WATCH_OF_THE_FROZEN, outcome(peer, class, block, request)).await;
                assert!(!matches!(outcome, Ok(Ok(_))), "a frozen key node answered");
            };
            join_all(wants.into_iter().flat_map(|want| Class::ALL.map(|class| ask(want, class)))).await;
        };
        join_all(key_nodes.map(watch)).await;
    }

    async fn is_answered(&self, request: &ShareAsk, key_nodes: impl IntoIterator<Item = usize>) {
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

    /// Leaves a permanent grant on an abandoned fork, while every key node is being asked for a read that rests on it.
    /// Returns that read, the grant's height, and what comes of the asking.
    async fn abandon_a_grant(
        &self,
        frozen: &[(NodeId, FaultKind)],
    ) -> (ShareAsk, u64, Vec<JoinHandle<Outcome>>) {
        // On a busy machine the grant may be final before the reorganization, and another is needed.
        for pick in 8..AMOUNTS as u16 {
            let (request, pending) = (self.own(&[pick]).await, self.grant_forever(pick).await);
            let block = pending.included().await.unwrap().block.number;
            let hold = |[gateway, _]: &[Peer; 2]| {
                let (gateway, ask) = (gateway.clone(), request.clone());
                tokio::spawn(async move { outcome(&gateway, Class::Covered, block, &ask).await })
            };
            let wants: Vec<_> = self.callers.iter().map(hold).collect();
            for key_node in 0..KEY_NODES {
                eventually("all have the grant's block", async || self.stats(key_node).await.head >= block)
                    .await;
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
    let (early, pending) = (bench.own(&[permanent]).await, bench.grant_forever(permanent).await);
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
    let (revoked, unseen) = (bench.own(&[revocable]).await, bench.own(&[fresh]).await);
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
        let read = bench.read_of(picks);
        let request =
            bench.bring(bench.own_warrant(Read { grants: vec![read.handles.clone()], ..read })).await;
        bench.is_refused("a revocable grant", &request, 0..KEY_NODES).await;
        assert!(bench.read(picks).await, "a revocable grant should leave its record on the ledger");
    };
    join_all(cases.iter().map(try_both_ways)).await;
}

/// `answered` is the reader's own read, which every key node has answered.
async fn strangers_get_nothing(bench: &Bench, permanent: u16, answered: &ShareAsk, granted: u64) {
    let (stranger, reader) = (stranger(), &bench.scene.user.identity);
    let Warrant::Permit { permit: seen, read } = answered.warrant.clone() else { unreachable!() };
    let showing = Read { grants: vec![read.handles.clone()], ..read.clone() };
    let (mut other_key, request) =
        (seen, Request::new(bench.reader(), read.handles.clone(), seen.permit.session_key, u64::MAX));
    other_key.permit.session_key = bench.permit().session_key;
    let cases = [
        (
            "a stranger",
            bench.warrant(Permit { account: stranger.address(), ..bench.permit() }, &stranger, showing),
        ),
        ("a stranger in the reader's name", bench.warrant(bench.permit(), &stranger, read.clone())),
        ("a known permit with another signature", bench.warrant(seen.permit, &stranger, read.clone())),
        ("another session key", Warrant::Permit { permit: other_key, read: read.clone() }),
        (
            "an expired permit",
            bench.warrant(Permit { expires_at: 1, ..bench.permit() }, reader, read.clone()),
        ),
        ("an endless permit", bench.warrant(Permit { expires_at: u64::MAX, ..bench.permit() }, reader, read)),
        ("a read of nothing", bench.own_warrant(bench.read_of(&[]))),
        // Nor does a permanent grant open the way that trusts the ledger.
        ("a request that no block took", Warrant::Ledger(request.clone())),
    ];
    let is_refused = async |(what, warrant)| {
        bench.is_refused(what, &ShareAsk { warrant, values: answered.values.clone() }, 0..KEY_NODES).await;
    };
    join_all(cases.map(is_refused)).await;

    let claim = Claim {
        verifier: Default::default(),
        request,
        block: granted,
        values: answered.values.clone(),
        plaintexts: vec![bench.amounts[usize::from(permanent)].value],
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
    let (secret_handle, truth, secret) = (bench.handle(secret), &values[0], &values[1]);
    let with = |values| ShareAsk { warrant: bench.own_warrant(bench.read_of(&[own])), values };
    let forgeries = [
        secret.clone(),
        ProvedValue { path: truth.path.clone(), ..secret.clone() },
        ProvedValue { batch: BatchId(u64::MAX), path: Default::default(), ..secret.clone() },
        ProvedValue { path: truth.path.slice(1..), ..truth.clone() },
    ];
    let voted = bench.evidence.values(&[secret_handle]).await;
    let with_her_votes = Values { ciphertexts: voted.ciphertexts.clone(), ..bench.own(&[own]).await.values };
    let unproved = [Values::listed(voted.ciphertexts.clone()), voted, with_her_votes];
    for forgery in forgeries.map(|value| Values::proved(vec![value])).into_iter().chain(unproved) {
        bench.is_refused("another value in the place of her own", &with(forgery), 0..KEY_NODES).await;
    }
    bench.is_answered(&with(Values::proved(vec![truth.clone()])), 0..KEY_NODES).await;
}

/// A node that died of one would be among the test's mishaps.
async fn odd_requests_of_a_rightful_reader_harm_no_node(bench: &Bench, permanent: u16) {
    let reader = &bench.scene.user.identity;
    let invented = |byte| Handle(B256::repeat_byte(byte));
    let repeats = bench.read_of(&[permanent; MAX_REQUEST_HANDLES]);
    let lists = (0..MAX_GRANTS as u8).map(|byte| vec![invented(byte); MAX_REQUEST_HANDLES]).collect();
    let widest = bench.bring(bench.own_warrant(Read { grants: lists, ..repeats })).await;
    let low_order_key = Permit { session_key: B256::ZERO, ..bench.permit() };
    let low_order_key = bench.bring(bench.warrant(low_order_key, reader, bench.read_of(&[permanent]))).await;
    let handles = vec![bench.handle(permanent), invented(0), invented(255)];
    let no_such_handles =
        ShareAsk { values: forged_values(&handles), warrant: bench.own_warrant(Read::new(handles)) };
    // Anybody could open what is sealed to such a key.
    let is_empty = |outcome: Outcome| outcome.map_or(true, |answer| answer.sealed.is_empty());
    let outcomes = join_all((0..KEY_NODES).map(|key_node| bench.ask(key_node, &low_order_key))).await;
    assert!(outcomes.into_iter().flatten().all(is_empty));
    tokio::join!(
        bench.is_answered(&widest, 0..KEY_NODES),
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
        // With a permit of its own. The same request again could join the last one, whose shares a gateway still holds.
        let read = scene.user.client.separate().decrypt(&scene.user.identity, &[old.handle]);
        scene.user.record_read(read.timeout(PATIENCE), &[old]).await.unwrap();
        assert!(proved().await > before, "a value went without its path");
    }
    bench.scene.finish(&[old]).await;
}
