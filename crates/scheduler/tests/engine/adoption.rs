use veilpay_protocol::{B256, Operation::Constant};
use veilpay_scheduler::{Computed, plain};

use crate::rig::Rig;

#[test]
fn blocks_that_were_just_adopted_do_not_hide_the_gaps_behind_them() {
    let mut rig = Rig::new(1);
    for value in 1..=30 {
        rig.emit(1, Constant(value));
        rig.commit();
    }
    // The list of what to adopt lags behind the engine, so here it never shrinks.
    let recorded = || (1..=30).map(|block| (block, B256::ZERO));
    while let Some(gap) = rig.engine.gaps(recorded()).first() {
        let ciphertext = plain::ciphertext(gap.block as i64);
        rig.engine.adopt(vec![Computed { handle: gap.missing[0], ciphertext }]);
    }
    assert_eq!(rig.engine.backlog(), 0);
}
