//! What key nodes' wants make a real operator compute first.

use std::sync::Arc;

use futures::future::join_all;
use tokio::time::timeout;
use veilpay_localnet::{NodeId, Options, Pad, PadMode};
use veilpay_node::Peer;
use veilpay_protocol::Class;
use veilpay_protocol::stream::{Results, WantResults};
use veilpay_protocol::wire::AskVotes;
use veilpay_scenario::FaultKind::Kill;

use crate::scene::{PATIENCE, Scene, Sum, each, eventually};

/// Each takes the one slot two seconds.
const OLDER_SUMS: u64 = 40;
const ADDITIONS: u32 = 4;

#[tokio::test(flavor = "multi_thread")]
async fn wants_that_stand_by_put_nothing_first_until_one_key_node_lacks_the_vote_and_then_all_get_it() {
    let pad = Pad { mode: PadMode::Wait, slots: 1, add_ms: 500.0, ..Options::small().pad };
    let options = Options { pad, ..Options::small() };
    let key_nodes = each(NodeId::key, 0..options.key_nodes, Kill);
    let scene = Scene::start(options, &key_nodes).await;
    let older = join_all((0..OLDER_SUMS).map(|amount| scene.user.compute(amount, ADDITIONS))).await;
    let newest = scene.user.compute(7, ADDITIONS).await;

    // The test takes the key nodes' seats.
    scene.inflict(&key_nodes).await;
    let (net, id) = (scene.net(), NodeId::operator(0));
    let operator = Peer::new(net.plan().node(id).direct_url());
    let mut streams = Vec::new();
    for &(key_node, _) in &key_nodes {
        let caller = Arc::new(net.identity(key_node).clone());
        let seat = operator.clone().calling_as(net.network().clone(), caller, net.identity(id).address());
        let (outbox, inbox) = seat.subscribe::<WantResults>(Class::Covered).await.unwrap();
        assert!(outbox.send(WantResults { stand_by: vec![newest.handle], ..WantResults::default() }).await);
        streams.push((outbox, inbox));
    }
    let computed = async |sums: &[Sum]| {
        let handles = sums.iter().map(|sum| sum.handle).collect();
        operator.call(&AskVotes(handles), PATIENCE).await.unwrap().votes.len()
    };
    let before = computed(&older).await;
    eventually("three more sums are done", async || computed(&older).await >= before + 3).await;
    assert_eq!(computed(&[newest]).await, 0, "wants that only stand by made a demand");

    assert!(streams[0].0.send(WantResults { add: vec![newest.handle], ..WantResults::default() }).await);
    for (_, inbox) in &mut streams {
        let push = timeout(PATIENCE, inbox.recv()).await.unwrap();
        assert!(matches!(&push, Some(Results::Votes(it)) if it.votes[0].handle == newest.handle), "{push:?}");
    }
    assert!(computed(&older).await < older.len(), "it waited for the whole backlog");
}
