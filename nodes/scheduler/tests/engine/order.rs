use veilpay_protocol::{Handle, Operation, Tier};
use veilpay_scheduler::Policy;

use crate::rig::Rig;

fn requested_products(rig: &mut Rig, sponsor: u8, count: usize) -> Vec<Handle> {
    let handles = rig.products(sponsor, count);
    handles.iter().for_each(|&handle| rig.request(handle));
    handles
}

pub fn payslips(rig: &mut Rig, sponsor: u8, count: usize) -> Vec<Handle> {
    let handles = requested_products(rig, sponsor, count);
    handles.iter().for_each(|&handle| rig.mark(handle));
    handles
}

/// How long work may wait for its lane. They are not the policy's own numbers, so that a longer wait fails a test.
const REQUESTS_WAIT_BLOCKS: usize = 6;
const PAYSLIPS_WAIT_BLOCKS: usize = 4;
const TOTALS_WAIT_BLOCKS: usize = 90;

/// Commits what was emitted, and lets it wait so many blocks.
fn wait_for(rig: &mut Rig, blocks: usize) {
    rig.commit_empty(1 + blocks);
}

type Ask = fn(&mut Rig, u8, usize) -> Vec<Handle>;

/// Each way of asking, and its wait.
fn kinds() -> [(Ask, usize); 2] {
    [(requested_products, REQUESTS_WAIT_BLOCKS), (payslips, PAYSLIPS_WAIT_BLOCKS)]
}

#[test]
fn a_requested_handle_passes_older_work_that_nobody_asked_for() {
    let mut rig = Rig::new(1);
    let last = *rig.products(1, 1000).last().unwrap();
    rig.request(last);
    rig.commit();
    assert!(rig.work_until(|rig| rig.has(last)) < 0.2);
    assert!(rig.engine.take_results().iter().any(|result| result.handle == last));
}

#[test]
fn a_small_sponsor_passes_a_large_one_that_floods_requests() {
    for (ask, blocks) in kinds() {
        let mut rig = Rig::new(1);
        let large = ask(&mut rig, 1, 1000);
        large.iter().cycle().take(5000).for_each(|&handle| rig.request(handle));
        rig.commit();
        let small = ask(&mut rig, 2, 3);
        wait_for(&mut rig, blocks);
        assert!(rig.work_until(|rig| small.iter().all(|&handle| rig.has(handle))) < 0.5);
    }
}

#[test]
fn a_crowd_of_small_sponsors_leaves_the_rest_half_of_the_slots() {
    // The lane of payslips starts with a second's savings, which must not count for much.
    for ((ask, blocks), count) in kinds().into_iter().zip([100, 600]) {
        let mut rig = Rig::new(1);
        let large = ask(&mut rig, 0, count);
        rig.commit();
        (1..=250).for_each(|sponsor| _ = ask(&mut rig, sponsor, 10));
        wait_for(&mut rig, blocks);
        let alone_s = 0.03 * count as f64;
        assert!(rig.work_until(|rig| large.iter().all(|&handle| rig.has(handle))) < 2.2 * alone_s);
    }
}

#[test]
fn a_sponsors_place_does_not_depend_on_the_order_in_which_demand_arrives() {
    let votes = |is_reversed: bool| {
        let mut rig = Rig::new(1);
        let mut wanted: Vec<_> =
            (1..=5).rev().flat_map(|sponsor| rig.products(sponsor, 20 * sponsor as usize)).collect();
        wanted.iter().step_by(2).for_each(|&handle| rig.mark(handle));
        rig.commit();
        if is_reversed {
            wanted.reverse();
        }
        wanted.iter().for_each(|&handle| rig.engine.demand(&[handle]));
        wait_for(&mut rig, REQUESTS_WAIT_BLOCKS);
        rig.drain();
        rig.engine.take_results().into_iter().map(|it| (it.handle, it.ciphertext)).collect::<Vec<_>>()
    };
    assert_eq!(votes(false), votes(true));
}

#[test]
fn work_that_nobody_asks_for_ages_past_new_requests() {
    let mut rig = Rig::new(1);
    let old = rig.products(1, 1)[0];
    rig.commit_empty(Policy::default().ageing_blocks as usize + 1);
    requested_products(&mut rig, 1, 1000);
    rig.commit();
    assert!(rig.work_until(|rig| rig.has(old)) < 0.2);
}

#[test]
fn a_failed_job_is_handed_out_again_and_its_late_result_counts_once() {
    let mut rig = Rig::new(1);
    let product = rig.products(1, 1)[0];
    rig.commit();
    let lost = rig.next_job().unwrap();
    assert!(rig.next_job().is_none());
    rig.engine.finish(lost.id, Vec::new());

    let again = rig.next_job().unwrap();
    rig.finish(lost);
    rig.finish(again);
    assert!(rig.has(product));
    assert_eq!(rig.engine.counters().evaluated, 2);
}

#[test]
fn a_sum_is_not_put_back_for_terms_that_its_own_block_asks_for_too() {
    let mut rig = Rig::new(1);
    let terms = rig.products(1, 100);
    let sum = terms[1..].iter().fold(terms[0], |sum, &term| rig.emit(1, Operation::Add(sum, term)));
    rig.request(sum);
    terms.iter().for_each(|&term| rig.request(term));
    rig.commit_empty(30);
    requested_products(&mut rig, 1, 1000);
    rig.commit();
    assert!(rig.work_until(|rig| rig.has(sum)) < 4.0);
}

#[test]
fn a_marked_handle_passes_older_requests_once_it_is_asked_for() {
    let mut rig = Rig::new(1);
    requested_products(&mut rig, 1, 1000);
    rig.commit_empty(60);
    let payslip = rig.products(1, 1)[0];
    rig.mark(payslip);
    rig.commit();
    rig.engine.demand(&[payslip]);
    assert!(rig.work_until(|rig| rig.has(payslip)) < 0.2);
    assert!(rig.engine.take_results().iter().any(|result| result.handle == payslip));
}

#[test]
fn other_requests_pass_payslips_only_after_a_wait_and_by_their_lanes_share() {
    for (blocks, may_pass) in [(REQUESTS_WAIT_BLOCKS, 0), (REQUESTS_WAIT_BLOCKS + 1, 12)] {
        let mut rig = Rig::new(1);
        let payslips = payslips(&mut rig, 1, 100);
        let others = requested_products(&mut rig, 2, 20);
        rig.commit_empty(blocks);
        let took_s = rig.work_until(|rig| payslips.iter().all(|&payslip| rig.has(payslip)));
        let passed = others.iter().filter(|&&other| rig.has(other)).count();
        assert_eq!(passed, may_pass);
        // Each takes 30 ms of the rig's clock, and nothing else may hold the payslips up.
        assert!(took_s - 0.03 * (passed as f64) < 3.01);
    }
}

#[test]
fn a_lane_gains_nothing_when_workers_report_or_come_and_go() {
    let passed = |crews: &[u64]| {
        let mut rig = Rig::new(1);
        let (payslips, others) = (payslips(&mut rig, 1, 100), requested_products(&mut rig, 2, 100));
        rig.commit_empty(REQUESTS_WAIT_BLOCKS + 1);
        while !payslips.iter().all(|&payslip| rig.has(payslip)) {
            crews.iter().for_each(|&slots| rig.resize(slots));
            let job = rig.next_job().unwrap();
            rig.finish(job);
        }
        others.iter().filter(|&&other| rig.has(other)).count()
    };
    assert_eq!([passed(&[1]), passed(&[8, 1])], [passed(&[]); 2]);
}

#[test]
fn an_advance_waits_neither_for_its_own_firms_payslips_nor_for_its_statements() {
    let mut rig = Rig::new(1);
    for payslip in payslips(&mut rig, 1, 1000) {
        let to_date = rig.emit(1, Operation::Neg(payslip));
        rig.mark_in_last_program(payslip);
        rig.request(to_date);
    }
    let advance = requested_products(&mut rig, 1, 1)[0];
    wait_for(&mut rig, REQUESTS_WAIT_BLOCKS);
    assert!(rig.work_until(|rig| rig.has(advance)) < 0.2);
}

#[test]
fn requesting_the_end_of_a_growing_chain_in_every_block_walks_each_link_once() {
    let mut rig = Rig::new(1);
    let mut link = rig.fresh(1);
    for block in 0..50 {
        // Ever shorter stretches make each request look more urgent than the one before.
        for _ in block * 10..500 {
            link = rig.emit(1, Operation::Mul(link, 1));
        }
        rig.request(link);
        rig.commit();
    }
    assert_eq!(rig.engine.counters().raised, rig.backlog() as u64);
}

#[test]
fn the_awaited_backlog_counts_only_what_people_wait_for() {
    let mut rig = Rig::new(2);
    rig.products(1, 500);
    requested_products(&mut rig, 1, 100);
    rig.commit();
    assert!((1.5..1.6).contains(&rig.engine.awaited_backlog().as_secs_f64()));
    rig.drain();
    assert!(rig.engine.awaited_backlog().is_zero());
}

#[test]
fn a_modest_sum_does_not_wait_for_a_rush_of_payslips_to_end() {
    let mut rig = Rig::new(8);
    let (term, mut sum) = (rig.fresh(1), rig.fresh(1));
    (0..30).for_each(|_| sum = rig.emit(1, Operation::Add(sum, term)));
    rig.mark_in_last_program(term);
    rig.request(sum);
    for block in 0..TOTALS_WAIT_BLOCKS + 10 {
        // Each block brings a little more than the slots can do until the next.
        payslips(&mut rig, 1, 20);
        rig.commit();
        (0..9).for_each(|_| _ = rig.next_job().map(|job| rig.finish(job)));
        assert!(!rig.has(sum) || block >= TOTALS_WAIT_BLOCKS, "it passed payslips in block {block}");
    }
    assert!(rig.engine.awaited_backlog().as_millis() > 100 && rig.has(sum));
}

#[test]
fn a_long_total_passes_only_statements_that_have_waited_far_less() {
    for (statements_wait, passes) in [(10, true), (30, false)] {
        let mut rig = Rig::new(1);
        let (term, mut total) = (rig.fresh(1), rig.fresh(1));
        (0..1000).for_each(|_| total = rig.emit(1, Operation::Add(total, term)));
        rig.mark_in_last_program(term);
        rig.request(total);
        rig.commit_empty(TOTALS_WAIT_BLOCKS + 40 - statements_wait);
        let statement = |_| {
            let payslip = rig.fresh(2);
            let to_date = rig.emit(2, Operation::Mul(payslip, 2));
            rig.mark_in_last_program(payslip);
            rig.request(to_date);
            to_date
        };
        let statements = Vec::from_iter((0..500).map(statement));
        wait_for(&mut rig, statements_wait);
        rig.work_until(|rig| rig.has(statements[499]));
        assert_eq!(rig.has(total), passes, "beside statements that have waited {statements_wait} blocks");
    }
}

/// A firm that is too large for the payslips' lane.
fn rig_with_a_large_firm() -> Rig {
    let mut rig = Rig::new(8);
    payslips(&mut rig, 1, 2000);
    rig.commit();
    rig.drain();
    rig
}

/// Another sponsor has 10 core-seconds, and spends the 3 that it gains in each of 40 blocks on products of `operand`.
fn spend_refill(rig: &mut Rig, operand: Handle) -> Vec<Handle> {
    let mut saved = Vec::new();
    for block in 0..40 {
        saved.extend((0..120).map(|factor| rig.emit(2, Operation::Mul(operand, 120 * block + factor))));
        rig.commit();
    }
    saved
}

fn release_ahead_of_a_payslip(rig: &mut Rig, saved: &[Handle]) {
    for &handle in saved {
        rig.mark(handle);
        rig.request(handle);
    }
    let payslip = payslips(rig, 1, 1)[0];
    wait_for(rig, PAYSLIPS_WAIT_BLOCKS);
    let took_s = rig.work_until(|rig| rig.has(payslip));
    assert!(took_s < 2.5, "a payslip waited {took_s} s behind a sponsor whose bucket is worth 1.25 s");
}

/// The refill first makes a chain that keeps one slot busy for a minute, and then goes into work on its end.
fn park_refill(rig: &mut Rig) -> Vec<Handle> {
    let mut end = rig.fresh(2);
    for _ in 0..20 {
        end = (0..120).fold(end, |link, _| rig.emit(2, Operation::Mul(link, 1)));
        rig.commit();
    }
    let parked = spend_refill(rig, end);
    rig.work_until(|rig| rig.has(end));
    parked
}

#[test]
fn a_sponsor_cannot_park_its_refill_and_release_it_ahead_of_a_payslip() {
    let mut rig = rig_with_a_large_firm();
    let parked = park_refill(&mut rig);
    release_ahead_of_a_payslip(&mut rig, &parked);
}

#[test]
fn parked_work_of_great_age_passes_payslips_only_by_its_share() {
    let mut rig = rig_with_a_large_firm();
    let parked = park_refill(&mut rig);
    let done = |rig: &Rig| parked.iter().filter(|&&handle| rig.has(handle)).count();
    rig.commit_empty(Policy::default().ageing_blocks as usize + 1);
    let (before, rush) = (done(&rig), payslips(&mut rig, 1, 1000));
    rig.commit();
    rig.work_until(|rig| rig.has(rush[999]));
    // The payslips take as long as 1,200 of the parked products.
    let passed = done(&rig) - before;
    assert!((20..120).contains(&passed), "{passed} passed the payslips");
}

#[test]
fn a_sponsor_cannot_save_its_refill_in_a_rush_and_release_it_ahead_of_a_payslip() {
    let mut rig = rig_with_a_large_firm();
    let operand = rig.fresh(2);
    // Requests keep every slot busy for 40 s, so work that nobody asks for is not done meanwhile.
    let rush = requested_products(&mut rig, 3, 10_700);
    let saved = spend_refill(&mut rig, operand);
    rig.work_until(|rig| rig.has(rush[10_699]));
    release_ahead_of_a_payslip(&mut rig, &saved);
}

/// Commits a block, and hands out the work of one second.
pub fn play_second(rig: &mut Rig, slots: u64) {
    rig.commit();
    let mut left_us = slots * 1_000_000;
    while left_us > 0
        && let Some(job) = rig.next_job()
    {
        left_us = left_us.saturating_sub(job.pad_us());
        rig.finish(job);
    }
}

/// For 40 s, requests keep 8 slots busy while sponsor 2 spends 3 core-seconds a block on what `save` makes.
fn save_in_a_rush<T>(rig: &mut Rig, save: impl Fn(&mut Rig) -> T) -> Vec<T> {
    let second = |_| {
        requested_products(rig, 3, 280);
        let saved = save(rig);
        play_second(rig, 8);
        saved
    };
    (0..40).map(second).collect()
}

fn ask_as_payslips(rig: &mut Rig, handles: &[Handle]) {
    for &handle in handles {
        rig.mark(handle);
        rig.request(handle);
    }
}

/// For 30 s, a large firm pays so many workers a second. Returns the most seconds that any of them waited.
fn longest_wait_in_a_rush_of_payslips(rig: &mut Rig, each_second: usize) -> usize {
    let mut asked = Vec::new();
    let second = |now: usize| {
        asked.push(payslips(rig, 1, each_second));
        play_second(rig, 8);
        let oldest = asked.iter().position(|payslips| payslips.iter().any(|&it| !rig.has(it)));
        oldest.map_or(0, |then| now + 1 - then)
    };
    (0..30).map(second).max().unwrap()
}

#[test]
fn saved_work_does_not_hold_up_a_rush_of_payslips() {
    let mut rig = rig_with_a_large_firm();
    let saved = save_in_a_rush(&mut rig, |rig| rig.products(2, 100)).concat();
    ask_as_payslips(&mut rig, &saved);
    // They take 6 of the 8 slots.
    let waited_s = longest_wait_in_a_rush_of_payslips(&mut rig, 200);
    assert!(waited_s <= 5, "payslips waited {waited_s} s behind saved work");
}

/// The ledger charges for a best-effort program once, however many programs go on to build on it.
#[test]
fn nor_if_it_was_best_effort_and_is_built_on_again_after_a_reorganization() {
    let mut rig = rig_with_a_large_firm();
    let operand = rig.fresh(2);
    let pay_for_products = |rig: &mut Rig| {
        let factors = (0..120).map(|i| 120 * rig.chain.len() as u16 + i);
        let products = factors.map(|factor| Operation::Mul(operand, factor)).collect();
        rig.tier = Tier::BestEffort;
        let program = rig.run(2, products, Default::default());
        rig.tier = Tier::Covered;
        rig.emit(2, Operation::Neg(program.computations[0].result));
        program
    };
    let programs = save_in_a_rush(&mut rig, pay_for_products);
    rig.commit();
    rig.revert();
    rig.run(2, vec![Operation::Neg(operand)], programs.iter().filter_map(|it| it.id).collect());
    let saved = Vec::from_iter(programs.iter().flat_map(|it| &it.computations).map(|it| it.result));
    ask_as_payslips(&mut rig, &saved);
    let waited_s = longest_wait_in_a_rush_of_payslips(&mut rig, 200);
    assert!(waited_s <= 5, "payslips waited {waited_s} s behind saved work");
}

#[test]
fn a_firm_that_asks_late_has_a_slot_while_other_payslips_could_take_all() {
    let mut rig = rig_with_a_large_firm();
    let late = save_in_a_rush(&mut rig, |rig| rig.products(2, 100))[..30].concat();
    ask_as_payslips(&mut rig, &late);
    longest_wait_in_a_rush_of_payslips(&mut rig, 270);
    // One slot does 1,000 of them in that time.
    let done = late.iter().filter(|&&payslip| rig.has(payslip)).count();
    assert!((1000..1500).contains(&done), "{done} late payslips were done in the rush");
}

#[test]
fn cheap_work_that_is_due_takes_no_saved_work_along_in_its_job() {
    let mut rig = rig_with_a_large_firm();
    let tree = |rig: &mut Rig| {
        let root = rig.fresh(2);
        (root, Vec::from_iter((0..12).map(|factor| rig.emit(2, Operation::Mul(root, factor)))))
    };
    let trees = save_in_a_rush(&mut rig, |rig| [(); 10].map(|()| tree(rig))).concat();
    trees.iter().for_each(|(root, _)| ask_as_payslips(&mut rig, &[*root]));
    trees.iter().for_each(|(_, products)| ask_as_payslips(&mut rig, products));
    let waited_s = longest_wait_in_a_rush_of_payslips(&mut rig, 200);
    assert!(waited_s <= 5, "payslips waited {waited_s} s behind saved work");
}

#[test]
fn work_that_is_asked_for_in_time_does_not_gather_behind_late_work() {
    let mut rig = rig_with_a_large_firm();
    let saved = save_in_a_rush(&mut rig, |rig| rig.products(2, 100))[..30].concat();
    ask_as_payslips(&mut rig, &saved);
    let (last, mut asked) = (saved[saved.len() - 1], Vec::new());
    for now in 0..90 {
        // The sponsor spends 2 core-seconds a block, and the large firm leaves it as many slots.
        for factor in 0..40 {
            let between = rig.emit(2, Operation::Mul(last, 40 * now + factor));
            let product = rig.emit(2, Operation::Mul(between, 1));
            ask_as_payslips(&mut rig, &[product]);
        }
        asked.push(payslips(&mut rig, 1, 200));
        play_second(&mut rig, 8);
        let mut overdue = asked.iter().rev().skip(5).take(1).flatten();
        assert!(overdue.all(|&payslip| rig.has(payslip)), "payslips waited over 5 s in second {now}");
    }
    assert!(rig.has(last));
}

#[test]
fn a_few_late_payslips_keep_their_place() {
    let mut rig = rig_with_a_large_firm();
    let late = rig.products(1, 20);
    // Payslips come twice as fast as they are done, so that the line ends 15 s behind.
    longest_wait_in_a_rush_of_payslips(&mut rig, 530);
    ask_as_payslips(&mut rig, &late);
    play_second(&mut rig, 8);
    assert!(late.iter().all(|&payslip| rig.has(payslip)), "a few late payslips went to the back");
}

/// Anyone can emit a constant, and it has one handle for all. Sponsor 2 does, and then asks for all its saved work.
fn pay_with_a_constant_that_another_emitted_first(asks_for_constant: bool, is_asked_late: bool) {
    let mut rig = rig_with_a_large_firm();
    let mut saved = save_in_a_rush(&mut rig, |rig| rig.products(2, 100)).concat();
    let constant = rig.emit(2, Operation::Constant(u64::MAX));
    longest_wait_in_a_rush_of_payslips(&mut rig, 280);
    saved.extend(asks_for_constant.then_some(constant));
    ask_as_payslips(&mut rig, &saved);
    rig.commit();

    rig.emit(4, Operation::Constant(u64::MAX));
    let payslip = rig.emit(4, Operation::Mul(constant, 2));
    if is_asked_late {
        longest_wait_in_a_rush_of_payslips(&mut rig, 280);
    }
    ask_as_payslips(&mut rig, &[payslip]);
    longest_wait_in_a_rush_of_payslips(&mut rig, 280);
    assert!(rig.has(payslip), "a payslip waited 30 s for the late work of another sponsor");
}

#[test]
fn a_sponsor_cannot_put_off_the_payslip_of_another_by_emitting_its_constant_first() {
    pay_with_a_constant_that_another_emitted_first(true, false);
    pay_with_a_constant_that_another_emitted_first(false, false);
}

#[test]
fn nor_if_that_payslip_is_asked_for_late() {
    pay_with_a_constant_that_another_emitted_first(false, true);
}

#[test]
fn a_constant_is_also_paid_for_again_with_the_best_effort_program_that_emits_it() {
    let mut rig = rig_with_a_large_firm();
    let constant = rig.emit(2, Operation::Constant(u64::MAX));
    let saved = save_in_a_rush(&mut rig, |rig| rig.products(2, 100)).concat();
    ask_as_payslips(&mut rig, &saved);
    rig.commit();
    assert!(!rig.has(constant));

    rig.tier = Tier::BestEffort;
    let operations = vec![Operation::Constant(u64::MAX), Operation::Mul(constant, 2)];
    let payslip = rig.run(4, operations, Default::default()).computations[1].result;
    rig.tier = Tier::Covered;
    rig.emit(4, Operation::Neg(payslip));
    ask_as_payslips(&mut rig, &[payslip]);
    longest_wait_in_a_rush_of_payslips(&mut rig, 280);
    assert!(rig.has(payslip), "a payslip waited 30 s for the late work of another sponsor");
}

#[test]
fn late_payslips_of_great_age_pass_everything_like_other_work() {
    let mut rig = Rig::with_policy(8, Policy { ageing_blocks: 60, ..Policy::default() });
    let late = rig.products(1, 2000);
    // Payslips come twice as fast as they are done, so that the back of their line is far from its front.
    longest_wait_in_a_rush_of_payslips(&mut rig, 530);
    ask_as_payslips(&mut rig, &late);
    (0..2).for_each(|_| _ = longest_wait_in_a_rush_of_payslips(&mut rig, 530));
    assert!(late.iter().all(|&payslip| rig.has(payslip)), "work of great age waited for newer payslips");
}

#[test]
fn parked_work_leaves_statements_and_checkpoints_half_of_the_slots() {
    for is_requested in [true, false] {
        let mut rig = Rig::new(8);
        let parked = park_refill(&mut rig);
        parked.iter().filter(|_| is_requested).for_each(|&handle| rig.request(handle));
        rig.commit();
        let statement = |_| {
            let payslip = rig.fresh(1);
            let to_date = rig.emit(1, Operation::Mul(payslip, 2));
            rig.mark_in_last_program(payslip);
            to_date
        };
        let others = Vec::from_iter((0..200).map(statement));
        others[..100].iter().filter(|_| is_requested).for_each(|&handle| rig.request(handle));
        rig.commit();
        rig.work_until(|rig| others.iter().all(|&handle| rig.has(handle)));
        // The others take as long as 240 of the parked products.
        let passed = parked.iter().filter(|&&handle| rig.has(handle)).count();
        assert!((200..300).contains(&passed), "{passed} parked products went first");
    }
}

// Known issue: parked-refill
#[test]
#[should_panic(expected = "for the chain of a sponsor whose bucket holds 10")]
fn a_chain_holds_up_the_checkpoint_of_a_payment_for_no_longer_than_its_sponsors_bucket_is_worth() {
    let mut rig = Rig::new(8);
    let mut end = rig.fresh(2);
    // The sponsor gains 3 core-seconds in each block, of which a chain can use one.
    for _ in 0..40 {
        end = (0..120).fold(end, |link, _| rig.emit(2, Operation::Mul(link, 1)));
        payslips(&mut rig, 1, 1);
        play_second(&mut rig, 1);
    }
    rig.finalize();
    let took_s = rig.work_until(|rig| rig.backlog() == 0);
    assert_eq!(rig.take_complete().len(), 40);
    assert!(took_s < 12.0, "a checkpoint waited {took_s} s for the chain of a sponsor whose bucket holds 10");
}

/// Returns how long `balance` takes when it is asked for just before 30 s of payslips.
fn await_ahead_of_payslips(rig: &mut Rig, balance: Handle) -> f64 {
    rig.mark(balance);
    rig.request(balance);
    rig.commit();
    payslips(rig, 1, 1000);
    rig.commit();
    rig.work_until(|rig| rig.has(balance))
}

#[test]
fn a_running_balance_that_is_always_a_little_behind_stays_a_payslip() {
    let mut rig = Rig::new(1);
    let mut balance = rig.fresh(2);
    // Over the blocks its links come to 20 s, and the newest is never finished before the next come.
    for _ in 0..80 {
        let previous = balance;
        balance = (0..10).fold(balance, |link, _| rig.emit(2, Operation::Mul(link, 1)));
        let job = rig.next_job();
        rig.commit();
        job.into_iter().for_each(|job| rig.finish(job));
        assert!(!rig.has(balance) && (rig.has(previous) || rig.chain.len() == 1));
    }
    let took_s = await_ahead_of_payslips(&mut rig, balance);
    assert!(took_s < 1.0, "the balance waited {took_s} s for later payslips");
}

#[test]
fn a_sponsor_that_spends_the_allowance_for_walks_cannot_park_the_running_balance_of_another() {
    let mut rig = Rig::new(1);
    let mut balance = rig.fresh(2);
    for block in 0..13 {
        // Each of these products ends a path of just under 3 s, in the block in which the balance's links come to that.
        if block == 11 {
            let start = rig.fresh(3);
            let end = (0..119).fold(start, |link, _| rig.emit(3, Operation::Mul(link, 1)));
            (0..900).for_each(|factor| _ = rig.emit(3, Operation::Mul(end, factor)));
        }
        balance = (0..10).fold(balance, |link, _| rig.emit(2, Operation::Mul(link, 1)));
        let job = rig.next_job();
        rig.commit();
        job.into_iter().for_each(|job| rig.finish(job));
    }
    let took_s = await_ahead_of_payslips(&mut rig, balance);
    assert!(took_s < 2.0, "the balance waited {took_s} s for later payslips");
}

#[test]
fn many_sponsors_walk_no_more_than_one_and_free_no_work_behind_a_long_chain() {
    let mut rig = Rig::new(1);
    rig.commit();
    let mut last = Vec::new();
    for sponsor in 2..7 {
        let start = rig.fresh(sponsor);
        let end = (0..119).fold(start, |link, _| rig.emit(sponsor, Operation::Mul(link, 1)));
        let products: Vec<_> =
            (0..900).map(|factor| rig.emit(sponsor, Operation::Mul(end, factor))).collect();
        // The first product was walked from in full, and the last had no allowance left.
        last = [0, 899].map(|it| rig.emit(sponsor, Operation::Mul(products[it], 1))).to_vec();
    }
    last.iter().for_each(|&handle| rig.mark(handle));
    last.iter().for_each(|&handle| rig.request(handle));
    rig.commit();
    let walked = rig.engine.counters().walked_links;
    assert!((100_000..=200_000).contains(&walked), "{walked} links were walked in one block");
    let rush = payslips(&mut rig, 1, 300);
    rig.commit();
    rig.work_until(|rig| rig.has(rush[200]));
    assert!(!last.iter().any(|&handle| rig.has(handle)), "parked work passed later payslips");
}

#[test]
fn what_a_sponsor_saved_around_a_standstill_does_not_hold_up_later_payslips() {
    let mut rig = rig_with_a_large_firm();
    let mut saved = Vec::new();
    for _ in 0..40 {
        payslips(&mut rig, 1, 1);
        saved.extend(rig.products(2, 100));
        rig.commit();
    }
    // Payslips fill every slot, so that nothing else is done meanwhile.
    let before_s = longest_wait_in_a_rush_of_payslips(&mut rig, 270);
    saved.iter().for_each(|&handle| rig.request(handle));
    let waited_s = longest_wait_in_a_rush_of_payslips(&mut rig, 200);
    assert!(waited_s <= 5, "payslips waited {waited_s} s behind saved work, and {before_s} s before");
}
