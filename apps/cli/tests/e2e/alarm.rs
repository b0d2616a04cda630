//! What nodes do when the ledger contradicts what they know.

use std::fs;

use veilpay_chain::{Tag, Tx};
use veilpay_localnet::{NodeId, Options, Registrar, Role};
use veilpay_node::{Peer, http};
use veilpay_protocol::{
    B256, Operation, Signature, Tier,
    abi::Checkpoints::{SignedCheckpoint, recordCall},
    checkpoint::{BatchId, Endorsement},
    wire::AskEndorsements,
};

use crate::support::{
    calculator::Calculator,
    network::{PATIENCE, TestNet, eventually},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_rewrites_finalized_blocks_halts_every_node_with_an_alarm() {
    let net = TestNet::start(Options::small()).await;
    // With no other replica, and its witness lost too, it starts a different chain under the same name.
    net.wipe(NodeId::LEDGER).unwrap();
    fs::remove_dir_all(net.plan().witness_dir()).unwrap();
    net.start(NodeId::LEDGER).unwrap();

    for node in net.plan().nodes().filter(|node| node.id.role != Role::Ledger) {
        let status = eventually(&format!("{} halts", node.id), async || net.exit_status(node.id)).await;
        let log = fs::read_to_string(node.log_file()).unwrap();
        assert_eq!(status.code(), Some(7), "{log}");
        assert!(log.contains(r#""alarm":true"#), "{log}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_registrar_halts_with_an_alarm_too() {
    let net = TestNet::start(Options { registrar: Registrar::OnRequest, ..Options::small() }).await;
    net.wipe(NodeId::LEDGER).unwrap();
    fs::remove_dir_all(net.plan().witness_dir()).unwrap();
    net.start(NodeId::LEDGER).unwrap();

    let log = net.plan().dir().join("registrar/node.log");
    let url = format!("{}/healthz", net.network().registrar_url.as_ref().unwrap());
    eventually("the registrar halts", async || http::client().get(&url).send().await.err()).await;
    assert!(fs::read_to_string(log).unwrap().contains(r#""alarm":true"#));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_halts_with_an_alarm_if_a_checkpoint_contradicts_its_own_results() {
    let net = TestNet::start(Options::small()).await;
    let (honest, others) = (net.plan().node(NodeId::operator(0)), [1, 2, 3].map(NodeId::operator));
    let calculator = Calculator::deploy(&net).await;
    others.into_iter().for_each(|id| net.kill(id));
    let (block, _) = calculator.run(&[Operation::Constant(1)]).await.unwrap();
    let ask = AskEndorsements([Tier::Covered, Tier::BestEffort].map(|tier| BatchId::new(block, tier)).into());
    let peer = Peer::new(honest.direct_url());
    let Endorsement { batch, block_hash, .. } =
        eventually("it has a root of its own", async || peer.call(&ask, PATIENCE).await.ok()?.pop()).await;

    let root = B256::repeat_byte(1);
    let signatures = Signature::concatenate(others.map(|id| {
        let signer = net.identity(id);
        (signer.address(), Endorsement::sign(net.network(), signer, batch, block_hash, root).signature)
    }));
    let record = recordCall {
        checkpoints: vec![SignedCheckpoint { batch: batch.0, blockHash: block_hash, root, signatures }],
    };
    let sent = calculator.sender.send(Tx::call(net.network().contracts.checkpoints, &record)).await;
    sent.unwrap().included().await.unwrap();

    let status = eventually("the operator halts", async || net.exit_status(honest.id)).await;
    let log = fs::read_to_string(honest.log_file()).unwrap();
    assert_eq!(status.code(), Some(7), "{log}");
    assert!(log.contains(r#""alarm":true"#) && log.contains(&format!("checkpoint of {batch}")), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_halts_if_final_blocks_after_its_last_checkpoint_were_lost_while_it_was_down() {
    let net = TestNet::start(Options::small()).await;
    let (operator, calculator) = (net.plan().node(NodeId::operator(0)), Calculator::deploy(&net).await);
    let peer = Peer::new(operator.direct_url());
    let compute_for_good = async |value| {
        let (block, _) = calculator.run(&[Operation::Constant(value)]).await.unwrap();
        let ask = AskEndorsements(vec![BatchId::new(block, Tier::Covered)]);
        eventually("it has stored the block", async || peer.call(&ask, PATIENCE).await.ok()?.pop()).await;
    };
    // Without a quorum, this block gets no checkpoint.
    (1..4).for_each(|index| net.kill(NodeId::operator(index)));
    compute_for_good(1).await;
    let data = net.plan().node(NodeId::LEDGER).data_dir();
    net.terminate(NodeId::LEDGER).await.unwrap();
    let backup = fs::read(data.join("blocks.log")).unwrap();
    net.start(NodeId::LEDGER).unwrap();
    net.wait_ready(NodeId::LEDGER).await.unwrap();
    compute_for_good(2).await;

    net.terminate(operator.id).await.unwrap();
    let reached = net.rpc().header(Tag::Latest).await.unwrap().number;
    net.wipe(NodeId::LEDGER).unwrap();
    fs::write(net.plan().dir().join("blocks.log"), backup).unwrap();
    let restore = format!("ledger restore --from . --data {} --reached {reached}", data.display());
    crate::support::command::veilpay(net.plan().dir(), &restore).await.succeeded();
    net.start(NodeId::LEDGER).unwrap();
    net.start(operator.id).unwrap();
    let ended = eventually("the operator halts or serves", async || match net.exit_status(operator.id) {
        Some(status) => Some(status.code()),
        None => peer.get("/readyz", PATIENCE).await.ok().map(|_| None),
    });
    assert_eq!(ended.await, Some(7), "it serves the results of a lost block");
}
