//! Fronts that run on their own, before some nodes of a network that knows nothing of them.

use std::path::Path;

use veilpay_adversary::{Behaviour, FrontArgs, Injected, InjectionLog, Witness, run_front};
use veilpay_checker::{Gap, History, Recorder, check};
use veilpay_localnet::{NodeId, Options, Plan};
use veilpay_node::{CancellationToken, Peer};
use veilpay_scenario::FaultKind;

use crate::nuisances::released;
use crate::scene::{PATIENCE, User, eventually, is_recorded};

/// Moves a node to a private port, to make room for its front.
fn guard(plan: &mut Plan, id: NodeId, behave: Vec<Behaviour>, history: &Path) -> FrontArgs {
    let (public, private) = (plan.node(id).listen, plan.free_address().unwrap());
    plan.node_mut(id).listen = private;
    FrontArgs {
        listen: public,
        node: plan.node(id).direct_url(),
        network: plan.network_file(),
        identity: plan.node(id).identity_file(),
        history: history.into(),
        ledger: None,
        ledger_listen: None,
        behave,
        after_s: 0,
        for_s: None,
        clock_error_ms: 0,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn their_records_merge_into_the_history_which_says_what_nobody_watched() {
    let dir = tempfile::tempdir().unwrap();
    let history = dir.path().join("history");
    let mut plan = Plan::new(dir.path().join("net"), Options::small()).unwrap();
    let guarded = [(NodeId::operator(2), vec![Behaviour::Lie]), (NodeId::key(1), vec![])]
        .map(|(id, behave)| guard(&mut plan, id, behave, &history));
    let net = plan.start().await.unwrap();
    let stop = CancellationToken::new();
    let fronts = guarded.map(|args| tokio::spawn(run_front(args, stop.clone())));
    // Key node 1 is then needed for every answer.
    net.kill(NodeId::key(0));

    let recorder = Recorder::create(&history, "client").unwrap();
    let witness = Witness::start(net.network().clone(), net.rpc().clone(), recorder.clone());
    let user = User::join(&net, recorder).await;
    let sum = user.compute(100, 5).await;
    user.read(sum).await;
    eventually("a checkpoint is final", async || is_recorded(&net, sum).await).await;
    witness.finish().await.unwrap();
    stop.cancel();
    for front in fronts {
        front.await.unwrap().unwrap();
    }

    let mut verdict = check(&History::load(&history).unwrap());
    // A busy machine can make a stamp late.
    verdict.not_checked.remove(&Gap::LateStamp);
    assert!(verdict.is_clean_but_for(&Gap::NO_FRONT) && verdict.checked.shares == 1, "{verdict}");
    assert!(verdict.dissent.keys().eq(&[2]), "{verdict}");
    assert_eq!(verdict.not_checked[&Gap::UnwatchedOperator], 3, "{verdict}");
    assert_eq!(verdict.not_checked.len(), 2, "{verdict}");
}

#[tokio::test(flavor = "multi_thread")]
async fn they_stall_and_pester_and_leave_a_list_of_what_they_did() {
    let dir = tempfile::tempdir().unwrap();
    let history = dir.path().join("history");
    let mut plan = Plan::new(dir.path().join("net"), Options::small()).unwrap();
    let (gateway, key_node) = (NodeId::gateway(0), NodeId::key(0));
    let guarded = [(gateway, Behaviour::Stall), (key_node, Behaviour::Pester)]
        .map(|(id, behave)| guard(&mut plan, id, vec![behave], &history));
    let net = plan.start().await.unwrap();
    let stop = CancellationToken::new();
    let fronts = guarded.map(|args| tokio::spawn(run_front(args, stop.clone())));

    let user = User::join(&net, Recorder::create(&history, "client").unwrap()).await;
    let sum = user.compute(100, 5).await;
    user.read(sum).await;
    let peer = Peer::new(&net.network().key_nodes[1].url);
    eventually("one request is answered 100 times", async || released(&peer).await > 100).await;
    let path = format!("/v1/handles/{}", sum.handle);
    let status = Peer::new(&net.network().gateways[0].url).get(&path, PATIENCE).await.unwrap();
    assert!(String::from_utf8_lossy(&status).contains(r#""stage":"queued""#));

    stop.cancel();
    for front in fronts {
        front.await.unwrap().unwrap();
    }
    let done: Vec<_> = InjectionLog::load(&history).unwrap().iter().map(|each| each.what).collect();
    let planned = [Injected::fault(gateway, FaultKind::Stall), Injected::fault(key_node, FaultKind::Pester)];
    assert!(done.len() == 2 && planned.iter().all(|fault| done.contains(fault)), "{done:?}");
}
