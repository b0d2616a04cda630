//! What a long rush leaves waiting.

use veilpay_scheduler::Policy;

use crate::order::{payslips, play_second};
use crate::rig::Rig;

// Known issue: checkpoints-lag
#[test]
#[should_panic(expected = "blocks can have a checkpoint")]
fn checkpoints_keep_within_a_minute_of_a_rush_that_is_a_tenth_too_much() {
    let mut rig = Rig::new(2);
    for _ in 0..180 {
        rig.products(1, 7);
        payslips(&mut rig, 1, 67);
        play_second(&mut rig, 2);
    }
    rig.finalize();
    assert!(rig.backlog() < 3_000, "the backlog is over 20 s of work");
    let complete = rig.take_complete().len();
    assert!(complete >= 120, "only {complete} of 180 blocks can have a checkpoint");
}

// Known issue: operator-stops-reading
#[test]
#[should_panic(expected = "a payslip's block waited")]
fn work_that_nobody_waits_for_does_not_keep_an_operator_from_reading_a_payslips_block() {
    let mut rig = Rig::with_policy(1, Policy { max_backlog_bytes: 1 << 20, ..Policy::default() });
    rig.products(2, 4_000);
    rig.commit();
    let waited_s = rig.work_until(|rig| !rig.engine.is_full());
    assert!(waited_s < 1.0, "a payslip's block waited {waited_s} s on the ledger");
}
