//! Nodes that lie, with good signatures.

use std::collections::BTreeSet;

use futures::future::join_all;
use veilpay_keynode::{Attendance, Evidence, Status};
use veilpay_localnet::{NodeId, Options};
use veilpay_protocol::wire::MAX_ASK;
use veilpay_scenario::FaultKind::{Equivocate, Kill, Lie, Withhold};

use crate::scene::{A_WHILE, Scene, each, eventually, full, is_recorded};

#[tokio::test(flavor = "multi_thread")]
async fn six_colluding_operators_change_nothing_and_are_named_with_their_own_signatures() {
    let liars = BTreeSet::from([0, 3, 7, 11, 12, 19]);
    let faults = each(NodeId::operator, liars.clone(), Lie);
    let scene = Scene::start(full(), &faults).await;
    scene.inflict(&faults).await;

    let mut sums = Vec::new();
    eventually("a key node names all six", async || {
        sums.push(scene.user.compute(100, 5).await);
        scene.user.read(sums[sums.len() - 1]).await;
        scene.get::<Status>(NodeId::key(0), "/v1/status").await.liars == liars
    })
    .await;
    let evidence: Vec<Evidence> = scene.get(NodeId::key(0), "/v1/evidence").await;
    assert!(evidence.len() >= liars.len());
    for exhibit @ Evidence { operator, handle, voted, .. } in evidence {
        let accepted = scene.user.client.prove(handle, crate::scene::PATIENCE).await.unwrap().proof.digest;
        assert_eq!(exhibit.voter(scene.net().network()), Some(operator));
        assert_ne!(voted, accepted);
    }
    let verdict = scene.finish(&sums).await;
    assert!(verdict.dissent.keys().map(|&operator| usize::from(operator)).eq(liars), "{verdict}");
}

#[tokio::test(flavor = "multi_thread")]
async fn too_many_hostile_operators_stall_agreement_only_until_one_is_repaired() {
    let faults = [(NodeId::operator(0), Lie), (NodeId::operator(1), Withhold)];
    let scene = Scene::start(Options::small(), &faults).await;
    scene.inflict(&faults).await;
    let sum = scene.user.compute(100, 5).await;
    assert!(scene.user.read_within(sum, A_WHILE).await.unwrap_err().is_delay());
    // The honest nodes behind the two fronts could each have gathered a quorum, counting themselves.
    assert!(!is_recorded(scene.net(), sum).await);

    scene.heal(&faults[..1]).await;
    scene.user.read(sum).await;
    scene.finish(&[sum]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_counts_only_operators_whose_votes_arrive_and_agree() {
    let faults = [(NodeId::operator(0), Lie), (NodeId::operator(1), Withhold)];
    let scene = Scene::start(Options::small(), &faults).await;
    let status = async || {
        let mut command = tokio::process::Command::new(&scene.net().plan().options().binary);
        let ran = command.args(["status", "--network"]).arg(scene.net().plan().network_file()).output();
        let ran = ran.await.unwrap();
        (ran.status.success(), String::from_utf8(ran.stdout).unwrap())
    };
    scene.inflict(&faults[..1]).await;
    let sum = scene.user.compute(100, 5).await;
    scene.user.read(sum).await;
    let (is_working, text) = status().await;
    assert!(is_working && text.contains("3 of 4 ready") && text.contains("0 signs wrong votes"), "{text}");

    // Nothing is computed from here on.
    scene.inflict(&faults[1..]).await;
    eventually("the key nodes miss its votes", async || {
        let of = |index| scene.get::<Status>(NodeId::key(index), "/v1/status");
        join_all((0..4).map(of)).await.iter().all(|status| status.operators[1] == Attendance::Silent)
    })
    .await;
    let (is_working, text) = status().await;
    assert!(!is_working && text.contains("1 sends the key nodes no votes"), "{text}");

    scene.heal(&faults[1..]).await;
    let (is_working, text) = status().await;
    assert!(is_working, "{text}");
    scene.finish(&[sum]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn four_lying_key_nodes_are_named_and_passed_over() {
    let faults = [each(NodeId::key, 0..3, Lie), each(NodeId::key, [3], Equivocate)].concat();
    let scene = Scene::start(full(), &faults).await;
    let sum = scene.user.compute(100, 5).await;
    scene.inflict(&faults).await;
    eventually("the client names the three that always lie", async || {
        join_all((0..32).map(|_| scene.user.read(sum))).await;
        scene.user.client.lying_key_nodes().starts_with(&[0, 1, 2])
    })
    .await;
    assert!(scene.user.client.lying_key_nodes().iter().all(|&key_node| key_node <= 3));
    scene.finish(&[sum]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tampering_gateways_neither_deceive_a_client_nor_frame_a_key_node() {
    let (liar, honest) = ((NodeId::gateway(0), Lie), (NodeId::gateway(1), Kill));
    let scene = Scene::start(Options::small(), &[liar, honest]).await;
    let sum = scene.user.compute(100, 5).await;
    scene.inflict(&[liar, honest]).await;
    let repair = async {
        tokio::time::sleep(A_WHILE).await;
        scene.heal(&[honest]).await;
    };
    tokio::join!(join_all((0..64).map(|_| scene.user.read(sum))), repair);
    assert_eq!(scene.user.client.lying_key_nodes(), [0u8; 0]);
    scene.finish(&[sum]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn votes_for_handles_that_do_not_exist_fill_only_the_spammers_own_buffer() {
    let scene = Scene::start(Options::small(), &[]).await;
    scene.bed.saboteur().spam(0, true);
    let mut sums = Vec::new();
    for amount in 1..=4 {
        sums.push(scene.user.compute(amount, 5).await);
        scene.user.read(sums[sums.len() - 1]).await;
    }
    // By now the spammer has sent several buffers' worth, and the others a handful of votes.
    // It has a buffer of one batch.
    let buffer = MAX_ASK;
    for key_node in 0..4 {
        let held = scene.get::<Status>(NodeId::key(key_node), "/v1/status").await.stats.held_votes;
        assert!((buffer / 2..buffer + 100).contains(&held), "key node {key_node} holds {held} votes");
    }
    scene.finish(&sums).await;
}
