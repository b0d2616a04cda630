use veilpay_protocol::{Handle, Operation};
use veilpay_scheduler::Policy;

use crate::rig::Rig;

fn requested_products(rig: &mut Rig, sponsor: u8, count: usize) -> Vec<Handle> {
    let handles = rig.products(sponsor, count);
    handles.iter().for_each(|&handle| rig.request(handle));
    handles
}

#[test]
fn a_requested_handle_passes_older_work_that_nobody_asked_for() {
    let mut rig = Rig::new(1);
    let last = *rig.products(1, 1000).last().unwrap();
    rig.request(last);
    rig.commit();
    assert!(rig.work_until(|rig| rig.has(last)) < 0.2);
    assert!(rig.engine.take_votes().iter().any(|vote| vote.handle == last));
}

#[test]
fn a_small_sponsor_passes_a_large_one_that_floods_requests() {
    let mut rig = Rig::new(1);
    let large = requested_products(&mut rig, 1, 1000);
    large.iter().cycle().take(5000).for_each(|&handle| rig.request(handle));
    rig.commit();
    let small = requested_products(&mut rig, 2, 3);
    rig.commit_empty(4);
    assert!(rig.work_until(|rig| small.iter().all(|&handle| rig.has(handle))) < 0.5);
}

#[test]
fn a_crowd_of_small_sponsors_leaves_the_rest_half_of_the_slots() {
    let mut rig = Rig::new(1);
    let large = requested_products(&mut rig, 0, 100);
    rig.commit();
    (1..=250).for_each(|sponsor| _ = requested_products(&mut rig, sponsor, 10));
    rig.commit_empty(4);
    let alone_s = 3.0;
    assert!(rig.work_until(|rig| large.iter().all(|&handle| rig.has(handle))) < 2.2 * alone_s);
}

#[test]
fn work_that_nobody_asks_for_ages_past_new_requests() {
    let mut rig = Rig::new(1);
    let old = rig.products(1, 1)[0];
    rig.commit_empty(Policy::default().ageing_s as usize + 1);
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
    // Its own half second of additions puts it back by 8 s. With the terms it would be 56 s.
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
    assert!(rig.engine.take_votes().iter().any(|vote| vote.handle == payslip));
}

#[test]
fn a_small_sponsors_other_requests_do_not_pass_a_large_ones_payslips() {
    let mut rig = Rig::new(1);
    let payslips = requested_products(&mut rig, 1, 100);
    payslips.iter().for_each(|&payslip| rig.mark(payslip));
    requested_products(&mut rig, 2, 20);
    rig.commit_empty(4);
    assert!(rig.work_until(|rig| payslips.iter().all(|&payslip| rig.has(payslip))) < 3.1);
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
    rig.request(sum);
    let blocks = Policy::default().escalate_after_blocks;
    for block in 0..blocks + 10 {
        // Each block brings a little more than the slots can do until the next.
        let payslips = requested_products(&mut rig, 1, 20);
        payslips.iter().for_each(|&payslip| rig.mark(payslip));
        rig.commit();
        (0..9).for_each(|_| _ = rig.next_job().map(|job| rig.finish(job)));
        assert!(!rig.has(sum) || block >= blocks, "it passed payslips in block {block}");
    }
    assert!(rig.engine.awaited_backlog().as_millis() > 100 && rig.has(sum));
}
