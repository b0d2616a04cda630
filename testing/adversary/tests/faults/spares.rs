//! Spares take the seats of liars, and of the silent once a seventh has died.

use std::collections::BTreeSet;

use veilpay_chain::Tag;
use veilpay_localnet::{NodeId, Options};
use veilpay_protocol::Network;
use veilpay_scenario::FaultKind::{Kill, Lie, Withhold};

use crate::scene::{Scene, each, eventually};

async fn sitting(scene: &Scene) -> Network {
    scene.net().rpc().sitting_with_urls(scene.net().network(), Tag::Finalized, |_| true).await.unwrap()
}

async fn reseated(scene: &Scene) -> BTreeSet<usize> {
    scene.net().network().reseated(&sitting(scene).await).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_liar_and_then_a_withholder_and_a_dead_operator_lose_their_seats_and_nobody_else_does() {
    let options = Options { operators: 10, operator_quorum: 7, ..Options::small() };
    let (liar, mut others) = (each(NodeId::operator, [1], Lie), each(NodeId::operator, [4, 5, 6], Withhold));
    others.push((NodeId::operator(0), Kill));
    let scene = Scene::start_with_spares(options, &[&liar[..], &others].concat(), 3).await;
    let mut sums = vec![scene.user.compute(100, 5).await];

    scene.inflict(&liar).await;
    eventually("the liar has lost its seat", async || {
        sums.push(scene.user.compute(200, 5).await);
        scene.user.read(sums[sums.len() - 1]).await;
        !reseated(&scene).await.is_empty()
    })
    .await;
    assert_eq!(reseated(&scene).await, [1].into());
    assert_eq!(sitting(&scene).await.spares.len(), 2, "a liar does not return as a spare");

    // Six of ten are left, and seven are needed.
    scene.inflict(&others).await;
    sums.push(scene.user.compute(300, 5).await);
    scene.user.read(sums[sums.len() - 1]).await;
    scene.user.read(sums[0]).await;
    let gone = reseated(&scene).await;
    assert!(gone.len() > 1 && gone.is_subset(&[0, 1, 4, 5, 6].into()), "{gone:?}");
    scene.finish(&sums).await;
}
