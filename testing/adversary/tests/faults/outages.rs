//! Nodes that are down, cut off or late.

use tokio::time::sleep;
use veilpay_client::Error;
use veilpay_localnet::{NodeId, Options};
use veilpay_scenario::FaultKind::{Cut, Kill, Late, Pause, Slow, Withhold};

use crate::scene::{A_WHILE, Scene, each, full, is_recorded};

#[tokio::test(flavor = "multi_thread")]
async fn with_seven_operators_down_checkpointed_handles_stay_readable_and_the_rest_wait() {
    let faults = [
        each(NodeId::operator, 0..3, Kill),
        each(NodeId::operator, 3..5, Cut),
        each(NodeId::operator, 5..7, Pause),
    ]
    .concat();
    let scene = Scene::start(full(), &faults).await;
    let old = scene.user.compute(100, 5).await;
    scene.recorded(old).await;

    scene.inflict(&faults).await;
    let new = scene.user.compute(200, 5).await;
    scene.user.read(old).await;
    assert!(scene.user.read_within(new, A_WHILE).await.unwrap_err().is_delay());
    assert!(!is_recorded(scene.net(), new).await);

    scene.heal(&faults).await;
    scene.user.read(new).await;
    scene.finish(&[new]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_five_key_nodes_down_a_request_waits_and_is_answered_when_one_returns() {
    let faults = [
        each(NodeId::key, 0..2, Kill),
        vec![(NodeId::key(2), Cut), (NodeId::key(3), Pause), (NodeId::key(4), Withhold)],
    ]
    .concat();
    let scene = Scene::start(full(), &faults).await;
    let sum = scene.user.compute(100, 5).await;
    scene.inflict(&faults).await;
    assert!(scene.user.read_within(sum, A_WHILE).await.is_err_and(|error: Error| error.is_delay()));

    let repair = async {
        sleep(A_WHILE).await;
        scene.heal(&faults[..1]).await;
    };
    tokio::join!(scene.user.read(sum), repair);
    scene.finish(&[sum]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_nodes_still_make_up_a_quorum() {
    let roles: [fn(usize) -> NodeId; 3] = [NodeId::operator, NodeId::key, NodeId::gateway];
    let faults: Vec<_> = roles.into_iter().flat_map(|node| [(node(0), Kill), (node(1), Slow)]).collect();
    let scene = Scene::start(Options { block_ms: 1000, ..Options::small() }, &faults).await;
    scene.inflict(&faults).await;
    let sum = scene.user.compute(100, 5).await;
    scene.user.read(sum).await;
    scene.finish(&[sum]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_that_are_all_late_still_record_checkpoints() {
    let faults = [each(NodeId::operator, 0..3, Late), each(NodeId::operator, [3], Withhold)].concat();
    let scene = Scene::start(Options { gateways: 1, ..Options::small() }, &faults).await;
    scene.inflict(&faults).await;
    let sum = scene.user.compute(100, 5).await;
    scene.recorded(sum).await;
    scene.user.read(sum).await;
    scene.finish(&[sum]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_outlast_a_ledger_that_is_killed_paused_or_cut_off() {
    let faults = [Kill, Pause, Cut].map(|kind| (NodeId::LEDGER, kind));
    let scene = Scene::start(Options::small(), &faults).await;
    let mut sums = Vec::new();
    for fault in faults {
        let sum = scene.user.compute(100, 5).await;
        let outage = async {
            sleep(A_WHILE / 20).await;
            scene.inflict(&[fault]).await;
            sleep(A_WHILE / 2).await;
            scene.heal(&[fault]).await;
        };
        tokio::join!(scene.user.read(sum), outage);
        sums.push(sum);
    }
    scene.finish(&sums).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_goes_silent_is_left_for_another() {
    let faults = [(NodeId::gateway(0), Cut), (NodeId::gateway(1), Pause), (NodeId::gateway(2), Withhold)];
    let scene = Scene::start(Options { gateways: 4, ..Options::small() }, &faults).await;
    let sum = scene.user.compute(100, 5).await;
    scene.inflict(&faults).await;
    futures::future::join_all((0..16).map(|_| scene.user.read(sum))).await;
    scene.finish(&[sum]).await;
}
