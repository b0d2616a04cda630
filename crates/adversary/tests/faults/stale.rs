//! A ledger endpoint that mixes a healthy backend with one that stopped on an abandoned fork.

use futures::future::join_all;
use veilpay_chain::{Rpc, Tag, Tx};
use veilpay_cipher::SealingKey;
use veilpay_localnet::{Ledger, NodeId, Options};
use veilpay_node::Peer;
use veilpay_protocol::abi::Decryption;
use veilpay_protocol::wire::{AskShares, ShareState};
use veilpay_protocol::{Request, RequestId};
use veilpay_scenario::FaultKind::{Kill, Stale};
use veilpay_scenario::{Fate, FaultKind, Role};

use crate::scene::{PATIENCE, Scene, Sum, each, eventually};

const STALE: [(NodeId, FaultKind); 1] = [(NodeId::LEDGER, Stale)];
const FINALITY_DEPTH: u64 = 6;
/// More than a key node keeps.
const BLOCKS_TO_FLUSH: u64 = 36;

/// Leaves a request on the stale replica's fork, and nowhere else. Returns its id and its height there.
async fn abandon_a_request(scene: &Scene, sum: Sum) -> (RequestId, u64) {
    let (net, user) = (scene.net(), &scene.user);
    let replica = Rpc::new(net.plan().node(NodeId { role: Role::Ledger, index: 2 }).direct_url()).unwrap();
    let (network, decryption) = (net.network(), net.network().contracts.decryption);
    // On a busy machine the request may be final before the reorganization, and another is needed.
    loop {
        let public_key = SealingKey::generate(&mut rand::thread_rng()).public_key().into();
        let reader = user.identity.address();
        let request = Request::new(reader, vec![sum.handle], public_key, u64::MAX);
        let id = request.id(network);
        let submit =
            Decryption::submitCall { requests: vec![request.sign(network, &user.identity).to_abi()] };
        let pending = user.sender.send(Tx::call(decryption, &submit).once()).await.unwrap();
        let block = pending.included().await.unwrap().block;
        eventually("the replica has it", async || replica.header(Tag::Hash(block.hash)).await.is_ok()).await;

        scene.inflict(&STALE).await;
        scene.bed.saboteur().reorganize(FINALITY_DEPTH, Fate::Drop, 0).await.unwrap();
        if pending.finalized().await.is_err() {
            return (id, block.number);
        }
        scene.heal(&STALE).await;
    }
}

/// What a key node says in the end about a request that it is told to find in this block.
async fn ask(key_node: &Peer, id: RequestId, block: u64) -> ShareState {
    let (call, mut state) = (AskShares { requests: vec![(id, block)], wait_ms: 0 }, None);
    eventually("a key node has read the block", async || {
        state = key_node.call(&call, PATIENCE).await.unwrap_or_default().pop();
        matches!(state, Some(ShareState::Ready(_) | ShareState::Unknown))
    })
    .await;
    state.unwrap()
}

/// Makes the key node read the request's block from the ledger again.
async fn ask_after_flushing(key_node: &Peer, id: RequestId, block: u64) -> ShareState {
    join_all((1..=BLOCKS_TO_FLUSH).map(|later| ask(key_node, RequestId::ZERO, block + later))).await;
    ask(key_node, id, block).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_backend_gets_no_shares_released_for_an_abandoned_request_and_halts_no_key_node() {
    let options = Options { ledger: Ledger::Bundled { nodes: 3, control: true }, ..Options::small() };
    let crashes = each(NodeId::key, 0..options.key_nodes, Kill);
    let scene = Scene::start(options, &[&STALE[..], &crashes].concat()).await;
    let old = scene.user.compute(100, 5).await;
    let (id, block) = abandon_a_request(&scene, old).await;

    let key_nodes: Vec<_> = scene.net().network().key_nodes.iter().map(|node| Peer::new(&node.url)).collect();
    let states = join_all(key_nodes.iter().map(|node| ask_after_flushing(node, id, block))).await;
    let released = states.iter().filter(|state| matches!(state, ShareState::Ready(_))).count();
    assert_eq!(released, 0, "key nodes released shares for a request that is in no final block");

    // At start-up a key node compares the last block that it saw finalized with the ledger's.
    scene.inflict(&crashes).await;
    let seen = serde_json::to_vec(&scene.net().rpc().final_header(block).await.unwrap().id()).unwrap();
    for node in scene.net().plan().nodes_of(Role::Key) {
        std::fs::write(node.data_dir().join("finalized.json"), &seen).unwrap();
    }
    scene.heal(&crashes).await;
    let new = scene.user.compute(200, 5).await;
    tokio::join!(scene.user.read(old), scene.user.read(new));
    scene.finish(&[new]).await;
}
