//! Old reads that are brought again: by their own readers, or from the ledger by anyone.

use veilpay_gateway::Settings;
use veilpay_gateway::pool::ReadKey;
use veilpay_protocol::{Class, Identity, Via};

use crate::world::{Asking, FIRM, WIDE_LIMBS, World, handle, permanent, reader};

#[test]
fn payslips_that_were_served_long_ago_do_not_stand_ahead_of_a_new_one() {
    let mut world = World::new();
    let old: Vec<_> = (10..210).map(|net| world.pay(handle(net)).1).collect();
    world.commit_empty(6);
    world.finalize(206);
    for _ in 0..2 {
        let ids: Vec<_> = old.iter().map(|call| world.call(call)).collect();
        world.serve();
        assert!(ids.iter().all(|&id| world.is_served(id)));
        ids.into_iter().for_each(|id| world.pool.close(id));
        world.pass(100_000);
    }
    let mut world = world.busy();
    old.iter().for_each(|call| _ = world.call(call));
    let (_, new) = world.pay(handle(1));
    let new = world.call(&new);
    world.finalize_all();
    let order = world.drain(Class::Awaited);
    let ahead = order.iter().position(|&id| id == new).unwrap();
    assert!(ahead <= 10 && order.len() == 201, "{ahead} old payslips stood ahead of it");
}

#[test]
fn old_payslips_that_this_gateway_never_saw_give_way_to_a_new_one_when_it_is_full() {
    let mut world = World::with(Settings { open_limbs: 8_000, ..Settings::default() }).busy();
    let old: Vec<_> = (10..210).map(|net| world.pay(handle(net)).1).collect();
    let (_, new) = world.pay(handle(1));
    let old: Vec<_> = old.iter().map(|call| world.call(call)).collect();
    let refused = world.limited(&old);
    assert!(refused > 0, "the gateway is not full");
    let new = world.call(&new);
    assert_eq!((world.limited(&[new]), world.limited(&old)), (0, refused + 1));
}

/// An employer's statements, whose requests are final on the ledger.
fn old_statements(world: &mut World, employer: &Identity, count: usize) -> Vec<Asking> {
    world.via = Via::Ledger;
    let old: Vec<_> = (0..count).map(|_| world.request_of(employer, &[handle(9); 32])).collect();
    world.commit(old.iter().map(|call| world.requested(call)).collect());
    world.finalize_all();
    world.via = Via::Any;
    old
}

fn new_statement(world: &mut World, employer: &Identity) -> ReadKey {
    let call = world.request_of(employer, &[handle(1); 32]);
    let id = world.call(&call);
    world.screen(permanent(FIRM));
    id
}

#[test]
fn replays_of_all_that_an_employer_has_read_do_not_use_up_its_allowance() {
    let (mut world, employer) = (World::new().busy(), reader());
    let old = old_statements(&mut world, &employer, 1_000);
    for second in 0..15 {
        let replays: Vec<_> = old.iter().map(|call| world.call(call)).collect();
        let new = new_statement(&mut world, &employer);
        assert_eq!(world.refusal(new), None, "in second {second}");
        replays.into_iter().for_each(|id| world.pool.close(id));
        world.now_ms += 1_000;
    }
}

#[test]
fn replayed_statements_stand_behind_a_new_one_and_give_way_to_it() {
    let mut world = World::with(Settings { open_limbs: 20 * WIDE_LIMBS, ..Settings::default() }).busy();
    let employer = reader();
    let old = old_statements(&mut world, &employer, 30);
    let replays: Vec<_> = old.iter().map(|call| world.call(call)).collect();
    assert_eq!(world.limited(&replays), 10);
    let new = new_statement(&mut world, &employer);
    assert_eq!((world.limited(&replays), world.drain(Class::Covered)[0]), (11, new));
}
