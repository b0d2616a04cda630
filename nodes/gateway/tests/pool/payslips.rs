//! A payslip stays one, and nothing else can take its place or its turn.

use veilpay_gateway::Settings;
use veilpay_gateway::pool::{Lane, POLL_MS, Verdict};
use veilpay_protocol::{Class, MAX_GRANTS, Request};

use crate::world::{FIRM, NO_QUOTA, OTHER_FIRM, WIDE_LIMBS, World, handle, permanent, reader, revocable};

#[test]
fn a_payslip_does_not_wait_for_its_own_firms_other_reads() {
    let mut world = World::busy();
    world.flood(300, permanent(FIRM));
    let (_, payslip) = world.pay(handle(1));
    let id = world.call(&payslip);
    world.give_credit(0, Lane::Awaited, 1);
    world.pass(POLL_MS);
    assert_eq!(world.asked_of(0), [id]);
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
        world.connect(0, u64::MAX);
        world.pass(POLL_MS);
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

/// The world holds every message to its bound in bytes.
#[test]
fn padded_requests_neither_burst_a_message_nor_delay_a_payslip_nor_take_more_than_their_firms_turn() {
    let mut world = World::busy();
    for _ in 0..200 {
        let grants = vec![vec![handle(7); 32]; MAX_GRANTS];
        let padded = world.sign(&reader(), &[handle(9)], |it| Request { grants: grants.clone(), ..it });
        world.call(&padded);
    }
    world.screen(permanent(OTHER_FIRM));
    let (_, payslip) = world.pay(handle(1));
    let payslip = world.call(&payslip);
    let plain: Vec<_> = (0..30).map(|_| world.open(permanent(FIRM)).1).collect();
    (0..13).for_each(|key_node| world.connect(key_node, u64::MAX));
    world.pass(POLL_MS);
    assert_eq!(world.asked_of(0)[..31], [vec![payslip], plain].concat());
    world.pass(2 * POLL_MS);
    assert_eq!(world.asked_of(0).len(), 231);
}

/// A bad gateway has seen other people's requests, and one silent key node keeps its copies from ever being complete.
#[test]
fn callers_that_hold_on_to_answered_payslips_keep_no_new_one_out() {
    let mut world = World::with(Settings { open_limbs: 4 * 20 * 41, ..Settings::default() });
    let open = |world: &mut World, net| {
        let (_, call) = world.pay(handle(net));
        world.call(&call)
    };
    let held: Vec<_> = (10..30).map(|net| open(&mut world, net)).collect();
    world.answer(0..12);
    let early = open(&mut world, 30);
    assert_eq!((world.limited(&held), world.limited(&[early])), (0, 1), "some answers may be wrong");

    world.pass(60_000);
    assert_eq!(world.limited(&held), 0, "there is no need for their places yet");
    let new: Vec<_> = (31..36).map(|net| open(&mut world, net)).collect();
    world.answer(0..12);
    assert!(new.iter().all(|&id| world.is_served(id)));
    assert_eq!((world.limited(&held), world.open_requests()), (5, 20));
}

#[test]
fn a_gateway_takes_nothing_for_a_payslip_that_key_nodes_are_near_to_forgetting() {
    let mut world = World::with(Settings { grants: 200, ..Settings::default() });
    let calls: Vec<_> = (1..=100).map(|net| world.pay(handle(net)).1).collect();
    let ids = [49, 50].map(|at| world.call(&calls[at]));
    world.pass(POLL_MS);
    assert_eq!(ids.map(|id| world.class_of(id)), [Some(Class::Covered), Some(Class::Awaited)]);
}

#[test]
fn key_nodes_that_have_answered_a_payslip_hear_when_its_reader_has_gone_and_not_before() {
    let mut world = World::new();
    let (_, payslip) = world.pay(handle(1));
    let id = world.call(&payslip);
    world.answer(0..9);
    world.pass(60_000);
    assert_eq!(world.told, 13);
    world.pool.close(id);
    world.pass(POLL_MS);
    assert_eq!(world.told, 13 + 13);
}
