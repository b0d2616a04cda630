//! A ledger endpoint that mixes a healthy backend with one that stopped on an abandoned fork.

use futures::future::join_all;
use veilpay_chain::{Rpc, Tag, Tx};
use veilpay_cipher::SessionKey;
use veilpay_localnet::{Ledger, NodeId, Options};
use veilpay_node::Peer;
use veilpay_protocol::abi::Decryption;
use veilpay_protocol::shares::{Refused, ShareAsk, Warrant};
use veilpay_protocol::{Class, Digest, Request};
use veilpay_scenario::FaultKind::{Kill, Stale};
use veilpay_scenario::{Fate, FaultKind, Role};

use crate::scene::{Scene, Sum, each, eventually};
use crate::shares::{Answer, outcome, true_ask};

const STALE: [(NodeId, FaultKind); 1] = [(NodeId::LEDGER, Stale)];
const FINALITY_DEPTH: u64 = 6;
/// Each makes a key node ask the ledger again.
const ASKS: usize = 4;
/// Long enough for the request's block to be old.
const BLOCKS_LATER: u64 = 36;

/// Leaves a request on the stale replica's fork, and nowhere else. Returns it and its height there.
async fn abandon_a_request(scene: &Scene, sum: Sum) -> (Request, u64) {
    let (net, user) = (scene.net(), &scene.user);
    let replica = Rpc::new(net.plan().node(NodeId { role: Role::Ledger, index: 2 }).direct_url()).unwrap();
    let (network, decryption) = (net.network(), net.network().contracts.decryption);
    // On a busy machine the request may be final before the reorganization, and another is needed.
    loop {
        let public_key = SessionKey::generate(&mut rand::thread_rng()).public_key().into();
        let reader = user.identity.address();
        let request = Request::new(reader, vec![sum.handle], public_key, u64::MAX);
        let submit =
            Decryption::submitCall { requests: vec![request.clone().sign(network, &user.identity).to_abi()] };
        let pending = user.sender.send(Tx::call(decryption, &submit).once()).await.unwrap();
        let block = pending.included().await.unwrap().block;
        eventually("the replica has it", async || replica.header(Tag::Hash(block.hash)).await.is_ok()).await;

        scene.inflict(&STALE).await;
        scene.bed.saboteur().reorganize(FINALITY_DEPTH, Fate::Drop, 0).await.unwrap();
        if pending.finalized().await.is_err() {
            return (request, block.number);
        }
        scene.heal(&STALE).await;
    }
}

/// Asks at each block from the request's own, until that is old.
async fn ask_early_and_late(key_node: &Peer, ask: &ShareAsk, block: u64) -> Vec<Result<Answer, Refused>> {
    let mut outcomes = Vec::new();
    for named in (block..=block + BLOCKS_LATER).chain([block; ASKS]) {
        outcomes.push(outcome(key_node, Class::Covered, named, ask).await);
    }
    outcomes
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_backend_gets_no_shares_released_for_an_abandoned_request_and_halts_no_key_node() {
    let options = Options { ledger: Ledger::Bundled { nodes: 3, control: true }, ..Options::small() };
    let crashes = each(NodeId::key, 0..options.key_nodes, Kill);
    let scene = Scene::start(options, &[&STALE[..], &crashes].concat()).await;
    let old = scene.user.compute(100, 5).await;
    let (request, block) = abandon_a_request(&scene, old).await;
    let ask = true_ask(scene.net().network(), Warrant::Ledger(request)).await;

    let key_nodes: Vec<_> = scene.net().network().key_nodes.iter().map(|node| Peer::new(&node.url)).collect();
    let outcomes = join_all(key_nodes.iter().map(|node| ask_early_and_late(node, &ask, block))).await;
    let released = outcomes.iter().flatten().flatten().count();
    assert_eq!(released, 0, "key nodes released shares for a request that is in no final block");

    // At start-up a key node compares the last block that it saw finalized with the ledger's.
    scene.inflict(&crashes).await;
    let seen = scene.net().rpc().final_header(block).await.unwrap().id();
    let seen = serde_json::to_vec(&(seen, Digest::of(&serde_json::to_vec(&seen).unwrap()))).unwrap();
    for node in scene.net().plan().nodes_of(Role::Key) {
        std::fs::write(node.data_dir().join("finalized.json"), &seen).unwrap();
    }
    scene.heal(&crashes).await;
    let new = scene.user.compute(200, 5).await;
    tokio::join!(scene.user.read(old), scene.user.read(new));
    scene.finish(&[new]).await;
}
