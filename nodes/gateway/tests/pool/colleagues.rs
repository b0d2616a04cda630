//! Readers who share one firm's turns.

use veilpay_gateway::Settings;
use veilpay_gateway::pool::{Lane, POLL_MS};
use veilpay_protocol::gateway::DecryptCall;

use crate::world::{FIRM, World, handle, permanent, reader};

/// How many of a flood that has waited for half a minute reach a key node before a colleague's new request.
fn ahead_of_a_colleague(mut world: World, flood: &[DecryptCall]) -> usize {
    (0..13).for_each(|key_node| world.connect(key_node, 0));
    flood.iter().for_each(|call| _ = world.call(call));
    world.screen(permanent(FIRM));
    world.now_ms += 30_000;
    let (_, new) = world.open(permanent(FIRM));
    assert_eq!(world.refusal(new), None);
    (0..4).for_each(|key_node| world.disconnect(key_node));
    (4..13).for_each(|key_node| world.give_credit(key_node, Lane::Narrow, 1 << 20));
    world.pass(10 * POLL_MS);
    world.asked_of(4).iter().position(|&id| id == new).unwrap()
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

/// Each is another worker's, and was open a minute ago.
fn earlier_requests(world: &mut World) -> Vec<DecryptCall> {
    let calls: Vec<_> = (0..2_000).map(|_| world.request()).collect();
    let ids: Vec<_> = calls.iter().map(|call| world.call(call)).collect();
    world.screen(permanent(FIRM));
    ids.into_iter().for_each(|id| world.pool.close(id));
    world.now_ms += 60_000;
    calls
}

#[test]
fn nor_do_replays_of_all_that_the_firms_workers_have_read() {
    let mut world = World::new();
    let flood = earlier_requests(&mut world);
    let ids: Vec<_> = flood.iter().map(|call| world.call(call)).collect();
    world.screen(permanent(FIRM));
    world.answer(0..13);
    assert!(ids.iter().all(|&id| world.is_served(id)));
    ids.into_iter().for_each(|id| world.pool.close(id));
    let ahead = ahead_of_a_colleague(world, &flood);
    assert!(ahead < 50, "{ahead} replays stood ahead");
}

#[test]
fn workers_who_come_back_unserved_are_not_passed_by_a_request_that_is_half_a_minute_newer() {
    let mut world = World::new();
    let crowd = earlier_requests(&mut world);
    assert_eq!(ahead_of_a_colleague(world, &crowd), crowd.len());
}
