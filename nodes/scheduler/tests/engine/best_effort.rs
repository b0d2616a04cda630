use std::collections::BTreeSet;

use veilpay_protocol::{
    B256, BatchId, Handle,
    Operation::{Constant, Mul, Neg},
    ProgramId, Tier,
    wire::HandleState,
};
use veilpay_scheduler::{Archive, Computed, MemoryArchive, Policy};

use crate::rig::Rig;

/// Best-effort multiplications, each on the one before.
fn junk_chain(rig: &mut Rig, sponsor: u8, links: usize) -> Vec<Handle> {
    rig.tier = Tier::BestEffort;
    let mut chain = vec![rig.fresh(sponsor)];
    (0..links).for_each(|last| chain.push(rig.emit(sponsor, Mul(chain[last], 1))));
    rig.tier = Tier::Covered;
    chain
}

fn junk(rig: &mut Rig, sponsor: u8, count: usize) -> Vec<Handle> {
    rig.tier = Tier::BestEffort;
    let handles = rig.products(sponsor, count);
    rig.tier = Tier::Covered;
    handles
}

fn commit_final(rig: &mut Rig) {
    rig.commit();
    rig.finalize();
}

#[test]
fn neither_marks_nor_requests_nor_age_put_junk_ahead_of_covered_work() {
    let mut rig = Rig::new(1);
    let junk = junk(&mut rig, 1, 1000);
    commit_final(&mut rig);
    rig.work_until(|rig| rig.has(junk[0]));
    for &handle in &junk {
        rig.mark(handle);
        rig.request(handle);
    }
    rig.commit_empty(2 * Policy::default().ageing_blocks as usize);
    let covered = rig.products(2, 100);
    rig.commit();
    assert!(rig.work_until(|rig| covered.iter().all(|&handle| rig.has(handle))) < 3.0 * 1.05);
}

#[test]
fn best_effort_keeps_a_small_share_while_covered_work_never_ends() {
    let mut rig = Rig::new(1);
    let junk = junk(&mut rig, 1, 10);
    rig.products(2, 2000);
    commit_final(&mut rig);
    let took_s = rig.work_until(|rig| junk.iter().all(|&handle| rig.has(handle)));
    assert!((10.0..20.0).contains(&took_s), "0.3 s of work took {took_s} s");
}

#[test]
fn a_blocks_covered_checkpoint_does_not_wait_for_its_junk() {
    let mut rig = Rig::new(1);
    let chain = junk_chain(&mut rig, 1, 1000);
    let covered = rig.fresh(2);
    commit_final(&mut rig);
    rig.work_until(|rig| rig.has(covered));
    assert_eq!(rig.take_complete().iter().map(|it| it.tier).collect::<Vec<_>>(), [Tier::Covered]);

    rig.drain();
    assert!(chain.iter().all(|&link| rig.has(link)));
    assert_eq!(rig.take_complete().iter().map(|it| it.tier).collect::<Vec<_>>(), [Tier::BestEffort]);
}

#[test]
fn junk_waits_on_disk_and_resolves_after_a_restart() {
    let window_bytes = 100_000;
    let mut rig = Rig::with_policy(8, Policy { best_effort_window_bytes: window_bytes, ..Policy::default() });
    let mut junk = Vec::new();
    for sponsor in 0..10 {
        junk.extend(junk_chain(&mut rig, sponsor % 2, 2000));
        commit_final(&mut rig);
        rig.work_until(|rig| {
            assert!(rig.engine.backlog_bytes() <= window_bytes);
            rig.has(junk[100 * usize::from(sponsor)])
        });
    }
    rig.restart();
    commit_final(&mut rig);
    rig.drain();
    assert!(junk.iter().all(|&link| rig.has(link)));
    assert_eq!(rig.take_complete().len(), 10);
}

#[test]
fn one_contracts_long_chain_does_not_hold_up_anothers_best_effort_work() {
    for restarts in [false, true] {
        let policy = Policy { best_effort_window_bytes: 2 << 20, ..Policy::default() };
        let mut rig = Rig::with_policy(4, policy);
        junk_chain(&mut rig, 1, 10_000);
        let modest = junk(&mut rig, 2, 10);
        commit_final(&mut rig);
        if restarts {
            rig.restart();
            commit_final(&mut rig);
        }
        assert!(rig.work_until(|rig| modest.iter().all(|&handle| rig.has(handle))) < 2.0);
    }
}

#[test]
fn covered_work_takes_along_the_best_effort_work_that_it_paid_for_and_no_other() {
    for is_final in [false, true] {
        let mut rig = Rig::new(1);
        junk(&mut rig, 1, 1000);
        let chain = junk_chain(&mut rig, 1, 1000);
        rig.commit();
        if is_final {
            rig.finalize();
        }
        rig.products(2, 1000);
        let payslip = rig.emit(1, Mul(chain[20], 2));
        rig.request(payslip);
        rig.commit();
        assert!(rig.work_until(|rig| rig.has(payslip)) < 0.7);
        assert!(!rig.has(chain[100]));
    }
}

/// Half a minute of junk, and then a program with a gross and a marked pay, which it returns.
fn payment_behind_junk(rig: &mut Rig) -> (ProgramId, Handle, Handle) {
    junk(rig, 1, 1000);
    rig.tier = Tier::BestEffort;
    let program = rig.run(1, vec![Constant(1 << 30), Constant(1 << 31)], BTreeSet::new());
    let [gross, pay] = [0, 1].map(|step| program.computations[step].result);
    rig.mark_in_last_program(pay);
    rig.tier = Tier::Covered;
    commit_final(rig);
    (program.id.unwrap(), gross, pay)
}

#[test]
fn a_mark_takes_along_what_it_paid_for_even_if_its_block_has_no_covered_operation() {
    let mut rig = Rig::new(1);
    let (program, _, pay) = payment_behind_junk(&mut rig);
    rig.run(1, Vec::new(), [program].into());
    rig.mark_in_last_program(pay);
    rig.commit();
    assert!(rig.work_until(|rig| rig.has(pay)) < 0.1);
}

#[test]
fn work_that_was_paid_for_stays_ahead_of_junk_wherever_a_restart_resumes() {
    for (settled, start) in [(2, 2), (1, 1), (1, 2), (0, 2)] {
        let mut rig = Rig::new(1);
        let (_, gross, pay) = payment_behind_junk(&mut rig);
        let total = rig.emit(1, Neg(gross));
        commit_final(&mut rig);
        rig.adopt([gross, total]);
        let batch = rig.take_complete().remove(0);
        rig.record(batch.id(), batch.root);
        commit_final(&mut rig);
        assert!(!rig.has(pay));

        rig.skip(rig.engine.archive().clone(), settled, start);
        while !rig.read_history().is_empty() {}
        assert!(rig.work_until(|rig| rig.has(pay)) < 0.1, "after block {settled}, skipping to {start}");
    }
}

#[test]
fn a_restart_does_not_revive_a_payment_or_a_value_of_a_dropped_block() {
    let mut rig = Rig::new(1);
    let (_, gross, pay) = payment_behind_junk(&mut rig);
    let total = rig.emit(1, Neg(gross));
    rig.commit();
    rig.adopt([gross, total]);
    assert!(matches!(rig.engine.state(total).unwrap(), HandleState::Computed { .. }));
    rig.revert();
    commit_final(&mut rig);
    for loses_its_tables in [false, true] {
        let mut archive = rig.engine.archive().clone();
        if loses_its_tables {
            archive.keys(&[]).unwrap().into_iter().for_each(|key| archive.set(key, None));
        }
        rig.replay(archive, if loses_its_tables { 0 } else { 2 });
        rig.commit();
        assert!(rig.has(total) && !matches!(rig.engine.state(total).unwrap(), HandleState::Computed { .. }));
        let job = rig.next_job().unwrap();
        assert!(job.steps.iter().all(|step| step.result != pay));
    }
}

#[test]
fn promoted_work_of_an_abandoned_block_is_cancelled_and_reclaimed() {
    let mut rig = Rig::new(1);
    let chain = junk_chain(&mut rig, 1, 100);
    rig.commit();
    rig.emit(1, Mul(chain[100], 2));
    rig.commit();
    rig.work_until(|rig| rig.has(chain[10]));
    rig.revert();
    rig.revert();
    assert!(rig.next_job().is_none());
    rig.commit_empty(20);
    rig.finalize();
    assert!(rig.engine.archive().rows.is_empty());
    assert_eq!(rig.engine.archive().temporary_entries(), 0);
}

#[test]
fn recorded_junk_that_covered_work_builds_on_is_copied_and_not_computed() {
    let mut rig = Rig::new(1);
    junk(&mut rig, 1, 10);
    commit_final(&mut rig);
    let chain = junk_chain(&mut rig, 1, 1000);
    commit_final(&mut rig);
    let batches = [1, 2].map(|block| BatchId::new(block, Tier::BestEffort));
    batches.iter().for_each(|&batch| rig.record(batch, B256::ZERO));
    let payslip = rig.emit(1, Mul(chain[1000], 2));
    commit_final(&mut rig);
    assert_eq!(rig.engine.backlog(Tier::Covered), 1, "nobody paid for the chain");

    let gaps = rig.engine.best_effort_gaps().unwrap();
    assert_eq!(gaps[0].batch, batches[1], "what covered work needs comes first");
    let copies = gaps.iter().flat_map(|gap| &gap.missing);
    rig.engine.adopt(copies.map(|&handle| Computed { handle, ciphertext: rig.ciphertext(handle) }).collect());
    assert!(rig.engine.best_effort_gaps().unwrap().is_empty());
    rig.drain();
    assert!(rig.has(payslip));
    assert_eq!(rig.engine.counters().evaluated, 1);
    assert_eq!(rig.take_complete().len(), 3);
    assert_eq!(rig.engine.archive().temporary_entries(), 0);
}

#[test]
fn junk_that_repeats_computed_operations_is_not_read_again_for_every_covered_job() {
    let mut rig = Rig::new(8);
    let computed = rig.fresh(1);
    let repeated = rig.emit(1, Mul(computed, 2));
    commit_final(&mut rig);
    rig.drain();
    rig.tier = Tier::BestEffort;
    (0..100_000).for_each(|_| _ = rig.emit(1, Mul(computed, 2)));
    rig.tier = Tier::Covered;
    let payslips = rig.products(2, 200);
    commit_final(&mut rig);

    rig.work_until(|rig| payslips.iter().all(|&handle| rig.has(handle)));
    let read = 100_000 - rig.engine.backlog(Tier::BestEffort);
    assert!(read < 4_000, "{read} operations were read from disk while 400 were waiting for a slot");
    (0..100).for_each(|_| assert!(rig.next_job().is_none()));
    assert!(rig.backlog() == 0 && rig.has(repeated));
}

#[test]
fn programs_that_wait_for_an_older_one_cannot_keep_it_out_of_the_window() {
    let mut rig = Rig::new(8);
    rig.tier = Tier::BestEffort;
    let last = (0..400).map(|_| rig.fresh(0)).last().unwrap();
    commit_final(&mut rig);
    rig.record(BatchId::new(1, Tier::BestEffort), B256::ZERO);
    rig.tier = Tier::Covered;
    let covered = rig.emit(0, Neg(last));
    commit_final(&mut rig);
    rig.tier = Tier::BestEffort;
    for account in (1..=64).cycle().take(5 * 64) {
        rig.run(account, vec![Neg(covered); 256], BTreeSet::new());
    }
    commit_final(&mut rig);

    // As when every operator has lost its disk, so that there is nobody to copy from.
    rig.replay(MemoryArchive::default(), 0);
    // Many of these calls only read repeats, and give no job.
    (0..1000).for_each(|_| _ = rig.next_job().map(|job| rig.finish(job)));
    assert!(rig.has(covered), "{} operations are stuck", rig.backlog());
    assert_eq!(rig.backlog(), 0);
}

#[test]
fn work_that_is_paid_for_after_its_checkpoint_was_reverted_goes_ahead() {
    // With two links, the second is paid for both times, and only the first is recorded in between.
    for links in [1, 2] {
        let mut rig = Rig::new(1);
        junk(&mut rig, 1, 2000);
        rig.tier = Tier::BestEffort;
        let mut last = rig.fresh(1);
        commit_final(&mut rig);
        for _ in 1..links {
            last = rig.emit(1, Neg(last));
            commit_final(&mut rig);
        }
        rig.tier = Tier::Covered;
        rig.products(2, 2000);
        commit_final(&mut rig);

        rig.record(BatchId::new(1, Tier::BestEffort), B256::ZERO);
        let payslip = rig.emit(1, Mul(last, 2));
        rig.request(payslip);
        rig.commit();
        rig.revert();
        rig.emit(1, Mul(last, 2));
        rig.request(payslip);
        rig.commit();
        let took_s = rig.work_until(|rig| rig.has(payslip));
        assert!(took_s < 0.3, "the payslip took {took_s} s on {links} links");
    }
}

#[test]
fn a_payslip_that_was_best_effort_ranks_as_one_once_it_is_paid_for() {
    for was_in_memory in [false, true] {
        let mut rig = Rig::new(1);
        let payslip = junk(&mut rig, 1, 1)[0];
        rig.mark_in_last_program(payslip);
        commit_final(&mut rig);
        if was_in_memory {
            let lost = rig.next_job().unwrap();
            rig.engine.finish(lost.id, Vec::new());
        }
        rig.engine.demand(&[payslip]);
        rig.products(2, 1000).into_iter().for_each(|handle| rig.request(handle));
        rig.emit(1, Neg(payslip));
        rig.commit();
        assert!(rig.engine.take_promoted().contains(&payslip));
        rig.engine.demand(&[payslip]);
        let took_s = rig.work_until(|rig| rig.has(payslip));
        assert!(took_s < 0.3, "the payslip took {took_s} s");
    }
}
