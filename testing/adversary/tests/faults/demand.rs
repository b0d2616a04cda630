//! Whose wants make a real operator compute a value first.

use std::sync::Arc;

use futures::future::join_all;
use tokio::time::timeout;
use veilpay_localnet::{NodeId, Options, Pad, PadMode};
use veilpay_node::Peer;
use veilpay_protocol::Class;
use veilpay_protocol::stream::WantResults;
use veilpay_protocol::wire::AskVotes;
use veilpay_scenario::FaultKind::Kill;

use crate::scene::{PATIENCE, Scene, Sum, each, eventually};

/// Each takes the one slot two seconds.
const OLDER_SUMS: u64 = 40;
const ADDITIONS: u32 = 4;

#[tokio::test(flavor = "multi_thread")]
async fn a_strangers_want_puts_nothing_first_and_a_gateways_does_and_then_both_get_the_vote() {
    let pad = Pad { mode: PadMode::Wait, slots: 1, add_ms: 500.0, ..Options::small().pad };
    let options = Options { pad, ..Options::small() };
    let gateways = each(NodeId::gateway, 0..options.gateways, Kill);
    let scene = Scene::start(options, &gateways).await;
    let older = join_all((0..OLDER_SUMS).map(|amount| scene.user.compute(amount, ADDITIONS))).await;
    let newest = scene.user.compute(7, ADDITIONS).await;

    // The test takes a gateway's seat.
    scene.inflict(&gateways).await;
    let (net, id) = (scene.net(), NodeId::operator(0));
    let operator = Peer::new(net.plan().node(id).direct_url());
    let want = async |caller: &Peer| {
        let (outbox, inbox) = caller.subscribe::<WantResults>(Class::Covered).await.unwrap();
        assert!(outbox.send(WantResults { add: vec![vec![newest.handle]], cancel: Vec::new() }).await);
        (outbox, inbox)
    };
    let mut streams = vec![want(&operator).await];
    let computed = async |sums: &[Sum]| {
        let handles = sums.iter().map(|sum| sum.handle).collect();
        operator.call(&AskVotes(handles), PATIENCE).await.unwrap().votes.len()
    };
    let before = computed(&older).await;
    eventually("three more sums are done", async || computed(&older).await >= before + 3).await;
    assert_eq!(computed(&[newest]).await, 0, "a stranger's want made a demand");

    let gateway = Arc::new(net.identity(NodeId::gateway(0)).clone());
    streams.push(
        want(&operator.clone().calling_as(net.network().clone(), gateway, net.identity(id).address())).await,
    );
    for (_, inbox) in &mut streams {
        let push = timeout(PATIENCE, inbox.recv()).await.unwrap();
        assert!(matches!(&push, Some(it) if it.votes[0].handle == newest.handle), "{push:?}");
    }
    assert!(computed(&older).await < older.len(), "it waited for the whole backlog");
}
