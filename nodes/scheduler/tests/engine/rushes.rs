//! What a long rush leaves waiting.

use veilpay_protocol::{Handle, Operation};
use veilpay_scheduler::{Archive, Policy};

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

#[test]
fn work_that_nobody_waits_for_does_not_keep_an_operator_from_reading_a_payslips_block() {
    assert_reads_on_after(4_000);
}

// Known issue: operator-stops-reading
#[test]
#[should_panic(expected = "a payslip's block waited")]
fn nor_does_ten_times_as_much_as_its_memory_holds() {
    assert_reads_on_after(12_000);
}

fn assert_reads_on_after(products: usize) {
    let mut rig = Rig::with_policy(1, Policy { max_backlog_bytes: 1 << 20, ..Policy::default() });
    rig.products(2, products);
    rig.commit();
    let waited_s = rig.work_until(|rig| !rig.engine.is_full());
    assert!(waited_s < 1.0, "a payslip's block waited {waited_s} s on the ledger");
}

/// Three times what its memory holds, in 60 blocks. Returns the end of a chain through all of them, and the products.
fn overfilled() -> (Rig, Handle, Vec<Handle>) {
    let mut rig = Rig::with_policy(1, Policy { max_backlog_bytes: 4 << 20, ..Policy::default() });
    let (mut sum, mut products) = (rig.fresh(3), Vec::new());
    for _ in 0..60 {
        products.extend(rig.products(2, 220));
        sum = rig.emit(3, Operation::Neg(sum));
        rig.commit();
        rig.finalize();
        assert!(!rig.engine.is_full());
    }
    (rig, sum, products)
}

#[test]
fn what_has_gone_to_disk_is_as_prompt_as_ever_when_it_is_asked_for_or_a_payslip_builds_on_it() {
    let (mut rig, sum, products) = overfilled();
    for &product in products.iter().step_by(1_000) {
        rig.engine.demand(&[product]);
        assert!(rig.work_until(|rig| rig.has(product)) < 0.1);
    }
    let net = rig.emit(1, Operation::Add(sum, products[7_777]));
    rig.mark(net);
    rig.request(net);
    rig.commit();
    assert!(rig.work_until(|rig| rig.has(net)) < 1.0);
    assert!(rig.backlog() > 25_000 && !rig.engine.is_full());
}

#[test]
fn what_has_gone_to_disk_is_done_in_the_ledgers_order_and_leaves_nothing_there() {
    let (mut rig, _, products) = overfilled();
    let crashed = rig.engine.archive().clone();
    rig.work_until(|rig| rig.has(products[products.len() / 2 + 10]));
    assert_eq!((rig.take_complete().len(), rig.backlog() > 13_000), (30, true));
    rig.drain();
    assert!(rig.take_complete().len() == 30 && products.iter().all(|&it| rig.has(it)));
    assert_eq!(rig.engine.archive().keys(&[]).unwrap().len(), 0);

    assert!(crashed.keys(&[]).unwrap().len() > 50);
    rig.replay(crashed, 0);
    rig.drain();
    assert_eq!((rig.take_complete().len(), rig.engine.archive().keys(&[]).unwrap().len()), (60, 0));
}
