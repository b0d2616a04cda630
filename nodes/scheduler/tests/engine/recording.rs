//! The order in which checkpoints go to the ledger.

use veilpay_protocol::checkpoint::Endorsement;
use veilpay_protocol::{B256, BatchId, BlockId, Committee, Identity, Network, OperatorInfo, Tier};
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
