use veilpay_protocol::{Handle, Operation};
use veilpay_scheduler::Policy;

use crate::rig::Rig;

/// Emits operations of 30 ms in all for each of `count` results.
fn products(rig: &mut Rig, tenant: u8, count: usize) -> Vec<Handle> {
    let product = |_| {
        let amount = rig.fresh(tenant);
        rig.emit(tenant, Operation::Mul(amount, 3))
    };
    (0..count).map(product).collect()
}

fn requested_products(rig: &mut Rig, tenant: u8, count: usize) -> Vec<Handle> {
    let handles = products(rig, tenant, count);
    handles.iter().for_each(|&handle| rig.request(handle));
    handles
}

#[test]
fn a_requested_handle_passes_older_work_that_nobody_asked_for() {
    let mut rig = Rig::new(1);
    let last = *products(&mut rig, 1, 1000).last().unwrap();
    rig.request(last);
    rig.commit();
    assert!(rig.work_until(|rig| rig.has(last)) < 0.2);
    assert_eq!(rig.engine.take_votes()[0].handle, last);
}

#[test]
fn a_small_tenant_passes_a_large_one_that_floods_requests() {
    let mut rig = Rig::new(1);
    let large = requested_products(&mut rig, 1, 1000);
    large.iter().cycle().take(5000).for_each(|&handle| rig.request(handle));
    rig.commit();
    let small = requested_products(&mut rig, 2, 3);
    rig.commit_empty(4);
    assert!(rig.work_until(|rig| small.iter().all(|&handle| rig.has(handle))) < 0.5);
}

#[test]
fn a_crowd_of_small_tenants_leaves_the_rest_half_of_the_slots() {
    let mut rig = Rig::new(1);
    let large = requested_products(&mut rig, 0, 100);
    rig.commit();
    (1..=250).for_each(|tenant| _ = requested_products(&mut rig, tenant, 10));
    rig.commit_empty(4);
    let alone_s = 3.0;
    assert!(rig.work_until(|rig| large.iter().all(|&handle| rig.has(handle))) < 2.2 * alone_s);
}

#[test]
fn work_that_nobody_asks_for_ages_past_new_requests() {
    let mut rig = Rig::new(1);
    let old = products(&mut rig, 1, 1)[0];
    rig.commit_empty(Policy::default().ageing_s as usize + 1);
    requested_products(&mut rig, 1, 1000);
    rig.commit();
    assert!(rig.work_until(|rig| rig.has(old)) < 0.2);
}

#[test]
fn a_failed_job_is_handed_out_again_and_its_late_result_counts_once() {
    let mut rig = Rig::new(1);
    let product = products(&mut rig, 1, 1)[0];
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
    let terms = products(&mut rig, 1, 100);
    let sum = terms[1..].iter().fold(terms[0], |sum, &term| rig.emit(1, Operation::Add(sum, term)));
    rig.request(sum);
    terms.iter().for_each(|&term| rig.request(term));
    // Its own half second of additions puts it back by 20 s. With the terms it would be 140 s.
    rig.commit_empty(30);
    requested_products(&mut rig, 1, 1000);
    rig.commit();
    assert!(rig.work_until(|rig| rig.has(sum)) < 4.0);
}
