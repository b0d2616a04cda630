//! Readers who share one firm's turns.

use veilpay_gateway::Settings;
use veilpay_protocol::{Class, Via};

use crate::world::{Asking, FIRM, World, handle, permanent, reader};

/// How many of a flood that has waited for half a minute reach a key node before a colleague's new read.
fn ahead_of_a_colleague(world: World, flood: &[Asking]) -> usize {
    let mut world = world.busy();
    flood.iter().for_each(|call| _ = world.call(call));
    world.screen(permanent(FIRM));
    (world.now_ms, world.via) = (world.now_ms + 30_000, Via::Any);
    let (_, new) = world.open(permanent(FIRM));
    assert_eq!(world.refusal(new), None);
    world.drain(Class::Covered).iter().position(|&id| id == new).unwrap()
}

#[test]
fn a_worker_who_floods_its_firms_turns_neither_stands_ahead_of_a_colleague_nor_keeps_it_out() {
    for open_limbs in [Settings::default().open_limbs, 20_000] {
        let (mut world, worker) = (World::with(Settings { open_limbs, ..Settings::default() }), reader());
        let flood: Vec<_> = (0..2_000).map(|_| world.request_of(&worker, &[handle(2)])).collect();
        let ahead = ahead_of_a_colleague(world, &flood);
        assert!(ahead < 50, "{ahead} stood ahead");
    }
}

#[test]
fn nor_do_replays_of_all_that_the_firms_workers_have_put_on_the_ledger() {
    let mut world = World::by_ledger();
    let flood: Vec<_> = (0..2_000).map(|_| world.request()).collect();
    world.commit(flood.iter().map(|call| world.requested(call)).collect());
    world.finalize(1);
    let ahead = ahead_of_a_colleague(world, &flood);
    assert!(ahead < 50, "{ahead} replays stood ahead");
}

#[test]
fn workers_who_come_back_unserved_are_not_passed_by_a_request_that_is_half_a_minute_newer() {
    let mut world = World::new();
    let crowd: Vec<_> = (0..2_000).map(|_| world.request()).collect();
    let ids: Vec<_> = crowd.iter().map(|call| world.call(call)).collect();
    world.screen(permanent(FIRM));
    ids.into_iter().for_each(|id| world.pool.close(id));
    world.now_ms += 60_000;
    assert_eq!(ahead_of_a_colleague(world, &crowd), crowd.len());
}
