//! Operations are scheduled in groups, and nobody may wait longer for that.

use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use veilpay_protocol::{
    Handle,
    Operation::{self, Add, Constant, Mul},
};
use veilpay_scheduler::{Policy, plain};

use crate::rig::Rig;

/// A marked amount, two sums to date that are granted with it, and a link of a total. Returns the sums and the total.
fn pay(rig: &mut Rig, firm: u8, stored: Handle, total: Handle, worker: u64) -> ([Handle; 2], Handle) {
    let mut steps = Vec::new();
    let mut emit = |operation: Operation| plain::handle(steps.push_mut(operation));
    let bonus = emit(Constant(1 << 32 | worker));
    let net = emit(Mul(bonus, 3));
    let (first, total, second) = (emit(Add(stored, net)), emit(Add(net, total)), emit(Add(stored, bonus)));
    rig.run(firm, steps, Default::default());
    rig.mark_in_last_program(net);
    rig.grant(vec![net, first, second]);
    ([first, second], total)
}

fn with_a_stored_value(slots: u64) -> (Rig, Handle) {
    let mut rig = Rig::new(slots);
    let stored = rig.fresh(1);
    rig.commit();
    rig.drain();
    (rig, stored)
}

#[test]
fn a_statement_takes_only_its_own_payment_along() {
    let (mut rig, stored) = with_a_stored_value(1);
    let (sums, _) =
        (0..500).fold(([stored; 2], stored), |(_, total), worker| pay(&mut rig, 1, stored, total, worker));
    rig.commit();
    assert!(rig.engine.backlog_bytes() < 2500 * 310, "it holds each operation apart");
    rig.engine.demand(&sums);
    let took_s = rig.work_until(|rig| sums.iter().all(|&sum| rig.has(sum)));
    assert!(took_s < 0.041, "it took {took_s} s");
}

#[test]
fn a_link_in_the_middle_of_a_total_does_not_wait_for_the_terms_after_it() {
    let (mut rig, stored) = with_a_stored_value(1);
    let middle = (0..3).fold(stored, |total, worker| pay(&mut rig, 1, stored, total, worker).1);
    (3..60).fold(middle, |total, worker| pay(&mut rig, 1, stored, total, worker).1);
    rig.request(middle);
    rig.commit();
    assert!(rig.work_until(|rig| rig.has(middle)) < 0.11);
}

#[test]
fn the_amounts_of_a_marked_running_balance_are_computed_side_by_side() {
    let (mut rig, mut balance) = with_a_stored_value(100);
    for serial in 0..100 {
        let amount = Constant(1 << 32 | serial);
        let product = Mul(plain::handle(&amount), 3);
        let link = Add(balance, plain::handle(&product));
        balance = rig.run(1, vec![amount, product, link], Default::default()).computations[2].result;
        rig.mark_in_last_program(balance);
    }
    rig.commit();
    let took_s = rig.work_until(|rig| rig.has(balance));
    assert!(took_s < 0.8, "100 additions of 5 ms took {took_s} s");
}

#[test]
fn a_value_that_another_sponsor_bundled_with_the_end_of_its_long_chain_does_not_wait_for_that() {
    let (mut rig, stored) = with_a_stored_value(4);
    let end = (0..100).fold(stored, |link, _| rig.emit(2, Mul(link, 1)));
    let (late, shared) = (Mul(end, 2), Constant(u64::MAX));
    let marked = Add(plain::handle(&late), plain::handle(&shared));
    let program = rig.run(2, vec![late, shared, marked], Default::default());
    rig.mark_in_last_program(program.computations[2].result);
    let payslip = rig.emit(1, Mul(program.computations[1].result, 5));
    rig.commit();
    assert!(rig.work_until(|rig| rig.has(payslip)) < 0.7);
}

#[test]
fn payslips_that_only_totals_need_go_after_statements_and_the_smallest_firms_first() {
    let (mut rig, stored) = with_a_stored_value(1);
    let [large, small] = [(1, 0..500), (2, 500..530)].map(|(firm, workers)| {
        let total = workers.fold(stored, |total, worker| pay(&mut rig, firm, stored, total, worker).1);
        rig.request(total);
        rig.commit();
        total
    });
    let (sums, _) = pay(&mut rig, 3, stored, stored, 530);
    rig.commit();
    rig.engine.demand(&sums);
    assert!(rig.work_until(|rig| rig.has(sums[0])) < 0.05);
    assert!(rig.work_until(|rig| rig.has(small)) < 1.2 && !rig.has(large));
}

fn request_total(rig: &mut Rig, firm: u8, stored: Handle, workers: u64) -> Handle {
    let first = u64::from(firm) << 16;
    let total =
        (first..first + workers).fold(stored, |total, worker| pay(rig, firm, stored, total, worker).1);
    rig.request(total);
    rig.commit();
    total
}

#[test]
fn a_statement_waits_for_an_older_total_only_if_that_is_short() {
    let (mut rig, stored) = with_a_stored_value(1);
    let [long, short] = [(1, 1000), (2, 100)].map(|(firm, links)| {
        let start = rig.fresh(firm);
        let total = (0..links).fold(start, |sum, _| rig.emit(firm, Add(sum, stored)));
        rig.mark_in_last_program(stored);
        rig.request(total);
        rig.commit();
        total
    });
    let (sums, _) = pay(&mut rig, 3, stored, stored, 0);
    rig.commit();
    rig.engine.demand(&sums);
    let took_s = rig.work_until(|rig| rig.has(sums[0]));
    assert!(took_s < 0.7 && rig.has(short), "it took {took_s} s");
    rig.products(4, 1000);
    rig.commit();
    assert!(rig.work_until(|rig| rig.has(long)) < 8.0);
}

#[test]
fn of_the_long_totals_only_the_smallest_pass_a_rush() {
    let (mut rig, stored) = with_a_stored_value(1);
    let [largest, smallest] =
        [(1, 3000), (2, 700)].map(|(firm, workers)| request_total(&mut rig, firm, stored, workers));
    let rush = rig.products(3, 120_000);
    rig.commit();
    rig.engine.demand(&rush);
    rig.commit_empty(90);
    rig.work_until(|rig| rig.has(rush[rush.len() - 1]));
    // Its lane had time for both.
    assert!(rig.has(smallest) && !rig.has(largest));
}

#[test]
fn a_very_large_firms_total_is_summed_in_parallel() {
    let (mut rig, stored) = with_a_stored_value(500);
    let total = (0..12_000).fold(stored, |total, worker| pay(&mut rig, 1, stored, total, worker).1);
    rig.request(total);
    rig.commit();
    let took_s = rig.work_until(|rig| rig.has(total));
    assert!(took_s < 10.0, "a chain of 60 s took {took_s} s");
}

/// Emits and asks for work of this covered priority of docs/quotas.md, counted from the highest.
fn work_of_priority(rig: &mut Rig, stored: Handle, priority: u8) -> Handle {
    let firm = 10 + priority;
    let handle = match priority {
        2 => pay(rig, firm, stored, stored, 0).0[0],
        3 => request_total(rig, firm, stored, 30),
        4 => request_total(rig, firm, stored, 700),
        _ => rig.products(firm, 1)[0],
    };
    if priority == 0 {
        rig.mark(handle);
    }
    if priority < 5 {
        rig.request(handle);
    }
    handle
}

#[test]
fn the_priorities_hold_in_whatever_order_their_work_came() {
    for seed in 0..40 {
        let (mut rig, stored) = with_a_stored_value(1);
        let (mut order, mut handles) = ([0, 1, 2, 3, 4, 5], [stored; 6]);
        order.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        for priority in order {
            handles[usize::from(priority)] = work_of_priority(&mut rig, stored, priority);
        }
        rig.commit();
        for (priority, &handle) in handles.iter().enumerate() {
            assert!(!rig.has(handle), "priority {priority} passed a higher one, in the order {order:?}");
            while !rig.has(handle) {
                let job = rig.next_job().unwrap();
                rig.finish(job);
            }
        }
    }
}

#[test]
fn the_largest_firms_total_ends_in_a_rush_that_does_not() {
    let (mut rig, stored) = with_a_stored_value(1);
    let [largest, _] =
        [(1, 3000), (2, 700)].map(|(firm, workers)| request_total(&mut rig, firm, stored, workers));
    let ageing_blocks = Policy::default().ageing_blocks as usize;
    // Its chain takes 15 s, and may have 6% of the time. Its payments take 90 s.
    for _second in 0..ageing_blocks + 250 + 90 {
        let rush = rig.products(3, 45);
        rig.commit();
        rig.engine.demand(&rush);
        let mut spent_us = 0;
        while spent_us < 1_000_000 {
            let job = rig.next_job().unwrap();
            spent_us += job.pad_us();
            rig.finish(job);
        }
        assert!(!rig.has(largest) || rig.chain.len() > ageing_blocks, "the rush had a lull");
    }
    assert!(rig.has(largest));
}

#[test]
fn only_many_slots_take_larger_jobs_and_only_of_work_that_nobody_waits_for() {
    let job_ms = |slots, is_requested: bool| {
        let mut rig = Rig::new(slots);
        let handles = Vec::from_iter((0..100).map(|_| rig.fresh(1)));
        handles.into_iter().filter(|_| is_requested).for_each(|handle| rig.request(handle));
        rig.commit();
        rig.next_job().unwrap().pad_us() / 1000
    };
    assert_eq!([job_ms(96, false), job_ms(1000, true), job_ms(1000, false)], [40, 40, 200]);
}

#[test]
fn an_earlier_payslip_is_computed_while_a_block_is_taken_in_and_no_demand_is_lost() {
    let mut rig = Rig::new(1);
    let old = rig.products(1, 20)[19];
    rig.mark(old);
    rig.commit();
    let new = rig.products(2, 100)[10];
    rig.mark(new);
    let block = rig.seal();
    let all = rig.begin_commit(&block);
    let rest = rig.engine.admit_slice(all, 100).unwrap().expect("half is left");
    rig.engine.demand(&[old, new]);
    assert!(rig.work_until(|rig| rig.has(old)) < 0.1);
    assert!(rig.engine.admit_slice(rest, 100).unwrap().is_none());
    assert!(rig.work_until(|rig| rig.has(new)) < 0.1);
    rig.finalize();
    rig.drain();
    assert_eq!(rig.take_complete().len(), 2);
}
