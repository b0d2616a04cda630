//! A payslip stays one, and nothing else can take its place or its turn.

use veilpay_gateway::Settings;
use veilpay_gateway::pool::{POLL_MS, Verdict};
use veilpay_protocol::{Class, MAX_GRANTS, Request};

use crate::world::{
    FINDING_MS, FIRM, NO_QUOTA, OTHER_FIRM, WIDE_LIMBS, World, handle, permanent, reader, revocable,
};

#[test]
fn a_payslip_does_not_wait_for_its_own_firms_other_reads() {
    let mut world = World::new();
    world.flood(300, permanent(FIRM));
    (0..2_000).for_each(|_| drop(world.open(permanent(FIRM))));
    let (block, payslip) = world.pay(handle(20));
    let id = world.call(&payslip);
    world.pass(FINDING_MS);
    world.finalize(block.number);
    world.pass(POLL_MS);
    assert_eq!(world.asked_for(id).len(), 9);
}

#[test]
fn a_payslip_gets_in_while_strangers_and_all_other_reads_fill_the_gateway() {
    let mut world = World::with(Settings { open_limbs: 20 * WIDE_LIMBS, ..Settings::default() });
    let public = Verdict { is_public: true, ..revocable(FIRM) };
    for verdict in [permanent(FIRM), permanent(OTHER_FIRM), permanent(NO_QUOTA), public] {
        let ids = world.flood(30, verdict);
        assert!(world.limited(&ids) > 0);
    }
    let strangers: Vec<_> = (0..200).map(|_| world.request()).collect();
    let strangers: Vec<_> = strangers.iter().map(|call| world.call(call)).collect();
    assert_eq!(world.limited(&strangers), 0, "they all wait for screening");

    let payslips: Vec<_> = (10..40).map(|net| world.pay(handle(net)).1).collect();
    let payslips: Vec<_> = payslips.iter().map(|call| world.call(call)).collect();
    world.pass(FINDING_MS);
    world.finalize_all();
    world.answer(0..13);
    assert!(payslips.iter().all(|&id| world.is_served(id)));
}

#[test]
fn a_payslip_stays_one_however_long_it_waits_and_whoever_restarts() {
    let mut world = World::new();
    let (block, payslip) = world.pay(handle(1));
    let id = world.call(&payslip);
    for round in 1..9 {
        world.commit_empty(100);
        world.finalize(100 * round);
        world.pass(20_000);
        [false, true].into_iter().for_each(|is_up| world.set_up([0], is_up));
        assert_eq!(world.class_of(id), Some(Class::Awaited));
        world.pool.close(id);
        world.call(&payslip);
    }

    // A gateway that starts reads the recent final blocks again.
    let mut restarted = World::new();
    restarted.commit(block.events.clone());
    restarted.commit_empty(128);
    restarted.finalize(128);
    restarted.call(&payslip);
    restarted.pass(POLL_MS);
    assert_eq!(restarted.class_of(id), Some(Class::Awaited));
}

#[test]
fn only_the_first_reads_of_a_payslip_are_awaited() {
    let (mut world, worker) = (World::new(), reader());
    let (_, first) = world.pay_to(&worker, handle(1));
    let read = |_| {
        let call =
            world.sign(&worker, &[handle(1)], |it| Request { grants: first.request.grants.clone(), ..it });
        let id = world.call(&call);
        world.pass(POLL_MS);
        world.class_of(id).unwrap()
    };
    assert_eq!([0; 6].map(read), [[Class::Awaited; 4].as_slice(), &[Class::Covered; 2]].concat()[..]);
}

#[test]
fn so_it_is_for_one_session_that_reads_a_payslip_over_and_over() {
    let mut world = World::new();
    let (block, call) = world.pay(handle(1));
    world.finalize(block.number);
    let read = |_| {
        let id = world.call(&call);
        world.serve();
        let class = world.class_of(id).unwrap();
        world.pool.close(id);
        class
    };
    assert_eq!([0; 6].map(read), [[Class::Awaited; 4].as_slice(), &[Class::Covered; 2]].concat()[..]);
}

/// The world holds every batch to its bound.
#[test]
fn padded_reads_neither_burst_a_batch_nor_take_more_than_their_firms_turn() {
    let mut world = World::new().busy();
    for _ in 0..200 {
        let grants = vec![vec![handle(7); 32]; MAX_GRANTS];
        let padded = world.sign(&reader(), &[handle(9)], |it| Request { grants: grants.clone(), ..it });
        world.call(&padded);
    }
    world.screen(permanent(OTHER_FIRM));
    let plain: Vec<_> = (0..30).map(|_| world.open(permanent(FIRM)).1).collect();
    let order = world.drain(Class::Covered);
    assert_eq!((&order[..30], order.len()), (&plain[..], 230));
}

#[test]
fn callers_that_do_not_take_their_answered_payslips_keep_no_new_one_out() {
    let mut world = World::with(Settings { open_limbs: 4 * 20 * 41, ..Settings::default() });
    let open = |world: &mut World, net| {
        let (block, call) = world.pay(handle(net));
        world.finalize(block.number);
        world.call(&call)
    };
    let held: Vec<_> = (10..30).map(|net| open(&mut world, net)).collect();
    world.serve();
    assert_eq!(world.limited(&held), 0, "there is no need for their places yet");
    let new: Vec<_> = (31..36).map(|net| open(&mut world, net)).collect();
    world.serve();
    assert!(new.iter().all(|&id| world.is_served(id)));
    assert_eq!((world.limited(&held), world.open_requests()), (5, 20));
}
