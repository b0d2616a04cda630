//! The order in which checkpoints go to the ledger.

use std::collections::BTreeSet;

use veilpay_protocol::checkpoint::Endorsement;
use veilpay_protocol::{
    B256, BatchId, Block, BlockId, ChainUpdate, Committee, Identity, Network, OperatorInfo, Tier,
};
use veilpay_scheduler::{CompleteBatch, Recording};

#[test]
fn a_payments_checkpoint_is_submitted_ahead_of_any_number_of_older_ones_of_junk() {
    let identity = Identity::from_secret(&[1; 32]).unwrap();
    let operator = OperatorInfo { address: identity.address(), url: String::new() };
    let network = Network { operators: Committee::new(1, vec![operator]), ..Network::default() };
    let (mut recording, hash) = (Recording::new(&network, 0, None), B256::repeat_byte(1));
    for (number, tier) in (1..100).map(|number| (number, Tier::BestEffort)).chain([(100, Tier::Covered)]) {
        let batch = CompleteBatch { block: BlockId { number, hash }, tier, root: hash, record: None };
        recording.completed(batch);
        assert!(recording.endorsed(0, Endorsement::sign(&network, &identity, batch.id(), hash, hash)));
    }
    let mut next = || {
        recording.take_submissions(&network, 1).iter().map(|it| BatchId(it.batch).block()).collect::<Vec<_>>()
    };
    assert_eq!([next(), next(), next()], [[100], [1], [2]]);
}

/// Operator 0 of three gathers. The second answers so many blocks late, and the third never. Gives the longest lag.
fn lag_with_a_peer_late_by(late_blocks: u64) -> u64 {
    let identities = [1, 2, 3].map(|byte| Identity::from_secret(&[byte; 32]).unwrap());
    let operators = identities.iter().map(|it| OperatorInfo { address: it.address(), url: String::new() });
    let network = Network { operators: Committee::new(2, operators.collect()), ..Network::default() };
    let (mut recording, hash) = (Recording::new(&network, 0, None), B256::repeat_byte(1));
    let (mut calls, mut submitted, mut longest_lag) = (Vec::new(), BTreeSet::new(), 0);
    for number in 1..300 {
        let block = Block { number, hash, parent: hash, timestamp: 0, events: Vec::new() };
        recording.apply(&ChainUpdate::Commit(block.into()));
        recording.completed(CompleteBatch {
            block: BlockId { number, hash },
            tier: Tier::Covered,
            root: hash,
            record: None,
        });
        for (peer, delay) in [0, late_blocks, 1_000].into_iter().enumerate() {
            calls.extend(recording.next_call(peer).map(|batches| (number + delay, peer, batches)));
        }
        for (_, peer, batches) in calls.extract_if(.., |call| call.0 <= number) {
            for &batch in &batches {
                assert!(
                    recording
                        .endorsed(peer, Endorsement::sign(&network, &identities[peer], batch, hash, hash))
                );
            }
            recording.end_call(peer, &batches);
        }
        submitted.extend(
            recording.take_submissions(&network, usize::MAX).iter().map(|it| BatchId(it.batch).block()),
        );
        longest_lag = longest_lag.max(number + 1 - (1..).find(|block| !submitted.contains(block)).unwrap());
    }
    assert_eq!(calls.iter().filter(|call| call.1 == 2).count(), 8, "calls pile up at a silent peer");
    longest_lag
}

#[test]
fn a_late_peer_that_the_quorum_needs_delays_checkpoints_by_little_more_than_it_is_late() {
    // Two blocks are this operator's turn. Calls one after another would lag by twice the lateness.
    assert!(lag_with_a_peer_late_by(9) <= 2 + 9 + 3);
    assert!(lag_with_a_peer_late_by(100) <= 2 + 2 * 100);
}
