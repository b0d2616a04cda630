//! Work without quota, and liars, against an operator that unwinds a fork or returns.

use std::time::{Duration, Instant};

use veilpay_protocol::{
    B256, BatchId, Handle,
    Operation::{Constant, Mul, Neg},
    Tier,
};
use veilpay_scheduler::{Job, MemoryArchive, Round, Stage};

use crate::rig::{PEERS, Rig};

const OPERATIONS_PER_PROGRAM: usize = 256;

/// Makes the past final, loses the disk, and puts a payslip that needs `salary` into the next block.
fn wipe_and_pay(rig: &mut Rig, salary: Handle) -> Handle {
    rig.commit();
    rig.finalize();
    rig.skip(MemoryArchive::default(), 0, rig.finalized);
    rig.emit(1, Neg(salary))
}

/// Ends a block, and has the next one record its batch of this tier.
fn commit_recorded(rig: &mut Rig, tier: Tier) {
    rig.commit();
    rig.record(BatchId::new(rig.chain.len() as u64, tier), B256::ZERO);
}

/// How long the engine takes to drop a block of 179,200 operations of junk, which all repeat an unfinished one.
fn time_to_revert_repeats(earlier_programs: usize) -> Duration {
    let mut rig = Rig::new(4);
    rig.tier = Tier::BestEffort;
    let first = rig.run(1, vec![Constant(1)], Default::default());
    let repeat = |rig: &mut Rig, programs| {
        for _ in 0..programs {
            let operations = vec![Neg(first.computations[0].result); OPERATIONS_PER_PROGRAM];
            rig.run(1, operations, first.id.into_iter().collect());
        }
    };
    repeat(&mut rig, earlier_programs);
    rig.commit();
    rig.finalize();
    // It stands for the end of a long chain. Meanwhile the other slots look for work.
    let _unfinished = rig.next_job().unwrap();
    (0..100).for_each(|_| _ = rig.next_job());

    repeat(&mut rig, 700);
    rig.commit();
    let start = Instant::now();
    rig.revert();
    start.elapsed()
}

#[test]
fn junk_that_repeats_one_operation_does_not_freeze_the_engine_in_a_reorganization() {
    let (control, attacked) = (time_to_revert_repeats(1), time_to_revert_repeats(150));
    assert!(
        attacked < 10 * control + Duration::from_millis(200),
        "dropping the same block took {attacked:?} and not {control:?}, and no job is handed out meanwhile"
    );
}

/// Seconds until a payslip is computed, when no peer has its salary. Old junk is one chain of 20,000 links.
fn payslip_s_after_all_were_wiped(is_junk_used: bool) -> f64 {
    let mut rig = Rig::new(96);
    rig.tier = Tier::BestEffort;
    let first = rig.fresh(2);
    let last = (0..20_000).fold(first, |link, _| rig.emit(2, Mul(link, 1)));
    commit_recorded(&mut rig, Tier::BestEffort);
    // It costs five core-milliseconds of quota, since the chain is recorded.
    rig.tier = Tier::Covered;
    rig.commit();
    if is_junk_used {
        rig.emit(2, Neg(last));
        commit_recorded(&mut rig, Tier::Covered);
    }
    let mut salary = first;
    for _ in 0..80 {
        salary = rig.products(1, 500)[0];
        commit_recorded(&mut rig, Tier::Covered);
    }
    let payslip = wipe_and_pay(&mut rig, salary);
    rig.mark_in_last_program(payslip);
    rig.request(payslip);
    rig.commit();

    rig.fail_to_copy();
    let mut elapsed_us = 0;
    for _ in 0..1_000_000 {
        if rig.has(payslip) {
            return elapsed_us as f64 / 1e6;
        }
        rig.read_history();
        let jobs: Vec<_> = (0..96).map_while(|_| rig.next_job()).collect();
        elapsed_us += jobs.iter().map(|job| job.pad_us()).max().unwrap_or(0);
        jobs.into_iter().for_each(|job| rig.finish(job));
        rig.take_complete();
    }
    panic!("the history is stuck");
}

#[test]
fn after_all_were_wiped_a_salary_does_not_wait_for_junk_that_it_does_not_use() {
    let [control_s, attacked_s] = [false, true].map(payslip_s_after_all_were_wiped);
    assert!(attacked_s < 2.0 * control_s, "the payslip took {attacked_s} s, and {control_s} s without");
}

#[test]
fn junk_that_every_old_block_uses_holds_up_no_salary_and_fills_no_memory_and_every_batch_is_completed() {
    let mut rig = Rig::new(96);
    rig.tier = Tier::BestEffort;
    let junk = rig.fresh(2);
    commit_recorded(&mut rig, Tier::BestEffort);
    rig.tier = Tier::Covered;
    let (mut salary, mut trap) = (rig.fresh(1), junk);
    for _ in 0..200 {
        rig.emit(2, Neg(junk));
        trap = (0..500).fold(trap, |link, _| rig.emit(2, Neg(link)));
        rig.products(1, 250);
        salary = rig.emit(1, Neg(salary));
        commit_recorded(&mut rig, Tier::Covered);
    }
    let payslip = wipe_and_pay(&mut rig, salary);
    rig.commit();
    rig.fail_to_copy();

    // The junk stands for a chain of any length: its job ends only when the payslip is there.
    let (mut held, mut completed, mut most_bytes) = (Vec::new(), Vec::new(), 0);
    for round in 0.. {
        assert!(round < 100_000, "the history is stuck, and the payslip is there: {}", rig.has(payslip));
        rig.read_history();
        if rig.catch_up.stage() == Stage::Complete {
            break;
        }
        most_bytes = most_bytes.max(rig.engine.backlog_bytes());
        held.extend(std::iter::from_fn(|| rig.next_job()));
        let is_free = rig.has(payslip);
        let may_end = |job: &mut Job| is_free || job.steps.iter().all(|step| step.result != junk);
        held.extract_if(.., may_end).for_each(|job| rig.finish(job));
        completed.extend(
            rig.take_complete().iter().filter(|it| it.tier == Tier::Covered).map(|it| it.block.number),
        );
    }
    assert!(rig.has(payslip) && rig.has(trap));
    assert!(most_bytes < 80_000 * 450, "{most_bytes} bytes of operations were in memory");
    completed.sort_unstable();
    assert_eq!(completed, Vec::from_iter(2..=201));
}

/// One round of copying. Only the last peer has the past, and it takes just under a second for each round.
fn ask_next_peer(rig: &mut Rig) -> Round {
    while !rig.read_history().is_empty() {}
    let (peer, searches) = rig.catch_up.begin_round(&mut rig.engine, std::iter::empty()).unwrap();
    let mut round = Round { adopted: 0, failed: true, took: Duration::ZERO };
    if peer == PEERS - 1 {
        for batch in searches.iter().filter_map(|search| Some(search.next_call()?.batch)) {
            let block = rig.chain[batch.block() as usize - 1].clone();
            round.adopted += block.batch(batch.tier()).count();
            rig.adopt(block.batch(batch.tier()).map(|it| it.result));
        }
        (round.failed, round.took) = (false, Duration::from_millis(990));
    }
    rig.catch_up.end_round(searches, round);
    round
}

#[test]
fn a_liar_with_the_only_copy_cannot_set_the_pace_by_giving_junk_that_is_dear_to_compute() {
    let mut rig = Rig::new(1);
    let mut salary = rig.fresh(1);
    for _ in 0..1000 {
        rig.tier = Tier::BestEffort;
        rig.products(2, 20);
        rig.tier = Tier::Covered;
        salary = rig.emit(1, Neg(salary));
        commit_recorded(&mut rig, Tier::Covered);
        rig.record(BatchId::new(rig.chain.len() as u64, Tier::BestEffort), B256::ZERO);
    }
    let payslip = wipe_and_pay(&mut rig, salary);
    rig.commit();

    // The slot works for as long as the liar takes, and the salaries need it for a few seconds.
    let mut elapsed_s = 0;
    while !rig.has(payslip) {
        let round = ask_next_peer(&mut rig);
        elapsed_s += u32::from(!round.failed);
        let mut spent = Duration::ZERO;
        while spent < round.took {
            rig.read_history();
            let Some(job) = rig.next_job() else { break };
            spent += Duration::from_micros(job.pad_us());
            rig.finish(job);
        }
        rig.take_complete();
    }
    assert!(elapsed_s < 30, "it waited {elapsed_s} s for the liar");
}

#[test]
fn a_liar_with_the_only_copy_cannot_set_the_pace_by_taking_a_second_for_each_round() {
    let mut rig = Rig::new(96);
    let mut salary = rig.fresh(1);
    for _ in 0..4000 {
        salary = rig.products(1, 1)[0];
        commit_recorded(&mut rig, Tier::Covered);
    }
    let payslip = wipe_and_pay(&mut rig, salary);
    rig.commit();

    // Computing all of it takes 120 core-seconds, which 96 slots do in under 2 s.
    let mut elapsed_s = 0;
    while !rig.has(payslip) {
        elapsed_s += u32::from(!ask_next_peer(&mut rig).failed);
        rig.read_history();
        while let Some(job) = rig.next_job() {
            rig.finish(job);
        }
        rig.take_complete();
    }
    assert!(elapsed_s < 60, "it waited {elapsed_s} s for the liar, with every slot idle");
}

// Known issue: free-sponsors
#[test]
#[should_panic(expected = "strangers held up the payslip")]
fn where_every_account_is_covered_a_stranger_with_many_does_not_hold_up_a_payslip() {
    let [few, many] = [10, 250].map(|accounts| {
        let mut rig = Rig::new(1);
        let payslip_of = |sponsor| {
            let payslip = rig.products(sponsor, 1)[0];
            rig.mark_in_last_program(payslip);
            rig.request(payslip);
            rig.commit();
            payslip
        };
        let payslip = (0..=accounts).map(payslip_of).collect::<Vec<_>>()[usize::from(accounts)];
        rig.work_until(|rig| rig.has(payslip))
    });
    assert!(many < 2.0 * few, "strangers held up the payslip for {many} s");
}
