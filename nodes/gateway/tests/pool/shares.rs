//! Who gets the gateway's gas, and the credit that key nodes give it.

use std::num::NonZeroU64;

use alloy_primitives::Address;
use veilpay_gateway::Settings;
use veilpay_gateway::pool::{Lane, POLL_MS};
use veilpay_protocol::gateway::DecryptCall;
use veilpay_protocol::{Class, Grantor, Request, RequestId};

use crate::world::{FIRM, NO_QUOTA, OTHER_FIRM, World, handle, permanent, reader, revocable};

#[test]
fn a_backlog_waits_at_the_gateway_and_any_number_of_one_grantors_readers_do_not_keep_anothers_from_the_key_nodes()
 {
    let mut world = World::busy();
    let flood = world.flood(1000, permanent(FIRM));
    world.give_credit(0, Lane::Wide, 10 * 264);
    world.pass(2000);
    assert_eq!(world.asked_of(0), flood[..10]);

    let call = world.request_of(&reader(), &[handle(1); 2]);
    let id = world.call(&call);
    world.screen(permanent(OTHER_FIRM));
    world.give_credit(0, Lane::Wide, 1);
    world.pass(POLL_MS);
    assert_eq!(world.asked_of(0)[10..], [id]);
}

#[test]
fn a_firms_narrow_and_wide_requests_do_not_wait_for_each_others_credit_and_each_kind_goes_oldest_first() {
    for first in [Lane::Narrow, Lane::Wide] {
        let mut world = World::busy();
        let wide = world.flood(3, permanent(FIRM));
        let narrow: Vec<_> = (0..50).map(|_| world.open(permanent(FIRM)).1).collect();
        world.give_credit(0, first, u64::MAX);
        world.pass(POLL_MS);
        assert_eq!(world.asked_of(0), if first == Lane::Narrow { narrow } else { wide });
    }
}

#[test]
fn firms_share_the_credit_for_wide_requests_equally_whatever_else_they_ask_for() {
    let mut world = World::busy();
    let wide = world.flood(40, permanent(FIRM));
    (0..600).for_each(|_| drop(world.open(permanent(FIRM))));
    let other = world.flood(40, permanent(OTHER_FIRM));
    (9..13).for_each(|key_node| world.disconnect(key_node));
    (0..9).for_each(|key_node| world.connect(key_node, 40 * 264));
    world.pass(5 * POLL_MS);
    let asked = world.asked_of(0);
    assert_eq!([wide, other].map(|ids| asked.iter().filter(|&id| ids.contains(id)).count()), [20, 20]);
}

#[test]
fn a_firm_gains_no_turns_by_asking_for_narrow_and_wide_values_at_once() {
    let mut world = World::busy();
    let wide = world.flood(40, permanent(FIRM));
    let narrow: Vec<_> = (0..600).map(|_| world.open(permanent(FIRM)).1).collect();
    let other = world.flood(40, permanent(OTHER_FIRM));
    (9..13).for_each(|key_node| world.disconnect(key_node));
    // A key node gives each firm half of its work, and divides the first one's between its two kinds.
    for key_node in 0..9 {
        world.give_credit(key_node, Lane::Narrow, 10 * 264);
        world.give_credit(key_node, Lane::Wide, 30 * 264);
    }
    world.pass(5 * POLL_MS);
    let asked = world.asked_of(0);
    let count = |ids: &[_]| asked.iter().filter(|&id| ids.contains(id)).count();
    let limbs = [count(&wide) * 264 + count(&narrow) * 16, count(&other) * 264];
    assert!(limbs[0].abs_diff(limbs[1]) <= 2 * 264, "{limbs:?}");
}

#[test]
fn grantors_without_a_quota_share_a_little_room_and_their_own_credit_and_delay_nobody_who_has_one() {
    let mut world = World::busy();
    let flood = world.flood(1000, permanent(NO_QUOTA));
    assert_eq!(1000 - world.limited(&flood), 434, "a 64th of the memory holds so many");

    let modest = Grantor { account: Address::ZERO, ..NO_QUOTA };
    let [(_, modest), (_, covered)] = [modest, FIRM].map(|grantor| world.open(permanent(grantor)));
    world.give_credit(0, Lane::Narrow, u64::MAX);
    world.pass(POLL_MS);
    assert_eq!(world.asked_of(0), [covered]);
    world.give_credit(0, Lane::BestEffort, 1);
    world.pass(POLL_MS);
    assert_eq!(world.asked_of(0), [covered, modest]);
}

#[test]
fn one_handle_without_a_quota_makes_the_whole_request_best_effort() {
    let (mut world, mut mixed) = (World::new(), permanent(FIRM));
    mixed.grantors[31] = NO_QUOTA;
    let id = world.flood(1, mixed)[0];
    assert_eq!(world.class_of(id), Some(Class::BestEffort));
}

#[test]
fn gas_stays_within_its_budget_and_another_grantor_is_in_the_very_next_batch() {
    let gas_per_s = 2_000_000;
    let rate = NonZeroU64::new(gas_per_s).unwrap();
    for grantor in [FIRM, NO_QUOTA] {
        let mut world =
            World::with(Settings { gas_per_s: rate, best_effort_gas_per_s: rate, ..Settings::default() });
        world.flood(200, revocable(grantor));
        world.pass(10_000 - world.now_ms);
        let gas: u64 = world.batches.drain(..).map(|batch| batch.gas).sum();
        // The last request may overdraw the budget.
        let most_gas = 11 * gas_per_s + 50_000 + 32 * 20_000;
        assert!((10 * gas_per_s..=most_gas).contains(&gas), "{gas} gas in ten seconds and a burst");

        let (_, id) = world.open(revocable(OTHER_FIRM));
        world.pass(1000);
        assert!(world.submitted()[..2].contains(&id));
    }
}

#[test]
fn key_nodes_with_endless_credit_take_little_of_the_backlog_until_a_threshold_keeps_up() {
    let mut world = World::busy();
    (0..5_000).for_each(|_| drop(world.open(permanent(FIRM))));
    (0..8).for_each(|key_node| world.connect(key_node, u64::MAX));
    world.pass(10 * POLL_MS);
    assert_eq!(world.asked_of(0).len(), 1_280, "4,096 limbs for each of the five that could be the ninth");

    world.connect(8, u64::MAX);
    world.pass(10 * POLL_MS);
    let asked = |world: &World| [0, 8].map(|key_node| world.asked_of(key_node).len());
    assert_eq!(asked(&world), [5_000, 5_000 - 1_024], "all but those that had another ninth");
    world.pass(900);
    assert_eq!(asked(&world), [5_000; 2]);
}

#[test]
fn key_nodes_with_endless_credit_take_few_payslips_until_a_threshold_keeps_up() {
    let mut world = World::busy();
    for number in 0..5_000_u16 {
        let mut net = handle(1);
        net.0[..2].copy_from_slice(&number.to_be_bytes());
        let (_, call) = world.pay(net);
        world.call(&DecryptCall { request: Request { expiry: u64::MAX, ..call.request }, ..call });
    }
    (0..8).for_each(|key_node| world.connect(key_node, u64::MAX));
    world.pass(10 * POLL_MS);
    assert_eq!(world.asked_of(0).len(), 1_928, "32,768 limbs of them");

    world.connect(8, u64::MAX);
    world.pass(10 * POLL_MS);
    assert_eq!([0, 8].map(|key_node| world.asked_of(key_node).len()), [5_000; 2]);
}

/// A backlog of narrow requests, and key nodes that each give credit for this many.
fn backlog(requests: usize, credit: [u64; 13]) -> (World, Vec<RequestId>) {
    let mut world = World::busy();
    let ids = (0..requests).map(|_| world.open(permanent(FIRM)).1).collect();
    (0..13).for_each(|key_node| world.give_credit(key_node, Lane::Narrow, 16 * credit[key_node]));
    world.pass(5 * POLL_MS);
    (world, ids)
}

fn times_asked(world: &World, id: RequestId) -> usize {
    (0..13).filter(|&key_node| world.asked_of(key_node).contains(&id)).count()
}

#[test]
fn in_a_backlog_the_work_of_thirteen_key_nodes_answers_thirteen_ninths_as_many_requests() {
    let (mut world, ids) = backlog(1_000, [90; 13]);
    assert_eq!(world.answer(0..13), 13 * 90);
    assert_eq!(ids.iter().filter(|&&id| world.is_served(id)).count(), 130);
}

#[test]
fn in_a_backlog_slow_key_nodes_are_given_less_and_hold_up_no_others() {
    let mut credit = [300; 13];
    credit[..4].fill(0);
    let (mut world, ids) = backlog(2_000, credit);
    world.answer(0..13);
    assert_eq!(ids.iter().filter(|&&id| world.is_served(id)).count(), 300);
}

#[test]
fn a_reader_in_a_backlog_whom_nine_key_nodes_do_not_satisfy_gets_the_other_four_a_second_later() {
    let (mut world, ids) = backlog(1_000, [90; 13]);
    let (unsatisfied, satisfied) = (ids[0], ids[1]);
    world.pool.close(satisfied);
    (0..13).for_each(|key_node| world.give_credit(key_node, Lane::Narrow, u64::MAX));
    world.pass(900);
    assert_eq!(times_asked(&world, unsatisfied), 9);
    world.pass(100);
    assert_eq!([unsatisfied, satisfied].map(|id| times_asked(&world, id)), [13, 0]);
}

#[test]
fn four_key_nodes_that_take_everything_and_answer_nothing_waste_none_of_the_others_work() {
    let mut credit = [0; 13];
    credit[..4].fill(1 << 40);
    let (mut world, ids) = backlog(5_000, credit);
    for _ in 0..300 {
        (4..13).for_each(|key_node| world.give_credit(key_node, Lane::Narrow, 10 * 16));
        world.answer(4..13);
    }
    let served = ids.iter().filter(|&&id| world.is_served(id)).count();
    assert_eq!(served, 3_000, "as many as each of the nine had credit for");
}

#[test]
fn a_backlog_of_payslips_goes_to_every_key_node_at_once() {
    let mut world = World::busy();
    let call = |world: &mut World, net| {
        let (_, call) = world.pay(handle(net));
        world.call(&call)
    };
    let ids: Vec<_> = (1..=255).map(|net| call(&mut world, net)).collect();
    (0..13).for_each(|key_node| world.give_credit(key_node, Lane::Awaited, 1));
    world.pass(POLL_MS);
    assert_eq!(times_asked(&world, ids[0]), 13);
}

#[test]
fn a_hedged_call_stands_five_seconds_back_in_its_own_firms_backlog_and_in_no_others() {
    let mut world = World::busy();
    let open = |world: &mut World, hedge, grantor| {
        let call = DecryptCall { hedge, ..world.request() };
        let id = world.call(&call);
        world.screen(permanent(grantor));
        (id, call)
    };
    let [(hedged, _), (promoted, call)] = [1, 2].map(|hedge| open(&mut world, hedge, FIRM));
    world.pass(4_000);
    let (early, _) = open(&mut world, 0, FIRM);
    world.pass(1_000);
    let (late, _) = open(&mut world, 0, FIRM);
    let (others, _) = open(&mut world, 2, OTHER_FIRM);
    world.call(&DecryptCall { hedge: 0, ..call });
    world.connect(0, u64::MAX);
    world.pass(POLL_MS);
    assert_eq!(world.asked_of(0), [promoted, others, early, hedged, late]);
}

#[test]
fn whoever_has_seen_a_request_cannot_put_off_its_turn_by_calling_for_it_again() {
    let mut world = World::busy();
    for _ in 0..200 {
        let call = world.request_of(&reader(), &[handle(1); 2]);
        world.call(&call);
        world.screen(permanent(FIRM));
    }
    let call = world.request_of(&reader(), &[handle(1); 6]);
    let id = world.call(&call);
    world.screen(permanent(OTHER_FIRM));
    for _ in 0..10 {
        world.call(&call);
        world.give_credit(0, Lane::Wide, 24);
        world.pass(POLL_MS);
    }
    assert_eq!(world.asked_of(0).iter().position(|&asked| asked == id), Some(2));
}
