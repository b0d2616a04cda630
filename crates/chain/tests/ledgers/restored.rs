//! A restore of the ledger raises every account's nonce.

use veilpay_chain::Tag;

use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_sender_that_outlives_a_restore_lands_each_transaction_once() {
    let bench = Bench::start().await;
    let sender = bench.sender().await;
    let echo = deploy_echo(&sender).await;
    // No block is sealed now, so the restore finds this one in the pool.
    let bench = bench.restart(3_600_000).await;
    let before = sender.send(note(echo, 1)).await.unwrap();
    bench.mark_restored();
    let bench = bench.restart(50).await;
    let after = sender.send(note(echo, 2)).await.unwrap();
    for pending in [before, after] {
        assert!(eventually(pending.finalized()).await.unwrap().nonce > u32::MAX.into());
    }

    let next = eventually(sender.wait_for_earlier()).await.unwrap();
    assert_eq!(next, bench.rpc.nonce(sender.address(), Tag::Head).await.unwrap());
    let last = sender.send(note(echo, 3).nonce(next)).await.unwrap();
    let height = eventually(last.finalized()).await.unwrap().block.number;
    assert_eq!(Notes::follow(&bench.rpc, echo).final_through(height).await, [1, 2, 3]);
}
