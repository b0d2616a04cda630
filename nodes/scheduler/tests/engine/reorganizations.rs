use veilpay_protocol::Operation::Constant;

use crate::rig::Rig;

#[test]
fn abandoned_work_is_cancelled_and_its_storage_reclaimed() {
    let mut rig = Rig::new(1);
    (0..100).for_each(|_| _ = rig.fresh(1));
    rig.commit();
    let (computed, running) = (rig.next_job().unwrap(), rig.next_job().unwrap());
    rig.finish(computed);

    rig.revert();
    rig.finish(running);
    assert!(rig.next_job().is_none());
    assert!(!rig.engine.archive().rows.is_empty());
    rig.commit_empty(20);
    rig.finalize();
    assert!(rig.engine.archive().rows.is_empty());
    assert!(rig.take_complete().is_empty());
}

#[test]
fn a_fork_that_was_abandoned_around_a_restart_is_reclaimed() {
    for saw_the_revert in [false, true] {
        let mut rig = Rig::new(1);
        let (dropped, sent_again) = (rig.fresh(1), rig.emit(1, Constant(77)));
        rig.commit();
        rig.drain();
        if saw_the_revert {
            rig.revert();
        }
        rig.restart();
        rig.emit(1, Constant(77));
        rig.commit_empty(20);
        rig.finalize();
        assert!(!rig.has(dropped) && rig.has(sent_again));
    }
}

#[test]
fn a_replayed_operation_is_neither_computed_again_nor_reclaimed() {
    let mut rig = Rig::new(1);
    let handle = rig.emit(1, Constant(7));
    rig.commit();
    rig.drain();
    rig.revert();
    rig.commit();
    rig.emit(1, Constant(7));
    rig.commit_empty(20);
    rig.finalize();
    assert!(rig.has(handle));
    assert_eq!(rig.engine.counters().evaluated, 1);
    assert_eq!(rig.take_complete()[0].block.number, 2);
}

#[test]
fn a_handle_lives_while_any_canonical_block_emits_it() {
    for computed_first in [false, true] {
        let mut rig = Rig::new(1);
        let handle = rig.emit(1, Constant(7));
        rig.commit();
        if computed_first {
            rig.drain();
        }
        rig.emit(1, Constant(7));
        rig.commit();
        rig.revert();
        rig.commit_empty(20);
        rig.drain();
        rig.finalize();
        assert!(rig.has(handle));
    }
}

#[test]
fn a_fork_that_changed_during_a_restart_loses_nothing() {
    let mut rig = Rig::new(1);
    rig.commit();
    let handle = rig.emit(1, Constant(7));
    rig.commit();
    rig.drain();
    let old_fork = rig.chain[1].clone();

    rig.restart();
    rig.emit(1, Constant(7));
    rig.commit();
    rig.chain.push(old_fork.clone());
    rig.engine.apply(&veilpay_protocol::ChainUpdate::Commit(old_fork)).unwrap();
    rig.revert();
    rig.commit_empty(20);
    rig.finalize();
    assert!(rig.has(handle));
    assert_eq!(rig.engine.counters().evaluated, 0);
}

#[test]
fn a_block_is_sealed_only_when_it_is_both_final_and_complete() {
    let mut rig = Rig::new(1);
    rig.fresh(1);
    rig.commit();
    rig.drain();
    assert!(rig.take_complete().is_empty());
    rig.fresh(1);
    rig.commit();
    rig.finalize();
    assert_eq!(rig.take_complete().len(), 1);
    rig.drain();
    assert_eq!(rig.take_complete().len(), 1);
}
