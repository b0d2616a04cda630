//! Nodes that do their worst without ever lying.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use veilpay_client::{Error, FIRST_TURN_TIMEOUT};
use veilpay_keynode::{Stats, Status};
use veilpay_localnet::{NodeId, Options};
use veilpay_node::Peer;
use veilpay_protocol::wire::AskVotes;
use veilpay_scenario::FaultKind::{Pester, Stall};

use crate::scene::{PATIENCE, Scene, eventually};

async fn stats(key_node: &Peer) -> Stats {
    serde_json::from_slice::<Status>(&key_node.get("/v1/status", PATIENCE).await.unwrap()).unwrap().stats
}

/// How many answers a key node has given out, repeats included.
pub async fn released(key_node: &Peer) -> u64 {
    stats(key_node).await.released
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stalling_gateway_reports_progress_and_passes_nothing_on() {
    let faults = [(NodeId::gateway(0), Stall)];
    let scene = Scene::start(Options { gateways: 1, ..Options::small() }, &faults).await;
    let sum = scene.user.compute(100, 5).await;
    scene.inflict(&faults).await;

    // A client that has heard nothing blames the gateway, and one that has a line names its stage.
    eventually("the client is told of progress", async || {
        let error = scene.user.read_within(sum, Duration::from_secs(5)).await.unwrap_err();
        matches!(error, Error::NotFinal | Error::Computing)
    })
    .await;
    let (gateway, asked) = (Peer::new(&scene.net().network().gateways[0].url), Instant::now());
    gateway.get(&format!("/v1/handles/{}", sum.handle), PATIENCE).await.unwrap();
    assert!(asked.elapsed() > FIRST_TURN_TIMEOUT.mul_f64(0.9));
    assert_eq!(stats(&Peer::new(&scene.net().network().key_nodes[0].url)).await.asked, 0);

    // A repair ends the calls that it kept, so a reader who was waiting is served.
    let repair = async {
        sleep(Duration::from_secs(1)).await;
        scene.heal(&faults).await;
    };
    tokio::join!(scene.user.read(sum), repair);
    scene.finish(&[sum]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pesterer_withholds_and_has_its_peers_answer_old_requests_again_and_again() {
    let faults = [(NodeId::operator(0), Pester)];
    let scene = Scene::start(Options::small(), &faults).await;
    let sum = scene.user.compute(100, 5).await;
    scene.user.read(sum).await;
    scene.inflict(&faults).await;

    let network = scene.net().network();
    for key_node in network.key_nodes.iter().map(|node| Peer::new(&node.url)) {
        eventually("one request is answered 100 times", async || released(&key_node).await > 100).await;
    }
    let (pesterer, votes) = (Peer::new(&network.operators[0].url), AskVotes(vec![sum.handle]));
    assert!(pesterer.call(&votes, Duration::from_secs(1)).await.is_err());
    scene.user.read(sum).await;

    scene.heal(&faults).await;
    assert_eq!(pesterer.call(&votes, PATIENCE).await.unwrap().votes.len(), 1);
    scene.finish(&[sum]).await;
}
