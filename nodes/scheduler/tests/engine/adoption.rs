use veilpay_protocol::{B256, BatchId, Operation::Constant, Tier};
use veilpay_scheduler::{Computed, plain};

use crate::rig::Rig;

#[test]
fn while_it_catches_up_an_operator_computes_only_what_no_peer_can_give_it() {
    let mut rig = Rig::new(1);
    let recorded = rig.products(1, 100);
    rig.commit();
    rig.record(BatchId::new(1, Tier::Covered), B256::ZERO);
    let new = rig.products(1, 1)[0];
    rig.commit();
    rig.engine.set_catching_up(true);
    rig.work_until(|rig| rig.has(new));
    assert!(rig.next_job().is_none());
    assert_eq!(rig.engine.counters().evaluated, 2);

    // As when every peer has lost its disk too.
    rig.engine.set_catching_up(false);
    rig.drain();
    assert!(recorded.iter().all(|&handle| rig.has(handle)));
}

#[test]
fn blocks_that_were_just_adopted_do_not_hide_the_gaps_behind_them() {
    let mut rig = Rig::new(1);
    for value in 1..=30 {
        rig.emit(1, Constant(value));
        rig.commit();
    }
    // The list of what to adopt lags behind the engine, so here it never shrinks.
    let recorded = || (1..=30).map(|block| (BatchId::new(block, Tier::Covered), B256::ZERO));
    while let Some(gap) = rig.engine.gaps(recorded()).first() {
        let ciphertext = plain::ciphertext(gap.batch.block() as i64);
        rig.engine.adopt(vec![Computed { handle: gap.missing[0], ciphertext }]);
    }
    assert_eq!(rig.backlog(), 0);
}
