//! A gateway sees every request that it is brought, and can bring it to another until it expires.

use veilpay_gateway::Settings;
use veilpay_gateway::pool::{Lane, POLL_MS};
use veilpay_protocol::gateway::DecryptCall;
use veilpay_protocol::{Identity, RequestId};

use crate::world::{FIRM, WIDE_LIMBS, World, handle, permanent, reader};

#[test]
fn payslips_that_were_served_long_ago_do_not_stand_ahead_of_a_new_one() {
    let mut world = World::new();
    let old: Vec<_> = (10..210).map(|net| world.pay(handle(net)).1).collect();
    world.commit_empty(6);
    world.finalize(206);
    for _ in 0..5 {
        let ids: Vec<_> = old.iter().map(|call| world.call(call)).collect();
        world.answer(0..13);
        assert!(ids.iter().all(|&id| world.is_served(id)));
        ids.into_iter().for_each(|id| world.pool.close(id));
        world.pass(100_000);
    }

    // From now on key nodes take no more than they give credit for.
    (0..13).for_each(|key_node| world.connect(key_node, 0));
    old.iter().for_each(|call| _ = world.call(call));
    let (_, new) = world.pay(handle(1));
    let new = world.call(&new);
    for _ in 0..=old.len() {
        (0..13).for_each(|key_node| world.give_credit(key_node, Lane::Awaited, 100));
        world.pass(POLL_MS);
    }
    let ahead = world.asked_of(0).iter().position(|&id| id == new).unwrap();
    assert!(ahead <= 10, "{ahead} old payslips stood ahead of it");
}

#[test]
fn old_payslips_that_this_gateway_never_saw_give_way_to_a_new_one_when_it_is_full() {
    let mut world = World::with(Settings { open_limbs: 8_000, ..Settings::default() });
    let old: Vec<_> = (10..210).map(|net| world.pay(handle(net)).1).collect();
    let (_, new) = world.pay(handle(1));
    (0..13).for_each(|key_node| world.connect(key_node, 0));
    let old: Vec<_> = old.iter().map(|call| world.call(call)).collect();
    let refused = world.limited(&old);
    assert!(refused > 0, "the gateway is not full");

    let new = world.call(&new);
    assert_eq!((world.limited(&[new]), world.limited(&old)), (0, refused + 1));
}

/// An employer's statements, each of which was read long ago and within its allowance.
fn old_statements(world: &mut World, employer: &Identity, count: usize) -> Vec<DecryptCall> {
    let read = |_| {
        let call = world.request_of(employer, &[handle(9); 32]);
        let id = world.call(&call);
        world.screen(permanent(FIRM));
        world.pool.close(id);
        world.now_ms += 100;
        call
    };
    let old = (0..count).map(read).collect();
    world.now_ms += 60_000;
    old
}

fn new_statement(world: &mut World, employer: &Identity) -> RequestId {
    let call = world.request_of(employer, &[handle(1); 32]);
    let id = world.call(&call);
    world.screen(permanent(FIRM));
    id
}

#[test]
fn replays_of_all_that_an_employer_has_read_do_not_use_up_its_allowance() {
    let (mut world, employer) = (World::busy(), reader());
    let old = old_statements(&mut world, &employer, 1_000);
    for second in 0..15 {
        let replays: Vec<_> = old.iter().map(|call| world.call(call)).collect();
        world.screen(permanent(FIRM));
        let new = new_statement(&mut world, &employer);
        assert_eq!(world.refusal(new), None, "in second {second}");
        replays.into_iter().for_each(|id| world.pool.close(id));
        world.now_ms += 1_000;
    }
}

#[test]
fn replayed_statements_stand_behind_a_new_one_and_give_way_to_it() {
    let mut world = World::with(Settings { open_limbs: 20 * WIDE_LIMBS, ..Settings::default() });
    (0..13).for_each(|key_node| world.connect(key_node, 0));
    let employer = reader();
    let old = old_statements(&mut world, &employer, 30);
    let replays: Vec<_> = old.iter().map(|call| world.call(call)).collect();
    world.screen(permanent(FIRM));
    assert_eq!(world.limited(&replays), 10);

    let new = new_statement(&mut world, &employer);
    world.give_credit(0, Lane::Wide, 1);
    world.pass(POLL_MS);
    assert_eq!((world.asked_of(0), world.limited(&replays)), (vec![new], 11));
}
