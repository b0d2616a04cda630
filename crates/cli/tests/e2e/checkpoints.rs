//! How an operator submits checkpoints, and what it makes of those that the ledger has.

use alloy_primitives::U256;
use veilpay_chain::{Sender, Tag, Tx};
use veilpay_localnet::{NodeId, Options};
use veilpay_node::Peer;
use veilpay_protocol::{
    B256, BatchId, Operation, Signature, Tier,
    abi::Checkpoints::{SignedCheckpoint, recordCall, rootOfCall},
    checkpoint::Endorsement,
    wire::{AskEndorsements, AskProofs},
};

use crate::support::{
    calculator::Calculator,
    network::{PATIENCE, TestNet, eventually},
};

const OPERATOR: NodeId = NodeId::operator(0);

#[tokio::test(flavor = "multi_thread")]
async fn a_handle_is_proved_by_its_third_batch_if_only_that_is_recorded() {
    let net = TestNet::start(Options::small()).await;
    let calculator = Calculator::deploy(&net).await;
    let others = [1, 2, 3].map(NodeId::operator);
    others.into_iter().for_each(|id| net.kill(id));
    let peer = Peer::new(net.plan().node(OPERATOR).direct_url());
    let mut complete = Vec::new();
    for _ in 0..4 {
        let (block, handles) = calculator.run(&[Operation::Constant(1)]).await.unwrap();
        let ask = AskEndorsements(vec![BatchId::new(block, Tier::Covered)]);
        let own = eventually("it is complete", async || peer.call(&ask, PATIENCE).await.ok()?.pop()).await;
        complete.push((own, handles[0]));
    }

    let (Endorsement { batch, root, .. }, handle) = complete[2];
    let signatures = Signature::concatenate(others.map(|id| {
        let signer = net.identity(id);
        (signer.address(), Endorsement::sign(net.network(), signer, batch, root).signature)
    }));
    let record = recordCall { checkpoints: vec![SignedCheckpoint { batch: batch.0, root, signatures }] };
    calculator.sender.send(Tx::call(net.network().contracts.checkpoints, &record)).await.unwrap();
    eventually("the proof leads to the checkpoint", async || {
        let proof = peer.call(&AskProofs(vec![handle]), PATIENCE).await.ok()?.pop()??;
        (proof.batch == batch && proof.root(handle) == root).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_cannot_afford_a_whole_backlog_of_checkpoints_records_what_it_can() {
    let net = TestNet::start(Options { operators: 1, operator_quorum: 1, ..Options::small() }).await;
    let calculator = Calculator::deploy(&net).await;
    net.kill(OPERATOR);
    let mut blocks = Vec::new();
    for value in 0..16 {
        blocks.push(calculator.run(&[Operation::Constant(value)]).await.unwrap().0);
    }

    // It is left with enough to offer the fee for a few checkpoints at once.
    let account = Sender::new(net.watcher(), net.identity(OPERATOR).clone().into());
    let balance = async || net.rpc().balance(account.address(), Tag::Latest).await.unwrap();
    let give = async |wei| {
        let sent = account.send(Tx::transfer(calculator.owner.address(), wei).gas(21_000)).await;
        sent.unwrap().finalized().await.unwrap();
    };
    let before = balance().await;
    give(U256::ZERO).await;
    let fee_of_transfer = before - balance().await;
    give(balance().await - fee_of_transfer * U256::from(30)).await;

    net.start(OPERATOR).unwrap();
    let call = rootOfCall { batch: BatchId::new(blocks[0], Tier::Covered).0 };
    eventually("the oldest is recorded", async || {
        let root = net.rpc().call(net.network().contracts.checkpoints, &call, Tag::Latest).await.unwrap();
        (root != B256::ZERO).then_some(())
    })
    .await;
}
