//! A gateway that was not asked first.

use veilpay_gateway::pool::{Lane, POLL_MS};
use veilpay_protocol::RequestId;
use veilpay_protocol::gateway::{DecryptCall, HEDGE_STEP_MS};

use crate::world::{FIRM, World, handle, permanent, revocable};

fn on_the_ledger_way(world: &mut World, hedge: u8) -> (DecryptCall, RequestId) {
    let call = DecryptCall { hedge, ..world.request() };
    let id = world.call(&call);
    world.screen(revocable(FIRM));
    (call, id)
}

#[test]
fn it_fetches_a_payslip_one_step_after_finality_for_each_gateway_that_can_be_before_it() {
    for (hedge, steps) in [(1, 1), (2, 2), (u8::MAX, 2)] {
        let mut world = World::new();
        let (block, call) = world.pay(handle(1));
        world.call(&DecryptCall { hedge, ..call });
        world.pass(6000);
        world.finalize(block.number);
        world.pass(steps * HEDGE_STEP_MS - POLL_MS);
        assert_eq!(world.told, 0);
        world.pass(POLL_MS);
        assert_eq!(world.told, 13);
    }
}

#[test]
fn it_fetches_nothing_for_a_reader_who_has_hung_up() {
    let mut world = World::new();
    let (block, call) = world.pay(handle(1));
    let id = world.call(&DecryptCall { hedge: 1, ..call });
    world.finalize(block.number);
    world.pass(100);
    world.pool.close(id);
    world.pass(60_000);
    assert_eq!((world.told, world.open_requests()), (0, 0));
}

#[test]
fn it_fetches_an_old_value_at_once_since_its_caller_has_given_the_others_their_head_start() {
    let mut world = World::new();
    let call = DecryptCall { hedge: 1, ..world.request() };
    let id = world.call(&call);
    world.screen(permanent(FIRM));
    assert_eq!(world.asked_of(0), [id]);
}

#[test]
fn it_fetches_no_old_value_that_slow_key_nodes_give_the_first_gateway_meanwhile() {
    let mut world = World::busy();
    let call = DecryptCall { hedge: 1, ..world.request() };
    let hedged = world.call(&call);
    world.screen(permanent(FIRM));
    // For four seconds, key nodes take just as much as callers bring who asked this gateway first.
    for _ in 0..8 {
        let (_, id) = world.open(permanent(FIRM));
        (0..13).for_each(|key_node| world.give_credit(key_node, Lane::Narrow, 16));
        world.pass(480);
        assert_eq!(world.asked_of(0).last(), Some(&id));
    }
    world.pool.close(hedged);
    (0..13).for_each(|key_node| world.give_credit(key_node, Lane::Narrow, 16));
    world.pass(60_000);
    assert_eq!(world.told, 8 * 13);
}

#[test]
fn it_spends_no_gas_on_a_request_that_another_gateway_has_sent() {
    let mut world = World::new();
    let (call, _) = on_the_ledger_way(&mut world, 1);
    world.pass(900);
    world.commit(vec![world.requested(&call)]);
    world.commit_empty(3);
    assert!(world.submitted().is_empty());
}

#[test]
fn it_submits_after_one_block_what_the_others_only_acknowledged() {
    for hedge in [1, 2, u8::MAX] {
        let mut world = World::new();
        let (_, id) = on_the_ledger_way(&mut world, hedge);
        world.pass(60_000);
        assert!(world.submitted().is_empty(), "only a block shows that the others have not sent it");
        world.commit_empty(1);
        world.pass(POLL_MS);
        assert_eq!(world.batches.len(), 1, "it waits for nothing but that block");
        assert_eq!(world.submitted(), [id]);
    }
}

#[test]
fn a_copy_that_claims_to_be_a_hedge_does_not_hold_up_the_readers_own_call_on_either_way() {
    let mut world = World::new();
    let (call, id) = on_the_ledger_way(&mut world, 8);
    world.call(&DecryptCall { hedge: 0, ..call });
    assert_eq!(world.submitted(), [id]);

    let (_, payslip) = world.pay(handle(1));
    let [.., id] = [8, 0, 8].map(|hedge| world.call(&DecryptCall { hedge, ..payslip.clone() }));
    world.pass(POLL_MS);
    assert_eq!(world.asked_of(0), [id]);
}
