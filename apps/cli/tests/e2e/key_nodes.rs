//! Key nodes, asked directly with no gateway between, against the real contracts.

use futures::future::join_all;
use veilpay_chain::Tag;
use veilpay_cipher::Combiner;
use veilpay_localnet::{Localnet, NodeId, Options};
use veilpay_node::Peer;
use veilpay_protocol::permit::SignedPermit;
use veilpay_protocol::shares::{AskShares, Refused, ShareAsk, Warrant};
use veilpay_protocol::{Class, Handle, Read};

use crate::support::{
    calculator::Calculator,
    firm::{TestFirm, split},
    network::{PATIENCE, TestNet, eventually},
    shares::{Answer, open, outcome, true_ask},
};

/// More than a key node reads again at its start.
pub const BLOCKS_TO_FORGET: u64 = 70;

#[tokio::test(flavor = "multi_thread")]
async fn key_nodes_answer_directly_for_new_and_old_permanent_grants_and_for_no_revocable_one() {
    let net = TestNet::start(Options::small()).await;
    let mut firm = TestFirm::found(&net).await;
    let worker = firm.people[0].identity.clone();
    let calculator = Calculator {
        sender: veilpay_chain::Sender::new(net.watcher(), worker.clone()),
        owner: worker.clone(),
        ..Calculator::deploy(&net).await
    };
    let (_, revocable) = calculator.run(&[calculator.encrypt(5, 4).await]).await.unwrap();
    firm.pay_and_check(1).await;
    assert_eq!(calculator.read(&revocable).await, [5]);

    let payslip = firm.people[0].handles().await;
    let (gross, session) = (payslip[0], firm.client.session_of(&worker));
    let ask = |permit, handles: Vec<Handle>| {
        let read = Read { grants: vec![payslip.clone()], ..Read::new(handles) };
        true_ask(net.network(), Warrant::Permit { permit, read })
    };
    let own = *session.permit();
    let forged =
        SignedPermit { signature: firm.client.separate().session_of(&worker).permit().signature, ..own };
    let requests = [
        (own, vec![gross]),
        (own, revocable.clone()),
        (own, vec![gross, revocable[0]]),
        (forged, vec![gross]),
    ];
    let requests = join_all(requests.map(|(permit, handles)| ask(permit, handles))).await;

    let recent = answers_to_the_first_alone(&net, &requests).await;
    let finalized = async || net.rpc().header(Tag::Finalized).await.unwrap().number;
    let granted_at = recent[0].finalized;
    eventually("the grant is old", async || {
        (finalized().await > granted_at + BLOCKS_TO_FORGET).then_some(())
    })
    .await;
    net.kill(NodeId::key(0));
    net.start(NodeId::key(0)).unwrap();
    let answers = answers_to_the_first_alone(&net, &requests).await;
    assert!((granted_at + 1..=finalized().await).contains(&answers[0].finalized), "it asked the ledger");

    let combiner = Combiner::new(firm.client.public_keys(), net.network().key_nodes.threshold).unwrap();
    let expected = split(firm.people[0].salary.0 + firm.people[0].bonus.0, 0).gross.0;
    assert!(open(net.network(), &combiner, session.key(), &requests[0], &answers).unwrap()[0].is(expected));
}

/// Every key node's answer to the first request, once it has refused all the others.
async fn answers_to_the_first_alone(net: &Localnet, requests: &[ShareAsk]) -> Vec<Answer> {
    let block = net.rpc().header(Tag::Finalized).await.unwrap().number;
    let answer = async |url| {
        let peer = Peer::new(url);
        let ask = |ask| outcome(&peer, Class::Covered, block, ask);
        let mut outcomes = join_all(requests.iter().map(ask)).await;
        assert!(outcomes[1..].iter().all(|outcome| *outcome == Err(Refused::NotAllowed)), "{outcomes:?}");
        outcomes.swap_remove(0).unwrap()
    };
    join_all(net.network().key_nodes.iter().map(|node| answer(&node.url))).await
}

/// The kernel weighs two threads that are five steps of niceness apart as three to one, and starves neither.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn payslips_have_three_quarters_of_a_busy_key_node_and_covered_reads_keep_the_rest() {
    let net = TestNet::start(Options::small()).await;
    let pid = net.pid(NodeId::key(0)).unwrap();
    let niceness_of = |name: &str| -> Vec<i32> {
        let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap();
        let stats = threads.filter_map(|it| std::fs::read_to_string(it.ok()?.path().join("stat")).ok());
        let niceness = |stat: String| stat.split_once(name)?.1.split_whitespace().nth(16)?.parse().ok();
        stats.filter_map(niceness).collect()
    };
    let (node, identity) = (&net.network().key_nodes[0], net.identity(NodeId::gateway(0)).clone());
    let peer = Peer::new(&node.url).calling_as(net.network().clone(), identity.into(), node.address);
    eventually("each class has threads, and the covered ones give way", async || {
        // Threads are started by work, and end when idle.
        for class in [Class::Awaited, Class::Covered] {
            peer.call(&AskShares::new(class, 0, []), PATIENCE).await.ok()?;
        }
        let own = niceness_of("(veilpay)")[0];
        let [awaited, covered] = ["(seal-awaited)", "(seal-covered)"].map(niceness_of);
        let are_at =
            |all: Vec<i32>, niceness: i32| !all.is_empty() && all.iter().all(|&it| it == niceness.min(19));
        (are_at(awaited, own) && are_at(covered, own + 5)).then_some(())
    })
    .await;
}
