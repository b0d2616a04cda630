//! Who gets the gateway's gas, and the key nodes' time.

use std::num::NonZeroU64;

use alloy_primitives::Address;
use veilpay_gateway::Settings;
use veilpay_gateway::pool::ReadKey;
use veilpay_protocol::{Class, Grantor};

use crate::world::{FIRM, NO_QUOTA, OTHER_FIRM, World, handle, permanent, reader, revocable};

fn count(among: &[ReadKey], ids: &[ReadKey]) -> usize {
    among.iter().filter(|id| ids.contains(id)).count()
}

#[test]
fn a_backlog_waits_at_the_gateway_and_any_number_of_one_grantors_readers_do_not_keep_anothers_from_the_key_nodes()
 {
    let mut world = World::new().busy();
    let flood = world.flood(1000, permanent(FIRM));
    world.set_up(0..9, true);
    let call = world.request_of(&reader(), &[handle(1); 2]);
    let id = world.call(&call);
    world.screen(permanent(OTHER_FIRM));
    let first: Vec<_> = world.asks.iter().filter(|it| it.0 == 0).map(|it| it.2).collect();
    assert_eq!(first, flood[..63], "a window holds so many");
    world.pass(100);
    world.answer(0..9);
    assert_eq!(world.asks.iter().filter(|it| it.0 == 0).nth(63).unwrap().2, id);
}

#[test]
fn a_firms_narrow_and_wide_reads_do_not_wait_for_each_other_and_each_kind_goes_oldest_first() {
    let mut world = World::new().busy();
    let wide = world.flood(200, permanent(FIRM));
    let narrow: Vec<_> = (0..50).map(|_| world.open(permanent(FIRM)).1).collect();
    let order = world.drain(Class::Covered);
    assert_eq!(order, [narrow, wide].concat());
}

#[test]
fn firms_share_the_room_for_wide_reads_equally_whatever_else_they_have_asked_for() {
    let mut world = World::new().busy();
    let wide = world.flood(40, permanent(FIRM));
    (0..600).for_each(|_| drop(world.open(permanent(FIRM))));
    let other = world.flood(40, permanent(OTHER_FIRM));
    let order = world.drain(Class::Covered);
    assert_eq!([wide, other].map(|ids| count(&order[600..640], &ids)), [20, 20]);
}

#[test]
fn a_firm_gets_half_the_turns_for_wide_reads_while_its_narrow_ones_wait_too() {
    let mut world = World::new().busy();
    let wide = world.flood(60, permanent(FIRM));
    (0..3_000).for_each(|_| drop(world.open(permanent(FIRM))));
    let other = world.flood(60, permanent(OTHER_FIRM));
    world.set_up(0..9, true);
    let asked: Vec<_> = world.asks.iter().filter(|it| it.0 == 0).map(|it| it.2).collect();
    assert_eq!([wide, other].map(|ids| count(&asked, &ids)), [21, 42]);
}

#[test]
fn grantors_without_a_quota_share_a_little_room_and_their_own_turns_and_delay_nobody_who_has_one() {
    let mut world = World::new().busy();
    let flood = world.flood(1000, permanent(NO_QUOTA));
    assert_eq!(1000 - world.limited(&flood), 434, "a 64th of the memory holds so many");
    let modest = Grantor { account: Address::ZERO, ..NO_QUOTA };
    let [(_, modest), (_, covered)] = [modest, FIRM].map(|grantor| world.open(permanent(grantor)));
    assert_eq!(world.drain(Class::BestEffort)[0], modest);
    assert_eq!(world.asks.iter().find(|it| it.0 == 0).unwrap().2, covered);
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
fn in_a_backlog_the_work_of_thirteen_key_nodes_answers_thirteen_ninths_as_many_reads() {
    let mut world = World::new().busy();
    let ids: Vec<_> = (0..3_000).map(|_| world.open(permanent(FIRM)).1).collect();
    world.set_up(0..13, true);
    let answers = world.answer(0..13);
    let served = ids.iter().filter(|&&id| world.is_served(id)).count();
    assert!(answers == 9 * served && answers > 13 * 1_024 * 97 / 100, "{answers} answers for {served} reads");
}

#[test]
fn four_key_nodes_that_take_everything_and_answer_nothing_waste_none_of_the_others_work() {
    let mut world = World::new().busy();
    let ids: Vec<_> = (0..5_000).map(|_| world.open(permanent(FIRM)).1).collect();
    world.set_up(0..13, true);
    let answers: usize = (0..50).map(|_| world.answer(4..13)).sum();
    assert!(ids.iter().all(|&id| world.is_served(id)));
    assert_eq!(answers, 9 * ids.len());
}

#[test]
fn whoever_has_seen_a_read_cannot_put_off_its_turn_by_calling_for_it_again() {
    let mut world = World::new().busy();
    for _ in 0..200 {
        let call = world.request_of(&reader(), &[handle(1); 2]);
        world.call(&call);
        world.screen(permanent(FIRM));
    }
    let call = world.request_of(&reader(), &[handle(1); 6]);
    let id = world.call(&call);
    world.screen(permanent(OTHER_FIRM));
    (0..10).for_each(|_| _ = world.call(&call));
    assert_eq!(world.drain(Class::Covered).iter().position(|&asked| asked == id), Some(2));
}
