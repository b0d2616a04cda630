//! How an operator submits checkpoints, and what it makes of those that the ledger has.

use std::fs;

use alloy_primitives::U256;
use veilpay_chain::{Sender, Tag, Tx};
use veilpay_localnet::{NodeId, Options, Role};
use veilpay_node::Peer;
use veilpay_protocol::{
    B256, BatchId, Operation, Signature, Tier,
    abi::Checkpoints::{SignedCheckpoint, recordCall},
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

    let (Endorsement { batch, block_hash, root, .. }, handle) = complete[2];
    let signatures = Signature::concatenate(others.map(|id| {
        let signer = net.identity(id);
        (signer.address(), Endorsement::sign(net.network(), signer, batch, block_hash, root).signature)
    }));
    let record = recordCall {
        checkpoints: vec![SignedCheckpoint { batch: batch.0, blockHash: block_hash, root, signatures }],
    };
    calculator.sender.send(Tx::call(net.network().contracts.checkpoints, &record)).await.unwrap();
    eventually("the proof leads to the checkpoint", async || {
        let proof = peer.call(&AskProofs(vec![handle]), PATIENCE).await.ok()?.pop()??;
        (proof.batch == batch && proof.root(handle) == root).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checkpoints_of_lost_blocks_harm_no_network_whose_ledger_was_restored() {
    const LOST_BLOCKS: u64 = 300;
    let net = TestNet::start(Options::small()).await;
    let (calculator, checkpoints) = (Calculator::deploy(&net).await, net.network().contracts.checkpoints);
    let data = net.plan().node(NodeId::LEDGER).data_dir();
    let followers: Vec<_> =
        net.plan().nodes().map(|node| node.id).filter(|id| id.role != Role::Ledger).collect();
    let start_followers_on_empty_folders = async || {
        followers.iter().for_each(|&id| net.wipe(id).and_then(|()| net.start(id)).unwrap());
        for &id in &followers {
            net.wait_ready(id).await.unwrap();
        }
    };
    followers.iter().for_each(|&id| net.kill(id));
    let kept = net.rpc().header(Tag::Latest).await.unwrap().number;
    // The copy has all that this test's own sender has seen, which would otherwise halt.
    net.terminate(NodeId::LEDGER).await.unwrap();
    let backup = fs::read(data.join("blocks.log")).unwrap();

    net.wipe(NodeId::LEDGER).unwrap();
    fs::create_dir(&data).unwrap();
    fs::write(data.join("blocks.log"), backup).unwrap();
    fs::write(data.join("blocks.lost"), (kept + LOST_BLOCKS).to_string()).unwrap();
    net.start(NodeId::LEDGER).unwrap();
    net.wait_ready(NodeId::LEDGER).await.unwrap();
    start_followers_on_empty_folders().await;

    // What the operators would have signed for the lost blocks, which anyone may have kept.
    let sign = |batch: BatchId| {
        let (block_hash, root) = (B256::repeat_byte(2), B256::repeat_byte(1));
        let signatures = Signature::concatenate([1, 2, 3].map(|index| {
            let signer = net.identity(NodeId::operator(index));
            (signer.address(), Endorsement::sign(net.network(), signer, batch, block_hash, root).signature)
        }));
        SignedCheckpoint { batch: batch.0, blockHash: block_hash, root, signatures }
    };
    let tiers = |block| [Tier::Covered, Tier::BestEffort].map(|tier| sign(BatchId::new(block, tier)));
    let lost: Vec<_> = (kept + 1..=kept + LOST_BLOCKS).flat_map(tiers).collect();
    for some in lost.chunks(32) {
        let record = Tx::call(checkpoints, &recordCall { checkpoints: some.to_vec() });
        calculator.sender.send(record).await.unwrap().included().await.unwrap();
    }
    let (block, handles) = calculator.run(&[Operation::Constant(7)]).await.unwrap();
    assert!(block > kept + LOST_BLOCKS, "the height of a lost block has work again");
    let batch = BatchId::new(block, Tier::Covered);
    eventually("the new work is recorded", async || {
        net.rpc().root_of(checkpoints, batch, Tag::Finalized).await.ok().filter(|root| !root.is_zero())
    })
    .await;
    assert_eq!(calculator.read(&handles).await, [7]);

    start_followers_on_empty_folders().await;
    assert_eq!(calculator.read(&handles).await, [7]);
    assert!(followers.iter().all(|&id| net.exit_status(id).is_none()));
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
    let batch = BatchId::new(blocks[0], Tier::Covered);
    eventually("the oldest is recorded", async || {
        let root = net.rpc().root_of(net.network().contracts.checkpoints, batch, Tag::Latest).await.unwrap();
        (root != B256::ZERO).then_some(())
    })
    .await;
}

/// As after a restore that reuses a lost height, with no floor for nonces either: anyone can send such a checkpoint.
#[tokio::test(flavor = "multi_thread")]
async fn a_lost_blocks_checkpoint_for_a_height_that_has_other_work_halts_nobody() {
    let net = TestNet::start(Options::small()).await;
    let (calculator, checkpoints) = (Calculator::deploy(&net).await, net.network().contracts.checkpoints);
    let operators = [0, 1, 2, 3].map(NodeId::operator);
    operators[1..].iter().for_each(|&id| net.kill(id));
    let (block, handles) = calculator.run(&[Operation::Constant(7)]).await.unwrap();

    // Of these blocks some are final when the record lands, some are not, and some do not exist yet.
    let sign = |block| {
        let (batch, block_hash, root) =
            (BatchId::new(block, Tier::Covered), B256::repeat_byte(2), B256::repeat_byte(1));
        let signers = operators.map(|id| net.identity(id));
        let signed = signers.map(|it| {
            (it.address(), Endorsement::sign(net.network(), it, batch, block_hash, root).signature)
        });
        SignedCheckpoint {
            batch: batch.0,
            blockHash: block_hash,
            root,
            signatures: Signature::concatenate(signed),
        }
    };
    let record = recordCall { checkpoints: (block - 8..block + 24).map(sign).collect() };
    calculator.sender.send(Tx::call(checkpoints, &record)).await.unwrap().finalized().await.unwrap();

    for restarted in [&operators[1..], &operators] {
        restarted.iter().for_each(|&id| net.wipe(id).and_then(|()| net.start(id)).unwrap());
        assert_eq!(calculator.read(&handles).await, [7]);
        let root = eventually("the true root is recorded", async || {
            let root =
                net.rpc().root_of(checkpoints, BatchId::new(block, Tier::Covered), Tag::Finalized).await;
            root.ok().filter(|root| !root.is_zero())
        });
        assert_ne!(root.await, B256::repeat_byte(1));
        assert!(operators.iter().all(|&id| net.exit_status(id).is_none()));
    }
}
