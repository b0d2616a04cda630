//! An operator that has skipped to a recent block.

use std::time::Duration;

use veilpay_protocol::{
    B256, BatchId, Handle, Network,
    Operation::{Constant, Mul, Neg},
    Tier,
    wire::{HandleState, MAX_OPERANDS},
};
use veilpay_scheduler::{MemoryArchive, Policy, Recording, Round, Stage};

use crate::rig::{PEERS, Rig};

/// Final blocks of products, each recorded by the next. Returns the products.
fn past(rig: &mut Rig, blocks: usize, products: usize) -> Vec<Handle> {
    let mut handles = Vec::new();
    for _ in 0..blocks {
        handles.extend(rig.products(1, products));
        rig.commit();
        rig.record(BatchId::new(rig.chain.len() as u64, rig.tier), B256::ZERO);
    }
    rig.commit();
    rig.finalize();
    handles
}

fn wipe(rig: &mut Rig) {
    rig.skip(MemoryArchive::default(), 0, rig.finalized);
}

fn backfill(rig: &mut Rig, mut step: impl FnMut(&mut Rig)) {
    for _ in 0..1000 {
        rig.read_history();
        if rig.catch_up.stage() == Stage::Complete {
            return;
        }
        step(rig);
        rig.take_complete();
    }
    panic!("the history is stuck");
}

#[test]
fn it_does_no_work_and_has_no_vote_until_it_has_reached_the_head() {
    let mut rig = Rig::new(1);
    past(&mut rig, 3, 1);
    wipe(&mut rig);
    rig.fresh(1);
    rig.commit();
    rig.catch_up.advance(&mut rig.engine, false).unwrap();
    assert_eq!((rig.catch_up.stage(), rig.catch_up.may_work(&rig.engine)), (Stage::Syncing, false));
    rig.catch_up.advance(&mut rig.engine, true).unwrap();
    assert_eq!((rig.catch_up.stage(), rig.catch_up.may_work(&rig.engine)), (Stage::Backfilling, true));
}

#[test]
fn new_work_waits_for_its_own_operands_and_for_nothing_else_of_the_past() {
    let mut rig = Rig::new(1);
    let old = past(&mut rig, 30, 10);
    wipe(&mut rig);
    let new = rig.emit(1, Neg(old[200]));
    rig.commit();
    assert!(rig.next_job().is_none());
    assert_eq!(rig.ask_for_operands(0), [old[200]]);
    rig.adopt([old[200]]);
    rig.work_until(|rig| rig.has(new));
    assert_eq!(rig.engine.archive().rows.len(), 2);
}

#[test]
fn it_calls_no_handle_unknown_until_it_has_all_the_past() {
    for tier in [Tier::Covered, Tier::BestEffort] {
        let mut rig = Rig::new(1);
        rig.tier = tier;
        let old = past(&mut rig, 30, 1);
        wipe(&mut rig);
        let state = |rig: &Rig, handle| rig.catch_up.state(&rig.engine, handle).unwrap();
        backfill(&mut rig, |rig| {
            assert!(old.iter().all(|&handle| state(rig, handle) != Some(HandleState::Unknown)));
            rig.copy();
            rig.take_complete();
        });
        assert!(matches!(state(&rig, old[29]), Some(HandleState::Computed { block: 30, .. })));
        assert_eq!(state(&rig, Handle(B256::ZERO)), Some(HandleState::Unknown));
        assert_eq!((rig.engine.counters().adopted, rig.engine.counters().evaluated), (60, 0));
    }
}

#[test]
fn it_reads_no_further_than_a_page_ahead_of_what_it_has_copied() {
    for (tier, products) in [(Tier::Covered, 500), (Tier::BestEffort, 1)] {
        let mut rig = Rig::new(1);
        rig.tier = tier;
        past(&mut rig, 100, products);
        wipe(&mut rig);
        let read: usize = (0..100).map(|_| rig.read_history().len()).sum();
        assert!(read < 80, "{read} blocks are in memory");
        backfill(&mut rig, Rig::copy);
    }
}

#[test]
fn it_copies_what_follows_blocks_that_the_ledger_cannot_give_and_those_once_it_can() {
    for tier in [Tier::Covered, Tier::BestEffort] {
        let mut rig = Rig::new(1);
        rig.tier = tier;
        let old = past(&mut rig, 30, 1);
        wipe(&mut rig);
        let is_away = |block: u64| matches!(block, 3..=12 | 20);
        for _ in 0..100 {
            rig.catch_up.advance(&mut rig.engine, true).unwrap();
            for block in rig.catch_up.wanted_blocks(&rig.engine) {
                if is_away(block) { rig.engine.miss_old_block(block) } else { rig.read_old_block(block) }
            }
            rig.copy();
            rig.take_complete();
        }
        assert!((1..).zip(&old).all(|(block, &handle)| rig.has(handle) != is_away(block)), "{tier:?}");
        let recording = Recording::new(&Network::default(), 0, Some(rig.chain[30].id()));
        assert_eq!(rig.engine.resumable(&recording).map(|block| block.number), Some(2));
        assert_eq!(rig.catch_up.stage(), Stage::Backfilling);

        backfill(&mut rig, Rig::copy);
        assert!(old.iter().all(|&handle| rig.has(handle)));
    }
}

#[test]
fn an_operand_that_no_peer_has_is_computed_again_from_the_ledger() {
    let mut rig = Rig::new(1);
    let old = past(&mut rig, 30, 2);
    wipe(&mut rig);
    let new = rig.emit(1, Neg(old[50]));
    rig.commit();
    (0..10).for_each(|_| _ = rig.read_history());
    assert!(rig.next_job().is_none(), "peers have not been asked yet");

    rig.fail_to_copy();
    backfill(&mut rig, |rig| rig.next_job().into_iter().for_each(|job| rig.finish(job)));
    rig.work_until(|rig| rig.has(new));
    assert!(old.iter().all(|&handle| rig.has(handle)));
}

#[test]
fn an_operand_that_has_left_the_disk_puts_no_block_off_to_a_second_reading() {
    let mut rig = Rig::new(1);
    let salary = past(&mut rig, 1, 1)[0];
    rig.drain();
    rig.take_complete();
    let (mut disk, settled) = (rig.engine.archive().clone(), rig.finalized);
    disk.rows.remove(&salary).unwrap();
    disk.away.insert(salary);
    let pay = |factor| (rig.emit(1, Mul(salary, factor)), past(&mut rig, 1, 0)).0;
    let paid = [2, 3, 4].map(pay);
    rig.skip(disk, settled, rig.finalized);

    rig.fail_to_copy();
    let read: usize = (0..10).map(|_| rig.read_history().len()).sum();
    assert_eq!(read, rig.finalized - settled);
    rig.adopt([salary]);
    backfill(&mut rig, |rig| rig.next_job().into_iter().for_each(|job| rig.finish(job)));
    assert!(paid.iter().all(|&handle| rig.has(handle)));
}

#[test]
fn unfinished_best_effort_work_that_new_work_pays_for_is_read_ahead_of_its_turn() {
    let mut rig = Rig::new(1);
    let old = past(&mut rig, 30, 1);
    rig.tier = Tier::BestEffort;
    let first = rig.emit(1, Neg(old[0]));
    rig.commit_empty(10);
    let second = rig.emit(1, Mul(first, 2));
    rig.commit();
    rig.finalize();
    wipe(&mut rig);
    rig.tier = Tier::Covered;
    let payslip = rig.emit(1, Mul(second, 3));
    rig.commit();

    assert_eq!([rig.read_history(), rig.read_history()], [[42], [32]]);
    assert!(rig.ask_for_operands(0).contains(&old[0]));
    rig.adopt([old[0]]);
    rig.work_until(|rig| rig.has(payslip));
}

#[test]
fn junk_that_was_recorded_in_a_skipped_block_is_not_computed_for_work_that_builds_on_it() {
    let mut rig = Rig::new(1);
    rig.tier = Tier::BestEffort;
    let junk = rig.products(1, 1)[0];
    rig.commit();
    rig.finalize();
    let disk = rig.engine.archive().clone();
    rig.record(BatchId::new(1, Tier::BestEffort), B256::ZERO);
    rig.commit();
    rig.finalize();
    rig.skip(disk, 1, 2);
    rig.tier = Tier::Covered;
    rig.emit(1, Neg(junk));
    rig.commit();
    assert_eq!(rig.engine.backlog(Tier::Covered), 1, "nobody paid for the junk");
}

#[test]
fn an_old_value_that_only_an_abandoned_block_seems_to_emit_is_kept_for_those_who_use_it() {
    let mut rig = Rig::new(1);
    let old = rig.emit(1, Constant(1000));
    past(&mut rig, 1, 1);
    wipe(&mut rig);
    rig.emit(1, Constant(1000));
    rig.commit();
    rig.work_until(|rig| rig.has(old));
    rig.revert();
    let new = rig.emit(1, Neg(old));
    rig.commit_empty(20);
    rig.finalize();
    rig.work_until(|rig| rig.has(new));
}

#[test]
fn one_that_could_not_skip_holds_only_a_little_of_what_it_can_copy() {
    let mut rig = Rig::with_policy(1, Policy { max_copying_bytes: 10_000, ..Policy::default() });
    rig.catch_up.advance(&mut rig.engine, false).unwrap();
    rig.products(1, 100);
    rig.commit();
    assert!(!rig.engine.is_full(), "nobody else has this");
    rig.record(BatchId::new(1, Tier::Covered), B256::ZERO);
    rig.commit();
    assert!(rig.engine.is_full());
}

#[test]
fn work_that_builds_on_junk_of_every_old_block_does_not_bring_them_all_into_memory() {
    let (mut rig, mut junk, mut salaries) = (Rig::new(1), Vec::new(), Vec::new());
    for block in 1..=100 {
        rig.tier = Tier::BestEffort;
        junk.push(rig.fresh(2));
        rig.tier = Tier::Covered;
        salaries.push(rig.products(1, 500)[0]);
        rig.commit();
        rig.record(BatchId::new(block, Tier::Covered), B256::ZERO);
        rig.record(BatchId::new(block, Tier::BestEffort), B256::ZERO);
    }
    rig.commit();
    rig.finalize();
    wipe(&mut rig);
    junk.iter().for_each(|&handle| _ = rig.emit(2, Neg(handle)));
    rig.commit();
    (0..100).for_each(|_| _ = rig.read_history());

    // The engine takes a ciphertext only if it holds the block.
    rig.adopt(salaries.iter().copied());
    let held = salaries.iter().filter(|&&handle| rig.has(handle)).count();
    assert!(held < 80, "{held} blocks are in memory");
    backfill(&mut rig, Rig::copy);
    assert!(salaries.iter().all(|&handle| rig.has(handle)));
}

#[test]
fn work_that_it_meant_to_copy_is_computed_if_its_checkpoint_is_reverted() {
    let mut rig = Rig::new(1);
    let products = rig.products(1, 3);
    rig.commit();
    rig.finalize();
    rig.record(BatchId::new(1, Tier::Covered), B256::ZERO);
    rig.commit();
    rig.catch_up.advance(&mut rig.engine, true).unwrap();
    assert!(rig.next_job().is_none(), "peers have this");

    // Nothing can be copied without a checkpoint, and the next one may need this operator's endorsement.
    rig.revert();
    rig.commit();
    rig.catch_up.advance(&mut rig.engine, true).unwrap();
    rig.work_until(|rig| products.iter().all(|&handle| rig.has(handle)));
    assert_eq!(rig.catch_up.stage(), Stage::Complete);
}

#[test]
fn of_recorded_junk_in_old_blocks_it_holds_only_the_operands_that_work_uses() {
    let (mut rig, mut junk) = (Rig::new(1), Vec::new());
    rig.tier = Tier::BestEffort;
    for block in 1..=20 {
        let program = rig.run(2, (0..100).map(|n| Constant(block * 1000 + n)).collect(), Default::default());
        junk.push(program.computations.iter().map(|it| it.result).collect::<Vec<_>>());
        rig.commit();
        rig.record(BatchId::new(block, Tier::BestEffort), B256::ZERO);
    }
    rig.commit();
    rig.finalize();
    wipe(&mut rig);
    rig.tier = Tier::Covered;
    junk.iter().for_each(|handles| _ = rig.emit(2, Neg(handles[0])));
    rig.commit();
    (0..100).for_each(|_| _ = rig.read_history());
    rig.adopt(junk.concat());
    assert_eq!(rig.engine.counters().adopted, 20, "it takes only what it holds in memory");
    backfill(&mut rig, Rig::copy);
    rig.drain();
    assert!(junk.concat().iter().all(|&handle| rig.has(handle)));
}

/// One lap of the peers, of which all fail but one. That one gives the first batch that it is asked for, in `rounds`.
fn copy_from_one_peer(rig: &mut Rig, rounds: &[Round]) {
    let failed = Round { adopted: 0, failed: true, took: Duration::ZERO };
    for &round in rounds.iter().chain(&[failed; PEERS - 1]) {
        let (_, searches) = rig.catch_up.begin_round(&mut rig.engine, std::iter::empty()).unwrap();
        if let Some(call) = searches.first().and_then(|it| it.next_call()).filter(|_| round.adopted > 0) {
            let block = rig.chain[call.batch.block() as usize - 1].clone();
            rig.adopt(block.batch(Tier::Covered).map(|it| it.result));
        }
        rig.catch_up.end_round(searches, round);
    }
}

const PROMPT: Round = Round { adopted: 2, failed: false, took: Duration::ZERO };
const SLOW: Round = Round { took: Duration::from_secs(3), ..PROMPT };

#[test]
fn a_liar_with_the_only_copy_cannot_prevent_recomputation_by_giving_a_batch_in_each_turn() {
    for turn in [&[SLOW][..], &[Round { failed: true, ..PROMPT }], &[PROMPT, SLOW]] {
        let mut rig = Rig::new(1);
        let old = past(&mut rig, 30, 1);
        wipe(&mut rig);
        let payslip = rig.emit(1, Neg(old[29]));
        rig.commit();
        (0..10).for_each(|_| _ = rig.read_history());
        copy_from_one_peer(&mut rig, turn);
        rig.read_history();
        rig.work_until(|rig| rig.has(payslip));
    }
}

#[test]
fn one_slow_peer_among_failing_ones_gives_the_whole_past_if_computing_is_slower_still() {
    let mut rig = Rig::new(1);
    let old = past(&mut rig, 30, 1);
    wipe(&mut rig);
    backfill(&mut rig, |rig| copy_from_one_peer(rig, &[SLOW]));
    assert!(old.iter().all(|&handle| rig.has(handle)));
    assert_eq!((rig.engine.counters().adopted, rig.engine.counters().evaluated), (60, 0));
}

#[test]
fn it_calls_no_handle_unknown_while_best_effort_work_waits_or_it_lags() {
    let mut rig = Rig::new(1);
    let state = |rig: &mut Rig, handle, is_at_head| {
        rig.catch_up.advance(&mut rig.engine, is_at_head).unwrap();
        rig.catch_up.state(&rig.engine, handle).unwrap().unwrap()
    };
    rig.tier = Tier::BestEffort;
    let (waiting, never_emitted) = (rig.fresh(1), Handle(B256::ZERO));
    rig.commit();
    assert_eq!(state(&mut rig, waiting, true), HandleState::Undetermined);
    rig.finalize();
    assert_eq!(state(&mut rig, waiting, true), HandleState::Undetermined);
    rig.drain();
    assert_eq!(state(&mut rig, never_emitted, true), HandleState::Unknown);
    assert_eq!(state(&mut rig, never_emitted, false), HandleState::Undetermined);
}

#[test]
fn a_salary_is_fetched_ahead_of_the_operands_of_junk() {
    for is_used_by_junk_too in [false, true] {
        let mut rig = Rig::new(1);
        let mut old = past(&mut rig, 1, 4 * MAX_OPERANDS);
        let salary = old[old.len() - 1];
        old.truncate(old.len() - usize::from(!is_used_by_junk_too));
        wipe(&mut rig);
        rig.tier = Tier::BestEffort;
        // The window takes in only so much of one contract, so there are many.
        old.iter().zip((2..50).cycle()).for_each(|(&operand, app)| _ = rig.emit(app, Neg(operand)));
        rig.commit();
        rig.finalize();
        (0..100).for_each(|_| assert!(rig.next_job().is_none()));
        rig.tier = Tier::Covered;
        rig.emit(1, Mul(salary, 2));
        rig.commit();
        assert!(rig.ask_for_operands(0).contains(&salary), "every peer is asked for junk's operands first");
    }
}

#[test]
fn under_endless_junk_it_works_at_once_and_becomes_complete_and_then_frees_abandoned_values() {
    let mut rig = Rig::new(1);
    rig.tier = Tier::BestEffort;
    rig.products(2, 100);
    rig.commit();
    rig.finalize();
    wipe(&mut rig);
    rig.tier = Tier::Covered;
    let abandoned = rig.fresh(1);
    rig.commit();
    rig.work_until(|rig| rig.has(abandoned));
    rig.revert();

    // Each block brings far more junk than the slot can do, from contracts that take turns with the old one.
    rig.tier = Tier::BestEffort;
    let mut play_block = |rig: &mut Rig| {
        (3..20).for_each(|sponsor| _ = rig.products(sponsor, 1));
        rig.commit();
        rig.finalize();
        rig.next_job().into_iter().for_each(|job| rig.finish(job));
    };
    backfill(&mut rig, &mut play_block);
    play_block(&mut rig);
    assert!(rig.engine.backlog(Tier::BestEffort) > 1000 && !rig.has(abandoned));
}

#[test]
fn an_operand_of_junk_that_is_paid_for_is_fetched_ahead_of_the_others() {
    let mut rig = Rig::new(1);
    let old = past(&mut rig, 1, 4 * MAX_OPERANDS);
    wipe(&mut rig);
    rig.tier = Tier::BestEffort;
    let junk: Vec<_> = old.iter().zip((2..50).cycle()).map(|(&it, app)| rig.emit(app, Neg(it))).collect();
    rig.commit();
    rig.finalize();
    (0..100).for_each(|_| assert!(rig.next_job().is_none()));
    rig.tier = Tier::Covered;
    rig.emit(1, Mul(junk[junk.len() - 1], 2));
    rig.commit();
    assert!(rig.ask_for_operands(0).contains(&old[old.len() - 1]));
}

/// A restart does not come back to such a batch, so nothing may be left for the next final block to do.
#[test]
fn a_batch_that_is_completed_after_its_checkpoint_proves_its_repeats_at_once() {
    for tier in [Tier::Covered, Tier::BestEffort] {
        let mut rig = Rig::new(1);
        rig.tier = tier;
        let repeat = |_| (rig.emit(1, Constant(7)), rig.commit()).0;
        let handle = [(); 4].map(repeat)[0];
        let recorded = BatchId::new(4, tier);
        rig.record(recorded, B256::ZERO);
        rig.commit();
        rig.finalize();
        wipe(&mut rig);
        backfill(&mut rig, |rig| {
            rig.fail_to_copy();
            rig.next_job().into_iter().for_each(|job| rig.finish(job));
        });
        rig.take_complete();
        let listing = Vec::from_iter(rig.engine.archive().proofs(handle).map(|proof| proof.batch));
        assert!(listing.contains(&recorded), "{tier:?}: none of {listing:?} has a checkpoint");
    }
}

#[test]
fn after_a_restart_in_a_rush_payslips_wait_neither_for_unrecorded_blocks_nor_for_the_past() {
    let mut rig = Rig::new(1);
    let old = past(&mut rig, 5, 10);
    let settled = rig.finalized as u64;
    let rush: Vec<_> = (0..50).flat_map(|_| (rig.products(1, 20), rig.commit()).0).collect();
    let (asked_on_ledger, asked_directly) = (rush[998], rush[999]);
    rig.mark(asked_on_ledger);
    rig.request(asked_on_ledger);
    rig.commit();
    rig.finalize();
    wipe(&mut rig);
    rig.engine.hurry_after(settled);

    // No skipped block has been read yet.
    let [new, on_unrecorded] = [rig.products(1, 1)[0], rig.emit(1, Neg(rush[900]))];
    for payslip in [new, on_unrecorded] {
        rig.mark(payslip);
        rig.request(payslip);
    }
    rig.commit();
    assert!(rig.work_until(|rig| rig.has(new)) < 0.1);

    // No peer gives anything of the past meanwhile.
    (0..8).for_each(|_| _ = rig.read_history());
    assert!(rig.engine.take_promoted().contains(&asked_directly));
    rig.engine.demand(&[asked_directly]);
    let payslips = [asked_on_ledger, asked_directly, on_unrecorded];
    assert!(rig.work_until(|rig| payslips.iter().all(|&payslip| rig.has(payslip))) < 0.2);
    rig.drain();
    let complete: Vec<_> = rig.take_complete().iter().map(|batch| batch.block.number).collect();
    assert_eq!(complete, Vec::from_iter(settled + 1..=settled + 50));

    backfill(&mut rig, Rig::copy);
    assert!(old.iter().all(|&handle| rig.has(handle)));
}

#[test]
fn hurried_work_that_fills_the_memory_does_not_keep_a_passed_block_from_being_completed() {
    let mut rig = Rig::with_policy(1, Policy { max_backlog_bytes: 1000, ..Policy::default() });
    rig.tier = Tier::BestEffort;
    let junk = past(&mut rig, 1, 1)[0];
    rig.tier = Tier::Covered;
    let mut link = rig.emit(1, Neg(junk));
    past(&mut rig, 1, 0);
    let settled = rig.finalized as u64;
    for _ in 0..30 {
        link = rig.emit(1, Neg(link));
        rig.commit();
    }
    rig.finalize();
    wipe(&mut rig);
    rig.engine.hurry_after(settled);
    rig.fail_to_copy();
    (0..10).for_each(|_| _ = rig.read_history());
    assert!(rig.engine.backlog(Tier::Covered) < 20, "it reads on although the memory is full");
    backfill(&mut rig, |rig| rig.next_job().into_iter().for_each(|job| rig.finish(job)));
    assert!(rig.has(link));
}

#[test]
fn a_block_that_is_hurried_during_the_second_reading_takes_the_disks_mark_past_no_passed_block() {
    let mut rig = Rig::new(1);
    rig.tier = Tier::BestEffort;
    let junk = past(&mut rig, 1, 1)[0];
    rig.tier = Tier::Covered;
    let on_junk = rig.emit(1, Neg(junk));
    past(&mut rig, 1, 0);
    let (passed, hurried) = (3, 5);
    rig.commit();
    rig.finalize();
    wipe(&mut rig);
    rig.engine.hurry_after(hurried - 1);
    let recording = Recording::new(&Network::default(), 0, Some(rig.chain[hurried as usize - 1].id()));
    let mark = |rig: &mut Rig| {
        rig.catch_up.advance(&mut rig.engine, true).unwrap();
        rig.engine.resumable(&recording).unwrap().number
    };

    // Blocks come in this order if the memory is full at first.
    rig.fail_to_copy();
    (1..hurried).for_each(|number| rig.read_old_block(number));
    assert_eq!(mark(&mut rig), passed - 1);
    [hurried, passed].into_iter().for_each(|number| rig.read_old_block(number));
    // A peer delivers again, so the passed block waits to be copied.
    rig.catch_up.end_round(Vec::new(), Round { adopted: 1, failed: false, took: Duration::ZERO });
    assert_eq!(mark(&mut rig), passed - 1, "a restart would never complete the passed block");
    backfill(&mut rig, Rig::copy);
    assert!(rig.has(on_junk));
}

#[test]
fn a_hurried_block_that_has_a_checkpoint_is_copied() {
    let mut rig = Rig::new(1);
    let old = past(&mut rig, 30, 1);
    wipe(&mut rig);
    rig.engine.hurry_after(0);
    backfill(&mut rig, Rig::copy);
    assert!(old.iter().all(|&handle| rig.has(handle)));
}

#[test]
fn a_program_that_builds_on_every_unrecorded_block_does_not_have_them_hurried_into_a_full_memory() {
    let mut rig = Rig::with_policy(1, Policy { max_backlog_bytes: 1000, ..Policy::default() });
    let (mut products, mut junk) = (Vec::new(), Vec::new());
    for constant in 0..40 {
        products.extend(rig.products(1, 50));
        rig.tier = Tier::BestEffort;
        junk.extend(rig.run(2, vec![Constant(u64::MAX - constant)], Default::default()).id);
        rig.tier = Tier::Covered;
        rig.commit();
    }
    rig.finalize();
    wipe(&mut rig);
    rig.engine.hurry_after(0);
    rig.run(2, vec![Constant(0)], junk.into_iter().collect());
    rig.commit();
    (0..10).for_each(|_| _ = rig.read_history());
    // One block is hurried, and the junk is now paid for.
    let backlog = rig.engine.backlog(Tier::Covered);
    assert!(backlog <= 100 + 41, "{backlog} operations are in a memory that is full");
    backfill(&mut rig, |rig| _ = rig.work_until(|rig| rig.backlog() == 0));
    assert!(products.iter().all(|&handle| rig.has(handle)));
}
