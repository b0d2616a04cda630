//! Fronts that run on their own, before some nodes of a network that knows nothing of them.

use veilpay_adversary::{Behaviour, FrontArgs, Witness, run_front};
use veilpay_checker::{History, Recorder, check};
use veilpay_localnet::{NodeId, Options, Plan};
use veilpay_node::CancellationToken;

use crate::scene::{User, eventually, is_recorded};

#[tokio::test(flavor = "multi_thread")]
async fn their_records_merge_into_the_history_which_says_what_nobody_watched() {
    let dir = tempfile::tempdir().unwrap();
    let history = dir.path().join("history");
    let mut plan = Plan::new(dir.path().join("net"), Options::small()).unwrap();
    let guarded =
        [(NodeId::operator(2), vec![Behaviour::Lie]), (NodeId::key(1), vec![])].map(|(id, behave)| {
            let (public, private) = (plan.node(id).listen, plan.free_address().unwrap());
            plan.node_mut(id).listen = private;
            FrontArgs {
                listen: public,
                node: plan.node(id).direct_url(),
                network: plan.network_file(),
                identity: plan.node(id).identity_file(),
                history: history.clone(),
                ledger: None,
                ledger_listen: None,
                behave,
                after_s: 0,
                for_s: None,
                clock_error_ms: 0,
            }
        });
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

    let verdict = check(&History::load(&history).unwrap());
    assert!(verdict.is_clean() && verdict.checked.shares == 1, "{verdict}");
    assert!(verdict.dissent.keys().eq(&[2]), "{verdict}");
    assert!(verdict.not_checked[0].starts_with("3 operators had no front"), "{verdict}");
    assert_eq!(verdict.not_checked.len(), 2, "{verdict}");
}
