use alloy_primitives::B256;
use veilpay_chain::{FollowError, Start, Tag, follow_logs};
use veilpay_protocol::BlockId;

use crate::harness::{Bench, Notes, deploy_echo, eventually, note};

#[tokio::test(flavor = "multi_thread")]
async fn following_goes_on_after_a_silent_cut_and_misses_nothing() {
    let bench = Bench::start().await;
    let sender = bench.sender().await;
    let echo = deploy_echo(&sender).await;
    let mut notes = Notes::follow(&bench.rpc, echo);
    notes.final_through(1).await;

    bench.cut();
    let pending = sender.send(note(echo, 7)).await.unwrap();
    bench.heal();

    let block = eventually(pending.finalized()).await.unwrap().block;
    assert_eq!(notes.final_through(block.number).await, [7]);
    while !notes.updates.caught_up() {
        eventually(notes.updates.recv()).await.unwrap().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_remembers_another_finalized_block_is_stopped() {
    let bench = Bench::start().await;
    let remembered =
        BlockId { hash: B256::repeat_byte(9), ..bench.rpc.header(Tag::Finalized).await.unwrap().id() };
    let mut updates = follow_logs(bench.rpc.clone(), |_| true, Start::After(remembered));

    let first = eventually(updates.recv()).await.unwrap();
    assert!(matches!(first, Err(FollowError::FinalityViolated { ours, .. }) if ours == remembered));
    assert!(eventually(updates.recv()).await.is_none());
}
